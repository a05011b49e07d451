package coordinator_test

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// testunits-6. The shards' stores are as a leave that the second has widened before feature version 3 leaves them.
func TestEveryShardAdoptsAnEndThatWasWidenedBeforeTheUpgrade(t *testing.T) {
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
	first.rewriteDeparture(epoch)
	first.start()
	second.start()
	c.waitUntilReady()
	c.waitForTotals(epoch, 11, 10)
}

// rewriteDeparture sets endEpoch in the first stored departure of n, which must be stopped.
func (n *testNode) rewriteDeparture(endEpoch traffic.Epoch) {
	t := n.cluster.t
	db := must(pebble.Open(filepath.Join(n.config.DataDirectory, "current", "state"), &pebble.Options{ErrorIfNotExists: true, DisableWAL: true}))
	stored := store.New(n.config.Shard)
	testkit.RequireNoError(t, stored.Restore(db))
	changes := must(stored.ReadChanges(0, math.MaxInt))
	change := changes[slices.IndexFunc(changes, func(change catalog.Change) bool { return len(change.Departures) > 0 })]
	change.Departures[0].EndEpoch = endEpoch
	batch := db.NewBatch()
	testkit.RequireNoError(t, errors.Join(store.WriteChange(batch, change), batch.Commit(pebble.NoSync), db.Flush(), db.Close()))
}
