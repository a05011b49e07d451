package replay

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file replays a site relay together with its edges. A coordinator receives the frames of a real relay, with each
// edge's tags. The edges have no connection to the relay and encode no feed, since their bundles are prepared.

// These are the timings of packages relay and uplink, which give their reasons.
const (
	batchDelay, batchTimeout      = 2 * time.Millisecond, 1200 * time.Millisecond
	pingInterval                  = 5 * time.Second
	relayRetryDelay, channelDelay = 500 * time.Millisecond, 2 * time.Second
)

// Site is a region whose edges report through a relay.
type Site struct {
	// EdgeIndexes has every edge of the region that reports.
	EdgeIndexes []int
	// The first of Relays carries the edges, and the others are idle.
	Relays []credential.Relay
}

// relayStream is one call of Relay.
type relayStream struct {
	*stream
	host   *host
	wakeup chan struct{}

	// mutex protects the fields below. It is taken after an edge's mutex.
	mutex sync.Mutex
	// channels is indexed by the channel's ID less 1, and has nil for one that has ended.
	channels []*channel
	unsent   []*ingestpb.RelayFrame
	// batches has the bundles for which some members have fed, and sent those without a result, by ID.
	batches      map[batchKey]*batch
	sent         map[uint64]*batch
	lastBundleID uint64
}

type batchKey struct {
	prepared *preparedBundle
	epoch    traffic.Epoch
}

// batch has the channel of each member of its bundle that has fed, and otherwise nil.
type batch struct {
	batchKey
	members  []*channel
	fedCount int
	timer    *time.Timer
}

// channel is the transport of one edge's link. Only the stream's receiving goroutine uses link.
type channel struct {
	relay         *relayStream
	id            uint64
	edge          *edge
	nonce         []byte
	authenticator relaylink.Channel
	link          *link
}

// runRelay keeps a stream to address open until ctx ends, with a channel for each of edges.
func (h *host) runRelay(ctx context.Context, own credential.Relay, address string, tlsConfig *tls.Config, edges []*edge) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, addJitter(relayRetryDelay)) {
		opened, err := openStream(ctx, address, tlsConfig, ingestpb.Ingest_Relay_FullMethodName,
			[2]string{credential.RelayNameMetadataKey, own.Relay}, [2]string{credential.RelayTokenMetadataKey, own.Token})
		if err == nil {
			s := &relayStream{stream: opened, host: h, wakeup: make(chan struct{}, 1), batches: map[batchKey]*batch{}, sent: map[uint64]*batch{}}
			err = s.serve(ctx, edges)
		}
		if ctx.Err() == nil {
			h.streamLog.Do(func() {
				slog.Warn("coordinator stream ended; reconnecting", "relay", own.Relay, "address", address, "error", err)
			})
		}
	}
}

// serve returns the error that has ended the stream.
func (s *relayStream) serve(ctx context.Context, edges []*edge) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.close)
	go s.sendBatches(ctx)
	for _, e := range edges {
		s.openChannel(e)
	}
	for {
		received := new(ingestpb.RelayBatch)
		var frames []*ingestpb.RelayFrame
		err := s.receive(received)
		if err == nil {
			frames, err = s.host.codec.ListFrames(received)
		}
		for index := 0; index < len(frames) && err == nil; index++ {
			err = s.handleFrame(frames[index])
		}
		if err != nil {
			s.mutex.Lock()
			channelCount := len(s.channels)
			s.mutex.Unlock()
			for index := range channelCount {
				s.removeChannel(uint64(index + 1))
			}
			return err
		}
	}
}

func (s *relayStream) openChannel(e *edge) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &channel{relay: s, id: uint64(len(s.channels) + 1), edge: e, nonce: relaylink.NewNonce()}
	s.channels = append(s.channels, c)
	s.queueFrame(&ingestpb.RelayFrame{ChannelId: c.id, Content: &ingestpb.RelayFrame_Open{Open: &ingestpb.ChannelOpen{EdgeId: uint32(e.credential.EdgeID), Nonce: c.nonce}}})
}

// findChannel returns nil unless the channel is open.
func (s *relayStream) findChannel(id uint64) *channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id == 0 || id > uint64(len(s.channels)) {
		return nil
	}
	return s.channels[id-1]
}

func (s *relayStream) removeChannel(id uint64) {
	if c := s.findChannel(id); c != nil {
		c.edge.removeLink(c.link)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.channels[id-1] = nil
	}
}

