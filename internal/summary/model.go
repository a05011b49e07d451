package summary

import "github.com/rivermark/sketchmon/internal/interval"

// model gives the Counts of the entries that have one count, from their size fields.
type model struct {
	packets interval.Estimate
	// The variance of the bytes is byteVariance + byteVarianceSlope * (mean length - MinSampledBytes).
	byteVariance, byteVarianceSlope float64
	// sizeStep is the mean length above MinSampledBytes, per square of the size code.
	sizeStep float64
	// sizeBits is the width of the size field.
	sizeBits uint
}

// computeCounts returns the counts for a mean packet length of minSize + excessSize.
func (m *model) computeCounts(minSize, excessSize float64) Counts {
	return Counts{m.packets, interval.Estimate{
		Value:    m.packets.Value * (minSize + excessSize),
		Variance: m.byteVariance + m.byteVarianceSlope*excessSize,
	}}
}

// computeExactCounts returns the counts of an entry whose bytes were not rounded.
func (m *model) computeExactCounts(minSize, bytes float64) Counts {
	excessSize := max(bytes/m.packets.Value-minSize, 0)
	return Counts{m.packets, interval.Estimate{Value: bytes, Variance: m.byteVariance + m.byteVarianceSlope*excessSize}}
}

// modeler holds the parameters from which one table's models follow.
type modeler struct {
	quantizer
	// weight is the packets per count, and sampleWeight the most packets per sample.
	weight, sampleWeight float64
	// Compaction added to a count c a variance of at most compactionVariance and c * compactionSlope.
	compactionVariance, compactionSlope float64
	minSize, maxSize                    float64
	hasExactBytes                       bool
}

func (t *Table) newModeler() modeler {
	return modeler{
		quantizer: t.quantizer, weight: t.Header.countWeight(), sampleWeight: t.Header.SampleWeight(),
		compactionVariance: t.compactionVariance, compactionSlope: float64(t.threshold - 1),
		minSize: float64(t.Header.MinSampledBytes), maxSize: float64(t.Header.MaxSampledBytes), hasExactBytes: t.hasExactBytes(),
	}
}

func (p *modeler) buildForLevel(level uint64) model {
	count, roundingVariance := p.decodeLevel(level)
	if !p.hasExactBytes {
		return p.build(count, roundingVariance, level < p.promotedLevelCount, p.countSizeBits(level))
	}
	m := p.build(count, roundingVariance, false, 0)
	m.sizeBits = countExactByteBits(count, p.maxSize-p.minSize)
	return m
}

// build returns the model of a count, given the variance that rounding added to it,
// and the width of its size code (0 if its bytes were not rounded).
func (p *modeler) build(count, roundingVariance float64, isPromoted bool, sizeBits uint) model {
	packets, low, high := count*p.weight, p.minSize, p.maxSize
	variance := packets*(p.sampleWeight-1) + roundingVariance*p.weight*p.weight
	compaction := count * p.compactionSlope
	// A promoted entry also stands for the dropped ones, so the limit for one entry does not apply.
	if !isPromoted {
		compaction = min(compaction, p.compactionVariance)
	}
	compaction *= p.weight * p.weight
	m := model{packets: interval.Estimate{Value: packets, Variance: variance + compaction}}
	if sizeBits > 0 && high > low {
		m.sizeBits, m.sizeStep = sizeBits, (high-low)*computeSizeSpacing(sizeBits)
	}
	if m.sizeBits == 1 {
		// The length is low or high, so the second moment of the estimate bounds both kinds of variance.
		variance = max(variance, packets*packets)
	} else {
		m.byteVarianceSlope = packets * packets * m.sizeStep
	}
	// Lengths in [low, high] with mean s have a mean square of at most low^2 + (s - low)(high + low).
	m.byteVariance = variance*low*low + compaction*high*high
	m.byteVarianceSlope += variance * (high + low)
	return m
}
