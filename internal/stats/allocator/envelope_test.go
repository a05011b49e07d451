package allocator_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startOutage drops every edge to 3% from 44 s, and returns it at 2.5 times just after the boundary at 80 s.
func (f *testFleet) startOutage() {
	f.rate = func(edge *testEdge, seconds float64) float64 {
		switch {
		case seconds > 80:
			return 2.5 * edge.baseRate
		case seconds > 44:
			return 0.03 * edge.baseRate
		}
		return edge.baseRate
	}
}

// replaceLeaders elects new leaders, which read loads as a coordinator reads them from storage.
func (f *testFleet) replaceLeaders(loads []allocator.StoredLoad) {
	f.electLeaders(2)
	for _, planner := range f.planners {
		planner.RestoreEdgeLoads(f.epoch.Start(), loads)
	}
}

// recordEpochs runs epochs, and returns their loads.
func (f *testFleet) recordEpochs(count int) (loads []allocator.StoredLoad) {
	for range count {
		for _, observation := range f.runEpochs(1).observations {
			loads = append(loads, allocator.StoredLoad{Edge: observation.Edge, Epoch: observation.Epoch, PacketCount: observation.PacketCount})
		}
	}
	return loads
}

func TestReturnFromOutageKeepsToBudget(t *testing.T) {
	for name, fail := range map[string]func(f *testFleet, loads []allocator.StoredLoad){
		"no failure":     func(*testFleet, []allocator.StoredLoad) {},
		"new leaders":    (*testFleet).replaceLeaders,
		"no leader":      func(f *testFleet, _ []allocator.StoredLoad) { f.isPartitioned = true },
		"no first shard": func(f *testFleet, _ []allocator.StoredLoad) { f.areShardsPartitioned = true },
	} {
		for _, shardCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/shards=%d", name, shardCount), func(t *testing.T) {
				t.Parallel()
				f := newSteadyFleet(t, shardCount)
				f.startOutage()
				loads := f.recordEpochs(4)
				hotWeight := f.edges[0].Weight
				fail(f, append(loads, f.recordEpochs(2)...))
				f.runEpochs(2)
				if actual := f.edges[0].Weight; actual > hotWeight {
					t.Errorf("in the outage a hot edge has weight %.1f, expected at most its earlier %.1f", actual, hotWeight)
				}
				for range 3 {
					f.runEpochs(1).checkBudget()
				}
			})
		}
	}
}

func TestRepeatedPulseKeepsToBudgetOnOtherEdges(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		t.Run(fmt.Sprintf("failover=%t", hasFailover), func(t *testing.T) {
			t.Parallel()
			f := newSteadyFleet(t, 2)
			// The pulses add 160 M packets/s to a region of either shard, for all but the ends of an epoch.
			regions := map[int]string{3: "region-001", 6: "region-002", 8: "region-007"}
			f.rate = func(edge *testEdge, seconds float64) float64 {
				if regions[int(seconds/epochSeconds)] == edge.Region && math.Mod(seconds, epochSeconds) < 8 {
					return 800_000
				}
				return edge.baseRate
			}
			if loads := f.recordEpochs(5); hasFailover {
				f.replaceLeaders(loads)
			}
			for range 4 {
				f.runEpochs(1).checkBudget()
			}
			explanation := f.explain()
			if explanation.Accuracy.LimitedBy != "" || len(explanation.Shortfalls) == 0 {
				t.Errorf("shortfalls %+v, expected some, but not the fleet's", explanation.Shortfalls)
			}
		})
	}
}

func TestLongFlashCrowdCostsNoTargetAfterIt(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	f := newSteadyFleet(t, 1)
	steadyRate := f.rate
	f.startFlashCrowd(24)
	// The crowd lasts long enough to become the edges' usual load.
	f.runEpochs(9).rate = steadyRate
	f.runEpochs(3).checkTargets()
	f.checkBudget()
}

