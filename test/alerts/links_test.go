package alerts

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The links of an alert have its filters.
func TestFiltersOfAnAlertCanBeQueriedAlthoughItsRuleListsAnIdleInterface(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleetWithHosts(t, testcluster.Options{}, func(host *testcluster.Host) {
			listFlows := host.ListFlows
			host.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
				flows := listFlows(epoch, direction)
				flows[0].Interface = "eth0"
				return flows
			}
		}, "fra-1")
		rule := newRule("Links", "fra", "")
		rule.Filters = map[traffic.Dimension]string{traffic.Interface: "eth0,standby"}
		f.setRules(rule)
		f.scheduleFlood("fra-1", 10)
		time.Sleep(time.Minute)
		f.expectFirings("Links 443")
		for _, fired := range f.readState().Alerts {
			answer, err := f.Admin().Query(t.Context(), query.Request{Dimension: rule.Dimension, Keys: []string{fired.Key}, Region: fired.Region, Filters: fired.Filters, Epoch: &fired.Epoch})
			testkit.RequireNoError(t, err)
			if actual := answer.Results[0].Estimate / traffic.EpochDuration.Seconds(); actual != floodRate {
				t.Errorf("the filters %v select %g packets/s, expected %d", fired.Filters, actual, floodRate)
			}
		}
	})
}
