package netflow

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// The edge restarts between an earlier record of one packet and the large one.
func TestByteCounterThatMayHaveWrappedHasBounds(t *testing.T) {
	const complete, degraded = "complete", "degraded by wrapped_counter"
	for name, test := range map[string]struct {
		packetCount, length, earlierLength uint64
		counterBytes                       int
		extra                              []inputtest.FlowField
		expectedState                      string
	}{
		"wraps to 272 bytes each":       {3_500_000, 1500, 100, 4, nil, degraded},
		"wraps three times":             {10_000_000, 1500, 100, 4, nil, degraded},
		"jumbo frames wrap to 410 each": {500_000, 9000, 9000, 4, nil, degraded},
		"first jumbo frames":            {1_000_000, 7000, 100, 4, nil, degraded},
		"full frames just below a wrap": {2_860_000, 1500, 1500, 4, nil, complete},
		"too few for a wrap":            {2_800_000, 40, 1500, 4, nil, complete},
		"stated maximum length":         {10_000_000, 60, 9000, 4, []inputtest.FlowField{newField(26, 2, 60)}, complete},
		"counter of 64 bits":            {10_000_000, 60, 9000, 8, nil, complete},
	} {
		t.Run(name, func(t *testing.T) {
			config := newBench(t, modify(flows, func(c *ExporterConfig) { c.HasFixedTemplates = true })).receiver.config
			config.DataDirectory = t.TempDir()
			b := startBench(t, config, firstEpoch)
			b.send(buildDatagram(10, 0, buildSets(10, 256, 0, inputtest.NewFlowRecord(client, service, 443, 1, test.earlierLength))))
			testkit.RequireNoError(t, b.receiver.SaveState())
			b = startBench(t, config, firstEpoch)
			b.send(buildDatagram(10, 1))
			b.finishEpoch()

			record, byteCount := newFlow(443, test.packetCount, test.extra...), test.packetCount*test.length
			record[6] = newField(1, test.counterBytes, byteCount%(1<<32))
			b.send(buildDatagram(10, 1, buildSets(10, 257, 0, record)))
			if m := b.assertEpoch(test.expectedState, test.packetCount); float64(m.ByteCount)+m.BoundLostBytes() < float64(byteCount) {
				t.Errorf("totals are %+v, expected bounds that hold %d bytes", m.Totals, byteCount)
			}
		})
	}
}
