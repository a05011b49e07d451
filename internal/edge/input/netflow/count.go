package netflow

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// These limit the scaled counts of one record, and of an epoch, so that a summary can hold them.
const (
	maxRecordPackets = 1 << 40
	maxEpochPackets  = 1 << 48
	maxEpochBytes    = 1 << 54
)

// maxPacketDelay allows an exporter of KindPackets to scan its cache, and to fill a datagram.
const maxPacketDelay = 5 * time.Second

// flowFields are those that no record of several packets has.
const flowFields traffic.FieldSet = 1<<traffic.PacketLength | 1<<traffic.TCPFlags

// forwardFields are those that a biflow states only for its forward packets.
const forwardFields traffic.FieldSet = 1<<traffic.TTL | 1<<traffic.TCPFlags

// outcome is what has become of a record. docs/netflow.md defines each one.
type outcome uint8

const (
	outcomeCounted outcome = iota
	outcomeSkipped
	outcomeNoTraffic
	outcomeHeld
	outcomeLost
	outcomeCount
)

// half is the traffic of a record in one direction. Only a biflow has two.
type half struct {
	counters
	// hasLinkBytes is set if byteCount includes the link headers.
	hasLinkBytes bool
	// isReverse is set for the reverse counters of a biflow, and isSecondary also for the counters after a middlebox.
	isReverse, isSecondary bool
}

// readRecord counts m.record, whose encoding is encoded, or accounts for it as loss.
func (m *messageReader) readRecord(t *template, encoded []byte) outcome {
	r, e := &m.record, m.exporter
	if t.content != contentTraffic {
		if t.content == contentEvents {
			return outcomeNoTraffic
		}
		m.markUnbounded(causeUnsupported, t.refusal)
		return outcomeLost
	}
	forward, reverse := half{counters: counters{r.readUint(slotPackets), r.readUint(slotIPBytes)}}, half{isReverse: true, isSecondary: true}
	if !t.hasPlainCounters {
		r.readOtherCounters(t, &forward, &reverse)
	}
	if forward.counters == (counters{}) && reverse.counters == (counters{}) {
		return outcomeNoTraffic
	}
	if m.statedPackets += min(forward.packetCount, maxRecordPackets) + min(reverse.packetCount, maxRecordPackets); !m.domain.IsExpected {
		m.domain.IsExpected, m.isStateChanged = true, true
	}
	forwardSelection, reverseSelection := skipped, skipped
	if forward.counters != (counters{}) {
		forwardSelection = m.selectHalf(&forward)
	}
	if reverse.counters != (counters{}) {
		reverseSelection = m.selectHalf(&reverse)
	}
	if forwardSelection == skipped && reverseSelection == skipped {
		e.hasSkippedRecord = true
		return outcomeSkipped
	}
	e.hasSelectedRecord = true

	statedRate, source, err := m.chooseRate(t)
	rate := statedRate
	if e.config.OverrideRate != 0 {
		rate = e.config.OverrideRate
	}
	// A capture file can announce its rate later, which then takes precedence over the default.
	if rate == 0 && err == nil && (e.config.DefaultRate == 0 || m.isVerbatim && t != template5) && m.holdSet(t.id, t, encoded) {
		return outcomeHeld
	}
	isAssumed := rate == 0 && err == nil
	if isAssumed {
		if rate, source = e.config.DefaultRate, nil; rate == 0 {
			err = errUnknownRate
		}
	}
	if err != nil {
		if errors.Is(err, errSampledFlows) {
			m.markUnbounded(causeUnsupported, err)
		} else {
			m.markUnbounded(causeUnknownRate, err)
		}
		return outcomeLost
	}
	if rate > m.recorder.ExporterRate || rate > e.usedRate.Get() || m.outcomes[outcomeCounted] == 0 {
		m.recorder.ExporterRate = max(m.recorder.ExporterRate, rate)
		e.usedRate.Include(m.recorder.Settings().Epoch, rate)
	}
	counted := m.countHalf(t, &forward, forwardSelection, rate)
	if reverseSelection != skipped {
		counted.add(m.countHalf(t, &reverse, reverseSelection, rate))
	}
	if len(e.formerRates) > 0 {
		m.doubtDeclaredRates(counted, rate, statedRate)
	}
	switch {
	case counted.packetCount == 0:
		return outcomeLost
	case isAssumed:
		m.addGuess(&e.assumed, counted)
	case source != nil:
		source.noteRecord(m, counted)
		// The exporter's cache can hold packets from before a change, and a held record can precede it.
		if source.HighRate != 0 && m.now.Sub(source.ChangeTime) < e.config.findDelay() {
			m.addRateDoubt(counted, rate, source.LowRate)
			m.addRateDoubt(counted, rate, source.HighRate)
		}
	}
	return outcomeCounted
}

