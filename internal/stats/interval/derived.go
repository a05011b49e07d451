package interval

import "math"

// Count is one key's estimate in one period, with the parameters of its interval.
type Count struct {
	Estimate Estimate
	Scope    Scope
}

// BoundDifference returns the interval of current - baselineScale*baseline, for counts of
// disjoint periods. It joins the margins of the two gamma intervals in quadrature (the method
// of variance estimates recovery). Counted loss and excess are no random errors, so they are added in full.
func BoundDifference(current, baseline Count, baselineScale, tailProbability float64) Interval {
	currentBelow, currentAbove, currentLoss := current.computeMargins(tailProbability)
	baselineBelow, baselineAbove, baselineLoss := baseline.computeMargins(tailProbability)
	difference := current.Estimate.Value - baselineScale*baseline.Estimate.Value
	return Interval{
		Lower: difference - math.Hypot(currentBelow, baselineScale*baselineAbove) - baselineScale*baselineLoss - current.Scope.Excess,
		Upper: difference + math.Hypot(currentAbove, baselineScale*baselineBelow) + currentLoss + baselineScale*baseline.Scope.Excess,
	}
}

// computeMargins returns the distances from the estimate to its bounds without loss or excess, and an upper bound on the loss.
func (c Count) computeMargins(tailProbability float64) (below, above, loss float64) {
	z := computeScore(tailProbability)
	loss = computeGammaQuantile(c.Scope.Loss, z)
	c.Scope.Loss = Estimate{}
	return c.Estimate.Value - c.Scope.computeLowerBound(c.Estimate, z), c.Scope.computeGammaUpperBound(c.Estimate, z) - c.Estimate.Value, loss
}

// ComputeSelectedTail returns the tail probability of a difference that was chosen, by any rule,
// as one of rowCount rows. Each key is tested in proportion to its share of the two periods'
// traffic. The shares of all keys sum to 1, so on each side at most TailProbability*rowCount
// keys are expected to miss, listed or not. A lower bound stands in for the unknown share.
func ComputeSelectedTail(current, baseline Count, rowCount int) float64 {
	both := current.Scope.Add(baseline.Scope)
	both.Excess = 0 // The shares are of what was counted.
	lower := both.BoundSelected(current.Estimate.Add(baseline.Estimate), rowCount, both.Total).Lower
	return TailProbability * min(1, float64(rowCount)*max(lower, 1)/max(both.Total, 1))
}
