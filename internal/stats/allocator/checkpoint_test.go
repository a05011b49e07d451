package allocator_test

import (
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// replaceLeader elects a new leader of shard. Without usesCheckpoint, the previous one ran a release that stores none.
func (f *testFleet) replaceLeader(shard int, usesCheckpoint bool) {
	checkpoint := f.planners[shard].ExportCheckpoint()
	f.planners[shard] = allocator.NewPlanner(2, f.buildConfig(shard))
	if usesCheckpoint {
		f.check(f.planners[shard].RestoreCheckpoint(checkpoint))
	}
}

func TestElectionsInAPartitionKeepTheBudget(t *testing.T) {
	for _, test := range []struct {
		name           string
		rates          [2]float64
		usesCheckpoint bool
	}{
		{"equal shards", [2]float64{200_000, 200_000}, true},
		{"busier first shard", [2]float64{360_000, 40_000}, true},
		{"busier second shard", [2]float64{40_000, 360_000}, true},
		{"no checkpoint", [2]float64{200_000, 200_000}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			edges := appendEdge(appendEdge(nil, "ams", test.rates[0]), "fra", test.rates[1])
			f := newTestFleet(t, newBudgetContract(20_000, 1), edges, 2).runEpochs(5)
			expected := f.measureSampleRate()
			f.areShardsPartitioned = true
			for _, shard := range []int{1, 0} {
				f.runEpochs(1).replaceLeader(shard, test.usesCheckpoint)
				for range 3 {
					f.runEpochs(1).checkBudget()
					if actual := f.measureSampleRate(); actual < 0.9*expected {
						t.Errorf("after the election of shard %d: %.0f samples/s, expected about %.0f", shard, actual, expected)
					}
				}
			}
			f.areShardsPartitioned = false
			f.runEpochs(2).checkBudget()
		})
	}
}

func TestCheckpointRetainsPeaksAboveTheStatedOnes(t *testing.T) {
	config := allocator.Config{Contract: contract.Default(), Sketch: traffic.SketchKeyed, Edges: []traffic.Edge{{ID: 1, Region: "fra", PeakPacketRate: 1e6}}}
	previous, next, now := allocator.NewDuplex(1, config), allocator.NewDuplex(2, config), firstEpoch.Start()
	report := func(planner *allocator.Duplex, egressRate float64) {
		for range 2 {
			now = now.Add(3 * time.Second)
			planner.ObserveHint(1, traffic.Ingress, now, 1000)
			planner.ObserveHint(1, traffic.Egress, now, egressRate)
			planner.Plan(now)
		}
	}
	if report(previous, 1e6); previous.ExportCheckpoint() != nil {
		t.Errorf("the checkpoint at the stated peak is %s, expected none", previous.ExportCheckpoint())
	}
	report(previous, 1e7)
	testkit.RequireNoError(t, next.RestoreCheckpoint(previous.ExportCheckpoint()))
	now = now.Add(30 * time.Minute)
	report(next, 1000)
	// Each direction has half of the edge budget.
	if edge, _ := next.Select(traffic.Egress).ExplainEdge(1, now); math.Abs(edge.Probability*1e7/5e5-1) > 0.01 {
		t.Errorf("the probability is %g, expected 0.05", edge.Probability)
	}
}
