package layers

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each of two regions has 1,000 packets/s, which every third epoch counts as 3,000, and later 4,000 packets/s.
func TestBaselinesAndGroupsOfFlowsCompareTheMean(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("second", api.NewEdge{Region: "ams-core", Layer: flows}, flowDelay)
		newRule := func(name, by string, above, factor float64) alert.Rule {
			return alert.Rule{
				Name: name, Layer: flows, Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, For: alert.Duration(time.Minute),
				By: by, BaselineFactor: factor, Thresholds: alert.Thresholds{Above: above},
			}
		}
		time.Sleep(5 * time.Minute)
		_, err := f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{
			newRule("baseline", "", 100, 2), newRule("by", "region", 1500, 0), newRule("both", "region", 100, 2), newRule("never", "region", 5000, 0),
		}})
		testkit.RequireNoError(t, err)
		for _, expected := range []string{"", "baseline both both by by"} {
			time.Sleep(2 * time.Minute)
			for range exportEpochCount {
				time.Sleep(traffic.EpochDuration)
				state, err := f.Admin().Alerts(t.Context())
				testkit.RequireNoError(t, err)
				var firing []string
				for _, fired := range state.Alerts {
					if fired.IsFiring() {
						firing = append(firing, fired.Rule)
					}
				}
				if slices.Sort(firing); strings.Join(firing, " ") != expected {
					t.Errorf("the state is %+v, expected the alerts %q", state, expected)
				}
			}
			f.setWirePackets(func(traffic.Epoch) uint64 { return 40_000 })
		}
	})
}
