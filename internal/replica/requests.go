package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// requestTicks limits the life of a proposal or read, since Raft drops some silently.
	requestTicks = 400
	// A read waits quorumTicks for a leader's confirmation, which outlasts an election.
	quorumTicks    = 80
	readRetryTicks = 4
	// requestIDBytes is the length of an encoded requestID.
	requestIDBytes = 16
)

// requestID identifies a proposal or a read round across members and restarts.
type requestID struct{ incarnation, sequence uint64 }

func (id requestID) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.incarnation), id.sequence)
}

// splitEntryData separates a normal entry's command from its trailing requestID.
// The ID is zero for an empty entry.
func splitEntryData(data []byte) ([]byte, requestID) {
	length := len(data) - requestIDBytes
	if length < 0 {
		return nil, requestID{}
	}
	return data[:length:length], requestID{binary.BigEndian.Uint64(data[length:]), binary.BigEndian.Uint64(data[length+8:])}
}

// newEntryData copies command and leaves room for the requestID.
func newEntryData(command []byte) []byte {
	return bytes.Join([][]byte{command, make([]byte, requestIDBytes)}, nil)
}

// request is a proposal or a read. finish is called exactly once, and must not block.
type request struct {
	finish    func(result any, err error)
	startTick uint64
	// size is a proposal's length, and index the applied index that a confirmed read waits for.
	size  int
	index uint64
}

type requests struct {
	sequence     uint64
	proposals    map[uint64]*request
	pendingBytes int

	// A read is queued until the next round starts, joins that round, and is confirmed
	// by the round's reply. One round at a time serves any number of reads.
	queuedReads, roundReads, confirmedReads []*request
	round                                   requestID
	retryTick                               uint64
}

func (c *core) newRequestID() requestID {
	c.requests.sequence++
	return requestID{c.incarnation, c.requests.sequence}
}

// propose takes ownership of data, which comes from newEntryData.
func (c *core) propose(data []byte, finish func(any, error)) {
	r := &c.requests
	if r.pendingBytes+len(data) > c.limits.pendingBytes {
		finish(nil, fmt.Errorf("propose %d bytes with %d pending: %w", len(data), r.pendingBytes, ErrOverloaded))
		return
	}
	id := c.newRequestID()
	copy(data[len(data)-requestIDBytes:], id.encode())
	if c.raft == nil || c.raft.Propose(data) != nil {
		finish(nil, fmt.Errorf("no leader accepts proposals: %w", ErrNoQuorum))
		return
	}
	r.proposals[id.sequence] = &request{finish: finish, startTick: c.tickCount, size: len(data)}
	r.pendingBytes += len(data)
}

func (c *core) finishProposal(outcome applyOutcome) {
	if outcome.id.incarnation == c.incarnation {
		c.requests.removeProposal(outcome.id.sequence, outcome.result, nil)
	}
}

func (r *requests) removeProposal(sequence uint64, result any, err error) {
	if proposal := r.proposals[sequence]; proposal != nil {
		delete(r.proposals, sequence)
		r.pendingBytes -= proposal.size
		proposal.finish(result, err)
	}
}

func (c *core) failProposals() {
	for sequence := range c.requests.proposals {
		c.requests.removeProposal(sequence, nil, fmt.Errorf("the leader changed during the proposal: %w", ErrNoQuorum))
	}
}

func (c *core) read(finish func(any, error)) {
	if c.tickCount-c.leadership.leaderTick > quorumTicks && c.leadership.leaderID == raft.None {
		finish(nil, fmt.Errorf("member %s is %s and has no leader: %w", c.self.Name, c.getState(), ErrNoQuorum))
		return
	}
	c.requests.queuedReads = append(c.requests.queuedReads, &request{finish: finish, startTick: c.tickCount})
}

func (c *core) advanceReads() {
	r := &c.requests
	r.confirmedReads = finishReads(r.confirmedReads, nil, func(read *request) bool { return read.index <= c.applied.index })
	if len(r.roundReads) == 0 && len(r.queuedReads) > 0 {
		r.roundReads, r.queuedReads = r.queuedReads, nil
		r.round, r.retryTick = c.newRequestID(), 0
	}
	// A leader must first apply an entry of its own term. Raft enforces that except
	// for a sole voter, whose commit index may have reverted in a crash.
	isLeaderReady := c.leadership.leaderID != raft.None && c.isRaftLeader() == c.leadership.view.IsLeader
	if len(r.roundReads) > 0 && c.tickCount >= r.retryTick && isLeaderReady {
		r.retryTick = c.tickCount + readRetryTicks
		c.raft.ReadIndex(r.round.encode())
	}
}

func (c *core) handleReadState(state raft.ReadState) {
	r := &c.requests
	if _, id := splitEntryData(state.RequestCtx); id != r.round {
		return
	}
	for _, read := range r.roundReads {
		read.index = state.Index
	}
	r.confirmedReads, r.roundReads = append(r.confirmedReads, r.roundReads...), nil
}

var (
	errQuorumTimeout  = fmt.Errorf("no leader confirmed the read within %v: %w", quorumTicks*tickInterval, ErrNoQuorum)
	errRequestTimeout = fmt.Errorf("the request was not applied within %v: %w", requestTicks*tickInterval, ErrNoQuorum)
)

func (c *core) expireRequests() {
	r := &c.requests
	isOlderThan := func(ticks uint64) func(*request) bool {
		return func(pending *request) bool { return c.tickCount-pending.startTick > ticks }
	}
	r.queuedReads = finishReads(r.queuedReads, errQuorumTimeout, isOlderThan(quorumTicks))
	r.roundReads = finishReads(r.roundReads, errQuorumTimeout, isOlderThan(quorumTicks))
	r.confirmedReads = finishReads(r.confirmedReads, errRequestTimeout, isOlderThan(requestTicks))
	for sequence, proposal := range r.proposals {
		if isOlderThan(requestTicks)(proposal) {
			r.removeProposal(sequence, nil, errRequestTimeout)
		}
	}
}

// finishReads finishes the selected reads with err and returns the others.
func finishReads(reads []*request, err error, isSelected func(*request) bool) []*request {
	return slices.DeleteFunc(reads, func(read *request) bool {
		if !isSelected(read) {
			return false
		}
		read.finish(nil, err)
		return true
	})
}
