package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newSimilarKeyFleet has a largest key that is in the first round of neither shard, and a last edge with one larger key.
func newSimilarKeyFleet() *testFleet {
	fleet := newFleet(traffic.SketchKeyed, testEdge{region: "a"}, testEdge{region: "b"}, testEdge{region: "b", flows: []flow{newPrefixFlow(5000, 90, 64)}})
	for index := range 2000 {
		fleet.edges[index%2].flows = append(fleet.edges[index%2].flows, newPrefixFlow(index, 20+index/200, 64))
	}
	for index := range 2 {
		fleet.edges[index].flows = append(fleet.edges[index].flows, newPrefixFlow(4000, 19, 64))
	}
	return fleet
}

func TestCoordinatorsShareOneSelection(t *testing.T) {
	fleet, request := newSimilarKeyFleet(), Request{Dimension: traffic.SrcPrefix, Limit: 3}
	expected := formatResults(mustQuery(t, fleet.buildEngine(t, 1, 1), request).Results)
	owner := fleet.buildEngine(t, 1, 2)
	owner.RankingCache = new(RankingCache)
	var firstRowCount int
	for index := range 3 {
		engine := fleet.buildEngine(t, 1, 2)
		engine.RankingCache, engine.FetchSelection = new(RankingCache), owner.SelectKeys
		if index == 2 {
			engine.FetchSelection = func(context.Context, ShardRequest, uint64) (*KeySelection, error) {
				return nil, errors.New("no leader")
			}
		}
		answer := mustQuery(t, engine, request)
		if actual := formatResults(answer.Results); actual != expected || answer.MayOmitKeys {
			t.Errorf("coordinator %d has %s and may_omit_keys %t, expected %s", index, actual, answer.MayOmitKeys, expected)
		}
		if rowCount := engine.Shards[1].(*remoteShard).rowCount; (rowCount > minFirstRoundLimit+request.Limit) != (index == 2) {
			t.Errorf("coordinator %d has read %d rows of a shard, expected a second round only without the owner", index, rowCount)
		}
		if rowCount := owner.Shards[1].(*remoteShard).rowCount; index == 0 {
			firstRowCount = rowCount
		} else if rowCount != firstRowCount || rowCount < 1000 {
			t.Errorf("the owner has read %d rows, expected only the %d of its first selection", rowCount, firstRowCount)
		}
	}
}

func TestEarlierSelectionIsRepeatedOrBoundsWhatItOmits(t *testing.T) {
	for _, isComplete := range []bool{true, false} {
		fleet, request := newSimilarKeyFleet(), Request{Dimension: traffic.SrcPrefix, Limit: 3}
		if !isComplete {
			fleet.edges = append(fleet.edges, testEdge{region: "a", isSilent: true})
		}
		fleet.edges[2].isSilent = true
		engine := fleet.buildEngine(t, 1, 2)
		engine.RankingCache = new(RankingCache)
		var earlier *KeySelection
		engine.FetchSelection = func(ctx context.Context, request ShardRequest, minRevision uint64) (_ *KeySelection, err error) {
			if stale := earlier; stale != nil {
				earlier = nil
				return stale, nil
			}
			return engine.SelectKeys(ctx, request, minRevision)
		}
		mustQuery(t, engine, request)
		for _, selection := range engine.RankingCache.selections {
			earlier = selection
		}
		if err := engine.Shards[1].(*remoteShard).Shard.(LocalShard).Source.(*aggregate.Aggregate).Add(3, fleet.seal(t, 2, rand.New(rand.NewPCG(1, 1)))); err != nil {
			t.Fatal(err)
		}
		answer := mustQuery(t, engine, request)
		if isExact := answer.Results[0].Estimate == 90 && !answer.MayOmitKeys; isExact != isComplete || !isComplete && answer.MaxOmittedEstimate < 90 {
			t.Errorf("with a complete epoch %t, the answer is %+v, expected the late key of 90 packets or a bound above it", isComplete, answer)
		}
	}
}

