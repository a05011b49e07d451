package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var prefixSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}

// makeRegion returns an epoch of edgeCount edges in one region. Each has 300 prefixes from a long tail, and one packet of
// each of the first 20, which are therefore large only in the sum.
func makeRegion(t *testing.T, edgeCount int) *aggregate.Aggregate {
	random := rand.New(rand.NewPCG(1, uint64(edgeCount)))
	edges := make([]traffic.Edge, edgeCount)
	for index := range edges {
		edges[index] = traffic.Edge{ID: traffic.EdgeID(index + 1), Region: "east"}
	}
	merged := aggregate.New(aggregate.Config{Schema: prefixSchema, Roster: aggregate.NewRoster(edges)})
	for _, edge := range edges {
		var recorder meter.Recorder
		recorder.Reset(meter.Settings{Probability: 1, Schema: prefixSchema}, random.Uint64())
		recorder.MaxPacketBytes = 1500
		for index := range 320 {
			prefix, size := uint64(index), 60+random.Uint64N(1400)
			if index >= 20 {
				prefix = 20 + uint64(math.Exp(12*random.Float64()))
			}
			recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+1, recorder.ByteCount+size
			recorder.Select(1)
			recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + prefix, Count: 1, Bytes: size})
		}
		parsed, err := summary.Parse(summary.Seal(summary.Options{Edge: edge.ID, Schema: prefixSchema}, recorder.Measure(), random))
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, merged.Add(edge.ID, parsed))
	}
	return merged
}

// sampleRegion returns the table of merged at limit, in the memory of b.
func sampleRegion(t *testing.T, b *buffers, merged *aggregate.Aggregate, limit tableLimit, watchedKeys []traffic.Key, seed uint64) *table {
	testkit.RequireNoError(t, merged.NewScanner().Scan(traffic.Ingress, aggregate.Scope{Region: "east"}, traffic.SrcPrefix, &b.merge, func(content *aggregate.Content) error {
		return b.roundContent(&b.rounded, &table{scopes: content.Scopes, watchedKeys: watchedKeys}, content, limit, false, rand.New(rand.NewPCG(seed, 0)))
	}))
	return &b.rounded
}

func listExactSums(t *testing.T, merged *aggregate.Aggregate) *table {
	view, err := merged.View(aggregate.Scope{Region: "east"}, traffic.SrcPrefix)
	testkit.RequireNoError(t, err)
	return &table{entries: view.Entries.List(), scopes: view.Scopes}
}

func TestTablesWithinTheLimitAreSummedExactly(t *testing.T) {
	b := &buffers{}
	for _, edgeCount := range []int{1, 2, 3, 4, 5, 40} {
		merged := makeRegion(t, edgeCount)
		actual, expected := sampleRegion(t, b, merged, limitTo(math.MaxInt), nil, 1), listExactSums(t, merged)
		if !slices.EqualFunc(actual.entries, expected.entries, func(a, b summary.Entry) bool {
			return a.Key == b.Key && a.Packets == b.Packets && math.Abs(a.Bytes.Value/b.Bytes.Value-1) < 1e-12
		}) || actual.scopes != expected.scopes {
			t.Errorf("%d edges give %d entries, which differ from the expected %d", edgeCount, len(actual.entries), len(expected.entries))
		}
	}
}

