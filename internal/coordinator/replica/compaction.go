package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// findReplicatedIndex returns the last index that every member has synced, as far as this
// member knows. It is only advice: a member that needs a compacted entry gets a snapshot.
func (c *core) findReplicatedIndex() uint64 {
	if c.isRaftLeader() {
		c.replicatedIndex = math.MaxUint64
		c.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			c.replicatedIndex = min(c.replicatedIndex, progress.Match)
		})
	}
	return c.replicatedIndex
}

// requestCheckpoint drops the applied entries that no member needs.
func (c *core) requestCheckpoint() {
	if index := min(c.applied.index, c.findReplicatedIndex()); index > c.log.base.index && !c.isFlushing {
		c.isFlushing = true
		c.output.compactIndex = index
	}
}

// earlyCheckpointBytes exceeds the burst of an epoch of 40,000 edges.
const earlyCheckpointBytes = 128 << 20

// requestEarlyCheckpoint keeps the log small while a backlog arrives.
func (c *core) requestEarlyCheckpoint() {
	if c.isFlushing || c.log.totalBytes < earlyCheckpointBytes {
		return
	}
	freedBytes := 0
	for index := min(c.applied.index, c.findReplicatedIndex()); index > c.log.base.index; index-- {
		freedBytes += c.log.record(index).size
	}
	if freedBytes >= earlyCheckpointBytes/2 {
		c.requestCheckpoint()
	}
}

// requestCompaction drops a quarter of limits.retainedBytes at a time. The leader
// keeps up to four times the limit for an active follower, so that the log still
// continues a snapshot when its transfer ends.
func (c *core) requestCompaction() {
	// The overhead bounds the number of small entries, and so their memory.
	overheadBytes := max(c.limits.retainedBytes>>17, 1)
	excessBytes := c.log.totalBytes + overheadBytes*len(c.log.records) - c.limits.retainedBytes
	if c.isFlushing || excessBytes < c.limits.retainedBytes/4 {
		return
	}
	maxIndex := c.applied.index
	if excessBytes < 3*c.limits.retainedBytes {
		c.visitActiveFollowers(func(_ uint64, progress tracker.Progress) {
			if progress.State == tracker.StateReplicate {
				maxIndex = min(maxIndex, progress.Match)
			} else {
				maxIndex = min(maxIndex, max(progress.Next-1, progress.PendingSnapshot))
			}
		})
	}
	index := c.log.base.index
	freedBytes := 0
	for ; index < maxIndex && freedBytes < excessBytes; index++ {
		freedBytes += c.log.record(index+1).size + overheadBytes
	}
	if freedBytes >= c.limits.retainedBytes/4 {
		c.isFlushing = true
		c.output.compactIndex = index
	}
}

// handleFlushed compacts the log up to index, now that the state is durable there.
func (c *core) handleFlushed(index uint64) {
	c.isFlushing = false
	if index > c.log.base.index {
		c.log.compact(index)
		c.write(&logWrite{base: new(c.log.base)})
	}
}
