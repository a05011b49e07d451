package allocator

import (
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/interval"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The solver counts packets, samples and bytes per epoch.
const epochSeconds = float64(traffic.EpochDuration / 1e9)

const (
	// maxWeight bounds every weight, also where no target does.
	maxWeight = 1 << 20

	// A summary of n packets counted in steps of s takes about scale * (n/s)^byteExponent
	// bytes. defaultByteScale is the scale of Zipf traffic in the default dimensions.
	byteExponent     = 0.8
	defaultByteScale = 22
)

// defaultBytePrice is the cost of one summary byte, in sampled packets. journal/allocation-byte-price.md measures the trade.
var defaultBytePrice = 1.5

// rates holds an edge's two decisions.
type rates struct {
	// weight is the packets per sampled packet, an exporter's sampling included.
	weight float64
	// quantum is 0 for no rounding, and above weight otherwise.
	quantum float64
}

// estimateBytes returns the size of a summary of load packets.
func (r rates) estimateBytes(load, byteScale float64) float64 {
	return byteScale * math.Pow(load/max(r.weight, r.quantum), byteExponent)
}

// estimateCost returns the objective for one edge: sampled packets plus priced bytes.
func (m model) estimateCost(r rates, load float64) float64 {
	return load/r.weight + m.bytePrice*r.estimateBytes(load, defaultByteScale)
}

// goal is a target in packets: a key of floor packets gets a bound within relativeError.
// The zero value sets no target.
type goal struct {
	floor, relativeError float64
	// fixedVariance is stated for every key, at any rates.
	fixedVariance float64
}

func (g goal) isSet() bool { return g.relativeError > 0 }

// halfWidth returns the widest allowed distance from an estimate to its bounds.
func (g goal) halfWidth() float64 { return g.floor * g.relativeError }

// computeBudget returns the variance that an interval can state within the goal.
func (g goal) computeBudget(extraWeight float64) float64 {
	return interval.ComputeVarianceBudget(g.floor, g.relativeError, extraWeight) - g.fixedVariance
}

// computeError returns the relative error stated for a key at the floor.
func (g goal) computeError(variance, extraWeight float64) float64 {
	scope := interval.Scope{Weight: extraWeight, IsTotalInexact: true}
	return scope.Bound(interval.Estimate{Value: g.floor, Variance: variance + g.fixedVariance}).Upper/g.floor - 1
}

// model gives the cost of rates, and the variance that answers state for them.
type model struct {
	isCountSketch bool
	bytePrice     float64
}

// collisionShare is the count sketch's collision bound on Zipf traffic, as a share of the scope's packets.
const collisionShare = 2.5e-6

func (m model) newGoal(target contract.Target, scopePackets float64) goal {
	g := goal{floor: target.Floor(scopePackets), relativeError: target.RelativeError}
	if m.isCountSketch {
		// No rate reduces collisions, so they are not allowed to claim the whole budget.
		deviation := min(collisionShare*scopePackets, 0.8*g.halfWidth()) / interval.Z
		g.fixedVariance = deviation * deviation
	}
	return g
}

// computeSlope returns the variance that sampling adds per packet of a key.
func (m model) computeSlope(weight float64) float64 {
	if m.isCountSketch {
		return interval.CountVarianceFactor * (1/sketch.RowProbability(1/weight) - 1)
	}
	return weight - 1
}

// computeExtraWeight returns the edge's contribution to interval.Scope.Weight.
func (m model) computeExtraWeight(r rates) float64 {
	if r.weight == 1 {
		return r.quantum // An exact count has no uncertainty.
	}
	if m.isCountSketch {
		return interval.CountWeightFactor / sketch.RowProbability(1/r.weight)
	}
	return max(r.weight, r.quantum)
}

// computeExcess bounds the variance that an edge adds to any key, beyond what
// sampling all of the key's packets at scopeWeight, which is at least r.weight, would.
func (m model) computeExcess(r rates, scopeWeight float64) float64 {
	// An estimate y below the quantum gains y(quantum - y), which peaks at half the quantum.
	// Sampling spreads y, and a summary states y in steps of a third of a large quantum.
	reach := max(r.quantum-scopeWeight, 0)
	return reach*(reach+max(r.quantum/3-r.weight, 0))/4 + r.weight*min(0.4*reach, r.weight/4)
}

// computeEdgeVariance returns the variance of a key at the floor of an edge's own scope.
// Such a key is above the quantum, so it is only rounded to steps of a third of that.
func (m model) computeEdgeVariance(g goal, r rates) float64 {
	return g.floor*m.computeSlope(r.weight) + r.quantum*r.quantum/36
}

// computeEdgeError returns the relative error stated for a key at the floor of an edge's own scope.
func (m model) computeEdgeError(g goal, r rates) float64 {
	return g.computeError(m.computeEdgeVariance(g, r), m.computeExtraWeight(r))
}

// computeSlack returns the variance budget that one edge leaves unused in its own scope.
func (m model) computeSlack(g goal, r rates) float64 {
	return g.computeBudget(m.computeExtraWeight(r)) - m.computeEdgeVariance(g, r)
}

// findMaxWeight returns the largest weight, at least 1, at which one edge meets g with quantum.
func (m model) findMaxWeight(g goal, quantum float64) float64 {
	if !g.isSet() {
		return maxWeight
	}
	if quantum > 0 {
		return 1 + max(m.computeSlack(g, rates{1, quantum}), 0)/g.floor
	}
	weight, _ := findLargest(1, min(1+max(g.computeBudget(0), 0)/g.floor, maxWeight), func(weight float64) float64 {
		return m.computeSlack(g, rates{weight: weight})
	})
	return weight
}

// limitQuantum returns the largest quantum, up to quantum, at which one edge meets g with weight, or 0.
func (m model) limitQuantum(g goal, weight, quantum float64) float64 {
	if m.isCountSketch || quantum <= weight {
		return 0
	}
	if !g.isSet() {
		return quantum
	}
	quantum, isFeasible := findLargest(weight, quantum, func(quantum float64) float64 {
		return m.computeSlack(g, rates{weight, quantum})
	})
	if !isFeasible {
		return 0
	}
	return quantum
}

// findQuantumShare returns the cheapest quantum for an edge under its own target alone, as
// a share of the target's half-width. That problem hardly depends on the load, so one share serves all edges.
func (m model) findQuantumShare(target contract.Target) float64 {
	if !target.IsSet() || m.bytePrice == 0 {
		return 0
	}
	load := target.MinPackets / max(target.MinShare, 0.001)
	g := m.newGoal(target, load)
	return findCheapest(0.01, 0.5, func(share float64) float64 {
		quantum := share * g.halfWidth()
		return m.estimateCost(rates{m.findMaxWeight(g, quantum), quantum}, load)
	})
}
