package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader whose disk is stallTicks behind a follower's transfers leadership.
	stallTicks = 40
	// A leader does not transfer for slowDiskTicks after a sign that the other disks are no faster.
	slowDiskTicks = 400
)

// leadership is the part of the core that follows the leader and decides when to transfer the
// leadership. Each field that ends in Tick is a value of core.tickCount.
type leadership struct {
	view              Leadership
	leaderID, votedID uint64
	// previousLeaderID is the last leader other than this member, or raft.None.
	previousLeaderID uint64
	// changeTick is when the term or the leader last changed, membershipTick when the
	// membership did, and leaderTick when a leader was last known.
	changeTick, membershipTick, leaderTick uint64
	// abortTick, if not zero, is when to abort the transfer that is in progress.
	abortTick uint64
	// promotionIndex is the commit index at the last call of promoteLearner.
	promotionIndex uint64
	// placementIndex is the commit index at the last call of transferToPreferred.
	placementIndex uint64

	// pendingWriteCount is the log writes that are requested and not yet synced, and
	// pendingVoteCount those of them that change the term or the vote.
	pendingWriteCount, pendingVoteCount int
	// syncedTerm is the highest term that this process has synced.
	syncedTerm uint64
	// stalledTicks counts the ticks, since the last write completed, in which a
	// follower had synced the whole log and this leader had not.
	stalledTicks int
	// probeIndex was the last index at probeTick. transferTick is the first tick at which a stall causes a transfer.
	probeIndex, probeTick, transferTick uint64
}

func (l *leadership) recordWrite(write *logWrite) {
	l.pendingWriteCount++
	if write.isVoteChanged {
		l.pendingVoteCount++
	}
}

func (l *leadership) recordWritten(write *logWrite) {
	l.pendingWriteCount--
	if write.isVoteChanged {
		l.pendingVoteCount--
	}
	if write.needsSync() {
		l.syncedTerm = max(l.syncedTerm, write.hardState.term)
	}
	l.stalledTicks = 0
}

// isRaftLeader, unlike Leadership.IsLeader, is true as soon as the election is won.
func (c *core) isRaftLeader() bool { return c.raft != nil && c.leadership.leaderID == c.id() }

func (c *core) tickLeadership() {
	l := &c.leadership
	if l.leaderID != raft.None {
		l.leaderTick = c.tickCount
	}
	if l.abortTick == c.tickCount && c.isRaftLeader() {
		c.raft.TransferLeader(c.id())
	}
	c.leaveStalledDisk()
}

// updateLeadership follows Raft's state, and fails the proposals of a past leader.
func (c *core) updateLeadership() {
	l := &c.leadership
	status := c.raft.BasicStatus()
	if status.GetTerm() != l.view.Term || status.GetVote() != l.votedID || status.Lead != l.leaderID && status.Lead != raft.None {
		l.votedID = status.GetVote()
		c.resetElection(status.Lead != raft.None)
	}
	if status.Lead != l.leaderID || status.GetTerm() != l.view.Term {
		if l.leaderID = status.Lead; l.leaderID != raft.None {
			l.leaderTick = c.tickCount
		}
		if l.leaderID != raft.None && l.leaderID != c.id() {
			l.previousLeaderID = l.leaderID
		}
		l.abortTick = 0
		l.changeTick = c.tickCount
		c.failProposals()
		c.reads.retryTick = 0
	}
	view := Leadership{Term: status.GetTerm(), Leader: c.findPeer(status.Lead).name, IsCopy: c.isCopy()}
	view.IsLeader = c.isRaftLeader() && c.applied.term == view.Term
	if view.Leader != l.view.Leader {
		c.logger.Info("leader changed", "leader", view.Leader, "term", view.Term)
	}
	l.view = view
}

// visitActiveFollowers does nothing unless this member leads.
func (c *core) visitActiveFollowers(visit func(id uint64, progress tracker.Progress)) {
	if !c.isRaftLeader() {
		return
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.id() && c.isActive(id) {
			visit(id, progress)
		}
	})
}

