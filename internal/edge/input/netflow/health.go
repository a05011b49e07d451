package netflow

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Finish implements telemetry.Receiver. All loss becomes an upper bound in LostPackets, so PacketCount holds only what records showed.
func (r *Receiver) Finish(measurement *meter.Measurement, now time.Time) error {
	state := r.findEpoch(measurement.Epoch)
	maps.DeleteFunc(r.epochs, func(epoch traffic.Epoch, _ *epochState) bool {
		return epoch <= measurement.Epoch || epoch > measurement.Epoch+telemetry.RecentEpochCount
	})
	r.amendments.Prune(measurement.Epoch)
	r.unfinishedEpoch = measurement.Epoch + 1
	r.confirmations.Reset(r.unfinishedEpoch)
	measurement.MaxDelaySeconds = uint8(r.config.FindMaxDelay() / time.Second)
	if err := r.loadError; err != nil {
		telemetry.MarkMissing(measurement, traffic.ReasonDeadInput)
		r.loadState()
		r.firstWholeEpoch = traffic.EpochAt(now) + 1
		return err
	}
	silentCount, exporterCount := 0, 0
	for _, address := range slices.SortedFunc(maps.Keys(r.exporters), netip.Addr.Compare) {
		e := r.exporters[address]
		if e.config.mayObserve(r.direction) && (e.isExpected || e.activity.FirstSeen.Before(measurement.Epoch.End())) {
			exporterCount++
			rate := e.findMaxRate()
			// An exporter's rate bounds the keys that it did not sample, also in an epoch without records.
			measurement.ExporterRate = max(measurement.ExporterRate, rate)
			if r.checkSilence(e, state, measurement.Epoch, now, rate) {
				silentCount++
			} else {
				e.checkReadiness(state, rate)
				r.checkDomains(e, state, measurement.Epoch, now, rate)
			}
			e.checkRefreshes(state, measurement.Epoch.End())
			e.addDatagramLoss(state, measurement.Epoch, rate)
		}
		r.amendGaps(e, measurement.Epoch)
		r.updateCheckpoints(e)
		r.expireState(e, now)
		r.expireAnnouncements(e, now)
		r.extendChanges(e, now)
		e.expireFormerRates(measurement.Epoch.End())
	}
	r.metrics.silentExporters.Set(float64(silentCount))
	if state.causes[causeUnknownExporter] != nil {
		// The traffic of such a sender is outside the declared scope. This only marks the epoch.
		state.lostPackets += telemetry.AllowedSampleCount * float64(measurement.ExporterRate)
	}
	if silentCount > 0 && silentCount == exporterCount {
		state.isUnbounded[causeSilentExporter] = true
	} else if unknownCount := len(state.unboundedStreams) + state.unheardCount; unknownCount > 0 {
		if validCount := r.countValidDomains(state, measurement.Epoch); validCount > 0 && !state.hasSharedDomain {
			// For the share of traffic, a stream of unknown load is taken to be as busy as the others.
			state.lostPackets += float64(measurement.PacketCount) * float64(unknownCount) / float64(validCount)
			measurement.IsLossUnbounded = true
			clear(state.isUnbounded[:])
		}
	}
	err := r.applyLoss(measurement, state)
	if exporterCount == 0 || measurement.Epoch < r.firstWholeEpoch {
		telemetry.MarkMissing(measurement, traffic.ReasonSilentExporter)
		return errors.Join(err, errors.New("no exporter has been heard"))
	}
	return err
}

// countValidDomains returns the number of domains without an unbounded loss that have counted a record in epoch.
func (r *Receiver) countValidDomains(state *epochState, epoch traffic.Epoch) (count int) {
	for address, e := range r.exporters {
		for _, d := range e.domains {
			if d.countedEpochs[epoch&1] == epoch && !state.unboundedStreams[streamID{address, d}] && !state.unboundedStreams[streamID{address: address}] {
				count++
			}
		}
	}
	return count
}

