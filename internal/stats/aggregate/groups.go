package aggregate

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// GroupedView is the content of a scope that has a Selector, with a table for each group.
type GroupedView struct {
	Coverage coverage.Counted
	Revision uint64
	// Scopes are those of the whole scope.
	Scopes Scopes
	// Tables has each group that has a key, and may have others.
	Tables map[string]*Table
	// FindAbsentScopes returns the parameters of a group that Tables lacks. If it is nil, no edge can have such a group.
	FindAbsentScopes func(group string) Scopes
}

// FindTable returns the table of group, which is empty if it has no key.
func (v *GroupedView) FindTable(group string) *Table {
	table := v.Tables[group]
	if table == nil {
		if table = new(Table); v.FindAbsentScopes != nil {
			table.Scopes = v.FindAbsentScopes(group)
		}
	}
	return table
}

// minSkippedRegionCount is the number of regions whose views cost more than that of the fleet.
const minSkippedRegionCount = 32

// ViewRegions sums the views of the regions in scope, whose Selector has RegionLevel. It calls viewScope concurrently.
// Unless groups is nil, the result may lack the tables of other groups, and take its scopes and coverage from the fleet's view.
func ViewRegions(roster *Roster, scope Scope, groups []string, viewScope func(Scope) (*View, error)) (*GroupedView, error) {
	regions := roster.selectEdges(scope).regions
	if groups == nil || len(regions) < max(len(roster.regionNames), minSkippedRegionCount) {
		return sumRegions(roster, scope, regions, viewScope)
	}
	findGroup := scope.Selector.newGroupFinder(groups)
	named := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		_, isFound := findGroup(&traffic.Edge{Region: region}, traffic.None)
		return !isFound
	})
	if len(regions)-len(named) >= max(len(named), minSkippedRegionCount) {
		grouped, err := sumRegions(roster, scope, named, viewScope)
		if err != nil {
			return nil, err
		}
		fleet, err := viewScope(Scope{})
		if err != nil {
			return nil, err
		}
		// History has no valid table of a region that an edge has entered or left late, and then covers that edge only for the fleet.
		if hasGaps(fleet.Coverage.Missing, grouped.Coverage.Missing) && hasGaps(fleet.Coverage.Degraded, grouped.Coverage.Degraded) {
			grouped.Coverage, grouped.Revision, grouped.Scopes = fleet.Coverage, fleet.Revision, fleet.Scopes
			return grouped, nil
		}
	}
	return sumRegions(roster, scope, regions, viewScope)
}

// hasGaps reports whether all has each of some.
func hasGaps(all, some []coverage.Gap) bool {
	unmatched := make(map[coverage.Gap]bool, len(some))
	for _, gap := range some {
		unmatched[gap] = true
	}
	for index := 0; index < len(all) && len(unmatched) > 0; index++ {
		delete(unmatched, all[index])
	}
	return len(unmatched) == 0
}

func sumRegions(roster *Roster, scope Scope, regions []string, viewRegion func(Scope) (*View, error)) (*GroupedView, error) {
	views, errs := make([]*View, len(regions)), make([]error, len(regions))
	parallel.Run(len(regions), func(index int) { views[index], errs[index] = viewRegion(Scope{Region: regions[index]}) })
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	grouped := &GroupedView{Tables: map[string]*Table{}}
	tablesByGroup := map[string][]*Table{}
	joiner := coverage.NewJoiner()
	for index, view := range views {
		group, _ := scope.Selector.FindGroup(&traffic.Edge{Region: regions[index]}, traffic.None)
		tablesByGroup[group] = append(tablesByGroup[group], view.Table)
		grouped.Scopes = grouped.Scopes.Add(view.Scopes)
		if index == 0 || view.Revision < grouped.Revision {
			grouped.Revision = view.Revision
		}
		joiner.Add(&view.Coverage, roster.Expect(Scope{Region: regions[index]}))
	}
	for group, tables := range tablesByGroup {
		grouped.Tables[group] = Sum(tables...)
	}
	grouped.Coverage = joiner.Finish()
	return grouped, nil
}

