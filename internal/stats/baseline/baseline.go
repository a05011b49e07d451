// Package baseline derives the usual rate of keys from history: from the last hour, and from the same time
// on each of the last seven days. journal/alert-baselines.md compares the alternatives.
package baseline

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// SlotDuration is how long the epochs have the same windows. The last hour is recentWindowCount of them.
	SlotDuration      = 10 * time.Minute
	recentWindowCount = 6
	dayCount          = 7
	// An earlier day has the highest rate of the slot and its two neighbors. A daily event does not begin at the same
	// second, and one longer window would dilute a short one.
	daySlotCount = 3
	// recordingDelay gives history the time to record a window.
	recordingDelay = time.Minute
	// A window counts only if it has minCoveredShare of the scope's traffic.
	minCoveredShare = 0.5
	// maxMinuteCount limits the windows of a scope without a whole slot.
	maxMinuteCount = 20
	// toleratedMissingShare is about the restart of one edge among ten.
	toleratedMissingShare = 0.001
)

// Querier answers count requests for ranges.
type Querier interface {
	Query(ctx context.Context, request query.Request) (*query.Answer, error)
}

// Baseline has the usual rates of one key, per second.
type Baseline struct {
	// Rate is the larger of DailyRate and the median of the last hour. It is at least the rate
	// before an outage that fills that hour and has lowered DailyRate.
	Rate float64
	// DailyRate is the median of the earlier days, but at most the rate a week ago, so that a weekend is not held to the weekdays.
	DailyRate float64
	// Low and High are the range of the windows of the last hour and of the days, without the lowest and the highest if there are over four.
	Low, High float64
	// IsKnown is set if history has any window of the scope. The rates are 0 otherwise, and for a key without traffic.
	IsKnown bool
}

// Reading is the result of Read.
type Reading struct {
	// Baselines follows the keys of the request.
	Baselines []Baseline
	// LacksShard is set if the rates omit the edges of a shard that is unreachable.
	LacksShard bool
	// IsComplete is set if the baselines hold for every epoch with the same result of FindSlot.
	IsComplete bool
}

// FindSlot returns the end of the newest window for epoch.
func FindSlot(epoch traffic.Epoch) time.Time {
	return epoch.Start().Add(-recordingDelay).Truncate(SlotDuration)
}

// window is the mean rates of the keys in one range. rates is nil if history lacks the range.
type window struct {
	rates      []float64
	lacksShard bool
	// missingShare is the part of the edges or of the traffic that the rates omit, except with lacksShard.
	missingShare float64
	// widening is the length that history has counted over the requested one. It is 6 for a slot where only hours remain.
	widening float64
	// isRetained is set if history has the range, also with too few edges for rates.
	isRetained bool
	// isEmpty is set if the scope had no edge in the range.
	isEmpty bool
}

func (w window) hasRates() bool { return w.rates != nil }

