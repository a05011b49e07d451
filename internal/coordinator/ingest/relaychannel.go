package ingest

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// relayChannel is the part of a relayStream that stands for one edge's call of Report. It has no goroutine and no buffer.
type relayChannel struct {
	relay *relayStream
	id    uint64
	// edge is the record whose token hash has keyed authenticator.
	edge          *catalog.Edge
	authenticator relaylink.Channel
	// shardCount is what the edge has stated. It counts only once the edge has proved its token.
	shardCount int32
	// session is nil until the edge's first message has proved its token. Only relayStream.Receive sets it, with relayStream.mutex.
	session *session
	// callCount is the unfinished calls.
	callCount atomic.Int32
	// pendingRecordEpoch is that of the edge's record in a bundle that has no outcome yet, or 0.
	pendingRecordEpoch atomic.Int64
}

func hasCredential(current *catalog.Catalog, id traffic.EdgeID) bool {
	edge := current.Edge(id)
	return edge != nil && len(edge.TokenHash) > 0 && !current.IsRevoked(edge)
}

// checkRelayedEdge returns an error unless current has the edge with a credential, in the region of relay.
// The edge cannot trust the error, and learns of a revocation when it then dials a coordinator.
func checkRelayedEdge(current *catalog.Catalog, relay catalog.Relay, id traffic.EdgeID) error {
	if !hasCredential(current, id) || current.Edge(id).Region != relay.Region {
		return fmt.Errorf("edge %d is not enrolled in region %q of relay %q", id, relay.Region, relay.Name)
	}
	return nil
}

// openChannel answers request with a challenge.
func (r *relayStream) openChannel(id uint64, request *ingestpb.ChannelOpen) error {
	current, edgeID := r.server.config.Store.State().Catalog, traffic.EdgeID(request.GetEdgeId())
	if err := checkRelayedEdge(current, r.authenticated, edgeID); err != nil {
		return err
	}
	nonce := relaylink.NewNonce()
	channel := &relayChannel{relay: r, id: id, edge: current.Edge(edgeID), shardCount: int32(request.GetShardCount())}
	channel.authenticator = relaylink.NewChannel(relaylink.CoordinatorSide, edgeID, channel.edge.TokenHash, request.GetNonce(), nonce)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.channels == nil || r.channels[id] != nil || len(r.channels) == maxRelayChannelCount {
		return fmt.Errorf("channel %d is in use, or the stream has its limit of %d channels", id, maxRelayChannelCount)
	}
	r.channels[id] = channel
	r.queueFrame(&ingestpb.RelayFrame{ChannelId: id, Content: &ingestpb.RelayFrame_Challenge{Challenge: nonce}})
	return nil
}

// removeChannel reports whether channel was open. The caller must then close its session.
func (r *relayStream) removeChannel(channel *relayChannel) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.deleteChannel(channel)
}

// deleteChannel is removeChannel with r.mutex held.
func (r *relayStream) deleteChannel(channel *relayChannel) bool {
	if r.channels[channel.id] != channel {
		return false
	}
	if delete(r.channels, channel.id); channel.session != nil {
		r.sessionCount--
	}
	return true
}

// End ends the channel, and not the relay's other ones. It never blocks, and is safe for concurrent use.
func (c *relayChannel) End(cause error) {
	r := c.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.deleteChannel(c) {
		return
	}
	r.queueFrame(relaylink.NewCloseFrame(c.id, cause))
	if c.session != nil {
		r.workers.Go(c.session.Close) // The caller may hold Server.mutex.
	}
}

// receive handles one sealed message. An error ends the channel.
func (c *relayChannel) receive(sealed []byte) error {
	server := c.relay.server
	encoded, err := c.authenticator.Open(sealed)
	switch {
	case err != nil:
		server.metrics.refusedCredentials.Inc()
		return err
	case c.session != nil:
		return c.session.Receive(encoded)
	}
	server.config.Roster.NoteShardCount(c.shardCount)
	opened := server.newSession(c.edge)
	opened.channel, opened.pulls.isSupported, opened.countsStandingQueries = c, true, true
	c.relay.mutex.Lock()
	c.session = opened
	c.relay.sessionCount++
	c.relay.mutex.Unlock()
	server.addSession(opened)
	// A change since openChannel would have missed the session.
	current := server.config.Store.State().Catalog
	if err := server.checkRevocation(current, c.edge); err != nil {
		return err
	}
	return checkRelayedEdge(current, c.relay.authenticated, c.edge.ID)
}

// scheduleSend has the session's unsent message sent. The session's mutex must be held.
func (c *relayChannel) scheduleSend(isUrgent bool) {
	r := c.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !c.session.isScheduled {
		c.session.isScheduled, r.scheduled = true, append(r.scheduled, c)
	}
	r.isUrgent = r.isUrgent || isUrgent
	wait.SendSignal(r.wakeup)
}

// sealUnsent takes the unsent message of a scheduled channel. Only relayStream.sendBatches calls it.
func (c *relayChannel) sealUnsent() *ingestpb.RelayFrame {
	c.session.mutex.Lock()
	message := c.session.takeUnsent()
	c.session.isScheduled = false
	c.session.mutex.Unlock()
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(message)+relaylink.TagBytes), message)
	if err != nil {
		c.End(err)
		return relaylink.NewCloseFrame(c.id, err)
	}
	return relaylink.NewMessageFrame(c.id, c.authenticator.Seal(encoded))
}
