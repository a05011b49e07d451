package rowstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// spanReader computes the Selection of a span, one minute after another.
type spanReader struct {
	*Selection
	horizons  *rowpb.Horizons
	conflicts map[traffic.Epoch]epochConflicts
	// changes descend by epoch. enrolled and exempt apply until the last one, and are replaced, never modified.
	changes          []memberChange
	enrolled, exempt *roaring.Bitmap
	gaps             [len(gapReasons)]gapTracker
	unobserved       map[traffic.FieldSet]*gapTracker
	pages            partReader
	sets             edgeSets
	// selectedEdges is the last selectedSegment.edges that is not nil.
	selectedEdges *epochEdges
}

type memberChange struct {
	epoch             traffic.Epoch
	edge              uint32
	isStart, isExempt bool
}

func newSpanReader(selection *Selection, horizons *rowpb.Horizons) *spanReader {
	r := &spanReader{Selection: selection, horizons: horizons, pages: partReader{db: selection.db}, enrolled: roaring.New(), exempt: roaring.New()}
	r.unobserved = map[traffic.FieldSet]*gapTracker{}
	// Members mostly ascend by ID. A bitmap takes them fastest in that order, and changes is read from its end.
	for _, member := range slices.Backward(r.scope.Members) {
		if first := max(member.First, r.scope.First); first < member.End && first <= r.scope.Last {
			isExempt := !member.HasTraffic(r.scope.Direction)
			r.changes = append(r.changes, memberChange{first, uint32(member.ID), true, isExempt})
			if member.End <= r.scope.Last {
				r.changes = append(r.changes, memberChange{member.End, uint32(member.ID), false, isExempt})
			}
		}
	}
	// The end of an edge's record precedes the start of its next one.
	rank := func(change memberChange) traffic.Epoch {
		if change.isStart {
			return 2*change.epoch + 1
		}
		return 2 * change.epoch
	}
	slices.SortStableFunc(r.changes, func(a, b memberChange) int { return cmp.Compare(rank(b), rank(a)) })
	return r
}

// advanceRoster makes enrolled and exempt those of epoch.
func (r *spanReader) advanceRoster(epoch traffic.Epoch) {
	isDue := func() bool { return len(r.changes) > 0 && r.changes[len(r.changes)-1].epoch <= epoch }
	if !isDue() {
		return
	}
	for r.enrolled, r.exempt = r.enrolled.Clone(), r.exempt.Clone(); isDue(); r.changes = r.changes[:len(r.changes)-1] {
		change := r.changes[len(r.changes)-1]
		if !change.isStart {
			r.enrolled.Remove(change.edge)
			r.exempt.Remove(change.edge)
		} else if r.enrolled.Add(change.edge); change.isExempt {
			r.exempt.Add(change.edge)
		}
	}
	r.enrolled.RunOptimize()
}

// storedSegment is a segment as scanMarkers yields it.
type storedSegment struct {
	id     segmentID
	marker *rowpb.Marker
}

// newLimits returns the limits of some sections of segment, which have riseID.
func (r *spanReader) newLimits(segment storedSegment, totals *samplerow.Totals, riseID uint32) *samplerow.Limits {
	limits, groups := &samplerow.Limits{Totals: *totals, RaisedWeights: segment.marker.GetRaisedWeights()}, segment.marker.GetGroups()
	// A rise lowers only the weight of a key that names its customer.
	if index := slices.IndexFunc(groups, func(group *rowpb.Group) bool { return group.GetRiseId() == riseID }); index >= 0 && r.scope.Fields.Contains(traffic.Customer) {
		limits.RisenWeights = make(map[uint32]uint64, len(groups[index].GetRisenCustomers()))
		for position, customer := range groups[index].GetRisenCustomers() {
			limits.RisenWeights[customer] = groups[index].GetRisenWeights()[position]
		}
	}
	return limits
}

