package aggregate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// About 20 pairs of these keys have the same hash, which moves one of each.
func TestOrderOfSeededSumsIsRepeatable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	columns := &summary.Columns{Keys: make([]summary.IndexedKey, 300_000), Counts: []summary.Counts{{Packets: interval.Estimate{Value: 1}}}}
	for index := range columns.Keys {
		columns.Keys[index].Value = random.Uint64()
	}
	var sums [2]Sums
	for index := range sums {
		sums[index].ResetKeys(0)
		sums[index].SeedHash(0x9e3779b97f4a7c15)
		sums[index].Add(columns)
	}
	if !slices.Equal(sums[0].TakeEntries(), sums[1].TakeEntries()) {
		t.Error("two sums with one seed have different orders")
	}
}
