package history

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Tables are summed by a binary tree of cursors, each of which holds one block. So a sum stays
// within the processor's cache, and a roll-up never holds a whole part. journal/history-speed.md has the figures.

// item is an entry with its element of table.keyThresholds.
type item struct {
	summary.Entry
	threshold threshold
}

// cursor reads the entries of a table in key order.
type cursor struct {
	// items[0] stands for every key that the table lacks: it has the zero Entry, and the table's threshold.
	// The unread entries are those from index up to end.
	items      []item
	index, end int
	// read writes the table's next entries to a buffer, and returns their number, which is 0 at the end.
	read func([]item) int
}

// refill makes items[index] the next entry. At the end, that has the key allKeys.Last, which no block can encode.
func (c *cursor) refill() (isAtEnd bool) {
	if c.index == c.end {
		c.index, c.end = 1, 1+c.read(c.items[1:])
		if c.end == 1 {
			c.items[1], c.end = item{Entry: summary.Entry{Key: allKeys.Last}}, 2
		}
	}
	return c.items[c.index].Key == allKeys.Last
}

// itemArena is memory for cursors. Once it is used up, each allocates its own.
type itemArena []item

// newCursor returns a cursor that buffers entryCount entries, at most a block.
func (a *itemArena) newCursor(entryCount int, tableThreshold threshold, read func([]item) int) *cursor {
	length := 1 + min(max(entryCount, 1), blockEntryCount)
	if len(*a) < length {
		*a = make([]item, length)
	}
	c := &cursor{items: (*a)[:length], read: read}
	*a = (*a)[length:]
	c.items[0] = item{threshold: tableThreshold}
	return c
}

// joinCursors returns a cursor of the sum of parts, of which there is at least one.
func (a *itemArena) joinCursors(parts []*cursor) *cursor {
	if len(parts) == 1 {
		return parts[0]
	}
	left, right := a.joinCursors(parts[:len(parts)/2]), a.joinCursors(parts[len(parts)/2:])
	return a.newCursor(len(left.items)+len(right.items)-2, left.items[0].threshold.raise(right.items[0].threshold), func(output []item) (count int) {
		for count < len(output) {
			if isLeftAtEnd, isRightAtEnd := left.refill(), right.refill(); isLeftAtEnd && isRightAtEnd {
				break
			}
			count += mergeItems(output[count:], left, right)
		}
		return count
	})
}

// mergeItems writes sums to output until it is full, or the buffer of a cursor is empty. It returns their number.
func mergeItems(output []item, left, right *cursor) (count int) {
	leftItems, rightItems := left.items[:left.end], right.items[:right.end]
	i, j := left.index, right.index
	for ; count < len(output) && i < len(leftItems) && j < len(rightItems); count++ {
		// The mask of a table that lacks the lower key is 0, which selects its items[0].
		leftKey, rightKey := leftItems[i].Key, rightItems[j].Key
		leftMask, rightMask := computeMaskIfAtMost(leftKey, rightKey), computeMaskIfAtMost(rightKey, leftKey)
		a, b, sum := &leftItems[i&leftMask], &rightItems[j&rightMask], &output[count]
		i, j = i-leftMask, j-rightMask
		sum.Key = traffic.Key{Group: a.Key.Group | b.Key.Group, Value: a.Key.Value | b.Key.Value}
		sum.Packets, sum.Bytes = a.Packets.Add(b.Packets), a.Bytes.Add(b.Bytes)
		sum.threshold = a.threshold.raise(b.threshold)
	}
	left.index, right.index = i, j
	return count
}

// computeMaskIfAtMost returns -1 if a is at most b, and 0 otherwise, without a branch.
func computeMaskIfAtMost(a, b traffic.Key) int {
	_, borrow := bits.Sub64(b.Value, a.Value, 0)
	_, borrow = bits.Sub64(uint64(b.Group), uint64(a.Group), borrow)
	return int(borrow) - 1
}

// sumTables adds tables of disjoint epochs, in ascending order. It may return one of them.
func sumTables(tables []*table) *table {
	if len(tables) == 1 {
		return tables[0]
	}
	var arena itemArena
	cursors := make([]*cursor, len(tables))
	maxEntryCount := 0
	for tableIndex, t := range tables {
		next := 0
		cursors[tableIndex] = arena.newCursor(len(t.entries), t.threshold, func(output []item) int {
			entries := t.entries[next:min(next+len(output), len(t.entries))]
			for i := range entries {
				output[i].Entry, output[i].threshold = entries[i], t.getKeyThreshold(next+i)
			}
			next += len(entries)
			return len(entries)
		})
		maxEntryCount = max(maxEntryCount, len(t.entries))
	}
	sum := sumParameters(tables)
	sum.reserveEntries(maxEntryCount)
	for items := range arena.scanSum(cursors) {
		sum.appendItems(items)
	}
	return sum
}

// sumParameters returns the sum of parts without its entries.
func sumParameters(parts []*table) *table {
	t := &table{coverage: coverage.NewTally()}
	for _, part := range parts {
		t.scopes = t.scopes.Add(part.scopes)
		t.threshold, t.dense = t.threshold.raise(part.threshold), t.dense.Add(part.dense)
		t.coverage.Add(part.coverage)
		t.missingPackets += part.missingPackets
		t.addLateEpochCounts(part.lateEpochCounts)
		t.watchedKeys = append(t.watchedKeys, part.watchedKeys...)
	}
	slices.SortFunc(t.watchedKeys, traffic.Key.Compare)
	t.watchedKeys = slices.Compact(t.watchedKeys)
	return t
}

// scanSum iterates once, in key order, over the blocks of the sum of cursors.
func (a *itemArena) scanSum(cursors []*cursor) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		if len(cursors) == 0 {
			return
		}
		for root := a.joinCursors(cursors); !root.refill() && yield(root.items[root.index:root.end]); {
			root.index = root.end
		}
	}
}

// extendEntries adds count entries and keyThresholds, which the caller must set. It returns the index of the first.
func (t *table) extendEntries(count int) (start int) {
	start = len(t.entries)
	if start+count > min(cap(t.entries), cap(t.keyThresholds)) {
		t.reserveEntries(start + start/2 + count)
	}
	t.entries, t.keyThresholds = t.entries[:start+count], t.keyThresholds[:start+count]
	return start
}

func (t *table) appendItems(items []item) {
	start := t.extendEntries(len(items))
	entries, keyThresholds := t.entries[start:][:len(items)], t.keyThresholds[start:][:len(items)]
	for i := range items {
		entries[i], keyThresholds[i] = items[i].Entry, items[i].threshold
	}
}
