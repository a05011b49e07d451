package history

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A late summary arrives after the other summaries of its epoch are deleted, so the epoch cannot be
// recorded again. Each period has separate late tables instead, which a reader adds to its own. A late
// minute is always rebuilt from all its late summaries, so no retry or change of leader counts one twice.
// Those that the store has deleted for space are in a copy of the tables; see compacted.go.

// lateEpochCount is how long after the cutoff an epoch accepts summaries. Minutes are retained for longer.
const lateEpochCount = epochsPerDay

// FindMinute returns the epochs of epoch's minute.
func FindMinute(epoch traffic.Epoch) Range {
	p := findPeriod(minuteLevel, epoch)
	return Range{p.first, p.end() - 1}
}

// FindFirstLateEpoch returns the first epoch whose late summaries history can count, at the store's cutoff.
func FindFirstLateEpoch(db pebble.Reader, cutoff traffic.Epoch) (traffic.Epoch, error) {
	index, err := readIndex(db)
	// History grows toward an earlier enrollment only as far as its horizon.
	first := traffic.Epoch(min(index.GetFirstEpoch(), index.GetHorizonEpoch()))
	return max(first, FindMinute(max(0, cutoff-lateEpochCount)).First), err
}

// IsLateRecorded reports whether history holds the late summaries of the minute that starts with
// first, up to revision. Until then, the store must not delete them.
func IsLateRecorded(db pebble.Reader, first traffic.Epoch, revision uint64) (bool, error) {
	marker, err := readMarker(db, period{level: minuteLevel, first: first}.late())
	return marker.GetRevision() >= revision, err
}

// UpdateLate is Update for late summaries: it rebuilds the oldest late minute that has changed,
// or else rolls one period up from such minutes. It must be called only while Update has no work.
func (w *Writer) UpdateLate(ctx context.Context, db pebble.Reader, progress Progress) (didWork bool, err error) {
	u, err := w.startUpdate(db, progress)
	if err != nil {
		return false, err
	}
	known := w.recordedLateRevisions
	w.recordedLateRevisions = map[traffic.Epoch]uint64{}
	for _, first := range slices.Sorted(maps.Keys(progress.LateRevisions)) {
		revision := progress.LateRevisions[first]
		if known[first] != revision {
			if isRecorded, err := IsLateRecorded(db, first, revision); err != nil {
				return false, err
			} else if !isRecorded {
				minute := period{level: minuteLevel, first: first}.late()
				if err := u.copyCompactedMinute(ctx, minute, progress.CompactedRevisions[first]); err != nil {
					return true, err
				}
				return true, u.recordLateMinute(ctx, minute, revision)
			}
		}
		w.recordedLateRevisions[first] = revision
	}
	if len(u.index.GetStaleLatePeriods()) == 0 {
		return false, nil
	}
	stale := convertPeriod(u.index.GetStaleLatePeriods()[0])
	if err := u.writeRollUp(ctx, stale); err != nil {
		return true, err
	}
	// A roll-up can take several commands, so its period is unlisted in the last.
	u.index.StaleLatePeriods = u.index.GetStaleLatePeriods()[1:]
	if stale.level.base() == hourLevel {
		if err := u.markLateDaysStale(stale); err != nil {
			return true, err
		}
	}
	return true, u.commit(ctx)
}

// markStale appends p, a late period, to Index.stale_late_periods unless it is there.
func (u *update) markStale(p period) {
	if !slices.ContainsFunc(u.index.GetStaleLatePeriods(), func(stale *historypb.Period) bool { return convertPeriod(stale) == p }) {
		u.index.StaleLatePeriods = append(u.index.StaleLatePeriods,
			&historypb.Period{Level: uint32(p.level), FirstEpoch: int64(p.first), DayEpochCount: uint32(p.dayEpochCount)})
	}
}

