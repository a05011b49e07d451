package sflow

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Receiver counts datagrams and tracks the loss of their exporters. It reads no socket
// or clock, and is not safe for concurrent use.
type Receiver struct {
	// IsVerbatim counts the samples of every sender, with their lengths as exported, and expects no
	// exporter to continue. If Config.Direction is empty, it counts every sample as ingress.
	IsVerbatim bool
	// MayCountTwice is set once such a Receiver has counted samples that may be of both ends of one path.
	// CountsTwice tells whether that is certain.
	MayCountTwice bool

	config Config
	// direction is the one that counts.
	direction         directions
	isDirectionStated bool

	// exporters and devices are in the order in which they were learned.
	exporters        []*exporter
	exportersByAgent map[agentID][]*exporter
	devices          []*device
	isRosterChanged  bool
	// runningWrite receives the result of the write that is in progress, or is nil. createDirectory is its first step.
	runningWrite    chan rosterWrite
	createDirectory func(path string) error
	// rosterError is set while the stored exporters cannot be read. Nothing counts until then.
	rosterError error
	// isRestored is set once the data directory has taken the shard's copy of the roster, and hasRestoredFile
	// once it records that. awaited has the entries of that copy that have sent nothing since.
	isRestored, hasRestoredFile bool
	awaited                     []rosterEntry
	digests                     telemetry.DigestHistory
	// entryCount is the number of sources and unlisted ports, at most maxSourceCount.
	entryCount int
	// losses holds the epochs that are not finished.
	losses map[traffic.Epoch]*epochLoss
	// unfinishedEpoch follows the last finished one.
	unfinishedEpoch traffic.Epoch
	amendments      *telemetry.Amendments
	confirmations   telemetry.Confirmations
	// isEvidenceReadOnly is set in the second direction, which has the same storedEvidence as the first.
	isEvidenceChanged, isEvidenceReadOnly bool

	datagram datagram
	metrics  metrics
}

// NewReceiver returns a Receiver for a valid config of one direction, whose Listen field it ignores. registerer may be nil.
func NewReceiver(config Config, registerer prometheus.Registerer) *Receiver {
	isDirectionStated := config.Direction != 0
	config.applyDefaults()
	return &Receiver{
		config:            config,
		direction:         config.Direction,
		isDirectionStated: isDirectionStated,
		exportersByAgent:  map[agentID][]*exporter{},
		losses:            map[traffic.Epoch]*epochLoss{},
		amendments:        new(telemetry.Amendments),
		metrics:           newMetrics(registerer),
		createDirectory:   configfile.CreateDirectory,
	}
}

// Record counts a UDP payload that arrived from sender at now. An error describes traffic
// that it could not count. Finish reports that as loss, unless Config.Ignore has its sender.
func (r *Receiver) Record(recorder *meter.Recorder, payload []byte, sender netip.Addr, now time.Time) error {
	if r.rosterError != nil {
		recorder.Missing = traffic.ReasonDeadInput
		return r.rosterError
	}
	recorder.IsByteCountEstimated = true
	epoch := recorder.Settings().Epoch
	g := &r.datagram
	if err := g.decode(payload); err != nil {
		r.metrics.discarded.WithLabelValues("undecodable").Inc()
		// A relay may also forward agents that are ignored.
		if r.isKnownSender(sender) && (!g.agent.address.IsValid() || r.checkAdmission(g.agent.address, sender, now) == nil ||
			!r.config.isIgnored(g.agent.address, sender)) {
			r.findLoss(epoch).discardedDatagrams++
		}
		return err
	}
	digest := xxhash.Sum64(payload)
	e, fit, err := r.findExporter(digest, sender, now)
	if err != nil {
		return r.refuseDatagram(epoch, sender, err)
	}
	if sender != e.sender {
		e.otherSender = sender
	}
	if fit == matchRepeated || r.IsVerbatim && r.digests.Contains(digest) {
		e.metrics.duplicateDatagrams.Inc()
		return nil
	}
	r.digests.Add(digest, now, r.IsVerbatim)
	// A datagram from before the window counts, but says nothing about the exporter's present state.
	var arrival arrival
	if fit != matchContinued || !e.sequence.isBeforeWindow(g.sequence) {
		if fit == matchContinued && e.sequence.isUsed(g.sequence) {
			e.conflict.observeReuse(g.sequence)
		}
		arrival = e.sequence.observe(g.sequence, digest)
		if arrival.isFirst {
			e.firstSequence, e.firstUptime = g.sequence, g.uptime
		}
		e.observeUptime(g.uptime, now)
		if sender != e.sender {
			e.sender, e.otherSender = sender, e.sender
			r.isRosterChanged = true
		}
	}
	if r.IsVerbatim {
		e.parts.observe(g.sequence, now)
	}
	r.recordArrival(e, arrival, epoch, now)
	r.trackConflict(e, epoch)
	if len(g.flowSamples) > 0 {
		e.datagramSamples.Include(epoch, uint32(len(g.flowSamples)))
	}

	reader := sampleReader{
		Receiver: r,
		recorder: recorder,
		exporter: e,
		loss:     r.findLoss(epoch),
		now:      now,
		isNewest: e.sequence.highest == g.sequence,
	}
	for i := range g.flowSamples {
		err = cmp.Or(reader.readFlowSample(&g.flowSamples[i]), err)
	}
	for i := range g.counterSamples {
		reader.readCounterSample(&g.counterSamples[i])
	}
	isConsecutive := !arrival.isFirst && arrival.skippedCount == 0
	e.heartbeat.Observe(now, len(g.counterSamples) > 0, isConsecutive)
	e.activity.Observe(now, reader.selectedCount, reader.selectedPackets, isConsecutive)
	if isConsecutive && r.confirmations.Confirm(&e.checkpoint, g.sequence) {
		r.isEvidenceChanged = true
	}
	return err
}