// The owner's later rounds see a summary that its first round lacks, and that the caller's replica has not applied.
func TestSelectionFromALaterRevisionBoundsWhatItOmits(t *testing.T) {
	fleet, request := newSimilarKeyFleet(), Request{Dimension: traffic.SrcPrefix, Limit: 1}
	fleet.edges[2].flows = []flow{newPrefixFlow(1500, 90, 64)}
	fleet.edges[2].isSilent = true
	expected := mustQuery(t, fleet.buildEngine(t, 1, 1), request).Results[0]
	owner, caller := fleet.buildEngine(t, 1, 2), fleet.buildEngine(t, 1, 2)
	owner.RankingCache, caller.RankingCache, caller.FetchSelection = new(RankingCache), new(RankingCache), owner.SelectKeys
	shard, queryCount := owner.Shards[1].(*remoteShard), 0
	shard.beforeQuery = func() error {
		if queryCount++; queryCount != 2 {
			return nil
		}
		return shard.Shard.(LocalShard).Source.(*aggregate.Aggregate).Add(3, fleet.seal(t, 2, rand.New(rand.NewPCG(1, 1))))
	}
	for range 2 { // The second answer can be from the cache.
		if answer := mustQuery(t, caller, request); answer.Results[0].Key != expected.Key && answer.MaxOmittedEstimate < expected.Estimate {
			t.Errorf("the ranking is %s with max_omitted_estimate %g, expected %s or a bound of at least %g", formatResults(answer.Results), answer.MaxOmittedEstimate, expected.Key, expected.Estimate)
		}
	}
}

// Summaries reach the replicas of the owner and of the caller at independent times, and shards fail in any round.
func TestSharedRankingListsOrBoundsEveryLargerKey(t *testing.T) {
	const shardCount, lateCount = 3, 3
	exactCount := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fleet, request := newFleet(traffic.SketchKeyed), Request{Dimension: traffic.SrcPrefix, Limit: 1 + random.IntN(4), ExpandEdges: true}
		for index := range shardCount + lateCount {
			edge := testEdge{region: fmt.Sprint(index % shardCount), isSilent: index >= shardCount}
			for key := range 600 {
				if random.IntN(1+100*(index/shardCount)) == 0 && random.IntN(2) == 0 {
					edge.flows = append(edge.flows, newPrefixFlow(key, 8+random.IntN(4)+20*(index/shardCount), 64))
				}
			}
			fleet.edges = append(fleet.edges, edge)
		}
		owner, caller := fleet.buildEngine(t, 1, shardCount), fleet.buildEngine(t, 1, shardCount)
		owner.RankingCache, caller.RankingCache, caller.FetchSelection = new(RankingCache), new(RankingCache), owner.SelectKeys
		for _, engine := range []*Engine{owner, caller} {
			engine.Shards[0] = &remoteShard{Shard: engine.Shards[0]}
			for index, shard := range engine.Shards {
				remote, queryCount, arrivalCount, failureCount := shard.(*remoteShard), 0, random.IntN(10), random.IntN(40)
				late := fleet.seal(t, shardCount+index, random)
				remote.beforeQuery = func() error {
					switch queryCount++; queryCount {
					case arrivalCount:
						return remote.Shard.(LocalShard).Source.(*aggregate.Aggregate).Add(traffic.EdgeID(shardCount+index+1), late)
					case failureCount:
						return errors.New("no leader")
					}
					return nil
				}
			}
		}
		for range 6 {
			answer := mustQuery(t, caller, request)
			counts := map[string]float64{}
			for index, edge := range fleet.edges {
				if slices.ContainsFunc(answer.Coverage.Missing, func(gap Gap) bool { return gap.Edge == fmt.Sprint("edge-", index+1) }) {
					continue
				}
				for _, flow := range edge.flows {
					counts[FormatKey(traffic.SrcPrefix, traffic.Key{Value: flow.sample.SrcPrefix}, nil)] += float64(flow.packetCount)
				}
			}
			for _, result := range answer.Results {
				if result.Estimate != counts[result.Key] {
					t.Fatalf("seed %d: %s has the estimate %g, expected %g", seed, result.Key, result.Estimate, counts[result.Key])
				}
				delete(counts, result.Key)
			}
			limit := answer.MaxOmittedEstimate
			if len(answer.Results) == request.Limit {
				limit = max(limit, answer.Results[request.Limit-1].Estimate)
			}
			if largest := slices.Max(slices.Collect(maps.Values(counts))); largest > limit {
				t.Errorf("seed %d: %s with max_omitted_estimate %g omits a key of %g", seed, formatResults(answer.Results), answer.MaxOmittedEstimate, largest)
			}
			if !answer.MayOmitKeys {
				exactCount++
			}
		}
	}
	if exactCount < 60 {
		t.Errorf("%d answers lack may_omit_keys, expected at least 60", exactCount)
	}
}