// findSuccessor returns the active voter with the longest synced log, or raft.None.
func (c *core) findSuccessor() (successorID, matchIndex uint64) {
	c.visitActiveFollowers(func(id uint64, progress tracker.Progress) {
		isBetter := successorID == raft.None || progress.Match > matchIndex ||
			progress.Match == matchIndex && c.rankMember(c.peers[id].name) < c.rankMember(c.peers[successorID].name)
		if !progress.IsLearner && isBetter {
			successorID = id
			matchIndex = progress.Match
		}
	})
	return successorID, matchIndex
}

// transferLeadership reports whether this member leads and has a successor.
func (c *core) transferLeadership() bool {
	successorID, _ := c.findSuccessor()
	return c.startTransfer(successorID)
}

// startTransfer does nothing and returns false if successorID is raft.None.
func (c *core) startTransfer(successorID uint64) bool {
	if successorID != raft.None {
		c.leadership.abortTick = c.tickCount + minElectionTicks
		c.raft.TransferLeader(successorID)
	}
	return successorID != raft.None
}

// leaveStalledDisk hands over if only this leader's disk has stalled. The leader
// can commit without its disk, but cannot apply or acknowledge.
func (c *core) leaveStalledDisk() {
	l := &c.leadership
	_, matchIndex := c.findSuccessor()
	c.detectSlowDisks(matchIndex)
	if l.pendingWriteCount == 0 || matchIndex < c.log.lastIndex() || !c.isRaftLeader() || c.tickCount < l.transferTick {
		return
	}
	if l.stalledTicks++; l.stalledTicks >= stallTicks {
		c.logger.Warn("transferring leadership because a log write has stalled", "duration", stallTicks*tickInterval)
		l.stalledTicks = 0
		c.transferLeadership()
	}
}

// detectSlowDisks postpones transfers if an entry takes stallTicks to reach the disk of the
// best follower, whose match index is matchIndex. That follower would make no better leader.
func (c *core) detectSlowDisks(matchIndex uint64) {
	l := &c.leadership
	if matchIndex >= l.probeIndex || !c.isRaftLeader() {
		l.probeIndex = c.log.lastIndex()
		l.probeTick = c.tickCount
	} else if c.tickCount-l.probeTick >= stallTicks {
		l.transferTick = c.tickCount + slowDiskTicks
	}
}

func (c *core) getStatus() Status {
	view := c.leadership.view
	status := Status{
		Name:         c.self.Name,
		State:        c.getState(),
		Term:         c.log.hardState.term,
		Leader:       view.Leader,
		CommitIndex:  c.log.hardState.commit,
		AppliedIndex: c.applied.index,
		IsCopy:       c.isCopy(),
		Generation:   c.identity.GetGeneration(),
	}
	var progress map[uint64]tracker.Progress
	if c.raft != nil {
		progress = c.raft.Status().Progress
	} else if c.identity != nil {
		_, status.WaitingFor = c.matchReplies()
	}
	for _, member := range c.committedMembership().GetMembers() {
		status.Members = append(status.Members, MemberStatus{
			Member:     Member{member.Name, member.Address, member.Metadata},
			ID:         member.Id,
			IsVoter:    member.IsVoter,
			MatchIndex: progress[member.Id].Match,
			IsActive:   c.isRaftLeader() && c.isActive(member.Id),
		})
	}
	return status
}

func (c *core) getState() string {
	switch {
	case c.identity == nil:
		return "joining"
	case c.raft == nil:
		return "probing"
	case c.isRaftLeader():
		return "leader"
	case !hasVoter(c.membership, c.id()):
		return "learner"
	case c.isCatchingUp():
		return "catching_up"
	case c.isLagging():
		return "lagging"
	case c.raft.BasicStatus().RaftState == raft.StateFollower:
		return "follower"
	}
	return "candidate"
}
