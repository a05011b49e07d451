package aggregate

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// mergeSummaries returns the sum of the tables of distinct edges.
func (a *Aggregate) mergeSummaries(sources []*summary.Table) (*Table, error) {
	var hasher *sketch.CellHasher
	if a.config.Schema.Kind == traffic.SketchCount {
		hasher = new(sketch.NewCellHasher(a.config.Schema.HashSecret, a.config.Epoch))
	}
	parameters := make([]*Table, len(sources))
	for i, source := range sources {
		computeScopes := func(weight float64) Scopes {
			return Scopes{source.Header.ComputeScope(traffic.Packets, weight), source.Header.ComputeScope(traffic.Bytes, weight)}
		}
		parameters[i] = &Table{Scopes: computeScopes(source.Weight()), Hasher: hasher, Candidates: source.Candidates}
		if len(source.UnroundedKeys) > 0 {
			parameters[i].KeyScopes = make(map[traffic.Key]Scopes, len(source.UnroundedKeys))
		}
		for _, key := range source.UnroundedKeys {
			parameters[i].KeyScopes[key] = computeScopes(source.UnroundedWeight())
		}
	}
	sum := sumParameters(parameters)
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

// mergeRuns returns the sorted sum of sorted runs.
func mergeRuns(runs [][]summary.Entry) []summary.Entry {
	accumulator := acquireAccumulator()
	defer accumulatorPool.Put(accumulator)
	for _, run := range runs {
		accumulator.add(run)
	}
	return accumulator.appendSorted(nil)
}
