package report_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestVerdictChecksBytesAndHoldsEachRegionToItsOwnTarget(t *testing.T) {
	rows := []string{"start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes"}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{{}}}
	for _, region := range []string{"ams", "fra"} {
		for port := range 20 {
			rows = append(rows, fmt.Sprintf("0,60000,%s-1,%s,192.0.2.1,acme,%d,60000,%d", region, region, port, 100+70*port))
		}
		fleet.Regions = append(fleet.Regions, api.RegionView{RegionLoad: api.RegionLoad{Region: region, ExpectedCount: 1, CoveredCount: 1}})
	}
	backend := apitest.NewCustomBackend(t, strings.Join(rows, "\n"), func(config *sim.Config) {
		config.RegionLabels = map[string]traffic.Labels{"ams": {"site": "small"}}
		config.Contract.Fleet, config.Contract.Edge, config.Contract.Watches = contract.Target{}, contract.Target{}, nil
		config.Contract.Overrides = []contract.Override{{
			Labels: traffic.Labels{"site": "small"}, Region: contract.TargetOverride{RelativeError: new(0.0), ByteError: new(0.4)},
		}}
	})
	verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{Direction: traffic.Ingress, IsNewest: true})
	testkit.RequireNoError(t, err)
	var actual []string
	for _, check := range verdict.Checks[1:] {
		actual = append(actual, fmt.Sprintf("%s %s %s %g %s %d", check.Kind, check.Measure, check.Outcome, check.Limit, check.Scope, check.ScopeCount))
	}
	if expected := "[region_target packets met 0.1 fra 1 region_target bytes met 0.4 ams 1]"; fmt.Sprint(actual) != expected {
		t.Errorf("the checks are %v, expected %s", actual, expected)
	}
}
