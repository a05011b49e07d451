package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// From feature version 4, no change stops expecting an edge, or expects it otherwise, in an epoch for which a shard
// has its summary. Every shard can therefore copy each change verbatim. Such a change takes three steps:
//
//  1. A change sets an EdgeFence. No shard that has copied it accepts the edge's summaries of the fenced epochs.
//  2. Each owner of those epochs copies the fence, and replies with the epochs of its summaries.
//  3. A second change lifts the fence, and applies from dates that retain those summaries.
//
// The first shard's own edges need no fence, since its store checks their summaries as it orders the change.
// See journal/edge-fences.md.

// EdgeFence makes every shard defer the summaries of Edge for the epochs [FirstEpoch, EndEpoch).
type EdgeFence struct {
	Edge       traffic.EdgeID `json:"edge"`
	FirstEpoch traffic.Epoch  `json:"first_epoch"`
	// EndEpoch is 0 for a fence without an end.
	EndEpoch traffic.Epoch `json:"end_epoch,omitempty"`
	// IsRemoval also revokes the credential. The fence stays until a change ends the edge at FirstEpoch, or after its
	// last summary. Any other fence states no outcome, so to lift it by itself aborts its change.
	IsRemoval bool `json:"is_removal,omitempty"`
	// Version and ChangeEpoch are the Version and the FirstEpoch of the change that set the fence. Only a snapshot states them.
	Version     uint64        `json:"version,omitempty"`
	ChangeEpoch traffic.Epoch `json:"change_epoch,omitempty"`
}

func (f EdgeFence) findEndEpoch() traffic.Epoch { return cmp.Or(f.EndEpoch, noEndEpoch) }

func (f EdgeFence) includes(other EdgeFence) bool {
	return f.Edge == other.Edge && f.FirstEpoch <= other.FirstEpoch && other.findEndEpoch() <= f.findEndEpoch()
}

// Fencing is the part of a Change that concerns EdgeFences. An edge has at most one. It needs feature version 4.
type Fencing struct {
	Set    []EdgeFence      `json:"set,omitempty"`
	Lifted []traffic.EdgeID `json:"lifted,omitempty"`
}

// addFencing returns c with the given fences set and lifted as well.
func (c Change) addFencing(set []EdgeFence, lifted []traffic.EdgeID) Change {
	if len(set)+len(lifted) > 0 {
		previous := cmp.Or(c.Fencing, &Fencing{})
		c.Fencing = &Fencing{Set: slices.Concat(previous.Set, set), Lifted: slices.Concat(previous.Lifted, lifted)}
	}
	return c
}

// collectLifted returns the set of edges whose fences c lifts.
func (c Change) collectLifted() map[traffic.EdgeID]bool {
	isLifted := map[traffic.EdgeID]bool{}
	for _, id := range cmp.Or(c.Fencing, &Fencing{}).Lifted {
		isLifted[id] = true
	}
	return isLifted
}

func (c *Catalog) applyFencing(change Change) {
	if change.Fencing == nil {
		return
	}
	c.edgeFences = maps.Collect(maps.All(c.edgeFences))
	for _, id := range change.Fencing.Lifted {
		delete(c.edgeFences, id)
	}
	for _, fence := range change.Fencing.Set {
		fence.Version, fence.ChangeEpoch = cmp.Or(fence.Version, c.version), cmp.Or(fence.ChangeEpoch, change.FirstEpoch)
		c.edgeFences[fence.Edge] = fence
		// The edit affects no epoch's roster, and makes the coordinators check the credential of an open stream.
		c.addEdit(nil, &Edge{Edge: traffic.Edge{ID: fence.Edge}, FirstEpoch: noEndEpoch, version: c.version})
	}
}

// ListEdgeFences returns the fences by ascending Edge.
func (r *roster) ListEdgeFences() []EdgeFence {
	return slices.SortedFunc(maps.Values(r.edgeFences), func(a, b EdgeFence) int { return cmp.Compare(a.Edge, b.Edge) })
}

// FindPendingRemoval returns the fence of the edge with the given ID, if that is a removal.
func (r *roster) FindPendingRemoval(id traffic.EdgeID) (_ EdgeFence, exists bool) {
	return r.edgeFences[id], r.edgeFences[id].IsRemoval
}

