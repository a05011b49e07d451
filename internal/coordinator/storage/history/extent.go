package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// Extent states which ranges history can answer for.
type Extent struct {
	// Range is the epochs that are retained at some resolution.
	Range
	// Origin is the cluster's first epoch. The epochs from there up to First have expired.
	Origin traffic.Epoch
	// retained holds for every shard.
	retained retention
	// firstArchive is the epoch from which the archive can answer, or math.MaxInt64.
	firstArchive traffic.Epoch
	// firstReport is the epoch from which five-minute periods can answer, or math.MaxInt64.
	firstReport traffic.Epoch
	// dayZone is the time zone of the days that can answer, or nil.
	dayZone *time.Location
	// firstDay is the start of the oldest of them.
	firstDay traffic.Epoch
}

// NewExtent returns the extent of a cluster that has counted the given epochs, and that stores summaries
// for duration. usages has the newest result of ReadUsage of each shard, as far as it is known.
func NewExtent(counted Range, duration time.Duration, usages ...*historypb.Usage) Extent {
	retained := newRetention(max(0, counted.Last-traffic.Epoch(duration/traffic.EpochDuration)), nil)
	// A shard that has never had an edge, such as the control shard, has no usage and limits nothing.
	for index, usage := range slices.DeleteFunc(slices.Clone(usages), func(usage *historypb.Usage) bool { return usage == nil }) {
		for l, start := range newRetention(0, usage).starts {
			if index == 0 || start > retained.starts[l] {
				retained.starts[l] = start
			}
		}
	}
	return Extent{
		Range: Range{max(counted.First, retained.findOldest(hourLevel)), counted.Last}, Origin: counted.First,
		retained: retained, firstReport: math.MaxInt64, firstArchive: math.MaxInt64,
	}
}

// HasEvictions reports whether usages, which are as in NewExtent, show that a shard has evicted a period of e.
func (e Extent) HasEvictions(usages ...*historypb.Usage) bool {
	for l, start := range NewExtent(e.Range, 0, usages...).retained.starts {
		if start > e.retained.starts[l] {
			return true
		}
	}
	return false
}

// IncludeArchive returns the extent of a single field, which is stored by the hour for 13 months.
func (e Extent) IncludeArchive() Extent {
	e.firstArchive = e.retained.findOldest(archiveLevel)
	e.First = max(e.Origin, min(e.First, e.firstArchive))
	return e
}

// IncludeReports returns the extent of the fleet's customers, which are also stored by five minutes
// for duration. db is one shard's history: it lacks the periods that expired under an earlier,
// shorter retention, or that ended before the level existed. It is nil if the caller has no shard of the queried layer.
func (e Extent) IncludeReports(db pebble.Reader, duration time.Duration) (Extent, error) {
	e.firstReport = e.retained.findOldestReport(reportLevel, duration)
	if db != nil {
		index, indexErr := readIndex(db)
		stored, err := FindFirstReport(db)
		if err := cmp.Or(indexErr, err); err != nil {
			return e, err
		}
		// A shard that is younger than the cluster has everything since its start, if only in minutes, and limits nothing.
		if min(stored, readRetention(index).findOldest(minuteLevel)) > traffic.Epoch(index.GetFirstEpoch()) {
			e.firstReport = max(e.firstReport, stored)
		}
	}
	e.First = max(e.Origin, min(e.First, e.firstReport))
	return e, nil
}

// IncludeDays returns the extent of a region's customers, which are also stored by the days of zone for duration.
func (e Extent) IncludeDays(zone *time.Location, duration time.Duration) Extent {
	e.dayZone = zone
	e.firstDay = findCalendarDay(zone, max(0, e.retained.findOldestReport(dayLevel, duration)-1)).Last + 1
	e.First = max(e.Origin, min(e.First, e.firstDay))
	return e
}

// ExcludeBefore returns the extent without the five-minute periods and the archived hours that start before epoch.
func (e Extent) ExcludeBefore(epoch traffic.Epoch) Extent {
	if epoch > e.First {
		e.First = findPeriod(reportLevel, epoch-1).end()
		if e.First >= e.firstArchive && e.findShortestPeriod(e.First).level == hourLevel {
			e.First = findPeriod(hourLevel, epoch-1).end()
		}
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
	if e.dayZone == nil || r.First >= e.retained.findOldest(minuteLevel) || r.First < e.firstDay && r.First >= e.firstArchive {
		return widened
	}
	byDays, lastDay := Range{findCalendarDay(e.dayZone, r.First).First, widened.Last}, findCalendarDay(e.dayZone, r.Last)
	// Shorter periods can follow whole days only if they can be cut at midnight.
	if e.retained.findCut(lastDay.First) != lastDay.First {
		byDays.Last = lastDay.Last
	}
	if byDays = e.clamp(byDays); byDays.EpochCount() < widened.EpochCount() || r.First < min(e.retained.findOldest(hourLevel), e.firstArchive) {
		return byDays
	}
	return widened
}

func (e Extent) findShortestPeriod(epoch traffic.Epoch) period {
	l := epochLevel
	for l < hourLevel && epoch < e.retained.findOldest(l) {
		l++
	}
	if l == hourLevel && epoch >= e.firstReport {
		l = reportLevel
	}
	return findPeriod(l, epoch)
}
