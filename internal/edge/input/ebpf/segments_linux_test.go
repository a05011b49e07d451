package ebpf

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// countTCPFlags passes buffers with tcp's header and 5 segments, and returns the samples by flag octet.
func countTCPFlags(t *testing.T, tcp *layers.TCP, bufferCount uint32, probability float64) map[uint16]uint64 {
	f := newFixture(t, Config{Interface: receiverName})
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	counts := map[uint16]uint64{}
	f.measure(probability, func() {
		f.consumer.mutex.Lock()
		recorder := f.consumer.worker.Begin(testEpoch)
		recorder.ObserveSamples = func(samples []traffic.Sample) {
			for _, sample := range samples {
				counts[sample.TCPFlags-1]++
			}
		}
		recorder.Reset(*recorder.Settings(), 0)
		f.consumer.worker.End()
		f.consumer.mutex.Unlock()
		f.run(t, inputtest.Serialize(inputtest.NewEthernet(etherType), ip, tcp, make(gopacket.Payload, 450)), 100, bufferCount)
	})
	return counts
}

// The expected flags are those of the kernel's tcp_gso_segment.
func TestSegmentsHaveTheirOwnTCPFlags(t *testing.T) {
	const fin, psh, ack, cwr = 0x01, 0x08, 0x10, 0x80
	for name, test := range map[string]struct {
		tcp      layers.TCP
		expected map[uint16]uint64
	}{
		"PSH and FIN":  {layers.TCP{ACK: true, PSH: true, FIN: true}, map[uint16]uint64{ack: 4, ack | psh | fin: 1}},
		"CWR":          {layers.TCP{ACK: true, PSH: true, CWR: true}, map[uint16]uint64{ack | cwr: 1, ack: 3, ack | psh: 1}},
		"accurate ECN": {layers.TCP{ACK: true, CWR: true, NS: true}, map[uint16]uint64{ack | cwr: 5}},
	} {
		t.Run(name, func(t *testing.T) {
			if actual := countTCPFlags(t, &test.tcp, 1, 1); !maps.Equal(actual, test.expected) {
				t.Errorf("the segments by flags are %#v, expected %#v", actual, test.expected)
			}
		})
		t.Run(name+", sampled", func(t *testing.T) {
			const bufferCount, probability = 20_000, 0.1
			actual := countTCPFlags(t, &test.tcp, bufferCount, probability)
			for flags, segmentCount := range test.expected {
				assertBinomial(t, actual[flags], segmentCount*bufferCount, probability)
			}
		})
	}
}

// A NAT can give a QUIC client any port. The last segment is shorter than the headers of a tunnel.
func TestDatagramsToTunnelPortRepeatOnlyTheirOwnHeaders(t *testing.T) {
	for _, port := range []uint16{4789, 6081, 8472} {
		t.Run(fmt.Sprint(port), func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			buffer := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", port, bytes.Repeat([]byte{0x7f}, 3020))
			assertExact(t, f.measure(1, func() { f.run(t, buffer, 1000, 1) }), portCounts{int(port): {Packets: 4, Bytes: 4*42 + 3020}})
		})
	}
}

// The length fields of a buffer above 64 KiB are 0.
func TestCountsBigTCPInTunnel(t *testing.T) {
	const outerBytes, headerBytes, payloadBytes = 50, 104, 70_000
	for _, port := range []layers.UDPPort{4789, 5555} {
		t.Run(fmt.Sprint(int(port)), func(t *testing.T) {
			f := newFixture(t, Config{Interface: senderName, Direction: traffic.EgressOnly})
			outer, etherType := inputtest.NewIP("198.51.100.1", "192.0.2.1", layers.IPProtocolUDP)
			inner, _ := inputtest.NewIP("10.0.0.1", "10.0.0.2", layers.IPProtocolTCP)
			frame := inputtest.Serialize(inputtest.NewEthernet(etherType), outer, &layers.UDP{DstPort: port}, &layers.VXLAN{ValidIDFlag: true},
				inputtest.NewEthernet(etherType), inner, &layers.TCP{SrcPort: 443})
			for _, lengthOffset := range []int{16, 38, outerBytes + 16} {
				clear(frame[lengthOffset : lengthOffset+2])
			}
			settings := inputtest.NewSettings(testEpoch, 1)
			settings.Balancers, _ = packet.NewBalancers([]netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})
			f.Schedule(settings)
			f.setClock(testEpoch.Start())
			// The kernel cannot split this buffer, and drops it after the program.
			_, _ = openOffloadSocket(t, senderName).Write(addVirtioHeader(append(frame[:headerBytes], make([]byte, payloadBytes)...), headerBytes))
			f.setClock(testEpoch.End())
			assertExact(t, f.Collect(testEpoch), portCounts{443: {Packets: 70, Bytes: 70*headerBytes + payloadBytes}})
		})
	}
}

// Linux adds a jumbo payload option to an IPv6 buffer above 64 KiB, and removes it before it splits the buffer.
func TestJumboOptionOfBigTCPIsInNoSegment(t *testing.T) {
	const headerBytes, payloadBytes = 74, 70_000
	f := newFixture(t, Config{Interface: senderName, Direction: traffic.EgressOnly})
	ip, etherType := inputtest.NewIP("2001:db8::1", "2001:db8::2", layers.IPProtocolTCP)
	plain := inputtest.Serialize(inputtest.NewEthernet(etherType), ip, &layers.TCP{SrcPort: 443})
	option := binary.BigEndian.AppendUint32([]byte{byte(layers.IPProtocolTCP), 0, 0xc2, 4}, 28+payloadBytes)
	frame := slices.Concat(plain[:18], []byte{0, 0, 0}, plain[21:54], option, plain[54:], make([]byte, payloadBytes))
	buffer := addVirtioHeader(frame, headerBytes+uint16(len(option)))
	buffer[1] = unix.VIRTIO_NET_HDR_GSO_TCPV6
	measurement := f.measure(1, func() { _, _ = openOffloadSocket(t, senderName).Write(buffer) }) // The kernel may drop it after the program.
	assertExact(t, measurement, portCounts{443: {Packets: 70, Bytes: 70*headerBytes + payloadBytes}})
}

// 256 bytes of destination options put the ports beyond the snapshot.
func TestFieldsBeyondTheSnapshotAreCutOffSamples(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	ip, etherType := inputtest.NewIP("2001:db8::1", "2001:db8::2", layers.IPProtocolIPv6Destination)
	options := append(gopacket.Payload{byte(layers.IPProtocolUDP), 31}, make([]byte, 254)...)
	frame := inputtest.Serialize(inputtest.NewEthernet(etherType), ip, options, &layers.UDP{DstPort: 443})
	if measurement := f.measure(1, func() { f.run(t, frame, 0, 3) }); measurement.PacketCount != 3 || measurement.HasLoss() || measurement.CutOffSamples != [4]uint64{1: 3} {
		t.Errorf("totals are %+v, expected 3 packets whose ports are cut off, and no loss", measurement.Totals)
	}
}
