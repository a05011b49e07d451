package netflow

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// cause is a reason for which an epoch is incomplete. docs/netflow.md defines each one.
type cause uint8

// If several causes have no bound, the first gives the epoch's reason.
const (
	causeUnsupported cause = iota
	causeLimit
	causeNoTemplate
	causeUnknownRate
	causeSilentExporter
	causeSequenceGap
	causeUnobserved
	causeUnknownExporter
	causeUnknownDirection
	causeUnknownInterface
	causeWrongKind
	causeNoAddresses
	causeWrappedCounter
	causeRateChange
	causeDelayExceeded
	causeTemplateUnconfirmed
	causeCount
)

var causes = [causeCount]struct {
	name string
	// reason is that of a Missing epoch, if the loss has no bound.
	reason traffic.Reason
	// description is the default text of the log.
	description string
}{
	causeUnsupported:      {"unsupported_records", traffic.ReasonUnsupportedRecords, ""},
	causeLimit:            {"limit", traffic.ReasonDeadInput, ""},
	causeNoTemplate:       {"no_template", traffic.ReasonNoTemplate, "it has sent no template with counters"},
	causeUnknownRate:      {"unknown_sampling_rate", traffic.ReasonUnknownSamplingRate, errUnknownRate.Error()},
	causeSilentExporter:   {"silent_exporter", traffic.ReasonSilentExporter, "it is silent; to retire it, remove it from netflow.exporters or add it to netflow.ignore, and reload the edge"},
	causeSequenceGap:      {"sequence_gap", traffic.ReasonSequenceGap, "datagrams were lost; check the network and net.core.rmem_max"},
	causeUnobserved:       {"unobserved", traffic.ReasonDeadInput, "it has sent records, but none of the counted direction and interfaces; check netflow.direction, sampled_direction and interfaces"},
	causeUnknownExporter:  {"unknown_exporter", "", "it is not in netflow.exporters; add it there to count it, or to netflow.ignore, and reload the edge"},
	causeUnknownDirection: {"unknown_direction", "", "its records state no direction, or contradict sampled_direction; set sampled_direction, and ignore_direction if they are wrong"},
	causeUnknownInterface: {"unknown_interface", "", "its records state no interface, so interfaces cannot select them"},
	causeWrongKind:        {"wrong_kind", "", "it is declared as kind: packets, and has sent a record of several packets, or one that is over 5 s old; set kind: flows"},
	causeNoAddresses:      {"no_addresses", "", "its records lack the source or destination address"},
	causeWrappedCounter:   {"wrapped_counter", "", "a record has so many packets that its byte counter of 32 bits may have wrapped; export 64-bit counters, or shorten the active timeout"},
	causeRateChange:       {"rate_change", "", "its sampling rate has changed, so either rate may apply to some records"},
	causeDelayExceeded:    {"delay_exceeded", "", "a record is older than max_delay; shorten its flow timeouts, or raise max_delay"},
	causeTemplateUnconfirmed: {"template_unconfirmed", "", "it has not repeated a template or sampling rate since datagrams were lost or the edge started; " +
		"shorten its refresh intervals, or set fixed_templates: true if it changes neither without a restart"},
}

// streamID is a domain of the exporter at address, or all its domains if domain is nil.
type streamID struct {
	address netip.Addr
	domain  *domain
}

// epochState collects the evidence of loss in an epoch that is not finished.
type epochState struct {
	// causes has the first error of each cause. isUnbounded is set if nothing limits its loss.
	causes      [causeCount]error
	isUnbounded [causeCount]bool
	// unboundedStreams have a cause of isUnbounded, which makes the epoch Missing unless another stream has counts.
	unboundedStreams map[streamID]bool
	// hasSilence is set if lostPackets includes the earlier load of a silent stream, which bounds nothing.
	// unheardCount is the number of such exporters that have shown no load.
	hasSilence   bool
	unheardCount int
	// hasSharedDomain is set if the records of several export processes may have been decoded by each other's templates.
	hasSharedDomain bool
	// lostPackets estimates the loss, and variance is that of the estimate.
	lostPackets, variance      float64
	excessPackets, excessBytes float64
	// discardedDatagrams were undecodable, by exporter. overflowCount were dropped by the socket.
	discardedDatagrams map[*exporter]uint64
	overflowCount      uint64
	// oldestRefreshes has the oldest refresh of each domain that the epoch's counts depend on.
	oldestRefreshes map[refreshSource]datagramIndex
	held            []*heldMessage
	heldBytes       int
}

