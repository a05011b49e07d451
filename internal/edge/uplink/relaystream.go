package uplink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file is an edge's end of a channel through a site relay. See docs/internals/relays.md.

const (
	// While an edge waits for a reply, it pings its relay every pingInterval, and gives up after maxUnansweredPingCount
	// pings without any frame. Counting pings, and not time, keeps a pause of the edge from passing for one of the relay.
	pingInterval, maxUnansweredPingCount = 250 * time.Millisecond, 4
	// relayHandshakeTimeout covers TCP and TLS within the site, and channelOpenTimeout also two round trips to the coordinator,
	// which wait behind bundles on a full uplink. Pings detect a dead relay sooner.
	relayHandshakeTimeout, channelOpenTimeout = 2 * time.Second, silenceTimeout
	// A write may take relayWriteTimeout, and as long again for each relayWriteBytes.
	relayWriteTimeout, relayWriteBytes = 1500 * time.Millisecond, 2 << 20
)

var (
	errRelaySilent   = errors.New("the relay does not answer")
	errChannelClosed = errors.New("the relay has closed the channel")
)

// relayStream stands for a call of Report and its connection. It implements grpc.ClientConnInterface for unary calls.
type relayStream struct {
	endpoint *ingestpb.RelayEndpoint
	// The end of ctx closes the socket. Its cause is the stream's error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket net.Conn
	// writeMutex is held from the sealing of a message to the end of its write.
	writeMutex    wait.Mutex
	authenticator relaylink.Channel

	// Only Recv uses these. firstMessage has shown that the coordinator has accepted the channel.
	reader       relaylink.FrameReader
	firstMessage *ingestpb.CoordinatorMessage
	// onReturn is called by Recv with the epoch of a feed that no bundle will have.
	onReturn func(traffic.Epoch)

	// hasSent is signaled by each message, and hasReceived is set by each frame.
	hasSent     chan struct{}
	hasReceived atomic.Bool
	// mapMutex is held from the request for a part of a customer map until its reply.
	mapMutex   wait.Mutex
	mapReplies chan *ingestpb.CustomerMapPart

	// mutex protects the fields below.
	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]chan *ingestpb.RelayedCall
}

// openRelayStream returns a stream through endpoint that the coordinator of l has accepted. It ends with ctx at the latest.
func (u *Uplink) openRelayStream(ctx context.Context, l *link, endpoint *ingestpb.RelayEndpoint) (*relayStream, error) {
	s := &relayStream{endpoint: endpoint, hasSent: make(chan struct{}, 1), mapReplies: make(chan *ingestpb.CustomerMapPart, 1), onReturn: func(traffic.Epoch) {}}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	timer := time.AfterFunc(relayHandshakeTimeout, func() { s.cancel(errRelaySilent) })
	defer timer.Stop()
	socket, err := u.config.Dial(s.ctx, endpoint.GetAddress())
	if err != nil {
		return nil, s.fail(err)
	}
	context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	secured := tls.Client(network.CountingConn{Conn: socket, SentBytes: u.config.Metrics.sentBytes}, relaylink.NewClientConfig(endpoint.GetPublicKey()))
	if err := secured.Handshake(); err != nil {
		return nil, s.fail(err)
	}
	timer.Reset(channelOpenTimeout)
	s.socket, s.reader = secured, relaylink.NewFrameReader(secured)
	var isOpen atomic.Bool
	u.workers.Go(func() { s.monitorRelay(func() bool { return !isOpen.Load() || u.isAwaitingReply(l, s) }) })
	if err := s.openChannel(u, l.address); err != nil {
		return nil, s.fail(err)
	}
	isOpen.Store(true)
	return s, nil
}

func (s *relayStream) openChannel(u *Uplink, address string) error {
	own, nonce := u.credential.Load(), relaylink.NewNonce()
	open := &ingestpb.ChannelOpen{EdgeId: uint32(own.EdgeID), Nonce: nonce, Address: address}
	if readCount := u.config.ReadShardCount; readCount != nil {
		open.ShardCount = readCount()
	}
	if err := s.writeFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Open{Open: open}}); err != nil {
		return err
	}
	wait.SendSignal(s.hasSent)
	challenge, err := s.readFrame()
	if err != nil {
		return err
	}
	s.authenticator = relaylink.NewChannel(relaylink.EdgeSide, own.EdgeID, pki.HashToken(own.Token), nonce, challenge.GetChallenge())
	if err = s.Send(&ingestpb.EdgeMessage{}); err == nil {
		s.firstMessage, err = s.Recv()
	}
	return err
}

// fail ends the stream, and returns the first cause.
func (s *relayStream) fail(err error) error {
	s.cancel(err)
	return context.Cause(s.ctx)
}

// monitorRelay ends the stream if the relay is silent while isAwaiting is true. It returns when the stream has ended.
func (s *relayStream) monitorRelay(isAwaiting func() bool) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.hasSent:
		}
		s.hasReceived.Store(false)
		for pingCount := 0; wait.Sleep(s.ctx, pingInterval) && isAwaiting(); pingCount++ {
			if s.hasReceived.Swap(false) {
				pingCount = 0
			}
			if pingCount == maxUnansweredPingCount {
				s.cancel(errRelaySilent)
			}
			_ = s.writeFrame(relaylink.NewPingFrame()) // A failure ends the stream.
		}
	}
}

func (s *relayStream) writeFrame(frame *ingestpb.RelayFrame) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeLocked(frame)
}

