package allocator

import "math"

// lengthFactor is what rounding mean lengths multiplies the variance of bytes by. Under a byte target, an entry that is
// rounded or has a few samples has at least 4 codes, of which the first two are a ninth of the range apart.
const lengthFactor = 1 + 1.0/9

// scopeVariance bounds the variance of a key at the floor of target, if no edge's weight exceeds scopeWeight.
// TestModelBoundsStatedByteVariance checks the bounds for bytes.
type scopeVariance struct {
	target      *packetTarget
	scopeWeight float64
	// excess is beyond sampling at scopeWeight. For bytes, spreadExcess is beyond sampling at lengthFactor times that.
	excess, spreadExcess float64
}

// addEdges adds count edges with r, and forcedVariance.
func (v *scopeVariance) addEdges(r rates, count, forcedVariance float64) {
	if !v.target.isBytes() || max(r.weight, r.quantum) <= 1 {
		v.excess += count*r.computeExcess(v.scopeWeight) + forcedVariance
		v.spreadExcess += forcedVariance
		return
	}
	// The lowest level states the square of its estimate, which is one more for each packet than its variance.
	quantum := lengthFactor*max(r.quantum, r.weight) + 1
	// Rounding the length of an entry adds at most one weight squared, and nothing beyond a higher scopeWeight.
	lengthVariance := r.weight * min(math.Dim(lengthFactor*r.weight, v.scopeWeight)/(lengthFactor-1), r.weight)
	v.excess += count*(rates{r.weight, quantum}.computeExcess(v.scopeWeight)+lengthVariance) + forcedVariance
	v.spreadExcess += count*rates{lengthFactor * r.weight, quantum}.computeExcess(lengthFactor*v.scopeWeight) + forcedVariance
}

// computeTotal returns the bound. Of the two for bytes, the first is lower if few edges have the largest weight.
func (v *scopeVariance) computeTotal(m model) float64 {
	total := v.target.floor*m.computeSlope(v.scopeWeight) + v.excess
	if v.target.isBytes() {
		return min(total, v.target.floor*m.computeSlope(lengthFactor*v.scopeWeight)+v.spreadExcess)
	}
	return total
}
