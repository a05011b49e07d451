package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file holds the work of a Node's goroutines. Each does its I/O without Node.mutex, and
// passes the result to the core through step.

// runClock relies on step to run the ticks and to reset the timer.
func (n *Node) runClock() error {
	defer n.timer.Stop()
	for {
		select {
		case <-n.timer.C:
			n.step(func(*core) {})
		case <-n.ctx.Done():
			return nil
		}
	}
}

func (n *Node) writeLog(writes []*logWrite) error {
	start := time.Now()
	if err := n.disk.log.write(writes...); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	n.metrics.writeSeconds.Observe(time.Since(start).Seconds())
	n.step(func(c *core) {
		for _, write := range writes {
			c.handleWritten(write)
		}
	})
	if !slices.ContainsFunc(writes, func(write *logWrite) bool { return write.base != nil }) {
		return nil
	}
	// The flush omits the entries that were compacted while they were in the memtable.
	_, err := n.disk.log.db.AsyncFlush()
	return err
}

func (n *Node) applyEntries(entries []*raftpb.Entry) error {
	n.applierMutex.Lock()
	defer n.applierMutex.Unlock()
	for _, entry := range entries {
		start := time.Now()
		outcome, err := n.applier.apply(entry)
		if err != nil || n.ctx.Err() != nil {
			return err
		}
		n.metrics.applySeconds.Observe(time.Since(start).Seconds())
		n.step(func(c *core) { c.handleApplied(entry, outcome) })
	}
	return nil
}

func (n *Node) compactLog(index uint64) error {
	if err := n.disk.checkpoint(n.ctx); err != nil {
		return err
	}
	n.step(func(c *core) { c.handleFlushed(index) })
	return nil
}
