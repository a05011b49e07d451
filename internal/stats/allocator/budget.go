package allocator

import (
	"cmp"
	"math"
	"slices"
)

// relaxation says how far the fleet budget raises weights above the preferred ones. Its fields are in
// the order in which they are used. Each only raises weights, and noRelaxation raises none.
type relaxation struct {
	// FallShare, in [0, 1], limits the slack for a fall in load: weights allow for a fall to no less
	// than about this share of the low forecast. The largest slack goes first.
	FallShare float64
	// UnroundedWeight is the least weight, as far as every target allows it with the slack that is left.
	// Raising it ends the rounding and the exact counts of tiny edges, the finest weights first.
	UnroundedWeight float64
	// EdgeWeight is the least weight, as far as the targets of regions and the fleet allow it.
	EdgeWeight float64
	// RecoveredShare moves every weight from targetWeights.Low, at 0, to targetWeights.Recovered, at 1.
	// In an outage it keeps the weights from following the floors down.
	RecoveredShare float64
	// MeanWeight limits the mean of 1/weight over any region's edges to its inverse.
	MeanWeight float64
	// RiseWeight, times envelope.RiseShares, is the least weight of the edges on which a rise can recur.
	RiseWeight float64
}

var noRelaxation = relaxation{UnroundedWeight: 1, EdgeWeight: 1, MeanWeight: 1, RiseWeight: 1}

// limitSlack returns the largest weight that meets the targets after the fall that FallShare allows for.
func (x *relaxation) limitSlack(weights *targetWeights) float64 {
	return max(weights.Lowest, x.FallShare*weights.Low)
}

// relaxWeight returns the weight of planned before the limits of its region's mean and of the rises.
func (x *relaxation) relaxWeight(planned *stratum) float64 {
	if *x == noRelaxation {
		return planned.preferredWeight // planStratum has not searched for maxWeights.
	}
	limits := &planned.maxWeights
	weight := max(planned.preferredWeight*(x.limitSlack(limits)/limits.Lowest),
		min(x.UnroundedWeight, x.limitSlack(limits)), min(x.EdgeWeight, x.limitSlack(&planned.maxScopeWeights)))
	return weight + x.RecoveredShare*math.Dim(limits.Recovered, limits.Low)
}

// applyWatchLimit returns weight, lowered to the watches' limit on all weights.
func (l *fleetLimits) applyWatchLimit(planned *stratum, weight float64) float64 {
	return min(weight, max(l.WatchMaxWeight, planned.ownMinWeight))
}

// chooseWeight returns the weight of planned, which is in region r, apart from the watched keys that it carries.
func (l *fleetLimits) chooseWeight(planned *stratum, r *region) float64 {
	if planned.FixedWeight > 0 {
		return planned.preferredWeight
	}
	weight := l.applyWatchLimit(planned, l.Relaxation.relaxWeight(planned))
	weight = max(weight, r.minWeight, l.Relaxation.RiseWeight*l.Envelope.RiseShares[planned.size])
	if l.HasWatchReserve {
		return l.applyWatchLimit(planned, weight)
	}
	return weight
}

// applyLimits sets the weight of every stratum from the fleet's limits.
func (s *solution) applyLimits() {
	for i := range s.regions {
		r := &s.regions[i]
		applyMinWeight := func(minWeight float64) {
			r.minWeight = minWeight
			for j := range r.strata {
				r.strata[j].weight = s.limits.chooseWeight(&r.strata[j], r)
			}
			r.addWatchWork(s.limits.WatchMultipliers)
		}
		applyMinWeight(1)
		maxMeanProbability := 1 / s.limits.Relaxation.MeanWeight
		if s.limits.HasWatchReserve {
			maxMeanProbability += r.watchProbability
		}
		if minWeight := r.fitMinWeight(maxMeanProbability); minWeight > 1 {
			applyMinWeight(minWeight)
		}
	}
}

// computeSpareWork applies the limits, and returns the least budget that is left in any case up to lastCase.
func (s *solution) computeSpareWork(lastCase int) float64 {
	s.applyLimits()
	spare := math.Inf(1)
	for index, caseWork := range s.computeWork().cases {
		if index <= lastCase {
			spare = min(spare, s.caseBudgets[index]-caseWork)
		}
	}
	return spare
}

