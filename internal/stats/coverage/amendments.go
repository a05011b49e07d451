package coverage

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// appendAmendedGaps returns degraded with each edge of shards that has amended an epoch of f. shards have their Counted.
// lost is the traffic that those epochs are known to lack, and that no summary of f has as its counted loss.
func (f *Facts) appendAmendedGaps(degraded []Gap, shards []Shard, isRange bool) (_ []Gap, lost Volume) {
	sources := []traffic.EdgeSpans{f.Catalog.Amendments}
	for _, shard := range f.Shards {
		if shard.Confirmation != nil && len(shard.Confirmation.Amendments) > 0 {
			sources = append(sources, shard.Confirmation.Amendments)
		}
	}
	period := traffic.EpochSpan{First: f.First, End: f.Last + 1}
	for _, id := range listAmendedIDs(sources, shards) {
		spans := sources[0][id]
		for _, source := range sources[1:] {
			spans = spans.Clip(period).Add(source[id]...)
		}
		epochCount := spans.CountEpochs(period)
		// In a range, an edge that is missing from some epochs is counted in the others.
		shardIndex := slices.IndexFunc(shards, func(shard Shard) bool {
			return epochCount > 0 && shard.Expected.IDs.Contains(uint32(id)) && (f.First < f.Last || shard.Counted.Covered.Contains(uint32(id)))
		})
		if shardIndex < 0 {
			continue
		}
		edges := shards[shardIndex].Expected.Edges
		edgeIndex, _ := slices.BinarySearchFunc(edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) })
		gap := Gap{Edge: edges[edgeIndex].Name, Reason: traffic.ReasonLateEvidence, IsLossEstimated: true}
		own := &shards[shardIndex].Counted.Traffic
		for _, span := range spans.Clip(period) {
			gap.IsLossEstimated = gap.IsLossEstimated && span.LostPackets > 0
			// The epoch that follows a span has revealed its loss, and counts that.
			if packets := float64(span.LostPackets); span.End == period.End {
				lost = lost.add(Volume{packets, packets * max(own[BytesIndex].Covered, 1) / max(own[PacketsIndex].Covered, 1)})
			}
		}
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
	return degraded, lost
}

// listAmendedIDs returns the edges of shards that are in one of sources, in ascending order.
func listAmendedIDs(sources []traffic.EdgeSpans, shards []Shard) (ids []traffic.EdgeID) {
	for _, amendments := range sources {
		for _, shard := range shards {
			ids = appendAmendedIDs(ids, amendments, shard.Expected)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// appendAmendedIDs scans the smaller of the two sets, since one query can call it for each region and step.
func appendAmendedIDs(ids []traffic.EdgeID, amendments traffic.EdgeSpans, expected Expected) []traffic.EdgeID {
	if edges := expected.Edges; len(edges) < len(amendments) {
		for index := range edges {
			if amendments[edges[index].ID] != nil {
				ids = append(ids, edges[index].ID)
			}
		}
		return ids
	}
	for id := range amendments {
		if expected.IDs.Contains(uint32(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}
