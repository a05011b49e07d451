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
	// sizes has the result of recordSize for each entry of roundEntries, or for each that the output of roundItems holds.
	sizes []float32
	// keys has the survivors of roundEntries. Each Index is that among all entries, and blockEnds has the number of those up to each block's end.
	keys      []summary.IndexedKey
	blockEnds []int
	sorter    summary.KeySorter
	// indexes parallels sizes in roundItems, and selects each entry's random number.
	indexes []uint32
	// usedBuckets has those that are not empty.
	usedBuckets []sizeBucket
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

// roundBlocks is roundEntries after reset. It sorts the keys of the survivors, and so copies each entry once.
func (r *rounder) roundBlocks(output *table, blocks [][]summary.Entry) *table {
	r.keys, r.blockEnds = r.keys[:0], r.blockEnds[:0]
	for _, block := range blocks {
		start := len(r.sizes)
		r.sizes = slices.Grow(r.sizes, len(block))[:start+len(block)]
		for i, sizes := 0, r.sizes[start:]; i < len(block); i++ {
			sizes[i] = r.recordSize(&block[i])
		}
		r.blockEnds = append(r.blockEnds, len(r.sizes))
	}
	r.raiseThreshold(len(r.sizes), 1)
	r.keys = slices.Grow(r.keys, min(len(r.sizes), r.limit.maxCount))
	start := 0
	for _, block := range blocks {
		for block := range slices.Chunk(block, blockEntryCount) {
			var selected [blockEntryCount]uint8
			for _, i := range r.selectSurvivors(start, r.sizes[start:start+len(block)], &selected) {
				r.keys = append(r.keys, summary.IndexedKey{Value: block[i].Key.Value, Group: block[i].Key.Group, Index: uint32(start + int(i))})
			}
			start += len(block)
		}
	}
	if !areSorted(r.keys) {
		r.sorter.Sort(r.keys)
	}
	output.resetTo(r.parameters)
	r.copySurvivors(output, blocks)
	return output
}

func areSorted(keys []summary.IndexedKey) bool {
	for i := 1; i < len(keys); i++ {
		if computeMaskIfAtMost(keys[i-1].Key(), keys[i].Key()) == 0 {
			return false
		}
	}
	return true
}

// copySurvivors gives output the entries of r.keys.
func (r *rounder) copySurvivors(output *table, blocks [][]summary.Entry) {
	output.extendEntries(len(r.keys))
	var sizes [blockEntryCount]float32
	applied, blockIndex := r.applyThreshold(output), 0
	for first := 0; first < len(r.keys); first += blockEntryCount {
		keys := r.keys[first:min(first+blockEntryCount, len(r.keys))]
		// This loop only copies, so its cache misses overlap.
		for i, key := range keys {
			index := int(key.Index)
			for index >= r.blockEnds[blockIndex] {
				blockIndex++
			}
			for index < r.blockEnds[blockIndex]-len(blocks[blockIndex]) {
				blockIndex--
			}
			block := blocks[blockIndex]
			output.entries[first+i], sizes[i] = block[index+len(block)-r.blockEnds[blockIndex]], r.sizes[index]
			output.keyThresholds[first+i] = r.parameters.getKeyThreshold(index)
		}
		scaleSurvivors(output, first, sizes[:len(keys)], applied)
	}
}

// roundItems is roundEntries for blocks of at most blockEntryCount items that are sorted, and can be read only once. The threshold of the
// items so far only rises, so it drops an item as soon as that fails it, and holds about 1.6 times the limit however large the table is.
func (r *rounder) roundItems(output, parameters *table, blocks iter.Seq[[]item], limit tableLimit, random randomSequence) *table {
	r.reset(parameters, limit, random)
	output.resetTo(parameters)
	itemCount, trimmedCount := 0, limit.maxCount
	var sizes [blockEntryCount]float32
	var selected [blockEntryCount]uint8
	for items := range blocks {
		for i := range items {
			sizes[i] = r.recordSize(&items[i].Entry)
		}
		survivors := r.selectSurvivors(itemCount, sizes[:len(items)], &selected)
		first := output.extendEntries(len(survivors))
		for count, i := range survivors {
			output.entries[first+count], output.keyThresholds[first+count] = items[i].Entry, items[i].threshold
			r.sizes, r.indexes = append(r.sizes, sizes[i]), append(r.indexes, uint32(itemCount+int(i)))
		}
		if itemCount += len(items); len(r.sizes)-trimmedCount > limit.maxCount/2 {
			r.raiseThreshold(itemCount, thresholdMargin)
			r.trimOutput(output)
			trimmedCount = len(r.sizes)
		}
	}
	r.raiseThreshold(itemCount, 1)
	r.trimOutput(output)
	scaleSurvivors(output, 0, r.sizes, r.applyThreshold(output))
	return output
}

func (r *rounder) reset(parameters *table, limit tableLimit, random randomSequence) {
	r.sizes, r.indexes = r.sizes[:0], r.indexes[:0]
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

// applyThreshold raises the threshold of output to the final one, which it returns.
func (r *rounder) applyThreshold(output *table) (applied threshold) {
	applied = threshold{r.minSize, r.minSize * r.meanPacketBytes}
	output.threshold = output.threshold.raise(applied)
	return applied
}

// scaleSurvivors scales each entry of output from first on whose size is below applied. That is unpredictable, so it has no branch.
func scaleSurvivors(output *table, first int, sizes []float32, applied threshold) {
	if applied.packets == 0 {
		return
	}
	entries, keyThresholds := output.entries[first:][:len(sizes)], output.keyThresholds[first:][:len(sizes)]
	for i, size := range sizes {
		mask := -uint64(convertToBit(float64(size) < applied.packets))
		selectIfRounded := func(value float64) float64 { return math.Float64frombits(math.Float64bits(value) & mask) }
		weight, entry := selectLarger(selectIfRounded(applied.packets/float64(size)), 1), &entries[i]
		entry.Packets, entry.Bytes = scaleSurvivor(entry.Packets, weight), scaleSurvivor(entry.Bytes, weight)
		keyThresholds[i] = keyThresholds[i].raise(threshold{selectIfRounded(applied.packets), selectIfRounded(applied.bytes)})
	}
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

// trimOutput removes the entries of roundItems that fail r.minSize.
func (r *rounder) trimOutput(output *table) {
	if r.minSize == 0 {
		return
	}
	count := 0
	for i, size := range r.sizes {
		index := r.indexes[i]
		output.entries[count], output.keyThresholds[count], r.sizes[count], r.indexes[count] = output.entries[i], output.keyThresholds[i], size, index
		count += convertToBit(r.survives(int(index), size))
	}
	output.entries, output.keyThresholds, r.sizes, r.indexes = output.entries[:count], output.keyThresholds[:count], r.sizes[:count], r.indexes[:count]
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
