package allocator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startHosts gives the planners the last epoch's summaries, and declares the starts of batchCount batches of batchSize
// hosts, one batch in each step of the planners. They state the first edge's peak. It returns the weights of the hosts' first plans.
func (f *testFleet) startHosts(regions []string, batchCount, batchSize int) (weights []float64) {
	for _, observation := range f.observations {
		f.findPlanner(f.edges[observation.Edge-1]).ObserveSummary(observation)
	}
	now := f.epoch.Start()
	for range 8 {
		now = now.Add(allocator.PlanInterval)
		f.exchangePlans(now)
	}
	for range batchCount {
		for index := range batchSize {
			f.edges = appendEdge(f.edges, regions[index%len(regions)], 0)
			host := f.edges[len(f.edges)-1]
			host.controller, host.PeakPacketRate = controller.New(), f.edges[0].PeakPacketRate
		}
		for shard, planner := range f.planners {
			planner.Configure(f.buildConfig(shard))
		}
		hosts := f.edges[len(f.edges)-batchSize:]
		for _, host := range hosts {
			f.findPlanner(host).ObserveStart(host.ID, now)
		}
		now = now.Add(allocator.PlanInterval)
		f.exchangePlans(now)
		for _, host := range hosts {
			plan, _, err := allocator.DecodePlan(f.findPlanner(host).CurrentPlan(host.ID))
			if f.check(err); plan.IsProvisional {
				f.Fatalf("host %s has a provisional plan", host.Name)
			}
			weights = append(weights, plan.Weight)
		}
	}
	return weights
}

// The first plans of joining hosts apply beside rates that are fixed already.
func TestJoinsKeepTheBudget(t *testing.T) {
	const budget, packetRate = 50_000, 500_000
	for _, test := range []struct {
		name       string
		epochCount int
		// firstRate is the packets per second of the only edge with traffic.
		firstRate float64
		regions   []string
	}{
		{"after a partial first epoch", 1, 1000, []string{"ams"}},
		{"in a warm fleet", 6, packetRate, []string{"ams"}},
		{"in an idle region", 6, packetRate, []string{"fra"}},
		{"in three regions", 6, packetRate, []string{"ams", "fra", "lhr"}},
	} {
		for _, shardCount := range []int{1, 3} {
			for _, batchCount := range []int{1, 4} {
				t.Run(fmt.Sprintf("%s/%d shards/%d batches", test.name, shardCount, batchCount), func(t *testing.T) {
					edges := appendEdge(appendEdge(appendEdge(nil, "ams", test.firstRate), "fra", 0), "lhr", 0)
					f := newTestFleet(t, newBudgetContract(budget, 3), edges, shardCount).runEpochs(test.epochCount)
					weights := f.startHosts(test.regions, batchCount, 12/batchCount)
					sampleRate := test.firstRate * edges[0].nextProbability
					for _, weight := range weights {
						sampleRate += packetRate / weight
					}
					if sampleRate > budget {
						t.Errorf("%.0f samples/s at the weights %.0f, expected at most %d", sampleRate, weights, budget)
					}
				})
			}
		}
	}
}

func TestJoinsWithinTheBudgetKeepTheTargets(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		f := newTestFleet(t, contract.Default(), newSteadyEdges(2), shardCount).runEpochs(4)
		weights := f.startHosts([]string{"region-000", "region-001"}, 5, 4)
		f.exchangePlans(f.epoch.End().Add(-2 * time.Second))
		if shortfalls := f.explain().Shortfalls; len(shortfalls) > 0 {
			t.Errorf("%d shards: the weights %.0f leave the targets %+v unmet", shardCount, weights, shortfalls)
		}
	}
}

func TestTargetThatAJoinMissesIsNamed(t *testing.T) {
	fleetContract := newBudgetContract(1e6, 3)
	fleetContract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: 0.1, MinPackets: 10_000}}
	f := newTestFleet(t, fleetContract, appendEdge(nil, "ams", 500_000), 1).runEpochs(6)
	if shortfalls := f.explain().Shortfalls; len(shortfalls) > 0 {
		t.Fatalf("before the joins, the targets %+v are unmet", shortfalls)
	}
	if weights := f.startHosts([]string{"ams"}, 1, 100); slices.Min(weights) < 50 {
		t.Errorf("the hosts have the weights %.0f, expected at least 50", weights)
	}
	if cause := f.explain().Accuracy.LimitedBy; cause != allocator.ConstraintUnknownLoad {
		t.Errorf("the fleet's target is limited by %q, expected %s", cause, allocator.ConstraintUnknownLoad)
	}
}

