package epochs

import (
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file states how long a large shard waits for an epoch. Work that starts before the last summary takes processors from
// the merge, which makes further summaries late, and a record of history must then be repeated. See journal/history-overload.md.

const (
	// A leader waits a further second beyond ReportingDeadline for each edgesPerSecond edges, up to maxMergeDeadline.
	// The last of 8,000 summaries arrives after up to 4.9 s on a worldwide network.
	edgesPerSecond   = 2500
	maxMergeDeadline = 6 * time.Second
	// readyPollInterval is how often a task that waits for the merge checks it.
	readyPollInterval = 100 * time.Millisecond
)

// computeMergeDeadline returns how long after its end a leader's other work waits for an epoch of edgeCount edges.
func computeMergeDeadline(edgeCount int) time.Duration {
	return min(ReportingDeadline+time.Duration(edgeCount/edgesPerSecond)*time.Second, maxMergeDeadline)
}

func (p *Progress) countEdges(state *store.State, epoch traffic.Epoch) int {
	return len(p.rosters.LoadRoster(state.Catalog, p.shard, epoch).ListEdges(aggregate.Scope{}))
}

// findRecordableEpoch returns the newest epoch that has every awaited summary, or is past its merge deadline.
func (p *Progress) findRecordableEpoch(state *store.State) traffic.Epoch {
	now := p.clock.ReadClock()
	epoch := traffic.EpochAt(now) - 1
	if now.Sub(epoch.End()) < computeMergeDeadline(p.countEdges(state, epoch)) && !p.isReportedAtAge(state, epoch, 0) {
		return epoch - 1
	}
	return epoch
}
