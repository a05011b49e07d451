package query

import (
	"context"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// changingShard answers its nth request from states[n], and all further ones from the last state.
type changingShard struct {
	states       []Shard
	requestCount int
}

func (s *changingShard) Roster() *aggregate.Roster { return s.states[0].Roster() }

func (s *changingShard) Query(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	state := s.states[min(s.requestCount, len(s.states)-1)]
	s.requestCount++
	return state.Query(ctx, request)
}

// buildChangingEngine returns an engine whose last shard lacks the edges at silentIndexes[n] in its nth reply.
func (f *testFleet) buildChangingEngine(t *testing.T, shardCount int, silentIndexes ...[]int) (engine *Engine) {
	shard := new(changingShard)
	for _, indexes := range silentIndexes {
		for index := range f.edges {
			f.edges[index].isSilent = slices.Contains(indexes, index)
		}
		engine = f.buildEngine(t, 1, shardCount)
		shard.states = append(shard.states, engine.Shards[shardCount-1])
	}
	engine.Shards[shardCount-1], engine.CanPull = shard, true
	return engine
}

// requireListedOrBounded fails if answer covers the edge at edgeIndex, and neither lists nor allows for its key of packetCount packets.
func requireListedOrBounded(t *testing.T, answer *Answer, edgeIndex int, key string, packetCount float64) {
	t.Helper()
	isListed := slices.ContainsFunc(answer.Results, func(result Result) bool { return result.Key == key })
	if answer.Coverage.ListCoveredIDs().ContainsInt(edgeIndex+1) && !isListed && answer.MaxOmittedEstimate < packetCount {
		t.Errorf("the ranking %s covers the edges %s and may omit %g packets, expected it to list or allow for %s with %g",
			formatResults(answer.Results), answer.Coverage.CoveredIDs, answer.MaxOmittedEstimate, key, packetCount)
	}
}

// The first round misses its target, so a second one counts its keys. The last edge alone has the largest key.
func TestPulledRankingHasTheCoverageOfTheRoundThatChoseItsKeys(t *testing.T) {
	fleet := newFleet(traffic.SketchKeyed,
		testEdge{weight: 2000, flows: []flow{newPrefixFlow(1, 40_000, 64), newPrefixFlow(2, 30_000, 64)}},
		testEdge{flows: []flow{newPrefixFlow(2, 100, 64)}},
		testEdge{flows: []flow{newPrefixFlow(3, 500_000, 64)}})
	for name, silentIndexes := range map[string][][]int{"more edges": {{2}, nil}, "as many other edges": {{2}, {1}}, "the same edges": {{2}, {2}}} {
		engine := fleet.buildChangingEngine(t, 1, silentIndexes...)
		answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 2, ShouldPull: true})
		if roundCount := engine.Shards[0].(*changingShard).requestCount; roundCount != 2 || !answer.Partial || answer.Coverage.CoveredIDs != "1-2" {
			t.Errorf("second round with %s: %d rounds cover the edges %s, and Partial is %t; expected 2 rounds, the edges 1-2 and true",
				name, roundCount, answer.Coverage.CoveredIDs, answer.Partial)
		}
	}
}

// Each of the last three edges has one key of its own, which is larger than all earlier ones.
func TestRankingOfChangingShardsAllowsForTheKeysOfAddedEdges(t *testing.T) {
	fleet := newFleet(traffic.SketchKeyed, testEdge{region: "a"}, testEdge{region: "b"})
	for index := range 400 {
		fleet.edges[index%2].flows = append(fleet.edges[index%2].flows, newPrefixFlow(index, 2000/(index+1), 64))
	}
	for index := 2; index <= 4; index++ {
		fleet.edges = append(fleet.edges, testEdge{region: "b", flows: []flow{newPrefixFlow(1000+index, 5000*index, 64)}})
	}
	for _, test := range []struct {
		shouldPull    bool
		silentIndexes [][]int
	}{
		// An edge is absent from the first round of each of the three attempts, and the answer is complete.
		{false, [][]int{{4}, nil, {4}, nil, {4}, nil}},
		// An edge reports during each of the two attempts at a partial answer.
		{false, [][]int{{2, 3, 4}, {2, 4}, {2, 4}, {2}}},
		// A repeated pull covers as many edges, and so has the same revision.
		{true, [][]int{{4}, {2}}},
	} {
		answer := mustQuery(t, fleet.buildChangingEngine(t, 2, test.silentIndexes...), Request{Dimension: traffic.SrcPrefix, Limit: 4, ShouldPull: test.shouldPull})
		requireListedOrBounded(t, answer, 4, formatPrefix(1004), 20_000)
		if !answer.Coverage.ListCoveredIDs().Contains(5) {
			t.Errorf("%+v: the answer covers the edges %s, expected edge 5 among them", test, answer.Coverage.CoveredIDs)
		}
	}
}
