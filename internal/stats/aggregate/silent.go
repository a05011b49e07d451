package aggregate

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ListSilentRegions returns the sorted names of the regions of which no edge has a summary or a conflict.
func (a *Aggregate) ListSilentRegions() (names []string) {
	roster := a.config.Roster
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, name := range roster.regionNames {
		if !slices.ContainsFunc(roster.regions[name], func(edge traffic.Edge) bool {
			report := &a.reports[roster.indexByID[edge.ID]]
			return report.Summary != nil || report.IsConflicted
		}) {
			names = append(names, name)
		}
	}
	return names
}

// ClassifyAbsent returns the status that edge has in direction, in any dimension, while it has no summary.
func (a *Aggregate) ClassifyAbsent(edge *traffic.Edge, direction traffic.Direction) coverage.Status {
	status := coverage.Classify(edge, direction, new(Report).Describe(direction), false)
	status.EstimateLoad(a.config.EstimateLoad, edge.ID, direction)
	return status
}
