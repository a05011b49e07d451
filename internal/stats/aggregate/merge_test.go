package aggregate

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// randomEpoch has the summaries of sampled and rounded edges in three regions, in both directions.
// Their customer IDs lie on both sides of denseValueLimit, and a few are watched.
type randomEpoch struct {
	config    Config
	summaries []*summary.Summary
}

// newRandomEpoch gives each edge up to sampleCount samples in each direction. With isFlood, nearly all prefixes are distinct.
func newRandomEpoch(t *testing.T, schema sketch.Schema, edgeCount, sampleCount int, isFlood bool) *randomEpoch {
	random := rand.New(rand.NewPCG(1, uint64(sampleCount)))
	options := summary.Options{Schema: schema, Quantum: 30}
	if schema.Kind == traffic.SketchKeyed {
		options.UnroundedKeys = map[traffic.Dimension][]traffic.Key{traffic.Customer: {{Value: 0}, {Value: 3}, {Value: 4}, {Value: denseValueLimit}}}
	}
	e := &randomEpoch{}
	var edges []traffic.Edge
	var recorder meter.Recorder
	for index := range edgeCount {
		edges = append(edges, traffic.Edge{ID: traffic.EdgeID(index + 1), Name: fmt.Sprint("edge-", index), Region: fmt.Sprint("region-", index%3)})
		var parts [traffic.DirectionCount][]byte
		for direction := range parts {
			recorder.Reset(meter.Settings{Probability: 1 / (1 + 40*random.Float64()), Schema: schema}, 1)
			recorder.MaxPacketBytes, recorder.PacketCount, recorder.ByteCount = 1500, 1e9, 1e12
			for range random.IntN(sampleCount) {
				prefix := traffic.IPv4Base<<(24*random.IntN(2)) + random.Uint64N(1<<random.IntN(22))
				if isFlood {
					prefix = traffic.IPv6Base + random.Uint64N(traffic.IPv6Base)
				}
				recorder.Add(traffic.Sample{
					SrcPrefix: prefix, Customer: random.Uint32N(1 << random.IntN(20)), DstPort: random.Uint32N(1 << random.IntN(16)),
					Count: 1, Bytes: 60 + random.Uint64N(1400),
				})
			}
			measurement := recorder.Measure()
			measurement.Direction = traffic.Direction(direction)
			parts[direction] = summary.Seal(options, measurement, random)
		}
		encoded, err := summary.Join(parts[0], parts[1])
		if err != nil {
			t.Fatal(err)
		}
		s, err := summary.Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		e.summaries = append(e.summaries, s)
	}
	e.config = Config{Schema: schema, Roster: NewRoster(edges)}
	return e
}

// sumNaively returns the sum of the summaries of the edges that view covers.
func (e *randomEpoch) sumNaively(view *View, direction traffic.Direction, dimension traffic.Dimension) []summary.Entry {
	sums := map[traffic.Key]summary.Counts{}
	for _, id := range view.Coverage.Covered.ToArray() {
		entries, _ := e.summaries[id-1].SelectDirection(direction).FindTable(e.config.Schema, dimension).AppendEntries(nil)
		for _, entry := range entries {
			sum := sums[entry.Key]
			sum.Accumulate(&entry.Counts)
			sums[entry.Key] = sum
		}
	}
	var sorted []summary.Entry
	for _, key := range slices.SortedFunc(maps.Keys(sums), traffic.Key.Compare) {
		sorted = append(sorted, summary.Entry{Key: key, Counts: sums[key]})
	}
	return sorted
}

func isNear(a, b float64) bool { return math.Abs(a-b) <= 1e-12*b }

func isSameEntry(a, b summary.Entry) bool {
	return a.Key == b.Key && isNear(a.Packets.Value, b.Packets.Value) && isNear(a.Packets.Variance, b.Packets.Variance) &&
		isNear(a.Bytes.Value, b.Bytes.Value) && isNear(a.Bytes.Variance, b.Bytes.Variance)
}

func isSameRow(a, b Row) bool {
	return a.Keys == b.Keys && isNear(a.Estimate.Value, b.Estimate.Value) && isNear(a.Estimate.Variance, b.Estimate.Variance) && a.Scope == b.Scope
}

