package router

import (
	"context"
	"errors"
	"slices"

	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// History sums the totals of an edge whatever its region was. Those of an edge that has changed its
// groups with its region are therefore read again, for each period between two such changes.

// maxTotalsPeriodCount limits those reads. With more changes in a range, their edges are not recorded in it.
const maxTotalsPeriodCount = 64

// cutEpochCounts are the lengths of the periods that history stores, from the shortest.
var cutEpochCounts = []traffic.Epoch{1, 6, 30, 360}

// dividedSnapshot is a query.DividedTotalsSource.
type dividedSnapshot struct {
	*history.Snapshot
	periods []aggregate.TotalsPeriod
}

func (s dividedSnapshot) ListTotalsPeriods() []aggregate.TotalsPeriod { return s.periods }

// readMovedTotals returns the periods of aggregate.GroupTotals for request, whose range has roster.
func (r *Router) readMovedTotals(ctx context.Context, state *store.State, roster *aggregate.Roster, request *query.ShardRequest) (periods []aggregate.TotalsPeriod, _ error) {
	var moved []traffic.Edge
	for _, edge := range roster.ListEdges(request.Scope) {
		if roster.IsAmbiguous(request.Scope, edge.ID) {
			moved = append(moved, edge)
		}
	}
	if len(moved) == 0 {
		return nil, nil
	}
	whole := history.NewRange(request.Epoch, request.EpochCount)
	cuts := []traffic.Epoch{whole.First, whole.Last + 1}
	for record := range state.Catalog.ScanRecords(r.shard, whole.First, whole.Last) {
		if record.FirstEpoch > whole.First && roster.IsAmbiguous(request.Scope, record.ID) {
			cuts = append(cuts, record.FirstEpoch)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	if len(cuts) > maxTotalsPeriodCount+1 {
		return nil, nil
	}
	reader := totalsReader{r, state, request.Direction, moved}
	// The epochs from next on are not read yet.
	next := whole.First
	for index := 1; index < len(cuts); index++ {
		// A stored period that holds a change is left out, and divided afterwards.
		for _, length := range cutEpochCounts {
			part := whole
			if index > 1 {
				part.First = (cuts[index-1] + length - 1) / length * length
			}
			if index < len(cuts)-1 {
				part.Last = cuts[index]/length*length - 1
			}
			if part.EpochCount() < 1 {
				break
			}
			period, _, err := reader.readTotals(ctx, part)
			if errors.Is(err, history.ErrExpired) {
				continue
			} else if err != nil {
				return nil, err
			}
			if periods, err = reader.appendDivided(ctx, append(periods, period), history.Range{First: next, Last: part.First - 1}); err != nil {
				return nil, err
			}
			next = part.Last + 1
			break
		}
	}
	return reader.appendDivided(ctx, periods, history.Range{First: next, Last: whole.Last})
}

// totalsReader reads the totals of edges, which ascend by ID.
type totalsReader struct {
	*Router
	state     *store.State
	direction traffic.Direction
	edges     []traffic.Edge
}

// appendDivided appends a period for each record of the edges in whole, which is stored periods or empty. It omits an hour without record tags.
func (r totalsReader) appendDivided(ctx context.Context, periods []aggregate.TotalsPeriod, whole history.Range) ([]aggregate.TotalsPeriod, error) {
	for first := whole.First; first <= whole.Last; first = history.FindHour(first).Last + 1 {
		part := history.Range{First: first, Last: min(history.FindHour(first).Last, whole.Last)}
		period, hasTags, err := r.readTotals(ctx, part)
		if err != nil && !errors.Is(err, history.ErrExpired) {
			return nil, err
		}
		if hasTags {
			periods = append(periods, aggregate.DivideTotals(period.View, r.listRecords(part))...)
		}
	}
	return periods, nil
}

// listRecords returns the records of each edge in part, which is within one hour. It omits an edge that is
// exempt from the direction in some of those, since the totals do not count such epochs.
func (r totalsReader) listRecords(part history.Range) (records [][]aggregate.TaggedMembership) {
	for _, edge := range r.edges {
		var own []aggregate.TaggedMembership
		for _, record := range r.state.Catalog.ListRecordsUntil(edge.ID, part.Last) {
			enrolled := history.Range{First: max(part.First, record.FirstEpoch), Last: min(part.Last, record.EndEpoch-1)}
			if record.Shard == r.shard && enrolled.EpochCount() > 0 {
				membership := aggregate.Membership{Edge: record.Edge, EpochCount: enrolled.EpochCount()}
				own = append(own, aggregate.TaggedMembership{Membership: membership, Tag: epochs.FindRecordTag(r.state.Catalog, record, part.First)})
			}
		}
		if len(own) > 0 && !slices.ContainsFunc(own, func(record aggregate.TaggedMembership) bool { return !record.HasTraffic(r.direction) }) {
			records = append(records, own)
		}
	}
	return records
}

// readTotals returns the totals of the edges in part.
func (r totalsReader) readTotals(ctx context.Context, part history.Range) (_ aggregate.TotalsPeriod, hasTags bool, _ error) {
	snapshot, err := r.epochs.NewHistoryReader(r.state.Catalog).OpenSnapshot(ctx, history.Request{
		Range: part, Schema: r.state.Catalog.Schema(part.Last).SketchSchema(), Direction: r.direction,
		Dimension: traffic.Interface, Keys: aggregate.ListTotalKeys(r.edges), IsFleetOnly: true,
	})
	if err != nil {
		return aggregate.TotalsPeriod{}, false, err
	}
	defer snapshot.Close()
	view, err := snapshot.ViewDirection(r.direction, aggregate.Scope{}, traffic.Interface)
	return aggregate.TotalsPeriod{View: view, Roster: snapshot.Roster()}, err == nil && snapshot.HasRecordTags(), err
}
