package allocator_test

import (
	"regexp"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
)

// The last limits that the other shards get are those of a solver that has found no weight that fits.
func TestWrongLimitsLeaveEveryEdgeItsSamples(t *testing.T) {
	const minSampleCount = 32
	meanWeight := regexp.MustCompile(`"MeanWeight":"[^"]*"`)
	for name, setup := range listFleetSetups() {
		t.Run(name, func(t *testing.T) {
			f := newFaultyFleet(t, setup)
			results := f.run(func(f *faultyFleet) {
				if f.isCutOff[0] = f.elapsed >= 0; f.elapsed != 0 {
					return
				}
				for shard, name := range []string{"1", "2", "3"} {
					wrong := meanWeight.ReplaceAll(f.planners[0].ExportLimits(name), []byte(`"MeanWeight":"4000000"`))
					f.check(f.planners[1+shard].ImportLimits(f.now, wrong))
				}
			}, 4)
			for _, edge := range f.edges {
				if actual := edge.packets / edge.Weight; actual < minSampleCount {
					t.Errorf("edge %d takes %.1f samples at a weight of %.0f, expected at least %d", edge.ID, actual, edge.Weight, minSampleCount)
				}
			}
			for epoch, result := range results {
				if budgets := setup.fleetContract.Budgets; !budgets.FollowsLoad() && result.sampleRate > budgets.MinFleetSampleRate {
					t.Errorf("epoch %d takes %.0f samples/s, expected at most %.0f", epoch, result.sampleRate, budgets.MinFleetSampleRate)
				}
			}
		})
	}
}

func TestEdgeLimitsAWeightThatNoLoadExplains(t *testing.T) {
	const weight = 4e6
	for _, test := range []struct{ load, allowance, edgeSampleRate, expected float64 }{
		{30_000, 2500, 1e6, 117_187.5},
		{300e6, 2500, 1e6, 1_171_875},
		{30_000, 100, 1e6, 1.2e6},
		{30_000, 10, 1e6, weight},
		{30_000, 2500, 200, weight},
	} {
		plan := allocator.Plan{Weight: weight, Allowance: test.allowance, EdgeSampleRate: test.edgeSampleRate}
		if actual := plan.ComputeWeight(test.load); actual != test.expected {
			t.Errorf("%+v: the weight is %g", test, actual)
		}
	}
}
