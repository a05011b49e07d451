package report

import (
	"context"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// The most keys that are checked in one scope and dimension. Under the default contract, they
	// reach the floor unless the keys are about equal.
	fleetCheckedCount  = 2000
	regionCheckedCount = 200
	edgeCheckedCount   = 50
	// verdictConcurrency overlaps the round trips of the queries, of which each region needs several.
	verdictConcurrency = 16
	// Edges are checked from the coarsest, a batch at a time, until a whole batch meets the target.
	edgeBatchSize       = 16
	maxCheckedEdgeCount = 256
	// With ChecksAllRegions, up to maxExhaustiveEdgeCount edges are all checked.
	maxExhaustiveEdgeCount = 4096
	// requiredShare of a scope's keys must be within the target.
	requiredShare = 0.95
)

// Outcome is the result of a Check.
type Outcome string

// The outcomes.
const (
	OutcomeMet     Outcome = "met"
	OutcomeUnmet   Outcome = "unmet"
	OutcomeUnknown Outcome = "unknown"
)

// Verdict compares what one epoch achieved with its contract.
type Verdict struct {
	Epoch     traffic.Epoch     `json:"epoch"`
	Start     time.Time         `json:"start"`
	End       time.Time         `json:"end"`
	Direction traffic.Direction `json:"direction"`
	// Partial is set if an edge is missing or degraded. The checks are of the covered edges.
	Partial bool    `json:"partial"`
	Checks  []Check `json:"checks"`
}

// Check is the fleet budget, one kind of target, or one watch.
type Check struct {
	// Kind is fleet_budget, fleet_target, region_target, edge_target or watch.
	Kind    string  `json:"kind"`
	Outcome Outcome `json:"verdict"`
	// Measure is that of a target or a watch. One with both errors has a check for each.
	Measure traffic.Measure `json:"measure,omitempty"`
	// Achieved and Limit are in Unit, which is samples_per_second or relative_error. For a target,
	// Achieved is the error within which 95% of the checked keys of the worst scope are. It is the
	// error of Key of Dimension, in the region or edge Scope. Under overrides, Limit is the target of that scope.
	Achieved     float64           `json:"achieved"`
	Limit        float64           `json:"limit"`
	Unit         string            `json:"unit"`
	Dimension    traffic.Dimension `json:"dimension,omitzero"`
	Key          string            `json:"key,omitempty"`
	Scope        string            `json:"scope,omitempty"`
	CheckedCount int               `json:"checked_count,omitempty"`
	UnmetCount   int               `json:"unmet_count,omitempty"`
	// UnmetScopeCount of the ScopeCount covered regions or edges miss the target.
	ScopeCount      int `json:"scope_count,omitempty"`
	UnmetScopeCount int `json:"unmet_scope_count,omitempty"`
	// CheckedScopeCount is set if only that many regions or edges were checked, and others exist. Outcome is then never OutcomeMet.
	CheckedScopeCount int `json:"checked_scope_count,omitempty"`
	// Note states why the outcome is unknown, or what was left unchecked.
	Note string `json:"note,omitempty"`
}

// VerdictOptions selects what CheckEpoch checks.
type VerdictOptions struct {
	Direction traffic.Direction
	// IsNewest is set if the epoch is the default one.
	IsNewest bool
	// Without ChecksAllRegions, the checks of a fleet of many regions cover the coarsest ones.
	ChecksAllRegions bool
}

