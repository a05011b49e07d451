package rowstore

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSkippedSectionsLeaveTheCountsTheTotalAndTheGaps(t *testing.T) {
	const edgeCount, silentEdge = 200, 30
	f := newFixture(t, 44)
	defer f.close()
	blocks, expectedCounts := map[traffic.EdgeID]*samplerow.Block{}, map[uint32]float64{}
	var expectedTotal float64
	for edge := traffic.EdgeID(1); edge <= edgeCount; edge++ {
		for epoch := firstMinute; epoch < firstMinute+samplerow.MinuteEpochCount && edge != silentEdge; epoch++ {
			samples := []traffic.Sample{f.drawSample(), f.drawSample(), f.drawSample()}
			for index := 0; index < len(samples) && edge%10 == 0; index++ {
				expectedCounts[samples[index].Customer] += float64(samples[index].Count)
				expectedTotal += float64(samples[index].Count)
			}
			addBlock(blocks, edge, f.drawExactBlock(epoch, samples, nil))
		}
	}
	testkit.RequireNoError(t, f.storeBlocks(firstMinute, blocks))
	for _, q := range []Query{{Dimension: traffic.Customer}, {Dimension: traffic.Customer, Filter: filterCustomer(7)}} {
		scope := newScope(firstMinute, firstMinute+samplerow.MinuteEpochCount-1, edgeCount, q)
		scope.Members = slices.DeleteFunc(scope.Members, func(member Member) bool { return member.ID%10 != 0 })
		scope.Selector, scope.SkipsSections = aggregate.NewSelector(aggregate.Subset{}), true
		selection, count := f.count(scope, q)
		if gaps := selection.Gaps; count.SelectedTotal.Packets.Value != expectedTotal || len(gaps) != 1 || gaps[0].Edge != silentEdge {
			t.Errorf("the total is %+v and the gaps are %v, expected %g and one of edge %d", count.SelectedTotal, gaps, expectedTotal, silentEdge)
		}
		if covered := selection.ProveCoverage(coverage.Expected{IDs: roaring.New()}, count, nil).Traffic[coverage.PacketsIndex].Covered; covered != expectedTotal {
			t.Errorf("the covered volume is %g, expected %g", covered, expectedTotal)
		}
		for customer, expected := range expectedCounts {
			key := traffic.Key{Value: uint64(customer)}
			row := count.Groups[""].Lookup(traffic.KeyRange{First: key, Last: key}, traffic.Packets)
			if bounds := row.Scope.Bound(row.Estimate); (len(q.Filter) == 0 || customer == 7) && (bounds.Lower != expected || bounds.Upper != expected) {
				t.Errorf("customer %d has %+v, expected exactly %g", customer, bounds, expected)
			}
		}
	}
}
