package coordinator_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	listedEdgePackets = 3_000_000
	// heavyPort has a twentieth of the packets in every epoch. newPort has none until a test gives it some.
	heavyPort, newPort = 65_000, 65_001
)

// listedEdge is a pulledEdge that follows its plans and key lists.
type listedEdge struct {
	*pulledEdge
	stream *testStream

	mutex      sync.Mutex
	controller *controller.Controller
	// updateBytes is the length of the newest key list update.
	updateBytes int
}

// openStreams opens the stream for summaries first, because a pull goes to an edge's newest stream.
func (e *listedEdge) openStreams() {
	e.stream = e.connect(e.shard)
	e.servePulls()
}

func (e *listedEdge) applyMessage(message *ingestpb.CoordinatorMessage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var err error
	if plan := message.GetPlan(); len(plan) > 0 {
		err = e.controller.ApplyPlan(plan)
	}
	if update := message.GetKeyListUpdate(); len(update) > 0 {
		e.updateBytes = len(update)
		err = errors.Join(err, e.controller.ApplyListUpdate(update))
	}
	if err != nil {
		e.cluster.t.Error(err)
	}
}

func (e *listedEdge) chooseRounding(epoch traffic.Epoch) (probability float64, rounding controller.Rounding) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	probability = e.controller.ChooseProbability(epoch)
	return probability, e.controller.ChooseRounding(epoch, listedEdgePackets, probability, 1)
}

// submitEpoch reports a long tail of prefixes and ports. It returns the estimate of newPort without rounding.
func (e *listedEdge) submitEpoch(epoch traffic.Epoch, newPortPackets float64) float64 {
	probability, rounding := e.chooseRounding(epoch)
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: probability, Schema: schema, Samples: e.memory}, 1)
	random := rand.New(rand.NewPCG(uint64(epoch), uint64(e.EdgeID)))
	newPortSamples := int(newPortPackets * probability)
	for index := range int(listedEdgePackets * probability) {
		port := uint16(math.Exp2(15 * random.Float64()))
		if index < newPortSamples {
			port = newPort
		} else if index%20 == 0 {
			port = heavyPort
		}
		recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + uint64(math.Exp2(22*random.Float64())), DstPort: traffic.EncodePort(port), Bytes: 100, Count: 1})
	}
	recorder.PacketCount = listedEdgePackets
	recorder.ByteCount = 100 * listedEdgePackets
	measurement := recorder.Measure()
	encoded, _ := rounding.Seal(e.EdgeID, 0, measurement, random)
	e.memory.Commit(measurement, pull.ComputeDigest(encoded))
	e.stream.submit(encoded, accepted)
	return float64(newPortSamples) / probability
}

func checkLists(edges []*listedEdge, epoch traffic.Epoch) error {
	for _, edge := range edges {
		if _, rounding := edge.chooseRounding(epoch); rounding.Listing == nil || rounding.Listing.IsStandby {
			return fmt.Errorf("%s has no list for epoch %d", edge.Edge, epoch)
		}
	}
	return nil
}

