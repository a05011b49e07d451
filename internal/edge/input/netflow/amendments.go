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
		m.amendments.AmendSince(lastArrival, m.findSilenceTimeout(m.exporter), m.recorder.Settings().Epoch)
	}
}

// findSilenceStart returns the start of s, a silence of d, in so far as the time since then is unconfirmed. It is zero if none is.
func (d *domain) findSilenceStart(s telemetry.Silence) time.Time {
	if d.activity.LastSeen.IsZero() {
		return d.checkpoint.Time
	}
	return s.Start
}

// isDead reports whether s, a silence of d, is too long at the end of epoch for d to be idle.
func (r *Receiver) isDead(e *exporter, d *domain, s telemetry.Silence, epoch traffic.Epoch) bool {
	duration := epoch.End().Sub(d.findSilenceStart(s))
	return duration > r.findSilenceTimeout(e) && d.Heartbeat.IsOverdue(duration)
}

// amendSilence amends the epochs before epoch in which d, which has stopped, passed for idle. s is its silence.
func (r *Receiver) amendSilence(e *exporter, d *domain, s telemetry.Silence, epoch traffic.Epoch) {
	if start := d.findSilenceStart(s); d.mayHaveTraffic() && start != d.amendedSilence {
		d.amendedSilence = start
		r.amendments.AmendSince(start, r.findSilenceTimeout(e), epoch)
	}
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
			c.gaps.Amend(r.amendments, r.findSilenceTimeout(e), unfinished)
		}
	}
}

// updateCheckpoints records which domains of e have yet to confirm a finished epoch.
func (r *Receiver) updateCheckpoints(e *exporter) {
	for _, d := range e.domains {
		if own := &d.sequence.chosen().counters[0]; !own.firstTime.IsZero() && d.mayHaveTraffic() && r.confirmations.Update(&d.checkpoint, own.next, own.latestTime) {
			r.isStateChanged = true
		}
	}
}

// compareCheckpoint clears the checkpoint that m directly follows. Otherwise it amends the epochs that the edge's previous run left unconfirmed.
func (m *messageReader) compareCheckpoint() {
	c, checkpoint := m.domain.sequence.chosen(), &m.domain.checkpoint
	own := c.selectCounter(&m.header)
	if checkpoint.Time.IsZero() || own != &c.counters[0] {
		return
	}
	if start, _ := c.numbering.locate(m.header.sequence, m.usage); !own.firstTime.IsZero() {
		m.isStateChanged = m.confirmations.Confirm(checkpoint, start) || m.isStateChanged
	} else if start != checkpoint.Next {
		m.amendOutage(checkpoint.Time)
	}
}
