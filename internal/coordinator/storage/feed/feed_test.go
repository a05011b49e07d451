package feed

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Every version of a feed must keep the content of the map that had the same changes.
func TestEachVersionMatchesAMap(t *testing.T) {
	const epochCount, groupEpochCount = 30, 6
	rapid.Check(t, func(t *rapid.T) {
		feeds, models := []Feed{{}}, []map[traffic.Epoch]uint64{{}}
		for revision := range uint64(rapid.IntRange(1, 30).Draw(t, "changes")) {
			base := rapid.IntRange(0, len(feeds)-1).Draw(t, "base")
			model, first := maps.Clone(models[base]), traffic.Epoch(rapid.IntRange(0, epochCount-1).Draw(t, "epoch"))
			if end := first + traffic.Epoch(rapid.IntRange(-20, 8).Draw(t, "deleted")); end >= first {
				maps.DeleteFunc(model, func(epoch traffic.Epoch, _ uint64) bool { return first <= epoch && epoch < end })
				feeds = append(feeds, feeds[base].Delete(first, end))
			} else {
				entry := NewEntry(first)
				entry.CompactedRevision, model[first] = revision+1, revision+1
				feeds = append(feeds, feeds[base].Put(entry))
			}
			models = append(models, model)
		}
		for version, model := range models {
			var epochs []traffic.Epoch
			for first, group := range feeds[version].GroupBy(groupEpochCount) {
				var expected uint64
				for epoch := first; epoch < first+groupEpochCount; epoch++ {
					expected += model[epoch]
				}
				if actual, _ := group.SumRevisions(); actual != expected || first%groupEpochCount != 0 {
					t.Fatalf("the group from epoch %d has revision %d, expected %d", first, actual, expected)
				}
				for entry := range group.All() {
					epochs = append(epochs, entry.Epoch)
				}
			}
			if expected := slices.Sorted(maps.Keys(model)); !slices.Equal(epochs, expected) {
				t.Fatalf("the epochs are %v, expected %v", epochs, expected)
			}
			for epoch := range traffic.Epoch(epochCount) {
				if actual := feeds[version].Find(epoch).Revision(); actual != model[epoch] {
					t.Fatalf("epoch %d has revision %d, expected %d", epoch, actual, model[epoch])
				}
			}
		}
	})
}
