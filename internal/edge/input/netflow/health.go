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
	r.amendments.spans = r.amendments.spans.Prune(measurement.Epoch - amendmentLifetime)
	measurement.MaxDelaySeconds = uint8(r.config.FindMaxDelay() / time.Second)
	if err := r.loadError; err != nil {
		telemetry.MarkMissing(measurement, traffic.ReasonDeadInput)
		r.loadState()
		r.firstWholeEpoch = traffic.EpochAt(now) + 1
		return err
	}
	silentCount, hasExporter := 0, false
	for _, address := range slices.SortedFunc(maps.Keys(r.exporters), netip.Addr.Compare) {
		e := r.exporters[address]
		if e.config.mayObserve(r.direction) && (e.isExpected || e.activity.FirstSeen.Before(measurement.Epoch.End())) {
			hasExporter = true
			rate := e.findMaxRate()
			// An exporter's rate bounds the keys that it did not sample, also in an epoch without records.
			measurement.ExporterRate = max(measurement.ExporterRate, rate)
			if r.checkSilence(e, state, measurement.Epoch, now, rate) {
				silentCount++
			} else {
				e.checkReadiness(state, rate)
				r.checkDomains(e, state, measurement.Epoch, now, rate)
			}
			r.amendGaps(e, measurement.Epoch)
			e.checkRefreshes(state, measurement.Epoch.End())
			e.addDatagramLoss(state, measurement.Epoch, rate)
		}
		r.expireState(e, now)
	}
	r.metrics.silentExporters.Set(float64(silentCount))
	if state.causes[causeUnknownExporter] != nil {
		// The traffic of such a sender is outside the declared scope. This only marks the epoch.
		state.lostPackets += telemetry.AllowedSampleCount * float64(measurement.ExporterRate)
	}
	err := r.applyLoss(measurement, state)
	if !hasExporter || measurement.Epoch < r.firstWholeEpoch {
		telemetry.MarkMissing(measurement, traffic.ReasonSilentExporter)
		return errors.Join(err, errors.New("no exporter has been heard"))
	}
	return err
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
		rate = max(rate, a.Rate)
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
		_ = state.markUnbounded(causeNoTemplate, e.address, nil)
	case e.hasSkippedRecord && !e.hasSelectedRecord:
		_ = state.markUnbounded(causeUnobserved, e.address, nil)
	case rate == 0:
		_ = state.markUnbounded(causeUnknownRate, e.address, nil)
	}
}

// checkSilence adds the loss of an exporter that has stopped, or has started too late. It reports whether that loss has no bound.
func (r *Receiver) checkSilence(e *exporter, state *epochState, epoch traffic.Epoch, now time.Time, rate uint32) (isSilent bool) {
	s := e.activity.MeasureSilence()
	isOverdue := s.IsOverdue(now) && e.affectsEpoch(s, epoch)
	switch {
	case e.isExpected && (e.activity.FirstSeen.IsZero() || !e.activity.FirstSeen.Before(epoch.Start())),
		isOverdue && s.Start.Before(epoch.Start()),
		epoch.End().Sub(s.Start) > r.findSilenceTimeout(e):
		_ = state.markUnbounded(causeSilentExporter, e.address, nil)
		return true
	case isOverdue:
		rate = max(rate, 1)
		_ = state.addLoss(causeSilentExporter, e.address, max(s.EstimatePackets(epoch.Start(), epoch.End())/float64(rate), 1), rate)
	}
	return false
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

// addDatagramLoss bounds the records of e that were lost. It takes a lost datagram to be as large as the largest recent one.
func (e *exporter) addDatagramLoss(state *epochState, epoch traffic.Epoch, rate uint32) {
	datagramRecords := float64(max(e.datagramRecords.Get(), 1))
	recordCount, duration := 0.0, traffic.EpochDuration
	for id, d := range e.domains {
		missingCount, gapDuration := d.sequence.measureGaps(epoch)
		if duration = max(duration, gapDuration); id.Version == version9 {
			recordCount += float64(missingCount) * datagramRecords
		} else {
			recordCount += float64(missingCount)
		}
	}
	// Gaps reveal most of the socket's drops again.
	recordCount = max(recordCount, float64(state.overflowCount)*datagramRecords) + float64(state.discardedDatagrams[e])*datagramRecords
	switch {
	case recordCount == 0:
	case e.config.Kind == KindPackets && rate != 0:
		_ = state.addLoss(causeSequenceGap, e.address, recordCount, rate)
	case e.config.MaxPacketRate > 0:
		// A flow record can hold all that the exporter has seen since MaxDelay before the gap.
		_ = state.addLoss(causeSequenceGap, e.address, e.config.MaxPacketRate*(e.config.MaxDelay+duration).Seconds(), 1)
	default:
		_ = state.markUnbounded(causeSequenceGap, e.address, nil)
	}
}
