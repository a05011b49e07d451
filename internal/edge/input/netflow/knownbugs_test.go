package netflow

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

// 500,000 packets of 9,000 bytes wrap a 32-bit counter to 410 bytes each, and no earlier record has shown a jumbo frame.
func TestKnownBugWrapOfAnExportersFirstJumboFramesIsComplete(t *testing.T) {
	const packetCount, byteCount = 500_000, 500_000 * 9000
	b, record := newBench(t, flows), newFlow(443, packetCount)
	record[6] = inputtest.NewFlowField(1, 4, byteCount%(1<<32))
	b.send(buildDatagram(10, 0, buildSets(10, 256, 0, record)))
	if m := b.finishEpoch(); m.Missing != "" || m.IsDegraded() || m.ByteCount >= byteCount {
		t.Errorf("totals are %+v: the wrap now shows, so make this a regression test and update the known issues", m.Totals)
	}
}