// Each direction has only its share of a fixed budget.
func TestJoinsKeepTheBudgetInBothDirections(t *testing.T) {
	const budget, packetRate = 50_000, 1_000_000
	var edges []*testEdge
	for range 10 {
		edges = appendEdge(edges, "fra", 0)
	}
	f := newTestFleet(t, newBudgetContract(budget, 3), edges, 1)
	config := f.buildConfig(0)
	planner := allocator.NewDuplex(1, config)
	now := firstEpoch.Start()
	var sampleRate float64
	for count := 1; count <= len(edges); count++ {
		host, current := edges[count-1], config
		current.Edges = slices.Clone(config.Edges[:count])
		planner.Configure(current)
		for _, direction := range traffic.BothDirections.List() {
			planner.ObserveStart(host.ID, direction, now)
		}
		now = now.Add(allocator.PlanInterval)
		planner.Plan(now)
		for _, direction := range traffic.BothDirections.List() {
			plan, _, err := allocator.DecodePlan(planner.Select(direction).CurrentPlan(host.ID))
			f.check(err)
			sampleRate += packetRate / plan.Weight
			planner.ObserveHint(host.ID, direction, now, packetRate)
		}
	}
	if sampleRate > budget {
		t.Errorf("%.0f samples/s, expected at most %d", sampleRate, budget)
	}
}

// runSmallJoins lets hostCount hosts with 20,000 packets/s join two edges with 1 M each, and seals that epoch.
// Each other shard has one quiet edge. It returns the fleet's error as a multiple of its target.
func runSmallJoins(t *testing.T, fleetContract contract.Contract, shardCount, hostCount int) (f *testFleet, errorMultiple float64) {
	edges := appendEdge(appendEdge(nil, "ams", 1e6), "ams", 1e6)
	for shard := 1; shard < shardCount; shard++ {
		edges = appendEdge(edges, fmt.Sprintf("quiet-%d", shard), 100)
	}
	f = newTestFleet(t, fleetContract, edges, shardCount).runEpochs(6)
	for index, weight := range f.startHosts([]string{"ams"}, 1, hostCount) {
		host := f.edges[len(edges)+index]
		host.probability, host.epochPackets = 1/weight, 20_000*epochSeconds
	}
	f.sealEpoch()
	f.checkBudget()
	return f, f.measureErrors()[allocator.ScopeFleet]
}

func TestSmallJoinsKeepTheTargetsUnderTheDefaultBudget(t *testing.T) {
	for _, test := range []struct{ shardCount, hostCount int }{{6, 3}, {1, 12}, {6, 40}} {
		if _, multiple := runSmallJoins(t, contract.Default(), test.shardCount, test.hostCount); multiple > 1.003 {
			t.Errorf("%+v: the fleet's error is %.2f times its target", test, multiple)
		}
	}
}

// A fixed budget must hold if each host gets the load of the busiest edge.
func TestLimitSmallJoinsMissTheTargetsUnderAFixedBudget(t *testing.T) {
	if _, multiple := runSmallJoins(t, newBudgetContract(2e6, 3), 6, 3); multiple > 1.003 {
		t.Logf("expected failure: the fleet's error is %.2f times its target", multiple)
	} else {
		t.Error("the epoch of the joins meets the fleet's target; make this a regular test, and remove the limit from the docs")
	}
}

// The hosts' next plans meet the targets, so only the summaries show the miss.
func TestMissNamesJoiningHostsOnlyIfTheyCausedIt(t *testing.T) {
	for _, hasOtherCause := range []bool{false, true} {
		f, _ := runSmallJoins(t, newBudgetContract(2e6, 3), 1, 40)
		if hasOtherCause {
			f.observations[0].Probability /= 100
		}
		for _, observation := range f.observations {
			f.planners[0].ObserveSummary(observation)
		}
		f.exchangePlans(f.epoch.Start())
		misses, _ := f.planners[0].ListMisses(f.epoch-1, f.fleetContract, nil)
		index := slices.IndexFunc(misses, func(miss allocator.Shortfall) bool { return miss.Scope == allocator.ScopeFleet })
		if index < 0 || strings.Contains(misses[index].Reason, "joining hosts") == hasOtherCause {
			t.Errorf("with hasOtherCause = %t, the misses are %+v", hasOtherCause, misses)
		}
	}
}

