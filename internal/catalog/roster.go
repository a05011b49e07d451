package catalog

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const noEndEpoch = traffic.Epoch(math.MaxInt64)

// Edge is the record of an edge in one region and on one shard. A change of either ends the record
// and starts another with the same ID and name.
type Edge struct {
	traffic.Edge
	Shard     int    `json:"shard"`
	TokenHash []byte `json:"token_hash"`
	// A summary is expected for each epoch in [FirstEpoch, EndEpoch). In Change.AddedEdges,
	// a FirstEpoch of 0 selects that of the change.
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	EndEpoch   traffic.Epoch `json:"-"`
	// Refusal is set, and TokenHash is not, for a host whose join was refused.
	Refusal *Refusal `json:"refusal,omitempty"`
	// StatedLoads is what the host states of one epoch, if the record stands for epochs whose summaries are lost.
	StatedLoads []traffic.EpochLoad `json:"stated_loads,omitempty"`
	// IsStartCorrected is set once an Arrival has set FirstEpoch. No effect of a change depends on it, and older checkpoints lack it.
	IsStartCorrected bool `json:"-"`
	// version is that of the last change of the record.
	version uint64
}

// IsEnrolled reports whether a summary is expected for epoch.
func (e *Edge) IsEnrolled(epoch traffic.Epoch) bool {
	return e.FirstEpoch <= epoch && epoch < e.EndEpoch
}

// IsRemoved reports whether the record has an end. For an edge's newest record, which
// Catalog.Edge and Catalog.FindEdge return, it implies Catalog.IsRevoked.
func (e *Edge) IsRemoved() bool { return e.EndEpoch != noEndEpoch }

// roster holds the records of all edges. A record is replaced, never modified, so clones share them.
// The trees are copied on write, which makes the cost of a clone independent of the fleet's size.
type roster struct {
	editLog
	// edges holds each edge's records by FirstEpoch. Ended records remain until they are archived or pruned.
	edges *btree.Map[traffic.EdgeID, []*Edge]
	// archive is ordered by age, and replaced rather than modified.
	archive []*segment
	// nextEdgeID exceeds every ID that was ever assigned or reserved.
	nextEdgeID traffic.EdgeID
	// edgeIDs holds the newest edge that had each name, unless it is archived.
	edgeIDs      *btree.Map[string, traffic.EdgeID]
	regionShards map[string]int
	// moves holds the regions that have had a fence. It is replaced rather than modified.
	moves map[string]regionMoves
	// edgeFences is replaced rather than modified.
	edgeFences map[traffic.EdgeID]EdgeFence
	// refusedIDs holds the refused hosts that are not erased, by Refusal.TokenHash. It is replaced rather than modified.
	refusedIDs map[string]traffic.EdgeID
	// regionEdgeCounts holds the number of records that have a credential and no end.
	regionEdgeCounts map[string]int
	// rosterEpochs holds the epochs at which the roster changes.
	rosterEpochs *btree.Set[traffic.Epoch]
	// lateEdges holds, by ascending version, the epochs that had closed on this shard when
	// a change added the edge to their roster or moved it.
	lateEdges []Edge
	// delayedIDs holds the edges whose end only this shard has delayed. It is replaced rather than modified.
	delayedIDs []traffic.EdgeID
	// unconfirmedEpoch is the first epoch whose roster a recovery may have lost, or nil.
	unconfirmedEpoch *traffic.Epoch
	// undatedUpdates is replaced rather than modified.
	undatedUpdates []undatedUpdate
	// recoveryVersion is that of the last recovery's change, which may have replaced others.
	recoveryVersion uint64
}

func newRoster() roster {
	return roster{
		nextEdgeID: 1, refusedIDs: map[string]traffic.EdgeID{},
		edges: new(btree.Map[traffic.EdgeID, []*Edge]), edgeIDs: new(btree.Map[string, traffic.EdgeID]), rosterEpochs: new(btree.Set[traffic.Epoch]),
		regionShards: map[string]int{}, regionEdgeCounts: map[string]int{}, moves: map[string]regionMoves{},
	}
}

