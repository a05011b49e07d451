package uplink

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// retryDelay is the mean wait before a summary that was not accepted is sent again.
	retryDelay = 400 * time.Millisecond
	// overdueDelay is how long a live summary may go unanswered before every stream is probed.
	overdueDelay = 1500 * time.Millisecond
	// resendDelay is how long any summary may go unanswered on a working stream.
	resendDelay = 20 * time.Second
	// From minTrailerRoundTrip on, an empty message follows a live summary in a packet of its own. TCP
	// then repairs the loss of the summary's last packet in one round trip, instead of after a
	// timeout of two. See journal/wide-area-bursts.md.
	minTrailerRoundTrip = 100 * time.Millisecond
)

// delivery is the state of sending to one leader in one term.
type delivery struct {
	term uint64
	// resendAt holds the epochs that were sent, and when each may be sent again.
	resendAt    map[traffic.Epoch]time.Time
	creditCount int
	// backfillCount is the credits that were spent.
	backfillCount int
	// requestedCount is the credits that the leader still owes for the last backlog_count.
	requestedCount int
	hints          [traffic.DirectionCount]*ingestpb.LoadHint
	// fedEpoch is that of the last feed, or 0.
	fedEpoch traffic.Epoch
	// feedCheckAt is when the leader is next asked about that feed, or zero. feedProbeID is that of the unanswered question, or 0.
	feedCheckAt time.Time
	feedProbeID uint64
	// reportCursor is that of the last report of Uplink.reports that was sent.
	reportCursor uint64
	// overdueAt is when the live summary in flight becomes overdue, or zero.
	overdueAt time.Time
	// trailerAt is when the empty message after the live summary is due, or zero.
	trailerAt time.Time
	// hasReadingTimedOut is set once the link has been woken for secondReadingTimeout.
	hasReadingTimedOut bool
}

// selectSummary picks the live summary, or else backfill if there is a credit: in turn the oldest,
// and the one that has waited longest. It sets the message's backfill fields, and lowers wakeAt to the next resend.
func (d *delivery) selectSummary(pending []traffic.Epoch, liveEpoch traffic.Epoch, message *ingestpb.EdgeMessage, wakeAt *time.Time) (selected traffic.Epoch, isSelected bool) {
	now := time.Now()
	var backlog []traffic.Epoch
	for _, epoch := range pending {
		switch resendAt := d.resendAt[epoch]; {
		case resendAt.After(now):
			lowerDeadline(wakeAt, resendAt)
		case epoch == liveEpoch:
			selected = epoch
			isSelected = true
			d.overdueAt = now.Add(overdueDelay)
		default:
			backlog = append(backlog, epoch)
		}
	}
	if !isSelected && len(backlog) > 0 && d.creditCount > 0 {
		selected = backlog[0]
		// Summaries that are refused again and again, as for a shard that is down, would otherwise take every credit.
		if d.backfillCount++; d.backfillCount%2 == 0 {
			selected = slices.MinFunc(backlog, func(a, b traffic.Epoch) int { return d.resendAt[a].Compare(d.resendAt[b]) })
		}
		isSelected = true
		message.IsBackfill = true
		backlog = backlog[1:] // Only its length counts from here on.
		d.creditCount--
	}
	if isSelected {
		d.resendAt[selected] = now.Add(resendDelay)
	}
	if neededCount := len(backlog) - d.creditCount; neededCount > d.requestedCount {
		d.requestedCount = neededCount
		message.BacklogCount = new(uint32(neededCount))
	}
	return selected, isSelected
}

func lowerDeadline(deadline *time.Time, candidate time.Time) {
	if !candidate.IsZero() && candidate.Before(*deadline) {
		*deadline = candidate
	}
}

// addJitter returns a duration between half and one and a half times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }

// handleAcknowledgement updates the spool for any link, but the resend times only for the leader.
// An unknown outcome counts as a retry, so the summary stays spooled. u.mutex must not be held.
func (u *Uplink) handleAcknowledgement(l *link, acknowledgement *ingestpb.Acknowledgement) {
	epoch := traffic.Epoch(acknowledgement.GetEpoch())
	if digest := acknowledgement.Digest; digest != nil {
		// buildMessage reports a summary that cannot be read.
		if data, _, _ := u.readSummary(epoch); len(data) == 0 || xxhash.Sum64(data) != *digest {
			return
		}
	}
	outcome := acknowledgement.GetOutcome()
	outcomeName := strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_"))
	u.config.Metrics.acknowledgements.WithLabelValues(outcomeName).Inc()
	var err error
	var delay time.Duration
	switch outcome {
	case ingestpb.Acknowledgement_OUTCOME_ACCEPTED, ingestpb.Acknowledgement_OUTCOME_DUPLICATE:
		err = u.config.Spool.Acknowledge(epoch, u.newReceipt(l, epoch, acknowledgement.GetActivation()))
	case ingestpb.Acknowledgement_OUTCOME_CONFLICT, ingestpb.Acknowledgement_OUTCOME_EXPIRED:
		u.config.OnRefusal(epoch, outcomeName+": "+acknowledgement.GetDetail())
		if _, isAdopted, _ := u.readSummary(epoch); isAdopted {
			// The operator may yet move the edge's first epoch back, so the next configuration selects the summary again.
			err = u.config.Spool.Unseal(epoch)
		} else {
			// Another activation may accept the summary, or must detect the conflict again.
			err = u.config.Spool.Acknowledge(epoch, u.newReceipt(l, epoch, acknowledgement.GetActivation()))
		}
	case ingestpb.Acknowledgement_OUTCOME_INVALID:
		u.config.OnRefusal(epoch, outcomeName+": "+acknowledgement.GetDetail())
		if strings.HasPrefix(acknowledgement.GetDetail(), ingestpb.WrongLayerPrefix) {
			err = u.config.Spool.Acknowledge(epoch, spool.Receipt{Sender: u.identifySender(), Shard: wrongLayerShard})
		} else {
			err = u.config.Spool.Resolve(epoch)
		}
	case ingestpb.Acknowledgement_OUTCOME_NOT_ENDED:
		if epoch.End().After(u.config.Now()) {
			// Both clocks agree that the epoch was sealed early, before the edge's clock was corrected.
			err = u.config.Spool.Unseal(epoch)
		} else {
			delay = addJitter(2 * retryDelay)
		}
	default:
		delay = addJitter(retryDelay)
	}
	if err != nil {
		u.config.Logger.Warn("record an acknowledgement", "epoch", epoch, "error", err)
	}

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if feed := u.relays.feed; feed != nil && feed.Epoch == epoch && delay == 0 {
		u.relays.feed = nil
	}
	if l != u.leader {
		return
	}
	u.delivery.overdueAt = time.Time{}
	delete(u.delivery.resendAt, epoch)
	if delay > 0 {
		u.delivery.resendAt[epoch] = time.Now().Add(delay)
	}
}

