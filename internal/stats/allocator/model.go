package allocator

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The solver counts packets, samples and bytes per epoch.
const epochSeconds = float64(traffic.EpochDuration / 1e9)

const (
	// maxWeight bounds every weight and quantum, also where no target does.
	maxWeight = 1 << 24

	// A summary of n packets counted in steps of s takes about scale * (n/s)^(3/4) bytes.
	// defaultByteScale is the scale of Zipf traffic in the default dimensions.
	defaultByteScale = 19

	// byteElasticity is the percentage of the samples that is worth 1% of the bytes, both without
	// rounding. journal/allocation-byte-price.md measures the trade.
	byteElasticity = 3

	// collisionShare is the count sketch's collision bound on Zipf traffic, as a share of the scope's packets.
	collisionShare = 2.5e-6
)

// rates holds an edge's two decisions.
type rates struct {
	// weight is the packets per sampled packet, an exporter's sampling included.
	weight float64
	// quantum is the smallest estimate that is sent. It has no effect unless it exceeds weight.
	quantum float64
}

// estimateBytes returns the size of a summary of load packets.
func (r rates) estimateBytes(load, byteScale float64) float64 {
	root := math.Sqrt(load / max(r.weight, r.quantum))
	return byteScale * root * math.Sqrt(root)
}

// computeMinQuantum is the inverse of estimateBytes.
func computeMinQuantum(load, byteScale, byteCount float64) float64 {
	ratio := byteScale / byteCount
	return load * ratio * math.Cbrt(ratio)
}

// model gives the cost of rates, and the variance that answers state for them.
type model struct {
	isCountSketch  bool
	samplesPerByte float64
	// usesLists is false in the solution that gives the quanta as they would be without key lists.
	usesLists bool
}

func newModel(kind traffic.SketchKind, samplesPerByte float64, usesLists bool) model {
	return model{isCountSketch: !sketch.FindKind(kind).ListsKeys(), samplesPerByte: samplesPerByte, usesLists: usesLists}
}

// estimateCost returns the objective for group: sampled packets plus bytes times samplesPerByte. The bytes are at
// the measured scale, so traffic with few keys, where rounding has little to drop, adds little cost for it.
func (m model) estimateCost(r rates, group *stratum) float64 {
	load := group.stableLoad
	byteCount := r.estimateBytes(load, group.ByteScale)
	if m.usesLists && group.ListBytes > 0 {
		// The quantum then governs only the listed keys, whose entries take at most about as much as the list.
		byteCount *= group.ListBytes / (byteCount + group.ListBytes)
	}
	return group.Count * (load/r.weight + m.samplesPerByte*byteCount)
}

// computeSlope returns the variance that sampling adds per packet of a key.
func (m model) computeSlope(weight float64) float64 {
	if m.isCountSketch {
		return interval.CountVarianceFactor * (1/sketch.RowProbability(1/weight) - 1)
	}
	return weight - 1
}

// computeExtraWeight returns an edge's contribution to interval.Scope.Weight.
func (m model) computeExtraWeight(r rates) float64 {
	switch {
	case max(r.weight, r.quantum) <= 1:
		return 0
	case m.isCountSketch:
		return interval.CountWeightFactor * max(1/sketch.RowProbability(1/r.weight), r.quantum)
	default:
		return max(r.weight, r.quantum)
	}
}

// computeExcess bounds the variance that an edge adds to any key, beyond what
// sampling all of the key's packets at scopeWeight, which is at least r.weight, would.
func (r rates) computeExcess(scopeWeight float64) float64 {
	// An estimate y below half the quantum gains y(quantum + weight - 2y), which peaks at a quarter
	// of it. Sampling spreads y, which adds the last term. A summary states y only in steps, and
	// assumes the worse end. TestModelBoundsStatedVariance checks the constants.
	gap := r.quantum - scopeWeight
	if gap <= 0 {
		return 0
	}
	return gap*(gap+(2.2+3.4/r.weight)*r.computeStep())/8 + r.weight*min((0.25+0.4/r.weight)*gap, 0.42*r.weight)
}

// computeStep returns about how far the resolution of a summary's estimates exceeds the weight.
func (r rates) computeStep() float64 { return max(r.quantum/6-1.1*r.weight, 0) }

// computeEdgeError returns the relative error stated for a key at the floor of an edge's
// own scope. Such a key is above the quantum, so it is only rounded to the steps.
func (m model) computeEdgeError(target packetTarget, r rates) float64 {
	step := r.computeStep()
	scope := &interval.Scope{Weight: m.computeExtraWeight(rates{r.weight, r.weight + step})}
	variance := target.floor*m.computeSlope(r.weight) + step*r.quantum/18
	if target.isBytes() {
		// Rounding the mean length adds at most the square of half a step.
		variance += scope.Weight * scope.Weight / 4
		scope.Weight = max(scope.Weight, target.scaleWeight(m.computeExtraWeight(rates{weight: r.weight})))
	}
	return target.computeError(target.floor, variance, scope)
}

// findMaxWeight returns the largest weight, at least 1, at which one edge meets target with quantum.
func (m model) findMaxWeight(target scopeTarget, quantum float64) float64 {
	return min(maxWeight, target.findMinimum(func(part packetTarget) float64 {
		// No interval is narrower than the normal one.
		highest := 1 + part.floor*part.relativeError*part.relativeError/(interval.Z*interval.Z)
		weight, _ := findLargest(1, min(highest, maxWeight), func(weight float64) float64 {
			return part.computeSlack(m.computeEdgeError(part, rates{weight, quantum}))
		})
		return weight
	}))
}
