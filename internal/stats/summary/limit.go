package summary

import (
	"math"
	"math/bits"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
)

// Upper bounds on parts of the encoding.
const (
	// tableOverheadBytes covers a table's quantum, its lengths, and the jump from IPv4 to IPv6.
	tableOverheadBytes    = 24
	unroundedCounterBytes = 12
	maxEntryBytes         = 32
	// codeBits is what the block code adds to the bit length of a number, on average over a table.
	// It adds about 1.5 to uniformly scattered keys, and about 5 to the worst mixture of gaps.
	codeBits = 5
)

// A sizeProfile has a bin for each count below directCountLimit, and for each bit length beyond.
const directCountLimit = 16

// trialMargin, times the square root of an encoding's size, is six deviations of the difference between two
// encodings. Entries are drawn independently, so the variance of a size is at most that size times maxEntryBytes.
var trialMargin = 6 * math.Sqrt(2*maxEntryBytes)

// EstimateUsableBytes returns about the size of the largest summary whose quantum Options.ByteLimit does not
// raise. That is 80% of a limit of 1 MiB, but only 35% of 4 KiB, where the margin of a trial dominates.
func EstimateUsableBytes(byteLimit float64) float64 {
	// A quarter of the limit is reserved for the pairs, which add about an eighth to the other tables.
	root := (math.Sqrt(trialMargin*trialMargin+4*0.75*byteLimit) - trialMargin) / 2
	return 1.125 * root * root
}

// findQuantumByTrials returns the first quantum, from quantum up to safeQuantum, at which a trial encoding
// fits in byteBudget with a margin. Trials are discarded and have draws of their own, so the choice biases no count.
func (e *encoder) findQuantumByTrials(tables []Table, sources []sketch.Table, quantum, safeQuantum float64, byteBudget int) float64 {
	const minGrowthFactor = 1.2
	start := len(e.data)
	for quantum < safeQuantum {
		e.encodeTables(slices.Clone(tables), sources, quantum)
		size := float64(len(e.data) - start)
		e.data = e.data[:start]
		size += trialMargin * math.Sqrt(size)
		if size <= float64(byteBudget) {
			return quantum
		}
		// The size falls at most in proportion to the quantum.
		quantum *= max(size/float64(max(byteBudget, 1)), minGrowthFactor)
	}
	return safeQuantum
}

// findSafeQuantum returns the smallest quantum of a geometric sequence that starts at quantum,
// for which a bound on the expected size of tables, plus six deviations, is within byteBudget.
func findSafeQuantum(tables []Table, sources []sketch.Table, quantum float64, byteBudget int) float64 {
	const growthFactor = 1.1
	entryCount := 0
	maxDictionaryBytes := 0
	for i := range tables {
		byteBudget -= len(tables[i].appendTo(nil)) + tableOverheadBytes + unroundedCounterBytes*len(tables[i].UnroundedKeys)
		entryCount += len(sources[i].Entries)
		maxDictionaryBytes += len(sources[i].Dictionary) * maxTupleBytes
	}
	if entryCount*maxEntryBytes+maxDictionaryBytes <= byteBudget {
		return quantum
	}
	profiles := make([]sizeProfile, len(tables))
	for i := range tables {
		profiles[i].addEntries(sources[i].Entries)
		profiles[i].addDictionary(&sources[i])
	}
	// Named keys alone can exceed a small budget. A few entries are sent nevertheless.
	bitBudget := 8 * float64(max(byteBudget, 256))
	isSafe := func(quantum float64) bool {
		var expectedBits, variance float64
		for i := range profiles {
			tableBits, tableVariance := profiles[i].boundSize(&tables[i], quantum)
			expectedBits += tableBits
			variance += tableVariance
		}
		return expectedBits+6*math.Sqrt(variance) <= bitBudget
	}
	// The pairs of a quiet edge need about 50 steps, so the search first takes several at once.
	const coarseStepCount = 8
	for next := quantum; next < maxCount && !isSafe(next); {
		quantum = next * growthFactor
		for range coarseStepCount {
			next *= growthFactor
		}
	}
	for quantum < maxCount && !isSafe(quantum) {
		quantum *= growthFactor
	}
	return min(quantum, maxCount)
}

