package reads

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A coordinator learns what another shard retains from its reports, which are up to an epoch old.
func TestRangeIsWidenedAsSoonAsAnotherShardHasEvictedItsMinutes(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for over an hour of virtual time")
	}
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 3, MemberCount: 1, Retention: time.Minute, EditConfig: func(config *coordinator.Config) {
			if config.Shard == 1 {
				config.HistoryBytes = member.MinHistoryBytes
			}
		}})}
		time.Sleep(traffic.EpochDuration)
		for index := range 12 {
			f.startHost(fmt.Sprint("edge-", index), api.NewEdge{Region: fmt.Sprint("region-", index), Shard: new(min(index, 1))}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
		}
		start := time.Now().Truncate(time.Hour).Add(20 * time.Minute)
		time.Sleep(59 * time.Minute)
		// A restart flushes the tables, so that the shard can measure them.
		f.StopShard(1)
		f.StartShard(1)
		time.Sleep(time.Minute)
		text := "dimension=dst_port&key=443" + formatPeriod(start, start.Add(time.Minute))
		for deadline := time.Now().Add(20 * time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
			// Each read is at another coordinator, so that it is the first to meet the eviction there.
			answer, err := f.query(text)
			if err != nil || answer.Partial {
				t.Fatalf("at %s, the count returned %+v and %v", time.Now(), answer, err)
			}
			if series, err := f.Shards[2][0].Client.Series(t.Context(), must(url.ParseQuery(text+"&region=region-1"))); err != nil || series.Partial {
				t.Fatalf("at %s, the series returned %+v and %v", time.Now(), series, err)
			}
			if answer.End.Sub(answer.Start) > time.Minute {
				return
			}
		}
		t.Error("the shard has evicted nothing")
	})
}
