// Package aggregate merges one shard's summaries of one epoch into a sorted table for
// each scope and dimension, and looks up and ranks keys in such tables. The fleet's single-field
// dimensions also have running sums, which answer the usual reads while summaries still arrive.
package aggregate

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Config describes one epoch of one shard.
type Config struct {
	Epoch  traffic.Epoch
	Schema sketch.Schema
	Roster *Roster
	// EstimateLoad may be nil.
	EstimateLoad coverage.LoadEstimator
	// IgnoresUnlistedEdges makes the report of an edge that is not in Roster raise only the revision.
	// A store has such reports if a recovery has discarded their edge's enrollment.
	IgnoresUnlistedEdges bool
}

// Aggregate holds the summaries of one epoch. It merges the new summaries of a scope and
// dimension when that view is next read, or when UpdateRunningSums is called. It is safe for concurrent use.
//
// Its views are of one direction: that is ingress in the result of New, and SelectDirection returns any other.
type Aggregate struct {
	*epochState
	direction traffic.Direction
}

// epochState is what the directions of an Aggregate share.
type epochState struct {
	config Config
	// views has the fleet in every dimension.
	views map[viewID]*[traffic.DirectionCount]viewCache
	// regionViews maps the viewID of each region that has been viewed to its element, as in views.
	regionViews sync.Map

	// mutex protects reports, ignoredReports, firstSummaries, conflictCount, directions, and the writes to revision.
	mutex sync.Mutex
	// reports is indexed like config.Roster.edges.
	reports []Report
	// ignoredReports holds the reports of unlisted edges.
	ignoredReports map[traffic.EdgeID]*Report
	// firstSummaries has the summaries of the conflicted edges, whose reports have a copy with the refused volumes as loss.
	firstSummaries map[traffic.EdgeID]*summary.Summary
	conflictCount  int
	// directions is the union over the summaries.
	directions   traffic.DirectionSet
	revision     atomic.Uint64
	summaryBytes atomic.Int64
	// keyLists has the *keylist.List that some summary includes, by its keylist.Digest.
	keyLists sync.Map
}

// Report is what is known of one edge.
type Report struct {
	Edge traffic.EdgeID
	// Summary has all of the edge's directions. It may be nil.
	Summary *summary.Summary
	// IsConflicted makes the edge degraded with traffic.ReasonIdentityConflict, or missing if Summary counts nothing.
	IsConflicted bool
	// RefusedCount is the number of the edge's other summaries so far, if that is known, and RefusedVolumes their
	// sum, which raises the upper bounds.
	RefusedCount   int
	RefusedVolumes summary.Volumes

	// isInWholeBundle is set by Update.
	isInWholeBundle bool
}

// countChanges returns the part of Aggregate.Revision that r stands for.
func (r *Report) countChanges() uint64 {
	count := uint64(r.RefusedCount)
	if r.Summary != nil {
		count++
	}
	if r.IsConflicted {
		count++
	}
	return count
}

// addConflict includes the conflict of report, and reports whether r has changed.
func (r *Report) addConflict(report Report) bool {
	isChanged := report.IsConflicted && !r.IsConflicted || report.RefusedCount > r.RefusedCount
	if r.IsConflicted = r.IsConflicted || report.IsConflicted; report.RefusedCount > r.RefusedCount {
		r.RefusedCount, r.RefusedVolumes = report.RefusedCount, report.RefusedVolumes
	}
	return isChanged
}

// Describe returns what the edge has counted in direction.
func (r *Report) Describe(direction traffic.Direction) coverage.Source {
	source := coverage.Describe(r.Summary, direction)
	source.IsConflicted, source.HasRefusedCounts = r.IsConflicted, r.RefusedVolumes[direction].PacketCount > 0
	return source
}

// New returns an aggregate in which every edge is missing.
func New(config Config) *Aggregate {
	a := &Aggregate{epochState: &epochState{
		config:         config,
		views:          map[viewID]*[traffic.DirectionCount]viewCache{},
		reports:        make([]Report, len(config.Roster.edges)),
		ignoredReports: map[traffic.EdgeID]*Report{},
		firstSummaries: map[traffic.EdgeID]*summary.Summary{},
	}}
	for _, dimension := range config.Schema.Dimensions {
		a.views[viewID{Scope{}, dimension}] = new([traffic.DirectionCount]viewCache)
	}
	return a
}

// SelectDirection returns the same epoch with the views of direction. Updates, the revision and
// the memory are shared. An edge whose summary lacks direction is missing from those views.
func (a *Aggregate) SelectDirection(direction traffic.Direction) *Aggregate {
	return &Aggregate{a.epochState, direction}
}

// Directions returns the directions that at least one edge has counted.
func (a *Aggregate) Directions() traffic.DirectionSet {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.directions
}

// ViewDirection is View in the given direction.
func (a *Aggregate) ViewDirection(direction traffic.Direction, scope Scope, dimension traffic.Dimension) (*View, error) {
	return a.SelectDirection(direction).View(scope, dimension)
}

// Schema returns Config.Schema.
func (a *Aggregate) Schema() sketch.Schema { return a.config.Schema }

// Roster returns Config.Roster.
func (a *Aggregate) Roster() *Roster { return a.config.Roster }

