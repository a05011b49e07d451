package aggregate

import (
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// cutSource is what the Table of one member of a bundle has in addition. The Scopes of that Table count all omitted keys as
// loss, which is right for any sum of keys, and so for the results of Regroup and Sum. Only a single key has narrower bounds.
type cutSource struct {
	*summary.CutTable
	// measured is Table.Scopes without that loss.
	measured Scopes
	// omittedKey is the loss of one absent key, and omittedSum that of a sum of keys.
	omittedKey, omittedSum summary.Counts
	// groups and values are nil except in a pair. They have the tables of its two fields, whose keys bound its own.
	groups, values *Table
}

// cutTables has the cut table of one dimension, and for a pair those of its two fields that the edge has counted.
type cutTables struct{ own, groups, values *summary.CutTable }

func findCutTables(member *summary.Summary, schema sketch.Schema, dimension traffic.Dimension) *cutTables {
	tables := &cutTables{own: member.FindCutTable(schema, dimension)}
	if groupField, valueField := dimension.KeyFields(); dimension.IsPair() {
		tables.groups, tables.values = member.FindCutTable(schema, groupField), member.FindCutTable(schema, valueField)
	}
	return tables
}

// replaceWithCutTable gives t, which has the parameters of a member's own table, the entries of tables.
func (t *Table) replaceWithCutTable(tables *cutTables) error {
	err := t.setCutEntries(tables.own)
	if err == nil && tables.groups != nil {
		t.cut.groups = new(Table)
		err = t.cut.groups.setCutEntries(tables.groups)
	}
	if err == nil && tables.values != nil {
		t.cut.values = new(Table)
		err = t.cut.values.setCutEntries(tables.values)
	}
	return err
}

func (t *Table) setCutEntries(cut *summary.CutTable) error {
	entries, err := cut.ListEntries()
	if err != nil {
		return err
	}
	t.Entries, t.cut = NewEntries(entries), &cutSource{CutTable: cut, measured: t.Scopes, omittedSum: cut.EstimateOmittedSum(entries)}
	if cut.IsReassigned() {
		t.Scopes = t.Scopes.AddReassigned(t.cut.omittedSum)
		t.cut.measured, t.KeyScopes = t.Scopes, nil
	}
	var isBounded bool
	if t.cut.omittedKey, isBounded = cut.BoundOmittedKey(); !isBounded {
		t.cut.omittedKey = t.cut.omittedSum
	}
	t.Scopes.Packets = addOmitted(t.Scopes.Packets, t.cut.omittedSum.Packets)
	t.Scopes.Bytes = addOmitted(t.Scopes.Bytes, t.cut.omittedSum.Bytes)
	return nil
}

func addOmitted(scope interval.Scope, omitted interval.Estimate) interval.Scope {
	if omitted != (interval.Estimate{}) {
		// Even on an edge that counts every packet, the result is not exact, and can be below the resolution.
		scope.Loss, scope.Weight = scope.Loss.Add(omitted), max(scope.Weight, 1)
	}
	return scope
}

// BoundOmitted returns the most that the estimate of one key, and of a sum of keys, lacks because t is a member's
// cut table. Both are 0 for any other table.
func (t *Table) BoundOmitted(measure traffic.Measure) (key, sum float64) {
	if t.cut == nil {
		return 0, 0
	}
	return t.cut.omittedKey.Select(measure).Value, t.cut.omittedSum.Select(measure).Value
}

// cutEstimator is the estimator of a Table that has a cutSource.
type cutEstimator struct{ keyEstimator }

func (t cutEstimator) findScope(row Row, measure traffic.Measure) interval.Scope {
	if t.cut.groups != nil || t.cut.values != nil {
		return t.findPairScope(row.Keys, measure)
	}
	if row.Keys.First != row.Keys.Last {
		return t.Scopes.Select(measure)
	}
	if scopes, isWatched := t.KeyScopes[row.Keys.First]; isWatched {
		return scopes.Select(measure)
	}
	scope := t.cut.measured.Select(measure)
	counts := summary.Counts{Packets: t.estimateRange(row.Keys, traffic.Packets), Bytes: t.estimateRange(row.Keys, traffic.Bytes)}
	if counts.Packets.Value == 0 {
		return addOmitted(scope, t.cut.omittedKey.Select(measure))
	}
	scope.Weight = t.cut.ComputeSentWeight(measure, counts)
	return scope
}

// findPairScope takes keys to have all the traffic of their group, or of their value if that has less.
func (t cutEstimator) findPairScope(keys traffic.KeyRange, measure traffic.Measure) interval.Scope {
	scope := t.Scopes.Select(measure)
	narrow := func(field *Table, first, last uint64) {
		if field == nil || first != last {
			return
		}
		row := field.Lookup(traffic.KeyRange{First: traffic.Key{Value: first}, Last: traffic.Key{Value: last}}, measure)
		narrowed := addOmitted(t.cut.measured.Select(measure), row.Estimate.Add(row.Scope.Loss))
		if narrowed.Weight = max(narrowed.Weight, row.Scope.Weight); narrowed.Loss.Value < scope.Loss.Value {
			scope = narrowed
		}
	}
	narrow(t.cut.groups, uint64(keys.First.Group), uint64(keys.Last.Group))
	if keys.First.Group == keys.Last.Group {
		narrow(t.cut.values, keys.First.Value, keys.Last.Value)
	}
	return scope
}
