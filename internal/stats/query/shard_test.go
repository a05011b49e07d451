package query

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFailedShardMakesTheAnswerPartial(t *testing.T) {
	// This top request has two rounds, and the shard can fail in each.
	for failingRound := 1; failingRound <= 2; failingRound++ {
		engine := newExactFleet(traffic.SketchKeyed).buildEngine(t, 1, 2)
		round := 0
		engine.Shards[1].(*remoteShard).beforeQuery = func() error {
			if round++; round >= failingRound {
				return errors.New("connection refused")
			}
			return nil
		}
		answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 2})
		if !answer.Partial || !slices.Equal(answer.Coverage.Missing, []Gap{{Edge: "edge-3", Reason: traffic.ReasonShardUnreachable}}) ||
			formatResults(answer.Results) != "192.0.2.0/24=80 192.0.3.0/24=20" || math.Abs(answer.Coverage.EstimatedTrafficShare-2.0/3) > 1e-9 {
			t.Errorf("failure in round %d: answer is %+v", failingRound, answer)
		}
		if answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Region: "east"}); answer.Partial {
			t.Error("the answer for a region of the other shard is partial")
		}
		if _, err := engine.Query(t.Context(), Request{Dimension: traffic.SrcPrefix, Region: "west"}); !errors.Is(err, ErrUnavailable) {
			t.Errorf("the failed shard's region returned %v, expected ErrUnavailable", err)
		}
	}
}

func TestOmitMissingChangesNothingElse(t *testing.T) {
	flows := []flow{newPrefixFlow(1, 10, 64)}
	for _, edges := range [][]testEdge{
		{{region: "a", flows: flows}, {region: "b", flows: flows}, {region: "b", isSilent: true}, {region: "c"}},
		{{region: "a", isSilent: true}, {region: "b", isSilent: true}, {region: "c"}},
	} {
		engine := newFleet(traffic.SketchKeyed, edges...).buildEngine(t, 1, 3)
		engine.Shards[2].(*remoteShard).beforeQuery = func() error { return ErrNoQuorum }
		for _, keys := range [][]string{nil, {formatPrefix(1)}} {
			expected := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Keys: keys})
			if coverage := expected.Coverage; !expected.Partial || coverage.CoveredCount+len(coverage.Missing) != len(edges) {
				t.Errorf("coverage of %d edges is %+v", len(edges), coverage)
			}
			expected.Coverage.Missing = nil
			if actual := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Keys: keys, OmitMissing: true}); !reflect.DeepEqual(actual, expected) {
				t.Errorf("answer is %+v, expected %+v", actual, expected)
			}
		}
	}
}

func TestShardWithAnotherCustomerMapIsMismatched(t *testing.T) {
	engine := newExactFleet(traffic.SketchKeyed).buildEngine(t, 1, 2)
	other := newExactFleet(traffic.SketchKeyed)
	other.schema.CustomerMapDigest++
	engine.Shards[1] = other.buildEngine(t, 1, 2).Shards[1]
	answer := mustQuery(t, engine, Request{Dimension: traffic.Customer, Limit: 1})
	if !slices.Equal(answer.Coverage.Missing, []Gap{{Edge: "edge-3", Reason: traffic.ReasonConfigurationMismatch}}) || formatResults(answer.Results) != "acme=70" {
		t.Errorf("answer is %+v", answer)
	}
	if mustQuery(t, engine, Request{Dimension: traffic.DstPort}).Partial {
		t.Error("dst_port is partial, although it does not depend on the customer map")
	}
}

func TestOverlappingShardsAreRefused(t *testing.T) {
	engine := newExactFleet(traffic.SketchKeyed).buildEngine(t, 1, 1)
	engine.Shards = append(engine.Shards, engine.Shards[0])
	if answer, err := engine.Query(t.Context(), Request{Dimension: traffic.DstPort}); err == nil {
		t.Errorf("answer is %+v, expected an error", answer)
	}
}

func TestSplitByRegion(t *testing.T) {
	fleet := newExactFleet(traffic.SketchKeyed)
	fleet.edges[1].isSilent = true
	for shardCount := 1; shardCount <= 2; shardCount++ {
		answer := mustQuery(t, fleet.buildEngine(t, 1, shardCount), Request{Dimension: traffic.DstPort, Keys: []string{"80"}, SplitByRegion: true})
		findTotal := func(region string) float64 {
			return mustQuery(t, fleet.buildEngine(t, 1, shardCount), Request{Dimension: traffic.DstPort, Region: region}).Total
		}
		expected := []RegionAnswer{
			{"east", true, 2, 1, "1", findTotal("east"), []Result{{Key: "80", Estimate: 20, Lower: 20, Upper: 20, MeetsTarget: true}}},
			{"west", false, 1, 1, "3", findTotal("west"), []Result{{Key: "80", Estimate: 12, Lower: 12, Upper: 12, MeetsTarget: true}}},
		}
		if !reflect.DeepEqual(answer.Regions, expected) {
			t.Errorf("%d shards: regions are %+v, expected %+v", shardCount, answer.Regions, expected)
		}
	}
}

