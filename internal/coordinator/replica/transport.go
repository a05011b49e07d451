package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	maxInflightMessages = 256
	maxMessageBytes     = MaxCommandBytes + 4<<20
	// A fixed window lets an epoch's burst cross a link in two round trips.
	windowBytes    = 16 << 20
	ioBufferBytes  = 256 << 10
	reconnectDelay = 50 * time.Millisecond
	// gRPC also uses keepaliveTimeout as the limit on unacknowledged TCP data, so
	// a partition ends a connection before TCP's retransmission backoff grows long.
	keepaliveTime    = 10 * time.Second
	keepaliveTimeout = 3 * time.Second
	// keepaliveMessageInterval separates the messages of the call KeepAlive.
	keepaliveMessageInterval = keepaliveTime / 2
	// handshakeTimeout allows TCP, TLS and HTTP/2 a round trip of keepaliveTimeout each. The dialer should limit the first by itself.
	handshakeTimeout = 3 * keepaliveTimeout
)

// linkKey names a connection. Entries have their own, so that they never delay a heartbeat.
type linkKey struct {
	address string
	isBulk  bool
}

func dialPeer(config Config, address string) (*grpc.ClientConn, error) {
	options := slices.Concat([]grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: reconnectDelay, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 5 * reconnectDelay},
			MinConnectTimeout: handshakeTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveTime, Timeout: keepaliveTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes), grpc.ForceCodecV2(newEnvelopeCodec())),
		grpc.WithWriteBufferSize(ioBufferBytes),
		grpc.WithNoProxy(),
	}, config.DialOptions)
	// The passthrough scheme resolves the host name again for each connection attempt.
	return grpc.NewClient("passthrough:///"+cmp.Or(config.AddressOverrides[address], address), options...)
}

// explainVersionMismatch adds the likely cause to the error of a call to an unknown service.
func explainVersionMismatch(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return fmt.Errorf("the member runs another version of the peer protocol, and all coordinators must run the same: %w", err)
	}
	return err
}

// send never blocks. The caller holds n.mutex.
func (n *Node) send(message outgoing) {
	messageType := message.message.GetType()
	if messageType == raftpb.MsgSnap {
		changed := n.leadershipChanged
		n.workers.Go(func() { n.sendSnapshot(message, changed) })
		return
	}
	// Both links open together, so that a new leader's first append needs no handshake.
	if n.links[linkKey{message.address, false}] == nil {
		n.openLink(linkKey{message.address, false})
		n.openLink(linkKey{message.address, true})
	}
	messages := n.links[linkKey{message.address, messageType == raftpb.MsgApp || messageType == raftpb.MsgProp}]
	select {
	case messages <- message:
	default:
		n.metrics.droppedMessages.Inc()
	}
}

func (n *Node) openLink(key linkKey) {
	messages := make(chan outgoing, 4*maxInflightMessages)
	n.links[key] = messages
	n.startWorker(func() error { return n.runLink(key, messages) })
}

// runLink keeps a stream open, and drops the messages that queue up while it is not.
func (n *Node) runLink(key linkKey, messages chan outgoing) error {
	connection, err := dialPeer(n.config, key.address)
	if err != nil {
		return fmt.Errorf("dial member at %s: %w", key.address, err)
	}
	defer connection.Close()
	var lastLogged time.Time
	for {
		err := n.streamMessages(replicapb.NewPeerClient(connection), key.isBulk, messages)
		if !sleep(n.ctx, reconnectDelay) {
			return nil
		}
		if !key.isBulk && len(messages) > 0 && time.Since(lastLogged) > time.Minute {
			lastLogged = time.Now()
			n.config.Logger.Warn("member is unreachable", "address", key.address, "error", explainVersionMismatch(err))
		}
		for range len(messages) {
			<-messages
			n.metrics.droppedMessages.Inc()
		}
	}
}

func (n *Node) streamMessages(client replicapb.PeerClient, isBulk bool, messages chan outgoing) error {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	stream, err := client.Send(ctx)
	if err != nil {
		return err
	}
	if isBulk {
		n.startKeepalive(ctx, client)
	}
	// Without this, an idle stream would learn of its end only by losing a message.
	ended := make(chan error, 1)
	n.workers.Go(func() { ended <- stream.RecvMsg(&replicapb.Done{}) })
	for {
		select {
		case err := <-ended:
			return err
		case message := <-messages:
			envelope, err := encodeMessage(n.disk.log, message)
			// An entry that is not found was compacted or overwritten meanwhile.
			if err != nil && !errors.Is(err, pebble.ErrNotFound) {
				n.stop(err)
			}
			if err != nil || stream.Send(envelope) != nil {
				n.metrics.droppedMessages.Inc()
			}
		}
	}
}

// startKeepalive makes the receiver send messages on the connection of client until ctx ends. gRPC would otherwise
// send a ping behind the queued data, and close a connection that needs over keepaliveTimeout to deliver that data.
// Errors are ignored: an earlier release lacks the call, and the other stream reports a failed connection.
func (n *Node) startKeepalive(ctx context.Context, client replicapb.PeerClient) {
	stream, err := client.KeepAlive(ctx, &replicapb.KeepAliveRequest{})
	n.workers.Go(func() {
		for err == nil {
			_, err = stream.Recv()
		}
	})
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// encodeMessage completes the envelope of message, loading evicted entries from log.
func encodeMessage(log logStore, message outgoing) (*replicapb.Envelope, error) {
	envelope := message.envelope
	raftMessage := message.message
	if raftMessage == nil {
		return envelope, nil
	}
	// The entries are shared with the log, but the message is not.
	entries := raftMessage.Entries
	raftMessage.Entries = nil
	for _, entry := range entries {
		data, err := log.loadData(entry)
		if err != nil {
			return nil, err
		}
		header := &raftpb.Entry{Term: entry.Term, Index: entry.Index}
		if entry.GetType() != entryEvicted {
			header.Type = entry.Type
		}
		raftMessage.Entries = append(raftMessage.Entries, header)
		envelope.EntryData = append(envelope.EntryData, data)
	}
	envelope.RaftMessage = mustMarshal(raftMessage)
	return envelope, nil
}

// decodeMessage returns the Raft message in envelope, or nil if it has none.
func decodeMessage(envelope *replicapb.Envelope) (*raftpb.Message, error) {
	if len(envelope.GetRaftMessage()) == 0 {
		return nil, nil
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.RaftMessage, message); err != nil {
		return nil, err
	}
	if raft.IsLocalMsg(message.GetType()) || len(message.Entries) != len(envelope.EntryData) {
		return nil, fmt.Errorf("invalid %v with %d entries and data for %d", message.GetType(), len(message.Entries), len(envelope.EntryData))
	}
	for i, entry := range message.Entries {
		entry.Data = envelope.EntryData[i]
	}
	return message, nil
}
