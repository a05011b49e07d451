package uplink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file chooses the route of each link: the first relay of the edge's region that reaches the
// link's coordinator, or else a connection of its own. See journal/relay-process.md.

const (
	// A link skips a relay for closedBackoff after the relay has ended or refused its channel.
	closedBackoff = 2 * time.Second
	// Every link skips a relay for silentBackoff after it has answered no ping, and for
	// faultyBackoff after it has answered pings but forged or withheld a message.
	silentBackoff, faultyBackoff = 20 * time.Second, 5 * time.Minute
	// feedTimeout is how long an edge waits for the outcome of a feed before it asks its leader for the record's
	// state. A relay reports a failure sooner, so this only covers one that withholds the feed.
	feedTimeout = 5 * time.Second
	// A dial that takes minOutageDialTime has lost a packet. Once such a route works again, the relays get relayRecoveryTimeout
	// to reconnect, since the TLS handshakes of a whole site would fill its uplink, and keep them from that.
	minOutageDialTime, relayRecoveryTimeout = 900 * time.Millisecond, 6 * time.Second
	// maxFeedBytes leaves room for the frame's other fields.
	maxFeedBytes = relaylink.MaxFrameBytes - 1<<10
)

// errRerouted ends a stream whose linkRoute has the next one.
var errRerouted = errors.New("a preferred route is available")

// Feed is what a relay takes in place of a live summary.
type Feed struct {
	Epoch traffic.Epoch
	// Digest is the XXH64 of the summary that the feed stands for.
	Digest uint64
	// Record is the part of Data that reaches the coordinator unchanged.
	Data, Record []byte
}

// relayState is protected by Uplink.mutex.
type relayState struct {
	// list is that of the last leader, or else the first that any coordinator has sent.
	list *ingestpb.RelayList
	// skippedUntil applies to every link, and is indexed by a relay's address.
	skippedUntil map[string]time.Time
	// feed is that of the newest summary until its acknowledgement, or nil.
	feed *Feed
	// isRerouting is set once runRerouting has started.
	isRerouting bool
}

// linkRoute outlasts a link's streams. Uplink.mutex protects it.
type linkRoute struct {
	// skippedUntil is as in relayState, for this link.
	skippedUntil map[string]time.Time
	// hasRefused is set for each relay whose last failure was that it closed the channel, and which therefore runs.
	hasRefused map[string]bool
	// isUnreachable is set if the last direct dial has timed out.
	isUnreachable bool
	// At most one of these is set. It is open, and replaces the stream that is ending.
	nextStream       *relayStream
	nextDirectStream *directStream
}

// HasRelay reports whether the edge's region has relays, so that OfferFeed may be of use.
func (u *Uplink) HasRelay() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.relays.list.GetRelays()) > 0
}

// OfferFeed has feed sent in place of its summary, if that is live and the leader is reached through a relay. It must precede the spooling.
func (u *Uplink) OfferFeed(feed Feed) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(feed.Data) <= maxFeedBytes {
		u.relays.feed = &feed
	}
}

// selectFeed returns the feed that l should send in place of data, which is the spooled summary of epoch, or nil.
// An edge feeds each leader once. u.mutex must not be held.
func (u *Uplink) selectFeed(l *link, epoch traffic.Epoch, data []byte) *Feed {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	feed := u.relays.feed
	// The spool has other bytes if it has marked a held summary, or if the clock has repeated the epoch.
	if l != u.leader || l.relayed == nil || feed == nil || feed.Epoch != epoch || u.delivery.fedEpoch == epoch || xxhash.Sum64(data) != feed.Digest {
		return nil
	}
	u.delivery.fedEpoch, u.delivery.feedCheckAt, u.delivery.feedProbeID = epoch, time.Now().Add(feedTimeout), 0
	return feed
}

// isFeedOutstanding reports whether the leader's relay has a feed without an outcome. u.mutex must be held.
func (u *Uplink) isFeedOutstanding() bool {
	return u.relays.feed != nil && u.relays.feed.Epoch == u.delivery.fedEpoch
}

// requestFeedCheck makes a probe due on l, the leader's link, once a feed has had no outcome for feedTimeout. The
// probe follows the bundle, so a slow leader answers it late, and gets no summary meanwhile. u.mutex must be held.
func (u *Uplink) requestFeedCheck(l *link, now time.Time) {
	if d := &u.delivery; !u.isFeedOutstanding() {
		d.feedCheckAt = time.Time{}
	} else if !d.feedCheckAt.IsZero() && !now.Before(d.feedCheckAt) {
		d.feedCheckAt, d.feedProbeID, l.isProbeRequested = time.Time{}, l.probeID+1, true
	}
}

