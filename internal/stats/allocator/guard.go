package allocator

import "github.com/rivermark/sketchmon/internal/traffic"

// The limits in this file keep an error in the solver, or in the limits of another shard, from destroying an epoch.
// They use no shard's share of the budget, and no search for a weight that fits. See journal/bugs/r5-guard-coarse-plans.md.

const (
	// guardFactor is how far a weight may exceed the largest one that the contract and the loads explain.
	guardFactor = 4
	// maxStatedPeak, in packets per second, stands for the enrolled peak, which an edge does not know.
	maxStatedPeak = 1e9
)

// computeWeightLimit returns the largest weight to send for planned, in a fleet of edgeCount edges.
func (s *solution) computeWeightLimit(planned *stratum, edgeCount int) float64 {
	limits := &s.limits
	if limits.MaxLoad == 0 {
		return maxWeight
	}
	// The targets, the edge budget and the exporter bound this weight at any relaxation.
	targetWeight := limits.Relaxation.relaxWeight(planned)
	// On all edges, this weight fits every case of the envelope into the budget.
	uniformWeight := max(limits.MaxLoad, limits.Envelope.ceiling) / limits.Budget
	// This weight fits the edge into its least allowance, and so into the share of a shard that is cut off.
	reservedSamples := min(minAllowance, maxReservedShare*limits.Budget/float64(edgeCount))
	reservedWeight := planned.Load.High * max(s.fleetContract.Budgets.SurgeGrowth, 1) / reservedSamples
	return guardFactor * max(targetWeight, uniformWeight, reservedWeight, planned.StartWeight)
}

// computeWeightLimit returns the largest weight that an edge with load follows. The edge knows neither the fleet's
// budget nor its load, so the limit must keep it within its least allowance even if a surge takes it to its peak.
func (p *Plan) computeWeightLimit(load float64) float64 {
	peakLoad := max(load, traffic.DefaultPeakPacketRate*epochSeconds)
	return max(guardFactor*peakLoad/min(p.Allowance, minAllowance), computeMinEdgeWeight(maxStatedPeak, p.EdgeSampleRate))
}

// IsExhausted reports whether the plan leaves the edge no samples at any load, although the edge budget does. Its
// solver has found no weight that fits, so no budget is kept by following it.
func (p *Plan) IsExhausted() bool {
	const limit = maxWeight / 2
	return p.Weight > limit && computeMinEdgeWeight(traffic.DefaultPeakPacketRate, p.EdgeSampleRate) < limit/minSampleCount
}
