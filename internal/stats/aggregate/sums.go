package aggregate

import "github.com/rivermark/sketchmon/internal/stats/summary"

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