// readOtherCounters completes the halves of a record of t, of which forward has the ordinary counters.
func (r *record) readOtherCounters(t *template, forward, reverse *half) {
	switch {
	case r.has(slotLinkBytes):
		forward.byteCount, forward.hasLinkBytes = r.readUint(slotLinkBytes), true
	case t.hasSection && !r.has(slotIPBytes) && forward.packetCount <= 1:
		forward.byteCount, forward.hasLinkBytes = r.measurePacket()
	}
	if !r.has(slotPackets) && t.hasSection {
		forward.packetCount = 1
	} else if forward.packetCount == 0 && r.has(slotPostPackets) && r.has(slotPostBytes) {
		*forward = half{counters: counters{r.readUint(slotPostPackets), r.readUint(slotPostBytes)}, isSecondary: true}
	}
	if r.has(slotReversePackets) {
		reverse.counters = counters{r.readUint(slotReversePackets), r.readUint(slotReverseBytes)}
	}
}

func (c *counters) add(other counters) {
	c.packetCount += other.packetCount
	c.byteCount += other.byteCount
}

// measurePacket returns the length of the packet that a record has a copy of, or 0 if it is unknown.
func (r *record) measurePacket() (byteCount uint64, hasLinkBytes bool) {
	if r.has(slotFrameBytes) {
		return r.readUint(slotFrameBytes), true
	}
	section, link := r.readSection()
	var h packet.Header
	h.Parse(link, section)
	length := h.FindStatedLength(section)
	// The copy has any padding of a short frame, and is all that is known of one without IP.
	if r.has(slotSectionBytes) || r.spans == &r.variableSpans {
		length = max(length, len(section))
	}
	return uint64(length), link == packet.LinkEthernet
}

// The results of selectHalf are a cause of loss, or one of these.
const (
	selected = causeCount + iota
	skipped
)

// selectHalf decides whether h, which has traffic, is in the counted direction and interfaces. It returns a cause of loss if that is unknown.
func (m *messageReader) selectHalf(h *half) cause {
	r, config := &m.record, &m.exporter.config
	stated := r.readDirection(config)
	direction, isStated := traffic.Ingress, stated != 0
	if stated == traffic.EgressOnly {
		direction = traffic.Egress
	}
	if m.countsAllDirections {
		if !m.isRepeating {
			m.capture.observeHalf(h, direction, isStated)
		}
		if h.isSecondary {
			return skipped
		}
		return selected
	}
	switch {
	case !config.mayObserve(m.direction):
		return skipped
	case config.SampledDirection == 0 && !isStated && !m.isVerbatim, isStated && !config.mayObserve(direction):
		return causeUnknownDirection
	case !isStated && config.SampledDirection != 0:
		// The exporter sees both halves of a biflow in that direction, as on a mirror port.
	case (direction == m.direction) == h.isReverse:
		return skipped
	}
	if len(config.Interfaces) > 0 {
		index := m.readInterface(h)
		if index == 0 && !r.has(slotInput) && !r.has(slotOutput) {
			return causeUnknownInterface
		} else if !slices.Contains(config.Interfaces, index) {
			return skipped
		}
	}
	return selected
}

// readInterface returns the ifIndex that h has crossed in the counted direction, or 0.
func (m *messageReader) readInterface(h *half) uint32 {
	own, other := slotInput, slotOutput
	if (m.direction == traffic.Egress) != h.isReverse {
		own, other = other, own
	}
	// A probe states only the interface that it listens on.
	if !m.record.has(own) {
		own = other
	}
	return uint32(m.record.readUint(own))
}

