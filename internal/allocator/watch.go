package allocator

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/forecast"
	"github.com/rivermark/sketchmon/internal/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// WatchedKey is the key of a contract.Watch.
type WatchedKey struct {
	Dimension traffic.Dimension
	Key       traffic.Key
}

// watch is a contract.Watch with its index in the contract and its key, or the reason that it has none.
type watch struct {
	contract.Watch
	index int
	key   WatchedKey
	err   error
}

var errCountSketch = errors.New("the count sketch cannot single out a key; use the keyed sketch")

func resolveWatches(config Config, watches []contract.Watch) []watch {
	resolved := make([]watch, len(watches))
	for i, w := range watches {
		resolved[i] = watch{w, i, WatchedKey{Dimension: w.Dimension}, errCountSketch}
		if config.Sketch != traffic.SketchCount {
			resolved[i].key.Key, resolved[i].err = config.ParseKey(w.Dimension, w.Key)
		}
	}
	return resolved
}

// listWatchedKeys returns the distinct keys of the watches that have one.
func listWatchedKeys(watches []watch) []WatchedKey {
	var keys []WatchedKey
	for _, w := range watches {
		if w.err == nil && !slices.Contains(keys, w.key) {
			keys = append(keys, w.key)
		}
	}
	return keys
}

// watchResult is the outcome of planning for a watch.
type watchResult struct {
	watch
	goal               goal
	packets, edgeCount float64
	// isPlanned is set if the solution pays extraWork, in sampled packets, for the watch.
	isPlanned    bool
	extraWork    float64
	plannedError float64
	gaveWayTo    Constraint
}

// computeWatchWeight returns the Neyman weight of edges that carry packets of a watched
// key within load, at a price in sampled packets per unit of the key's variance.
func computeWatchWeight(load, packets, variancePrice float64) float64 {
	return math.Sqrt(load / (variancePrice * packets))
}

// chooseWatchWeight returns the weight of those edges of s that c holds, if the scopes ask for scopeWeight.
func (s *stratum) chooseWatchWeight(c watchClass, variancePrice, scopeWeight float64) float64 {
	return min(scopeWeight, max(computeWatchWeight(c.Load, c.Packets, variancePrice), s.ownMinWeight))
}

// addWatchWork sets watchWork and watchProbability. An edge with several watched keys counts for each.
func (r *region) addWatchWork(prices map[WatchedKey]float64) {
	r.watchWork, r.watchProbability = 0, 0
	// The order is fixed, so that the sums do not vary in their last bits.
	for _, key := range slices.SortedFunc(maps.Keys(r.Watches), WatchedKey.compare) {
		for _, c := range r.Watches[key] {
			s := &r.strata[c.ClassIndex]
			added := 1/s.chooseWatchWeight(c, prices[key], s.weight) - 1/s.weight
			r.watchWork, r.watchProbability = r.watchWork+c.Load*added, r.watchProbability+c.Count*added/r.EdgeCount
		}
	}
}

func (k WatchedKey) compare(other WatchedKey) int {
	return cmp.Or(cmp.Compare(k.Dimension, other.Dimension), k.Key.Compare(other.Key))
}

// watchProblem is one watch's share of a solution. Watched keys are not rounded, so only weights matter.
type watchProblem struct {
	model
	watchResult
	// strata holds all strata of the fleet, and parts those edges that carry the key.
	strata []stratum
	parts  []watchPart
}

type watchPart struct {
	watchClass
	stratum stratum
}

// watchChoice is a price of variance, with a limit on all weights of the fleet. The limit
// matters because the key could also be on an edge that has sampled none of it.
type watchChoice struct{ variancePrice, maxWeight float64 }