// raiseUntilFit raises *value, a field of the relaxation, until the cases up to lastCase fit the budget, but at most to highest.
func (s *solution) raiseUntilFit(value *float64, highest float64, lastCase int) {
	if *value >= highest || s.computeSpareWork(lastCase) >= 0 {
		return
	}
	// The work is almost linear in the inverse of a weight. The offset lets *value start at 0.
	inverse, _ := findLargest(1/(highest+1), 1/(*value+1), func(inverse float64) float64 {
		*value = 1/inverse - 1
		return s.computeSpareWork(lastCase)
	})
	*value = 1/inverse - 1
}

// fitBudget plans for the watches, and raises weights until every case of the envelope fits the fleet budget.
// The budget goes to the targets first, then to the watches, then to the baseline if it
// covers all of it, and then to rounding.
func (s *solution) fitBudget() {
	s.solveWatches()
	if s.computeSpareWork(caseRise) >= 0 {
		return
	}
	if s.needsWatchReserve() {
		s.reserveWatches()
		return
	}
	x := &s.limits.Relaxation
	s.limits.BudgetCause = s.findBudgetCause()
	s.applyWatches(nil, 0)
	x.FallShare = 1
	x.UnroundedWeight = maxWeight
	areTargetsFeasible := s.computeSpareWork(caseRise) >= 0
	if areTargetsFeasible {
		s.solveWatches()
		s.admitWatches(func() float64 { return s.computeSpareWork(caseRise) })
	}
	x.FallShare = 0
	isBaselineFeasible := areTargetsFeasible && s.computeSpareWork(caseRise) >= 0
	*x = noRelaxation
	if !isBaselineFeasible {
		s.reduceSlack()
	}
	if !areTargetsFeasible {
		s.relaxTargets()
		return
	}
	s.raiseUntilFit(&x.UnroundedWeight, maxWeight, caseRise)
	s.raiseUntilFit(&x.FallShare, 1, caseRise)
	s.applyLimits()
}

// reduceSlack removes the slack for a fall in load as far as the budget needs it. The cases that concern
// only some edges leave the slack for a fall by half, which protects the targets of the other scopes.
func (s *solution) reduceSlack() {
	const protectedFallShare = 0.5
	s.raiseUntilFit(&s.limits.Relaxation.FallShare, protectedFallShare, caseRise)
	s.raiseUntilFit(&s.limits.Relaxation.FallShare, 1, caseGrowth)
}

// relaxTargets fits a budget that cannot cover every target. It relaxes edges' targets
// beyond those that the budget itself reaches only if that saves a more important one.
func (s *solution) relaxTargets() {
	x := &s.limits.Relaxation
	start := *x
	s.raiseFinestWeights()
	first := *x
	firstUnmetCount := s.countUnmetScopes()
	if firstUnmetCount == 0 {
		return
	}
	*x = start
	x.UnroundedWeight = maxWeight
	s.raiseUntilFit(&x.EdgeWeight, maxWeight, caseRise)
	s.raiseFinestWeights()
	if s.countUnmetScopes() >= firstUnmetCount {
		*x = first
		s.applyLimits()
	}
}

// countUnmetScopes counts the regions with a weight that is too large for their target. The fleet counts as all regions.
func (s *solution) countUnmetScopes() int {
	count := 0
	largestWeight := 0.0
	for i := range s.regions {
		r := &s.regions[i]
		weight := slices.MaxFunc(r.strata, func(a, b stratum) int { return cmp.Compare(a.weight, b.weight) }).weight
		if weight > r.scope.MaxWeights.Low {
			count++
		}
		largestWeight = max(largestWeight, weight)
	}
	if largestWeight > s.limits.Scope.MaxWeights.Low {
		count += len(s.regions)
	}
	return count
}

