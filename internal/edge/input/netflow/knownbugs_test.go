package netflow

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

// 3,500,000 packets of 1,500 bytes wrap a 32-bit counter to 272 bytes each.
func TestKnownBugPlausibleWrapOfAByteCounterIsComplete(t *testing.T) {
	const packetCount, byteCount = 3_500_000, 3_500_000 * 1500
	b, record := newBench(t, flows), newFlow(443, packetCount)
	record[6] = inputtest.NewFlowField(1, 4, byteCount%(1<<32))
	b.send(buildDatagram(10, 0, buildSets(10, 256, 0, record)))
	if m := b.finishEpoch(); m.Missing != "" || m.IsDegraded() || m.ByteCount >= byteCount {
		t.Errorf("totals are %+v: the wrap now shows, so make this a regression test and update the known issues", m.Totals)
	}
}

// The exporter samples 1 in 40 throughout, but announces that only after 370 epochs under a default_rate of 10.
func TestKnownBugRateThatIsAnnouncedAfterAnHourLeavesEarlierEpochsComplete(t *testing.T) {
	const epochCount = 370
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate = 10 }))
	for sequence := range uint32(epochCount) {
		b.send(buildDatagram(10, sequence, buildSets(10, 256, 0, newFlow(443, 1, newField(48, 1, 2)))))
		b.assertEpoch("complete", 10)
	}
	b.send(buildDatagram(10, epochCount, buildOptions(300, newField(48, 1, 2), newField(34, 4, 40))))
	if spans := b.receiver.amendments.Spans; len(spans) != 1 || spans[0].First <= firstEpoch {
		t.Errorf("the amendments are %v, expected one span without epoch %d; if it has that, remove the known issue", spans, firstEpoch)
	}
}
