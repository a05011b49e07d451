package aggregate

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// An IndexedKey.Index is the number of a segment, and an offset of segmentBits bits in it.
	segmentBits = 16
	// rangeEntryCount keeps the sort of one range within the second-level cache.
	rangeEntryCount = 16 << 10
	maxRangeCount   = 256
)

// merger is a parallel sample sort that sums equal keys. It sorts only the keys of the
// additions, and moves each entry once, into a result of the exact size.
type merger struct {
	// segments holds the additions.
	segments [][]summary.Entry
	// splitters has the first key of each range but the first. The range count is a power of two.
	splitters []traffic.Key
	// rangeIndexes has the range of each addition, in the order of segments.
	rangeIndexes []uint8
	keys         []summary.IndexedKey
}

var (
	mergerPool scratchPool[merger]
	sorterPool = sync.Pool{New: func() any { return new(summary.KeySorter) }}
)

// mergeEntries returns the sorted sum of base, which is sorted, and additions, which need not be.
func mergeEntries(base []summary.Entry, additions [][]summary.Entry) []summary.Entry {
	m := mergerPool.acquire()
	defer func() {
		m.segments = nil
		mergerPool.release(m, cap(m.keys))
	}()
	for _, entries := range additions {
		m.segments = slices.AppendSeq(m.segments, slices.Chunk(entries, 1<<segmentBits))
	}
	if len(m.segments) == 0 {
		return base
	}
	m.chooseSplitters(base)
	keys := m.partitionKeys()
	bases := make([][]summary.Entry, len(keys))
	for i, splitter := range m.splitters {
		count := findIndex(base, splitter)
		bases[i], base = base[:count], base[count:]
	}
	bases[len(m.splitters)] = base

	offsets := make([]int, len(keys)+1)
	parallel.Run(len(keys), func(i int) {
		sorter := sorterPool.Get().(*summary.KeySorter)
		defer sorterPool.Put(sorter)
		sorter.Sort(keys[i])
		offsets[i+1] = countUnion(bases[i], keys[i])
	})
	for i := range keys {
		offsets[i+1] += offsets[i]
	}
	sum := make([]summary.Entry, offsets[len(keys)])
	parallel.Run(len(keys), func(i int) { m.mergeRange(sum[offsets[i]:offsets[i+1]], bases[i], keys[i]) })
	return sum
}

// chooseSplitters divides base and the additions into ranges of about rangeEntryCount entries.
func (m *merger) chooseSplitters(base []summary.Entry) {
	const samplesPerRange = 16
	const stride = rangeEntryCount / samplesPerRange
	var samples []traffic.Key
	index := 0
	for _, entries := range append(m.segments, base) {
		for ; index < len(entries); index += stride {
			samples = append(samples, entries[index].Key)
		}
		index -= len(entries)
	}
	slices.SortFunc(samples, traffic.Key.Compare)
	rangeCount := min(1<<bits.Len(uint(len(samples)/samplesPerRange)), maxRangeCount)
	m.splitters = m.splitters[:0]
	for i := 1; i < rangeCount; i++ {
		m.splitters = append(m.splitters, samples[i*len(samples)/rangeCount])
	}
}

// findRange is a binary search of the splitters. Its comparisons are unpredictable, so it has no branch on them.
func findRange(splitters []traffic.Key, key traffic.Key) (index uint64) {
	for step := uint64(len(splitters)+1) / 2; step > 0; step /= 2 {
		splitter := &splitters[index+step-1]
		_, borrow := bits.Sub64(key.Value, splitter.Value, 0)
		_, borrow = bits.Sub64(uint64(key.Group), uint64(splitter.Group), borrow)
		index += step & (borrow - 1)
	}
	return index
}

// partitionKeys returns the keys of the additions in each range.
func (m *merger) partitionKeys() [][]summary.IndexedKey {
	starts := make([]int, len(m.segments)+1)
	for i, segment := range m.segments {
		starts[i+1] = starts[i] + len(segment)
	}
	keyCount := starts[len(m.segments)]
	m.rangeIndexes, m.keys = slices.Grow(m.rangeIndexes[:0], keyCount)[:keyCount], slices.Grow(m.keys[:0], keyCount)[:keyCount]
	// offsets first counts the keys of each segment in each range, and then has their position in m.keys.
	offsets := make([][maxRangeCount]int, len(m.segments))
	parallel.Run(len(m.segments), func(i int) {
		segment, rangeIndexes := m.segments[i], m.rangeIndexes[starts[i]:]
		for j := range segment {
			rangeIndexes[j] = uint8(findRange(m.splitters, segment[j].Key))
			offsets[i][rangeIndexes[j]]++
		}
	})
	keys, offset := make([][]summary.IndexedKey, len(m.splitters)+1), 0
	for rangeIndex := range keys {
		start := offset
		for i := range offsets {
			offsets[i][rangeIndex], offset = offset, offset+offsets[i][rangeIndex]
		}
		keys[rangeIndex] = m.keys[start:offset]
	}
	parallel.Run(len(m.segments), func(i int) {
		for j, rangeIndex := range m.rangeIndexes[starts[i]:starts[i+1]] {
			key := m.segments[i][j].Key
			m.keys[offsets[i][rangeIndex]] = summary.IndexedKey{Value: key.Value, Group: key.Group, Index: uint32(i<<segmentBits | j)}
			offsets[i][rangeIndex]++
		}
	})
	return keys
}

// countUnion returns the number of distinct keys in base and keys, which are both sorted.
func countUnion(base []summary.Entry, keys []summary.IndexedKey) int {
	count, i := len(base), 0
	for j, key := range keys {
		if j > 0 && key.Key() == keys[j-1].Key() {
			continue
		}
		for i < len(base) && isLess(base[i].Key, key.Key()) {
			i++
		}
		if i == len(base) || base[i].Key != key.Key() {
			count++
		}
	}
	return count
}

// mergeRange writes the sum of base and the entries of keys to sum, whose length is countUnion(base, keys).
func (m *merger) mergeRange(sum, base []summary.Entry, keys []summary.IndexedKey) {
	var buffer [64]summary.Entry
	i, count := 0, 0
	for batch := range slices.Chunk(keys, len(buffer)) {
		// The loads have a loop of their own, so that their cache misses overlap.
		for j, key := range batch {
			buffer[j] = m.segments[key.Index>>segmentBits][key.Index%(1<<segmentBits)]
		}
		for j := range batch {
			entry := &buffer[j]
			for ; i < len(base) && !isLess(entry.Key, base[i].Key); i, count = i+1, count+1 {
				sum[count] = base[i]
			}
			if count > 0 && sum[count-1].Key == entry.Key {
				sum[count-1].Accumulate(&entry.Counts)
			} else {
				sum[count] = *entry
				count++
			}
		}
	}
	copy(sum[count:], base[i:])
}
