// Package attack generates the frames of normal traffic, floods and flash crowds, for the tests and benchmarks of signatures.
package attack

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Packet describes an Ethernet frame.
type Packet struct {
	Source, Destination         netip.Addr
	Protocol, Flags             uint8
	SourcePort, DestinationPort uint16
	// TransportBytes is the length after the IP headers.
	TransportBytes            int
	IsLaterFragment, IsTagged bool
	// IsTunneled is set if an edge sees the untagged IPv4 packet inside a balancer's IP-in-IP tunnel. BuildFrame omits the tunnel.
	IsTunneled bool
	// Extensions are the IPv6 extension headers of a packet that is no later fragment.
	Extensions []Extension
}

// Extension is an IPv6 extension header without options.
type Extension struct {
	Protocol uint8
	Bytes    int
}

var (
	balancerPrefix = netip.MustParsePrefix("192.0.2.1/32")
	balancers, _   = packet.NewBalancers([]netip.Prefix{balancerPrefix}) // The prefix is valid.
)

// Generator returns independent packets.
type Generator func(*rand.Rand) Packet

// BuildFrame returns a broadcast frame, padded as on the wire. Only the IPv4 header has a valid checksum.
func (p Packet) BuildFrame() []byte {
	frame := []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2, 0, 0, 0, 0, 1}
	appendWords := func(words ...int) {
		for _, word := range words {
			frame = binary.BigEndian.AppendUint16(frame, uint16(word))
		}
	}
	if p.IsTagged {
		appendWords(0x8100, 0) // A priority tag needs no VLAN interface.
	}
	fragmentOffset := 0
	if p.IsLaterFragment {
		fragmentOffset = 180
	}
	addresses := append(p.Source.AsSlice(), p.Destination.AsSlice()...)
	switch {
	case p.Source.Is4():
		appendWords(0x0800, 0x4500, 20+p.TransportBytes, 1, fragmentOffset, 64<<8|int(p.Protocol), 0)
		frame = append(frame, addresses...)
		header, sum := frame[len(frame)-20:], 0
		for index := 0; index < len(header); index += 2 {
			sum += int(binary.BigEndian.Uint16(header[index:]))
		}
		binary.BigEndian.PutUint16(header[10:], ^uint16(sum%0xffff))
	case p.IsLaterFragment:
		appendWords(0x86dd, 0x6000, 0, 8+p.TransportBytes, traffic.ProtocolFragment<<8|64)
		frame = append(frame, addresses...)
		appendWords(int(p.Protocol)<<8, fragmentOffset<<3, 0, 1)
	default:
		extensions, protocol := p.buildExtensions()
		appendWords(0x86dd, 0x6000, 0, len(extensions)+p.TransportBytes, int(protocol)<<8|64)
		frame = slices.Concat(frame, addresses, extensions)
	}
	length := max(len(frame)+p.TransportBytes, traffic.MinFrameBytes)
	switch {
	case p.IsLaterFragment:
	case p.Protocol == traffic.ProtocolTCP:
		appendWords(int(p.SourcePort), int(p.DestinationPort), 0, 0, 0, 0, 5<<12|int(p.Flags))
	case traffic.HasPorts(p.Protocol):
		appendWords(int(p.SourcePort), int(p.DestinationPort), p.TransportBytes)
	}
	return append(frame, make([]byte, length-len(frame))...)
}

// ProtocolAuthentication is the Extension whose length is in units of 4 bytes.
const ProtocolAuthentication = 51

// buildExtensions also returns the protocol that follows the IPv6 header.
func (p Packet) buildExtensions() (headers []byte, protocol uint8) {
	protocol = p.Protocol
	for _, extension := range slices.Backward(p.Extensions) {
		header := make([]byte, extension.Bytes)
		if header[0], header[1] = protocol, byte(extension.Bytes/8-1); extension.Protocol == ProtocolAuthentication {
			header[1] = byte(extension.Bytes/4 - 2)
		}
		headers, protocol = append(header, headers...), extension.Protocol
	}
	return headers, protocol
}

// ParseSample returns what an edge samples of the frame, without a customer.
func (p Packet) ParseSample() traffic.Sample {
	frame := p.BuildFrame()
	if p.IsTunneled && p.Source.Is4() {
		const protocolIPv4, headerBytes = 4, 20
		inner := frame[traffic.EthernetHeaderBytes:][:headerBytes+p.TransportBytes]
		frame = Packet{Source: balancerPrefix.Addr(), Destination: p.Destination, Protocol: protocolIPv4, TransportBytes: len(inner)}.BuildFrame()
		copy(frame[traffic.EthernetHeaderBytes+headerBytes:], inner)
	}
	var header packet.Header
	header.Parse(packet.LinkEthernet, frame)
	header.EnterTunnel(frame, balancers, traffic.Ingress)
	return header.Sample(1, uint64(len(frame)))
}

// drawAddress returns a uniform address within prefix.
func drawAddress(random *rand.Rand, prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for index := range octets {
		octets[index] |= byte(random.Uint32()) & (0xff >> min(max(prefix.Bits()-8*index, 0), 8))
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

func drawBetween(random *rand.Rand, first, last int) int { return first + random.IntN(last-first+1) }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// mix returns the generator that uses first for share of its packets.
func mix(share float64, first, second Generator) Generator {
	return func(random *rand.Rand) Packet {
		if random.Float64() < share {
			return first(random)
		}
		return second(random)
	}
}

// Modify returns g with edit applied to each packet.
func (g Generator) Modify(edit func(*Packet, *rand.Rand)) Generator {
	return func(random *rand.Rand) Packet {
		p := g(random)
		edit(&p, random)
		return p
	}
}
