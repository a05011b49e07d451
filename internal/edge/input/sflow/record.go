package sflow

import (
	"bytes"
	"fmt"
	"net/netip"

	"github.com/netsampler/goflow2/v2/decoders/sflow"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	headerProtocolEthernet = 1
	headerProtocolIPv4     = 11
	headerProtocolIPv6     = 12

	frameCheckSequenceBytes = 4
	// minCutHeaderBytes is the least at which agents cut a header. It holds an IP header behind two VLAN tags.
	minCutHeaderBytes = 64
)

// packetRecords holds the flow records that describe a sampled packet. An absent one is zero.
type packetRecords struct {
	raw      sflow.SampledHeader
	ethernet sflow.SampledEthernet
	ip       sflow.SampledIPBase
}

// sampledPacket is the frame or offloaded buffer that a sample describes.
type sampledPacket struct {
	header  packet.Header
	segment packet.Segment
	// frame is the raw header that header was parsed from, or nil.
	frame []byte
	// isCutOff is the result of header.IsCutOff.
	isCutOff bool
	// linkHeaderBytes precede the outermost IP header.
	linkHeaderBytes int
	// linkBytes is the length in traffic.LinkLayer, and exportedBytes that in the exporter's own layer.
	linkBytes, exportedBytes int
}

func (r *packetRecords) decodeRecord(format uint32, data []byte) error {
	if format < sflow.FLOW_TYPE_RAW || format > sflow.FLOW_TYPE_IPV6 {
		return nil
	}
	record, err := sflow.DecodeFlowRecord(&sflow.RecordHeader{DataFormat: format}, bytes.NewBuffer(data))
	if err != nil && r.raw.HeaderData != nil {
		return nil // The raw header suffices.
	}
	switch record := record.Data.(type) {
	case sflow.SampledHeader:
		if r.raw.HeaderData == nil {
			r.raw = record
		}
	case sflow.SampledEthernet:
		r.ethernet = record
	case sflow.SampledIPv4:
		r.ip = record.SampledIPBase
	case sflow.SampledIPv6:
		r.ip = record.SampledIPBase
	}
	if length := max(r.raw.FrameLength, r.ethernet.Length, r.ip.Length); err == nil && length > maxPacketBytes {
		return fmt.Errorf("frame length %d exceeds %d", length, maxPacketBytes)
	}
	return err
}

// describePacket returns false if no record gives the packet's keys and length. The raw
// header takes precedence, and an IP record supplies what was cut off from it. Call it once,
// since it orients the IP record in place.
func (r *packetRecords) describePacket(balancers *packet.Balancers, isEgress bool, maxFrameBytes int) (sampledPacket, bool) {
	direction := traffic.Ingress
	if isEgress {
		direction = traffic.Egress
		r.ip.SrcIP, r.ip.DstIP = r.ip.DstIP, r.ip.SrcIP
		r.ip.SrcPort, r.ip.DstPort = r.ip.DstPort, r.ip.SrcPort
	}
	// goflow2 calls the header's length OriginalLength, and leaves the padding in HeaderData.
	frame := r.raw.HeaderData[:min(uint64(r.raw.OriginalLength), uint64(len(r.raw.HeaderData)))]
	p, isUsable := r.parseRawHeader(frame, maxFrameBytes)
	if !isUsable {
		return r.describeParsedPacket()
	}
	p.header.Orient(frame, balancers, direction)
	p.segment = p.header.FindSegment(frame)
	p.frame = frame
	// The agent's record has no ports for a later fragment.
	lacksFlags := p.header.Protocol == traffic.EncodeOctet(traffic.ProtocolTCP) && p.header.TCPFlags == traffic.None
	if (p.header.DstPort == traffic.None || lacksFlags) && r.ip.SrcPort|r.ip.DstPort != 0 {
		if header := r.buildHeader(); p.header.Destination.Family == 0 || isSameLayer(&p.header, &header) && !r.mayDescribeTunnel(balancers) {
			header.TTL = p.header.TTL
			p.header = header
			p.frame = nil
		}
	}
	if r.raw.Protocol == headerProtocolEthernet {
		p.isCutOff = p.header.IsCutOff(len(frame), p.linkBytes)
	} else {
		p.isCutOff = p.header.IsCutOff(len(frame), p.linkBytes-traffic.EthernetHeaderBytes)
	}
	return p, true
}

// isSameLayer reports whether an IP record agrees with each field of a parsed header. It may describe another layer of a tunnel.
func isSameLayer(parsed, record *packet.Header) bool {
	return parsed.SrcPrefix == record.SrcPrefix && parsed.Destination == record.Destination &&
		(parsed.Protocol == traffic.None || parsed.Protocol == record.Protocol) &&
		(parsed.DstPort == traffic.None || parsed.SrcPort == record.SrcPort && parsed.DstPort == record.DstPort)
}