func (s *solution) newWatchProblem(w watch, strata []stratum) *watchProblem {
	p := &watchProblem{model: s.policy.model, watchResult: watchResult{watch: w}, strata: strata}
	if w.err != nil {
		return p
	}
	for i := range s.regions {
		for _, c := range s.regions[i].Watches[w.key] {
			p.parts = append(p.parts, watchPart{c, s.regions[i].strata[c.ClassIndex]})
			p.packets, p.edgeCount = p.packets+c.Packets, p.edgeCount+c.Count
		}
	}
	p.goal = goal{floor: max(p.packets*(1-forecast.Margin), w.MinPackets), relativeError: w.RelativeError}
	return p
}

// findWeightRange returns the lowest limit on all weights that the budgets allow, and the largest weight.
func (p *watchProblem) findWeightRange() (lowest, highest float64) {
	lowest, highest = 1, 1
	for i := range p.strata {
		lowest, highest = max(lowest, p.strata[i].minWeight), max(highest, p.strata[i].weight)
	}
	return lowest, highest
}

// computeError returns the relative error stated for the key, in all but one epoch of 20.
// If isMonotonic is set, it ignores that a low variance can widen the interval.
func (p *watchProblem) computeError(choice watchChoice, isMonotonic bool) float64 {
	const (
		lowEstimateZ = 1.645
		// classSpread is the factor by which an edge's weight can exceed that of its watchClass.
		classSpread = 1.5
	)
	variance, sampledWeight, scope := 0.0, 1.0, new(interval.Scope)
	for i := range p.parts {
		part := &p.parts[i]
		scopeWeight := min(part.stratum.weight, choice.maxWeight)
		weight := part.stratum.chooseWatchWeight(part.watchClass, choice.variancePrice, scopeWeight)
		variance += part.Packets * p.computeSlope(weight)
		sampledWeight = max(sampledWeight, min(classSpread*computeWatchWeight(part.Load, part.Packets, choice.variancePrice), scopeWeight), weight)
		scope.IsVarianceOverstated = scope.IsVarianceOverstated || part.stratum.ExporterRate > 1
	}
	// The error is relative to the key's estimate.
	estimate := max(p.packets*(1-forecast.Margin)-lowEstimateZ*math.Sqrt(variance), p.packets/2)
	g := goal{floor: max(estimate, p.MinPackets)}
	variance *= estimate / max(p.packets, 1)
	scope.Weight, scope.UnsampledWeight = p.computeExtraWeight(rates{weight: sampledWeight}), p.computeExtraWeight(rates{weight: choice.maxWeight})
	actual := g.computeError(estimate, variance, scope)
	if isMonotonic {
		return min(actual, g.computeError(estimate, max(variance, scope.UnsampledWeight*scope.UnsampledWeight), scope))
	}
	return actual
}

func (p *watchProblem) computeExtraWork(choice watchChoice) float64 {
	work := 0.0
	for i := range p.strata {
		s := &p.strata[i]
		work += s.Count * s.Load.High * max(1/choice.maxWeight-1/s.weight, 0)
	}
	for i := range p.parts {
		part := &p.parts[i]
		scopeWeight := min(part.stratum.weight, choice.maxWeight)
		work += part.Load * (1/part.stratum.chooseWatchWeight(part.watchClass, choice.variancePrice, scopeWeight) - 1/scopeWeight)
	}
	return work
}

// solve returns the cheapest choice that meets the goal, or false.
func (p *watchProblem) solve() (watchChoice, bool) {
	lowest, highest := p.findWeightRange()
	if free := (watchChoice{maxWeight: highest}); p.computeError(free, false) <= p.goal.relativeError {
		return watchChoice{maxWeight: maxWeight}, true
	}
	fitChoice := func(weightLimit float64) (watchChoice, bool) {
		// scale is the weight of an edge that carries nothing but the key.
		scale, _ := findLargest(1e-6, weightLimit, func(scale float64) float64 {
			return p.goal.relativeError - p.computeError(watchChoice{1 / (scale * scale), weightLimit}, true)
		})
		choice := watchChoice{1 / (scale * scale), weightLimit}
		return choice, p.computeError(choice, false) <= p.goal.relativeError
	}
	choice, isFeasible := fitChoice(findCheapest(lowest, highest, func(weightLimit float64) float64 {
		choice, isFeasible := fitChoice(weightLimit)
		if !isFeasible {
			return math.Inf(1)
		}
		return p.computeExtraWork(choice)
	}))
	if choice.maxWeight > highest*0.9999 {
		choice.maxWeight = maxWeight
	}
	return choice, isFeasible
}

