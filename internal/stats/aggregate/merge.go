package aggregate

import (
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// batchEntryCount is the number of entries up to which small tables are added together, so that their cache misses overlap.
const batchEntryCount = 512

// Buffer is the memory in which one goroutine builds tables. The zero value is ready for use.
type Buffer struct {
	sums    accumulator
	columns summary.Columns
	sorter  summary.KeySorter
	// sorted is the result of sortEntries, and merged that of mergeWith.
	sorted, merged []summary.Entry
}

// A sync.Pool would hold a buffer for each processor, and drop those that are used once an epoch. So up to
// maxFreeCount buffers of at most maxFreeBytes together are retained for good, and only the others are in overflowBuffers.
const maxFreeCount, maxFreeBytes = 3, 48 << 20

var (
	freeMutex       sync.Mutex
	freeBuffers     []*Buffer
	overflowBuffers = sync.Pool{New: func() any { return new(Buffer) }}
)

// AcquireBuffer returns a Buffer that the caller must Release.
func AcquireBuffer() *Buffer {
	freeMutex.Lock()
	defer freeMutex.Unlock()
	if len(freeBuffers) == 0 {
		return overflowBuffers.Get().(*Buffer)
	}
	b := freeBuffers[len(freeBuffers)-1]
	freeBuffers = slices.Delete(freeBuffers, len(freeBuffers)-1, len(freeBuffers))
	return b
}

// Release ends the use of a result of AcquireBuffer.
func (b *Buffer) Release() {
	freeMutex.Lock()
	defer freeMutex.Unlock()
	byteCount := b.countBytes()
	for _, free := range freeBuffers {
		byteCount += free.countBytes()
	}
	if byteCount <= maxFreeBytes && len(freeBuffers) < maxFreeCount {
		freeBuffers = append(freeBuffers, b)
	} else {
		overflowBuffers.Put(b)
	}
}

func (b *Buffer) countBytes() int {
	return b.sums.countBytes() + entryBytes*(cap(b.sorted)+cap(b.merged)+cap(b.columns.Keys))
}

func countEntries(sources []*summary.Table) (entryCount int) {
	for _, source := range sources {
		entryCount += source.EntryCount
	}
	return entryCount
}

// guessKeyCount returns a number of distinct keys that spares the sum of sources most of its growth.
// Nearly all customers and ports are dense, and need no room in the hash table.
func guessKeyCount(sources []*summary.Table) int {
	if len(sources) == 0 || sources[0].Dimension == traffic.Customer || sources[0].Dimension == traffic.DstPort {
		return 0
	}
	var usualCount, floodCount int
	for _, source := range sources {
		if source.Header.Budget.IsFlood {
			floodCount += source.EntryCount
		} else {
			usualCount += source.EntryCount
		}
	}
	// The spoofed keys of a flood do not repeat among edges.
	return min(usualCount/3, 1<<19) + floodCount*3/4
}

// maxSparseEntryCount entries are hashed in less time than it takes to clear and scan the dense array of all ports.
const maxSparseEntryCount = 8 << 10

// sumSources replaces b.sums by the sum of sources, of which the caller may read only the entries and the dense array.
func (b *Buffer) sumSources(sources []*summary.Table) error {
	entryCount := countEntries(sources)
	if len(sources) > 1 && entryCount > maxSparseEntryCount {
		b.sums.reset(guessKeyCount(sources))
		return b.sums.addSources(sources, &b.columns)
	}
	b.sums.reset(0)
	b.columns.Reset()
	for i, source := range sources {
		summary.PrefetchTables(sources[i+1:])
		if err := source.AppendColumns(&b.columns); err != nil {
			return err
		}
	}
	if len(sources) > 1 {
		b.sums.addHashed(b.columns.Keys, b.columns.Counts)
		return nil
	}
	entries := growTable(b.sums.entries, len(b.columns.Keys))
	for _, key := range b.columns.Keys {
		// Only a renumbered table can repeat a key.
		if last := len(entries) - 1; last >= 0 && entries[last].Key == key.Key() {
			entries[last].Accumulate(&b.columns.Counts[key.Index])
		} else {
			entries = append(entries, summary.Entry{Key: key.Key(), Counts: b.columns.Counts[key.Index]})
		}
	}
	b.sums.entries = entries
	return nil
}

// addSources overwrites columns.
func (a *accumulator) addSources(sources []*summary.Table, columns *summary.Columns) error {
	columns.Reset()
	for i, source := range sources {
		summary.PrefetchTables(sources[i+1:])
		if err := source.AppendColumns(columns); err != nil {
			return err
		}
		if len(columns.Keys) >= batchEntryCount || i == len(sources)-1 {
			a.addColumns(columns)
			columns.Reset()
		}
	}
	return nil
}

// sortEntries returns the content of sums in key order. The result is valid until the next call.
func (b *Buffer) sortEntries(sums *accumulator) []summary.Entry {
	sorted := sums.appendDense(b.sorted[:0])
	entries := sums.entries
	keys := growTable(b.columns.Keys[:0], len(entries))[:len(entries)]
	for i := range entries {
		keys[i] = summary.IndexedKey{Value: entries[i].Key.Value, Group: entries[i].Key.Group, Index: uint32(i)}
	}
	b.sorter.Sort(keys)
	b.sorted = growTable(sorted, len(sorted)+len(keys))[:len(sorted)+len(keys)]
	hashed := b.sorted[len(sorted):]
	for i, key := range keys {
		hashed[i] = entries[key.Index]
	}
	b.columns.Keys = keys
	return b.sorted
}

// mergeWith returns the sum of added, which is sorted, and of the entries of base within keys.
// The result is valid until the next call.
func (b *Buffer) mergeWith(added []summary.Entry, base Entries, keys traffic.KeyRange) []summary.Entry {
	if len(base) == 0 {
		return added
	}
	merged := b.merged[:0]
	for entries := range base.selectRange(keys) {
		for i := range entries {
			entry := &entries[i]
			for ; len(added) > 0 && isLess(added[0].Key, entry.Key); added = added[1:] {
				merged = append(merged, added[0])
			}
			if merged = append(merged, *entry); len(added) > 0 && added[0].Key == entry.Key {
				merged[len(merged)-1].Accumulate(&added[0].Counts)
				added = added[1:]
			}
		}
	}
	merged = append(merged, added...)
	b.merged = merged
	return merged
}