// The hosts bring as much load as surge_growth allows, all in one region.
func TestJoinsWithinTheGrowthKeepTheDefaultBudget(t *testing.T) {
	for _, region := range []string{"region-000", "region-001"} {
		f := newTestFleet(t, contract.Default(), newSteadyEdges(4), 2).runEpochs(6)
		addedRate := (f.fleetContract.Budgets.SurgeGrowth - 1) * f.explain().Load.Expected
		sampleRate := f.measureSampleRate()
		weights := f.startHosts([]string{region}, 1, 20)
		for _, weight := range weights {
			sampleRate += addedRate / float64(len(weights)) / weight
		}
		if sampleRate > f.budget {
			t.Errorf("%s: %.0f samples/s at the weights %.0f, expected at most %.0f", region, sampleRate, weights, f.budget)
		}
	}
}

// A host whose first hint gets no answer before the boundary keeps to its first plan's allowance.
func TestJoinsIntoASpentBudgetGetAnAllowance(t *testing.T) {
	const budget, packetRate, hostCount = 50_000, 500_000, 9
	for _, shardCount := range []int{1, 2} {
		for _, region := range []string{"ams", "fra"} {
			edges := appendEdge(appendEdge(nil, "ams", packetRate), "fra", 0)
			f := newTestFleet(t, newBudgetContract(budget, 1), edges, shardCount).runEpochs(6)
			f.startHosts([]string{region}, 1, hostCount)
			for _, lead := range []time.Duration{900, 650, 400, 150} {
				f.exchangePlans(f.epoch.End().Add(-lead * time.Millisecond))
			}
			var sampleRate, allowedRate float64
			for index, edge := range f.edges {
				plan, _, err := allocator.DecodePlan(f.findPlanner(edge).CurrentPlan(edge.ID))
				f.check(err)
				allowedRate += plan.Allowance / epochSeconds
				if index < len(edges) {
					sampleRate += edge.baseRate / plan.Weight
					continue
				}
				if plan.ExceedsAllowance(packetRate * epochSeconds) {
					t.Errorf("%d shards, %s: host %s has an allowance of %.0f samples at weight %.0f", shardCount, region, edge.Name, plan.Allowance, plan.Weight)
				}
				sampleRate += packetRate / plan.Weight
			}
			if max(sampleRate, allowedRate) > 1.001*budget {
				t.Errorf("%d shards, %s: %.0f samples/s and allowances of %.0f, expected at most %d", shardCount, region, sampleRate, allowedRate, budget)
			}
		}
	}
}

func TestHostsThatStopBeforeTheirFirstSummaryReleaseTheBudget(t *testing.T) {
	f := newTestFleet(t, newBudgetContract(50_000, 1), appendEdge(appendEdge(nil, "ams", 1e6), "ams", 1e6), 1).runEpochs(6)
	expected := f.edges[0].Weight
	f.startHosts([]string{"ams"}, 1, 16)
	f.edges = f.edges[:2] // The hosts stay in the planner's roster.
	if actual := f.runEpochs(6).edges[0].Weight; actual > 1.1*expected {
		t.Errorf("the weight of a running edge is %.1f, expected %.1f as before the joins", actual, expected)
	}
}

// computeLargeJoinShare returns the share of a fixed budget that eight hosts with 500,000 packets/s take beside a quiet edge.
// Another region has an edge with otherRate.
func computeLargeJoinShare(t *testing.T, statedPeak, otherRate float64) (share float64) {
	const budget, packetRate = 50_000, 500_000
	edges := appendEdge(appendEdge(nil, "ams", 100), "fra", otherRate)
	edges[0].PeakPacketRate = statedPeak
	for _, weight := range newTestFleet(t, newBudgetContract(budget, 3), edges, 1).runEpochs(6).startHosts([]string{"ams"}, 1, 8) {
		share += packetRate / weight / budget
	}
	return share
}

// The region's busiest edge does not show the hosts' load.
func TestLargeJoinsInAQuietRegionKeepAFixedBudget(t *testing.T) {
	for _, test := range []struct{ statedPeak, otherRate float64 }{{1e6, 100}, {0, 500_000}} {
		if share := computeLargeJoinShare(t, test.statedPeak, test.otherRate); share > 1 {
			t.Errorf("%+v: the hosts take %.1f times the budget", test, share)
		}
	}
}

