// Package forecast predicts the next epoch's load of an edge or a set of edges, as a
// range. All loads are in packets per epoch. It does no I/O and reads no clock.
package forecast

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Margin is the least relative distance from an expected load to its low and high forecasts.
const Margin = 0.02

const (
	// historyLength is the number of epochs for which a forecast error is remembered.
	historyLength = 8
	// ExtrapolationLimit is the factor by which a forecast may leave the remembered loads.
	ExtrapolationLimit = 1.15

	// staleAge is the age beyond which a report is overdue. The low forecast then halves
	// every staleHalfLife, and the high one grows as fast, to at most maxStaleGrowth.
	staleAge       = traffic.EpochDuration * 3 / 2
	staleHalfLife  = 2 * traffic.EpochDuration
	maxStaleGrowth = 1.25

	// hintCorrectionDelay is the time within which an edge corrects a hint from a counter that stalled and caught up.
	hintCorrectionDelay = 4 * ObserveInterval
)

// Range is a forecast, with Lowest <= Low <= Expected <= High.
type Range struct {
	// Lowest is at most the lowest load of the last hour. Accuracy is planned for it while the budget allows.
	// For a set of edges, a forecast gives the sum of theirs, although they need not have coincided.
	Lowest float64
	// Low is the load for which a plan promises its targets, and High the load for which it keeps its budgets.
	Low, Expected, High float64
	// Usual is the median load of the last ten minutes. For a set of edges it is the sum of their medians.
	Usual float64
}

// NewExactRange returns the range of a load that is known and constant.
func NewExactRange(load float64) Range {
	return Range{Lowest: load, Low: load, Expected: load, High: load, Usual: load}
}

// FindStable returns a load that follows a surge but not noise, so that rates derived from it seldom need a new plan.
func (r Range) FindStable() float64 { return max(r.Lowest, r.Low/2) }

// ComputeNoiseFactor returns the ratio of High to Low without their margins.
func (r Range) ComputeNoiseFactor() float64 {
	return (r.High/(1+Margin) + 1) / (r.Low/(1-Margin) + 1)
}

// Add returns the sum of two forecasts.
func (r Range) Add(other Range) Range {
	return Range{
		Lowest: r.Lowest + other.Lowest, Low: r.Low + other.Low, Expected: r.Expected + other.Expected, High: r.High + other.High,
		Usual: r.Usual + other.Usual,
	}
}

// Scale returns the forecast multiplied by factor.
func (r Range) Scale(factor float64) Range {
	return Range{Lowest: r.Lowest * factor, Low: r.Low * factor, Expected: r.Expected * factor, High: r.High * factor, Usual: r.Usual * factor}
}

// Outcome compares the load expected at an epoch's start with the load measured in it, over EdgeCount edges.
type Outcome struct {
	Epoch            traffic.Epoch
	Expected, Actual float64
	EdgeCount        int
}

// isRepresentative reports whether a sum over edgeCount edges can stand for a scope of which
// up to maxEdgeCount have reported an epoch. A smaller sum would read as a fall in load.
func isRepresentative(edgeCount, maxEdgeCount int) bool { return 10*edgeCount >= 9*maxEdgeCount }

// History holds the recent outcomes of one scope. The zero value is empty.
type History struct{ outcomes [historyLength]Outcome }

// Add sums outcome with the others of its epoch, which come from the scope's other edges.
func (h *History) Add(outcome Outcome) {
	slot := &h.outcomes[uint64(outcome.Epoch)%historyLength]
	switch {
	case outcome.Epoch > slot.Epoch:
		*slot = outcome
	case outcome.Epoch == slot.Epoch:
		slot.Expected += outcome.Expected
		slot.Actual += outcome.Actual
		slot.EdgeCount += outcome.EdgeCount
	}
}

// visitRecent calls visit with each remembered outcome that represents the whole scope, the oldest first.
func (h *History) visitRecent(now time.Time, visit func(outcome *Outcome)) {
	maxEdgeCount := 1
	for i := range h.outcomes {
		maxEdgeCount = max(maxEdgeCount, h.outcomes[i].EdgeCount)
	}
	current := traffic.EpochAt(now)
	for epoch := current - historyLength; epoch < current; epoch++ {
		outcome := &h.outcomes[uint64(epoch)%historyLength]
		if outcome.Epoch == epoch && isRepresentative(outcome.EdgeCount, maxEdgeCount) && outcome.Expected+outcome.Actual > 0 {
			visit(outcome)
		}
	}
}

