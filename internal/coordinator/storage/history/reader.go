package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// maxLiveEpochCount is how far a range can pass the last recorded epoch and still be complete.
const maxLiveEpochCount = 3

// maxRereadEpochCount limits the recorded epochs that one snapshot reads from their summaries.
const maxRereadEpochCount = 6

var (
	// ErrExpired indicates a range that starts or ends within a period whose parts are deleted.
	ErrExpired = errors.New("past retention at that resolution")
	// ErrNotCounted indicates a dimension for which some epoch of a range has no table.
	ErrNotCounted = errors.New("history needs the keyed sketch, and the dimension counted in every epoch of the range")
	// ErrReplaced indicates a read during which the replica installed a Raft snapshot. Another read can succeed.
	ErrReplaced = errors.New("the history was replaced during the read")
)

// Reader reads ranges of epochs from one shard's history. It is safe for concurrent use.
type Reader struct {
	DB *pebble.DB
	// LoadEpoch is Progress.LoadEpoch for own summaries. It supplies the newest epochs until the leader has recorded them.
	LoadEpoch func(context.Context, traffic.Epoch) (Source, error)
	// HasSummaries, if set, reports whether LoadEpoch still has the summaries of an epoch.
	HasSummaries func(traffic.Epoch) bool
	// Feed and Cutoff are those of the store. History records a change of the feed with a delay.
	Feed   feed.Feed
	Cutoff traffic.Epoch
	// LoadRoster returns every edge that the shard had in any of the epochs.
	LoadRoster func(Range) *aggregate.Roster
	// ListLateEdges, if set, returns the edges that a catalog change after amendmentVersion made
	// enter or leave a region's roster in some of the epochs, after those had closed.
	// The EpochCount of an edge that left is negative. A change of region or of directions is two
	// consecutive results: the former record, which has IsReplaced, and the new one.
	ListLateEdges func(epochs Range, amendmentVersion uint64) []aggregate.Membership
	// HasCustomerMap reports whether the cluster has the customer map with digest in all the epochs.
	// A shard that learns of a map late has recorded some epochs under the previous one.
	HasCustomerMap func(epochs Range, digest uint64) bool
	// FindLosingIDs, if set, returns the union of catalog.Catalog.FindLosingIDs over the epochs that have another map, or nil if one has none.
	FindLosingIDs func(epochs Range, digest uint64) *roaring.Bitmap
	// HasDelayedMap, if set, reports whether release b89c8a0, which recorded no digest, applied a customer map only after some of the epochs.
	HasDelayedMap func(epochs Range) bool
	// RecoveryVersion is that of the catalog's last recovery, or 0.
	RecoveryVersion uint64
}

// Request selects what a Snapshot's views hold: Keys if there are any, and otherwise what a
// ranking of Limit rows of Selection reads. Keys with a Limit are the rows of such a ranking, and are
// read from its tables, which are far fewer and smaller than those of a count.
type Request struct {
	Range
	// Schema is that of the last epoch. Customer IDs never change, so epochs with earlier maps add up.
	Schema    sketch.Schema
	Direction traffic.Direction
	Dimension traffic.Dimension
	Keys      []traffic.KeyRange
	Selection aggregate.Selection
	Limit     int
	// ReadsOnlySums promises that a view is asked only for the sum of each of Keys.
	ReadsOnlySums bool
	// IsFleetOnly promises that no view of a region is read.
	IsFleetOnly bool
}