// handleFeedCheck makes the fed summary due if reply shows that the leader has no record of it. u.mutex must not be held.
func (u *Uplink) handleFeedCheck(l *link, reply *ingestpb.ClockReply) {
	u.mutex.Lock()
	d := &u.delivery
	epoch, isAnswer := d.fedEpoch, l == u.leader && u.isFeedOutstanding() && d.feedProbeID != 0 && reply.GetProbeId() >= d.feedProbeID
	isPending := traffic.Epoch(reply.GetPendingRecordEpoch()) == epoch
	if isAnswer {
		d.feedCheckAt, d.feedProbeID = time.Now().Add(feedTimeout), 0
	}
	u.mutex.Unlock()
	if isAnswer && !isPending {
		u.handleReturn(l, epoch)
	}
}

// handleReturn makes the summary of epoch due, if l leads and has not acknowledged it.
func (u *Uplink) handleReturn(l *link, epoch traffic.Epoch) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if l == u.leader {
		if epoch == u.delivery.fedEpoch && u.isFeedOutstanding() {
			u.relays.feed = nil
		}
		delete(u.delivery.resendAt, epoch)
		l.wake()
	}
}

// isAwaitingReply reports whether stream is that of l, and its coordinator owes a reply.
func (u *Uplink) isAwaitingReply(l *link, stream *relayStream) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return l.relayed == stream && (!l.awaitingSince.IsZero() || l == u.leader && !u.delivery.overdueAt.IsZero())
}

// applyRelayList follows a message on l. u.mutex must be held.
func (u *Uplink) applyRelayList(l *link) {
	if l == u.leader || u.leader == nil && u.relays.list == nil {
		u.relays.list = l.relayList
	}
	if len(u.relays.list.GetRelays()) > 0 && !u.relays.isRerouting {
		u.relays.isRerouting = true
		u.workers.Go(u.runRerouting)
	}
}

// listPreferredRelays returns the relays that l may try and prefers to the route of its stream, if it has one. u.mutex must be held.
func (u *Uplink) listPreferredRelays(l *link) (preferred []*ingestpb.RelayEndpoint) {
	now := time.Now()
	for _, endpoint := range u.relays.list.GetRelays() {
		if l.relayed != nil && proto.Equal(endpoint, l.relayed.endpoint) {
			break
		}
		if address := endpoint.GetAddress(); !now.Before(u.relays.skippedUntil[address]) && !now.Before(l.route.skippedUntil[address]) {
			preferred = append(preferred, endpoint)
		}
	}
	return preferred
}

// openPreferredRelay returns a stream through the first of listPreferredRelays that reaches the coordinator of l, or nil.
func (u *Uplink) openPreferredRelay(l *link) *relayStream {
	u.mutex.Lock()
	preferred := u.listPreferredRelays(l)
	u.mutex.Unlock()
	for _, endpoint := range preferred {
		stream, err := u.openRelayStream(l.ctx, l, endpoint)
		if err == nil || l.ctx.Err() != nil {
			return stream
		}
		u.recordRelayFailure(l, endpoint.GetAddress(), err)
	}
	return nil
}

// recordDial takes the result of a direct dial of l, and reports whether it has ended an outage.
func (u *Uplink) recordDial(l *link, duration time.Duration, err error) (hasRecovered bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isSlow := duration >= minOutageDialTime
	hasRecovered = err == nil && (isSlow || l.route.isUnreachable)
	l.route.isUnreachable = err != nil && isSlow
	return hasRecovered
}

// waitForRelay repeats for relayRecoveryTimeout the attempts on the relays that have refused l. It reports whether l.route then has a stream.
func (u *Uplink) waitForRelay(l *link) (isOpen bool) {
	for deadline := time.Now().Add(relayRecoveryTimeout); time.Now().Before(deadline); {
		u.mutex.Lock()
		clear(l.route.skippedUntil)
		hasRelay := slices.ContainsFunc(u.listPreferredRelays(l), func(relay *ingestpb.RelayEndpoint) bool { return l.route.hasRefused[relay.GetAddress()] })
		u.mutex.Unlock()
		if !hasRelay || !wait.Sleep(l.ctx, addJitter(retryDelay)) {
			return false
		}
		if stream := u.openPreferredRelay(l); stream != nil {
			u.mutex.Lock()
			defer u.mutex.Unlock()
			l.route.nextStream = stream // rerouteLink sets none while l has no stream.
			return true
		}
	}
	return false
}

