package ebpf

import (
	"math/rand/v2"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSnapshotHoldsEveryField(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.measure(1, func() {
		f.consumer.mutex.Lock()
		defer f.consumer.mutex.Unlock()
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 2000 {
			address := []string{"192.0.2.1", "2001:db8::1"}[round%2]
			ip, etherType := inputtest.NewIP(address, address, []layers.IPProtocol{layers.IPProtocolTCP, layers.IPProtocolUDP}[round/2%2])
			frame := inputtest.Serialize(inputtest.NewEthernet(etherType), ip, &layers.TCP{SrcPort: 1, DstPort: 2, SYN: true}, gopacket.Payload(make([]byte, 300)))
			// A compact snapshot must keep each byte that the parser reads, and no byte after the EtherType may mislead it.
			for range min(round, 8) {
				frame[14+random.IntN(58)] = byte(random.Uint32())
			}
			f.run(t, frame, 0, 1)
			var actual, expected packet.Header
			parseSegment := func(header *packet.Header, frame []byte) {
				header.Parse(packet.LinkEthernet, frame)
				header.Orient(frame, nil, traffic.Direction(round/4%2))
				header.SelectSegment(frame, round%3 == 0, round%3 == 0)
			}
			parseSegment(&expected, frame[:256])
			f.consumer.reader.read(func(s sample) { parseSegment(&actual, s.frame) })
			if actual != expected {
				t.Errorf("the snapshot of a frame from %s has %+v, expected %+v", address, actual, expected)
			}
		}
	})
}
