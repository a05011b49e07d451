package aggregate

import (
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// keyEstimator is the estimator of a table whose entries are keys.
type keyEstimator struct{ *Table }

func (t keyEstimator) estimateRange(keys traffic.KeyRange, measure traffic.Measure) interval.Estimate {
	return t.Entries.sumRange(keys, measure)
}

func (t keyEstimator) findScope(row Row, measure traffic.Measure) interval.Scope {
	scope := t.Scopes.Select(measure)
	_, isWatched := t.KeyScopes[row.Keys.First]
	switch {
	case row.Keys.First != row.Keys.Last:
		scope = t.applyLists(scope, row.Keys, measure)
	case t.edgeTable != nil && measure == traffic.Packets && row.Estimate.Value > 0:
		scope.Weight = min(t.edgeTable.SentWeight(), t.findScopes(row.Keys.First).Packets.Weight)
		// A larger estimate is never one that the coarse quantum promoted.
		if !isWatched && row.Estimate.Value <= t.edgeTable.Weight() {
			scope.UnlistedWeight = t.applyLists(scope, row.Keys, measure).UnlistedWeight
		}
	case t.edgeTable != nil && measure == traffic.Bytes && t.countPackets(row) > t.edgeTable.Weight():
		scope.Weight = min(t.edgeTable.ComputeSentByteWeight(t.countPackets(row), row.Estimate.Value), t.findScopes(row.Keys.First).Bytes.Weight)
	case isWatched:
		scope = t.findScopes(row.Keys.First).Select(measure)
	default:
		scope = t.applyLists(scope, row.Keys, measure)
	}
	return scope
}

func (t keyEstimator) countPackets(row Row) float64 {
	return t.estimateRange(row.Keys, traffic.Packets).Value
}

func (t keyEstimator) scanRows(selection Selection, measure traffic.Measure, limit int, minValue float64, visit func(traffic.KeyRange, interval.Estimate)) {
	if selection != (Selection{}) {
		t.scanSelection(selection, measure, visit)
		return
	}
	// The margin of 1 is for the ties of CompareRows.
	for entry := range t.Entries.SelectAtLeast(measure, max(minValue, t.Entries.findCutoff(measure, limit)-1)) {
		visit(traffic.KeyRange{First: entry.Key, Last: entry.Key}, entry.Select(measure))
	}
}

// scanSelection calls visit for each row of selection, in key order.
func (t keyEstimator) scanSelection(selection Selection, measure traffic.Measure, visit func(traffic.KeyRange, interval.Estimate)) {
	selected := allKeys
	if selection.HasGroup {
		selected.First.Group = selection.Group
		selected.Last.Group = selection.Group
	}
	var keys traffic.KeyRange
	var sum interval.Estimate
	isStarted := false
	for entries := range t.Entries.selectRange(selected) {
		for i := range entries {
			key := entries[i].Key
			if selection.HasValues && (key.Value < selection.FirstValue || key.Value > selection.LastValue) {
				continue
			}
			if !isStarted || isLess(keys.Last, key) {
				if isStarted {
					visit(keys, sum)
				}
				keys = selection.FindRow(key)
				sum = interval.Estimate{}
				isStarted = true
			}
			sum = sum.Add(entries[i].Select(measure))
		}
	}
	if isStarted {
		visit(keys, sum)
	}
}
