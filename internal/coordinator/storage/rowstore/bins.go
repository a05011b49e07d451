package rowstore

import (
	"math"
	"math/bits"
	"sync"
)

const (
	// A bin's code has from 1 to maxCodeLength bits. Its length minus 1 is stored in codeLengthBits.
	maxCodeLength, codeLengthBits = 1 << codeLengthBits, 3
	// maxBinCount exceeds the candidates of any column: two for each of quantileCount shares, and one for each bit length.
	maxBinCount, quantileCount = 127, 30
	// binHeaderBits is about what a bin's description takes beside the bits of its lowest value.
	binHeaderBits = 12
)

// bin is a range of a column's values. A value is stored as the code of its bin, and its offset from lowest in width bits.
// For example, a column of ports has a bin of width 0 for 443, and one of width 15 for those from 32768.
type bin struct {
	lowest uint64
	// codeLength is 0 in the sole bin of a column. code has its first bit lowest.
	width, codeLength, code uint8
	valueCount              uint16
}

// loadLogarithms returns the binary logarithm of each number of values.
var loadLogarithms = sync.OnceValue(func() (logarithms *[maxBlockRowCount + 1]float32) {
	logarithms = new([maxBlockRowCount + 1]float32)
	for count := range logarithms {
		logarithms[count] = float32(math.Log2(float64(count)))
	}
	return logarithms
})

// listCandidates divides sorted into ranges of about equal counts, and returns the index at which each starts, and then the length.
// A range has values of one bit length, and a frequent value has a range of its own.
func listCandidates(sorted []uint64) (starts []int) {
	minCount := len(sorted)/quantileCount + 1
	starts = append(make([]int, 0, 2*quantileCount), 0)
	for index := 1; index < len(sorted); index++ {
		if value, previous := sorted[index], sorted[index-1]; value != previous &&
			(index-starts[len(starts)-1] >= minCount || bits.Len64(value) != bits.Len64(previous) || sorted[min(index+minCount, len(sorted))-1] == value) {
			starts = append(starts, index)
		}
	}
	return append(starts, len(sorted))
}

// chooseBins returns the union of adjacent candidates that takes the fewest bits, without codes. sorted is not empty.
func chooseBins(sorted []uint64) []bin {
	starts, logarithms := listCandidates(sorted), loadLogarithms()
	// The candidates before index end take at least costs[end] bits, and the last bin then starts at firsts[end].
	var costs [maxBinCount + 1]float32
	var firsts, binCounts [maxBinCount + 1]int
	for end := 1; end < len(starts); end++ {
		costs[end] = math.MaxFloat32
		for first := range end {
			lowest, count := sorted[starts[first]], starts[end]-starts[first]
			codeBits := logarithms[len(sorted)] - logarithms[count]
			if codeBits < 1 && count < len(sorted) {
				codeBits = 1
			}
			cost := costs[first] + float32(binHeaderBits+bits.Len64(lowest)) + float32(count)*(codeBits+float32(bits.Len64(sorted[starts[end]-1]-lowest)))
			if cost < costs[end] {
				costs[end], firsts[end], binCounts[end] = cost, first, binCounts[first]+1
			}
		}
	}
	bins := make([]bin, binCounts[len(starts)-1])
	for end := len(starts) - 1; end > 0; end = firsts[end] {
		values := sorted[starts[firsts[end]]:starts[end]]
		bins[binCounts[end]-1] = bin{lowest: values[0], width: uint8(bits.Len64(values[len(values)-1] - values[0])), valueCount: uint16(len(values))}
	}
	if len(bins) > 1 {
		chooseCodeLengths(bins)
	}
	return bins
}

// chooseCodeLengths gives bins the lengths of a complete prefix code. From the longest codes on, it shortens
// the one that saves the most bits for the codes that it takes from the others.
func chooseCodeLengths(bins []bin) {
	for index := range bins {
		bins[index].codeLength = maxCodeLength
	}
	// A code of length l takes 1<<(maxCodeLength-l) of the longest codes. freeCount is a multiple of the least such number, so a code always fits.
	for freeCount := 1<<maxCodeLength - len(bins); freeCount > 0; {
		best, bestGain := 0, 0
		for index, b := range bins {
			if gain := int(b.valueCount) << b.codeLength; gain > bestGain && b.codeLength > 1 && 1<<(maxCodeLength-b.codeLength) <= freeCount {
				best, bestGain = index, gain
			}
		}
		freeCount -= 1 << (maxCodeLength - bins[best].codeLength)
		bins[best].codeLength--
	}
}

// assignCodes gives bins the canonical prefix code of their lengths, and reports whether that is complete.
func assignCodes(bins []bin) (isComplete bool) {
	// nextCodes is indexed by length. Each code is padded with zeros to maxCodeLength bits.
	var nextCodes [maxCodeLength + 2]int
	for _, b := range bins {
		nextCodes[b.codeLength+1] += 1 << (maxCodeLength - b.codeLength)
	}
	for length := 1; length < len(nextCodes); length++ {
		nextCodes[length] += nextCodes[length-1]
	}
	for index := range bins {
		b := &bins[index]
		b.code = bits.Reverse8(uint8(nextCodes[b.codeLength]))
		nextCodes[b.codeLength] += 1 << (maxCodeLength - b.codeLength)
	}
	return nextCodes[maxCodeLength+1] == 1<<maxCodeLength
}
