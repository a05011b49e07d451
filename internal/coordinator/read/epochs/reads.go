package epochs

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// LoadSource returns the epoch of request at minRevision or later. state must have reached minRevision.
func (c *Cache) LoadSource(ctx context.Context, state *store.State, request *query.ShardRequest, minRevision uint64) (query.Source, error) {
	if request.Epoch < state.Cutoff {
		return nil, NewExpiredError(request.Epoch, state.Cutoff)
	}
	entry := c.findEntry(state, request.Epoch)
	source := query.MergedEpoch{Aggregate: entry.Aggregate, Request: request, MinRevision: minRevision}
	return source, c.waitForRevision(ctx, entry, state, request.Epoch, minRevision, !source.ReadsRunningSums(), func() {
		// The query reports any error.
		_, _ = source.ViewDirection(request.Direction, request.Scope, request.Dimension)
	})
}

// LoadAggregate returns epoch with at least the summaries of state.
func (c *Cache) LoadAggregate(ctx context.Context, state *store.State, epoch traffic.Epoch) (*aggregate.Aggregate, error) {
	if epoch < state.Cutoff {
		return nil, NewExpiredError(epoch, state.Cutoff)
	}
	entry := c.findEntry(state, epoch)
	return entry.Aggregate, c.waitForRevision(ctx, entry, state, epoch, state.Epoch(epoch).Revision(), true, func() {})
}

// waitForRevision returns once entry has minRevision. If Merger does not update the entry,
// it reads the summaries itself, and calls merge within the same limit on concurrency. With
// isPaced it waits for pacedRevision, so that the copies of a live table do not grow with its readers.
func (c *Cache) waitForRevision(ctx context.Context, entry *epochEntry, state *store.State, epoch traffic.Epoch, minRevision uint64, isPaced bool, merge func()) error {
	isMergedEagerly := func(state *store.State) bool {
		return isLive(c.progress.FindNewestEpoch(state), epoch) && c.replica.IsLeader()
	}
	// Every live epoch is queried, which does not show that it will be queried after the next two.
	if !isMergedEagerly(state) {
		c.entries.MarkQueried(epoch, time.Now())
	}
	err := c.progress.waitForUpdates(ctx, func() bool {
		if entry.pacedRevision.Load() >= minRevision || !isPaced && entry.Revision() >= minRevision {
			return true
		}
		newest := c.store.State()
		return !isMergedEagerly(newest) || c.findEntry(newest, epoch) != entry || entry.hasFailed.Load()
	})
	if err != nil || entry.Revision() >= minRevision {
		return err
	}
	// A query that merges an epoch costs as much as a thousand others, so it has a class of its own.
	ctx = querybudget.WithClass(ctx, "merges", maxRebuildCount)
	if err := c.acquireRebuildSlot(ctx, func() bool { return entry.Revision() >= minRevision }); err != nil {
		return err
	}
	defer func() { <-c.rebuildSlots }()
	defer c.evictEntries()
	_, stop := querybudget.Measure(ctx)
	defer stop()
	if err = c.updateEntry(entry, state, epoch); err == nil {
		merge()
	}
	return err
}

// acquireRebuildSlot adds an element to c.rebuildSlots once the class of ctx has no debt, or isMerged reports
// that another query has paid for the work. It waits for the budget without a slot, which history may need.
func (c *Cache) acquireRebuildSlot(ctx context.Context, isMerged func() bool) error {
	for querybudget.Wait(ctx) == nil {
		select {
		case c.rebuildSlots <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		// The merge that held the slot can have added debt.
		if !querybudget.HasDebt(ctx) || isMerged() {
			return nil
		}
		<-c.rebuildSlots
	}
	return ctx.Err()
}
