package policy

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
)

// unlimitedSampleRate is a fleet budget that never binds.
const unlimitedSampleRate = 1e15

// decideBaseline serves the uniform and local policies. One edge can set the whole fleet's rate.
func (p *Policy) decideBaseline(now time.Time) *Decision {
	loads := p.Planner.ForecastLoads(now)
	if loads.IsAssumed {
		return nil
	}
	fleetContract := p.Config.Contract
	uniformWeight := math.Inf(1)
	localSampleCount := 1.0
	maxWeights := p.Planner.ListMaxWeights(loads)
	visitEdges(loads, func(_ *allocator.RegionLoad, edge *allocator.EdgeLoad) {
		weight := maxWeights[edge.ID]
		uniformWeight = min(uniformWeight, weight)
		localSampleCount = max(localSampleCount, edge.Load.Expected/weight)
	})

	unlimited := fleetContract
	unlimited.Budgets.MinFleetSampleRate = unlimitedSampleRate
	if p.Name == UniformRounded {
		// The scope that sets the rate splits its variance as under the coordinated policy.
		coordinated := p.evaluate(loads, unlimited, true)
		visitEdges(loads, func(_ *allocator.RegionLoad, edge *allocator.EdgeLoad) {
			if rates := coordinated.Rates[edge.ID]; rates.Binding == allocator.ConstraintRegionTarget || rates.Binding == allocator.ConstraintFleetTarget {
				uniformWeight = min(uniformWeight, rates.Weight)
			}
		})
	}
	visitEdges(loads, func(_ *allocator.RegionLoad, edge *allocator.EdgeLoad) {
		edge.FixedWeight = uniformWeight
		if p.Name == Local || p.Name == LocalCapped {
			edge.FixedWeight = max(edge.Load.Expected/localSampleCount, 1)
		}
		if p.Name != Local {
			edge.FixedWeight = max(edge.FixedWeight, edge.ComputeMinWeight(fleetContract.Budgets.EdgeSampleRate))
		}
	})
	decision := p.evaluate(loads, unlimited, p.Name == UniformRounded)
	decision.Explanation.SampleRateBudget = p.Planner.Explain(now).SampleRateBudget
	return decision
}
