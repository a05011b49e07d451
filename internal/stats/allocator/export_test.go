package allocator

import (
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
)

// EstimateBytes returns the model's size of a summary of load packets.
func (r Rates) EstimateBytes(load float64) float64 {
	return rates{r.Weight, r.Quantum}.estimateBytes(load, defaultByteScale)
}

// ComputeStatedError returns the relative error stated for a key at the floor of a scope of load packets on edges with edgeRates.
func ComputeStatedError(kind ScopeKind, target contract.Target, edgeRates []Rates, load float64) float64 {
	var strata []stratum
	for _, r := range edgeRates {
		strata = append(strata, stratum{edgeGroup: edgeGroup{Count: 1}, rates: rates{r.Weight, r.Quantum}})
	}
	if kind == ScopeEdge {
		return model{}.computeEdgeError(model{}.newScopeTarget(scopeGoal{Target: target}, load).packets, strata[0].rates)
	}
	return model{}.computeScopeError(strata, model{}.newScopeTarget(scopeGoal{Target: target}, load).packets)
}

// Replan forecasts and solves again, and encodes every edge's plan.
func (p *Planner) Replan(now time.Time) []Update {
	p.loads = nil
	p.solvedAt = time.Time{}
	for _, edge := range p.edges {
		edge.encodedPlan = nil
	}
	return p.Plan(now)
}
