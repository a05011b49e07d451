package allocator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const epochSeconds = 10

// firstEpoch is the epoch at which a testFleet starts.
const firstEpoch = traffic.Epoch(1000)

// testEdge is an edge whose packets are only a number.
type testEdge struct {
	traffic.Edge
	baseRate, exporterRate float64
	// watchedRate is the packets per second of the key "1" of any watch.
	watchedRate float64
	// packetBytes is the mean length that the edge's summaries report. The longest is a full frame.
	packetBytes float64
	// forcedWeight is what the edge's summaries report as Observation.ForcedWeight.
	forcedWeight float64
	controller   *controller.Controller
	packetCount  float64
	// The rates and packets of the last epoch that ended.
	allocator.Rates
	packets float64

	probability, nextProbability, epochPackets float64
}

// testFleet runs planners and controllers in a closed loop, in virtual time.
type testFleet struct {
	testing.TB
	edges         []*testEdge
	fleetContract contract.Contract
	// planners has one element for each shard. Region i belongs to shard i % len(planners).
	planners []*allocator.Planner
	shardOf  map[string]int
	// rate returns an edge's packets per second, at a time in seconds since the start.
	rate func(edge *testEdge, seconds float64) float64
	// isPartitioned stops all messages of edges, and areShardsPartitioned those between shards.
	isPartitioned, areShardsPartitioned bool

	epoch                traffic.Epoch
	observations         []allocator.Observation
	hintCount, planCount int
	// budget is the sampled packets per second that the last epoch was allowed.
	budget float64
}

// newSteadyEdges returns regions of 200 edges. Every fourth has 8 hot edges, as in the steady scenario.
func newSteadyEdges(regionCount int) []*testEdge {
	random := rand.New(rand.NewPCG(1, 2))
	var edges []*testEdge
	for region := range regionCount {
		for index := range 200 {
			rate := 3000 * math.Exp(0.7*random.NormFloat64()-0.7*0.7/2)
			if region%4 == 0 && index < 8 {
				rate = 3e6
			}
			edges = appendEdge(edges, fmt.Sprintf("region-%03d", region), rate)
		}
	}
	return edges
}

func appendEdge(edges []*testEdge, region string, rate float64) []*testEdge {
	id := len(edges) + 1
	return append(edges, &testEdge{Edge: traffic.Edge{ID: traffic.EdgeID(id), Name: strconv.Itoa(id), Region: region}, baseRate: rate, exporterRate: 1})
}

func newTestFleet(tb testing.TB, fleetContract contract.Contract, edges []*testEdge, shardCount int) *testFleet {
	f := &testFleet{
		TB:            tb,
		edges:         edges,
		fleetContract: fleetContract,
		planners:      make([]*allocator.Planner, shardCount),
		shardOf:       map[string]int{},
		epoch:         firstEpoch,
		rate:          func(edge *testEdge, _ float64) float64 { return edge.baseRate },
	}
	for _, edge := range edges {
		if _, isKnown := f.shardOf[edge.Region]; !isKnown {
			f.shardOf[edge.Region] = len(f.shardOf) % shardCount
		}
		edge.controller = controller.New()
		edge.nextProbability = edge.controller.ChooseProbability(firstEpoch)
	}
	f.electLeaders(1)
	return f
}

func (f *testFleet) buildConfig(shard int) allocator.Config {
	config := allocator.Config{Contract: f.fleetContract, Sketch: traffic.SketchKeyed, ParseKey: func(_ traffic.Dimension, text string) (traffic.Key, error) {
		value, err := strconv.ParseUint(text, 10, 64)
		return traffic.Key{Value: value}, err
	}}
	config.FindRegionLabels = func(region string) traffic.Labels { return traffic.Labels{"name": region, "prefix": region[:1]} }
	config.OtherEdgeCounts, config.NeedsLimits = map[string]int{}, shard > 0
	for _, edge := range f.edges {
		if f.shardOf[edge.Region] == shard {
			config.Edges = append(config.Edges, edge.Edge)
		} else {
			config.OtherEdgeCounts[strconv.Itoa(f.shardOf[edge.Region])]++
		}
	}
	return config
}

func (f *testFleet) electLeaders(term uint64) {
	for shard := range f.planners {
		f.planners[shard] = allocator.NewPlanner(term, f.buildConfig(shard))
	}
}

func (f *testFleet) findPlanner(edge *testEdge) *allocator.Planner {
	return f.planners[f.shardOf[edge.Region]]
}

func (f *testFleet) explain() allocator.FleetExplanation {
	return f.planners[0].Explain(f.epoch.Start())
}

func (f *testFleet) explainEdge(edge *testEdge) allocator.EdgeExplanation {
	explanation, _ := f.findPlanner(edge).ExplainEdge(edge.ID, f.epoch.Start())
	return explanation
}

func (f *testFleet) runEpochs(count int) *testFleet {
	for range count {
		f.runEpoch()
	}
	return f
}

