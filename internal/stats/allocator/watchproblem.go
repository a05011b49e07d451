package allocator

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/interval"
)

// watchProblem is one watch's share of a solution. Watched keys are not rounded, so only weights matter.
type watchProblem struct {
	model
	watch
	// The byte part of target is in packets of the key's mean length, and so is minBytePackets, the watch's
	// floor in bytes. The variance in that unit is lengthSpread times that of the key's packets.
	target                       scopeTarget
	minBytePackets, lengthSpread float64
	packets, edgeCount           float64
	// strata holds all strata of the fleet, and parts those edges that carry the key.
	strata []stratum
	parts  []watchPart
	// hasExporter is set if the key is on an edge whose input is already sampled.
	hasExporter bool
}

// watchPart holds edges of any region on which the key has a similar share, and that have similar weights.
type watchPart struct {
	load, packets float64
	// root is the Neyman weight at a multiplier of 1. minWeight and scopeWeight limit the weight.
	root, minWeight, scopeWeight float64
}

// chooseWeights returns the part's weight without and with the watch, if its Neyman weight is scale times root.
func (p *watchPart) chooseWeights(scale, weightLimit float64) (scopeWeight, weight float64) {
	scopeWeight = min(p.scopeWeight, weightLimit)
	return scopeWeight, min(max(scale*p.root, p.minWeight), scopeWeight)
}

// watchChoice is a Lagrange multiplier of the key's variance, with a limit on all weights of the fleet. The limit
// matters because the key could also be on an edge that has sampled none of it.
type watchChoice struct{ varianceMultiplier, maxWeight float64 }

func (s *solution) newWatchProblem(w watch, strata []stratum) *watchProblem {
	p := &watchProblem{model: s.model, watch: w, strata: strata}
	if w.err != nil {
		return p
	}
	bytes := 0.0
	partIndexes := map[uint64]int{}
	for i := range s.regions {
		for _, c := range s.regions[i].Watches[w.key] {
			planned := &s.regions[i].strata[c.GroupIndex]
			key := uint64(findBucket(c.Packets/c.Load, 0))<<32 | uint64(findBucket(planned.weight, 2))<<16 | uint64(findBucket(planned.ownMinWeight, 2))
			index, isFound := partIndexes[key]
			if !isFound {
				index = len(p.parts)
				partIndexes[key] = index
				p.parts = append(p.parts, watchPart{})
			}
			part := &p.parts[index]
			part.load += c.Load
			part.packets += c.Packets
			part.minWeight = max(part.minWeight, planned.ownMinWeight)
			part.scopeWeight = max(part.scopeWeight, planned.weight)
			p.packets += c.Packets
			bytes += c.Bytes
			p.edgeCount += c.Count
			p.hasExporter = p.hasExporter || planned.ExporterRate > 1
		}
	}
	for i := range p.parts {
		p.parts[i].root = computeWatchWeight(p.parts[i].load, p.parts[i].packets, 1)
	}
	p.target.packets = packetTarget{floor: max(p.packets*(1-forecast.Margin), w.MinPackets), relativeError: w.RelativeError}
	if lengths := s.limits.Lengths.resolve(); w.ByteError > 0 {
		mean := lengths.Largest
		if bytes > 0 {
			mean = bytes / p.packets
		}
		p.lengthSpread, p.minBytePackets = lengths.computeMeanSquare(mean)/(mean*mean), w.MinPackets*lengths.Bytes/lengths.Packets/mean
		p.target.bytes = packetTarget{floor: max(p.packets*(1-forecast.Margin), p.minBytePackets), relativeError: w.ByteError, packetBytes: mean, weightFactor: lengths.Limit / mean}
	}
	return p
}

// findWeightRange returns the lowest limit on all weights that the edges' own budgets and exporters allow, and the largest weight.
func (p *watchProblem) findWeightRange() (lowest, highest float64) {
	lowest, highest = 1, 1
	for i := range p.strata {
		lowest = max(lowest, p.strata[i].ownMinWeight)
		highest = max(highest, p.strata[i].weight)
	}
	return lowest, highest
}

// computeErrorRatio returns the larger ratio of computeError to its target.
func (p *watchProblem) computeErrorRatio(choice watchChoice, isMonotonic bool) float64 {
	return -p.target.findMinimum(func(part packetTarget) float64 {
		return -p.computeError(part, choice, isMonotonic) / part.relativeError
	})
}

