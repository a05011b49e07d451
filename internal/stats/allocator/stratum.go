package allocator

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

const (
	// minSampleCount is the number of samples, and of quanta, per epoch below which an
	// edge saves nothing measurable. A quieter edge counts as exactly as its budgets allow.
	minSampleCount = 128
	// edgeBudgetMargin keeps sampling noise from exceeding the edge budget at the peak packet rate.
	edgeBudgetMargin = 1.005
	// errorTolerance is the factor by which the solver's searches may exceed a target.
	errorTolerance = 1.002
)

// stratum is an edgeGroup with the rates chosen for it so far.
type stratum struct {
	edgeGroup
	rates
	// target is that of each edge.
	target *contract.Target
	// binding is the constraint that sets the weight.
	binding Constraint
	// stableLoad sets the quantum, and cubeRoot is its cube root.
	stableLoad, cubeRoot float64
	size                 int
	// minWeight and minQuantum come from budgets, which outrank targets. minCause explains minWeight.
	minWeight, minQuantum float64
	minCause              Constraint
	// forcedWeight is the expected Observation.ForcedWeight. No choice of rates lowers it.
	forcedWeight float64
	// ownMinWeight is minWeight without the fleet budget: that of the edge budget and the exporter.
	ownMinWeight float64
	// edgeWeight is the largest that meets the edge's own target at Load.Lowest.
	edgeWeight float64
	// preferredWeight is the weight if the fleet budget does not bind. It is at most maxWeights.Low.
	preferredWeight float64
	// maxWeights covers the targets of the edge, its region and the fleet. Each is at least ownMinWeight.
	maxWeights targetWeights
	// maxScopeWeights is maxWeights without the edge's own target.
	maxScopeWeights targetWeights
}

// targetWeights holds the largest weight that meets a target with no variance to spare, at four loads.
type targetWeights struct {
	// Lowest is at the lowest forecast.
	Lowest float64
	// Low is at the low forecast. A larger weight leaves the target unmet.
	Low float64
	// Median is at the last hour's median load.
	Median float64
	// Recovered is at the larger of the median and the expected load.
	Recovered float64
}

func (w targetWeights) limit(other targetWeights) targetWeights {
	return targetWeights{min(w.Lowest, other.Lowest), min(w.Low, other.Low), min(w.Median, other.Median), min(w.Recovered, other.Recovered)}
}

// findTargetWeights applies findWeight to the four loads. medianScale is envelope.MedianScale.
func findTargetWeights(load forecast.Range, medianScale float64, findWeight func(load float64) float64) targetWeights {
	median := load.Usual * medianScale
	weights := targetWeights{Lowest: findWeight(load.Lowest), Low: findWeight(load.Low), Median: findWeight(median)}
	if weights.Recovered = weights.Median; load.Expected > median {
		weights.Recovered = findWeight(load.Expected)
	}
	return weights
}

// computeMinEdgeWeight returns the least weight that keeps packetRate within an edge budget of sampleRate.
func computeMinEdgeWeight(packetRate, sampleRate float64) float64 {
	if packetRate <= sampleRate {
		return 1
	}
	return packetRate / sampleRate * edgeBudgetMargin
}

// ComputeMinWeight returns the least weight that keeps each edge within sampleRate at its peak.
func (g *edgeGroup) ComputeMinWeight(sampleRate float64) float64 {
	return computeMinEdgeWeight(max(g.PeakPacketRate, g.Load.High/epochSeconds), sampleRate)
}

// computeMaxEdgeQuantum returns the largest quantum that an edge's own target allows at load.
func (m model) computeMaxEdgeQuantum(target scopeGoal, load float64) float64 {
	return m.limitEdgeQuantum(new(m.newScopeTarget(target, load)), load)
}

// limitEdgeQuantum is computeMaxEdgeQuantum for the target at load.
func (m model) limitEdgeQuantum(target *scopeTarget, load float64) float64 {
	if m.isCountSketch {
		return 0
	}
	return min(target.computeMaxQuantum(), load/minSampleCount)
}

// findMaxEdgeWeight returns the largest weight that an edge's own target allows at load.
func (s *solution) findMaxEdgeWeight(planned *stratum, load float64) float64 {
	target := s.model.newScopeTarget(planned.getGoal(), load)
	return s.model.findMaxWeight(target, s.model.limitEdgeQuantum(&target, load))
}

