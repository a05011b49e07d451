package netflow

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// isCounted reports whether e may observe one of the edge's directions, all of which an amendment marks.
func (r *Receiver) isCounted(e *exporter) bool {
	return slices.ContainsFunc(cmp.Or(r.config.Direction, traffic.IngressOnly).List(), e.config.mayObserve)
}

// amendChange amends the epochs before that of now in which e may have changed a rate or a template.
// confirmedTime is the last at which it had not, or zero if that is unknown.
func (r *Receiver) amendChange(e *exporter, confirmedTime, now time.Time) {
	if earliest := now.Add(-telemetry.MaxEvidenceDelay); confirmedTime.Before(earliest) {
		confirmedTime = earliest
	}
	if r.isCounted(e) {
		r.amendments.AmendSince(confirmedTime, telemetry.MaxEvidenceDelay, traffic.EpochAt(now))
	}
}

// amendSince is amendChange for the change that m reveals.
func (m *messageReader) amendSince(confirmedTime time.Time) {
	m.amendChange(m.exporter, confirmedTime, m.now)
}

// amendOutage amends the earlier epochs since lastArrival, after which the domain of m may have lost any number of records.
func (m *messageReader) amendOutage(lastArrival time.Time) {
	if m.isCounted(m.exporter) && m.domain.mayHaveTraffic() {
		m.amendments.AmendSince(lastArrival, m.findMaxUnprovedSilence(m.exporter, m.domain), m.recorder.Settings().Epoch)
	}
}

// amendSilence amends the epochs before epoch in which d, which has stopped, passed for idle. s is its silence.
func (r *Receiver) amendSilence(e *exporter, d *domain, s telemetry.Silence, epoch traffic.Epoch) {
	if d.activity.LastSeen.IsZero() {
		s.Start = d.checkpoint.Time
	}
	runStart := s.Start
	if d.IsExpected {
		runStart = findLater(s.Start, e.activity.FirstSeen) // After a restart of the edge, it passes for idle again.
	}
	if d.mayHaveTraffic() && runStart != d.amendedSilence {
		d.amendedSilence = runStart
		r.amendments.AmendSince(s.Start, r.findMaxUnprovedSilence(e, d), epoch)
		r.amendments.AmendSince(runStart, r.findMaxUnprovedSilence(e, d), epoch)
	}
}

// findMaxUnprovedSilence returns the longest silence of d whose epochs can be neither missing nor bounded by MaxPacketRate.
// Beside another domain, an expected one has its earlier load until it is dead. See checkDomains.
func (r *Receiver) findMaxUnprovedSilence(e *exporter, d *domain) time.Duration {
	if len(e.domains) == 1 || !d.IsExpected || e.config.MaxPacketRate > 0 {
		return r.findSilenceTimeout(e)
	}
	return max(r.findSilenceTimeout(e), telemetry.MaxEvidenceDelay, telemetry.GapFactor*d.Heartbeat.Interval)
}

// mayHaveTraffic reports whether the lost datagrams of d may have had records with counters.
func (d *domain) mayHaveTraffic() bool {
	for _, t := range d.templates {
		if t.content == contentTraffic {
			return true
		}
	}
	return d.IsExpected
}

// amendGaps amends the epochs before unfinished that were finished without knowledge of a gap of e in them.
func (r *Receiver) amendGaps(e *exporter, unfinished traffic.Epoch) {
	for _, d := range e.domains {
		if c := d.sequence.chosen(); r.isCounted(e) && d.mayHaveTraffic() {
			c.gaps.Amend(r.amendments, r.findMaxUnprovedSilence(e, d), unfinished)
		}
	}
}

// updateCheckpoints records which domains of e have yet to confirm a finished epoch.
func (r *Receiver) updateCheckpoints(e *exporter, isStopping bool) {
	for _, d := range e.domains {
		if own := &d.sequence.chosen().counters[0]; !own.firstTime.IsZero() && d.mayHaveTraffic() && d.checkpoint.Update(own.next, own.latestTime, r.unfinishedEpoch, isStopping) {
			r.isStateChanged = true
		}
	}
}

// compareCheckpoint amends the epochs that the edge's previous run left unconfirmed, unless m directly follows its last datagram.
func (m *messageReader) compareCheckpoint() {
	c := m.domain.sequence.chosen()
	if own := c.selectCounter(&m.header); own == &c.counters[0] && own.firstTime.IsZero() {
		if start, _ := c.numbering.locate(m.header.sequence, m.usage); start != m.domain.checkpoint.Next {
			m.amendOutage(m.domain.checkpoint.Time)
		}
	}
}
