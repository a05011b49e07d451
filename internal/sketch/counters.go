package sketch

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/prefetch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// batchLength is the number of updates whose cache misses overlap.
	batchLength = 256
	// slotsPerEntry is the inverse of the highest load factor of the index.
	slotsPerEntry = 4
	minSlotCount  = 1 << 10
)

// column holds one field of a batch of updates.
type column [batchLength]uint64

// batch is a sequence of updates, stored by column so that dimensions share them.
type batch struct {
	groups, values, counts, bytes *column
	length                        int
}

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
	// threshold is a power of two that never falls between resets. No entry's Count is below it.
	threshold uint64
	seeds     [2]uint64
	random    rand.PCG
}

// reset empties c and retains its memory. The index keeps a size that suits the
// previous contents, which saves growing it again in every epoch.
func (c *counters) reset(maxEntryCount int, seeds *rand.PCG) {
	if len(c.entries) != 1 {
		c.resizeIndex(max(minSlotCount, min(len(c.slots), 2*slotsPerEntry<<bits.Len(uint(len(c.entries))))))
		c.entries = append(c.entries[:0], Entry{Key: traffic.Key{Group: math.MaxUint32}})
	}
	c.maxEntryCount, c.threshold = maxEntryCount, 1
	c.seeds = [2]uint64{seeds.Uint64(), seeds.Uint64()}
	c.random.Seed(seeds.Uint64(), seeds.Uint64())
}

// preallocate obtains all the memory that c can need until its next reset.
func (c *counters) preallocate() {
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

func hashKey(seeds [2]uint64, group, value uint64) uint32 {
	return uint32(foldProduct(value^seeds[0]+group*seeds[1], 0x9e3779b97f4a7c15))
}

// addBatch makes several passes, so that each pass's cache misses overlap and the
// update of an existing key takes no unpredictable branch.
func (c *counters) addBatch(b *batch) {
	var hashes, found [batchLength]uint32
	var missed [batchLength]uint8
	mask := uint32(len(c.slots) - 1)
	c.hashBatch(b, &hashes)
	prefetch.Elements(c.slots, hashes[:b.length], mask)
	c.probeBatch(hashes[:b.length], &found)
	prefetch.Elements(c.entries, found[:b.length], mask)
	for _, i := range missed[:c.updateBatch(b, &found, &missed)] {
		c.add(hashes[i], Entry{traffic.Key{Group: uint32(b.groups[i]), Value: b.values[i]}, b.counts[i], b.bytes[i]})
	}
}

func (c *counters) hashBatch(b *batch, hashes *[batchLength]uint32) {
	s0, s1, groups := c.seeds[0], c.seeds[1], b.groups[:b.length]
	for i, value := range b.values[:b.length] {
		hashes[i] = uint32(foldProduct(value^s0+groups[i]*s1, 0x9e3779b97f4a7c15))
	}
}

// probeBatch finds the index of the first entry with each hash, or 0.
func (c *counters) probeBatch(hashes []uint32, found *[batchLength]uint32) {
	slots, mask := c.slots, uint32(len(c.slots)-1)
	for i, hash := range hashes {
		slot := slots[hash&mask]
		for position := hash; min(slot^hash, -slot) > mask; {
			position++
			slot = slots[position&mask]
		}
		found[uint8(i)] = slot & mask
	}
}

// updateBatch applies the updates whose keys were found, and lists the others.
func (c *counters) updateBatch(b *batch, found *[batchLength]uint32, missed *[batchLength]uint8) (missedCount int) {
	entries, groups, counts, bytes := c.entries, b.groups[:b.length], b.counts[:b.length], b.bytes[:b.length]
	for i, value := range b.values[:b.length] {
		entry := &entries[found[i]]
		missed[uint8(missedCount)] = uint8(i)
		isMissed := uint64(0)
		if (entry.Key.Value^value)|(uint64(entry.Key.Group)^groups[i]) != 0 {
			isMissed = 1
		}
		missedCount += int(isMissed)
		entry.Count += counts[i] & (isMissed - 1)
		entry.Bytes += bytes[i] & (isMissed - 1)
	}
	return missedCount
}

// add applies one update to the key with the given hash.
func (c *counters) add(hash uint32, update Entry) {
	mask, position := uint32(len(c.slots)-1), hash
	for ; c.slots[position&mask] != 0; position++ {
		if slot := c.slots[position&mask]; slot^hash <= mask && c.entries[slot&mask].Key == update.Key {
			c.entries[slot&mask].Count += update.Count
			c.entries[slot&mask].Bytes += update.Bytes
			return
		}
	}
	if update.Count < c.threshold && !c.resample(&update) {
		return
	}
	c.slots[position&mask] = hash&^mask | uint32(len(c.entries))
	c.entries = append(c.entries, update)
	switch {
	case len(c.entries) > c.maxEntryCount:
		c.compact()
		c.rebuildIndex(len(c.slots))
	case len(c.entries) > len(c.slots)/slotsPerEntry+1:
		c.rebuildIndex(2 * len(c.slots))
	}
}

// resample keeps an entry below the threshold with probability Count / threshold, and
// divides both of its counters by that probability, which leaves their expectations unchanged.
func (c *counters) resample(entry *Entry) (isKept bool) {
	draw := c.random.Uint64() & (c.threshold - 1)
	if draw >= entry.Count {
		return false
	}
	// draw is now uniform below Count, so adding it rounds the quotient without bias.
	high, low := bits.Mul64(entry.Bytes, c.threshold)
	low, carry := bits.Add64(low, draw, 0)
	entry.Bytes, _ = bits.Div64(high+carry, low, entry.Count)
	entry.Count = c.threshold
	return true
}

// compact doubles the threshold until an entry is free. It invalidates the index.
func (c *counters) compact() {
	for len(c.entries) > c.maxEntryCount {
		c.threshold *= 2
		kept := c.entries[:1]
		for _, entry := range c.entries[1:] {
			if entry.Count >= c.threshold || c.resample(&entry) {
				kept = append(kept, entry)
			}
		}
		c.entries = kept
	}
}

func (c *counters) rebuildIndex(slotCount int) {
	c.resizeIndex(slotCount)
	slots, mask := c.slots, uint32(slotCount-1)
	for i := 1; i < len(c.entries); i++ {
		key := c.entries[i].Key
		hash := hashKey(c.seeds, uint64(key.Group), key.Value)
		position := hash
		for slots[position&mask] != 0 {
			position++
		}
		slots[position&mask] = hash&^mask | uint32(i)
	}
}

func (c *counters) copyEntries() []Entry { return slices.Clone(c.entries[1:]) }
