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
	// The other shard has summaries up to epoch 20, and the repeated map or another.
	for digest, undatedEpoch := range map[uint64]traffic.Epoch{1: 31, 2: 21} {
		lost, merged := backup.Clone(), restored.Clone()
		setMap(lost, digest, 18)
		applyChange(t, merged, merged.PrepareMerge(lost.DescribeLostChanges(backup.Version(), 15, 20)))
		expectUndated(merged, undatedEpoch, 31)
	}
}