func (r *spanReader) readMinutes(ctx context.Context) (err error) {
	defer func() { err = cmp.Or(err, r.pages.close()) }()
	if r.conflicts, err = readConflicts(r.db, r.scope.First, r.scope.Last); err != nil {
		return err
	}
	minute := samplerow.FindMinute(r.scope.First)
	var segments []storedSegment
	readUntil := func(end traffic.Epoch) (err error) {
		for ; minute < end && err == nil; minute += samplerow.MinuteEpochCount {
			err, segments = errors.Join(ctx.Err(), r.readMinute(minute, segments)), segments[:0]
		}
		return err
	}
	err = scanMarkers(r.db, r.scope.Direction, max(minute, traffic.Epoch(r.horizons.GetFirstMinute())), max(r.scope.Last+1, traffic.Epoch(r.horizons.GetFirstMinute())), func(id segmentID, marker *rowpb.Marker) error {
		err := readUntil(id.minute)
		segments = append(segments, storedSegment{id, marker})
		return err
	})
	if err == nil {
		err = readUntil(r.scope.Last + 1)
	}
	for index := range r.gaps {
		r.Gaps = r.gaps[index].advance(r.Gaps, r.scope.Last+1, nil, gapReasons[index])
	}
	r.advanceUnobserved(r.scope.Last+1, nil)
	return err
}

// epochFacts is what the segments of a minute state about one epoch of the scope. A nil bitmap is empty.
type epochFacts struct {
	enrolled, exempt *roaring.Bitmap
	// stored has the enrolled edges with a section, and counted those whose section counts.
	stored, counted *roaring.Bitmap
	gaps            [len(gapReasons)]*roaring.Bitmap
	// unobserved has the counted edges that lack each set of fields, under Scope.ListsUnobserved.
	unobserved map[traffic.FieldSet]*roaring.Bitmap
}

func (f *epochFacts) addGap(reason traffic.Reason, edges *roaring.Bitmap) {
	index := slices.Index(gapReasons[:], reason)
	f.gaps[index] = unite(f.gaps[index], edges)
}

func (r *spanReader) readMinute(minute traffic.Epoch, segments []storedSegment) error {
	var epochs [samplerow.MinuteEpochCount]epochFacts
	first, last := max(minute, r.scope.First), min(minute+samplerow.MinuteEpochCount-1, r.scope.Last)
	for epoch := first; epoch <= last; epoch++ {
		r.advanceRoster(epoch)
		epochs[epoch-minute] = epochFacts{enrolled: r.enrolled, exempt: r.exempt}
	}
	for _, segment := range segments {
		if err := r.readSegment(segment, &epochs); err != nil {
			return err
		}
	}
	for epoch := first; epoch <= last; epoch++ {
		facts := &epochs[epoch-minute]
		r.addConflicts(facts, r.conflicts[epoch])
		absent := r.sets.subtract(facts.enrolled, facts.stored)
		if exempt := r.sets.intersect(absent, facts.exempt); exempt != nil {
			r.exemptCount += int(exempt.GetCardinality())
			absent, facts.counted = r.sets.subtract(absent, exempt), unite(facts.counted, exempt)
		}
		facts.addGap(pull.ReasonNotRetained, absent)
		if r.sets.subtract(facts.counted, r.covered) != nil {
			r.covered = roaring.Or(r.covered, facts.counted)
		}
		for index, edges := range facts.gaps {
			r.Gaps = r.gaps[index].advance(r.Gaps, epoch, edges, gapReasons[index])
		}
		r.advanceUnobserved(epoch, facts.unobserved)
	}
	return nil
}

// readSegment adds the groups of segment to epochs and to the selection.
func (r *spanReader) readSegment(segment storedSegment, epochs *[samplerow.MinuteEpochCount]epochFacts) error {
	selected := selectedSegment{id: segment.id, chunks: segment.marker.GetChunks()}
	if segment.id.minute < selectHorizon(r.horizons, kindFineChunk) {
		selected.minTier = 1
	}
	// unsummed has those of counted whose totals a page has to supply.
	var counted, unsummed epochEdges
	isWhole, isEmpty := true, true
	for _, group := range segment.marker.GetGroups() {
		offset := group.GetEpochOffset()
		stored, err := r.sets.decodeGroup(group)
		if err != nil {
			return err
		}
		facts := &epochs[offset]
		edges := r.sets.intersect(stored, facts.enrolled)
		if isWhole = isWhole && edges == stored; edges == nil {
			continue
		}
		facts.stored = unite(facts.stored, edges)
		if reason := r.checkGroup(segment.id.minute, group); reason != "" {
			facts.addGap(reason, edges)
			isWhole = false
			continue
		}
		if readers := r.scope.InterfaceReaders; readers != nil && !traffic.FieldSet(group.GetObservedFields()).Contains(traffic.Interface) && edges.Intersects(readers) {
			facts.addGap(pull.ReasonNotObserved, roaring.And(edges, readers))
			edges, isWhole = roaring.AndNot(edges, readers), false
		}
		if r.scope.ListsUnobserved {
			facts.addUnobserved(traffic.FieldSet(group.GetObservedFields()), edges)
		}
		isEmpty = false
		facts.counted, counted[offset] = unite(facts.counted, edges), unite(counted[offset], edges)
		r.CountedCount += int(edges.GetCardinality())
		reason := samplerow.Degradation(group.GetDegradation()).Reason()
		if reason != "" {
			facts.addGap(reason, edges)
		}
		conflicted := r.conflicts[segment.id.minute+traffic.Epoch(offset)].edges
		if edges != stored && !r.scope.SkipsSections || reason != "" || r.scope.SumsEdges || conflicted != nil && conflicted.Intersects(edges) {
			unsummed[offset] = unite(unsummed[offset], edges)
			continue
		}
		var totals samplerow.Totals
		copy(totals[:], group.GetTotals())
		r.Totals.Add(&totals)
		r.addLimits(limitsKey{group.GetTableId(), selected.minTier}, r.newLimits(segment, &totals, group.GetRiseId()))
	}
	if !isWhole {
		if r.selectedEdges == nil || *r.selectedEdges != counted {
			r.selectedEdges = new(counted)
		}
		selected.edges = r.selectedEdges
	}
	if !isEmpty {
		r.segments = append(r.segments, selected)
	}
	return r.sumPages(segment, &unsummed, selected.minTier)
}

