package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file holds both ends of the streams that carry a snapshot.

const (
	snapshotBackoff = 500 * time.Millisecond
	// After a pause of maxTransferPause, a transfer ignores its gate for as long.
	maxTransferPause = 5 * time.Second
	// transferQuorumTimeout is longer than a brief outage and its election.
	transferQuorumTimeout = 15 * time.Second
)

// SetTransferGate makes this member call waitForIdleTime before each step of a snapshot that it sends
// or compares. That must return when its context ends. It can at most halve a transfer's speed.
func (n *Node) SetTransferGate(waitForIdleTime func(context.Context) error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.waitForIdleTime = waitForIdleTime
}

// newTransferGate returns the function that one transfer calls before each step. It fails only if ctx has ended.
func (n *Node) newTransferGate(ctx context.Context) func() error {
	n.mutex.Lock()
	waitForIdleTime := n.waitForIdleTime
	n.mutex.Unlock()
	var resumeTime time.Time
	return func() error {
		if waitForIdleTime != nil && time.Now().After(resumeTime) {
			pauseContext, cancel := context.WithTimeout(ctx, maxTransferPause)
			defer cancel()
			if waitForIdleTime(pauseContext) != nil {
				resumeTime = time.Now().Add(maxTransferPause)
			}
		}
		return ctx.Err()
	}
}

// waitForQuorumLoss returns when ctx ends, or when no read has succeeded for transferQuorumTimeout after leadershipChanged.
func (n *Node) waitForQuorumLoss(ctx context.Context, leadershipChanged <-chan struct{}) {
	select {
	case <-leadershipChanged:
	case <-ctx.Done():
	}
	for readTime := time.Now(); time.Since(readTime) < transferQuorumTimeout && sleep(ctx, time.Second); {
		readContext, cancel := context.WithTimeout(ctx, QuorumTimeout)
		if n.ReadBarrier(readContext) == nil {
			readTime = time.Now()
		}
		cancel()
	}
}

// sendSnapshot goes on after a change of leader, since the state has only committed entries. It ends if this member then stays
// without a quorum: the transfer may fill a slow link that the quorum needs, and the receiver refuses a faster sender meanwhile.
func (n *Node) sendSnapshot(message outgoing, leadershipChanged <-chan struct{}) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	n.workers.Go(func() {
		n.waitForQuorumLoss(ctx, leadershipChanged)
		cancel()
	})
	start := time.Now()
	sender := snapshotSender{node: n, waitForGate: n.newTransferGate(ctx)}
	err := sender.sendState(ctx, message)
	if status.Code(err) != codes.Aborted {
		n.config.Logger.Info("snapshot transfer ended", "address", message.address, "duration", time.Since(start),
			"sent_bytes", sender.sentBytes, "skipped_bytes", sender.skippedBytes, "error", err)
	}
	if err != nil {
		sleep(ctx, snapshotBackoff)
	}
	n.step(func(c *core) { c.handleSnapshotSent(message.message, err) })
}

// snapshotSender is one transfer. It has sent sentBytes of keys and values, and the receiver already had skippedBytes.
type snapshotSender struct {
	node                    *Node
	waitForGate             func() error
	sentBytes, skippedBytes uint64
}

// sendState sends the whole state only if the receiver is empty, or runs release 94e35a2e.
func (s *snapshotSender) sendState(ctx context.Context, message outgoing) error {
	n := s.node
	envelope, err := encodeMessage(n.disk.log, message)
	if err != nil {
		return err
	}
	connection, err := dialPeer(n.config, message.address)
	if err != nil {
		return err
	}
	defer connection.Close()
	client := replicapb.NewPeerClient(connection)
	n.startKeepalive(ctx, client)
	err = s.sendDifference(ctx, client, envelope)
	if code := status.Code(err); code != codes.Unimplemented && code != codes.FailedPrecondition {
		return err
	}
	stream, err := client.InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	// Send returns io.EOF if the receiver failed, and CloseAndRecv returns the reason.
	err = n.disk.exportState(envelope, func(chunk *replicapb.Chunk) error { return s.sendChunk(chunk, stream.Send) })
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_, err = stream.CloseAndRecv()
	return err
}

func (s *snapshotSender) sendChunk(chunk *replicapb.Chunk, send func(*replicapb.Chunk) error) error {
	if err := s.waitForGate(); err != nil {
		return err
	}
	s.sentBytes += uint64(len(chunk.Pairs))
	s.node.metrics.sentBytes.Add(float64(len(chunk.Pairs)))
	return send(chunk)
}

