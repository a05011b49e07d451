package sketch

import (
	"math/bits"
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const minSlotCount = 64

// counters is a hash table of entries with linear probing. It doubles up to
// maxSlotCount, and then makes room by threshold sampling.
type counters struct {
	// slots has a power-of-two length. A slot is empty if its Count is 0.
	slots        []Entry
	entryCount   int
	maxSlotCount int
	// threshold never falls between resets, and no entry's Count is below it.
	threshold uint64
	seeds     [2]uint64
	random    *rand.Rand
}

func (c *counters) reset(maxSlotCount int, random *rand.Rand) {
	*c = counters{
		slots:        make([]Entry, minSlotCount),
		maxSlotCount: maxSlotCount,
		threshold:    1,
		seeds:        [2]uint64{random.Uint64(), random.Uint64()},
		random:       random,
	}
}

func (c *counters) findSlot(key traffic.Key) *Entry {
	index := foldProduct(key.Value^c.seeds[0]+uint64(key.Group)*c.seeds[1], 0x9e3779b97f4a7c15)
	for ; ; index++ {
		if slot := &c.slots[index&uint64(len(c.slots)-1)]; slot.Count == 0 || slot.Key == key {
			return slot
		}
	}
}

func (c *counters) add(entry Entry) {
	slot := c.findSlot(entry.Key)
	if slot.Count != 0 {
		slot.Count += entry.Count
		slot.Bytes += entry.Bytes
		return
	}
	c.insert(slot, entry)
	for c.entryCount > len(c.slots)/4*3 {
		c.rebuild()
	}
}

// insert stores entry in the empty slot if it survives threshold sampling.
func (c *counters) insert(slot *Entry, entry Entry) {
	if entry.Count < c.threshold {
		if c.random.Uint64N(c.threshold) >= entry.Count {
			return
		}
		high, low := bits.Mul64(entry.Bytes, c.threshold)
		low, carry := bits.Add64(low, c.random.Uint64N(entry.Count), 0)
		entry.Bytes, _ = bits.Div64(high+carry, low, entry.Count)
		entry.Count = c.threshold
	}
	*slot = entry
	c.entryCount++
}

func (c *counters) rebuild() {
	entries, slotCount := c.listEntries(), len(c.slots)
	if slotCount < c.maxSlotCount {
		slotCount *= 2
	} else {
		c.threshold *= 2
	}
	c.slots, c.entryCount = make([]Entry, slotCount), 0
	for _, entry := range entries {
		c.insert(c.findSlot(entry.Key), entry)
	}
}

func (c *counters) listEntries() []Entry {
	entries := make([]Entry, 0, c.entryCount)
	for _, slot := range c.slots {
		if slot.Count != 0 {
			entries = append(entries, slot)
		}
	}
	return entries
}
