package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// maxUnsentBytes limits the edges' messages that wait for one coordinator. An edge whose message exceeds it is disconnected.
	maxUnsentBytes = 128 << 20
	// batchDelay lets the messages that edges send at about one time, such as clock probes, share a write.
	batchDelay = 2 * time.Millisecond
	// deferralDelay does so for the edges' sample rows, which come over 3 s, and which the leader commits a second after the last.
	deferralDelay = 300 * time.Millisecond
	// minPingInterval separates the pings that edges cause.
	minPingInterval = 200 * time.Millisecond
)

var errSilent = errors.New("no reply within " + silenceTimeout.String())

// coordinatorStream is one call of Relay. Its channels end with it.
type coordinatorStream struct {
	relay      *relay
	address    string
	ctx        context.Context
	connection *grpc.ClientConn
	// watchdog ends the stream, and runs while the coordinator owes a reply.
	watchdog *time.Timer
	wakeup   chan struct{}
	bundler  *bundler

	// mutex protects the fields below.
	mutex sync.Mutex
	// channels is nil once the stream has ended.
	channels      map[uint64]*edgeConnection
	lastChannelID uint64
	unsent        sendQueue
	congestion
	// deferral is set while a timer will wake the sender for the deferrable frames in unsent.
	deferral *time.Timer
	// pingedAt is the time of the last ping, and isAwaited is set from then until anything arrives.
	pingedAt  time.Time
	isAwaited bool
	// unansweredCount is the pings that have no pong.
	unansweredCount int
	// minRoundTrip is 0 before the first pong.
	minRoundTrip time.Duration
}

func (r *relay) addCredential(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		credential.RelayNameMetadataKey, r.Credential.Relay, credential.RelayTokenMetadataKey, r.Credential.Token)
}

// runStream opens one connection and serves it until it fails. It reports whether the coordinator had accepted the relay.
func (r *relay) runStream(ctx context.Context, u *upstream) (wasAccepted bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &coordinatorStream{relay: r, address: u.address, ctx: ctx, wakeup: make(chan struct{}, 1), channels: map[uint64]*edgeConnection{}}
	s.bundler, s.openedAt = newBundler(s), time.Now()
	s.watchdog = time.AfterFunc(silenceTimeout, func() { cancel(errSilent) })
	defer s.watchdog.Stop()
	socket, err := r.Dial(ctx, u.address)
	if err != nil {
		return false, err
	}
	defer socket.Close()
	counted := network.CountingConn{Conn: congestionConn{socket, s}, SentBytes: r.metrics.sentBytes}
	if s.connection, err = ingestclient.NewConnection(u.address, counted, r.coordinatorTLS); err != nil {
		return false, err
	}
	defer s.connection.Close()
	call, err := ingestpb.NewIngestClient(s.connection).Relay(r.addCredential(ctx), grpc.MaxCallRecvMsgSize(relaylink.MaxBatchBytes))
	if err != nil {
		return false, err
	}
	r.workers.Go(func() { s.sendBatches(call) })
	for {
		var frames []*ingestpb.RelayFrame
		batch, err := call.Recv()
		if err == nil {
			frames, err = r.codec.ListFrames(batch)
		}
		if err != nil {
			cancel(err)
			r.setStream(u, nil, nil)
			s.closeChannels(fmt.Errorf("the relay's stream to %s has ended: %w", u.address, context.Cause(ctx)))
			return wasAccepted, context.Cause(ctx)
		}
		wasAccepted = true
		s.handleFrames(u, frames)
	}
}

func (s *coordinatorStream) handleFrames(u *upstream, frames []*ingestpb.RelayFrame) {
	s.mutex.Lock()
	s.isAwaited = false
	s.watchdog.Stop()
	s.mutex.Unlock()
	for _, frame := range frames {
		switch content := frame.GetContent().(type) {
		case *ingestpb.RelayFrame_Pong:
			s.recordPong()
		case *ingestpb.RelayFrame_Assignment:
			s.mutex.Lock()
			s.unsent.canSplit = content.Assignment.GetAcceptsMessageParts()
			s.mutex.Unlock()
			s.relay.setStream(u, s, content.Assignment.GetCoordinatorAddresses())
			s.relay.updateUpstreams()
			s.sendPing()
		case *ingestpb.RelayFrame_BundleResult:
			s.bundler.handleResult(content.BundleResult)
		default:
			s.mutex.Lock()
			edge := s.channels[frame.GetChannelId()]
			s.mutex.Unlock()
			if edge != nil {
				edge.deliver(frame)
			}
		}
	}
}