// sendDifference returns nil once the receiver has installed the state.
func (s *snapshotSender) sendDifference(ctx context.Context, client replicapb.PeerClient, envelope *replicapb.Envelope) error {
	stream, err := client.UpdateSnapshot(ctx)
	if err != nil {
		return err
	}
	state, err := s.node.disk.newStateReader()
	if err != nil {
		return err
	}
	defer state.close()
	reader := differenceReader{stateReader: state}
	// Send returns io.EOF if the receiver failed, and Recv returns the reason after the last digest.
	for err = stream.Send(s.node.disk.newFirstChunk(envelope)); err == nil || errors.Is(err, io.EOF); {
		var digest *replicapb.RangeDigest
		if digest, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		err = reader.answerDigest(digest, func(chunk *replicapb.Chunk) error {
			if chunk.IsEqual {
				s.skippedBytes += digest.ByteCount
				s.node.metrics.skippedBytes.Add(float64(digest.ByteCount))
			}
			return s.sendChunk(chunk, stream.Send)
		})
	}
	return err
}

func (s peerServer) InstallSnapshot(stream replicapb.Peer_InstallSnapshotServer) error {
	n := s.node
	err := n.receiveSnapshot(stream.Recv, func(first *replicapb.Chunk) (*stagedSnapshot, error) {
		return n.disk.stageSnapshot(first, stream.Recv)
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(&replicapb.Done{})
}

func (s peerServer) UpdateSnapshot(stream replicapb.Peer_UpdateSnapshotServer) error {
	n := s.node
	err := n.receiveSnapshot(stream.Recv, func(*replicapb.Chunk) (*stagedSnapshot, error) {
		writer, err := n.disk.newDifferenceWriter(n.core.limits.rangeBytes)
		if err != nil {
			return nil, err
		}
		waitForGate := n.newTransferGate(stream.Context())
		for err == nil && !writer.isComplete() {
			// A member that is still applying its own log fails now, and not after the whole comparison.
			if err = errors.Join(waitForGate(), n.checkBase(writer.tables.staged.baseIndex)); err == nil {
				err = advanceDifference(writer, stream)
			}
		}
		return writer.finish(err)
	})
	if errors.Is(err, errEmptyBase) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}

// advanceDifference sends a digest if it may, and otherwise receives a chunk.
func advanceDifference(writer *differenceWriter, stream replicapb.Peer_UpdateSnapshotServer) error {
	if writer.canSendDigest() {
		digest, err := writer.computeNextDigest()
		if err != nil {
			return err
		}
		return stream.Send(digest)
	}
	chunk, err := stream.Recv()
	if err != nil {
		return err
	}
	return writer.addChunk(chunk)
}

func (n *Node) checkBase(baseIndex uint64) error {
	n.applierMutex.Lock()
	defer n.applierMutex.Unlock()
	return n.applier.checkBase(baseIndex)
}

// IsReceivingSnapshot reports whether the disk may hold the files of a snapshot beside the state.
func (n *Node) IsReceivingSnapshot() bool { return n.isStaging.Load() }

// receiveSnapshot calls stage with the first chunk, for one snapshot at a time, and installs the result.
// It removes the staged files whether or not they are installed.
func (n *Node) receiveSnapshot(receive func() (*replicapb.Chunk, error), stage func(*replicapb.Chunk) (*stagedSnapshot, error)) error {
	first, err := receive()
	if err != nil {
		return err
	}
	message, err := decodeMessage(first.Envelope)
	if err != nil {
		return err
	}
	if !n.stagingMutex.TryLock() {
		return status.Errorf(codes.Aborted, "member %s is receiving another snapshot", n.config.Self.Name)
	}
	defer n.stagingMutex.Unlock()
	var isRecipient, isReused bool
	n.step(func(c *core) {
		isRecipient = message.GetType() == raftpb.MsgSnap && c.isRecipient(first.Envelope, message)
		isReused = isRecipient && c.reuseSnapshot(first.Envelope, message)
	})
	if !isRecipient {
		return fmt.Errorf("member %s is not running with ID %d", n.config.Self.Name, message.GetTo())
	} else if isReused {
		return nil
	}
	n.isStaging.Store(true)
	defer n.isStaging.Store(false)
	// A disk that fills up would also stop the other groups that share it.
	if n.directory.lacksSpace(first.StateBytes) {
		_, _, _ = n.directory.deleteReplaceable(first.Envelope.Generation) // The staging then fails, and reports this error too.
	}
	snapshot, err := stage(first)
	if err != nil {
		err = errors.Join(err, n.disk.removeSnapshot())
		n.handleStagingError(first, err)
		return err
	}
	return errors.Join(n.installSnapshot(first.Envelope, message, snapshot), n.disk.removeSnapshot())
}

func (n *Node) installSnapshot(envelope *replicapb.Envelope, message *raftpb.Message, snapshot *stagedSnapshot) error {
	n.applierMutex.Lock()
	defer n.applierMutex.Unlock()
	if n.ctx.Err() != nil {
		return errStopped
	}
	if err := n.applier.install(n.ctx, snapshot); err != nil {
		if !errors.Is(err, errBaseChanged) {
			n.stop(err)
		}
		return err
	}
	n.metrics.installedSnapshots.Inc()
	n.step(func(c *core) { c.handleInstalled(envelope, message, snapshot.applied) })
	return nil
}
