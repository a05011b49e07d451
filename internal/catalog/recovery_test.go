package catalog

import (
	"errors"
	"fmt"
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
		"replaced map": {ReplayedFields: ReplayedFields{ReplacedMaps: &[]ReplacedMap{{1, 15, 30}}}},
		"lost joins":   {ReplayedFields: ReplayedFields{LostJoins: &LostJoins{FirstEpoch: 15, EndEpoch: 30, Regions: []string{"fra"}}}},
		"blind span":   {Activation: &Activation{BlindSpans: []BlindSpan{{FirstEpoch: 15, EndEpoch: 30}}}},
		"update":       {ReplayedFields: ReplayedFields{MergedDates: &MergedDates{UndatedUpdates: []undatedUpdate{{FirstEpoch: 15, EndEpoch: 30}}}}},
	} {
		c := New()
		applyChange(t, c, change)
		if actual := c.BoundFirstEnd(); actual != 30 {
			t.Errorf("%s: BoundFirstEnd is %d, expected 30", name, actual)
		}
	}
}

func prepareActivation(t *testing.T, c *Catalog, currentEpoch traffic.Epoch, restored ...RestoredShard) Change {
	t.Helper()
	change, err := c.PrepareActivation(restored, currentEpoch)
	testkit.RequireNoError(t, err)
	change.FirstEpoch = currentEpoch + 1
	return change
}

func newRestoredShard(shard int, generation uint64, blindEpoch traffic.Epoch) RestoredShard {
	return RestoredShard{ShardActivation{Shard: shard, Generation: generation, LostEpoch: blindEpoch}, blindEpoch}
}

func TestSnapshotAndCheckpointRetainTheRecoveries(t *testing.T) {
	c := newShardedCatalog(t)
	baseVersion := c.Version()
	testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, newRestoredShard(0, 5_000_000, 15))))
	applyChange(t, c, Change{FirstEpoch: 30, Confirmation: &Confirmation{}})
	snapshot, copied := c.Snapshot(25), New()
	testkit.RequireNoError(t, copied.Apply(snapshot))
	parts, err := c.EncodeCheckpoint()
	testkit.RequireNoError(t, err)
	decoded, err := DecodeCheckpoint(parts)
	testkit.RequireNoError(t, err)
	for name, actual := range map[string]*Catalog{"catalog": c, "snapshot": copied, "checkpoint": decoded} {
		for version, expected := range map[uint64]bool{baseVersion: true, baseVersion + 1: false, 4999: false, 5000: true, 5001: true, 5002: false} {
			if actual.HasVersion(version) != expected {
				t.Errorf("in the %s, HasVersion(%d) is %t", name, version, !expected)
			}
		}
		for epoch, expected := range map[traffic.Epoch]bool{14: false, 15: true, 29: true, 30: false} {
			if isUncertain(actual, "ams", traffic.Ingress, epoch, false, false) != expected {
				t.Errorf("in the %s, the uncertainty of epoch %d is %t", name, epoch, !expected)
			}
		}
	}
	if !snapshot.Excludes(baseVersion+1) || snapshot.Excludes(baseVersion) {
		t.Error("the snapshot does not tell a lost version from an adopted one")
	}
}

func TestActivationIsRepeatableAndNeverReturnsToAnEarlierGeneration(t *testing.T) {
	c := newShardedCatalog(t)
	testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, newRestoredShard(1, 7, 15))))
	if change := prepareActivation(t, c, 21, newRestoredShard(1, 7, 15)); !change.IsEmpty() {
		t.Errorf("the repetition gives %+v, expected no change", change)
	}
	if _, err := c.PrepareActivation([]RestoredShard{newRestoredShard(1, 6, 15)}, 21); !errors.Is(err, ErrConflict) {
		t.Errorf("an earlier generation returned %v, expected ErrConflict", err)
	}
}

func TestOnlyShardsActivatedUnderAnUnconfirmedRosterHoldSummaries(t *testing.T) {
	c := newShardedCatalog(t)
	for index, step := range []struct {
		restored []RestoredShard
		expected [2]bool
	}{
		{[]RestoredShard{newRestoredShard(1, 1e6, 10)}, [2]bool{false, false}},
		{[]RestoredShard{newRestoredShard(0, 2e6, 10)}, [2]bool{true, false}},
		{[]RestoredShard{newRestoredShard(1, 3e6, 10)}, [2]bool{true, true}},
		{[]RestoredShard{newRestoredShard(0, 4e6, 18)}, [2]bool{true, true}},
		{nil, [2]bool{false, false}},
		{[]RestoredShard{newRestoredShard(0, 5e6, 30)}, [2]bool{true, false}},
	} {
		change := Change{Version: c.Version() + 1, FirstEpoch: 21, Confirmation: &Confirmation{}}
		if step.restored != nil {
			change = prepareActivation(t, c, 20, step.restored...)
		}
		testkit.RequireNoError(t, c.Apply(change))
		if actual := [2]bool{c.HoldsSummaries(0), c.HoldsSummaries(1)}; actual != step.expected {
			t.Errorf("after step %d, the shards hold %v, expected %v", index, actual, step.expected)
		}
	}
	if actual, expected := fmt.Sprint(c.Recoveries().BlindSpans), "[{10 21 []}]"; actual != expected {
		t.Errorf("the spans are %s, expected %s, from the earlier of two unconfirmed recoveries", actual, expected)
	}
}

