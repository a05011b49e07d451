package forecast

import (
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ObserveInterval is the period at which a Tracker expects observations.
const ObserveInterval = 500 * time.Millisecond

const (
	// windowLength is the number of intervals in a window as long as an epoch.
	windowLength = int(traffic.EpochDuration / ObserveInterval)
	// windowCount is the number of windows that show how bursty the load is. A step or a pulse affects at most two.
	windowCount = 5

	// changeShare and changeDeviations are the least change of load that counts as real:
	// a share of the load, plus a number of Poisson standard deviations.
	changeShare      = 0.12
	changeDeviations = 4
	// driftDeviations multiplies the median change of the level in an epoch, which is about one standard deviation of the level.
	driftDeviations = 3
	// maxNoiseFactor times the usual peak limits what bursts and drift explain. A larger rise is traffic of another kind.
	maxNoiseFactor = 4
)

// Tracker estimates, on the edge itself, the load that a whole epoch would have from now on.
// Its input is the edge's cumulative packet count. The zero value has no data.
type Tracker struct {
	// loads holds the load in each recent interval, the oldest first, and levels the Estimate.Level after it.
	loads, levels []float64
	observedAt    time.Time
	packetCount   uint64
	// burstLength is the number of intervals by which the packet count usually runs ahead of or behind an even rate.
	burstLength float64
	// usualPeak is the usual load of an epoch's busiest interval.
	usualPeak float64
	// driftFactor is the ratio by which the level may change in an epoch without a change of the traffic's kind.
	driftFactor float64
	estimate    Estimate
}

// Observe records the cumulative packetCount at now. If either has run backward, it starts a new
// interval. The packets of a time that spans several intervals are spread evenly over them.
func (t *Tracker) Observe(now time.Time, packetCount uint64) {
	t.addIntervals(now, packetCount)
	t.driftFactor = 1 + driftDeviations*t.measureDrift()
}

// Replay is a cheaper Observe for a past time, whose packetCount cannot run backward. A call of Observe must follow.
func (t *Tracker) Replay(pastTime time.Time, packetCount uint64) {
	t.addIntervals(pastTime, max(packetCount, t.packetCount))
}

func (t *Tracker) addIntervals(now time.Time, packetCount uint64) {
	elapsed := now.Sub(t.observedAt)
	if !t.observedAt.IsZero() && elapsed >= 0 && packetCount >= t.packetCount {
		if elapsed < ObserveInterval/2 {
			return
		}
		load := float64(packetCount-t.packetCount) * traffic.EpochDuration.Seconds() / elapsed.Seconds()
		for range min(int(elapsed.Round(ObserveInterval)/ObserveInterval), windowLength) {
			t.loads = appendRecent(t.loads, load)
			t.measureBursts()
			t.estimate = t.fitRecentLoads()
			t.levels = appendRecent(t.levels, t.estimate.Level)
		}
	}
	t.observedAt = now
	t.packetCount = packetCount
}

func appendRecent(values []float64, value float64) []float64 {
	return append(slices.Delete(values, 0, max(len(values)+1-windowCount*windowLength, 0)), value)
}

func computeMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

// measureDrift returns the median deviation of the level's relative changes in an epoch from their
// median. So a trend is no drift, and the changes of one step never decide it.
func (t *Tracker) measureDrift() float64 {
	changes := make([]float64, 0, windowCount*windowLength)
	for index := windowLength; index < len(t.levels); index++ {
		earlier, later := t.levels[index-windowLength], t.levels[index]
		changes = append(changes, (later-earlier)/(min(later, earlier)+1))
	}
	if len(changes) <= windowLength {
		return 0
	}
	trend := findMedian(changes)
	for index, change := range changes {
		changes[index] = min(math.Abs(change-trend), math.Abs(change), 1)
	}
	slices.Sort(changes)
	return changes[min(len(changes)/2, len(changes)-windowLength-1)]
}

// measureBursts sets burstLength and usualPeak to their medians over the windows that have packets. Until
// the first window is full, it uses the intervals so far: the newest one alone may lie between two bursts.
func (t *Tracker) measureBursts() {
	lengths, peaks := make([]float64, 0, windowCount), make([]float64, 0, windowCount)
	length := min(len(t.loads), windowLength)
	for end := len(t.loads); end >= length; end -= length {
		window := t.loads[end-length : end]
		mean := computeMean(window)
		var lead, minLead, maxLead float64
		for _, load := range window {
			lead += load - mean
			minLead, maxLead = min(minLead, lead), max(maxLead, lead)
		}
		if mean > 0 {
			lengths = append(lengths, (maxLead-minLead)/mean)
			peaks = append(peaks, slices.Max(window))
		}
	}
	t.burstLength, t.usualPeak = 0, 0
	if len(lengths) > 0 {
		slices.Sort(lengths)
		t.burstLength, t.usualPeak = lengths[(len(lengths)-1)/2], findMedian(peaks)
	}
	if t.burstLength >= 1 {
		t.burstLength++ // The same gap covers one more interval in another phase.
	}
}

// Estimate is a load, and the range of loads that explain the newest packets as well, given their usual bursts and drift.
type Estimate struct{ Low, Level, High float64 }

// EstimateLoad returns false before the first whole interval.
func (t *Tracker) EstimateLoad() (Estimate, bool) {
	if len(t.loads) == 0 {
		return Estimate{}, false
	}
	return Estimate{t.removeNoise(t.estimate.Low, t.driftFactor), t.estimate.Level, t.estimate.High * t.driftFactor}, true
}

// removeNoise returns the lowest load that noise can have raised to load, by at most factor.
func (t *Tracker) removeNoise(load, factor float64) float64 {
	return max(load/factor, load-maxNoiseFactor*t.usualPeak)
}

// fitRecentLoads returns the mean of the longest recent period, of at most an epoch, in which the load has not changed.
func (t *Tracker) fitRecentLoads() Estimate {
	estimate := Estimate{High: math.Inf(1)}
	sum := 0.0
	for count := 1; count <= min(len(t.loads), windowLength); count++ {
		sum += t.loads[len(t.loads)-count]
		// At a load L, count intervals sum to between L*(count-burstLength) and L*(count+burstLength).
		next := Estimate{max(estimate.Low, t.removeNoise(sum/float64(count), 1+t.burstLength/float64(count))), sum / float64(count), estimate.High}
		if minCount := float64(count) - t.burstLength; minCount > 0 {
			next.High = min(next.High, sum/minCount)
		}
		if next.Low-next.High > computeTolerance(next.High)/2 {
			// The older half of the period can hold the end of a ramp.
			estimate.Level = computeMean(t.loads[len(t.loads)-count/2:])
			break
		}
		estimate = next
	}
	// Noise below the tolerance can put the ends in reverse order.
	estimate.Low, estimate.High = min(estimate.Low, estimate.High), max(estimate.Low, estimate.High)
	estimate.Level = estimate.FindNearest(estimate.Level)
	return estimate
}

// FindNearest returns the load of the range that is nearest to load.
func (e Estimate) FindNearest(load float64) float64 { return min(max(load, e.Low), e.High) }

// ComputeMaxLoad returns the traffic up to which an Estimate does not exceed expected by
// more than noise: in any period, the packets of load during that period and burst.
func (t *Tracker) ComputeMaxLoad(expected float64) (load float64, burst time.Duration) {
	return (expected + computeTolerance(expected)) * max(t.driftFactor, 1), time.Duration(t.burstLength * float64(ObserveInterval))
}

// HasWholeEpoch reports whether the intervals span an epoch, and so show the load's bursts.
func (t *Tracker) HasWholeEpoch() bool { return len(t.loads) >= windowLength }

// ComputeMeanLoad returns the mean load of about the last period. It requires a whole interval.
func (t *Tracker) ComputeMeanLoad(period time.Duration) float64 {
	intervalCount := max(int(period.Round(ObserveInterval)/ObserveInterval), 1)
	return computeMean(t.loads[max(len(t.loads)-intervalCount, 0):])
}

// IsEpochBelow reports whether the packets of a whole epoch are so far below planned that rates for that load miss their targets.
func IsEpochBelow(packets, planned float64) bool {
	return packets < contract.Confidence*planned-changeDeviations*math.Sqrt(planned)
}

// HasChanged reports whether level, as a Tracker returned it, differs from expected by more than noise.
func HasChanged(level, expected float64) bool {
	return math.Abs(level-expected) > computeTolerance(min(level, expected))
}

func computeTolerance(load float64) float64 {
	// One interval holds load/windowLength packets, each of which counts windowLength times.
	scale := float64(windowLength)
	return changeShare*load + changeDeviations*math.Sqrt(scale*max(load, scale))
}
