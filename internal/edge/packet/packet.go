// Package packet extracts the key fields from a frame's IP header, without allocating.
package packet

import (
	"encoding/binary"
	"math"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	protocolHopByHop           = 0
	protocolIPv4               = 4
	protocolIPv6               = 41
	protocolRouting            = 43
	protocolAuthentication     = 51
	protocolDestinationOptions = 60
)

// truncation states what the parser could not read because the frame ended.
type truncation uint8

const (
	// truncatedPayload is an IP payload without ports, which holds fields only if it is a balancer's tunnel.
	truncatedPayload truncation = iota + 1
	truncatedField
	// truncatedTunnel is a packet of a balancer that may hold an inner IP header.
	truncatedTunnel
)

// Header holds a frame's key fields. A field that the frame lacks, or that was cut
// off by the capture length, is zero: the key "none". IsCutOff tells those apart.
type Header struct {
	// The exported fields are encoded as in traffic.Sample.
	SrcPrefix               uint64
	Destination             traffic.Address
	SrcPort, DstPort        uint32
	Protocol, TCPFlags, TTL uint16
	// networkOffset is the offset of the IP header from the start of the frame.
	networkOffset int32
	// transportOffset is the offset of the IP payload, and protocol is its IP protocol
	// number. Both are 0 unless the frame holds the first 4 bytes of that payload.
	transportOffset int32
	protocol        uint8
	truncation      truncation
	// ipLength is the length that the IP header states, limited to 65,535. It is 0 without an IP header.
	ipLength uint16
	// rejectedIPv6End is the frame length at which an MPLS payload that was read as Ethernet may be IPv6 instead, or 0.
	rejectedIPv6End uint16
}

// IsCutOff reports whether h, parsed from the first capturedBytes of a frame of frameBytes, may lack a field or
// a balancer's inner packet for that reason, or is of a frame that has two valid readings. Such a sample may belong to other keys.
func (h *Header) IsCutOff(capturedBytes, frameBytes int) bool {
	// These may be a frame check sequence or a VLAN tag. At least as many bytes follow the last field of a valid packet.
	const toleranceBytes = 4
	extraBytes := frameBytes - int(h.rejectedIPv6End)
	mayBeIPv6 := h.rejectedIPv6End != 0 && (extraBytes == 0 || extraBytes == toleranceBytes)
	return mayBeIPv6 || h.truncation >= truncatedField && frameBytes-capturedBytes > toleranceBytes
}

// LacksAddresses reports whether even the addresses of a header that IsCutOff are unknown.
func (h *Header) LacksAddresses() bool {
	return h.Destination.Family == 0 || h.truncation == truncatedTunnel
}

// Sample returns the sample of count packets with this header and the given total length. It has no customer.
func (h *Header) Sample(count uint32, bytes uint64) traffic.Sample {
	sample := traffic.Sample{Count: count, Bytes: bytes}
	h.CopyFields(&sample)
	sample.EncapsulationBytes = h.MeasureEncapsulation(count, bytes)
	return sample
}

// MeasureEncapsulation returns the traffic.Sample.EncapsulationBytes of count packets with this header and the given total length.
func (h *Header) MeasureEncapsulation(count uint32, bytes uint64) int16 {
	if h.ipLength == 0 {
		return 0
	}
	if count > 1 {
		bytes /= uint64(count)
	}
	// The header of an offloaded buffer states more than one segment's length, so the offset decides there.
	outsideBytes := max(int64(h.networkOffset), int64(bytes)-int64(max(h.ipLength, traffic.MinIPBytes)))
	return int16(min(outsideBytes-traffic.EthernetHeaderBytes, math.MaxInt16))
}

// setIPLength takes a length field, which omits headerBytes. A field of 0 marks a large offloaded buffer.
func (h *Header) setIPLength(field uint16, headerBytes int) {
	if h.ipLength = uint16(min(int(field)+headerBytes, math.MaxUint16)); field == 0 {
		h.ipLength = math.MaxUint16
	}
}

// CopyFields sets the fields of sample that come from the header, and leaves its Customer, Count and lengths.
// It copies the address by member: a load of 16 bytes would stall until the parser's stores reach the cache.
func (h *Header) CopyFields(sample *traffic.Sample) {
	sample.SrcPrefix = h.SrcPrefix
	sample.DstAddr.Words[0] = h.Destination.Words[0]
	sample.DstAddr.Words[1] = h.Destination.Words[1]
	sample.DstAddr.Family = h.Destination.Family
	sample.SrcPort = h.SrcPort
	sample.DstPort = h.DstPort
	sample.Protocol = h.Protocol
	sample.TCPFlags = h.TCPFlags
	sample.TTL = h.TTL
}

// FindUDPPayload returns the captured part of the UDP payload of the frame that h was
// parsed from. It is empty if the frame is not a UDP datagram or its first fragment.
func (h *Header) FindUDPPayload(frame []byte) []byte {
	const headerBytes = 8
	datagram := frame[h.transportOffset:]
	if h.protocol != traffic.ProtocolUDP || len(datagram) < headerBytes {
		return nil
	}
	return datagram[headerBytes:min(len(datagram), max(headerBytes, int(binary.BigEndian.Uint16(datagram[4:]))))]
}