func (r *roster) clone() roster {
	clone := *r
	clone.edges = r.edges.Copy()
	clone.edits = slices.Clip(r.edits)
	clone.edgeIDs = r.edgeIDs.Copy()
	clone.regionShards = maps.Clone(r.regionShards)
	clone.regionEdgeCounts = maps.Clone(r.regionEdgeCounts)
	clone.rosterEpochs = r.rosterEpochs.Copy()
	clone.lateEdges = slices.Clip(r.lateEdges)
	return clone
}

// findRecords returns the bounds in edges of the records with the given ID.
func findRecords(edges []*Edge, id traffic.EdgeID) (start, end int) {
	end = sort.Search(len(edges), func(index int) bool { return edges[index].ID > id })
	for start = end; start > 0 && edges[start-1].ID == id; {
		start--
	}
	return start, end
}

// scanUnarchived yields the records outside the archive, by ascending ID and FirstEpoch.
func (r *roster) scanUnarchived() iter.Seq[*Edge] {
	return func(yield func(*Edge) bool) {
		r.edges.Scan(func(_ traffic.EdgeID, records []*Edge) bool {
			return !slices.ContainsFunc(records, func(edge *Edge) bool { return !yield(edge) })
		})
	}
}

// Edge returns the newest record of the edge with the given ID, or nil.
func (r *roster) Edge(id traffic.EdgeID) *Edge {
	if records := r.listRecords(id); len(records) > 0 {
		return records[len(records)-1]
	}
	return nil
}

// IsExpected reports whether shard expects a summary of epoch from the edge with the given ID.
func (r *roster) IsExpected(shard int, id traffic.EdgeID, epoch traffic.Epoch) bool {
	return slices.ContainsFunc(r.listRecords(id), func(edge *Edge) bool { return edge.Shard == shard && edge.IsEnrolled(epoch) })
}

// CountEdges returns the number of edges that are not removed, by shard.
func (r *roster) CountEdges() map[int]int {
	counts := map[int]int{}
	for region, edgeCount := range r.regionEdgeCounts {
		counts[r.regionShards[region]] += edgeCount
	}
	return counts
}

// CountRegions returns the number of regions that have an edge that is not removed.
func (r *roster) CountRegions() (regionCount int) {
	for _, edgeCount := range r.regionEdgeCounts {
		regionCount += min(edgeCount, 1)
	}
	return regionCount
}

