package netflow

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Datagrams of equal size fit every numbering, so the first larger one looks like a loss. Later ones must not.
func TestQuietExporterKeepsTheNumberingThatHasAlwaysFitted(t *testing.T) {
	b, record := newBench(t, flows), newFlow(443, 1)
	var sequence uint32
	for index := range 80 {
		records := slices.Repeat([]inputtest.FlowRecord{record}, 4+index/4%2)
		sets := inputtest.BuildDataSet(256, records...)
		if index%8 == 1 || index == 0 {
			sets = append(buildOptions(300, newField(34, 4, 1)), buildSets(10, 256, 0, records...)...)
		}
		sequence += uint32(len(records)) // This is the numbering of softflowd.
		b.send(buildDatagram(10, sequence, sets))
		if index <= 8 {
			b.finishEpoch()
		} else {
			b.assertEpoch("complete", uint64(len(records)))
		}
	}
}

// Datagrams of 4, 4, 4 and 5 records have the numbers of softflowd, or of a standard exporter that has lost one record.
func TestTemplatesOfSoftflowdSelectItsNumbering(t *testing.T) {
	ipv4, ipv6 := newFlow(443, 1), inputtest.NewFlowRecord("2001:db8::1", "2001:db8::2", 443, 1, 100)
	for expectedState, ports := range map[string][2]int{"complete": {3, 5}, "sequence_gap": {0, 0}} {
		templates := slices.Concat(ipv4.BuildTemplateSet(10, 1024, 0), slices.Delete(slices.Clone(ipv4), ports[0], ports[1]).BuildTemplateSet(10, 1025, 0),
			ipv6.BuildTemplateSet(10, 2048, 0), slices.Delete(slices.Clone(ipv6), ports[0], ports[1]).BuildTemplateSet(10, 2049, 0))
		b, sequence := newBench(t, flows), uint32(0)
		send := func(recordCount int) {
			sequence += uint32(recordCount)
			b.send(buildDatagram(10, sequence, templates, inputtest.BuildDataSet(1024, slices.Repeat([]inputtest.FlowRecord{ipv4}, recordCount)...)))
		}
		for range 3 {
			send(4)
			b.assertEpoch("complete", 4)
		}
		send(5)
		b.assertEpoch(expectedState, 5)
		sequence += 5 // A datagram is lost.
		send(5)
		b.assertEpoch("sequence_gap", 0)
	}
}

func TestFirstDatagramOfOpenVSwitchSelectsItsNumbering(t *testing.T) {
	b := newBench(t, flows)
	b.send(buildDatagram5(3, 1, 4), buildDatagram5(7, 1, 4), buildDatagram5(12, 1, 5))
	b.assertEpoch("complete", 3*13)
	b.send(buildDatagram5(22, 1, 5))
	b.assertEpoch("sequence_gap", 0)
}

// Each case follows datagrams of 5 records, which fit several numberings. A negative size is that of a lost datagram, and 0 is a template.
func TestLossThatResemblesAnotherNumberingIsAGap(t *testing.T) {
	for _, sizes := range [][]int{{5, -5, 10, -10, 20, 25}, {20, 7, 5, -5, 10, -10, 20}, {0, -1, 5}} {
		b, sequence := newBench(t, flows), uint32(0)
		for index, size := range append([]int{5, 5, 5}, sizes...) {
			sets := inputtest.BuildDataSet(256, slices.Repeat([]inputtest.FlowRecord{newFlow(443, 1)}, max(size, 0))...)
			if index == 0 || size == 0 {
				sets = append(newFlow(443, 1).BuildTemplateSet(10, 256, 0), sets...)
			}
			if size >= 0 {
				b.send(buildDatagram(10, sequence, sets))
			}
			sequence += uint32(max(size, -size))
		}
		b.assertEpoch("sequence_gap", 0)
	}
}

func TestSwappedDatagramsAfterATemplateAreNoLoss(t *testing.T) {
	b, record := newBench(t, flows), newFlow(443, 1)
	data := inputtest.BuildDataSet(256, record, record, record)
	b.send(buildDatagram(10, 100, record.BuildTemplateSet(10, 256, 0)), buildDatagram(10, 103, data), buildDatagram(10, 100, data), buildDatagram(10, 106, data))
	b.assertEpoch("complete", 9)
}

func TestNumberingSurvivesARestartOfTheEdge(t *testing.T) {
	config, sequence := newBench(t, flows).receiver.config, uint32(0)
	config.DataDirectory = t.TempDir()
	b := startBench(t, config, firstEpoch)
	send := func(recordCounts ...int) {
		for _, count := range recordCounts {
			sequence += uint32(count) // This is the numbering of softflowd.
			b.send(buildDatagram(10, sequence, buildSets(10, 256, 0, slices.Repeat([]inputtest.FlowRecord{newFlow(443, 1)}, count)...)))
		}
	}
	send(4, 5, 3)
	b.assertEpoch("complete", 12)
	testkit.RequireNoError(t, b.receiver.SaveState())
	b = startBench(t, config, firstEpoch+1)
	send(4)
	b.finishEpoch()
	send(5)
	b.assertEpoch("complete", 5)
}

func TestLostDatagramOfNetFlow9MayBeFull(t *testing.T) {
	b, cards := newBench(t, packets), lineCards{}
	b.send(cards.buildDatagram(1))
	cards.buildDatagram(1) // It is lost.
	b.send(cards.buildDatagram(1))
	if m := b.assertEpoch("degraded by sequence_gap", 200); m.LostPackets < 3900 {
		t.Errorf("%d packets are lost, expected at least the 3900 of a full datagram", m.LostPackets)
	}
}
