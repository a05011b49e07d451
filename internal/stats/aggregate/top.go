package aggregate

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Selection chooses the keys of a ranking, and groups them into rows. Its zero value
// has a row for every key, and is the only one that a count sketch supports.
type Selection struct {
	// If HasGroup is set, only keys of Group are selected.
	HasGroup bool
	Group    uint32
	// If HasValues is set, only keys with a Value in [FirstValue, LastValue] are selected.
	HasValues             bool
	FirstValue, LastValue uint64
	// IsRowPerGroup sums the selected values of each group. It needs HasValues.
	IsRowPerGroup bool
	// A row sums the source prefixes that differ only in this many low bits.
	IPv4HostBits, IPv6HostBits uint8
}

// FindRow returns the keys of the row that contains a selected key.
func (s *Selection) FindRow(key traffic.Key) traffic.KeyRange {
	first, last := key, key
	var mask uint64
	switch {
	case s.IsRowPerGroup:
		first.Value = s.FirstValue
		last.Value = s.LastValue
	case key.Value >= traffic.IPv6Base:
		mask = 1<<s.IPv6HostBits - 1
	case key.Value >= traffic.IPv4Base:
		mask = 1<<s.IPv4HostBits - 1
	}
	first.Value, last.Value = first.Value&^mask, last.Value|mask
	return traffic.KeyRange{First: first, Last: last}
}

// Ranking is the result of Table.Rank.
type Ranking struct {
	// Rows are in the order of CompareRows. The caller must not modify them.
	Rows []Row
	// Total is an upper bound on the sum of all the selected keys.
	Total float64
}

// CompareRows orders rows by descending estimate, then by key. It rounds estimates,
// so that the order in which summaries were added does not break a tie.
func CompareRows(a, b Row) int {
	return compareCandidates(newCandidate(a.Keys, a.Estimate), newCandidate(b.Keys, b.Estimate))
}

// candidate is the part of a Row that determines its rank. It is a third as large, and so faster to sort.
type candidate struct {
	keys     traffic.KeyRange
	estimate interval.Estimate
	// roundedValue is computed once, since math.Round takes longer than the rest of a comparison.
	roundedValue float64
}

func newCandidate(keys traffic.KeyRange, estimate interval.Estimate) candidate {
	return candidate{keys, estimate, math.Round(estimate.Value)}
}

func compareCandidates(a, b candidate) int {
	if order := cmp.Compare(b.roundedValue, a.roundedValue); order != 0 {
		return order
	}
	return a.keys.First.Compare(b.keys.First)
}

const shortCachedRowCount, cachedRowCount = 128, 2048

// cachedRowCounts are the lengths of the rankings that a table retains for the zero Selection.
// The time to build one grows with its length.
var cachedRowCounts = [...]int{shortCachedRowCount, 512, cachedRowCount}

// Rank returns the limit largest rows of selection whose estimates are positive and at least minValue.
func (t *Table) Rank(selection Selection, measure traffic.Measure, limit int, minValue float64) Ranking {
	// The view of an edge is read once, so a cache would not repay its length.
	if selection != (Selection{}) || t.edgeTable != nil {
		return t.scanRanking(selection, measure, limit, minValue)
	}
	index, _ := slices.BinarySearch(cachedRowCounts[:], min(limit, cachedRowCount))
	ranking := t.rankings[index][getMeasureIndex(measure)].get(func() Ranking { return t.scanRanking(selection, measure, cachedRowCounts[index], 0) })
	rows := ranking.Rows
	if len(rows) == cachedRowCount && limit > cachedRowCount && rows[len(rows)-1].Estimate.Value+1 >= minValue {
		return t.scanRanking(selection, measure, limit, minValue)
	}
	rows = rows[:min(len(rows), limit)]
	for len(rows) > 0 && rows[len(rows)-1].Estimate.Value < minValue {
		rows = rows[:len(rows)-1]
	}
	return Ranking{rows, ranking.Total}
}

// scanRanking returns the limit largest rows whose estimates are positive and at least minValue.
// It holds at most 2*limit candidates.
func (t *Table) scanRanking(selection Selection, measure traffic.Measure, limit int, minValue float64) Ranking {
	var candidates []candidate
	if selection == (Selection{}) && minValue <= 0 && limit >= t.Entries.Count() {
		candidates = make([]candidate, 0, t.Entries.Count())
	}
	var total interval.Estimate
	trimCandidates := func() {
		slices.SortFunc(candidates, compareCandidates)
		if len(candidates) >= limit {
			// Rows arrive in key order, so a later row needs a larger rounded estimate.
			candidates, minValue = candidates[:limit], max(minValue, candidates[limit-1].roundedValue+0.5)
		}
	}
	addRow := func(keys traffic.KeyRange, estimate interval.Estimate) {
		if total = total.Add(estimate); estimate.Value >= minValue && estimate.Value > 0 {
			if candidates = append(candidates, newCandidate(keys, estimate)); len(candidates)/2 >= limit {
				trimCandidates()
			}
		}
	}
	t.selectEstimator().scanRows(selection, measure, limit, minValue, addRow)
	trimCandidates()
	rows := make([]Row, len(candidates))
	for i, ranked := range candidates {
		rows[i] = Row{Keys: ranked.keys, Estimate: ranked.estimate}
		t.completeRow(&rows[i], measure)
	}
	scope := t.Scopes.Select(measure)
	if selection == (Selection{}) {
		return Ranking{rows, scope.Total + scope.Loss.Value}
	}
	return Ranking{rows, scope.Bound(total).Upper}
}
