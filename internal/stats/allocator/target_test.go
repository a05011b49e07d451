package allocator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/planpb"
)

func newByteContract() contract.Contract {
	c := contract.Default()
	c.Fleet.ByteError, c.Region.ByteError, c.Edge.ByteError = c.Fleet.RelativeError, c.Region.RelativeError, c.Edge.RelativeError
	return c
}

func setPacketBytes(edges []*testEdge, packetBytes float64) []*testEdge {
	for _, edge := range edges {
		edge.packetBytes = packetBytes
	}
	return edges
}

// newTieredEdges returns large regions, whose names start with c, and regions of two edges, whose names start with e.
func newTieredEdges(coreCount, coreSize, embeddedCount int) (edges []*testEdge) {
	for index := range coreCount * coreSize {
		edges = appendEdge(edges, fmt.Sprint("core-", index/coreSize), 2e5*math.Pow(1.3, float64(index%9-4)))
	}
	for index := range 2 * embeddedCount {
		edges = appendEdge(edges, fmt.Sprint("embedded-", index/2), 1e5*math.Pow(1.3, float64(index%7-3)))
	}
	return setPacketBytes(edges, 800)
}

var embeddedOverride = contract.Override{Labels: traffic.Labels{"prefix": "e"}, Region: contract.TargetOverride{RelativeError: new(0.25), MinShare: new(0.01)}}

func TestByteTargetCostsTheRatioOfLargestToMeanLength(t *testing.T) {
	t.Parallel()
	measureRate := func(c contract.Contract, packetBytes float64, shardCount int) float64 {
		f := newTestFleet(t, c, setPacketBytes(newTieredEdges(4, 50, 0), packetBytes), shardCount).runEpochs(4)
		f.checkTargets()
		if plan := f.explain(); len(plan.Shortfalls) > 0 || plan.Accuracy.ByteTargetError != c.Fleet.ByteError || plan.Accuracy.PlannedByteError > 1.002*c.Fleet.ByteError {
			t.Errorf("the plan has accuracy %+v and shortfalls %+v", plan.Accuracy, plan.Shortfalls)
		}
		return f.measureSampleRate()
	}
	packetRate := measureRate(contract.Default(), 800, 1)
	for _, packetBytes := range []float64{traffic.FullFrameBytes, 500} {
		for _, shardCount := range []int{1, 2} {
			if actual, expected := measureRate(newByteContract(), packetBytes, shardCount)/packetRate, traffic.FullFrameBytes/packetBytes; math.Abs(actual/expected-1) > 0.12 {
				t.Errorf("at %g bytes on %d shards, byte targets take %.2f times the samples, expected %.2f", packetBytes, shardCount, actual, expected)
			}
		}
	}
}

// The flood has a tenth of the mean length, and leaves the bytes of the baseline as they were.
func TestFloodOfShortPacketsKeepsTheByteTargetsWeights(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, newByteContract(), newTieredEdges(4, 50, 0), 1).runEpochs(5)
	before := f.edges[0].Weight
	f.rate = func(edge *testEdge, _ float64) float64 { return 2 * edge.baseRate }
	setPacketBytes(f.edges, (800+80)/2)
	if after := f.runEpochs(4).edges[0].Weight; after < 0.85*before || after > 1.15*before {
		t.Errorf("the weight is %.1f in the flood, expected about %.1f", after, before)
	}
}

func TestDryRunOfAByteTargetKnowsTheLengths(t *testing.T) {
	t.Parallel()
	edges := setPacketBytes(newTieredEdges(2, 50, 0), 500)
	f := newTestFleet(t, contract.Default(), edges, 1).runEpochs(4)
	actual := f.planners[0].DryRun(f.epoch.Start(), newByteContract()).Cost.SampleRate
	if expected := newTestFleet(t, newByteContract(), setPacketBytes(newTieredEdges(2, 50, 0), 500), 1).runEpochs(4).measureSampleRate(); math.Abs(actual/expected-1) > 0.05 {
		t.Errorf("the dry run states %.0f samples/s, expected %.0f", actual, expected)
	}
}

