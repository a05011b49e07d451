package history

import (
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An epoch that gains a summary or a conflict is recorded again within seconds, or minutes after a long backlog.
// A range merges only those with a conflict itself, since one series could otherwise merge the whole retention.

// StoredSummaries describes the summaries in the store. The zero value has none.
type StoredSummaries struct {
	// Cutoff is the first epoch whose summaries are retained.
	Cutoff    traffic.Epoch
	FindEpoch func(traffic.Epoch) StoredEpoch
}

// StoredEpoch lists the edges that have a summary of one epoch, and those of them that are in conflict.
type StoredEpoch struct {
	Edges, Conflicts *roaring.Bitmap
	Revision         uint64
}

// findStaleEpochs returns those of the recorded epochs whose record has an earlier revision than their summaries.
func (s StoredSummaries) findStaleEpochs(db pebble.Reader, recorded Range) (map[traffic.Epoch]StoredEpoch, error) {
	stale := map[traffic.Epoch]StoredEpoch{}
	for epoch := max(recorded.First, s.Cutoff); s.FindEpoch != nil && epoch <= recorded.Last; epoch++ {
		if stored := s.FindEpoch(epoch); stored.Revision > 0 {
			marker, err := readMarker(db, period{level: epochLevel, first: epoch})
			if err != nil {
				return nil, err
			} else if max(marker.GetRevision(), marker.GetProvisionalRevision()) < stored.Revision {
				stale[epoch] = stored
			}
		}
	}
	return stale, nil
}

func (s *Snapshot) hasStaleEpoch(p period) bool {
	for epoch := range s.staleEpochs {
		if p.first <= epoch && epoch < p.end() {
			return true
		}
	}
	return false
}

// hasStaleConflict reports whether p is an epoch whose tables may count an edge that is in conflict by now.
func (s *Snapshot) hasStaleConflict(p period) bool {
	stored, isStale := s.staleEpochs[p.first]
	return isStale && p.level == epochLevel && !stored.Conflicts.IsEmpty()
}

// markUnrecorded corrects the reason of each edge whose stored summary the tally of p lacks, if p is a stale epoch.
func (s *Snapshot) markUnrecorded(tally *coverage.Tally, p period) {
	stored, isStale := s.staleEpochs[p.first]
	if !isStale || p.level != epochLevel {
		return
	}
	for id, gap := range tally.Missing {
		if gap.Reason == traffic.ReasonNoSummary && stored.Edges.Contains(uint32(id)) {
			gap.Reason = traffic.ReasonNotRecorded
			tally.Missing[id] = gap
		}
	}
}
