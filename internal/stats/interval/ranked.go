package interval

import (
	"math"
	"slices"
)

// neighborDeviationCount is how many deviations from a ranked estimate the other estimates of an equal true count can be.
const neighborDeviationCount = 6

// Ranked describes the true count that has some rank among several.
type Ranked struct {
	// Index is that of the estimate with the rank. Among equal estimates, a lower index ranks first.
	Index    int
	Estimate float64
	Interval
}

// Ranker reuses its memory for many calls of Rank. The zero value is ready.
type Ranker struct{ values, candidates []float64 }

// Rank returns the rank-th largest of the true counts, where rank is from 1 to len(estimates). scopes has the
// parameters of each estimate. isUnbounded marks the counts whose true value may be arbitrarily larger; the
// upper bound is infinite if there are at least rank of them.
//
// The lower bound is wrong only if that of one of the len(estimates)-rank+1 smallest true counts
// is, and the upper bound only if that of one of the rank largest is. Each side divides its
// tail probability among those counts, so the result holds for any shape of traffic.
func (r *Ranker) Rank(estimates []Estimate, scopes []Scope, isUnbounded []bool, rank int) (result Ranked) {
	r.values = slices.Grow(r.values[:0], len(estimates))[:len(estimates)]
	for index := range estimates {
		r.values[index] = estimates[index].Value
	}
	selected, tieRank := selectLargest(r.values, rank)
	lowerZ, upperZ := computeScore(TailProbability/float64(len(estimates)-rank+1)), computeScore(TailProbability/float64(rank))
	boundBelow := func(index int) float64 {
		return scopes[index].limitLower(scopes[index].computeLowerBound(estimates[index], lowerZ))
	}
	// At least rank lower bounds reach minLower, and none exceeds its estimate. So the smaller estimates cannot have the result.
	minLower := math.Inf(1)
	r.values, r.candidates = r.values[:0], r.candidates[:0]
	for index, estimate := range estimates {
		upper := math.Inf(1)
		if !isUnbounded[index] {
			upper = scopes[index].limitUpper(scopes[index].computeGammaUpperBound(estimate, upperZ), estimate)
		}
		r.values = append(r.values, upper)
		if estimate.Value == selected {
			if tieRank--; tieRank == 0 {
				result.Index = index
			}
		}
		if estimate.Value > selected || estimate.Value == selected && tieRank >= 0 {
			minLower = min(minLower, boundBelow(index))
		}
	}
	for index, estimate := range estimates {
		if estimate.Value > minLower {
			r.candidates = append(r.candidates, boundBelow(index))
		}
	}
	result.Upper, _ = selectLargest(r.values, rank)
	if result.Lower = minLower; len(r.candidates) >= rank {
		lower, _ := selectLargest(r.candidates, rank)
		result.Lower = max(lower, minLower)
	}
	result.Estimate = min(max(correctRanked(estimates, estimates[result.Index]), result.Lower), result.Upper)
	return result
}

// selectLargest reorders values, and returns the rank-th largest of them and its rank among those that equal it.
func selectLargest(values []float64, rank int) (value float64, tieRank int) {
	for {
		first, middle, last := values[0], values[len(values)/2], values[len(values)-1]
		pivot := max(min(first, middle), min(max(first, middle), last))
		largerCount := moveLargerToFront(values, pivot)
		if rank <= largerCount {
			values = values[:largerCount]
			continue
		}
		values, rank = values[largerCount:], rank-largerCount
		equalCount := moveLargerToFront(values, math.Nextafter(pivot, math.Inf(-1)))
		if rank <= equalCount {
			return pivot, rank
		}
		values, rank = values[equalCount:], rank-equalCount
	}
}

// moveLargerToFront returns the number of values above limit. It has no branch that depends on a value.
func moveLargerToFront(values []float64, limit float64) (count int) {
	for index, value := range values {
		values[index], values[count] = values[count], value
		increment := 0
		if value > limit {
			increment = 1
		}
		count += increment
	}
	return count
}

// correctRanked returns an estimate of the true count that has the rank which selected has among estimates.
//
// Sampling error spreads the estimates, so selected itself is too far from the others: the 95th percentile of
// equal counts is 1.6 deviations too high. The result is selected, moved towards the mean of its neighbors until
// their spread lacks the sampling variance. A spread within one standard error of that variance counts as none.
// An exact count stays unchanged. journal/percentile-estimate.md compares the alternatives.
func correctRanked(estimates []Estimate, selected Estimate) float64 {
	radius := neighborDeviationCount * math.Sqrt(selected.Variance)
	var neighborCount, offsetSum, squareSum, varianceSum float64
	for _, estimate := range estimates {
		if offset := estimate.Value - selected.Value; math.Abs(offset) <= radius {
			neighborCount++
			offsetSum += offset
			squareSum += offset * offset
			varianceSum += estimate.Variance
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
