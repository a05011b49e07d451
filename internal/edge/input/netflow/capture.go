package netflow

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// CaptureFacts is what the records of a capture file show besides their counts.
type CaptureFacts struct {
	// Reason, unless empty, states why the file lacks an unknown amount of traffic. Causes describes all loss.
	Reason traffic.Reason
	Causes error
	// SecondaryPackets are in the reverse or post counters that did not count, before scaling.
	SecondaryPackets uint64
	// Directions has those that the counted records state.
	Directions traffic.DirectionSet
}

func (f *CaptureFacts) observeHalf(h *half, direction traffic.Direction, isStated bool) {
	if h.isSecondary {
		f.SecondaryPackets += h.packetCount
	} else if isStated {
		f.Directions = f.Directions.With(direction)
	}
}

// NewCaptureReceiver returns a Receiver that counts the records of every sender, with their lengths as exported, and expects
// no exporter to continue. settings needs no Address, Kind or MaxDelay. Unless selectsDirection is set, every record counts as ingress.
func NewCaptureReceiver(settings ExporterConfig, direction traffic.Direction, selectsDirection bool) (*Receiver, error) {
	settings.Kind, settings.MaxDelay, settings.HeaderBytes = KindFlows, traffic.MaxExportDelay, new(0)
	var config Config
	for _, settings.Address = range telemetry.ListAllAddresses() {
		config.Exporters = append(config.Exporters, settings)
	}
	r := newReceiver(config, direction, nil)
	r.isVerbatim, r.countsAllDirections = true, !selectsDirection
	return r, settings.Validate()
}

// RecordCutOff accounts for a datagram of sender that IsCutOff.
func (r *Receiver) RecordCutOff(recorder *meter.Recorder, sender netip.Addr) {
	_ = r.findEpoch(recorder.Settings().Epoch).noteCause(causeSequenceGap, sender, errors.New("its datagrams are fragmented, or longer than the capture's snapshot length"))
}

// FinishCapture returns the measurement of a file. The error describes records that it refuses.
func (r *Receiver) FinishCapture(recorder *meter.Recorder) (meter.Measurement, CaptureFacts, error) {
	r.Flush(recorder)
	measurement := recorder.Measure()
	state := r.findEpoch(measurement.Epoch)
	if err := errors.Join(state.causes[causeUnsupported], state.causes[causeLimit], state.causes[causeUnknownRate]); err != nil {
		return measurement, r.capture, err
	}
	for _, e := range r.exporters {
		for _, d := range e.domains {
			if len(d.sequence.chosen().gaps) > 0 {
				_ = state.markUnbounded(causeSequenceGap, streamID{e.address, d}, errors.New("the capture lacks some of its datagrams"))
			}
		}
	}
	state.isUnbounded[causeSequenceGap] = state.causes[causeSequenceGap] != nil
	if index := slices.Index(state.isUnbounded[:], true); index >= 0 {
		r.capture.Reason = causes[index].reason
	}
	if state.causes[causeTemplateUnconfirmed] != nil && r.capture.Reason == "" {
		r.capture.Reason = traffic.ReasonTemplateUnconfirmed
	}
	clear(state.isUnbounded[:])
	r.capture.Causes = r.applyLoss(&measurement, state)
	return measurement, r.capture, nil
}
