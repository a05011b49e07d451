package ingest

import (
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file keeps a backlog away from live summaries, and within the disk.

const (
	// maxSurplusEpochCount limits the delivered epochs beyond the retention, which history has yet to record.
	maxSurplusEpochCount = 30
	// maxGrantedLateBytes leaves room for the credits in flight below the size at which the store defers late summaries.
	maxGrantedLateBytes = store.MaxLateBytes - 1<<30
)

// IsNearBoundary reports whether live summaries are arriving or about to. Backfill and
// other work that can wait pause meanwhile.
func IsNearBoundary(now time.Time) bool {
	const before, after = 300 * time.Millisecond, time.Second
	return traffic.EpochAt(now.Add(before)) != traffic.EpochAt(now.Add(-after))
}

// isBackfillPaused is IsNearBoundary, with a longer span for an edge on a slow link. Edges that share that link then
// have sent their grants before the boundary, and have it for their live summaries after that.
func (s *Server) isBackfillPaused(isSlow bool) bool {
	const before, after = 2500 * time.Millisecond, 3500 * time.Millisecond
	now := s.config.Now()
	return IsNearBoundary(now) || isSlow && traffic.EpochAt(now.Add(before)) != traffic.EpochAt(now.Add(-after))
}

// hasBackfillSpace reports whether state can take more of span. It counts only the summaries that history and retention
// can delete without more of span, so a pause always ends.
func hasBackfillSpace(state *store.State, span backfill.Span, current traffic.Epoch, retainedCount int) bool {
	if span.First < state.Cutoff {
		return state.Feed.SumLateBytes() < maxGrantedLateBytes
	}
	deliveredCount := state.Feed.From(state.Cutoff).Before(span.First).Len()
	return deliveredCount <= retainedCount+maxSurplusEpochCount || span.First >= current-traffic.Epoch(retainedCount)
}

func (s *Server) hasBackfillSpace(span backfill.Span) bool {
	retainedCount := int(s.config.FindRetention() / traffic.EpochDuration)
	return s.admission.checkSpace(span.First, 0, 0) == nil && hasBackfillSpace(s.config.Store.State(), span, traffic.EpochAt(s.config.Now()), retainedCount)
}

func (s *session) sendCredits(count int) {
	s.sendNow(func(message *ingestpb.CoordinatorMessage) { message.CreditCount += uint32(count) })
}
