package interval

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRankEqualsTheRankOfSortedBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(44, 3))
	for range 3000 {
		count := 1 + random.IntN(60)
		rank, weight := 1+random.IntN(count), float64(random.IntN(3)*random.IntN(20))
		estimates, scopes, isUnbounded := make([]Estimate, count), make([]Scope, count), make([]bool, count)
		for index := range count {
			value := float64(random.IntN(4) * random.IntN(100))
			estimates[index], isUnbounded[index] = Estimate{value, value * weight}, random.IntN(10) == 0
			scopes[index] = Scope{Weight: weight, Total: float64(random.IntN(1000)), Excess: float64(random.IntN(3))}
		}
		checkRank(t, estimates, scopes, isUnbounded, rank)
	}
}

// Most steps of these series are near the result, on either side of the tests by which Rank skips their bounds.
func TestRankOfLongSeriesEqualsTheRankOfSortedBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(44, 4))
	for range 1000 {
		count := 1 + random.IntN(1000)
		mean, spread, weight := math.Pow(10, 8*random.Float64()), math.Pow(10, -3*random.Float64()), float64(random.IntN(4)*50)
		estimates, scopes, isUnbounded := make([]Estimate, count), make([]Scope, count), make([]bool, count)
		for index := range count {
			value := math.Round(mean * (1 - spread*random.Float64()))
			estimates[index], isUnbounded[index] = Estimate{value, value * weight * random.ExpFloat64()}, random.IntN(100) == 0
			switch scopes[index] = (Scope{Weight: weight * random.Float64(), IsTotalInexact: true}); random.IntN(20) {
			case 0:
				scopes[index].Loss = Estimate{mean * spread * random.Float64(), mean * weight}
			case 1:
				scopes[index].Collision = mean * spread * random.Float64()
			case 2:
				scopes[index].UnsampledWeight = mean * spread * random.Float64()
			}
		}
		checkRank(t, estimates, scopes, isUnbounded, 1+random.IntN(1+random.IntN(count)))
	}
}

func checkRank(t *testing.T, estimates []Estimate, scopes []Scope, isUnbounded []bool, rank int) {
	t.Helper()
	count := len(estimates)
	indexes, lowers, uppers := make([]int, count), make([]float64, count), make([]float64, count)
	for index, estimate := range estimates {
		indexes[index], lowers[index] = index, scopes[index].BoundAt(estimate, TailProbability/float64(count-rank+1)).Lower
		if uppers[index] = math.Inf(1); !isUnbounded[index] {
			uppers[index] = scopes[index].BoundAt(estimate, TailProbability/float64(rank)).Upper
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(estimates[b].Value, estimates[a].Value) })
	findRanked := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[count-rank] }
	expected := Interval{findRanked(lowers), findRanked(uppers)}
	if actual := NewRanker(scopes, isUnbounded, rank).Rank(estimates); actual.Interval != expected || actual.Index != indexes[rank-1] {
		t.Fatalf("rank %d of %v is %+v, expected %+v at index %d", rank, estimates, actual, expected, indexes[rank-1])
	}
}
