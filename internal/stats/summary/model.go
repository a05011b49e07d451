package summary

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
)

// model gives the Counts of one table's entries. docs/internals/intervals.md derives the variances.
type model struct {
	quantizer
	unlisted quantizer
	// weight is the packets per count, and sampleWeight the most packets per sample.
	weight, sampleWeight float64
	// Compaction added to a count c a variance of at most compactionVariance and c * compactionSlope.
	compactionVariance, compactionSlope float64
	shortFactor                         float64
	minSize, maxSize                    float64
	hasExactBytes, hasExemptKeys        bool
	hasFineLengths, hasSlopeCodes       bool
	// boundsLongestSample is false after compaction, and in the summaries of releases up to 94e35a2e, whose answers must not change.
	boundsLongestSample bool
}

func (t *Table) newModel() model {
	return model{
		quantizer:           t.quantizer,
		unlisted:            t.unlisted,
		weight:              t.Header.computeCountWeight(),
		sampleWeight:        t.Header.SampleWeight(),
		compactionVariance:  t.compactionVariance,
		compactionSlope:     float64(t.threshold - 1),
		shortFactor:         t.shortFactor,
		minSize:             float64(t.Header.MinSampledBytes),
		maxSize:             float64(t.Header.MaxSampledBytes),
		hasExactBytes:       t.hasExactBytes(),
		hasExemptKeys:       t.hasExemptKeys,
		hasFineLengths:      t.Header.HasFineLengths,
		boundsLongestSample: t.threshold == 1 && (t.Header.Budget.IsSet || t.Header.HasFineLengths),
		hasSlopeCodes:       t.hasSlopeCodes(),
	}
}

// splitLevel returns the quantizer that a level of the table belongs to, and the level within it.
func (m *model) splitLevel(level uint64) (*quantizer, uint64) {
	if level < m.unlisted.promotedLevelCount {
		return &m.unlisted, level
	}
	return &m.quantizer, level - m.unlisted.promotedLevelCount
}

// countSizeFieldBits returns the width of the size field of an entry.
func (m *model) countSizeFieldBits(level uint64) (width uint) {
	if m.hasSlopeCodes && m.needsSlopeCode(level) {
		width = slopeBits
	}
	switch {
	case m.hasExactBytes:
		return countExactByteBits(float64(level+1), m.maxSize-m.minSize)
	case m.maxSize == m.minSize:
		return width
	default:
		q, level := m.splitLevel(level)
		return width + q.countSizeBits(level, m.hasFineLengths)
	}
}

// computeCounts returns the counts of an entry, given its size field and that field's width.
func (m *model) computeCounts(level, code uint64, width uint) Counts {
	if m.shortFactor > 0 && level < m.promotedLevelCount {
		return m.computeShortCounts(level, code, width)
	}
	q, level := m.splitLevel(level)
	count, roundingVariance := q.decodeLevel(level)
	if m.hasExactBytes && m.sampleWeight == 1 {
		return Counts{interval.Estimate{Value: count}, interval.Estimate{Value: count*m.minSize + float64(code)}}
	} else if m.hasExactBytes {
		return m.computeUnroundedCounts(count, count*m.minSize+float64(code))
	}
	packets, slope := count*m.weight, m.sampleWeight-1
	if m.hasSlopeCodes && q.needsSlopeCode(level) {
		slope, code, width = m.splitSlopeCode(code, width)
	}
	sizeStep := (m.maxSize - m.minSize) * sizeSpacings[width]
	variance := packets*slope + roundingVariance*m.weight*m.weight
	compaction := m.computeCompactionVariance(count, level < q.promotedLevelCount)
	// An unlisted key has a level of m.quantizer only from the base of m.unlisted on, which rounding lowers by less than a step.
	isListed := q == &m.quantizer && m.unlisted.quantum > 1 && (level < q.promotedLevelCount || count+float64(q.step) <= float64(m.unlisted.base))
	if isListed && m.hasExemptKeys {
		compaction = 0
	}
	excessSize := float64(int64(code*code)) * sizeStep
	bytes := interval.Estimate{Value: packets * (m.minSize + excessSize)}
	if width == 1 {
		// The length is minSize or maxSize, so the second moment of the estimate bounds both kinds of variance.
		bytes.Variance = m.computeByteVariance(max(variance, packets*packets), compaction, excessSize, math.Inf(1))
	} else {
		// Before rounding, the count was below the next step, and the mean length below the next code.
		maxExcessBytes := (count + float64(q.step-1)) * float64(int64((code+1)*(code+1))) * sizeStep
		bytes.Variance = m.computeByteVariance(variance, compaction, excessSize, maxExcessBytes) + packets*packets*sizeStep*excessSize
	}
	return Counts{interval.Estimate{Value: packets, Variance: variance + compaction}, bytes}
}

// computeUnroundedCounts returns the counts of a sketch's counter that was sent in full.
func (m *model) computeUnroundedCounts(count, bytes float64) Counts {
	packets := count * m.weight
	variance := packets * (m.sampleWeight - 1)
	var compaction float64
	if !m.hasExemptKeys {
		compaction = m.computeCompactionVariance(count, false)
	}
	excessBytes := max(bytes-count*m.minSize, 0)
	return Counts{
		interval.Estimate{Value: packets, Variance: variance + compaction},
		interval.Estimate{Value: bytes * m.weight, Variance: m.computeByteVariance(variance, compaction, excessBytes/count, excessBytes)},
	}
}

// computeCompactionVariance returns a bound on the variance that compaction added, in packets squared.
func (m *model) computeCompactionVariance(count float64, isPromoted bool) float64 {
	variance := count * m.compactionSlope
	// A promoted entry also stands for the dropped ones, so the limit for one entry does not apply.
	if variance > m.compactionVariance && !isPromoted {
		variance = m.compactionVariance
	}
	return variance * m.weight * m.weight
}

// computeByteVariance scales two variances in packets, for a mean length of minSize + excessSize. maxExcessBytes bounds
// the sum by which the entry's samples exceed minSize, and so its longest one: 3 samples of 200 bytes in all, at a minSize of 60,
// are at most 80 bytes long.
func (m *model) computeByteVariance(variance, compaction, excessSize, maxExcessBytes float64) float64 {
	high := m.maxSize
	if m.boundsLongestSample {
		high = min(high, m.minSize+maxExcessBytes)
	}
	// Lengths in [low, high] with mean s have a mean square of at most low^2 + (s - low)(high + low).
	return variance*(m.minSize*m.minSize+excessSize*(high+m.minSize)) + compaction*m.maxSize*m.maxSize
}
