package allocator

import (
	"errors"
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// WatchedKey is the key of a contract.Watch.
type WatchedKey struct {
	Dimension traffic.Dimension
	Key       traffic.Key
}

// watch is a contract.Watch with its key, or with the reason that it has none.
type watch struct {
	contract.Watch
	key WatchedKey
	err error
}

var errCountSketch = errors.New("the count sketch cannot single out a key; use the keyed sketch")

func resolveWatches(config Config, watches []contract.Watch) []watch {
	resolved := make([]watch, len(watches))
	for i, w := range watches {
		resolved[i] = watch{Watch: w, key: WatchedKey{Dimension: w.Dimension}, err: errCountSketch}
		if config.Sketch != traffic.SketchCount {
			resolved[i].key.Key, resolved[i].err = config.ParseKey(w.Dimension, w.Key)
		}
	}
	return resolved
}

// watchResult is the outcome of planning for a watch.
type watchResult struct {
	watch
	goal               goal
	packets, edgeCount float64
	// extraWork is the sampled packets that the target adds, or would add.
	extraWork    float64
	plannedError float64
	gaveWayTo    Constraint
}

// computeWatchWeight returns the Neyman weight of edges that carry packets of a watched
// key within load, at a price in sampled packets per unit of the key's variance.
func computeWatchWeight(load, packets, variancePrice float64) float64 {
	return math.Sqrt(load / (variancePrice * packets))
}

// watchProblem is one watch's share of a solution. Watched keys are not rounded, so only weights matter.
type watchProblem struct {
	model
	goal goal
	// packetShare scales the key's observed packets down to the goal's floor.
	packetShare float64
	// strata holds all strata of the fleet, and parts those edges that carry the key.
	strata []stratum
	parts  []watchPart
	// ignoresBudgets lets weights fall to 1.
	ignoresBudgets bool
}

type watchPart struct {
	watchClass
	region  *region
	stratum *stratum
}

// watchChoice is a price of variance, with a limit on all weights of the fleet. The limit
// matters because the key could also be on an edge that has sampled none of it.
type watchChoice struct{ variancePrice, maxWeight float64 }

func (p *watchProblem) limitWeight(s *stratum, weight float64) float64 {
	if p.ignoresBudgets {
		return max(min(s.weight, weight), 1)
	}
	return max(min(s.weight, weight), s.minWeight)
}

func (p *watchProblem) chooseWeight(part watchPart, choice watchChoice) float64 {
	return p.limitWeight(part.stratum, min(choice.maxWeight, computeWatchWeight(part.Load, part.Packets, choice.variancePrice)))
}

func (p *watchProblem) computeVariance(choice watchChoice) float64 {
	variance := 0.0
	for _, part := range p.parts {
		variance += part.Packets * p.computeSlope(p.chooseWeight(part, choice))
	}
	return variance * p.packetShare
}

// computeExtraWork returns the work that choice adds.
func (p *watchProblem) computeExtraWork(choice watchChoice) float64 {
	work := 0.0
	for i := range p.strata {
		s := &p.strata[i]
		work += s.Count * s.Load.High * (1/p.limitWeight(s, choice.maxWeight) - 1/s.weight)
	}
	for _, part := range p.parts {
		work += part.Load * p.computeExtraProbability(part, choice)
	}
	return work
}

// computeExtraProbability returns what the price of variance adds to the probability of part.
func (p *watchProblem) computeExtraProbability(part watchPart, choice watchChoice) float64 {
	return 1/p.chooseWeight(part, choice) - 1/p.limitWeight(part.stratum, choice.maxWeight)
}

func (p *watchProblem) computeError(choice watchChoice) float64 {
	return p.goal.computeError(p.computeVariance(choice), p.computeExtraWeight(rates{weight: choice.maxWeight}))
}

// solve returns the cheapest choice that meets the goal, or false. current is the choice that changes nothing.
func (p *watchProblem) solve(current watchChoice) (watchChoice, bool) {
	if p.computeError(current) <= p.goal.relativeError {
		return current, true
	}
	lowestWeight := 1.0
	for i := range p.strata {
		lowestWeight = max(lowestWeight, p.limitWeight(&p.strata[i], 1))
	}
	fitChoice := func(weightLimit float64) (watchChoice, bool) {
		// The variance is about linear in scale, the weight of an edge that carries nothing but the key.
		scale, isFeasible := findLargest(1e-6, maxWeight, func(scale float64) float64 {
			return p.goal.relativeError - p.computeError(watchChoice{1 / (scale * scale), weightLimit})
		})
		return watchChoice{1 / (scale * scale), weightLimit}, isFeasible
	}
	return fitChoice(findCheapest(lowestWeight, current.maxWeight, func(weightLimit float64) float64 {
		choice, isFeasible := fitChoice(weightLimit)
		if !isFeasible {
			return math.Inf(1)
		}
		return p.computeExtraWork(choice)
	}))
}

// solveWatches plans each watch in turn, from the budget that the targets and the earlier watches left.
func (s *solution) solveWatches(watches []watch) {
	if len(watches) == 0 {
		return
	}
	s.price.WatchPrices = map[WatchedKey]float64{}
	strata := s.listStrata()
	for _, w := range watches {
		maxWeightBefore := s.price.WatchMaxWeight
		s.watches = append(s.watches, s.solveWatch(w, strata))
		if s.price.WatchMaxWeight < maxWeightBefore {
			s.applyFleetLimit()
			strata = s.listStrata()
		}
	}
}

func (s *solution) solveWatch(w watch, strata []stratum) watchResult {
	result := watchResult{watch: w}
	if w.err != nil {
		return result
	}
	problem := watchProblem{model: s.policy.model, strata: strata}
	for i := range s.regions {
		r := &s.regions[i]
		for _, c := range r.Watches[w.key] {
			problem.parts = append(problem.parts, watchPart{c, r, &r.strata[c.ClassIndex]})
			result.packets, result.edgeCount = result.packets+c.Packets, result.edgeCount+c.Count
		}
	}
	// The stated error is relative to the key's estimate, which is itself off by up to the target.
	lowShare := 1 - forecast.Margin - w.RelativeError/2
	result.goal = goal{floor: max(result.packets*lowShare, w.MinPackets), relativeError: w.RelativeError}
	if result.goal.floor == 0 {
		return result
	}
	problem.goal, problem.packetShare = result.goal, min(result.goal.floor/result.packets, 1)

	current := watchChoice{maxWeight: 1}
	for i := range strata {
		current.maxWeight = max(current.maxWeight, strata[i].weight)
	}
	result.plannedError = problem.computeError(current)
	choice, isFeasible := problem.solve(current)
	if !isFeasible {
		result.gaveWayTo, problem.ignoresBudgets = findMinCause(strata), true
		choice, _ = problem.solve(current)
	}
	result.extraWork = problem.computeExtraWork(choice)
	if isFeasible && choice != current {
		if result.gaveWayTo = s.reserveWatch(&problem, choice, result.extraWork); result.gaveWayTo == "" {
			result.plannedError = problem.computeError(choice)
			s.price.WatchPrices[w.key] = max(s.price.WatchPrices[w.key], choice.variancePrice)
			if choice.maxWeight < current.maxWeight*0.9999 {
				s.price.WatchMaxWeight = choice.maxWeight
			}
		}
	}
	return result
}

// reserveWatch adds the work of choice to the regions, or returns the budget that it would exceed.
func (s *solution) reserveWatch(problem *watchProblem, choice watchChoice, extraWork float64) Constraint {
	work, lowestProbability := s.computeWork(1)
	if work += s.sumWatchWork() + extraWork; work > s.computeBudget() {
		return ConstraintFleetBudget
	}
	added := map[*region]float64{}
	for _, part := range problem.parts {
		added[part.region] += part.Count * problem.computeExtraProbability(part, choice) / part.region.EdgeCount
	}
	for i := range s.regions {
		r := &s.regions[i]
		probability := r.watchProbability + added[r]
		for j := range r.strata {
			probability += r.strata[j].Count / problem.limitWeight(&r.strata[j], choice.maxWeight) / r.EdgeCount
		}
		if s.computeSurgeWork(work, lowestProbability, probability) > s.computeBudget() {
			return ConstraintSurgeBudget
		}
	}
	for r, probability := range added {
		r.watchProbability += probability
	}
	for _, part := range problem.parts {
		part.region.watchWork += part.Load * problem.computeExtraProbability(part, choice)
	}
	return ""
}

func (s *solution) sumWatchWork() float64 {
	work := 0.0
	for i := range s.regions {
		work += s.regions[i].watchWork
	}
	return work
}