// applyLoss returns the causes of state.
func (r *Receiver) applyLoss(measurement *meter.Measurement, state *epochState) error {
	if measurement.ExporterRate > 1 {
		measurement.IsPacketCountEstimated, measurement.IsByteCountEstimated = true, true
	}
	measurement.LostPackets += telemetry.BoundPackets(state.variance, state.lostPackets)
	measurement.ExcessPackets += telemetry.BoundPackets(0, state.excessPackets)
	measurement.ExcessBytes += uint64(math.Ceil(min(state.excessBytes, maxEpochBytes)))
	measurement.IsDelayExceeded = state.causes[causeDelayExceeded] != nil
	measurement.IsTemplateUnconfirmed = state.causes[causeTemplateUnconfirmed] != nil
	measurement.IsLossUnbounded = measurement.IsLossUnbounded || state.hasSilence
	for c, err := range state.causes {
		if err != nil {
			r.metrics.lossEpochs.WithLabelValues(causes[c].name).Inc()
		}
		if state.isUnbounded[c] {
			telemetry.MarkMissing(measurement, causes[c].reason)
		}
	}
	return errors.Join(state.causes[:]...)
}

// findMaxRate returns the most packets that one sampled packet of e can stand for, or 0 if it has shown no rate.
func (e *exporter) findMaxRate() uint32 {
	rate := e.usedRate.Get()
	for _, a := range e.rates.announcements {
		if a.State != announcementDiscarded {
			rate = max(rate, a.Rate)
		}
	}
	if e.config.OverrideRate != 0 {
		return e.config.OverrideRate
	}
	return cmp.Or(rate, e.config.DefaultRate)
}

// checkReadiness marks an epoch in which the absence of records of e does not show an absence of traffic.
func (e *exporter) checkReadiness(state *epochState, rate uint32) {
	hasTemplate := e.hasSelectedRecord || e.hasSkippedRecord
	for id, d := range e.domains {
		if hasTemplate = hasTemplate || id.Version == version5; hasTemplate {
			break
		}
		for _, t := range d.templates {
			hasTemplate = hasTemplate || t.content == contentTraffic
		}
	}
	switch {
	case !hasTemplate:
		_ = state.markUnbounded(causeNoTemplate, streamID{address: e.address}, nil)
	case e.hasSkippedRecord && !e.hasSelectedRecord:
		_ = state.markUnbounded(causeUnobserved, streamID{address: e.address}, nil)
	case rate == 0:
		_ = state.markUnbounded(causeUnknownRate, streamID{address: e.address}, nil)
	}
}

// checkSilence adds the loss of an exporter that has stopped, or has started too late. It reports whether that concerns the whole epoch.
func (r *Receiver) checkSilence(e *exporter, state *epochState, epoch traffic.Epoch, now time.Time, rate uint32) (isSilent bool) {
	s := e.activity.MeasureSilenceAt(epoch)
	isOverdue := s.IsOverdue(now) && e.affectsEpoch(s, epoch)
	isUnheard := e.isExpected && (e.activity.FirstSeen.IsZero() || !e.activity.FirstSeen.Before(epoch.Start()))
	if !isUnheard && !isOverdue && epoch.End().Sub(s.Start) <= r.findSilenceTimeout(e) {
		return false
	}
	isSilent = isUnheard || !isOverdue || s.Start.Before(epoch.Start())
	duration := traffic.EpochDuration
	if !isUnheard {
		duration = s.MeasureOverlap(epoch.Start(), epoch.End())
	}
	if e.config.MaxPacketRate > 0 {
		_ = state.addLoss(causeSilentExporter, e.address, e.boundPackets(duration), 1)
	} else {
		if rate, state.hasSilence = max(rate, 1), true; isUnheard {
			state.unheardCount++
		}
		_ = state.addLoss(causeSilentExporter, e.address, max(s.PacketRate*duration.Seconds()/float64(rate), 1), rate)
	}
	for _, d := range e.domains {
		if s := d.activity.MeasureSilenceAt(epoch); r.isDead(e, d, s, epoch) {
			r.amendSilence(e, d, s, epoch)
		}
	}
	return isSilent
}

