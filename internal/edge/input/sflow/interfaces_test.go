package sflow

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestEachPortHasItsOwnTotal(t *testing.T) {
	receiver, recorder := newTestReceiver(listExporter(ExporterConfig{})), &meter.Recorder{}
	recorder.Reset(inputtest.NewSettings(0, 1), 1)
	for _, datagram := range generateSeries(testAgent, 1, 0, 10, 0.1, func(uint32) [][]byte {
		return [][]byte{buildSample(1, 1, testUplink), buildSample(2, 2, testUplink)}
	}) {
		testkit.RequireNoError(t, receiver.Record(recorder, datagram.payload, testSender, convertSeconds(datagram.seconds)))
	}
	actual := recorder.Measure().Interfaces
	if len(actual) != 2 || actual[0].Name != testAgent+"/1" || actual[0].PacketCount != 100_000 || actual[1].Name != testAgent+"/2" || actual[1].PacketCount != 100_000 {
		t.Errorf("the interfaces are %+v, expected 100000 packets on each of the ports 1 and 2", actual)
	}
}
