package query

import (
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// SourceKind is the data from which a Request is answered.
type SourceKind string

const (
	// SourceSummaries is the stored summaries of one epoch.
	SourceSummaries SourceKind = "summaries"
	// SourceHistory is the recorded tables of a range of epochs.
	SourceHistory SourceKind = "history"
	// SourcePull is the samples that the edges retain.
	SourcePull SourceKind = "pull"
	// SourceRows is the sample rows that the shards store.
	SourceRows SourceKind = "rows"
)

// IsRange reports whether Start and End select the time of r.
func (r *Request) IsRange() bool { return !r.Start.IsZero() || !r.End.IsZero() }

// SelectSource returns the source of r, if the edges push what schema lists. With MayReadRows, a
// coordinator replaces SourcePull by SourceRows for a time that a pull does not reach.
func (r *Request) SelectSource(schema sketch.Schema) SourceKind {
	if r.HasSubset() && r.resolution == nil {
		resolved, _ := r.ResolveSubset(schema) // Engine.Query reports the error, from any source.
		if resolved.resolution != nil {
			r = &resolved
		}
	}
	switch {
	case r.ShouldReadRows && r.Dimension.IsValid():
		return SourceRows
	case r.Dimension.IsValid() && !r.IsPushedOnly && (r.ShouldPull || !r.isPushed(schema)):
		return SourcePull
	case r.IsRange():
		return SourceHistory
	default:
		return SourceSummaries
	}
}

// isPushed reports whether a pushed table can answer r.
func (r *Request) isPushed(schema sketch.Schema) bool {
	if r.ReadsTotalsTable() || r.tellsEdgesApart() || r.resolution != nil && r.resolution.sumsAllKeys && !r.IsDerived() {
		return r.ReadsTotalsTable()
	}
	// History has no single edges, and a table is not searched for a range of ports.
	if r.Edge != "" && r.IsRange() {
		return false
	}
	if ports, err := traffic.DstPort.Fields()[0].Parse(r.Filters[traffic.DstPort], nil); err == nil && ports.First != ports.Last {
		return false
	}
	_, err := (&Engine{Schema: schema}).selectTable(r)
	return err == nil
}
