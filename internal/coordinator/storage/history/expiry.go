package history

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A reader leaves out a table that a late change of the catalog has made invalid in any one epoch. The parts of
// a period that is valid in its other epochs therefore outlast their retention. A late change has at most two such periods.

// findFirstLateNeed returns the first epoch whose late minute may yet be rebuilt, or be rolled up.
func (p *Progress) findFirstLateNeed(db pebble.Reader, index *historypb.Index) (traffic.Epoch, error) {
	oldest := max(0, p.Cutoff-lateEpochCount)
	if late := p.Feed.Before(p.Cutoff); late.Len() > 0 {
		oldest = min(oldest, FindMinute(late.At(0).Epoch).First)
	}
	for _, stale := range index.GetStaleLatePeriods() {
		oldest = min(oldest, traffic.Epoch(stale.GetFirstEpoch()))
	}
	// A late day can start with minutes. Only a day of over 24 hours holds the horizon back without late summaries.
	days, err := listDays(db, Range{oldest, oldest})
	if len(days) > 0 {
		oldest = days[0].first
	}
	return oldest, err
}

// limitHorizon lowers horizon so that it deletes no late minute from which a period may yet be rolled up.
func (p *Progress) limitHorizon(db pebble.Reader, index *historypb.Index, horizon traffic.Epoch) (traffic.Epoch, error) {
	oldest, err := p.findFirstLateNeed(db, index)
	return min(horizon, oldest+levels[minuteLevel].retention), err
}

// findOldest returns the first epoch of l that is retained.
func (p *Progress) findOldest(l level, retained retention) traffic.Epoch {
	if l.isCustomersOnly() {
		return retained.findOldestReport(l, p.findReportRetention())
	}
	return retained.findOldest(l)
}

// deleteExpired deletes the periods that are past their retention at horizon. It ignores what the budget has evicted,
// which spares some periods that are still needed.
func (u *update) deleteExpired(horizon traffic.Epoch) error {
	retained, previous := retention{horizon: horizon}, retention{horizon: traffic.Epoch(u.index.GetHorizonEpoch())}
	for l := range levelCount {
		oldest := u.findOldest(l, retained)
		expired := []Range{{0, oldest - 1}}
		if l < hourLevel {
			// The earlier ones are those that were kept, which expire with all the periods that enclose them.
			enclosingFirst := min(u.findOldest(reportLevel, retained), retained.findOldest(hourLevel))
			newlyExpired, err := u.omitKeptParts(l, Range{max(previous.findOldest(l), enclosingFirst), oldest - 1})
			if err != nil {
				return err
			}
			expired = append([]Range{{0, min(enclosingFirst, oldest) - 1}}, newlyExpired...)
		}
		lateExpired := expired
		if l == hourLevel && u.index.GetUsage() != nil {
			lateExpired = []Range{{0, retained.findOldest(archiveLevel) - 1}}
		}
		err := errors.Join(u.deletePeriods(l, expired), u.deletePeriods(l|lateFlag, lateExpired), u.deletePeriods(l|lateFlag|compactedFlag, lateExpired))
		if err != nil {
			return err
		}
	}
	// A template is written no earlier than its epochs, and no period outlasts the archive.
	if err := u.deletePeriods(templateLevel, []Range{{0, findFirstTemplate(retained.findOldest(archiveLevel)) - 1}}); err != nil {
		return err
	}
	u.editIndex(func(index *historypb.Index) { index.HorizonEpoch = int64(horizon) })
	return u.commit()
}

// deletePeriods deletes the stored periods of l that start in ranges.
func (u *update) deletePeriods(l level, ranges []Range) error {
	first, err := findFirstStored(u.db, l)
	for _, epochs := range ranges {
		if epochs.First = max(epochs.First, first); err == nil && epochs.First <= epochs.Last {
			u.command.deletePeriods(l, epochs)
		}
	}
	return err
}

// omitKeptParts returns epochs without those whose periods of level l must be kept.
func (u *update) omitKeptParts(l level, epochs Range) (expired []Range, _ error) {
	first := max(epochs.First, traffic.Epoch(u.index.GetFirstEpoch()))
	for enclosing := findPeriod(l+1, first); enclosing.first <= epochs.Last; enclosing.first = enclosing.end() {
		marker, err := readMarker(u.db, enclosing)
		if err != nil {
			return nil, err
		}
		if u.isValidInPart(marker) {
			expired = append(expired, Range{epochs.First, enclosing.first - 1})
			epochs.First = enclosing.end()
		}
	}
	return append(expired, epochs), nil
}

// isValidInPart reports whether a late customer map or change of region applies to some of marker's epochs, and not to all.
func (p *Progress) isValidInPart(marker *historypb.Marker) bool {
	isMismatched := func(epochs Range, run *historypb.EpochRun) bool {
		return p.HasCustomerMap != nil && !p.HasCustomerMap(epochs, run.GetCustomerMapDigest())
	}
	hasMovedEdge := func(epochs Range, run *historypb.EpochRun) bool {
		var late []aggregate.Membership
		if p.ListLateEdges != nil {
			late = p.ListLateEdges(epochs, run.GetAmendmentVersion())
		}
		_, movedRegions := classifyLateEdges(late, traffic.Ingress)
		return len(movedRegions) > 0
	}
	return slices.ContainsFunc([]func(Range, *historypb.EpochRun) bool{isMismatched, hasMovedEdge}, func(isInvalid func(Range, *historypb.EpochRun) bool) bool {
		var hasInvalid, hasValid bool
		for _, run := range marker.GetRuns() {
			epochs := convertRun(run)
			isRunInvalid := isInvalid(epochs, run)
			hasInvalid = hasInvalid || isRunInvalid
			for epoch := epochs.First; epoch <= epochs.Last && !hasValid; epoch++ {
				hasValid = !isRunInvalid || !isInvalid(Range{epoch, epoch}, run)
			}
		}
		return hasInvalid && hasValid
	})
}