// recordRelayFailure makes l skip the relay at address. If the relay itself has failed, so do the other links, and those that use it leave it.
func (u *Uplink) recordRelayFailure(l *link, address string, err error) {
	u.relayLog.Do(func() {
		u.config.Logger.Warn("the relay, or the coordinator behind it, has failed; trying the next route", "relay", address, "address", l.address, "error", err)
	})
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if l.route.hasRefused == nil {
		l.route.hasRefused = map[string]bool{}
	}
	l.route.hasRefused[address] = errors.Is(err, errChannelClosed)
	skippedUntil, backoff := &u.relays.skippedUntil, faultyBackoff
	switch {
	case errors.Is(err, errRelaySilent):
		backoff = silentBackoff
	case !errors.Is(err, errSilent) && !errors.Is(err, relaylink.ErrForged):
		skippedUntil, backoff = &l.route.skippedUntil, closedBackoff
	}
	if *skippedUntil == nil {
		*skippedUntil = map[string]time.Time{}
	}
	(*skippedUntil)[address] = time.Now().Add(backoff)
	for _, other := range u.links {
		if backoff != closedBackoff && other.relayed != nil && other.relayed.endpoint.GetAddress() == address {
			other.relayed.cancel(err)
		}
	}
}

// runRelayStreams serves l through one relay after another, and returns when none reaches its coordinator.
// It reports whether l should then dial at once. After a stream only the leader's link does, so
// that the failure of many relays first causes only the handshakes that the next answer needs.
func (u *Uplink) runRelayStreams(l *link) (shouldDial bool) {
	for shouldDial = true; ; {
		u.mutex.Lock()
		stream, hasDirectStream := l.route.nextStream, l.route.nextDirectStream != nil
		l.route.nextStream = nil
		u.mutex.Unlock()
		if hasDirectStream || l.ctx.Err() != nil {
			return hasDirectStream // runStream closes it.
		}
		if stream == nil {
			if stream = u.openPreferredRelay(l); stream == nil {
				return shouldDial
			}
		}
		stream.onReturn = func(epoch traffic.Epoch) { u.handleReturn(l, epoch) }
		u.config.Metrics.relayedStreams.Inc()
		err := u.exchangeMessages(stream.ctx, stream.cancel, l, stream, stream)
		u.config.Metrics.relayedStreams.Dec()
		u.mutex.Lock()
		shouldDial = l == u.leader
		u.mutex.Unlock()
		u.resetStream(l)
		if !errors.Is(err, errRerouted) && l.ctx.Err() == nil {
			if u.recordRelayFailure(l, stream.endpoint.GetAddress(), err); !shouldDial {
				wait.Sleep(l.ctx, addJitter(minReconnectDelay))
			}
		}
	}
}

// usesUnlistedRelay reports whether the stream of l goes through a relay of the edge's former region. u.mutex must be held.
func (u *Uplink) usesUnlistedRelay(l *link) bool {
	return l.relayed != nil && !slices.ContainsFunc(u.relays.list.GetRelays(), func(endpoint *ingestpb.RelayEndpoint) bool {
		return proto.Equal(endpoint, l.relayed.endpoint)
	})
}

// runRerouting moves each link to the route that it prefers, at the dial phase of every epoch, until u.ctx ends.
// A link keeps its stream until the next one is open.
func (u *Uplink) runRerouting() {
	for wait.Sleep(u.ctx, u.computeTimeUntilDialPhase()) {
		u.mutex.Lock()
		links := slices.DeleteFunc(slices.Clone(u.links), func(l *link) bool {
			return l.leadership == nil || len(u.listPreferredRelays(l)) == 0 && !u.usesUnlistedRelay(l)
		})
		u.mutex.Unlock()
		var attempts sync.WaitGroup
		for _, l := range links {
			attempts.Go(func() { u.rerouteLink(l) })
		}
		attempts.Wait()
	}
}

func (u *Uplink) rerouteLink(l *link) {
	stream := u.openPreferredRelay(l)
	u.mutex.Lock()
	shouldDial := stream == nil && u.usesUnlistedRelay(l)
	u.mutex.Unlock()
	var direct *directStream
	if shouldDial {
		direct, _ = u.openDirectStream(l.ctx, l, true) // After an error the link keeps its relay for another epoch.
	}
	u.mutex.Lock()
	// Without endStream, the link's own goroutine is choosing a route.
	canReplace := l.endStream != nil && l.route.nextStream == nil && l.route.nextDirectStream == nil
	isReplaced := canReplace && (stream != nil || direct != nil && l.relayed != nil)
	if isReplaced {
		l.route.nextStream, l.route.nextDirectStream = stream, direct
		l.endStream(errRerouted)
	}
	u.mutex.Unlock()
	if !isReplaced && stream != nil {
		stream.cancel(context.Canceled)
	} else if !isReplaced && direct != nil {
		direct.close()
	}
}