func convertPeriod(p *historypb.Period) period {
	return period{level(p.GetLevel()), traffic.Epoch(p.GetFirstEpoch()), traffic.Epoch(p.GetDayEpochCount())}
}

// recordLateMinute replaces the tables of minute, and those of its epochs unless they have expired.
func (u *update) recordLateMinute(ctx context.Context, minute period, revision uint64) error {
	var markers []*historypb.Marker
	parts := map[tableID][]*table{}
	edges := map[traffic.EdgeID]bool{}
	for epoch := max(minute.first, traffic.Epoch(u.index.GetFirstEpoch())); epoch < minute.end(); epoch++ {
		source, err := u.LoadLateEpoch(ctx, epoch)
		if err != nil {
			return err
		} else if source == nil {
			continue
		}
		for _, edge := range source.Roster().ListEdges(aggregate.Scope{}) {
			edges[edge.ID] = true
		}
		marker := u.describeEpoch(epoch, source)
		tables := map[tableID][]*table{}
		for _, id := range listTables(marker) {
			t, err := u.buildLateTable(ctx, source, id)
			if err != nil {
				return err
			}
			tables[id], parts[id] = []*table{t}, append(parts[id], t)
		}
		// An epoch can be kept past the horizon, and a reader then prefers it to its minute.
		if own, err := readMarker(u.db, period{level: epochLevel, first: epoch}); err != nil {
			return err
		} else if own != nil || epoch >= traffic.Epoch(u.index.GetHorizonEpoch()) {
			err = u.writeLatePeriod(ctx, period{level: epochLevel, first: epoch}.late(), marker, tables)
			if err != nil {
				return err
			}
		}
		markers = append(markers, marker)
	}
	marker := joinMarkers(markers)
	marker.Revision = revision
	err := u.writeLatePeriod(ctx, minute, marker, parts)
	if err == nil {
		err = u.recordLateLoads(edges)
	}
	if err != nil {
		return err
	}
	for _, l := range []level{reportLevel, hourLevel} {
		u.markStale(findPeriod(l, minute.first).late())
	}
	return u.commit(ctx)
}

// buildLateTable is buildTable for a result of LoadLateEpoch.
func (u *update) buildLateTable(ctx context.Context, source Source, id tableID) (*table, error) {
	if err := u.waitUntilIdle(ctx); err != nil {
		return nil, err
	}
	t, err := u.buildTable(&table{}, source, id)
	if err != nil {
		return nil, err
	}
	t.coverage.ExemptCount = 0 // An edge is exempt without a summary, so the epoch's own table has it.
	t.lateEpochCounts = map[uint32]uint32{}
	for _, edge := range source.Roster().ListEdges(aggregate.Scope{Region: id.region}) {
		switch {
		case !edge.HasTraffic(id.direction): // The epoch's own table lacks only the edges that have such traffic.
		case source.FindSummary(edge.ID) == nil:
			// The edge is in conflict with a deleted summary, which the epoch's own table goes on counting.
			t.coverage.Degraded[edge.ID] = t.coverage.Missing[edge.ID]
			delete(t.coverage.Missing, edge.ID)
		default:
			t.lateEpochCounts[uint32(edge.ID)] = 1
		}
	}
	return t, nil
}

func (t *table) addLateEpochCounts(counts map[uint32]uint32) {
	if t.lateEpochCounts == nil && len(counts) > 0 {
		t.lateEpochCounts = map[uint32]uint32{}
	}
	for id, epochCount := range counts {
		t.lateEpochCounts[id] += epochCount
	}
}

// limitHorizon lowers horizon so that it deletes no late minute from which a period may yet be rolled up.
func (u *update) limitHorizon(horizon traffic.Epoch, progress Progress) (traffic.Epoch, error) {
	oldest := max(0, progress.Cutoff-lateEpochCount)
	for first := range progress.LateRevisions {
		oldest = min(oldest, first)
	}
	for _, stale := range u.index.GetStaleLatePeriods() {
		oldest = min(oldest, traffic.Epoch(stale.GetFirstEpoch()))
	}
	// A late day can start with minutes. Only a day of over 24 hours holds the horizon back without late summaries.
	days, err := listDays(u.db, Range{oldest, oldest})
	if len(days) > 0 {
		oldest = days[0].first
	}
	return min(horizon, oldest+levels[minuteLevel].retention), err
}