func TestEndOfFleetWideFloodMeetsTargets(t *testing.T) {
	t.Parallel()
	fleetContract := newFixedContract()
	fleetContract.Budgets.FleetSampleRatePerEdge *= 2 // A surge during the flood would use up the slack otherwise.
	f := newTestFleet(t, fleetContract, newSteadyEdges(20), 2)
	f.rate = func(edge *testEdge, seconds float64) float64 {
		if seconds > 34 && seconds < 61 {
			return edge.baseRate + 10_000
		}
		return edge.baseRate
	}
	f.runEpochs(7).checkTargets()
	f.checkBudget()
}

func TestRiseIsForgottenAfterTenMinutes(t *testing.T) {
	t.Parallel()
	fleetContract := contract.Default()
	fleetContract.Budgets.MinFleetSampleRate = 100_000
	fleetContract.Budgets.FleetSampleRatePerEdge = 0
	var edges []*testEdge
	for index := range 20 {
		edges = appendEdge(edges, fmt.Sprint(index%2), 3000)
	}
	edges[0].baseRate = 10_000
	f := newTestFleet(t, fleetContract, edges, 1)
	f.rate = func(edge *testEdge, seconds float64) float64 {
		if seconds > 31 && seconds < 36 && edge.ID == 2 {
			return 900_000
		}
		return edge.baseRate
	}
	before := f.runEpochs(3).explain().SurgeSampleRate
	// The hour's peak stays, but it is spread over the usual loads, and the rise comes on top of them.
	during := f.runEpochs(55).explain().SurgeSampleRate
	after := f.runEpochs(10).explain().SurgeSampleRate
	if during < 2*before || after > during || f.runEpochs(310).explain().SurgeSampleRate > 1.02*before {
		t.Errorf("the envelope took %.0f, %.0f, %.0f and %.0f samples/s", before, during, after, f.explain().SurgeSampleRate)
	}
}

func TestDailyCurveMeetsTargetsUnderDefaultBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	const daySeconds = 24 * 3600
	f := newTestFleet(t, contract.Default(), newEvenEdges(10, 28e6), 1)
	// The load varies by a factor of 10, and falls by at most 18% in 30 minutes.
	f.rate = func(edge *testEdge, seconds float64) float64 {
		return edge.baseRate * (0.55 + 0.45*math.Cos(2*math.Pi*(seconds/daySeconds+0.25)))
	}
	for f.runEpochs(2); f.epoch < firstEpoch+daySeconds/2/epochSeconds && !t.Failed(); {
		f.runEpochs(1).checkBudget()
		f.checkTargets()
	}
}

func TestLastingFallGivesUpTargetsOnlyForTheEnvelope(t *testing.T) {
	for share, expectsShortfall := range map[float64]bool{0.5: false, 0.33: true} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			f := newTestFleet(t, contract.Default(), newEvenEdges(20, 50e6), 1).runEpochs(360)
			f.rate = func(edge *testEdge, _ float64) float64 { return share * edge.baseRate }
			e := f.runEpochs(20).explain()
			if hasShortfall := len(e.Shortfalls) > 0; hasShortfall != expectsShortfall || hasShortfall && e.SurgeSampleRate < 0.99*e.SampleRateBudget {
				t.Errorf("shortfalls %+v, and the envelope takes %.0f of %.0f samples/s", e.Shortfalls, e.SurgeSampleRate, e.SampleRateBudget)
			}
			// After 30 minutes the new load is the hour's median.
			f.runEpochs(165).checkTargets()
		})
	}
}

// newEvenEdges returns edgeCount edges in regions of at most 200, which share fleetRate packets per second.
func newEvenEdges(edgeCount int, fleetRate float64) (edges []*testEdge) {
	for index := range edgeCount {
		edges = appendEdge(edges, fmt.Sprint(index%(2+edgeCount/200)), fleetRate/float64(edgeCount))
	}
	return edges
}

