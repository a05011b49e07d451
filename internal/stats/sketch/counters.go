package sketch

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// slotsPerEntry is the inverse of the highest load factor of the index.
	slotsPerEntry = 4
	minSlotCount  = 1 << 10
	// maxCapacityRatio limits the capacity that reset retains, relative to the entries last used.
	maxCapacityRatio = 4
	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// counters is a hash table that grows to maxEntryCount entries, and then frees entries
// by threshold sampling. journal/sketch-table.md compares its layout with others.
type counters struct {
	// entries is in order of insertion. Element 0 has an impossible key, so that a lookup
	// that finds nothing needs no branch.
	entries []Entry
	// slots is the index, with linear probing and a power-of-two length. A slot is 0,
	// or the entry's index in the bits of len(slots)-1 and the key's hash in the rest.
	slots         []uint32
	maxEntryCount int
	// isPreallocated keeps reset from releasing memory.
	isPreallocated bool
	// threshold is a power of two that never falls between resets. Only a pinned entry's Count can be below it.
	threshold uint64
	// exemptValues is the table's part of Config.ExemptKeys. From the first compaction on, those keys
	// have the pinnedCount entries after element 0.
	exemptValues []uint64
	pinnedCount  int
	seeds        [2]uint64
	random       sampler.Random
}

// reset empties c. It retains memory that suits the previous contents, which saves
// growing again in every epoch, and releases that of an earlier peak.
func (c *counters) reset(maxEntryCount int, seeds *rand.PCG) {
	if len(c.entries) != 1 {
		slotCount := max(minSlotCount, min(len(c.slots), 2*slotsPerEntry<<bits.Len(uint(len(c.entries)))))
		if !c.isPreallocated && cap(c.entries) > maxCapacityRatio*len(c.entries) {
			c.entries = make([]Entry, 0, len(c.entries))
			c.slots = nil
		}
		c.resizeIndex(slotCount)
		c.entries = append(c.entries[:0], Entry{Key: traffic.Key{Group: math.MaxUint32}})
	}
	c.maxEntryCount = maxEntryCount
	c.threshold = 1
	c.exemptValues, c.pinnedCount = nil, 0
	c.seeds = [2]uint64{seeds.Uint64(), seeds.Uint64()}
	c.random = sampler.Random(seeds.Uint64())
}

// preallocate obtains all the memory that c can need until its next reset.
func (c *counters) preallocate() {
	c.isPreallocated = true
	c.entries = reserve(c.entries, c.maxEntryCount+1)
	c.slots = reserve(c.slots, c.maxEntryCount*slotsPerEntry)
}

// reserve raises the capacity of s. Unlike slices.Grow, it does not write to the new pages.
func reserve[T any](s []T, capacity int) []T {
	if cap(s) >= capacity {
		return s
	}
	return append(make([]T, 0, capacity), s...)
}

// resizeIndex empties the index.
func (c *counters) resizeIndex(slotCount int) {
	c.slots = reserve(c.slots[:0], slotCount)[:slotCount]
	clear(c.slots)
}

// hashKey needs its second multiplication: without it, keys at some strides cluster under every seed.
func (c *counters) hashKey(group uint32, value uint64) uint32 {
	return uint32(foldProduct((value^c.seeds[0])+uint64(group)*c.seeds[1], hashMultiplier) * hashMultiplier >> 32)
}

// add applies one update to the key with the given hash.
func (c *counters) add(hash, group uint32, value, count, bytes uint64) {
	key := traffic.Key{Group: group, Value: value}
	mask := uint32(len(c.slots) - 1)
	position := hash
	for ; c.slots[position&mask] != 0; position++ {
		if slot := c.slots[position&mask]; slot^hash <= mask && c.entries[slot&mask].Key == key {
			c.entries[slot&mask].Count += count
			c.entries[slot&mask].Bytes += bytes
			return
		}
	}
	if count, bytes = c.resample(count, bytes); count == 0 {
		return
	}
	c.slots[position&mask] = hash&^mask | uint32(len(c.entries))
	c.entries = append(c.entries, Entry{key, count, bytes})
	switch {
	case len(c.entries) > c.maxEntryCount:
		c.compact()
		c.rebuildIndex(len(c.slots))
	case len(c.entries) > len(c.slots)/slotsPerEntry+1:
		c.rebuildIndex(2 * len(c.slots))
	}
}

// resample keeps a count below the threshold with probability count / threshold, and
// divides count and bytes by that probability, which leaves their expectations
// unchanged. Otherwise it returns zeros.
func (c *counters) resample(count, bytes uint64) (newCount, newBytes uint64) {
	if count >= c.threshold {
		return count, bytes
	}
	var draw uint64
	draw, c.random = c.random.Next()
	if draw &= c.threshold - 1; draw >= count {
		return 0, 0
	}
	// draw is now uniform below count, so adding it rounds the quotient without bias.
	high, low := bits.Mul64(bytes, c.threshold)
	low, carry := bits.Add64(low, draw, 0)
	newBytes, _ = bits.Div64(high+carry, low, count)
	return c.threshold, newBytes
}

// compact frees at least one entry. It invalidates the index.
func (c *counters) compact() {
	if c.pinnedCount < len(c.exemptValues) {
		c.pinExemptKeys()
	} else {
		c.resampleEntries(c.maxEntryCount)
	}
}

// resampleEntries doubles the threshold until len(c.entries) is at most maxLength, which must exceed 1 + c.pinnedCount.
func (c *counters) resampleEntries(maxLength int) {
	for len(c.entries) > maxLength {
		c.threshold *= 2
		kept := c.entries[:1+c.pinnedCount]
		for _, entry := range c.entries[1+c.pinnedCount:] {
			if entry.Count, entry.Bytes = c.resample(entry.Count, entry.Bytes); entry.Count != 0 {
				kept = append(kept, entry)
			}
		}
		c.entries = kept
	}
}

func (c *counters) rebuildIndex(slotCount int) {
	c.resizeIndex(slotCount)
	slots := c.slots
	mask := uint32(slotCount - 1)
	for i := 1; i < len(c.entries); i++ {
		key := c.entries[i].Key
		hash := c.hashKey(key.Group, key.Value)
		position := hash
		for slots[position&mask] != 0 {
			position++
		}
		slots[position&mask] = hash&^mask | uint32(i)
	}
}

func (c *counters) copyEntries() []Entry { return slices.Clone(c.entries[1:]) }

// fillTable sets the entries of table, to a copy, and its parameters of compaction.
func (c *counters) fillTable(table *Table) {
	table.Entries = append(takeEntryBuffer(table.Dimension), c.entries[1:]...)
	if c.pinnedCount > 0 {
		table.Entries = slices.DeleteFunc(table.Entries, func(entry Entry) bool { return entry.Count == 0 })
		table.ExemptValues = c.exemptValues
	}
	table.Threshold = c.threshold
	table.CompactionVariance = float64(c.threshold) * float64(c.threshold-1)
}
