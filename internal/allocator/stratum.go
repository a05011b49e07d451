package allocator

import (
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/forecast"
)

const (
	// minSampleCount is the number of samples, and of quanta, per epoch below which an
	// edge saves nothing measurable. A quieter edge counts as exactly as its budgets allow.
	minSampleCount = 256
	// edgeBudgetMargin keeps sampling noise from exceeding the edge budget at the peak packet rate.
	edgeBudgetMargin = 1.005
	// byteLimitShare is the share of the byte limit that a summary is planned to fill at most.
	byteLimitShare = 0.9
)

// class describes Count edges of one region that are alike. A single edge is a class too.
type class struct {
	Count float64
	// Load is the mean over the edges.
	Load           forecast.Range
	PeakPacketRate float64
	ExporterRate   float64
	ByteScale      float64
}

// edgePolicy is the part of the problem that an edge can solve by itself.
type edgePolicy struct {
	model
	target         contract.Target
	quantumShare   float64
	edgeSampleRate float64
	byteLimit      float64
	// uniformWeight, if not 0, is the weight of every edge. Only PolicyUniformRounded sets it.
	uniformWeight float64
}

func newEdgePolicy(m model, terms contract.Contract) edgePolicy {
	return edgePolicy{
		model:          m,
		target:         terms.Edge,
		quantumShare:   m.findQuantumShare(terms.Edge),
		edgeSampleRate: terms.Budgets.EdgeSampleRate,
		byteLimit:      float64(terms.Budgets.SummaryBytes),
	}
}

// stratum is a class with the rates chosen for it so far. Each scope's limit narrows them.
type stratum struct {
	class
	rates
	goal     goal
	cubeRoot float64
	// minWeight and minQuantum come from budgets, which outrank targets. minCause explains minWeight.
	minWeight, minQuantum float64
	minCause              Constraint
	// ownMinWeight is minWeight without the fleet budget, which has set work aside for the watches.
	ownMinWeight float64
	// maxWeight is the weight that the limits so far allow without rounding, and at least minWeight.
	maxWeight float64
	maxCause  Constraint
}

// newStratum returns the cheapest rates under the edge's own target and budgets.
// minWeight is the least weight that the fleet's budgets allow, for the reason minCause.
func (p *edgePolicy) newStratum(c class, minWeight float64, minCause Constraint) stratum {
	s := stratum{class: c, goal: p.newGoal(p.target, c.Load.Low), cubeRoot: math.Cbrt(c.Load.Expected)}
	s.minWeight, s.minCause = 1, ConstraintMinSamples
	s.raiseMinWeight(c.ExporterRate, ConstraintExporterRate)
	if ratio := max(c.PeakPacketRate, c.Load.High/epochSeconds) / p.edgeSampleRate; ratio > 1 {
		s.raiseMinWeight(ratio*edgeBudgetMargin, ConstraintEdgeBudget)
	}
	s.ownMinWeight = s.minWeight
	s.raiseMinWeight(minWeight, minCause)

	coarsestStep := c.Load.Expected / minSampleCount
	s.maxWeight, s.maxCause = p.findMaxWeight(s.goal, 0), ConstraintEdgeTarget
	if coarsestStep < s.maxWeight {
		s.maxWeight, s.maxCause = coarsestStep, ConstraintMinSamples
	}
	if p.uniformWeight > 0 {
		s.raiseMinWeight(p.uniformWeight, ConstraintPolicy)
		s.maxWeight = 0
	}
	s.maxWeight = max(s.maxWeight, s.minWeight)

	if !p.isCountSketch {
		s.minQuantum = c.Load.High / math.Pow(byteLimitShare*p.byteLimit/c.ByteScale, 1/byteExponent)
	}
	quantum := coarsestStep
	if s.goal.isSet() {
		quantum = min(quantum, p.quantumShare*s.goal.halfWidth())
	}
	s.quantum = max(p.limitQuantum(s.goal, s.minWeight, quantum), s.minQuantum)
	s.weight = s.maxWeight
	if s.quantum > s.maxWeight {
		s.weight = min(max(p.findMaxWeight(s.goal, s.quantum), s.minWeight), s.maxWeight)
	}
	s.rates = p.chooseRates(&s, rates{maxWeight, s.quantum})
	return s
}

func (s *stratum) raiseMinWeight(weight float64, cause Constraint) {
	if weight > s.minWeight {
		s.minWeight, s.minCause = weight, cause
	}
}

// chooseRates returns the stratum's rates under a further limit on each.
func (m model) chooseRates(s *stratum, limit rates) rates {
	maxWeight := max(min(s.maxWeight, limit.weight), s.minWeight)
	quantum := max(min(s.quantum, limit.quantum), s.minQuantum)
	if quantum <= maxWeight {
		return rates{weight: maxWeight}
	}
	weight := s.weight
	if weight < maxWeight && quantum < s.quantum {
		// The smaller quantum leaves more of the edge's own budget to sampling.
		weight = max(weight, m.findMaxWeight(s.goal, quantum))
	}
	return rates{min(weight, maxWeight), quantum}
}

// narrow makes limit permanent for the stratum.
func (m model) narrow(s *stratum, limit rates, cause Constraint) {
	s.rates = m.chooseRates(s, limit)
	if limit.weight < s.maxWeight {
		s.maxWeight, s.maxCause = max(limit.weight, s.minWeight), cause
	}
}

// applyWatchWeight lowers the stratum's weight to what the watched keys on it ask for.
func (s *stratum) applyWatchWeight(weight float64) {
	if weight = max(weight, s.ownMinWeight); weight < s.weight {
		s.weight, s.minWeight, s.minCause = weight, weight, ConstraintWatch
	}
}

// findBinding returns the constraint that sets the stratum's weight.
func (s *stratum) findBinding() Constraint {
	switch {
	case s.weight <= s.minWeight:
		return s.minCause
	case s.weight < s.maxWeight:
		return ConstraintEdgeTarget
	default:
		return s.maxCause
	}
}

// findMinCause returns the budget behind the largest of the minimum weights and quanta of strata.
func findMinCause(strata []stratum) Constraint {
	cause, largest := ConstraintEdgeBudget, 1.0
	for i := range strata {
		s := &strata[i]
		if s.minWeight > largest {
			cause, largest = s.minCause, s.minWeight
		}
		if s.minQuantum > max(largest, s.weight) && s.quantum <= s.minQuantum {
			cause, largest = ConstraintSummaryBytes, s.minQuantum
		}
	}
	return cause
}
