package rowstore

import (
	"maps"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// storeLoads stores minuteCount minutes, in which each edge has the packets that countPackets returns, or no section for 0.
func (f *fixture) storeLoads(minuteCount, edgeCount int, countPackets func(edge traffic.EdgeID, offset traffic.Epoch) uint64) {
	for minute := firstMinute; minute < firstMinute+traffic.Epoch(minuteCount)*samplerow.MinuteEpochCount; minute += samplerow.MinuteEpochCount {
		blocks := map[traffic.EdgeID]*samplerow.Block{}
		for edge := traffic.EdgeID(1); int(edge) <= edgeCount; edge++ {
			for epoch := minute; epoch < minute+samplerow.MinuteEpochCount; epoch++ {
				sample := f.drawSample()
				sample.Count = uint32(countPackets(edge, epoch-firstMinute))
				if sample.Count > 0 {
					addBlock(blocks, edge, f.drawExactBlock(epoch, []traffic.Sample{sample}, nil))
				}
			}
		}
		testkit.RequireNoError(f.t, f.storeBlocks(minute, blocks))
	}
}

func TestGapHasTheLoadOfItsEdgeJustBeforeIt(t *testing.T) {
	const interrupted, stoppedBeforeScope, stoppedLongAgo, complete = 1, 2, 3, 4
	f := newFixture(t, 45)
	defer f.close()
	f.storeLoads(6, complete, func(edge traffic.EdgeID, offset traffic.Epoch) uint64 {
		if edge == interrupted && (offset == 26 || offset >= 30 && offset < 33) || edge == stoppedBeforeScope && offset > 15 || edge == stoppedLongAgo && offset > 5 {
			return 0
		}
		return 100 - uint64(offset)
	})
	selection, err := Select(t.Context(), f.db, newScope(firstMinute+24, firstMinute+35, complete, Query{Dimension: traffic.Customer}))
	testkit.RequireNoError(t, err)
	loads, isTruncated, err := selection.ReadGapLoads(t.Context(), 1)
	testkit.RequireNoError(t, err)
	actual := map[traffic.EdgeID]coverage.Amount{}
	for edge, load := range loads {
		actual[edge] = load[coverage.PacketsIndex]
	}
	expected := map[traffic.EdgeID]coverage.Amount{interrupted: {Sum: 75 + 3*71, EpochCount: 4}, stoppedBeforeScope: {Sum: 12 * 85, EpochCount: 12}}
	if !maps.Equal(actual, expected) || isTruncated {
		t.Errorf("the loads are %v with isTruncated=%t, expected all of %v", actual, isTruncated, expected)
	}
}

func TestGapLoadsBeyondTheLimitAreTruncated(t *testing.T) {
	const minuteCount = minLoadSectionCount/minuteCost + 1
	f := newFixture(t, 46)
	defer f.close()
	selection := newSelection(f.db, newScope(firstMinute, firstMinute+6*minuteCount, 1, Query{Dimension: traffic.Customer}))
	for epoch := firstMinute; epoch < firstMinute+6*minuteCount; epoch += 6 {
		selection.Gaps = append(selection.Gaps, Gap{Edge: 1, First: epoch, End: epoch + 1, Reason: traffic.ReasonNoSummary})
	}
	if _, isTruncated, err := selection.ReadGapLoads(t.Context(), 0); err != nil || !isTruncated {
		t.Errorf("the search of %d minutes has isTruncated=%t and the error %v, expected it to be truncated", minuteCount, isTruncated, err)
	}
}

func BenchmarkGapLoadsOfAWholeFleet(b *testing.B) {
	const edgeCount = 100_000
	f := newFixture(b, 46)
	defer f.close()
	f.storeLoads(1, edgeCount, func(traffic.EdgeID, traffic.Epoch) uint64 { return 1 })
	selection, err := Select(b.Context(), f.db, newScope(firstMinute, firstMinute+11, edgeCount, Query{Dimension: traffic.Customer}))
	testkit.RequireNoError(b, err)
	for b.Loop() {
		if loads, _, err := selection.ReadGapLoads(b.Context(), 1); err != nil || len(loads) != edgeCount {
			b.Fatalf("ReadGapLoads returned %d loads and %v, expected %d", len(loads), err, edgeCount)
		}
	}
}