// writeLocked needs s.writeMutex to be held. A failure ends the stream.
func (s *relayStream) writeLocked(frame *ingestpb.RelayFrame) error {
	timer := time.AfterFunc(relayWriteTimeout*time.Duration(1+proto.Size(frame)/relayWriteBytes), func() { s.cancel(errRelaySilent) })
	defer timer.Stop()
	if err := relaylink.WriteFrames(s.socket, frame); err != nil {
		return s.fail(err)
	}
	return nil
}

// readFrame returns the next frame but a pong, or an error if that ends the channel.
func (s *relayStream) readFrame() (*ingestpb.RelayFrame, error) {
	for {
		frame, err := s.reader.ReadFrame(func() int { return relaylink.MaxFrameBytes })
		if err != nil {
			return nil, s.fail(err)
		}
		s.hasReceived.Store(true)
		if closed, isClosed := frame.GetContent().(*ingestpb.RelayFrame_CloseReason); isClosed {
			// The text is the relay's, so the error has no status, and never passes for a refusal of the credential.
			return nil, s.fail(fmt.Errorf("%w: %.300q", errChannelClosed, closed.CloseReason))
		}
		if !frame.GetPong() {
			return frame, nil
		}
	}
}

// Send is safe for concurrent use.
func (s *relayStream) Send(message *ingestpb.EdgeMessage) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(message)+relaylink.TagBytes), message)
	if err != nil {
		return s.fail(err)
	}
	wait.SendSignal(s.hasSent)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	frame := relaylink.NewMessageFrame(0, s.authenticator.Seal(encoded))
	frame.IsDeferrable = message.GetCall().GetMethod() == ingestpb.Ingest_SubmitRows_FullMethodName
	return s.writeLocked(frame)
}

// sendFeed gives the relay feed in place of its summary.
func (s *relayStream) sendFeed(feed *Feed) error {
	wait.SendSignal(s.hasSent)
	content := &ingestpb.RelayFeed{Epoch: int64(feed.Epoch), Data: feed.Data, Tag: s.authenticator.TagFeed(feed.Record)}
	return s.writeFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Feed{Feed: content}})
}

// Recv returns the coordinator's next message, and handles the relay's own frames before it.
func (s *relayStream) Recv() (message *ingestpb.CoordinatorMessage, _ error) {
	for message, s.firstMessage = s.firstMessage, nil; message == nil; {
		frame, err := s.readFrame()
		switch content := frame.GetContent().(type) {
		case *ingestpb.RelayFrame_ReturnedEpoch:
			s.onReturn(traffic.Epoch(content.ReturnedEpoch))
		case *ingestpb.RelayFrame_MapReply:
			select {
			case s.mapReplies <- content.MapReply:
			default: // Nothing has requested it.
			}
		case *ingestpb.RelayFrame_Message:
			message, err = s.openMessage(content.Message)
		}
		if err != nil {
			return nil, s.fail(err)
		}
	}
	return message, nil
}

func (s *relayStream) openMessage(sealed []byte) (*ingestpb.CoordinatorMessage, error) {
	message := &ingestpb.CoordinatorMessage{}
	encoded, err := s.authenticator.Open(sealed)
	if err == nil {
		err = proto.Unmarshal(encoded, message)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reply := range message.GetCallReplies() {
		if replies, isWaiting := s.calls[reply.GetId()]; isWaiting {
			delete(s.calls, reply.GetId())
			replies <- reply
		}
	}
	return message, err
}

// Invoke sends a unary call within the channel. It ignores the metadata of ctx, and so the token.
func (s *relayStream) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	replies := make(chan *ingestpb.RelayedCall, 1)
	s.mutex.Lock()
	if s.calls == nil {
		s.calls = map[uint64]chan *ingestpb.RelayedCall{}
	}
	s.lastCallID++
	id := s.lastCallID
	s.calls[id] = replies
	s.mutex.Unlock()
	_ = s.Send(&ingestpb.EdgeMessage{Call: &ingestpb.RelayedCall{Id: id, Method: method, Body: body}}) // A failure ends s.ctx.
	select {
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case <-s.ctx.Done():
		return status.Errorf(codes.Unavailable, "the stream through relay %s has ended", s.endpoint.GetAddress())
	case reply := <-replies:
		if reply.GetStatusCode() != 0 {
			return status.Error(codes.Code(reply.GetStatusCode()), reply.GetStatusMessage())
		}
		return proto.Unmarshal(reply.GetBody(), response.(proto.Message))
	}
}

// NewStream always fails.
func (s *relayStream) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "a relay does not carry the streaming method %s", method)
}

// fetchCustomerMap downloads the relay's copy of the encoded customer map with digest. The end of ctx ends the stream.
func (s *relayStream) fetchCustomerMap(ctx context.Context, digest uint64) ([]byte, error) {
	return ingestclient.JoinChunks(func(offset int) ([]byte, error) {
		s.mapMutex.Lock()
		defer s.mapMutex.Unlock()
		request := &ingestpb.CustomerMapPart{Digest: digest, Offset: uint64(offset)}
		_ = s.writeFrame(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_MapRequest{MapRequest: request}}) // A failure ends s.ctx.
		select {
		case <-ctx.Done():
			return nil, s.fail(ctx.Err())
		case <-s.ctx.Done():
			// An io.EOF of the socket must not pass for the end of the map.
			return nil, fmt.Errorf("the stream through relay %s has ended", s.endpoint.GetAddress())
		case part := <-s.mapReplies:
			if part.GetError() != "" {
				return nil, fmt.Errorf("relay %s lacks the map: %.300q", s.endpoint.GetAddress(), part.GetError())
			} else if len(part.GetData()) == 0 {
				return nil, io.EOF
			}
			return part.GetData(), nil
		}
	})
}
