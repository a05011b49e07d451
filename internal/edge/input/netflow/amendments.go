package netflow

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// amendmentLifetime is the longest retention of history. A restored backup can have epochs whose amendments it lacks.
	amendmentLifetime = 397 * traffic.EpochsPerDay
	// maxChangeDelay is the longest that an exporter may take to announce a new rate or template.
	maxChangeDelay = announcementLifetime
)

// amendments are the epochs that later evidence has shown to be possibly wrong. The Receivers of all directions share them.
type amendments struct {
	spans traffic.EpochSpans
	// isChanged is set until the stored state has spans.
	isChanged bool
}

// add amends the epochs from that of start up to end.
func (a *amendments) add(start time.Time, end traffic.Epoch) {
	if first := traffic.EpochAt(start); first < end {
		if spans := a.spans.Add(traffic.EpochSpan{First: first, End: end}); !slices.Equal(spans, a.spans) {
			a.spans, a.isChanged = spans, true
		}
	}
}

// amendSince amends the earlier epochs in which the exporter may have made the change that m reveals.
// confirmedTime is the last at which it had not, or zero if that is unknown.
func (m *messageReader) amendSince(confirmedTime time.Time) {
	if earliest := m.now.Add(-maxChangeDelay); confirmedTime.Before(earliest) {
		confirmedTime = earliest
	}
	if m.exporter.config.mayObserve(m.direction) {
		m.amendments.add(confirmedTime, m.recorder.Settings().Epoch)
	}
}

// amendGaps amends the epochs before epoch that were finished without knowledge of a gap of e in them.
func (r *Receiver) amendGaps(e *exporter, epoch traffic.Epoch) {
	for _, d := range e.domains {
		for index := range d.sequence.gaps {
			if g := &d.sequence.gaps[index]; !g.isAmended && g.startTime.Before(epoch.End()) {
				// Any other domain has lost no traffic.
				if g.isAmended = true; d.IsExpected {
					// Later epochs are marked as silent. Without this limit, a step of the edge's clock would amend all the time that it skips.
					r.amendments.add(g.startTime, min(epoch, traffic.EpochAt(g.startTime.Add(r.findSilenceTimeout(e)))+1))
				}
			}
		}
	}
}
