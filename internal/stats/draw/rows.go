package draw

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file draws from the stored sample rows of the edges that give no samples, or have lost some. See journal/route-verification.md.

// RowQuery selects the last sample rows that each of Edges has up to the end of Period.
type RowQuery struct {
	Period
	Edges  []*traffic.Edge
	Filter traffic.Filter
	// IsLossless omits the epochs in which an edge is degraded.
	IsLossless bool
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

// minHiddenRatio is the factor by which an edge's lossless rows must exceed what it shows of a selection, for them to count too.
// Rows have no IP length, so they would withhold rules needlessly after a small loss.
const minHiddenRatio = 2

// minEdgeRowCount rows of a selection are kept of each edge that has them, however many edges share its samples.
const minEdgeRowCount = 100

// rowKey is one edge in the selection at index.
type rowKey struct {
	edge  traffic.EdgeID
	index int
}

// drawRows returns a result for each selection of query, from the edges that need their rows for it, and the edges that have rows.
func (c Collector) drawRows(states []*edgeState, query Query) (_ []Result, hasRows map[traffic.EdgeID]bool) {
	results := make([]Result, len(query))
	if c.ReadRows == nil {
		return results, nil
	}
	last, covered, err := c.readRows(states, query, false)
	if err != nil {
		return results, nil // The edges stay missing.
	}
	lossless, _, _ := c.readRows(states, query, true) // After an error, an edge counts as one without such rows.
	for index, selection := range query {
		if !selection.MayReadRows {
			continue
		}
		for _, state := range states {
			key, shown := rowKey{state.ID, index}, 0.0
			if rows := last[key]; rows != nil {
				results[index].Add(rows)
				shown = rows.Total.Packets.Value
			} else if state.hasResult(index) {
				shown = state.results[index].Total.Packets.Value
			}
			if rows := lossless[key]; rows != nil && rows.Total.Packets.Value > minHiddenRatio*shown {
				results[index].Add(rows)
			}
		}
		if c.thinRows(&results[index], selection.SampleCount); len(covered.HasEdge) > 0 {
			results[index].MaxRowWeight = covered.BoundWeight(selection.Filter)
		}
	}
	return results, covered.HasEdge
}

// thinRows leaves no weight below 1, which a reply cannot have.
func (c Collector) thinRows(result *Result, sampleCount int) {
	result.thinToQuantum(max(result.computeQuantum(sampleCount), 1), c.Random)
}

// readRows returns the rows of listRowNeeds.
func (c Collector) readRows(states []*edgeState, query Query, isLossless bool) (map[rowKey]*Result, RowCoverage, error) {
	rowQuery, indexesByEdge := listRowNeeds(states, query, isLossless)
	if len(rowQuery.Edges) == 0 {
		return nil, RowCoverage{}, nil
	}
	results := map[rowKey]*Result{}
	covered, err := c.ReadRows(rowQuery, func(edge traffic.EdgeID, sample *Sample) {
		sample.AbsenceMask = rowAbsenceMask
		for _, index := range indexesByEdge[edge] {
			if slices.ContainsFunc(query[index].Filter, func(c traffic.Condition) bool { return !c.Values.Contains(sample.Value(c.Field.ID)) }) {
				continue
			}
			result := results[rowKey{edge, index}]
			if result == nil {
				result = &Result{}
				results[rowKey{edge, index}] = result
			}
			result.Total.Accumulate(&summary.Counts{Packets: sample.Estimate(traffic.Packets), Bytes: sample.Estimate(traffic.Bytes)})
			sampleCount := max(query[index].SampleCount/len(rowQuery.Edges), minEdgeRowCount)
			if result.Samples = append(result.Samples, *sample); len(result.Samples) > 2*sampleCount {
				c.thinRows(result, sampleCount)
			}
		}
	})
	if err != nil {
		return nil, RowCoverage{}, err
	}
	return results, covered, nil
}

// listRowNeeds returns a query for all the rows that query needs, and the indexes of the selections that need those of each edge.
// Those are the edges without samples, and with isLossless also the edges whose samples are degraded.
func listRowNeeds(states []*edgeState, query Query, isLossless bool) (rowQuery RowQuery, indexesByEdge map[traffic.EdgeID][]int) {
	rowQuery.IsLossless, indexesByEdge = isLossless, map[traffic.EdgeID][]int{}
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
			countedIndex := index
			if !state.hasResult(index) {
				countedIndex = currentIndex
			}
			if state.hasResult(countedIndex) && (!isLossless || !state.results[countedIndex].IsDegraded) {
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
