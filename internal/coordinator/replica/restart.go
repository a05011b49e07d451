package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file holds the restart rule. A member cannot tell whether its disk is older
// than its last vote or acknowledgement, so it assumes that on every start, and
// recovers an upper bound of both from the other members.
// journal/restart-rule.md gives the argument for each part.

// probeSource distinguishes a member from a retired or empty process of the same name.
type probeSource struct {
	name string
	id   uint64
	// address is set only for an empty process, which has no ID.
	address string
}

// probing collects the replies that a restarted member needs before it starts Raft.
type probing struct {
	// replies has each source's reply with the lowest last position.
	replies map[probeSource]*replicapb.ProbeReply
	// membership is the newest one in any reply.
	membership *replicapb.Membership
	// fenceTerm, if not zero, is the term that the sender of each reply has synced.
	fenceTerm uint64
	// isInProgress is the last result of needsProbes, which scans the unapplied entries.
	isInProgress bool
}

// computeFloor returns a position at or beyond every entry that this member may have
// acknowledged before it started and that may be committed.
func (c *core) computeFloor() position {
	var floor position
	replies, _ := c.matchReplies()
	for _, reply := range replies {
		if last := decodePosition(reply.Last); floor.isBefore(last) {
			floor = last
		}
	}
	return floor
}

// isBelowFloor reports whether a vote request, this member's own or another's,
// comes from a log that may lack such an entry.
func (c *core) isBelowFloor(request *raftpb.Message) bool {
	return position{request.GetLogTerm(), request.GetIndex()}.isBefore(c.computeFloor())
}

func (c *core) isCatchingUp() bool { return c.log.lastPosition().isBefore(c.computeFloor()) }

// needsProbes reports whether this member needs anything from a reply. That includes
// being below the floor, because the peer that set it may lose those entries.
func (c *core) needsProbes() bool {
	return c.raft == nil || c.isCatchingUp() || c.isLeaderless() || len(c.listOlderMembers()) > 0 || c.isWatchingAbsentMembers() ||
		!isPublished(findMember(c.committedMembership(), c.self.Name), c.self.Address, c.self.Metadata)
}

func (c *core) probePeers() {
	c.adoptNewerGeneration()
	c.forgetReplacedMembers()
	c.finishProbing()
	if c.probing.isInProgress = c.needsProbes(); !c.probing.isInProgress {
		return
	}
	membership := c.committedMembership()
	addresses := slices.AppendSeq(slices.Clone(c.seeds), maps.Keys(c.listOlderMembers()))
	for _, member := range membership.GetMembers() {
		addresses = append(addresses, member.Address, cmp.Or(c.peers[member.Id].address, member.Address))
	}
	slices.Sort(addresses)
	probe := &replicapb.Probe{Incarnation: c.incarnation, Metadata: c.self.Metadata, FenceTerm: c.probing.fenceTerm}
	for _, address := range slices.Compact(addresses) {
		if address != c.self.Address && c.mayContact(address) {
			c.send(address, &replicapb.Envelope{Probe: probe}, nil)
		}
	}
	c.updateMember(c.stampEnvelope(&replicapb.Envelope{Probe: probe}))
}

func (c *core) replyToProbe(address string, incarnation uint64) {
	c.send(address, &replicapb.Envelope{ProbeReply: &replicapb.ProbeReply{
		IsEstablished: c.isEstablished(),
		SyncedTerm:    c.leadership.syncedTerm,
		Incarnation:   incarnation,
		Term:          c.log.hardState.term,
		Last:          c.log.lastPosition().encode(),
		Membership:    c.committedMembership(),
	}}, nil)
}

func (c *core) handleProbeReply(envelope *replicapb.Envelope) {
	reply := envelope.ProbeReply
	self := findMember(reply.Membership, c.self.Name)
	if c.identity == nil {
		if err := c.checkSharedKeys(reply.Membership, c.self.Name, c.self.Metadata); err != nil && self != nil {
			c.fail(err)
		} else if self.GetIncarnation() == c.incarnation {
			c.join(envelope, self.Id)
		}
		return
	}
	if self.GetId() > c.id() {
		c.fail(fmt.Errorf("ID %d of member %s was replaced by ID %d: %w", c.id(), c.self.Name, self.Id, ErrReopen))
		return
	}
	// An empty process needs no fence, since it can neither vote nor acknowledge.
	if reply.Incarnation != c.incarnation || envelope.FromId != 0 && reply.SyncedTerm < c.probing.fenceTerm {
		return
	}
	source := probeSource{name: envelope.FromName, id: envelope.FromId}
	if source.id == 0 {
		source.address = envelope.FromAddress
	}
	// Any reply since the start is a valid bound, so the lowest one is kept.
	if previous := c.probing.replies[source]; previous == nil || decodePosition(reply.Last).isBefore(decodePosition(previous.Last)) {
		c.probing.replies[source] = reply
	}
	c.probing.membership = selectNewest(c.probing.membership, reply.Membership)
	c.finishProbing()
}

// join starts Raft under an ID that has never voted or acknowledged.
func (c *core) join(envelope *replicapb.Envelope, id uint64) {
	c.logger.Info("joined the group as a learner", "id", id)
	c.identity = &replicapb.Identity{
		GroupId:    envelope.GroupId,
		Generation: envelope.Generation,
		Id:         id,
		Name:       c.self.Name,
		Membership: envelope.ProbeReply.Membership,
	}
	c.write(&logWrite{identity: c.identity})
	c.startRaft()
}

