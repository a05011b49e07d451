package history

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A unit that gains a summary or a conflict is recorded again within seconds, or minutes after a long backlog.
// A range merges only the epochs with a conflict itself, since one series could otherwise merge the whole retention.

// findStaleUnits lists the units of the request whose record has an earlier revision than their summaries.
func (r *Reader) findStaleUnits(s *Snapshot) error {
	s.staleEpochs, s.unrecordedEdges = map[traffic.Epoch]feed.Entry{}, roaring.New()
	entries := r.Feed.From(FindMinute(s.request.First).First).Before(FindMinute(s.request.Last).Last + 1)
	for unit := range ScanUnits(entries, r.Cutoff) {
		if !unit.overlaps(s.request.Range) {
			continue
		}
		if recordedRevision, err := unit.readRevision(s.db); err != nil {
			return err
		} else if recordedRevision >= unit.Revision() {
			continue
		}
		if unit.period.isLate() {
			s.addUnrecordedEdges(unit.Entries, s.request.Range)
		} else {
			s.staleEpochs[unit.First] = unit.Entries.At(0)
		}
	}
	return nil
}

func (s *Snapshot) addUnrecordedEdges(entries feed.Feed, epochs Range) {
	for entry := range entries.From(epochs.First).Before(epochs.Last + 1).All() {
		s.unrecordedEdges.Or(entry.Stored)
	}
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

// collectUnrecorded adds to edges each one whose stored summary the tally of p lacks, if p is a stale epoch.
func (s *Snapshot) collectUnrecorded(edges *roaring.Bitmap, tally *coverage.Tally, p period) {
	if stored, isStale := s.staleEpochs[p.first]; isStale && p.level == epochLevel {
		for id := range tally.Missing {
			if stored.Stored.Contains(uint32(id)) {
				edges.Add(uint32(id))
			}
		}
	}
}

// markUnrecorded corrects the reason of edges, which have a stored summary that history may lack. A gap has one reason for
// all its epochs, and no_summary would state that waiting cannot complete any of them.
func markUnrecorded(missing coverage.GapSet, edges *roaring.Bitmap) {
	for id, gap := range missing {
		if gap.Reason == traffic.ReasonNoSummary && edges.Contains(uint32(id)) {
			gap.Reason = traffic.ReasonNotRecorded
			missing[id] = gap
		}
	}
}