// openChannel forwards request, and returns the channel's ID.
func (s *coordinatorStream) openChannel(edge *edgeConnection, request *ingestpb.ChannelOpen) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels == nil {
		return 0, fmt.Errorf("the relay's stream to %s has ended", s.address)
	}
	s.lastChannelID++
	s.channels[s.lastChannelID] = edge
	open := &ingestpb.RelayFrame_Open{Open: &ingestpb.ChannelOpen{EdgeId: request.GetEdgeId(), Nonce: request.GetNonce(), ShardCount: request.GetShardCount()}}
	s.queueFrame(&ingestpb.RelayFrame{ChannelId: s.lastChannelID, Content: open})
	return s.lastChannelID, nil
}

// closeChannel tells the coordinator that an edge's connection has ended.
func (s *coordinatorStream) closeChannel(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels[id] != nil {
		delete(s.channels, id)
		s.queueFrame(&ingestpb.RelayFrame{ChannelId: id, Content: &ingestpb.RelayFrame_CloseReason{}})
	}
}

func (s *coordinatorStream) closeChannels(cause error) {
	s.mutex.Lock()
	edges := slices.Collect(maps.Values(s.channels))
	s.channels = nil
	s.mutex.Unlock()
	for _, edge := range edges {
		edge.send(relaylink.NewCloseFrame(0, cause))
	}
}

func (s *coordinatorStream) countChannels() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.channels)
}

// forwardMessage never blocks, so that the edge's pings are answered while the coordinator is slow. A deferrable
// message waits for deferralDelay at most, and for no later frame.
func (s *coordinatorStream) forwardMessage(channelID uint64, sealed []byte, isDeferrable bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent.channelBytes+len(sealed) > maxUnsentBytes {
		return fmt.Errorf("%d bytes wait for coordinator %s", s.unsent.channelBytes, s.address)
	}
	frame := relaylink.NewMessageFrame(channelID, sealed)
	if !isDeferrable || s.unsent.channelBytes >= relaylink.BatchBytes {
		s.queueFrame(frame)
		return nil
	}
	s.unsent.addChannelFrame(frame)
	if s.deferral == nil {
		s.deferral = time.AfterFunc(deferralDelay, func() { wait.SendSignal(s.wakeup) })
	}
	return nil
}

// queueFrame needs s.mutex to be held.
func (s *coordinatorStream) queueFrame(frame *ingestpb.RelayFrame) {
	s.unsent.addChannelFrame(frame)
	wait.SendSignal(s.wakeup)
}

func (s *coordinatorStream) sendBundle(bundle *ingestpb.RelayBundle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent.urgent = append(s.unsent.urgent, &ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Bundle{Bundle: bundle}})
	wait.SendSignal(s.wakeup)
}

// sendPing does nothing while an earlier ping is recent, or nothing has arrived since.
func (s *coordinatorStream) sendPing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAwaited || time.Since(s.pingedAt) < minPingInterval || s.channels == nil {
		return
	}
	s.pingedAt, s.isAwaited = time.Now(), true
	s.unansweredCount++
	s.watchdog.Reset(silenceTimeout)
	s.unsent.urgent = append(s.unsent.urgent, relaylink.NewPingFrame())
	wait.SendSignal(s.wakeup)
}

func (s *coordinatorStream) recordPong() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredCount--
	if roundTrip := time.Since(s.pingedAt); s.unansweredCount == 0 && (s.minRoundTrip == 0 || roundTrip < s.minRoundTrip) {
		s.minRoundTrip = roundTrip
	}
}

// measureSilence returns for how long the coordinator has owed a reply, and whether a lost packet no longer explains that.
func (s *coordinatorStream) measureSilence() (silence time.Duration, isOverdue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAwaited {
		silence = min(time.Since(s.pingedAt), time.Since(s.unblockedAt))
	}
	return silence, silence >= max(minCutOffTimeout, cutOffRoundTripCount*s.minRoundTrip)
}

// sendBatches is the stream's only sender. It returns when the stream has failed; Recv reports the cause.
func (s *coordinatorStream) sendBatches(call ingestpb.Ingest_RelayClient) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wakeup:
		}
		s.mutex.Lock()
		canWait := len(s.unsent.urgent) == 0 && s.unsent.channelBytes < relaylink.BatchBytes
		s.mutex.Unlock()
		if canWait {
			wait.Sleep(s.ctx, batchDelay)
		}
		frames := s.takeBatch()
		if len(frames) == 0 {
			continue
		}
		batch := s.relay.codec.BuildBatch(frames)
		size := proto.Size(batch)
		s.mutex.Lock()
		s.unwrittenBytes += size
		s.mutex.Unlock()
		if call.Send(batch) != nil {
			return
		}
	}
}

// takeBatch signals s.wakeup if it takes some frames, but not all.
func (s *coordinatorStream) takeBatch() (frames []*ingestpb.RelayFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferral != nil {
		s.deferral.Stop()
		s.deferral = nil
	}
	if frames = s.unsent.takeBatch(s.limitBulkBytes()); len(frames) > 0 && !s.unsent.isEmpty() {
		wait.SendSignal(s.wakeup)
	}
	return frames
}
