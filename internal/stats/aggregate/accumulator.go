package aggregate

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// denseValueLimit exceeds every port, and the customer IDs of most clusters.
	denseValueLimit = 1 << 17
	// denseGrowthCount is a power of two that divides denseValueLimit.
	denseGrowthCount = 256
	// stepLength is the number of keys that are prefetched together.
	stepLength = 32
	// maxReservedCount limits the keys that are all assumed to be new.
	maxReservedCount = 2048
	// maximumSpan is the number of entries that share an element of accumulator.maxima.
	maximumSpan = 32
)

// accumulator sums entries in place, so adding a table costs that table's size alone. It needs a reset before its first use.
type accumulator struct {
	// dense has the keys of group 0 below denseValueLimit, by value. A key without packets is absent.
	dense []summary.Counts
	// entries has the other keys, in the order of their arrival. Heavy keys arrive early, and so share the cache.
	entries []summary.Entry
	// slots is a hash table with linear probing and a power-of-two length, at most half full. A slot is 0, or has
	// 1 + an index of entries in the bits below that length, and the rest of the key's hash above them.
	slots []uint32
	// maxima has the bits of the largest values in each maximumSpan entries, by getMeasureIndex.
	maxima [][2]uint64
	// expectedCount is the number of entries for which the first reserve makes room.
	expectedCount int
	// grownCount replaces it once entries is full.
	grownCount int
	// multiplier is random, because the senders of traffic choose the keys.
	multiplier uint64
}

// reset empties a, retains its memory, and prepares for about keyCount keys.
func (a *accumulator) reset(keyCount int) {
	a.dense, a.entries, a.maxima = a.dense[:0], a.entries[:0], a.maxima[:0]
	a.multiplier, a.expectedCount, a.grownCount = rand.Uint64()|1, keyCount, 0
	a.rehash(0)
}

// SeedHash may follow ResetKeys, before any key is added. The order of TakeEntries, which colliding hashes change,
// then depends only on seed and the added keys. The senders of traffic must not know seed.
func (s *Sums) SeedHash(seed uint64) { s.accumulator.multiplier = seed | 1 }

// hashKey sets the highest bit, so that no hash matches an empty slot.
func (a *accumulator) hashKey(key traffic.Key) uint32 {
	high, low := bits.Mul64(key.Value^bits.RotateLeft64(uint64(key.Group), 49)^0x9e3779b97f4a7c15, a.multiplier)
	return uint32((high^low)*0x9e3779b97f4a7c15>>32) | 1<<31
}

// rehash replaces the slots by enough for keyCount keys.
func (a *accumulator) rehash(keyCount int) {
	slotCount := 2 << bits.Len(uint(keyCount))
	if slotCount > cap(a.slots) {
		a.slots = allocateTable[uint32](slotCount)
	}
	a.slots = a.slots[:slotCount]
	clear(a.slots)
	mask := uint32(slotCount - 1)
	for i := range a.entries {
		hash := a.hashKey(a.entries[i].Key)
		position := hash & mask
		for a.slots[position] != 0 {
			position = (position + 1) & mask
		}
		a.slots[position] = hash&^mask | uint32(i+1)
	}
}

// reserve makes room for addedCount further entries.
func (a *accumulator) reserve(addedCount int) {
	keyCount := max(len(a.entries)+addedCount, a.expectedCount)
	if keyCount > cap(a.entries) {
		keyCount = max(keyCount, a.grownCount)
	}
	if 2*keyCount > len(a.slots) {
		a.rehash(keyCount)
	}
	a.entries = growTable(a.entries, keyCount)
	if missingCount := keyCount/maximumSpan + 1 - len(a.maxima); missingCount > 0 {
		a.maxima = append(a.maxima, make([][2]uint64, missingCount)...)
	}
}

func isDense(key traffic.Key) bool { return key.Group == 0 && key.Value < denseValueLimit }

// addColumns adds entries in any order.
func (a *accumulator) addColumns(columns *summary.Columns) {
	for keys := columns.Keys; len(keys) > 0; {
		if keys = addDense(a.dense, keys, columns.Counts); len(keys) == 0 {
			return
		}
		if isDense(keys[0].Key()) {
			a.growDense(int(keys[0].Value|(denseGrowthCount-1)) + 1)
			continue
		}
		hashedCount := 1
		for hashedCount < min(len(keys), maxReservedCount) && !isDense(keys[hashedCount].Key()) {
			hashedCount++
		}
		a.addHashed(keys[:hashedCount], columns.Counts)
		keys = keys[hashedCount:]
	}
}