// findEpoch returns the state of an epoch, which it creates on first use.
func (r *Receiver) findEpoch(epoch traffic.Epoch) *epochState {
	state := r.epochs[epoch]
	if state == nil {
		state = &epochState{discardedDatagrams: map[*exporter]uint64{}, oldestRefreshes: map[refreshSource]datagramIndex{}, unboundedStreams: map[streamID]bool{}}
		r.epochs[epoch] = state
	}
	return state
}

// noteCause returns the epoch's first error of that cause. detail may be nil.
func (s *epochState) noteCause(c cause, address netip.Addr, detail error) error {
	if s.causes[c] == nil {
		if detail == nil {
			detail = errors.New(causes[c].description)
		}
		s.causes[c] = fmt.Errorf("%s: exporter %s: %w", causes[c].name, address, detail)
	}
	return s.causes[c]
}

// noteDoubtedRate marks the epoch, whose records have taken a rate that the exporter may no longer use.
func (s *epochState) noteDoubtedRate(address netip.Addr) {
	_ = s.noteCause(causeTemplateUnconfirmed, address, errors.New("it has stopped announcing a sampling rate, or has not repeated one since its restart"))
}

// markUnbounded is noteCause for a loss that nothing limits.
func (s *epochState) markUnbounded(c cause, affected streamID, detail error) error {
	s.isUnbounded[c], s.unboundedStreams[affected] = true, true
	return s.noteCause(c, affected.address, detail)
}

// addLoss is noteCause for sampleCount lost samples of rate packets each.
func (s *epochState) addLoss(c cause, address netip.Addr, sampleCount float64, rate uint32) error {
	s.addSamples(sampleCount, rate)
	return s.noteCause(c, address, nil)
}

func (s *epochState) addSamples(sampleCount float64, rate uint32) {
	s.lostPackets += sampleCount * float64(rate)
	s.variance += sampleCount * float64(rate) * float64(rate-1)
}

// The methods below do nothing for an exporter that is declared not to observe the Receiver's direction.

func (m *messageReader) markUnbounded(c cause, detail error) {
	if m.exporter.config.mayObserve(m.direction) {
		m.err = cmp.Or(m.err, m.epoch.markUnbounded(c, streamID{m.exporter.address, m.domain}, detail))
	}
}

func (m *messageReader) addLoss(c cause, sampleCount float64, rate uint32) {
	if m.exporter.config.mayObserve(m.direction) {
		m.err = cmp.Or(m.err, m.epoch.addLoss(c, m.exporter.address, sampleCount, rate))
	}
}

// discardDatagram accounts for a datagram that is undecodable from some point on.
func (m *messageReader) discardDatagram(detail error) {
	m.metrics.discarded.WithLabelValues("undecodable").Inc()
	if m.exporter.config.mayObserve(m.direction) {
		m.epoch.discardedDatagrams[m.exporter]++
		m.err = cmp.Or(m.err, m.epoch.noteCause(causeSequenceGap, m.exporter.address, detail))
	}
}

// RecordOverflow implements telemetry.Receiver.
func (r *Receiver) RecordOverflow(epoch traffic.Epoch, datagramCount uint32) {
	r.metrics.discarded.WithLabelValues("socket_overflow").Add(float64(datagramCount))
	r.findEpoch(epoch).overflowCount += uint64(datagramCount)
}
