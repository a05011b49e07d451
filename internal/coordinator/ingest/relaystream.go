package ingest

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file serves the stream of a site relay, which carries the sessions of many edges. See docs/internals/relays.md.

const (
	// maxRelayChannelCount limits the channels of one stream, and maxUnsentFrameCount what it leaves unread besides their messages.
	maxRelayChannelCount = 1 << 15
	maxUnsentFrameCount  = 2 * maxRelayChannelCount
	// maxStreamsPerRelay lets a relay reconnect while its earlier stream has yet to time out.
	maxStreamsPerRelay = 4
	// batchDelay lets the messages that go to one edge after another, such as plans, share a write.
	batchDelay = 2 * time.Millisecond
	// maxValidationCount limits the bundles of one stream that wait for their validation. A further one blocks the stream.
	maxValidationCount = 16
)

// newRelayCodec compresses a site's key lists, but not its acknowledgements, which would save 16 kB for 0.7 ms.
func newRelayCodec() *relaylink.Codec {
	const concurrency = 4
	codec := relaylink.NewCodec(concurrency)
	codec.MinBytes = 32 << 10
	return codec
}

// relayStream is one call of Relay. It implements edgerpc.Receiver, and has one goroutine of its own for all its edges.
type relayStream struct {
	server *Server
	stream *edgerpc.Stream
	// authenticated is the record of the relay when the stream was opened.
	authenticated catalog.Relay
	// assignedAddresses are those of the last assignment. Server.mutex protects them.
	assignedAddresses []string
	activity          activity
	wakeup            chan struct{}
	validationSlots   chan struct{}
	workers           sync.WaitGroup
	// receiveMutex is held during Receive, so that no session opens after Close has closed the others. It protects joiner.
	receiveMutex wait.Mutex
	joiner       relaylink.MessageJoiner

	// mutex protects the fields below. It is taken after Server.mutex and any session's mutex.
	mutex sync.Mutex
	// channels is nil after Close.
	channels     map[uint64]*relayChannel
	sessionCount int
	unsentFrames []*ingestpb.RelayFrame
	// scheduled has the channels whose session has an unsent message. isUrgent is set if that or a frame cannot wait for batchDelay.
	scheduled []*relayChannel
	isUrgent  bool
}

// authenticateRelay returns the relay whose credential is in the metadata of ctx.
func (s *Server) authenticateRelay(ctx context.Context) (catalog.Relay, error) {
	names := metadata.ValueFromIncomingContext(ctx, credential.RelayNameMetadataKey)
	tokens := metadata.ValueFromIncomingContext(ctx, credential.RelayTokenMetadataKey)
	if len(names) == 1 && len(tokens) == 1 {
		relay, exists := s.config.Store.State().Catalog.FindRelay(names[0])
		if !exists { // The change may not have reached this replica yet.
			return relay, status.Errorf(codes.Unavailable, "relay %q is not in this coordinator's catalog", names[0])
		}
		if pki.VerifyToken(tokens[0], relay.TokenHash) {
			pinCaller(ctx)
			return relay, nil
		}
	}
	s.metrics.refusedCredentials.Inc()
	return catalog.Relay{}, errRelayRefused
}

var errRelayRefused = status.Error(codes.Unauthenticated, "the relay's credential is wrong or revoked")

// checkRelayRevocation returns an error if current no longer has the record that a relay was admitted with.
func checkRelayRevocation(current *catalog.Catalog, authenticated catalog.Relay) error {
	if relay, _ := current.FindRelay(authenticated.Name); !relay.Equal(authenticated) {
		return errRelayRefused
	}
	return nil
}

// openRelayStream serves the method Relay.
func (s *Server) openRelayStream(ctx context.Context, stream *edgerpc.Stream) (edgerpc.Receiver, error) {
	relay, err := s.authenticateRelay(ctx)
	if err != nil {
		return nil, err
	}
	r := &relayStream{server: s, stream: stream, authenticated: relay, wakeup: make(chan struct{}, 1), channels: map[uint64]*relayChannel{}}
	r.validationSlots = make(chan struct{}, maxValidationCount)
	r.activity.recordMessage()
	r.workers.Go(r.sendBatches)
	s.addRelayStream(r)
	return r, nil
}

func (r *relayStream) ReceiveEnd() error { return io.EOF }

