package allocator_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newTwoShardFleet returns three busy edges in each of two shards.
func newTwoShardFleet(t *testing.T) *testFleet {
	var edges []*testEdge
	for index := range 6 {
		edges = appendEdge(edges, []string{"ams", "fra"}[index/3], 300_000)
	}
	return newTestFleet(t, contract.Default(), edges, 2)
}

func (f *testFleet) planFromHints(now time.Time) {
	for _, edge := range f.edges {
		f.findPlanner(edge).ObserveHint(edge.ID, now, edge.baseRate)
	}
	for _, planner := range f.planners {
		planner.Plan(now)
	}
}

func TestLimitsIncludeTheShardThatGetsThem(t *testing.T) {
	f, now := newTwoShardFleet(t), firstEpoch.Start()
	f.planFromHints(now)
	f.check(f.planners[0].ImportStatistics("1", now, f.planners[1].ExportStatistics(now)))
	if limits := f.planners[0].ExportLimits("1"); limits != nil {
		t.Errorf("before a plan for the second shard, the limits are %s, expected none", limits)
	}
	if f.planners[0].Plan(now.Add(allocator.PlanInterval)); f.planners[0].ExportLimits("1") == nil {
		t.Error("after a plan for the second shard, there are no limits")
	}
}

// The second shard's last limits are those of an empty fleet, which give each edge the whole budget.
func TestSilentShardDoesNotTakeTheWholeBudget(t *testing.T) {
	f, now := newTwoShardFleet(t), firstEpoch.Start()
	f.planners[0].Configure(allocator.Config{Contract: f.fleetContract, Sketch: traffic.SketchKeyed})
	f.planners[0].Plan(now)
	f.check(f.planners[1].ImportLimits(now, f.planners[0].ExportLimits("1")))
	f.planners[0].Configure(f.buildConfig(0))
	f.planFromHints(now)
	f.check(f.planners[0].ImportStatistics("1", now, f.planners[1].ExportStatistics(now)))
	readWeight := func() float64 {
		plan, _, err := allocator.DecodePlan(f.planners[0].CurrentPlan(f.edges[0].ID))
		f.check(err)
		return plan.Weight
	}
	f.planFromHints(now.Add(time.Second))
	before := readWeight()
	f.planFromHints(now.Add(traffic.EpochDuration))
	if after := readWeight(); after > 1.05*before {
		t.Errorf("the weight went from %g to %g when the second shard became silent", before, after)
	}
}

// The second shard plans for the surge under its last limits, before it notices the partition.
func TestSurgeAtTheStartOfAPartitionReturnsToBudget(t *testing.T) {
	fixed := contract.Default()
	fixed.Budgets.MinFleetSampleRate = 4e6
	var edges []*testEdge
	for index := range 40 {
		edges = appendEdge(edges, []string{"ams", "fra"}[index%2], 300_000)
	}
	for _, start := range []float64{40, 42, 44} {
		f := newTestFleet(t, fixed, edges, 2)
		f.rate = func(edge *testEdge, seconds float64) float64 {
			if seconds > start {
				return 100 * edge.baseRate
			}
			return edge.baseRate
		}
		f.runEpochs(4).areShardsPartitioned = true
		// The plans take up to three epochs to follow such a surge.
		f.runEpochs(4).checkBudget()
		f.runEpochs(4).checkBudget()
	}
}

// The second shard's last exchange can follow its plan for the surge, and still return the limits from before it.
func TestSurgeJustBeforeAPartitionReturnsToBudget(t *testing.T) {
	const surgeStart = 62
	fixed := contract.Default()
	fixed.Budgets.MinFleetSampleRate = 1e6
	for _, factor := range []float64{5, 100} {
		for _, delay := range []float64{0.5, 1, 1.5, 2} {
			var edges []*testEdge
			for index := range 40 {
				edges = appendEdge(edges, []string{"ams", "fra"}[index%2], 300_000)
			}
			f := newTestFleet(t, fixed, edges, 2)
			f.rate = func(edge *testEdge, seconds float64) float64 {
				if f.areShardsPartitioned = seconds > surgeStart+delay; seconds > surgeStart {
					return factor * edge.baseRate
				}
				return edge.baseRate
			}
			f.runEpochs(10).checkBudget()
			f.runEpochs(3).checkBudget()
		}
	}
}

