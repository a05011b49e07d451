package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each edge counts 100 packets an epoch, and edge a drops 18 of its own.
func TestRollUpsKeepTheExcess(t *testing.T) {
	f := newFixture(t)
	f.loadOwnEpoch = func(_ context.Context, epoch traffic.Epoch) (Source, error) {
		result := aggregate.New(aggregate.Config{Epoch: epoch, Schema: testSchema, Roster: testRoster})
		for edge, excessCount := range map[traffic.EdgeID]uint64{1: 18, 2: 0} {
			var recorder meter.Recorder
			recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: testSchema}, 1)
			recorder.Totals = meter.Totals{PacketCount: 100, ByteCount: 100 * packetBytes, ExcessPackets: excessCount, ExcessBytes: excessCount * packetBytes}
			recorder.Add(traffic.Sample{DstPort: traffic.EncodePort(443), Count: 100, Bytes: 100 * packetBytes})
			parsed, err := summary.Parse(summary.Seal(summary.Options{Edge: edge, Schema: testSchema}, recorder.Measure(), rand.New(rand.NewPCG(1, 2))))
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, result.Add(edge, parsed))
		}
		return result, nil
	}
	f.advance(365)
	hour := Range{firstEpoch + 2, firstEpoch + 361}
	expectedGaps := []query.Gap{{Edge: "a", Reason: traffic.ReasonCountedLoss, ExcessPackets: 360 * 18, EpochCount: 360}}
	for measure, size := range map[traffic.Measure]float64{traffic.Packets: 1, traffic.Bytes: packetBytes} {
		answer := f.requireAnswer(hour, query.Request{Measure: measure})
		if actual := answer.Results[0]; actual.Estimate != 360*200*size || actual.Lower != 360*182*size || actual.IsBelowResolution ||
			!answer.Partial || !slices.Equal(answer.Coverage.Degraded, expectedGaps) {
			t.Errorf("%s: the result is %+v with coverage %+v, expected 200 packets an epoch, at least 182, and %+v", measure, actual, answer.Coverage, expectedGaps)
		}
	}
	if answer := f.requireAnswer(hour, query.Request{Region: "west"}); answer.Partial || answer.Results[0].Lower != 360*100 {
		t.Errorf("region west has the answer %+v, expected exactly 100 packets an epoch", answer)
	}
}
