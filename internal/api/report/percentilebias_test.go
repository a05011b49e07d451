package report

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
)

// samplePoints returns a point for each of packetCounts, whose packets are sampled at 1 in 6.
func samplePoints(packetCounts []float64, random *rand.Rand) []api.Point {
	const weight = 6
	points := make([]api.Point, len(packetCounts))
	for index, packetCount := range packetCounts {
		var value float64
		for range int(packetCount) {
			if random.IntN(weight) == 0 {
				value += weight
			}
		}
		estimate := interval.Estimate{Value: value, Variance: value * (weight - 1)}
		points[index].Rows = []aggregate.Row{{Estimate: estimate, Scope: interval.Scope{Weight: weight, IsTotalInexact: true}}}
	}
	return points
}

// The step at the rank is itself too high by 26%, 7%, 42% and 49% in the first four cases. The seed is fixed.
func TestPercentileOfSampledStepsHasLittleBias(t *testing.T) {
	steady := func(int) float64 { return 1 }
	for _, test := range []struct {
		name                   string
		stepCount, trialCount  int
		packetCount, maxBias   float64
		computeFactor          func(stepIndex int) float64
		expectsBelowResolution bool
	}{
		{"steady", 4, 2000, 80, 0.05, steady, true},
		{"steady", 4, 1000, 1000, 0.015, steady, true},
		{"steady", 288, 50, 80, 0.03, steady, true},
		{"rare bursts", 288, 50, 80, 0.04, func(index int) float64 { return 1 + 29*float64(index%50/49) }, true},
		{"frequent bursts", 288, 20, 200, 0.015, func(index int) float64 { return 1 + 29*float64(index%10/9) }, false},
		// This is a documented limit: the rank is at the boundary of two levels that sampling error blurs.
		{"small bursts in 5.5% of the steps", 288, 20, 2500, 0.1, func(index int) float64 { return 1 + 0.25*float64(index%18/17) }, false},
		{"daily cycle", 288, 10, 2000, 0.015, func(index int) float64 { return 1 + 0.6*math.Sin(2*math.Pi*float64(index)/288) }, false},
	} {
		packetCounts := make([]float64, test.stepCount)
		for index := range packetCounts {
			packetCounts[index] = math.Round(test.packetCount * test.computeFactor(index))
		}
		rank := test.stepCount/20 + 1
		expected := slices.Sorted(slices.Values(packetCounts))[test.stepCount-rank]
		random := rand.New(rand.NewPCG(1, 1))
		var bias float64
		var missCount, wrongMarkCount int
		for range test.trialCount {
			result := rankSamples(samplePoints(packetCounts, random), 0, make([]bool, test.stepCount), rank)
			bias += (result.Estimate/expected - 1) / float64(test.trialCount)
			if expected < result.Lower || expected > result.Upper || result.Estimate < result.Lower || result.Estimate > result.Upper {
				missCount++
			}
			if result.IsBelowResolution != test.expectsBelowResolution {
				wrongMarkCount++
			}
		}
		if math.Abs(bias) > test.maxBias || missCount > test.trialCount/20 || wrongMarkCount > 0 {
			t.Errorf("%s, %d steps of %g packets: the bias is %.3f, %d bounds miss and %d marks are wrong in %d trials; expected at most %g, 5%% and none",
				test.name, test.stepCount, test.packetCount, bias, missCount, wrongMarkCount, test.trialCount, test.maxBias)
		}
	}
}
