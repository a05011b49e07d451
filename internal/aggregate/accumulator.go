package aggregate

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// minSpanEntryCount is the least work that repays a further accumulator, whose keys mostly repeat the others'.
	minSpanEntryCount = 100_000
	maxSpanCount      = 8
)

// mergeSummaries returns the sorted sum of base, which is sorted, and sources. Each worker
// sums a span of the sources by hashing, so that only its distinct keys are sorted.
func mergeSummaries(base []summary.Entry, sources []*summary.Table) ([]summary.Entry, error) {
	if len(base) == 0 && len(sources) == 1 {
		return sources[0].AppendEntries(nil)
	}
	spans := splitSources(sources)
	accumulators, sums, errs := make([]*accumulator, len(spans)), make([][]summary.Entry, len(spans)), make([]error, len(spans))
	for i := range spans {
		accumulators[i] = accumulatorPool.acquire()
		defer func() { accumulatorPool.release(accumulators[i], cap(accumulators[i].entries)) }()
	}
	parallel.Run(len(spans), func(i int) { sums[i], errs[i] = accumulators[i].sumTables(spans[i]) })
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return mergeEntries(base, sums), nil
}

// splitSources divides sources into consecutive spans with about equal numbers of entries.
func splitSources(sources []*summary.Table) (spans [][]*summary.Table) {
	totalCount := 0
	for _, source := range sources {
		totalCount += source.EntryCount
	}
	spanCount := min(totalCount/minSpanEntryCount, parallel.CountWorkers(), maxSpanCount)
	start, entryCount := 0, 0
	for i, source := range sources {
		if len(spans)+1 < spanCount && entryCount*spanCount >= totalCount*(len(spans)+1) {
			spans, start = append(spans, sources[start:i]), i
		}
		entryCount += source.EntryCount
	}
	return append(spans, sources[start:])
}

// directValueLimit exceeds every port, and the customer IDs of most clusters.
const directValueLimit = 1 << 17

// accumulator sums entries by key.
type accumulator struct {
	// direct is indexed by the keys of group 0 that are below directValueLimit.
	direct []summary.Counts
	// slots is a hash table of the other keys, with linear probing and a power-of-two length. A slot
	// is 0, or has 1 + an index of entries in the bits below that length, and the key's hash in the others.
	slots   []uint32
	entries []summary.Entry
	// multiplier is random, because the senders of traffic choose the keys.
	multiplier uint64
	// touched keeps the compiler from removing the loads that warm the cache.
	touched uint32
}

var accumulatorPool scratchPool[accumulator]

// sumTables returns one entry for each key of sources, in any order. They are valid until the next call.
func (a *accumulator) sumTables(sources []*summary.Table) ([]summary.Entry, error) {
	a.direct, a.slots, a.entries, a.multiplier = a.direct[:0], a.slots[:0], a.entries[:0], rand.Uint64()|1
	for _, source := range sources {
		if err := source.Scan(a.add); err != nil {
			return nil, err
		}
	}
	for value := range a.direct {
		if counts := &a.direct[value]; counts.Packets.Value > 0 {
			a.entries = append(a.entries, summary.Entry{Key: traffic.Key{Value: uint64(value)}, Counts: *counts})
		}
	}
	return a.entries, nil
}

// add sums a batch of entries that is sorted by key.
func (a *accumulator) add(batch []summary.Entry) {
	directCount := findIndex(batch, traffic.Key{Value: directValueLimit})
	if directCount > 0 {
		a.addDirect(batch[:directCount])
	}
	if directCount < len(batch) {
		a.addHashed(batch[directCount:])
	}
}

func (a *accumulator) addDirect(batch []summary.Entry) {
	if missingCount := int(batch[len(batch)-1].Key.Value) + 1 - len(a.direct); missingCount > 0 {
		a.direct = append(a.direct, make([]summary.Counts, missingCount)...)
	}
	direct := a.direct
	for i := range batch {
		direct[batch[i].Key.Value].Accumulate(&batch[i].Counts)
	}
}

func (a *accumulator) hashKey(key traffic.Key) uint64 {
	high, low := bits.Mul64(key.Value^bits.RotateLeft64(uint64(key.Group), 49)^0x9e3779b97f4a7c15, a.multiplier)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

func (a *accumulator) addHashed(batch []summary.Entry) {
	a.reserveSlots(len(a.entries) + len(batch))
	slots, entries, mask := a.slots, a.entries, uint32(len(a.slots)-1)
	// This loop has no unpredictable branch, so its cache misses overlap.
	var touched uint32
	for i := range batch {
		touched += slots[uint32(a.hashKey(batch[i].Key)>>32)&mask]
	}
	for i := range batch {
		entry := &batch[i]
		hash := uint32(a.hashKey(entry.Key) >> 32)
		for index := hash; ; index++ {
			slot := &slots[index&mask]
			if *slot == 0 {
				entries = append(entries, *entry)
				*slot = hash&^mask | uint32(len(entries))
				break
			}
			if (*slot^hash)&^mask == 0 {
				if sum := &entries[*slot&mask-1]; sum.Key == entry.Key {
					sum.Accumulate(&entry.Counts)
					break
				}
			}
		}
	}
	a.entries, a.touched = entries, touched
}

// reserveSlots keeps the hash table at most half full with entryCount entries.
func (a *accumulator) reserveSlots(entryCount int) {
	if 2*entryCount <= len(a.slots) {
		return
	}
	slotCount := 4 << bits.Len(uint(entryCount))
	a.slots = slices.Grow(a.slots[:0], slotCount)[:slotCount]
	clear(a.slots)
	mask := uint32(slotCount - 1)
	for i := range a.entries {
		hash := uint32(a.hashKey(a.entries[i].Key) >> 32)
		index := hash
		for a.slots[index&mask] != 0 {
			index++
		}
		a.slots[index&mask] = hash&^mask | uint32(i+1)
	}
}
