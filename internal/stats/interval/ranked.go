package interval

import "math"

// neighborDeviationCount is how many deviations from a ranked estimate the other estimates of an equal true count can be.
const neighborDeviationCount = 6

// EstimateRanked returns an estimate of the true count that has the rank which selected has among the estimates of counts.
//
// Sampling error spreads the estimates, so selected itself is too far from the others: the 95th percentile of
// equal counts is 1.6 deviations too high. The result is selected, moved towards the mean of its neighbors until
// their spread lacks the sampling variance. A spread within one standard error of that variance counts as none.
// An exact count stays unchanged. journal/percentile-estimate.md compares the alternatives.
func EstimateRanked(counts []Count, selected Estimate) float64 {
	radius := neighborDeviationCount * math.Sqrt(selected.Variance)
	var neighborCount, offsetSum, squareSum, varianceSum float64
	for _, count := range counts {
		if offset := count.Estimate.Value - selected.Value; math.Abs(offset) <= radius {
			neighborCount++
			offsetSum += offset
			squareSum += offset * offset
			varianceSum += count.Estimate.Variance
		}
	}
	if squareSum == 0 {
		return selected.Value
	}
	meanOffset := offsetSum / neighborCount
	observedVariance := (squareSum - offsetSum*meanOffset) / (neighborCount - 1)
	samplingVariance := varianceSum / neighborCount * (1 + math.Sqrt(2/(neighborCount-1)))
	return selected.Value + meanOffset*(1-math.Sqrt(max(1-samplingVariance/observedVariance, 0)))
}
