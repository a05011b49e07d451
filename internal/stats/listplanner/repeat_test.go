package listplanner

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The planner learns of a flood from the summaries of its first epoch, and a new leader has no lists to repeat.
func TestKnownBugEdgeThatStartsBeforeTheBudgetBindsOrAfterAnElectionLacksLists(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		f, fleetContract := newTestFleet(t), contract.Default()
		if hasElection {
			fleetContract.Budgets.FleetSummaryBytes = 50_000
		}
		f.allocator.Configure(allocator.Config{Contract: fleetContract, Edges: f.edges, Sketch: traffic.SketchKeyed})
		if f.runEpochs(6); hasElection {
			f.planner = Planner{}
		}
		started := controller.New()
		testkit.RequireNoError(t, started.ApplyPlan(f.allocator.CurrentPlan(3)))
		for _, update := range f.planner.RepeatUpdates("r", 3, f.epoch) {
			testkit.RequireNoError(t, started.ApplyListUpdate(update))
		}
		if f.controllers[2].ChooseRounding(f.epoch, edgePackets, 1, 1).Listing == nil {
			t.Fatalf("with hasElection = %t, a running edge has no lists", hasElection)
		}
		if started.ChooseRounding(f.epoch, edgePackets, 1, 1).Listing != nil {
			t.Errorf("with hasElection = %t, the started edge has lists, so the bug is gone: make this a regular test, and remove its known issue", hasElection)
		}
	}
}
