package netflow

import (
	"maps"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestTunnelCountsByTheFamilyThatComesFirst(t *testing.T) {
	ipv4, ipv6 := newFlow(443, 1), inputtest.NewFlowRecord("2001:db8:1::1", "2001:db8:2::1", 443, 1, 100)
	for expected, record := range map[uint64]inputtest.FlowRecord{
		traffic.IPv6Base + 0x20010db80001: slices.Concat(ipv6, ipv4[:2]),
		traffic.IPv4Base + 0xc63364:       slices.Concat(ipv4, ipv6[:2]),
	} {
		b := newBench(t, flows)
		b.send(buildDatagram(10, 0, buildSets(10, 256, 0, record)))
		if actual := b.assertEpoch("complete", 1).Tables[1].Entries[0].Key.Value; actual != expected {
			t.Errorf("the source prefix is %x, expected %x", actual, expected)
		}
	}
}

func TestRecordsWithUnusualFields(t *testing.T) {
	ipHeader := inputtest.FlowField{Element: 313, Value: inputtest.BuildUDPFrame(client, service, 443, make([]byte, 72))[14:34]}
	counters := newFlow(443, 1)[5:]
	for name, test := range map[string]struct {
		record       inputtest.FlowRecord
		state        string
		port         int
		packetCount  uint64
		minLostCount uint64
	}{
		"ARP":                  {append(slices.Clone(counters), newField(256, 2, 0x0806)), "complete", -1, 1, 0},
		"IP without addresses": {append(slices.Clone(counters), newField(256, 2, 0x0800)), "degraded by no_addresses", -1, 1, 0},
		"short section":        {newFlow(443, 5, ipHeader), "complete", 443, 5, 0},
		"wrapped bytes":        {inputtest.NewFlowRecord(client, service, 443, 2_900_000, 55_032_704), "degraded by wrapped_counter", 443, 2_900_000, 2_900_000},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, flows)
			b.send(buildDatagram(10, 0, buildSets(10, 256, 0, test.record)))
			m := b.assertEpoch(test.state, test.packetCount)
			if ports := slices.Collect(maps.Keys(inputtest.CountPorts(m))); !slices.Equal(ports, []int{test.port}) || m.LostPackets < test.minLostCount {
				t.Errorf("the ports are %v with a loss of %d, expected port %d and at least %d", ports, m.LostPackets, test.port, test.minLostCount)
			}
		})
	}
}
