package allocator_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
)

// The crowd leaves just after a boundary, where no plan can answer it.
func TestMissThatNoPlanForesawIsNamedAfterItsEpoch(t *testing.T) {
	f := newTestFleet(t, contract.Default(), newSteadyEdges(4), 2)
	f.startFlashCrowd(42)
	crowded := f.rate
	f.rate = func(edge *testEdge, seconds float64) float64 {
		if seconds > 100 {
			return edge.baseRate
		}
		return crowded(edge, seconds)
	}
	missCount := 0
	for f.runEpochs(2); f.epoch < firstEpoch+13; {
		hasMissed, epoch := f.measureErrors()[allocator.ScopeRegion] > 1.1, f.epoch-1
		hasMet := max(f.measureErrors()[allocator.ScopeRegion], f.measureErrors()[allocator.ScopeFleet]) < 1.003
		misses, _ := f.runEpochs(1).planners[0].ListMisses(epoch, f.fleetContract, nil)
		if hasMissed && (len(misses) == 0 || misses[0].Scope != allocator.ScopeRegion) || hasMet && len(misses) > 0 {
			t.Errorf("epoch %d missed a region's target: %t; the named misses are %+v", epoch-firstEpoch, hasMissed, misses)
		}
		if hasMissed {
			missCount++
		}
	}
	if missCount == 0 {
		t.Error("no epoch missed a region's target")
	}
}

// The floors fall just after a boundary, when the rates are fixed.
func TestLimitFallInLoadMissesTheTargets(t *testing.T) {
	f := newTestFleet(t, contract.Default(), newSteadyEdges(2), 1).runEpochs(4)
	f.rate = func(edge *testEdge, _ float64) float64 { return edge.baseRate / 2 }
	if multiple := f.runEpochs(1).measureErrors()[allocator.ScopeFleet]; multiple > 1.003 {
		t.Logf("expected failure: the fleet's error is %.2f times its target", multiple)
	} else {
		t.Error("the epoch of the fall meets the fleet's target; make this a regular test, and remove the limit from the docs")
	}
}