// OpenSnapshot returns the range of request, whose reads end with ctx. The caller must close it.
func (r *Reader) OpenSnapshot(ctx context.Context, request Request) (*Snapshot, error) {
	s := &Snapshot{
		db: r.DB.NewSnapshot(), checkCancellation: ctx.Err, request: request, roster: r.LoadRoster(request.Range), loadRoster: r.LoadRoster,
		records: map[period]periodRecord{}, outdatedTables: map[regionPeriod]rangeGap{}, amendments: map[period]amendment{},
		reassignedPeriods: map[period]reassignedPeriod{},
		useMemory:         func(byteCount int) error { return querybudget.UseMemory(ctx, byteCount) },
	}
	if err := s.checkRead(r.partitionRange(ctx, s)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// partitionRange assigns each epoch of the request to a period, a live epoch or a gap.
func (r *Reader) partitionRange(ctx context.Context, s *Snapshot) error {
	index, err := readIndex(s.db)
	if err != nil {
		return err
	}
	s.sequence = index.GetSequence()
	epoch := s.request.First
	end := s.request.Last + 1
	first := traffic.Epoch(index.GetFirstEpoch())
	next := traffic.Epoch(index.GetNextEpoch())
	if first == next {
		first = end - maxLiveEpochCount
		next = first
	}
	skipUntil := func(gapEnd traffic.Epoch) {
		r.addGap(s, Range{epoch, gapEnd - 1}, traffic.ReasonNotRecorded)
		s.addUnrecordedEdges(r.Feed, Range{epoch, gapEnd - 1})
		epoch = max(epoch, gapEnd)
	}
	for _, stale := range index.GetStaleLatePeriods() {
		s.staleLatePeriods = append(s.staleLatePeriods, convertPeriod(stale))
	}
	if err := r.findStaleUnits(s); err != nil {
		return err
	}
	readsDays := s.request.Dimension == traffic.Customer && !s.request.IsFleetOnly
	if readsDays {
		if s.days, err = selectDays(s.db, s.request.Range, first); err != nil {
			return err
		}
	}
	skipUntil(min(first, end))
	for epoch < min(next, end) {
		p, marker, err := r.choosePeriod(s, epoch, index)
		// The caller expects days in today's zone for their whole retention. This shard can have fewer, or those of another zone.
		if retained := readRetention(index); readsDays && errors.Is(err, ErrExpired) && epoch < retained.findOldest(minuteLevel) {
			skipUntil(min(findResumption(s.days, epoch, retained), next, end))
			continue
		}
		if err == nil {
			err = r.addPeriod(ctx, s, p, Range{epoch, p.end() - 1}, marker)
		}
		if err != nil {
			return err
		}
		epoch = p.end()
	}
	if end-next > maxLiveEpochCount {
		// The live epochs can follow a provisional record that precedes the request.
		for entry := range r.Feed.From(max(next, min(epoch, end-maxLiveEpochCount-1), r.Cutoff)).Before(end).All() {
			p := period{level: epochLevel, first: entry.Epoch}
			marker, err := readMarker(s.db, p)
			if marker != nil {
				next, marker.Revision = p.end(), marker.GetProvisionalRevision()
			}
			if marker != nil && p.first >= epoch {
				skipUntil(p.first)
				epoch, err = next, r.addPeriod(ctx, s, p, p.epochs(), marker)
			}
			if err != nil {
				return err
			}
		}
	}
	if end-next > maxLiveEpochCount {
		skipUntil(min(end, r.findFirstLiveEpoch(end)))
	}
	for ; epoch < end; epoch++ {
		if err := r.addLiveEpoch(ctx, s, epoch); err != nil {
			return err
		}
	}
	return nil
}

// findFirstLiveEpoch returns the first epoch before end that a range reads from its summaries although history is far
// behind, or else end or a later one. Only the store's newest epochs qualify, so that a series cannot merge a whole backlog.
func (r *Reader) findFirstLiveEpoch(end traffic.Epoch) traffic.Epoch {
	if following := r.Feed.From(end - 1); following.Len() > 0 {
		return max(following.At(following.Len()-1).Epoch+1-maxLiveEpochCount, r.Cutoff)
	}
	return end
}

// addGap makes every edge missing in epochs, which may be empty.
func (r *Reader) addGap(s *Snapshot, epochs Range, reason traffic.Reason) {
	if epochs.EpochCount() > 0 {
		s.gaps = append(s.gaps, rangeGap{r.LoadRoster(epochs), reason})
	}
}

// addPeriod assigns held, the epochs of s that p has, to p, a live epoch or a gap.
func (r *Reader) addPeriod(ctx context.Context, s *Snapshot, p period, held Range, marker *historypb.Marker) error {
	switch {
	case !hasDimension(marker, s.request.Dimension) && s.request.Dimension == traffic.Interface: // An earlier release has recorded p.
		r.addGap(s, held, traffic.ReasonNotRecorded)
		return nil
	case !hasDimension(marker, s.request.Dimension):
		return ErrNotCounted
	case r.isMismatched(s, p, marker) && !r.addReassigned(s, p, held, marker):
		r.addGap(s, held, traffic.ReasonConfigurationMismatch)
		return nil
	case s.hasStaleConflict(p) && len(s.liveEpochs) >= maxRereadEpochCount:
		r.addGap(s, held, traffic.ReasonNotRecorded)
		return nil
	case s.hasStaleConflict(p) || p.level == epochLevel && r.shouldReread(s, p, marker):
		return r.addLiveEpoch(ctx, s, held.First)
	}
	if s.request.Direction == traffic.Egress {
		first := held.First
		for _, run := range marker.GetRuns() {
			if run.GetHasEgress() {
				r.addGap(s, Range{first, convertRun(run).First - 1}, traffic.ReasonDirectionNotCounted)
				first = convertRun(run).Last + 1
			}
		}
		r.addGap(s, Range{first, held.Last}, traffic.ReasonDirectionNotCounted)
	}
	// An epoch that is being recorded again can have egress tables before its marker says so.
	if s.request.Direction == traffic.Ingress || slices.ContainsFunc(marker.GetRuns(), (*historypb.EpochRun).GetHasEgress) {
		s.periods = append(s.periods, p)
		s.records[p] = r.describePeriod(p, held, marker, s.request.Direction)
	}
	s.revision += marker.GetRevision()
	r.addLateEdges(s, p, held, marker)
	return r.addLatePeriod(s, p, p)
}

// addLiveEpoch makes s read epoch from its summaries.
func (r *Reader) addLiveEpoch(ctx context.Context, s *Snapshot, epoch traffic.Epoch) error {
	source, err := r.LoadEpoch(ctx, epoch)
	switch {
	case err != nil:
		return err
	case !slices.Contains(listRecordedDimensions(source.Schema(), true), s.request.Dimension):
		return ErrNotCounted
	case s.request.Dimension.HasCustomer() && !r.HasCustomerMap(Range{epoch, epoch}, source.Schema().CustomerMapDigest):
		r.addGap(s, Range{epoch, epoch}, traffic.ReasonConfigurationMismatch)
	default:
		s.liveEpochs = append(s.liveEpochs, source)
		s.revision += source.Revision()
	}
	return nil
}

// shouldReread reports whether an edge has gained or lost traffic in the requested direction since p was
// recorded, and the summaries can show whether it counted that. A table does not tell it from an exempt edge.
func (r *Reader) shouldReread(s *Snapshot, p period, marker *historypb.Marker) bool {
	if r.HasSummaries == nil || !r.HasSummaries(p.first) || len(s.liveEpochs) >= maxRereadEpochCount {
		return false
	}
	amended, _ := r.findAmendment(s.request.Direction, p, marker)
	return len(amended.redirected) > 0
}

// addLateEdges adds to s the amendments of p's roster that its record lacks. held is the epochs of s that p has.
func (r *Reader) addLateEdges(s *Snapshot, p period, held Range, marker *historypb.Marker) {
	amended, movedRegions := r.findAmendment(s.request.Direction, p, marker)
	s.checkRecordTags(marker, movedRegions)
	// Clocks that are ahead can record an epoch before it begins. No later change of its roster then counts as late.
	isEmptyEpoch := p.level == epochLevel && marker.GetRevision() == 0
	if len(amended.entered)+len(amended.redirected)+len(movedRegions) == 0 && !isEmptyEpoch {
		return
	}
	amended.current = r.LoadRoster(held)
	s.amendments[p] = amended
	for _, region := range movedRegions {
		s.outdatedTables[regionPeriod{region, p}] = rangeGap{amended.current, traffic.ReasonNotRecorded}
	}
}

// findAmendment returns the changes that p's tables of direction lack, without the current roster,
// and the regions whose tables are invalid: an edge has moved out, or has moved in with other directions.
func (r *Reader) findAmendment(direction traffic.Direction, p period, marker *historypb.Marker) (amended amendment, movedRegions []string) {
	if direction == traffic.Egress {
		// The other runs are gaps, under the current roster.
		marker = &historypb.Marker{Runs: slices.DeleteFunc(slices.Clone(marker.GetRuns()), func(run *historypb.EpochRun) bool { return !run.GetHasEgress() })}
		if len(marker.GetRuns()) == 0 {
			return amended, nil
		}
	}
	return classifyLateEdges(listLateEdges(r.ListLateEdges, p, marker), direction)
}

// classifyLateEdges is findAmendment for a result of Reader.ListLateEdges.
func classifyLateEdges(late []aggregate.Membership, direction traffic.Direction) (amended amendment, movedRegions []string) {
	for ; len(late) > 0; late = late[1:] {
		former := late[0]
		if !former.IsReplaced {
			amended.entered = append(amended.entered, former)
			continue
		}
		late = late[1:]
		if former.Region != late[0].Region {
			movedRegions = append(movedRegions, former.Region)
		}
		switch isRedirected := former.HasTraffic(direction) != late[0].HasTraffic(direction); {
		case former.Region != late[0].Region && !isRedirected:
			amended.movedIn = append(amended.movedIn, late[0])
		case former.Region != late[0].Region:
			movedRegions = append(movedRegions, late[0].Region)
			fallthrough
		case isRedirected:
			amended.redirected = append(amended.redirected, late[0])
		}
	}
	return amended, movedRegions
}

// listLateEdges returns the amendments of p's roster that its record lacks. list may be nil.
func listLateEdges(list func(Range, uint64) []aggregate.Membership, p period, marker *historypb.Marker) (late []aggregate.Membership) {
	if list == nil {
		return nil
	}
	if len(marker.GetRuns()) == 0 {
		return list(Range{p.first, p.end() - 1}, 0)
	}
	for _, run := range marker.GetRuns() {
		late = append(late, list(convertRun(run), run.GetAmendmentVersion())...)
	}
	return late
}

func convertRun(run *historypb.EpochRun) Range {
	return Range{traffic.Epoch(run.GetFirstEpoch()), traffic.Epoch(run.GetLastEpoch())}
}

// isMismatched reports whether the request reads customers, and p has an epoch
// that was recorded under another map than the cluster's.
func (r *Reader) isMismatched(s *Snapshot, p period, marker *historypb.Marker) bool {
	if !s.request.Dimension.HasCustomer() {
		return false
	}
	return r.hasDelayedMap(p, marker) || slices.ContainsFunc(marker.GetRuns(), func(run *historypb.EpochRun) bool {
		return !r.HasCustomerMap(convertRun(run), run.GetCustomerMapDigest())
	})
}

// hasDelayedMap is HasDelayedMap for the epochs of p that precede the runs of its marker.
func (r *Reader) hasDelayedMap(p period, marker *historypb.Marker) bool {
	withoutDigest := Range{p.first, p.end() - 1}
	if runs := marker.GetRuns(); len(runs) > 0 {
		withoutDigest.Last = convertRun(runs[0]).First - 1
	}
	return withoutDigest.EpochCount() > 0 && r.HasDelayedMap != nil && r.HasDelayedMap(withoutDigest)
}

// hasOutdatedRegion reports whether the request may read a region whose table of p is left out.
func (r *Reader) hasOutdatedRegion(s *Snapshot, p period, marker *historypb.Marker) bool {
	if s.request.IsFleetOnly {
		return false
	}
	_, movedRegions := r.findAmendment(s.request.Direction, p, marker)
	return len(movedRegions) > 0
}

// canEnter reports whether p has nothing to count before epoch. The period of the first recorded epoch may
// start earlier, and so may that of the first enrollment, if a corrected date has made that later.
func (r *Reader) canEnter(s *Snapshot, p period, epoch traffic.Epoch, index *historypb.Index) bool {
	first := max(p.first, traffic.Epoch(index.GetFirstEpoch()))
	return first == epoch || epoch == s.request.First && len(r.LoadRoster(Range{first, epoch - 1}).ListEdges(aggregate.Scope{})) == 0
}

// findCandidate returns the period of l that holds epoch. Only a day may not exist.
func (s *Snapshot) findCandidate(l level, epoch traffic.Epoch) (_ period, exists bool) {
	if l != dayLevel {
		return findPeriod(l, epoch), true
	}
	index := slices.IndexFunc(s.days, func(day period) bool { return day.first <= epoch && epoch < day.end() })
	if index < 0 {
		return period{}, false
	}
	return s.days[index], true
}

// choosePeriod returns a recorded period that starts at epoch and ends within the request.
// It is the longest one that has no epoch to leave out or to read again, or else the shortest. A count uses
// single epochs while they are retained, because they are rounded least, except in an outage.
func (r *Reader) choosePeriod(s *Snapshot, epoch traffic.Epoch, index *historypb.Index) (chosen period, chosenMarker *historypb.Marker, err error) {
	prefersEpochs := len(s.request.Keys) > 0 && s.request.Limit == 0 && epoch >= traffic.Epoch(index.GetHorizonEpoch())
	for _, l := range []level{dayLevel, hourLevel, archiveLevel, reportLevel, minuteLevel, epochLevel} {
		// The archive of an hour is invalid wherever that hour is.
		if !l.hasDimension(s.request.Dimension) || l == reportLevel && !s.request.IsFleetOnly || l == archiveLevel && chosenMarker != nil && chosen.level == hourLevel {
			continue
		}
		p, exists := s.findCandidate(l, epoch)
		if !exists || p.end() > s.request.Last+1 || !r.canEnter(s, p, epoch, index) {
			continue
		}
		marker, err := readMarker(s.db, p)
		if err == nil && prefersEpochs && l != epochLevel && marker.GetTemplateId() == 0 {
			continue
		}
		if err != nil || marker != nil && !r.isMismatched(s, p, marker) && !r.shouldReread(s, p, marker) && !r.hasOutdatedRegion(s, p, marker) && !s.hasStaleEpoch(p) {
			return p, marker, err
		}
		if marker != nil {
			chosen = p
			chosenMarker = marker
		}
	}
	if chosenMarker == nil {
		err = fmt.Errorf("epoch %d is %w", epoch, ErrExpired)
	}
	return chosen, chosenMarker, err
}
