package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An autoscaled fleet leaves thousands of ended records for each current one. They move to an
// archive that clones share, so that the cost of a change and of a recent roster does not
// grow with them. See journal/autoscaling.md.
const (
	// archiveInterval is the number of changes between two segments.
	archiveInterval = 4096
	// archiveDelay is one hour. It exceeds the time in which a wrong date is corrected.
	archiveDelay = 360
)

// segment holds all records of some removed edges. It is never modified.
type segment struct {
	// edges is ordered by ID, and then by FirstEpoch.
	edges   []*Edge
	edgeIDs map[string]traffic.EdgeID
	// firstEpochs is the least FirstEpoch by shard, and that of all under AnyShard.
	firstEpochs map[int]traffic.Epoch
	// endEpoch is the greatest EndEpoch.
	endEpoch traffic.Epoch
}

func newSegment(edges []*Edge, edgeIDs map[string]traffic.EdgeID) *segment {
	archived := &segment{edges: edges, edgeIDs: edgeIDs, firstEpochs: map[int]traffic.Epoch{}}
	for _, edge := range edges {
		archived.endEpoch = max(archived.endEpoch, edge.EndEpoch)
		for _, shard := range []int{edge.Shard, AnyShard} {
			if first, exists := archived.firstEpochs[shard]; edge.FirstEpoch < edge.EndEpoch && (!exists || edge.FirstEpoch < first) {
				archived.firstEpochs[shard] = edge.FirstEpoch
			}
		}
	}
	return archived
}

// archiveEdges moves the edges that were removed before horizon to a new segment.
func (r *roster) archiveEdges(horizon traffic.Epoch) {
	var ended []*Edge
	for _, records := range r.edges.Scan {
		if records[len(records)-1].EndEpoch < horizon {
			ended = append(ended, records...)
		}
	}
	edgeIDs := map[string]traffic.EdgeID{}
	for _, edge := range ended {
		r.edges.Delete(edge.ID)
		if id, _ := r.edgeIDs.Get(edge.Name); id == edge.ID {
			edgeIDs[edge.Name] = id
			r.edgeIDs.Delete(edge.Name)
		}
	}
	if len(ended) > 0 {
		r.archive = append(slices.Clip(r.archive), newSegment(ended, edgeIDs))
	}
}

// unarchiveEdge moves the records of the edge with the given ID out of the archive, so that they can be replaced.
func (r *roster) unarchiveEdge(id traffic.EdgeID) {
	_, isUnarchived := r.edges.Get(id)
	for index := 0; !isUnarchived && index < len(r.archive); index++ {
		archived := r.archive[index]
		if first, last := findRecords(archived.edges, id); first < last {
			r.edges.Set(id, archived.edges[first:last])
			r.archive = slices.Clone(r.archive)
			r.archive[index] = newSegment(slices.Concat(archived.edges[:first], archived.edges[last:]), archived.edgeIDs)
			return
		}
	}
}

// listRecords returns the records with the given ID, by ascending FirstEpoch.
func (r *roster) listRecords(id traffic.EdgeID) []*Edge {
	if records, exists := r.edges.Get(id); exists || id >= r.nextEdgeID {
		return records
	}
	for _, archived := range slices.Backward(r.archive) {
		if start, end := findRecords(archived.edges, id); start < end {
			return archived.edges[start:end]
		}
	}
	return nil
}

// FindEdge returns the newest record that had the given name, or nil.
func (r *roster) FindEdge(name string) *Edge { return r.findEdgeAfter(name, -noEndEpoch) }

// findEdgeAfter is FindEdge, but may return nil for a record that ends at or before epoch.
func (r *roster) findEdgeAfter(name string, epoch traffic.Epoch) *Edge {
	id, _ := r.edgeIDs.Get(name)
	for index := len(r.archive) - 1; id == 0 && index >= 0; index-- {
		if archived := r.archive[index]; archived.endEpoch > epoch {
			id = archived.edgeIDs[name]
		}
	}
	if id == 0 {
		return nil
	}
	return r.Edge(id)
}

// Edges returns every record, by ascending ID and FirstEpoch. ScanRecords is faster for a range of epochs.
func (r *roster) Edges() []*Edge {
	edges := slices.Collect(r.scanUnarchived())
	for _, archived := range r.archive {
		edges = append(edges, archived.edges...)
	}
	slices.SortStableFunc(edges, func(a, b *Edge) int { return cmp.Compare(a.ID, b.ID) })
	return edges
}

