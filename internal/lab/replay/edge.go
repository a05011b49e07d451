package replay

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// These are the timings of package uplink, which gives their reasons.
const (
	retryDelay, overdueDelay, resendDelay = 400 * time.Millisecond, 1500 * time.Millisecond, 20 * time.Second
	minTrailerRoundTrip                   = 100 * time.Millisecond
	minReconnectDelay, maxReconnectDelay  = 200 * time.Millisecond, 2 * time.Second
	minDialPhase, maxDialPhase            = 2500 * time.Millisecond, 8500 * time.Millisecond
	probeEpochCount                       = 6
)

// edge delivers one edge's summaries. Without a relay, it has a goroutine for each coordinator. It starts one for each message.
type edge struct {
	preparedEdge
	// index is the edge's in the workload.
	index      int
	host       *host
	credential credential.Credential

	// mutex protects the fields below, and those of each link.
	mutex sync.Mutex
	// links has the open streams. leader is the one of them that leads in the highest term, or nil.
	links  []*link
	leader *link
	// pending has the unacknowledged epochs in ascending order.
	pending []pendingEpoch
	// term is that of leader when creditCount, requestedCount and the resend times were reset.
	term                        uint64
	creditCount, requestedCount int
}

// transport is a *stream, or a *channel of a relay.
type transport interface {
	send(proto.Message)
	awaitReply()
}

type link struct {
	transport
	leadership  *ingestpb.Leadership
	probeSentAt time.Time
	roundTrip   time.Duration
}

type pendingEpoch struct {
	epoch    traffic.Epoch
	resendAt time.Time
	// isFed is set once the present leader's relay has been offered the epoch.
	isFed bool
}

func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }

// buildSummary returns the prepared summary of epoch, with the edge's ID in the cluster.
func (e *edge) buildSummary(epoch traffic.Epoch) []byte {
	encoded, err := summary.ReplaceIdentity(e.summaries[e.host.findCycleIndex(epoch)], e.credential.EdgeID, epoch)
	if err != nil {
		e.host.fail(fmt.Errorf("a prepared summary of edge %s: %w", e.credential.Edge, err))
	}
	return encoded
}

// runLink keeps a stream to address open until ctx ends. While the edge has a leader, it redials once an epoch.
func (e *edge) runLink(ctx context.Context, address string, tlsConfig *tls.Config) {
	for delay := minReconnectDelay; ctx.Err() == nil; delay = min(2*delay, maxReconnectDelay) {
		opened, err := openStream(ctx, address, tlsConfig, ingestpb.Ingest_Report_FullMethodName,
			[2]string{credential.EdgeIDMetadataKey, fmt.Sprint(uint32(e.credential.EdgeID))}, [2]string{credential.TokenMetadataKey, e.credential.Token})
		if err == nil {
			err, delay = e.serveLink(ctx, opened), minReconnectDelay
		}
		if ctx.Err() == nil {
			e.host.streamLog.Do(func() { slog.Warn("coordinator stream ended; reconnecting", "address", address, "error", err) })
		}
		wait.Sleep(ctx, addJitter(delay))
		phase := minDialPhase + rand.N(maxDialPhase-minDialPhase)
		dialTime := traffic.EpochAt(time.Now().Add(-phase)).End().Add(phase)
		for e.hasLeader() && time.Now().Before(dialTime) && ctx.Err() == nil {
			wait.Sleep(ctx, min(time.Until(dialTime), maxReconnectDelay))
		}
	}
}

func (e *edge) hasLeader() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.leader != nil
}

func (e *edge) addLink(l *link) {
	e.update(func() {
		e.links = append(e.links, l)
		l.sendProbe()
	})
}

func (e *edge) removeLink(l *link) {
	e.update(func() { e.links = slices.DeleteFunc(e.links, func(other *link) bool { return other == l }) })
}

func (e *edge) serveLink(ctx context.Context, opened *stream) error {
	defer opened.close()
	defer context.AfterFunc(ctx, opened.close)()
	l := &link{transport: opened}
	e.addLink(l)
	defer e.removeLink(l)
	for {
		message := new(ingestpb.CoordinatorMessage)
		if err := opened.receive(message); err != nil {
			return err
		}
		e.update(func() { e.handleMessage(l, message) })
	}
}

// update calls change with e.mutex held, and then sends what is due.
func (e *edge) update(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	e.selectLeader()
	if e.leader != nil {
		e.sendSummaries()
	}
}

