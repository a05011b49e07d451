package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const mergeEpochCount = 60

// branch is a catalog with a clock.
type branch struct {
	*Catalog
	t   *rapid.T
	now traffic.Epoch
}

func (b *branch) apply(change Change) {
	change.Version, change.FirstEpoch, change.OpenEpoch = max(change.Version, b.version+1), max(change.FirstEpoch, b.now+1), b.now
	if err := b.Apply(copyThroughJSON(b.t, change)); err != nil {
		b.t.Fatal(err)
	}
}

func copyThroughJSON[T any](t *rapid.T, value T) (decoded T) {
	encoded, err := json.Marshal(value)
	if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
		t.Fatal(err)
	}
	return decoded
}

// applyRandomChanges draws requests, and skips those that the catalog refuses.
func (b *branch) applyRandomChanges(maxCount int) {
	for range rapid.IntRange(0, maxCount).Draw(b.t, "changeCount") {
		b.now += traffic.Epoch(rapid.IntRange(0, 1).Draw(b.t, "elapsed"))
		name, region := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(b.t, "name"), rapid.SampledFrom([]string{"ams", "fra", "lhr"}).Draw(b.t, "region")
		past, shard := traffic.Epoch(rapid.Int64Range(1, int64(b.now)).Draw(b.t, "past")), rapid.IntRange(0, 1).Draw(b.t, "shard")
		var change Change
		switch edge, kind := b.FindEdge(name), rapid.IntRange(0, 8).Draw(b.t, "kind"); {
		case edge == nil || kind == 0:
			change.AddedEdges, _ = b.PrepareEnrollment([]Edge{newEdge(name, region, shard)}, b.now)
		case kind <= 2:
			change.UpdatedEdges, _ = b.PrepareUpdate([]Update{{Name: name, Region: region}})
		case kind == 3:
			change.RemovedEdges, _ = b.PrepareRemoval([]string{name})
		case kind == 4:
			change.Departures = []Departure{{Edge: edge.ID, EndEpoch: past}}
		case kind == 5:
			change.Arrivals, _ = b.PrepareArrival(edge, past, true)
		case kind == 6:
			change.Schema = &Schema{Customers: CustomerMap{Digest: uint64(past)}}
		default:
			if change, _ = b.PrepareFences([]string{region}, shard, b.now+1); len(change.Fences) > 0 {
				b.apply(change)
				change = b.PrepareDecision(map[Fence]bool{b.ListFences()[0]: true})
			}
		}
		b.apply(change)
	}
}

// describeEpoch returns the sorted records and the customer map of epoch.
func describeEpoch(c *Catalog, epoch traffic.Epoch) []string {
	lines := []string{fmt.Sprint("map ", c.Schema(epoch).Customers.Digest)}
	for edge := range c.ScanRecords(AnyShard, epoch, epoch) {
		lines = append(lines, fmt.Sprint(edge.ID, " ", edge.Name, " ", edge.Region, " ", edge.Shard))
	}
	slices.Sort(lines)
	return lines
}

// mergeRandomBranches returns the lost catalog, and the first shard's before and after it has merged that twice.
func mergeRandomBranches(t *rapid.T, maxLaterCount int) (lost, restored, merged *Catalog) {
	original := &branch{New(), t, 10}
	original.apply(Change{Shards: []Shard{{Number: 0}, {Number: 1}}, FeatureVersion: ThirdFeatureVersion, Schema: &Schema{}})
	original.applyRandomChanges(8)
	first, backupEpoch := &branch{original.Clone(), t, 0}, original.now
	original.applyRandomChanges(12)
	first.now = original.now + 1
	recovery := first.PrepareRecovery(backupEpoch, first.now, 1000)
	first.apply(recovery)
	first.applyRandomChanges(maxLaterCount)
	restored = first.Clone()
	for range 2 {
		first.apply(first.PrepareMerge(copyThroughJSON(t, original.DescribeLostChanges(recovery.BaseVersion, backupEpoch, original.now))))
	}
	return original.Catalog, restored, first.Catalog
}

// operator-2, testoperator-2: a merge dated an update and a customer map anew, and dropped corrections and reused names.
func TestMergeRestoresEveryEpochOfTheLostCatalog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, _, merged := mergeRandomBranches(t, 0)
		for epoch := range traffic.Epoch(mergeEpochCount) {
			if actual, expected := describeEpoch(merged, epoch), describeEpoch(lost, epoch); !slices.Equal(actual, expected) {
				t.Fatalf("epoch %d has %q, expected %q", epoch, actual, expected)
			}
		}
		if late := merged.PrepareRollback(lost, lost.version, mergeEpochCount).LateEdges; len(late) > 0 {
			t.Fatalf("the rollback amends history with %+v", late)
		}
	})
}

// K5: a merge skipped an enrollment whose name or region the first shard had used since.
func TestMergeOfConflictingBranchesIsConsistent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, restored, merged := mergeRandomBranches(t, 8)
		regionEdgeCounts := map[string]int{}
		for _, edge := range merged.ListCurrentEdges(AnyShard) {
			regionEdgeCounts[edge.Region]++
			if named := merged.FindEdge(edge.Name); named.ID != edge.ID {
				t.Fatalf("the name of edge %d selects edge %d", edge.ID, named.ID)
			}
			for _, side := range []*Catalog{lost, restored} {
				if record := side.Edge(edge.ID); record != nil && record.IsRemoved() {
					t.Fatalf("edge %d was removed, and is enrolled again", edge.ID)
				}
			}
		}
		for _, record := range slices.Concat(lost.Edges(), restored.Edges()) {
			if merged.Edge(record.ID) == nil {
				t.Fatalf("edge %d has no record", record.ID)
			}
		}
		for _, record := range merged.Edges() {
			if actual, expected := merged.CountRegionEdges(record.Region), regionEdgeCounts[record.Region]; actual != expected {
				t.Fatalf("region %s counts %d edges, expected %d", record.Region, actual, expected)
			}
			if owner := merged.FindRegionShard(record.Region, record.FirstEpoch); !record.IsRemoved() && record.Shard != owner {
				t.Fatalf("the record %+v is not on shard %d, which owns its region", record, owner)
			}
		}
		for epoch := range traffic.Epoch(mergeEpochCount) {
			if actual, expected := describeEpoch(merged, epoch)[1:], describeEpoch(merged, max(merged.RosterEpoch(epoch), 0))[1:]; len(actual) != len(expected) {
				t.Fatalf("epoch %d has %q, and its RosterEpoch has %q", epoch, actual, expected)
			}
		}
	})
}

// operator-7: the first epoch of the recovery replaced the end of the name's previous edge.
func TestLostReenrollmentStartsAtTheRemoval(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 12, RemovedEdges: []traffic.EdgeID{1}})
	applyChange(t, c, c.PrepareRecovery(15, 1000, 0))
	lost := newEdge("a", "fra", AnyShard)
	lost.ID = 2
	enroll(t, c, 1000, lost)
	expectRosters(t, c, map[traffic.Epoch]string{11: "1@fra ", 12: "2@fra "})
}

// K4: two restores of one backup gave one ID to two edges.
func TestSecondRestoreSkipsTheIDsOfTheFirst(t *testing.T) {
	c := newShardedCatalog(t)
	if first, second := c.PrepareRecovery(15, 20, 0).NextEdgeID, c.PrepareRecovery(15, 21, 0).NextEdgeID; second < first+lostIDsPerEpoch {
		t.Errorf("the restores continue with the IDs %d and %d", first, second)
	}
}
