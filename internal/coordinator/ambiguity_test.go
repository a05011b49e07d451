package coordinator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAmbiguityWidensTheBoundsOfACompleteAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		stream := edge.connect(0)
		if !stream.firstMessage.GetConfiguration().GetAcceptsAmbiguity() {
			t.Error("the configuration does not accept ambiguity")
		}
		schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
		for epoch := firstEpoch; epoch <= firstEpoch+1; epoch++ {
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema}, 1)
			recorder.Add(traffic.Sample{DstPort: traffic.EncodePort(443), Bytes: 100_000, Count: 100})
			recorder.PacketCount, recorder.ByteCount, recorder.LostPackets, recorder.AmbiguousPackets = 100, 100_000, 25, 25
			recorder.LostSamples, recorder.AmbiguousSamples = 40, 40
			options := summary.Options{Edge: edge.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}
			stream.backfill(summary.Seal(options, recorder.Measure(), rand.New(rand.NewPCG(1, 2))), accepted)
		}
		waitForUpperBound := func(request query.Request, expected float64) {
			testkit.WaitUntil(t, func() error {
				answer, err := c.nodes[0].client.Query(t.Context(), request)
				if err == nil && (answer.Partial || answer.Results[0].Upper != expected) {
					err = fmt.Errorf("the answer is %+v, expected it to be complete, with the upper bound %g", answer, expected)
				}
				return err
			})
		}
		for epochCount, request := range map[float64]query.Request{1: {Epoch: new(firstEpoch)}, 2: {Start: firstEpoch.Start(), End: (firstEpoch + 1).End()}} {
			for measure, expectedUpper := range map[traffic.Measure]float64{traffic.Packets: 125, traffic.Bytes: 100_000 + 25*256} {
				request.Dimension, request.Keys, request.Measure = traffic.DstPort, []string{"443"}, measure
				waitForUpperBound(request, epochCount*expectedUpper)
			}
			// Only a table of customers has the ambiguous samples.
			request.Dimension, request.Keys, request.Measure = traffic.Customer, []string{traffic.NoneName}, traffic.Packets
			waitForUpperBound(request, epochCount*165)
		}
	})
}

// Customer own shares no address, and its 10 packets in each epoch are all counted.
func TestRangeGivesUndecidedPacketsOnlyToTheirPossibleCustomers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		epoch := edge.setCustomerMap("192.0.2.2/32,own,\n192.0.2.1/32,guest,8080\n192.0.2.1/32,host,\n")
		c.endEpoch(epoch+1, midEpoch)
		schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: edge.customerMapDigest}
		for offset := range traffic.Epoch(2) {
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Epoch: epoch + offset, Probability: 1, Schema: schema}, 1)
			recorder.Add(traffic.Sample{Customer: 1, Bytes: 1000, Count: 10})
			recorder.Add(traffic.Sample{Bytes: 4000, Count: 40})
			recorder.PacketCount, recorder.ByteCount, recorder.LostSamples, recorder.AmbiguousSamples = 50, 5000, 40, 40
			options := summary.Options{Edge: edge.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}
			edge.connect(0).submitUntil(summary.Seal(options, recorder.Measure(), rand.New(rand.NewPCG(1, 2))), accepted)
		}
		readUpperBound := func(request query.Request) (upper float64) {
			request.Dimension, request.Keys = traffic.Customer, []string{"own"}
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), request)
				if err != nil || answer.Partial {
					return fmt.Errorf("the query returned %+v and %w, expected a complete answer", answer, err)
				}
				upper = answer.Results[0].Upper
				return nil
			})
			return upper
		}
		if upper := readUpperBound(query.Request{Epoch: &epoch}); upper != 10 {
			t.Errorf("the epoch's upper bound is %g, expected 10", upper)
		}
		if upper := readUpperBound(query.Request{Start: epoch.Start(), End: (epoch + 1).End()}); upper != 20 {
			t.Errorf("the upper bound of two epochs is %g, expected 20", upper)
		}
	})
}