func (e *edge) selectLeader() {
	var leader *link
	var term uint64
	for _, l := range e.links {
		if l.leadership.GetIsLeader() && l.leadership.GetTerm() > term {
			leader, term = l, l.leadership.GetTerm()
		}
	}
	if leader != e.leader || term != e.term {
		e.leader, e.term, e.creditCount, e.requestedCount = leader, term, 0, 0
		for index := range e.pending {
			e.pending[index].resendAt, e.pending[index].isFed = time.Time{}, false
		}
	}
}

func (e *edge) handleMessage(l *link, message *ingestpb.CoordinatorMessage) {
	if message.GetClockReply() != nil {
		l.roundTrip = min(cmp.Or(l.roundTrip, silenceTimeout), time.Since(l.probeSentAt))
	}
	if stored := message.GetStoredSummary(); stored != nil {
		if index := e.findPending(stored.GetEpoch()); index >= 0 && xxhash.Sum64(e.buildSummary(e.pending[index].epoch)) == stored.GetDigest() {
			e.pending = slices.Delete(e.pending, index, index+1)
		}
	}
	l.leadership = cmp.Or(message.GetLeadership(), l.leadership)
	if e.selectLeader(); l == e.leader {
		e.creditCount += int(message.GetCreditCount())
		e.requestedCount = max(0, e.requestedCount-int(message.GetCreditCount()))
	}
	for _, acknowledgement := range message.GetAcknowledgements() {
		index := e.findPending(acknowledgement.GetEpoch())
		switch outcome := acknowledgement.GetOutcome(); {
		case index < 0:
		case outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED, outcome == ingestpb.Acknowledgement_OUTCOME_DUPLICATE, outcome == ingestpb.Acknowledgement_OUTCOME_EXPIRED:
			e.pending = slices.Delete(e.pending, index, index+1)
		case outcome == ingestpb.Acknowledgement_OUTCOME_INVALID, outcome == ingestpb.Acknowledgement_OUTCOME_CONFLICT:
			e.host.fail(fmt.Errorf("epoch %d of edge %s was refused: %s", acknowledgement.GetEpoch(), e.credential.Edge, acknowledgement.GetDetail()))
		case l == e.leader:
			delay := addJitter(retryDelay)
			e.pending[index].resendAt = time.Now().Add(delay)
			time.AfterFunc(delay, func() { e.update(func() {}) })
		}
	}
}

// findPending returns the index of epoch in e.pending, or -1.
func (e *edge) findPending(epoch int64) int {
	return slices.IndexFunc(e.pending, func(pending pendingEpoch) bool { return int64(pending.epoch) == epoch })
}

// sendSummaries sends the live summary if it is due, and the oldest others for which there are credits.
func (e *edge) sendSummaries() {
	now, leader := time.Now(), e.leader
	var messages []*ingestpb.EdgeMessage
	backlogCount := 0
	relayed, _ := leader.transport.(*channel)
	for index := range e.pending {
		pending := &e.pending[index]
		isBackfill := pending.epoch < traffic.EpochAt(now)-1
		switch {
		case pending.resendAt.After(now):
			continue
		case isBackfill && e.creditCount == 0:
			backlogCount++
			continue
		case isBackfill:
			e.creditCount--
		case relayed != nil && !pending.isFed && relayed.feed(pending.epoch):
			pending.resendAt, pending.isFed = now.Add(resendDelay), true
			continue
		case relayed == nil && leader.roundTrip >= minTrailerRoundTrip:
			time.AfterFunc(leader.roundTrip/8, func() { leader.send(&ingestpb.EdgeMessage{}) })
		}
		pending.resendAt = now.Add(resendDelay)
		messages = append(messages, &ingestpb.EdgeMessage{Summary: e.buildSummary(pending.epoch), IsBackfill: isBackfill})
		leader.awaitReply()
	}
	if backlogCount > e.requestedCount {
		e.requestedCount = backlogCount
		messages = append(messages, &ingestpb.EdgeMessage{BacklogCount: new(uint32(backlogCount))})
	}
	if len(messages) > 0 {
		go func() {
			for _, message := range messages {
				leader.send(message)
			}
		}()
	}
}

// seal makes epoch pending, and restates any backlog.
func (e *edge) seal(epoch traffic.Epoch) {
	e.update(func() { e.pending, e.requestedCount = append(e.pending, pendingEpoch{epoch: epoch}), 0 })
}

// probeLinks sends a clock probe on every stream, if isPeriodic or epoch is unacknowledged.
func (e *edge) probeLinks(epoch traffic.Epoch, isPeriodic bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isPeriodic || e.findPending(int64(epoch)) >= 0 {
		for _, l := range e.links {
			l.sendProbe()
		}
	}
}

func (l *link) sendProbe() {
	l.probeSentAt = time.Now()
	l.awaitReply()
	go l.send(&ingestpb.EdgeMessage{ClockProbeId: 1})
}
