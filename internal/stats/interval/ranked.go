package interval

import "math"

// neighborDeviationCount is how many deviations from a ranked estimate the other estimates of an equal true count can be.
const neighborDeviationCount = 6

// Ranked describes the true count that has some rank among several.
type Ranked struct {
	// Index is that of the estimate with the rank. Among equal estimates, a lower index ranks first.
	Index    int
	Estimate float64
	Interval
}

// Ranker finds one rank in many series that have the same scopes. It is not safe for concurrent use.
//
// The lower bound is wrong only if that of one of the len(scopes)-rank+1 smallest true counts
// is, and the upper bound only if that of one of the rank largest is. Each side divides its
// tail probability among those counts, so the result holds for any shape of traffic.
type Ranker struct {
	scopes         []Scope
	isUnbounded    []bool
	rank           int
	lowerZ, upperZ float64
	// additions follows scopes. It is a sixth of their size, and so stays in the processor's cache.
	additions []upperAddition
	// The other fields are memory for Rank.
	values, lowers []float64
	indexes        []int32
}

// upperAddition is what computeGammaUpperBound adds to an estimate: variance, and from minValue to maxValue.
// maxValue is infinite if the bound has further terms.
type upperAddition struct{ minValue, maxValue, variance float64 }

// NewRanker returns the Ranker of the rank-th largest count, where rank is from 1 to len(scopes). scopes has the parameters of each count.
// isUnbounded marks the counts whose true value may be arbitrarily larger; the upper bound is infinite if there are at least rank of them.
func NewRanker(scopes []Scope, isUnbounded []bool, rank int) *Ranker {
	r := &Ranker{
		scopes: scopes, isUnbounded: isUnbounded, rank: rank, additions: make([]upperAddition, len(scopes)), indexes: make([]int32, len(scopes)),
		lowerZ: computeScore(TailProbability / float64(len(scopes)-rank+1)), upperZ: computeScore(TailProbability / float64(rank)),
	}
	for index := range scopes {
		scope := &scopes[index]
		weight := max(scope.Weight, scope.UnsampledWeight)
		r.additions[index] = upperAddition{scope.Loss.Value, scope.Loss.Value + weight, scope.Loss.Variance + weight*weight}
		if isUnbounded[index] || scope.Collision > 0 {
			r.additions[index].maxValue = math.Inf(1)
		}
	}
	return r
}

// Rank returns the true count with the Ranker's rank. estimates follows the scopes.
func (r *Ranker) Rank(estimates []Estimate) (result Ranked) {
	// At least r.rank lower bounds reach floor.Lower, and as many upper bounds floor.Upper. No lower one can be the result.
	floor := Interval{math.Inf(1), math.Inf(1)}
	indexes := r.listLargest(estimates)
	r.values = r.values[:0]
	for _, index := range indexes {
		r.values = append(r.values, estimates[index].Value)
	}
	selected, tieRank := selectLargest(r.values, r.rank)
	r.values, r.lowers = r.values[:0], r.lowers[:0]
	// Each of the r.rank largest estimates replaces a listed index, so that they ascend.
	largest := indexes[:0]
	for _, index := range indexes {
		estimate := estimates[index]
		if estimate.Value == selected && tieRank > 0 {
			tieRank, result.Index = tieRank-1, int(index)
		} else if estimate.Value <= selected {
			continue
		}
		lower, upper := r.boundBelow(int(index), estimate), r.boundAbove(int(index), estimate)
		floor = Interval{min(floor.Lower, lower), min(floor.Upper, upper)}
		r.lowers, r.values, largest = append(r.lowers, lower), append(r.values, upper), append(largest, index)
	}
	r.addOtherBounds(estimates, largest, floor)
	result.Lower, _ = selectLargest(r.lowers, r.rank)
	result.Upper, _ = selectLargest(r.values, r.rank)
	result.Estimate = min(max(correctRanked(estimates, estimates[result.Index]), result.Lower), result.Upper)
	return result
}

func (r *Ranker) boundBelow(index int, estimate Estimate) float64 {
	return r.scopes[index].limitLower(r.scopes[index].computeLowerBound(estimate, r.lowerZ))
}

func (r *Ranker) boundAbove(index int, estimate Estimate) float64 {
	if r.isUnbounded[index] {
		return math.Inf(1)
	}
	return r.scopes[index].limitUpper(r.scopes[index].computeGammaUpperBound(estimate, r.upperZ), estimate)
}

// listLargest returns the ascending indexes of all estimates from some value on, which are at least r.rank.
func (r *Ranker) listLargest(estimates []Estimate) []int32 {
	// stride is prime, so that the sample has every time of day.
	const stride, deviationCount = 17, 3
	r.values = r.values[:0]
	for index := 0; index < len(estimates); index += stride {
		r.values = append(r.values, estimates[index].Value)
	}
	meanRank := float64(r.rank) / stride
	minValue, _ := selectLargest(r.values, min(int(meanRank+deviationCount*math.Sqrt(meanRank))+1, len(r.values)))
	for ; ; minValue = math.Inf(-1) {
		count := 0
		for index := range estimates {
			increment := 0
			if r.indexes[count] = int32(index); estimates[index].Value >= minValue {
				increment = 1
			}
			count += increment
		}
		if count >= r.rank {
			return r.indexes[:count]
		}
	}
}

// addOtherBounds appends to r.lowers and r.values the bounds above floor of the estimates that are not at skipped, which ascends.
//
// Most estimates pass a test without a division or a root. With the mean m and the deviation d, computeGammaQuantile is
// at most m exp(z d/m) for either sign of z, if d <= m or z < 0. For a > b, 2(a-b)/(a+b) <= ln(a/b) <= (a-b)/sqrt(ab).
func (r *Ranker) addOtherBounds(estimates []Estimate, skipped []int32, floor Interval) {
	lowerFactor, upperFactor := r.lowerZ*r.lowerZ*floor.Lower, r.upperZ*r.upperZ/4
	additions := r.additions[:len(estimates)]
	for index, estimate := range estimates {
		if len(skipped) > 0 && int(skipped[0]) == index {
			skipped = skipped[1:]
			continue
		}
		if excess := estimate.Value - floor.Lower; excess > 0 && lowerFactor*estimate.Variance < estimate.Value*excess*excess {
			r.lowers = append(r.lowers, r.boundBelow(index, estimate))
		}
		// Z exceeds 2, so a pass implies d <= m.
		added := &additions[index]
		minMean, maxMean := estimate.Value+added.minValue, estimate.Value+added.maxValue
		sum, margin := floor.Upper+maxMean, minMean*(floor.Upper-maxMean)
		if isBelow := minMean >= 0 && maxMean <= floor.Upper && upperFactor*(estimate.Variance+added.variance)*sum*sum <= margin*margin; !isBelow {
			r.values = append(r.values, r.boundAbove(index, estimate))
		}
	}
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
