package interval

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// sampleCount samples each of packetCount packets with probability 1/weight.
func sampleCount(random *rand.Rand, packetCount, weight, total float64) Count {
	count := Count{Scope: Scope{Weight: weight, Total: total}}
	for position := 0.0; ; count.Estimate = count.Estimate.Add(Estimate{weight, weight * (weight - 1)}) {
		if position += math.Ceil(random.ExpFloat64() / -math.Log1p(-1/weight)); position > packetCount {
			return count
		}
	}
}

// With 4,000 trials at a true miss rate of 4%, a case fails with a probability of about 1e-3.
func TestBoundDifferenceCoversTruth(t *testing.T) {
	const trialCount = 4000
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct{ current, baseline, scale float64 }{
		{0, 300, 1}, {300, 300, 1}, {100, 5000, 1}, {20_000, 20_000, 1}, {500, 3000, 1.0 / 6}, {6000, 200, 30},
	} {
		missCount := 0
		expected := test.current - test.scale*test.baseline
		for range trialCount {
			bounds := BoundDifference(sampleCount(random, test.current, 100, 1e9), sampleCount(random, test.baseline, 50, 1e9), test.scale, TailProbability)
			if expected < bounds.Lower || expected > bounds.Upper {
				missCount++
			}
		}
		if missCount > trialCount/20 {
			t.Errorf("%+v: %d of %d intervals miss", test, missCount, trialCount)
		}
	}
}

func TestBoundDifferenceAddsLossInFull(t *testing.T) {
	exact := Count{Estimate: Estimate{Value: 1000}}
	lossy := Count{Estimate: Estimate{Value: 700}, Scope: Scope{Loss: Estimate{Value: 300}}}
	if actual, expected := BoundDifference(lossy, exact, 1, TailProbability), (Interval{-300, 0}); actual != expected {
		t.Errorf("BoundDifference() = %v, expected %v", actual, expected)
	}
}

func TestDerivedBoundsAllowForExcess(t *testing.T) {
	exact := Count{Estimate: Estimate{Value: 1000}}
	inflated := Count{Estimate: Estimate{Value: 1300}, Scope: Scope{Excess: 300, Total: 1e6}}
	for name, test := range map[string]struct{ actual, expected Interval }{
		"in the period":   {BoundDifference(inflated, exact, 1, TailProbability), Interval{0, 300}},
		"in the baseline": {BoundDifference(exact, inflated, 2, TailProbability), Interval{-1600, -1000}},
		"in a percentile": {boundRanked([]Count{inflated}, 1), Interval{1000, 1300}},
		"in a ranking":    {inflated.Scope.BoundSelected(inflated.Estimate, 1, 1e6), Interval{1000, 1300}},
		"in two epochs":   {inflated.Scope.Add(inflated.Scope).Bound(Estimate{Value: 2600}), Interval{2000, 2600}},
	} {
		if test.actual != test.expected {
			t.Errorf("an excess %s gives %v, expected %v", name, test.actual, test.expected)
		}
	}
}

func boundRanked(counts []Count, rank int) Interval {
	estimates, scopes := make([]Estimate, len(counts)), make([]Scope, len(counts))
	for index, count := range counts {
		estimates[index], scopes[index] = count.Estimate, count.Scope
	}
	return NewRanker(scopes, make([]bool, len(counts)), rank).Rank(estimates).Interval
}

// A few peaks above a flat level are the worst case: the ranked count is the largest of many equal ones.
func TestBoundRankedCoversTruth(t *testing.T) {
	const trialCount, stepCount, rank = 200, 200, 11
	random := rand.New(rand.NewPCG(3, 4))
	for _, peakCount := range []int{0, rank - 1, rank} {
		truths := slices.Concat(slices.Repeat([]float64{20_000}, peakCount), slices.Repeat([]float64{5000}, stepCount-peakCount))
		missCount := 0
		for range trialCount {
			var counts []Count
			for _, truth := range truths {
				counts = append(counts, sampleCount(random, truth, 100, 1e9))
			}
			if bounds := boundRanked(counts, rank); truths[rank-1] < bounds.Lower || truths[rank-1] > bounds.Upper {
				missCount++
			}
		}
		if missCount > trialCount/20 {
			t.Errorf("with %d peaks, %d of %d intervals miss", peakCount, missCount, trialCount)
		}
	}
}
