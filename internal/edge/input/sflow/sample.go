package sflow

import (
	"fmt"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sampleReader counts the samples of one datagram.
type sampleReader struct {
	*Receiver
	recorder *meter.Recorder
	exporter *exporter
	loss     *epochLoss
	now      time.Time
	// isNewest is false for a datagram that was overtaken, whose cumulative counts are out of date.
	isNewest bool
	// selectedCount samples, which stand for selectedPackets, were in the counted direction and interfaces.
	selectedCount   int
	selectedPackets uint64
}

func (r *sampleReader) readFlowSample(sample *flowSample) error {
	e := r.exporter
	d := r.exporter.device
	statedRate := sample.rate
	sample.rate = d.config.chooseRate(statedRate)
	s := r.findSource(sample.source)
	if s == nil {
		e.metrics.droppedSamples.Inc()
		r.loss.addSamples(lostSamples, 1, float64(max(sample.rate, 1)))
		return fmt.Errorf("data source %d exceeds the limit of %d sources and interfaces", sample.source, maxSourceCount)
	}
	if sample.rate > 0 {
		d.rate = sample.rate
	}
	own, crossed := interfaceID(sample.source), sample.selectInterface(r.direction)
	var progress sourceProgress
	if r.isNewest {
		progress = e.advanceSource(s, sample, statedRate, r.now)
	}
	isIncluded := d.isIncluded(own, crossed)
	// What a source loses may be of any interface whose packets it sees.
	if isIncluded || !own.isInterface() || s.rate > 0 {
		r.addProgress(s, sample, progress)
	}
	var direction directions
	var isShown bool
	if !isIncluded || !r.exceedsAssumedIngress(sample) {
		direction, isShown = d.classifySample(s, sample)
	}
	if own == sample.input || own == sample.output {
		if p := r.findPort(own); p != nil {
			p.isNamed = true
			p.isSource = true
		}
	}
	isOtherDirection := direction != 0 && direction&r.direction == 0
	ignoresDirection := r.IsVerbatim && !r.isDirectionStated
	// Open vSwitch states this output for a packet that it recirculates, as for connection tracking, and may then send.
	mayBeSent := r.direction == egress && sample.output == unexplainedDiscard && !own.isInterface()
	isUnsent := r.direction == egress && sample.output.isDiscard() && !mayBeSent
	switch {
	case !isIncluded:
		r.excludeSample(sample, !isOtherDirection && !isUnsent)
		return nil
	case mayBeSent:
		s.setRate(sample.rate, r.now)
		r.excludeSample(sample, true)
		return nil
	case isOtherDirection && !ignoresDirection && own.isInterface():
		r.skipOtherDirection(s, sample)
		return nil
	case isOtherDirection && !ignoresDirection, isUnsent:
		// The source sees the counted direction. Its port's counter of sent packets includes the discarded ones.
		e.metrics.otherDirectionSamples.Inc()
		s.setRate(sample.rate, r.now)
		if p := d.ports[own]; p != nil {
			d.explainPackets(p, float64(sample.rate))
		}
		return nil
	case sample.rate == 0:
		e.metrics.unscaledSamples.Inc()
		r.recorder.Missing = traffic.ReasonUnknownSamplingRate
		return ErrUnknownRate
	}
	if ignoresDirection {
		r.noteRepeats(sample, direction)
	}
	packetCount, err := r.countSample(s, sample, direction != 0 || ignoresDirection)
	s.setRate(sample.rate, r.now)
	d.hasSelectedSample = true
	r.selectedCount++
	r.selectedPackets += packetCount
	if !isOtherDirection {
		r.creditPorts(own, crossed, float64(packetCount))
		if proof := (directionProof{s}); isShown && proof.isValid(r.direction) {
			d.setDirectionProof(proof, own, crossed)
		}
	}
	return err
}

// addProgress adds the loss that a sample's cumulative counts reveal.
func (r *sampleReader) addProgress(s *source, sample *flowSample, progress sourceProgress) {
	d := r.exporter.device
	if count := progress.lostCount + progress.droppedCount; count > 0 {
		r.exporter.metrics.droppedSamples.Add(float64(count))
		r.loss.addSamples(lostSamples, float64(count), float64(d.computeWeight(sample.rate)))
		if count > telemetry.AllowedSampleCount {
			r.addEarlierLoss(progress.startTime, float64(count), float64(d.computeWeight(sample.rate)))
		}
	}
	if p := d.ports[interfaceID(sample.source)]; p != nil {
		d.explainPackets(p, float64(progress.skippedCount+progress.droppedCount)*float64(sample.rate))
	}
	epoch := r.findSourceEpoch(s, sample)
	epoch.pool.counted += progress.pool.counted
	epoch.pool.explained += progress.pool.explained
}

// addEarlierLoss accounts for the earlier epochs since startTime, in any of which sampleCount samples may have been lost.
func (r *sampleReader) addEarlierLoss(startTime time.Time, sampleCount, weight float64) {
	epoch := r.recorder.Settings().Epoch
	if startTime.IsZero() || !startTime.Before(epoch.Start()) {
		return
	}
	if r.unfinishedEpoch < epoch {
		epoch--
		r.findLoss(epoch).addSamples(lostSamples, sampleCount, weight)
	}
	r.amendments.AmendSince(startTime, telemetry.MaxEvidenceDelay, epoch)
}

// skipOtherDirection notes a sample's packets as unobserved, unless another source counts them.
func (r *sampleReader) skipOtherDirection(s *source, sample *flowSample) {
	d := r.exporter.device
	r.exporter.metrics.otherDirectionSamples.Inc()
	d.hasOtherDirection = true
	if p := r.findPort(interfaceID(sample.source)); p != nil {
		p.isNamed = true
	}
	// Until the port has a sample in the counted direction, that is assumed to have the same rate.
	if s.evidence.seen&r.direction == 0 && d.isIncluded(interfaceID(sample.source)) {
		s.setRate(sample.rate, r.now)
	}
	if !d.isObserved(sample.selectInterface(r.direction), r.direction) {
		s.unobservedCount++
		r.findSourceEpoch(s, sample).unobservedPackets += float64(sample.rate)
	}
}

// countSample counts a selected sample, or adds it to the loss. It returns the most packets that it stands for.
func (r *sampleReader) countSample(s *source, sample *flowSample, hasDirection bool) (uint64, error) {
	e := r.exporter
	d := r.exporter.device
	settings := r.recorder.Settings()
	rate := uint64(sample.rate)
	p, isUsable := sample.describePacket(settings.Balancers, r.direction == egress, int(r.config.MaxPacketBytes))
	mtu := d.chooseMTU(int(r.config.MaxPacketBytes))
	lower, upper, hasLengths := d.divideBuffer(&p, mtu)
	d.clusterSize.Include(settings.Epoch, uint32(upper*s.run.observe(sample, &p)))
	packetCount := rate * uint64(upper)
	e.sampleWeight.Include(settings.Epoch, uint32(min(packetCount, math.MaxUint32)))
	switch {
	case !isUsable || packetCount > math.MaxUint32:
		e.metrics.undecodableSamples.Inc()
		r.loss.addSamples(lostSamples, 1, float64(packetCount))
		return packetCount, ErrUnsupportedSample
	case !hasDirection:
		e.metrics.ambiguousSamples.Inc()
		r.loss.addSamples(unknownDirection, 1, float64(packetCount))
		return packetCount, nil
	}
	r.loss.addFurtherSegments(float64(upper-lower), float64(rate), d.config.MTU != 0 || p.countSegments(ethernetMTU) == 1)
	if !hasLengths {
		r.recorder.Unobserved = r.recorder.Unobserved.With(traffic.PacketLength)
	}
	if p.header.TTL == traffic.None && p.header.Destination.Family != 0 { // An IP record has no TTL.
		r.recorder.Unobserved = r.recorder.Unobserved.With(traffic.TTL)
	}
	length := p.linkBytes + (lower-1)*p.segment.HeaderBytes
	if r.IsVerbatim {
		length = p.exportedBytes
	}
	e.metrics.countedSamples.Inc()
	r.recorder.ExporterRate = max(r.recorder.ExporterRate, d.computeWeight(sample.rate))
	r.recorder.SelectInterface(r.nameInterface(sample))
	r.recorder.PacketCount += rate * uint64(lower)
	if len(r.recorder.Select(1)) > 0 {
		p.addSegments(r.recorder, sample.rate, lower, length, mtu)
		if p.isCutOff && !p.header.LacksAddresses() {
			r.recorder.AddCutOff(&p.header, 1) // ExporterRate includes the segments of a buffer.
		}
	}
	if p.isCutOff && p.header.LacksAddresses() {
		r.loss.addSamples(lostSamples, 1, float64(packetCount))
	}
	// An error would end the analysis of a file.
	if p.isCutOff && !r.IsVerbatim {
		return packetCount, ErrShortHeader
	}
	return packetCount, nil
}

// nameInterface returns the interface that a counted sample crossed, as in "192.0.2.1/517": that which the
// sample states for the counted direction, or else its source. It is empty if neither is one interface.
func (r *sampleReader) nameInterface(sample *flowSample) string {
	id := sample.selectInterface(r.direction)
	if !id.isInterface() {
		id = interfaceID(sample.source)
	}
	if !id.isInterface() {
		return ""
	}
	p := r.exporter.device.ports[id]
	if p == nil {
		p = new(port) // creditPorts adds it, below the limit of ports.
	}
	if p.name == "" {
		p.name = fmt.Sprintf("%s/%d", selectAddress(r.exporter.agent.address, r.exporter.sender), id)
	}
	return p.name
}

// creditPorts sets a selected sample's packets against the counters of its source and of the interface that it crossed.
func (r *sampleReader) creditPorts(own, crossed interfaceID, packets float64) {
	d := r.exporter.device
	ports := [2]*port{r.findPort(own)}
	if crossed != own {
		ports[1] = r.findPort(crossed)
	}
	for index, p := range ports {
		if p == nil {
			continue
		}
		p.isNamed = true
		p.isSampled = true
		if other := ports[1-index]; other == nil || d.findListedLAG(other) != p {
			d.explainPackets(p, packets)
		}
	}
}

// readCounterSample compares an interface's packet counters with its samples.
func (r *sampleReader) readCounterSample(sample *counterSample) {
	e := r.exporter
	d := r.exporter.device
	id := interfaceID(sample.source)
	e.metrics.counterSamples.Inc()
	p := r.findPort(id)
	if p == nil || !r.isNewest {
		return
	}
	p.isNamed = true
	s := e.sources[sample.source]
	if d.updateMembership(p, sample) {
		p.isSampled = false
		if s != nil {
			s.rate = 0
			s.unobservedCount = 0
		}
	}
	if !sample.hasPackets {
		return
	}
	counters := sample.received
	if r.direction == egress {
		counters = sample.sent
	}
	interval, isValid := p.advanceCounters(counters, sample.sequence)
	startTime, wasShort := p.counterTime, p.shortfall > 0
	p.counterTime = r.now
	// Agents also report the counters of interfaces that they are not meant to sample.
	isMeantToCount := p.isSampled || p.isListed || !d.hasSelectedSample && len(d.config.Interfaces) == 0
	var rate uint32
	if s != nil {
		rate = s.rate
		isMeantToCount = isMeantToCount || s.unobservedCount >= minUnobservedSamples
	}
	p.shortfall = 0
	if isValid && isMeantToCount && !d.config.IgnoresCounters {
		p.shortfall = p.reconciler.findShortfall(interval, float64(d.computeWeight(rate)), counterTolerance)
		// The later intervals of a lasting shortfall are marked in advance.
		if r.loss.shortfalls[p] += p.shortfall; p.shortfall > 0 && !wasShort {
			r.amendments.AmendSince(startTime, telemetry.MaxEvidenceDelay, r.recorder.Settings().Epoch)
		}
	}
}

// findSource returns the state of a source, which it creates on first use. It returns nil at the limit.
func (r *sampleReader) findSource(id sourceID) *source {
	s := r.exporter.sources[id]
	if s == nil && r.entryCount < maxSourceCount {
		s = new(source)
		r.exporter.sources[id] = s
		r.exporter.device.sourceCount++
		r.entryCount++
	}
	return s
}

// findPort is findSource for an interface. It also returns nil if id is not one interface.
func (r *sampleReader) findPort(id interfaceID) *port {
	p := r.exporter.device.ports[id]
	if p == nil && id.isInterface() && r.entryCount < maxSourceCount {
		p = new(port)
		r.exporter.device.ports[id] = p
		r.entryCount++
	}
	return p
}

func (r *sampleReader) findSourceEpoch(s *source, sample *flowSample) *sourceEpoch {
	epoch := r.loss.sources[s]
	if epoch == nil {
		epoch = &sourceEpoch{device: r.exporter.device, port: interfaceID(sample.source)}
		r.loss.sources[s] = epoch
	}
	return epoch
}
