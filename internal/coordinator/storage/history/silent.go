package history

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// After an outage of 100,000 edges, each step of a series has as many gaps, and the maps of a coverage.Tally take 0.2 s for them. A read of the
// fleet therefore sums the gaps of idle regions in an array, and moves an edge to the tally only once something else is known of it.

// minSilentShare of the edges must be idle in a period, or the array would cost more than the maps.
const minSilentShare = 1.0 / 32

// silentSum is the gaps of idle regions that a table of the fleet lacks.
type silentSum struct {
	expected  coverage.Expected
	useMemory func(byteCount int) error
	// sums is indexed like expected.Edges. It is nil until a period has been added.
	sums []coverage.SilentGap
	// The fields below are the memory of one period.
	decoded []coverage.SilentGap
	ids     []uint32
}

// findIndex returns the index of an edge in expected.Edges, which must have it.
func (s *silentSum) findIndex(id traffic.EdgeID) int {
	edges := s.expected.Edges
	if index := int(id - edges[0].ID); index < len(edges) && edges[index].ID == id {
		return index
	}
	index, _ := slices.BinarySearchFunc(edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) })
	return index
}

// addIdleRegions adds the idle regions of p to silent, in place of completeTable and provePeriod for t, its stored table of the fleet.
// It does nothing unless they are many, and those two functions would only add their gaps. permanent is from listPermanentEdges.
func (s *Snapshot) addIdleRegions(silent *silentSum, t *table, p period, direction traffic.Direction, permanent *roaring.Bitmap) (isAdded bool, err error) {
	record := s.records[p]
	amended, isAmended := s.amendments[p]
	if !record.hasIdleRegions || record.precedesRecovery || t.isAbsent || s.hasStaleEpoch(p) ||
		isAmended && (p.level != epochLevel || len(amended.entered)+len(amended.redirected) > 0) {
		return false, nil
	}
	if silent.decoded == nil && p.level != reportLevel && len(record.regions) < len(s.roster.Regions())/2 {
		silent.decoded = make([]coverage.SilentGap, 0, len(silent.expected.Edges))
	}
	silent.decoded, err = record.stored.appendIdleGaps(silent.decoded[:0], s.db, direction)
	if err != nil || len(silent.decoded) == 0 || float64(len(silent.decoded)) < minSilentShare*float64(len(silent.expected.Edges)) {
		return false, err
	}
	silent.ids = silent.ids[:0]
	for index := range silent.decoded {
		silent.ids = append(silent.ids, uint32(silent.decoded[index].ID))
	}
	idle, stated := roaring.BitmapOf(silent.ids...), t.coverage.Covered.Clone()
	for id := range t.coverage.Missing {
		stated.Add(uint32(id))
	}
	all := roaring.Or(idle, stated)
	// An edge that has changed its region can be idle in two, or in one and not in the other.
	if int(idle.GetCardinality()) != len(silent.ids) || idle.Intersects(stated) || !coverage.SubtractEdges(idle, silent.expected.IDs).IsEmpty() ||
		!coverage.SubtractEdges(permanent, all).IsEmpty() || isAmended && !all.Equals(amended.current.Expect(aggregate.Scope{}).IDs) {
		return false, nil
	}
	if silent.sums == nil {
		const edgeBytes = 3*unsafe.Sizeof(coverage.SilentGap{}) + unsafe.Sizeof(coverage.Gap{})
		if err := silent.useMemory(len(silent.expected.Edges) * int(edgeBytes)); err != nil {
			return false, err
		}
		silent.sums = make([]coverage.SilentGap, len(silent.expected.Edges))
	}
	for index := range silent.decoded {
		gap := &silent.decoded[index]
		sum := &silent.sums[silent.findIndex(gap.ID)]
		sum.ID, sum.EpochCount, sum.Load = gap.ID, sum.EpochCount+gap.EpochCount, sum.Load.Add(gap.Load)
	}
	record.stored.repeatTable(t)
	return true, nil
}

// moveGap moves the sum at index to tally.
func (s *silentSum) moveGap(index int, tally *coverage.Tally) {
	edge, sum := &s.expected.Edges[index], s.sums[index]
	tally.AddMissing(edge, traffic.ReasonNoSummary, sum.EpochCount)
	tally.Loads[edge.ID], s.sums[index] = tally.Loads[edge.ID].Add(sum.Load), coverage.SilentGap{}
}

// moveBefore moves the sums of the edges that tally has as missing to it. Its epochs are later, and a gap has its first reason.
func (s *silentSum) moveBefore(tally *coverage.Tally) {
	if s.sums == nil {
		return
	}
	for id, later := range tally.Missing {
		if index := s.findIndex(id); index < len(s.sums) && s.sums[index].ID == id {
			delete(tally.Missing, id) // The loop may see the edge again, whose sum is then empty.
			s.moveGap(index, tally)
			tally.Missing.Add(id, later)
		}
	}
}

// finish returns the sums that Tally.Prove can take as they are, and moves the others to tally, which has all tables. It moves those of
// movedEdges too, or all if that is nil.
func (s *silentSum) finish(tally *coverage.Tally, movedEdges *roaring.Bitmap) []coverage.SilentGap {
	gaps := s.sums[:0]
	for index, sum := range s.sums {
		if sum.EpochCount == 0 {
			continue
		}
		_, isMissing := tally.Missing[sum.ID]
		if isMissing || movedEdges == nil || movedEdges.Contains(uint32(sum.ID)) ||
			sum.EpochCount < s.expected.CountEpochs(sum.ID) && !tally.Covered.Contains(uint32(sum.ID)) {
			s.moveGap(index, tally)
		} else {
			gaps = append(gaps, sum)
		}
	}
	return gaps
}
