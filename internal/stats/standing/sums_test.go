package standing

import (
	"maps"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func TestSumTablesCountsEachSelectedEdgeOnce(t *testing.T) {
	const version, epoch, edgeCount = 7, 100, 5
	query := Query{Dimension: traffic.SrcPort, TableQuantum: 1}
	rapid.Check(t, func(t *rapid.T) {
		sums, selected := NewSums(version, []Query{query}), roaring.New()
		expected, expectedTotal := map[traffic.Tuple]float64{}, 0.0
		for edge := range traffic.EdgeID(edgeCount) {
			isSelected := rapid.Bool().Draw(t, "isSelected")
			report := &querypb.StandingReport{Version: version, Epoch: epoch, RuleMask: 1}
			for port, count := range rapid.MapOf(rapid.Uint64Range(0, 9), rapid.IntRange(1, 1000)).Draw(t, "counts") {
				tuple := traffic.Tuple{{Low: port}}
				if report.Counts = append(report.Counts, query.EncodeCount(tuple, interval.Estimate{Value: float64(count)}, 0)); isSelected {
					expected[tuple] += float64(count)
					expectedTotal += float64(count)
				}
			}
			if isSelected {
				if selected.Add(uint32(edge)); sums.SumTables(0, epoch, selected) != nil {
					t.Fatalf("SumTables has a result before the table of edge %d", edge)
				}
			}
			sums.Add(edge, report, time.Time{})
			sums.Add(edge, report, time.Time{})
		}
		table, actual := sums.SumTables(0, epoch, selected), map[traffic.Tuple]float64{}
		for index, estimate := range table.Estimates {
			if estimate.Value > 0 {
				actual[table.Tuples[index]] += estimate.Value
			}
		}
		if !maps.Equal(actual, expected) || table.Scope.Total != expectedTotal {
			t.Fatalf("SumTables has %v and the total %g, expected %v and %g", actual, table.Scope.Total, expected, expectedTotal)
		}
	})
}

func TestTableOfAnotherRuleIsNoCountOfZero(t *testing.T) {
	const version, epoch = 1, 1000
	sums := NewSums(version, []Query{{RuleIndex: 0, TableQuantum: 1}, {RuleIndex: 1, TableQuantum: 1}})
	for edge, mask := range map[traffic.EdgeID]uint64{1: 0b01, 2: 0b11} {
		sums.Add(edge, &querypb.StandingReport{Version: version, Epoch: epoch, RuleMask: mask}, traffic.Epoch(epoch).End())
	}
	if sums.SumTables(0, epoch, roaring.BitmapOf(1, 2)) == nil || sums.SumTables(1, epoch, roaring.BitmapOf(2)) == nil {
		t.Error("a sum is nil although each of its edges has counted the rule")
	}
	if table := sums.SumTables(1, epoch, roaring.BitmapOf(1, 2)); table != nil {
		t.Errorf("the sum is %+v, expected none, since edge 1 has not counted rule 1", table)
	}
}

// After a restore, the IDs of an edge's customer map were named by another map, and fired the alert of an idle customer.
func TestCustomerRulesIgnoreCountsUnderAnUnknownMap(t *testing.T) {
	const version, epoch, knownDigest = 1, 1000, 7
	queries := []Query{
		{RuleIndex: 0, Dimension: traffic.Customer, Window: time.Second, Threshold: 1, TableQuantum: 1},
		{RuleIndex: 1, Dimension: traffic.SrcPort, Window: time.Second, Threshold: 1, TableQuantum: 1},
	}
	// Map 9 shares the customer with the cluster's, and so its rises count.
	for digest, sharedCount := range map[uint64]int{knownDigest: 2, 8: 1, 9: 2} {
		sums, now := NewSums(version, queries), traffic.Epoch(epoch).End()
		sums.CountSharedCustomers = func(digest uint64) (int, bool) { return sharedCount, digest != knownDigest }
		var counts []*querypb.StandingCount
		for _, query := range queries {
			count := query.EncodeCount(traffic.Tuple{{Low: 2}}, interval.Estimate{Value: 1000}, 0)
			count.Slot = int64(SlotAt(now.UnixNano()) - 1)
			counts = append(counts, count)
		}
		sums.Add(1, &querypb.StandingReport{Version: version, RiseId: 1, Counts: counts, CustomerMapDigests: []uint64{digest}}, now)
		sums.Add(1, &querypb.StandingReport{Version: version, Epoch: epoch, RuleMask: 0b11, Counts: counts, CustomerMapDigests: []uint64{digest}}, now)
		exceedances := sums.TakeExceedances(now)
		for ruleIndex, expected := range [][2]bool{{sharedCount >= 2, digest == knownDigest}, {true, true}} {
			if actual := [2]bool{len(exceedances[ruleIndex]) > 0, sums.SumTables(ruleIndex, epoch, roaring.BitmapOf(1)) != nil}; actual != expected {
				t.Errorf("under map %d, rule %d has a rise and a table: %v, expected %v", digest, ruleIndex, actual, expected)
			}
		}
		if actual, expected := sums.ForeignMapTime.IsZero(), digest == knownDigest; actual != expected {
			t.Errorf("under map %d, ForeignMapTime is zero: %t, expected %t", digest, actual, expected)
		}
	}
}
