package testcluster

import (
	"math/rand/v2"
	"net/netip"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Flow is packets with equal headers, in one epoch and direction.
type Flow struct {
	Source, Destination netip.Addr
	SrcPort, DstPort    uint16
	// Protocol, TCPFlags and TTL are encoded as in traffic.Sample, so 0 is the value none.
	Protocol, TCPFlags, TTL uint16
	Packets, Bytes          uint64
	// Interface is the name of the link. If it is empty, the host does not observe that field.
	Interface string
}

func (f Flow) buildHeader() *packet.Header {
	return &packet.Header{
		SrcPrefix:   traffic.EncodePrefix(f.Source),
		Destination: traffic.AddressFrom(f.Destination),
		DstPort:     traffic.EncodePort(f.DstPort),
		SrcPort:     traffic.EncodePort(f.SrcPort),
		Protocol:    f.Protocol,
		TCPFlags:    f.TCPFlags,
		TTL:         f.TTL,
	}
}

// StandardFlows has the headers of the flows of GenerateFlows. Some share a port or a /16.
var StandardFlows = [...]Flow{
	{Source: netip.MustParseAddr("10.0.0.0"), Destination: netip.MustParseAddr("192.0.2.0"), SrcPort: 123, DstPort: 443},
	{Source: netip.MustParseAddr("10.1.0.0"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 1900, DstPort: 443},
	{Source: netip.MustParseAddr("10.1.1.0"), Destination: netip.MustParseAddr("192.0.2.2"), SrcPort: 1900, DstPort: 53},
	{Source: netip.MustParseAddr("172.16.0.0"), Destination: netip.MustParseAddr("192.0.2.3"), SrcPort: 11211, DstPort: 80},
}

// GenerateFlows returns StandardFlows with counts of about 100 to 500 packets times scale. They
// depend only on the arguments, and differ in every epoch by at most a tenth.
func GenerateFlows(hostIndex int, scale uint64, epoch traffic.Epoch, direction traffic.Direction) []Flow {
	random := rand.NewPCG(uint64(epoch), uint64(2*hostIndex)+uint64(direction))
	flows := StandardFlows
	for index := range flows {
		base := scale * uint64(100*(index+1)+10*hostIndex)
		flows[index].Packets = base + random.Uint64()%(base/10)
		flows[index].Bytes = flows[index].Packets * uint64(100+index)
	}
	return flows[:]
}
