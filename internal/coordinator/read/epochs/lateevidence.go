package epochs

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listAmendedEdges returns the edges of this shard that have amended epoch, as they were enrolled in it.
func (l *Loads) listAmendedEdges(state *store.State, epoch traffic.Epoch) (edges []traffic.Edge) {
	for id := range state.ListAmendments(traffic.EpochSpan{First: epoch, End: epoch + 1}, 0) {
		if edge := state.Catalog.FindRecord(l.shard, id, epoch); edge.ID == id {
			edges = append(edges, edge)
		}
	}
	return edges
}

// amendRegionLoads raises each DegradedCount of epoch to the region's amended edges. A row does not show whether those are its degraded ones.
func (l *Loads) amendRegionLoads(state *store.State, epoch traffic.Epoch, rows []api.RegionLoad) {
	amendedCounts := map[string]int{}
	for _, edge := range l.listAmendedEdges(state, epoch) {
		amendedCounts[edge.Region]++
	}
	for index, row := range rows {
		rows[index].DegradedCount = max(row.DegradedCount, min(amendedCounts[row.Region], row.CoveredCount))
	}
}

// amendEdgeLoads degrades each covered edge of loads that has amended epoch.
func (l *Loads) amendEdgeLoads(state *store.State, epoch traffic.Epoch, loads []api.EdgeLoad) {
	for _, edge := range l.listAmendedEdges(state, epoch) {
		index := slices.IndexFunc(loads, func(load api.EdgeLoad) bool { return load.Edge == edge.Name })
		if index >= 0 && (loads[index].Reason == "" || loads[index].Reason == traffic.ReasonCountedLoss) {
			loads[index].Reason = traffic.ReasonLateEvidence
		}
	}
}