func newBudgetContract(sampleRate, surgeGrowth float64) contract.Contract {
	fixed := contract.Default()
	fixed.Budgets.MinFleetSampleRate, fixed.Budgets.FleetSampleRatePerEdge, fixed.Budgets.SurgeGrowth = sampleRate, 0, surgeGrowth
	return fixed
}

func TestShardWithoutReportsDoesNotBlockTheOthers(t *testing.T) {
	for silentShard := range 2 {
		f := newTwoShardFleet(t)
		f.edges = slices.Concat(f.edges[3*(1-silentShard):][:3], f.edges[3*silentShard:][:3])
		now := firstEpoch.Start()
		for ; now.Before(firstEpoch.End()); now = now.Add(allocator.PlanInterval) {
			for _, edge := range f.edges[:3] {
				f.findPlanner(edge).ObserveHint(edge.ID, now, edge.baseRate)
			}
			f.check(f.planners[0].ImportStatistics("1", now, f.planners[1].ExportStatistics(now)))
			f.check(f.planners[1].ImportLimits(now, f.planners[0].ExportLimits("1")))
			f.planners[0].Plan(now)
			f.planners[1].Plan(now)
		}
		if fleet := f.planners[0].Explain(now); fleet.EdgeCount != 6 || fleet.Accuracy.TargetError == 0 || f.planners[0].ExportLimits("1") == nil {
			t.Errorf("silent shard %d: the plan has %d edges and accuracy %+v, expected 6, a target and limits", silentShard, fleet.EdgeCount, fleet.Accuracy)
		}
		// The first report begins the wait for the other edges' loads.
		late := f.edges[3]
		f.findPlanner(late).ObserveHint(late.ID, now, late.baseRate)
		f.findPlanner(late).Plan(now.Add(time.Second))
		for edge, expected := range map[*testEdge]bool{f.edges[0]: false, late: true} {
			plan, _, err := allocator.DecodePlan(f.findPlanner(edge).CurrentPlan(edge.ID))
			if f.check(err); plan.IsProvisional != expected {
				t.Errorf("silent shard %d: IsProvisional of edge %d is %t", silentShard, edge.ID, plan.IsProvisional)
			}
		}
	}
}

func TestGrowthKeepsTheBudgetIfTheFirstShardIsIdle(t *testing.T) {
	edges := appendEdge(appendEdge(appendEdge(nil, "ams", 0), "fra", 100_000), "fra", 100_000)
	f := newTestFleet(t, newBudgetContract(60_000, 3), edges, 2).runEpochs(6)
	if plan := f.explain(); plan.Accuracy.LimitedBy == allocator.ConstraintUnknownLoad {
		t.Errorf("the fleet's target is limited by %s in a fleet with traffic", plan.Accuracy.LimitedBy)
	}
	f.rate = func(edge *testEdge, _ float64) float64 { return 2.8 * edge.baseRate }
	f.runEpochs(1).checkBudget()
}

func TestIdleShardTakesNoBudget(t *testing.T) {
	edges := appendEdge(appendEdge(nil, "ams", 100_000), "ams", 100_000)
	for range 12 {
		edges = appendEdge(edges, "standby", 0)
	}
	f := newTestFleet(t, contract.Default(), edges, 2).runEpochs(4)
	if f.checkTargets(); len(f.explain().Shortfalls) > 0 {
		t.Errorf("unmet targets: %+v", f.explain().Shortfalls)
	}
}

