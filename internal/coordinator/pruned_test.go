package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestTimeOfPrunedEdgesHasExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("the cutoff passes 400 days, which takes minutes under the race detector")
	}
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		early := node.enroll("early")[0]
		// After the deadline, history could record the epoch without its summary, and again only after the 400 days.
		c.endEpoch(firstEpoch, time.Second)
		early.connect(0).submit(early.seal(firstEpoch, 5), accepted)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"early"}))
		const lastEpoch = firstEpoch + 400*8640
		c.endEpoch(lastEpoch-7, midEpoch)
		late := node.enroll("late")[0]
		for epoch := lastEpoch - 5; epoch <= lastEpoch; epoch++ {
			c.endEpoch(epoch, midEpoch)
			late.connect(0).submit(late.seal(epoch, 7), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if cutoff := node.readMetric("sketchmon_coordinator_cutoff_epoch"); cutoff < float64(lastEpoch-8640) {
				return fmt.Errorf("the cutoff is %.0f", cutoff)
			}
			return nil
		})
		for index := range 256 {
			must(node.client.UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "late", PeakPacketRate: float64(1e6 + index)}}))
		}
		if answer := node.queryRange(firstEpoch, lastEpoch-1, query.Request{}); !answer.Partial || len(answer.Uncovered) == 0 || answer.Uncovered[0].Reason != query.PeriodExpired {
			t.Errorf("the answer is %+v, expected the time of the first edge to have expired", answer)
		}
	})
}
