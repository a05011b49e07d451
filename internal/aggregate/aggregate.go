// Package aggregate merges one shard's summaries of one epoch into a sorted table for
// each scope and dimension, and looks up and ranks keys in such tables.
package aggregate

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Config describes one epoch of one shard.
type Config struct {
	Epoch  traffic.Epoch
	Schema sketch.Schema
	Roster *Roster
	// EstimatePackets, if set, returns the packets that a missing edge probably saw, and
	// whether it can tell. The default is the mean of the scope's other edges.
	// It is called concurrently.
	EstimatePackets func(traffic.EdgeID) (float64, bool)
}

// View is the immutable content of one scope in one dimension.
type View struct {
	*Table
	Coverage Coverage
	// Revision is Aggregate.Revision at the time of the view.
	Revision uint64
}

// Aggregate holds the summaries of one epoch. It merges a dimension's new summaries
// when that dimension is next read, or when Merge is called. It is safe for concurrent use.
type Aggregate struct {
	config     Config
	dimensions map[traffic.Dimension]*dimensionState

	// mutex protects reports and reportedCount, and the writes to revision.
	mutex sync.Mutex
	// reports is indexed like config.Roster.edges.
	reports       []report
	reportedCount int
	revision      atomic.Uint64
	summaryBytes  atomic.Int64
}

// report is what is known of one edge.
type report struct {
	summary      *summary.Summary
	isConflicted bool
}

// findTable returns the edge's table in dimension, or else the reason why it is missing.
func (r report) findTable(schema sketch.Schema, dimension traffic.Dimension) (*summary.Table, traffic.Reason) {
	switch {
	case r.isConflicted:
		return nil, traffic.ReasonIdentityConflict
	case r.summary == nil:
		return nil, traffic.ReasonNoSummary
	case r.summary.Missing != "":
		return nil, r.summary.Missing
	}
	if table := r.summary.FindTable(schema, dimension); table != nil {
		return table, ""
	}
	return nil, traffic.ReasonConfigurationMismatch
}

type dimensionState struct {
	// mutex is held while the next snapshot is built.
	mutex    sync.Mutex
	snapshot atomic.Pointer[snapshot]
}

// snapshot is one dimension at one revision. It is immutable.
type snapshot struct {
	revision uint64
	// merged holds the tables that the scopes contain, indexed like Aggregate.reports.
	merged []*summary.Table
	// scopes has the fleet and every region.
	scopes map[Scope]*scopeState
}

// scopeState is one scope of a snapshot. Its table is summed when it is first read, so
// a region that nobody queries during ingest is not copied for each snapshot.
type scopeState struct {
	coverage Coverage
	mutex    sync.Mutex
	// parts cover disjoint edges. The slice is replaced, never modified.
	parts []*Table
}

func (s *scopeState) listParts() []*Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.parts)
}

func (s *scopeState) sumParts() *Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.parts) != 1 {
		s.parts = []*Table{Sum(s.parts...)}
	}
	return s.parts[0]
}

func (s *snapshot) buildView(scope Scope) *View {
	return &View{s.scopes[scope].sumParts(), s.scopes[scope].coverage, s.revision}
}

// New returns an aggregate in which every edge is missing.
func New(config Config) *Aggregate {
	a := &Aggregate{config: config, dimensions: map[traffic.Dimension]*dimensionState{}, reports: make([]report, len(config.Roster.edges))}
	for _, dimension := range config.Schema.Dimensions {
		if config.Schema.IsCounted(dimension) {
			a.dimensions[dimension] = new(dimensionState)
		}
	}
	return a
}

// Schema returns Config.Schema.
func (a *Aggregate) Schema() sketch.Schema { return a.config.Schema }

// Roster returns Config.Roster.
func (a *Aggregate) Roster() *Roster { return a.config.Roster }

// Add records the summary of edge in constant time, and retains it. It ignores every
// summary after an edge's first. It fails for another epoch, or an edge not in the roster.
func (a *Aggregate) Add(edge traffic.EdgeID, s *summary.Summary) error {
	if s.Epoch != a.config.Epoch {
		return fmt.Errorf("add a summary of epoch %d to epoch %d", s.Epoch, a.config.Epoch)
	}
	return a.updateReport(edge, func(r *report) {
		if r.summary == nil {
			r.summary = s
			a.summaryBytes.Add(int64(s.EncodedSize))
		}
	})
}

// MarkConflict makes edge missing with traffic.ReasonIdentityConflict, before or after Add.
func (a *Aggregate) MarkConflict(edge traffic.EdgeID) error {
	return a.updateReport(edge, func(r *report) { r.isConflicted = true })
}

func (a *Aggregate) updateReport(edge traffic.EdgeID, update func(*report)) error {
	index, isListed := a.config.Roster.indexByID[edge]
	if !isListed {
		return fmt.Errorf("edge %d is not in the roster of epoch %d", edge, a.config.Epoch)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.reports[index]
	update(&a.reports[index])
	if a.reports[index] != previous {
		a.revision.Add(1)
		if previous == (report{}) {
			a.reportedCount++
		}
	}
	return nil
}

// Revision returns the number of summaries plus the number of conflicted edges.
func (a *Aggregate) Revision() uint64 { return a.revision.Load() }

// IsComplete reports whether every edge has a summary or a conflict.
func (a *Aggregate) IsComplete() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reportedCount == len(a.reports)
}

