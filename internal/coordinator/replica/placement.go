package replica

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file places the leaders of groups that share machines, and replaces a slow leader.

const (
	// A member is stable once it has been in contact for stableTicks without a restart.
	stableTicks = 800
	// A member has caught up if it has applied all but maxLagCount of the committed entries.
	maxLagCount = 8
)

// SetLeaderPreference lists names of members, from the most preferred leader on. It orders the campaigns
// at a start and after the leader's failure. Give every member the same list. Without one, IDs order them.
func (n *Node) SetLeaderPreference(names []string) {
	n.step(func(c *core) { c.leaderPreference = names })
}

// TransferToPreferred starts to transfer the leadership to the first member of the preference
// that is stable and has caught up, if this member leads and comes later. It reports whether it did.
// A transfer refuses proposals for about three round trips, so call it between bursts, on every member.
// The members with excludedNames are passed over, and if this member is one, it counts as the last.
// So does a slow leader. A member that is often stalled takes over only from a much slower or an excluded one.
func (n *Node) TransferToPreferred(excludedNames ...string) (isStarted bool) {
	n.step(func(c *core) { isStarted = c.transferToPreferred(excludedNames...) })
	return isStarted
}

// TransferAfterFailover is TransferToPreferred while the previous leader is absent. The longer log wins the election
// after its loss, so all leaders of a lost machine can move to the same other one.
func (n *Node) TransferAfterFailover(excludedNames ...string) (isStarted bool) {
	n.step(func(c *core) { isStarted = c.isPreviousLeaderAbsent() && c.transferToPreferred(excludedNames...) })
	return isStarted
}

// rankMember returns the index of name in the preference. Names that are not listed share the last rank.
func (c *core) rankMember(name string) int {
	if index := slices.Index(c.leaderPreference, name); index >= 0 {
		return index
	}
	return len(c.leaderPreference)
}

// listPreferredIDs returns the IDs of all members, by rank and then by ID.
func (c *core) listPreferredIDs() (ids []uint64) {
	for _, member := range slices.SortedFunc(slices.Values(c.membership.GetMembers()), func(a, b *replicapb.Member) int {
		return cmp.Or(cmp.Compare(c.rankMember(a.Name), c.rankMember(b.Name)), cmp.Compare(a.Id, b.Id))
	}) {
		ids = append(ids, member.Id)
	}
	return ids
}

func (c *core) transferToPreferred(excludedNames ...string) bool {
	ownPercent := c.stalls.measurePercent()
	isSlow := c.stalls.isSlow() || c.isUndersized()
	// A slow leader reads its followers' reports late, so they need only have what was committed at its last check.
	minIndex := c.log.hardState.commit
	if isSlow {
		minIndex = c.leadership.placementIndex
	}
	c.leadership.placementIndex = c.log.hardState.commit
	// A successor must have a rank below bestRank, a stallPercent below percentLimit, and minCoreCount cores.
	bestRank, percentLimit, minCoreCount := c.rankMember(c.self.Name), uint32(maxPreferredPercent), min(uint32(math.Ceil(c.stalls.usedCores)), c.stalls.coreCount)
	switch {
	case slices.Contains(excludedNames, c.self.Name):
		bestRank, percentLimit, minCoreCount = math.MaxInt, math.MaxUint32, 0
	case c.stalls.isSlow():
		bestRank, percentLimit, minCoreCount = math.MaxInt, ownPercent-successorMarginPercent, 0
	case isSlow:
		bestRank, minCoreCount = math.MaxInt, successorCoreFactor*c.stalls.coreCount
	}
	successorID := raft.None
	c.visitActiveFollowers(func(id uint64, progress tracker.Progress) {
		follower := c.peers[id]
		rank := c.rankMember(follower.name)
		// A member of an earlier release states no cores, and is taken for an equal.
		hasCores := cmp.Or(follower.coreCount, c.stalls.coreCount) >= minCoreCount
		isBetter := rank < bestRank && hasCores && (follower.stallPercent == nil || *follower.stallPercent < percentLimit)
		if isBetter && c.isReadyToLead(follower, progress, minIndex) && !slices.Contains(excludedNames, follower.name) {
			successorID, bestRank = id, rank
		}
	})
	switch name := c.peers[successorID].name; {
	case successorID == raft.None:
	case isSlow:
		c.stalls.startHold()
		c.logger.Warn("transferring leadership because this process gets little run time; check the machine's load and the CPU quota",
			"member", name, "stall_percent", ownPercent, "core_count", c.stalls.coreCount, "hold_duration", c.stalls.holdDuration)
	default:
		c.logger.Info("transferring leadership to a preferred member", "member", name)
	}
	return c.startTransfer(successorID)
}

// isUndersized reports whether this member is saturated, and another has successorCoreFactor times its cores.
func (c *core) isUndersized() bool {
	for id, member := range c.peers {
		if c.stalls.isSaturated() && c.isActive(id) && member.coreCount > 0 && member.coreCount >= successorCoreFactor*c.stalls.coreCount {
			return true
		}
	}
	return false
}

// isReadyToLead reports whether follower is a stable voter that has applied nearly all entries up to minIndex.
func (c *core) isReadyToLead(follower peer, progress tracker.Progress, minIndex uint64) bool {
	stableTick := follower.probeTick
	// A gap in the contact with a slow leader may be that leader's own.
	// A follower has had no reason to contact this member before the loss of their leader.
	if isSurvivor := c.isPreviousLeaderAbsent() && follower.activeTick <= c.leadership.changeTick; !isSurvivor && !c.stalls.isSlow() && !c.isUndersized() {
		stableTick = max(stableTick, follower.activeTick)
	}
	hasCaughtUp := follower.appliedIndex > 0 && follower.appliedIndex+maxLagCount >= minIndex
	return !progress.IsLearner && progress.State == tracker.StateReplicate && c.tickCount-stableTick >= stableTicks && hasCaughtUp
}

// isPreviousLeaderAbsent reports whether the last other leader has been silent for activeTicks.
func (c *core) isPreviousLeaderAbsent() bool {
	return c.leadership.previousLeaderID != raft.None && !c.isActive(c.leadership.previousLeaderID)
}
