package epochs

import (
	"cmp"
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// catchUpInterval separates the attempts of a cutoff that is behind its target and waits for history.
const catchUpInterval = 250 * time.Millisecond

// EnforceRetention makes the leader move the cutoff in each interval of the monotonic clock. limitCutoff can lower each target.
func (r *Recorder) EnforceRetention(ctx context.Context, interval time.Duration, limitCutoff func(*store.State, traffic.Epoch) (traffic.Epoch, error)) {
	var policy retentionPolicy
	r.tasks.RepeatTask(ctx, "advance the retention cutoff", interval, interval+traffic.EpochDuration, func(ctx context.Context) error {
		// One command deletes only a few epochs, and a backlog adds them much faster than the clock.
		for deadline := time.Now().Add(interval); ; {
			state := r.store.State()
			policy.retainedCount = int(r.limits.FindRetention().Summaries / traffic.EpochDuration)
			target := policy.chooseCutoff(retentionFacts{
				cutoff: state.Cutoff, firstEpoch: state.Catalog.FindRetentionStart(r.shard), currentEpoch: traffic.EpochAt(r.clock.ReadClock()),
				storedEpochs: state.StoredEpochs(), now: time.Now(),
			})
			if !r.replica.IsLeader() || time.Now().After(deadline) {
				return nil
			}
			target, err := limitCutoff(state, target)
			if err != nil || target <= state.Cutoff {
				return err
			}
			cutoff, err := r.limitCutoffToWriters(state, target)
			if err == nil && cutoff > state.Cutoff {
				err = r.log.ProposeCommand(ctx, store.EncodeCutoff(cutoff))
			}
			if err != nil {
				return err
			}
			if r.store.State().Cutoff < state.LimitCutoff(target) && !wait.Sleep(ctx, min(catchUpInterval, interval)) {
				return ctx.Err()
			}
		}
	})
}

// limitCutoffToWriters returns the next step toward target that passes no epoch which a backfill or history has yet to change.
func (r *Recorder) limitCutoffToWriters(state *store.State, target traffic.Epoch) (traffic.Epoch, error) {
	for _, backfill := range r.selectBackfills(state, r.listSpans()) {
		if backfill.First >= state.Cutoff {
			target = min(target, backfill.First)
		}
	}
	// The store waits only for the records of new summaries. A record that a late change has outdated needs them too.
	progress := describeState(state, r.shard)
	return progress.FindOutdatedEpoch(r.store.HistoryDB(), state.Cutoff, state.LimitCutoff(target))
}

// retentionPolicy limits the cutoff without the wall clock, so that even a majority of wrong clocks
// deletes an epoch only when a newer one has been stored, or when its time has really passed.
type retentionPolicy struct {
	retainedCount int
	// The cutoff could be pacedEpoch at pacedTime, on the monotonic clock, and one higher in each epoch since.
	pacedEpoch traffic.Epoch
	pacedTime  time.Time
}

// retentionFacts describes a shard at now, which is on the monotonic clock.
type retentionFacts struct {
	// firstEpoch is that of the first enrollment, and currentEpoch is from the wall clock.
	cutoff, firstEpoch, currentEpoch traffic.Epoch
	storedEpochs                     []traffic.Epoch
	now                              time.Time
}

// chooseCutoff returns the target of the cutoff. It is called in every interval, on every member.
func (p *retentionPolicy) chooseCutoff(facts retentionFacts) traffic.Epoch {
	retainedCount := traffic.Epoch(p.retainedCount)
	// Before the first cutoff, the pace starts with the first enrollment, whose date can be corrected.
	start := cmp.Or(facts.cutoff, facts.firstEpoch-retainedCount)
	limit := p.pacedEpoch + traffic.Epoch(facts.now.Sub(p.pacedTime)/traffic.EpochDuration)
	// start falls below pacedEpoch when a snapshot replaces an empty catalog, whose firstEpoch is the highest epoch.
	if p.pacedTime.IsZero() || start > limit || start < p.pacedEpoch || facts.cutoff == 0 && start != p.pacedEpoch {
		p.pacedEpoch, p.pacedTime, limit = start, facts.now, start
	}
	if index := len(facts.storedEpochs) - p.retainedCount; index >= 0 {
		limit = max(limit, facts.storedEpochs[index])
	}
	target := min(limit, facts.currentEpoch-retainedCount)
	if facts.cutoff == 0 && target < facts.firstEpoch {
		return 0
	}
	return target
}