// handleStoredSummary acknowledges the pending summary that has the digest of stored. One with other
// bytes is still sent, so that the shard detects the conflict. u.mutex must not be held.
func (u *Uplink) handleStoredSummary(l *link, stored *ingestpb.StoredSummary) {
	u.handleAcknowledgement(l, &ingestpb.Acknowledgement{
		Epoch: stored.GetEpoch(), Outcome: ingestpb.Acknowledgement_OUTCOME_DUPLICATE, Activation: stored.GetActivation(), Digest: new(stored.GetDigest()),
	})
}

// buildMessage returns what l should send now, of which either may be nil, and when to call it again.
func (u *Uplink) buildMessage(l *link) (message *ingestpb.EdgeMessage, feed *Feed, wakeAt time.Time) {
	message = &ingestpb.EdgeMessage{}
	u.mutex.Lock()
	now := time.Now()
	if l == u.leader && !u.delivery.overdueAt.IsZero() && !now.Before(u.delivery.overdueAt) {
		u.delivery.overdueAt = time.Time{}
		u.probeLinks()
	}
	if l == u.leader {
		u.requestFeedCheck(l, now)
	}
	message.ClockProbeId = l.startProbe(now, u.config.Now())
	wakeAt = l.nextProbeAt
	var epoch traffic.Epoch
	var isSelected, isTrailerDue bool
	if l == u.leader {
		message.Hint = u.delivery.hints[traffic.Ingress]
		message.EgressHint = u.delivery.hints[traffic.Egress]
		clear(u.delivery.hints[:])
		liveEpoch := traffic.EpochAt(u.config.Now()) - 1
		epoch, isSelected = u.delivery.selectSummary(u.config.Spool.ListSendableEpochs(), liveEpoch, message, &wakeAt)
		if isSelected && epoch == liveEpoch && l.relayed == nil && l.clock.roundTrip >= minTrailerRoundTrip {
			u.delivery.trailerAt = now.Add(l.clock.roundTrip / 8) // TCP allows a quarter for reordering anyway.
		} else if isTrailerDue = !u.delivery.trailerAt.IsZero() && !now.Before(u.delivery.trailerAt); isTrailerDue {
			u.delivery.trailerAt = time.Time{}
		}
		lowerDeadline(&wakeAt, u.delivery.trailerAt)
		lowerDeadline(&wakeAt, u.delivery.overdueAt)
		lowerDeadline(&wakeAt, u.delivery.feedCheckAt)
		// One call of releaseSummaries must follow this deadline. The last one may precede it even if now does not.
		if deadline := u.ledSince.Add(secondReadingTimeout); !u.delivery.hasReadingTimedOut {
			u.delivery.hasReadingTimedOut = !now.Before(deadline)
			lowerDeadline(&wakeAt, deadline)
		}
		u.attachReports(message, isSelected, now)
	}
	if !isSelected {
		l.attachReplies(message)
	}
	if (isSelected || message.GetClockProbeId() != 0) && l.awaitingSince.IsZero() {
		l.awaitingSince = now
	}
	u.mutex.Unlock()

	if isSelected {
		var err error
		isRefill := u.config.Spool.IsRetained(epoch)
		if message.Summary, _, err = u.readSummary(epoch); errors.Is(err, spool.ErrDamaged) {
			u.config.Logger.Error("the summary is lost and its epoch stays missing", "error", err)
			_ = u.config.Spool.Resolve(epoch) // on failure, the next start reaches the same result
		} else if err != nil {
			u.config.Logger.Error("the summary stays in the spool until it can be read", "error", err)
		} else if !message.IsBackfill && !isRefill {
			if feed = u.selectFeed(l, epoch, message.Summary); feed != nil {
				message.Summary = nil
			}
		}
		wakeAt = now
	}
	if !isTrailerDue && proto.Size(message) == 0 {
		return nil, feed, wakeAt
	}
	return message, feed, wakeAt
}
