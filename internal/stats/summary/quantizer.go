package summary

import (
	"math"
	"math/bits"
)

// stepsPerBase sets the resolution of counts. journal/summary-encoding.md compares other values.
const stepsPerBase = 3

// maxSizeBits limits the resolution of a mean packet length.
const maxSizeBits = 24

// quantizer maps the counters of one table to small integers, called levels, and back.
// Its unit is that of a sketch's counter.
//
// A count c below base, which is about half the quantum, is dropped, or with probability
// c/v promoted to v = quantum + 1 - c; its level records c roughly. Most entries have
// the count 1, so at equal worst-case variance this keeps fewer of them than promoting
// all to one threshold does (journal/allocation-tapered-rounding.md). A larger count is
// rounded at random to base + j*step, and has the level promotedLevelCount + j.
type quantizer struct {
	quantum            float64
	base, step         uint64
	promotedLevelCount uint64
}

// newQuantizer returns the quantizer for a quantum, which must be at least 1.
func newQuantizer(quantum float64) quantizer {
	base := uint64(math.Ceil((quantum + 1) / 2))
	step := max(base/stepsPerBase, 1)
	return quantizer{quantum, base, step, (base - 1 + step - 1) / step}
}

// computePromotedCount returns the count as which count is sent, or 0 if it is never dropped.
func (q *quantizer) computePromotedCount(count uint64) float64 {
	below := count - 1
	if q.step > 1 {
		below -= below % q.step
	}
	// The mask avoids a branch, which would be unpredictable.
	isPromoted := (count - q.base) >> 63
	return (q.quantum - float64(int64(below))) * float64(int64(isPromoted))
}

// drawLevel returns the level of a count that was not dropped, given a uniform variate in [0, 1).
func (q *quantizer) drawLevel(count uint64, uniform float64) uint64 {
	if q.step == 1 {
		return count - 1
	}
	if count < q.base {
		return (count - 1) / q.step
	}
	return q.promotedLevelCount + (count-q.base+uint64(uniform*float64(q.step)))/q.step
}

// decodeLevel returns the estimate of a count, and an estimate of the variance that
// rounding added, whose expectation is at least the true variance.
func (q *quantizer) decodeLevel(level uint64) (count, variance float64) {
	step := float64(int64(q.step))
	index := float64(int64(level))
	if level < q.promotedLevelCount {
		count = q.quantum - index*step
		return count, count * (count - 1 - index*step)
	}
	// The true variance is at most step^2/4. The error has only two values, so intervals need the margin.
	return float64(int64(q.base)) + (index-float64(int64(q.promotedLevelCount)))*step, (step*step - 1) / 3
}

// countSizeBits returns the width of the mean packet length of an entry. It grows with
// the count, so that rounding the length adds less variance than sampling did. isFine is Header.HasFineLengths.
func (q *quantizer) countSizeBits(level uint64, isFine bool) uint {
	width := uint(1)
	if level >= q.promotedLevelCount {
		length := uint(bits.Len64(level + 1))
		width = max(1+length/2, length-1)
	}
	if isFine {
		width += 2
	}
	return min(width, maxSizeBits)
}

// sizeSpacings has 1/L^2 for each width, where the size codes j = 0..L of that width stand
// for the fractions (j/L)^2 of the range of packet lengths.
var sizeSpacings = func() (spacings [32]float64) {
	for width := 1; width <= maxSizeBits; width++ {
		lastCode := float64(lowMasks[width])
		spacings[width] = 1 / (lastCode * lastCode)
	}
	return spacings
}()

// drawSizeCode rounds a fraction, from 0 to 1, of the range of packet lengths to a width-bit size
// code without bias, given a uniform variate in [0, 1).
func drawSizeCode(fraction float64, width uint, uniform float64) uint64 {
	lastCode := float64(uint32(1)<<width - 1)
	square := fraction * lastCode * lastCode
	code := int64(math.Sqrt(square))
	if float64(code*code)+uniform*float64(2*code+1) < square {
		code++
	}
	return min(uint64(code), 1<<width-1)
}

// countExactByteBits returns the width of the bytes above count*MinSampledBytes in an exact table.
func countExactByteBits(count float64, sizeRange float64) uint {
	return uint(bits.Len64(uint64(min(count*sizeRange, 1<<(maxFieldBits-1)))))
}