// growDense allocates at most three times: append would allocate five times the final size.
func (a *accumulator) growDense(length int) {
	if length > cap(a.dense) {
		capacity := denseValueLimit
		for _, smaller := range []int{1 << 16, 1 << 12} {
			if length <= smaller {
				capacity = smaller
			}
		}
		a.dense = append(make([]summary.Counts, 0, capacity), a.dense...)
	}
	clear(a.dense[len(a.dense):length])
	a.dense = a.dense[:length]
}

// addDense adds keys up to the first that is outside dense, and returns them from there on.
// Inlining it would spill its loop variables to the stack.
//
//go:noinline
func addDense(dense []summary.Counts, keys []summary.IndexedKey, counts []summary.Counts) []summary.IndexedKey {
	for i, key := range keys {
		if key.Group != 0 || key.Value >= uint64(len(dense)) {
			return keys[i:]
		}
		dense[key.Value].Accumulate(&counts[key.Index])
	}
	return nil
}

// appendDense appends the entries of a.dense, in key order.
func (a *accumulator) appendDense(entries []summary.Entry) []summary.Entry {
	entries = slices.Grow(entries, len(a.dense))
	for value := range a.dense {
		if counts := &a.dense[value]; counts.Packets.Value > 0 {
			entries = append(entries, summary.Entry{Key: traffic.Key{Value: uint64(value)}, Counts: *counts})
		}
	}
	return entries
}

// addEntries adds entries to the hash table, also those that belong in a.dense. It overwrites columns.
func (a *accumulator) addEntries(entries []summary.Entry, columns *summary.Columns) {
	columns.Reset()
	for i := range entries {
		columns.Append(entries[i].Key, &entries[i].Counts)
	}
	a.addHashed(columns.Keys, columns.Counts)
}

// addHashed adds the entries that keys and counts hold in the form of summary.Columns. Three steps of keys are in
// different stages at a time, so the cache misses of two overlap with the work on the third.
func (a *accumulator) addHashed(keys []summary.IndexedKey, counts []summary.Counts) {
	a.reserve(len(keys))
	var steps [2]step
	var hashed, located []summary.IndexedKey
	for even, odd := &steps[0], &steps[1]; len(keys)+len(hashed)+len(located) > 0; even, odd = odd, even {
		next := keys[:min(len(keys), stepLength)]
		a.hashKeys(next, even)
		a.locateKeys(hashed, odd)
		for index := 0; index < len(located); {
			if index = a.addCounts(located, index, even, counts); index < len(located) {
				even.indexes[index] = a.insertKey(located[index].Key())
			}
		}
		keys, hashed, located = keys[len(next):], next, hashed
	}
}

// step has the hash of each of up to stepLength keys, and its index in accumulator.entries.
type step struct{ hashes, indexes [stepLength]uint32 }

// hashKeys sets s.hashes, and prefetches the slots.
func (a *accumulator) hashKeys(keys []summary.IndexedKey, s *step) {
	hashes := s.hashes[:len(keys)]
	for i, key := range keys {
		hashes[i] = a.hashKey(key.Key())
	}
	prefetchSlots(a.slots, hashes)
}

// locateKeys sets s.indexes, appends the entries of new keys, and prefetches the others. It compares
// only hashes, so a few keys get the index of another.
func (a *accumulator) locateKeys(keys []summary.IndexedKey, s *step) {
	entryCount := len(a.entries)
	a.entries = a.entries[:s.assignIndexes(a.slots, len(keys), uint32(entryCount))]
	// newKeys[0] receives the keys that have an earlier entry, since a branch would be unpredictable.
	var newKeys [stepLength + 1]uint8
	for i := range slices.Backward(keys) {
		position := int(s.indexes[i]) + 1 - entryCount
		newKeys[position&^(position>>63)] = uint8(i)
	}
	for i := range a.entries[entryCount:] {
		a.entries[entryCount+i] = summary.Entry{Key: keys[newKeys[i+1]].Key()}
	}
	prefetchEntries(a.entries, s.indexes[:len(keys)])
}

// assignIndexes sets the first length of s.indexes from slots. It gives each hash that slots
// lacks the next index from entryCount on, and returns the new number of entries.
//
//go:noinline
func (s *step) assignIndexes(slots []uint32, length int, entryCount uint32) uint32 {
	mask := uint32(len(slots) - 1)
	for i, hash := range s.hashes[:length] {
		position := hash & mask
		for min(slots[position], slots[position]^hash) > mask {
			position = (position + 1) & mask
		}
		slot := slots[position]
		isNew := ^slot >> 31
		entryCount += isNew
		slot |= (hash&^mask | entryCount) & -isNew
		slots[position], s.indexes[i] = slot, slot&mask-1
	}
	return entryCount
}

