package allocator_test

import (
	"cmp"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestIngressAloneGetsThePlansOfOnePlanner(t *testing.T) {
	f := newTestFleet(t, contract.Default(), newSteadyEdges(2), 1)
	single, duplex := f.planners[0], allocator.NewDuplex(1, f.buildConfig(0))
	for step := range 8 {
		now := firstEpoch.Start().Add(time.Duration(step) * 2 * time.Second)
		for _, edge := range f.edges {
			single.ObserveHint(edge.ID, now, edge.baseRate*float64(1+step%3))
			duplex.ObserveHint(edge.ID, traffic.Ingress, now, edge.baseRate*float64(1+step%3))
		}
		if actual, expected := duplex.Plan(now), single.Plan(now); !reflect.DeepEqual(actual, expected) || step == 0 && len(actual) != len(f.edges) {
			t.Fatalf("step %d has %d plans that differ from the expected %d", step, len(actual), len(expected))
		}
	}
}

// Only the edges of the second shard count egress, so the first learns of it from their statistics.
func TestDirectionsShareTheBudgetsAcrossShards(t *testing.T) {
	const fleetBudget = 400_000
	fixed := contract.Default()
	fixed.Budgets.FleetSampleRatePerEdge = 0
	fixed.Budgets.MinFleetSampleRate = fleetBudget
	f := newTestFleet(t, fixed, newSteadyEdges(2), 2)
	shards := []*allocator.Duplex{allocator.NewDuplex(1, f.buildConfig(0)), allocator.NewDuplex(1, f.buildConfig(1))}
	var now time.Time
	for step := range 8 {
		now = firstEpoch.Start().Add(time.Duration(step) * time.Second)
		for _, edge := range f.edges {
			shard := f.shardOf[edge.Region]
			for direction := range traffic.Direction(1 + shard) {
				shards[shard].ObserveHint(edge.ID, direction, now, edge.baseRate)
			}
		}
		for _, shard := range shards {
			shard.Plan(now)
		}
		testkit.RequireNoError(t, cmp.Or(shards[1].ImportLimits(now, shards[0].ExportLimits("1")), shards[0].ImportStatistics("1", now, shards[1].ExportStatistics(now))))
	}
	explanation := shards[0].Explain(now)
	if explanation.EdgeCount != 400 || explanation.Egress == nil || explanation.Egress.EdgeCount != 200 {
		t.Fatalf("the plan has %d edges and the egress %+v, expected 400 and 200 edges", explanation.EdgeCount, explanation.Egress)
	}
	if sum := explanation.SumDirections(); math.Abs(sum.SampleRateBudget-fleetBudget) > 1 || sum.SurgeSampleRate > 1.001*fleetBudget {
		t.Errorf("the budgets sum to %g and the surges to %g, expected %d and at most that", sum.SampleRateBudget, sum.SurgeSampleRate, fleetBudget)
	}
	for _, edge := range f.edges {
		var edgeBudget float64
		for direction := range traffic.Direction(1 + f.shardOf[edge.Region]) {
			plan, _, err := allocator.DecodePlan(shards[f.shardOf[edge.Region]].Select(direction).CurrentPlan(edge.ID))
			testkit.RequireNoError(t, err)
			edgeBudget += plan.EdgeSampleRate
		}
		if edgeBudget != fixed.Budgets.EdgeSampleRate {
			t.Fatalf("the budgets of edge %s sum to %g, expected %g", edge.Name, edgeBudget, fixed.Budgets.EdgeSampleRate)
		}
	}
}

// A new leader whose store lacks the edge's last summary asks only for the load of ingress.
func TestDirectionsKeepTheEdgeBudgetUnderALeaderThatKnowsOne(t *testing.T) {
	const packetRate = 2.9e6
	fleetContract := contract.Default()
	fleetContract.Fleet.RelativeError = 0.02
	config := allocator.Config{Contract: fleetContract, Sketch: traffic.SketchKeyed, Edges: []traffic.Edge{{ID: 1, Name: "1", Region: "fra"}}}
	controllers := [traffic.DirectionCount]*controller.Controller{controller.New(), controller.New()}
	controllers[traffic.Ingress].ShareEdgeBudget(controllers[traffic.Egress])
	for index, directions := range []traffic.DirectionSet{traffic.BothDirections, traffic.IngressOnly} {
		epoch := firstEpoch + traffic.Epoch(index)
		leader, now := allocator.NewDuplex(uint64(1+index), config), epoch.End().Add(-time.Second)
		for _, direction := range directions.List() {
			controllers[direction].ObserveEpoch(epoch-1, packetRate*epochSeconds)
			leader.ObserveHint(1, direction, now, packetRate)
		}
		for _, update := range leader.Plan(now) {
			testkit.RequireNoError(t, controllers[update.Direction].ApplyPlan(update.Plan))
		}
		actual := packetRate * (controllers[traffic.Ingress].ChooseProbability(epoch+1) + controllers[traffic.Egress].ChooseProbability(epoch+1))
		if budget := fleetContract.Budgets.EdgeSampleRate; actual > budget || actual < 0.9*budget {
			t.Errorf("under leader %d the edge takes %.0f samples/s, expected just under %.0f", 1+index, actual, budget)
		}
	}
}
