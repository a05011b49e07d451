package aggregate

import "github.com/rivermark/sketchmon/internal/stats/summary"

// Sums adds counts by key, outside an Aggregate. It needs a Reset before its first use.
type Sums struct {
	accumulator accumulator
	entries     []summary.Entry
}

// Reset empties s, and retains its memory.
func (s *Sums) Reset() { s.accumulator.reset(len(s.accumulator.entries)) }

// Add adds entries in any order.
func (s *Sums) Add(columns *summary.Columns) { s.accumulator.addColumns(columns) }

// ListEntries returns each key once, in the order of the calls of Add. The result is valid until the next call.
func (s *Sums) ListEntries() []summary.Entry {
	s.entries = append(s.accumulator.appendDense(s.entries[:0]), s.accumulator.entries...)
	return s.entries
}