func newZipfFleet(random *rand.Rand, regionCount, keyCount int, exponent float64) *testFleet {
	fleet := newFleet(traffic.SketchKeyed)
	fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	for region := range regionCount {
		edge := testEdge{region: fmt.Sprint(region), weight: float64(1 + random.IntN(4)), quantum: float64(random.IntN(9))}
		for rank := range keyCount {
			index := rank + random.IntN(2)*random.IntN(keyCount)
			edge.flows = append(edge.flows, newPrefixFlow(index, 3+int(float64(keyCount)*math.Pow(float64(rank+1), -exponent)), 100))
		}
		fleet.edges = append(fleet.edges, edge)
	}
	return fleet
}

func TestShardsGiveTheAnswerOfOneShard(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		seed := rapid.Uint64().Draw(r, "seed")
		fleet := newZipfFleet(rand.New(rand.NewPCG(seed, 0)), 5, rapid.IntRange(0, 3000).Draw(r, "keyCount"), rapid.Float64Range(0.5, 3).Draw(r, "exponent"))
		request := Request{Dimension: traffic.SrcPrefix, Limit: rapid.IntRange(1, 3000).Draw(r, "limit"), PrefixLength: rapid.IntRange(20, 24).Draw(r, "length")}
		expected := mustQuery(t, fleet.buildEngine(t, seed, 1), request)
		actual := mustQuery(t, fleet.buildEngine(t, seed, rapid.IntRange(2, 5).Draw(r, "shardCount")), request)
		if !reflect.DeepEqual(actual.Coverage, expected.Coverage) || !slices.EqualFunc(actual.Results, expected.Results, func(a, b Result) bool {
			return a.Key == b.Key && a.Estimate == b.Estimate && math.Abs(a.Upper-b.Upper) <= 1 && math.Abs(a.Lower-b.Lower) <= 1
		}) {
			r.Fatalf("answer is %+v, expected %+v", actual, expected)
		}
	})
}

func TestTopAcrossShardsShipsFewRows(t *testing.T) {
	const keyCount = 20_000
	engine := newZipfFleet(rand.New(rand.NewPCG(1, 0)), 4, keyCount, 1).buildEngine(t, 1, 4)
	mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix})
	if rowCount := engine.Shards[1].(*remoteShard).rowCount; rowCount > keyCount/10 {
		t.Errorf("a shard sent %d rows for the top 100, expected at most %d", rowCount, keyCount/10)
	}
}

func TestCachedRankingLastsUntilAShardChanges(t *testing.T) {
	fleet := newExactFleet(traffic.SketchKeyed)
	request := Request{Dimension: traffic.SrcPrefix, Limit: 1}
	fleet.edges[1].isSilent = true
	engine := fleet.buildEngine(t, 1, 2)
	roundCount := 0
	var shardErr error
	engine.RankingCache = new(RankingCache)
	engine.Shards[1].(*remoteShard).beforeQuery = func() error { roundCount++; return shardErr }
	check := func(expected string, expectedRoundCount int) {
		t.Helper()
		roundCount = 0
		if actual := formatResults(mustQuery(t, engine, request).Results); actual != expected || roundCount != expectedRoundCount {
			t.Errorf("results are %s after %d rounds, expected %s after %d", actual, roundCount, expected, expectedRoundCount)
		}
	}
	check("198.51.100.0/24=60", 2)
	check("198.51.100.0/24=60", 1)
	shardErr = errors.New("connection refused")
	check("192.0.2.0/24=50", 1)
	shardErr = nil
	if err := engine.Shards[0].(LocalShard).Source.(*aggregate.Aggregate).Add(2, fleet.seal(t, 1, rand.New(rand.NewPCG(1, 1)))); err != nil {
		t.Fatal(err)
	}
	check("192.0.2.0/24=85", 1)
	check("192.0.2.0/24=85", 1)
}

// TestCachedRankingStaysSorted changes the estimates but not the revisions, as rolling up a range of epochs does.
func TestCachedRankingStaysSorted(t *testing.T) {
	edge := testEdge{weight: 10}
	for index := range 50 {
		edge.flows = append(edge.flows, newPrefixFlow(index, 1000, 64))
	}
	fleet := newFleet(traffic.SketchKeyed, edge, testEdge{region: "west"})
	cache := new(RankingCache)
	for seed := range uint64(2) {
		engine := fleet.buildEngine(t, seed, 2)
		engine.RankingCache = cache
		results := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix}).Results
		if !slices.IsSortedFunc(results, func(a, b Result) int { return int(b.Estimate - a.Estimate) }) {
			t.Errorf("seed %d: the estimates do not descend", seed)
		}
	}
}
