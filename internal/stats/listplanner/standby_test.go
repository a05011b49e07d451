package listplanner

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestStandbyListsNeedUpdatesOnlyForAChangeOrALoss(t *testing.T) {
	f := newTestFleet(t)
	f.allocator.Configure(allocator.Config{Contract: contract.Default(), Edges: f.edges, Sketch: traffic.SketchKeyed})
	expectUpdateCount := func(step string, epochCount, expected int) {
		t.Helper()
		actual := 0
		for range epochCount {
			actual += len(f.expectListedEdges(1, "[]").Updates)
		}
		if actual != expected {
			t.Fatalf("%s takes %d updates, expected %d", step, actual, expected)
		}
	}
	expectUpdateCount("the first epoch", 1, edgeCount)
	f.runEpochs(2) // The summaries reach their usual size, on which the carriers' inclusions depend.
	expectUpdateCount("steady traffic", 6, 0)
	f.planner = Planner{}
	expectUpdateCount("an election", 3, 0)
	f.controllers[2] = controller.New()
	testkit.RequireNoError(t, f.controllers[2].ApplyPlan(f.allocator.CurrentPlan(3)))
	expectUpdateCount("a restart", 3, 1)
	f.prefixOffset, f.deafEdge = 1<<20, 5
	expectUpdateCount("new heavy keys", 1, edgeCount)
	f.deafEdge = 0
	f.runEpochs(2)
	newKey := traffic.IPv4Base + (f.prefixOffset+1)*40_503%(1<<24)
	for index, own := range f.controllers {
		if !keylist.ContainsValue(own.ChooseExemptKeys(f.epoch + 1)[traffic.SrcPrefix], newKey) {
			t.Errorf("edge %d does not exempt the new heaviest key after the loss of one update", index+1)
		}
	}
}

func TestKeysOfBeforeAFloodOutlastThoseThatJoinInIt(t *testing.T) {
	const oldKey = traffic.IPv4Base
	l := plannedList{list: keylist.New(keylist.Values{{oldKey}}), isLimited: true, isFlooded: true, uplinkBytes: 1e6}
	l.maxUnlistedSize = 0.5
	// Each epoch has other heavy keys, and more than a list can hold.
	for epoch := range uint64(3) {
		l.sizes[0] = map[uint64]size{}
		for index := range epoch * keylist.MaxKeyCount {
			l.sizes[0][oldKey+epoch<<20+index] = size{newest: 2, smoothed: 2}
		}
		l.chooseNext(true)
	}
	values := l.list.SelectValues(traffic.SrcPrefix)
	if len(values) != keylist.MaxKeyCount || values[1] != oldKey || values[2] != oldKey+2<<20 {
		t.Errorf("the list has %d prefixes from %v on, expected %d: none, the old key and those of the last epoch", len(values), values[:3], keylist.MaxKeyCount)
	}
}

// A restart with a handover has no missing epoch, and neither has a declared start.
func TestEdgeThatStartsUnderTheUplinkBudgetHasListsInItsNextEpoch(t *testing.T) {
	for _, startedEdge := range []traffic.EdgeID{3, 0} {
		f := newTestFleet(t)
		limited := contract.Default()
		limited.Budgets.FleetSummaryBytes = 50_000
		f.allocator.Configure(allocator.Config{Contract: limited, Edges: f.edges, Sketch: traffic.SketchKeyed})
		f.expectListedEdges(6, "[1 2 3 4 5]")
		f.controllers[2], f.startedEdge = controller.New(), startedEdge
		testkit.RequireNoError(t, f.controllers[2].ApplyPlan(f.allocator.CurrentPlan(3)))
		f.runEpochs(1)
		f.startedEdge = 0
		for range 3 {
			if lists := f.controllers[2].ChooseRounding(f.epoch, edgePackets, 1, 1).Listing; lists == nil {
				t.Errorf("with startedEdge %d, the edge has no lists in epoch %d", startedEdge, f.epoch)
			}
			f.runEpochs(1)
		}
	}
}

// Edge 3 restarts with a handover, and edge 9 is a host with a declared start. The lists change in every epoch.
func TestEdgeThatStartsUnderTheUplinkBudgetGetsTheListsOfItsOwnEpoch(t *testing.T) {
	f := newTestFleet(t)
	f.allocator.Configure(allocator.Config{Contract: contract.Default(), Edges: f.edges, Sketch: traffic.SketchKeyed})
	if f.runEpochs(4); f.planner.RepeatUpdates("r", 3, f.epoch) != nil {
		t.Error("the lists are repeated although no budget binds")
	}
	limited := contract.Default()
	limited.Budgets.FleetSummaryBytes = 50_000
	f.allocator.Configure(allocator.Config{Contract: limited, Edges: f.edges, Sketch: traffic.SketchKeyed})
	changeCount := 0
	for range 6 {
		f.prefixOffset += 3
		f.runEpochs(1)
	}
	for range 4 {
		f.prefixOffset += 3
		f.runEpochs(1)
		findLists := func(c *controller.Controller, epoch traffic.Epoch) (digests [keylist.ListCount]keylist.Digest) {
			if listing := c.ChooseRounding(epoch, edgePackets, 1, 1).Listing; listing != nil {
				digests = listing.Lists.Digests()
			}
			return digests
		}
		expected := [2][keylist.ListCount]keylist.Digest{findLists(f.controllers[2], f.epoch), findLists(f.controllers[2], f.epoch+1)}
		if expected[0] != expected[1] {
			changeCount++
		}
		for _, test := range []struct {
			id      traffic.EdgeID
			started *controller.Controller
		}{{3, f.controllers[2]}, {3, controller.New()}, {9, controller.New()}} {
			testkit.RequireNoError(t, test.started.ApplyPlan(f.allocator.CurrentPlan(3)))
			for _, update := range f.planner.RepeatUpdates("r", test.id, f.epoch) {
				testkit.RequireNoError(t, test.started.ApplyListUpdate(update))
			}
			for age, digests := range expected {
				if actual := findLists(test.started, f.epoch+traffic.Epoch(age)); actual != digests || actual[keylist.RegionList] == 0 {
					t.Errorf("edge %d has the lists %x in epoch %d, expected %x", test.id, actual, f.epoch+traffic.Epoch(age), digests)
				}
			}
		}
	}
	if changeCount == 0 {
		t.Error("the lists never changed")
	}
}

// The changes of a list keep to a share of the uplink while no budget binds, so a flood can begin before they are sent.
func TestKnownBugStandbyListsLackPrefixesThatHaveJustBecomeLarge(t *testing.T) {
	f := newTestFleet(t)
	small := contract.Default()
	small.Budgets.SummaryBytes = contract.MinSummaryBytes // Sessions give small summaries beside their lists.
	f.allocator.Configure(allocator.Config{Contract: small, Edges: f.edges, Sketch: traffic.SketchKeyed})
	f.runEpochs(2)
	unlistedCount := 0
	for range 4 {
		f.prefixOffset += 2 << 20
		f.runEpochs(2)
		listed := f.controllers[0].ChooseRounding(f.epoch+1, edgePackets, 1, 1).Listing.Lists.Select(traffic.SrcPrefix)
		if !listed.Contains(traffic.IPv4Base + (f.prefixOffset+1)*40_503%(1<<24)) {
			unlistedCount++
		}
	}
	if unlistedCount == 0 {
		t.Error("the largest prefix is always listed, so the bug is gone: make this a regular test, and remove its known issue")
	}
}
