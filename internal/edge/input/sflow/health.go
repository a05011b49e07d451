package sflow

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// minUnobservedSamples in the other direction, with none in the counted one, show that a port is sampled one way.
const minUnobservedSamples = 7

// Finish completes the measurement of an epoch that Record has counted, given the
// datagrams until now. All loss becomes an upper bound in LostPackets, so PacketCount holds
// only what samples showed. The error names the causes of a Missing or degraded epoch.
func (r *Receiver) Finish(measurement *meter.Measurement, now time.Time) error {
	if err := r.rosterError; err != nil {
		telemetry.MarkMissing(measurement, traffic.ReasonDeadInput)
		delete(r.losses, measurement.Epoch)
		r.loadExporters()
		return err
	}
	measurement.IsPacketCountEstimated = true
	measurement.IsByteCountEstimated = true
	// An exporter's rate bounds the keys that it did not sample, also in an epoch without samples.
	for _, e := range r.exporters {
		if e.device.hasSelectedSample || !e.device.hasOtherDirection {
			measurement.ExporterRate = max(measurement.ExporterRate, e.computeWeight(measurement.Epoch.End().Add(-r.config.SilenceTimeout)))
		}
	}
	loss := r.findLoss(measurement.Epoch)
	defer maps.DeleteFunc(r.losses, func(epoch traffic.Epoch, _ *epochLoss) bool { return epoch <= measurement.Epoch })
	r.amendments.Prune(measurement.Epoch)
	if !r.IsVerbatim {
		r.replacePredecessors(measurement.Epoch, now)
	}
	r.confirmExporters(measurement.Epoch, measurement.Epoch+1)
	r.addDatagramLoss(loss, measurement.Epoch)
	r.addSourceLoss(loss, measurement.Epoch.End())
	r.addExclusionLoss(loss, measurement.Epoch.End())
	var errs []error
	if !r.IsVerbatim {
		errs = append(errs, r.checkExporters(measurement, loss, now), r.checkDevices(measurement, loss),
			checkUnknownSender(loss, measurement.ExporterRate), r.checkConflicts(loss))
	}
	measurement.IsLossUnbounded = loss.isUnbounded
	ambiguousCount := telemetry.BoundPackets(loss.ambiguousVariance, loss.ambiguousPackets)
	measurement.LostPackets += telemetry.BoundPackets(loss.variance, loss.packets[:]...) + ambiguousCount
	measurement.AmbiguousPackets += ambiguousCount
	for cause, packets := range loss.packets {
		if packets > 0 {
			r.metrics.lossEpochs.WithLabelValues(lossCauseNames[cause]).Inc()
			errs = append(errs, fmt.Errorf("loss by %s%s", lossCauseNames[cause], lossRemedies[cause]))
		}
	}
	return errors.Join(errs...)
}

// confirmExporters amends the gaps in the epochs before amendedEnd, and records which exporters have yet to confirm an epoch before unfinished.
func (r *Receiver) confirmExporters(amendedEnd, unfinished traffic.Epoch) {
	r.unfinishedEpoch = unfinished
	r.confirmations.Reset(unfinished)
	var sampleCount uint64
	for _, e := range r.exporters {
		sampleCount += e.gaps.CountUnamended(amendedEnd) * uint64(max(e.datagramSamples.Get(), 1))
	}
	amendments := r.amendments
	// Every bound allows for a few samples, and a quiet agent's single datagrams would fill the edge's spans.
	if sampleCount <= telemetry.AllowedSampleCount {
		amendments = new(telemetry.Amendments)
	}
	for _, e := range r.exporters {
		e.gaps.Amend(amendments, r.config.SilenceTimeout, amendedEnd, uint64(max(e.datagramSamples.Get(), 1))*uint64(max(e.sampleWeight.Get(), e.device.rate, 1)))
		if e.sequence.isStarted && r.confirmations.Update(&e.checkpoint, e.sequence.highest+1, e.sequenceTime) {
			r.isEvidenceChanged = true
		}
	}
}

// addDatagramLoss assumes that each lost datagram was as large as the largest recent one.
func (r *Receiver) addDatagramLoss(loss *epochLoss, epoch traffic.Epoch) {
	unattributedCount := loss.discardedDatagrams
	var largestCount, largestWeight uint32 = 1, 1
	for _, e := range r.exporters {
		sampleCount := max(e.datagramSamples.Get(), 1)
		weight := max(e.sampleWeight.Get(), e.device.rate, 1)
		skippedCount, _ := e.gaps.Measure(epoch)
		if r.IsVerbatim {
			skippedCount = e.parts.countSkipped()
		}
		loss.addSamples(lostDatagrams, float64(skippedCount)*float64(sampleCount), float64(weight))
		unattributedCount -= min(unattributedCount, skippedCount)
		largestCount = max(largestCount, sampleCount)
		largestWeight = max(largestWeight, weight)
	}
	loss.addSamples(lostDatagrams, float64(unattributedCount)*float64(largestCount), float64(largestWeight))
}

