package history

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A count of a wide prefix needs only the sum of its keys. It adds them up as it decodes them, and so holds one entry for each range.

// splitRanges returns sorted, disjoint ranges that hold the same keys. Each of ranges is a union of some of them.
func splitRanges(ranges []traffic.KeyRange) (parts []traffic.KeyRange) {
	var starts []traffic.Key
	for _, keys := range ranges {
		starts = append(starts, keys.First, addToKey(keys.Last, 1))
	}
	slices.SortFunc(starts, traffic.Key.Compare)
	starts = slices.Compact(starts)
	for _, rest := range mergeRanges(ranges) {
		for ; len(starts) > 0 && starts[0].Compare(rest.Last) <= 0; starts = starts[1:] {
			if starts[0].Compare(rest.First) > 0 {
				parts = append(parts, traffic.KeyRange{First: rest.First, Last: addToKey(starts[0], -1)})
				rest.First = starts[0]
			}
		}
		parts = append(parts, rest)
	}
	return parts
}

// addToKey returns the next key for a step of 1, and the previous one for -1. It wraps around.
func addToKey(key traffic.Key, step int) traffic.Key {
	if step > 0 && key.Value == allKeys.Last.Value || step < 0 && key.Value == 0 {
		key.Group += uint32(step)
	}
	key.Value += uint64(step)
	return key
}

// addToRange adds an entry to the one that stands for keys, which has the first key. Entries must come in key order.
func (t *table) addToRange(keys traffic.KeyRange, counts *summary.Counts, applied threshold) {
	last := len(t.entries) - 1
	if last < 0 || t.entries[last].Key != keys.First {
		last = t.extendEntries(1)
		t.entries[last], t.keyThresholds[last] = summary.Entry{Key: keys.First}, threshold{}
	}
	t.entries[last].Accumulate(counts)
	t.keyThresholds[last] = t.keyThresholds[last].raise(applied)
}

// addToRanges is addToRange for ascending items, each of which is in one of ranges.
func (t *table) addToRanges(ranges []traffic.KeyRange, items []item) {
	for index := range items {
		for ranges[0].Last.Compare(items[index].Key) < 0 {
			ranges = ranges[1:]
		}
		t.addToRange(ranges[0], &items[index].Counts, items[index].threshold)
	}
}
