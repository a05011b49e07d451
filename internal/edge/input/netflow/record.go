package netflow

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// record gives access to the fields of one data record. It aliases the datagram.
type record struct {
	// data starts with the record, and continues to the end of its set.
	data          []byte
	spans         *[slotCount]span
	variableSpans [slotCount]span
}

func (r *record) has(s slot) bool { return r.spans[s].length != 0 }

func (r *record) readBytes(s slot) []byte {
	return r.data[r.spans[s].offset:][:r.spans[s].length]
}

// readUint returns 0 for an absent field.
func (r *record) readUint(s slot) (value uint64) {
	offset, length := int(r.spans[s].offset), uint(r.spans[s].length)
	if offset+8 <= len(r.data) {
		return binary.BigEndian.Uint64(r.data[offset:]) >> (64 - 8*length)
	}
	for _, octet := range r.readBytes(s) {
		value = value<<8 | uint64(octet)
	}
	return value
}

// readSection returns the copy of a sampled packet, or nil if the record has none that starts at the first byte.
func (r *record) readSection() (section []byte, link packet.LinkType) {
	section, link = r.readBytes(slotFrameSection), packet.LinkEthernet
	if len(section) == 0 {
		section, link = r.readBytes(slotIPSection), packet.LinkRawIP
	}
	// A field of fixed length is padded after a shorter packet.
	for _, s := range [...]slot{slotSectionBytes, slotFrameBytes} {
		if length := r.readUint(s); r.has(s) && length < uint64(len(section)) {
			section = section[:length]
		}
	}
	if r.readUint(slotSectionOffset) != 0 {
		return nil, link
	}
	return section, link
}

// isNotIP reports whether the record has no address, and an EtherType that carries no IP packet, such as that of ARP.
func (r *record) isNotIP() bool {
	switch r.readUint(slotEtherType) {
	case 0, 0x0800, 0x86dd, 0x8847, 0x8848, 0x8100, 0x88a8, 0x9100, 0x8864: // None, IP, MPLS, VLAN tags and PPPoE.
		return false
	}
	return r.readUint(slotDestinationIPv4) == 0 && isZero(r.readBytes(slotDestinationIPv6))
}

// readKeys sets h, which must be zero, to the fields of a flow record, with the two ends exchanged if isReversed is set.
// It reports whether the record lacks its addresses, or the protocol or port that it should have.
// Exporters state 0 for both ports of the fragments after the first, which have neither ports nor TCP flags.
func (r *record) readKeys(h *packet.Header, hasIPv6First, isReversed bool) (isIncomplete bool) {
	source, destination, protocol := slotSourceIPv4, slotDestinationIPv4, uint8(r.readUint(slotProtocol))
	sourcePort, destinationPort := slotSourcePort, slotDestinationPort
	if isGeneral := r.has(sourcePort) || r.has(destinationPort); !isGeneral && protocol == traffic.ProtocolTCP {
		sourcePort, destinationPort = slotTCPSourcePort, slotTCPDestinationPort
	} else if !isGeneral && protocol == traffic.ProtocolUDP {
		sourcePort, destinationPort = slotUDPSourcePort, slotUDPDestinationPort
	}
	isIPv6 := r.has(slotSourceIPv6)
	if isIPv6 && r.has(slotSourceIPv4) {
		// A record leaves the other family's addresses 0, unless it is a tunnel's. The outer header then comes first.
		hasIPv4, hasIPv6 := r.readUint(slotSourceIPv4)|r.readUint(slotDestinationIPv4) != 0, !isZero(r.readBytes(slotDestinationIPv6))
		version := r.readUint(slotIPVersion)
		isIPv6 = version == 6 || hasIPv6 && (!hasIPv4 || hasIPv6First && version != 4)
	}
	if isIPv6 {
		source, destination = slotSourceIPv6, slotDestinationIPv6
	}
	if isReversed {
		source, destination, sourcePort, destinationPort = destination, source, destinationPort, sourcePort
	}
	switch {
	case !r.has(source) || !r.has(destination):
		return true
	case isIPv6:
		h.SrcPrefix = traffic.IPv6Base + binary.BigEndian.Uint64(r.readBytes(source))>>(64-traffic.IPv6PrefixBits)
		h.Destination.SetIPv6(r.readBytes(destination))
	default:
		h.SrcPrefix = traffic.IPv4Base + r.readUint(source)>>(32-traffic.IPv4PrefixBits)
		h.Destination.SetIPv4(r.readBytes(destination))
	}
	if r.has(slotTTL) {
		h.TTL = traffic.EncodeOctet(uint8(r.readUint(slotTTL)))
	}
	if !r.has(slotProtocol) {
		return true
	}
	h.Protocol = traffic.EncodeOctet(protocol)
	// The port fields of other protocols hold anything, such as an ICMP type.
	if !traffic.HasPorts(protocol) {
		return false
	}
	from, to := uint16(r.readUint(sourcePort)), uint16(r.readUint(destinationPort))
	if isLaterFragment := from|to == 0 && r.has(destinationPort); isLaterFragment {
		return false
	}
	if protocol == traffic.ProtocolTCP {
		h.TCPFlags = traffic.EncodeOctet(uint8(r.readUint(slotTCPFlags)))
	}
	if !r.has(destinationPort) {
		return true
	}
	h.SrcPort, h.DstPort = traffic.EncodePort(from), traffic.EncodePort(to)
	return false
}

