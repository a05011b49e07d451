package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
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
		steps = append(steps, checker.listSteps(agreed)...)
	}
	checks := make([][]Check, len(steps))
	group, ctx := errgroup.WithContext(ctx)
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

// listSteps returns a step for each kind of scope that has a target in the checker's measure, and one for the watches.
func (t targetChecker) listSteps(agreed contract.Contract) (steps []checkStep) {
	var regionError, edgeError float64
	for _, targets := range agreed.ListTargets() {
		regionError = cmp.Or(regionError, targets.Region.SelectError(t.base.Measure))
		edgeError = cmp.Or(edgeError, targets.Edge.SelectError(t.base.Measure))
	}
	for _, kind := range []struct {
		name          string
		relativeError float64
		check         func(context.Context, *Check) error
	}{
		{"fleet_target", agreed.Fleet.SelectError(t.base.Measure), t.checkFleet},
		{"region_target", regionError, t.checkRegions},
		{"edge_target", edgeError, t.checkEdges},
	} {
		if kind.relativeError == 0 {
			continue
		}
		steps = append(steps, func(ctx context.Context) ([]Check, error) {
			check := t.newErrorCheck(kind.name, kind.relativeError)
			err := kind.check(ctx, &check)
			return []Check{check}, err
		})
	}
	return append(steps, func(ctx context.Context) ([]Check, error) { return t.checkWatches(ctx, agreed.Watches) })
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

// targetChecker checks the intervals of one epoch.
type targetChecker struct {
	backend api.Backend
	// base selects the epoch, the direction and the measure.
	base query.Request
	// dimensions are the pushed single fields, to which targets apply.
	dimensions []traffic.Dimension
	// fleetPackets gives the mean length at which a watch has its floor.
	fleetPackets float64
	// regions is a result of rankRegions.
	regions []string
	// smallKeyFactor is how many times the floor's absolute error the contract allows a key below the floor.
	smallKeyFactor float64
	// With hasOverrides, each scope is held to the target that its answers state.
	hasOverrides bool
	// findEdgeTarget only selects the edges to check.
	findEdgeTarget   func(region string) contract.Target
	checksAllRegions bool
}

func (t targetChecker) checkFleet(ctx context.Context, check *Check) error {
	return t.checkScopes(ctx, check, []aggregate.Scope{{}}, fleetCheckedCount)
}

func (t targetChecker) checkEdges(ctx context.Context, check *Check) error {
	regions := t.regions
	if !t.checksAllRegions {
		regions = regions[:min(len(regions), regionBatchSize)]
	}
	loads, relativeErrors := make([][]api.EdgeLoad, len(regions)), make([]float64, len(regions))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(verdictConcurrency)
	for index, region := range regions {
		group.Go(func() (err error) {
			if loads[index], err = t.backend.EdgeLoads(groupContext, t.base.Direction, *t.base.Epoch, region); err == nil {
				relativeErrors[index], err = t.findEdgeError(groupContext, region, loads[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	type rankedEdge struct {
		name       string
		coarseness float64
	}
	var edges []rankedEdge
	for index, region := range regions {
		target, relativeError := t.findEdgeTarget(region), relativeErrors[index]
		for _, edge := range loads[index] {
			if relativeError > 0 && hasCountedTraffic(edge) {
				// An edge's variance grows with the packets that one sample or one rounded count stands for.
				varianceBudget := max(target.Floor(float64(edge.Packets)), 1) * relativeError * relativeError
				edges = append(edges, rankedEdge{edge.Edge, max(1/edge.Probability, edge.Quantum) / varianceBudget})
			}
		}
	}
	slices.SortStableFunc(edges, func(a, b rankedEdge) int { return cmp.Compare(b.coarseness, a.coarseness) })
	check.ScopeCount = len(edges)
	var scopes []aggregate.Scope
	for _, edge := range edges {
		scopes = append(scopes, aggregate.Scope{Edge: edge.name})
	}
	isExhaustive := t.checksAllRegions && len(scopes) <= maxExhaustiveEdgeCount
	checkedCount, err := t.checkBatches(ctx, check, scopes, batchLimits{edgeBatchSize, maxCheckedEdgeCount, edgeCheckedCount}, isExhaustive)
	if len(regions) < len(t.regions) {
		check.markIncomplete(checkedCount)
		check.Note = strings.TrimSpace(fmt.Sprintf("%s Only the edges of the %d coarsest regions are considered.", check.Note, len(regions)))
	}
	return err
}

func hasCountedTraffic(edge api.EdgeLoad) bool {
	return edge.Packets > 0 && (edge.Reason == "" || edge.Reason.IsDegradation())
}

// findEdgeError returns the target error of the edges of region, or 0 if they have none. The plan
// behind findEdgeTarget can be missing or older than the labels, so an answer must confirm a 0.
func (t targetChecker) findEdgeError(ctx context.Context, region string, edges []api.EdgeLoad) (float64, error) {
	relativeError, index := t.findEdgeTarget(region).SelectError(t.base.Measure), slices.IndexFunc(edges, hasCountedTraffic)
	if relativeError > 0 || index < 0 || len(t.dimensions) == 0 {
		return relativeError, nil
	}
	request := t.base
	request.Edge, request.Dimension, request.Limit = edges[index].Edge, t.dimensions[0], 1
	answer, err := t.backend.Query(ctx, request)
	if err != nil || answer.Target == nil {
		return 0, err
	}
	return answer.Target.RelativeError, nil
}

// checkScopes adds up to limit keys of each of scopes, in each dimension, to check.
func (t targetChecker) checkScopes(ctx context.Context, check *Check, scopes []aggregate.Scope, limit int) error {
	answers := make([]*query.Answer, len(scopes)*len(t.dimensions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(verdictConcurrency)
	for index := range answers {
		request := t.base
		request.Region = scopes[index/len(t.dimensions)].Region
		request.Edge = scopes[index/len(t.dimensions)].Edge
		request.Dimension = t.dimensions[index%len(t.dimensions)]
		request.Limit = limit
		group.Go(func() (err error) {
			answers[index], err = t.backend.Query(ctx, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for scopeAnswers := range slices.Chunk(answers, max(len(t.dimensions), 1)) {
		target := scopeAnswers[0].Target
		if target == nil { // An override has removed it.
			check.ScopeCount = max(check.ScopeCount-1, 0)
			continue
		}
		errorLimit := check.Limit
		if t.hasOverrides {
			errorLimit = target.RelativeError
		}
		var large, small []keyError
		for _, answer := range scopeAnswers {
			for index := 0; answer.Target != nil && index < len(answer.Rows); index++ {
				key := measureError(answer, index, answer.Target.Floor)
				if answer.Rows[index].Estimate.Value >= answer.Target.Floor {
					large = append(large, key)
				} else {
					key.relativeError /= t.smallKeyFactor
					small = append(small, key)
				}
			}
		}
		// The many small keys must not hide a miss among the few large ones.
		if isMet := check.addKeys(errorLimit, large, small); !isMet && check.ScopeCount > 0 {
			check.UnmetScopeCount++
		}
	}
	return nil
}

// checkWatches returns a check for each of watches that has the checker's direction.
func (t targetChecker) checkWatches(ctx context.Context, watches []contract.Watch) (checks []Check, err error) {
	request := t.base
	for _, watch := range watches {
		target := watch.Target()
		if watch.Direction != request.Direction || target.SelectError(request.Measure) == 0 || !slices.Contains(t.dimensions, watch.Dimension) {
			continue
		}
		request.Dimension = watch.Dimension
		request.Keys = []string{watch.Key}
		answer, err := t.backend.Query(ctx, request)
		check := t.newErrorCheck("watch", target.SelectError(request.Measure))
		check.Dimension = watch.Dimension
		check.Key = watch.Key
		switch {
		case errors.Is(err, query.ErrBadRequest):
			check.Note = fmt.Sprintf("The key cannot be counted: %v.", err)
		case err != nil:
			return nil, fmt.Errorf("count the watch of %s %q: %w", watch.Dimension, watch.Key, err)
		case answer.Coverage.CoveredCount == 0 || answer.Results[0].IsUnknown:
		case answer.Rows[0].Estimate.Value == 0 && watch.MinPackets == 0:
			check.Note = "No traffic of the key was seen, and the watch has no min_packets."
		default:
			check.addKeys(check.Limit, []keyError{measureError(answer, 0, target.ComputeFloor(request.Measure, answer.Total, t.fleetPackets))})
		}
		checks = append(checks, check)
	}
	return checks, nil
}

// keyError is the relative error of a result of answer.
type keyError struct {
	answer        *query.Answer
	index         int
	relativeError float64
}

// measureError uses the interval that a count request returns. A ranking's own lower bounds are wider.
func measureError(answer *query.Answer, index int, floor float64) keyError {
	row := answer.Rows[index]
	bounds := row.Scope.Bound(row.Estimate)
	return keyError{answer, index, max(bounds.Upper-row.Estimate.Value, row.Estimate.Value-bounds.Lower) / max(row.Estimate.Value, floor, 1)}
}

// newErrorCheck returns a check that has no key yet.
func (t targetChecker) newErrorCheck(kind string, limit float64) Check {
	return Check{Kind: kind, Measure: t.base.Measure, Outcome: OutcomeUnknown, Limit: limit, Unit: "relative_error", Note: "No key could be checked in this epoch."}
}

// addKeys counts the keys of groups, which it sorts, and reports whether requiredShare of each group is within limit.
func (c *Check) addKeys(limit float64, groups ...[]keyError) (isMet bool) {
	isMet = true
	for _, keyErrors := range groups {
		if len(keyErrors) == 0 {
			continue
		}
		slices.SortFunc(keyErrors, func(a, b keyError) int { return cmp.Compare(a.relativeError, b.relativeError) })
		deciding := keyErrors[int(math.Ceil(requiredShare*float64(len(keyErrors))))-1]
		isMet = isMet && deciding.relativeError <= limit
		if c.CheckedCount == 0 || deciding.relativeError/limit > c.Achieved/c.Limit {
			c.Achieved, c.Limit = deciding.relativeError, limit
			c.Dimension = deciding.answer.Dimension.Dimension
			c.Key = deciding.answer.Results[deciding.index].Key
			c.Scope = deciding.answer.Region + deciding.answer.Edge
		}
		c.CheckedCount += len(keyErrors)
		for _, key := range keyErrors {
			if key.relativeError > limit {
				c.UnmetCount++
			}
		}
		c.Note = ""
		if c.Outcome = OutcomeMet; c.Achieved > c.Limit {
			c.Outcome = OutcomeUnmet
		}
	}
	return isMet
}
