package coordinator_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// The first shard knows the other's enrolled edge, and not the host that has asked to join it.
func TestPointIsUnconfirmedWhileAJoinableShardIsUnreachable(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		for shard, region := range []string{"ams", "fra"} {
			h := c.NewHost(region)
			testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: region, Shard: &shard}))
			h.Start()
		}
		time.Sleep(time.Minute)
		readLastPoint := func(parameters url.Values) api.Point {
			parameters.Set("dimension", "dst_port")
			parameters.Set("step", "10s")
			series, err := c.Admin().Series(t.Context(), parameters)
			testkit.RequireNoError(t, err)
			return series.Points[len(series.Points)-1]
		}
		c.SetShardIsolated(1, true)
		time.Sleep(30 * time.Second)
		if point := readLastPoint(url.Values{"start": {"10s"}}); !point.Partial || point.IsRosterUnconfirmed {
			t.Errorf("without a join token the point is %+v, expected it partial with a confirmed roster", point)
		}
		c.SetShardIsolated(1, false)
		testkit.RequireNoError(t, c.CreateJoinToken("pool", "fra", time.Hour))
		time.Sleep(30 * time.Second)
		c.SetShardIsolated(1, true)
		joining := c.NewHost("new")
		joining.UseJoinToken("pool")
		joining.Start()
		time.Sleep(30 * time.Second)
		early := readLastPoint(url.Values{"start": {"10s"}})
		c.SetShardIsolated(1, false)
		time.Sleep(time.Minute)
		final := readLastPoint(url.Values{"start": {early.Start.Format(time.RFC3339)}, "end": {early.End.Format(time.RFC3339)}})
		if early.ExpectedCount != 2 || !early.IsRosterUnconfirmed || final.ExpectedCount != 3 || final.IsRosterUnconfirmed {
			t.Errorf("the point is %+v and later %+v, expected 2 summaries under an unconfirmed roster and then 3", early, final)
		}
	})
}
