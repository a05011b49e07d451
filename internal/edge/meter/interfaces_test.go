package meter_test

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRecorderDividesTotalsAmongInterfaces(t *testing.T) {
	for _, isEstimated := range []bool{false, true} {
		var values []uint32
		recorder := meter.Recorder{ObserveSamples: func(samples []traffic.Sample) {
			for _, sample := range samples {
				values = append(values, sample.Interface)
			}
		}}
		recorder.Reset(meter.Settings{Probability: 0.5, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}, 1)
		recorder.IsByteCountEstimated = isEstimated
		var expectedValues []uint32
		for _, name := range []string{"eth1", "eth0", "eth1", "eth1", ""} {
			recorder.SelectInterface(name)
			if recorder.PacketCount += 2; !isEstimated {
				recorder.ByteCount += 200
			}
			recorder.Add(traffic.Sample{Count: 1, Bytes: 100})
			expectedValues = append(expectedValues, traffic.EncodeInterface(name))
		}
		expected := traffic.InterfaceTotals{{PacketCount: 2, ByteCount: 200}, {Name: "eth0", PacketCount: 2, ByteCount: 200}, {Name: "eth1", PacketCount: 6, ByteCount: 600}}
		if actual := recorder.Measure().Interfaces; !slices.Equal(actual, expected) || !slices.Equal(values, expectedValues) {
			t.Errorf("the totals are %v and the values %v, expected %v and %v", actual, values, expected, expectedValues)
		}
	}
}