// Read returns the baselines of request.Keys in epoch, in request.Measure. It reads nothing of the time lag before
// epoch, in which the keys may already have risen. The fields of request must be pushed, and its keys valid.
func Read(ctx context.Context, querier Querier, request query.Request, epoch traffic.Epoch, lag time.Duration) (Reading, error) {
	request.Epoch, request.IsPushedOnly, request.IncludesRows = nil, true, true
	slot, limit := FindSlot(epoch), epoch.Start().Add(-lag)
	windows := make([]window, recentWindowCount+dayCount*daySlotCount)
	recent, daySlots := windows[:recentWindowCount], windows[recentWindowCount:]
	var group parallel.Group
	startRead := func(result *window, start time.Time, length time.Duration) {
		group.Go(func() (err error) {
			*result, err = readWindow(ctx, querier, request, start, start.Add(length), limit)
			return err
		})
	}
	recentEnd := slot.Add(-lag).Truncate(SlotDuration)
	for index := range recent {
		startRead(&recent[index], recentEnd.Add(-time.Duration(index+1)*SlotDuration), SlotDuration)
	}
	for index := range daySlots {
		startRead(&daySlots[index], slot.Add(time.Duration(index%daySlotCount-1)*SlotDuration-time.Duration(index/daySlotCount+1)*24*time.Hour), SlotDuration)
	}
	if err := group.Wait(); err != nil {
		return Reading{}, err
	}
	beforeOutage, err := readBeforeOutage(recent, daySlots, recentEnd, func(start time.Time, keyCount int) (window, error) {
		limited := request
		limited.Keys = request.Keys[:min(keyCount, len(request.Keys))]
		return readWindow(ctx, querier, limited, start, start.Add(SlotDuration), limit)
	})
	if err != nil {
		return Reading{}, err
	}
	dropOutages(recent)
	dropFirstWindows(recent)
	reading := Reading{IsComplete: slices.ContainsFunc(windows, window.hasRates) || len(beforeOutage) > 0}
	// In its first slot, a scope has only the minutes since then.
	if end := limit.Add(-traffic.EpochDuration).Truncate(time.Minute); !reading.IsComplete {
		// They are read singly, so that those of an outage can be dropped.
		recent = make([]window, min(max(int(end.Sub(recentEnd)/time.Minute), recentWindowCount), maxMinuteCount))
		for index := range recent {
			startRead(&recent[index], end.Add(-time.Duration(index+1)*time.Minute), time.Minute)
		}
		if err := group.Wait(); err != nil {
			return Reading{}, err
		}
		dropFirstWindows(recent)
		dropOutages(recent)
		windows = slices.Concat(recent, daySlots)
	}
	reading.LacksShard = slices.ContainsFunc(slices.Concat(windows, beforeOutage), func(w window) bool { return w.lacksShard })
	reading.IsComplete = reading.IsComplete && !reading.LacksShard
	restorePeaks(daySlots)
	var days []window
	for slots := range slices.Chunk(daySlots, daySlotCount) {
		days = append(days, selectPeaks(slots))
	}
	reading.Baselines = make([]Baseline, len(request.Keys))
	for index := range reading.Baselines {
		usual := combineWindows(recent, days, index)
		if len(beforeOutage) > 0 {
			rate := computeMedian(appendRates(nil, beforeOutage, index))
			usual.Rate, usual.High, usual.IsKnown = max(usual.Rate, rate), max(usual.High, rate), true
		}
		reading.Baselines[index] = usual
	}
	return reading, nil
}

// readWindow counts the range from start to end, which history may widen, but not beyond limit.
func readWindow(ctx context.Context, querier Querier, request query.Request, start, end, limit time.Time) (window, error) {
	request.Start, request.End = start, end
	answer, err := querier.Query(ctx, request)
	switch {
	case errors.Is(err, query.ErrEmptyScope):
		return window{isEmpty: true}, nil
	case errors.Is(err, query.ErrNotFound), errors.Is(err, query.ErrBadRequest): // The scope or the pushed field may be newer than the range.
		return window{}, nil
	case err != nil:
		return window{}, err
	}
	isUnreachable := func(gap query.Gap) bool {
		return gap.Reason == traffic.ReasonShardUnreachable || gap.Reason == traffic.ReasonShardRefused
	}
	result, share := window{isRetained: true, lacksShard: slices.ContainsFunc(answer.Coverage.Missing, isUnreachable)}, answer.Coverage.EstimatedTrafficShare
	// The key's present rate lacks that shard too.
	if result.lacksShard || !answer.Partial {
		share = 1
	} else {
		result.missingShare = 1 - min(share, answer.Coverage.EdgeEpochShare)
	}
	if share < minCoveredShare || answer.End.After(limit) {
		return result, nil
	}
	result.widening = answer.End.Sub(answer.Start).Seconds() / end.Sub(start).Seconds()
	result.rates = make([]float64, len(answer.Results))
	for index, count := range answer.Results {
		result.rates[index] = count.Estimate / share / answer.End.Sub(answer.Start).Seconds()
	}
	return result, nil
}

