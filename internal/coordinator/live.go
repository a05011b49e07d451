package coordinator

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/aggregate"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// Each merge copies the fleet's tables, so an incomplete epoch is merged only when its
	// summaries pause for mergeIdleDelay, or once in mergeInterval. See journal/coordinator-speed.md.
	mergeIdleDelay = 15 * time.Millisecond
	mergeInterval  = 100 * time.Millisecond
	// readyTimeout is how long a query without an epoch waits for the last round, before it takes the previous epoch.
	readyTimeout = 5 * time.Millisecond
)

// mergeLiveEpochs merges summaries in rounds while they arrive, so that an answer is ready soon after the last one.
func (c *epochCache) mergeLiveEpochs(ctx context.Context) {
	for ctx.Err() == nil {
		state, start := c.store.State(), time.Now()
		for epoch := state.HighestEpoch; epoch >= state.Cutoff && isLive(state, epoch); epoch-- {
			if entry := c.findEntry(state, epoch); entry.lacks(state, epoch) {
				entry.hasFailed.Store(c.updateEntry(entry, state, epoch) != nil || entry.Merge() != nil)
				c.mergeSeconds.Observe(time.Since(start).Seconds())
			}
		}
		c.endRound()
		if epoch := state.HighestEpoch; int64(epoch) > c.readyEpoch.Load() && c.isStored(state, epoch) {
			rankFleet(c.findEntry(state, epoch))
			c.readyEpoch.Store(int64(epoch))
			c.endRound()
		}
		c.evictEntries()
		c.waitForChanges(ctx, state, start.Add(mergeInterval))
	}
}

func (c *epochCache) endRound() {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.roundEnded)
	c.roundEnded = make(chan struct{})
}

// rankFleet makes the tables cache the rankings that most clients ask for.
func rankFleet(entry *epochEntry) {
	dimensions := slices.DeleteFunc(slices.Clone(entry.Schema().Dimensions), traffic.Dimension.IsPair)
	measures := []traffic.Measure{traffic.Packets, traffic.Bytes}
	parallel.Run(len(dimensions)*len(measures), func(index int) {
		if view, err := entry.View(aggregate.Scope{}, dimensions[index/len(measures)]); err == nil {
			view.Rank(aggregate.Selection{}, measures[index%len(measures)], 1, 0)
		}
	})
}

// waitUntilReady reports whether epoch is complete in state, and merged within readyTimeout.
func (c *epochCache) waitUntilReady(ctx context.Context, state *store.State, epoch traffic.Epoch) bool {
	if !c.isStored(state, epoch) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return c.waitForRounds(ctx, func() bool { return epoch > state.HighestEpoch || c.readyEpoch.Load() >= int64(epoch) }) == nil
}

// waitForChanges returns when the store has changed since merged, and the highest epoch is
// complete, the changes have paused, or deadline has passed.
func (c *epochCache) waitForChanges(ctx context.Context, merged *store.State, deadline time.Time) {
	var timeout <-chan time.Time
	for state := merged; ; timeout = time.After(mergeIdleDelay) {
		select {
		case <-ctx.Done():
			return
		case <-timeout:
			return
		case <-state.Superseded:
		}
		if state = c.store.State(); time.Now().After(deadline) || c.isStored(state, state.HighestEpoch) {
			return
		}
	}
}

// isStored reports whether every edge of this shard has a summary for epoch.
func (c *epochCache) isStored(state *store.State, epoch traffic.Epoch) bool {
	expected := c.rosters.loadRoster(state.Catalog, c.shard, epoch).ListEdges(aggregate.Scope{})
	return int(state.Epoch(epoch).Stored.GetCardinality()) == len(expected)
}

// waitForRounds returns when isDone, which it checks after each round of mergeLiveEpochs.
func (c *epochCache) waitForRounds(ctx context.Context, isDone func() bool) error {
	for {
		c.mu.Lock()
		roundEnded := c.roundEnded
		c.mu.Unlock()
		if isDone() {
			return nil
		}
		select {
		case <-roundEnded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// collectGarbage runs the collector late in each epoch. Otherwise the allocations of the
// next boundary start it, and it competes with them. See journal/coordinator-speed.md.
func (c *coordinator) collectGarbage(ctx context.Context) {
	const leadTime = 3 * time.Second
	var collectedEpoch traffic.Epoch
	c.repeatTask(ctx, "collect garbage", leadTime/6, leadTime, func(context.Context) error {
		if epoch := traffic.EpochAt(c.members.readClock().Add(leadTime)); epoch != collectedEpoch {
			collectedEpoch = epoch
			runtime.GC()
		}
		return nil
	})
}
