package router

import (
	"context"
	"errors"
	"slices"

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
	for index := 1; index < len(cuts) && len(cuts) <= maxTotalsPeriodCount+1; index++ {
		// A stored period that holds a change is left out.
		for _, length := range cutEpochCounts {
			epochs := whole
			if index > 1 {
				epochs.First = (cuts[index-1] + length - 1) / length * length
			}
			if index < len(cuts)-1 {
				epochs.Last = cuts[index]/length*length - 1
			}
			if epochs.EpochCount() < 1 {
				break
			}
			period, err := r.readTotals(ctx, state, request.Direction, epochs, moved)
			if err == nil {
				periods = append(periods, period)
				break
			} else if !errors.Is(err, history.ErrExpired) {
				return nil, err
			}
		}
	}
	return periods, nil
}

// readTotals returns the totals of edges in epochs.
func (r *Router) readTotals(ctx context.Context, state *store.State, direction traffic.Direction, epochs history.Range, edges []traffic.Edge) (aggregate.TotalsPeriod, error) {
	snapshot, err := r.epochs.NewHistoryReader(state.Catalog).OpenSnapshot(ctx, history.Request{
		Range: epochs, Schema: state.Catalog.Schema(epochs.Last).SketchSchema(), Direction: direction,
		Dimension: traffic.Interface, Keys: aggregate.ListTotalKeys(edges), IsFleetOnly: true,
	})
	if err != nil {
		return aggregate.TotalsPeriod{}, err
	}
	defer snapshot.Close()
	view, err := snapshot.ViewDirection(direction, aggregate.Scope{}, traffic.Interface)
	return aggregate.TotalsPeriod{View: view, Roster: snapshot.Roster()}, err
}