// Add is Update for one summary.
func (a *Aggregate) Add(edge traffic.EdgeID, s *summary.Summary) error {
	return a.Update(Report{Edge: edge, Summary: s})
}

// Update records reports, each in constant time, and retains their summaries. A view has all of
// them or none. It ignores every summary after an edge's first, and a conflict is permanent.
// The members of a bundle are counted only if one call has them all. It fails, and records nothing, for another epoch or an edge that is not in the roster.
func (a *Aggregate) Update(reports ...Report) error {
	for _, report := range reports {
		if report.Summary != nil && report.Summary.Epoch != a.config.Epoch {
			return fmt.Errorf("add a summary of epoch %d to epoch %d", report.Summary.Epoch, a.config.Epoch)
		}
		if _, isListed := a.config.Roster.indexByID[report.Edge]; !isListed && !a.config.IgnoresUnlistedEdges {
			return fmt.Errorf("edge %d is not in the roster of epoch %d", report.Edge, a.config.Epoch)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var changeCount uint64
	members := a.selectCountedMembers(reports)
	for _, report := range reports {
		index, isListed := a.config.Roster.indexByID[report.Edge]
		if !isListed {
			changeCount += a.ignoreReport(report)
			continue
		}
		known := &a.reports[index]
		previousCount := known.countChanges()
		if known.Summary == nil && report.Summary != nil {
			known.Summary, known.isInWholeBundle = cmp.Or(members[report.Edge], report.Summary), members[report.Edge] != nil
			a.recordKeyLists(report.Summary)
			a.directions |= report.Summary.Directions
			a.summaryBytes.Add(int64(report.Summary.EncodedSize))
		}
		if known.addConflict(report) {
			a.conflictCount++
		}
		if known.RefusedCount > 0 && known.Summary != nil && known.countChanges() > previousCount {
			a.firstSummaries[report.Edge] = cmp.Or(a.firstSummaries[report.Edge], known.Summary)
			known.Summary = a.firstSummaries[report.Edge].AddLoss(known.RefusedVolumes)
		}
		changeCount += known.countChanges() - previousCount
	}
	a.revision.Add(changeCount)
	return nil
}

// ignoreReport records the report of an unlisted edge, and returns the rise of the revision.
func (a *Aggregate) ignoreReport(report Report) uint64 {
	known := cmp.Or(a.ignoredReports[report.Edge], new(Report))
	previousCount := known.countChanges()
	if a.ignoredReports[report.Edge] = known; report.Summary != nil {
		known.Summary = new(summary.Summary)
	}
	known.addConflict(report)
	return known.countChanges() - previousCount
}

// FindSummary returns all directions of the edge's summary, or nil.
func (a *Aggregate) FindSummary(edge traffic.EdgeID) *summary.Summary {
	index, isListed := a.config.Roster.indexByID[edge]
	if !isListed {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reports[index].Summary
}

// Revision returns the number of summaries, refused ones included, plus the number of conflicted edges.
func (a *Aggregate) Revision() uint64 { return a.revision.Load() }

// MemoryBytes returns the approximate size of the summaries, the running sums, the merged tables and their missing edges.
func (a *Aggregate) MemoryBytes() int64 {
	const reportBytes, rosterEdgeBytes, missingEdgeBytes, viewBytes = 2048, 24, 256, 512
	size := a.summaryBytes.Load() + int64(a.Revision())*reportBytes + int64(len(a.reports)*rosterEdgeBytes)
	addCaches := func(caches *[traffic.DirectionCount]viewCache) {
		size += viewBytes
		for direction := range caches {
			size += caches[direction].runningBytes.Load() + caches[direction].wholeBytes.Load() + caches[direction].missingEdgeCount.Load()*missingEdgeBytes
		}
	}
	for _, caches := range a.views {
		addCaches(caches)
	}
	for _, caches := range a.regionViews.Range {
		addCaches(caches.(*[traffic.DirectionCount]viewCache))
	}
	return size
}

// edgeReport is the Report of an edge of the roster.
type edgeReport struct {
	edge *traffic.Edge
	// index is that of the edge in epochState.reports.
	index int
	Report
}

// listReports returns the reports of the edges of scope at one revision.
func (a *Aggregate) listReports(scope Scope) []edgeReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.listReportsLocked(scope)
}

func (a *Aggregate) listReportsLocked(scope Scope) []edgeReport {
	edges := a.config.Roster.ListEdges(scope)
	reports := make([]edgeReport, len(edges))
	for i := range edges {
		index := i
		if scope != (Scope{}) {
			index = a.config.Roster.indexByID[edges[i].ID]
		}
		reports[i] = edgeReport{&edges[i], index, a.reports[index]}
	}
	return reports
}

// HasMissingLoad reports whether an edge without a summary is known to have traffic in direction.
func (a *Aggregate) HasMissingLoad(direction traffic.Direction) bool {
	return slices.ContainsFunc(a.listReports(Scope{}), func(report edgeReport) bool {
		status := coverage.Classify(report.edge, direction, report.Describe(direction), true)
		status.EstimateLoad(a.config.EstimateLoad, report.edge.ID, direction)
		return status.Missing != "" && status.Load[coverage.PacketsIndex].Sum > 0
	})
}
