package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// requestTicks limits the life of a proposal or read, since Raft drops some silently. A proposal also gets the time of its transfer.
	requestTicks = 400
	// requestIDBytes is the length of an encoded requestID.
	requestIDBytes = 16
)

// requestID identifies a proposal across members and restarts.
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

// appendEntryData appends command, and room for the requestID, to buffer.
func appendEntryData(buffer, command []byte) []byte {
	buffer = append(slices.Grow(buffer, len(command)+requestIDBytes), command...)
	return append(buffer, make([]byte, requestIDBytes)...)
}

// proposal is one call of Propose. finish is called exactly once, and must not block.
type proposal struct {
	finish       func(result any, err error)
	startTick    uint64
	timeoutTicks uint64
	size         int
}

// proposals holds this process's unfinished proposals, by requestID.sequence. pendingBytes is the
// sum of their sizes, and never exceeds limits.pendingBytes.
type proposals struct {
	sequence     uint64
	pending      map[uint64]*proposal
	pendingBytes int
}

// propose modifies data, which comes from appendEntryData, and does not retain it.
func (c *core) propose(data []byte, finish func(any, error)) {
	p := &c.proposals
	if p.pendingBytes+len(data) > c.limits.pendingBytes {
		finish(nil, fmt.Errorf("propose %d bytes with %d pending: %w", len(data), p.pendingBytes, ErrOverloaded))
		return
	}
	p.sequence++
	id := requestID{c.incarnation, p.sequence}
	copy(data[len(data)-requestIDBytes:], id.encode())
	if !c.isRaftLeader() {
		data = slices.Clone(data) // Raft copies what it appends, but not what it forwards.
	}
	if c.raft == nil || c.raft.Propose(data) != nil {
		finish(nil, fmt.Errorf("no leader accepts proposals: %w", ErrNoQuorum))
		return
	}
	transferredBytes := len(data)
	if !c.isRaftLeader() {
		transferredBytes *= 2 // to the leader and back
	}
	timeoutTicks := requestTicks + calculateTransferTicks(transferredBytes)
	p.pending[id.sequence] = &proposal{finish: finish, startTick: c.tickCount, timeoutTicks: timeoutTicks, size: len(data)}
	p.pendingBytes += len(data)
}

func (c *core) finishProposal(outcome applyOutcome) {
	if outcome.id.incarnation == c.incarnation {
		c.proposals.remove(outcome.id.sequence, outcome.result, nil)
	}
}

func (p *proposals) remove(sequence uint64, result any, err error) {
	if removed := p.pending[sequence]; removed != nil {
		delete(p.pending, sequence)
		p.pendingBytes -= removed.size
		removed.finish(result, err)
	}
}

func (c *core) failProposals() {
	for sequence := range c.proposals.pending {
		c.proposals.remove(sequence, nil, fmt.Errorf("the leader changed during the proposal: %w", ErrNoQuorum))
	}
}

func (c *core) expireProposals() {
	for sequence, pending := range c.proposals.pending {
		if c.tickCount-pending.startTick > pending.timeoutTicks {
			timeout := time.Duration(pending.timeoutTicks) * tickInterval
			c.proposals.remove(sequence, nil, fmt.Errorf("a command of %d bytes was not applied within %v; check the peer links and the disks", pending.size, timeout))
		}
	}
}