// mayDescribeTunnel reports whether the oriented IP record is that of a balancer's UDP datagram.
func (r *packetRecords) mayDescribeTunnel(balancers *packet.Balancers) bool {
	remote, _ := netip.AddrFromSlice(r.ip.SrcIP)
	return r.ip.Protocol == traffic.ProtocolUDP && balancers.Contains(remote)
}

func (r *packetRecords) parseRawHeader(frame []byte, maxFrameBytes int) (p sampledPacket, isUsable bool) {
	p.exportedBytes = int(r.raw.FrameLength)
	// frameBytes is the length from the start of frame. addedBytes is the link-layer header before that.
	var frameBytes, addedBytes int
	switch r.raw.Protocol {
	case headerProtocolEthernet:
		p.header.Parse(packet.LinkEthernet, frame)
		// An agent that counts the frame check sequence reports it among the stripped bytes.
		frameBytes = p.exportedBytes - int(min(r.raw.Stripped, frameCheckSequenceBytes))
		isCutShort := len(frame) < min(frameBytes, minCutHeaderBytes-frameCheckSequenceBytes)
		isUsable = p.header.Destination.Family != 0 || !isCutShort && !isIPPacket(frame, p.exportedBytes)
	case headerProtocolIPv4, headerProtocolIPv6:
		p.header.Parse(packet.LinkRawIP, frame)
		frameBytes = p.exportedBytes - int(r.raw.Stripped)
		addedBytes = traffic.EthernetHeaderBytes
		isUsable = p.header.Destination.Family != 0
	}
	// Some agents state the length of the part that they copied. In any other frame, the IP length is a sender's claim.
	if statedBytes := p.header.FindStatedLength(frame); frameBytes <= len(frame) && len(frame) >= minCutHeaderBytes &&
		statedBytes > len(frame) && statedBytes <= maxFrameBytes {
		if p.exportedBytes < statedBytes {
			p.exportedBytes += statedBytes - frameBytes
		}
		frameBytes = statedBytes
	}
	p.linkHeaderBytes = p.header.NetworkOffset() + addedBytes
	p.linkBytes = max(frameBytes, len(frame)) + addedBytes
	return p, isUsable
}

// isIPPacket reports whether a frame of exportedBytes starts with the IP header of a packet of about that length.
func isIPPacket(frame []byte, exportedBytes int) bool {
	var header packet.Header
	header.Parse(packet.LinkRawIP, frame)
	excessBytes := exportedBytes - header.FindStatedLength(frame)
	return header.Destination.Family != 0 && excessBytes >= 0 && excessBytes <= traffic.EthernetHeaderBytes+frameCheckSequenceBytes
}

// describeParsedPacket reads the records in which the agent has parsed the packet.
func (r *packetRecords) describeParsedPacket() (sampledPacket, bool) {
	const etherTypeIPv4, etherTypeIPv6 = 0x0800, 0x86dd
	p := sampledPacket{header: r.buildHeader(), linkHeaderBytes: traffic.EthernetHeaderBytes}
	hasIP := p.header.Destination.Family != 0
	if r.ethernet.Length > 0 && (hasIP || r.ethernet.EthType != etherTypeIPv4 && r.ethernet.EthType != etherTypeIPv6) {
		p.exportedBytes = int(r.ethernet.Length)
		p.linkBytes = max(p.exportedBytes-frameCheckSequenceBytes, 0)
		return p, true
	}
	p.exportedBytes = int(r.ip.Length)
	p.linkBytes = p.exportedBytes + traffic.EthernetHeaderBytes
	return p, hasIP
}

// buildHeader returns the fields of the IP record.
func (r *packetRecords) buildHeader() packet.Header {
	source, exists := netip.AddrFromSlice(r.ip.SrcIP)
	if !exists {
		return packet.Header{}
	}
	destination, _ := netip.AddrFromSlice(r.ip.DstIP)
	protocol := uint8(r.ip.Protocol)
	header := packet.Header{SrcPrefix: traffic.EncodePrefix(source), Destination: traffic.AddressFrom(destination), Protocol: traffic.EncodeOctet(protocol)}
	// The agent's record has 0 for both ports of a later fragment.
	if !traffic.HasPorts(protocol) || r.ip.SrcPort|r.ip.DstPort == 0 {
		return header
	}
	header.SrcPort, header.DstPort = traffic.EncodePort(uint16(r.ip.SrcPort)), traffic.EncodePort(uint16(r.ip.DstPort))
	if protocol == traffic.ProtocolTCP {
		header.TCPFlags = traffic.EncodeOctet(uint8(r.ip.TcpFlags))
	}
	return header
}
