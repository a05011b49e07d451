package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A region moves in two changes. The first is a fence: no shard that has it accepts the region's summaries
// from the move's epoch onward. The second commits the move or aborts it. See journal/region-moves.md.

// Move gives the epochs of Region from FirstEpoch onward to the shard To.
type Move struct {
	Region     string        `json:"region"`
	From       int           `json:"from"`
	To         int           `json:"to"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// Number exceeds every earlier result of Catalog.FindOwnershipNumber. It is 0 in a fence.
	Number uint64 `json:"number,omitempty"`
	// Exclusion is nil in a fence, and needs feature version 4.
	Exclusion *MoveExclusion `json:"exclusion,omitempty"`
}

// MoveExclusion is the edge-epochs that a move and all later ones leave to the move's From, because that has summaries
// of them. Those are of epochs that had not begun, and need a majority of wrong clocks. It is immutable.
type MoveExclusion struct {
	// Edges ascends.
	Edges []traffic.EdgeID `json:"edges"`
	// The epochs are [FirstEpoch, EndEpoch), and follow the move's first.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	EndEpoch   traffic.Epoch `json:"end_epoch"`
}

// hasEdge is false for a nil e.
func (e *MoveExclusion) hasEdge(id traffic.EdgeID) (isListed bool) {
	if e != nil {
		_, isListed = slices.BinarySearch(e.Edges, id)
	}
	return isListed
}

// Fence is a move that is neither committed nor aborted.
type Fence struct {
	Move
	// Version tells the fence from an equal one that was aborted.
	Version uint64
}

// regionMoves is the moves of one region. It is replaced rather than modified.
type regionMoves struct {
	// Committed strictly ascends by FirstEpoch. It is never pruned, since join tokens keep the addresses of earlier shards.
	Committed []Move
	Fence     *Move
	// Version is that of the last change of either.
	Version uint64
}

// listBoundaries returns, in ascending order, the epochs at which the owner of the region's edge with the given ID can change.
func (m regionMoves) listBoundaries(id traffic.EdgeID) (epochs []traffic.Epoch) {
	for _, move := range m.Committed {
		if epochs = append(epochs, move.FirstEpoch); move.Exclusion.hasEdge(id) {
			epochs = append(epochs, move.Exclusion.FirstEpoch, move.Exclusion.EndEpoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

// findExcludingMove returns the first move that excludes epoch of the edge with the given ID.
func (m regionMoves) findExcludingMove(id traffic.EdgeID, epoch traffic.Epoch) (_ Move, exists bool) {
	for _, move := range m.Committed {
		if move.Exclusion.hasEdge(id) && move.Exclusion.FirstEpoch <= epoch && epoch < move.Exclusion.EndEpoch {
			return move, true
		}
	}
	return Move{}, false
}

// FindRegionShard returns the number of the shard that owns region in epoch.
func (r *roster) FindRegionShard(region string, epoch traffic.Epoch) int {
	for _, move := range r.moves[region].Committed {
		if epoch < move.FirstEpoch {
			return move.From
		}
	}
	return r.regionShards[region]
}

// FindOwner returns the only shard that may accept or refuse the summary of epoch from the edge with the given
// ID, and whether a fence makes it wait. An epoch outside the edge's records belongs to the nearest one.
func (r *roster) FindOwner(id traffic.EdgeID, epoch traffic.Epoch) (shard int, isFenced bool) {
	record := r.findNearestRecord(id, epoch)
	if record == nil {
		return AnyShard, false
	}
	fence := r.moves[record.Region].Fence
	return record.Shard, fence != nil && epoch >= fence.FirstEpoch || r.isEdgeFenced(id, epoch)
}

// FindServingShard returns the shard that the edge with the given ID should use in epoch. That is its owner, apart from
// a MoveExclusion: only a move raises the term of plans, so an edge that returned would ignore those of its shard.
func (r *roster) FindServingShard(id traffic.EdgeID, epoch traffic.Epoch) int {
	record := r.findNearestRecord(id, epoch)
	if record == nil {
		return AnyShard
	}
	if _, isExcluded := r.moves[record.Region].findExcludingMove(id, epoch); isExcluded {
		return r.FindRegionShard(record.Region, epoch)
	}
	return record.Shard
}

// findNearestRecord returns nil only for an ID without records.
func (r *roster) findNearestRecord(id traffic.EdgeID, epoch traffic.Epoch) *Edge {
	records := r.listRecords(id)
	for index, record := range records {
		if max(epoch, record.FirstEpoch) < record.EndEpoch || index == len(records)-1 {
			return record
		}
	}
	return nil
}

// ListOwners returns, in ascending order, the shards that have a record of the edge with the given ID that ends after epoch.
func (r *roster) ListOwners(id traffic.EdgeID, epoch traffic.Epoch) (shards []int) {
	for _, record := range r.listRecords(id) {
		if epoch < record.EndEpoch {
			shards = append(shards, record.Shard)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// ListRecordsUntil returns the records of the edge with the given ID that start by epoch, the latest first.
func (r *roster) ListRecordsUntil(id traffic.EdgeID, epoch traffic.Epoch) (records []*Edge) {
	for _, record := range slices.Backward(r.listRecords(id)) {
		if record.FirstEpoch <= epoch {
			records = append(records, record)
		}
	}
	return records
}

// ListMoves returns the committed moves by region and FirstEpoch.
func (r *roster) ListMoves() (moves []Move) {
	for _, region := range slices.Sorted(maps.Keys(r.moves)) {
		moves = append(moves, r.moves[region].Committed...)
	}
	return moves
}

// FindLastMove returns the committed move of region that has the highest FirstEpoch, or the zero value.
func (r *roster) FindLastMove(region string) (last Move) {
	if committed := r.moves[region].Committed; len(committed) > 0 {
		last = committed[len(committed)-1]
	}
	return last
}

// FindUpdateEpoch returns the least epoch from which updated, a result of PrepareUpdate, can apply as a whole.
// A change of region or directions follows the last move of the edge's regions.
func (r *roster) FindUpdateEpoch(updated []Edge) (epoch traffic.Epoch) {
	for _, edge := range updated {
		if existing := r.Edge(edge.ID); existing.IsUpdatedBy(&edge.Edge) {
			epoch = max(epoch, r.FindLastMove(existing.Region).FirstEpoch, r.FindLastMove(edge.Region).FirstEpoch)
		}
	}
	return epoch
}

// FindMoveNumber returns the highest Number of the moves from or to shard, or of all for AnyShard. It is 0 without one.
func (r *roster) FindMoveNumber(shard int) (number uint64) {
	for _, moves := range r.moves {
		for _, move := range moves.Committed {
			if shard == AnyShard || shard == move.From || shard == move.To {
				number = max(number, move.Number)
			}
		}
	}
	return number
}

// FindOwnershipNumber returns a number that rises whenever shard, or any for AnyShard, may have gained a region: with
// its moves, and with a recovery of the first shard, which can erase moves. It is below 1<<32.
func (c *Catalog) FindOwnershipNumber(shard int) uint64 {
	// A recovery raises the version to the Unix time in microseconds, and moves are less frequent than seconds.
	return max(c.FindMoveNumber(shard), c.version/uint64(time.Second/time.Microsecond))
}

// ListFences returns the fences by region.
func (r *roster) ListFences() (fences []Fence) {
	for _, region := range slices.Sorted(maps.Keys(r.moves)) {
		if moves := r.moves[region]; moves.Fence != nil {
			fences = append(fences, Fence{*moves.Fence, moves.Version})
		}
	}
	return fences
}

// describeMoves sets the Moves and Fences of change to all that the roster has.
func (r *roster) describeMoves(change *Change) {
	change.Moves = r.ListMoves()
	for _, fence := range r.ListFences() {
		change.Fences = append(change.Fences, fence.Move)
	}
}

// PrepareFences returns the change that starts to move regions to shard from firstEpoch, or from the
// epoch after a region's last move. For a region that is still on shard, it aborts any move.
func (c *Catalog) PrepareFences(regions []string, shard int, firstEpoch traffic.Epoch) (change Change, _ error) {
	if _, exists := c.shards[shard]; !exists {
		return change, fmt.Errorf("%w: there is no shard %d; the shards are %v", ErrConflict, shard, c.ShardNumbers())
	}
	for _, region := range slices.Compact(slices.Sorted(slices.Values(regions))) {
		owner, exists := c.regionShards[region]
		if err := cmp.Or(c.checkSameLayer(region, shard), c.checkTakesRegions(shard, region)); exists && err != nil {
			return Change{}, err
		}
		switch fence := c.moves[region].Fence; {
		case !exists:
			return Change{}, fmt.Errorf("region %q: %w", region, ErrUnknownRegion)
		case fence != nil && owner == shard:
			change.AbortedMoves = append(change.AbortedMoves, region)
		case fence != nil && fence.To != shard:
			return Change{}, fmt.Errorf("%w: region %q is moving to shard %d", ErrConflict, region, fence.To)
		case fence != nil || owner == shard:
		default:
			change.Fences = append(change.Fences, Move{Region: region, From: owner, To: shard, FirstEpoch: max(firstEpoch, c.FindLastMove(region).FirstEpoch+1)})
		}
	}
	return change, nil
}

// MoveDecision is the outcome of a fence's confirmations.
type MoveDecision struct {
	ShouldCommit bool
	// Exclusion becomes that of the move.
	Exclusion *MoveExclusion
}

// PrepareDecision returns the change that commits or aborts each fence of decisions. It omits those that another change has ended.
func (c *Catalog) PrepareDecision(decisions map[Fence]MoveDecision) (change Change) {
	number := c.FindOwnershipNumber(AnyShard) + 1
	for _, fence := range c.ListFences() {
		decision, isDecided := decisions[fence]
		// A merge of an earlier release can have restored a fence that a later move has superseded.
		if decision.ShouldCommit && fence.From == c.regionShards[fence.Region] && fence.FirstEpoch > c.FindLastMove(fence.Region).FirstEpoch {
			fence.Number, fence.Exclusion = number, decision.Exclusion
			change.Moves = append(change.Moves, fence.Move)
			change.FirstEpoch = max(change.FirstEpoch, fence.FirstEpoch)
			if fence.Exclusion != nil {
				// No snapshot may replace the change before then, since it has only each edge's last record.
				change.FirstEpoch = max(change.FirstEpoch, fence.Exclusion.EndEpoch)
			}
		} else if isDecided {
			change.AbortedMoves = append(change.AbortedMoves, fence.Region)
		}
	}
	return change
}

// applyMoves must precede the change's other effects on the roster.
func (c *Catalog) applyMoves(change Change) {
	if len(change.Moves)+len(change.Fences)+len(change.AbortedMoves) == 0 {
		return
	}
	c.moves = maps.Clone(c.moves)
	for _, region := range change.AbortedMoves {
		c.moves[region] = regionMoves{Committed: c.moves[region].Committed, Version: c.version}
	}
	movedEdges := c.listMovedEdges(change.Moves)
	for _, move := range change.Moves {
		c.applyMove(move, movedEdges[move.Region], change.OpenEpoch)
	}
	for _, fence := range change.Fences {
		if moves := c.moves[fence.Region]; moves.Fence == nil || fence.FirstEpoch < moves.Fence.FirstEpoch {
			c.moves[fence.Region] = regionMoves{Committed: moves.Committed, Fence: &fence, Version: c.version}
		}
	}
}

// listMovedEdges returns, by region, at least the edges that moves affect. It scans the roster once.
func (r *roster) listMovedEdges(moves []Move) map[string][]traffic.EdgeID {
	ids := map[string][]traffic.EdgeID{}
	first := noEndEpoch
	for _, move := range moves {
		ids[move.Region], first = nil, min(first, move.FirstEpoch)
	}
	for record := range r.ScanRecords(AnyShard, first, noEndEpoch-1) {
		if listed, isMoved := ids[record.Region]; isMoved && (len(listed) == 0 || listed[len(listed)-1] != record.ID) {
			ids[record.Region] = append(listed, record.ID)
		}
	}
	return ids
}

func (c *Catalog) applyMove(move Move, ids []traffic.EdgeID, openEpoch traffic.Epoch) {
	var records []Edge
	for _, id := range ids {
		for _, record := range c.listRecords(id) {
			if record.Region == move.Region && max(record.FirstEpoch, move.FirstEpoch) < record.EndEpoch {
				records = append(records, *record)
			}
		}
	}
	// The closed epochs leave one shard's roster, and enter that of another.
	addLateEdges := func() {
		for _, record := range records {
			record.version = c.version
			c.addLateEdge(record, max(record.FirstEpoch, move.FirstEpoch), min(record.EndEpoch, openEpoch))
		}
	}
	addLateEdges()
	moves := c.moves[move.Region]
	index, _ := slices.BinarySearchFunc(moves.Committed, move, func(a, b Move) int { return cmp.Compare(a.FirstEpoch, b.FirstEpoch) })
	moves.Committed = slices.Insert(slices.Clone(moves.Committed), index, move)
	if moves.Fence != nil && moves.Fence.FirstEpoch <= move.FirstEpoch {
		moves.Fence = nil
	}
	moves.Version = c.version
	c.moves[move.Region] = moves
	c.regionShards[move.Region] = c.FindLastMove(move.Region).To
	addLateEdges()
	for _, record := range records {
		c.unarchiveEdge(record.ID)
		c.splitRecords(record.ID)
	}
	c.rosterEpochs.Insert(move.FirstEpoch)
}

// splitRecord returns record as one part for each shard that owns its epochs.
func (r *roster) splitRecord(record Edge) (parts []Edge) {
	moves := r.moves[record.Region]
	findShard := func(epoch traffic.Epoch) int {
		if move, isExcluded := moves.findExcludingMove(record.ID, epoch); isExcluded {
			return move.From
		}
		return r.FindRegionShard(record.Region, epoch)
	}
	if len(moves.Committed) > 0 {
		record.Shard = findShard(record.FirstEpoch)
	}
	for _, epoch := range moves.listBoundaries(record.ID) {
		if record.FirstEpoch < epoch && epoch < record.EndEpoch {
			parts = append(parts, record)
			parts[len(parts)-1].EndEpoch = epoch
			record.FirstEpoch, record.Shard = epoch, findShard(epoch)
		}
	}
	return append(parts, record)
}

// splitRecords makes the records of the edge with the given ID agree with the moves, after a change of either.
// It deletes the parts that the edge's end has left without an epoch, so that the newest record has that end.
func (r *roster) splitRecords(id traffic.EdgeID) {
	if len(r.moves) == 0 {
		return
	}
	unsplit, _ := r.edges.Get(id)
	var records []*Edge
	for _, record := range unsplit {
		for _, part := range r.splitRecord(*record) {
			records = append(records, &part)
			r.rosterEpochs.Insert(part.FirstEpoch)
		}
	}
	for last := len(records) - 1; last > 0 && records[last].FirstEpoch >= records[last].EndEpoch && records[last].Region == records[last-1].Region; last-- {
		records = records[:last]
	}
	if len(records) > 0 {
		r.edges.Set(id, records)
		r.indexRefusal(records[len(records)-1])
	}
}

// isMoveBoundary reports whether a move of its region divides the edge of record into two parts at epoch.
func (r *roster) isMoveBoundary(record *Edge, epoch traffic.Epoch) bool {
	isMoved := slices.Contains(r.moves[record.Region].listBoundaries(record.ID), epoch)
	first, end := r.FindEnrollment(record.ID)
	return isMoved && first < epoch && epoch < end
}

// listMoveBoundaries returns the epochs at which two records of the edge with the given ID meet, and the region of either moves.
func (r *roster) listMoveBoundaries(id traffic.EdgeID) (epochs []traffic.Epoch) {
	for _, record := range r.listRecords(id) {
		for _, epoch := range []traffic.Epoch{record.FirstEpoch, record.EndEpoch} {
			if r.isMoveBoundary(record, epoch) {
				epochs = append(epochs, epoch)
			}
		}
	}
	return epochs
}
