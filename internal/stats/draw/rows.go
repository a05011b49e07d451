package draw

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file draws from the stored sample rows of the edges that give no samples. See journal/route-verification.md.

// RowQuery selects the last sample rows that each of Edges has up to the end of Period.
type RowQuery struct {
	Period
	Edges  []*traffic.Edge
	Filter traffic.Filter
}

// RowCoverage describes the rows of a RowQuery, whatever its Filter.
type RowCoverage struct {
	// HasEdge has the edges with any stored epoch, even one without a packet.
	HasEdge map[traffic.EdgeID]bool
	// BoundWeight returns the most that a sample which meets filter can weigh.
	BoundWeight func(filter traffic.Filter) float64
}

// RowReader calls visit, never concurrently, for each row of query. The weights of an edge's rows sum to its mean epoch.
type RowReader func(query RowQuery, visit func(traffic.EdgeID, *Sample)) (RowCoverage, error)

// drawRows returns a result for each selection of query, from the edges that need their rows for it, and the edges that have rows.
func (c Collector) drawRows(states []*edgeState, query Query) (_ []Result, hasRows map[traffic.EdgeID]bool) {
	results := make([]Result, len(query))
	rowQuery, indexesByEdge := listRowNeeds(states, query)
	if len(rowQuery.Edges) == 0 || c.ReadRows == nil {
		return results, nil
	}
	// A reply has no weight below 1.
	thinSamples := func(index int) {
		results[index].thinToQuantum(max(results[index].computeQuantum(query[index].SampleCount), 1), c.Random)
	}
	covered, err := c.ReadRows(rowQuery, func(edge traffic.EdgeID, sample *Sample) {
		for _, index := range indexesByEdge[edge] {
			if slices.ContainsFunc(query[index].Filter, func(c traffic.Condition) bool { return !c.Values.Contains(sample.Value(c.Field.ID)) }) {
				continue
			}
			result := &results[index]
			result.Total.Accumulate(&summary.Counts{Packets: sample.Estimate(traffic.Packets), Bytes: sample.Estimate(traffic.Bytes)})
			if result.Samples = append(result.Samples, *sample); len(result.Samples) > 2*query[index].SampleCount+8 {
				thinSamples(index)
			}
		}
	})
	if err != nil {
		return make([]Result, len(query)), nil // The edges stay missing.
	}
	for index := range results {
		if query[index].MayReadRows {
			thinSamples(index)
			results[index].MaxRowWeight = covered.BoundWeight(query[index].Filter)
		}
	}
	return results, covered.HasEdge
}

// listRowNeeds returns a query for all the rows that query needs, and the indexes of the selections that need those of each edge.
func listRowNeeds(states []*edgeState, query Query) (rowQuery RowQuery, indexesByEdge map[traffic.EdgeID][]int) {
	indexesByEdge = map[traffic.EdgeID][]int{}
	var destinations []traffic.ValueRange
	isConfined, currentIndex := true, 0
	for index, selection := range query {
		if !selection.IsBaseline {
			currentIndex = index
		}
		if !selection.MayReadRows {
			continue
		}
		// The rows end with the earliest of the groups' first baselines.
		if index == currentIndex+1 && (rowQuery.Start.IsZero() || selection.Start.Before(rowQuery.Start)) {
			rowQuery.Period = selection.Period
		}
		position := slices.IndexFunc(selection.Filter, func(c traffic.Condition) bool { return c.Field.ID == traffic.DstAddr })
		if isConfined = isConfined && position >= 0; isConfined {
			destinations = append(destinations, selection.Filter[position].Values)
		}
		for _, state := range states {
			if state.hasResult(index) || state.hasResult(currentIndex) {
				continue
			}
			if indexesByEdge[state.ID] == nil {
				rowQuery.Edges = append(rowQuery.Edges, state.Edge)
			}
			indexesByEdge[state.ID] = append(indexesByEdge[state.ID], index)
		}
	}
	if isConfined && destinations != nil {
		rowQuery.Filter = traffic.Filter{{Field: traffic.DstAddr.Fields()[0], Values: traffic.EncloseRanges(destinations)}}
	}
	return rowQuery, indexesByEdge
}

// addSubstitutes adds stored, a result of drawRows, to r, which is that of the selection at index. Missing then has only the edges without a substitute.
func (r *Result) addSubstitutes(stored *Result, states []*edgeState, index, currentIndex int, hasRows map[traffic.EdgeID]bool) {
	r.Add(stored)
	r.Missing = nil
	for _, state := range states {
		switch {
		case state.hasResult(index):
		case state.hasResult(currentIndex) || hasRows[state.ID]:
			r.SubstitutedCount++
		default:
			r.AddMissing(state.Name, state.reason)
		}
	}
}
