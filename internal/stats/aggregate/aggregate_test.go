package aggregate

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const testDimension = traffic.CustomerSrcPrefix

var testSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix, testDimension}}

// exactEdge is an edge that sampled every packet, and its true packets per key.
type exactEdge struct {
	traffic.Edge
	summary *summary.Summary
	packets map[traffic.Key]float64
}

func buildExactEdges(random *rand.Rand, edgeCount, maxPacketCount int) (edges []exactEdge, roster *Roster) {
	var listed []traffic.Edge
	for index := range edgeCount {
		edge := exactEdge{packets: map[traffic.Key]float64{}}
		edge.Edge = traffic.Edge{ID: traffic.EdgeID(3*index + 1), Name: fmt.Sprint("edge-", index), Region: fmt.Sprint("region-", random.IntN(4))}
		var recorder meter.Recorder
		recorder.Reset(meter.Settings{Probability: 1, Schema: testSchema}, 1)
		for range random.IntN(maxPacketCount + 1) {
			sample := traffic.Sample{SrcPrefix: traffic.IPv4Base<<(24*random.IntN(2)) + random.Uint64N(1<<random.IntN(16)), Customer: random.Uint32N(3), Count: 1, Bytes: 100}
			recorder.Add(sample)
			recorder.PacketCount++
			recorder.ByteCount += sample.Bytes
			edge.packets[sample.Key(testDimension)]++
		}
		edge.summary, _ = summary.Decode(summary.Seal(summary.Options{Schema: testSchema}, recorder.Measure(), random))
		edges = append(edges, edge)
		listed = append(listed, edge.Edge)
	}
	return edges, NewRoster(listed)
}

// checkView compares a view with the true counts of the edges that it claims to cover.
func checkView(view *View, edges []exactEdge) error {
	expected := map[traffic.Key]float64{}
	total := 0.0
	for _, edge := range edges {
		if view.Coverage.Covered.Contains(uint32(edge.ID)) {
			for key, packets := range edge.packets {
				expected[key] += packets
				total += packets
			}
		}
	}
	if !slices.EqualFunc(view.Entries.List(), slices.SortedFunc(maps.Keys(expected), traffic.Key.Compare), func(entry summary.Entry, key traffic.Key) bool {
		return entry.Key == key && entry.Packets.Value == expected[key] && entry.Bytes.Value == 100*expected[key]
	}) || view.Scopes.Packets.Total != total {
		return fmt.Errorf("%d entries with total %g differ from the %d keys with total %g", view.Entries.Count(), view.Scopes.Packets.Total, len(expected), total)
	}
	return nil
}

func TestViewsIgnoreOrderDuplicatesAndEarlierReads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		edges, roster := buildExactEdges(random, rapid.IntRange(1, 12).Draw(t, "edgeCount"), rapid.IntRange(0, 3000).Draw(t, "packetCount"))
		a := New(Config{Schema: testSchema, Roster: roster})
		added := map[traffic.EdgeID]bool{}
		// Each refused summary has 7 packets.
		refusedCounts, refusedSum := map[traffic.EdgeID]int{}, 0
		for range 40 {
			edge := edges[random.IntN(len(edges))]
			switch operation := random.IntN(20); {
			case operation < 3:
				refusedCounts[edge.ID]++
				refusedSum++
				count := refusedCounts[edge.ID]
				report := Report{Edge: edge.ID, IsConflicted: true, RefusedCount: count, RefusedVolumes: summary.Volumes{{PacketCount: 7 * uint64(count)}}}
				_ = a.Update(report, report)
			case operation < 14:
				_ = a.Add(edge.ID, edge.summary)
				added[edge.ID] = true
			default:
				scope := []Scope{{}, {Region: edge.Region}, {Edge: edge.Name}}[operation%3]
				view, err := a.View(scope, testDimension)
				if err == nil {
					err = checkView(view, edges)
				}
				if err != nil {
					t.Fatalf("scope %+v: %v", scope, err)
				}
				var expectedIDs []uint32
				var expectedLoss float64
				degradedCount := 0
				for _, listed := range roster.ListEdges(scope) {
					if added[listed.ID] {
						expectedIDs = append(expectedIDs, uint32(listed.ID))
						expectedLoss, degradedCount = expectedLoss+7*float64(refusedCounts[listed.ID]), degradedCount+min(refusedCounts[listed.ID], 1)
					}
				}
				if view.Scopes.Packets.Loss.Value != expectedLoss || len(view.Coverage.Degraded) != degradedCount {
					t.Fatalf("scope %+v: the loss is %g with %+v, expected %g", scope, view.Scopes.Packets.Loss.Value, view.Coverage.Degraded, expectedLoss)
				}
				if !slices.Equal(view.Coverage.Covered.ToArray(), expectedIDs) || len(view.Coverage.Missing) != len(roster.ListEdges(scope))-len(expectedIDs) ||
					view.Revision != uint64(len(added)+len(refusedCounts)+refusedSum) {
					t.Fatalf("scope %+v: coverage is %+v at revision %d, expected edges %v", scope, view.Coverage, view.Revision, expectedIDs)
				}
			}
		}
	})
}

