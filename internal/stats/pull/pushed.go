package pull

import (
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// keepPushed replaces each missing or thinned reply with the edge's committed summary, and returns
// the sum of those. The choice depends on no count, and every edge is still counted once.
// A member of a bundle keeps its thinned reply, or the reason for which it has none.
func (r *Round) keepPushed() (*aggregate.Aggregate, error) {
	epoch := &r.firstEpoch
	var states []*edgeState
	var ids []traffic.EdgeID
	for index := range r.edges {
		edge := &r.edges[index]
		// A reply is from all of the epoch's samples if it has their probability.
		isWhole := edge.summary != nil && edge.summary.Probability == epoch.Commitments[edge.ID].Probability
		if edge.isCalled && !isWhole {
			states = append(states, edge)
			ids = append(ids, edge.ID)
		}
	}
	summaries, err := epoch.LoadSummaries(ids)
	if err != nil {
		return nil, err
	}
	for index, edge := range states {
		// The counts of a bundle's member are in the site's tables, with those of members that have replied.
		if summaries[index].Member != nil {
			continue
		}
		edge.isPushed = true
		edge.summary = summaries[index].SelectDirection(r.query.Direction)
		edge.epochs[0].missing = ""
		if edge.summary.FindTable(epoch.Schema, r.query.Dimension) == nil {
			edge.summary = nil
			edge.epochs[0].missing = traffic.ReasonConfigurationMismatch
		}
	}
	return r.sumSummaries(epoch.Schema, true)
}

// SummaryLoader returns the committed summary of each of edges, which ascend, in the same order.
type SummaryLoader func(edges []traffic.EdgeID) ([]*summary.Summary, error)
