package sim

import (
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listLargeKeys returns the fleet's keys of dimension that are at or above the floor in epoch.
func listLargeKeys(t *testing.T, s *Simulation, epoch traffic.Epoch, dimension traffic.Dimension) (keys []string) {
	answer, err := s.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: dimension, Limit: query.MaxKeyCount})
	testkit.RequireNoError(t, err)
	for _, result := range answer.Results {
		if result.Estimate >= answer.Target.Floor {
			keys = append(keys, result.Key)
		}
	}
	return keys
}

func expectOnTarget(t *testing.T, s *Simulation, epoch traffic.Epoch, dimension traffic.Dimension, keys []string) {
	t.Helper()
	answer, err := s.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: dimension, Keys: keys})
	testkit.RequireNoError(t, err)
	if index := slices.IndexFunc(answer.Results, func(result query.Result) bool { return !result.MeetsTarget }); index >= 0 || len(keys) < 3 {
		t.Errorf("epoch %d: of %d keys of %s, %+v misses its target", epoch, len(keys), dimension, answer.Results[max(index, 0)])
	}
}

func TestFloodOnAllEdgesCostsBoundedBytesAndNoLargeKeysTarget(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	const lastCalmEpoch = workload.FloodAllEpoch - 1
	config := newConfig(t, workload.Spec{Scenario: workload.FloodAllKeys, EdgeCount: 100, Seed: 11}, workload.FloodAllEpoch+3)
	config.Contract.Watches = config.Contract.Watches[:1]
	config.SkipsCheck, config.RetainedBytes = true, math.MaxInt
	simulation, report := run(t, config)
	for _, epoch := range report.Epochs[workload.FloodAllEpoch:] {
		if actual, usual := epoch.SummaryBytes, report.Epochs[lastCalmEpoch].SummaryBytes; 10*actual > 16*usual {
			t.Errorf("epoch %d takes %d bytes, expected at most 1.6 times %d", epoch.Epoch, actual, usual)
		}
		for _, dimension := range []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort} {
			keys := listLargeKeys(t, simulation, lastCalmEpoch, dimension)
			if dimension == traffic.SrcPrefix {
				keys = append(keys[:min(len(keys), query.MaxKeyCount-1)], config.Contract.Watches[0].Key)
			}
			expectOnTarget(t, simulation, traffic.Epoch(epoch.Epoch), dimension, keys)
		}
	}
	var newPrefixes []string
	for index := range uint64(workload.NewPrefixCount) {
		newPrefixes = append(newPrefixes, traffic.DecodePrefix(workload.FirstNewPrefix+index).String())
	}
	expectOnTarget(t, simulation, workload.FloodAllEpoch+2, traffic.SrcPrefix, newPrefixes)
	if !slices.ContainsFunc(report.Allocation.Shortfalls, func(s allocator.Shortfall) bool { return s.LimitedBy == allocator.ConstraintFleetSummaryBytes }) {
		t.Errorf("the shortfalls are %+v, expected the uplink budget among them", report.Allocation.Shortfalls)
	}
}

func TestAutomaticUplinkBudgetLimitsNoOtherTraffic(t *testing.T) {
	for _, name := range []string{workload.FlashCrowd, workload.ClientsFlashCrowd, workload.Outage, workload.Pulses, "live-event", "idle-edges", "falling"} {
		if testing.Short() && name != workload.FlashCrowd {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newConfig(t, workload.Spec{Scenario: name, EdgeCount: 24, Seed: 12, HasEgress: true}, 12)
			config.SkipsCheck = true
			_, report := run(t, config)
			for _, epoch := range report.Epochs {
				if epoch.LimitedEdgeCount > 0 {
					t.Errorf("the budget limits %d summaries of epoch %d", epoch.LimitedEdgeCount, epoch.Epoch)
				}
			}
		})
	}
}

func TestFixedUplinkBudgetHoldsFromTheFirstEpochInBothDirections(t *testing.T) {
	t.Parallel()
	const budgetBytes = 120_000
	config := newConfig(t, workload.Spec{Scenario: workload.Clients, EdgeCount: 20, Seed: 13, HasEgress: true}, 5)
	config.Contract.Budgets.FleetSummaryBytes = budgetBytes
	_, report := run(t, config)
	checkValidity(t, report)
	for _, epoch := range report.Epochs {
		if epoch.SummaryBytes > budgetBytes || epoch.LimitedEdgeCount == 0 {
			t.Errorf("epoch %d takes %d bytes with %d limited summaries, expected a limit to %d", epoch.Epoch, epoch.SummaryBytes, epoch.LimitedEdgeCount, budgetBytes)
		}
	}
	if actual := report.Allocation.SumDirections().SummaryBytesBudget; math.Abs(actual-budgetBytes) > budgetBytes/100 {
		t.Errorf("the plan states a budget of %g bytes, expected %d", actual, budgetBytes)
	}
}
