package procedures

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The first shard's disk stalls between the announcement and the earlier start, for longer than the announcement's epochs.
func TestSlowCommitOfAnEarlierStartLeavesNoCutOffShardComplete(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := &world{t: t, hosts: map[string]*testcluster.Host{}, Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 2})}
		first, second := w.Shards[0][0], w.Shards[1][0]
		w.startHost("a", "sin", 1, nil)
		time.Sleep(time.Minute)
		since := traffic.EpochAt(time.Now()).Start().Add(-20 * time.Second)
		parameters := must(url.ParseQuery("dimension=dst_port&region=sin" + formatPeriod(since, traffic.EpochDuration)))
		w.startHost("b", "sin", 1, nil)
		time.Sleep(20 * time.Second)

		first.SetRoundTrip(second, 100*time.Millisecond)
		changeCount, done := len(must(first.ReadCatalogLog())), make(chan struct{})
		go func() {
			defer close(done)
			// The call fails for the shard that is cut off, after its correction is stored.
			_ = first.Client.CorrectDates(t.Context(), []string{"b"}, url.Values{"since": {since.UTC().Format(time.RFC3339)}})
		}()
		for len(must(first.ReadCatalogLog())) == changeCount {
			time.Sleep(time.Millisecond)
		}
		first.StallSyncs(50 * time.Second)
		time.Sleep(45 * time.Second)
		w.SetShardIsolated(1, true)
		<-done
		time.Sleep(10 * time.Second)
		answer := must(second.Client.QueryParameters(t.Context(), parameters))

		w.SetShardIsolated(1, false)
		testkit.WaitUntil(t, func() error {
			healed, err := second.Client.QueryParameters(t.Context(), parameters)
			if err == nil && (healed.Coverage.ExpectedCount != 2 || healed.Coverage.IsRosterUnconfirmed) {
				err = fmt.Errorf("the coverage is %+v, expected the stored correction", healed.Coverage)
			}
			return err
		})
		if !answer.Partial {
			t.Errorf("the cut-off shard's answer is complete with the coverage %+v, expected a partial one", answer.Coverage)
		}
	})
}
