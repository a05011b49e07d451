package standing

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// windowTailProbability is far below an answer's, since every risen key is tested in every slot.
	windowTailProbability = 1e-6
	// slotRetention is how long a slot is kept after its first count has arrived.
	slotRetention = MaxHold + 2*traffic.EpochDuration
	// maxSlotCount and maxShareCount limit the memory of one query's windows to about 12 MB.
	maxSlotCount, maxShareCount = 1 << 16, 1 << 18
	slotsPerEpoch               = Slot(traffic.EpochDuration / SlotDuration)
)

// Exceedance is a window in which a key's count on some edges has a lower bound over its query's limit.
// The other edges of the scope can only add to it.
type Exceedance struct {
	Tuple traffic.Tuple
	// Since is the start of the first of the consecutive windows that exceeded the limit.
	Since, Start, End time.Time
	Count             float64
	interval.Interval
	// Edges descend by their rates.
	Edges []EdgeRate
}

// EdgeRate is one edge's count per second, from the first slot of a window that has a count.
type EdgeRate struct {
	Edge traffic.EdgeID
	Rate float64
}

// Epoch returns the epoch in which the window ends.
func (e *Exceedance) Epoch() traffic.Epoch { return traffic.EpochAt(e.End.Add(-1)) }

// Windows sums the counts of one query's risen keys. It is not safe for concurrent use.
type Windows struct {
	query   Query
	series  map[traffic.Tuple]*keySeries
	changed map[traffic.Tuple]*keySeries
	// slotCount and shareCount are the sizes of all of series.
	slotCount, shareCount int
}

type keySeries struct {
	slots  map[Slot]*slotSum
	newest Slot
	// changedSlots have gained counts since the last test.
	changedSlots []Slot
	// reportedEpoch is that of the last Exceedance.
	reportedEpoch traffic.Epoch
	// raisedLimit replaces the query's limit in raisedEpoch.
	raisedLimit float64
	raisedEpoch traffic.Epoch
}

type slotSum struct {
	interval.Estimate
	shares    []edgeShare
	createdAt time.Time
	// isExceeded is set if the window that ends with this slot is over the limit.
	isExceeded, isChanged bool
}

type edgeShare struct {
	edge  traffic.EdgeID
	count float32
}

// NewWindows returns empty sums for query, which must have a Window.
func NewWindows(query Query) *Windows {
	return &Windows{query: query, series: map[traffic.Tuple]*keySeries{}, changed: map[traffic.Tuple]*keySeries{}}
}

// Add includes a count from edge. It ignores an invalid one, and one from the future.
// When the memory is full, it drops the slots that are furthest from the count's.
func (w *Windows) Add(edge traffic.EdgeID, count *querypb.StandingCount, now time.Time) {
	slot := Slot(count.GetSlot())
	tuple, isValid := decodeKey(w.query.Dimension, count.GetKey())
	if !isValid || slot <= 0 || slot > SlotAt(now.Add(2*traffic.ClockTolerance).UnixNano()) {
		return
	}
	if w.slotCount >= maxSlotCount || w.shareCount >= maxShareCount {
		for length := 2 * slotsPerEpoch; w.slotCount > maxSlotCount/2 || w.shareCount > maxShareCount/2; length /= 2 {
			w.dropSlots(func(other Slot, _ *slotSum) bool { return max(other-slot, slot-other) >= length })
		}
	}
	series := w.series[tuple]
	if series == nil {
		series = &keySeries{slots: map[Slot]*slotSum{}}
		w.series[tuple] = series
	}
	sum := w.findSlot(series, slot, now)
	sum.Estimate = sum.Add(decodeEstimate(count.GetCount(), count.GetDispersion()))
	sum.shares = append(sum.shares, edgeShare{edge, float32(count.GetCount())})
	w.shareCount++
	if !sum.isChanged {
		sum.isChanged = true
		series.changedSlots = append(series.changedSlots, slot)
	}
	series.newest = max(series.newest, slot)
	w.changed[tuple] = series
}

// findSlot adds slot to series if it is absent.
func (w *Windows) findSlot(series *keySeries, slot Slot, now time.Time) *slotSum {
	if series.slots[slot] == nil {
		series.slots[slot] = &slotSum{createdAt: now}
		w.slotCount++
	}
	return series.slots[slot]
}

// DropExpired frees the slots that no window needs any more.
func (w *Windows) DropExpired(now time.Time) {
	w.dropSlots(func(_ Slot, sum *slotSum) bool { return now.Sub(sum.createdAt) > slotRetention })
}

func (w *Windows) dropSlots(shouldDrop func(Slot, *slotSum) bool) {
	for tuple, series := range w.series {
		for slot, sum := range series.slots {
			if shouldDrop(slot, sum) {
				w.slotCount--
				w.shareCount -= len(sum.shares)
				delete(series.slots, slot)
			}
		}
		if len(series.slots) == 0 {
			delete(w.series, tuple)
			delete(w.changed, tuple)
		}
	}
}

// TakeExceedances tests the windows that have changed. Over all calls, it returns at most one for each key, epoch and limit.
func (w *Windows) TakeExceedances(now time.Time) (exceedances []Exceedance) {
	holdLength := Slot(w.query.Hold / SlotDuration)
	for tuple, series := range w.changed {
		for _, last := range w.markExceeded(series, now) {
			first := last
			for series.isExceeded(first - 1) {
				first--
			}
			// A late count can close the gap between two runs of windows.
			for last-first < holdLength && series.isExceeded(last+1) {
				last++
			}
			if epoch := traffic.Epoch(last / slotsPerEpoch); last-first >= holdLength && epoch > series.reportedEpoch {
				series.reportedEpoch = epoch
				exceedance := w.describeWindow(series, last)
				exceedance.Tuple = tuple
				exceedance.Since = w.findFirstSlot(first).Start()
				exceedances = append(exceedances, exceedance)
			}
		}
	}
	clear(w.changed)
	return exceedances
}

