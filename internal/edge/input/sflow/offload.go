package sflow

import (
	"cmp"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A software agent samples buffers, which GRO or TSO has made of several packets. hsflowd
// exports a buffer as one long frame, and Open vSwitch as one sample for each segment.
const (
	ethernetMTU = 1500
	// maxEthernetFrameBytes is a full frame of that MTU with a VLAN tag and a frame check sequence.
	maxEthernetFrameBytes = 1522
	// minSegmentMTU is the smallest MTU of IPv6, less the room that QUIC leaves in it.
	minSegmentMTU = 1228
	// maxRunLength is the number of such segments in a buffer of 64 KiB.
	maxRunLength = 64 << 10 / (minSegmentMTU - 60)
)

// splitPayload returns the payload of p, and that of a full segment on a link with the given MTU.
func (p *sampledPacket) splitPayload(mtu int) (payloadBytes, segmentBytes int) {
	return p.linkBytes - p.segment.HeaderBytes, p.linkHeaderBytes + mtu - p.segment.HeaderBytes
}

// countSegments returns the packets that p consists of on a link with the given MTU.
func (p *sampledPacket) countSegments(mtu int) int {
	payloadBytes, segmentBytes := p.splitPayload(mtu)
	if payloadBytes <= segmentBytes || segmentBytes <= 0 {
		return 1
	}
	return (payloadBytes + segmentBytes - 1) / segmentBytes
}

// chooseMTU returns the largest IP length of a packet on the device's links.
func (d *device) chooseMTU(maxFrameBytes int) int {
	return cmp.Or(int(d.config.MTU), max(maxFrameBytes-traffic.EthernetHeaderBytes, ethernetMTU))
}

// divideBuffer returns the fewest and the most packets that p can stand for. Both are 1 for a frame.
// A sample states no segment size, but a full Ethernet frame, or a payload that is a multiple of the configured size, has shown it.
// Unless hasLengths is set, addSegments may give the segments other lengths than they had.
func (d *device) divideBuffer(p *sampledPacket, mtu int) (lower, upper int, hasLengths bool) {
	lower = p.countSegments(mtu)
	// A configured MTU, or a frame that is longer than the declared links allow, shows that the shorter frames may be buffers too.
	isUndeclaredJumbo := !d.config.HasWireFrames && p.linkBytes > maxEthernetFrameBytes && p.countSegments(ethernetMTU) > 1
	d.samplesBuffers = d.samplesBuffers || d.config.MTU != 0 || lower > 1 || isUndeclaredJumbo
	if payloadBytes, segmentBytes := p.splitPayload(min(mtu, ethernetMTU)); !d.samplesBuffers || payloadBytes == segmentBytes {
		return 1, 1, true
	}
	if payloadBytes, segmentBytes := p.splitPayload(mtu); d.config.MTU != 0 && payloadBytes == lower*segmentBytes {
		return lower, lower, true
	}
	minMTU := cmp.Or(int(d.config.MinMTU), minSegmentMTU)
	upper = max(lower, p.countSegments(minMTU))
	return lower, upper, upper == 1 || minMTU >= mtu
}

// addSegments counts a sample of p at rate, as count segments of totalBytes in all, each with its own length and TCP flags.
func (p *sampledPacket) addSegments(recorder *meter.Recorder, rate uint32, count, totalBytes, mtu int) {
	add := func(header *packet.Header, count, bytes int) {
		recorder.AddHeader(header, rate*uint32(count), uint64(bytes)*uint64(rate))
	}
	if count == 1 {
		add(&p.header, count, totalBytes)
		return
	}
	_, segmentBytes := p.splitPayload(mtu)
	first, middle, last := p.header, p.header, p.header
	if p.frame != nil {
		first.SelectSegment(p.frame, true, false)
		middle.SelectSegment(p.frame, false, false)
		last.SelectSegment(p.frame, false, true)
	}
	fullBytes := segmentBytes + p.segment.HeaderBytes
	if lastBytes := p.linkBytes - (count-1)*segmentBytes; last.TCPFlags != middle.TCPFlags || lastBytes != fullBytes {
		add(&last, 1, lastBytes)
		count--
		totalBytes -= lastBytes
	}
	if first.TCPFlags != middle.TCPFlags {
		firstBytes := min(fullBytes, totalBytes)
		add(&first, 1, firstBytes)
		count--
		totalBytes -= firstBytes
	}
	if count > 0 {
		add(&middle, count, totalBytes)
	}
}

// segmentRun finds a source's consecutive samples that are consecutive packets of one flow.
// One random decision took them all, so they weigh as one sample.
type segmentRun struct {
	destination  traffic.Address
	ports        uint32
	nextPosition uint32
	length       int
}

// observe returns the number of samples, up to that of p, that came from one decision.
func (r *segmentRun) observe(sample *flowSample, p *sampledPacket) int {
	length := 1
	hasPayload := p.segment.NextPosition != p.segment.Position
	if hasPayload && p.segment.Position == r.nextPosition && p.segment.Ports == r.ports && p.header.Destination == r.destination {
		length = min(r.length+1, maxRunLength)
	}
	*r = segmentRun{p.header.Destination, p.segment.Ports, p.segment.NextPosition, length}
	// A port's hardware sampler takes two adjacent packets by chance. Open vSwitch's source is the whole bridge.
	if sample.rate == 1 || length == 2 && interfaceID(sample.source).isInterface() {
		return 1
	}
	return length
}
