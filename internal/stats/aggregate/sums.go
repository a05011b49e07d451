package aggregate

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// Sums adds counts by key, outside an Aggregate. It needs a Reset before its first use.
type Sums struct{ accumulator accumulator }

// Reset empties s, retains its memory, and prepares for the keys of sources.
func (s *Sums) Reset(sources []*summary.Table) { s.accumulator.reset(guessKeyCount(sources)) }

// Add adds entries in any order.
func (s *Sums) Add(columns *summary.Columns) { s.accumulator.addColumns(columns) }

// TakeEntries returns each key once, in no order. The result is valid until the Reset that must follow.
func (s *Sums) TakeEntries() []summary.Entry {
	s.accumulator.entries = s.accumulator.appendDense(s.accumulator.entries)
	return s.accumulator.entries
}

// TakeSorted is TakeEntries in key order. The result stays valid.
func (s *Sums) TakeSorted() Entries {
	return NewEntries(new(Buffer).sortEntries(&s.accumulator))
}

// ResetKeys is Reset for about keyCount keys in the hash table. Until the next reset, use either Add or AddSparse.
func (s *Sums) ResetKeys(keyCount int) { s.accumulator.reset(keyCount) }

// AddSparse adds keys, whose indexes are those of counts, and returns how many were new. Unlike Add, its cost does not grow with the values of the keys.
func (s *Sums) AddSparse(keys []summary.IndexedKey, counts []summary.Counts) (newKeyCount int) {
	keyCount := len(s.accumulator.entries)
	for chunk := range slices.Chunk(keys, maxReservedCount) {
		s.accumulator.addHashed(chunk, counts)
	}
	return len(s.accumulator.entries) - keyCount
}
