package replica

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// ServerOptions returns the options that the server passed to Register needs.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.ForceServerCodecV2(newEnvelopeCodec()),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		// peer.BatchRecords buffers below TLS, and TLS holds a record.
		grpc.ReadBufferSize(0),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveTime, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveTime / 2}),
		grpc.WaitForHandlers(true),
	}
}

// Register adds the peer service to server, which must authenticate its clients.
// Stop the server with Stop, not GracefulStop, after Run has returned.
// readClock dates backups.
func (n *Node) Register(server grpc.ServiceRegistrar, readClock func() time.Time) {
	replicapb.RegisterPeerServer(server, peerServer{node: n, readClock: readClock})
}

type peerServer struct {
	replicapb.UnimplementedPeerServer
	node      *Node
	readClock func() time.Time
}

func (s peerServer) Send(stream replicapb.Peer_SendServer) error {
	var leaderID uint64
	defer s.node.step(func(c *core) { c.handleDisconnect(leaderID) })
	for s.node.ctx.Err() == nil {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		message, err := decodeMessage(envelope)
		if err != nil {
			return err
		}
		if message.GetType() == raftpb.MsgSnap {
			return errors.New("received MsgSnap without its state")
		}
		s.node.step(func(c *core) {
			// The last appends of a killed leader can follow the end of its heartbeats, and restore it as
			// the leader, so the end of either stream counts. Another generation's leader can have the same ID.
			if isFromLeader := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp; isFromLeader && c.isRecipient(envelope, message) {
				leaderID = envelope.FromId
			}
			c.receive(envelope, message)
		})
	}
	return errStopped
}

func (peerServer) KeepAlive(_ *replicapb.KeepAliveRequest, stream replicapb.Peer_KeepAliveServer) error {
	for sleep(stream.Context(), keepaliveMessageInterval) {
		if err := stream.Send(&replicapb.Done{}); err != nil {
			return err
		}
	}
	return nil
}

func (s peerServer) Backup(_ *replicapb.BackupRequest, stream replicapb.Peer_BackupServer) error {
	start := s.readClock()
	if err := s.node.ReadBarrier(stream.Context()); err != nil {
		return err
	}
	if s.node.IsCopy() {
		return errors.New("this member is a copy, and may lack acknowledged data; back up a member of the live shard")
	}
	envelope := &replicapb.Envelope{}
	s.node.step(func(c *core) { c.stampEnvelope(envelope) })
	if envelope.GroupId == 0 {
		return errStopped
	}
	return s.node.disk.exportState(envelope, func(chunk *replicapb.Chunk) error {
		if chunk.Envelope != nil {
			chunk.UnixNanoseconds = start.UnixNano()
		}
		return stream.Send(chunk)
	})
}
