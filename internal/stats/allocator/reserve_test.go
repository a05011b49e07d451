package allocator_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWatchKeepsItsTargetInAFloodUnlessTheBudgetIsFixed(t *testing.T) {
	const watchedPackets, relativeError = 4000, 0.1
	for name, fleetContract := range map[string]contract.Contract{"automatic": contract.Default(), "fixed": newFixedContract()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleetContract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: relativeError}}
			f := newTestFleet(t, fleetContract, newSteadyEdges(20), 2)
			for _, edge := range f.edges[200:260] {
				edge.watchedRate = watchedPackets / epochSeconds / 60
			}
			f.rate = func(edge *testEdge, seconds float64) float64 {
				if seconds < 40 {
					return edge.baseRate
				}
				return edge.baseRate + 100_000
			}
			f.runEpochs(5)
			for range 3 {
				f.runEpochs(1).checkBudget()
				var variance float64
				var scope interval.Scope
				for _, edge := range f.edges {
					variance += edge.watchedRate * epochSeconds * (edge.Weight - 1)
					scope.Weight = max(scope.Weight, edge.Weight)
				}
				stated := scope.ComputeUpperBound(interval.Estimate{Value: watchedPackets, Variance: variance})/watchedPackets - 1
				limitedBy, isExpectedMet := f.explain().Watches[0].Accuracy.LimitedBy, fleetContract.Budgets.FollowsLoad()
				if (stated <= relativeError) != isExpectedMet || (limitedBy == "") != isExpectedMet {
					t.Errorf("epoch %d has the error %.3f, limited by %q; expected the target met: %t", f.epoch-1-firstEpoch, stated, limitedBy, isExpectedMet)
				}
			}
		})
	}
}
