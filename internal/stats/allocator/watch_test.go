package allocator_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWatch(t *testing.T) {
	for _, test := range []struct {
		name                         string
		packetRate, relativeError    float64
		limitedBy                    allocator.Constraint
		minExtraShare, maxExtraShare float64
	}{
		{name: "met by the scopes' targets", packetRate: 20_000, relativeError: 0.1},
		{name: "met on its own edges", packetRate: 200, relativeError: 0.1, minExtraShare: 0.0001, maxExtraShare: 0.01},
		{name: "needs finer hot edges", packetRate: 140, relativeError: 0.1, minExtraShare: 0.1, maxExtraShare: 0.8},
		{name: "beyond the edge budget", packetRate: 200, relativeError: 0.04, limitedBy: allocator.ConstraintEdgeBudget, minExtraShare: 0.6, maxExtraShare: 40},
		{name: "beyond the fleet budget", packetRate: 20, relativeError: 0.3, limitedBy: allocator.ConstraintFleetBudget, minExtraShare: 2.5, maxExtraShare: 40},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			fleetContract := newFixedContract()
			fleetContract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: test.relativeError}, {Dimension: traffic.Customer, Key: "unknown", RelativeError: 0.1}}
			f := newTestFleet(t, fleetContract, newSteadyEdges(20), 2)
			watched := f.edges[200:220]
			for _, edge := range watched {
				edge.watchedRate = test.packetRate / 20
			}
			f.runEpochs(4).checkTargets()
			explanation := f.explain()
			actual := explanation.Watches[0]
			extraShare := actual.ExtraSampleRate / newSteadyFleet(t, 1).runEpochs(2).measureSampleRate()
			if actual.Accuracy.LimitedBy != test.limitedBy || extraShare < test.minExtraShare || extraShare > test.maxExtraShare || actual.EdgeCount != 20 {
				t.Errorf("watch %+v, %.4f of the fleet's work", actual, extraShare)
			}
			variance := 0.0
			scope := new(interval.Scope)
			for _, edge := range f.edges {
				variance += edge.watchedRate * epochSeconds * (edge.Weight - 1)
				scope.UnsampledWeight = max(scope.UnsampledWeight, edge.Weight)
				if edge.watchedRate > 0 {
					scope.Weight = max(scope.Weight, edge.Weight)
				}
			}
			packets := test.packetRate * epochSeconds
			if stated := scope.ComputeUpperBound(interval.Estimate{Value: packets, Variance: variance})/packets - 1; (stated > test.relativeError) != (test.limitedBy != "") {
				t.Errorf("the edges' rates give an error of %g", stated)
			}
			if explanation.SurgeSampleRate > explanation.SampleRateBudget*1.002 {
				t.Errorf("surge of %.0f samples/s", explanation.SurgeSampleRate)
			}
		})
	}
}

func TestDryRunEstimatesCostOfNewWatchFromSummaries(t *testing.T) {
	t.Parallel()
	f := newSteadyFleet(t, 1).runEpochs(2)
	var summaries []*summary.Summary
	for _, edge := range f.edges[200:220] {
		measurement := meter.Measurement{
			Probability: 0.1, Totals: meter.Totals{PacketCount: 160, ByteCount: 160},
			Tables: []sketch.Table{{Dimension: traffic.Customer, Weight: 10, Entries: []sketch.Entry{{Key: traffic.Key{Value: 1}, Count: 16, Bytes: 16}}}},
		}
		measurement.SampledCount = 16
		measurement.MinSampledBytes = 1
		measurement.MaxSampledBytes = 1
		sealed, err := summary.Decode(summary.Seal(summary.Options{Edge: edge.ID, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}, measurement, rand.New(rand.NewPCG(1, 1))))
		f.check(err)
		summaries = append(summaries, sealed)
	}
	fleetContract := newFixedContract()
	fleetContract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: 0.1}}
	actual := f.planners[0].DryRun(f.epoch.Start(), fleetContract, summaries...).Watches[0]
	if math.Round(actual.PacketRate) != 320 || actual.EdgeCount != 20 || actual.ExtraSampleRate <= 0 {
		t.Errorf("watch %+v, expected an extra sample rate for 320 packets/s on 20 edges", actual)
	}
	if actual := f.planners[0].DryRun(f.epoch.Start(), fleetContract).Watches[0]; actual.EdgeCount != 0 {
		t.Errorf("the first dry run left the key on %d edges", actual.EdgeCount)
	}
}

