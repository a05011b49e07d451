package aggregate

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sumSummaryParameters is sumParameters for the tables of distinct edges.
func (a *Aggregate) sumSummaryParameters(sources []*summary.Table) *Table {
	var hasher *sketch.CellHasher
	if a.config.Schema.Kind == traffic.SketchCount {
		hasher = new(sketch.NewCellHasher(a.config.Schema.HashSecret, a.config.Epoch))
	}
	computeScopes := func(header *summary.Header, weight float64) Scopes {
		return Scopes{header.ComputeScope(traffic.Packets, weight), header.ComputeScope(traffic.Bytes, weight)}
	}
	// Nearly all edges exempt the same keys from rounding, so a run of them shares one map.
	var runs []*Table
	for len(sources) > 0 {
		run, keys := &Table{Hasher: hasher, KeyScopes: map[traffic.Key]Scopes{}}, sources[0].UnroundedKeys
		var unrounded Scopes
		for ; len(sources) > 0 && slices.Equal(sources[0].UnroundedKeys, keys); sources = sources[1:] {
			source := sources[0]
			run.Scopes = run.Scopes.Add(computeScopes(source.Header, source.Weight()))
			run.Candidates = append(run.Candidates, source.Candidates...)
			unrounded = unrounded.Add(computeScopes(source.Header, source.UnroundedWeight()))
		}
		for _, key := range keys {
			run.KeyScopes[key] = unrounded
		}
		runs = append(runs, run)
	}
	return sumParameters(runs)
}

// mergeSummaries returns the sum of the tables of distinct edges.
func (a *Aggregate) mergeSummaries(sources []*summary.Table) (*Table, error) {
	sum := a.sumSummaryParameters(sources)
	var err error
	if len(sources) == 1 {
		sum.Entries, err = sources[0].AppendEntries(nil)
		return sum, err
	}
	accumulator := acquireAccumulator()
	defer accumulatorPool.Put(accumulator)
	for _, source := range sources {
		if err := source.Scan(accumulator.add); err != nil {
			return nil, err
		}
	}
	sum.Entries = accumulator.appendSorted(nil)
	return sum, nil
}

// accumulator sums entries by key in a hash table with linear probing.
type accumulator struct {
	// slots has a power-of-two length, and holds 1 + an index of entries, or 0.
	slots   []uint32
	entries []summary.Entry
	// multiplier is random, because the senders of traffic choose the keys.
	multiplier uint64
	keys       []summary.IndexedKey
	sorter     summary.KeySorter
}

var accumulatorPool = sync.Pool{New: func() any { return &accumulator{multiplier: rand.Uint64() | 1} }}

func acquireAccumulator() *accumulator {
	a := accumulatorPool.Get().(*accumulator)
	a.slots, a.entries = a.slots[:0], a.entries[:0]
	return a
}

func (a *accumulator) findSlot(key traffic.Key) *uint32 {
	high, low := bits.Mul64(key.Value^bits.RotateLeft64(uint64(key.Group), 49)^0x9e3779b97f4a7c15, a.multiplier)
	for index := (high ^ low) * 0x9e3779b97f4a7c15 >> 32; ; index++ {
		if slot := &a.slots[index&uint64(len(a.slots)-1)]; *slot == 0 || a.entries[*slot-1].Key == key {
			return slot
		}
	}
}

func (a *accumulator) add(entries []summary.Entry) {
	if neededCount := 2 * (len(a.entries) + len(entries)); neededCount > len(a.slots) {
		slotCount := 2 << bits.Len(uint(neededCount))
		a.slots = slices.Grow(a.slots[:0], slotCount)[:slotCount]
		clear(a.slots)
		for i := range a.entries {
			*a.findSlot(a.entries[i].Key) = uint32(i + 1)
		}
	}
	for i := range entries {
		if slot := a.findSlot(entries[i].Key); *slot == 0 {
			a.entries = append(a.entries, entries[i])
			*slot = uint32(len(a.entries))
		} else {
			sum := &a.entries[*slot-1]
			sum.Counts = sum.Add(entries[i].Counts)
		}
	}
}

