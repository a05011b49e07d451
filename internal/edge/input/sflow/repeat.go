package sflow

// A Receiver that counts every sample counts a packet twice if it is sampled as it enters and as it leaves.

// path is the input and the output interface of a packet.
type path struct{ input, output interfaceID }

// pathSampler is the data source and the direction of a path's first sample.
type pathSampler struct {
	source    interfaceID
	direction directions
}

// mayRepeatSample reports whether another source has sampled the path of sample, and is not known to
// have done so in the same direction. The members of one LAG share a direction, and see different packets.
func (d *device) mayRepeatSample(sample *flowSample, direction directions) bool {
	if !sample.input.isInterface() || !sample.output.isInterface() {
		return false
	}
	key := path{sample.input, sample.output}
	source := interfaceID(sample.source)
	first, exists := d.pathSamplers[key]
	if !exists {
		d.pathSamplers[key] = pathSampler{source, direction}
	}
	return exists && first.source != source && first.direction&direction == 0
}

// noteRepeats records whether the packet of a sample may have been sampled at its other end too.
func (r *sampleReader) noteRepeats(sample *flowSample, direction directions) {
	d := r.exporter.device
	if direction == egress {
		d.hasUnknownInput = d.hasUnknownInput || sample.input == 0
		if p := r.findPort(sample.input); p != nil {
			p.isInputOfEgressSample = true
		}
	}
	if d.mayRepeatSample(sample, direction) || d.hasUnknownInput && d.sourceCount > 1 && d.directionProof.isValid(ingress) {
		r.MayCountTwice = true
	}
}

// CountsTwice reports whether r has counted samples on egress of packets that entered at a port that is sampled on ingress.
func (r *Receiver) CountsTwice() bool {
	for _, d := range r.devices {
		for _, p := range d.ports {
			if p.isInputOfEgressSample && p.directionProof.isValid(ingress) {
				return true
			}
		}
	}
	return false
}