// RaiseLimit tests the key of exceedance again in its epoch, against factor times the query's limit. The query
// must have IsAligned. It reports false, and does nothing, if that limit is not higher than the key's last.
func (w *Windows) RaiseLimit(exceedance Exceedance, factor float64) bool {
	series, last, limit := w.series[exceedance.Tuple], SlotAt(exceedance.End.UnixNano())-1, factor*w.query.ComputeLimit()
	if series == nil || series.reportedEpoch != exceedance.Epoch() || limit <= w.findLimit(series, last) {
		return false
	}
	series.raisedLimit, series.raisedEpoch, series.reportedEpoch = limit, series.reportedEpoch, series.reportedEpoch-1
	for slot := w.findFirstSlot(last); slot < w.findFirstSlot(last)+slotsPerEpoch; slot++ {
		if sum := series.slots[slot]; sum != nil {
			sum.isExceeded = false
		}
	}
	series.changedSlots, w.changed[exceedance.Tuple] = append(series.changedSlots, last), series
	return true
}

func (w *Windows) findLimit(series *keySeries, last Slot) float64 {
	if series.raisedLimit > 0 && traffic.Epoch(last/slotsPerEpoch) == series.raisedEpoch {
		return series.raisedLimit
	}
	return w.query.ComputeLimit()
}

func (s *keySeries) isExceeded(last Slot) bool {
	return s.slots[last] != nil && s.slots[last].isExceeded
}

// markExceeded tests each window that contains a changed slot, and returns the ascending last slots of those that now exceed the limit.
func (w *Windows) markExceeded(series *keySeries, now time.Time) (exceeded []Slot) {
	slices.Sort(series.changedSlots)
	var last Slot
	for _, changed := range series.changedSlots {
		w.findSlot(series, changed, now).isChanged = false
		for last = max(last, changed); last <= series.newest && w.findFirstSlot(last) <= changed; last++ {
			if series.isExceeded(last) {
				continue
			}
			if _, bounds := w.sumWindow(series, last); bounds.Lower > w.findLimit(series, last) {
				w.findSlot(series, last, now).isExceeded = true
				exceeded = append(exceeded, last)
			}
		}
	}
	series.changedSlots = series.changedSlots[:0]
	return exceeded
}

// findFirstSlot returns the first slot of the window that ends with last.
func (w *Windows) findFirstSlot(last Slot) Slot {
	if w.query.IsAligned {
		return last - last%slotsPerEpoch
	}
	return last + 1 - Slot(w.query.Window/SlotDuration)
}

func (s *keySeries) sumSlots(first, last Slot) (total interval.Estimate) {
	for slot := first; slot <= last; slot++ {
		if sum := s.slots[slot]; sum != nil {
			total = total.Add(sum.Estimate)
		}
	}
	return total
}

func (w *Windows) sumWindow(series *keySeries, last Slot) (count float64, bounds interval.Interval) {
	total := series.sumSlots(w.findFirstSlot(last), last)
	if total.Value == 0 {
		return 0, bounds
	}
	return total.Value, interval.Scope{Weight: total.Variance / total.Value, IsTotalInexact: true}.BoundAt(total, windowTailProbability)
}

func (w *Windows) describeWindow(series *keySeries, last Slot) Exceedance {
	first := w.findFirstSlot(last)
	exceedance := Exceedance{Start: first.Start(), End: (last + 1).Start()}
	exceedance.Count, exceedance.Interval = w.sumWindow(series, last)
	for first < last && series.slots[first] == nil {
		first++
	}
	counts := map[traffic.EdgeID]float32{}
	for slot := first; slot <= last; slot++ {
		if sum := series.slots[slot]; sum != nil {
			for _, share := range sum.shares {
				counts[share.edge] += share.count
			}
		}
	}
	for edge, count := range counts {
		exceedance.Edges = append(exceedance.Edges, EdgeRate{edge, float64(count) / exceedance.End.Sub(first.Start()).Seconds()})
	}
	slices.SortFunc(exceedance.Edges, func(a, b EdgeRate) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Edge, b.Edge)) })
	return exceedance
}

// IsInterrupted reports whether a key was over the limit for only a part of epoch. epochCount is its count there on all
// edges. That is so if what the reports lack of that count could fill under half of what their windows lack of the limit.
func (w *Windows) IsInterrupted(tuple traffic.Tuple, epoch traffic.Epoch, epochCount float64) bool {
	series := w.series[tuple]
	if series == nil {
		return false
	}
	first, length := Slot(epoch)*slotsPerEpoch, Slot(w.query.Window/SlotDuration)
	hasExcess := false
	for slot := first; slot < first+slotsPerEpoch; slot++ {
		hasExcess = hasExcess || series.isExceeded(slot)
	}
	total := series.sumSlots(first, first+slotsPerEpoch-1)
	if !hasExcess || total.Value == 0 {
		return false
	}
	scope, deficit := interval.Scope{Weight: total.Variance / total.Value, IsTotalInexact: true}, 0.0
	for start := first; start+length <= first+slotsPerEpoch; start++ {
		if shortfall := w.query.ComputeLimit() - scope.BoundAt(series.sumSlots(start, start+length-1), windowTailProbability).Upper; shortfall > 0 {
			deficit += shortfall
			start += length - 1
		}
	}
	return max(epochCount-total.Value, 0) < deficit/2
}