// ErrTooFine indicates a Selector that tells edges or interfaces apart, for a source that has only the tables of regions.
var ErrTooFine = errors.New("the tables of regions cannot tell edges or interfaces apart")

// GroupBuilder builds a GroupedView from the counts of edges and of their interfaces.
type GroupBuilder struct {
	selector *Selector
	// tables are sums of whole edges, and entries the counts of single interfaces, by group.
	tables     map[string][]*Table
	entries    map[string][]summary.Entry
	dictionary traffic.Dictionary
	// scopes sums the edges that can have a group, by Selector.findPattern.
	scopes map[string]Scopes
	total  Scopes
}

// NewGroupBuilder returns a builder without any counts.
func NewGroupBuilder(selector *Selector) *GroupBuilder {
	return &GroupBuilder{
		selector: selector, tables: map[string][]*Table{}, entries: map[string][]summary.Entry{},
		dictionary: traffic.Dictionary{}, scopes: map[string]Scopes{},
	}
}

// AddTable adds the sum of some edges that are wholly in group.
func (b *GroupBuilder) AddTable(group string, table *Table) {
	b.tables[group], b.total = append(b.tables[group], table), b.total.Add(table.Scopes)
}

// AddScopes adds the parameters of an edge whose counts AddEntry gets. Its loss and its
// sampling apply to every group that it can have, also one in which it has counted nothing.
func (b *GroupBuilder) AddScopes(edge *traffic.Edge, scopes Scopes) {
	b.total = b.total.Add(scopes)
	for _, pattern := range b.selector.listPatterns(edge) {
		b.scopes[pattern] = b.scopes[pattern].Add(scopes)
	}
}

// AddEntry adds counts of group. tuple is that of its key, if that is a digest.
func (b *GroupBuilder) AddEntry(group string, entry summary.Entry, tuple traffic.Tuple) {
	if entries := b.entries[group]; len(entries) > 0 && entries[len(entries)-1].Key == entry.Key {
		entries[len(entries)-1].Accumulate(&entry.Counts)
	} else if b.entries[group] = append(entries, entry); entry.Key.IsDigest() {
		b.dictionary[entry.Key] = tuple
	}
}

// Build returns the view without its coverage.
func (b *GroupBuilder) Build() *GroupedView {
	view := &GroupedView{Scopes: b.total, Tables: map[string]*Table{}}
	view.FindAbsentScopes = func(group string) Scopes { return b.scopes[b.selector.findPattern(group)] }
	for group, tables := range b.tables {
		if b.entries[group] == nil {
			view.Tables[group] = Sum(append(tables, &Table{Scopes: view.FindAbsentScopes(group)})...)
		}
	}
	for group, entries := range b.entries {
		slices.SortStableFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
		sums := entries[:1]
		for _, entry := range entries[1:] {
			if last := &sums[len(sums)-1]; last.Key == entry.Key {
				last.Accumulate(&entry.Counts)
			} else {
				sums = append(sums, entry)
			}
		}
		view.Tables[group] = Sum(append(b.tables[group], &Table{Entries: NewEntries(sums), Scopes: view.FindAbsentScopes(group), Dictionary: b.dictionary})...)
	}
	return view
}

// BuildTotalRow returns the row of all the traffic of scope. Edges count their totals exactly, apart from counted
// loss and excess. If one of them only estimates its total, each unit adds at most scope.Weight to the variance.
func BuildTotalRow(scope interval.Scope, total float64) Row {
	row := Row{Estimate: interval.Estimate{Value: total}, Scope: interval.Scope{Loss: scope.Loss, Excess: scope.Excess, IsTotalInexact: true}}
	if scope.IsTotalInexact {
		row.Estimate.Variance = total * scope.Weight
		row.Scope.Weight = scope.Weight
	}
	return row
}