func TestSpanOfAFurtherShardCoversOnlyItsJoinableRegions(t *testing.T) {
	c := newShardedCatalog(t)
	applyChange(t, c, Change{JoinTokens: []JoinToken{{Name: "a", Region: "ams", Shard: new(1)}, {Name: "f", Region: "fra", Shard: new(0)}}})
	testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, newRestoredShard(1, 7, 15))))
	isEnrolled := func(traffic.Epoch, traffic.Epoch) bool { return true }
	isAbsent := func(traffic.Epoch, traffic.Epoch) bool { return false }
	for name, test := range map[string]struct {
		subject  Subject
		expected bool
	}{
		"the fleet":        {Subject{First: 20, Last: 25}, true},
		"its region":       {Subject{Region: "ams", First: 10, Last: 15}, true},
		"another region":   {Subject{Region: "fra", First: 15, Last: 20}, false},
		"later epochs":     {Subject{First: 21, Last: 25}, false},
		"an enrolled edge": {Subject{First: 15, Last: 20, IsEdgeEnrolled: isEnrolled}, false},
		"a free name":      {Subject{First: 15, Last: 20, IsEdgeEnrolled: isAbsent}, true},
	} {
		if c.ListUncertainSpans().Affects(test.subject) != test.expected {
			t.Errorf("the uncertainty of %s is %t", name, !test.expected)
		}
	}
}

func TestBackdatingStaysWithinTheOpenSpan(t *testing.T) {
	c := newShardedCatalog(t)
	applyChange(t, c, c.PrepareCustomerMap(CustomerMap{Digest: 1}, 5))
	expectRefusal := func(digest uint64, epoch traffic.Epoch) {
		t.Helper()
		if _, err := c.PrepareBackdatedMap(CustomerMap{Digest: digest}, epoch); !errors.Is(err, ErrConflict) {
			t.Errorf("map %d from epoch %d returned %v, expected ErrConflict", digest, epoch, err)
		}
	}
	expectRefusal(2, 16)
	testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, newRestoredShard(0, 1e6, 15))))
	expectRefusal(2, 14)
	expectRefusal(1, 16)
	for _, epoch := range []traffic.Epoch{17, 15, 18} {
		change, err := c.PrepareBackdatedMap(CustomerMap{Digest: 2}, epoch)
		testkit.RequireNoError(t, err)
		applyChange(t, c, change)
		if before, after := c.Schema(epoch-1).Customers.Digest, c.Schema(epoch).Customers.Digest; before != 1 || after != 2 {
			t.Errorf("around epoch %d the maps are %d and %d, expected 1 and 2", epoch, before, after)
		}
	}
}

// A map that is repeated late in an epoch applies two epochs on, and the epoch between was complete under the backup's map.
func TestBlindSpanLastsUntilTheRepeatedChangesApply(t *testing.T) {
	for name, test := range map[string]struct {
		repeated Change
		expected traffic.Epoch
	}{
		"a map":        {Change{FirstEpoch: 22, Schema: &Schema{}}, 22},
		"a move":       {Change{Moves: []Move{{Region: "fra", To: 1, FirstEpoch: 23, Number: 1}}}, 23},
		"a fence":      {Change{Fences: []Move{{Region: "fra", To: 1, FirstEpoch: 24}}}, 24},
		"a removal":    {Change{FirstEpoch: 25, RemovedEdges: []traffic.EdgeID{1}}, 25},
		"a wrong date": {Change{FirstEpoch: 9000, RemovedEdges: []traffic.EdgeID{1}}, 21},
	} {
		c := newShardedCatalog(t)
		enroll(t, c, 10, newEdge("a", "fra", 0))
		testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, newRestoredShard(0, 1e6, 15))))
		applyChange(t, c, test.repeated)
		change, err := c.PrepareConfirmation(Confirmation{}, c.Version(), 20)
		testkit.RequireNoError(t, err)
		change.FirstEpoch = max(change.FirstEpoch, 21) // As for every new change.
		applyChange(t, c, change)
		if actual := c.Recoveries().BlindSpans[0].EndEpoch; actual != test.expected {
			t.Errorf("after %s, the span ends at %d, expected %d", name, actual, test.expected)
		}
	}
}

// The activation has adopted a removal and a new edge of that name, and the operator repeats the removal.
func TestAdoptedEdgeThatIsRemovedAgainIsAnUnknownCaller(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("in-backup", "fra", 0))
	enroll(t, c, 16, newEdge("adopted", "fra", 0))
	restored := newRestoredShard(0, 1e6, 15)
	restored.BlindEpoch = 19
	testkit.RequireNoError(t, c.Apply(prepareActivation(t, c, 20, restored)))
	applyChange(t, c, Change{FirstEpoch: 21, RemovedEdges: []traffic.EdgeID{1, 2}})
	for id, expected := range map[traffic.EdgeID]bool{1: false, 2: true} {
		if c.IsUnknownCaller(id, c.Edge(id).TokenHash) != expected {
			t.Errorf("IsUnknownCaller(%d) is %t", id, !expected)
		}
	}
}