func TestIdleDirectionIsNotAssumedToHaveLoad(t *testing.T) {
	var edges []*testEdge
	for range 4 {
		edges = appendEdge(edges, "fra", 50_000)
	}
	planner := allocator.NewDuplex(1, newTestFleet(t, newBudgetContract(200_000, 3), edges, 1).buildConfig(0))
	now := firstEpoch.Start()
	for ; now.Before(firstEpoch.End()); now = now.Add(time.Second) {
		for _, edge := range edges {
			planner.ObserveHint(edge.ID, traffic.Ingress, now, edge.baseRate)
			planner.ObserveHint(edge.ID, traffic.Egress, now, 0)
		}
		planner.Plan(now)
	}
	if shortfalls := planner.Explain(now).SumDirections().Shortfalls; len(shortfalls) > 0 {
		t.Errorf("unmet targets: %+v", shortfalls)
	}
}

// Only the surge's own epoch is outside the envelope.
func TestEpochAfterASurgeInAPartitionKeepsTheBudget(t *testing.T) {
	for _, surgeStart := range []float64{61, 65, 67} {
		for _, delay := range []float64{-6, -3, -1, 0, 0.5, 1, 1.5} {
			var edges []*testEdge
			for index := range 40 {
				edges = appendEdge(edges, []string{"ams", "fra"}[index%2], 300_000)
			}
			f := newTestFleet(t, newBudgetContract(4e6, 3), edges, 2)
			f.rate = func(edge *testEdge, seconds float64) float64 {
				if f.areShardsPartitioned = seconds > surgeStart+delay; seconds > surgeStart {
					return 100 * edge.baseRate
				}
				return edge.baseRate
			}
			f.runEpochs(7)
			for epoch := range 3 {
				if ratio := f.runEpochs(1).measureSampleRate() / f.budget; ratio > 1 {
					t.Errorf("surge at %g s, partition %g s later: epoch %d after it takes %.2f times the budget", surgeStart, delay, epoch+1, ratio)
				}
			}
		}
	}
}

// measureSurge returns the work, as a multiple of a fixed budget, of the epoch that begins at 70 s. The load of
// region, or of both shards if that is empty, rises by factor at surgeStart.
func measureSurge(t *testing.T, region string, factor, surgeStart, partitionStart float64) float64 {
	var edges []*testEdge
	for index := range 40 {
		edges = appendEdge(edges, []string{"ams", "fra"}[index%2], 300_000)
	}
	f := newTestFleet(t, newBudgetContract(4e6, 3), edges, 2)
	f.rate = func(edge *testEdge, seconds float64) float64 {
		if f.areShardsPartitioned = seconds > partitionStart; seconds > surgeStart && (region == "" || region == edge.Region) {
			return factor * edge.baseRate
		}
		return edge.baseRate
	}
	ratio := f.runEpochs(8).measureSampleRate() / f.budget
	f.runEpochs(1).checkBudget()
	return ratio
}

// The shards cannot yet tell a partition from a reply that is on its way.
func TestSurgeJustBeforeABoundaryKeepsTheBudget(t *testing.T) {
	for _, region := range []string{"", "ams", "fra"} {
		for _, factor := range []float64{10, 100} {
			for _, starts := range [][2]float64{{68.5, 68.5}, {68.5, 69}, {69, 69}, {69, math.Inf(1)}} {
				if ratio := measureSurge(t, region, factor, starts[0], starts[1]); ratio > 1 {
					t.Errorf("%g times the load in region %q at %g s, partition at %g s: %.2f times the budget", factor, region, starts[0], starts[1], ratio)
				}
			}
		}
	}
}

// A surge beyond surge_growth that no plan can follow, or that fits the budget on each shard alone.
func TestLimitSurgeBeyondTheEnvelopePassesTheBudget(t *testing.T) {
	for _, surgeStart := range []float64{69, 70} {
		if ratio := measureSurge(t, "", 5, surgeStart, math.Inf(1)); ratio > 1 {
			t.Logf("expected failure: a surge at %g s takes %.2f times the budget", surgeStart, ratio)
		} else {
			t.Errorf("a surge at %g s keeps the budget; make this a regular test, and remove the limit from the docs", surgeStart)
		}
	}
}
