package packet

import (
	"encoding/binary"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// LinkType is a link-layer header type, numbered as in capture files.
type LinkType uint16

// The supported link types.
const (
	LinkNull      LinkType = 0
	LinkEthernet  LinkType = 1
	LinkPPP       LinkType = 9
	LinkCiscoHDLC LinkType = 104
	// LinkRawIP frames start at the IPv4 or IPv6 header.
	LinkRawIP     LinkType = 101
	LinkLinuxSLL  LinkType = 113
	LinkLinuxSLL2 LinkType = 276

	// linkRawIPLegacy is the number that some writers store for LinkRawIP.
	linkRawIPLegacy LinkType = 12
	linkSerialPPP   LinkType = 50
	linkLoop        LinkType = 108
	linkIPv4        LinkType = 228
	linkIPv6        LinkType = 229
)

// IsSupported reports whether Header.Parse can read frames of type t.
func (t LinkType) IsSupported() bool {
	switch t {
	case LinkNull, LinkEthernet, LinkRawIP, LinkLinuxSLL, LinkLinuxSLL2, LinkPPP, LinkCiscoHDLC,
		linkRawIPLegacy, linkSerialPPP, linkLoop, linkIPv4, linkIPv6:
		return true
	default:
		return false
	}
}

const (
	etherTypeIPv4          = 0x0800
	etherTypeARP           = 0x0806
	etherTypeCongestionTag = 0x22e9
	etherTypeTRILL         = 0x22f3
	etherTypeEthernet      = 0x6558
	etherTypeVLAN          = 0x8100
	etherTypeIPv6          = 0x86dd
	etherTypeMPLS          = 0x8847
	etherTypeMulticastMPLS = 0x8848
	etherTypePPPoESession  = 0x8864
	etherTypeJumboLLC      = 0x8870
	etherTypeServiceVLAN   = 0x88a8
	etherTypeMACsec        = 0x88e5
	etherTypePBB           = 0x88e7
	etherTypeFabricPath    = 0x8903
	etherTypeCiscoMetadata = 0x8909
	etherTypeVNTag         = 0x8926
	etherTypeHSR           = 0x892f
	etherTypeETag          = 0x893f
	etherTypeNSH           = 0x894f
	etherTypeStackedVLAN   = 0x9100
	etherTypeStackedVLAN2  = 0x9200
	etherTypeStackedVLAN3  = 0x9300
	etherTypeArista        = 0xd28b
	etherTypeEDSA          = 0xdada
	etherTypeRedundancyTag = 0xf1c1
	// A type field of at most maxLLCLength is a length, and an LLC header follows it.
	maxLLCLength = 1500
	// snapHeader and bridgeTunnelHeader are an LLC header and an organization code for which SNAP holds an EtherType.
	snapHeader         = "\xaa\xaa\x03\x00\x00\x00"
	bridgeTunnelHeader = "\xaa\xaa\x03\x00\x00\xf8"
)

// Parse replaces h with the fields of frame, which may be truncated or malformed.
// It skips link-layer tags, MPLS labels, a PPPoE header and IPv6 extension headers, and
// never enters a tunnel. A fragment other than the first has no port.
func (h *Header) Parse(linkType LinkType, frame []byte) {
	*h = Header{}
	// Nearly every frame is untagged Ethernet, for which this spares a call and a switch.
	if linkType == LinkEthernet && len(frame) > traffic.EthernetHeaderBytes && isIPEtherType(binary.BigEndian.Uint16(frame[12:])) {
		h.parseIP(frame, traffic.EthernetHeaderBytes)
		return
	}
	switch linkType {
	case LinkEthernet:
		h.parseLinkPayload(frame, 12, traffic.EthernetHeaderBytes)
	case LinkLinuxSLL:
		h.parseCooked(frame, 14, 16)
	case LinkLinuxSLL2:
		h.parseCooked(frame, 0, 20)
	case LinkCiscoHDLC:
		h.parseLinkPayload(frame, 2, 4)
	case LinkPPP, linkSerialPPP:
		switch {
		case hasPrefix(frame, "\xff\x03"): // the address and control fields of HDLC
			h.parsePPP(frame, 2)
		case hasPrefix(frame, "\x0f\x00"), hasPrefix(frame, "\x8f\x00"): // those of Cisco HDLC
			h.parseLinkPayload(frame, 2, 4)
		default:
			h.parsePPP(frame, 0)
		}
	case LinkNull, linkLoop:
		if len(frame) < 4 || isIPFamily(frame[0]|frame[3]) {
			h.parseIP(frame, 4)
		}
	default:
		h.parseIP(frame, 0)
	}
}

// parseLinkPayload parses the payload at offset, whose EtherType is at typeOffset, which is at most offset - 2.
func (h *Header) parseLinkPayload(frame []byte, typeOffset, offset int) {
	for offset < len(frame) {
		etherType := binary.BigEndian.Uint16(frame[typeOffset:])
		if isIPEtherType(etherType) {
			h.parseIP(frame, offset)
			return
		}
		switch etherType {
		case etherTypeMPLS, etherTypeMulticastMPLS:
			h.parseMPLS(frame, offset)
			return
		case etherTypePPPoESession:
			h.parsePPP(frame, offset+6)
			return
		case etherTypeNSH:
			h.parseNSH(frame, offset)
			return
		}
		length := measureTag(etherType, frame[offset:])
		if length == 0 {
			if offset+len(snapHeader) > len(frame) { // That is the most that measureTag reads.
				h.truncation = truncatedField
			}
			return
		}
		offset += length
		typeOffset = offset - 2
	}
	h.truncation = truncatedField
}

// measureTag returns the length of the header of type etherType at the start of data, up to the
// end of its payload's EtherType. It returns 0 if the header is of another kind, or is cut off.
func measureTag(etherType uint16, data []byte) int {
	if len(data) < 4 {
		return 0
	}
	switch etherType {
	case etherTypeVLAN, etherTypeServiceVLAN, etherTypeStackedVLAN, etherTypeStackedVLAN2, etherTypeStackedVLAN3, etherTypeCongestionTag:
		return 4
	case etherTypeVNTag, etherTypeHSR, etherTypeRedundancyTag:
		return 6
	case etherTypeETag, etherTypeCiscoMetadata, etherTypeEDSA:
		return 8
	case etherTypeEthernet:
		return traffic.EthernetHeaderBytes
	case etherTypeFabricPath:
		return 2 + traffic.EthernetHeaderBytes
	case etherTypePBB:
		return 4 + traffic.EthernetHeaderBytes
	case etherTypeTRILL:
		optionWordCount := int(binary.BigEndian.Uint16(data) >> 6 & 0x1f)
		return 6 + 4*optionWordCount + traffic.EthernetHeaderBytes
	case etherTypeMACsec:
		const channelIDFlag, encryptedOrChangedFlags = 0x20, 0x0c
		if data[0]&encryptedOrChangedFlags == 0 {
			return 8 + 8*int(data[0]&channelIDFlag/channelIDFlag)
		}
	case etherTypeArista: // Subtype 1 is a timestamp, of 64 bits in version 1 and of 48 bits in version 2.
		switch binary.BigEndian.Uint32(data) &^ 0x101 { // These bits select UTC or TAI, and the chip.
		case 0x0001_0010:
			return 14
		case 0x0001_0020:
			return 12
		}
	default:
		if (etherType <= maxLLCLength || etherType == etherTypeJumboLLC) && (hasPrefix(data, snapHeader) || hasPrefix(data, bridgeTunnelHeader)) {
			return len(snapHeader) + 2
		}
	}
	return 0
}

// parsePPP parses the PPP protocol field at offset, and its payload.
func (h *Header) parsePPP(frame []byte, offset int) {
	// Protocol field compression omits a leading zero.
	if offset < len(frame) && frame[offset] == 0 {
		offset++
	}
	switch data := frame[min(offset, len(frame)):]; {
	case hasPrefix(data, "\x21"), hasPrefix(data, "\x57"):
		h.parseIP(frame, offset+1)
	case hasPrefix(data, "\x02\x81"):
		h.parseMPLS(frame, offset+2)
	case len(data) < 2:
		h.truncation = truncatedField
	}
}

// parseNSH parses the network service header of RFC 8300 at offset, and its payload.
func (h *Header) parseNSH(frame []byte, offset int) {
	const nextIPv4, nextIPv6, nextEthernet = 1, 2, 3
	if offset+4 > len(frame) {
		h.truncation = truncatedField
		return
	}
	switch end := offset + 4*int(frame[offset+1]&0x3f); frame[offset+3] {
	case nextIPv4, nextIPv6:
		h.parseIP(frame, end)
	case nextEthernet:
		h.parseEthernet(frame, end)
	}
}

// parseEthernet parses the Ethernet frame at offset.
func (h *Header) parseEthernet(frame []byte, offset int) {
	h.parseLinkPayload(frame, offset+traffic.EthernetHeaderBytes-2, offset+traffic.EthernetHeaderBytes)
}

func isIPEtherType(etherType uint16) bool {
	return etherType == etherTypeIPv4 || etherType == etherTypeIPv6
}

func hasPrefix(data []byte, prefix string) bool {
	return len(data) >= len(prefix) && string(data[:len(prefix)]) == prefix
}

// isIPFamily reports whether family is AF_INET, or AF_INET6 on a BSD system or macOS.
func isIPFamily(family byte) bool { return family == 2 || family == 24 || family == 28 || family == 30 }