func TestKnownBugJoinsAboveEveryEdgeWithoutAStatedPeakPassAFixedBudget(t *testing.T) {
	if computeLargeJoinShare(t, 0, 100) <= 1 {
		t.Error("the hosts keep the budget, so the bug is gone: make this a regular test, and remove its known issue")
	}
}

// Each host gets half of what the earlier ones have left, so the default peak would exhaust even an ample budget.
func TestJoinsBesideSimilarEdgesKeepTheirRatesUnderAnAmpleFixedBudget(t *testing.T) {
	f := newTestFleet(t, newBudgetContract(1e6, 3), appendEdge(appendEdge(nil, "ams", 2000), "ams", 2000), 1).runEpochs(6)
	if weights := f.startHosts([]string{"ams"}, 10, 1); slices.Max(weights) > 4*f.edges[0].Weight {
		t.Errorf("the hosts have the weights %.0f, expected at most 4 times %.1f", weights, f.edges[0].Weight)
	}
}

// An edge that starts just before a boundary follows the provisional plan, and assumes its peak.
func TestSpentBudgetLeavesEveryEdgeAUsefulAllowance(t *testing.T) {
	const budget, startingLoad = 5000, 300_000
	edges := appendEdge(appendEdge(appendEdge(nil, "fra", 30_000), "fra", 30_000), "ams", 0)
	fixed := newBudgetContract(budget, 1)
	fixed.Budgets.SurgeShare = 0
	f := newTestFleet(t, fixed, edges, 2).runEpochs(6)
	f.checkBudget()
	allowanceSum := 0.0
	for _, edge := range edges {
		allowance := f.explainEdge(edge).SampleAllowance
		if allowanceSum += allowance; allowance*epochSeconds < 256 {
			t.Errorf("edge %s has an allowance of %.1f samples/s, expected at least 256 an epoch", edge.Name, allowance)
		}
	}
	if allowanceSum > budget {
		t.Errorf("the allowances sum to %.0f samples/s, expected at most %d", allowanceSum, budget)
	}
	f.edges = appendEdge(f.edges, "fra", 0)
	host := f.edges[len(edges)]
	host.controller = controller.New()
	f.planners[0].Configure(f.buildConfig(0))
	f.exchangePlans(f.epoch.End().Add(-time.Second))
	if sampleCount := startingLoad * host.controller.ChooseProbability(f.epoch+1); sampleCount < 100 {
		t.Errorf("the starting edge takes %.2f samples of %d packets, expected at least 100", sampleCount, startingLoad)
	}
}

// A stored contract can predate the check of min_packets in a target that is not set.
func TestPlanDecodesWithAnUnsetTargetOutOfRange(t *testing.T) {
	stored := contract.Default()
	stored.Edge = contract.Target{MinPackets: -1}
	if stored.Validate() == nil {
		t.Error("Validate() = nil for edge.min_packets -1, expected an error")
	}
	newTestFleet(t, stored, appendEdge(nil, "fra", 30_000), 1).runEpochs(2).checkTargets()
}

// Each leader knows the other edges' loads, and takes one host before the next is elected.
func TestJoinsUnderSuccessiveLeadersKeepTheBudget(t *testing.T) {
	const budget, packetRate, hostCount = 50_000, 500_000, 6
	f := newTestFleet(t, newBudgetContract(budget, 3), appendEdge(nil, "ams", packetRate), 1).runEpochs(6)
	sampleRate := packetRate * f.edges[0].nextProbability
	for index := range hostCount {
		f.electLeaders(uint64(2 + index))
		for epoch := firstEpoch; epoch < f.epoch-1; epoch++ {
			f.planners[0].RestoreShardLoad(epoch, packetRate*epochSeconds, 1)
		}
		f.planners[0].RestoreJoins(f.epoch, 0, index)
		for _, host := range f.edges[1:] {
			f.planners[0].ObserveHint(host.ID, f.epoch.Start(), 0)
		}
		sampleRate += packetRate / f.startHosts([]string{"ams"}, 1, 1)[0]
	}
	if sampleRate > budget {
		t.Errorf("%.0f samples/s, expected at most %d", sampleRate, budget)
	}
}
