package packet

import (
	"encoding/binary"
	"math"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// parseMPLS parses the payload of the label stack at offset, if that is an IP packet.
func (h *Header) parseMPLS(frame []byte, offset int) {
	for offset+4 < len(frame) && frame[offset+2]&1 == 0 {
		offset += 4
	}
	if offset += 4; offset+20 > len(frame) || !isPseudowire(frame[offset:]) {
		h.parseIP(frame, offset)
		return
	}
	version := frame[offset] >> 4
	if offset+40 > len(frame) && (version == 4 || version == 6) {
		h.truncation = truncatedField // isPseudowire reads up to 40 bytes.
	}
	// An IPv6 source address can spell any Ethernet header. Only the frame's whole length rules that out.
	const protocolNone, minPayloadBytes = 59, 8
	if payloadBytes := int(binary.BigEndian.Uint16(frame[offset+4:])); version == 6 && (payloadBytes >= minPayloadBytes || frame[offset+6] == protocolNone) {
		h.rejectedIPv6End = uint16(min(offset+40+payloadBytes, math.MaxUint16))
	}
}

// isPseudowire reports whether an MPLS payload of at least 20 bytes is an Ethernet frame. MPLS
// states no payload type, and the first 4 bits of a MAC address can equal an IP version.
func isPseudowire(payload []byte) bool {
	switch {
	case payload[0]>>4 != 4:
		// The EtherType would be in the middle of an IPv6 source address, so a likely next header takes more proof.
		data := payload[12:min(len(payload), 40)]
		return isEthernetPayload(data) && (!isCommonProtocol(payload[6]) || isProvedEthernetPayload(data))
	case hasValidChecksum(payload):
		return false
	case isEthernetPayload(payload[12:20]):
		return true
	default:
		// A checksum is 0 if it was left to the NIC, and stale if the addresses were anonymized.
		return binary.BigEndian.Uint16(payload[10:]) != 0 && !isPlausibleIPv4(payload)
	}
}

// isPlausibleIPv4 tells an IPv4 header from two MAC addresses without its checksum. A header without options
// starts with 0x45, as no unicast address does. A longer one must continue with a known option.
func isPlausibleIPv4(payload []byte) bool {
	const optionNOP, optionRecordRoute, optionTimestamp, optionRouterAlert = 0x01, 0x07, 0x44, 0x94
	headerLength := int(payload[0]&0x0f) * 4
	if int(binary.BigEndian.Uint16(payload[2:])) < headerLength {
		return false
	}
	if headerLength <= 20 || len(payload) == 20 {
		return headerLength == 20
	}
	option := payload[20]
	return option == optionNOP || option == optionRecordRoute || option == optionTimestamp || option == optionRouterAlert
}

// isEthernetPayload reports whether data starts with an EtherType, after any VLAN tags, and the header that it announces.
func isEthernetPayload(data []byte) bool {
	for ; len(data) >= 4; data = data[4:] {
		switch binary.BigEndian.Uint16(data) {
		case etherTypeIPv4:
			return data[2] == 0x45
		case etherTypeIPv6:
			return data[2]>>4 == 6
		case etherTypeARP:
			return data[2] == 0 && data[3] == 1
		case etherTypeVLAN, etherTypeServiceVLAN, etherTypeStackedVLAN:
		default:
			return false
		}
	}
	return false
}

// isProvedEthernetPayload checks more of the header in data, for which isEthernetPayload holds. A tag is proof enough.
func isProvedEthernetPayload(data []byte) bool {
	if len(data) < 22 {
		return true
	}
	switch header := data[2:]; binary.BigEndian.Uint16(data) {
	case etherTypeIPv4:
		return hasValidChecksum(header) || binary.BigEndian.Uint16(header[10:]) == 0
	case etherTypeIPv6:
		return isCommonProtocol(header[6])
	case etherTypeARP:
		return hasPrefix(header[2:], "\x08\x00\x06\x04") // IPv4 over Ethernet
	default:
		return true
	}
}

// isCommonProtocol reports whether an IPv6 packet is likely to have the given next header.
func isCommonProtocol(protocol uint8) bool {
	const protocolESP, protocolICMPv6 = 50, 58
	return traffic.HasPorts(protocol) || protocol == protocolICMPv6 || protocol == protocolESP || protocol == traffic.ProtocolGRE ||
		protocol == traffic.ProtocolFragment || protocol == protocolRouting
}

// hasValidChecksum reports whether data, which is not empty, starts with a whole IPv4 header whose checksum is right.
func hasValidChecksum(data []byte) bool {
	length := int(data[0]&0x0f) * 4
	if length > len(data) {
		return false
	}
	sum := 0
	for offset := 0; offset < length; offset += 2 {
		sum += int(binary.BigEndian.Uint16(data[offset:]))
	}
	return sum%0xffff == 0
}
