package epochs

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file states when history may work. A record that starts before its epoch's last summary must be repeated, and takes
// processors from the merge, which makes further summaries late. See journal/history-overload.md.

const (
	// History waits a further second beyond ReportingDeadline for each edgesPerSecond edges, up to maxRecordingDeadline.
	// The last of 8,000 summaries arrives after up to 4.9 s on a worldwide network.
	edgesPerSecond       = 2500
	maxRecordingDeadline = 6 * time.Second
	// readyPollInterval is how often a job that waits for the merge checks it.
	readyPollInterval = 100 * time.Millisecond
)

// computeRecordingDeadline returns how long after its end history waits for an epoch of edgeCount edges.
func computeRecordingDeadline(edgeCount int) time.Duration {
	return min(ReportingDeadline+time.Duration(edgeCount/edgesPerSecond)*time.Second, maxRecordingDeadline)
}

func (p *Progress) countEdges(state *store.State, epoch traffic.Epoch) int {
	return len(p.rosters.LoadRoster(state.Catalog, p.shard, epoch).ListEdges(aggregate.Scope{}))
}

// findRecordableEpoch returns the newest epoch that has every awaited summary, or is past its recording deadline.
func (p *Progress) findRecordableEpoch(state *store.State) traffic.Epoch {
	now := p.clock.ReadClock()
	epoch := traffic.EpochAt(now) - 1
	if now.Sub(epoch.End()) < computeRecordingDeadline(p.countEdges(state, epoch)) && !p.isReportedAtAge(state, epoch, 0) {
		return epoch - 1
	}
	return epoch
}

// waitForMerge is WaitForIdleTime, but waits for this shard's newest answer until deadline after the boundary.
func (p *Progress) waitForMerge(ctx context.Context, deadline time.Duration) error {
	for p.WaitForIdleTime(ctx) == nil && p.isMergeLateAt(p.clock.ReadClock(), deadline) {
		wait.Sleep(ctx, readyPollInterval)
	}
	return ctx.Err()
}

func (p *Progress) isMergeLateAt(now time.Time, deadline time.Duration) bool {
	epoch := traffic.EpochAt(now) - 1
	return now.Sub(epoch.End()) < deadline && p.readyEpoch.Load() < int64(epoch)
}
