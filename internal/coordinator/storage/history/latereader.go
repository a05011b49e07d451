package history

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// latePeriod is late tables that a snapshot adds to those of own, which is the same period or encloses it.
type latePeriod struct {
	period
	own period
	// movedRegions have lost an edge in its epochs since they were built.
	movedRegions []string
}

// addLatePeriod makes s read the late tables of p, which is own or a part of it. In place of a stale roll-up, it reads the parts.
func (r *Reader) addLatePeriod(s *Snapshot, p, own period) error {
	// A day is listed only after one of its hours has been rolled up.
	if slices.ContainsFunc(s.staleLatePeriods, func(stale period) bool {
		return stale == p.late() || p.level.base() == dayLevel && stale.epochs().overlaps(p.epochs())
	}) {
		for _, part := range listParts(p.late(), 0) {
			if err := r.addLatePeriod(s, part, own); err != nil {
				return err
			}
		}
		return nil
	}
	marker, err := readMarker(s.db, p.late())
	if marker != nil {
		amended, movedRegions := r.findAmendment(s.request.Direction, p, marker)
		s.latePeriods = append(s.latePeriods, latePeriod{p.late(), own, movedRegions})
		s.amendments[p.late()] = amended
		s.checkRecordTags(marker, movedRegions)
		// Summaries that arrived after the shard got the map are recorded under it.
		if reassigned, exists := s.reassignedPeriods[own]; exists && r.isMismatched(s, p.late(), marker) {
			s.reassignedPeriods[p.late()] = reassigned
		}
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
func (s *Snapshot) addLateTables(sum *table, id traffic.TableID, selection keySelection) (*table, error) {
	var periods []period
	for _, p := range s.latePeriods {
		if _, isOutdated := s.outdatedTables[regionPeriod{id.Region, p.own}]; !isOutdated && !slices.Contains(p.movedRegions, id.Region) {
			periods = append(periods, p.period)
		}
	}
	if len(periods) == 0 {
		return sum, nil
	}
	tables, err := s.readPeriods(periods, id, selection, nil, nil)
	if err != nil {
		return nil, err
	}
	late, err := selection.replaceBySum(tables)
	if err != nil {
		return nil, err
	}
	for id := range sum.coverage.Missing {
		sum.coverage.Missing.SubtractLate(id, int(late.lateEpochCounts[uint32(id)]))
	}
	if id.Direction == traffic.Egress && len(sum.coverage.Missing) > 0 {
		if err := s.markUncountedEgress(sum.coverage.Missing, periods, id, late); err != nil {
			return nil, err
		}
	}
	return selection.replaceBySum([]*table{sum, late})
}

// markUncountedEgress corrects only the reasons in missing, for the late summaries of the epochs in which none counted egress.
// Those are in the late tables of ingress, and not in late, which is the sum of periods for id.
func (s *Snapshot) markUncountedEgress(missing coverage.GapSet, periods []period, id traffic.TableID, late *table) error {
	selection := selectAllKeys()
	selection.ranges = []traffic.KeyRange{{First: allKeys.Last, Last: allKeys.Last}}
	tables, err := readTables(s.db, periods, traffic.TableID{Region: id.Region, Direction: traffic.Ingress, Dimension: id.Dimension}, selection)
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
