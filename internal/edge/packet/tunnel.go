package packet

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/gaissmai/bart"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The standard UDP destination ports of the tunnels that Balancers enters.
const (
	portVXLAN      = 4789
	portGUE        = 6080
	portGeneve     = 6081
	portLinuxVXLAN = 8472
)

// Balancers holds the prefixes of the load balancers whose tunnels are trusted. Any other
// sender could forge inner headers. A nil *Balancers is empty. It is immutable.
type Balancers struct {
	prefixes bart.Lite
	// leadingBits has a bit for each value of the first 16 bits of a balancer's address. It
	// rules out most clients faster than prefixes, or a look at their UDP payload, could.
	leadingBits [1 << 16 / 64]uint64
}

// NewBalancers returns nil if prefixes is empty.
func NewBalancers(prefixes []netip.Prefix) (*Balancers, error) {
	if len(prefixes) == 0 {
		return nil, nil
	}
	b := new(Balancers)
	for _, prefix := range prefixes {
		if !prefix.IsValid() || prefix != prefix.Masked() || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("balancer prefix %s is invalid, is IPv4-mapped, or has bits set beyond its length", prefix)
		}
		b.prefixes.Insert(prefix)
		first := int(binary.BigEndian.Uint16(prefix.Addr().AsSlice()))
		for value := first; value < first+1<<max(16-prefix.Bits(), 0); value++ {
			b.leadingBits[value/64] |= 1 << (value % 64)
		}
	}
	return b, nil
}

// Contains reports whether address is that of a balancer.
func (b *Balancers) Contains(address netip.Addr) bool {
	return b != nil && b.prefixes.Contains(address)
}

// EnterTunnel replaces h, which Parse has filled from frame, with the fields of the packet
// inside an IP-in-IP, GRE, FOU, GUE, VXLAN or Geneve tunnel. It does so only if the frame's remote
// address is one of balancers: its source, or its destination on Egress. It enters one
// tunnel, because a client chose what that carries, and keeps h if there is no inner IP header.
func (h *Header) EnterTunnel(frame []byte, balancers *Balancers, direction traffic.Direction) {
	if balancers != nil && h.protocol != traffic.ProtocolTCP {
		h.enterTunnel(frame, balancers, direction)
	}
}

func (h *Header) enterTunnel(frame []byte, balancers *Balancers, direction traffic.Direction) {
	if h.transportOffset == 0 {
		if h.truncation != 0 && h.Destination.Family != 0 && mayBeTunnel(h.Protocol) && balancers.prefixes.Contains(h.readRemoteAddress(frame, direction)) {
			h.truncation = truncatedTunnel
		}
		return
	}
	addressOffset, _ := h.locateRemoteAddress(direction)
	if value := binary.BigEndian.Uint16(frame[addressOffset:]); balancers.leadingBits[value/64]>>(value%64)&1 == 0 {
		return
	}
	var inner Header
	switch offset := int(h.transportOffset); h.protocol {
	case protocolIPv4, protocolIPv6:
		inner.parseIP(frame, offset)
	case traffic.ProtocolGRE:
		inner.parseGRE(frame, offset)
	case traffic.ProtocolUDP:
		inner.parseUDPTunnel(frame, offset, direction)
	}
	if inner.Destination.Family == 0 && inner.truncation != truncatedField || !balancers.prefixes.Contains(h.readRemoteAddress(frame, direction)) {
		return
	}
	if h.truncation = truncatedTunnel; inner.Destination.Family != 0 {
		*h = inner
	}
}

// mayBeTunnel reports whether a value of Header.Protocol is unknown, or can be that of a tunnel.
func mayBeTunnel(encoded uint16) bool {
	protocol := uint8(encoded - 1)
	return encoded == traffic.None || protocol == protocolIPv4 || protocol == protocolIPv6 || protocol == traffic.ProtocolGRE || protocol == traffic.ProtocolUDP
}

func (h *Header) locateRemoteAddress(direction traffic.Direction) (offset, length int) {
	offset, length = int(h.networkOffset)+12, 4
	if h.Destination.Family == traffic.IPv6 {
		offset, length = int(h.networkOffset)+8, 16
	}
	if direction == traffic.Egress {
		offset += length
	}
	return offset, length
}

func (h *Header) readRemoteAddress(frame []byte, direction traffic.Direction) netip.Addr {
	offset, length := h.locateRemoteAddress(direction)
	address, _ := netip.AddrFromSlice(frame[offset : offset+length])
	return address
}

