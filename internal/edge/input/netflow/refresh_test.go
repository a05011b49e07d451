package netflow

import (
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

const unconfirmed = "degraded by template_unconfirmed"

// swapCounters returns a record of the same length as record, whose counters are in the other order.
func swapCounters(record inputtest.FlowRecord) inputtest.FlowRecord {
	swapped := slices.Clone(record)
	bytesIndex := slices.IndexFunc(record, func(f inputtest.FlowField) bool { return f.Element == 1 })
	packetsIndex := slices.IndexFunc(record, func(f inputtest.FlowField) bool { return f.Element == 2 })
	swapped[bytesIndex], swapped[packetsIndex] = record[packetsIndex], record[bytesIndex]
	return swapped
}

func TestTemplateIsUnconfirmedFromALossUntilItsRefresh(t *testing.T) {
	record := newFlow(443, 5)
	data, otherData := inputtest.BuildDataSet(256, record), inputtest.BuildDataSet(257, record)
	for name, test := range map[string]struct {
		loseDatagram func(*bench)
		nextSequence uint32
	}{
		"gap":             {func(b *bench) { b.send(buildDatagram(9, 3, data)) }, 4},
		"undecodable":     {func(b *bench) { b.send(buildDatagram(9, 2, []byte{0, 0, 1, 0, 1})) }, 3},
		"socket overflow": {func(b *bench) { b.receiver.RecordOverflow(firstEpoch, 1) }, 2},
	} {
		for _, isFixed := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				b, sequence := newBench(t, modify(flows, func(c *ExporterConfig) { c.HasFixedTemplates = isFixed })), test.nextSequence
				assertNext := func(expectedState string, sets []byte) {
					t.Helper()
					b.send(buildDatagram(9, sequence, sets))
					if sequence++; isFixed {
						expectedState = "complete"
					}
					b.assertEpoch(expectedState, 5)
				}
				b.send(buildDatagram(9, 1, buildSets(9, 256, 0, record), buildSets(9, 257, 0, record)))
				test.loseDatagram(b)
				b.assertEpoch("sequence_gap", 0)
				for range 20 { // These outlast the tracker's memory of the gap.
					assertNext(unconfirmed, data)
				}
				if !isFixed && !strings.Contains(b.cause.Error(), "fixed_templates: true") {
					t.Errorf("the cause is %q, expected it to name the declaration", b.cause)
				}
				assertNext("complete", buildSets(9, 256, 0, record))
				assertNext("complete", data)
				assertNext(unconfirmed, otherData)
			})
		}
	}
}

func TestRateIsUnconfirmedFromAGapUntilItsAnnouncement(t *testing.T) {
	b, data := newBench(t, flows), buildSets(10, 256, 0, newFlow(443, 1))
	announcement := inputtest.FlowRecord{newField(144, 4, 1), newField(34, 4, 10)}
	b.send(buildDatagram(10, 0, buildSets(10, 300, 1, announcement)), buildDatagram(10, 2, data))
	b.assertEpoch("sequence_gap", 0)
	b.send(buildDatagram(10, 3, data))
	b.assertEpoch(unconfirmed, 10)
	// Its options template is from before the gap.
	b.send(buildDatagram(10, 4, inputtest.BuildDataSet(300, announcement), data))
	b.assertEpoch(unconfirmed, 10)
	b.send(buildDatagram(10, 6, data))
	b.assertEpoch(unconfirmed, 10)
	b.send(buildDatagram(10, 7, buildSets(10, 300, 1, announcement), data))
	b.assertEpoch("complete", 10)
	b.send(buildDatagram(10, 9, data))
	b.assertEpoch("complete", 10)
}

func TestRedefinitionOfATemplateInUse(t *testing.T) {
	record := newFlow(443, 5)
	first, data := buildSets(9, 256, 0, record), inputtest.BuildDataSet(256, record)
	redefinition := swapCounters(record).BuildTemplateSet(9, 256, 0)
	ipfix := func(sequence uint32, sets []byte) []byte { return buildDatagram(10, sequence, sets) }
	for name, test := range map[string]struct {
		datagrams     [][]byte
		expectedState string
	}{
		"in sequence":       {[][]byte{buildDatagram(9, 101, first), buildDatagram(9, 102, data), buildDatagram(9, 103, redefinition)}, "complete"},
		"late template":     {[][]byte{buildDatagram(9, 101, first), buildDatagram(9, 103, data), buildDatagram(9, 102, redefinition)}, unconfirmed},
		"late data":         {[][]byte{buildDatagram(9, 101, first), buildDatagram(9, 103, redefinition), buildDatagram(9, 102, inputtest.BuildDataSet(256, swapCounters(record)))}, unconfirmed},
		"late and the same": {[][]byte{buildDatagram(9, 101, first), buildDatagram(9, 103, data), buildDatagram(9, 102, record.BuildTemplateSet(9, 256, 0))}, "complete"},
		// The loss of a message of templates leaves no gap.
		"IPFIX": {[][]byte{ipfix(0, buildSets(10, 256, 0, record)), ipfix(1, data), ipfix(2, swapCounters(record).BuildTemplateSet(10, 256, 0))}, unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, flows)
			b.send(test.datagrams...)
			b.assertEpoch(test.expectedState, 10)
		})
	}
}