// ScanRecords yields the records of shard, or of all for AnyShard, that are enrolled in some of
// the epochs from first to last. Only the records of one edge are in order.
func (r *roster) ScanRecords(shard int, first, last traffic.Epoch) iter.Seq[*Edge] {
	return func(yield func(*Edge) bool) {
		scan := func(edges []*Edge) bool {
			for _, edge := range edges {
				isEnrolled := max(first, edge.FirstEpoch) <= min(last, edge.EndEpoch-1)
				if isEnrolled && (shard == AnyShard || edge.Shard == shard) && !yield(edge) {
					return false
				}
			}
			return true
		}
		for _, archived := range r.archive {
			if firstEpoch, hasShard := archived.firstEpochs[shard]; hasShard && firstEpoch <= last && first < archived.endEpoch && !scan(archived.edges) {
				return
			}
		}
		r.edges.Scan(func(_ traffic.EdgeID, records []*Edge) bool { return scan(records) })
	}
}

// ListEdges returns the edges of shard, or of all for AnyShard, that are enrolled in epoch, by ascending ID.
func (r *roster) ListEdges(shard int, epoch traffic.Epoch) (edges []traffic.Edge) {
	for edge := range r.ScanRecords(shard, epoch, epoch) {
		edges = append(edges, edge.Edge)
	}
	slices.SortFunc(edges, func(a, b traffic.Edge) int { return cmp.Compare(a.ID, b.ID) })
	return edges
}

// ListCurrentEdges is ListEdges for the edges that are not removed, without refused hosts.
func (r *roster) ListCurrentEdges(shard int) (edges []traffic.Edge) {
	for edge := range r.ScanRecords(shard, noEndEpoch-1, noEndEpoch-1) {
		if edge.Refusal == nil {
			edges = append(edges, edge.Edge)
		}
	}
	return edges
}

// FindFirstEpoch returns the least FirstEpoch of shard's records, or of all for AnyShard. Without a
// record it returns an epoch that no clock reaches.
func (r *roster) FindFirstEpoch(shard int) traffic.Epoch {
	return r.findFirstEpoch(func(other int) bool { return shard == AnyShard || other == shard })
}

// findFirstEpoch is FindFirstEpoch for the selected shards. isSelected can also get AnyShard, which stands for all.
func (r *roster) findFirstEpoch(isSelected func(shard int) bool) traffic.Epoch {
	first := traffic.Epoch(1<<31 - 1)
	for edge := range r.scanUnarchived() {
		if edge.FirstEpoch < min(first, edge.EndEpoch) && isSelected(edge.Shard) {
			first = edge.FirstEpoch
		}
	}
	for _, archived := range r.archive {
		for shard, firstEpoch := range archived.firstEpochs {
			if firstEpoch < first && isSelected(shard) {
				first = firstEpoch
			}
		}
	}
	return first
}

// pruneRecords deletes the records that ended at or before horizon. A segment goes with its last record.
func (r *roster) pruneRecords(horizon traffic.Epoch) {
	hasEnded := func(edge *Edge) bool { return edge.EndEpoch <= horizon }
	for id, records := range r.edges.Copy().Scan {
		if !slices.ContainsFunc(records, hasEnded) {
			continue
		}
		if records = slices.DeleteFunc(slices.Clone(records), hasEnded); len(records) > 0 {
			r.edges.Set(id, records)
		} else {
			r.edges.Delete(id)
		}
	}
	r.archive = slices.DeleteFunc(slices.Clone(r.archive), func(archived *segment) bool { return archived.endEpoch <= horizon })
	r.lateEdges = slices.DeleteFunc(slices.Clone(r.lateEdges), func(edge Edge) bool { return edge.EndEpoch <= horizon })
	r.undatedUpdates = slices.DeleteFunc(slices.Clone(r.undatedUpdates), func(update undatedUpdate) bool { return update.EndEpoch <= horizon })
	for name, id := range r.edgeIDs.Copy().Scan {
		if r.Edge(id) == nil {
			r.edgeIDs.Delete(name)
		}
	}
	r.refusedIDs = maps.Clone(r.refusedIDs)
	maps.DeleteFunc(r.refusedIDs, func(_ string, id traffic.EdgeID) bool { return r.Edge(id) == nil })
	r.rebuildRosterEpochs(horizon)
}

// rebuildRosterEpochs derives rosterEpochs anew up to last, after records were deleted or redated.
func (r *roster) rebuildRosterEpochs(last traffic.Epoch) {
	for first, exists := r.rosterEpochs.Min(); exists && first <= last; first, exists = r.rosterEpochs.Min() {
		r.rosterEpochs.PopMin()
	}
	for edge := range r.ScanRecords(AnyShard, -noEndEpoch, last) {
		r.rosterEpochs.Insert(edge.FirstEpoch)
		if edge.IsRemoved() && edge.EndEpoch <= last {
			r.rosterEpochs.Insert(edge.EndEpoch)
		}
	}
}
