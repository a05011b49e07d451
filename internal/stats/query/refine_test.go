package query

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// refinedShard answers a pull from summaries of the same samples, without rounding.
type refinedShard struct {
	LocalShard
	pulled    LocalShard
	pullCount *int
}

func (s refinedShard) Query(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	if request.Pull == nil {
		return s.LocalShard.Query(ctx, request)
	}
	*s.pullCount++
	return s.pulled.Query(ctx, request)
}

// newListedEngine samples keyCount unlisted ports of packetCount packets each, spread over a region of
// 50 edges. The last absentCount edges are missing from the pulled summaries.
func newListedEngine(t *testing.T, lists contract.KeyLists, coarseQuantum float64, keyCount, packetCount, absentCount int, seed uint64) (*Engine, *int) {
	const edgeCount, weight = 50, 8
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	edges := make([]traffic.Edge, edgeCount)
	for index := range edges {
		edges[index] = traffic.Edge{ID: traffic.EdgeID(index + 1), Name: strconv.Itoa(index), Region: "r"}
	}
	config := aggregate.Config{Schema: schema, Roster: aggregate.NewRoster(edges)}
	pushed := aggregate.New(config)
	pulled := aggregate.New(config)
	random := rand.New(rand.NewPCG(seed, uint64(packetCount)))
	listing := &summary.Listing{CoarseQuantum: coarseQuantum}
	listing.Lists[keylist.RegionList], listing.Inclusions[keylist.RegionList] = keylist.New(keylist.Values{2: {60_000}}), keylist.IncludeIfUsed
	for index, edge := range edges {
		table := sketch.Table{Dimension: traffic.DstPort}
		for port := range keyCount {
			var count uint64
			for range packetCount / edgeCount {
				if random.IntN(weight) == 0 {
					count++
				}
			}
			if count > 0 {
				table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: uint64(port + 1)}, Count: count})
			}
		}
		measurement := sketch.Measurement{Probability: 1.0 / weight, Tables: []sketch.Table{table}}
		measurement.PacketCount = uint64(keyCount * packetCount / edgeCount)
		for _, merged := range []*aggregate.Aggregate{pushed, pulled} {
			options := summary.Options{Edge: edge.ID, Schema: schema}
			if merged == pushed {
				options.Listing = listing
			} else if index >= edgeCount-absentCount {
				continue
			}
			sealed, err := summary.Decode(summary.Seal(options, measurement, random))
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, merged.Add(edge.ID, sealed))
		}
	}
	engine := &Engine{Schema: schema, Contract: contract.Default(), CanRefine: true}
	engine.Contract.KeyLists = lists
	pullCount := new(int)
	engine.Shards = []Shard{refinedShard{LocalShard{Source: pushed}, LocalShard{Source: pulled}, pullCount}}
	return engine, pullCount
}

func newPortRequest(keyCount int) Request {
	request := Request{Dimension: traffic.DstPort, Region: "r"}
	for port := range keyCount {
		request.Keys = append(request.Keys, strconv.Itoa(port))
	}
	return request
}

// TestRefinedIntervalsHoldNearTheTrigger uses sizes at which only some keys are pulled. If the true
// level is 96%, a size fails by chance with a probability below 0.005.
func TestRefinedIntervalsHoldNearTheTrigger(t *testing.T) {
	const keyCount, epochCount = 250, 12
	for _, c := range []struct {
		lists         contract.KeyLists
		coarseQuantum float64
		packetCount   int
	}{
		{contract.KeyListsPrecise, 56, 600}, {contract.KeyListsCoarse, 64, 2500}, {contract.KeyListsCoarse, 200, 10_900},
	} {
		var heldCount, metCount, pulledCount float64
		for seed := range uint64(epochCount) {
			engine, _ := newListedEngine(t, c.lists, c.coarseQuantum, keyCount, c.packetCount, 0, seed)
			answer, err := engine.Query(t.Context(), newPortRequest(keyCount))
			testkit.RequireNoError(t, err)
			engine.CanRefine = false
			pushed, err := engine.Query(t.Context(), newPortRequest(keyCount))
			testkit.RequireNoError(t, err)
			for index, result := range answer.Results {
				if result.Lower <= float64(c.packetCount) && float64(c.packetCount) <= result.Upper {
					heldCount++
				}
				if result.MeetsTarget {
					metCount++
				}
				if result.Upper-result.Lower < pushed.Results[index].Upper-pushed.Results[index].Lower {
					pulledCount++
				}
			}
		}
		const resultCount = keyCount * epochCount
		t.Logf("%+v: held %.4f, pulled %.3f", c, heldCount/resultCount, pulledCount/resultCount)
		if heldCount < 0.95*resultCount || metCount < resultCount || math.Abs(pulledCount/resultCount-0.5) > 0.45 {
			t.Errorf("%+v: of %d results, %g held, %g met the target and %g were pulled; expected 95%%, all, and 5%% to 95%%", c, resultCount, heldCount, metCount, pulledCount)
		}
	}
}

