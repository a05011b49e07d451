package ingest

import (
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file keeps a backlog within the disk. An edge sends its oldest summary first, so the
// epoch of its last one tells what a further credit would store.

const (
	// maxSurplusEpochCount is the stored epochs beyond the retention, which history has yet to record.
	maxSurplusEpochCount = 30
	// maxLeadEpochCount is how far an edge may be ahead of the slowest while late summaries lack space.
	maxLeadEpochCount = 6
)

// backfillLimit describes the space of a store.
type backfillLimit struct {
	// cutoff is that of the store, and firstRetained the first epoch within the retention by the clock.
	cutoff, firstRetained traffic.Epoch
	hasSurplus            bool
	// isLateSpaceShort is State.IsLateSpaceShort.
	isLateSpaceShort func(first traffic.Epoch) bool
}

func newBackfillLimit(state *store.State, current traffic.Epoch, retainedCount int) backfillLimit {
	return backfillLimit{
		cutoff: state.Cutoff, firstRetained: current - traffic.Epoch(retainedCount),
		hasSurplus: len(state.StoredEpochs()) > retainedCount+maxSurplusEpochCount, isLateSpaceShort: state.IsLateSpaceShort,
	}
}

// selectHeld returns a function that reports whether an edge whose backfill has reached an epoch must wait.
// slowest is the earliest epoch that any edge has reached.
func (l backfillLimit) selectHeld(slowest traffic.Epoch) func(traffic.Epoch) bool {
	// Otherwise the faster edges would make the store compact minutes that the slowest has yet to send, or in the second feature version close them.
	mustKeepPace := slowest < l.cutoff && l.isLateSpaceShort(slowest)
	return func(epoch traffic.Epoch) bool {
		if epoch < l.cutoff {
			return mustKeepPace && epoch > slowest+maxLeadEpochCount
		}
		return l.hasSurplus && epoch < l.firstRetained
	}
}

func (s *Server) readBackfillLimit() backfillLimit {
	limit := newBackfillLimit(s.config.Store.State(), traffic.EpochAt(s.config.Now()), int(s.config.FindRetention()/traffic.EpochDuration))
	// A delay has its own limit on space, and can last as long as an edge spools.
	limit.hasSurplus = limit.hasSurplus && !s.config.IsRetentionDelayed()
	return limit
}
