package interval

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRankEqualsTheRankOfSortedBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(44, 3))
	var ranker Ranker
	for range 3000 {
		count := 1 + random.IntN(60)
		rank, weight := 1+random.IntN(count), float64(random.IntN(3)*random.IntN(20))
		estimates, scopes, isUnbounded := make([]Estimate, count), make([]Scope, count), make([]bool, count)
		values, lowers, uppers := make([]float64, count), make([]float64, count), make([]float64, count)
		for index := range count {
			values[index] = float64(random.IntN(4) * random.IntN(100))
			estimates[index], isUnbounded[index] = Estimate{values[index], values[index] * weight}, random.IntN(10) == 0
			scopes[index] = Scope{Weight: weight, Total: float64(random.IntN(1000)), Excess: float64(random.IntN(3))}
			lowers[index] = scopes[index].BoundAt(estimates[index], TailProbability/float64(count-rank+1)).Lower
			if uppers[index] = math.Inf(1); !isUnbounded[index] {
				uppers[index] = scopes[index].BoundAt(estimates[index], TailProbability/float64(rank)).Upper
			}
		}
		findRanked := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[count-rank] }
		expected := Interval{findRanked(lowers), findRanked(uppers)}
		if actual := ranker.Rank(estimates, scopes, isUnbounded, rank); actual.Interval != expected || values[actual.Index] != findRanked(values) {
			t.Fatalf("rank %d of %v is %+v, expected %+v", rank, estimates, actual, expected)
		}
	}
}
