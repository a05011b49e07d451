package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// targetChecker checks the intervals of one epoch.
type targetChecker struct {
	backend api.Backend
	// base selects the epoch, the direction and the measure.
	base query.Request
	// dimensions are the pushed single fields, to which targets apply.
	dimensions []traffic.Dimension
	// fleetPackets gives the mean length at which a watch has its floor.
	fleetPackets float64
	// fleetFloor is that of the fleet's target, in the measure of base.
	fleetFloor float64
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
	// The keys below the floor are only a sample. Their exact ranking takes most of a second in a large fleet.
	t.base.MinRankedValue = t.fleetFloor
	return t.checkScopes(ctx, check, []aggregate.Scope{{}}, fleetCheckedCount)
}

func (t targetChecker) checkEdges(ctx context.Context, check *Check) error {
	regions := t.regions
	if !t.checksAllRegions {
		regions = regions[:min(len(regions), regionBatchSize)]
	}
	loads, relativeErrors := make([][]api.EdgeLoad, len(regions)), make([]float64, len(regions))
	group, groupContext := parallel.NewGroup(ctx)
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
	group, ctx := parallel.NewGroup(ctx)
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
		// If nothing was sampled, no key is listed, and any key may have all the scope's traffic.
		if first := scopeAnswers[0]; len(large)+len(small) == 0 && first.Total > 0 {
			small = append(small, keyError{first, unlistedIndex, first.Total / max(target.Floor, 1) / t.smallKeyFactor})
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

// unlistedIndex is the keyError.index of a key that the answer does not list.
const unlistedIndex = -1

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
			if c.Key = ""; deciding.index != unlistedIndex {
				c.Key = deciding.answer.Results[deciding.index].Key
			}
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