// A correct sampler fails with a probability below 1e-4.
func TestPresamplingEqualsTheRoundingOfTheWholeSum(t *testing.T) {
	const limit, drawCount = 400, 400
	b, merged := &buffers{}, makeRegion(t, 100)
	whole := listExactSums(t, merged)
	expectedThreshold := new(rounder).round(&table{}, whole, limitTo(limit), rand.New(rand.NewPCG(1, 2))).threshold.packets
	watched := whole.entries[len(whole.entries)-1]
	var errorSum, squaredErrorSum, varianceSum, thresholdSum float64
	for seed := range uint64(drawCount) {
		sampled := sampleRegion(t, b, merged, limitTo(limit), []traffic.Key{watched.Key}, seed)
		if b.presampler.estimatedKeyCount < len(whole.entries)*9/10 || b.presampler.estimatedKeyCount > len(whole.entries)*11/10 {
			t.Fatalf("presampling estimates %d keys, expected %d", b.presampler.estimatedKeyCount, len(whole.entries))
		}
		exact, sumError := whole.entries, -whole.scopes.Packets.Total
		for index, entry := range sampled.entries {
			for exact[0].Key != entry.Key {
				exact = exact[1:]
			}
			// A key is either exact, or states a threshold that bounds what its rounding has added.
			if applied := sampled.keyThresholds[index].packets; applied == 0 && entry.Packets != exact[0].Packets || entry.Packets.Value > max(exact[0].Packets.Value, 1.000001*applied) {
				t.Fatalf("with seed %d, %+v became %+v at the threshold %g", seed, exact[0], entry, applied)
			}
			sumError, varianceSum = sumError+entry.Packets.Value, varianceSum+entry.Packets.Variance
		}
		for index := range 20 {
			if actual := sampled.entries[index]; actual.Packets != whole.entries[index].Packets {
				t.Fatalf("with seed %d, the thinly spread key %+v became %+v", seed, whole.entries[index], actual)
			}
		}
		if actual := sampled.entries[len(sampled.entries)-1]; actual.Key != watched.Key || actual.Packets != watched.Packets {
			t.Fatalf("with seed %d, the watched key %+v became %+v", seed, watched, actual)
		}
		errorSum, squaredErrorSum, thresholdSum = errorSum+sumError, squaredErrorSum+sumError*sumError, thresholdSum+sampled.threshold.packets
	}
	if math.Abs(errorSum) > 4.5*math.Sqrt(varianceSum) || squaredErrorSum > 1.35*varianceSum {
		t.Errorf("the errors of the total sum to %g, and their squares to %g, at a stated variance of %g", errorSum, squaredErrorSum, varianceSum)
	}
	if ratio := thresholdSum / drawCount / expectedThreshold; math.Abs(ratio-1) > 0.03 {
		t.Errorf("the mean threshold is %g times that of the whole sum", ratio)
	}
}

func TestSumOfMoreEntriesThanAreRetainedIsExactAndDoesNotHoldThem(t *testing.T) {
	b, merged := &buffers{}, makeRegion(t, 40)
	expected := listExactSums(t, merged)
	testkit.RequireNoError(t, merged.NewScanner().Scan(traffic.Ingress, aggregate.Scope{Region: "east"}, traffic.SrcPrefix, &b.merge, func(content *aggregate.Content) error {
		// The first half of the tables is retained, and each table has over 200 entries.
		repeatCount := maxRetainedEntryCount / (200 * len(content.Tables))
		for _, tables := range [][]*summary.Table{content.Tables[:20], slices.Repeat(content.Tables, repeatCount)} {
			testkit.RequireNoError(t, b.roundContent(&b.rounded, &table{scopes: content.Scopes}, &aggregate.Content{Tables: tables}, limitTo(math.MaxInt), true, rand.New(rand.NewPCG(1, 0))))
		}
		if !slices.EqualFunc(b.rounded.entries, expected.entries, func(actual, single summary.Entry) bool {
			return actual.Key == single.Key && actual.Packets.Value == float64(repeatCount)*single.Packets.Value
		}) {
			t.Errorf("the %d entries differ from %d times the expected %d", len(b.rounded.entries), repeatCount, len(expected.entries))
		}
		if retainedCount, keyCount := len(b.presampler.retained), cap(b.presampler.columns.Keys); retainedCount != 20 || keyCount > 20_000 {
			t.Errorf("%d tables are retained in memory for %d keys, expected 20 tables and at most 20,000 keys", retainedCount, keyCount)
		}
		return nil
	}))
}