// refuseDatagram accounts for r.datagram, for which findExporter returned cause.
func (r *Receiver) refuseDatagram(epoch traffic.Epoch, sender netip.Addr, cause error) error {
	agent := r.datagram.agent.address
	isLimited := errors.Is(cause, errExporterLimit)
	if !isLimited && r.config.isIgnored(agent, sender) {
		r.metrics.discarded.WithLabelValues("ignored").Inc()
		return nil
	}
	err := fmt.Errorf("agent %s, sent from %s, %w", agent, sender, cause)
	settings, _ := r.config.findExporter(selectAddress(agent, sender))
	if loss := r.findLoss(epoch); isLimited {
		r.metrics.discarded.WithLabelValues("exporter_limit").Inc()
		r.addRefusedSamples(loss, lostSamples, settings)
	} else {
		// A new switch cannot be told from a stray sender, so the upper bounds grow, and no count changes.
		r.metrics.discarded.WithLabelValues("unlisted_exporter").Inc()
		loss.unknownSenderError = cmp.Or(loss.unknownSenderError, err)
		loss.unknownWeight = max(loss.unknownWeight, r.addRefusedSamples(loss, unknownExporter, settings))
	}
	return err
}

// addRefusedSamples adds the flow samples of r.datagram to loss, and returns the most packets that one stands for.
func (r *Receiver) addRefusedSamples(loss *epochLoss, cause lossCause, settings ExporterConfig) (maxWeight float64) {
	for i := range r.datagram.flowSamples {
		weight := float64(r.boundSamplePackets(&r.datagram.flowSamples[i], settings))
		if weight == 0 {
			loss.markUnbounded(cause)
		}
		loss.addSamples(cause, 1, weight)
		maxWeight = max(maxWeight, weight)
	}
	return maxWeight
}

// boundSamplePackets returns the most packets that an unread sample stands for, or 0 if its rate is unknown.
func (r *Receiver) boundSamplePackets(sample *flowSample, settings ExporterConfig) uint64 {
	packetCount := uint64(settings.chooseRate(sample.rate))
	if p, _ := sample.describePacket(nil, false, int(r.config.MaxPacketBytes)); p.countSegments(ethernetMTU) > 1 {
		packetCount *= uint64(p.countSegments(minSegmentMTU))
	}
	return packetCount
}

// recordArrival accounts for what a new datagram of e reveals about the time before it.
func (r *Receiver) recordArrival(e *exporter, arrival arrival, epoch traffic.Epoch, now time.Time) {
	e.metrics.receivedDatagrams.Inc()
	if e.isRescaled && traffic.EpochAt(e.activity.LastSeen) == epoch {
		// The earlier samples of the epoch have counted by the former settings.
		weight := e.computeWeight(time.Time{})
		r.findLoss(epoch).addPackets(changedSettings, float64(max(e.activity.CountPackets(epoch), uint64(weight))), weight)
	}
	e.isRescaled = false
	sequence := r.datagram.sequence
	if arrival.isFirst {
		e.gaps.Freeze()
	}
	if arrival.isLate {
		e.metrics.lateDatagrams.Inc()
		e.gaps.Fill(sequence, sequence+1)
	}
	if arrival.skippedCount > 0 {
		e.metrics.skippedDatagrams.Add(float64(arrival.skippedCount))
		e.skippedCount += uint64(arrival.skippedCount)
		e.gaps.Add(telemetry.Gap{
			Start: sequence - arrival.skippedCount, End: sequence, MissingCount: arrival.skippedCount, StartTime: e.sequenceTime, EndTime: now,
		}, telemetry.MaxGapCount)
	}
	if arrival.isFirst {
		e.restart()
	}
	if e.sequence.highest == sequence {
		e.sequenceTime = now
	}
	if !arrival.isFirst && arrival.skippedCount == 0 {
		return
	}
	e.gapTime = now
	if r.IsVerbatim {
		return
	}
	// No gap measures the silence before a restart.
	if s := e.activity.MeasureSilence(); arrival.isFirst {
		if !s.Start.IsZero() {
			r.addInterruption(e, s, now)
		} else if e.checkpoint.Next != sequence {
			r.amendments.AmendSince(e.checkpoint.Time, r.config.SilenceTimeout, epoch)
		}
		if s.PacketRate == 0 && (e.isSilent || s.Start.IsZero() && e.device.config.Address.IsSingleIP() && !e.mayBeSuccessor) {
			r.findLoss(epoch).lateStarts[e] = now
		}
	}
	e.isSilent = false
}

// addInterruption accounts for s, a silence of e until end after which its numbers do not continue.
func (r *Receiver) addInterruption(e *exporter, s telemetry.Silence, end time.Time) {
	// An agent holds a sample for up to a second, and every bound allows for a few.
	if end.Sub(s.Start) <= time.Second && s.EstimateSamples(end) <= telemetry.AllowedSampleCount {
		return
	}
	epoch := traffic.EpochAt(end)
	r.amendments.AmendSince(s.Start, r.config.SilenceTimeout, epoch)
	r.addSilenceLoss(r.findLoss(epoch), e, s, epoch, end)
}

// RecordOverflow accounts for the datagrams that the socket dropped during epoch.
func (r *Receiver) RecordOverflow(epoch traffic.Epoch, datagramCount uint32) {
	r.metrics.discarded.WithLabelValues("socket_overflow").Add(float64(datagramCount))
	r.findLoss(epoch).discardedDatagrams += uint64(datagramCount)
}

// Flush implements telemetry.Receiver. Record holds nothing back.
func (r *Receiver) Flush(*meter.Recorder) {}