// latePeriod is a period of a snapshot that has late tables.
type latePeriod struct {
	period
	// movedRegions have gained or lost an edge in its epochs since they were built.
	movedRegions []string
}

// addLatePeriod makes s read the late tables of p, if it has any.
func (r *Reader) addLatePeriod(s *Snapshot, p period) error {
	marker, err := readMarker(s.db, p.late())
	if marker != nil {
		amended, movedRegions := r.findAmendment(s.request.Direction, p, marker)
		s.latePeriods = append(s.latePeriods, latePeriod{p, movedRegions})
		s.amendments[p.late()] = amended
		s.revision += marker.GetRevision()
	}
	return err
}

// applyToLate corrects the epoch counts of one late table. An epoch in which an edge has lost direction is no longer
// among its missing ones, so it must not cancel another. An edge cannot leave an epoch that has its late summary.
func (a amendment) applyToLate(lateEpochCounts map[uint32]uint32, direction traffic.Direction) {
	for _, edge := range a.redirected {
		if count := lateEpochCounts[uint32(edge.ID)]; count > 0 && !edge.HasTraffic(direction) {
			lateEpochCounts[uint32(edge.ID)] -= min(count, uint32(edge.EpochCount))
		}
	}
}

// addLateTables returns sum, which has everything else in s, with the late summaries.
func (s *Snapshot) addLateTables(sum *table, id tableID, selection keySelection) (*table, error) {
	var periods []period
	for _, p := range s.latePeriods {
		if _, isOutdated := s.outdatedTables[regionPeriod{id.region, p.period}]; !isOutdated && !slices.Contains(p.movedRegions, id.region) {
			periods = append(periods, p.late())
		}
	}
	if len(periods) == 0 {
		return sum, nil
	}
	tables, err := s.readPeriods(periods, id, selection)
	if err != nil {
		return nil, err
	}
	late := sumTables(tables)
	for id := range sum.coverage.Missing {
		sum.coverage.Missing.SubtractLate(id, int(late.lateEpochCounts[uint32(id)]))
	}
	if id.direction == traffic.Egress && len(sum.coverage.Missing) > 0 {
		err = s.markUncountedEgress(sum.coverage.Missing, periods, id, late)
	}
	return sumTables([]*table{sum, late}), err
}

// markUncountedEgress corrects only the reasons in missing, for the late summaries of the epochs in which none counted egress.
// Those are in the late tables of ingress, and not in late, which is the sum of periods for id.
func (s *Snapshot) markUncountedEgress(missing coverage.GapSet, periods []period, id tableID, late *table) error {
	selection := selectAllKeys()
	selection.ranges = []traffic.KeyRange{{First: allKeys.Last, Last: allKeys.Last}}
	tables, err := readTables(s.db, periods, tableID{traffic.Ingress, id.region, id.dimension}, selection)
	if err != nil {
		return err
	}
	for edge, summaryCount := range sumTables(tables).lateEpochCounts {
		gap := missing[traffic.EdgeID(edge)]
		if epochCount := min(int(summaryCount)-int(late.lateEpochCounts[edge]), gap.EpochCount); epochCount > 0 && gap.Reason == traffic.ReasonNoSummary {
			missing.SubtractLate(traffic.EdgeID(edge), epochCount)
			missing.Add(traffic.EdgeID(edge), coverage.Gap{Edge: gap.Edge, Reason: traffic.ReasonDirectionNotCounted, EpochCount: epochCount})
		}
	}
	return nil
}
