package catalog

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The first shard removes an edge from epoch 20, and its own shard from epoch 30.
func TestDelayedEndReachesEveryShard(t *testing.T) {
	for name, test := range map[string]struct {
		// updateEpoch, unless 0, is when the edge changes its region. concurrent precedes the first shard's receipt of the end.
		updateEpoch traffic.Epoch
		concurrent  Change
		expectedEnd traffic.Epoch
	}{
		"one record":                   {expectedEnd: 30},
		"an update before the removal": {updateEpoch: 15, expectedEnd: 30},
		"an update during the delay":   {updateEpoch: 25, expectedEnd: 30},
		"an update after the delay":    {updateEpoch: 35, expectedEnd: 30},
		"an earlier correction":        {concurrent: Change{Departures: []Departure{{Edge: 1, EndEpoch: 15}}}, expectedEnd: 15},
		"a correction in the delay":    {concurrent: Change{Departures: []Departure{{Edge: 1, EndEpoch: 25}}}, expectedEnd: 25},
		"a later start":                {updateEpoch: 15, concurrent: Change{Arrivals: []Arrival{{Edge: 1, FirstEpoch: 17}}}, expectedEnd: 30},
	} {
		t.Run(name, func(t *testing.T) {
			first := New()
			applyChange(t, first, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
			enroll(t, first, 10, newEdge("a", "fra", 0))
			if test.updateEpoch != 0 {
				updated, err := first.PrepareUpdate([]Update{{Name: "a", Region: "ams"}})
				testkit.RequireNoError(t, err)
				applyChange(t, first, Change{FirstEpoch: test.updateEpoch, UpdatedEdges: updated})
			}
			own := first.Clone()
			applyChange(t, first, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}})
			applyChange(t, own, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}, Delay: &Delay{FirstEpoch: 30}})
			request := own.ListDelayedEnds()
			applyToBoth := func(change Change) {
				applyChange(t, first, change)
				applyChange(t, own, change)
			}
			applyToBoth(test.concurrent)
			versionBefore := first.Edge(1).version
			applyToBoth(first.PrepareDelayedEnds(request))
			applyToBoth(first.PrepareDelayedEnds(own.ListDelayedEnds()))

			if _, end := first.FindEnrollment(1); end != test.expectedEnd || first.Edge(1).version != versionBefore {
				t.Errorf("the edge has the end %d and the version %d, expected %d and %d", end, first.Edge(1).version, test.expectedEnd, versionBefore)
			}
			for epoch := range traffic.Epoch(40) {
				if actual, expected := first.ListEdges(AnyShard, epoch), own.ListEdges(AnyShard, epoch); !slices.Equal(actual, expected) {
					t.Errorf("the first shard expects %v in epoch %d, and the edge's shard %v", actual, epoch, expected)
				}
			}
			if remaining := own.ListDelayedEnds().Ends; len(remaining) > 0 {
				t.Errorf("the ends %v are still to be sent", remaining)
			}
		})
	}
}

// The edge has the region fra from epoch 10, ams from 20 and lhr from 30. Each of its shards widens a date of one change.
func TestWidenedDatesReachEveryShard(t *testing.T) {
	newDeparture := func(epoch traffic.Epoch) Change { return Change{Departures: []Departure{{Edge: 1, EndEpoch: epoch}}} }
	newArrival := func(epoch traffic.Epoch) Change { return Change{Arrivals: []Arrival{{Edge: 1, FirstEpoch: epoch}}} }
	for name, newChange := range map[string]func(traffic.Epoch) Change{"departure": newDeparture, "arrival": newArrival} {
		epochs := []traffic.Epoch{5, 10, 15, 20, 25, 30, 35, 38}
		if name == "arrival" {
			slices.Reverse(epochs)
		}
		for index, statedEpoch := range epochs {
			for widenedIndex := max(index+1, 2); widenedIndex < len(epochs); widenedIndex++ {
				first := New()
				applyChange(t, first, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: ThirdFeatureVersion})
				enroll(t, first, 10, newEdge("a", "fra", 0))
				for position, region := range []string{"ams", "lhr"} {
					updated, err := first.PrepareUpdate([]Update{{Name: "a", Region: region}})
					testkit.RequireNoError(t, err)
					applyChange(t, first, Change{FirstEpoch: traffic.Epoch(20 + 10*position), UpdatedEdges: updated})
				}
				shards := []*Catalog{first, first.Clone(), first.Clone()}
				applyChange(t, first, newChange(statedEpoch))
				for number, epoch := range epochs[widenedIndex-1 : widenedIndex+1] {
					widened := newChange(epoch)
					widened.WidenedEdges = []traffic.EdgeID{1}
					applyChange(t, shards[1+number], widened)
				}
				expected := shards[2].Clone()
				for _, sender := range shards[1:] {
					change := first.PrepareDelayedEnds(sender.ListDelayedEnds())
					for _, shard := range shards {
						applyChange(t, shard, change)
					}
				}
				for number, shard := range shards {
					actualDates, expectedDates := shard.describeDates(1), expected.describeDates(1)
					if remaining := shard.ListDelayedEnds().Ends; !reflect.DeepEqual(actualDates, expectedDates) || len(remaining) > 0 {
						t.Errorf("after the %s at %d, shard %d has the dates %v and must still send %v, expected %v", name, statedEpoch, number, actualDates, remaining, expectedDates)
					}
				}
			}
		}
	}
}