// matchReplies returns the reply of each other member, and the names that
// have none. Learners count, since one may have been promoted without the
// knowledge of any member that has replied. An empty process replies for a member
// only from that member's address: elsewhere, the member may still have its data.
func (c *core) matchReplies() (replies []*replicapb.ProbeReply, missingNames []string) {
	for _, member := range c.committedMembership().GetMembers() {
		// A reply as an empty process overrides one from before the disk was lost.
		reply := cmp.Or(c.probing.replies[probeSource{name: member.Name, address: member.Address}],
			c.probing.replies[probeSource{name: member.Name, id: member.Id}])
		switch {
		case member.Name == c.self.Name:
		case reply != nil:
			replies = append(replies, reply)
		// A skipped member still gets time to reply, in case it is up after all.
		case c.tickCount < activeTicks || !slices.Contains(c.identity.GetSkippedNames(), member.Name):
			missingNames = append(missingNames, member.Name)
		}
	}
	return replies, missingNames
}

// finishProbing starts Raft once every other member has replied, or enough of them are fenced.
func (c *core) finishProbing() {
	if c.raft != nil || c.identity == nil {
		return
	}
	replies, missingNames := c.matchReplies()
	if len(missingNames) > 0 && !c.advanceFence(replies) {
		return
	}
	if err := c.checkSharedKeys(c.committedMembership(), c.self.Name, c.self.Metadata); err != nil {
		c.fail(err)
		return
	}
	state := &c.log.hardState
	for _, reply := range replies {
		if reply.Term > state.term {
			state.term = reply.Term
			state.vote = raft.None
		}
	}
	// The disk may also predate a vote in its own term.
	if state.vote == raft.None {
		state.vote = c.id()
	}
	c.identity = proto.CloneOf(c.identity)
	c.identity.SkippedNames = nil
	c.write(&logWrite{identity: c.identity})
	c.logger.Info("probed the other members", "term", state.term, "last_index", c.log.lastIndex(), "floor_index", c.computeFloor().index)
	c.startRaft()
}

// releaseAppends sends the leader's queued entries, but only committed ones to a
// learner or to a member that is being replaced. On a learner, which cannot
// campaign, others could set a floor that no voter reaches. And a replaced member
// discards its data, so the others must commit its replacement without it.
func (c *core) releaseAppends() {
	if len(c.queuedAppends) == 0 {
		return
	}
	state := c.log.hardState
	proposed := selectNewest(c.membership, c.log.findMembership(c.applied.index, c.log.lastIndex()))
	c.queuedAppends = slices.DeleteFunc(c.queuedAppends, func(message *raftpb.Message) bool {
		if !c.isRaftLeader() || message.GetTerm() != state.term {
			return true
		}
		isStableVoter := hasVoter(c.membership, message.GetTo()) && hasVoter(proposed, message.GetTo())
		if !isStableVoter && message.GetIndex()+uint64(len(message.Entries)) > state.commit {
			return false
		}
		message.Commit = &state.commit
		c.sendRaft(message)
		return true
	})
}

func (c *core) logWaiting() {
	if c.identity == nil {
		c.logger.Warn("this member is empty and no leader has admitted it; the others need a quorum, and its predecessor must be stopped", "seeds", c.seeds)
		return
	}
	_, names := c.matchReplies()
	c.logger.Warn("waiting for replies from the other members; start them, or see `sketchmon recover --help`. "+
		"If they run, they have another cluster's data than this member, as when its directory is from a later `sketchmon init`", "waiting_for", names)
}

// annotateHeartbeat adds the position of the last entry that the receiver has
// acknowledged. Its term is zero if that entry is compacted.
func (c *core) annotateHeartbeat(heartbeat *raftpb.Message) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == heartbeat.GetTo() {
			term, _ := c.log.Term(progress.Match)
			heartbeat.Index = new(progress.Match)
			heartbeat.LogTerm = &term
		}
	})
}

// checkHeartbeat removes the commit index from a heartbeat unless the log has the
// entry that the leader assumes. Raft would commit any entry at that index.
func (c *core) checkHeartbeat(envelope *replicapb.Envelope, heartbeat *raftpb.Message) {
	acknowledged := position{heartbeat.GetLogTerm(), heartbeat.GetIndex()}
	if acknowledged.index <= c.log.hardState.commit || c.log.contains(acknowledged) {
		return
	}
	heartbeat.Commit = nil
	if acknowledged.term != 0 {
		c.send(envelope.FromAddress, &replicapb.Envelope{RolledBackTerm: heartbeat.GetTerm()}, nil)
	}
}

// handleRollback makes the leader campaign for a new term at once, because Raft
// never lowers a follower's match index within a term.
func (c *core) handleRollback(envelope *replicapb.Envelope) {
	term := envelope.RolledBackTerm
	if !c.isRaftLeader() || term != c.log.hardState.term {
		return
	}
	c.logger.Warn("a member lost entries that it acknowledged; starting a new term", "member", envelope.FromName, "term", term)
	// The higher term makes this member a follower, which then obeys the message.
	_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(c.id()), Term: new(term + 1)})
}
