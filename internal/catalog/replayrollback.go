package catalog

import (
	"iter"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// FROZEN; see replaymerge.go. A shard's history was recorded under the changes that a rollback discards.
// The late edges of the changes that replace them are relative to the backup, so the shard derives its own.

// Rollback replaces the late edges whose version exceeds RetainedVersion.
type Rollback struct {
	RetainedVersion uint64     `json:"retained_version"`
	LateEdges       []LateEdge `json:"late_edges,omitempty"`
}

// LateEdge is the encoding of an element of roster.lateEdges.
type LateEdge struct {
	Record   Edge          `json:"record"`
	EndEpoch traffic.Epoch `json:"end_epoch"`
	Version  uint64        `json:"version"`
}

// PrepareRollback returns the late edges of lost after retainedVersion, and those that lead from lost to c before openEpoch.
func (c *Catalog) PrepareRollback(lost *Catalog, retainedVersion uint64, openEpoch traffic.Epoch) *Rollback {
	rollback := &Rollback{RetainedVersion: retainedVersion}
	differences := c.listDifferences(&lost.roster, slices.Values(slices.Concat(lost.Edges(), c.Edges())), c.version, openEpoch)
	for _, edge := range slices.Concat(lost.lateEdges, differences) {
		if edge.version > retainedVersion {
			rollback.LateEdges = append(rollback.LateEdges, LateEdge{edge, edge.EndEpoch, edge.version})
		}
	}
	return rollback
}

// ApplyRollback modifies c as Apply does for a change that has rollback.
func (c *Catalog) ApplyRollback(rollback Rollback) {
	c.lateEdges = slices.DeleteFunc(slices.Clone(c.lateEdges), func(edge Edge) bool { return edge.version > rollback.RetainedVersion })
	for _, late := range rollback.LateEdges {
		late.Record.EndEpoch, late.Record.version = late.EndEpoch, late.Version
		c.lateEdges = append(c.lateEdges, late.Record)
	}
}

// listDifferences returns the late edges, with version, that lead from former to r in the epochs
// before openEpoch. It compares the edges that have one of records.
func (r *roster) listDifferences(former *roster, records iter.Seq[*Edge], version uint64, openEpoch traffic.Epoch) (late []Edge) {
	isCompared := map[traffic.EdgeID]bool{}
	for record := range records {
		if isCompared[record.ID] {
			continue
		}
		isCompared[record.ID] = true
		sides := [2][]*Edge{former.listRecords(record.ID), r.listRecords(record.ID)}
		var boundaries []traffic.Epoch
		for _, edge := range slices.Concat(sides[:]...) {
			boundaries = append(boundaries, min(edge.FirstEpoch, openEpoch), min(edge.EndEpoch, openEpoch))
		}
		slices.Sort(boundaries)
		for boundaries = slices.Compact(boundaries); len(boundaries) > 1; boundaries = boundaries[1:] {
			var enrolled []Edge
			for _, side := range sides {
				if index := slices.IndexFunc(side, func(edge *Edge) bool { return edge.IsEnrolled(boundaries[0]) }); index >= 0 {
					enrolled = append(enrolled, Edge{Edge: side[index].Edge, Shard: side[index].Shard, FirstEpoch: boundaries[0], EndEpoch: boundaries[1], version: version})
				}
			}
			if len(enrolled) < 2 || enrolled[0].Shard != enrolled[1].Shard || enrolled[0].IsUpdatedBy(&enrolled[1].Edge) {
				late = append(late, enrolled...)
			}
		}
	}
	return late
}