// addSourceLoss adds what sample pools, interface counters and the other direction's samples reveal.
func (r *Receiver) addSourceLoss(loss *epochLoss, end time.Time) {
	for s, epoch := range loss.sources {
		d := epoch.device
		weight := d.computeWeight(s.rate)
		loss.packets[poolShortfall] += s.pool.findShortfall(epoch.pool, float64(cmp.Or(s.rate, d.rate)), poolTolerance) * float64(max(d.clusterSize.Get(), 1))
		// A port's counters, if it has any, tell whether it has traffic in the counted direction.
		isOneWay := s.unobservedCount >= minUnobservedSamples && !d.isObserved(epoch.port, r.direction) && !d.hasCounters(epoch.port)
		if isOneWay || d.lacksDirection(r.direction) {
			loss.addPackets(unobservedDirection, epoch.unobservedPackets, weight)
		}
	}
	for _, d := range r.devices {
		for _, p := range d.ports {
			// A shortfall is assumed to last until a counter sample shows otherwise, or the port is gone.
			if end.Sub(p.counterTime) > r.config.SilenceTimeout {
				p.shortfall = 0
			}
			loss.packets[counterShortfall] += max(loss.shortfalls[p], p.shortfall)
		}
	}
}

// checkUnknownSender completes the loss of a sender that does not count. ExporterRate does not allow for its unsampled keys.
func checkUnknownSender(loss *epochLoss, exporterRate uint32) error {
	if loss.unknownSenderError != nil {
		// A sender without a flow sample has shown no rate, and is assumed to have that of the others.
		loss.packets[unknownExporter] += telemetry.AllowedSampleCount * cmp.Or(loss.unknownWeight, float64(max(exporterRate, 1)))
	}
	return loss.unknownSenderError
}

// isStopped reports whether e has stopped before the end of epoch, given its datagrams until now.
func (r *Receiver) isStopped(e *exporter, epoch traffic.Epoch, now time.Time) bool {
	s, end := e.activity.MeasureSilenceAt(epoch), epoch.End()
	return s.IsOverdue(now) && e.affectsEpoch(s, end) || end.Sub(s.Start) > r.config.SilenceTimeout
}

// amendSilence amends the epochs before epoch in which e, which is silent since start, has passed for idle, once it is dead.
func (r *Receiver) amendSilence(e *exporter, start time.Time, epoch traffic.Epoch) {
	if duration := epoch.End().Sub(start); duration > r.config.SilenceTimeout && e.heartbeat.IsOverdue(duration) && start != e.amendedSilence {
		e.amendedSilence = start
		r.amendments.AmendSince(start, r.config.SilenceTimeout, epoch)
	}
}

// addSilenceLoss adds the part of s, a silence of e, that lies in epoch before end.
func (r *Receiver) addSilenceLoss(loss *epochLoss, e *exporter, s telemetry.Silence, epoch traffic.Epoch, end time.Time) {
	weight := e.computeWeight(s.Start.Add(-r.config.SilenceTimeout))
	loss.addSilence(e.device.config, s.MeasureOverlap(epoch.Start(), end), s.EstimatePackets(epoch.Start(), end), weight)
}

// addLateStartLoss estimates the load of an exporter before its first datagram from the rest of the epoch.
func (r *Receiver) addLateStartLoss(loss *epochLoss, epoch traffic.Epoch) {
	for e, startTime := range loss.lateStarts {
		duration, weight := startTime.Sub(epoch.Start()), e.computeWeight(startTime.Add(-r.config.SilenceTimeout))
		packetRate := float64(max(e.activity.CountPackets(epoch), uint64(weight))) / max(epoch.End().Sub(startTime), time.Second).Seconds()
		loss.addSilence(e.device.config, duration, packetRate*duration.Seconds(), weight)
	}
}