// checkParts compares the views of the running sums with the naive sum of the edges that each covers.
func (e *randomEpoch) checkParts(t *testing.T, a *Aggregate, dimension traffic.Dimension, limits ...int) {
	var naive *Table
	var naiveRevision uint64
	loadNaive := func(view *View, err error) *View {
		if err != nil {
			panic(err)
		}
		if naive == nil || view.Revision != naiveRevision {
			naive, naiveRevision = &Table{Entries: NewEntries(e.sumNaively(view, a.direction, dimension)), Scopes: view.Scopes, KeyScopes: view.KeyScopes}, view.Revision
		}
		return view
	}
	keys := []traffic.Key{{}, {Value: 3}, {Value: 3}, {Value: denseValueLimit - 1}, {Value: denseValueLimit}, {Value: traffic.IPv4Base + 77}}
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		minValue := 0.0
		for _, limit := range limits {
			view := loadNaive(a.ViewTop(a.Revision(), dimension, measure, limit, minValue))
			expected := naive.Rank(Selection{}, measure, limit, minValue).Rows
			if actual := view.Rank(Selection{}, measure, limit, minValue).Rows; !slices.EqualFunc(actual, expected, isSameRow) {
				t.Errorf("%s: the top %d by %s from %g has %d rows that differ from the %d expected", dimension, limit, measure, minValue, len(actual), len(expected))
			}
			if minValue = 0; len(expected) > 0 && limit == 100 {
				minValue = expected[len(expected)-1].Estimate.Value / 4
				keys = append(keys, expected[len(expected)/2].Keys.First)
			}
		}
		view := loadNaive(a.ViewKeys(a.Revision(), dimension, keys))
		for _, key := range keys {
			single := traffic.KeyRange{First: key, Last: key}
			if actual, expected := view.Lookup(single, measure), naive.Lookup(single, measure); !isSameRow(actual, expected) {
				t.Errorf("%s: Lookup(%v) = %+v, expected %+v", dimension, key, actual, expected)
			}
		}
	}
}

func TestMergeInRoundsMatchesANaiveSum(t *testing.T) {
	keyed, count, prefixes := testSchema, testSchema, testSchema
	keyed.Dimensions = traffic.PushableDimensions()
	count.Kind, count.Dimensions = traffic.SketchCount, traffic.DefaultDimensions()[:2]
	prefixes.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	for name, e := range map[string]*randomEpoch{
		"keyed": newRandomEpoch(t, keyed, 24, 6000, false), "count": newRandomEpoch(t, count, 12, 2000, false), "flood": newRandomEpoch(t, prefixes, 24, 8000, true),
	} {
		t.Run(name, func(t *testing.T) {
			var buffer Buffer
			earlier := New(e.config)
			_ = earlier.Add(5, e.summaries[7])
			_ = earlier.UpdateRunningSums()
			a := New(e.config)
			a.ReuseMemory(earlier)
			edgeCount, addedCount := len(e.summaries), 0
			for round, end := range []int{1, edgeCount - 3, edgeCount - 2, edgeCount - 2, edgeCount} {
				for ; addedCount < end; addedCount++ {
					_ = a.Add(traffic.EdgeID(addedCount+1), e.summaries[addedCount])
				}
				if round == 3 {
					_ = a.Update(Report{Edge: 4, IsConflicted: true})
				}
				direction := traffic.Direction(round % traffic.DirectionCount)
				for _, dimension := range e.config.Schema.Dimensions {
					directed := a.SelectDirection(direction)
					if a.HasRunningSums(Scope{}, dimension) {
						e.checkParts(t, directed, dimension, 1, 100, 3000, 200, math.MaxInt32)
					}
					for _, scope := range []Scope{{}, {Region: "region-0"}} {
						once := scanToView(directed, scope, dimension, &buffer)
						retained, _ := directed.View(scope, dimension)
						expected := e.sumNaively(retained, direction, dimension)
						if !slices.EqualFunc(once.Entries.List(), expected, isSameEntry) || !slices.EqualFunc(retained.Entries.List(), expected, isSameEntry) {
							t.Fatalf("round %d: %s of %+v differs from the %d expected entries", round, dimension, scope, len(expected))
						}
						if coveredCount := int(retained.Coverage.Covered.GetCardinality()); scope.Region == "" && coveredCount != end {
							t.Fatalf("round %d: %s covers %d of %d summaries", round, dimension, coveredCount, end)
						}
					}
				}
			}
		})
	}
}

