package allocator

import (
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// price is the fleet-wide part of a solution: all that a shard needs to plan its regions.
type price struct {
	Load  forecast.Range
	Limit scopeLimit
	// MaxMeanProbability limits the mean of 1/weight over any region's edges, which makes
	// the work fit the fleet budget, also in a surge. BudgetCause says which of the two binds.
	MaxMeanProbability float64
	BudgetCause        Constraint
	// IsEdgeTargetDropped is set if giving up every edge's target saves a region's.
	IsEdgeTargetDropped bool
	// WatchPrices holds the price of variance of each watch that is planned for.
	WatchPrices map[WatchedKey]float64
	// WatchMaxWeight limits all weights for the sake of the watches.
	WatchMaxWeight float64
	// An edge's sample allowance is AllowanceFactor times its planned samples, plus
	// AllowancePerEdge. The allowances sum to the fleet budget.
	AllowanceFactor, AllowancePerEdge float64
}

// region is one region's part of a solution.
type region struct {
	*regionFigures
	// strata parallels Classes.
	strata []stratum
	// minWeight is the least weight that the fleet budget allows.
	minWeight  float64
	limit      scopeLimit
	isFeasible bool
	// watchWork and watchProbability are what the watches' prices add to the work and to the mean of 1/weight.
	watchWork, watchProbability float64
}

// solution holds the rates of every class. It is built from the bottom up: each edge's own
// target, then each region's, then the fleet's, each narrowing the rates of the one before.
type solution struct {
	policy  edgePolicy
	terms   contract.Contract
	shards  []*figures
	regions []region
	price   price
	watches []watchResult
	// baseline is nil unless a comparison policy has replaced the rates.
	baseline *baseline
}

func newSolution(kind traffic.SketchKind, terms contract.Contract, shards []*figures, fleetPrice price) *solution {
	s := &solution{terms: terms, shards: shards, price: fleetPrice}
	if fleetPrice.IsEdgeTargetDropped {
		terms.Edge = contract.Target{}
	}
	s.policy = newEdgePolicy(newModel(kind), terms)
	for _, shard := range shards {
		for i := range shard.Regions {
			s.regions = append(s.regions, region{regionFigures: &shard.Regions[i]})
		}
	}
	for i := range s.regions {
		s.solveRegion(&s.regions[i])
	}
	return s
}

// solveFleet plans all shards and sets the fleet price.
func solveFleet(kind traffic.SketchKind, terms contract.Contract, watches []watch, shards []*figures) *solution {
	start := price{WatchMaxWeight: maxWeight}
	for _, shard := range shards {
		start.Load = start.Load.Add(shard.Load)
	}
	s := newSolution(kind, terms, shards, start)
	if s.fitFleet() && terms.Edge.IsSet() && s.countInfeasibleRegions() > 0 {
		start.IsEdgeTargetDropped = true
		dropped := newSolution(kind, terms, shards, start)
		if dropped.fitFleet(); dropped.countInfeasibleRegions() < s.countInfeasibleRegions() {
			s = dropped
		}
	}
	s.solveWatches(watches)
	s.setAllowances()
	return s
}

// solveShard plans one shard under the price that the first shard set.
func solveShard(kind traffic.SketchKind, terms contract.Contract, shard *figures, fleetPrice price) *solution {
	s := newSolution(kind, terms, []*figures{shard}, fleetPrice)
	s.applyFleetLimit()
	if s.raiseMinWeights() {
		s.applyFleetLimit()
	}
	return s
}

func (s *solution) solveRegion(r *region) {
	r.strata = r.strata[:0]
	for _, c := range r.Classes {
		r.strata = append(r.strata, s.policy.newStratum(c, r.minWeight, s.price.BudgetCause))
	}
	r.limit, r.isFeasible = s.policy.solveScope(r.strata, s.policy.newGoal(s.terms.Region, r.Load.Low))
	s.policy.narrowAll(r.strata, r.limit, ConstraintRegionTarget)
}

// fitFleet meets the fleet's target, then its budget. It reports whether the budget raised any weight.
func (s *solution) fitFleet() bool {
	// A higher weight on some edges changes the best split on the others, and so the
	// work. The second round absorbs that, and the third is rarely needed.
	const maxRoundCount = 3
	s.price.MaxMeanProbability, s.price.BudgetCause = 1, ConstraintSurgeBudget
	for round := range maxRoundCount {
		s.price.Limit, _ = s.policy.solveScope(s.listStrata(), s.policy.newGoal(s.terms.Fleet, s.price.Load.Low))
		s.applyFleetLimit()
		if work, _ := s.computeWork(1); work > s.computeBudget() {
			s.price.BudgetCause = ConstraintFleetBudget
		}
		s.price.MaxMeanProbability, _ = findLargest(1.0/maxWeight, s.price.MaxMeanProbability, func(probability float64) float64 {
			work, lowestProbability := s.computeWork(probability)
			return s.computeBudget() - s.computeSurgeWork(work, lowestProbability, probability)
		})
		if !s.raiseMinWeights() {
			return round > 0
		}
	}
	s.applyFleetLimit()
	return true
}

func (s *solution) applyFleetLimit() {
	for i := range s.regions {
		s.policy.narrowAll(s.regions[i].strata, s.price.Limit, ConstraintFleetTarget)
		s.policy.narrowAll(s.regions[i].strata, scopeLimit{s.price.WatchMaxWeight, noLimit.QuantumScale, noLimit.MaxQuantum}, ConstraintWatch)
	}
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

// computeMeanProbability returns the mean of 1/weight over the region's edges, if no weight were below minWeight.
func (r *region) computeMeanProbability(minWeight float64) float64 {
	sum := 0.0
	for i := range r.strata {
		sum += r.strata[i].Count / max(r.strata[i].weight, minWeight)
	}
	return sum / r.EdgeCount
}

// findMinWeight returns the weight to which the region's lowest weights must rise
// to bring it within maxMeanProbability, or 0 if it is within already.
func (r *region) findMinWeight(maxMeanProbability float64) float64 {
	if r.computeMeanProbability(1) <= maxMeanProbability*(1+1e-9) {
		return 0
	}
	maxProbability, _ := findLargest(maxMeanProbability, 1, func(probability float64) float64 {
		return maxMeanProbability - r.computeMeanProbability(1/probability)
	})
	return 1 / maxProbability
}

// computeWork returns the sampled packets at the high forecast, and the lowest probability
// of any edge, if every region kept to maxMeanProbability.
func (s *solution) computeWork(maxMeanProbability float64) (work, lowestProbability float64) {
	lowestProbability = 1
	for i := range s.regions {
		r := &s.regions[i]
		minWeight := r.findMinWeight(maxMeanProbability)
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

func (s *solution) computeBudget() float64 {
	return s.terms.Budgets.FleetSampleRate(int(s.countEdges())) * epochSeconds
}

// setAllowances shares out the unused budget: half in proportion to the planned work, and half equally.
func (s *solution) setAllowances() {
	work, _ := s.computeWork(1)
	work += s.sumWatchWork()
	spare := s.computeBudget() - work
	const maxFactor = 16
	s.price.AllowanceFactor = min(1+max(spare, 0)/2/max(work, 1), maxFactor)
	s.price.AllowancePerEdge = max(spare-(s.price.AllowanceFactor-1)*work, 0) / max(s.countEdges(), 1)
}

func (s *solution) listStrata() []stratum {
	var strata []stratum
	for i := range s.regions {
		strata = append(strata, s.regions[i].strata...)
	}
	return strata
}

func (s *solution) countEdges() float64 {
	count := 0.0
	for i := range s.regions {
		count += s.regions[i].EdgeCount
	}
	return count
}

func (s *solution) countInfeasibleRegions() int {
	count := 0
	for i := range s.regions {
		if !s.regions[i].isFeasible {
			count++
		}
	}
	return count
}