// computeError returns the relative error stated for the key in the measure of measured, in all but one epoch of 20.
// If isMonotonic is set, it ignores that a low variance can widen the interval.
func (p *watchProblem) computeError(measured packetTarget, choice watchChoice, isMonotonic bool) float64 {
	const (
		// lowEstimateZ is the 95% quantile, widened for the noise in the smoothed p.packets.
		lowEstimateZ = 1.8
		// stratumSpread is the factor by which an edge's weight can exceed that of its part.
		stratumSpread = 1.5
	)
	variance := 0.0
	sampledWeight := 1.0
	scale := 1 / math.Sqrt(choice.varianceMultiplier)
	for i := range p.parts {
		part := &p.parts[i]
		scopeWeight, weight := part.chooseWeights(scale, choice.maxWeight)
		variance += part.packets * (weight - 1)
		sampledWeight = max(sampledWeight, min(stratumSpread*scale*part.root, scopeWeight), weight)
	}
	minPackets := p.MinPackets
	if measured.isBytes() {
		variance, minPackets = variance*p.lengthSpread, p.minBytePackets
	}
	// The error is relative to the key's estimate.
	estimate := max(p.packets-math.Hypot(forecast.Margin*p.packets, lowEstimateZ*math.Sqrt(variance)), p.packets/2)
	target := packetTarget{floor: max(estimate, minPackets)}
	variance *= estimate / max(p.packets, 1)
	if measured.isBytes() {
		// Bytes have no tighter bound for the edges that sampled none.
		return target.computeError(estimate, variance, &interval.Scope{Weight: measured.scaleWeight(p.computeExtraWeight(rates{weight: choice.maxWeight}))})
	}
	scope := &interval.Scope{
		Weight: p.computeExtraWeight(rates{weight: sampledWeight}), UnsampledWeight: p.computeExtraWeight(rates{weight: choice.maxWeight}),
		IsVarianceOverstated: p.hasExporter,
	}
	actual := target.computeError(estimate, variance, scope)
	if isMonotonic {
		return min(actual, target.computeError(estimate, max(variance, scope.UnsampledWeight*scope.UnsampledWeight), scope))
	}
	return actual
}

func (p *watchProblem) computeExtraWork(choice watchChoice) float64 {
	work := 0.0
	for i := range p.strata {
		s := &p.strata[i]
		work += s.Count * s.Load.High * max(1/max(choice.maxWeight, s.ownMinWeight)-1/s.preferredWeight, 0)
	}
	for i := range p.parts {
		scopeWeight, weight := p.parts[i].chooseWeights(1/math.Sqrt(choice.varianceMultiplier), choice.maxWeight)
		work += p.parts[i].load * (1/weight - 1/scopeWeight)
	}
	return work
}

// solve returns the cheapest choice that meets the target, or false.
func (p *watchProblem) solve() (watchChoice, bool) {
	lowest, highest := p.findWeightRange()
	if free := (watchChoice{maxWeight: highest}); p.computeErrorRatio(free, false) <= 1 {
		return watchChoice{maxWeight: maxWeight}, true
	}
	fitChoice := func(weightLimit float64) (watchChoice, bool) {
		// scale is the weight of an edge that carries nothing but the key.
		scale, _ := findLargest(1e-6, weightLimit, func(scale float64) float64 {
			return 1 - p.computeErrorRatio(watchChoice{1 / (scale * scale), weightLimit}, true)
		})
		choice := watchChoice{1 / (scale * scale), weightLimit}
		return choice, p.computeErrorRatio(choice, false) <= 1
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

// solveBestEffort returns the cheapest choice that meets the target. If the edge budget or an exporter
// rules that out, it names which, and returns the choice that would meet the target without them. The
// edges that are not held back then still do their part.
func (p *watchProblem) solveBestEffort() (watchChoice, Constraint) {
	if choice, isFeasible := p.solve(); isFeasible {
		return choice, ""
	}
	lowest, _ := p.findWeightRange()
	cause := ConstraintEdgeBudget
	if lowest > 1 && slices.ContainsFunc(p.strata, func(s stratum) bool { return s.ExporterRate >= lowest }) {
		cause = ConstraintExporterRate
	}
	relaxed := *p
	relaxed.strata = slices.Clone(p.strata)
	relaxed.parts = slices.Clone(p.parts)
	for i := range relaxed.strata {
		relaxed.strata[i].ownMinWeight = 1
	}
	for i := range relaxed.parts {
		relaxed.parts[i].minWeight = 1
	}
	choice, _ := relaxed.solve()
	if cause == ConstraintExporterRate && choice.maxWeight < lowest {
		// The limit on all weights narrows nothing while the exporter's stays above it.
		choice.maxWeight = lowest
	}
	return choice, cause
}
