package report_test

import (
	"context"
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

// strictBackend claims a contract whose fleet target and watch are far tighter than those that were planned.
type strictBackend struct{ *apitest.Backend }

func (b strictBackend) FindContract(context.Context, traffic.Epoch) (contract.Contract, error) {
	strict := contract.Default()
	strict.Fleet.RelativeError = 0.001
	strict.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "acme", RelativeError: 0.001}}
	return strict, nil
}

func TestVerdictIsAchievedAndNotPlanned(t *testing.T) {
	backend := strictBackend{apitest.NewBackend(t)}
	region := api.RegionLoad{Region: "fra", Load: api.Load{SampledPackets: 30e6}, ExpectedCount: 2, CoveredCount: 2}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, SampleRateBudget: 2e6, Timeline: []api.RegionLoad{region}, Regions: []api.RegionView{{RegionLoad: region}}}
	for isFromPlan, expectedBudget := range map[bool]report.Outcome{false: report.OutcomeUnmet, true: report.OutcomeUnknown} {
		fleet.IsBudgetFromPlan = isFromPlan
		verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{Direction: traffic.Ingress, IsNewest: false})
		testkit.RequireNoError(t, err)
		for index, expected := range []report.Outcome{expectedBudget, report.OutcomeUnmet, report.OutcomeMet, report.OutcomeMet, report.OutcomeUnmet} {
			if actual := verdict.Checks[index]; actual.Outcome != expected {
				t.Errorf("check %d is %+v, expected %s", index, actual, expected)
			}
		}
	}
}

// All edges sample alike, and the one with many keys must round them to fit its summary.
func TestVerdictFindsOneCoarseEdgeAmongMany(t *testing.T) {
	rows := []string{"start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes"}
	for edge := range 40 {
		for port := range 10 {
			rows = append(rows, fmt.Sprintf("0,60000,fra-%d,fra,192.0.2.1,acme,%d,60000,100", edge, port))
		}
	}
	for index := range 20_000 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-30,fra,10.%d.%d.1,acme,%d,60,100", index/250, index%250, 1000+index))
	}
	backend := apitest.NewCustomBackend(t, strings.Join(rows, "\n"), func(config *sim.Config) {
		config.Contract.Budgets.SummaryBytes = 4096
		config.Contract.Edge.RelativeError = 0.1
	})
	region := api.RegionLoad{Region: "fra", ExpectedCount: 40, CoveredCount: 40}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{region}, Regions: []api.RegionView{{RegionLoad: region}}}
	verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{Direction: traffic.Ingress, IsNewest: true})
	testkit.RequireNoError(t, err)
	if actual := verdict.Checks[3]; actual.Outcome != report.OutcomeUnmet || actual.Scope != "fra-30" || actual.UnmetScopeCount != 1 ||
		actual.ScopeCount != 40 || !strings.Contains(actual.Note, "The 32 ") {
		t.Errorf("the check is %+v, expected only fra-30 to miss, after two batches of the 40 edges", actual)
	}
}

func TestVerdictIsNotMetUnlessEveryEdgeIsChecked(t *testing.T) {
	rows := []string{"start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes"}
	for edge := range 40 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-%d,fra,192.0.2.1,acme,443,60000,100", edge))
	}
	backend := apitest.NewCustomBackend(t, strings.Join(rows, "\n"), func(config *sim.Config) { config.Contract.Edge.RelativeError = 0.1 })
	region := api.RegionLoad{Region: "fra", ExpectedCount: 40, CoveredCount: 40}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{region}, Regions: []api.RegionView{{RegionLoad: region}}}
	for checksAllRegions, expected := range map[bool]report.Check{false: {Outcome: report.OutcomeUnknown, CheckedScopeCount: 16}, true: {Outcome: report.OutcomeMet}} {
		verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{ChecksAllRegions: checksAllRegions})
		testkit.RequireNoError(t, err)
		if actual := verdict.Checks[3]; actual.Outcome != expected.Outcome || actual.CheckedScopeCount != expected.CheckedScopeCount {
			t.Errorf("with all_regions %t, the check is %+v, expected %s with checked_scope_count %d", checksAllRegions, actual, expected.Outcome, expected.CheckedScopeCount)
		}
	}
}

// watchingBackend claims a contract with watches.
type watchingBackend struct {
	*apitest.Backend
	watches []contract.Watch
}

func (b watchingBackend) FindContract(context.Context, traffic.Epoch) (contract.Contract, error) {
	return contract.Contract{Watches: b.watches}, nil
}

func TestWatchThatCannotBeCheckedIsUnknown(t *testing.T) {
	backend := watchingBackend{apitest.NewBackend(t), []contract.Watch{
		{Dimension: traffic.SrcPrefix, Key: "192.0.2.0/25", RelativeError: 0.1},
		{Dimension: traffic.DstPort, Key: "7", RelativeError: 0.1},
	}}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{{}}}
	verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{Direction: traffic.Ingress, IsNewest: true})
	testkit.RequireNoError(t, err)
	for index, expected := range []string{"cannot be counted", "No traffic"} {
		if actual := verdict.Checks[1+index]; actual.Outcome != report.OutcomeUnknown || !strings.Contains(actual.Note, expected) {
			t.Errorf("the check is %+v, expected an unknown one with %q", actual, expected)
		}
	}
}

func TestDirectionWithoutEdgesHasTheSharedBudgetsVerdict(t *testing.T) {
	fleet := api.FleetView{Epoch: apitest.LastEpoch, SampleRateBudget: 1e9, Timeline: []api.RegionLoad{{}}}
	verdict, err := report.CheckEpoch(t.Context(), watchingBackend{Backend: apitest.NewBackend(t)}, fleet, report.VerdictOptions{Direction: traffic.Egress, IsNewest: true})
	testkit.RequireNoError(t, err)
	if actual := verdict.Checks[0]; actual.Outcome != report.OutcomeMet {
		t.Errorf("the check is %+v, expected it to be met", actual)
	}
}

// unplannedBackend has no plan to give the regions' labels, and a contract whose only edge target is in an override.
type unplannedBackend struct{ *apitest.Backend }

func (b unplannedBackend) Status(ctx context.Context, options api.StatusOptions) (api.Status, error) {
	status, err := b.Backend.Status(ctx, options)
	status.Allocation = nil
	return status, err
}

func (unplannedBackend) FindContract(context.Context, traffic.Epoch) (contract.Contract, error) {
	return contract.Contract{Overrides: []contract.Override{{Labels: traffic.Labels{"tier": "gold"}, Edge: contract.TargetOverride{RelativeError: new(0.1)}}}}, nil
}

func TestVerdictChecksEdgesWhoseOverrideThePlanLacks(t *testing.T) {
	trace := "start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes\n0,60000,fra-1,fra,192.0.2.1,acme,443,60000,100"
	backend := apitest.NewCustomBackend(t, trace, func(config *sim.Config) { config.Contract.Edge.RelativeError = 0.1 })
	region := api.RegionLoad{Region: "fra", ExpectedCount: 1, CoveredCount: 1}
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{region}, Regions: []api.RegionView{{RegionLoad: region}}}
	verdict, err := report.CheckEpoch(t.Context(), unplannedBackend{backend}, fleet, report.VerdictOptions{})
	testkit.RequireNoError(t, err)
	if actual := verdict.Checks[1]; actual.Kind != "edge_target" || actual.ScopeCount != 1 || actual.Outcome != report.OutcomeMet {
		t.Errorf("the check is %+v, expected fra-1 to be checked against the target of its answers", actual)
	}
}