// addCounts adds keys from the given index on. It returns the index of the first whose entry has another key, or len(keys).
func (a *accumulator) addCounts(keys []summary.IndexedKey, index int, s *step, counts []summary.Counts) int {
	entries, maxima, indexes := a.entries, a.maxima, s.indexes[:len(keys)]
	for ; uint(index) < uint(len(keys)); index++ {
		key, entry := &keys[index], &entries[indexes[index]]
		if entry.Key != key.Key() {
			break
		}
		entry.Accumulate(&counts[key.Index])
		// Floats that are not negative order as their bits do.
		maximum := &maxima[indexes[index]/maximumSpan]
		maximum[0] = max(maximum[0], math.Float64bits(entry.Packets.Value))
		maximum[1] = max(maximum[1], math.Float64bits(entry.Bytes.Value))
	}
	return index
}

// insertKey returns the index of key in a.entries, where it appends a new one. There must be room for that.
func (a *accumulator) insertKey(key traffic.Key) uint32 {
	hash := a.hashKey(key)
	index := findIndex(a.slots, a.entries, key, hash)
	if index < 0 {
		a.entries = append(a.entries, summary.Entry{Key: key})
		a.slots[^index] = hash&^uint32(len(a.slots)-1) | uint32(len(a.entries))
		index = len(a.entries) - 1
	}
	return uint32(index)
}

// findIndex returns the index of key in entries, or else the complement of its free slot's position.
func findIndex(slots []uint32, entries []summary.Entry, key traffic.Key, hash uint32) int {
	mask := uint32(len(slots) - 1)
	for position := hash; ; position++ {
		slot := slots[position&mask]
		if slot == 0 {
			return ^int(position & mask)
		}
		if slot^hash <= mask && entries[slot&mask-1].Key == key {
			return int(slot&mask - 1)
		}
	}
}

// findCounts returns the sums of key, or nil.
func (a *accumulator) findCounts(key traffic.Key) *summary.Counts {
	if isDense(key) && key.Value < uint64(len(a.dense)) && a.dense[key.Value].Packets.Value > 0 {
		return &a.dense[key.Value]
	}
	if index := findIndex(a.slots, a.entries, key, a.hashKey(key)); index >= 0 {
		return &a.entries[index].Counts
	}
	return nil
}

// scanAtLeast calls visit for each key whose estimate is at least *minValue, which visit may raise.
func (a *accumulator) scanAtLeast(measure traffic.Measure, minValue *float64, visit func(traffic.Key, *summary.Counts)) {
	measureIndex := getMeasureIndex(measure)
	getValue := func(counts *summary.Counts) float64 {
		return [2]float64{counts.Packets.Value, counts.Bytes.Value}[measureIndex]
	}
	for value := range a.dense {
		if counts := &a.dense[value]; getValue(counts) >= *minValue && counts.Packets.Value > 0 {
			visit(traffic.Key{Value: uint64(value)}, counts)
		}
	}
	for start := 0; start < len(a.entries); start += maximumSpan {
		if math.Float64frombits(a.maxima[start/maximumSpan][measureIndex]) < *minValue {
			continue
		}
		for i := start; i < min(start+maximumSpan, len(a.entries)); i++ {
			if entry := &a.entries[i]; getValue(&entry.Counts) >= *minValue {
				visit(entry.Key, &entry.Counts)
			}
		}
	}
}

// findCutoff returns the larger of minValue and the estimate of rank rowCount.
func (a *accumulator) findCutoff(measure traffic.Measure, rowCount int, minValue float64) float64 {
	var values []float64
	trimValues := func() {
		if len(values) >= rowCount {
			slices.Sort(values)
			values = slices.Delete(values, 0, len(values)-rowCount)
			minValue = values[0]
		}
	}
	a.scanAtLeast(measure, &minValue, func(_ traffic.Key, counts *summary.Counts) {
		if values = append(values, counts.Select(measure).Value); len(values)/2 >= rowCount {
			trimValues()
		}
	})
	trimValues()
	return minValue
}

func (a *accumulator) countBytes() int {
	return 32*cap(a.dense) + entryBytes*cap(a.entries) + 4*cap(a.slots) + 16*cap(a.maxima)
}
