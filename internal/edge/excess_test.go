package edge_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestExcessIsSealedOnlyOnceCoordinatorsAcceptIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		egress := meter.New(1514)
		worker := egress.NewWorker()
		f.stopEdge()
		f.config.EgressInput = egress
		f.startEdge()
		for index, expected := range []meter.Totals{{Missing: traffic.ReasonEgressDrops}, {ExcessPackets: 18}} {
			epoch := f.firstEpoch + 1 + traffic.Epoch(index)
			f.sleepUntil(float64(15 + 10*index))
			f.change(func() { f.configuration = &ingestpb.Configuration{AcceptsExcess: expected.Missing == ""} })
			recorder := worker.Begin(epoch)
			recorder.PacketCount, recorder.ExcessPackets = 100, 18
			worker.End()
			f.sleepUntil(float64(22 + 10*index))

			decoded, err := summary.Decode(f.stored[epoch])
			testkit.RequireNoError(t, err)
			if actual := decoded.SelectDirection(traffic.Egress); actual.Missing != expected.Missing || actual.ExcessPackets != expected.ExcessPackets {
				t.Errorf("epoch %d has egress %+v, expected %+v", index+1, actual.Totals, expected)
			}
		}
	})
}

func TestAmbiguityIsSealedOnlyOnceCoordinatorsAcceptIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		egress := meter.New(1514)
		worker := egress.NewWorker()
		f.stopEdge()
		f.config.EgressInput = egress
		f.startEdge()
		for index, isAccepted := range []bool{false, true} {
			epoch := f.firstEpoch + 1 + traffic.Epoch(index)
			f.sleepUntil(float64(15 + 10*index))
			f.change(func() { f.configuration = &ingestpb.Configuration{AcceptsAmbiguity: isAccepted} })
			recorder := worker.Begin(epoch)
			recorder.PacketCount, recorder.LostPackets, recorder.AmbiguousPackets = 100, 18, 18
			recorder.CutOffSamples[1] = 7
			worker.End()
			f.sleepUntil(float64(22 + 10*index))

			decoded, err := summary.Decode(f.stored[epoch])
			testkit.RequireNoError(t, err)
			if actual := decoded.SelectDirection(traffic.Egress); actual.LostPackets != 18 || actual.IsDegraded() == isAccepted {
				t.Errorf("epoch %d has egress %+v, expected 18 lost packets, and them to be ambiguous: %t", index+1, actual.Totals, isAccepted)
			} else if actual.CutOffSamples[1]+actual.LostSamples != 7 || actual.HasCutOffSamples() != isAccepted {
				t.Errorf("epoch %d has egress %+v, expected 7 samples, and them to be cut off instead of lost: %t", index+1, actual.Totals, isAccepted)
			}
		}
	})
}
