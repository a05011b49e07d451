package allocator

// lengthFactor is the most by which rounding mean lengths multiplies the variance of bytes. The worst entry
// has 7 samples and, under a byte target, 16 codes, of which the first two are 1/225 of the range apart.
const lengthFactor = 1 + 7.0/225

// computeSamplingVariance returns the variance of a key at the floor of target, if all its packets are sampled at scopeWeight.
func (m model) computeSamplingVariance(target *packetTarget, scopeWeight float64) float64 {
	if target.isBytes() && scopeWeight > 1 {
		scopeWeight *= lengthFactor
	}
	return target.floor * m.computeSlope(scopeWeight)
}

// computeExcess is rates.computeExcess in the target's unit. TestModelBoundsStatedByteVariance checks it for bytes.
func (target *packetTarget) computeExcess(r rates, scopeWeight float64) float64 {
	if !target.isBytes() || max(r.weight, r.quantum) <= 1 {
		return r.computeExcess(scopeWeight)
	}
	return rates{lengthFactor * r.weight, lengthFactor * r.quantum}.computeExcess(lengthFactor * scopeWeight)
}
