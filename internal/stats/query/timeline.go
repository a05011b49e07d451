package query

import (
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Period is a part of the requested time, from Start up to End, that an answer does not count.
type Period struct {
	Start  time.Time    `json:"start"`
	End    time.Time    `json:"end"`
	Reason PeriodReason `json:"reason"`
}

// PeriodReason states why a Period is not counted.
type PeriodReason string

const (
	// PeriodNotEnrolled is time in which the scope had no edges.
	PeriodNotEnrolled PeriodReason = "not_enrolled"
	// PeriodExpired is time whose counts are deleted, at least at the requested resolution.
	// It makes an answer partial.
	PeriodExpired PeriodReason = "expired"
	// PeriodNotEnded is time after the newest epoch that can be answered for.
	PeriodNotEnded PeriodReason = "not_ended"
)

// Periods ascend in time, and do not overlap.
type Periods []Period

// Append adds the time from start up to end, unless it is empty. It joins adjacent periods that have one reason.
func (p Periods) Append(start, end time.Time, reason PeriodReason) Periods {
	if !start.Before(end) {
		return p
	}
	if last := len(p) - 1; last >= 0 && p[last].Reason == reason && p[last].End.Equal(start) {
		p[last].End = end.UTC()
		return p
	}
	return append(p, Period{start.UTC(), end.UTC(), reason})
}

// Merge returns the time that is in p or other. Where two periods overlap, the one that starts first gives the reason.
func (p Periods) Merge(other Periods) (merged Periods) {
	sorted := slices.Concat(p, other)
	slices.SortStableFunc(sorted, func(a, b Period) int { return a.Start.Compare(b.Start) })
	var end time.Time
	for _, period := range sorted {
		if period.End.After(end) {
			merged, end = merged.Append(slices.MaxFunc([]time.Time{period.Start, end}, time.Time.Compare), period.End, period.Reason), period.End
		}
	}
	return merged
}

// HasExpired reports whether a period has the reason PeriodExpired.
func (p Periods) HasExpired() bool {
	return slices.ContainsFunc(p, func(period Period) bool { return period.Reason == PeriodExpired })
}

// ComputeTimeShare returns the share that counted has of the requested time in which the scope had traffic to count.
func (p Periods) ComputeTimeShare(counted time.Duration) float64 {
	requestedSeconds := counted.Seconds()
	for _, period := range p {
		if period.Reason == PeriodExpired {
			requestedSeconds += period.End.Sub(period.Start).Seconds()
		}
	}
	if requestedSeconds == 0 {
		return 0
	}
	return counted.Seconds() / requestedSeconds
}

// Timeline is the epochs that a cluster has counted, whether or not it retains them.
type Timeline struct {
	First, Last traffic.Epoch
	// FirstStored is the oldest epoch whose summaries are stored. Only pulls read it.
	FirstStored traffic.Epoch
}

// AppendUncovered adds the time from start up to end, of which nothing is retained, to periods.
func (t Timeline) AppendUncovered(periods Periods, start, end time.Time) Periods {
	if !start.Before(end) {
		return periods
	}
	clamp := func(instant time.Time) time.Time {
		switch {
		case instant.Before(start):
			return start
		case instant.After(end):
			return end
		}
		return instant
	}
	countedStart := clamp(min(t.First, t.Last+1).Start())
	countedEnd := clamp(t.Last.End())
	return periods.Append(start, countedStart, PeriodNotEnrolled).Append(countedStart, countedEnd, PeriodExpired).Append(countedEnd, end, PeriodNotEnded)
}

// MarkUncovered records in answer which parts of the time from start up to end it does not count.
func (t Timeline) MarkUncovered(answer *Answer, start, end time.Time) {
	answer.Uncovered = t.AppendUncovered(t.AppendUncovered(nil, start, answer.Start), answer.End, end)
	answer.Partial = answer.Partial || answer.Uncovered.HasExpired()
}

// ComputeCoveredShare returns the lower of the answer's shares of edge-epochs and of traffic,
// reduced by the share of the requested time that has expired. It is 0 if the catalog
// leaves the share unknown.
func (a *Answer) ComputeCoveredShare() float64 {
	if a.Coverage.IsRosterUnconfirmed || len(a.Coverage.UnmappedCustomers) > 0 {
		return 0
	}
	return min(a.Coverage.EdgeEpochShare, a.Coverage.EstimatedTrafficShare) * a.Uncovered.ComputeTimeShare(a.End.Sub(a.Start))
}

// ComputeCoveredSeconds returns the length of a, times the lower of its shares of edge-epochs and of traffic. It compares answers of different lengths.
func (a *Answer) ComputeCoveredSeconds() float64 {
	return a.End.Sub(a.Start).Seconds() * min(a.Coverage.EdgeEpochShare, a.Coverage.EstimatedTrafficShare)
}

// EstimateTraffic returns the arguments of coverage.ShareSum.AddStep. estimatedTotal is 0 unless
// the answer is partial, and trafficShare is 0 if it cannot be estimated, as with an unconfirmed roster.
func (a *Answer) EstimateTraffic() (estimatedTotal, trafficShare float64) {
	if a.Partial {
		estimatedTotal = math.Round(a.Coverage.EstimatedTotal)
	}
	if a.ComputeCoveredShare() > 0 {
		trafficShare = a.Coverage.EstimatedTrafficShare
	}
	return estimatedTotal, trafficShare
}