func TestKeyListsWorkAcrossShardsAndAFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 1)
		leader := c.findLeader(0)
		proposed := contract.Default()
		proposed.KeyLists = contract.KeyListsCoarse
		proposed.Fleet.MinPackets = 100_000
		proposed.Region.MinPackets = 50_000
		must(leader.client.SetContract(t.Context(), proposed, false))
		var edges []*listedEdge
		for index, pulled := range newPulledEdges(leader.enroll("ams-1", "ams-2", "ams-3", "fra-1", "fra-2", "fra-3")) {
			edge := &listedEdge{pulledEdge: pulled, controller: controller.New()}
			edge.shard = index / 3
			edge.onMessage = edge.applyMessage
			edge.openStreams()
			edges = append(edges, edge)
		}
		epoch := firstEpoch
		submitEpoch := func(newPortPackets float64) (estimate float64) {
			c.endEpoch(epoch, time.Second)
			for _, edge := range edges {
				estimate += edge.submitEpoch(epoch, newPortPackets)
			}
			epoch++
			return estimate
		}
		// The planners wait for each other and limit how often they solve, so the clock moves on within the epoch.
		waitForLists := func(timeout time.Duration) (err error) {
			for _, elapsed := range []time.Duration{2500 * time.Millisecond, 7 * time.Second} {
				c.endEpoch(epoch-1, elapsed)
				for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
					if err = checkLists(edges, epoch); err == nil {
						return nil
					}
				}
			}
			return err
		}
		// An epoch without lists shows only as a timeout. That doubles in each epoch, so a slow machine needs few more epochs.
		const maxEpochCount = 8
		for timeout := 400 * time.Millisecond; ; timeout *= 2 {
			submitEpoch(0)
			if err := waitForLists(timeout); err == nil {
				break
			} else if epoch == firstEpoch+maxEpochCount {
				t.Fatalf("after %d epochs: %v", maxEpochCount, err)
			}
		}
		countPorts := func(node *testNode) (answer *query.Answer) {
			request := query.Request{Epoch: new(epoch - 1), Dimension: traffic.DstPort, Keys: []string{fmt.Sprint(heavyPort), fmt.Sprint(newPort)}}
			testkit.WaitUntil(t, func() (err error) {
				if answer, err = node.client.Query(t.Context(), request); err == nil && answer.Partial {
					err = fmt.Errorf("%s has the partial coverage %+v", node.config.Name, answer.Coverage)
				}
				return err
			})
			return answer
		}

		// A new leader learns from the summaries which list each edge holds, and sends only the difference.
		submitEpoch(0)
		leader.stop()
		c.findLeader(0)
		c.endEpoch(epoch-1, 7*time.Second)
		testkit.WaitUntil(t, func() error { return checkLists(edges, epoch) })
		for _, edge := range edges[:3] {
			_, rounding := edge.chooseRounding(epoch)
			edge.mutex.Lock()
			if edge.updateBytes >= len(rounding.Listing.Lists[keylist.RegionList].Encode())+len(rounding.Listing.Lists[keylist.ShardList].Encode()) {
				t.Errorf("%s got an update of %d bytes for %+v, expected a difference", edge.Edge, edge.updateBytes, rounding.Listing)
			}
			edge.mutex.Unlock()
			edge.openStreams()
		}

		// No list has newPort, so every member answers with the edges' samples, which no quantum has changed.
		expected := math.Round(submitEpoch(20_000))
		for _, node := range c.listRunningNodes() {
			if answer := countPorts(node); !answer.IsPulled || !answer.Results[0].MeetsTarget || !answer.Results[1].MeetsTarget || math.Abs(answer.Results[1].Estimate-expected) > 1 {
				t.Errorf("%s has pulled %t and the results %+v, expected both on target and %g for the new port", node.config.Name, answer.IsPulled, answer.Results, expected)
			}
		}
	})
}

func TestEdgeThatRestartsUnderTheUplinkBudgetGetsItsLists(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		leader := c.findLeader(0)
		proposed := contract.Default()
		proposed.Budgets.FleetSummaryBytes = 30_000
		must(leader.client.SetContract(t.Context(), proposed, false))
		var edges []*listedEdge
		for _, pulled := range newPulledEdges(leader.enroll("ams-1", "ams-2", "ams-3")) {
			edge := &listedEdge{pulledEdge: pulled, controller: controller.New()}
			edge.onMessage = edge.applyMessage
			edge.openStreams()
			edges = append(edges, edge)
		}
		epoch := firstEpoch
		for ; epoch < firstEpoch+6; epoch++ {
			c.endEpoch(epoch, time.Second)
			for _, edge := range edges {
				edge.submitEpoch(epoch, 0)
			}
			for _, elapsed := range []time.Duration{2500 * time.Millisecond, 7 * time.Second} {
				c.endEpoch(epoch, elapsed)
				time.Sleep(time.Second)
			}
		}
		restarted := edges[1]
		restarted.mutex.Lock()
		state := restarted.controller.ExportState()
		restarted.controller = controller.New()
		err := restarted.controller.RestoreState(state)
		restarted.mutex.Unlock()
		testkit.RequireNoError(t, err)
		restarted.openStreams()
		testkit.WaitUntil(t, func() error {
			if _, rounding := restarted.chooseRounding(epoch); rounding.Listing == nil {
				return fmt.Errorf("%s has no list for epoch %d", restarted.Edge, epoch)
			}
			return nil
		})
	})
}
