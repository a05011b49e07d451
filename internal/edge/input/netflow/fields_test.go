package netflow

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newBiflow has 5 packets with a TTL of 60 and 2 in reverse, and states the direction ingress.
func newBiflow() inputtest.FlowRecord {
	return newFlow(443, 5, newField(61, 1, 0), newField(192, 1, 60), newField(6, 1, 2),
		inputtest.FlowField{Element: 2, Value: []byte{2}, Enterprise: reverseEnterprise}, inputtest.FlowField{Element: 1, Value: []byte{80}, Enterprise: reverseEnterprise})
}

func TestReverseCountersHaveNoTTL(t *testing.T) {
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.SampledDirection = 0 }))
	b.receiver.direction = traffic.Egress
	if b.send(buildDatagram(10, 0, buildSets(10, 256, 0, newBiflow()))); !b.recorder.Unobserved.Contains(traffic.TTL) {
		t.Error("the reverse packets have the TTL of the forward ones, expected none")
	}
	b.assertEpoch("complete", 2)
}

// The loss of such an exporter does not mark the other direction, which another exporter counts.
func TestExporterCountsOnlyInItsSampledDirection(t *testing.T) {
	b := newBench(t, flows)
	b.receiver.direction = traffic.Egress
	if b.send(buildDatagram(10, 0, buildSets(10, 256, 0, newBiflow()))); b.recorder.PacketCount != 0 {
		t.Errorf("an exporter of ingress has counted %d packets on egress, expected 0", b.recorder.PacketCount)
	}
}

func TestPortsOfEachProtocol(t *testing.T) {
	newRecord := func(protocol, udpPort, tcpPort uint64) inputtest.FlowRecord {
		flow := newFlow(0, 1)
		return slices.Concat(flow[:2], flow[5:], inputtest.FlowRecord{
			newField(4, 1, protocol), newField(180, 2, 50000), newField(181, 2, udpPort), newField(182, 2, 50000), newField(183, 2, tcpPort),
		})
	}
	b := newBench(t, flows)
	b.send(buildDatagram(10, 0, buildSets(10, 256, 0, newRecord(17, 53, 0), newRecord(6, 0, 443))))
	expected := map[int]inputtest.Counts{53: {Packets: 1, Bytes: 114}, 443: {Packets: 1, Bytes: 114}}
	if actual := inputtest.CountPorts(b.assertEpoch("complete", 2)); !maps.Equal(actual, expected) {
		t.Errorf("counts are %v, expected %v", actual, expected)
	}
}

// The port decides between two customers, and each record has 1,000 packets without one.
func TestFlowWithoutPortsIsAmbiguousInAllItsPackets(t *testing.T) {
	customers, err := customer.ReadCSV(strings.NewReader("prefix,customer,port,protocol\n"+service+"/32,Bolt,,\n"+service+"/32,Echo,443,udp\n"), nil)
	testkit.RequireNoError(t, err)
	fragments := newFlow(0, 1000)
	fragments[3] = newField(7, 2, 0)
	for name, record := range map[string]inputtest.FlowRecord{"later fragments": fragments, "no port fields": slices.Delete(newFlow(0, 1000), 3, 5)} {
		b := newBench(t, flows)
		settings := inputtest.NewSettings(firstEpoch, 1)
		settings.Customers = customers
		b.recorder.Reset(settings, 1)
		b.send(buildDatagram(10, 0, buildSets(10, 256, 0, record)))
		if m := b.assertEpoch("complete", 1000); m.AmbiguousSamples != 1000 {
			t.Errorf("%s: %d samples are ambiguous, expected 1000", name, m.AmbiguousSamples)
		}
	}
}

func TestUnreadableCountersAreRefused(t *testing.T) {
	unreadable := newFlow(80, 7)
	unreadable[5].IsVariable, unreadable[6].IsVariable = true, true
	b := newBench(t, flows)
	b.send(buildDatagram(9, 0, buildSets(9, 256, 0, newFlow(443, 5)), buildSets(9, 257, 0, unreadable)))
	b.assertEpoch("unsupported_records", 0)
}

func TestOwnAnnouncementCorrectsABorrowedRate(t *testing.T) {
	inDomain := func(domain, sequence uint32, sets ...[]byte) []byte {
		return inputtest.FlowHeader{Version: 10, Domain: domain, Sequence: sequence}.BuildDatagram(sets...)
	}
	announceSampler := func(rate uint64) []byte { return buildOptions(300, newField(48, 1, 2), newField(50, 4, rate)) }
	announceTemplate := func(id, rate uint64) []byte { return buildOptions(301, newField(145, 2, id), newField(34, 4, rate)) }
	named, unnamed := buildSets(10, 256, 0, newFlow(443, 100, newField(48, 1, 2))), buildSets(10, 256, 0, newFlow(443, 100))
	for name, test := range map[string]struct {
		datagrams [][]byte
		state     string
	}{
		"from another domain": {[][]byte{inDomain(7, 0, announceSampler(10)), inDomain(1, 0, named), inDomain(1, 1, announceSampler(40))}, "degraded by rate_change"},
		"from the domain":     {[][]byte{inDomain(1, 0, announceSampler(10), unnamed), inDomain(1, 2, announceTemplate(256, 40))}, "degraded by rate_change"},
		"an equal rate":       {[][]byte{inDomain(7, 0, announceSampler(10)), inDomain(1, 0, named), inDomain(1, 1, announceSampler(10))}, "complete"},
		"its own sampler":     {[][]byte{inDomain(1, 0, announceSampler(10), named), inDomain(7, 0, announceSampler(40))}, "complete"},
		"its own domain":      {[][]byte{inDomain(1, 0, announceSampler(10), unnamed), inDomain(7, 0, announceSampler(40))}, "complete"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, flows)
			b.send(test.datagrams...)
			if m := b.assertEpoch(test.state, 1000); test.state != "complete" && m.LostPackets < 3000 {
				t.Errorf("%d packets are lost, expected at least 3000", m.LostPackets)
			}
		})
	}
}

func TestChangeOfRateWidensItsEpochAndAmendsTheEarlierOne(t *testing.T) {
	b, data := newBench(t, flows), buildSets(10, 256, 0, newFlow(443, 100))
	b.send(buildDatagram(10, 0, buildOptions(300, newField(34, 4, 10))))
	b.send(buildDatagram(10, 1, data)) // The rate has become 40.
	b.assertEpoch("complete", 1000)
	b.send(buildDatagram(10, 2, buildOptions(300, newField(34, 4, 40))))
	if m := b.assertEpoch("degraded by rate_change", 0); m.LostPackets < 3000 {
		t.Errorf("%d packets are lost, expected the 3000 that the earlier epoch lacks", m.LostPackets)
	}
	b.assertAmendments(0, 1)
}
