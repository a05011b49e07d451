package allocator

// computeBudget returns the sampled packets that the fleet may take in an epoch.
func (s *solution) computeBudget() float64 {
	return s.terms.Budgets.FleetSampleRate(int(s.countEdges())) * epochSeconds
}

func (s *solution) countEdges() float64 {
	count := 0.0
	for i := range s.regions {
		count += s.regions[i].EdgeCount
	}
	return count
}

// fitBudget lowers MaxMeanProbability until the work, also in a surge, fits the fleet budget.
func (s *solution) fitBudget() {
	budget := s.computeBudget()
	if work, _ := s.computeWork(1); work+s.reservedWork > budget {
		s.price.BudgetCause = ConstraintFleetBudget
	}
	s.price.MaxMeanProbability, _ = findLargest(1.0/maxWeight, s.price.MaxMeanProbability, func(probability float64) float64 {
		work, lowestProbability := s.computeWork(probability)
		return budget - max(work+s.reservedWork, s.computeSurgeWork(work, lowestProbability, probability))
	})
}

// computeWork returns the sampled packets at the high forecast, and the lowest probability
// of any edge, if every region kept to maxMeanProbability.
func (s *solution) computeWork(maxMeanProbability float64) (work, lowestProbability float64) {
	lowestProbability = 1
	for i := range s.regions {
		r := &s.regions[i]
		minWeight := r.findMinWeight(maxMeanProbability)
		work += r.watchWork
		for j := range r.strata {
			probability := 1 / max(r.strata[j].weight, minWeight)
			work += r.strata[j].Count * r.strata[j].Load.High * probability
			lowestProbability = min(lowestProbability, probability)
		}
	}
	return work, lowestProbability
}

// computeSurgeWork returns the fleet's work after the surge has moved onto a region with
// meanProbability. In the worst case it comes from the edges that sample least.
func (s *solution) computeSurgeWork(work, lowestProbability, meanProbability float64) float64 {
	return work + s.terms.Budgets.SurgeShare*s.price.Load.High*max(meanProbability-lowestProbability, 0)
}

// raiseMinWeights solves again each region that exceeds MaxMeanProbability, and reports whether there was one.
func (s *solution) raiseMinWeights() bool {
	isRaised := false
	for i := range s.regions {
		r := &s.regions[i]
		if minWeight := r.findMinWeight(s.price.MaxMeanProbability); minWeight > r.minWeight*1.001 {
			r.minWeight, isRaised = minWeight, true
			s.solveRegion(r)
		}
	}
	return isRaised
}

// computeMeanProbability returns the mean of 1/weight over the region's edges, if the
// targets asked for no weight below minWeight.
func (r *region) computeMeanProbability(minWeight float64) float64 {
	sum := 0.0
	for i := range r.strata {
		sum += r.strata[i].Count / max(r.strata[i].weight, minWeight)
	}
	return sum/r.EdgeCount + r.watchProbability
}

// findMinWeight returns the weight to which the region's lowest weights must rise
// to bring it within maxMeanProbability, or 0 if it is within already.
func (r *region) findMinWeight(maxMeanProbability float64) float64 {
	if r.computeMeanProbability(1) <= maxMeanProbability*(1+1e-9) {
		return 0
	}
	lowest := max(maxMeanProbability-r.watchProbability, 1.0/maxWeight)
	maxProbability, _ := findLargest(lowest, 1, func(probability float64) float64 {
		return maxMeanProbability - r.computeMeanProbability(1/probability)
	})
	return 1 / maxProbability
}

// setAllowances shares out the unused budget: half in proportion to the planned work, and half equally.
func (s *solution) setAllowances() {
	// An idle fleet has no work to be proportional to.
	const maxFactor = 16
	work, _ := s.computeWork(1)
	spare := max(s.computeBudget()-work-s.reservedWork, 0)
	s.price.AllowanceFactor = min(1+spare/2/max(work, 1), maxFactor)
	s.price.AllowancePerEdge = max(spare-(s.price.AllowanceFactor-1)*work, 0) / max(s.countEdges(), 1)
}

// chooseAllowance returns the sample allowance of an edge. It leaves part of the edge's
// share unused, so that it can return current while the loads only fluctuate.
func (p *price) chooseAllowance(plannedSamples, current float64) float64 {
	spare := (p.AllowanceFactor-1)*plannedSamples + p.AllowancePerEdge
	if current >= plannedSamples+spare/2 && current <= plannedSamples+spare && current > 0 {
		return current
	}
	return max(plannedSamples+spare*3/4, 1)
}
