package sflow

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// directions is what is known of a sample's direction. The empty set means that it is unknown.
type directions = traffic.DirectionSet

const (
	ingress = traffic.IngressOnly
	egress  = traffic.EgressOnly
)

// directionEvidence is what a source's earlier samples show about its port.
type directionEvidence struct {
	// candidates are the interfaces that every sample has named. A LAG member's samples
	// name its LAG instead of the port, so a single candidate is that LAG.
	candidates    []interfaceID
	hasCandidates bool
	// seen holds the directions of the definiteCount samples that showed theirs.
	seen                        directions
	definiteCount, unclearCount uint64
	// proven holds the directions of the samples that named the port, and the configured direction.
	proven directions
}

// directionProof is the last source with a sample that showed the counted direction at a port or a device.
type directionProof struct{ source *source }

// isValid is false without a source, and once that is proven to sample only in the other direction:
// its direction was then inferred from a packet without an input or an output, and wrongly.
func (p directionProof) isValid(direction directions) bool {
	if p.source == nil {
		return false
	}
	proven := p.source.evidence.proven
	return proven == 0 || proven&direction != 0
}

// classifySample returns the direction in which a sample was taken, as sFlow does not
// state it. A source that is no interface sees each packet once, so its samples hold both,
// unless the device has created or consumed the packet.
// isShown is false if the direction is unknown, or is assumed from other samples.
func (d *device) classifySample(s *source, sample *flowSample) (direction directions, isShown bool) {
	if !interfaceID(sample.source).isInterface() {
		if sample.input != internalInterface {
			direction |= ingress
		}
		if sample.output != internalInterface {
			direction |= egress
		}
		// An agent that states the device itself at both ends has stated nothing.
		return cmp.Or(direction, ingress|egress), true
	}
	evidence := &s.evidence
	port := d.identifyPort(evidence, sample)
	if direction := d.compareInterfaces(sample, port, evidence.proven); direction != 0 {
		evidence.seen |= direction
		evidence.definiteCount++
		if port != 0 && port == sample.selectInterface(direction) {
			evidence.proven |= direction
		}
		return direction, true
	}
	evidence.unclearCount++
	switch {
	case d.config.SampledDirection != 0:
		evidence.proven |= d.config.SampledDirection
		return d.config.SampledDirection, true
	case evidence.seen != ingress|egress && evidence.definiteCount >= evidence.unclearCount:
		return evidence.seen, false // The port is sampled in one direction.
	case d.sourceCount == 1 && evidence.seen == 0 && sample.input != sample.output:
		return ingress | egress, false // No other source can have sampled the packet again.
	default:
		return 0, false
	}
}

// maxAssumedIngressCount is the most unicast samples without interfaces that count as ingress in an epoch. A healthy
// host has a few, from frames that its switch floods, and every upper bound allows for more unseen samples.
const maxAssumedIngressCount = telemetry.AllowedSampleCount - 1

// exceedsAssumedIngress counts a port's unicast sample that states no interface, and reports whether its direction is
// unknown. hsflowd states that for a mirror port's received frames, and for those that a host sends for bridged guests.
func (r *sampleReader) exceedsAssumedIngress(sample *flowSample) bool {
	if sample.input != 0 || sample.output != 0 || !interfaceID(sample.source).isInterface() ||
		r.exporter.device.config.SampledDirection != 0 || sample.isMulticast() {
		return false
	}
	if r.loss.assumedIngressCount++; r.loss.assumedIngressCount == maxAssumedIngressCount+1 && r.direction == egress {
		r.loss.addSamples(unknownDirection, maxAssumedIngressCount, float64(sample.rate)) // The earlier ones may have been sent too.
	}
	return r.loss.assumedIngressCount > maxAssumedIngressCount
}

// isMulticast reports whether the packet's Ethernet destination is known to be a group.
func (r *packetRecords) isMulticast() bool {
	destination := []byte(r.ethernet.DstMac)
	if r.raw.Protocol == headerProtocolEthernet {
		destination = r.raw.HeaderData
	}
	return len(destination) > 0 && destination[0]&1 != 0
}

// identifyPort returns the ID under which samples name the source's port, or 0 if it is unknown.
func (d *device) identifyPort(evidence *directionEvidence, sample *flowSample) interfaceID {
	own := interfaceID(sample.source)
	if own == sample.input || own == sample.output {
		evidence.candidates = append(evidence.candidates[:0], own)
		evidence.hasCandidates = true
		return own
	}
	if port := d.ports[own]; port != nil && port.membership.aggregator.isInterface() {
		return port.membership.aggregator
	}
	if sample.input.isInterface() && sample.output.isInterface() {
		evidence.candidates = slices.DeleteFunc(evidence.candidates, func(i interfaceID) bool { return i != sample.input && i != sample.output })
		if !evidence.hasCandidates {
			evidence.candidates = []interfaceID{sample.input, sample.output}
			evidence.hasCandidates = true
		}
	}
	if len(evidence.candidates) == 1 {
		return evidence.candidates[0]
	}
	return 0
}

// compareInterfaces returns the direction that a sample's interfaces show at port, which may be 0,
// of a source that is known to sample in the directions proven.
func (d *device) compareInterfaces(sample *flowSample, port interfaceID, proven directions) directions {
	switch {
	case sample.input == 0 && sample.output == 0 && d.config.SampledDirection == 0: // hsflowd states this for a received frame that is not to its address.
		return ingress
	case sample.input == sample.output: // a one-armed router, or an agent that states no interface
		return 0
	case port != 0 && port == sample.input:
		return ingress
	case port != 0 && port == sample.output:
		return egress
	case sample.output.isMultiple(): // A flooded frame that entered elsewhere is leaving.
		if port != 0 && sample.input != 0 {
			return egress
		}
		return 0
	case sample.output == internalInterface: // The packet was delivered locally.
		return ingress
	case !sample.output.isInterface(): // The packet was discarded, or its output is unknown.
		if input := d.ports[sample.input]; sample.input == internalInterface || input != nil && input.isSource {
			return egress // It did not enter at this source.
		}
		if sample.input != 0 && proven&egress != 0 {
			return 0 // The input is another port, or a subinterface of this one.
		}
		return ingress
	case !sample.input.isInterface() && sample.input != 0: // The device itself sent the packet.
		return egress
	default:
		return 0
	}
}

// selectInterface returns the interface that the packet crossed in direction, which is one direction.
func (s *flowSample) selectInterface(direction directions) interfaceID {
	if direction == egress {
		return s.output
	}
	return s.input
}
