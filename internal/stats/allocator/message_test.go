package allocator

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/planpb"
)

// A field that is added to the statistics fails this test until the message has it too.
func TestStatisticsMessageKeepsEveryField(t *testing.T) {
	expected := testkit.NewFilled[*loadStatistics]()
	expected.IsAssumed, expected.Regions[0].Groups[0].Lengths = false, nil
	expected.Memory[0] = forecast.EpochLoad{Rises: forecast.Rises{1: 5}}
	for range 2 {
		encoded, err := proto.Marshal(expected.convertToMessage())
		testkit.RequireNoError(t, err)
		var message planpb.LoadStatistics
		testkit.RequireNoError(t, proto.Unmarshal(encoded, &message))
		if actual := convertStatisticsMessage(&message); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, expected %+v", actual, expected)
		}
		expected.IsAssumed, expected.IsWarmingUp = true, false
	}
}

func TestInvalidStatisticsMessageIsRefused(t *testing.T) {
	watch := &planpb.Watch{Groups: []*planpb.WatchGroup{{GroupIndex: 1}}}
	for name, directions := range map[string]map[uint32]*planpb.LoadStatistics{
		"unknown direction":       {traffic.DirectionCount: {}},
		"watch beyond the groups": {0: {Regions: []*planpb.RegionStatistics{{Groups: []*planpb.EdgeGroup{{}}, Watches: []*planpb.Watch{watch}}}}},
	} {
		planner := NewDuplex(1, Config{})
		if err := planner.ImportStatistics("1", time.Time{}, &planpb.Statistics{Directions: directions}); err == nil || len(planner.importedDirections) > 0 {
			t.Errorf("%s: ImportStatistics() = %v with the directions %v, expected an error and none", name, err, planner.importedDirections)
		}
	}
}
