package aggregate

import (
	"slices"
	"sort"
	"sync"

	"github.com/rivermark/sketchmon/internal/interval"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Scopes holds the interval parameters in both measures.
type Scopes struct{ Packets, Bytes interval.Scope }

// Add returns the parameters of the union of two disjoint sets of edges or epochs.
func (s Scopes) Add(other Scopes) Scopes {
	return Scopes{s.Packets.Add(other.Packets), s.Bytes.Add(other.Bytes)}
}

// Select returns the parameters in measure.
func (s Scopes) Select(measure traffic.Measure) interval.Scope {
	if measure == traffic.Bytes {
		return s.Bytes
	}
	return s.Packets
}

// Table holds the estimates of one dimension over a set of edges and epochs. Its zero
// value is the empty set. A Table must not change once a method has been called.
type Table struct {
	// Entries has distinct keys, sorted. In a count sketch, they are cells.
	Entries []summary.Entry
	Scopes  Scopes
	// KeyScopes replaces Scopes for the keys that some edges sent unrounded. It may be
	// dropped, which only widens their intervals.
	KeyScopes map[traffic.Key]Scopes
	// Hasher is set in a count sketch, and Candidates then lists its heavy keys, sorted.
	Hasher     *sketch.CellHasher
	Candidates []traffic.Key

	// edgeTable is the summary's table, in the view of one edge.
	edgeTable *summary.Table
	blockSums lazy[[]summary.Counts]
	// These caches are indexed by getMeasureIndex.
	rankings, shortRankings [2]lazy[Ranking]
	collisions              [2]lazy[float64]
}

// lazy is a value that is computed at most once.
type lazy[T any] struct {
	once  sync.Once
	value T
}

func (l *lazy[T]) get(compute func() T) T {
	l.once.Do(func() { l.value = compute() })
	return l.value
}

func getMeasureIndex(measure traffic.Measure) int {
	if measure == traffic.Bytes {
		return 1
	}
	return 0
}

// Row is the estimate of a key, or of the sum of a range of keys, with all that its interval needs.
type Row struct {
	Keys     traffic.KeyRange
	Estimate interval.Estimate
	Scope    interval.Scope
}

// Lookup returns the sum of a range of keys. In a count sketch, the range must be one key.
func (t *Table) Lookup(keys traffic.KeyRange, measure traffic.Measure) Row {
	row := Row{Keys: keys}
	if t.Hasher != nil {
		row.Estimate = t.estimateFromCells(measure, func(row int) traffic.Key { return t.Hasher.Cell(keys.First, row) })
		row.Estimate.Value = max(row.Estimate.Value, 0)
	} else {
		row.Estimate = t.sumRange(keys, measure)
	}
	row.Scope = t.findScope(row, measure)
	return row
}

// sumBlockLength bounds the cost of summing a range, however short its prefix.
const sumBlockLength = 512

func (t *Table) sumRange(keys traffic.KeyRange, measure traffic.Measure) (sum interval.Estimate) {
	isInRange := func(index int) bool { return index < len(t.Entries) && !isLess(keys.Last, t.Entries[index].Key) }
	for i := t.findIndex(keys.First); isInRange(i); {
		if i%sumBlockLength == 0 && isInRange(i+sumBlockLength-1) {
			sum, i = sum.Add(t.blockSums.get(t.sumBlocks)[i/sumBlockLength].Select(measure)), i+sumBlockLength
		} else {
			sum, i = sum.Add(t.Entries[i].Select(measure)), i+1
		}
	}
	return sum
}

func (t *Table) sumBlocks() (sums []summary.Counts) {
	for block := range slices.Chunk(t.Entries, sumBlockLength) {
		var sum summary.Counts
		for i := range block {
			sum.Accumulate(&block[i].Counts)
		}
		sums = append(sums, sum)
	}
	return sums
}

// findIndex returns the index of the first entry at or after key.
func (t *Table) findIndex(key traffic.Key) int { return findIndex(t.Entries, key) }

func findIndex(entries []summary.Entry, key traffic.Key) int {
	return sort.Search(len(entries), func(i int) bool { return !isLess(entries[i].Key, key) })
}

func isLess(a, b traffic.Key) bool {
	return a.Group < b.Group || a.Group == b.Group && a.Value < b.Value
}

func (t *Table) findScopes(key traffic.Key) Scopes {
	if scopes, isListed := t.KeyScopes[key]; isListed {
		return scopes
	}
	return t.Scopes
}

func (t *Table) findScope(row Row, measure traffic.Measure) interval.Scope {
	scope := t.Scopes.Select(measure)
	switch {
	case t.Hasher != nil:
		scope.Weight *= interval.CountWeightFactor
		scope.Collision = t.collisions[getMeasureIndex(measure)].get(func() float64 { return t.measureCollision(measure) })
	case row.Keys.First != row.Keys.Last:
	case t.edgeTable != nil && measure == traffic.Packets && row.Estimate.Value > 0:
		// The only edge sent the key, so rounding hid none of its packets.
		scope.Weight = t.edgeTable.UnroundedWeight()
	default:
		scope = t.findScopes(row.Keys.First).Select(measure)
	}
	return scope
}

// Sum returns the table of the union of tables, which must cover disjoint edges or epochs
// in one dimension. Count sketches must share their epoch. The result may be one of tables.
func Sum(tables ...*Table) *Table {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *Table) bool {
		return len(t.Entries) == 0 && t.Scopes == Scopes{} && t.Hasher == nil
	})
	if len(tables) == 1 {
		return tables[0]
	}
	sum, runs := sumParameters(tables), make([][]summary.Entry, len(tables))
	for i, table := range tables {
		runs[i] = table.Entries
	}
	if len(runs) > 0 {
		slices.SortStableFunc(runs, func(a, b []summary.Entry) int { return len(b) - len(a) })
		sum.Entries = mergeEntries(runs[0], runs[1:])
	}
	return sum
}

// sumParameters returns the sum of tables without its entries.
func sumParameters(tables []*Table) *Table {
	sum := &Table{KeyScopes: map[traffic.Key]Scopes{}}
	for _, table := range tables {
		for key := range table.KeyScopes {
			sum.KeyScopes[key] = sum.findScopes(key)
		}
		for key, scopes := range sum.KeyScopes {
			sum.KeyScopes[key] = scopes.Add(table.findScopes(key))
		}
		sum.Scopes = sum.Scopes.Add(table.Scopes)
		if table.Hasher != nil {
			sum.Hasher, sum.Candidates = table.Hasher, append(sum.Candidates, table.Candidates...)
		}
	}
	slices.SortFunc(sum.Candidates, traffic.Key.Compare)
	sum.Candidates = slices.Compact(sum.Candidates)
	return sum
}