// listUnobserved returns the fields that readKeys cannot give for the records of t.
func (t *template) listUnobserved(isReversed bool) (fields traffic.FieldSet) {
	if !t.has(slotTTL) {
		fields = fields.With(traffic.TTL)
	}
	// A template without ports is that of a protocol without them, or else its records are incomplete.
	hasSource := t.has(slotSourcePort) || t.has(slotUDPSourcePort) || t.has(slotTCPSourcePort)
	hasDestination := t.has(slotDestinationPort) || t.has(slotUDPDestinationPort) || t.has(slotTCPDestinationPort)
	if hasSource || hasDestination {
		if isReversed && !hasDestination || !isReversed && !hasSource {
			fields = fields.With(traffic.SrcPort)
		}
		if !t.has(slotTCPFlags) {
			fields = fields.With(traffic.TCPFlags)
		}
	}
	return fields
}

// measureAge returns the milliseconds from a flow's first packet, or its last if fromLast is set, to its export.
// initMilliseconds is the time from which an IPFIX exporter counts its uptime, or 0. An unknown age is understated.
func (r *record) measureAge(h *header, initMilliseconds uint64, fromLast bool) int64 {
	const ntpUnixOffset = 2_208_988_800
	var end slot // Each end slot follows its start slot.
	if fromLast {
		end = 1
	}
	exportMilliseconds := int64(h.exportSeconds) * 1000
	switch {
	case r.has(slotStartUptime+end) && h.domain.Version != versionIPFIX:
		return int64(int32(h.uptime - uint32(r.readUint(slotStartUptime+end))))
	case r.has(slotStartMilliseconds + end):
		return exportMilliseconds - int64(r.readUint(slotStartMilliseconds+end))
	case r.has(slotStartSeconds + end):
		return exportMilliseconds - 1000*(int64(r.readUint(slotStartSeconds+end))+1)
	case r.has(slotStartNTP + end):
		return 1000 * (int64(int32(h.exportSeconds+ntpUnixOffset-uint32(r.readUint(slotStartNTP+end)>>32))) - 1)
	case r.has(slotStartDelta + end):
		return int64(r.readUint(slotStartDelta+end) / 1000)
	case r.has(slotStartUptime + end):
		if r.has(slotInitMilliseconds) {
			initMilliseconds = r.readUint(slotInitMilliseconds)
		}
		now := uint32(uint64(exportMilliseconds) - initMilliseconds)
		if initMilliseconds == 0 {
			if !r.has(slotEndUptime) {
				return 0
			}
			now = uint32(r.readUint(slotEndUptime))
		}
		return int64(int32(now - uint32(r.readUint(slotStartUptime+end))))
	}
	return 0
}

// errSampledFlows is the cause for an exporter that selects whole flows, whose variance no record reveals.
var errSampledFlows = errors.New("sampled flows are not supported; sample packets instead")

// readRate returns the N of the 1-in-N packet sampler that the record describes, or 0 if it states none.
func (r *record) readRate() (uint32, error) {
	// These are values of selectorAlgorithm (RFC 5477, section 8.2.1).
	const timeBased, firstHash, lastHash = 2, 6, 8
	algorithm, rate := r.readUint(slotAlgorithm), 0.0
	interval, space := float64(r.readUint(slotPacketInterval)), float64(r.readUint(slotPacketSpace))
	fixed, random := r.readUint(slotInterval), r.readUint(slotRandomInterval)
	switch {
	case r.readUint(slotFlowSelection) != 0 || algorithm >= firstHash && algorithm <= lastHash:
		return 0, errSampledFlows
	case r.readUint(slotSampleSize) != 0 && r.has(slotPopulation):
		rate = float64(r.readUint(slotPopulation)) / float64(r.readUint(slotSampleSize))
	case algorithm == timeBased || interval > 1 && space > 0:
		return 0, errors.New("it samples runs of consecutive packets, for which no bound holds; sample 1 packet in N")
	case interval != 0 && r.has(slotPacketSpace):
		rate = (interval + space) / interval
	case r.readUint(slotProbability) != 0:
		if rate = 1 / math.Float64frombits(r.readUint(slotProbability)); r.spans[slotProbability].length == 4 {
			rate = 1 / float64(math.Float32frombits(uint32(r.readUint(slotProbability))))
		}
	case fixed != 0 && random != 0 && fixed != random:
		return 0, fmt.Errorf("it states samplingInterval %d and samplerRandomInterval %d; set override_rate", fixed, random)
	case fixed|random != 0:
		rate = float64(fixed | random)
	case interval > 1:
		return 0, fmt.Errorf("it states samplingPacketInterval %g without samplingPacketSpace; set override_rate", interval)
	}
	const tolerance = 1e-6 // That of a probability in 32 bits.
	if rounded := math.Round(rate); rate == 0 || rounded >= 1 && rounded <= maxRate && math.Abs(rate-rounded) <= tolerance*rate {
		return uint32(rounded), nil
	}
	return 0, fmt.Errorf("it samples 1 packet in %g; expected a whole number up to %d", rate, maxRate)
}
