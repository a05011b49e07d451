package allocator

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// costOrder has the targets from the widest. A narrower one can only raise an edge's cost.
var costOrder = [...]Constraint{ConstraintFleetTarget, ConstraintRegionTarget, ConstraintEdgeTarget, ConstraintMinSamples, ConstraintWatch}

// targetCosts is the rows of FleetExplanation.TargetCosts. regions and edges are indexed by contract.RegionTargets.OverrideNumber.
type targetCosts struct {
	fleet, minSamples, watches TargetCost
	regions, edges             []TargetCost
}

func (s *solution) explainTargetCosts() (listed []TargetCost) {
	rowCount := 1 + len(s.fleetContract.Overrides)
	costs := targetCosts{watches: TargetCost{ScopeCount: len(s.watches)}, regions: make([]TargetCost, rowCount), edges: make([]TargetCost, rowCount)}
	if s.fleetContract.Fleet.IsSet() {
		costs.fleet.ScopeCount = 1
	}
	for i := range s.regions {
		r := &s.regions[i]
		if r.targets.Region.IsSet() {
			costs.regions[r.targets.OverrideNumber].ScopeCount++
		}
		if r.targets.Edge.IsSet() {
			costs.edges[r.targets.OverrideNumber].ScopeCount += int(r.EdgeCount)
		}
		costs.watches.Cost.SampleRate += r.watchWork / epochSeconds
		for j := range r.strata {
			costs.addStratum(&r.strata[j], r, &s.limits.Scope)
		}
	}
	for index, rows := range [len(costOrder)][]TargetCost{{costs.fleet}, costs.regions, costs.edges, {costs.minSamples}, {costs.watches}} {
		for number, row := range rows {
			// An override that matches no region is listed, since that is likely a mistake.
			if row.Target, row.Labels = costOrder[index], s.findOverrideLabels(number); row.ScopeCount > 0 || number > 0 && row.Target == ConstraintRegionTarget {
				listed = append(listed, row)
			}
		}
	}
	return listed
}

// addStratum divides the cost of planned in the order of costOrder. A target gets what its limit adds to those before it: at
// weights of 60 for the fleet and 10 for the region, the fleet's target has a sixth of the samples, and the region's the rest.
func (c *targetCosts) addStratum(planned *stratum, r *region, fleet *scopePlan) {
	narrowed, previous := *planned, Cost{}
	narrowed.rates = rates{maxWeight, maxWeight}
	applyLimit := func(row *TargetCost, limit rates) {
		narrowed.rates = rates{max(min(narrowed.weight, limit.weight), planned.weight), max(min(narrowed.quantum, limit.quantum), planned.quantum)}
		cost := narrowed.explainCost()
		row.Cost, previous = row.Cost.add(Cost{cost.SampleRate - previous.SampleRate, cost.SummaryBytes - previous.SummaryBytes}), cost
	}
	if c.fleet.ScopeCount > 0 {
		applyLimit(&c.fleet, rates{fleet.Preferred.Weight, fleet.Rounding.computeRates(planned).quantum})
	}
	if r.targets.Region.IsSet() {
		applyLimit(&c.regions[r.targets.OverrideNumber], rates{r.scope.Preferred.Weight, r.scope.Rounding.computeRates(planned).quantum})
	}
	own := &c.edges[r.targets.OverrideNumber]
	if planned.binding == ConstraintMinSamples || !r.targets.Edge.IsSet() {
		own = &c.minSamples
		own.ScopeCount += int(planned.Count)
	}
	applyLimit(own, rates{planned.preferredWeight, planned.quantum})
	applyLimit(&c.watches, planned.rates)
}

// findOverrideLabels returns the labels of a contract.RegionTargets.OverrideNumber.
func (s *solution) findOverrideLabels(number int) traffic.Labels {
	if number == 0 {
		return nil
	}
	return s.fleetContract.Overrides[number-1].Labels
}

// IsSameTarget reports whether c and other are costs of one target.
func (c TargetCost) IsSameTarget(other TargetCost) bool {
	return c.Target == other.Target && maps.Equal(c.Labels, other.Labels)
}

// addTargetCosts returns the sum of the costs of two directions.
func addTargetCosts(first, second []TargetCost) []TargetCost {
	sum := slices.Clone(first)
	for _, added := range second {
		if index := slices.IndexFunc(sum, added.IsSameTarget); index < 0 {
			sum = append(sum, added)
		} else if sum[index].Cost = sum[index].Cost.add(added.Cost); added.Target == ConstraintWatch {
			sum[index].ScopeCount += added.ScopeCount
		} else {
			sum[index].ScopeCount = max(sum[index].ScopeCount, added.ScopeCount)
		}
	}
	slices.SortStableFunc(sum, func(a, b TargetCost) int {
		return slices.Index(costOrder[:], a.Target) - slices.Index(costOrder[:], b.Target)
	})
	return sum
}
