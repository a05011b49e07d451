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

const (
	// minChangeDelay is how long any exporter is taken to need to reveal a change.
	minChangeDelay = time.Hour
	maxChangeCount = 16
)

// change is the evidence, from RevealTime, that the counts from Start to End may have had another rate or template.
// Start is zero if it is unknown. Its fields are stored.
type change struct {
	Start      time.Time `json:"start,omitzero"`
	End        time.Time `json:"end"`
	RevealTime time.Time `json:"reveal_time"`
}

// amendChange amends the epochs of c before that of c.End. An exporter reveals a change within its refresh
// interval, which a first announcement does not show, so c is kept until that is known.
func (r *Receiver) amendChange(e *exporter, c change) {
	if r.isCounted(e) && !r.applyChange(e, c) {
		e.changes, r.isStateChanged = append(slices.Clone(e.changes[max(len(e.changes)+1-maxChangeCount, 0):]), c), true
	}
}

// applyChange amends what the refresh interval of e allows c to concern, and reports whether that was all of c.
func (r *Receiver) applyChange(e *exporter, c change) (isComplete bool) {
	start := findLater(c.Start, c.RevealTime.Add(-max(minChangeDelay, telemetry.GapFactor*e.findRefreshInterval())))
	r.amendments.AmendSince(start, c.End.Sub(start), traffic.EpochAt(c.End))
	return start.Equal(c.Start)
}

// extendChanges applies the changes of e with the refresh interval that it has shown until now.
func (r *Receiver) extendChanges(e *exporter, now time.Time) {
	e.changes = slices.DeleteFunc(slices.Clone(e.changes), func(c change) bool {
		return r.applyChange(e, c) || now.Sub(c.RevealTime) > telemetry.GapFactor*telemetry.MaxEvidenceDelay
	})
}

// findRefreshInterval returns the longest interval of the templates and announcements of e. One above
// MaxEvidenceDelay is taken to be the time between two changes of its configuration.
func (e *exporter) findRefreshInterval() (longest time.Duration) {
	include := func(interval time.Duration) {
		if interval <= telemetry.MaxEvidenceDelay+time.Minute {
			longest = max(longest, interval)
		}
	}
	for _, a := range e.rates.announcements {
		include(a.Interval)
	}
	for _, d := range e.domains {
		include(d.Heartbeat.Interval)
	}
	return longest
}

// amendSince is amendChange for the change that m reveals. confirmedTime is the last at which it had not happened, or zero.
func (m *messageReader) amendSince(confirmedTime time.Time) {
	m.amendChange(m.exporter, change{confirmedTime, m.now, m.now})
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
			c.gaps.Amend(r.amendments, r.findSilenceTimeout(e), unfinished, 0)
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
