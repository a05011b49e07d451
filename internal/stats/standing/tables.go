package standing

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// Table is the sum of some edges' tables for one query and epoch.
type Table struct {
	Scope interval.Scope
	// Tuples is shared, and must not be modified. It includes the keys of other edges, whose estimates are 0.
	Tuples []traffic.Tuple
	// Estimates is indexed like Tuples.
	Estimates []interval.Estimate
	// CutOffs limits Scope.CutOff for each result of ClearCutOffFields. It is empty for a query without a dimension.
	CutOffs map[traffic.Tuple]interval.Estimate
}

// edgeTables has each edge's table for one query and epoch. It numbers the keys as they arrive,
// so that the sums, which are taken every second, need no hashing.
type edgeTables struct {
	// keyIndexes has the index in tuples of each result of EncodeKey.
	keyIndexes map[string]int
	tuples     []traffic.Tuple
	tables     []edgeTable
}

type edgeTable struct {
	edge    traffic.EdgeID
	counts  []keyCount
	cutOffs []keyCount
	scope   interval.Scope
	// isInvalid is set if a key could not be decoded.
	isInvalid bool
}

type keyCount struct {
	keyIndex int
	estimate interval.Estimate
}

func newEdgeTables() *edgeTables { return &edgeTables{keyIndexes: map[string]int{}} }

// addCount must be given the counts of one edge consecutively.
func (t *edgeTables) addCount(edge traffic.EdgeID, dimension traffic.Dimension, count *querypb.StandingCount) {
	if len(t.tables) == 0 || t.tables[len(t.tables)-1].edge != edge {
		t.tables = append(t.tables, edgeTable{edge: edge})
	}
	table := &t.tables[len(t.tables)-1]
	bounds := count.GetBounds()
	if bounds != nil && len(count.GetKey()) == 0 {
		table.scope = table.scope.Add(interval.Scope{
			Weight:    float64(bounds.GetWeight()),
			Loss:      decodeEstimate(bounds.GetLoss(), bounds.GetLossDispersion()),
			Undecided: decodeEstimate(bounds.GetUndecided(), bounds.GetLossDispersion()),
			CutOff:    decodeEstimate(bounds.GetCutOff(), bounds.GetLossDispersion()),
			Excess:    float64(bounds.GetExcess()),
		})
		return
	}
	index, exists := t.keyIndexes[string(count.GetKey())]
	if !exists {
		tuple, isValid := decodeKey(dimension, count.GetKey())
		if !isValid {
			table.isInvalid = true
			return
		}
		index, t.tuples = len(t.tuples), append(t.tuples, tuple)
		t.keyIndexes[string(count.GetKey())] = index
	}
	if bounds != nil {
		table.cutOffs = append(table.cutOffs, keyCount{index, decodeEstimate(bounds.GetCutOff(), bounds.GetLossDispersion())})
		return
	}
	estimate := decodeEstimate(count.GetCount(), count.GetDispersion())
	table.counts = append(table.counts, keyCount{index, estimate})
	table.scope.Total += estimate.Value
}

// sum returns nil if the table of one of edges is invalid.
func (t *edgeTables) sum(edges *roaring.Bitmap, quantum float64) *Table {
	sum := &Table{Scope: interval.Scope{Weight: quantum, IsTotalInexact: true}, Tuples: t.tuples, Estimates: make([]interval.Estimate, len(t.tuples))}
	sum.CutOffs = map[traffic.Tuple]interval.Estimate{}
	for _, table := range t.tables {
		if !edges.Contains(uint32(table.edge)) {
			continue
		}
		if table.isInvalid {
			return nil
		}
		sum.Scope = sum.Scope.Add(table.scope)
		for _, count := range table.cutOffs {
			tuple := t.tuples[count.keyIndex]
			sum.CutOffs[tuple] = sum.CutOffs[tuple].Add(count.estimate)
		}
		for _, count := range table.counts {
			sum.Estimates[count.keyIndex] = sum.Estimates[count.keyIndex].Add(count.estimate)
		}
	}
	return sum
}
