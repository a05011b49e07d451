package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file holds linearizable reads. journal/read-barrier.md gives the argument for each shortcut.

const (
	// QuorumTimeout is how long a read waits for a leader's confirmation. It outlasts an election.
	QuorumTimeout  = quorumTicks * tickInterval
	quorumTicks    = 80
	readRetryTicks = 4
	// maxReadRoundCount limits the rounds in flight. Further reads share the next one.
	maxReadRoundCount = 3
)

// read is one call of ReadBarrier. finish is called exactly once, and must not block.
type read struct {
	finish    func(result any, err error)
	startTick uint64
	// maxRank is the highest rank of a command that the read must see.
	maxRank uint64
	// round is the first one that starts after the read. Its reply, or a later one's, confirms the read.
	round uint64
	// index is the applied index that a confirmed read waits for.
	index uint64
}

// reads holds the unfinished reads. A read is in unconfirmed until a leader answers its round, and
// then in confirmed until its index is applied.
type reads struct {
	// unconfirmed ascends by round.
	unconfirmed, confirmed []*read
	// confirmedRound never exceeds startedRound.
	startedRound, confirmedRound uint64
	// retryTick is when an unconfirmed read starts another round, in case a message was lost.
	retryTick uint64
}

// readContext is the part of a round's request that its reply repeats.
type readContext struct {
	Incarnation, Round uint64
	// AppliedIndex is the reader's. No entry from there to the reply's index has a rank below MinRank.
	AppliedIndex, MinRank uint64
}

func (r readContext) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, r) // The type has a fixed size.
	return encoded
}

// decodeReadContext returns the zero value, which confirms nothing, if encoded is too short.
func decodeReadContext(encoded []byte) (decoded readContext) {
	_, _ = binary.Decode(encoded, binary.BigEndian, &decoded)
	return decoded
}

func (c *core) read(maxRank uint64, finish func(any, error)) {
	if c.tickCount-c.leadership.leaderTick > quorumTicks && c.leadership.leaderID == raft.None {
		finish(nil, fmt.Errorf("member %s is %s and has no leader: %w", c.self.Name, c.getState(), ErrNoQuorum))
		return
	}
	r := &c.reads
	r.unconfirmed = append(r.unconfirmed, &read{finish: finish, startTick: c.tickCount, maxRank: maxRank, round: r.startedRound + 1})
}

func (c *core) advanceReads() {
	r := &c.reads
	r.confirmed = finishReads(r.confirmed, nil, func(pending *read) bool { return pending.index <= c.applied.index })
	// A leader must first apply an entry of its own term. Raft enforces that except
	// for a sole voter, whose commit index may have reverted in a crash.
	if len(r.unconfirmed) == 0 || c.leadership.leaderID == raft.None || c.isRaftLeader() != c.leadership.view.IsLeader {
		return
	}
	hasNewRead := r.unconfirmed[len(r.unconfirmed)-1].round > r.startedRound
	if hasNewRead && r.startedRound-r.confirmedRound < maxReadRoundCount || c.tickCount >= r.retryTick {
		r.startedRound++
		r.retryTick = c.tickCount + readRetryTicks
		c.raft.ReadIndex(readContext{Incarnation: c.incarnation, Round: r.startedRound, AppliedIndex: c.applied.index}.encode())
	}
}

// formsQuorumWith reports whether this member and the one with the given ID are a majority of the voters.
func (c *core) formsQuorumWith(id uint64) bool {
	return hasVoter(c.membership, c.id()) && hasVoter(c.membership, id) && len(buildConfState(c.membership).Voters) <= 3
}

// confirmRead answers a follower's request without the heartbeat round that Raft would add. The
// request shows that the follower was in no later term than this leader after its read began.
func (c *core) confirmRead(request *raftpb.Message) {
	state := c.log.hardState
	context := decodeReadContext(request.Entries[0].Data)
	context.MinRank = c.findMinRank(context.AppliedIndex, state.commit)
	c.sendRaft(&raftpb.Message{
		Type:    raftpb.MsgReadIndexResp.Enum(),
		From:    new(c.id()),
		To:      request.From,
		Term:    &state.term,
		Index:   &state.commit,
		Entries: []*raftpb.Entry{{Data: context.encode()}},
	})
}

// rankEntry returns 0, which every read waits for, unless entry is a command and there is a Config.RankCommand.
func (c *core) rankEntry(entry *raftpb.Entry) uint64 {
	if command, _ := splitEntryData(entry.Data); c.rankCommand != nil && entry.GetType() == raftpb.EntryNormal && len(command) > 0 {
		return c.rankCommand(command)
	}
	return 0
}

// findMinRank returns a lower bound on the ranks of the committed entries (low, high].
func (c *core) findMinRank(low, high uint64) uint64 {
	if low < c.log.base.index || high > c.log.hardState.commit {
		return 0
	}
	minRank := uint64(math.MaxUint64)
	for index := low + 1; index <= high && minRank > 0; index++ {
		minRank = min(minRank, c.log.record(index).rank)
	}
	return minRank
}

func (c *core) handleReadState(state raft.ReadState) {
	r := &c.reads
	context := decodeReadContext(state.RequestCtx)
	if context.Incarnation != c.incarnation {
		return
	}
	r.confirmedRound = max(r.confirmedRound, context.Round)
	minRank := max(context.MinRank, c.findMinRank(c.applied.index, state.Index))
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(pending *read) bool {
		if pending.round > context.Round {
			return false
		}
		if pending.maxRank >= minRank {
			pending.index = state.Index
		}
		r.confirmed = append(r.confirmed, pending)
		return true
	})
}

var errRequestTimeout = fmt.Errorf("the request was not applied within %v: %w", requestTicks*tickInterval, ErrNoQuorum)

var errQuorumTimeout = fmt.Errorf("no leader confirmed the read within %v: %w", QuorumTimeout, ErrNoQuorum)

func (c *core) expireReads() {
	r := &c.reads
	r.unconfirmed = finishReads(r.unconfirmed, errQuorumTimeout, func(pending *read) bool { return c.tickCount-pending.startTick > quorumTicks })
	r.confirmed = finishReads(r.confirmed, errRequestTimeout, func(pending *read) bool { return c.tickCount-pending.startTick > requestTicks })
}

// finishReads finishes the selected reads with err and returns the others.
func finishReads(reads []*read, err error, isSelected func(*read) bool) []*read {
	return slices.DeleteFunc(reads, func(pending *read) bool {
		if !isSelected(pending) {
			return false
		}
		pending.finish(nil, err)
		return true
	})
}
