package history

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// randomSequence is the seed of a counter-based generator (wyrand). Unlike rand.Rand, a draw is inlined and has no state.
type randomSequence uint64

// drawBits returns the sequence's 64 random bits at index.
func (s randomSequence) drawBits(index int) uint64 {
	state := uint64(s) + uint64(index)*0xa0761d6478bd642f
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

// drawUniform returns the sequence's number in [0, 1) at index.
func (s randomSequence) drawUniform(index int) float64 {
	return float64(int64(s.drawBits(index)>>11)) / (1 << 53)
}

// convertToBit compiles without a branch. The loops of this package use it where a branch would be unpredictable.
func convertToBit(condition bool) (bit int) {
	if condition {
		bit = 1
	}
	return bit
}

// sizeBucket sums the sizes whose float32 forms share the exponent and the first two bits of the mantissa.
type sizeBucket struct {
	count int
	sum   float64
}

const bucketShift, bucketCount = 21, 1024

// rounder reduces a table by threshold sampling, in memory that it reuses. Its zero value is ready. An entry's random
// number depends only on its index, so roundEntries and roundItems give the same result. See journal/history-speed.md.
type rounder struct {
	parameters *table
	limit      tableLimit
	random     randomSequence
	// meanPacketBytes and its inverse convert between the two measures.
	meanPacketBytes, packetsPerByte float64
	// watchFilter has the Value of each watched key, modulo its length.
	watchFilter    [1 << 12]bool
	hasWatchedKeys bool
	// buckets has the sizes of all entries so far, and minSize their threshold.
	buckets [bucketCount]sizeBucket
	minSize float64

	roundingMemory
}

type roundingMemory struct {
	// sizes has the result of recordSize for each entry of roundEntries.
	sizes []float32
	// candidates has the items of roundItems that survive minSize.
	candidates []candidate
	// sortOutput sorts keys, and exchanges the memory of its table with that of spare.
	keys   []summary.IndexedKey
	sorter summary.KeySorter
	spare  table
	// usedBuckets has those that are not empty.
	usedBuckets []sizeBucket
}

type candidate struct {
	item
	size float32
	// index selects the item's random number.
	index uint32
}

// thresholdMargin keeps an early threshold below the final one, although findThreshold is approximate.
const thresholdMargin = 0.9

// round returns t, or an unbiased copy within limit in the memory of output.
func (r *rounder) round(output, t *table, limit tableLimit, random *rand.Rand) *table {
	if len(t.entries) <= limit.freeCount {
		return t
	}
	return r.roundEntries(output, t, [][]summary.Entry{t.entries}, limit, randomSequence(random.Uint64()))
}

// roundEntries returns, in the memory of output, the table with the parameters and keyThresholds of t, and an unbiased
// sample, within limit, of the entries of blocks. Their keys are distinct, and in any order. It copies only the survivors.
func (r *rounder) roundEntries(output, t *table, blocks [][]summary.Entry, limit tableLimit, random randomSequence) *table {
	r.reset(t, limit, random)
	return r.roundBlocks(output, blocks)
}

// roundBlocks is roundEntries after reset.
func (r *rounder) roundBlocks(output *table, blocks [][]summary.Entry) *table {
	for _, block := range blocks {
		start := len(r.sizes)
		r.sizes = slices.Grow(r.sizes, len(block))[:start+len(block)]
		for i, sizes := 0, r.sizes[start:]; i < len(block); i++ {
			sizes[i] = r.recordSize(&block[i])
		}
	}
	r.raiseThreshold(len(r.sizes), 1)
	start, applied := 0, r.startOutput(output)
	for _, block := range blocks {
		for block := range slices.Chunk(block, blockEntryCount) {
			var selected [blockEntryCount]uint8
			survivors := r.selectSurvivors(start, r.sizes[start:start+len(block)], &selected)
			first := output.extendEntries(len(survivors))
			for count, i := range survivors {
				setSurvivor(output, first+count, &block[i], r.parameters.getKeyThreshold(start+int(i)), r.sizes[start+int(i)], applied)
			}
			start += len(block)
		}
	}
	return r.sortOutput(output)
}

// roundItems is roundEntries for blocks of at most blockEntryCount items that can be read only once. The threshold of the items so
// far only rises, so it drops an item as soon as that fails it, and holds about 1.6 times the limit however large the table is.
func (r *rounder) roundItems(output, parameters *table, blocks iter.Seq[[]item], limit tableLimit, random randomSequence) *table {
	r.reset(parameters, limit, random)
	itemCount, trimmedCount := 0, limit.maxCount
	var sizes [blockEntryCount]float32
	var selected [blockEntryCount]uint8
	for items := range blocks {
		for i := range items {
			sizes[i] = r.recordSize(&items[i].Entry)
		}
		for _, i := range r.selectSurvivors(itemCount, sizes[:len(items)], &selected) {
			r.candidates = append(r.candidates, candidate{items[i], sizes[i], uint32(itemCount + int(i))})
		}
		if itemCount += len(items); len(r.candidates)-trimmedCount > limit.maxCount/2 {
			r.raiseThreshold(itemCount, thresholdMargin)
			r.trimCandidates()
			trimmedCount = len(r.candidates)
		}
	}
	r.raiseThreshold(itemCount, 1)
	r.trimCandidates()
	applied := r.startOutput(output)
	output.extendEntries(len(r.candidates))
	for i := range r.candidates {
		c := &r.candidates[i]
		setSurvivor(output, i, &c.Entry, c.threshold, c.size, applied)
	}
	return r.sortOutput(output)
}

func (r *rounder) reset(parameters *table, limit tableLimit, random randomSequence) {
	r.sizes, r.candidates = r.sizes[:0], r.candidates[:0]
	r.parameters, r.limit, r.random, r.minSize = parameters, limit, random, 0
	clear(r.buckets[:])
	if r.hasWatchedKeys {
		clear(r.watchFilter[:])
	}
	r.hasWatchedKeys = len(parameters.watchedKeys) > 0
	r.meanPacketBytes = max(1, parameters.scopes.Bytes.Total/max(1, parameters.scopes.Packets.Total))
	r.packetsPerByte = 1 / r.meanPacketBytes
	for _, key := range parameters.watchedKeys {
		r.watchFilter[key.Value%uint64(len(r.watchFilter))] = true
	}
}

// computeSize returns the larger of the shares that counts has of the packets and of the bytes, in packets, so that both rankings survive.
func (r *rounder) computeSize(counts *summary.Counts) float32 {
	return math.Float32frombits(max(math.Float32bits(float32(counts.Packets.Value)), math.Float32bits(float32(counts.Bytes.Value*r.packetsPerByte))))
}

func (r *rounder) addToBuckets(size float32) {
	bucket := &r.buckets[math.Float32bits(size)>>bucketShift%bucketCount]
	bucket.count++
	bucket.sum += float64(size)
}

// boundThreshold returns a lower bound of the threshold of a table whose sizes cells holds, summed by any function of the key.
// usedCount is the number of cells that are not empty.
func (r *rounder) boundThreshold(cells []float32) (threshold float64, usedCount int) {
	for _, size := range cells {
		r.addToBuckets(size)
	}
	// Bucket 0 has the empty cells.
	usedCount = len(cells) - r.buckets[0].count
	r.buckets[0] = sizeBucket{}
	threshold = r.chooseThreshold(usedCount, cellThresholdShare)
	clear(r.buckets[:])
	return threshold, usedCount
}

// recordSize adds entry to the buckets, and returns its size. That of a watched key is infinite.
func (r *rounder) recordSize(entry *summary.Entry) float32 {
	size := r.computeSize(&entry.Counts)
	if r.addToBuckets(size); r.hasWatchedKeys && r.watchFilter[entry.Key.Value%uint64(len(r.watchFilter))] {
		if _, isWatched := slices.BinarySearchFunc(r.parameters.watchedKeys, entry.Key, traffic.Key.Compare); isWatched {
			return float32(math.Inf(1))
		}
	}
	return size
}

// survives holds with the probability min(1, size/r.minSize).
func (r *rounder) survives(index int, size float32) bool {
	return r.random.drawUniform(index)*r.minSize <= float64(size)
}

// selectSurvivors returns, in buffer, the indexes of the sizes that survive. firstIndex is the index of sizes[0] in the table.
func (r *rounder) selectSurvivors(firstIndex int, sizes []float32, buffer *[blockEntryCount]uint8) []uint8 {
	count := 0
	for i, size := range sizes {
		buffer[count] = uint8(i)
		count += convertToBit(r.survives(firstIndex+i, size))
	}
	return buffer[:count]
}

// startOutput makes output a table without entries, at the final threshold, which it returns.
func (r *rounder) startOutput(output *table) (applied threshold) {
	applied = threshold{r.minSize, r.minSize * r.meanPacketBytes}
	output.resetTo(r.parameters)
	output.threshold = output.threshold.raise(applied)
	return applied
}

// setSurvivor sets the entry of output at index to entry, scaled if size is below applied. That is unpredictable, so it has no branch.
func setSurvivor(output *table, index int, entry *summary.Entry, keyThreshold threshold, size float32, applied threshold) {
	mask := -uint64(convertToBit(float64(size) < applied.packets))
	selectIfRounded := func(value float64) float64 { return math.Float64frombits(math.Float64bits(value) & mask) }
	weight, scaled := selectLarger(selectIfRounded(applied.packets/float64(size)), 1), &output.entries[index]
	scaled.Key, scaled.Packets, scaled.Bytes = entry.Key, scaleSurvivor(entry.Packets, weight), scaleSurvivor(entry.Bytes, weight)
	output.keyThresholds[index] = keyThreshold.raise(threshold{selectIfRounded(applied.packets), selectIfRounded(applied.bytes)})
}

// sortOutput sorts the entries of output by key, and returns it.
func (r *rounder) sortOutput(output *table) *table {
	entries := output.entries
	sortedCount := 1
	for sortedCount < len(entries) && computeMaskIfAtMost(entries[sortedCount-1].Key, entries[sortedCount].Key) != 0 {
		sortedCount++
	}
	if sortedCount >= len(entries) {
		return output
	}
	r.keys = slices.Grow(r.keys[:0], len(entries))[:len(entries)]
	for i := range entries {
		r.keys[i] = summary.IndexedKey{Value: entries[i].Key.Value, Group: entries[i].Key.Group, Index: uint32(i)}
	}
	r.sorter.Sort(r.keys)
	sorted := &r.spare
	sorted.entries, sorted.keyThresholds = sorted.entries[:0], sorted.keyThresholds[:0]
	sorted.extendEntries(len(entries))
	for i, key := range r.keys {
		sorted.entries[i], sorted.keyThresholds[i] = entries[key.Index], output.keyThresholds[key.Index]
	}
	output.entries, sorted.entries = sorted.entries, output.entries
	output.keyThresholds, sorted.keyThresholds = sorted.keyThresholds, output.keyThresholds
	return output
}

// raiseThreshold sets minSize from the entryCount sizes so far. It depends on them alone, and on no random number, so it adds no bias.
func (r *rounder) raiseThreshold(entryCount int, share float64) {
	r.minSize = max(r.minSize, share*r.chooseThreshold(entryCount, 1))
}

// chooseThreshold returns the threshold that the limit sets for the entryCount sizes in the buckets, each multiplied by sizeScale.
func (r *rounder) chooseThreshold(entryCount int, sizeScale float64) (threshold float64) {
	if entryCount <= r.limit.freeCount {
		return 0
	}
	r.usedBuckets = r.usedBuckets[:0]
	for _, bucket := range &r.buckets {
		if bucket.count > 0 {
			r.usedBuckets = append(r.usedBuckets, bucket)
		}
	}
	if r.limit.maxThreshold > 0 {
		threshold = min(sizeScale*findThreshold(r.usedBuckets, r.limit.freeCount), r.limit.maxThreshold)
	}
	if entryCount > r.limit.maxCount {
		threshold = max(threshold, sizeScale*findThreshold(r.usedBuckets, r.limit.maxCount))
	}
	return threshold
}

func (r *rounder) trimCandidates() {
	count := 0
	for i := range r.candidates {
		c := &r.candidates[i]
		r.candidates[count] = *c
		count += convertToBit(r.survives(int(c.index), c.size))
	}
	r.candidates = r.candidates[:count]
}

// scaleSurvivor keeps an estimate and its variance unbiased after it survived with the probability 1/weight.
func scaleSurvivor(estimate interval.Estimate, weight float64) interval.Estimate {
	value := estimate.Value * weight
	return interval.Estimate{Value: value, Variance: estimate.Variance*weight + value*estimate.Value*(weight-1)}
}

// findThreshold returns a t at which the sum of min(1, size/t) is just under limit. It takes each
// size as the mean of its bucket, which can only overstate that sum. No bucket may be empty.
func findThreshold(buckets []sizeBucket, limit int) float64 {
	for threshold := 1e300; ; {
		smallSum := 0.0
		freeCount := limit
		for _, bucket := range buckets {
			if bucket.sum/float64(bucket.count) < threshold {
				smallSum += bucket.sum
			} else {
				freeCount -= bucket.count
			}
		}
		next := smallSum / float64(freeCount)
		if freeCount <= 0 || next == 0 || next > 0.98*threshold {
			return threshold
		}
		threshold = next
	}
}
