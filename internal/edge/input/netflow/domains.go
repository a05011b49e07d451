package netflow

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// liveness tells whether a domain has stopped, as a line card does while the others of its exporter send.
type liveness struct {
	// activity has the packets of all records before scaling, whatever their direction and interface.
	activity telemetry.Activity
	// amendedSilence is the start of the last silence whose first epochs have been amended.
	amendedSilence time.Time
	storedLiveness
}

type storedLiveness struct {
	// IsExpected is set by the first record of traffic. Only isReplaced and the exporter's retirement end it.
	IsExpected bool `json:"expected,omitempty"`
	// FirstArrival is that of the first datagram, also before a restart of the edge.
	FirstArrival time.Time `json:"first_arrival,omitzero"`
	// PacketRate is that of activity when the state was stored.
	PacketRate float64             `json:"packet_rate,omitempty"`
	Heartbeat  telemetry.Heartbeat `json:"heartbeat"`
}

// measureSilence is that of d.activity, or else the stored one.
func (d *domain) measureSilence() telemetry.Silence {
	if d.activity.LastSeen.IsZero() {
		return telemetry.Silence{Start: cmp.Or(d.sequence.latest.Arrival, d.FirstArrival), PacketRate: d.PacketRate}
	}
	return d.activity.MeasureSilence()
}

// observeDomain adds the datagram that m has read.
func (m *messageReader) observeDomain(recordCount uint32, isConsecutive bool) {
	if m.domain.FirstArrival.IsZero() {
		m.domain.FirstArrival = m.now
	}
	m.domain.Heartbeat.Observe(m.now, m.hasTemplate, isConsecutive)
	m.domain.activity.Observe(m.now, int(recordCount), m.statedPackets, isConsecutive)
}

// checkDomains adds the loss of each domain of e that has stopped or has started too late. Its earlier load
// estimates that loss, and only MaxPacketRate bounds it.
func (r *Receiver) checkDomains(e *exporter, state *epochState, epoch traffic.Epoch, now time.Time, rate uint32) {
	var stopped *domainID
	var longestSilence time.Duration
	for id, d := range e.domains {
		s := d.measureSilence()
		if !s.Start.Before(epoch.End()) {
			s = d.activity.MeasureSilenceAt(epoch)
		}
		isUnheard := d.FirstArrival.Before(e.activity.FirstSeen) && (d.activity.FirstSeen.IsZero() || !d.activity.FirstSeen.Before(epoch.Start()))
		// One record of flows can hold any amount of traffic.
		isOverdue := s.IsOverdue(now) && (e.affectsEpoch(s, epoch) || e.config.Kind == KindFlows && s.Start.Before(epoch.End()))
		if !d.IsExpected || !isUnheard && !isOverdue && epoch.End().Sub(s.Start) <= r.findSilenceTimeout(e) {
			continue
		}
		duration := traffic.EpochDuration
		if !isUnheard {
			duration = min(duration, epoch.End().Sub(s.Start))
		}
		longestSilence = max(longestSilence, duration)
		isReplaced := e.isReplaced(d, s.Start)
		if isReplaced || r.isDead(e, d, s, epoch) {
			r.amendSilence(e, d, s, epoch)
		}
		if isReplaced {
			d.IsExpected, r.isStateChanged = false, true
		}
		if e.config.MaxPacketRate == 0 {
			state.hasSilence = true
			state.addSamples(max(max(s.PacketRate, d.PacketRate)*(duration+e.config.MaxDelay).Seconds(), 1), max(rate, 1))
		}
		if stopped == nil || id.Number < stopped.Number {
			stopped = &id
		}
	}
	if stopped != nil {
		state.addSamples(e.boundPackets(longestSilence), 1)
		_ = state.noteCause(causeSilentExporter, e.address, fmt.Errorf("its domain %d is silent; if that is gone, retire the exporter and add it again", stopped.Number))
	}
}

// isReplaced reports whether e has restarted with other domains since the last datagram of stopped: all that have sent since are new.
func (e *exporter) isReplaced(stopped *domain, lastArrival time.Time) (isReplaced bool) {
	// Domains that stop together send their last datagrams at different times.
	const stopTolerance = time.Second
	for _, d := range e.domains {
		if d != stopped && d.measureSilence().Start.Sub(lastArrival) > stopTolerance {
			// A domain of options keeps its number, as on IOS XE.
			if !d.FirstArrival.After(lastArrival) && (d.IsExpected || !d.restartTime.After(lastArrival)) {
				return false
			}
			isReplaced = isReplaced || d.IsExpected
		}
	}
	return isReplaced
}

// awaitsDomain reports whether a domain of e may yet show that it has stopped in epoch, or whether datagrams of epoch were lost.
func (e *exporter) awaitsDomain(epoch traffic.Epoch, now time.Time) bool {
	for _, d := range e.domains {
		if d.sequence.chosen().gaps.AwaitsDatagram(epoch, now) {
			return true
		}
		s := d.measureSilence()
		if !d.IsExpected || !s.Start.Before(epoch.End()) || s.Start.Before(epoch.Start()) || s.IsOverdue(now) {
			continue
		}
		// A quiet domain of sampled packets has few to lose, and must not delay a layer that is otherwise live.
		isBusy := s.IsOverdue(epoch.End().Add(telemetry.ConfirmationTimeout))
		if isBusy || e.config.Kind == KindFlows && now.Sub(epoch.End()) < telemetry.SequenceTimeout {
			return true
		}
	}
	return false
}
