package allocator

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestExchangedValuesSurviveUnchanged(t *testing.T) {
	key := WatchedKey{Dimension: traffic.CustomerSrcPrefix, Key: traffic.Key{Group: 7, Value: math.MaxUint64}}
	for _, expected := range []any{
		&fleetLimits{Budget: 1.0 / 3, WatchMaxWeight: math.Inf(1), WatchMultipliers: map[WatchedKey]float64{key: 5e-324}},
		&loadStatistics{
			At: time.Unix(1_800_000_000, 1).UTC(), Memory: forecast.Memory{180_000_000: {}},
			Regions: []regionStatistics{{Name: "fra", Watches: map[WatchedKey][]watchGroup{key: {{GroupIndex: 1, Load: 0.1}}}}},
		},
	} {
		actual := reflect.New(reflect.TypeOf(expected).Elem()).Interface()
		testkit.RequireNoError(t, decodeExchange(encodeExchange(expected), actual))
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, expected %+v", actual, expected)
		}
	}
}

// Release 94e35a2e encodes each direction by itself, inside an object with the directions' names.
func TestStatisticsJSONIsThatOfThePreviousRelease(t *testing.T) {
	expected := testkit.NewFilled[*loadStatistics]()
	expected.Regions[0].Watches, expected.Regions[1].Watches = map[WatchedKey][]watchGroup{}, map[WatchedKey][]watchGroup{}
	message, err := DecodeStatisticsJSON([]byte(`{"egress":` + string(encodeExchange(expected)) + "}"))
	testkit.RequireNoError(t, err)
	var actual loadStatistics
	testkit.RequireNoError(t, NewDuplex(1, Config{}).importDirections(EncodeStatisticsJSON(message), func(p *Planner, part []byte) error {
		if p.direction != traffic.Egress {
			t.Errorf("the statistics are for %s, expected egress", p.direction)
		}
		return decodeExchange(part, &actual)
	}))
	if !reflect.DeepEqual(&actual, expected) {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
}
