package history

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Extent states which ranges history can answer for.
type Extent struct {
	// Range is the epochs that are retained at some resolution.
	Range
	// Origin is the cluster's first epoch. The epochs from there up to First have expired.
	Origin traffic.Epoch
	// horizon is the first epoch that every shard still stores by itself.
	horizon traffic.Epoch
	// firstReport is the epoch from which five-minute periods can answer, or math.MaxInt64.
	firstReport traffic.Epoch
	// dayZone is the time zone of the days that can answer, or nil.
	dayZone *time.Location
}

// NewExtent returns the extent of a cluster that has counted the given epochs, and that
// stores summaries for retention.
func NewExtent(counted Range, retention time.Duration) Extent {
	horizon := max(0, counted.Last-traffic.Epoch(retention/traffic.EpochDuration))
	retained := Range{max(counted.First, findOldestPeriod(hourLevel, horizon).first), counted.Last}
	return Extent{Range: retained, Origin: counted.First, horizon: horizon, firstReport: math.MaxInt64}
}

// IncludeReports returns the extent of the fleet's customers, which are also stored by five minutes
// for retention. db is one shard's history: it lacks the periods that expired under an earlier,
// shorter retention, or that ended before the level existed.
func (e Extent) IncludeReports(db pebble.Reader, retention time.Duration) (Extent, error) {
	index, err := readIndex(db)
	if err != nil {
		return e, err
	}
	stored, err := FindFirstReport(db)
	if err != nil {
		return e, err
	}
	e.firstReport = findOldestReport(e.horizon, retention).first
	// A shard that is younger than the cluster has everything since its start, if only in minutes, and limits nothing.
	if min(stored, findOldestPeriod(minuteLevel, traffic.Epoch(index.GetHorizonEpoch())).first) > traffic.Epoch(index.GetFirstEpoch()) {
		e.firstReport = max(e.firstReport, stored)
	}
	e.First = max(e.Origin, min(e.First, e.firstReport))
	return e, nil
}

// IncludeDays returns the extent of a region's customers, which are also stored by the days of zone for retention.
func (e Extent) IncludeDays(zone *time.Location, retention time.Duration) Extent {
	e.dayZone = zone
	firstDay := findCalendarDay(zone, max(0, findOldestReport(e.horizon, retention).first-1)).Last + 1
	e.First = max(e.Origin, min(e.First, firstDay))
	return e
}

// ExcludeBefore returns the extent without the five-minute periods that start before epoch.
func (e Extent) ExcludeBefore(epoch traffic.Epoch) Extent {
	if epoch > e.First {
		e.First = findPeriod(reportLevel, epoch-1).end()
	}
	return e
}

// Resolve returns the epochs that overlap the times from start up to end, limited to the
// extent, and widened to whole periods where only those are retained. It reports
// whether there are any.
func (e Extent) Resolve(start, end time.Time) (Range, bool) {
	clamped := e.clamp(convertTimes(start, end))
	if clamped.EpochCount() < 1 {
		return Range{}, false
	}
	return e.widen(clamped), true
}

// FindShortestStep returns the length of the shortest period that is retained for every time from start on.
func (e Extent) FindShortestStep(start time.Time) time.Duration {
	l := e.findShortestPeriod(max(traffic.EpochAt(start), e.First)).level
	return time.Duration(levels[l].epochCount) * traffic.EpochDuration
}

func convertTimes(start, end time.Time) Range {
	return Range{traffic.EpochAt(start), traffic.EpochAt(end.Add(-time.Nanosecond))}
}

func (e Extent) clamp(r Range) Range { return Range{max(r.First, e.First), min(r.Last, e.Last)} }

// widen returns the shortest range of retained periods that holds r.
func (e Extent) widen(r Range) Range {
	widened := e.clamp(Range{e.findShortestPeriod(r.First).first, e.findShortestPeriod(r.Last).end() - 1})
	if e.dayZone == nil || r.First >= findOldestPeriod(minuteLevel, e.horizon).first {
		return widened
	}
	byDays, lastDay := Range{findCalendarDay(e.dayZone, r.First).First, widened.Last}, findCalendarDay(e.dayZone, r.Last)
	// Shorter periods can follow whole days only if they can be cut at midnight.
	if findRetainedCut(lastDay.First, e.horizon) != lastDay.First {
		byDays.Last = lastDay.Last
	}
	if byDays = e.clamp(byDays); byDays.EpochCount() < widened.EpochCount() || r.First < findOldestPeriod(hourLevel, e.horizon).first {
		return byDays
	}
	return widened
}

func (e Extent) findShortestPeriod(epoch traffic.Epoch) period {
	l := epochLevel
	for l < hourLevel && epoch < findOldestPeriod(l, e.horizon).first {
		l++
	}
	if l == hourLevel && epoch >= e.firstReport {
		l = reportLevel
	}
	return findPeriod(l, epoch)
}
