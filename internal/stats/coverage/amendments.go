package coverage

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// appendAmendedGaps returns degraded with each edge of shards that has amended an epoch of f. shards have their Counted.
func (f *Facts) appendAmendedGaps(degraded []Gap, shards []Shard, isRange bool) []Gap {
	for _, id := range f.listAmendedIDs(shards) {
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

// listAmendedIDs returns the edges of shards that have any amendment, in ascending order.
// It scans the smaller of the two sets, since one query can call it for each region and step.
func (f *Facts) listAmendedIDs(shards []Shard) (ids []traffic.EdgeID) {
	for _, shard := range shards {
		if edges := shard.Expected.Edges; len(edges) < len(f.Catalog.Amendments) {
			for index := range edges {
				if f.Catalog.Amendments[edges[index].ID] != nil {
					ids = append(ids, edges[index].ID)
				}
			}
			continue
		}
		for id := range f.Catalog.Amendments {
			if shard.Expected.IDs.Contains(uint32(id)) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
