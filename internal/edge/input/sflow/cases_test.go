package sflow

import (
	"net/netip"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

func TestCasesHoldTrueCounts(t *testing.T) {
	for name, expected := range map[string]struct {
		packets uint64
		// bytes is 0 if the epoch must be degraded.
		bytes uint64
	}{
		"one exporter egress only":  {200_000, 0},
		"both directions of LAGs":   {100_000, 0},
		"pool outruns samples":      {397_000, 0}, // The first sample has no earlier pool to compare with.
		"offloaded buffers":         {4_500_000, 0},
		"IP labelled Ethernet":      {100_000, 0},
		"shared agent address":      {200_000, 202_800_000},
		"raw IP stripped":           {100_000, 7_400_000},
		"short frame length":        {100_000, 151_400_000},
		"cut header with IP record": {100_000, 102_200_000},
	} {
		actual := replayEpochs(newTestReceiver(Config{}), 1, buildCase(name))[0]
		if actual.Missing != "" || actual.PacketCount > expected.packets || actual.PacketCount+actual.LostPackets < expected.packets ||
			(actual.LostPackets > 0) != (expected.bytes == 0) || expected.bytes > 0 && actual.ByteCount != expected.bytes {
			t.Errorf("%s: totals are %+v, expected %+v", name, actual, expected)
		}
	}
}

func buildCase(name string) (datagrams []timedDatagram) {
	for _, exporter := range inputtest.BuildSFlowCases()[name] {
		for index, payload := range exporter.BuildEpoch() {
			datagrams = append(datagrams, timedDatagram{float64(index) * inputtest.SFlowInterval.Seconds(), payload, netip.MustParseAddr(exporter.Sender)})
		}
	}
	return datagrams
}

func TestCasesBoundTheirEgress(t *testing.T) {
	// Each has 100,000 packets that were sampled on egress, and no proof that those are all.
	for _, name := range []string{"one exporter egress only", "both directions of LAGs"} {
		actual := replayEpochs(newTestReceiver(Config{Direction: egress}), 1, buildCase(name))[0]
		if actual.Missing != "" || actual.PacketCount > 100_000 || actual.PacketCount+actual.LostPackets < 100_000 || actual.LostPackets == 0 {
			t.Errorf("%s: totals are %+v, expected a degraded epoch whose bounds hold 100000 packets", name, actual)
		}
	}
}
