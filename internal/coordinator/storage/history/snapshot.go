package history

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxReducedRowCount is the longest ranking that reduced copies serve. Its rows are rarely rounded in a reduced copy.
	maxReducedRowCount = reducedLimit / 16
	// maxWholeTableCount limits the time and memory of an unfiltered ranking. It applies to the
	// longest periods of a range, so that an unaligned range is as precise as an aligned one.
	maxWholeTableCount = 8
	// maxBatchBytes limits, about, the memory of the tables that are decoded before they are summed.
	maxBatchBytes = 1 << 20 * entryMemoryBytes
	// maxReservedCustomerCount limits the entries for which a table of a range of customers has room before it is read.
	maxReservedCustomerCount = 1 << 14
	// firstBatchPeriodCount is the number of periods from which the size of a table is learned.
	firstBatchPeriodCount = 8
)

// Snapshot is a range of epochs at one point of the log. Each epoch of the range is in
// exactly one of periods, liveEpochs and gaps, except that an epoch of a period is also a
// gap if it has no tables of the requested direction.
type Snapshot struct {
	db                *pebble.Snapshot
	checkCancellation func() error
	useMemory         func(byteCount int) error
	// sequence is that of the index when the snapshot was opened.
	sequence   uint64
	request    Request
	roster     *aggregate.Roster
	loadRoster func(Range) *aggregate.Roster
	// days are the candidates for periods in dayLevel.
	days       []period
	periods    []period
	liveEpochs []Source
	gaps       []rangeGap
	// latePeriods is a subset of the periods, and of those that are only gaps in the requested direction.
	latePeriods []latePeriod
	// records has an element for each of periods.
	records map[period]periodRecord
	// staleEpochs have gained a summary or a conflict since they were recorded.
	staleEpochs map[traffic.Epoch]feed.Entry
	// unrecordedEdges have a stored summary in a gap, or in a late minute that has changed since it was recorded.
	unrecordedEdges *roaring.Bitmap
	// staleLatePeriods is Index.stale_late_periods.
	staleLatePeriods []period
	// amendments has the periods whose marker precedes a change of their roster.
	amendments map[period]amendment
	// reassignedPeriods has those of periods and latePeriods that may have been recorded under an earlier customer map.
	reassignedPeriods map[period]reassignedPeriod
	// outdatedTables lists the regions' tables that were recorded before an edge moved out.
	// One edge cannot be subtracted from a table, so each is a gap. The fleet's tables stay valid.
	outdatedTables  map[regionPeriod]rangeGap
	lacksRecordTags bool
	revision        uint64
	isRounded       atomic.Bool
}

type regionPeriod struct {
	region string
	period period
}

// Close releases the snapshot. Its views stay valid.
func (s *Snapshot) Close() error { return s.db.Close() }

// checkRead returns ErrReplaced if a Raft snapshot was installed before the end of a read, and otherwise
// readErr. The installation excises all keys at once, the index too, also from an open Pebble snapshot.
func (s *Snapshot) checkRead(readErr error) error {
	index, err := readIndex(s.db)
	if err == nil && index.GetSequence() != s.sequence {
		return ErrReplaced
	}
	return cmp.Or(readErr, err)
}

// IsRounded reports whether a view so far had a table that keeps only a random sample of its small keys.
func (s *Snapshot) IsRounded() bool { return s.isRounded.Load() }

// Schema returns Request.Schema.
func (s *Snapshot) Schema() sketch.Schema { return s.request.Schema }

// Roster returns the roster of the range.
func (s *Snapshot) Roster() *aggregate.Roster { return s.roster }

// ViewDirection returns the sum over the range of a region or of the fleet. It holds only the keys
// that the request reads. direction and dimension must be the request's.
func (s *Snapshot) ViewDirection(direction traffic.Direction, scope aggregate.Scope, dimension traffic.Dimension) (*aggregate.View, error) {
	sum, err := s.sumRange(direction, scope, dimension, s.selectKeys())
	if err != nil {
		return nil, err
	}
	return sum.buildView(s.revision, s.roster, scope), nil
}

