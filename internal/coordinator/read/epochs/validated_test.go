package epochs

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func sealPackets(epoch traffic.Epoch, packetCount uint64) []byte {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer}}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Probability: 1, Schema: schema}, 1)
	for range packetCount {
		recorder.Add(traffic.Sample{Customer: 1, Count: 1, Bytes: 100})
	}
	recorder.PacketCount, recorder.ByteCount = packetCount, 100*packetCount
	measurement := recorder.Measure()
	measurement.Epoch = epoch
	return summary.Seal(summary.Options{Edge: 1, Schema: schema}, measurement, rand.New(rand.NewPCG(1, 1)))
}

func TestMergeReusesOnlyTheSummaryThatWasStored(t *testing.T) {
	var validator Validator
	for _, test := range []struct {
		epoch                       traffic.Epoch
		validatedCount, storedCount uint64
		isReused                    bool
	}{{100, 5, 5, true}, {100, 5, 6, false}, {99, 5, 5, false}, {900, 5, 5, true}, {101, 5, 5, true}} {
		validated, err := validator.ValidateLive(sealPackets(test.epoch, test.validatedCount))
		testkit.RequireNoError(t, err)
		actual, err := validator.parseStored(test.epoch, 1, sealPackets(test.epoch, test.storedCount), catalog.CustomerMap{}, nil)
		testkit.RequireNoError(t, err)
		if actual.PacketCount != test.storedCount || (actual == validated) != test.isReused {
			t.Errorf("%+v: the result has %d packets, and isReused is %t", test, actual.PacketCount, actual == validated)
		}
		if validator.totalBytes != 0 {
			t.Errorf("%+v: %d bytes remain", test, validator.totalBytes)
		}
	}
}
