// Package sketch counts one epoch's sampled packets per key in bounded memory.
//
// Both sketch kinds produce a Table per dimension. A keyed table has an entry per
// sampled key. A count table has an entry per nonzero Count Sketch cell. A Set counts the
// pushable dimensions on the packet path, and a SampleCounter counts any dimension with a filter.
package sketch

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Schema states what an edge counts.
type Schema struct {
	Kind       traffic.SketchKind
	Dimensions []traffic.Dimension
	// CustomerMapDigest is 0 for the empty map.
	CustomerMapDigest uint64
	// HashSecret determines, with the epoch, the cells of a key in the count sketch.
	HashSecret uint64
}

// IsCounted reports whether a summary with this schema has a Table for dimension. A
// sketch that does not list keys counts only pushable single-field dimensions.
func (s Schema) IsCounted(dimension traffic.Dimension) bool {
	return slices.Contains(s.Dimensions, dimension) && (s.ListsKeys() || dimension.IsPushableField())
}

// ListsKeys returns Kind.ListsKeys of the schema's sketch.
func (s Schema) ListsKeys() bool { return FindKind(s.Kind).ListsKeys() }

// appendPushedDimensions appends the distinct dimensions that a Set counts.
func (s Schema) appendPushedDimensions(list []traffic.Dimension) []traffic.Dimension {
	for i, dimension := range s.Dimensions {
		isFirst := slices.Index(s.Dimensions, dimension) == i
		if isFirst && dimension.IsPushable() && s.IsCounted(dimension) {
			list = append(list, dimension)
		}
	}
	return list
}

// Entry is the counter of one key, or of one cell of the count sketch.
type Entry struct {
	Key traffic.Key
	// Count is at least 1. Count * Table.Weight is an unbiased estimate of the packets.
	Count uint64
	// Bytes * Table.Weight is an unbiased estimate of the bytes.
	Bytes uint64
}

// Table holds one epoch's counters for one dimension.
type Table struct {
	Dimension traffic.Dimension
	// Weight is the packets per unit of Entry.Count: 1/p in the keyed sketch, and
	// 1/RowProbability(p) in the count sketch.
	Weight float64
	// Threshold is the compaction threshold, in units of Entry.Count. It is 1 if the
	// table never filled, and every Count is then the exact number of samples.
	Threshold uint64
	// CompactionVariance, in units of Entry.Count squared, is a conservative estimate
	// of the variance that compaction added to each entry: summed over the entries of
	// any key set, its expectation is at least the true variance. It is
	// Threshold * (Threshold - 1), summed over the tables that were merged.
	CompactionVariance float64
	// ExemptValues is nil if Threshold is 1. Otherwise it has the ascending Key.Value of the keys whose Count
	// compaction has not changed. It is shared, and read-only.
	ExemptValues []uint64
	// Entries has distinct keys, in no particular order.
	Entries []Entry
	// Candidates lists at most MaxCandidates heavy keys of a count table, the heaviest
	// first. It is empty in a keyed table.
	Candidates []traffic.Key
	// Dictionary has the digest keys of Entries. Only a SampleCounter produces such keys.
	Dictionary traffic.Dictionary
}