// ViewDense implements query.DenseSource. The request must have one range of keys. A stored table is decoded
// straight into the result, which takes 12 bytes for a key where its entry takes 64.
func (s *Snapshot) ViewDense(direction traffic.Direction, scope aggregate.Scope, dimension traffic.Dimension, measure traffic.Measure) (*aggregate.View, *aggregate.DenseCounts, error) {
	selection := s.selectKeys()
	selection.dense = &measure
	sum, err := s.sumRange(direction, scope, dimension, selection)
	if err != nil {
		return nil, nil, err
	}
	return sum.buildView(s.revision, s.roster, scope), sum.dense, nil
}

// sumRange returns the sum of the selected keys of a table over the range.
func (s *Snapshot) sumRange(direction traffic.Direction, scope aggregate.Scope, dimension traffic.Dimension, selection keySelection) (*table, error) {
	gaps := slices.Clip(s.gaps)
	periods := slices.DeleteFunc(slices.Clone(s.periods), func(p period) bool {
		gap, isOutdated := s.outdatedTables[regionPeriod{scope.Region, p}]
		if isOutdated {
			gaps = append(gaps, gap)
		}
		return isOutdated
	})
	unrecordedEdges, silent := s.unrecordedEdges.Clone(), &silentSum{useMemory: s.useMemory}
	if scope.Region == "" {
		silent.expected = s.roster.Expect(scope)
	}
	tables, err := s.readPeriods(periods, traffic.TableID{Region: scope.Region, Direction: direction, Dimension: dimension}, selection, unrecordedEdges, silent)
	if err != nil {
		return nil, err
	}
	for _, source := range s.liveEpochs {
		edges := source.Roster().ListEdges(scope)
		if len(edges) == 0 {
			continue
		}
		view, err := source.ViewDirection(direction, scope, dimension)
		if err != nil {
			return nil, err
		}
		tables = append(tables, convertView(view, edges, selection))
		silent.moveBefore(&tables[len(tables)-1].coverage)
		if err := selection.reportMemory(tables[len(tables)-1]); err != nil {
			return nil, err
		}
	}
	sum, err := selection.replaceBySum(tables)
	if err != nil {
		return nil, err
	}
	movedEdges := unrecordedEdges
	if len(gaps)+len(s.latePeriods) > 0 {
		movedEdges = nil
	}
	sum.coverage.Silent = silent.finish(&sum.coverage, movedEdges)
	for _, gap := range gaps {
		gap.addTo(&sum.coverage, direction, scope)
	}
	if sum, err = s.addLateTables(sum, traffic.TableID{Region: scope.Region, Direction: direction, Dimension: dimension}, selection); err != nil {
		return nil, err
	}
	markUnrecorded(sum.coverage.Missing, unrecordedEdges)
	if err := s.checkRead(cmp.Or(selection.reportMemory(sum), s.useMemory(sum.countKeyScopes()*keyScopeMemoryBytes))); err != nil {
		return nil, err
	}
	if sum.threshold.packets > 0 {
		s.isRounded.Store(true)
	}
	return sum, nil
}

