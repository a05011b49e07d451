package aggregate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// prefetchDistance is the number of reports that are read in the time of a cache miss.
const prefetchDistance = 2

// Content is one table of an epoch, whose entries are the sum of Sums and Tables. None of it may be modified.
type Content struct {
	Scopes Scopes
	// UnroundedKeys is sorted, and has each key that some edge sent unrounded.
	UnroundedKeys []traffic.Key
	// Coverage is the same pointer in the dimensions of a scope that count the same edges.
	Coverage *coverage.Counted
	// Sums is as in TableVisitor. It is nil unless the aggregate has the sum already, and Tables is empty otherwise.
	Sums   [][]summary.Entry
	Tables []*summary.Table
}

// Scanner reads many tables of an epoch without summing them. It classifies a scope's edges once for all its dimensions,
// so a table has at least the changes that preceded NewScanner. It is not safe for concurrent use.
type Scanner struct {
	aggregate *Aggregate
	scopes    map[scannedID]*scannedScope
	// content is reused by each call of Scan.
	content Content
}

type scannedID struct {
	scope     Scope
	direction traffic.Direction
}

type scannedScope struct {
	reports []edgeReport
	// counted has the reports that are counted in each dimension for which they have a table, and coverage assumes that they do.
	counted []*edgeReport
	// summaries has the direction's part of each of counted.
	summaries []*summary.Summary
	coverage  *coverage.Counted
}

// NewScanner returns a scanner of all directions.
func (a *Aggregate) NewScanner() *Scanner {
	return &Scanner{aggregate: a, scopes: map[scannedID]*scannedScope{}}
}

// HasSums reports whether Scan would now set Content.Sums.
func (s *Scanner) HasSums(direction traffic.Direction, scope Scope, dimension traffic.Dimension) bool {
	caches := s.aggregate.views[viewID{scope, dimension}]
	return s.aggregate.isTotals(dimension) || caches != nil && caches[direction].runningBytes.Load() > 0
}

// Scan calls visit with the table of scope, which is the fleet or a region. The content is valid only during the call.
func (s *Scanner) Scan(direction traffic.Direction, scope Scope, dimension traffic.Dimension, buffer *Buffer, visit func(*Content) error) (err error) {
	a := s.aggregate.SelectDirection(direction)
	if s.HasSums(direction, scope, dimension) {
		if scanErr := a.ScanTable(direction, scope, dimension, buffer, func(view *View, blocks [][]summary.Entry) {
			keys := slices.SortedFunc(maps.Keys(view.KeyScopes), traffic.Key.Compare)
			err = visit(&Content{Scopes: view.Scopes, UnroundedKeys: keys, Coverage: &view.Coverage, Sums: blocks})
		}); scanErr != nil {
			return scanErr
		}
		return err
	}
	scanned := s.scopes[scannedID{scope, direction}]
	if scanned == nil {
		scanned = a.classifyScope(scope, a.listReports(scope), func(report *edgeReport) coverage.Status {
			status := coverage.Classify(report.edge, direction, report.Describe(direction), true)
			status.EstimateLoad(a.config.EstimateLoad, report.edge.ID, direction)
			return status
		})
		s.scopes[scannedID{scope, direction}] = scanned
	}
	if !a.config.Schema.IsCounted(dimension) || len(scanned.reports) == 0 && scope != (Scope{}) {
		return fmt.Errorf("epoch %d has no table of %s for scope %+v", a.config.Epoch, dimension, scope)
	}
	content := &s.content
	*content = Content{Coverage: scanned.coverage, Tables: content.Tables[:0]}
	tableIndex := slices.Index(a.config.Schema.Dimensions, dimension)
	for index, report := range scanned.counted {
		// History reads one dimension of all regions at a time, so the summaries have left the cache.
		if following := scanned.summaries[index:]; len(following) > 2*prefetchDistance {
			following[2*prefetchDistance].Prefetch()
			following[prefetchDistance].PrefetchTable(tableIndex)
		}
		table := a.findOwnTable(&report.Report, scanned.summaries[index], dimension)
		if table == nil || table.MayLackReassigned() {
			if content.Coverage = nil; table == nil {
				continue
			}
		}
		if content.addTable(table); report.isInWholeBundle && report.Summary.Member.Site != nil {
			content.addTable(report.Summary.Member.Site.SelectDirection(direction).FindTable(a.config.Schema, dimension))
		}
	}
	if content.Coverage == nil {
		content.Coverage = a.classifyScope(scope, scanned.reports, func(report *edgeReport) coverage.Status {
			status, _ := a.classifyReport(report, dimension)
			return status
		}).coverage
	}
	return visit(content)
}

// classifyScope returns the state of scope in the aggregate's direction.
func (a *Aggregate) classifyScope(scope Scope, reports []edgeReport, classify func(*edgeReport) coverage.Status) *scannedScope {
	scanned, tally := &scannedScope{reports: reports}, coverage.NewTally()
	for index := range reports {
		report := &reports[index]
		status := classify(report)
		if tally.AddStatus(report.edge, status); status.IsCounted() {
			scanned.counted, scanned.summaries = append(scanned.counted, report), append(scanned.summaries, report.Summary.SelectDirection(a.direction))
		}
	}
	// The tally states every edge, so no status is asked for.
	scanned.coverage = new(tally.ProveEpoch(a.config.Roster.Expect(scope), nil))
	return scanned
}

func (c *Content) addTable(table *summary.Table) {
	c.Tables, c.Scopes = append(c.Tables, table), c.Scopes.Add(computeScopes(table, table.Weight()))
	// Nearly all edges exempt the same keys from rounding.
	if len(table.UnroundedKeys) > 0 && !slices.Equal(table.UnroundedKeys, c.UnroundedKeys) {
		c.UnroundedKeys = slices.Concat(c.UnroundedKeys, table.UnroundedKeys)
		slices.SortFunc(c.UnroundedKeys, traffic.Key.Compare)
		c.UnroundedKeys = slices.Compact(c.UnroundedKeys)
	}
}

// ListRegionRevisions returns, for each of regions, the part of Revision that its edges contribute.
func (a *Aggregate) ListRegionRevisions(regions []string) []uint32 {
	roster, revisions := a.config.Roster, make([]uint32, len(regions))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, name := range regions {
		edges := roster.regions[name]
		for edgeIndex := range edges {
			revisions[index] += uint32(a.reports[roster.indexByID[edges[edgeIndex].ID]].countChanges())
		}
	}
	return revisions
}
