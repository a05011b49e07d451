package summary

import (
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
)

// A byte target sets the quantum for keys of the longest packets. This file rounds the other keys more coarsely: a promoted
// entry of short packets is kept with probability 1/f, and then counts f times. With a shortFactor of 2, a quantum of 20
// and packets of up to 1,500 bytes, one sample of 100 bytes is sent as 40 packets, and one of 1,500 bytes as 20.
// The decoder derives f from the level and the size code. See journal/allocation-byte-targets.md.

// A table's shortFactor is 1 + n/shortFactorSteps for an integer n.
const (
	MaxShortFactor   = 4
	shortFactorSteps = 16
)

// selectShortFactor returns the shortFactor of a table whose quantizers are set.
func (t *Table) selectShortFactor(requested float64) float64 {
	h := t.Header
	if !h.HasFineLengths || !h.findKind().ListsKeys() || t.isSite || t.listed != nil || t.quantum == 1 || t.threshold > 1 || h.MaxSampledBytes == h.MinSampledBytes {
		return 0
	}
	if steps := int((min(requested, MaxShortFactor) - 1) * shortFactorSteps); steps > 0 {
		return 1 + float64(steps)/shortFactorSteps
	}
	return 0
}

// LimitByteWeight returns the part of a weight in packets that can consist of the longest packets.
func (t *Table) LimitByteWeight(weight float64) float64 {
	if t.shortFactor == 0 {
		return weight
	}
	return min(weight, max(t.UnroundedWeight(), t.Quantum()))
}

// computeShortScale returns f for a promoted entry with the given estimate and rounded mean length. The scaled
// entry has fewer bytes than one of the longest packets, by a margin for the variance that sampling does not have.
func (m *model) computeShortScale(packets, size float64) float64 {
	return min(max((1-1/packets)*m.maxSize/size, 1), m.shortFactor)
}

// dropShortSurvivors removes each promoted entry from e.survivors with probability 1 - 1/f, and stores the size codes that gave f.
func (e *encoder) dropShortSurvivors(table *Table, entries []sketch.Entry) {
	m, seed := table.newModel(), e.random.Uint64()
	width := table.countSizeBits(0, true)
	e.promotedSizeCodes = append(e.promotedSizeCodes[:0], make([]uint8, len(entries))...)
	kept := e.survivors[:0]
	for i, key := range e.survivors {
		if entry := &entries[key.Index]; entry.Count < table.base {
			random, count := deriveRandom(seed, i), float64(entry.Count)
			code := drawSizeCode((float64(entry.Bytes)-count*m.minSize)/(count*(m.maxSize-m.minSize)), width, float64(uint32(random))/(1<<32))
			scale := m.computeShortScale(table.computePromotedCount(entry.Count)*m.weight, m.minSize+float64(code*code)*(m.maxSize-m.minSize)*sizeSpacings[width])
			if float64(random>>32)*scale >= 1<<32 {
				continue
			}
			e.promotedSizeCodes[key.Index] = uint8(code)
		}
		kept = append(kept, key)
	}
	e.survivors = kept
}

// computeShortCounts is computeCounts for a promoted level of a table with a shortFactor.
//
// Given the samples, an estimate Y of z packets has the variance E[Y(Y - z)]. For bytes, z is at the rounded length, and
// the last term restores what that rounding takes from the variance.
func (m *model) computeShortCounts(level, code uint64, width uint) Counts {
	count, _ := m.decodeLevel(level)
	sizeStep := (m.maxSize - m.minSize) * sizeSpacings[width]
	excessSize := float64(code*code) * sizeStep
	size, leastCount := m.minSize+excessSize, float64(1+level*m.step)
	packets := count * m.weight
	packets *= m.computeShortScale(packets, size)
	samplingVariance, roundingVariance := packets*(m.sampleWeight-1), packets*(packets-leastCount*m.weight)
	maxExcessBytes := (leastCount + float64(m.step-1)) * float64((code+1)*(code+1)) * sizeStep
	byteVariance := m.computeByteVariance(samplingVariance, 0, excessSize, maxExcessBytes) + roundingVariance*size*size + packets*leastCount*m.weight*sizeStep*excessSize
	return Counts{interval.Estimate{Value: packets, Variance: samplingVariance + roundingVariance}, interval.Estimate{Value: packets * size, Variance: byteVariance}}
}
