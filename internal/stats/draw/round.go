package draw

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// An edge is asked again if its samples weigh more than this many quanta of the whole result.
	maxWeightRatio = 2
	// maxRefinedEdgeCount limits that second round.
	maxRefinedEdgeCount = 500
)

// Collector draws from the edges of one shard.
type Collector struct {
	// Edges all have traffic in the directions of the query.
	Edges []traffic.Edge
	// Send sets the Reply of each call, and may reorder them.
	Send func([]pull.Call)
	// ReadLoads returns the committed packets of each edge in a period that is an epoch.
	ReadLoads func(Period) map[traffic.EdgeID]pull.Commitment
	// ReadRows is called only for a query with Selection.MayReadRows.
	ReadRows RowReader
	Random   *rand.Rand
}

// edgeState follows one edge through Collect.
type edgeState struct {
	*traffic.Edge
	// results is indexed like the query. It is nil if the edge is missing for reason.
	results []Result
	reason  traffic.Reason
	// weightRatio is the largest weight of its samples over the quantum of their selection.
	weightRatio float64
	// hasTables is set if each sample is the row of a table.
	hasTables bool
}

func (s *edgeState) hasResult(index int) bool {
	return s.results != nil && s.results[index].EdgeCount > 0
}

// Collect asks every edge for its totals and an equal number of samples, and then the edges with the
// largest totals for more. That choice does not depend on the values of any sample, so it adds no bias.
func (c Collector) Collect(query Query) Reply {
	states := make([]*edgeState, len(c.Edges))
	for index := range states {
		states[index] = &edgeState{Edge: &c.Edges[index]}
	}
	even := scaleQuery(query, func(int) float64 { return 1 / float64(max(len(states), 1)) }).Encode()
	callCount := c.drawSamples(states, len(query), func(*edgeState) []byte { return even })
	callCount += c.pullTables(states, query)
	totals := make([]Result, len(query))
	for _, state := range states {
		for index := range state.results {
			totals[index].Total.Accumulate(&state.results[index].Total)
		}
	}
	callCount += c.drawSamples(selectCoarseEdges(states, query, totals), len(query), func(state *edgeState) []byte {
		return scaleQuery(query, func(index int) float64 {
			return state.results[index].Total.Packets.Value / max(totals[index].Total.Packets.Value, 1)
		}).Encode()
	})
	reply := Reply{Results: make([]Result, len(query)), CallCount: callCount}
	stored, hasRows := c.drawRows(states, query)
	currentIndex := 0
	for index, selection := range query {
		if !selection.IsBaseline {
			currentIndex = index
		}
		reply.Results[index] = c.mergeEdges(states, index, currentIndex, len(query.findGroup(currentIndex)), totals[index].computeQuantum(selection.SampleCount))
		if selection.MayReadRows {
			reply.Results[index].addSubstitutes(&stored[index], states, index, currentIndex, hasRows)
		}
	}
	return reply
}

// scaleQuery returns query with each SampleCount multiplied by the share of its index.
func scaleQuery(query Query, computeShare func(index int) float64) Query {
	scaled := slices.Clone(query)
	for index := range scaled {
		scaled[index].SampleCount = int(math.Ceil(float64(scaled[index].SampleCount) * computeShare(index)))
	}
	return scaled
}

// drawSamples sends each of states its query, and returns the number of calls. An edge without a valid reply keeps its earlier results.
func (c Collector) drawSamples(states []*edgeState, selectionCount int, encodeQuery func(*edgeState) []byte) int {
	if len(states) == 0 {
		return 0
	}
	calls := make([]pull.Call, len(states))
	statesByID := make(map[traffic.EdgeID]*edgeState, len(states))
	for index, state := range states {
		calls[index] = pull.Call{Edge: state.ID, Request: &querypb.PullRequest{DrawQuery: encodeQuery(state)}}
		statesByID[state.ID] = state
	}
	c.Send(calls)
	for _, call := range calls {
		state := statesByID[call.Edge]
		if reply, err := DecodeReply(call.Reply.GetDrawReply(), selectionCount); err == nil {
			state.results, state.reason = reply.Results, pull.ReasonNotRetained
		} else if state.results == nil {
			state.reason = pull.ReadReason(call.Reply)
		}
	}
	return len(calls)
}

func selectCoarseEdges(states []*edgeState, query Query, totals []Result) (coarse []*edgeState) {
	for _, state := range states {
		for index := range state.results {
			if sampleCount := query[index].SampleCount; sampleCount > 0 && !state.hasTables {
				ownQuantum := state.results[index].computeQuantum((sampleCount-1)/len(states) + 1)
				state.weightRatio = max(state.weightRatio, ownQuantum/max(totals[index].computeQuantum(sampleCount), 1))
			}
		}
		if state.weightRatio > maxWeightRatio {
			coarse = append(coarse, state)
		}
	}
	slices.SortFunc(coarse, func(a, b *edgeState) int { return cmp.Compare(b.weightRatio, a.weightRatio) })
	return coarse[:min(len(coarse), maxRefinedEdgeCount)]
}

// mergeEdges returns the result of the selection at index, which is in the group of groupLength selections that begins at currentIndex.
func (c Collector) mergeEdges(states []*edgeState, index, currentIndex, groupLength int, quantum float64) (merged Result) {
	for _, state := range states {
		if !state.hasResult(index) {
			merged.AddMissing(state.Name, state.reason)
			continue
		}
		// An edge speaks only for itself.
		result := &state.results[index]
		result.EdgeCount, result.SubstitutedCount, result.MaxRowWeight, result.TopEdges, result.Missing = 1, 0, 0, nil, nil
		if state.hasTables {
			result.splitRows(quantum, c.Random)
		}
		result.thinToQuantum(quantum, c.Random)
		var absenceMask uint32
		for position := range groupLength {
			if state.results[currentIndex+position].EdgeCount == 0 {
				absenceMask |= 1 << position
			}
		}
		for position := range result.Samples {
			result.Samples[position].AbsenceMask, result.Samples[position].IsUnpaired = absenceMask, absenceMask&1 != 0
		}
		if merged.Add(result); result.Total.Packets.Value > 0 && index == currentIndex {
			merged.TopEdges = append(merged.TopEdges, EdgeTotal{state.Name, result.Total})
		}
	}
	top := merged.RankEdges(traffic.Packets)
	merged.TopEdges = slices.Concat(top, slices.DeleteFunc(merged.RankEdges(traffic.Bytes), func(edge EdgeTotal) bool { return slices.Contains(top, edge) }))
	return merged
}
