package alert

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file answers a rule's requests from the table of its standing query.

func newResult(key string, estimate interval.Estimate, bounds interval.Interval, scope interval.Scope) query.Result {
	return query.Result{Key: key, Estimate: estimate.Value, Lower: math.Round(bounds.Lower), Upper: math.Round(bounds.Upper), Uncounted: scope.Loss.Value}
}

// parseTuple is the inverse of formatKey. The query of a rule with a key has it in its filter, and counts the zero tuple.
func (r Rule) parseTuple(key string, customers *customer.Map) (tuple traffic.Tuple, isKnown bool) {
	ranges, err := r.Dimension.ParseKey(key, customers)
	if r.Key == "" {
		tuple, _ = ranges.Bounds()
	}
	return tuple, err == nil
}

// countTableKeys returns a result for each key of request.
func (r Rule) countTableKeys(table *standing.Table, request query.Request, customers *customer.Map, narrowScope query.ScopeNarrower) []query.Result {
	tuples, isKnown := make([]traffic.Tuple, len(request.Keys)), make([]bool, len(request.Keys))
	estimates := map[traffic.Tuple]interval.Estimate{}
	for index, key := range request.Keys {
		tuples[index], isKnown[index] = r.parseTuple(key, customers)
		estimates[tuples[index]] = interval.Estimate{}
	}
	for index, estimate := range table.Estimates {
		if _, isRequested := estimates[table.Tuples[index]]; isRequested {
			estimates[table.Tuples[index]] = estimate
		}
	}
	var sorted []int
	results := make([]query.Result, len(request.Keys))
	for index, key := range request.Keys {
		estimate, scope := estimates[tuples[index]], narrowScope(table.Scope, key)
		if first, last, isPrefix := r.parseAddressRange(key, customers); isPrefix {
			if sorted == nil {
				sorted = sortTable(table)
			}
			estimate = sumRange(table, sorted, first, last)
		} else if r.Key == "" {
			scope = scope.LimitCutOff(table.CutOffs[r.Dimension.ClearCutOffFields(tuples[index])], interval.Scope{})
		}
		bounds := scope.Bound(estimate)
		if request.IsScreening {
			bounds = scope.BoundSelected(estimate, 1, scope.Total)
		}
		results[index] = newResult(key, estimate, bounds, scope)
		results[index].IsUnknown = !isKnown[index]
	}
	return results
}

// parseAddressRange reports whether key has a prefix that spans the tuples of the rule's table from first to last.
func (r Rule) parseAddressRange(key string, customers *customer.Map) (first, last traffic.Tuple, isPrefix bool) {
	if r.Key != "" || !r.hasPrefixEntries() {
		return first, last, false
	}
	ranges, err := r.Dimension.ParseKey(key, customers)
	first, last = ranges.Bounds()
	return first, last, err == nil && first != last
}

func compareTuples(a, b traffic.Tuple) int {
	return slices.CompareFunc(a[:], b[:], traffic.Value.Compare)
}

// sortTable returns the indexes of a table, by ascending tuple.
func sortTable(table *standing.Table) []int {
	indexes := make([]int, len(table.Estimates))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return compareTuples(table.Tuples[a], table.Tuples[b]) })
	return indexes
}

// sumRange adds the estimates of the tuples from first to last. An edge rounds each without bias, so the sum is unbiased too.
func sumRange(table *standing.Table, sorted []int, first, last traffic.Tuple) (sum interval.Estimate) {
	start, _ := slices.BinarySearchFunc(sorted, first, func(index int, tuple traffic.Tuple) int { return compareTuples(table.Tuples[index], tuple) })
	for _, index := range sorted[start:] {
		if compareTuples(table.Tuples[index], last) > 0 {
			break
		}
		sum = sum.Add(table.Estimates[index])
	}
	return sum
}

// listTableTop returns up to limit of the largest keys whose estimates are over Above. No other key that is not listed can fire.
func (r Rule) listTableTop(table *standing.Table, limit int, customers *customer.Map) (results []query.Result) {
	estimates := map[string]interval.Estimate{}
	for index, estimate := range table.Estimates {
		if r.convertToRate(estimate.Value) > r.Above || r.hasPrefixLengths() && estimate.Value > 0 {
			key := r.formatKey(table.Tuples[index], customers)
			if prefix, isAddress := parsePrefix(key); isAddress && r.hasPrefixLengths() && !r.isRanked(key) {
				key = netip.PrefixFrom(prefix.Addr(), r.findPrefixLength(prefix.Addr())).Masked().String()
			}
			estimates[key] = estimates[key].Add(estimate)
		}
	}
	for key, estimate := range estimates {
		if r.convertToRate(estimate.Value) > r.Above {
			results = append(results, newResult(key, estimate, table.Scope.BoundSelected(estimate, 1, table.Scope.Total), table.Scope))
		}
	}
	slices.SortFunc(results, func(a, b query.Result) int {
		return cmp.Or(cmp.Compare(b.Estimate, a.Estimate), cmp.Compare(a.Key, b.Key))
	})
	return results[:min(len(results), limit)]
}