// checkExporters adds the loss of the exporters that have stopped. If all have, the epoch is Missing.
func (r *Receiver) checkExporters(measurement *meter.Measurement, loss *epochLoss, now time.Time) error {
	start, end := measurement.Epoch.Start(), measurement.Epoch.End()
	var silent []netip.Addr
	isExpected := map[netip.Addr]bool{}
	hasActiveExporter, heardCount := false, 0
	for _, e := range r.exporters {
		if !e.activity.LastSeen.Before(start) {
			heardCount++
		}
	}
	meanPackets := float64(measurement.PacketCount) / float64(max(heardCount, 1)) // This stands for an exporter that has shown no load.
	for _, e := range r.exporters {
		if !e.learnedTime.Before(end) && !e.wasAwaited {
			continue
		}
		isExpected[e.selectAddress()] = true
		s := e.activity.MeasureSilenceAt(measurement.Epoch)
		isStopped := r.isStopped(e, measurement.Epoch, now)
		switch {
		case e.activity.FirstSeen.IsZero() || !e.activity.FirstSeen.Before(end):
			isStopped = true
			s.Start = time.Time{}
			r.amendSilence(e, e.checkpoint.Time, measurement.Epoch)
			loss.addSilence(e.device.config, traffic.EpochDuration, meanPackets, 1)
		case isStopped:
			r.amendSilence(e, s.Start, measurement.Epoch)
			r.addSilenceLoss(loss, e, s, measurement.Epoch, end)
		}
		isSilent := isStopped && s.Start.Before(start)
		e.isSilent = isSilent && e.activity.LastSeen.Before(end)
		if isSilent {
			silent = append(silent, e.selectAddress())
		} else {
			hasActiveExporter = true
		}
	}
	for _, entry := range r.awaited {
		isExpected[entry.Address] = true
		silent = append(silent, entry.Address)
		settings, _ := r.config.findExporter(entry.Address)
		loss.addSilence(settings, traffic.EpochDuration, meanPackets, 1)
	}
	for _, listed := range r.config.Exporters {
		if address := listed.Address.Addr(); listed.Address.IsSingleIP() && !isExpected[address] {
			silent = append(silent, address)
			loss.addSilence(listed, traffic.EpochDuration, meanPackets, 1)
		}
	}
	r.addLateStartLoss(loss, measurement.Epoch)
	r.metrics.silentExporters.Set(float64(len(silent)))
	if !hasActiveExporter {
		telemetry.MarkMissing(measurement, traffic.ReasonDeadInput)
	}
	switch {
	case len(silent) > 0:
		return fmt.Errorf("exporters %v are silent; to retire one, remove it from sflow.exporters or add it to sflow.ignore, and reload the edge", silent)
	case !hasActiveExporter:
		return errors.New("no exporter has sent a datagram")
	}
	return nil
}

// checkDevices adds the loss of the devices that send datagrams, but have never shown that
// they sample what counts. If none has, the epoch is Missing.
func (r *Receiver) checkDevices(measurement *meter.Measurement, loss *epochLoss) error {
	var errs []error
	reason := traffic.ReasonUnknownSamplingRate
	hasSamplingDevice := false
	for _, d := range r.devices {
		index := slices.IndexFunc(r.exporters, func(e *exporter) bool {
			return e.device == d && e.sequence.isStarted && e.activity.FirstSeen.Before(measurement.Epoch.End())
		})
		if index < 0 {
			continue // checkExporters has reported it.
		}
		switch address := r.exporters[index].agent.address; {
		case d.lacksDirection(r.direction):
			reason = traffic.ReasonDeadInput
			loss.packets[unobservedDirection] = max(loss.packets[unobservedDirection], float64(d.rate))
			errs = append(errs, fmt.Errorf("exporter %s has taken no sample in the direction %s; check sflow.direction", address, r.config.Direction))
		case d.rate == 0:
			if !d.isMeasuredByCounters() || d.hasUnseenPort() {
				loss.markUnbounded(unsampledExporter)
			}
			// The counters give its last load. The load of all others is the margin for a rise since then.
			loss.addPackets(unsampledExporter, float64(max(measurement.PacketCount, uint64(measurement.ExporterRate))), measurement.ExporterRate)
			errs = append(errs, fmt.Errorf("exporter %s has sent no flow sample; enable its sampling, or set its default_rate if it is idle", address))
		case d.hasUnseenPort():
			hasSamplingDevice = true
			loss.markUnbounded(unsampledExporter)
			errs = append(errs, fmt.Errorf("exporter %s has not named each of the interfaces %v", address, d.config.Interfaces))
		default:
			hasSamplingDevice = true
		}
	}
	if !hasSamplingDevice {
		telemetry.MarkMissing(measurement, reason)
	}
	return errors.Join(errs...)
}

// AwaitsConfirmation implements telemetry.Receiver.
func (r *Receiver) AwaitsConfirmation(epoch traffic.Epoch, now time.Time) bool {
	return slices.ContainsFunc(r.exporters, func(e *exporter) bool {
		s := e.activity.MeasureSilence()
		return e.gaps.AwaitsDatagram(epoch, now) ||
			e.affectsEpoch(s, epoch.End()) && !s.IsOverdue(now) && s.IsOverdue(epoch.End().Add(telemetry.ConfirmationTimeout))
	})
}
