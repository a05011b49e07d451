package coordinator_test

import (
	"errors"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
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

// The first steps have only the edge of the unreachable shard.
func TestSeriesIsRefusedOnlyIfNoStepHasAReachableShard(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		for index, region := range []string{"fra", "ams"} {
			h := c.NewHost(region)
			testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: region, Shard: new(1 - index)}))
			h.Start()
			time.Sleep(40 * time.Second)
		}
		c.SetShardIsolated(1, true)
		time.Sleep(10 * time.Second)
		parameters := url.Values{"dimension": {"dst_port"}, "step": {"10s"}, "start": {"2m"}}
		series, err := c.Shards[0][0].Client.Series(t.Context(), parameters)
		testkit.RequireNoError(t, err)
		if first := series.Points[0]; !first.Partial || first.ExpectedCount != 1 || first.CoveredCount != 0 || first.EstimatedTrafficShare != 0 {
			t.Errorf("the first point is %+v, expected it to lack its only edge", first)
		}
		if last := series.Points[len(series.Points)-1]; last.ExpectedCount != 2 || last.CoveredCount != 1 {
			t.Errorf("the last point is %+v, expected it to cover one of two edges", last)
		}
		parameters.Set("region", "fra")
		if _, err := c.Shards[0][0].Client.Series(t.Context(), parameters); !errors.Is(err, query.ErrUnavailable) {
			t.Errorf("the series of the unreachable region has the error %v, expected ErrUnavailable", err)
		}
	})
}