func (r *roster) isEdgeFenced(id traffic.EdgeID, epoch traffic.Epoch) bool {
	fence, exists := r.edgeFences[id]
	return exists && fence.FirstEpoch <= epoch && epoch < fence.findEndEpoch()
}

// IsRevoked reports whether edge, the newest record of its ID, is removed or has a pending removal.
func (r *roster) IsRevoked(edge *Edge) bool { return r.findRequestedEnd(edge) != noEndEpoch }

// findRequestedEnd returns the EndEpoch of edge, or the earliest that its pending removal can give it.
func (r *roster) findRequestedEnd(edge *Edge) traffic.Epoch {
	if fence, isPending := r.FindPendingRemoval(edge.ID); isPending {
		return min(edge.EndEpoch, fence.FirstEpoch)
	}
	return edge.EndEpoch
}

// needsFence reports whether a shard other than the first can accept a summary of the edge with the given ID from epoch onward.
func (c *Catalog) needsFence(id traffic.EdgeID, epoch traffic.Epoch) bool {
	if edge := c.Edge(id); edge == nil || edge.Refusal != nil || c.FeatureVersion() < FourthFeatureVersion {
		return false
	}
	return slices.ContainsFunc(c.ListOwners(id, epoch), func(shard int) bool { return shard != FirstShard })
}

// FenceRemovals returns change with a pending removal in place of each of its RemovedEdges and Departures that needs a fence.
func (c *Catalog) FenceRemovals(change Change) Change {
	var fences []EdgeFence
	isLifted := change.collectLifted()
	tryFence := func(id traffic.EdgeID, epoch traffic.Epoch) (isFenced bool) {
		if isLifted[id] || !c.needsFence(id, epoch) {
			return false
		}
		if pending, exists := c.FindPendingRemoval(id); !exists || epoch < pending.FirstEpoch {
			fences = append(fences, EdgeFence{Edge: id, FirstEpoch: epoch, IsRemoval: true})
		}
		return true
	}
	change.RemovedEdges = slices.DeleteFunc(slices.Clone(change.RemovedEdges), func(id traffic.EdgeID) bool {
		return tryFence(id, change.FirstEpoch)
	})
	change.Departures = slices.DeleteFunc(slices.Clone(change.Departures), func(departure Departure) bool {
		return tryFence(departure.Edge, departure.EndEpoch)
	})
	return change.addFencing(fences, nil)
}

// ListRequiredFences returns the fences that must precede the UpdatedEdges, Arrivals and RedatedEdges of change.
func (c *Catalog) ListRequiredFences(change Change) (fences []EdgeFence) {
	for _, updated := range change.UpdatedEdges {
		if c.Edge(updated.ID).IsUpdatedBy(&updated.Edge) {
			fences = append(fences, EdgeFence{Edge: updated.ID, FirstEpoch: change.FirstEpoch})
		}
	}
	for _, arrival := range change.Arrivals {
		if first, _ := c.FindEnrollment(arrival.Edge); first < arrival.FirstEpoch {
			fences = append(fences, EdgeFence{Edge: arrival.Edge, EndEpoch: arrival.FirstEpoch})
		}
	}
	for _, id := range change.RedatedEdges {
		// To lower only the start of an edge widens the roster.
		if slices.ContainsFunc(c.listRecords(id), (*Edge).IsRemoved) {
			fences = append(fences, EdgeFence{Edge: id, FirstEpoch: change.FirstEpoch})
		}
	}
	return slices.DeleteFunc(fences, func(fence EdgeFence) bool { return !c.needsFence(fence.Edge, fence.FirstEpoch) })
}

// IsFenced reports whether change lifts each of its ListRequiredFences.
func (c *Catalog) IsFenced(change Change) bool {
	isLifted := change.collectLifted()
	return !slices.ContainsFunc(c.ListRequiredFences(change), func(required EdgeFence) bool {
		return !isLifted[required.Edge] || !c.edgeFences[required.Edge].includes(required)
	})
}

// PrepareEdgeFences returns the change that sets those of required, a result of ListRequiredFences, that the catalog lacks.
func (c *Catalog) PrepareEdgeFences(required []EdgeFence) (Change, error) {
	var fences []EdgeFence
	for _, fence := range required {
		if existing := c.edgeFences[fence.Edge]; existing.IsRemoval {
			return Change{}, fmt.Errorf("%w: the removal of edge %d waits for its shard", ErrConflict, fence.Edge)
		} else if !existing.includes(fence) {
			fences = append(fences, fence)
		}
	}
	return Change{}.addFencing(fences, nil), nil
}