func (r *relayStream) Close() {
	r.receiveMutex.Lock()
	r.mutex.Lock()
	channels := slices.Collect(maps.Values(r.channels))
	r.channels = nil
	r.mutex.Unlock()
	r.receiveMutex.Unlock()
	r.server.removeRelayStream(r)
	for _, channel := range channels {
		if channel.session != nil {
			channel.session.Close()
		}
	}
	r.workers.Wait()
}

func (r *relayStream) Receive(encoded []byte) error {
	r.receiveMutex.Lock()
	defer r.receiveMutex.Unlock()
	r.activity.recordMessage()
	batch := &ingestpb.RelayBatch{}
	if err := proto.Unmarshal(encoded, batch); err != nil {
		return status.Errorf(codes.Internal, "decode a batch of %d bytes: %v", len(encoded), err)
	}
	frames, err := r.server.relayCodec.ListFrames(batch)
	if err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	for _, frame := range frames {
		switch content := frame.GetContent().(type) {
		case *ingestpb.RelayFrame_Ping:
			r.sendFrame(relaylink.NewPongFrame())
		case *ingestpb.RelayFrame_Open:
			if err := r.openChannel(frame.GetChannelId(), content.Open); err != nil {
				r.sendFrame(relaylink.NewCloseFrame(frame.GetChannelId(), err))
			}
		case *ingestpb.RelayFrame_MessagePart:
			if err := r.joiner.AddPart(frame.GetChannelId(), content.MessagePart); err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
		case *ingestpb.RelayFrame_Message:
			message := r.joiner.CompleteMessage(frame.GetChannelId(), content.Message)
			if channel := r.findChannel(frame.GetChannelId()); channel != nil {
				if err := channel.receive(message); err != nil {
					channel.End(err)
				}
			}
		case *ingestpb.RelayFrame_CloseReason:
			if channel := r.findChannel(frame.GetChannelId()); channel != nil && r.removeChannel(channel) && channel.session != nil {
				channel.session.Close()
			}
		case *ingestpb.RelayFrame_Bundle:
			if err := r.receiveBundle(content.Bundle); err != nil {
				return err
			}
		}
	}
	return nil
}

// findChannel returns nil for a channel that has ended, whose frames may still be on their way.
func (r *relayStream) findChannel(id uint64) *relayChannel {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.channels[id]
}

// sendFrame never blocks.
func (r *relayStream) sendFrame(frame *ingestpb.RelayFrame) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queueFrame(frame)
}

// queueFrame needs r.mutex to be held.
func (r *relayStream) queueFrame(frame *ingestpb.RelayFrame) {
	if len(r.unsentFrames) == maxUnsentFrameCount {
		r.stream.End(status.Errorf(codes.ResourceExhausted, "the relay has left %d frames unread", maxUnsentFrameCount))
		return
	}
	r.unsentFrames, r.isUrgent = append(r.unsentFrames, frame), true
	wait.SendSignal(r.wakeup)
}

// sendBatches is the stream's only sender. It returns when the stream ends.
func (r *relayStream) sendBatches() {
	for ctx := r.stream.Context(); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.wakeup:
		}
		r.mutex.Lock()
		if !r.isUrgent && len(r.scheduled) > 0 {
			r.mutex.Unlock()
			wait.Sleep(ctx, batchDelay)
			r.mutex.Lock()
		}
		frames, channels := r.unsentFrames, r.scheduled
		r.unsentFrames, r.scheduled, r.isUrgent = nil, nil, false
		r.mutex.Unlock()
		if err := r.sendMessages(frames, channels); err != nil {
			r.stream.End(err)
		}
	}
}

// sendMessages sends frames, and then the unsent message of each of channels. A session accumulates its next
// message until its turn, so a slow relay costs no more memory than its edges would.
func (r *relayStream) sendMessages(frames []*ingestpb.RelayFrame, channels []*relayChannel) error {
	var batched []*ingestpb.RelayFrame
	size := 0
	for index := range len(frames) + len(channels) {
		var frame *ingestpb.RelayFrame
		if index < len(frames) {
			frame = frames[index]
		} else {
			frame = channels[index-len(frames)].sealUnsent()
		}
		batched, size = append(batched, frame), size+proto.Size(frame)
		if size >= relaylink.BatchBytes || index == len(frames)+len(channels)-1 {
			if err := r.stream.Send(r.server.relayCodec.BuildBatch(batched)); err != nil {
				return err
			}
			batched, size = batched[:0], 0
		}
	}
	return nil
}
