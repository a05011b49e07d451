package epochs

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listLateEdges implements history.Reader.ListLateEdges for a shard. It returns the net effect of the
// late changes, so one that a later change has reversed is left out.
func listLateEdges(current *catalog.Catalog, shard int, epochs history.Range, amendmentVersion uint64) (late []aggregate.Membership) {
	recordsByID := map[traffic.EdgeID][]catalog.Edge{}
	for _, record := range current.ListLateEdges(shard, epochs.First, epochs.Last, amendmentVersion) {
		recordsByID[record.ID] = append(recordsByID[record.ID], record)
	}
	for _, id := range slices.Sorted(maps.Keys(recordsByID)) {
		records := recordsByID[id]
		first, end := epochs.Last, epochs.First
		for _, record := range records {
			first, end = min(first, record.FirstEpoch), max(end, record.EndEpoch)
		}
		// Each element is a run of epochs with one former and one present record. A zero record means not enrolled.
		type run struct {
			former, present traffic.Edge
			epochCount      int
		}
		var runs []run
		for epoch := first; epoch < end; epoch++ {
			present := current.FindRecord(shard, id, epoch)
			former := reverseChanges(present, records, epoch)
			if last := len(runs) - 1; last < 0 || runs[last].former != former || runs[last].present != present {
				runs = append(runs, run{former: former, present: present})
			}
			runs[len(runs)-1].epochCount++
		}
		for _, r := range runs {
			switch {
			case r.former.ID == 0 && r.present.ID != 0:
				late = append(late, aggregate.Membership{Edge: r.present, EpochCount: r.epochCount})
			case r.former.ID != 0 && r.present.ID == 0:
				late = append(late, aggregate.Membership{Edge: r.former, EpochCount: -r.epochCount})
			case r.former.IsUpdatedBy(&r.present):
				late = append(late, aggregate.Membership{Edge: r.former, EpochCount: r.epochCount, IsReplaced: true}, aggregate.Membership{Edge: r.present, EpochCount: r.epochCount})
			}
		}
	}
	return late
}

// reverseChanges returns the record that an edge had in epoch before its late changes, given the one after them.
// An update is two consecutive changes. Any other one has enrolled the edge, or ended its enrollment.
func reverseChanges(record traffic.Edge, changes []catalog.Edge, epoch traffic.Epoch) traffic.Edge {
	for index := len(changes) - 1; index >= 0; index-- {
		change := &changes[index]
		isUpdate := index > 0 && changes[index-1].IsReplacedBy(change)
		if isUpdate {
			index--
		}
		switch {
		case !change.IsEnrolled(epoch):
		case isUpdate || record.ID == 0:
			record = changes[index].Edge
		default:
			record = traffic.Edge{}
		}
	}
	return record
}