// scanToView returns a sorted copy of what ScanTable visits.
func scanToView(a *Aggregate, scope Scope, dimension traffic.Dimension, buffer *Buffer) (view *View) {
	_ = a.ScanTable(a.direction, scope, dimension, buffer, func(parameters *View, blocks [][]summary.Entry) {
		entries := slices.Concat(blocks...)
		slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
		view = &View{Table: &Table{Entries: NewEntries(entries)}, Coverage: parameters.Coverage, Revision: parameters.Revision}
	})
	return view
}

func TestAccumulatorMatchesAMapDespiteCollisions(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	// The multiplier 0 gives all keys one hash, and 1<<63 gives many pairs one.
	for multiplier, keyCount := range map[uint64]uint64{0: 300, 1 << 63: 3000, 0x2545f4914f6cdd1d: 30_000} {
		var b Buffer
		b.sums.reset(0)
		b.sums.multiplier = multiplier
		expected := map[traffic.Key]float64{}
		for range 20 {
			b.columns.Reset()
			for range random.IntN(3 * maxReservedCount) {
				key := traffic.Key{Value: denseValueLimit - 5 + random.Uint64N(keyCount), Group: uint32(random.IntN(20) / 19)}
				var counts summary.Counts
				counts.Packets.Value = float64(1 + random.IntN(100))
				expected[key] += counts.Packets.Value
				b.columns.Append(key, &counts)
			}
			b.sums.addColumns(&b.columns)
		}
		const minValue = 200
		actual := map[traffic.Key]float64{}
		for _, entry := range b.sortEntries(&b.sums) {
			if counts := b.sums.findCounts(entry.Key); counts != nil && *counts == entry.Counts {
				actual[entry.Key] = entry.Packets.Value
			}
		}
		if len(actual) != len(b.sorted) || !maps.Equal(actual, expected) {
			t.Errorf("with the multiplier %#x, the %d sums differ from the %d of a map", multiplier, len(b.sorted), len(expected))
		}
		clear(actual)
		b.sums.scanAtLeast(traffic.Packets, new(float64(minValue)), func(key traffic.Key, counts *summary.Counts) { actual[key] = counts.Packets.Value })
		if maps.DeleteFunc(expected, func(_ traffic.Key, value float64) bool { return value < minValue }); !maps.Equal(actual, expected) {
			t.Errorf("with the multiplier %#x, %d keys reach %d, expected %d", multiplier, len(actual), minValue, len(expected))
		}
	}
}

// TestReadersStayCorrectWhileMemoryMoves is most useful under the race detector.
func TestReadersStayCorrectWhileMemoryMoves(t *testing.T) {
	schema := testSchema
	schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	e := newRandomEpoch(t, schema, 30, 300, false)
	a := New(e.config)
	var group sync.WaitGroup
	for index, s := range e.summaries {
		group.Go(func() { e.checkParts(t, a, traffic.SrcPrefix, 10) })
		group.Go(func() {
			view := scanToView(a, Scope{}, traffic.SrcPrefix, new(Buffer))
			if !slices.EqualFunc(view.Entries.List(), e.sumNaively(view, traffic.Ingress, traffic.SrcPrefix), isSameEntry) {
				t.Errorf("the whole view at revision %d differs from the naive sum", view.Revision)
			}
		})
		_ = a.Add(traffic.EdgeID(index+1), s)
		_ = a.UpdateRunningSums()
		if index%3 == 0 {
			next := New(e.config)
			next.ReuseMemory(a)
			_ = next.Add(1, s)
			_ = next.UpdateRunningSums()
		}
	}
	group.Wait()
}
