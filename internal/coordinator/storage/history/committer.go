package history

import (
	"context"
	"sync"

	"github.com/rivermark/sketchmon/proto/historypb"
)

// maxPendingBytes makes a job wait while the next command has that size.
const maxPendingBytes = 2 * commandBytes

// committer puts the records of concurrent jobs in one sequence of commands. Each command states the sequence number
// of the previous one, so only one is in flight, and the next holds everything that was added meanwhile.
// Records are applied in the order of their addition, and none after a failure. It is safe for concurrent use.
type committer struct {
	ctx       context.Context
	propose   func(context.Context, []byte) error
	prefix    []byte
	proposing sync.WaitGroup

	// mutex protects the fields below, and changed is signaled when they change.
	mutex   sync.Mutex
	changed sync.Cond
	// index is the stored one after the pending command, except that it has the sequence number before that.
	index *historypb.Index
	// pending is the next command. spare has the memory of the previous one.
	pending, spare commandBuffer
	// Of addedCount calls of add, the first takenCount are in proposed commands, and the first appliedCount in applied ones.
	addedCount, takenCount, appliedCount uint64
	isProposing                          bool
	err                                  error
}

// newCommitter returns a committer whose first command follows index, which it takes. Its proposals end with ctx.
func newCommitter(ctx context.Context, w *Writer, index *historypb.Index) *committer {
	c := &committer{ctx: ctx, propose: w.Propose, prefix: w.CommandPrefix, index: index}
	c.changed.L = &c.mutex
	c.pending.reset(c.prefix)
	return c
}

// add puts records and the edits of the index in one command. With waits, it returns once that is applied.
func (c *committer) add(records *commandBuffer, edits []func(*historypb.Index), waits bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.pending.data) >= maxPendingBytes {
		c.changed.Wait()
	}
	if c.err != nil {
		return c.err
	}
	c.pending.appendRecords(records)
	for _, edit := range edits {
		edit(c.index)
	}
	if c.addedCount++; !c.isProposing {
		c.isProposing = true
		c.proposing.Go(c.proposePending)
	}
	for number := c.addedCount; waits && c.appliedCount < number; c.changed.Wait() {
		if c.err != nil {
			return c.err
		}
	}
	return nil
}

func (c *committer) proposePending() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.takenCount < c.addedCount {
		sequence := c.index.GetSequence()
		c.index.Sequence++
		err := c.pending.setMessage(indexKey, c.index)
		command := c.pending.finish(sequence)
		c.pending, c.spare, c.takenCount = c.spare, c.pending, c.addedCount
		c.pending.reset(c.prefix)
		c.changed.Broadcast()

		c.mutex.Unlock()
		if err == nil {
			err = c.propose(c.ctx, command)
		}
		c.mutex.Lock()

		if err == nil {
			c.appliedCount = c.takenCount
		} else {
			c.err = err
		}
		c.changed.Broadcast()
	}
	c.isProposing = false
}

// canContinue reports whether the next command follows stored. It must not be called while a job runs.
func (c *committer) canContinue(stored *historypb.Index) bool {
	c.proposing.Wait()
	return c.err == nil && c.index.GetSequence() == stored.GetSequence()
}