// refuse sets the work that the goal would add without the budget that it gives way to:
// the edges' own limits if those alone rule it out, and otherwise fleetCause.
func (p *watchProblem) refuse(fleetCause Constraint) {
	unlimited := *p
	unlimited.strata, unlimited.parts = slices.Clone(p.strata), slices.Clone(p.parts)
	for i := range unlimited.strata {
		unlimited.strata[i].minWeight = unlimited.strata[i].ownMinWeight
	}
	p.gaveWayTo = fleetCause
	choice, isFeasible := unlimited.solve()
	if !isFeasible {
		p.gaveWayTo = ConstraintEdgeBudget
		if lowest, _ := unlimited.findWeightRange(); slices.ContainsFunc(p.strata, func(s stratum) bool { return s.ExporterRate >= lowest }) {
			p.gaveWayTo = ConstraintExporterRate
		}
		for i := range unlimited.strata {
			unlimited.strata[i].minWeight = 1
		}
		for i := range unlimited.parts {
			unlimited.parts[i].stratum.ownMinWeight = 1
		}
		choice, _ = unlimited.solve()
	}
	p.extraWork = unlimited.computeExtraWork(choice)
}

// priceWatches sets the price of each watch that the edges' budgets allow, whatever the fleet's work comes to.
func (s *solution) priceWatches(watches []watch) {
	if len(watches) == 0 {
		return
	}
	earlier, strata := s.watches, s.listStrata()
	s.watches, s.price.WatchPrices = nil, map[WatchedKey]float64{}
	for i, w := range watches {
		p := s.newWatchProblem(w, strata)
		// A watch whose price was paid in an earlier round, and then outgrew the budget, still counts as planned.
		p.isPlanned = earlier != nil && earlier[i].isPlanned
		if p.goal.floor > 0 {
			if choice, isFeasible := p.solve(); isFeasible {
				p.isPlanned, p.extraWork = true, p.computeExtraWork(choice)
				s.price.WatchPrices[w.key] = max(s.price.WatchPrices[w.key], choice.variancePrice)
				s.price.WatchMaxWeight = min(s.price.WatchMaxWeight, choice.maxWeight)
			} else {
				_, cause := findMinWeight(strata)
				p.refuse(cause)
			}
		}
		s.watches = append(s.watches, p.watchResult)
	}
	s.applyPrice()
}

// refuseWatches reports watches, for which the solution was not planned, with their prices.
func (s *solution) refuseWatches(watches []watch, cause Constraint) {
	strata := s.listStrata()
	for _, w := range watches {
		p := s.newWatchProblem(w, strata)
		if p.goal.floor > 0 {
			p.refuse(cause)
		}
		s.watches = append(s.watches, p.watchResult)
	}
	s.checkWatches()
}

// checkWatches sets each watch's error under the final weights, and restores the contract's order.
func (s *solution) checkWatches() {
	if len(s.watches) == 0 {
		return
	}
	strata := s.listStrata()
	for i := range s.watches {
		result := &s.watches[i]
		p := s.newWatchProblem(result.watch, strata)
		if p.goal.floor == 0 {
			continue
		}
		_, highest := p.findWeightRange()
		result.plannedError = p.computeError(watchChoice{s.price.WatchPrices[p.key], highest}, false)
		result.gaveWayTo = newAccuracy(p.goal, result.plannedError, cmp.Or(result.gaveWayTo, s.price.BudgetCause)).GaveWayTo
	}
	slices.SortFunc(s.watches, func(a, b watchResult) int { return a.index - b.index })
}
