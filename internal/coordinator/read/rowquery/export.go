package rowquery

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// A page of an export has whole minutes: at least one, and no further one beyond these limits.
const maxPageRowCount, maxPageEpochCount = 1 << 18, 360 * samplerow.MinuteEpochCount

// ExportPage returns the rows of the finest retained tier in the first epochs of request. loadRoster returns the shard's roster in a range.
func (r *Reader) ExportPage(ctx context.Context, state *store.State, loadRoster func(first, last traffic.Epoch) *aggregate.Roster,
	findInterfaceName func(edge traffic.EdgeID, value uint32) (name string, isKnown bool), request *query.ShardRequest,
) (*rowpb.ExportPage, error) {
	if request.Rows == nil || request.EpochCount < 1 {
		return nil, query.NewBadRequest("the export has no row query, or %d epochs", request.EpochCount)
	}
	// Rows of another customer map would get the wrong customers.
	fields := request.Rows.Filter.ListFields(traffic.Customer)
	if err := checkStored(fields); err != nil {
		return nil, err
	}
	first := request.Epoch + 1 - traffic.Epoch(request.EpochCount)
	return retryDeleted(func() (*rowpb.ExportPage, error) {
		db := r.loadDB()
		last, err := rowstore.LimitEpochs(db, request.Direction, first, min(request.Epoch, samplerow.FindMinute(first)+maxPageEpochCount-1), maxPageRowCount)
		if err != nil {
			return nil, err
		}
		roster := loadRoster(first, last)
		scope := r.describeScope(state, roster, request.Scope, first, last)
		scope.Direction, scope.Fields, scope.ListsUnobserved = request.Direction, fields, true
		selection, err := rowstore.Select(ctx, db, scope)
		if err != nil {
			return nil, err
		}
		page := &rowpb.ExportPage{LastEpoch: int64(last), Gaps: r.listAmendedGaps(state, roster.ListEdges(request.Scope), traffic.EpochSpan{First: first, End: last + 1})}
		for _, gap := range selection.Gaps {
			page.Gaps = append(page.Gaps, encodeGap(gap, 0))
		}
		for fields, gaps := range selection.Unobserved {
			for _, gap := range gaps {
				page.Unobserved = append(page.Unobserved, encodeGap(gap, fields))
			}
		}
		slices.SortFunc(page.Unobserved, func(a, b *rowpb.Gap) int {
			return cmp.Or(cmp.Compare(a.GetEdge(), b.GetEdge()), cmp.Compare(a.GetFirstEpoch(), b.GetFirstEpoch()))
		})
		columns := make([]int, len(samplerow.RowLayout))
		for column := range columns {
			columns[column] = column
		}
		// interfaces has the keys of page.InterfaceNames.
		interfaces, interfaceColumn := map[uint64]bool{}, samplerow.FindColumns(traffic.Interface).Low
		err = selection.Scan(ctx, request.Rows.Filter, 0, columns, 1, func(int) rowstore.Visitor {
			return selection.FilterVisitor(func(batch *rowstore.Batch) {
				rows := batch.Rows.SelectElements(batch.Indexes)
				clearUnobserved(rows, batch.Minute, page.Unobserved)
				for position, index := range batch.Indexes {
					rows[samplerow.RowWeight][position] = batch.ComputeWeight(index)
					if value := rows[interfaceColumn][position]; value != traffic.None {
						interfaces[rows[samplerow.RowEdge][position]<<32|value] = true
					}
				}
				page.Batches = append(page.Batches, &rowpb.ExportBatch{Minute: int64(batch.Minute), Rows: samplerow.RowLayout.EncodeQuickly(rows)})
			})
		})
		page.InterfaceNames = map[uint64]string{}
		for key := range interfaces {
			if name, isKnown := findInterfaceName(traffic.EdgeID(key>>32), uint32(key)); isKnown {
				page.InterfaceNames[key] = name
			}
		}
		return page, err
	})
}

func encodeGap(gap rowstore.Gap, fields traffic.FieldSet) *rowpb.Gap {
	return &rowpb.Gap{Edge: uint32(gap.Edge), FirstEpoch: int64(gap.First), EndEpoch: int64(gap.End), Reason: string(gap.Reason), Fields: uint64(fields)}
}

// clearUnobserved gives the rows of minute the value none in the fields of unobserved, which ascends by edge and epoch.
// An input stores any value in a field that it does not observe, such as port 0.
func clearUnobserved(rows samplerow.Frame, minute traffic.Epoch, unobserved []*rowpb.Gap) {
	for position := range rows.Len() {
		edge, epoch := uint32(rows[samplerow.RowEdge][position]), int64(minute)+int64(rows[samplerow.RowEpochOffset][position])
		index, isFound := sort.Find(len(unobserved), func(index int) int {
			gap := unobserved[index]
			return cmp.Or(cmp.Compare(edge, gap.GetEdge()), cmp.Compare(epoch, min(max(epoch, gap.GetFirstEpoch()), gap.GetEndEpoch()-1)))
		})
		if !isFound {
			continue
		}
		byteCount := samplerow.ComputeRowBytes(rows, position)
		for _, stored := range samplerow.StoredFields {
			if traffic.FieldSet(unobserved[index].GetFields()).Contains(stored.Field.ID) {
				for _, column := range stored.ListIndexes() {
					rows[column][position] = 0
				}
			}
		}
		// The bytes of a row follow from its packet_length, which may have been cleared.
		rows[samplerow.RowExtraBytes][position] += byteCount - samplerow.ComputeRowBytes(rows, position)
	}
}

// listAmendedGaps returns the amendments of edges within period, in the epochs in which this shard has each.
func (r *Reader) listAmendedGaps(state *store.State, edges []traffic.Edge, period traffic.EpochSpan) (gaps []*rowpb.Gap) {
	amendments := state.ListAmendments(period, 0)
	for _, edge := range edges {
		var owned []traffic.EpochSpan
		for _, span := range amendments[edge.ID] {
			for epoch := span.First; epoch < span.End; epoch++ {
				if state.Catalog.FindRecord(r.shard, edge.ID, epoch).ID == edge.ID {
					owned = append(owned, traffic.EpochSpan{First: epoch, End: epoch + 1})
				}
			}
		}
		for _, span := range (traffic.EpochSpans{}).Add(owned...) {
			gaps = append(gaps, &rowpb.Gap{Edge: uint32(edge.ID), FirstEpoch: int64(span.First), EndEpoch: int64(span.End), Reason: string(traffic.ReasonLateEvidence)})
		}
	}
	return gaps
}
