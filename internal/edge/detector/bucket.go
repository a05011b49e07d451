package detector

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A bucket is risen while its rate exceeds riseFactor times its baseline, plus minRiseShare of the threshold.
const (
	riseFactor, minRiseShare = 1.25, 1.0 / 32
	// The excess over that rate must reach minExcessHitCount hits, plus excessDeviationCount standard
	// deviations of the baseline's count in a window.
	minExcessHitCount, excessDeviationCount = 5, 4
)

// bucket is a CUSUM test of whether the keys with one hash have risen above their rate in the previous epoch.
type bucket struct {
	epoch      traffic.Epoch
	epochCount float64
	// baseline is a count per second.
	baseline, excess float64
	// The times are in Unix nanoseconds.
	updatedAt, risenSince, risenUntil int64
}

// add includes a hit of the given weight.
func (b *bucket) add(query *standing.Query, h *hit, weight float64) {
	if h.epoch != b.epoch && h.epoch != b.epoch-1 {
		b.startEpoch(query, h, weight)
	}
	if h.epoch == b.epoch {
		b.epochCount += weight
	}
	// An input can deliver seconds of samples in any order. The old ones would pass for a burst.
	elapsed := time.Duration(h.arrivalTime - b.updatedAt)
	if elapsed < -query.Window/4 {
		return
	}
	allowedRate := riseFactor*b.baseline + minRiseShare*query.Threshold
	if b.baseline < query.Threshold {
		allowedRate = min(allowedRate, query.Threshold)
	}
	b.updatedAt = max(b.updatedAt, h.arrivalTime)
	b.excess = max(0, b.excess-allowedRate*max(elapsed, 0).Seconds()) + weight
	limit := computeExcessLimit(query, b.baseline, weight)
	if b.excess < limit {
		return
	}
	b.excess = min(b.excess, 2*limit) // A long flood must not prolong the rise.
	if h.arrivalTime >= b.risenUntil {
		b.risenSince = h.arrivalTime
	}
	b.risenUntil = b.updatedAt + int64(query.Window/2)
}

// isReported reports whether the keys of the bucket count as risen at h. With a Hold, they do until the end
// of the epoch after its rise, since the leader needs the traffic between pulses to find a break.
func (b *bucket) isReported(query *standing.Query, h *hit) bool {
	return h.arrivalTime < b.risenUntil || query.Hold > 0 && b.risenUntil > (h.epoch-1).Start().UnixNano()
}

// computeExcessLimit returns the excess from which a bucket with baseline is risen, for hits of weight.
func computeExcessLimit(query *standing.Query, baseline, weight float64) float64 {
	return minExcessHitCount*weight + excessDeviationCount*math.Sqrt(baseline*query.Window.Seconds()*weight)
}

// startEpoch replaces the baseline.
func (b *bucket) startEpoch(query *standing.Query, h *hit, weight float64) {
	if h.epoch != b.epoch+1 {
		*b = bucket{}
	}
	rate := b.epochCount / traffic.EpochDuration.Seconds()
	// An epoch's mean fires no rule with a Hold, so the baseline may follow only a rise that has lasted that long.
	if query.Hold > 0 && b.risenUntil > b.epoch.Start().UnixNano() {
		switch limit := query.Threshold / riseFactor; {
		case h.arrivalTime >= b.risenUntil || time.Duration(h.arrivalTime-b.risenSince) < query.Hold+2*query.Window:
			rate = min(rate, b.baseline)
		case b.baseline < limit && rate >= query.Threshold:
			// That rise may have been under the threshold for most of its time. From this baseline, it is not.
			rate, b.risenSince = limit, h.arrivalTime
			b.excess = 2 * computeExcessLimit(query, rate, weight) // The rise must not lapse while the excess grows to its new limit.
		}
	}
	b.epoch, b.epochCount, b.baseline = h.epoch, 0, rate
}

// isBelow reports whether the bucket has been calm, and under rate, in the epoch before that of h.
func (b *bucket) isBelow(rate float64, h *hit) bool {
	return b.epoch < h.epoch-1 || b.epoch > h.epoch+1 || h.arrivalTime >= b.risenUntil && max(b.baseline, b.epochCount/traffic.EpochDuration.Seconds()) < rate
}
