package sketch

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// ExemptKeys has, for single-field dimensions, the ascending Key.Value of the keys that compaction never resamples.
// It is immutable. A table exempts no key if they would take over half of its entries.
type ExemptKeys [traffic.MaxPushableDimension + 1][]uint64

// pinExemptKeys moves the entries of c.exemptValues to the front, and inserts those that are absent with a Count
// of 0. Their later samples then find an entry, so add needs no further check. It invalidates the index.
func (c *counters) pinExemptKeys() {
	end := 1
	for i := 1; i < len(c.entries); i++ {
		if _, isExempt := slices.BinarySearch(c.exemptValues, c.entries[i].Key.Value); isExempt {
			c.entries[i], c.entries[end] = c.entries[end], c.entries[i]
			end++
		}
	}
	slices.SortFunc(c.entries[1:end], func(a, b Entry) int { return cmp.Compare(a.Key.Value, b.Key.Value) })
	c.pinnedCount = end - 1
	// The absent keys need room, and a preallocated table must not grow.
	c.resampleEntries(c.maxEntryCount - (len(c.exemptValues) - c.pinnedCount))
	next, presentEnd := 1, end
	for _, value := range c.exemptValues {
		if next < presentEnd && c.entries[next].Key.Value == value {
			next++
			continue
		}
		c.entries = append(c.entries, Entry{Key: traffic.Key{Value: value}})
		last := len(c.entries) - 1
		c.entries[last], c.entries[end] = c.entries[end], c.entries[last]
		end++
	}
	c.pinnedCount = len(c.exemptValues)
}

// IsExempt reports whether compaction has resampled none of values, which are ascending.
func (t *Table) IsExempt(values []uint64) bool {
	return t.Threshold <= 1 || !slices.ContainsFunc(values, func(value uint64) bool {
		_, isFound := slices.BinarySearch(t.ExemptValues, value)
		return !isFound
	})
}

// mergeExemptValues sets t.ExemptValues for the sum of t and part. It must precede the update of t.Threshold.
func (t *Table) mergeExemptValues(part *Table) {
	switch {
	case part.Threshold <= 1:
	case t.Threshold <= 1:
		t.ExemptValues = part.ExemptValues
	case !slices.Equal(t.ExemptValues, part.ExemptValues):
		t.ExemptValues = nil
	}
}
