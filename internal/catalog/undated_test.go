package catalog

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// testtools-5: the enrollment in the region to which the edge returned was taken for the date of that return.
func TestMergeDatesOnlyTheUpdatesThatTheOtherShardHas(t *testing.T) {
	regions := []string{"ams", "fra", "ams"}
	for knownCount := 1; knownCount <= len(regions); knownCount++ {
		restored := New()
		applyChange(t, restored, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
		enroll(t, restored, 10, newEdge("a", "fra", 0))
		applyUpdates := func(c *Catalog, regions []string, first traffic.Epoch) {
			for index, region := range regions {
				updated, err := c.PrepareUpdate([]Update{{Name: "a", Region: region}})
				testkit.RequireNoError(t, err)
				applyChange(t, c, Change{FirstEpoch: first + traffic.Epoch(index), UpdatedEdges: updated})
			}
		}
		lost, baseVersion := restored.Clone(), restored.Version()
		applyUpdates(lost, regions[:knownCount], 16)
		applyChange(t, restored, restored.PrepareRecovery(15, 30, 100))
		applyUpdates(restored, regions, 31)
		applyChange(t, restored, restored.PrepareMerge(lost.DescribeLostChanges(baseVersion, 15, 20)))
		if actual, expected := restored.HasUndatedUpdate("fra", traffic.Ingress, 25, 25), knownCount < len(regions); actual != expected {
			t.Errorf("after a merge of %d updates, HasUndatedUpdate is %t, expected %t", knownCount, actual, expected)
		}
	}
}

// testmerge-3: the merge took the date of a repeated update for its true one.
func TestMergeRetainsTheUndatedUpdatesOfAnEarlierRecovery(t *testing.T) {
	backup := New()
	applyChange(t, backup, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
	enroll(t, backup, 10, newEdge("a", "fra", 0))
	lost, restored := backup.Clone(), backup.Clone()
	applyChange(t, lost, lost.PrepareRecovery(15, 30, 100))
	updated, err := lost.PrepareUpdate([]Update{{Name: "a", Region: "ams"}})
	testkit.RequireNoError(t, err)
	applyChange(t, lost, Change{FirstEpoch: 31, UpdatedEdges: updated})
	applyChange(t, restored, restored.PrepareRecovery(15, 40, 200))
	for range 2 {
		applyChange(t, restored, restored.PrepareMerge(lost.DescribeLostChanges(backup.Version(), 15, 35)))
		for epoch, expected := range map[traffic.Epoch]bool{14: false, 15: true, 30: true, 31: false} {
			if actual := restored.HasUndatedUpdate("ams", traffic.Ingress, epoch, epoch); actual != expected {
				t.Errorf("HasUndatedUpdate is %t in epoch %d, expected %t", actual, epoch, expected)
			}
		}
	}
}

// testmerge-5: only the refused update was marked, and not the lost one that had followed it.
func TestUpdateAfterAPostponedOneIsUndatedForADay(t *testing.T) {
	for epoch, expected := range map[traffic.Epoch]bool{50: true, 31 + maxPostponedEpochCount: false} {
		c := New()
		applyChange(t, c, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
		enroll(t, c, 10, newEdge("a", "fra", 0))
		applyChange(t, c, c.PrepareRecovery(15, 30, 100))
		postponed := c.FindEdge("a").Edge
		postponed.Region = "ams"
		applyChange(t, c, Change{FirstEpoch: 31, PostponedUpdates: []traffic.Edge{postponed}})
		applyChange(t, c, Change{ConfirmsRoster: true})
		for index, region := range []string{"ams", "lhr"} {
			updated, err := c.PrepareUpdate([]Update{{Name: "a", Region: region}})
			testkit.RequireNoError(t, err)
			applyChange(t, c, Change{FirstEpoch: []traffic.Epoch{40, epoch}[index], UpdatedEdges: updated})
		}
		if actual := c.HasUndatedUpdate("lhr", traffic.Ingress, 20, 20); actual != expected {
			t.Errorf("after an update from epoch %d, HasUndatedUpdate is %t, expected %t", epoch, actual, expected)
		}
	}
}

func TestCustomerMapIsUndatedUntilAMergeHasItsDate(t *testing.T) {
	backup := New()
	applyChange(t, backup, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
	setMap := func(c *Catalog, digest uint64, firstEpoch traffic.Epoch) {
		change, err := c.PrepareCustomerMap(CustomerMap{Digest: digest}, firstEpoch, 15)
		testkit.RequireNoError(t, err)
		applyChange(t, c, change)
	}
	expectUndated := func(c *Catalog, first, end traffic.Epoch) {
		t.Helper()
		for epoch := range traffic.Epoch(50) {
			if actual := c.HasUndatedMap(epoch, epoch); actual != (first <= epoch && epoch < end) {
				t.Errorf("HasUndatedMap is %t in epoch %d, expected true only from %d and before %d", actual, epoch, first, end)
			}
		}
	}
	restored := backup.Clone()
	applyChange(t, restored, restored.PrepareRecovery(15, 30, 100))
	setMap(restored, 1, 31)
	expectUndated(restored, 15, 31)

	backdated := restored.Clone()
	applyChange(t, backdated, backdated.PrepareBackdating(25, 20))
	expectUndated(backdated, 20, 25)

	// A later map replaces the pending one, or follows it.
	for _, firstEpoch := range []traffic.Epoch{31, 40} {
		confirmed := restored.Clone()
		applyChange(t, confirmed, Change{ConfirmsRoster: true})
		setMap(confirmed, 2, firstEpoch)
		expectUndated(confirmed, 15, 31)
	}
	// mergeMap merges a shard that has one map from epoch 18, and summaries up to epoch 25.
	mergeMap := func(c *Catalog, digest uint64, uncopiedEpoch traffic.Epoch) *Catalog {
		lost, merged := backup.Clone(), c.Clone()
		setMap(lost, digest, 18)
		changes := lost.DescribeLostChanges(backup.Version(), 15, 25)
		changes.Dates.UncopiedEpoch = uncopiedEpoch
		applyChange(t, merged, merged.PrepareMerge(changes))
		return merged
	}
	expectUndated(mergeMap(restored, 1, 0), 31, 31)
	// testmaps-2: that shard may have been cut off when the repeated map was first set.
	expectUndated(mergeMap(restored, 2, 21), 21, 31)
	expectUndated(mergeMap(restored, 2, 0), 18, 31)

	// testmaps-1: the second repetition replaces the first, and returns to the backup's map.
	returned := restored.Clone()
	setMap(returned, 0, 31)
	expectUndated(returned, 15, 31)
	// A summary dates the last of two maps, and a shard the first.
	replaced := restored.Clone()
	setMap(replaced, 2, 31)
	expectUndated(mergeMap(replaced, 1, 21), 21, 31)
	applyChange(t, replaced, replaced.PrepareBackdating(25, 20))
	expectUndated(replaced, 20, 25)
	// A second recovery of the same backup retains the mark.
	again := backup.Clone()
	applyChange(t, again, again.PrepareRecovery(15, 40, 200))
	applyChange(t, again, again.PrepareMerge(returned.DescribeLostChanges(backup.Version(), 15, 35)))
	expectUndated(again, 15, 31)
}

// A shard that has compacted its catalog must not take the epochs that have lost their mark for whole ones.
func TestFirstEndIncludesTheMarksOfARecovery(t *testing.T) {
	for name, change := range map[string]Change{
		"undated map":  {FirstEpoch: 30, Schema: &Schema{Customers: CustomerMap{Digest: 1}, UndatedEpoch: new(traffic.Epoch(15))}},
		"replaced map": {ReplacedMaps: &[]ReplacedMap{{1, 15, 30}}},
		"lost joins":   {LostJoins: &LostJoins{FirstEpoch: 15, EndEpoch: 30, Regions: []string{"fra"}}},
		"update":       {MergedDates: &MergedDates{UndatedUpdates: []undatedUpdate{{FirstEpoch: 15, EndEpoch: 30}}}},
	} {
		c := New()
		applyChange(t, c, change)
		if actual := c.BoundFirstEnd(); actual != 30 {
			t.Errorf("%s: BoundFirstEnd is %d, expected 30", name, actual)
		}
	}
}
