package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEdgeThatGainsADirectionLateIsNoLongerExempt(t *testing.T) {
	edgeA, edgeB := testRoster.ListEdges(aggregate.Scope{})[0], testRoster.ListEdges(aggregate.Scope{})[1]
	exempt := edgeB
	exempt.Directions = traffic.IngressOnly
	// One range is read from single epochs, and the other from a minute.
	for _, epochs := range []Range{{firstEpoch + 2, firstEpoch + 4}, {firstEpoch + 2, firstEpoch + 7}} {
		f := newFixture(t)
		f.roster = aggregate.NewRoster([]traffic.Edge{edgeA, exempt})
		for epoch := epochs.First; epoch <= epochs.Last; epoch++ {
			f.egressEpochs = append(f.egressEpochs, epoch)
		}
		f.advance(10)
		f.progress.ListLateEdges = func(late Range, _ uint64) []aggregate.Membership {
			return []aggregate.Membership{{Edge: exempt, EpochCount: late.EpochCount(), IsReplaced: true}, {Edge: edgeB, EpochCount: late.EpochCount()}}
		}
		expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonDirectionNotCounted, EpochCount: epochs.EpochCount()}}
		if answer := f.requireAnswer(epochs, query.Request{Direction: traffic.Egress}); !answer.Partial || !slices.Equal(answer.Coverage.Missing, expected) {
			t.Errorf("egress has the coverage %+v, expected missing %v", answer.Coverage, expected)
		}
		f.expectTotal(epochs, query.Request{}, epochs.EpochCount(), "")
	}
}

func TestLateLeaveShrinksTheGapOfARollUp(t *testing.T) {
	minute := Range{firstEpoch + 2, firstEpoch + 7}
	f := newFixture(t)
	f.withheld = []traffic.Epoch{minute.First, minute.Last - 1, minute.Last}
	f.advance(10)
	f.progress.ListLateEdges = func(Range, uint64) []aggregate.Membership {
		return []aggregate.Membership{{Edge: testRoster.ListEdges(aggregate.Scope{})[1], EpochCount: -2}}
	}
	expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNoSummary, EpochCount: 1}}
	if missing := f.requireAnswer(minute, query.Request{}).Coverage.Missing; !slices.Equal(missing, expected) {
		t.Errorf("missing is %v, expected %v", missing, expected)
	}
}

func TestEdgeOfWhichNoRecordStatesAnythingIsMissing(t *testing.T) {
	f := newFixture(t)
	f.roster = rosterWithoutB
	f.advance(4)
	expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNotRecorded, EpochCount: 4}}
	if answer := f.requireAnswer(f.progress.Range, query.Request{}); !answer.Partial || !slices.Equal(answer.Coverage.Missing, expected) {
		t.Errorf("the coverage is %+v, expected missing %v", answer.Coverage, expected)
	}
}

// The tables are newer than the query's catalog, as in the instant after a join.
func TestGapOfAnEdgeOutsideTheRosterUncoversNoOtherEdge(t *testing.T) {
	f := newFixture(t)
	f.queriedRoster, f.withheld = rosterWithoutB, []traffic.Epoch{firstEpoch, firstEpoch + 1}
	f.advance(2)
	if actual := f.requireAnswer(f.progress.Range, query.Request{}).Coverage; actual.CoveredEdgeEpochCount != 2 || actual.ExpectedEdgeEpochCount != 4 {
		t.Errorf("the coverage is %+v, expected 2 of 4 edge-epochs", actual)
	}
}

func TestAmendmentKeepsEachEpochOfAnEgressRollUpOnce(t *testing.T) {
	minute := Range{firstEpoch + 2, firstEpoch + 7}
	f := newFixture(t)
	f.egressEpochs = []traffic.Epoch{minute.First, minute.First + 1}
	f.advance(10)
	f.progress.ListLateEdges = func(late Range, _ uint64) []aggregate.Membership {
		return []aggregate.Membership{{Edge: traffic.Edge{ID: 3, Name: "c", Region: "east"}, EpochCount: -late.EpochCount()}}
	}
	missing := f.requireAnswer(minute, query.Request{Direction: traffic.Egress}).Coverage.Missing
	if len(missing) != 2 || missing[0].EpochCount != 4 || missing[1].EpochCount != 6 {
		t.Errorf("missing is %v, expected edge a in 4 epochs and edge b in 6", missing)
	}
}

func TestExemptEdgeThatLeftLateIsNotCovered(t *testing.T) {
	edges := slices.Clone(testRoster.ListEdges(aggregate.Scope{}))
	edges[1].Directions = traffic.IngressOnly
	f := newFixture(t)
	f.roster, f.queriedRoster = aggregate.NewRoster(edges), rosterWithoutB
	f.egressEpochs, f.withheld = []traffic.Epoch{firstEpoch}, []traffic.Epoch{firstEpoch}
	f.advance(1)
	f.progress.ListLateEdges = func(Range, uint64) []aggregate.Membership {
		return []aggregate.Membership{{Edge: edges[1], EpochCount: -1}}
	}
	if covered := f.requireAnswer(f.progress.Range, query.Request{Direction: traffic.Egress}).Coverage; covered.CoveredIDs != "1" || covered.ExpectedCount != 1 {
		t.Errorf("the coverage is %+v, expected edge a alone", covered)
	}
}

func TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch(t *testing.T) {
	// The edges were enrolled from firstEpoch, and are later stated to have started within a minute and an hour.
	const start = firstEpoch + 5
	f := newFixture(t)
	for epoch := firstEpoch; epoch < start; epoch++ {
		f.emptyEpochs = append(f.emptyEpochs, epoch)
	}
	f.advance(400)
	f.queriedFirst = start
	f.progress.ListLateEdges = func(epochs Range, _ uint64) (late []aggregate.Membership) {
		for _, edge := range testRoster.ListEdges(aggregate.Scope{}) {
			if epochs.First < start {
				late = append(late, aggregate.Membership{Edge: edge, EpochCount: -int(min(epochs.Last+1, start) - epochs.First)})
			}
		}
		return late
	}
	for _, epochs := range []Range{{start, firstEpoch + 7}, {start, firstEpoch + 361}} {
		f.expectTotal(epochs, query.Request{}, epochs.EpochCount(), "")
	}
	if _, err := f.queryRange(Range{start + 1, firstEpoch + 7}, query.Request{}); !errors.Is(err, ErrExpired) {
		t.Errorf("a range that omits a counted epoch of its first minute gives %v, expected ErrExpired", err)
	}
}