// runEpoch delivers the last epoch's summaries, then runs the next epoch to its seal.
func (f *testFleet) runEpoch() {
	f.hintCount = 0
	f.planCount = 0
	f.budget = f.fleetContract.Budgets.FleetSampleRate(len(f.edges))
	if f.fleetContract.Budgets.FollowsLoad() {
		f.budget = f.explain().SampleRateBudget
	}
	for _, observation := range f.observations {
		if !f.isPartitioned {
			f.findPlanner(f.edges[observation.Edge-1]).ObserveSummary(observation)
		}
	}
	for _, edge := range f.edges {
		edge.probability = edge.nextProbability
		edge.epochPackets = 0
	}
	for elapsed := controller.ObserveInterval; elapsed <= traffic.EpochDuration; elapsed += controller.ObserveInterval {
		now := f.epoch.Start().Add(elapsed - 100*time.Millisecond)
		seconds := (f.epoch.Start().Sub(firstEpoch.Start()) + elapsed - controller.ObserveInterval/2).Seconds()
		for _, edge := range f.edges {
			packets := f.rate(edge, seconds) * controller.ObserveInterval.Seconds()
			edge.packetCount += packets
			edge.epochPackets += packets
			if rate, shouldHint := edge.controller.Observe(now, uint64(edge.packetCount)); shouldHint && !f.isPartitioned {
				f.hintCount++
				f.findPlanner(edge).ObserveHint(edge.ID, now, rate)
			}
			edge.nextProbability = edge.controller.ChooseProbability(f.epoch + 1)
		}
		f.exchangePlans(now)
	}
	f.sealEpoch()
}

func (f *testFleet) exchangePlans(now time.Time) {
	for shard, planner := range f.planners {
		if shard > 0 && !f.areShardsPartitioned {
			f.check(planner.ImportLimits(now, f.planners[0].ExportLimits(strconv.Itoa(shard))))
			f.check(f.planners[0].ImportStatistics(strconv.Itoa(shard), now, planner.ExportStatistics(now)))
		}
		for _, update := range planner.Plan(now) {
			if !f.isPartitioned && int(update.Edge) <= len(f.edges) {
				f.planCount++
				f.check(f.edges[update.Edge-1].controller.ApplyPlan(update.Plan))
			}
		}
	}
}

func (f *testFleet) sealEpoch() {
	f.observations = f.observations[:0]
	for _, edge := range f.edges {
		rounding := edge.controller.ChooseRounding(f.epoch, uint64(edge.epochPackets), edge.probability, edge.exporterRate)
		edge.packets = edge.epochPackets
		edge.Rates = allocator.Rates{Weight: edge.exporterRate / edge.probability, Quantum: rounding.Quantum}
		observation := allocator.Observation{
			Edge:         edge.ID,
			Epoch:        f.epoch,
			PacketCount:  uint64(edge.packets),
			Probability:  edge.probability,
			Quantum:      edge.Quantum,
			ExporterRate: edge.exporterRate,
			SummaryBytes: int(edge.EstimateBytes(edge.packets)),
			ForcedWeight: edge.forcedWeight,
			ByteCount:    uint64(edge.packets * edge.packetBytes),
		}
		observation.MaxSampledBytes, observation.MaxPacketBytes = traffic.FullFrameBytes, traffic.FullFrameBytes
		if keys := rounding.WatchedKeys[traffic.Customer]; len(keys) > 0 && edge.watchedRate > 0 {
			observation.WatchedPackets = map[allocator.WatchedKey]float64{{Dimension: traffic.Customer, Key: keys[0]}: edge.watchedRate * epochSeconds}
		}
		f.observations = append(f.observations, observation)
	}
	f.epoch++
}

func (f *testFleet) check(err error) {
	if err != nil {
		f.Helper()
		f.Fatal(err)
	}
}

// measureSampleRate returns the fleet's sampled packets per second in the last epoch.
func (f *testFleet) measureSampleRate() float64 {
	samples := 0.0
	for _, edge := range f.edges {
		samples += edge.packets / edge.Weight
	}
	return samples / epochSeconds
}

// measureErrors returns the largest stated error of each kind of scope in the last epoch, as a
// multiple of its target. It uses the rates that the edges applied and the packets that they got.
func (f *testFleet) measureErrors() map[allocator.ScopeKind]float64 {
	errors := map[allocator.ScopeKind]float64{}
	measureScope := func(kind allocator.ScopeKind, target contract.Target, edges []*testEdge) {
		var edgeRates []allocator.Rates
		packets := 0.0
		for _, edge := range edges {
			edgeRates = append(edgeRates, edge.Rates)
			packets += edge.packets
		}
		actual := allocator.ComputeStatedError(kind, target, edgeRates, packets)
		if target.IsSet() {
			errors[kind] = max(errors[kind], actual/target.RelativeError)
		}
	}
	regions := map[string][]*testEdge{}
	for _, edge := range f.edges {
		measureScope(allocator.ScopeEdge, f.fleetContract.Edge, []*testEdge{edge})
		regions[edge.Region] = append(regions[edge.Region], edge)
	}
	for _, edges := range regions {
		measureScope(allocator.ScopeRegion, f.fleetContract.Region, edges)
	}
	measureScope(allocator.ScopeFleet, f.fleetContract.Fleet, f.edges)
	return errors
}

// checkTargets fails unless the last epoch met every target, but for the solver's grouping of edges.
func (f *testFleet) checkTargets() {
	f.Helper()
	for kind, multiple := range f.measureErrors() {
		if multiple > 1.003 {
			f.Errorf("epoch %d: the worst %s error is %.4f times its target", f.epoch-1-firstEpoch, kind, multiple)
		}
	}
}

func (f *testFleet) checkBudget() {
	f.Helper()
	if actual, budget := f.measureSampleRate(), f.budget; actual > budget {
		f.Errorf("epoch %d: %.0f samples/s, expected at most %.0f", f.epoch-1-firstEpoch, actual, budget)
	}
}

// startFlashCrowd moves 60% of the traffic onto region-001, within 3 s from start.
func (f *testFleet) startFlashCrowd(start float64) {
	total := 0.0
	for _, edge := range f.edges {
		total += edge.baseRate
	}
	f.rate = func(edge *testEdge, seconds float64) float64 {
		moved := 0.6 * min(max((seconds-start)/3, 0), 1)
		if edge.Region == "region-001" {
			return (1-moved)*edge.baseRate + moved*total/200
		}
		return (1 - moved) * edge.baseRate
	}
}