// readPeriods returns tables whose sum is that of the periods. It sums them in batches, so that its memory does not grow with the range.
// If they are own periods, it passes unrecordedEdges to collectUnrecorded, and leaves some gaps in silent.
func (s *Snapshot) readPeriods(periods []period, id traffic.TableID, selection keySelection, unrecordedEdges *roaring.Bitmap, silent *silentSum) (tables []*table, err error) {
	scope := aggregate.Scope{Region: id.Region}
	permanent := s.listPermanentEdges(scope)
	for remaining, batchCount := periods, firstBatchPeriodCount; len(remaining) > 0; {
		if err := s.checkCancellation(); err != nil {
			return nil, err
		}
		if len(tables) > 0 {
			sum, err := selection.replaceBySum(tables)
			if tables = []*table{sum}; err != nil {
				return nil, err
			}
		}
		stored := slices.Clone(remaining[:min(batchCount, len(remaining))])
		for index, p := range stored {
			if !p.isLate() {
				stored[index] = s.records[p].stored.period
			}
		}
		batch, err := readTables(s.db, stored, id, selection)
		if err != nil {
			return nil, err
		}
		maxEntryCount, maxTableBytes := 1, entryMemoryBytes
		for index, t := range batch {
			if p := remaining[index]; p.isLate() {
				s.amendments[p].applyToLate(t.lateEpochCounts, id.Direction)
			} else {
				isSilent := false
				if id.Region == "" {
					isSilent, err = s.addIdleRegions(silent, t, p, id.Direction, permanent)
				}
				if err == nil && !isSilent {
					if t, err = completeTable(s.db, s.records[p], id, t); err == nil {
						s.provePeriod(t, p, scope, permanent)
						s.collectUnrecorded(unrecordedEdges, &t.coverage, p)
					}
				}
				if batch[index] = t; err != nil {
					return nil, err
				}
				silent.moveBefore(&t.coverage)
			}
			s.omitReassigned(t, remaining[index], scope)
			if err := selection.reportMemory(t); err != nil {
				return nil, err
			}
			maxEntryCount, maxTableBytes = max(maxEntryCount, len(t.entries)), max(maxTableBytes, t.reportedBytes)
		}
		tables = append(tables, batch...)
		remaining = remaining[len(batch):]
		batchCount, selection.expectedCount = max(1, maxBatchBytes/maxTableBytes), maxEntryCount
	}
	return tables, nil
}

// selectKeys returns a superset of the keys that the request reads. A request that selects a
// group or a range of values always reads whole tables.
func (s *Snapshot) selectKeys() keySelection {
	selected := selectAllKeys()
	selected.useMemory = s.useMemory
	filter := s.request.Selection
	if len(s.request.Keys) > 0 {
		selected.ranges = mergeRanges(s.request.Keys)
		// Customers have consecutive IDs, so the length of a range bounds its entries closely.
		if keys := selected.ranges[0]; s.request.Dimension == traffic.Customer {
			selected.expectedCount = int(min(keys.Last.Value-keys.First.Value, maxReservedCustomerCount))
		}
		isSum := func(keys traffic.KeyRange) bool { return keys.First != keys.Last }
		hasSum := slices.ContainsFunc(s.request.Keys, isSum)
		if hasSum && s.request.ReadsOnlySums {
			selected.ranges, selected.sumsRanges, selected.expectedCount = splitRanges(s.request.Keys), true, 0
		}
		if s.request.Limit == 0 || filter != (aggregate.Selection{}) || hasSum {
			return selected
		}
	}
	if filter.HasGroup {
		selected.ranges = []traffic.KeyRange{{First: traffic.Key{Group: filter.Group}, Last: traffic.Key{Group: filter.Group, Value: math.MaxUint64}}}
	}
	if filter.HasValues {
		selected.firstValue, selected.lastValue = filter.FirstValue, filter.LastValue
	}
	if filter.HasGroup || filter.HasValues {
		return selected
	}
	var periodCounts [levelCount]int
	longest := epochLevel
	for _, p := range s.periods {
		if !p.level.isCustomersOnly() {
			l := min(p.level, hourLevel) // The archive has hours too.
			periodCounts[l]++
			longest = max(longest, l)
		}
	}
	// A long ranking, or one of sums of keys, is more precise from whole tables, if they are few.
	isReducedPrecise := filter == aggregate.Selection{} && s.request.Limit <= maxReducedRowCount
	prefersReduced := isReducedPrecise || longest > epochLevel && periodCounts[longest] > maxWholeTableCount
	for l := range levelCount {
		// The reduced copy of a minute keeps about as many keys for its length as the whole table of an hour.
		selected.prefersReduced[l] = prefersReduced || longest == hourLevel && l < hourLevel
	}
	return selected
}

// mergeRanges returns sorted, disjoint ranges that hold the same keys.
func mergeRanges(ranges []traffic.KeyRange) (merged []traffic.KeyRange) {
	byFirst := func(a, b traffic.KeyRange) int { return a.First.Compare(b.First) }
	for _, keys := range slices.SortedFunc(slices.Values(ranges), byFirst) {
		if last := len(merged) - 1; last < 0 || !merged[last].Contains(keys.First) {
			merged = append(merged, keys)
		} else if !merged[last].Contains(keys.Last) {
			merged[last].Last = keys.Last
		}
	}
	return merged
}