func TestConcurrentViewsMatchTheirCoverage(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 60, 1000)
	a := New(Config{Schema: testSchema, Roster: roster})
	var group sync.WaitGroup
	for _, edge := range edges {
		group.Go(func() {
			if err := a.Add(edge.ID, edge.summary); err != nil {
				t.Error(err)
			}
			if err := a.UpdateRunningSums(); err != nil {
				t.Error(err)
			}
			view, _ := a.View(Scope{}, testDimension)
			if err := checkView(view, edges); err != nil || !view.Coverage.Covered.Contains(uint32(edge.ID)) {
				t.Errorf("the view after edge %d covers %v, with error %v", edge.ID, view.Coverage.Covered, err)
			}
		})
	}
	group.Wait()
}

func TestAggregateRefusesWhatIsNotItsOwn(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 1, 10)
	a := New(Config{Schema: testSchema, Roster: roster})
	_, regionErr := a.View(Scope{Region: "other"}, testDimension)
	_, dimensionErr := a.View(Scope{}, traffic.DstPort)
	for name, err := range map[string]error{
		"edge": a.Add(2, edges[0].summary), "region": regionErr, "dimension": dimensionErr,
		"epoch": New(Config{Epoch: 1, Schema: testSchema, Roster: roster}).Add(1, edges[0].summary),
	} {
		if err == nil {
			t.Errorf("another %s was accepted", name)
		}
	}
}

func TestMissingPacketsUseTheEstimateOrElseTheMean(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 3, 100)
	a := New(Config{Schema: testSchema, Roster: roster, EstimateLoad: func(edge traffic.EdgeID, _ traffic.Direction) coverage.Load {
		return map[traffic.EdgeID]coverage.Load{edges[1].ID: coverage.NewLoad(1000, 0)}[edge]
	}})
	_ = a.Add(edges[0].ID, edges[0].summary)
	view, _ := a.View(Scope{}, testDimension)
	packets := view.Coverage.Traffic[coverage.PacketsIndex]
	if covered := float64(edges[0].summary.PacketCount); packets.Covered != covered || packets.UnknownCount != 1 || packets.SumUncounted() != 1000+(covered+1000)/2 {
		t.Errorf("coverage is %+v with %g covered packets", view.Coverage, covered)
	}
}

// buildRandomTable returns a table, and adds its packets to sums.
func buildRandomTable(random *rand.Rand, maxEntryCount int, sums map[traffic.Key]float64) *Table {
	packets := map[traffic.Key]float64{}
	keyBits := random.IntN(20)
	for range random.IntN(maxEntryCount + 1) {
		packets[traffic.Key{Group: random.Uint32N(3), Value: traffic.IPv4Base + random.Uint64N(1<<keyBits)}] = float64(1 + random.IntN(1<<random.IntN(12)))
	}
	var entries []summary.Entry
	for _, key := range slices.SortedFunc(maps.Keys(packets), traffic.Key.Compare) {
		entry := summary.Entry{Key: key}
		entry.Packets.Value = packets[key]
		entry.Bytes.Variance = packets[key]
		entries = append(entries, entry)
		sums[key] += packets[key]
	}
	return &Table{Entries: NewEntries(entries)}
}

func TestSumMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		expected := map[traffic.Key]float64{}
		var tables []*Table
		for _, maxEntryCount := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 10, 1000, 20_000}), 0, 9).Draw(t, "sizes") {
			tables = append(tables, buildRandomTable(random, maxEntryCount, expected))
		}
		if !slices.EqualFunc(Sum(tables...).Entries.List(), slices.SortedFunc(maps.Keys(expected), traffic.Key.Compare), func(entry summary.Entry, key traffic.Key) bool {
			return entry.Key == key && entry.Packets.Value == expected[key] && entry.Bytes.Variance == expected[key]
		}) {
			t.Fatal("the sum differs")
		}
	})
}

func TestLookupMatchesAScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		packets := map[traffic.Key]float64{}
		table := buildRandomTable(random, 8000, packets)
		expected := 0.0
		drawKey := func() traffic.Key {
			return traffic.Key{Group: random.Uint32N(3), Value: traffic.IPv4Base + random.Uint64N(1<<random.IntN(20))}
		}
		keys := traffic.KeyRange{First: drawKey(), Last: drawKey()}
		for key, value := range packets {
			if keys.Contains(key) {
				expected += value
			}
		}
		if actual := table.Lookup(keys, traffic.Packets).Estimate.Value; actual != expected {
			t.Fatalf("sum of %v is %g, expected %g", keys, actual, expected)
		}
	})
}

func TestRankMatchesAFullSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		packets := map[traffic.Key]float64{}
		table := buildRandomTable(random, 8000, packets)
		selection := rapid.SampledFrom([]Selection{{}, {HasGroup: true, Group: 1}, {IPv4HostBits: 3}}).Draw(t, "selection")
		limit := rapid.SampledFrom([]int{1, 10, 100, cachedRowCount + 1, math.MaxInt}).Draw(t, "limit")
		minValue := float64(rapid.IntRange(0, 500).Draw(t, "minValue"))
		sums := map[traffic.Key]float64{}
		for key, value := range packets {
			if !selection.HasGroup || key.Group == selection.Group {
				sums[traffic.Key{Group: key.Group, Value: key.Value >> selection.IPv4HostBits << selection.IPv4HostBits}] += value
			}
		}
		maps.DeleteFunc(sums, func(_ traffic.Key, sum float64) bool { return sum < minValue })
		expected := slices.SortedFunc(maps.Keys(sums), traffic.Key.Compare)
		slices.SortStableFunc(expected, func(a, b traffic.Key) int { return int(sums[b] - sums[a]) })
		if !slices.EqualFunc(table.Rank(selection, traffic.Packets, limit, minValue).Rows, expected[:min(limit, len(expected))], func(row Row, key traffic.Key) bool {
			return row.Keys.First == key && row.Estimate.Value == sums[key]
		}) {
			t.Fatal("the ranking differs")
		}
	})
}

func TestViewFromMergesOnlyForALaterRevision(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 3, 100)
	a := New(Config{Schema: testSchema, Roster: roster})
	expectRevision := func(minRevision, expected uint64) {
		t.Helper()
		view, err := a.ViewFrom(minRevision, Scope{}, testDimension)
		if err != nil || checkView(view, edges) != nil || view.Revision != expected || view.Coverage.Covered.GetCardinality() != expected {
			t.Fatalf("ViewFrom(%d) returned %+v, %v, expected a valid view of %d edges", minRevision, view, err, expected)
		}
	}
	_ = a.Add(edges[0].ID, edges[0].summary)
	expectRevision(1, 1)
	second := Report{Edge: edges[1].ID, Summary: edges[1].summary}
	third := Report{Edge: edges[2].ID, Summary: edges[2].summary}
	if err := a.Update(second, Report{Edge: 99, IsConflicted: true}); err == nil || a.Revision() != 1 {
		t.Errorf("an update with an unknown edge returned %v and left revision %d, expected an error and 1", err, a.Revision())
	}
	_ = a.Update(second, third)
	expectRevision(1, 1)
	expectRevision(2, 3)
}

func TestMemoryBytesCountsMissingEdges(t *testing.T) {
	edges := make([]traffic.Edge, 20_000)
	for index := range edges {
		edges[index] = traffic.Edge{ID: traffic.EdgeID(index + 1), Region: "r"}
	}
	a := New(Config{Schema: testSchema, Roster: NewRoster(edges)})
	view, err := a.View(Scope{}, testDimension)
	// Each missing edge has at least its awaited report, its gap and its load.
	minBytes := int64(len(edges)) * int64(unsafe.Sizeof(edgeReport{})+unsafe.Sizeof(coverage.Gap{})+unsafe.Sizeof(coverage.Load{}))
	if actual := a.MemoryBytes(); err != nil || view.Coverage.MissingCount != len(edges) || actual < minBytes || actual > 3*minBytes {
		t.Errorf("MemoryBytes is %d with error %v, expected %d to %d", actual, err, minBytes, 3*minBytes)
	}
}
