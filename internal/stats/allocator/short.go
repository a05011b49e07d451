package allocator

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// A byte target needs finer rates than the packets' target of its scope. An edge spends that slack on the keys of short
// packets, whose quantum it multiplies by a short factor k: see summary.Options.ShortFactor. Their packets then vary
// no more than at k times the weight and the quantum, and their bytes no more than those of the longest packets.

// scaleRates returns a copy of strata with factor times their weights and quanta.
func scaleRates(strata []stratum, factor float64) []stratum {
	if factor <= 1 {
		return strata
	}
	scaled := slices.Clone(strata)
	for i := range scaled {
		scaled[i].rates = rates{factor * scaled[i].weight, factor * scaled[i].quantum}
	}
	return scaled
}

// solveShortFactor returns the largest short factor at which strata, whose rates are final, meet the packets' target of goal at load.
func (m model) solveShortFactor(strata []stratum, goal scopeGoal, load float64) float64 {
	target := m.newScopeTarget(goal, load).packets
	if !target.isSet() {
		return summary.MaxShortFactor
	}
	var weight float64
	for i := range strata {
		weight = max(weight, strata[i].weight)
	}
	factor, _ := findLargest(1, summary.MaxShortFactor, func(factor float64) float64 {
		return m.computePartSlack(scaleRates(strata, factor), &target, scopeLimit{factor * weight, maxWeight, maxWeight})
	})
	return factor
}

// solveRegionShortFactors must follow applyFleetRounding.
func (s *solution) solveRegionShortFactors() {
	if s.limits.Scope.ShortFactor > 1 {
		s.visitRegions(func(r *region) {
			r.scope.ShortFactor = min(s.model.solveShortFactor(r.strata, r.getGoal(), r.Load.Lowest), s.limits.Scope.ShortFactor)
		})
	}
}

// solveShortFactors sets those of the fleet and its regions. Coarse key lists use the same slack, and so exclude them.
func (s *solution) solveShortFactors() {
	if s.fleetContract.HasByteTarget() && !s.model.isCountSketch && !s.model.usesLists && !s.skipsRounding {
		s.limits.Scope.ShortFactor = s.model.solveShortFactor(s.listStrata(), s.getFleetGoal(), s.limits.Load.Lowest)
		s.solveRegionShortFactors()
	}
}

// chooseShortFactor returns that of an edge in region r, or 0. The scaled quantum must bound an absent key within the edge's own target.
func (s *solution) chooseShortFactor(planned *stratum, r *region) float64 {
	factor := r.scope.ShortFactor
	if target := s.model.newScopeTarget(planned.getGoal(), planned.Load.Expected); factor > 1 && target.packets.isSet() {
		factor = min(factor, scopeTarget{packets: target.packets}.computeMaxQuantum()/max(target.computeMaxQuantum(), planned.minQuantum))
	}
	if factor <= 1 {
		return 0
	}
	return factor
}
