package coverage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// appendAmendedGaps returns degraded with each edge of shards that has amended an epoch of f. shards have their Counted.
func (f *Facts) appendAmendedGaps(degraded []Gap, shards []Shard, isRange bool) []Gap {
	for _, id := range slices.Sorted(maps.Keys(f.Catalog.Amendments)) {
		epochCount := f.Catalog.Amendments[id].CountEpochs(traffic.EpochSpan{First: f.First, End: f.Last + 1})
		// In a range, an edge that is missing from some epochs is counted in the others.
		shardIndex := slices.IndexFunc(shards, func(shard Shard) bool {
			return epochCount > 0 && shard.Expected.IDs.Contains(uint32(id)) && (f.First < f.Last || shard.Counted.Covered.Contains(uint32(id)))
		})
		if shardIndex < 0 {
			continue
		}
		edges := shards[shardIndex].Expected.Edges
		edgeIndex, _ := slices.BinarySearchFunc(edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) })
		gap := Gap{Edge: edges[edgeIndex].Name, Reason: traffic.ReasonLateEvidence}
		if isRange {
			gap.EpochCount = epochCount
		}
		index := slices.IndexFunc(degraded, func(other Gap) bool { return other.Edge == gap.Edge })
		if index < 0 {
			degraded = append(degraded, gap)
			continue
		}
		// Both may name the same epochs, so only the larger count is certain.
		epochCount = max(degraded[index].EpochCount, gap.EpochCount)
		degraded[index] = degraded[index].add(gap)
		degraded[index].EpochCount = epochCount
	}
	return degraded
}
