package epochs

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// FindRecordTag returns the tag that the totals of record have in epoch. The first record of an edge has none.
func FindRecordTag(current *catalog.Catalog, record *catalog.Edge, epoch traffic.Epoch) aggregate.RecordTag {
	tag := history.FindRecordTag(record.FirstEpoch, epoch)
	if tag == 0 || len(current.ListRecordsUntil(record.ID, record.FirstEpoch-1)) == 0 {
		return 0
	}
	return tag
}

// listRecordTags is history.Progress.ListRecordTags for shard.
func listRecordTags(current *catalog.Catalog, shard int, epoch traffic.Epoch) map[traffic.EdgeID]aggregate.RecordTag {
	if current.RosterEpoch(epoch) <= history.FindHour(epoch).First {
		return nil
	}
	tags := map[traffic.EdgeID]aggregate.RecordTag{}
	for record := range current.ScanRecords(shard, epoch, epoch) {
		if tag := FindRecordTag(current, record, epoch); tag != 0 {
			tags[record.ID] = tag
		}
	}
	return tags
}