// ListRegions returns the sorted regions of the shard with the given number that have an edge that is not removed.
func (r *roster) ListRegions(number int) []string {
	regions := []string{}
	for region, edgeCount := range r.regionEdgeCounts {
		if edgeCount > 0 && r.regionShards[region] == number {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return regions
}

// CountRegionEdges returns the number of region's edges that are not removed.
func (r *roster) CountRegionEdges(region string) int { return r.regionEdgeCounts[region] }

// RegionShard returns the number of the shard that owns region after its last move.
func (r *roster) RegionShard(region string) (number int, exists bool) {
	number, exists = r.regionShards[region]
	return number, exists
}

// RosterEpoch returns the latest epoch, up to the given one, at which the roster
// changed, or -1. Epochs with the same result have the same roster.
func (r *roster) RosterEpoch(epoch traffic.Epoch) traffic.Epoch {
	latest := traffic.Epoch(-1)
	r.rosterEpochs.Descend(epoch, func(found traffic.Epoch) bool {
		latest = found
		return false
	})
	return latest
}

// UnconfirmedEpoch returns the first epoch whose roster may lack changes that a recovery of the first shard lost.
func (r *roster) UnconfirmedEpoch() (epoch traffic.Epoch, exists bool) {
	if r.unconfirmedEpoch == nil {
		return 0, false
	}
	return *r.unconfirmedEpoch, true
}

// RecoveryVersion returns the version of the last recovery's change, or 0.
func (r *roster) RecoveryVersion() uint64 { return r.recoveryVersion }

// AmendmentVersion returns the version of the last change that added or moved an edge in an epoch
// that had closed, or followed a recovery, or 0. What was derived from an earlier catalog's rosters is stale.
func (r *roster) AmendmentVersion() uint64 {
	if len(r.lateEdges) == 0 {
		return r.recoveryVersion
	}
	return max(r.recoveryVersion, r.lateEdges[len(r.lateEdges)-1].version)
}

// ListLateEdges returns the records of shard that entered or left a region's roster, in some of
// the epochs from first to last, after those had closed and after baseVersion. History may hold such
// an epoch under its earlier roster. The FirstEpoch and EndEpoch of each result bound those epochs.
func (r *roster) ListLateEdges(shard int, first, last traffic.Epoch, baseVersion uint64) (late []Edge) {
	start := sort.Search(len(r.lateEdges), func(index int) bool { return r.lateEdges[index].version > baseVersion })
	for _, edge := range r.lateEdges[start:] {
		edge.FirstEpoch = max(edge.FirstEpoch, first)
		edge.EndEpoch = min(edge.EndEpoch, last+1)
		if edge.Shard == shard && edge.FirstEpoch < edge.EndEpoch {
			late = append(late, edge)
		}
	}
	return late
}

// addLateEdge records the epochs in [firstEpoch, openEpoch), if there are any, as late for edge.
func (r *roster) addLateEdge(edge Edge, firstEpoch, openEpoch traffic.Epoch) {
	if firstEpoch < openEpoch {
		r.lateEdges = append(r.lateEdges, r.splitRecord(Edge{
			Edge:       edge.Edge,
			Shard:      edge.Shard,
			FirstEpoch: firstEpoch,
			EndEpoch:   openEpoch,
			version:    edge.version,
		})...)
	}
}

// addRecord makes edge the newest record of its ID and name, with no end.
func (r *roster) addRecord(edge Edge) {
	edge.EndEpoch = noEndEpoch
	records, _ := r.edges.Get(edge.ID)
	r.edges.Set(edge.ID, append(slices.Clip(records), &edge))
	r.addEdit(nil, &edge)
	r.nextEdgeID = max(r.nextEdgeID, edge.ID+1)
	r.edgeIDs.Set(edge.Name, edge.ID)
	if len(r.moves[edge.Region].Committed) == 0 {
		r.regionShards[edge.Region] = edge.Shard
	}
	if edge.Refusal == nil {
		r.regionEdgeCounts[edge.Region]++
	}
	r.indexRefusal(&edge)
	r.rosterEpochs.Insert(edge.FirstEpoch)
	r.splitRecords(edge.ID)
}

// replaceRecords replaces each record of the edge with the given ID by a copy that edit has
// modified, and gives it version. edit must retain the region, and may only lower EndEpoch.
// It leaves archived records as they are.
func (r *roster) replaceRecords(id traffic.EdgeID, version uint64, edit func(*Edge)) {
	records, exists := r.edges.Get(id)
	if !exists {
		return
	}
	records = slices.Clone(records)
	r.edges.Set(id, records)
	for index, previous := range records {
		edge := *previous
		edit(&edge)
		edge.version = version
		r.rosterEpochs.Insert(edge.FirstEpoch)
		if edge.IsRemoved() {
			r.rosterEpochs.Insert(edge.EndEpoch)
		}
		if edge.IsRemoved() && !previous.IsRemoved() && edge.Refusal == nil {
			r.regionEdgeCounts[edge.Region]--
		}
		r.indexRefusal(&edge)
		r.addEdit(previous, &edge)
		records[index] = &edge
	}
	r.splitRecords(id)
}
