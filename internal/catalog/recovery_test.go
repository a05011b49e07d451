package catalog

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// prepareRecovery returns the change that activates a first shard whose backup is from blindEpoch. It has version, or else the next one.
func prepareRecovery(tb testing.TB, c *Catalog, blindEpoch, currentEpoch traffic.Epoch, version uint64) Change {
	restored := RestoredShard{ShardActivation{Generation: version*generationsPerVersion + 1, LostEpoch: blindEpoch}, blindEpoch}
	change, err := c.PrepareActivation([]RestoredShard{restored}, currentEpoch)
	testkit.RequireNoError(tb, err)
	return change
}

// The first epoch of the recovery replaced the end of the name's previous edge.
func TestLostReenrollmentStartsAtTheRemoval(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 12, RemovedEdges: []traffic.EdgeID{1}})
	applyChange(t, c, prepareRecovery(t, c, 15, 1000, 0))
	lost := newEdge("a", "fra", AnyShard)
	lost.ID = 2
	enroll(t, c, 1000, lost)
	expectRosters(t, c, map[traffic.Epoch]string{11: "1@fra ", 12: "2@fra "})
}

// Two restores of one backup gave one ID to two edges.
func TestSecondRestoreSkipsTheIDsOfTheFirst(t *testing.T) {
	c := newShardedCatalog(t)
	if first, second := prepareRecovery(t, c, 15, 20, 0).NextEdgeID, prepareRecovery(t, c, 15, 21, 0).NextEdgeID; second < first+lostIDsPerEpoch {
		t.Errorf("the restores continue with the IDs %d and %d", first, second)
	}
}

// A shard that has compacted its catalog must not take the epochs that have lost their mark for whole ones.
func TestFirstEndIncludesTheMarksOfARecovery(t *testing.T) {
	for name, change := range map[string]Change{
		"undated map":  {FirstEpoch: 30, Schema: &Schema{Customers: CustomerMap{Digest: 1}, UndatedEpoch: new(traffic.Epoch(15))}},
		"replaced map": {ReplacedMaps: &[]ReplacedMap{{1, 15, 30}}},
		"lost joins":   {LostJoins: &LostJoins{FirstEpoch: 15, EndEpoch: 30, Regions: []string{"fra"}}},
		"blind span":   {Activation: &Activation{BlindSpans: []BlindSpan{{FirstEpoch: 15, EndEpoch: 30}}}},
		"update":       {MergedDates: &MergedDates{UndatedUpdates: []undatedUpdate{{FirstEpoch: 15, EndEpoch: 30}}}},
	} {
		c := New()
		applyChange(t, c, change)
		if actual := c.BoundFirstEnd(); actual != 30 {
			t.Errorf("%s: BoundFirstEnd is %d, expected 30", name, actual)
		}
	}
}
