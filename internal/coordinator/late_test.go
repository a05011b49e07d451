package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestLateSummariesAreCountedOnceAcrossRetriesFailoverAndSnapshots(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 3)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		const epochCount, lastEpoch = 48, firstEpoch + 47
		c.endEpoch(lastEpoch, midEpoch)
		// The second edge is cut off before the acknowledgement of its first summary.
		edges[1].connect(0).backfill(edges[1].seal(firstEpoch, 1), accepted)
		stream := edges[0].connect(0)
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			stream.backfill(edges[0].seal(epoch, 100), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if cutoff := c.findLeader(0).readMetric("sketchmon_coordinator_cutoff_epoch"); cutoff < float64(lastEpoch-2) {
				return fmt.Errorf("the cutoff is %.0f", cutoff)
			}
			return nil
		})
		sendUntil := func(first, storedEnd, end traffic.Epoch) {
			stream := edges[1].connect(0)
			for epoch := first; epoch < end; epoch++ {
				if epoch < storedEnd {
					stream.backfill(edges[1].seal(epoch, 1), duplicate)
				} else {
					stream.backfill(edges[1].seal(epoch, 1), accepted)
				}
			}
		}
		expectCounted := func(countedCount int) {
			t.Helper()
			for _, node := range c.listRunningNodes() {
				for region, otherCount := range map[string]int{"": epochCount, "ams": 0} {
					testkit.WaitUntil(t, func() error {
						answer, err := node.client.Query(t.Context(), query.Request{Start: firstEpoch.Start(), End: lastEpoch.End(), Region: region, Dimension: traffic.Customer})
						if err == nil && (answer.Results[0].Lower != float64(100*otherCount+countedCount) || answer.Results[0].Upper != answer.Total+2 ||
							answer.Coverage.CoveredEdgeEpochCount != otherCount+countedCount || !answer.Partial ||
							len(answer.Coverage.Missing) != min(epochCount-countedCount, 1) || len(answer.Coverage.Degraded) != 1) {
							return fmt.Errorf("%s answers %+v, expected %d summaries of ams-1, and its conflict", node.config.Name, answer, countedCount)
						}
						return err
					})
				}
			}
		}
		edges[1].connect(0).backfill(edges[1].seal(firstEpoch, 2), conflict)
		sendUntil(firstEpoch, firstEpoch+1, firstEpoch+9)
		expectCounted(9)
		sendUntil(firstEpoch+9, firstEpoch+9, firstEpoch+20)
		leader := c.findLeader(0)
		leader.stop()
		sendUntil(firstEpoch, firstEpoch+20, firstEpoch+31)
		leader.start()
		expectCounted(31)
		// Each member in turn gets the late summaries and their indexes from a snapshot. They end within a minute.
		for _, node := range c.nodes {
			node.stop()
			testkit.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
			node.start()
			c.waitUntilReady()
			if count := node.readMetric("sketchmon_replica_installed_snapshots_total"); count == 0 {
				t.Fatalf("%s has caught up without a snapshot", node.config.Name)
			}
		}
		sendUntil(firstEpoch, firstEpoch+31, lastEpoch+1)
		expectCounted(epochCount)
	})
}