func (s *relayStream) handleFrame(frame *ingestpb.RelayFrame) error {
	if result := frame.GetBundleResult(); result != nil {
		s.mutex.Lock()
		sent := s.sent[result.GetId()]
		delete(s.sent, result.GetId())
		s.mutex.Unlock()
		// A prepared bundle cannot be sealed again without a member.
		if sent != nil && len(result.GetReturnedIndexes())+len(result.GetRebuildIndexes()) > 0 {
			s.host.streamLog.Do(func() { slog.Warn("bundle refused; its edges send their summaries", "detail", result.GetDetail()) })
			sent.returnFeeds()
		}
	}
	c := s.findChannel(frame.GetChannelId())
	if c == nil {
		return nil
	}
	switch content := frame.GetContent().(type) {
	case *ingestpb.RelayFrame_Challenge:
		own := &c.edge.credential
		c.authenticator = relaylink.NewChannel(relaylink.EdgeSide, own.EdgeID, pki.HashToken(own.Token), c.nonce, content.Challenge)
		c.send(&ingestpb.EdgeMessage{})
	case *ingestpb.RelayFrame_CloseReason:
		s.removeChannel(c.id)
		time.AfterFunc(addJitter(channelDelay), func() { s.openChannel(c.edge) })
	case *ingestpb.RelayFrame_Message:
		message := new(ingestpb.CoordinatorMessage)
		encoded, err := c.authenticator.Open(content.Message)
		if err == nil {
			err = proto.Unmarshal(encoded, message)
		}
		if err != nil {
			return err
		}
		if c.link == nil {
			c.link = &link{transport: c}
			c.edge.addLink(c.link)
		}
		c.edge.update(func() { c.edge.handleMessage(c.link, message) })
	}
	return nil
}

// queueFrame needs s.mutex to be held.
func (s *relayStream) queueFrame(frame *ingestpb.RelayFrame) {
	s.unsent = append(s.unsent, frame)
	wait.SendSignal(s.wakeup)
}

// sendBatches is the stream's only sender. It returns when ctx ends.
func (s *relayStream) sendBatches(ctx context.Context) {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		var frames []*ingestpb.RelayFrame
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			frames = append(frames, relaylink.NewPingFrame())
			s.awaitReply()
		case <-s.wakeup:
			wait.Sleep(ctx, batchDelay)
		}
		s.mutex.Lock()
		frames, s.unsent = append(frames, s.unsent...), nil
		s.mutex.Unlock()
		for length, size := 0, 0; len(frames) > 0; {
			if length, size = length+1, size+proto.Size(frames[length]); size >= relaylink.BatchBytes || length == len(frames) {
				s.send(s.host.codec.BuildBatch(frames[:length]))
				frames, length, size = frames[length:], 0, 0
			}
		}
	}
}

// awaitReply does nothing, since the relay's pings detect a silent coordinator.
func (*channel) awaitReply() {}

func (c *channel) send(message proto.Message) {
	encoded, _ := proto.Marshal(message) // A message without strings has no invalid value.
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	c.relay.queueFrame(relaylink.NewMessageFrame(c.id, c.authenticator.Seal(encoded)))
}

// feed reports whether a prepared bundle has the edge's summary of epoch. The bundle is sent once all its members have fed.
func (c *channel) feed(epoch traffic.Epoch) bool {
	s := c.relay
	key := batchKey{c.edge.bundles[s.host.findCycleIndex(epoch)], epoch}
	if key.prepared == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open := s.batches[key]
	if open == nil {
		open = &batch{batchKey: key, members: make([]*channel, len(key.prepared.Records))}
		open.timer = time.AfterFunc(batchTimeout, func() {
			s.mutex.Lock()
			delete(s.batches, key)
			s.mutex.Unlock()
			open.returnFeeds()
		})
		s.batches[key] = open
	}
	member := &open.members[slices.Index(key.prepared.edgeIndexes, c.edge.index)]
	if *member == nil {
		open.fedCount++
	}
	if *member = c; open.fedCount == len(open.members) && open.timer.Stop() {
		delete(s.batches, key)
		go s.sendBundle(open)
	}
	return true
}

// sendBundle gives the prepared bundle of closed its epoch, and its members' IDs in the cluster.
func (s *relayStream) sendBundle(closed *batch) {
	tables, err := summary.ReplaceIdentity(closed.prepared.Tables, closed.members[0].edge.credential.EdgeID, closed.epoch)
	frame := &ingestpb.RelayBundle{Tables: tables}
	for index := 0; index < len(closed.members) && err == nil; index++ {
		c := closed.members[index]
		var record []byte
		record, err = summary.ReplaceRecordIdentity(closed.prepared.Records[index], c.edge.buildSummary(closed.epoch))
		frame.Records, frame.ChannelIds = append(frame.Records, record), append(frame.ChannelIds, c.id)
		frame.Tags = append(frame.Tags, c.authenticator.TagFeed(record)...)
	}
	if err != nil {
		s.host.fail(fmt.Errorf("the prepared bundle of edge %s: %w", closed.members[0].edge.credential.Edge, err))
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastBundleID++
	frame.Id, s.sent[s.lastBundleID] = s.lastBundleID, closed
	s.queueFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Bundle{Bundle: frame}})
}

// returnFeeds makes the members that have fed send their summaries, unless those are acknowledged.
func (b *batch) returnFeeds() {
	for _, c := range b.members {
		if c != nil {
			c.edge.update(func() {
				if index := c.edge.findPending(int64(b.epoch)); index >= 0 {
					c.edge.pending[index].resendAt = time.Time{}
				}
			})
		}
	}
}