// dropOutages drops the windows that lack clearly more than the best. A key can have all its traffic on the few edges
// of one region, and an outage of those can fill most of an hour. Its return must not look like a rise.
func dropOutages(windows []window) {
	lowest := findLowestMissingShare(windows)
	for index := range windows {
		if isOutage(windows[index].missingShare, lowest) {
			windows[index].rates = nil
		}
	}
}

// dropFirstWindows drops each of windows, which descend in time, that follows an empty one. The scope began within it, so its rates are too low.
func dropFirstWindows(windows []window) {
	for index := 1; index < len(windows); index++ {
		if windows[index].isEmpty {
			windows[index-1].rates = nil
		}
	}
}

func isOutage(missingShare, usualShare float64) bool {
	return missingShare > 2*usualShare+toleratedMissingShare
}

// findLowestMissingShare returns 0 if no window is retained.
func findLowestMissingShare(windows []window) float64 {
	var shares []float64
	for _, w := range windows {
		if w.isRetained {
			shares = append(shares, w.missingShare)
		}
	}
	if len(shares) == 0 {
		return 0
	}
	return slices.Min(shares)
}

// restorePeaks raises the rates of the slots that history has widened, which dilutes a short daily job. It puts a window's
// excess over the quietest slot of the other days into one slot, up to the peak that all those days have. For example, if
// they have slots of 100 and 3,100, an hour of 600 counts as 3,100, and one of 100 as 100.
func restorePeaks(daySlots []window) {
	exactDays := slices.DeleteFunc(slices.Collect(slices.Chunk(daySlots, daySlotCount)), func(slots []window) bool {
		return slices.ContainsFunc(slots, func(w window) bool { return !w.hasRates() || w.widening > 1 })
	})
	for _, w := range daySlots {
		if w.widening <= 1 || len(exactDays) == 0 {
			continue
		}
		for index, rate := range w.rates {
			floor, peak := math.Inf(1), math.Inf(1)
			for _, slots := range exactDays {
				var buffer [daySlotCount]float64
				rates := appendRates(buffer[:0], slots, index)
				floor, peak = min(floor, slices.Min(rates)), min(peak, slices.Max(rates))
			}
			w.rates[index] = max(rate, min(floor+w.widening*(rate-floor), peak))
		}
	}
}

// selectPeaks returns the highest rate of each key in windows, which it may modify.
func selectPeaks(windows []window) (peaks window) {
	for _, w := range windows {
		if peaks.rates == nil {
			peaks.rates = w.rates
		}
		for index, rate := range w.rates {
			peaks.rates[index] = max(peaks.rates[index], rate)
		}
	}
	return peaks
}

// combineWindows returns the baseline of the key at index. Medians ignore an earlier attack or outage that fills under half of the windows.
func combineWindows(recent, days []window, index int) Baseline {
	var buffer [recentWindowCount + dayCount]float64
	all := appendRates(buffer[:0], recent, index)
	recentCount := len(all)
	if all = appendRates(all, days, index); len(all) == 0 {
		return Baseline{}
	}
	result := Baseline{DailyRate: computeMedian(all[recentCount:]), IsKnown: true}
	if weekAgo := days[dayCount-1].rates; weekAgo != nil {
		result.DailyRate = min(result.DailyRate, weekAgo[index])
	}
	result.Rate = max(result.DailyRate, computeMedian(all[:recentCount]))
	slices.Sort(all)
	if len(all) > 4 {
		all = all[1 : len(all)-1]
	}
	result.Low, result.High = all[0], all[len(all)-1]
	return result
}

func appendRates(rates []float64, windows []window, index int) []float64 {
	for _, w := range windows {
		if w.rates != nil {
			rates = append(rates, w.rates[index])
		}
	}
	return rates
}

// computeMedian sorts rates, and returns the lower median, or 0 without any.
func computeMedian(rates []float64) float64 {
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}