func TestOverrideChangesOnlyItsRegionsAndHasItsOwnCost(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 3} {
		overridden := contract.Default()
		overridden.Overrides = []contract.Override{embeddedOverride, {Labels: traffic.Labels{"prefix": "x"}}}
		plain := newTestFleet(t, contract.Default(), newTieredEdges(2, 200, 30), shardCount).runEpochs(4)
		f := newTestFleet(t, overridden, newTieredEdges(2, 200, 30), shardCount).runEpochs(4)
		last := len(f.edges) - 1
		if coreRatio, embeddedRatio := f.edges[0].Weight/plain.edges[0].Weight, f.edges[last].Weight/plain.edges[last].Weight; math.Abs(coreRatio-1) > 0.15 || embeddedRatio < 2 {
			t.Errorf("the override multiplies the weights by %.2f and %.2f, expected about 1 and over 2", coreRatio, embeddedRatio)
		}
		plan := f.explain()
		var sum allocator.Cost
		var regionCounts []int
		for _, row := range plan.TargetCosts {
			sum = allocator.Cost{SampleRate: sum.SampleRate + row.Cost.SampleRate, SummaryBytes: sum.SummaryBytes + row.Cost.SummaryBytes}
			if row.Target == allocator.ConstraintRegionTarget {
				regionCounts = append(regionCounts, row.ScopeCount)
			}
		}
		if math.Abs(sum.SampleRate/plan.Cost.SampleRate-1)+math.Abs(sum.SummaryBytes/plan.Cost.SummaryBytes-1) > 1e-9 || !slices.Equal(regionCounts, []int{2, 30, 0}) || len(plan.Shortfalls) > 0 {
			t.Errorf("the costs are %+v with shortfalls %+v, expected rows of 2, 30 and 0 regions that sum to %+v", plan.TargetCosts, plan.Shortfalls, plan.Cost)
		}
		// The stated cost of the region targets is about what the override saves.
		stated, saved := plain.explain().TargetCosts[1].Cost.SampleRate, plain.measureSampleRate()-f.measureSampleRate()
		if math.Abs(stated/saved-1) > 0.2 {
			t.Errorf("the region targets are stated to add %.0f samples/s, and the override saves %.0f", stated, saved)
		}
	}
}

func TestBytePriceTradesSamplesForBytes(t *testing.T) {
	t.Parallel()
	var previous allocator.Cost
	for index, price := range []float64{0, 1, 10} {
		priced := contract.Default()
		priced.Budgets.BytePrice = &price
		f := newTestFleet(t, priced, newSteadyEdges(2), 1).runEpochs(3)
		f.checkTargets()
		plan := f.explain()
		if plan.BytePrice != price || index > 0 && (plan.Cost.SampleRate <= previous.SampleRate || plan.Cost.SummaryBytes >= previous.SummaryBytes) {
			t.Errorf("price %g gives %+v at a price of %g, after %+v", price, plan.Cost, plan.BytePrice, previous)
		}
		previous = plan.Cost
	}
}

// BenchmarkPlanManyRegions plans 100,000 edges in 4,000 regions.
func BenchmarkPlanManyRegions(b *testing.B) {
	overridden := newByteContract()
	overridden.Overrides = []contract.Override{embeddedOverride}
	for index, fleetContract := range []contract.Contract{contract.Default(), overridden} {
		edges := newTieredEdges(800, 117, 3200)
		f := newTestFleet(b, fleetContract, edges, 1).runEpochs(2)
		name := []string{"default", "bytes-and-override"}[index]
		b.Run(name+"/plan", func(b *testing.B) {
			for b.Loop() {
				f.planners[0].Replan(f.epoch.Start())
			}
		})
		b.Run(name+"/dry-run", func(b *testing.B) {
			for b.Loop() {
				f.planners[0].DryRun(f.epoch.Start(), fleetContract)
			}
		})
	}
}

