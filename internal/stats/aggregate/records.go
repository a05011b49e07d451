package aggregate

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge that changes its region gets another record in the catalog. Until the end of that hour, the keys of its stored
// totals have a *record tag*, so that a sum over the change can be divided again. See journal/bugs/r5-K18-totals-across-regions.md.

// recordTagShift is the position of the tag in a key's Value. It is part of history's format.
const recordTagShift = 40

// taggedCountMarker follows the markers of the totals table, and counts the epochs that have a tag.
const taggedCountMarker = estimatedBytesMarker + 1

// RecordTag tells the records of one edge within an hour apart. Keys have the tag 0 unless TagTotals has changed them.
type RecordTag uint16

func splitRecordTag(value uint64) (RecordTag, uint64) {
	return RecordTag(value >> recordTagShift), value & (1<<recordTagShift - 1)
}

// TagTotals returns entries, which are the totals table of one epoch, with the tag of each edge in tags. counted has the edges
// whose summary the table counts. It modifies entries.
func TagTotals(entries []summary.Entry, tags map[traffic.EdgeID]RecordTag, counted *roaring.Bitmap) []summary.Entry {
	one := interval.Estimate{Value: 1}
	for id := range tags {
		if counted.Contains(uint32(id)) {
			entries = append(entries, summary.Entry{Key: traffic.Key{Group: uint32(id), Value: taggedCountMarker}, Counts: summary.Counts{Packets: one, Bytes: one}})
		}
	}
	for index := range entries {
		key := &entries[index].Key
		key.Value |= uint64(tags[traffic.EdgeID(key.Group)]) << recordTagShift
	}
	slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	return entries
}

// TaggedMembership is the epochs of one record of an edge, within a range.
type TaggedMembership struct {
	Membership
	Tag RecordTag
}

// DivideTotals returns a period for each element of records, which has all the records of some edges in the epochs of view.
// Those are within one hour, and each was tagged. It omits an edge whose counted epochs do not fit its records.
func DivideTotals(view *View, records [][]TaggedMembership) (periods []TotalsPeriod) {
	missing, degraded := indexGaps(view.Coverage.Missing, view.Coverage.MissingIDs, nil), indexGaps(view.Coverage.Degraded, view.Coverage.DegradedIDs, nil)
	for _, own := range records {
		id := own[0].ID
		entries, countedCounts := map[RecordTag][]summary.Entry{}, map[RecordTag]int{0: -missing[id].EpochCount}
		for entry := range view.Entries.SelectRange(traffic.KeyRange{First: traffic.Key{Group: uint32(id)}, Last: traffic.Key{Group: uint32(id), Value: math.MaxUint64}}) {
			tag, value := splitRecordTag(entry.Key.Value)
			if entries[tag] = append(entries[tag], entry); value == taggedCountMarker {
				countedCounts[tag] += int(entry.Packets.Value)
				countedCounts[0] -= int(entry.Packets.Value)
			}
		}
		epochCounts := map[RecordTag]int{}
		for _, record := range own {
			countedCounts[0] += record.EpochCount
			epochCounts[record.Tag] = record.EpochCount
		}
		isConsistent := true
		for tag, count := range countedCounts {
			isConsistent = isConsistent && 0 <= count && count <= epochCounts[tag]
		}
		for index := 0; isConsistent && index < len(own); index++ {
			record, counted := own[index], coverage.Counted{Covered: roaring.BitmapOf(uint32(id))}
			if missingCount := record.EpochCount - countedCounts[record.Tag]; missingCount > 0 {
				counted = coverage.Counted{Covered: roaring.New(), Missing: []coverage.Gap{missing[id].LimitEpochs(missingCount)}, MissingIDs: []traffic.EdgeID{id}}
			}
			// The gap does not state in which of the records the edge was degraded.
			if gap, isDegraded := degraded[id]; isDegraded {
				counted.Degraded, counted.DegradedIDs = []coverage.Gap{gap.LimitEpochs(record.EpochCount)}, []traffic.EdgeID{id}
			}
			table := &Table{Entries: NewEntries(entries[record.Tag]), Scopes: view.Scopes}
			periods = append(periods, TotalsPeriod{&View{Table: table, Coverage: counted}, NewRangeRoster([]Membership{record.Membership})})
		}
	}
	return periods
}
