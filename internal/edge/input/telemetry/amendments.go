package telemetry

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// amendmentLifetime is the longest retention of history. A restored backup can have epochs whose amendments it lacks.
	amendmentLifetime = 397 * traffic.EpochsPerDay
	// MaxEvidenceDelay is the longest that an exporter may take to reveal a new rate or template, or a source's lost samples.
	MaxEvidenceDelay = time.Hour
)

// Amendments are the epochs that later evidence has shown to be possibly wrong. The Receivers of all directions share them.
type Amendments struct {
	Spans traffic.EpochSpans
	// IsChanged is set until the stored state has Spans.
	IsChanged bool
}

// AmendSince is the result of every discontinuity in a stream: a gap, a restart of either side, a succession, or a
// changed rate or template. It amends the epochs from that of confirmedTime, the last time at which the stream is known
// to have been intact, up to end. It amends at most maxDuration, so that a step of the clock does not amend all that it skips.
func (a *Amendments) AmendSince(confirmedTime time.Time, maxDuration time.Duration, end traffic.Epoch) {
	span := traffic.EpochSpan{First: traffic.EpochAt(confirmedTime), End: min(end, traffic.EpochAt(confirmedTime.Add(maxDuration))+1)}
	if confirmedTime.IsZero() || span.First >= span.End {
		return
	}
	if spans := a.Spans.Add(span); !slices.Equal(spans, a.Spans) {
		a.Spans, a.IsChanged = spans, true
	}
}

// Prune forgets the spans that no history can have at epoch.
func (a *Amendments) Prune(epoch traffic.Epoch) { a.Spans = a.Spans.Prune(epoch - amendmentLifetime) }

// Checkpoint is the stored position of a stream whose next datagram has yet to confirm a finished epoch.
// The edge's next run compares it with the first datagram that it receives. The zero value states that all are confirmed.
type Checkpoint struct {
	// Next is the number that follows the datagram that arrived at Time.
	Next uint32    `json:"next"`
	Time time.Time `json:"time"`
}

// Update takes the stream's latest datagram and the first epoch that is not finished. It reports whether c has changed.
// Unless the edge stops, a datagram from the epoch's last second confirms it: its successor is usually about to
// arrive, so a checkpoint would cost a write in each epoch, and an amendment after each crash.
func (c *Checkpoint) Update(next uint32, arrival time.Time, unfinished traffic.Epoch, isStopping bool) (isChanged bool) {
	var updated Checkpoint
	if silence := unfinished.Start().Sub(arrival); silence > SequenceTimeout || silence > 0 && isStopping {
		updated = Checkpoint{next, arrival}
	}
	isChanged, *c = *c != updated, updated
	return isChanged
}
