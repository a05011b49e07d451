package pull

import (
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Source is a merged Round as a query.Source.
type Source struct {
	round  *Round
	roster *aggregate.Roster
	// The source has the epochs from firstIndex up to endIndex, counted from Query.First.
	firstIndex, endIndex int
}

// Select returns the source of the epochCount epochs up to last, whose edges roster lists. They
// must be all the epochs of the query or, in a series, all those of one step.
func (r *Round) Select(roster *aggregate.Roster, last traffic.Epoch, epochCount int) (*Source, error) {
	q := r.query
	s := &Source{round: r, roster: roster, endIndex: int(last-q.First) + 1}
	s.firstIndex = s.endIndex - epochCount
	expectedFirst, expectedLast := q.First, q.Last()
	if length := traffic.Epoch(q.StepEpochCount); length > 0 {
		expectedFirst, expectedLast = max(q.First, last-last%length), min(q.Last(), last-last%length+length-1)
	}
	if epochCount < 1 || last != expectedLast || q.First+traffic.Epoch(s.firstIndex) != expectedFirst {
		return nil, fmt.Errorf("the pull of epochs %d to %d has no table of the %d epochs up to %d", q.First, q.Last(), epochCount, last)
	}
	return s, nil
}

// Schema implements query.Source.
func (s *Source) Schema() sketch.Schema {
	return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{s.round.query.Dimension}}
}

// Roster implements query.Source.
func (s *Source) Roster() *aggregate.Roster { return s.roster }

// ViewDirection implements query.Source, for the round's direction, and its scope or, in a single epoch, a region within it.
// The revision is the number of edge-epochs that are counted.
func (s *Source) ViewDirection(_ traffic.Direction, scope aggregate.Scope, _ traffic.Dimension) (*aggregate.View, error) {
	view := &aggregate.View{Table: s.round.table}
	edges := s.round.edges
	if scope != s.round.scope {
		edges = slices.DeleteFunc(slices.Clone(edges), func(edge edgeState) bool { return edge.Region != scope.Region })
		var err error
		if view.Table, err = s.round.buildTable(scope); err != nil {
			return nil, err
		}
	}
	if s.round.query.StepEpochCount > 0 {
		view.Table = s.selectStep(view.Table)
		view.Scopes.Packets.Total, view.Scopes.Bytes.Total = s.sumTotals(edges)
	}
	view.Coverage, view.Revision = s.proveCoverage(edges, scope)
	return view, nil
}

// selectStep returns the source's step of the table of a series. The weight, the loss and the total of the whole range bound those of the step.
func (s *Source) selectStep(table *aggregate.Table) *aggregate.Table {
	q := s.round.query
	entries := make([]summary.Entry, len(q.Keys))
	for index, keys := range q.Keys {
		key := q.FindStepKey(index, q.First+traffic.Epoch(s.firstIndex))
		step := traffic.KeyRange{First: key, Last: key}
		counts := summary.Counts{Packets: table.Lookup(step, traffic.Packets).Estimate, Bytes: table.Lookup(step, traffic.Bytes).Estimate}
		entries[index] = summary.Entry{Key: keys.First, Counts: counts}
	}
	return &aggregate.Table{Scopes: table.Scopes, Entries: aggregate.NewEntries(entries)}
}

// proveCoverage returns the coverage of edges, which are those of scope, and the number of counted edge-epochs.
func (s *Source) proveCoverage(edges []edgeState, scope aggregate.Scope) (_ coverage.Counted, revision uint64) {
	tally := s.tallyEdges(edges)
	counted := tally.Prove(s.roster.Expect(scope), s.endIndex-s.firstIndex > 1)
	return counted, uint64(counted.EdgeEpochCount - counted.MissingEdgeEpochCount)
}

// sumTotals returns the committed totals of the selected interfaces in the source's counted epochs. A reply has only those of the whole query.
func (s *Source) sumTotals(edges []edgeState) (packetCount, byteCount float64) {
	for _, edge := range edges {
		for _, epoch := range edge.epochs[s.firstIndex:s.endIndex] {
			if epoch.isIncluded() {
				packetCount += epoch.load[coverage.PacketsIndex].Sum
				byteCount += epoch.load[coverage.BytesIndex].Sum
			}
		}
	}
	return packetCount, byteCount
}

// tallyEdges sums the source's epochs of edges. A reply states one loss for all the epochs of the query.
func (s *Source) tallyEdges(edges []edgeState) coverage.Tally {
	tally := coverage.NewTally()
	for index := range edges {
		edge := &edges[index]
		isCounted := false
		for _, epoch := range edge.epochs[s.firstIndex:s.endIndex] {
			if epoch.isEnrolled {
				tally.AddStatus(&edge.Edge, coverage.Status{Missing: epoch.missing, IsExempt: epoch.isExempt, Load: epoch.load})
				isCounted = isCounted || epoch.isIncluded()
			}
			// A gap has one reason. One that a retry can end has precedence over that of an earlier epoch.
			if IsTransient(epoch.missing) {
				gap := tally.Missing[edge.ID]
				gap.Reason = epoch.missing
				tally.Missing[edge.ID] = gap
			}
		}
		if isCounted {
			share := float64(s.endIndex-s.firstIndex) / float64(len(edge.epochs))
			tally.AddLoss(&edge.Edge, coverage.Describe(edge.summary, s.round.query.Direction).Loss, 0, share)
		}
	}
	return tally
}