// sizeProfile is a histogram of a table's entries by count, from which its size follows for any quantum.
type sizeProfile struct {
	bins [directCountLimit + 64]sizeBin
	// valueLengths has a bit for each bit length of a Key.Value.
	valueLengths uint64
	groupBits    uint32
}

type sizeBin struct{ entryCount, countSum, keyBits uint64 }

func (p *sizeProfile) findBin(count uint64) *sizeBin {
	index := directCountLimit + uint64(bits.Len64(count)) - 1
	if count < directCountLimit {
		index = count
	}
	return &p.bins[index]
}

// addDictionary adds the tuple of each digest key to the bits of that key.
func (p *sizeProfile) addDictionary(source *sketch.Table) {
	if len(source.Dictionary) == 0 {
		return
	}
	var buffer [maxTupleBytes]byte
	for _, entry := range source.Entries {
		if entry.Key.IsDigest() {
			p.findBin(entry.Count).keyBits += 8 * uint64(len(appendTuple(buffer[:0], source.Dimension, source.Dictionary[entry.Key])))
		}
	}
}

func (p *sizeProfile) addEntries(entries []sketch.Entry) {
	for i := range entries {
		count := entries[i].Count
		valueLength := bits.Len64(entries[i].Key.Value)
		bin := p.findBin(count)
		bin.entryCount++
		bin.countSum += count
		bin.keyBits += uint64(valueLength)
		p.valueLengths |= 1 << (valueLength & 63)
		p.groupBits |= entries[i].Key.Group
	}
}

// boundSize returns upper bounds on the mean and the variance of the bits of table's entries.
func (p *sizeProfile) boundSize(table *Table, quantum float64) (expectedBits, variance float64) {
	q := newQuantizer(quantum)
	// An unlisted quantum only drops entries, but its levels precede the others.
	levelOffset := table.unlisted.promotedLevelCount
	hasExactBytes := quantum == 1 && table.hasExactBytes()
	sizeRange := float64(table.Header.MaxSampledBytes - table.Header.MinSampledBytes)
	var survivorCount float64
	for index, bin := range p.bins {
		if bin.entryCount == 0 {
			continue
		}
		entryCount := float64(bin.entryCount)
		meanCount := float64(bin.countSum) / entryCount
		level := q.drawLevel(uint64(2*meanCount), 0)
		// A large level also raises the shift of its neighbors, so its bit length counts twice.
		entryBits := float64(bin.keyBits)/entryCount + 2*codeBits + 2*float64(bits.Len64(level+levelOffset))
		if hasExactBytes {
			entryBits += float64(countExactByteBits(2*meanCount, sizeRange))
		} else {
			entryBits += float64(q.countSizeBits(level, table.Header.HasFineLengths))
		}
		if table.hasSlopeCodes() {
			entryBits += slopeBits
		}
		// The probability is convex in the count, so the divisor is that of the bin's largest count.
		largestCount := uint64(index)
		if index >= directCountLimit {
			largestCount = uint64(2 * meanCount)
		}
		probability := meanCount / max(q.computePromotedCount(largestCount), meanCount)
		survivorCount += entryCount * probability
		expectedBits += entryCount * probability * entryBits
		variance += entryCount * probability * max(1-meanCount/2/quantum, 0) * entryBits * entryBits
	}
	if quantum == 1 {
		variance = 0
	}
	groupCount := float64(p.groupBits) + 1
	if table.Header.findKind().ListsKeys() && table.getKeyLimit().Group > 0 && survivorCount > 0 {
		// Each entry may start a group, with a gap.
		expectedBits += min(survivorCount, groupCount) * (codeBits + max(math.Log2(groupCount/survivorCount), 0))
	}
	// The gaps among n keys of one group and one bit length are shorter than the keys by log2(n) bits.
	runCount := groupCount * float64(bits.OnesCount64(p.valueLengths))
	if survivorCount > runCount {
		expectedBits -= survivorCount * math.Log2(survivorCount/runCount)
	}
	return expectedBits, variance
}