// CheckEpoch returns the verdict on the epoch of fleet, which is the view of the whole fleet.
// A budget that follows the load is not stored, so only the newest epoch is held to that of the current plan.
func CheckEpoch(ctx context.Context, backend api.Backend, fleet api.FleetView, options VerdictOptions) (*Verdict, error) {
	direction := options.Direction
	agreed, err := backend.FindContract(ctx, fleet.Epoch)
	if err != nil {
		return nil, err
	}
	status, err := backend.Status(ctx, api.StatusOptions{OmitShards: true, ListsAllRegions: len(agreed.Overrides) > 0})
	if err != nil {
		return nil, err
	}
	total := fleet.Timeline[len(fleet.Timeline)-1]
	verdict := &Verdict{
		Epoch:     fleet.Epoch,
		Start:     fleet.Epoch.Start(),
		End:       fleet.Epoch.End(),
		Direction: direction,
		Partial:   total.IsPartial(),
	}
	checker := targetChecker{
		backend:          backend,
		base:             query.Request{Epoch: &fleet.Epoch, Direction: direction, OmitMissing: true, AbridgesGaps: true, IncludesRows: true},
		dimensions:       slices.DeleteFunc(slices.Clone(status.Dimensions), traffic.Dimension.IsPair),
		smallKeyFactor:   max(agreed.KeyLists.ErrorFactor(), 1),
		fleetPackets:     float64(total.Packets),
		hasOverrides:     len(agreed.Overrides) > 0,
		checksAllRegions: options.ChecksAllRegions,
	}
	overrideLabels := listOverrideLabels(status, direction)
	checker.findEdgeTarget = func(region string) contract.Target { return agreed.SelectTargets(overrideLabels[region]).Edge }
	checker.regions = rankRegions(fleet.Regions, func(region string) contract.Target { return agreed.SelectTargets(overrideLabels[region]).Region })
	// Each step mostly waits for other shards, so they run together.
	steps := []checkStep{func(ctx context.Context) ([]Check, error) {
		// Both directions share the budget.
		otherRows, err := backend.RegionLoads(ctx, traffic.Egress-direction, fleet.Epoch, fleet.Epoch)
		both := total
		for _, row := range otherRows {
			both.SampledPackets += row.SampledPackets
			both.CoveredCount += row.CoveredCount
		}
		return []Check{checkBudget(fleet, both, options.IsNewest && status.Allocation != nil)}, err
	}}
	for _, checker.base.Measure = range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		measured := map[traffic.Measure]uint64{traffic.Packets: total.Packets, traffic.Bytes: total.Bytes}[checker.base.Measure]
		checker.fleetFloor = agreed.Fleet.ComputeFloor(checker.base.Measure, float64(measured), checker.fleetPackets)
		steps = append(steps, checker.listSteps(agreed)...)
	}
	checks := make([][]Check, len(steps))
	group, ctx := parallel.NewGroup(ctx)
	for index, step := range steps {
		group.Go(func() (err error) {
			checks[index], err = step(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	verdict.Checks = slices.Concat(checks...)
	return verdict, nil
}

// checkStep returns some of Verdict.Checks.
type checkStep func(context.Context) ([]Check, error)

// listOverrideLabels returns the labels by which the current plan has selected each region's targets.
func listOverrideLabels(status api.Status, direction traffic.Direction) map[string]traffic.Labels {
	labels := map[string]traffic.Labels{}
	plan := status.Allocation
	if plan != nil && direction == traffic.Egress {
		plan = plan.Egress
	}
	for index := 0; plan != nil && index < len(plan.Regions); index++ {
		labels[plan.Regions[index].Region] = plan.Regions[index].OverrideLabels
	}
	return labels
}

func checkBudget(fleet api.FleetView, total api.RegionLoad, isNewest bool) Check {
	check := Check{
		Kind:     "fleet_budget",
		Outcome:  OutcomeUnknown,
		Unit:     "samples_per_second",
		Achieved: float64(total.SampledPackets) / traffic.EpochDuration.Seconds(),
		Limit:    fleet.SampleRateBudget,
	}
	switch {
	case total.CoveredCount == 0:
		check.Note = "No edge has reported."
	// A budget that follows the load is never below that minimum.
	case fleet.IsBudgetFromPlan && check.Achieved > contract.DefaultMinFleetSampleRate && !isNewest:
		check.Note = "The budget followed the load, and its value in this epoch is not known. The limit is that of the current plan."
	case check.Achieved > check.Limit:
		check.Outcome = OutcomeUnmet
	default:
		check.Outcome = OutcomeMet
	}
	return check
}
