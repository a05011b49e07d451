package telemetry

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// amendmentLifetime is the longest retention of history. A restored backup can have epochs whose amendments it lacks.
	amendmentLifetime = 397 * traffic.EpochsPerDay
	// MaxEvidenceDelay is the longest interval of an exporter's templates, announcements or counter samples that is allowed for.
	MaxEvidenceDelay = 24 * time.Hour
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
	a.amendLoss(confirmedTime, maxDuration, end, 0)
}

// amendLoss is AmendSince for epochs that lack about lostPackets, or an unknown number for 0.
func (a *Amendments) amendLoss(confirmedTime time.Time, maxDuration time.Duration, end traffic.Epoch, lostPackets uint64) {
	span := traffic.EpochSpan{First: traffic.EpochAt(confirmedTime), End: min(end, traffic.EpochAt(confirmedTime.Add(maxDuration))+1), LostPackets: lostPackets}
	if confirmedTime.IsZero() || span.First >= span.End {
		return
	}
	if spans := a.Spans.AddLoss(span); !slices.Equal(spans, a.Spans) {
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

// Confirmations tells when to store the checkpoints again after a seal. Most streams confirm an epoch within a
// second, and a checkpoint that outlasted that would amend a healthy epoch after each crash.
type Confirmations struct {
	// pendingCount is the number of checkpoints from the last SequenceTimeout of the epoch that ends at epochEnd.
	pendingCount int
	epochEnd     time.Time
	// hasConfirmed is set once a checkpoint has been cleared, and isSaved once IsSaveDue has returned true.
	hasConfirmed, isSaved bool
}

// Reset precedes the calls of Update for every stream. unfinished is the first epoch that is not finished.
func (c *Confirmations) Reset(unfinished traffic.Epoch) {
	*c = Confirmations{epochEnd: unfinished.Start()}
}

// Update sets the checkpoint of a stream whose latest datagram arrived at arrival, and reports whether it has changed.
func (c *Confirmations) Update(checkpoint *Checkpoint, next uint32, arrival time.Time) (isChanged bool) {
	var updated Checkpoint
	if arrival.Before(c.epochEnd) {
		if updated = (Checkpoint{next, arrival}); c.isPending(updated) {
			c.pendingCount++
		}
	}
	isChanged, *checkpoint = *checkpoint != updated, updated
	return isChanged
}

func (c *Confirmations) isPending(checkpoint Checkpoint) bool {
	return c.epochEnd.Sub(checkpoint.Time) <= SequenceTimeout
}

// Confirm clears checkpoint if a datagram that starts with the number first directly follows it, and reports whether it did.
func (c *Confirmations) Confirm(checkpoint *Checkpoint, first uint32) bool {
	if checkpoint.Next != first || checkpoint.Time.IsZero() {
		return false
	}
	if c.isPending(*checkpoint) {
		c.pendingCount--
		c.hasConfirmed = true
	}
	*checkpoint = Checkpoint{}
	return true
}

// IsSaveDue returns true at most once after each Reset: when the pending checkpoints are confirmed, or the others are overdue.
func (c *Confirmations) IsSaveDue(now time.Time) bool {
	if !c.hasConfirmed || c.isSaved || c.pendingCount > 0 && now.Sub(c.epochEnd) < SequenceTimeout {
		return false
	}
	c.isSaved = true
	return true
}