// raiseFinestWeights makes every case fit. The cases that concern all edges take the
// rounding from all. The others raise only the finest weights of the edges that they concern.
func (s *solution) raiseFinestWeights() {
	x := &s.limits.Relaxation
	s.raiseUntilFit(&x.UnroundedWeight, maxWeight, caseGrowth)
	// Only caseGrowth is a return to an earlier load. Raising every weight for caseHigh would leave the fleet's target unmet first.
	if s.computeSpareWork(caseGrowth) < 0 && s.sumLowLoads() < outageShare*s.limits.Envelope.median {
		s.raiseUntilFit(&x.RecoveredShare, 1, caseGrowth)
	}
	s.raiseUntilFit(&x.MeanWeight, maxWeight, caseSurge)
	s.raiseUntilFit(&x.RiseWeight, maxWeight, caseRise)
	s.applyLimits()
}

func (s *solution) sumLowLoads() (load float64) {
	for _, shard := range s.shards {
		load += shard.Load.Low
	}
	return load
}

// outageShare is the share of the median load below which the fleet counts as being in an outage.
const outageShare = 0.75

// findBudgetCause names the reason that the current weights exceed the budget.
func (s *solution) findBudgetCause() Constraint {
	switch {
	case s.shards[0].IsAssumed:
		return ConstraintUnknownLoad
	case s.computeWork().cases[caseHigh] > s.caseBudgets[caseHigh]:
		return ConstraintFleetBudget
	default:
		return ConstraintSurgeBudget
	}
}

func (s *solution) countEdges() float64 {
	count := 0.0
	for i := range s.regions {
		count += s.regions[i].EdgeCount
	}
	return count
}

// computeMeanProbability returns the mean of 1/weight over the region's edges, if no weight were below minWeight.
func (r *region) computeMeanProbability(minWeight float64) float64 {
	sum := 0.0
	for i := range r.strata {
		sum += r.strata[i].Count / max(r.strata[i].weight, minWeight)
	}
	return sum/r.EdgeCount + r.watchProbability
}

// fitMinWeight returns the weight to which the region's lowest weights must rise
// to bring it within maxMeanProbability, or 1 if it is within already.
func (r *region) fitMinWeight(maxMeanProbability float64) float64 {
	if maxMeanProbability >= 1 || r.computeMeanProbability(1) <= maxMeanProbability {
		return 1
	}
	lowest := max(maxMeanProbability-r.watchProbability, 1.0/maxWeight)
	maxProbability, _ := findLargest(lowest, 1, func(probability float64) float64 {
		return maxMeanProbability - r.computeMeanProbability(1/probability)
	})
	return 1 / maxProbability
}

// setAllowances shares out the unused budget among the live edges: half in proportion
// to the planned work, and half equally. The equal part is at least s.minAllowanceWork.
func (s *solution) setAllowances() {
	// An idle fleet has no work to be proportional to.
	const maxFactor = 16
	w := s.computeWork()
	nominal := w.liveNominal
	s.limits.SpareShare = maxFactor
	for index, caseWork := range w.cases {
		s.limits.SpareShare = min(s.limits.SpareShare, s.caseBudgets[index]/(caseWork+1)-1)
	}
	spare := max(s.caseBudgets[caseHigh]-nominal-s.silentWork-s.startWork, s.minAllowanceWork)
	s.limits.AllowanceFactor = min(1+min(spare/2, spare-s.minAllowanceWork)/max(nominal, 1), maxFactor)
	s.limits.AllowancePerEdge = max(spare-(s.limits.AllowanceFactor-1)*nominal, 0) / max(s.countLiveEdges(), 1)
}

// chooseAllowance returns the sample allowance of an edge. It leaves part of the edge's
// share unused, so that it can return current while the loads only fluctuate.
func (l *fleetLimits) chooseAllowance(plannedSamples, current float64) float64 {
	spare := (l.AllowanceFactor-1)*plannedSamples + l.AllowancePerEdge
	if current >= plannedSamples+spare/2 && current <= plannedSamples+spare && current > 0 {
		return current
	}
	return max(plannedSamples+spare*3/4, 1)
}

// computeMaxWork returns the work in the costliest case of the envelope.
func (w *work) computeMaxWork() float64 { return slices.Max(w.cases[:]) }