// newWatchingFleet returns a steady fleet, and the time. The watched key k has
// about the k-th share of a Zipf distribution on every edge, so a later watch costs more.
func newWatchingFleet(tb testing.TB, watchCount int, relativeError float64) (*testFleet, time.Time) {
	fleetContract := newFixedContract()
	for index := range watchCount {
		fleetContract.Watches = append(fleetContract.Watches, contract.Watch{Dimension: traffic.Customer, Key: fmt.Sprint(1 + 10*index), RelativeError: relativeError})
	}
	f := newTestFleet(tb, fleetContract, newSteadyEdges(20), 1).runEpochs(1)
	planner := f.planners[0]
	random := rand.New(rand.NewPCG(1, 1))
	for _, observation := range f.observations {
		observation.WatchedPackets = map[allocator.WatchedKey]float64{}
		for index := range watchCount {
			key := allocator.WatchedKey{Dimension: traffic.Customer, Key: traffic.Key{Value: uint64(1 + 10*index)}}
			observation.WatchedPackets[key] = random.ExpFloat64() * float64(observation.PacketCount) / 10 / float64(key.Key.Value)
		}
		planner.ObserveSummary(observation)
	}
	return f, f.epoch.Start()
}

func TestCheapestWatchesAreMetFirst(t *testing.T) {
	t.Parallel()
	f, now := newWatchingFleet(t, 16, 0.005)
	explanation := f.planners[0].DryRun(now, f.fleetContract)
	if len(explanation.Shortfalls) > 0 || explanation.SurgeSampleRate > explanation.SampleRateBudget*1.002 {
		t.Errorf("shortfalls %+v, surge %.0f samples/s", explanation.Shortfalls, explanation.SurgeSampleRate)
	}
	isMissed := func(w allocator.WatchExplanation) bool { return w.Accuracy.LimitedBy != "" }
	metCount := slices.IndexFunc(explanation.Watches, isMissed)
	if metCount < 3 {
		t.Fatalf("the first missed watch has index %d, expected at least 3", metCount)
	}
	for _, w := range explanation.Watches[metCount:] {
		if !isMissed(w) || w.ExtraSampleRate <= 0 {
			t.Errorf("watch %+v, expected it to be unmet and to have a cost", w)
		}
	}
}

// BenchmarkPlanWatches replans 4,000 edges under the most watches that a contract can have.
func BenchmarkPlanWatches(b *testing.B) {
	for _, relativeError := range []float64{0.1, 0.02, 0.005} {
		b.Run(fmt.Sprintf("error=%g", relativeError), func(b *testing.B) {
			f, now := newWatchingFleet(b, contract.MaxWatchCount, relativeError)
			for b.Loop() {
				f.planners[0].Replan(now)
			}
		})
	}
}

func TestWatchWithATinyFloorHasAFiniteError(t *testing.T) {
	tiny := contract.Default()
	tiny.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "1", RelativeError: 0.05, MinPackets: math.SmallestNonzeroFloat64}}
	f := newTestFleet(t, tiny, appendEdge(nil, "fra", 1e5), 1).runEpochs(2)
	if _, err := json.Marshal(f.explain()); err != nil {
		t.Error(err)
	}
}

// Watched keys are not rounded, so they can leave almost nothing of the byte limit to the other keys.
func TestPlanStatesTheQuantumOfAFullSummary(t *testing.T) {
	small := contract.Default()
	small.Budgets.SummaryBytes = contract.MinSummaryBytes
	f := newTestFleet(t, small, appendEdge(nil, "fra", 1e5), 1).runEpochs(2)
	f.observations[0].Quantum, f.observations[0].SummaryBytes = 80_000, 4000
	f.runEpochs(1)
	if edge, fleet := f.explainEdge(f.edges[0]), f.explain(); edge.Quantum < 80_000 || fleet.Accuracy.LimitedBy != allocator.ConstraintSummaryBytes {
		t.Errorf("the quantum is %g and the fleet's accuracy %+v, expected at least 80000 and a limit by summary_bytes", edge.Quantum, fleet.Accuracy)
	}
}
