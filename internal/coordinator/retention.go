package coordinator

import (
	"context"

	"github.com/rivermark/sketchmon/internal/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// enforceRetention makes the leader propose one cutoff per epoch of the monotonic clock.
// With the store's limits, even a majority of wrong clocks deletes at most
// store.MaxDeletedEpochCount epochs in that time, and nothing that is within
// Retention of the highest epoch that an edge has reported.
func (c *coordinator) enforceRetention(ctx context.Context) {
	c.repeatTask(ctx, "advance the retention cutoff", traffic.EpochDuration, traffic.EpochDuration, func(ctx context.Context) error {
		state := c.store.State()
		endEpoch := min(traffic.EpochAt(c.members.readClock()), state.HighestEpoch+1)
		cutoff := state.LimitCutoff(endEpoch - traffic.Epoch(c.config.Retention/traffic.EpochDuration))
		if !c.isLeader() || cutoff == state.Cutoff {
			return nil
		}
		return c.proposeCommand(ctx, store.EncodeCutoff(cutoff))
	})
}