// parseGRE requires 4 bytes at offset.
func (h *Header) parseGRE(frame []byte, offset int) {
	const routingFlagAndVersion = 0x4007
	flags := binary.BigEndian.Uint16(frame[offset:])
	if flags&routingFlagAndVersion == 0 {
		// The checksum, the key and the sequence number are each an optional word.
		wordCount := 1 + int(flags>>15+flags>>13&1+flags>>12&1)
		h.parseLinkPayload(frame, offset+2, offset+4*wordCount)
	}
}

// parseUDPTunnel parses the packet inside the UDP datagram at offset. The first bytes of the payload tell the kind
// of tunnel. Unless the port is a standard one, the packet must also end with the datagram, which rules out other data.
func (h *Header) parseUDPTunnel(frame []byte, offset int, direction traffic.Direction) {
	const vxlanIDFlag, vxlanPolicyFlag, vxlanNextProtocolFlag = 0x08, 0x80, 0x04
	if offset+16 > len(frame) {
		h.truncation = truncatedField
		return
	}
	port := binary.BigEndian.Uint16(frame[offset+2:])
	end := offset + int(binary.BigEndian.Uint16(frame[offset+4:]))
	isBigTCP := end == offset // An offloaded buffer above 64 KiB states the length 0.
	offset += 8
	switch first, second, protocol := frame[offset], frame[offset+1], binary.BigEndian.Uint16(frame[offset+2:]); {
	case first>>6 == 1: // FOU, or GUE variant 1: the IP header follows directly. QUIC starts alike, so the length comes first.
		if port == portGUE || isBigTCP || int(protocol) == end-offset || int(binary.BigEndian.Uint16(frame[offset+4:])) == end-offset-40 {
			h.parseIP(frame, offset)
		}
	case first>>5 == 0 && (second == protocolIPv4 || second == protocolIPv6): // a data message of GUE variant 0
		h.parseIP(frame, offset+4+4*int(first))
	case first>>6 == 0 && (protocol == etherTypeEthernet || isIPEtherType(protocol)): // Geneve
		optionsEnd := offset + 8 + 4*int(first)
		if h.parseLinkPayload(frame, offset+2, optionsEnd); h.Destination.Family != 0 && direction == traffic.Ingress {
			h.applyServiceOption(frame[offset+8 : optionsEnd])
		}
	case first == vxlanIDFlag|vxlanNextProtocolFlag && (protocol == 1 || protocol == 2): // VXLAN-GPE with IPv4 or IPv6
		h.parseIP(frame, offset+8)
	case first&^(vxlanPolicyFlag|vxlanNextProtocolFlag) == vxlanIDFlag:
		h.parseEthernet(frame, offset+8)
	}
	isStandardPort := port == portVXLAN || port == portLinuxVXLAN || port == portGUE || port == portGeneve
	if h.Destination.Family != 0 && !isStandardPort && !h.endsAt(frame, end) && (!isBigTCP || h.protocol != traffic.ProtocolTCP) {
		*h = Header{}
	}
}

// endsAt reports whether the IP packet of h ends at the offset end, but for the padding of a short Ethernet frame.
func (h *Header) endsAt(frame []byte, end int) bool {
	const minEthernetPayloadBytes = 46
	statedEnd := h.FindStatedLength(frame)
	return end == statedEnd || end > statedEnd && end == int(h.networkOffset)+minEthernetPayloadBytes
}

// applyServiceOption replaces the destination, a backend, with the service that the client addressed, if
// Geneve's options start with the one in which Cilium states that service for direct server return.
func (h *Header) applyServiceOption(options []byte) {
	const classAndType = "\x01\x4b\x81"
	var portOffset int
	switch {
	case hasPrefix(options, classAndType+"\x02") && len(options) >= 12 && h.Destination.Family == traffic.IPv4:
		h.Destination.SetIPv4(options[4:])
		portOffset = 8
	case hasPrefix(options, classAndType+"\x05") && len(options) >= 24 && h.Destination.Family == traffic.IPv6:
		h.Destination.SetIPv6(options[4:])
		portOffset = 20
	default:
		return
	}
	if h.DstPort != traffic.None {
		h.DstPort = traffic.EncodePort(binary.BigEndian.Uint16(options[portOffset:]))
	}
}