// Widen extends level by Margin and by the scope's recent errors. Low and High take the second
// largest error in their direction: one error is a step to a new level, which says nothing about
// the next epoch, while a second one is noise, a trend or a repeated burst.
func (h *History) Widen(level Range, now time.Time) Range {
	lowest := 1.0
	secondLowest := 1.0
	highest := 1.0
	secondHighest := 1.0
	minLoad, maxLoad := level.Low, level.High
	newestLoad, minOlderLoad := math.Inf(1), math.Inf(1)
	h.visitRecent(now, func(outcome *Outcome) {
		ratio := (outcome.Actual + 1) / (outcome.Expected + 1)
		lowest, secondLowest = min(lowest, ratio), min(secondLowest, max(lowest, ratio))
		highest, secondHighest = max(highest, ratio), max(secondHighest, min(highest, ratio))
		minLoad, maxLoad = min(minLoad, outcome.Actual), max(maxLoad, outcome.Actual)
		newestLoad, minOlderLoad = outcome.Actual, min(minOlderLoad, newestLoad)
	})
	widened := level
	if minLoad < minOlderLoad*(1-Margin) {
		minLoad /= ExtrapolationLimit // Only a load that is still falling is extrapolated.
	}
	widened.Low = max(level.Low*secondLowest, minLoad) * (1 - Margin)
	widened.High = min((level.High+1)*secondHighest-1, maxLoad*ExtrapolationLimit) * (1 + Margin)
	widened.Lowest = min(level.Lowest, widened.Low)
	return widened
}

// Edge follows one edge's load from its summaries and hints. The zero value has no data.
type Edge struct {
	History History
	// Peak is the highest load that the edge has reported, in a summary or in a hint that it did not correct.
	Peak Peak

	// minimum covers the edge's epochs outside outages.
	minimum Minimum

	window loadWindow
	level  float64
	// measuredAt is the end of the newest period for which the edge reported its load.
	measuredAt time.Time
	hintedAt   time.Time
	// nextEpoch is the lowest epoch whose summary has not been observed.
	nextEpoch traffic.Epoch
	// startLevels holds the level as it was when each of the last two epochs began, by the epoch's parity.
	startLevels [2]startLevel
}

type startLevel struct {
	epoch traffic.Epoch
	level float64
	isSet bool
}

// HasData reports whether any summary or hint was observed.
func (e *Edge) HasData() bool { return !e.measuredAt.IsZero() }

// IsStarting reports whether the edge has only hinted that it has no load yet.
func (e *Edge) IsStarting() bool { return e.HasData() && e.nextEpoch == 0 && e.level == 0 }

// Age returns the time since the edge's newest reported period, or 0 without data.
func (e *Edge) Age(now time.Time) time.Duration {
	if !e.HasData() {
		return 0
	}
	return max(now.Sub(e.measuredAt), 0)
}

// ObserveHint sets the level to a load that the edge measured just before now.
func (e *Edge) ObserveHint(now time.Time, load float64) {
	confirmedLoad := e.level
	if now.Sub(e.hintedAt) < hintCorrectionDelay {
		confirmedLoad = min(load, e.level)
	}
	e.Peak.Observe(traffic.EpochAt(now), confirmedLoad)
	e.hintedAt = now
	e.setLevel(now, load)
}

// ObserveEpoch records the packets of a whole epoch and returns its outcome, which it
// has added to History. It returns false, and ignores the epoch, if it is not new.
func (e *Edge) ObserveEpoch(epoch traffic.Epoch, packets float64) (Outcome, bool) {
	if epoch < e.nextEpoch {
		return Outcome{}, false
	}
	e.nextEpoch = epoch + 1
	outcome := Outcome{Epoch: epoch, Expected: packets, Actual: packets, EdgeCount: 1}
	if start := e.startLevels[epoch&1]; start.isSet && start.epoch == epoch {
		outcome.Expected = start.level
	}
	e.History.Add(outcome)
	// A hint since the epoch's start means that the epoch's total mixes two levels.
	if e.hintedAt.After(epoch.Start()) {
		packets = e.level
	}
	e.setLevel(epoch.End(), packets)
	return outcome, true
}

func (e *Edge) setLevel(measuredAt time.Time, level float64) {
	epoch := traffic.EpochAt(measuredAt)
	if start := &e.startLevels[epoch&1]; start.epoch != epoch {
		*start = startLevel{epoch: epoch, level: e.level, isSet: e.HasData()}
	}
	e.level = level
	if measuredAt.After(e.measuredAt) {
		e.measuredAt = measuredAt
	}
}

// Level returns the newest load, widened by its age alone.
func (e *Edge) Level(now time.Time) Range {
	level := NewExactRange(e.level)
	if e.window.hasData {
		level.Usual = e.window.median
	}
	overdue := e.Age(now) - staleAge
	if e.nextEpoch == 0 {
		overdue -= traffic.EpochDuration // The epoch in which an edge starts has no summary.
	}
	if overdue > 0 {
		growth := math.Exp2(overdue.Seconds() / staleHalfLife.Seconds())
		level.Low /= growth
		level.High *= min(growth, maxStaleGrowth)
	}
	level.Lowest = min(level.Low, e.minimum.Load())
	return level
}