// BenchmarkExchangeManyRegions sends the statistics of a fifth of that fleet to the first shard.
func BenchmarkExchangeManyRegions(b *testing.B) {
	edges := newTieredEdges(160, 117, 640)
	config := allocator.Config{Contract: contract.Default(), Sketch: traffic.SketchKeyed}
	for _, edge := range edges {
		config.Edges = append(config.Edges, edge.Edge)
	}
	sender, receiver, now := allocator.NewDuplex(1, config), allocator.NewDuplex(1, allocator.Config{}), firstEpoch.Start()
	for _, edge := range edges {
		sender.ObserveHint(edge.ID, traffic.Ingress, now, edge.baseRate)
	}
	export := func() []byte {
		encoded, err := proto.Marshal(sender.ExportStatistics(now))
		testkit.RequireNoError(b, err)
		return encoded
	}
	encoded := export()
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			export()
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run("import", func(b *testing.B) {
		for b.Loop() {
			var message planpb.Statistics
			testkit.RequireNoError(b, proto.Unmarshal(encoded, &message))
			testkit.RequireNoError(b, receiver.ImportStatistics("1", now, &message))
		}
	})
}

// The fleet's floor is min_packets, so the flood's short packets lower its floor in bytes to a third.
func TestFloodOnASmallFleetMeetsOrNamesTheByteTarget(t *testing.T) {
	t.Parallel()
	c := newByteContract()
	c.Budgets.EdgeSampleRate = 1e7
	f := newTestFleet(t, c, newTieredEdges(1, 4, 0), 1).runEpochs(5)
	before := f.edges[0].Weight
	f.rate = func(edge *testEdge, _ float64) float64 { return 4 * edge.baseRate }
	setPacketBytes(f.edges, (800+3*80)/4)
	f.runEpochs(1)
	if plan := f.explain(); plan.Accuracy.FloorBytes > 1.05*c.Fleet.MinPackets*(800+3*80)/4 {
		t.Errorf("after the flood's hints the floor is %.0f bytes, expected that of the flood", plan.Accuracy.FloorBytes)
	}
	if after := f.runEpochs(1).edges[0].Weight; after > 0.6*before {
		t.Errorf("the weight is %.1f in the flood's second epoch and was %.1f, expected about half", after, before)
	}
	misses, _ := f.planners[0].ListMisses(f.epoch-2, c, nil)
	if !slices.ContainsFunc(misses, func(miss allocator.Shortfall) bool { return miss.Scope == allocator.ScopeFleet }) {
		t.Errorf("the flood's first epoch has the misses %+v, expected the fleet's", misses)
	}
}

func TestDryRunExtrapolatesBytesFromTheSummaries(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, contract.Default(), newTieredEdges(2, 50, 0), 1).runEpochs(4)
	finer := contract.Default()
	finer.Fleet.RelativeError /= 2
	measureGrowth := func(sampleCount uint64) float64 {
		measurement := sketch.Measurement{Probability: 0.1, Tables: []sketch.Table{{Dimension: traffic.Customer, Weight: 10, Threshold: 1}}}
		for key := range uint64(100) {
			measurement.Tables[0].Entries = append(measurement.Tables[0].Entries, sketch.Entry{Key: traffic.Key{Value: key}, Count: sampleCount})
		}
		sealed, err := summary.Parse(summary.Seal(summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}, measurement, rand.New(rand.NewPCG(1, 1))))
		testkit.RequireNoError(t, err)
		return f.planners[0].DryRun(f.epoch.Start(), finer, sealed).Cost.SummaryBytes / f.planners[0].DryRun(f.epoch.Start(), contract.Default(), sealed).Cost.SummaryBytes
	}
	if sessions, flood := measureGrowth(50), measureGrowth(1); math.Abs(sessions-1) > 0.01 || flood < 2 {
		t.Errorf("the bytes grow %.2f times with only large keys and %.2f times with only single samples, expected 1 and over 2", sessions, flood)
	}
}