// countHalf adds h to the recorder, or to the loss if selection is a cause. It returns what it has counted, before scaling.
func (m *messageReader) countHalf(t *template, h *half, selection cause, rate uint32) counters {
	r, config, recorder := &m.record, &m.exporter.config, m.recorder
	if selection == skipped {
		return counters{}
	}
	m.noteMeanLength(h)
	var hiddenBytes uint64
	if h.packetCount*uint64(m.config.MaxPacketBytes) > math.MaxUint32 {
		hiddenBytes = m.boundWrappedBytes(h)
	}
	if !m.isPlausible(h, uint64(rate), hiddenBytes) {
		m.markUnbounded(causeUnsupported, fmt.Errorf("a record of template %d has implausible counters", t.id))
		return counters{}
	}
	m.selectedPackets += h.packetCount * uint64(rate)
	isLate := t.hasTime && !m.isVerbatim && r.measureAge(&m.header, m.domain.initMilliseconds, config.KeepsFlowStart) > m.maxAgeMilliseconds
	if selection == selected && config.Kind == KindPackets && (h.packetCount > 1 || isLate) {
		selection = causeWrongKind
	}
	if selection != selected {
		m.addLoss(selection, float64(h.packetCount), rate)
		return counters{}
	}
	headerBytes := int64(traffic.EthernetHeaderBytes)
	if config.HeaderBytes != nil {
		headerBytes = int64(*config.HeaderBytes)
	} else if h.hasLinkBytes {
		headerBytes = 0
	}
	counted := counters{h.packetCount, uint64(max(int64(h.byteCount)+int64(h.packetCount)*headerBytes, int64(h.packetCount)))}
	if hiddenBytes > 0 {
		m.addLoss(causeWrappedCounter, math.Ceil(float64(hiddenBytes)/float64(m.config.MaxPacketBytes)), rate) // Each lost packet allows for that length.
	}
	if isLate {
		m.addLoss(causeDelayExceeded, 0, 1)
	}
	if index := m.readInterface(h); uint64(index)+1 != m.selectedInterface {
		m.selectedInterface = uint64(index) + 1
		recorder.SelectEncodedInterface(m.nameInterface(m.exporter, index))
	}
	packetCount, byteCount := counted.packetCount*uint64(rate), counted.byteCount*uint64(rate)
	recorder.PacketCount += packetCount
	recorder.ByteCount += byteCount
	if rate > 1 {
		recorder.IsPacketCountEstimated, recorder.IsByteCountEstimated = true, true
	}
	if h.packetCount > 1 {
		recorder.HasFlowRecords = true
		recorder.Unobserved |= flowFields
	} else if recorder.Settings().Probability < 1 && len(recorder.Select(1)) == 0 {
		return counted
	}

	var keys packet.Header
	if m.readHeader(t, h, &keys) {
		if recorder.AddCutOff(&keys, h.packetCount); keys.LacksAddresses() {
			m.addLoss(causeNoAddresses, 0, 1)
		}
	}
	if keys.DstPort == traffic.None && h.packetCount > 1 {
		m.addUndecided(&keys, h.packetCount-1)
	}
	// A sample holds a count of 32 bits.
	for packetCount > math.MaxUint32 {
		partBytes := uint64(float64(byteCount) / float64(packetCount) * (1 << 31))
		recorder.AddHeader(&keys, 1<<31, partBytes)
		packetCount, byteCount = packetCount-1<<31, byteCount-partBytes
	}
	recorder.AddHeader(&keys, uint32(packetCount), byteCount)
	return counted
}

// isPlausible reports whether h, with the hiddenBytes of a wrap, can be real traffic that the epoch can still hold.
func (m *messageReader) isPlausible(h *half, rate, hiddenBytes uint64) bool {
	// The first tests keep each product within 64 bits.
	highBytes, bytes := bits.Mul64(h.byteCount, rate)
	return h.packetCount-1 < maxRecordPackets && h.byteCount <= h.packetCount*maxPacketBytes && highBytes == 0 && bytes <= maxEpochBytes &&
		(h.byteCount >= h.packetCount || hiddenBytes > 0) && h.packetCount*rate-1 < maxRecordPackets &&
		m.recorder.PacketCount <= maxEpochPackets && m.recorder.ByteCount+bytes <= maxEpochBytes
}

// addUndecided adds sampleCount ambiguous samples if the absent port of keys would decide their customer.
// The recorder adds only one for each record.
func (m *messageReader) addUndecided(keys *packet.Header, sampleCount uint64) {
	getService := func(int) (uint32, uint16) { return traffic.None, keys.Protocol }
	if m.recorder.Settings().Customers.LookupBatch([]traffic.Address{keys.Destination}, getService, []uint32{0}) > 0 {
		m.recorder.LostSamples += sampleCount
		m.recorder.AmbiguousSamples += sampleCount
	}
}

// readHeader sets keys to the fields of h. It reports whether they lack one that the packets have.
func (m *messageReader) readHeader(t *template, h *half, keys *packet.Header) (isIncomplete bool) {
	r, isReversed := &m.record, (m.direction == traffic.Egress) != h.isReverse
	switch {
	case t.hasSection:
		section, link := r.readSection()
		keys.Parse(link, section)
		keys.Orient(section, m.recorder.Settings().Balancers, m.direction)
		if len(section) > 0 && !keys.IsCutOff(len(section), int(h.byteCount/h.packetCount)) {
			return false
		}
		// The record's own fields supply the ports, unless they are of another layer of a tunnel.
		var stated packet.Header
		if keys.DstPort != 0 || r.readKeys(&stated, t.hasIPv6First, isReversed) || keys.Destination.Family != 0 && (keys.LacksAddresses() || keys.Destination != stated.Destination) {
			return true
		}
		if stated.DstPort == traffic.None && traffic.HasPorts(uint8(r.readUint(slotProtocol))) {
			return true
		}
		stated.TTL = cmp.Or(stated.TTL, keys.TTL)
		*keys = stated
	case t.has(slotEtherType) && r.isNotIP():
		return false
	default:
		isIncomplete = r.readKeys(keys, t.hasIPv6First, isReversed)
	}
	unobserved := t.unobserved
	if isReversed {
		unobserved = t.reverseUnobserved
	}
	if m.recorder.Unobserved |= unobserved; h.isReverse {
		m.recorder.Unobserved |= forwardFields
	}
	return isIncomplete
}
