package listplanner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const edgeCount, edgePackets = 5, 2_000_000

// testFleet is one region, with the allocator and the controllers of its edges.
type testFleet struct {
	t           *testing.T
	edges       []traffic.Edge
	controllers []*controller.Controller
	allocator   *allocator.Planner
	planner     Planner
	epoch       traffic.Epoch
	// prefixOffset shifts every prefix, and so replaces the heavy keys.
	prefixOffset uint64
	// The edge releasedEdge states no budget, as in release 94e35a2e, and deafEdge receives no list update.
	releasedEdge, deafEdge traffic.EdgeID
	// startedEdge has started in mid-epoch.
	startedEdge traffic.EdgeID
}

func newTestFleet(t *testing.T) *testFleet {
	f := &testFleet{t: t, epoch: 1000}
	for index := range edgeCount {
		f.edges = append(f.edges, traffic.Edge{ID: traffic.EdgeID(index + 1), Name: fmt.Sprint("e", index), Region: "r"})
		f.controllers = append(f.controllers, controller.New())
	}
	fleetContract := contract.Default()
	fleetContract.KeyLists = contract.KeyListsCoarse
	fleetContract.Fleet = contract.Target{}
	fleetContract.Region.MinPackets = 30_000
	f.allocator = allocator.NewPlanner(1, allocator.Config{Contract: fleetContract, Edges: f.edges, Sketch: traffic.SketchKeyed})
	for _, edge := range f.edges {
		f.allocator.ObserveHint(edge.ID, f.epoch.Start(), edgePackets/traffic.EpochDuration.Seconds())
	}
	f.sendPlans()
	return f
}

func (f *testFleet) sendPlans() {
	for _, update := range f.allocator.Plan(f.epoch.Start().Add(time.Second)) {
		testkit.RequireNoError(f.t, f.controllers[update.Edge-1].ApplyPlan(update.Plan))
	}
}

// runEpochs returns the edges that rounded the last of epochCount epochs with a list, and the updates that followed it.
func (f *testFleet) runEpochs(epochCount int) (listedEdges []traffic.EdgeID, result Result) {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	for range epochCount {
		listedEdges = nil
		merged := aggregate.New(aggregate.Config{Epoch: f.epoch, Schema: schema, Roster: aggregate.NewRoster(f.edges)})
		for index, edge := range f.edges {
			probability := f.controllers[index].ChooseProbability(f.epoch)
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Epoch: f.epoch, Probability: probability, Schema: schema}, 1)
			random := rand.New(rand.NewPCG(uint64(f.epoch), uint64(edge.ID)))
			for range int(edgePackets * probability) {
				recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + (f.prefixOffset+uint64(math.Exp2(20*random.Float64())))*40_503%(1<<24), Bytes: 100, Count: 1})
			}
			recorder.PacketCount = edgePackets
			recorder.ByteCount = 100 * edgePackets
			rounding := f.controllers[index].ChooseRounding(f.epoch, edgePackets, probability, 1)
			if edge.ID == f.releasedEdge {
				rounding.Share = bytebudget.Share{}
			}
			measurement := recorder.Measure()
			if edge.ID == f.startedEdge {
				measurement.Missing = traffic.ReasonStartedMidEpoch
			}
			encoded, _ := rounding.Seal(edge.ID, 0, measurement, random)
			sealed, err := summary.Decode(encoded)
			testkit.RequireNoError(f.t, err)
			if sealed.UsesLists() {
				listedEdges = append(listedEdges, edge.ID)
			}
			testkit.RequireNoError(f.t, merged.Add(edge.ID, sealed))
			if sealed.Missing == "" {
				f.allocator.ObserveSummary(allocator.NewObservation(sealed))
			}
		}
		f.epoch++
		f.sendPlans()
		var err error
		result, err = f.planner.Plan(merged, f.allocator.ComputeListLimits(), f.epoch)
		testkit.RequireNoError(f.t, err)
		f.allocator.SetListBytes(result.ListBytes)
		for _, update := range result.Updates {
			if update.Edge != f.deafEdge {
				testkit.RequireNoError(f.t, f.controllers[update.Edge-1].ApplyListUpdate(update.Encoded))
			}
		}
	}
	return listedEdges, result
}

func (f *testFleet) expectListedEdges(epochCount int, expected string) Result {
	f.t.Helper()
	actual, result := f.runEpochs(epochCount)
	if fmt.Sprint(actual) != expected {
		f.t.Fatalf("the edges %v used a list in epoch %d, expected %s", actual, f.epoch-1, expected)
	}
	return result
}

func TestReleasedEdgeGetsNoUpdate(t *testing.T) {
	f := newTestFleet(t)
	f.releasedEdge = 2
	if result := f.expectListedEdges(6, "[1 3 4 5]"); len(result.Updates) != 4 || len(result.ListBytes) != 4 {
		t.Errorf("%d edges have an update, and the solver counts on %d; expected 4 of each", len(result.Updates), len(result.ListBytes))
	}
}

func TestEdgeRecoversFromLostUpdatesAndARestart(t *testing.T) {
	f := newTestFleet(t)
	f.expectListedEdges(6, "[1 2 3 4 5]")
	f.deafEdge = 1
	if result := f.expectListedEdges(4, "[2 3 4 5]"); result.ListBytes[1] != 0 {
		t.Errorf("the solver counts on a list of %g bytes for an edge that uses none", result.ListBytes[1])
	}
	f.deafEdge = 0
	f.expectListedEdges(2, "[1 2 3 4 5]")
	f.controllers[2] = controller.New()
	testkit.RequireNoError(t, f.controllers[2].ApplyPlan(f.allocator.CurrentPlan(3)))
	f.expectListedEdges(1, "[1 2 4 5]")
	f.expectListedEdges(2, "[1 2 3 4 5]")
}

func TestListIsWithdrawnWhileHeavyKeysChange(t *testing.T) {
	f := newTestFleet(t)
	f.expectListedEdges(6, "[1 2 3 4 5]")
	for _, expected := range []string{"[1 2 3 4 5]", "[1 2 3 4 5]", "[1 2 3 4 5]", "[]", "[]"} {
		f.prefixOffset += 1 << 20
		f.expectListedEdges(1, expected)
	}
	f.expectListedEdges(6, "[1 2 3 4 5]")
}
