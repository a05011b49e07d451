package aggregate

import (
	"sync"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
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
	// In a count sketch, the keys of Entries are cells.
	Entries Entries
	Scopes  Scopes
	// KeyScopes replaces Scopes for the keys that some edges sent unrounded. It may be
	// dropped, which only widens their intervals.
	KeyScopes map[traffic.Key]Scopes
	// Hasher is set in a count sketch, and Candidates then lists its heavy keys, sorted.
	Hasher     *sketch.CellHasher
	Candidates []traffic.Key
	// Dictionary has the digest keys of Entries.
	Dictionary traffic.Dictionary

	// listGroups narrows Scopes for the keys of key lists. A Sum drops it, which only widens their intervals.
	listGroups []listGroup
	// In a regrouped table, possibleExcess is the part of Entries that may belong to other keys, and
	// possibleLoss is what other keys have, or the table omits, that may belong to each key.
	possibleExcess, possibleLoss Entries
	// withPossibleLoss is the cache of AddPossibleLoss.
	withPossibleLoss lazy[*Table]
	// edgeTable is the summary's table, in the view of one edge.
	edgeTable *summary.Table
	// cut replaces edgeTable if a bundle has delivered that edge.
	cut *cutSource
	// These caches are indexed by getMeasureIndex, and rankings first as cachedRowCounts is.
	rankings   [len(cachedRowCounts)][2]lazy[Ranking]
	collisions [2]lazy[float64]

	regrouped regroupCache
}

// lazy is a value that is computed once. After a panic it is computed again, where a sync.Once would leave the zero value.
type lazy[T any] struct {
	mutex      sync.Mutex
	isComputed atomic.Bool
	value      T
}

func (l *lazy[T]) get(compute func() T) T {
	if !l.isComputed.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.isComputed.Load() {
			l.value = compute()
			l.isComputed.Store(true)
		}
	}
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
	// Tuple decodes Keys if that is a digest key of the table. It is nil otherwise.
	Tuple *traffic.Tuple
	// Dense divides Estimate among the keys, if the request asks for that.
	Dense *DenseCounts
}

// estimator reads a Table according to its kind of sketch.
type estimator interface {
	estimateRange(keys traffic.KeyRange, measure traffic.Measure) interval.Estimate
	findScope(row Row, measure traffic.Measure) interval.Scope
	// scanRows calls visit for the rows of selection, in key order. It may omit any row
	// that is below minValue or not among the limit largest, if selection is zero.
	scanRows(selection Selection, measure traffic.Measure, limit int, minValue float64, visit func(traffic.KeyRange, interval.Estimate))
}

func (t *Table) selectEstimator() estimator {
	if t.Hasher != nil {
		return cellEstimator{t}
	}
	if t.cut != nil {
		return cutEstimator{keyEstimator{t}}
	}
	return keyEstimator{t}
}

// Lookup returns the sum of a range of keys. In a count sketch, the range must be one key.
func (t *Table) Lookup(keys traffic.KeyRange, measure traffic.Measure) Row {
	row := Row{Keys: keys, Estimate: t.selectEstimator().estimateRange(keys, measure)}
	t.completeRow(&row, measure)
	return row
}

// completeRow sets the Scope and the Tuple of a row that has its Keys and its Estimate.
func (t *Table) completeRow(row *Row, measure traffic.Measure) {
	row.Scope = t.selectEstimator().findScope(*row, measure)
	row.Scope.SplitLoss, row.Scope.SplitExcess = t.possibleLoss.sumRange(row.Keys, measure), t.possibleExcess.sumRange(row.Keys, measure).Value
	row.Scope.Excess += row.Scope.SplitExcess
	row.Scope.Loss = row.Scope.Loss.Add(row.Scope.SplitLoss)
	if row.Keys.First.IsDigest() {
		if tuple, isListed := t.Dictionary[row.Keys.First]; isListed {
			row.Tuple = &tuple
		}
	}
}

func (t *Table) findScopes(key traffic.Key) Scopes {
	if scopes, isListed := t.KeyScopes[key]; isListed {
		return scopes
	}
	return t.Scopes
}