// The edge starts in epoch 10. Its shard has applied own in place of stated, and has not listed the edge.
func TestComparisonGivesBothShardsTheWiderDates(t *testing.T) {
	newDeparture := func(epoch traffic.Epoch) Change { return Change{Departures: []Departure{{Edge: 1, EndEpoch: epoch}}} }
	newArrival := func(epoch traffic.Epoch) Change { return Change{Arrivals: []Arrival{{Edge: 1, FirstEpoch: epoch}}} }
	for name, test := range map[string]struct {
		// concurrent precedes the first shard's receipt of the dates.
		stated, own, concurrent    Change
		isOutdated, isChanged      bool
		expectedFirst, expectedEnd traffic.Epoch
	}{
		"equal dates":        {stated: newDeparture(20), own: newDeparture(20), expectedFirst: 10, expectedEnd: 20},
		"a later end":        {stated: newDeparture(20), own: newDeparture(30), isChanged: true, expectedFirst: 10, expectedEnd: 30},
		"an erased edge":     {stated: newDeparture(5), own: newDeparture(30), isChanged: true, expectedFirst: 10, expectedEnd: 30},
		"an earlier start":   {stated: newArrival(20), own: newArrival(15), isChanged: true, expectedFirst: 15, expectedEnd: noEndEpoch},
		"a later start":      {stated: newArrival(15), own: newArrival(20), isChanged: true, expectedFirst: 15, expectedEnd: noEndEpoch},
		"a concurrent leave": {concurrent: newDeparture(20), expectedFirst: 10, expectedEnd: 20},
		"a corrected end":    {stated: newDeparture(30), own: newDeparture(30), concurrent: newDeparture(20), isOutdated: true, expectedFirst: 10, expectedEnd: 20},
		"a corrected start":  {concurrent: newArrival(20), isOutdated: true, expectedFirst: 20, expectedEnd: noEndEpoch},
		"another correction": {stated: newDeparture(20), own: newDeparture(30), concurrent: newArrival(15), isOutdated: true, isChanged: true, expectedFirst: 15, expectedEnd: 30},
	} {
		t.Run(name, func(t *testing.T) {
			first := New()
			applyChange(t, first, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: SecondFeatureVersion})
			enroll(t, first, 10, newEdge("a", "fra", 0))
			own := first.Clone()
			applyChange(t, first, test.stated)
			applyChange(t, own, test.own)
			applyToBoth := func(change Change) {
				applyChange(t, first, change)
				applyChange(t, own, change)
			}
			applyToBoth(Change{FeatureVersion: ThirdFeatureVersion})
			request := own.DescribeEnrollments([]traffic.EdgeID{1})
			applyToBoth(test.concurrent)
			if _, err := first.PrepareCommonDates(request, 40); errors.Is(err, ErrVersionMismatch) != test.isOutdated {
				t.Errorf("the first request has the error %v, expected isOutdated %t", err, test.isOutdated)
			}
			for _, isChanged := range []bool{test.isChanged, false} {
				change, err := first.PrepareCommonDates(own.DescribeEnrollments([]traffic.EdgeID{1}), 40)
				if err != nil || change.IsEmpty() == isChanged {
					t.Fatalf("the change has the ends %v and the error %v, expected isChanged %t", change.DelayedEnds, err, isChanged)
				}
				applyToBoth(change)
			}
			for _, compared := range []*Catalog{first, own} {
				if start, end := compared.FindEnrollment(1); start != test.expectedFirst || end != test.expectedEnd {
					t.Errorf("the edge is expected in [%d, %d), expected [%d, %d)", start, end, test.expectedFirst, test.expectedEnd)
				}
			}
		})
	}
}

// One shard has ended the first edge of a name in epoch 30, and so started the second only then, after its end in epoch 25.
func TestFourthFeatureVersionFillsARecordThatOneShardHasLeftEmpty(t *testing.T) {
	for _, isFirstShardLate := range []bool{false, true} {
		timely := New()
		applyChange(t, timely, Change{Shards: []Shard{{Number: 0}}, FeatureVersion: SecondFeatureVersion})
		enroll(t, timely, 10, newEdge("a", "fra", 0))
		late := timely.Clone()
		applyChange(t, timely, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}})
		applyChange(t, late, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}, Delay: &Delay{FirstEpoch: 30}})
		applyToBoth := func(change Change) {
			applyChange(t, timely, change)
			applyChange(t, late, change)
		}
		applyToBoth(Change{FirstEpoch: 21, AddedEdges: []Edge{{Edge: traffic.Edge{ID: 2, Name: "a", Region: "ams"}, Shard: 1}}})
		applyToBoth(Change{FirstEpoch: 25, RemovedEdges: []traffic.EdgeID{2}})
		applyToBoth(Change{FirstEpoch: 40, FeatureVersion: ThirdFeatureVersion})
		first, further := timely, late
		if isFirstShardLate {
			first, further = late, timely
		}
		request := further.DescribeEnrollments([]traffic.EdgeID{1, 2})
		oneSided := first.SelectOneSidedEnds(request)
		common, err := first.PrepareCommonDates(request, 40)
		testkit.RequireNoError(t, err)
		applyToBoth(common)
		if start, end := late.FindEnrollment(2); start != end {
			t.Fatalf("feature version 3 expects the edge in [%d, %d), and release 94e35a2e in no epoch", start, end)
		}
		raise := first.PrepareDelayedEnds(oneSided)
		raise.FeatureVersion = FourthFeatureVersion
		applyToBoth(raise)
		for _, compared := range []*Catalog{timely, late} {
			if start, end := compared.FindEnrollment(2); start != 21 || end != 25 {
				t.Errorf("isFirstShardLate is %t, and the edge is expected in [%d, %d), expected [21, 25)", isFirstShardLate, start, end)
			}
		}
	}
}
