package history

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// FindHour returns the epochs of epoch's hour, which is the longest period that has totals.
func FindHour(epoch traffic.Epoch) Range { return findPeriod(hourLevel, epoch).epochs() }

// FindRecordTag returns the tag in epoch of a record that has replaced another from firstEpoch on.
func FindRecordTag(firstEpoch, epoch traffic.Epoch) aggregate.RecordTag {
	return aggregate.RecordTag(max(firstEpoch-FindHour(epoch).First, 0))
}

// tagTotals gives t, the table id of source, the record tags of epoch if it is a totals table. Such a table is never rounded.
func (u *update) tagTotals(t *table, id traffic.TableID, epoch traffic.Epoch, source Source) {
	if id.Dimension != traffic.Interface || u.ListRecordTags == nil {
		return
	}
	tags, counted := u.ListRecordTags(epoch), roaring.New()
	for edge := range tags {
		if t.coverage.Covered.Contains(uint32(edge)) && source.FindSummary(edge) != nil {
			counted.Add(uint32(edge))
		}
	}
	if len(tags) > 0 {
		t.entries, t.keyThresholds = aggregate.TagTotals(slices.Clone(t.entries), tags, counted), nil
	}
}

// checkRecordTags notes whether the totals of marker's period lack a tag. movedRegions is from findAmendment.
func (s *Snapshot) checkRecordTags(marker *historypb.Marker, movedRegions []string) {
	isUntagged := func(run *historypb.EpochRun) bool { return !run.GetHasRecordTags() }
	s.lacksRecordTags = s.lacksRecordTags || len(movedRegions) > 0 || len(marker.GetRuns()) == 0 || slices.ContainsFunc(marker.GetRuns(), isUntagged)
}

// HasRecordTags reports whether all the totals of the range have the tags of the edges' present records.
func (s *Snapshot) HasRecordTags() bool { return !s.lacksRecordTags && len(s.liveEpochs) == 0 }
