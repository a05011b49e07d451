package query

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
)

func (e *Engine) buildResults(p *plan, ranking aggregate.Ranking, scoped scopeTargets) []Result {
	target := scoped.scope
	results := make([]Result, len(ranking.Rows))
	mayRefine := e.mayRefine(p) && target != nil
	for i, row := range ranking.Rows {
		key, isUnknown := p.unknownKeys[i]
		if !isUnknown {
			key = e.formatKey(p, row.Keys)
		}
		row.Scope = p.narrowScope(row.Scope, key)
		splitRow := row
		// A flood from a split prefix would be in no lower bound, and so fire no alert.
		if p.isAlert {
			row.Scope = row.Scope.ExcludeSplit()
		}
		row.Scope.MayBeReplaced = p.isAlternative || mayRefine && row.Scope.IsUnlisted()
		targets := make([]Target, 0, 2)
		if target != nil {
			targets = append(targets, *target)
		}
		if watch, isWatched := scoped.watches[row.Keys]; isWatched {
			targets = append(targets, watch)
		}
		// Large keys are few, so their share of misses varies the most. They get the stricter
		// level wherever it costs no target. That interval contains the other, so the choice is safe.
		row.Scope.IsStrict = scoped.isLarge(row, p.Measure)
		if results[i] = p.boundRow(row, ranking, targets); row.Scope.IsStrict && len(targets) > 0 && !results[i].MeetsTarget {
			row.Scope.IsStrict = false
			results[i] = p.boundRow(row, ranking, targets)
		}
		results[i].Key, results[i].IsUnknown, results[i].Name = key, isUnknown, p.findName(key)
		if p.rowGroups != nil {
			results[i].group = p.rowGroups[i]
		}
		results[i].SplitLoss, results[i].SplitExcess = splitRow.Scope.SplitLoss.Value, splitRow.Scope.SplitExcess
		// The traffic of a split prefix is sampled too, so its estimate alone does not make an upper bound.
		if p.isAlert && results[i].SplitLoss > 0 {
			splitRow.Scope.IsStrict, splitRow.Scope.MayBeReplaced = row.Scope.IsStrict, row.Scope.MayBeReplaced
			results[i].SplitLoss = max(p.boundRow(splitRow, ranking, nil).Upper-results[i].Upper, results[i].SplitLoss)
		}
		results[i].IsBelowResolution = results[i].IsBelowResolution && !isUnknown
	}
	return results
}

// computeResolution returns the upper bound of a key without samples, apart from counted loss. It is 0 for exact counts.
func computeResolution(scope interval.Scope) float64 {
	scope.Loss = interval.Estimate{}
	scope.UnsampledWeight = 0
	return math.Round(scope.Bound(interval.Estimate{}).Upper)
}

// findAbsentWeight returns ShardReply.AbsentWeight. Only an exact total shows that scope has no traffic.
func findAbsentWeight(scope interval.Scope) float64 {
	if scope.Total == 0 && !scope.IsTotalInexact {
		return 0
	}
	return scope.Weight
}

// boundAbsentKey returns the upper bound of a key that sampling or rounding has left out of the tables of replies.
func boundAbsentKey(replies []*ShardReply) float64 {
	scope := interval.Scope{IsTotalInexact: true}
	for _, reply := range replies {
		scope.Weight = max(scope.Weight, reply.AbsentWeight)
	}
	return computeResolution(scope)
}

// boundRow returns the result, without its key, of a row of ranking.
func (p *plan) boundRow(row aggregate.Row, ranking aggregate.Ranking, targets []Target) Result {
	var bounds interval.Interval
	switch {
	case len(p.Keys) > 0 && p.isScreening:
		bounds = row.Scope.BoundSelected(row.Estimate, 1, row.Scope.Total)
	case len(p.Keys) > 0:
		bounds = row.Scope.Bound(row.Estimate)
	case p.isAlert:
		bounds = row.Scope.BoundSelected(row.Estimate, 1, ranking.Total)
	default:
		bounds = row.Scope.BoundSelected(row.Estimate, len(ranking.Rows), ranking.Total)
	}
	// The true count is an integer, so rounding a bound to the nearest one loses no coverage.
	estimate := math.Round(row.Estimate.Value)
	bounds = interval.Interval{Lower: math.Round(bounds.Lower), Upper: math.Round(bounds.Upper)}
	meetsTarget := len(targets) > 0 || bounds.Lower == bounds.Upper
	for _, target := range targets {
		meetsTarget = meetsTarget && bounds.MeetsTarget(estimate, target.Floor, target.RelativeError)
	}
	sampledLower := bounds.Lower
	if row.Scope.Excess > 0 {
		// Resolution is a property of the sampling alone.
		row.Scope.Excess = 0
		sampledLower = p.boundRow(row, ranking, nil).Lower
	}
	isBelowResolution := sampledLower <= estimate/2 && sampledLower < computeResolution(row.Scope)
	return Result{
		Estimate:          estimate,
		Lower:             bounds.Lower,
		Upper:             bounds.Upper,
		MeetsTarget:       meetsTarget,
		IsBelowResolution: isBelowResolution,
		Uncounted:         row.Scope.Loss.Value,
	}
}