func TestDefaultBudgetMeetsTargetsAtConstantRates(t *testing.T) {
	for name, edges := range map[string][]*testEdge{
		"one hot edge": newEvenEdges(1, 3e6), "50 hot edges": newEvenEdges(50, 150e6), "300 busy edges": newEvenEdges(300, 10e6),
		"quiet edges": newEvenEdges(4000, 12e6), "steady": newSteadyEdges(20), "100,000 edges": newSteadyEdges(500),
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && len(edges) > 4000 {
				t.Skip("takes several seconds")
			}
			t.Parallel()
			f := newTestFleet(t, contract.Default(), edges, 1).runEpochs(1)
			first := f.runEpochs(1).measureSampleRate()
			f.runEpochs(2).checkTargets()
			f.checkBudget()
			actual := f.measureSampleRate()
			budget := f.explain().SampleRateBudget
			if math.Abs(actual/first-1) > 0.005 || budget > max(10*actual, contract.DefaultMinFleetSampleRate) {
				t.Errorf("%.0f and then %.0f samples/s, of a budget of %.0f", first, actual, budget)
			}
		})
	}
}

func TestColdStartKeepsToBudget(t *testing.T) {
	for name, fleetContract := range map[string]contract.Contract{"default": contract.Default(), "fixed": newFixedContract()} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, fleetContract, newEvenEdges(50, 150e6), 1)
			f.rate = func(edge *testEdge, seconds float64) float64 { return edge.baseRate * min(math.Floor(seconds/20), 1) }
			shortfalls := f.runEpochs(2).explain().Shortfalls
			isLimited := slices.ContainsFunc(shortfalls, func(s allocator.Shortfall) bool { return s.LimitedBy == allocator.ConstraintUnknownLoad })
			if isLimited == fleetContract.Budgets.FollowsLoad() {
				t.Errorf("shortfalls of the idle fleet are %+v, expected one for the unknown load under a fixed budget, and only then", shortfalls)
			}
			f.runEpochs(1).checkBudget()
			// A budget that follows the load is the plan's own figure, so it needs a limit too. See journal/allocation-reserve.md.
			if maxBudget := 23e6; fleetContract.Budgets.FollowsLoad() && f.budget > maxBudget {
				t.Errorf("the budget is %.0f samples/s, expected at most %.0f", f.budget, maxBudget)
			}
		})
	}
}

func TestSmallIdleFleetMeetsTargetsInItsFirstEpoch(t *testing.T) {
	for edgeCount, packetRate := range map[int]float64{180: 5e6, 500: 10e6} {
		f := newTestFleet(t, contract.Default(), newEvenEdges(edgeCount, packetRate), 1)
		f.rate = func(edge *testEdge, seconds float64) float64 { return edge.baseRate * min(math.Floor(seconds/20), 1) }
		f.runEpochs(3).checkTargets()
		f.checkBudget()
	}
}

func TestObservedPeakOutranksStatedOne(t *testing.T) {
	edges := appendEdge(nil, "lab", 10)
	edges[0].PeakPacketRate = 1e6
	f := newTestFleet(t, contract.Default(), edges, 1)
	f.rate = func(edge *testEdge, seconds float64) float64 {
		if seconds > 21 && seconds < 24 {
			return 5e6
		}
		return edge.baseRate
	}
	if f.runEpochs(6); edges[0].Weight < 5 {
		t.Errorf("weight %g after a peak of 5 M packets/s, expected at least 5", edges[0].Weight)
	}
}

func TestCoarseExporterLeavesWatchedEdgeExact(t *testing.T) {
	fleetContract := contract.Default()
	fleetContract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: 0.02}}
	edges := appendEdge(appendEdge(appendEdge(nil, "east", 3000), "east", 3000), "west", 3000)
	for _, edge := range edges {
		edge.PeakPacketRate = 1e6
	}
	edges[0].watchedRate = 100
	edges[2].exporterRate = 1000
	explanation := newTestFleet(t, fleetContract, edges, 1).runEpochs(5).explain()
	if edges[0].Weight > 1.2 || explanation.Watches[0].Accuracy.LimitedBy != allocator.ConstraintExporterRate {
		t.Errorf("the key's edge has weight %g, and the watch is %+v", edges[0].Weight, explanation.Watches[0])
	}
	if explanation.Regions[0].Accuracy.LimitedBy != "" {
		t.Errorf("the region without the exporter has accuracy %+v", explanation.Regions[0].Accuracy)
	}
}

