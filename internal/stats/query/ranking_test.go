package query

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newFloodFleet returns two regions with keyCount keys of 5 packets each, of which the regions
// share sharedCount. One further key has 300 packets in each.
func newFloodFleet(keyCount, sharedCount int) *testFleet {
	fleet := newFleet(traffic.SketchKeyed)
	fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	for region := range 2 {
		// An edge's table holds a limited number of keys, so the flood is spread over edges.
		const edgeKeyCount = 10_000
		for first := 0; first < keyCount; first += edgeKeyCount {
			edge := testEdge{region: fmt.Sprint(region)}
			for index := first; index < first+edgeKeyCount; index++ {
				edge.flows = append(edge.flows, newPrefixFlow(index+region*(keyCount-sharedCount), 5, 64))
			}
			fleet.edges = append(fleet.edges, edge)
		}
		fleet.edges = append(fleet.edges, testEdge{region: fmt.Sprint(region), flows: []flow{newPrefixFlow(1<<23, 300, 64)}})
	}
	return fleet
}

func TestTopOfEqualKeysShipsFewRowsAndStatesWhatItOmits(t *testing.T) {
	const keyCount = 100_000
	for _, test := range []struct {
		sharedCount                      int
		expectedLast, expectedMaxOmitted float64
	}{{keyCount, 10, 0}, {0, 5, 10}, {1, 5, 10}} {
		engine := newFloodFleet(keyCount, test.sharedCount).buildEngine(t, 1, 2)
		engine.RankingCache = new(RankingCache)
		for range 2 {
			answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 10})
			if len(answer.Results) != 10 || answer.Results[0].Estimate != 600 || answer.Results[9].Estimate != test.expectedLast ||
				answer.MaxOmittedEstimate != test.expectedMaxOmitted || answer.MayOmitKeys != (test.expectedMaxOmitted > 0) {
				t.Errorf("%d shared keys: answer is %+v, expected %+v", test.sharedCount, answer, test)
			}
		}
		if rowCount := engine.Shards[1].(*remoteShard).rowCount; rowCount > 2*minRowBudget+minFirstRoundLimit+10 {
			t.Errorf("%d shared keys: a shard sent %d rows, expected at most %d", test.sharedCount, rowCount, 2*minRowBudget+minFirstRoundLimit+10)
		}
	}
}

func TestTopWithMinRankedValueHasTheLargerKeysInTwoShortRounds(t *testing.T) {
	fleet := newFloodFleet(10_000, 0)
	// Only the second region lists this key, after twenty that are smaller in sum.
	fleet.edges[1].flows = append(fleet.edges[1].flows, newPrefixFlow(1<<22, 4, 64))
	fleet.edges[3].flows = append(fleet.edges[3].flows, newPrefixFlow(1<<22, 97, 64))
	for index := range 20 {
		fleet.edges[3].flows = append(fleet.edges[3].flows, newPrefixFlow(1<<21+index, 98, 64))
	}
	// A key that no shard lists can have 10 packets, so the lower value needs the exact ranking.
	for minValue, isApproximate := range map[float64]bool{100: true, 10: false} {
		engine := fleet.buildEngine(t, 1, 2)
		answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 10, MinRankedValue: minValue})
		if results := answer.Results; len(results) != 10 || results[0].Estimate != 600 || results[1].Estimate != 101 || results[9].Estimate != 98 ||
			answer.MayOmitKeys != isApproximate || answer.MaxOmittedEstimate >= minValue {
			t.Errorf("from %g, the answer is %+v, expected 600, 101 and then 98 packets", minValue, answer)
		}
		if rowCount := engine.Shards[1].(*remoteShard).rowCount; (rowCount <= minFirstRoundLimit+22) != isApproximate {
			t.Errorf("from %g, a shard sent %d rows, expected only two short rounds: %t", minValue, rowCount, isApproximate)
		}
	}
}

func TestShardCanFailInEachOfThreeRounds(t *testing.T) {
	engine := newFloodFleet(10_000, 0).buildEngine(t, 1, 2)
	for failingRound := 1; failingRound <= 3; failingRound++ {
		round := 0
		engine.Shards[1].(*remoteShard).beforeQuery = func() error {
			if round++; round >= failingRound {
				return ErrUnavailable
			}
			return nil
		}
		answer := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 2})
		if !answer.Partial || len(answer.Coverage.Missing) != 2 || answer.Results[0].Estimate != 300 || answer.Results[1].Estimate != 5 {
			t.Errorf("failure in round %d: answer is %+v", failingRound, answer)
		}
	}
}

