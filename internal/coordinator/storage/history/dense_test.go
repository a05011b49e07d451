package history

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestDenseCountsSumPeriodsLateTablesAndLiveEpochs(t *testing.T) {
	f := newLateFixture(t)
	f.withheld = []traffic.Epoch{firstEpoch + 1, firstEpoch + 20}
	f.advance(60 + retentionCount + 1)
	f.addLateSummary(firstEpoch+1, 2)
	f.updateLate(-1)
	for _, epochs := range []Range{{firstEpoch, firstEpoch + 29}, {firstEpoch, f.progress.Last + 1}, {f.progress.Last + 1, f.progress.Last + 1}} {
		for _, region := range []string{"", "east", "west"} {
			// Each summary has 6 packets without a customer.
			expected := []float64{float64(6 * f.expectExact(epochs, query.Request{Region: region, Limit: 1})), 0, 0}
			request := query.Request{
				Dimension: traffic.Customer, Region: region, Keys: []string{traffic.NoneName}, IncludesRows: true, DenseKeys: &traffic.KeyRange{Last: traffic.Key{Value: 2}},
			}
			if actual := f.requireAnswer(epochs, request).Rows[0].Dense.Values; !slices.Equal(actual, expected) || expected[0] == 0 {
				t.Errorf("region %q has the counts %v in %v, expected %v", region, actual, epochs, expected)
			}
		}
	}
}