// checkGroup returns the reason for which the scope cannot count group, or "".
func (r *spanReader) checkGroup(minute traffic.Epoch, group *rowpb.Group) traffic.Reason {
	switch {
	case r.scope.Fields&^traffic.FieldSet(group.GetObservedFields()) != 0:
		return pull.ReasonNotObserved
	case r.scope.Fields.Contains(traffic.Customer) && !r.scope.AcceptsMap(minute+traffic.Epoch(group.GetEpochOffset()), group.GetCustomerMapDigest()):
		return traffic.ReasonConfigurationMismatch
	default:
		return ""
	}
}

// sumPages adds the sections of edges, which is indexed by epoch offset.
func (r *spanReader) sumPages(segment storedSegment, edges *epochEdges, minTier int) error {
	if *edges == (epochEdges{}) {
		return nil
	}
	type planKey struct {
		tableID uint64
		riseID  uint32
	}
	sums := map[planKey]*samplerow.Totals{}
	_, err := visitSections(&r.pages, segment, edges, func(section *samplerow.Section) {
		key := planKey{section.TableID, section.RiseID}
		if sums[key] == nil {
			sums[key] = new(samplerow.Totals)
		}
		sums[key].Add(&section.Totals)
		if section.Degradation != samplerow.NotDegraded {
			addEdgeTotals(r.losses, section.Edge, &section.Totals)
		}
		if r.conflicts[segment.id.minute+traffic.Epoch(section.EpochOffset)].isUnreported(section.Edge, r.scope.Direction) {
			addEdgeTotals(r.unreported, section.Edge, &section.Totals)
		}
		if r.scope.SumsEdges {
			addEdgeTotals(r.EdgeTotals, section.Edge, &section.Totals)
		}
	})
	if err != nil {
		return err
	}
	for key, sum := range sums {
		r.Totals.Add(sum)
		r.addLimits(limitsKey{key.tableID, minTier}, r.newLimits(segment, sum, key.riseID))
	}
	return nil
}

// gapTracker turns the edges that have one reason in each of successive epochs into gaps. Its work is that of the changes.
type gapTracker struct {
	// firstEpochs has the open gaps, and open their edges.
	firstEpochs map[uint32]traffic.Epoch
	open        *roaring.Bitmap
}

// advance appends to gaps those that end at epoch, in which edges have the reason. edges may be nil, and is retained.
func (t *gapTracker) advance(gaps []Gap, epoch traffic.Epoch, edges *roaring.Bitmap, reason traffic.Reason) []Gap {
	if edges == t.open || len(t.firstEpochs) == 0 && (edges == nil || edges.IsEmpty()) {
		return gaps
	}
	if t.firstEpochs == nil {
		t.firstEpochs, t.open = map[uint32]traffic.Epoch{}, roaring.New()
	}
	if edges == nil {
		edges = roaring.New()
	}
	for edge := range roaring.Values(roaring.Xor(t.open, edges)) {
		if first, isOpen := t.firstEpochs[edge]; isOpen {
			gaps = append(gaps, Gap{traffic.EdgeID(edge), first, epoch, reason})
			delete(t.firstEpochs, edge)
		} else {
			t.firstEpochs[edge] = epoch
		}
	}
	t.open = edges
	return gaps
}
