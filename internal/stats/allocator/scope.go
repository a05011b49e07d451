package allocator

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
)

// scopeLimit is what a region's or the fleet's target demands of each of its edges.
//
// A key placed in the worst way is on the edges with the largest weight, so the
// target bounds every weight alike. Rounding adds a variance that grows with the
// quantum squared, and saves bytes in proportion to the load. Pricing that variance
// equally on all edges makes the quantum grow with about the cube root of the load.
type scopeLimit struct {
	Weight       float64
	QuantumScale float64
	// MaxQuantum is the largest quantum that the scope's intervals were planned with.
	MaxQuantum float64
}

var noLimit = scopeLimit{Weight: maxWeight, QuantumScale: maxWeight, MaxQuantum: maxWeight}

// computeRates returns the limit on the rates of s. A quantum up to Weight adds no excess variance.
func (l scopeLimit) computeRates(s *stratum) rates {
	return rates{l.Weight, min(l.Weight+l.QuantumScale*s.cubeRoot, l.MaxQuantum)}
}

// solveScope returns the cheapest limit under which strata meet target. If the fleet budget rules that
// out, the limit has no rounding. If some edges' own budgets, exporters or full tables do, it is the limit that
// ignores them, so that such an edge does not change the rates of the others.
func (m model) solveScope(strata []stratum, target scopeTarget) scopeLimit {
	if !target.isSet() || len(strata) == 0 {
		return noLimit
	}
	if limit, isFeasible := m.findCheapestLimit(strata, target); isFeasible {
		return limit
	}
	if m.findMissCause(strata, target).isFleetBudget() {
		// Sampling alone exceeds the variance budget, so none of it is left to save bytes with.
		m.samplesPerByte = 0
	}
	relaxed := slices.Clone(strata)
	for i := range relaxed {
		relaxed[i].minWeight = 1
		relaxed[i].minQuantum = 0
		relaxed[i].forcedWeight = 0
	}
	limit, _ := m.findCheapestLimit(relaxed, target)
	return limit
}

// findCheapestLimit searches the split of the variance budget between sampling and rounding.
func (m model) findCheapestLimit(strata []stratum, target scopeTarget) (scopeLimit, bool) {
	minWeight, _ := findMinWeight(strata)
	highestWeight := m.findMaxWeight(target, 0)
	maxCubeRoot, targetQuantum := findMaxCubeRoot(strata), target.computeMaxQuantum()
	fitLimit := func(quantumScale float64) (limit scopeLimit, cost float64) {
		newLimit := func(weight float64) scopeLimit {
			return scopeLimit{weight, quantumScale, min(weight+quantumScale*maxCubeRoot, targetQuantum)}
		}
		weight, isFeasible := findLargest(minWeight, highestWeight, func(weight float64) float64 {
			return m.computeScopeSlack(strata, target, newLimit(weight))
		})
		limit = newLimit(weight)
		maxQuantum := 0.0
		for i := range strata {
			r := strata[i].limitRates(limit.computeRates(&strata[i]))
			cost += m.estimateCost(r, &strata[i])
			maxQuantum = max(maxQuantum, r.quantum)
		}
		limit.MaxQuantum = max(maxQuantum, weight)
		if !isFeasible {
			cost = math.Inf(1)
		}
		return limit, cost
	}

	limit, cost := fitLimit(0)
	if m.isCountSketch || m.samplesPerByte == 0 || math.IsInf(cost, 1) {
		return limit, !math.IsInf(cost, 1)
	}
	highestScale := targetQuantum / maxCubeRoot
	rounded, roundedCost := fitLimit(findCheapest(highestScale/256, highestScale, func(quantumScale float64) float64 {
		_, cost := fitLimit(quantumScale)
		return cost
	}))
	if roundedCost < cost {
		return rounded, true
	}
	return limit, true
}

// findMaxCubeRoot returns the cube root of the load beyond which the quantum should not grow.
// The scope's largest quantum widens every interval, by as much as the rounding of about twenty
// more edges with that quantum would. The edges at the limit have to save bytes for those too.
func findMaxCubeRoot(strata []stratum) float64 {
	const extraEdgeCount = 20
	for maxLoad := 1.0; ; {
		load := 0.0
		count := 0.0
		for i := range strata {
			if s := &strata[i]; s.stableLoad > maxLoad {
				load += s.Count * s.stableLoad
				count += s.Count
			}
		}
		next := load / (count + extraEdgeCount)
		if isGrowing := next > maxLoad; !isGrowing {
			return math.Cbrt(maxLoad)
		}
		maxLoad = next
	}
}

// computeScopeSlack returns the target's slack under limit.
func (m model) computeScopeSlack(strata []stratum, target scopeTarget, limit scopeLimit) float64 {
	return target.findMinimum(func(part packetTarget) float64 { return m.computePartSlack(strata, &part, limit) })
}

func (m model) computePartSlack(strata []stratum, target *packetTarget, limit scopeLimit) float64 {
	largest := rates{weight: limit.Weight}
	variance := m.computeSamplingVariance(target, limit.Weight)
	for i := range strata {
		r := strata[i].limitRates(limit.computeRates(&strata[i]))
		variance += strata[i].Count*target.computeExcess(r, limit.Weight) + m.computeForcedVariance(&strata[i])
		largest.quantum = max(largest.quantum, r.quantum, strata[i].forcedWeight)
	}
	return target.computeSlack(target.computeError(target.floor, variance, &interval.Scope{Weight: target.scaleWeight(m.computeExtraWeight(largest))}))
}

// narrowAll makes limit permanent for strata.
func narrowAll(strata []stratum, limit scopeLimit, cause Constraint) {
	for i := range strata {
		strata[i].narrow(limit.computeRates(&strata[i]), cause)
	}
}

// narrowQuantum makes the quantum of limit permanent.
func (s *stratum) narrowQuantum(limit scopeLimit) {
	s.quantum = s.limitRates(limit.computeRates(s)).quantum
}

// computeScopeError returns the relative error stated for a key of target.floor packets
// that is placed in the worst way over strata, each counted Count times.
func (m model) computeScopeError(strata []stratum, target packetTarget) float64 {
	largest := rates{weight: 1}
	for i := range strata {
		largest = rates{max(largest.weight, strata[i].weight), max(largest.quantum, strata[i].quantum, strata[i].forcedWeight)}
	}
	// Any scope weight from the largest one up gives a valid bound.
	computeVariance := func(scopeWeight float64) float64 {
		variance := m.computeSamplingVariance(&target, scopeWeight)
		for i := range strata {
			variance += strata[i].Count*target.computeExcess(strata[i].rates, scopeWeight) + m.computeForcedVariance(&strata[i])
		}
		return variance
	}
	variance := computeVariance(findCheapest(largest.weight, max(largest.weight, largest.quantum), computeVariance))
	return target.computeError(target.floor, variance, &interval.Scope{Weight: target.scaleWeight(m.computeExtraWeight(largest))})
}
