// Package aggregate merges one shard's summaries of one epoch into a sorted table for
// each scope and dimension, and looks up and ranks keys in such tables.
package aggregate

import (
	"fmt"
	"sync"
	"sync/atomic"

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

// Aggregate holds the summaries of one epoch. It merges the new summaries of a scope and
// dimension when that view is next read, or when Merge is called. It is safe for concurrent use.
type Aggregate struct {
	config Config
	// views has the fleet and every region, in every dimension.
	views map[viewID]*viewCache

	// mutex protects reports, and the writes to revision.
	mutex sync.Mutex
	// reports is indexed like config.Roster.edges.
	reports      []report
	revision     atomic.Uint64
	summaryBytes atomic.Int64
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

// New returns an aggregate in which every edge is missing.
func New(config Config) *Aggregate {
	a := &Aggregate{config: config, views: map[viewID]*viewCache{}, reports: make([]report, len(config.Roster.edges))}
	for _, dimension := range config.Schema.Dimensions {
		a.views[viewID{Scope{}, dimension}] = new(viewCache)
		for _, region := range config.Roster.regionNames {
			a.views[viewID{Scope{Region: region}, dimension}] = new(viewCache)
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
	}
	return nil
}

// Revision returns the number of summaries plus the number of conflicted edges.
func (a *Aggregate) Revision() uint64 { return a.revision.Load() }

// MemoryBytes returns the approximate size of the summaries and the merged tables.
func (a *Aggregate) MemoryBytes() int64 {
	const entryBytes, reportBytes = 48, 1024
	size := a.summaryBytes.Load() + int64(a.Revision())*reportBytes
	for _, cache := range a.views {
		if current := cache.snapshot.Load(); current != nil {
			size += int64(current.Entries.Count()) * entryBytes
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
