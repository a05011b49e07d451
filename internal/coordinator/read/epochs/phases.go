package epochs

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxTimedEpochCount limits the epochs whose recording is timed at once, which omits most of a backlog.
const maxTimedEpochCount = 6

// NewPhaseTimer returns a loop that times phase.Commit and phase.History from the changes of the store, while this coordinator leads.
func NewPhaseTimer(dependencies Dependencies, registerer prometheus.Registerer) func(context.Context) {
	committed, recorded := phase.Counter{Timer: phase.NewTimer(registerer, phase.Commit)}, phase.NewTimer(registerer, phase.History)
	return func(ctx context.Context) {
		// firstUnrecorded is 0 until this leader has read the index.
		var firstUnrecorded traffic.Epoch
		for ctx.Err() == nil {
			watch := dependencies.Tasks.NewWatch()
			if !dependencies.Replica.IsLeader() {
				firstUnrecorded = 0
				watch.IgnoreStore().Wait(ctx)
				continue
			}
			now := dependencies.Clock.ReadClock()
			epoch := traffic.EpochAt(now) - 1
			committed.Advance(epoch, now, int(dependencies.Store.State().Epoch(epoch).Stored.GetCardinality()))
			if firstUnrecorded <= epoch {
				// The recorder reports a failed read.
				if next, err := history.FindNextEpoch(dependencies.Store.HistoryDB()); err == nil {
					for finished := max(firstUnrecorded, next-maxTimedEpochCount); firstUnrecorded > 0 && finished < next; finished++ {
						recorded.Observe(finished, now, 1)
					}
					firstUnrecorded = next
				}
			}
			watch.Wait(ctx)
		}
	}
}