func (a *accumulator) appendSorted(entries []summary.Entry) []summary.Entry {
	a.keys = a.keys[:0]
	for i := range a.entries {
		key := a.entries[i].Key
		a.keys = append(a.keys, summary.IndexedKey{Value: key.Value, Group: key.Group, Index: uint32(i)})
	}
	a.sorter.Sort(a.keys)
	entries = slices.Grow(entries, len(a.keys))
	for _, key := range a.keys {
		entries = append(entries, a.entries[key.Index])
	}
	return entries
}

// rangeEntryCount is the input of one step of mergeRuns. It keeps the step within the second-level cache.
const rangeEntryCount = 16 << 10

// mergeRuns returns the sorted sum of sorted runs. It merges ranges of keys in parallel. The longest
// run, which is the previous sum when a few summaries are added, is only copied and never hashed.
func mergeRuns(runs [][]summary.Entry) []summary.Entry {
	if len(runs) == 0 {
		return nil
	}
	slices.SortStableFunc(runs, func(a, b []summary.Entry) int { return len(b) - len(a) })
	ranges := splitRuns(runs)
	// others[i] is the sum of range i over all runs but the longest. Range i starts at offsets[i] in the result.
	others, offsets := make([][]summary.Entry, len(ranges)), make([]int, len(ranges)+1)
	parallel.Run(len(ranges), func(i int) {
		if others[i] = ranges[i][len(runs)-1]; len(runs) != 2 {
			accumulator := acquireAccumulator()
			defer accumulatorPool.Put(accumulator)
			for _, run := range ranges[i][1:] {
				accumulator.add(run)
			}
			others[i] = accumulator.appendSorted(nil)
		}
		offsets[i+1] = countUnion(ranges[i][0], others[i])
	})
	for i := range ranges {
		offsets[i+1] += offsets[i]
	}
	sum := make([]summary.Entry, offsets[len(ranges)])
	parallel.Run(len(ranges), func(i int) { mergePair(sum[offsets[i]:offsets[i+1]], ranges[i][0], others[i]) })
	return sum
}

// splitRuns divides the keys into ascending ranges of about rangeEntryCount entries, and returns each run's part of each range.
func splitRuns(runs [][]summary.Entry) (ranges [][][]summary.Entry) {
	const samplesPerRange = 32
	const stride = rangeEntryCount / samplesPerRange
	var samples []traffic.Key
	index := 0
	for _, run := range runs {
		for ; index < len(run); index += stride {
			samples = append(samples, run[index].Key)
		}
		index -= len(run)
	}
	slices.SortFunc(samples, traffic.Key.Compare)
	remaining := slices.Clone(runs)
	for end := samplesPerRange; end < len(samples); end += samplesPerRange {
		parts := make([][]summary.Entry, len(runs))
		for i, run := range remaining {
			count := findIndex(run, samples[end])
			parts[i], remaining[i] = run[:count], run[count:]
		}
		ranges = append(ranges, parts)
	}
	return append(ranges, remaining)
}

// countUnion returns the number of distinct keys in two sorted runs.
func countUnion(a, b []summary.Entry) int {
	count, i := len(a)+len(b), 0
	for j := range b {
		for i < len(a) && isLess(a[i].Key, b[j].Key) {
			i++
		}
		if i < len(a) && a[i].Key == b[j].Key {
			count--
		}
	}
	return count
}

// mergePair writes the sum of two sorted runs to sum, whose length is countUnion(a, b).
func mergePair(sum, a, b []summary.Entry) {
	i, count := 0, 0
	for j := range b {
		for ; i < len(a) && isLess(a[i].Key, b[j].Key); i, count = i+1, count+1 {
			sum[count] = a[i]
		}
		if sum[count] = b[j]; i < len(a) && a[i].Key == b[j].Key {
			sum[count].Counts = a[i].Add(b[j].Counts)
			i++
		}
		count++
	}
	copy(sum[count:], a[i:])
}
