package coordinator_test

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The shards' stores are as a leave that the second has widened before feature version 3 leaves them.
func TestEveryShardAdoptsAnEndThatWasWidenedBeforeTheUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edges := first.enroll("ams-1", "fra-1")
		c.waitForRoster(2)
		epoch := firstEpoch + 1
		c.endEpoch(epoch+1, midEpoch)
		edges[0].connect(0).backfill(edges[0].seal(epoch, 1), accepted)
		edges[1].connect(1).backfill(edges[1].seal(firstEpoch, 5), accepted)
		edges[1].connect(1).backfill(edges[1].seal(epoch, 10), accepted)
		testkit.RequireNoError(t, edges[1].tryLeave(second, epoch))
		c.waitForRoster(1)
		second.stop()
		first.stop()
		first.rewriteChanges(func(change *catalog.Change) {
			if len(change.Departures) > 0 {
				change.Departures[0].EndEpoch = epoch
			}
		})
		second.rewriteChanges(func(*catalog.Change) {})
		first.start()
		second.start()
		c.waitUntilReady()
		c.waitForTotals(epoch, 11, 10)
	})
}

// In feature version 2, a shard that has copied a removal late also starts the name's next edge late, on whichever shard that is.
func TestEveryShardAdoptsTheStartOfANameThatWasReusedBeforeTheUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		former := first.enroll("ams-1", "fra-1")[1]
		c.waitForRoster(2)
		c.endEpoch(firstEpoch-1, midEpoch)
		second.stop()
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
		next := first.enroll("fra-1")[0]
		epoch := firstEpoch + 3
		c.endEpoch(epoch+1, midEpoch)
		first.stop()
		second.start()
		former.connect(1).backfill(former.seal(epoch, 10), accepted)
		first.start()
		c.waitUntilReady()
		next.connect(1).backfill(next.seal(epoch, 100), accepted)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-1"}))
		c.waitForRoster(1)
		for _, node := range c.nodes {
			node.stop()
			node.rewriteChanges(func(change *catalog.Change) {
				if change.Fencing != nil && len(change.Fencing.Set) > 0 {
					change.RemovedEdges = []traffic.EdgeID{former.EdgeID}
					if node == second {
						change.Delay = &catalog.Delay{Shard: 1, FirstEpoch: epoch + 1}
					}
				}
				change.Fencing, change.Departures = nil, nil
			})
		}
		first.start()
		second.start()
		c.waitUntilReady()
		request := query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}, Edge: "fra-1", Epoch: &epoch}
		for _, node := range c.nodes {
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), request)
				if err == nil && (answer.Partial || answer.Total != 110) {
					err = fmt.Errorf("%s has the total %g and partial %t, expected a complete 110", node.config.Name, answer.Total, answer.Partial)
				}
				return err
			})
		}
	})
}

// rewriteChanges gives the catalog of n, which must be stopped, feature version 2, and lets edit modify each stored change.
func (n *testNode) rewriteChanges(edit func(*catalog.Change)) {
	t := n.cluster.t
	db := must(pebble.Open(filepath.Join(n.config.DataDirectory, "current", "state"), &pebble.Options{ErrorIfNotExists: true, DisableWAL: true}))
	stored := store.New(n.config.Shard)
	testkit.RequireNoError(t, stored.Restore(db))
	batch := db.NewBatch()
	for _, change := range must(stored.ReadChanges(0, math.MaxInt)) {
		change.FeatureVersion = min(change.FeatureVersion, catalog.SecondFeatureVersion)
		edit(&change)
		testkit.RequireNoError(t, store.WriteChange(batch, change))
	}
	testkit.RequireNoError(t, errors.Join(batch.Commit(pebble.NoSync), db.Flush(), db.Close()))
}
