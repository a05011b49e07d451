package rowquery

import (
	"context"
	"runtime"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file reads what missing and degraded edges last carried, for the verification of a filter rule.

const (
	// An edge stands for the mean of its last lastRowsEpochCount epochs, unless they ended over maxLastRowsAge epochs before.
	lastRowsEpochCount, maxLastRowsAge = 10 * samplerow.MinuteEpochCount, 2 * 24 * 60 * samplerow.MinuteEpochCount
	// lastRowsCostShare is the share of a query's limit that the scan may take.
	lastRowsCostShare = 0.5
)

// ReadLastRows is a draw.RowReader. It can fail with rowstore.ErrDeleted.
func (r *Reader) ReadLastRows(ctx context.Context, query draw.RowQuery, visit func(traffic.EdgeID, *draw.Sample)) (draw.RowCoverage, error) {
	// The customer only divides the matches, so any map will do.
	scope := rowstore.Scope{
		Direction: query.Direction, First: max(query.Epoch()-maxLastRowsAge, 0), Last: query.Epoch(),
		Fields: draw.Fields &^ traffic.FieldSet(0).With(traffic.Customer), SkipsSections: true,
	}
	for _, edge := range query.Edges {
		scope.Members = append(scope.Members, rowstore.Member{Edge: edge, First: scope.First, End: scope.Last + 1})
	}
	db := r.loadDB()
	selection, err := rowstore.Select(ctx, db, scope)
	if err != nil {
		return draw.RowCoverage{}, err
	}
	if scope = selectLastEpochs(scope, selection, query.IsLossless); len(scope.Members) == 0 {
		return draw.RowCoverage{BoundWeight: func(traffic.Filter) float64 { return 0 }}, nil
	}
	if selection, err = rowstore.Select(ctx, db, scope); err != nil {
		return draw.RowCoverage{}, err
	}
	tier, _ := selection.ChooseScanTier(nil, lastRowsCostShare)
	covered, epochCounts := describeCoverage(scope, selection, tier)
	columns := []int{samplerow.RowEdge}
	var columnsByField [traffic.PacketLength + 1]*samplerow.FieldColumns
	for _, stored := range samplerow.StoredFields {
		if draw.Fields.Contains(stored.Field.ID) {
			columns, columnsByField[stored.Field.ID] = append(columns, stored.ListIndexes()...), &stored
		}
	}
	var mutex sync.Mutex
	return covered, selection.Scan(ctx, query.Filter, tier, columns, max(runtime.GOMAXPROCS(0)/2, 1), func(int) rowstore.Visitor {
		return func(batch *rowstore.Batch) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, index := range batch.Indexes {
				edge := traffic.EdgeID(batch.Rows[samplerow.RowEdge][index])
				weight := float64(batch.Rows[samplerow.RowCount][index]) * float64(batch.ComputeWeight(index)) / epochCounts[edge]
				sample := draw.NewSample(weight, func(field *traffic.Field) traffic.Value {
					return columnsByField[field.ID].ReadValue(batch.Rows, int(index))
				})
				visit(edge, &sample)
			}
		}
	})
}

// listCountedEpochs returns the epochs that selection counts of each member of scope, less scope.First. An edge without any is omitted.
// isLossless is as in draw.RowQuery.
func listCountedEpochs(scope rowstore.Scope, selection *rowstore.Selection, isLossless bool) map[traffic.EdgeID]*roaring.Bitmap {
	epochs := map[traffic.EdgeID]*roaring.Bitmap{}
	for _, member := range scope.Members {
		if epochs[member.ID] == nil {
			epochs[member.ID] = roaring.New()
		}
		epochs[member.ID].AddRange(uint64(member.First-scope.First), uint64(member.End-scope.First))
	}
	for _, gap := range selection.Gaps {
		if counted := epochs[gap.Edge]; counted != nil && (isLossless || !gap.Reason.IsDegradation()) {
			if counted.RemoveRange(uint64(gap.First-scope.First), uint64(gap.End-scope.First)); counted.IsEmpty() {
				delete(epochs, gap.Edge)
			}
		}
	}
	return epochs
}

// selectLastEpochs returns the part of scope, whose result is selection, that has the last lastRowsEpochCount epochs of each edge.
func selectLastEpochs(scope rowstore.Scope, selection *rowstore.Selection, isLossless bool) rowstore.Scope {
	last := rowstore.Scope{Direction: scope.Direction, First: scope.Last, Last: scope.First, Fields: scope.Fields, SumsEdges: true}
	epochs := listCountedEpochs(scope, selection, isLossless)
	for _, member := range scope.Members {
		counted := epochs[member.ID]
		if counted == nil {
			continue
		}
		end := traffic.Epoch(counted.Maximum()) + 1
		for offset := max(end-lastRowsEpochCount, 0); offset < end; offset++ {
			// Each run of counted epochs is a member.
			member.First = scope.First + offset
			for counted.Contains(uint32(offset)) {
				offset++
			}
			if member.End = scope.First + offset; member.End > member.First {
				last.Members, last.First, last.Last = append(last.Members, member), min(last.First, member.First), max(last.Last, member.End-1)
			}
		}
	}
	return last
}

// describeCoverage also returns the number of counted epochs of each edge. selection is the result of scope, and is read in tier.
func describeCoverage(scope rowstore.Scope, selection *rowstore.Selection, tier int) (draw.RowCoverage, map[traffic.EdgeID]float64) {
	covered, epochCounts := draw.RowCoverage{HasEdge: map[traffic.EdgeID]bool{}}, map[traffic.EdgeID]float64{}
	// load is the packets of all the edges in an epoch, and minEpochCount is among those with any.
	load, minEpochCount := 0.0, float64(lastRowsEpochCount)
	for edge, counted := range listCountedEpochs(scope, selection, false) {
		covered.HasEdge[edge], epochCounts[edge] = true, float64(counted.GetCardinality())
		if totals := selection.EdgeTotals[edge]; totals != nil && totals[samplerow.TotalPackets] > 0 {
			load, minEpochCount = load+float64(totals[samplerow.TotalPackets])/epochCounts[edge], min(minEpochCount, epochCounts[edge])
		}
	}
	covered.BoundWeight = func(filter traffic.Filter) float64 {
		var stratum samplerow.Stratum
		for _, condition := range filter {
			stratum = stratum.Restrict(condition.Field.ID, condition.Values)
		}
		return min(float64(selection.BoundWeight(stratum, tier))/minEpochCount, load)
	}
	return covered, epochCounts
}