// boundPackets returns what MaxPacketRate allows e to export in duration. A flow record can hold all that it has seen since MaxDelay before that.
func (e *exporter) boundPackets(duration time.Duration) float64 {
	return e.config.MaxPacketRate * (e.config.MaxDelay + duration).Seconds()
}

func (r *Receiver) findSilenceTimeout(e *exporter) time.Duration {
	return cmp.Or(r.config.SilenceTimeout, defaultSilenceTimeout+e.config.MaxDelay)
}

// affectsEpoch reports whether a silence, if it is an outage, takes more from epoch than the datagram that was being filled.
func (e *exporter) affectsEpoch(s telemetry.Silence, epoch traffic.Epoch) bool {
	return s.EstimateSamples(epoch.End()) > float64(telemetry.AllowedSampleCount+e.datagramRecords.Get())
}

// AwaitsConfirmation implements telemetry.Receiver.
func (r *Receiver) AwaitsConfirmation(epoch traffic.Epoch, now time.Time) bool {
	for _, e := range r.exporters {
		s := e.activity.MeasureSilence()
		mayHaveStopped := e.affectsEpoch(s, epoch) && !s.IsOverdue(now) && s.IsOverdue(epoch.End().Add(telemetry.ConfirmationTimeout))
		if e.config.mayObserve(r.direction) && (mayHaveStopped || e.awaitsDomain(epoch, now)) {
			return true
		}
	}
	return false
}

// addDatagramLoss bounds the records of e that were lost.
func (e *exporter) addDatagramLoss(state *epochState, epoch traffic.Epoch, rate uint32) {
	recordCount, duration := 0.0, traffic.EpochDuration
	var affected []streamID
	for id, d := range e.domains {
		c := d.sequence.chosen()
		missingCount, gapDuration := c.gaps.Measure(epoch)
		if missingCount == 0 {
			continue
		}
		if duration, affected = max(duration, gapDuration), append(affected, streamID{e.address, d}); id.Version == version9 || c.numbering&countsMessages != 0 {
			recordCount += float64(missingCount) * e.boundDatagramRecords(id)
		} else {
			recordCount += float64(missingCount)
		}
	}
	if state.overflowCount+state.discardedDatagrams[e] > 0 {
		affected = append(affected, streamID{address: e.address})
		// Gaps reveal most of the socket's drops again.
		datagramRecords := e.boundDatagramRecords(slices.Collect(maps.Keys(e.domains))...)
		recordCount = max(recordCount, float64(state.overflowCount)*datagramRecords) + float64(state.discardedDatagrams[e])*datagramRecords
	}
	switch {
	case recordCount == 0:
	case e.config.Kind == KindPackets && rate != 0:
		_ = state.addLoss(causeSequenceGap, e.address, recordCount, rate)
	case e.config.MaxPacketRate > 0:
		_ = state.addLoss(causeSequenceGap, e.address, e.boundPackets(duration), 1)
	default:
		for _, lossy := range affected {
			_ = state.markUnbounded(causeSequenceGap, lossy, nil)
		}
	}
}

// boundDatagramRecords returns the most records of traffic that a full datagram of one of the domains of e can hold, and at least 1.
func (e *exporter) boundDatagramRecords(ids ...domainID) float64 {
	const ethernetPayloadBytes = 1472 // That of UDP at an MTU of 1,500.
	payloadBytes, recordCount := max(ethernetPayloadBytes, e.maxPayloadBytes), max(int(e.datagramRecords.Get()), 1)
	for _, id := range ids {
		if id.Version == version5 {
			recordCount = max(recordCount, payloadBytes/template5.minLength)
		}
		for _, t := range e.domains[id].templates {
			if t.content == contentTraffic {
				recordCount = max(recordCount, (payloadBytes-headerBytes[id.Version])/t.minLength)
			}
		}
	}
	return float64(recordCount)
}