// Span is the epochs [FirstEpoch, EndEpoch).
type Span struct{ FirstEpoch, EndEpoch traffic.Epoch }

// Include returns the least span that has the epochs of s and other, of which a zero value has none.
func (s Span) Include(other Span) Span {
	if s == (Span{}) || other == (Span{}) {
		return cmp.Or(s, other)
	}
	return Span{min(s.FirstEpoch, other.FirstEpoch), max(s.EndEpoch, other.EndEpoch)}
}

// FenceConfirmation is what the owners of some edges have replied after copying the catalog up to Version.
type FenceConfirmation struct {
	Version uint64
	// Summaries has each edge for which every owner has replied. The value bounds its summaries, and is zero without one.
	Summaries map[traffic.EdgeID]Span
}

// listConfirmed returns the removals, or the other fences, that confirmation confirms.
func (r *roster) listConfirmed(confirmation FenceConfirmation, isRemoval bool) []EdgeFence {
	return slices.DeleteFunc(r.ListEdgeFences(), func(fence EdgeFence) bool {
		_, hasReplied := confirmation.Summaries[fence.Edge]
		return !hasReplied || fence.Version > confirmation.Version || fence.IsRemoval != isRemoval
	})
}

// PrepareEnds returns the change that ends each edge whose pending removal confirmation confirms.
func (c *Catalog) PrepareEnds(confirmation FenceConfirmation) (change Change) {
	var lifted []traffic.EdgeID
	for _, fence := range c.listConfirmed(confirmation, true) {
		endEpoch := max(fence.FirstEpoch, confirmation.Summaries[fence.Edge].EndEpoch)
		change.Departures, lifted = append(change.Departures, Departure{Edge: fence.Edge, EndEpoch: endEpoch}), append(lifted, fence.Edge)
	}
	return change.addFencing(nil, lifted)
}

// PrepareConfirmed returns change with a FirstEpoch that follows the summaries of confirmation, and with the fences
// lifted that it confirms. It fails if one of the Arrivals excludes such a summary.
func (c *Catalog) PrepareConfirmed(change Change, confirmation FenceConfirmation) (Change, error) {
	for _, required := range c.ListRequiredFences(change) {
		if stored := confirmation.Summaries[required.Edge]; required.EndEpoch == 0 {
			change.FirstEpoch = max(change.FirstEpoch, stored.EndEpoch)
		} else if stored != (Span{}) && stored.FirstEpoch < required.EndEpoch {
			return Change{}, fmt.Errorf("%w: the time excludes a summary of edge %q, whose first is of %s",
				ErrConflict, c.Edge(required.Edge).Name, formatStart(stored.FirstEpoch))
		}
	}
	if len(change.RedatedEdges) > 0 {
		future := c.ListFutureDatedEdges(change.FirstEpoch)
		change.RedatedEdges = slices.DeleteFunc(slices.Clone(change.RedatedEdges), func(id traffic.EdgeID) bool {
			_, isFuture := slices.BinarySearch(future, id)
			return !isFuture
		})
	}
	return c.liftFences(change, c.listConfirmed(confirmation, false)), nil
}

// PrepareAbort returns the change that lifts those of fences that the catalog still has, and that are no removals.
func (c *Catalog) PrepareAbort(fences []EdgeFence) Change {
	return c.liftFences(Change{}, slices.DeleteFunc(slices.Clone(fences), func(fence EdgeFence) bool {
		return fence.IsRemoval || c.edgeFences[fence.Edge] != fence
	}))
}

func (c *Catalog) liftFences(change Change, fences []EdgeFence) Change {
	var lifted []traffic.EdgeID
	for _, fence := range fences {
		lifted = append(lifted, fence.Edge)
	}
	return change.addFencing(nil, lifted)
}

// findRemovalVersion returns the Version of the pending removal of the edge with the given ID if change could undo it by an enrollment, or 0.
func (c *Catalog) findRemovalVersion(id traffic.EdgeID, change Change) uint64 {
	if fence, isPending := c.FindPendingRemoval(id); isPending && len(change.AddedEdges) > 0 {
		return fence.Version
	}
	return 0
}