func TestTargetsHoldWhenASurgeWithAScaleOutEnds(t *testing.T) {
	fleetOnly := contract.Contract{Fleet: contract.Target{RelativeError: 0.05, MinShare: 0.01, MinPackets: 100}, Budgets: contract.Default().Budgets}
	var edges []*testEdge
	for range 8 {
		edges = appendEdge(edges, "fra", 100_000)
	}
	f := newTestFleet(t, fleetOnly, edges, 1)
	f.edges = edges[:4]
	f.electLeaders(1)
	f.runEpochs(7).edges = edges
	f.planners[0].Configure(f.buildConfig(0))
	f.runEpochs(10).rate = func(edge *testEdge, _ float64) float64 { return edge.baseRate / 2 }
	f.runEpochs(1).checkTargets()
}

// The host's traffic is likely to be larger than that of an idle edge.
func TestStartingEdgeGetsTheLargestWeightThatMeetsTheTargets(t *testing.T) {
	f := newTestFleet(t, contract.Default(), newSteadyEdges(2), 1).runEpochs(3)
	f.edges = appendEdge(f.edges, "region-000", 0)
	host, planner, now := f.edges[len(f.edges)-1], f.planners[0], f.epoch.Start()
	planner.Configure(f.buildConfig(0))
	planner.Plan(now)
	planner.ObserveHint(host.ID, now, 0)
	planner.Plan(now.Add(allocator.PlanInterval))
	plan, _, err := allocator.DecodePlan(planner.CurrentPlan(host.ID))
	if f.check(err); plan.IsProvisional || plan.Weight < 8 || len(f.explain().Shortfalls) > 0 {
		t.Errorf("the plan is %+v, with the unmet targets %+v; expected a final one with a weight above 8, and none", plan, f.explain().Shortfalls)
	}
}

func TestColdStartByJoinsKeepsTheBudget(t *testing.T) {
	const budget, packetRate = 50_000, 500_000
	for shardCount := 1; shardCount <= 2; shardCount++ {
		edges := appendEdge(appendEdge(nil, "ams", 0), "fra", 0)
		f := newTestFleet(t, newBudgetContract(budget, 3), edges, shardCount)
		now := f.epoch.Start()
		advanceTime := func(stepCount int) {
			for range stepCount {
				now = now.Add(allocator.PlanInterval)
				f.exchangePlans(now)
			}
		}
		for _, edge := range edges {
			f.findPlanner(edge).ObserveHint(edge.ID, now, packetRate)
		}
		advanceTime(6)
		for range 9 {
			f.edges = appendEdge(f.edges, "fra", 0)
			f.edges[len(f.edges)-1].controller = controller.New()
		}
		for shard, planner := range f.planners {
			planner.Configure(f.buildConfig(shard))
		}
		hosts := f.edges[len(edges):]
		computeSampleRate := func() (sampleRate float64) {
			for _, host := range hosts {
				plan, _, err := allocator.DecodePlan(f.findPlanner(host).CurrentPlan(host.ID))
				f.check(err)
				sampleRate += packetRate / plan.Weight
			}
			return sampleRate
		}
		for _, host := range hosts {
			f.findPlanner(host).ObserveStart(host.ID, now)
		}
		advanceTime(1)
		if actual := computeSampleRate(); actual > budget {
			t.Errorf("%d shards: the first plans of the hosts take %.0f samples/s, expected at most %d", shardCount, actual, budget)
		}
		// Hosts that stay idle reserve nothing of the next epoch's budget.
		advanceTime(20)
		if first, _ := f.planners[0].ExplainEdge(edges[0].ID, now); first.Probability*packetRate < budget/8 {
			t.Errorf("%d shards: a busy edge takes %.0f samples/s, expected at least %d", shardCount, first.Probability*packetRate, budget/8)
		}
	}
}