// Each late edge has one key of its own, and reports just before a lookup.
func TestRankingRestartsOnlyIfLateSummariesCanChangeIt(t *testing.T) {
	for _, test := range []struct {
		latePacketCounts   []int
		expectedRoundCount int
	}{{[]int{10}, 2}, {[]int{5000}, 4}, {[]int{5000, 6000}, 6}} {
		fleet := newFleet(traffic.SketchKeyed, testEdge{region: "a"}, testEdge{region: "b"})
		for index := range 400 {
			fleet.edges[index%2].flows = append(fleet.edges[index%2].flows, newPrefixFlow(index, 2000/(index+1), 64))
		}
		for index, packetCount := range test.latePacketCounts {
			fleet.edges = append(fleet.edges, testEdge{region: "b", flows: []flow{newPrefixFlow(1000+index, packetCount, 64)}})
		}
		request := Request{Dimension: traffic.SrcPrefix, Limit: 4}
		expected := formatResults(mustQuery(t, fleet.buildEngine(t, 1, 1), request).Results)
		for index := range test.latePacketCounts {
			fleet.edges[2+index].isSilent = true
		}
		engine := fleet.buildEngine(t, 1, 2)
		shard := engine.Shards[1].(*remoteShard)
		roundCount := 0
		shard.beforeQuery = func() error {
			if roundCount++; roundCount%2 == 1 || 1+roundCount/2 >= len(fleet.edges) {
				return nil
			}
			index := 1 + roundCount/2
			return shard.Shard.(LocalShard).Source.(*aggregate.Aggregate).Add(traffic.EdgeID(index+1), fleet.seal(t, index, rand.New(rand.NewPCG(1, 1))))
		}
		if answer := mustQuery(t, engine, request); answer.Partial || formatResults(answer.Results) != expected || roundCount != test.expectedRoundCount {
			t.Errorf("%+v: results are %s after %d rounds with partial %t, expected %s", test, formatResults(answer.Results), roundCount, answer.Partial, expected)
		}
	}
}

func TestRowsThatSamplingAloneExplainsAreFlagged(t *testing.T) {
	edge := testEdge{weight: 100, flows: []flow{newPrefixFlow(0, 100_000, 64)}}
	for index := 1; index <= 2000; index++ {
		edge.flows = append(edge.flows, newPrefixFlow(index, 10, 64))
	}
	engine := newFleet(traffic.SketchKeyed, edge).buildEngine(t, 1, 1)
	for index, result := range mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Limit: 20}).Results {
		if result.IsBelowResolution != (index > 0) {
			t.Errorf("row %d is %+v, expected every row but the first below the resolution", index, result)
		}
	}
	// The quiet edge counts its key exactly, so no part of that estimate is noise.
	engine = newFleet(traffic.SketchKeyed, edge, testEdge{flows: []flow{newPrefixFlow(5000, 3, 64)}}).buildEngine(t, 1, 1)
	if result := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, Keys: []string{formatPrefix(5000)}}).Results[0]; result.IsBelowResolution {
		t.Errorf("a key of an edge that does not sample is %+v, expected no flag", result)
	}
	absent := Request{Dimension: traffic.SrcPrefix, Keys: []string{formatPrefix(9000)}}
	if result := mustQuery(t, engine, absent).Results[0]; !result.IsBelowResolution {
		t.Errorf("a key without samples is %+v, expected it below the resolution", result)
	}
	if result := mustQuery(t, newExactFleet(traffic.SketchKeyed).buildEngine(t, 1, 1), absent).Results[0]; result.IsBelowResolution {
		t.Errorf("an exact count of 0 is %+v, expected no flag", result)
	}
}

func BenchmarkTopOfEqualKeys(b *testing.B) {
	for _, sharedCount := range []int{0, 400_000} {
		engine := newFloodFleet(400_000, sharedCount).buildEngine(b, 1, 2)
		remote := engine.Shards[1].(*remoteShard)
		b.Run(fmt.Sprint("shared=", sharedCount), func(b *testing.B) {
			for b.Loop() {
				remote.rowCount = 0
				mustQuery(b, engine, Request{Dimension: traffic.SrcPrefix, Limit: 10})
			}
			b.ReportMetric(float64(remote.rowCount), "rows/op")
		})
	}
}