// MemoryBytes returns the approximate size of the summaries and the merged tables.
func (a *Aggregate) MemoryBytes() int64 {
	const entryBytes, reportBytes = 48, 1024
	size := a.summaryBytes.Load() + int64(a.Revision())*reportBytes
	for _, state := range a.dimensions {
		if current := state.snapshot.Load(); current != nil {
			for _, scope := range current.scopes {
				for _, part := range scope.listParts() {
					size += int64(len(part.Entries)) * entryBytes
				}
			}
		}
	}
	return size
}

// Merge brings the fleet's single-field dimensions up to date, so that the next query need
// not. Its cost is that of the new summaries plus a copy of the fleet's tables.
func (a *Aggregate) Merge() error {
	for _, dimension := range a.config.Schema.Dimensions {
		if dimension.IsPair() {
			continue
		}
		if _, err := a.View(Scope{}, dimension); err != nil {
			return err
		}
	}
	return nil
}

// View returns scope in dimension, with every change that preceded the call. It fails
// if the schema does not count dimension, or the roster has no such region or edge.
func (a *Aggregate) View(scope Scope, dimension traffic.Dimension) (*View, error) {
	state, edges := a.dimensions[dimension], a.config.Roster.ListEdges(scope)
	if state == nil || len(edges) == 0 && scope != (Scope{}) {
		return nil, fmt.Errorf("epoch %d has no table of %s for scope %+v", a.config.Epoch, dimension, scope)
	}
	if scope.Edge != "" {
		return a.buildEdgeView(edges, dimension)
	}
	revision := a.Revision()
	if current := state.snapshot.Load(); current != nil && current.revision >= revision {
		return current.buildView(scope), nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	current := state.snapshot.Load()
	if current == nil || current.revision < revision {
		var err error
		if current, err = a.buildSnapshot(current, dimension); err != nil {
			return nil, fmt.Errorf("merge %s of epoch %d: %w", dimension, a.config.Epoch, err)
		}
		state.snapshot.Store(current)
	}
	return current.buildView(scope), nil
}

func (a *Aggregate) buildEdgeView(edges []traffic.Edge, dimension traffic.Dimension) (view *View, err error) {
	a.mutex.Lock()
	current, revision := a.reports[a.config.Roster.indexByID[edges[0].ID]], a.Revision()
	a.mutex.Unlock()
	view = &View{Table: new(Table), Revision: revision, Coverage: a.buildCoverage(edges, dimension, func(traffic.EdgeID) report { return current })}
	source, _ := current.findTable(a.config.Schema, dimension)
	if source == nil {
		return view, nil
	}
	if view.Table, err = a.mergeSummaries([]*summary.Table{source}); err != nil {
		return nil, err
	}
	view.edgeTable = source
	return view, nil
}

// buildSnapshot adds to previous, which may be nil, the summaries that it lacks.
func (a *Aggregate) buildSnapshot(previous *snapshot, dimension traffic.Dimension) (*snapshot, error) {
	a.mutex.Lock()
	reports, revision := slices.Clone(a.reports), a.Revision()
	a.mutex.Unlock()
	roster := a.config.Roster
	next := &snapshot{revision: revision, merged: make([]*summary.Table, len(reports)), scopes: map[Scope]*scopeState{}}
	for index, report := range reports {
		next.merged[index], _ = report.findTable(a.config.Schema, dimension)
		if previous != nil && previous.merged[index] != nil && next.merged[index] == nil {
			previous = nil // Floating-point subtraction is inexact, so a conflict merges everything again.
		}
	}
	pending := map[string][]*summary.Table{}
	for index, table := range next.merged {
		if table != nil && (previous == nil || previous.merged[index] == nil) {
			region := roster.edges[index].Region
			pending[region] = append(pending[region], table)
		}
	}
	additions, errs := make([]*Table, len(roster.regionNames)), make([]error, len(roster.regionNames))
	parallel.Run(len(additions), func(i int) { additions[i], errs[i] = a.mergeSummaries(pending[roster.regionNames[i]]) })
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	addScope := func(scope Scope, additions ...*Table) {
		getReport := func(edge traffic.EdgeID) report { return reports[roster.indexByID[edge]] }
		state := &scopeState{coverage: a.buildCoverage(roster.ListEdges(scope), dimension, getReport)}
		if previous != nil {
			state.parts = previous.scopes[scope].listParts()
		}
		state.parts, next.scopes[scope] = append(state.parts, additions...), state
	}
	for i, region := range roster.regionNames {
		if len(pending[region]) > 0 {
			addScope(Scope{Region: region}, additions[i])
		} else {
			addScope(Scope{Region: region})
		}
	}
	addScope(Scope{}, additions...)
	next.scopes[Scope{}].sumParts()
	return next, nil
}
