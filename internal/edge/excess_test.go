package edge_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestExcessAndAmbiguityAreSealed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		egress := meter.New(1514)
		worker := egress.NewWorker()
		f.stopEdge()
		f.config.EgressInput = egress
		f.startEdge()
		f.sleepUntil(15)
		recorder := worker.Begin(f.firstEpoch + 1)
		recorder.PacketCount, recorder.ExcessPackets, recorder.LostPackets, recorder.AmbiguousPackets = 100, 9, 18, 18
		recorder.CutOffSamples[1] = 7
		worker.End()
		f.sleepUntil(22)

		decoded, err := summary.Decode(f.stored[f.firstEpoch+1])
		testkit.RequireNoError(t, err)
		actual := decoded.SelectDirection(traffic.Egress)
		if actual.Missing != "" || actual.ExcessPackets != 9 || actual.AmbiguousPackets != 18 || actual.CutOffSamples[1] != 7 {
			t.Errorf("egress is %+v, expected 9 excess packets, 18 ambiguous packets and 7 cut-off samples", actual.Totals)
		}
	})
}
