package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file converts Raft's Ready values into the core's output.

// takeOutput returns the I/O that the events since the last call require.
func (c *core) takeOutput() output {
	c.collectOutput()
	result := c.output
	c.output = output{}
	return result
}

// collectOutput adds the I/O of the last event to c.output.
func (c *core) collectOutput() {
	for c.raft != nil {
		c.updateLeadership()
		c.advanceReads()
		if !c.raft.HasReady() {
			break
		}
		c.handleReady(c.raft.Ready())
	}
	c.releaseAppends()
}

func (c *core) handleReady(ready raft.Ready) {
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgVote:
			// A vote request waits for the sync of its term. A voter that loses
			// its disk can then recover that term from the candidate.
			voteRequests = append(voteRequests, message)
		case raftpb.MsgApp:
			c.queuedAppends = append(c.queuedAppends, message)
		case raftpb.MsgStorageAppend:
			c.appendToLog(ready, append(voteRequests, message.Responses...))
		case raftpb.MsgStorageApply:
			c.output.applies = append(c.output.applies, message.Entries...)
		default:
			c.sendRaft(message)
		}
	}
	for _, state := range ready.ReadStates {
		c.handleReadState(state)
	}
}

// appendToLog updates c.log at once, and delivers responses only after this write and every
// earlier one is synced.
func (c *core) appendToLog(ready raft.Ready, responses []*raftpb.Message) {
	write := &logWrite{entries: ready.Entries, responses: responses}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		write.isVoteChanged = state.GetTerm() != c.log.hardState.term || state.GetVote() != c.log.hardState.vote
		c.log.hardState = hardState{state.GetTerm(), state.GetVote(), state.GetCommit()}
	}
	if snapshot := ready.Snapshot; !raft.IsEmptySnap(snapshot) {
		c.applied = position{snapshot.Metadata.GetTerm(), snapshot.Metadata.GetIndex()}
		c.membership = &replicapb.Membership{}
		c.fail(proto.Unmarshal(snapshot.Data, c.membership))
		c.log.reset(c.applied)
		write.base = new(c.applied)
		write.truncateIndex = c.applied.index + 1
	}
	if len(ready.Entries) > 0 {
		if firstIndex := ready.Entries[0].GetIndex(); firstIndex <= c.log.lastIndex() {
			write.truncateIndex = firstIndex
		}
		c.log.append(ready.Entries, c.rankEntry, c.limits.cacheBytes)
	}
	// A new commit index is stored with the next entries.
	if !write.needsSync() && c.leadership.pendingWriteCount == 0 {
		c.deliverResponses(responses)
		return
	}
	c.write(write)
}

func (c *core) write(write *logWrite) {
	write.hardState = c.log.hardState
	c.leadership.recordWrite(write)
	c.output.writes = append(c.output.writes, write)
}

func (c *core) sendRaft(message *raftpb.Message) {
	envelope := &replicapb.Envelope{}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if c.isBelowFloor(message) {
			return
		}
	case raftpb.MsgHeartbeat:
		if !c.isRaftLeader() {
			return // This member has just stepped down, and no longer knows what the receiver acknowledged.
		}
		c.annotateHeartbeat(message)
		envelope.CommitIndex = c.log.hardState.commit
		envelope.ReplicatedIndex = c.findReplicatedIndex()
		envelope.SilenceMilliseconds = uint32(c.findLongestSilence()) * uint32(tickInterval.Milliseconds())
		envelope.StallPercent = new(c.stalls.reportPercent())
	case raftpb.MsgHeartbeatResp:
		envelope.StallPercent, envelope.CoreCount = new(c.stalls.reportPercent()), c.stalls.coreCount
		// A leader that ignores StallPercent hands over only to a member that reports a recent AppliedIndex.
		if c.peers[message.GetTo()].stallPercent != nil || *envelope.StallPercent < maxPreferredPercent {
			envelope.AppliedIndex = c.applied.index
		}
		envelope.Last = c.log.lastPosition().encode()
	}
	if address := c.findPeer(message.GetTo()).address; address != "" && c.mayContact(address) {
		c.send(address, envelope, message)
	}
}

func (c *core) send(address string, envelope *replicapb.Envelope, message *raftpb.Message) {
	c.output.messages = append(c.output.messages, outgoing{address, c.stampEnvelope(envelope), message})
}

// stampEnvelope names this member as the sender of envelope.
func (c *core) stampEnvelope(envelope *replicapb.Envelope) *replicapb.Envelope {
	envelope.GroupId = c.identity.GetGroupId()
	envelope.Generation = c.identity.GetGeneration()
	envelope.IsInactive = c.mayBeInactive()
	envelope.FromId = c.id()
	envelope.FromName = c.self.Name
	envelope.FromAddress = c.self.Address
	return envelope
}