// newStratum returns the coarsest rates under the own target and budgets of edges in region r.
func (s *solution) newStratum(group edgeGroup, r *region) stratum {
	budgets := s.fleetContract.Budgets
	stableLoad := group.Load.FindStable()
	group.Load = s.limits.Envelope.Baseline.applyToEdge(group.Load)
	planned := stratum{
		edgeGroup:    group,
		target:       &r.targets.Edge,
		stableLoad:   stableLoad,
		cubeRoot:     math.Cbrt(stableLoad),
		size:         forecast.FindSize(group.Load.Usual),
		minWeight:    1,
		minCause:     ConstraintMinSamples,
		forcedWeight: group.ForcedShare * group.Load.Expected,
	}
	planned.raiseMinWeight(group.ExporterRate, ConstraintExporterRate)
	planned.raiseMinWeight(group.ComputeMinWeight(budgets.EdgeSampleRate), ConstraintEdgeBudget)
	planned.ownMinWeight = planned.minWeight
	if !s.model.isCountSketch {
		planned.minQuantum = computeMinQuantum(group.Load.High, group.ByteScale, summary.EstimateUsableBytes(float64(budgets.SummaryBytes)/max(group.DirectionCount, 1)))
	}
	planned.rates = rates{maxWeight, s.model.computeMaxEdgeQuantum(planned.getGoal(), stableLoad)}
	planned.edgeWeight = s.findMaxEdgeWeight(&planned, group.Load.Lowest)
	planned.narrow(rates{planned.edgeWeight, maxWeight}, ConstraintEdgeTarget)
	savingLoad := stableLoad
	if group.IsStarting {
		savingLoad = assumedEdgeRate * epochSeconds // The edge is unlikely to stay quiet, so it gets the largest weight that the targets allow.
	}
	planned.narrow(rates{savingLoad / minSampleCount, maxWeight}, ConstraintMinSamples)
	if group.FixedWeight > 0 {
		planned.minWeight = max(group.FixedWeight, group.ExporterRate)
		planned.minCause = ConstraintPolicy
		planned.narrow(rates{1, maxWeight}, ConstraintPolicy)
	}
	return planned
}

// findMaxWeights sets planned.maxWeights, given those of its region and the fleet. Without needsMedian, only Lowest and Low are valid.
func (s *solution) findMaxWeights(planned *stratum, scopeWeights targetWeights, needsMedian bool) {
	findWeight := func(load float64) float64 {
		if load == planned.Load.Lowest || !needsMedian && load != planned.Load.Low {
			return planned.edgeWeight
		}
		return s.findMaxEdgeWeight(planned, load)
	}
	weights := findTargetWeights(planned.Load, s.limits.Envelope.MedianScale, findWeight).limit(scopeWeights)
	planned.maxScopeWeights = scopeWeights
	planned.maxWeights = targetWeights{
		max(weights.Lowest, planned.ownMinWeight), max(weights.Low, planned.ownMinWeight),
		max(weights.Median, planned.ownMinWeight), max(weights.Recovered, planned.ownMinWeight),
	}
}

func (s *stratum) raiseMinWeight(weight float64, cause Constraint) {
	if weight > s.minWeight {
		s.minWeight = min(weight, maxWeight)
		s.minCause = cause
	}
}

// limitRates returns the stratum's rates, lowered to limit as far as the budgets allow.
func (s *stratum) limitRates(limit rates) rates {
	return rates{max(min(s.weight, limit.weight), s.minWeight), max(min(s.quantum, limit.quantum), s.minQuantum)}
}

// computeForcedVariance returns the variance that the forcedWeight of the edges of s adds to any key.
func (m model) computeForcedVariance(s *stratum) float64 {
	variance := s.Count * s.forcedWeight * s.forcedWeight
	if m.isCountSketch {
		// Rounding adds at most an eighth of that to a cell.
		return interval.CountVarianceFactor * variance / 8
	}
	return variance
}

// narrow makes limit, which cause demands, permanent.
func (s *stratum) narrow(limit rates, cause Constraint) {
	if limit.weight <= s.minWeight {
		s.binding = s.minCause
	} else if limit.weight < s.weight || s.binding == "" {
		s.binding = cause
	}
	s.rates = s.limitRates(limit)
}

// applyWatchWeight lowers the stratum's weight to what the watched keys on it ask for.
func (s *stratum) applyWatchWeight(weight float64) {
	if weight = max(weight, s.ownMinWeight); weight < s.weight && s.FixedWeight == 0 {
		s.weight = weight
		s.binding = ConstraintWatch
	}
}

// findMinWeight returns the largest minimum weight of strata, and the budget behind it.
func findMinWeight(strata []stratum) (weight float64, cause Constraint) {
	weight = 1
	cause = ConstraintEdgeBudget
	for i := range strata {
		if s := &strata[i]; s.minWeight > weight {
			weight = s.minWeight
			cause = s.minCause
		}
	}
	return weight, cause
}

// findMissCause returns the budget that keeps strata from meeting target.
func (m model) findMissCause(strata []stratum, target scopeTarget) Constraint {
	weight, cause := findMinWeight(strata)
	isForced := slices.ContainsFunc(strata, func(s stratum) bool { return s.forcedWeight > max(s.weight, s.minQuantum) })
	computeSlack := func(part packetTarget) float64 {
		return part.relativeError*errorTolerance - m.computeEdgeError(part, rates{weight: weight})
	}
	switch {
	case target.findMinimum(computeSlack) < 0:
		return cause
	case isForced && !m.isCountSketch:
		return ConstraintDistinctKeys
	case isForced || slices.ContainsFunc(strata, func(s stratum) bool { return s.minQuantum > s.weight }):
		return ConstraintSummaryBytes
	default:
		return cause
	}
}
