package router

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// listAmendedGaps returns the amendments of edges within epochs.
func listAmendedGaps(current *catalog.Catalog, edges []traffic.Edge, epochs history.Range) (gaps []*rowpb.Gap) {
	for _, edge := range edges {
		for _, span := range current.Amendments()[edge.ID].Prune(epochs.First) {
			if span.First <= epochs.Last {
				gaps = append(gaps, &rowpb.Gap{
					Edge: uint32(edge.ID), FirstEpoch: int64(max(span.First, epochs.First)), EndEpoch: int64(min(span.End, epochs.Last+1)), Reason: string(traffic.ReasonLateEvidence),
				})
			}
		}
	}
	return gaps
}

// listAmendedEdges returns the edges that have amended epoch, as they were enrolled in it.
func listAmendedEdges(current *catalog.Catalog, epoch traffic.Epoch) (edges []traffic.Edge) {
	for id, spans := range current.Amendments() {
		if spans.CountEpochs(traffic.EpochSpan{First: epoch, End: epoch + 1}) == 0 {
			continue
		}
		for _, shard := range current.ShardNumbers() {
			if edge := current.FindRecord(shard, id, epoch); edge.ID == id {
				edges = append(edges, edge)
			}
		}
	}
	return edges
}

// amendRegionLoads raises each DegradedCount to the region's amended edges. A row does not show whether those are its degraded ones.
func amendRegionLoads(current *catalog.Catalog, rows []api.RegionLoad) {
	amendedCounts := map[traffic.Epoch]map[string]int{}
	for index, row := range rows {
		if amendedCounts[row.Epoch] == nil {
			amendedCounts[row.Epoch] = map[string]int{}
			for _, edge := range listAmendedEdges(current, row.Epoch) {
				amendedCounts[row.Epoch][edge.Region]++
			}
		}
		rows[index].DegradedCount = max(row.DegradedCount, min(amendedCounts[row.Epoch][row.Region], row.CoveredCount))
	}
}

// amendEdgeLoads degrades each covered edge of loads that has amended epoch.
func amendEdgeLoads(current *catalog.Catalog, epoch traffic.Epoch, loads []api.EdgeLoad) {
	for _, edge := range listAmendedEdges(current, epoch) {
		index := slices.IndexFunc(loads, func(load api.EdgeLoad) bool { return load.Edge == edge.Name })
		if index >= 0 && (loads[index].Reason == "" || loads[index].Reason == traffic.ReasonCountedLoss) {
			loads[index].Reason = traffic.ReasonLateEvidence
		}
	}
}
