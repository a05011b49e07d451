package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// This file detects members that exchange heartbeats and make no progress. Heartbeats need no
// disk, and fit in the smallest packets.

const (
	// progressTimeoutTicks is how long an entry may wait to be applied, or to reach a follower.
	progressTimeoutTicks = 200
	// A large message may take longer, at minBytesPerTick (32 kB/s), but at most maxTransferTicks more.
	minBytesPerTick, maxTransferTicks = 800, 2200
	// abstentionTicks is how long a leader that could not send its entries leaves the election to the others.
	abstentionTicks = 400
)

// progressTimers holds the indexes that this member waits for. Each field that ends in Tick is a value of core.tickCount.
type progressTimers struct {
	// leaderCommitIndex is from the last heartbeat.
	leaderCommitIndex uint64
	// awaitedIndex has been known to be committed since awaitedTick.
	awaitedIndex, awaitedTick uint64
	// deliveryTick is the last tick at which isDeliveryBlocked was false, or the commit index rose to commitIndex.
	commitIndex, deliveryTick uint64
	// campaignTick is the first at which this member may campaign.
	campaignTick uint64
}

func (c *core) tickProgress() {
	p := &c.progress
	if c.applied.index >= p.awaitedIndex {
		p.awaitedIndex, p.awaitedTick = max(p.leaderCommitIndex, c.log.hardState.commit), c.tickCount
	}
	if commitIndex := c.log.hardState.commit; commitIndex != p.commitIndex || !c.isDeliveryBlocked() {
		p.commitIndex, p.deliveryTick = commitIndex, c.tickCount
	} else if waitedTicks := c.tickCount - p.deliveryTick; waitedTicks >= progressTimeoutTicks && waitedTicks-progressTimeoutTicks >= c.estimateTransferTicks() {
		c.logger.Warn("giving up the leadership because entries reach no majority, although heartbeats do; check the MTU and the bandwidth of the peer links",
			"duration", time.Duration(waitedTicks)*tickInterval)
		p.campaignTick = c.tickCount + abstentionTicks
		c.stepDown()
	}
}

// estimateTransferTicks returns how long a slow link needs for the message with the first uncommitted
// entry. A follower reports nothing of a message until it has all of it.
func (c *core) estimateTransferTicks() uint64 {
	byteCount := 0
	for index := c.log.hardState.commit + 1; index <= c.log.lastIndex() && byteCount < c.limits.messageBytes; index++ {
		byteCount += c.log.record(index).size
	}
	return calculateTransferTicks(byteCount)
}

func calculateTransferTicks(byteCount int) uint64 {
	return min(uint64(byteCount/minBytesPerTick), maxTransferTicks)
}

// isLagging reports whether a committed entry has waited progressTimeoutTicks to be applied here.
func (c *core) isLagging() bool {
	return c.applied.index < c.progress.awaitedIndex && c.tickCount-c.progress.awaitedTick >= progressTimeoutTicks
}

// isDeliveryBlocked reports whether this member leads, and followers that could elect a leader without it have
// not even received the first uncommitted entry. Followers with slow disks have received it.
func (c *core) isDeliveryBlocked() bool {
	commitIndex := c.log.hardState.commit
	if !c.isRaftLeader() || commitIndex == c.log.lastIndex() {
		return false
	}
	blockedCount, hasSuccessor := 0, false
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		last := c.peers[id].last
		hasEntry := last.index > commitIndex && c.log.contains(last)
		// An earlier release reports no position.
		if id != c.id() && c.isActive(id) && !progress.IsLearner && progress.State != tracker.StateSnapshot && last.index > 0 && !hasEntry {
			blockedCount++
			hasSuccessor = hasSuccessor || last.index >= commitIndex
		}
	})
	return hasSuccessor && blockedCount > len(buildConfState(c.membership).Voters)/2
}
