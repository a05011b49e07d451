package aggregate

import (
	"cmp"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sourceSet is everything of one view but its entries. It classifies each summary once, so
// an update costs the new summaries and a pass over the edges that have none.
type sourceSet struct {
	revision uint64
	// conflictCount is that of the aggregate. A conflict changes the status and the parameters of a summary, and so needs a new set.
	conflictCount int
	// awaited has the edges without a summary, and tally all the others.
	awaited []edgeReport
	tally   coverage.Tally
	// tables only grows. parameters is their sum without entries.
	tables      []*summary.Table
	parameters  *Table
	listWeights listWeights
	// cut is nil unless the scope is one member of a bundle. It then replaces the entries of tables.
	cut *cutTables
	// loadCoverage proves the coverage at revision. It must not be called during an update.
	loadCoverage func() coverage.Counted
}

// updateSources returns set at the current revision, or a new set if set is nil or cannot be updated.
func (a *Aggregate) updateSources(set *sourceSet, id viewID) *sourceSet {
	a.mutex.Lock()
	if set == nil || set.conflictCount != a.conflictCount {
		set = &sourceSet{
			conflictCount: a.conflictCount, awaited: a.listReportsLocked(id.scope),
			tally: coverage.NewTally(), parameters: new(Table), listWeights: listWeights{},
		}
	}
	for i := range set.awaited {
		set.awaited[i].Report = a.reports[set.awaited[i].index]
	}
	set.revision = a.Revision()
	a.mutex.Unlock()

	tableCount := len(set.tables)
	set.awaited = slices.DeleteFunc(set.awaited, func(report edgeReport) bool {
		if report.Summary == nil {
			return false
		}
		status, table := a.classifyReport(&report, id.dimension)
		if set.tally.AddStatus(report.edge, status); status.IsCounted() {
			if set.addTable(table); report.isInWholeBundle {
				a.addMember(set, report.Summary, id)
			}
		}
		return true
	})
	if len(set.awaited) == 0 {
		set.awaited = nil
	}
	if len(set.tables) > tableCount {
		set.parameters = sumParameters(append(a.listParameters(set.tables[tableCount:]), set.parameters))
		set.parameters.listGroups = a.listGroups(set.listWeights, id.dimension)
	}
	set.loadCoverage = sync.OnceValue(func() coverage.Counted {
		// The edges that the tally lacks are those of awaited, in the same order.
		awaited := set.awaited
		return set.tally.ProveEpoch(a.config.Roster.Expect(id.scope), func(*traffic.Edge) coverage.Status {
			status, _ := a.classifyReport(&awaited[0], id.dimension)
			awaited = awaited[1:]
			return status
		})
	})
	return set
}

func (s *sourceSet) addTable(table *summary.Table) {
	s.tables = append(s.tables, table)
	s.listWeights.addTable(table)
}

// classifyReport returns the status of report in dimension and the aggregate's direction, and its table, which may be nil.
func (a *Aggregate) classifyReport(report *edgeReport, dimension traffic.Dimension) (coverage.Status, *summary.Table) {
	source := report.Describe(a.direction)
	var table *summary.Table
	if source.IsUsable() {
		table = a.findTable(&report.Report, dimension)
	}
	status := coverage.Classify(report.edge, a.direction, source, table != nil)
	if status.IsCounted() && table.MayLackReassigned() {
		status.Loss.Reason = cmp.Or(status.Loss.Reason, traffic.ReasonConfigurationMismatch)
		packets, bytes := table.BoundReassignedVolume()
		status.Reassigned = coverage.Volume{min(packets, status.Load[coverage.PacketsIndex].Sum), min(bytes, status.Load[coverage.BytesIndex].Sum)}
	}
	status.EstimateLoad(a.config.EstimateLoad, report.edge.ID, a.direction)
	return status, table
}

// newView returns the view of the set that has the given entries, which it retains.
func (s *sourceSet) newView(sorted []summary.Entry) *View {
	p := s.parameters
	table := &Table{
		Entries: NewEntries(sorted), Scopes: p.Scopes, KeyScopes: p.KeyScopes,
		Hasher: p.Hasher, Candidates: p.Candidates, Dictionary: p.Dictionary, listGroups: p.listGroups,
	}
	return &View{Table: table, Coverage: s.loadCoverage(), Revision: s.revision, sources: s, tableCount: len(s.tables)}
}
