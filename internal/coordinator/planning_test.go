package coordinator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestNewLeaderRecomputesEnvelopeFromStorage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 3)
		leader := c.findLeader(0)
		edge := leader.enroll("ams-1")[0]
		// The rise to 60,000 packets exceeds every other case of the envelope, and the newest epoch shows nothing of it.
		for index, packetCount := range []int{1000, 1000, 60_000, 1000, 30, 30} {
			epoch := firstEpoch + traffic.Epoch(index)
			c.endEpoch(epoch, time.Second)
			edge.connect(0).submit(edge.seal(epoch, packetCount), accepted)
		}
		c.endEpoch(firstEpoch+5, 8*time.Second)
		leader.stop()

		// The default edge budget allows 1 in 3.015, and the peak has a margin of 2%.
		const expected = 6000 / 3.015 * 1.02
		leader = c.findLeader(0)
		testkit.WaitUntil(t, func() error {
			proposed, err := leader.client.Contract(t.Context())
			if err != nil {
				return err
			}
			change, err := leader.client.SetContract(t.Context(), proposed, true)
			if actual := change.Proposed.SurgeSampleRate; err == nil && math.Abs(actual/expected-1) > 0.01 {
				return fmt.Errorf("the envelope takes %.0f samples/s, expected %.0f", actual, expected)
			}
			return err
		})
	})
}

func TestPlanKeepsTheEdgeBudgetAtABackfilledPeak(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		checkPlanAtPastPeak(t, func(edge *testEdge, stream *testStream, packetCount uint64) {
			schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Epoch: firstEpoch, Probability: 1.0 / 200_000, Schema: schema}, 1)
			for range 1000 {
				recorder.Add(traffic.Sample{DstPort: traffic.EncodePort(443), Bytes: 100, Count: 1})
			}
			recorder.PacketCount, recorder.ByteCount = packetCount, 100*packetCount
			options := summary.Options{Edge: edge.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}
			stream.backfill(summary.Seal(options, recorder.Measure(), rand.New(rand.NewPCG(1, 2))), accepted)
		})
	})
}

// After a move or a rejoin, the shard never gets the summary.
func TestPlanKeepsTheEdgeBudgetAtAReportedPeak(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		checkPlanAtPastPeak(t, func(_ *testEdge, stream *testStream, packetCount uint64) {
			// The reply to the probe shows that the leader has read the first message.
			testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{PeakLoads: []*ingestpb.PeakLoad{{Epoch: int64(firstEpoch), PacketCount: packetCount}}}))
			testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{ClockProbeId: 1}))
			stream.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool { return message.GetClockReply() != nil })
		})
	})
}

func checkPlanAtPastPeak(t *testing.T, sendPeak func(edge *testEdge, stream *testStream, packetCount uint64)) {
	c := startCluster(t, time.Hour, 1)
	leader := c.findLeader(0)
	edge := leader.enroll("ams-1")[0]
	c.endEpoch(firstEpoch+4, time.Second)
	stream := edge.connect(0)
	stream.submit(edge.seal(firstEpoch+4, 1000), accepted)

	// The flood has 20 M packets/s, and the default edge budget is 1 M samples/s.
	const packetCount, expected = 200_000_000, 0.05
	c.endEpoch(firstEpoch+4, 4*time.Second)
	sendPeak(edge, stream, packetCount)
	c.endEpoch(firstEpoch+4, 9500*time.Millisecond)
	testkit.WaitUntil(t, func() error {
		explanation, err := leader.client.Explain(t.Context(), traffic.Ingress, edge.Edge)
		if err == nil && (math.Abs(explanation.Probability/expected-1) > 0.01 || math.Abs(explanation.Load.Expected/100-1) > 0.01) {
			return fmt.Errorf("the plan is %+v, expected a probability of %g at 100 packets/s", explanation, expected)
		}
		return err
	})
}

func TestStartingHostGetsItsPlanWhileAnEpochIsMerging(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		edge := c.findLeader(0).enroll("ams-1")[0]
		// The clock stands within the planner's pause, and the epoch lacks the edge's summary.
		c.endEpoch(firstEpoch, 500*time.Millisecond)
		stream := edge.connect(0)
		testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{Hint: &ingestpb.LoadHint{}}))
		stream.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool {
			plan, _, err := allocator.DecodePlan(message.GetPlan())
			return err == nil && !plan.IsProvisional
		})
	})
}

// The first host of a fleet leaves half of the budget to later ones.
func TestDeclaredStartReachesThePlanner(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const budget = 50_000
		fixed := contract.Default()
		fixed.Budgets.MinFleetSampleRate, fixed.Budgets.FleetSampleRatePerEdge = budget, 0
		c := startCustomCluster(t, provision.Options{Retention: time.Hour, Contract: fixed}, 1)
		stream := c.findLeader(0).enroll("ams-1")[0].connect(0)
		testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{Hint: &ingestpb.LoadHint{IsDeclaredStart: true}}))
		stream.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool {
			plan, _, err := allocator.DecodePlan(message.GetPlan())
			if err != nil || plan.IsProvisional {
				return false
			}
			if sampleRate := traffic.DefaultPeakPacketRate / plan.Weight; sampleRate > 0.501*budget {
				t.Errorf("the host takes %.0f samples/s at its peak, expected half of %d", sampleRate, budget)
			}
			return true
		})
	})
}

func TestCutOffShardNamesItsUnmetTargets(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("ams-1", "fra-1")
		c.waitForRoster(2)
		proposed := contract.Default()
		proposed.Budgets.MinFleetSampleRate, proposed.Budgets.FleetSampleRatePerEdge = 10, 0
		must(c.nodes[0].client.SetContract(t.Context(), proposed, false))
		c.endEpoch(firstEpoch, time.Second)
		for shard, edge := range edges {
			edge.connect(shard).submit(edge.seal(firstEpoch, 10_000), accepted)
		}
		// A planner solves at most once in each second of the stopped clocks.
		for elapsed := 3 * time.Second; elapsed <= 8*time.Second; elapsed += time.Second {
			c.endEpoch(firstEpoch, elapsed)
			time.Sleep(time.Second)
		}
		c.nodes[0].stop()
		testkit.WaitUntil(t, func() error {
			status := must(c.nodes[1].client.Status(t.Context()))
			if !slices.ContainsFunc(status.ShardShortfalls, func(s allocator.Shortfall) bool { return s.Scope == allocator.ScopeRegion }) {
				return fmt.Errorf("the shard's shortfalls are %+v, expected its region", status.ShardShortfalls)
			}
			return nil
		})
	})
}