// FindUDPPayloadLength returns the length that the UDP header states for a result of FindUDPPayload that is not empty.
func (h *Header) FindUDPPayloadLength(frame []byte) int {
	const headerBytes = 8
	return int(binary.BigEndian.Uint16(frame[h.transportOffset+4:])) - headerBytes
}

// FindStatedLength returns the length of the frame that h was parsed from, up to the end
// of the IP packet, according to the IP header. It is 0 without an IP header.
func (h *Header) FindStatedLength(frame []byte) int {
	switch h.Destination.Family {
	case traffic.IPv4:
		return int(h.networkOffset) + int(binary.BigEndian.Uint16(frame[h.networkOffset+2:]))
	case traffic.IPv6:
		return int(h.networkOffset) + 40 + int(binary.BigEndian.Uint16(frame[h.networkOffset+4:]))
	default:
		return 0
	}
}

// parseIP does not limit the frame by the IP length fields, which are 0 in large offloaded frames.
func (h *Header) parseIP(frame []byte, offset int) {
	if offset+20 > len(frame) {
		h.truncation = truncatedField
		return
	}
	header := frame[offset:]
	switch version, headerLength := header[0]>>4, int(header[0]&0x0f)*4; {
	case version == 4 && headerLength >= 20:
		h.SrcPrefix = traffic.IPv4Base + uint64(binary.BigEndian.Uint32(header[12:])>>(32-traffic.IPv4PrefixBits))
		h.Destination.SetIPv4(header[16:])
		h.networkOffset = int32(offset)
		h.setIPLength(binary.BigEndian.Uint16(header[2:]), 0)
		h.TTL = traffic.EncodeOctet(header[8])
		h.Protocol = traffic.EncodeOctet(header[9])
		if fragmentOffset := binary.BigEndian.Uint16(header[6:]) & 0x1fff; fragmentOffset == 0 {
			h.parseTransport(frame, offset+headerLength, header[9])
		}
	case version == 6 && len(header) >= 40:
		h.SrcPrefix = traffic.IPv6Base + binary.BigEndian.Uint64(header[8:])>>(64-traffic.IPv6PrefixBits)
		h.Destination.SetIPv6(header[24:])
		h.networkOffset = int32(offset)
		h.setIPLength(binary.BigEndian.Uint16(header[4:]), 40)
		h.TTL = traffic.EncodeOctet(header[7])
		h.parseExtensions(frame, offset+40, header[6])
	case version == 6:
		h.truncation = truncatedField
	}
}

// isExtension reports whether an IP protocol number is that of an IPv6 extension header that can be skipped.
func isExtension(protocol uint8) bool {
	const mask uint64 = 1<<protocolHopByHop | 1<<protocolRouting | 1<<traffic.ProtocolFragment | 1<<protocolAuthentication | 1<<protocolDestinationOptions
	return mask>>protocol&1 != 0
}

// parseExtensions follows the IPv6 extension headers to the protocol after them. Each step
// advances offset by at least 8.
func (h *Header) parseExtensions(frame []byte, offset int, protocol uint8) {
	for isExtension(protocol) {
		if offset+4 > len(frame) {
			h.truncation = truncatedField
			return
		}
		extension := frame[offset:]
		switch protocol {
		case protocolAuthentication:
			offset += (int(extension[1]) + 2) * 4
		case traffic.ProtocolFragment:
			offset += 8
			if fragmentOffset := binary.BigEndian.Uint16(extension[2:]) >> 3; fragmentOffset != 0 {
				// A later fragment states the protocol, but has no further header.
				if !isExtension(extension[0]) {
					h.Protocol = traffic.EncodeOctet(extension[0])
				}
				return
			}
		default:
			offset += (int(extension[1]) + 1) * 8
		}
		protocol = extension[0]
	}
	h.Protocol = traffic.EncodeOctet(protocol)
	h.parseTransport(frame, offset, protocol)
}

func (h *Header) parseTransport(frame []byte, offset int, protocol uint8) {
	if offset+4 > len(frame) {
		if h.truncation = truncatedPayload; traffic.HasPorts(protocol) {
			h.truncation = truncatedField
		}
		return
	}
	h.transportOffset = int32(offset)
	h.protocol = protocol
	if traffic.HasPorts(protocol) {
		h.SrcPort = traffic.EncodePort(binary.BigEndian.Uint16(frame[offset:]))
		h.DstPort = traffic.EncodePort(binary.BigEndian.Uint16(frame[offset+2:]))
	}
	if protocol != traffic.ProtocolTCP {
		return
	}
	if flagsOffset := offset + 13; flagsOffset < len(frame) {
		h.TCPFlags = traffic.EncodeOctet(frame[flagsOffset])
	} else {
		h.truncation = truncatedField
	}
}