func TestOnlySelectedAnswersArePulled(t *testing.T) {
	const keyCount = 300
	for _, c := range []struct {
		name                     string
		packetCount, absentCount int
		change                   func(*Request)
		expectedPullCount        int
		isPulled                 bool
	}{
		{"count of a small key", 500, 0, func(r *Request) { r.Keys = r.Keys[:1] }, 1, true},
		{"more small keys than a pull names", 500, 0, func(*Request) {}, 0, false},
		{"top of small keys", 500, 0, func(r *Request) { r.Keys = nil }, 0, false},
		{"top of keys at the floor", 5000, 0, func(r *Request) { r.Keys = nil }, 1, true},
		{"alert", 5000, 0, func(r *Request) { r.IsAlert = true }, 0, false},
		{"bytes", 5000, 0, func(r *Request) { r.Measure = traffic.Bytes }, 0, false},
		{"pull that lacks an edge", 5000, 1, func(*Request) {}, 1, false},
	} {
		engine, pullCount := newListedEngine(t, contract.KeyListsCoarse, 200, keyCount, c.packetCount, c.absentCount, 1)
		request := newPortRequest(keyCount)
		c.change(&request)
		answer, err := engine.Query(t.Context(), request)
		testkit.RequireNoError(t, err)
		if *pullCount != c.expectedPullCount || answer.IsPulled != c.isPulled || answer.Partial || c.isPulled && !answer.Results[0].MeetsTarget {
			t.Errorf("%s: %d pulls, pulled %t, partial %t, first result %+v; expected %d pulls and pulled %t",
				c.name, *pullCount, answer.IsPulled, answer.Partial, answer.Results[0], c.expectedPullCount, c.isPulled)
		}
	}
}

func TestRefinedRankingOfRoundingNoiseMayOmitKeys(t *testing.T) {
	for _, limit := range []int{20, MaxLimit} {
		// Rounding raises a few of these keys of 50 packets to a quantum, and drops the others.
		engine, _ := newListedEngine(t, contract.KeyListsCoarse, 4000, 2000, 50, 0, 1)
		answer := mustQuery(t, engine, Request{Dimension: traffic.DstPort, Region: "r", Limit: limit})
		if !answer.IsPulled || !answer.MayOmitKeys || answer.MaxOmittedEstimate < 4000 {
			t.Errorf("with limit %d, IsPulled is %t and omitted keys have up to %g, expected a pulled list that may omit a quantum", limit, answer.IsPulled, answer.MaxOmittedEstimate)
		}
	}
}

func TestRowsFollowTheRefinedResults(t *testing.T) {
	engine, _ := newListedEngine(t, contract.KeyListsCoarse, 200, 300, 5000, 0, 1)
	answer := mustQuery(t, engine, Request{Dimension: traffic.DstPort, Region: "r", IncludesRows: true})
	for index, row := range answer.Rows {
		if key := FormatKey(traffic.DstPort, row.Keys.First, nil); key != answer.Results[index].Key || !answer.IsPulled {
			t.Fatalf("row %d has the key %s and IsPulled is %t, expected the key %s of a pulled result", index, key, answer.IsPulled, answer.Results[index].Key)
		}
	}
}
