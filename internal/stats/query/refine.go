package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// mayRefine reports whether a pull may replace the results of p that a key list rounded coarsely. It
// does not depend on any count. A replaced result is selected, so nothing that sums results or
// compares them with a threshold gets one.
func (e *Engine) mayRefine(p *plan) bool {
	// Precise lists keep every key of an edge's own scope within its target.
	isCoarser := e.Contract.KeyLists.ErrorFactor() > 1 || e.Contract.KeyLists.ErrorFactor() > 0 && p.Scope.Edge == ""
	return e.CanRefine && isCoarser && p.hasTarget() && p.Pull == nil && !p.Derivation.isSet() && !p.SplitByRegion && !p.isAlert && !p.isPushedOnly
}

// selectCoarseResults returns the indexes of the results to pull: the unlisted keys that miss their
// target and may be above the floor, and in a count also the smaller ones, if one pull can name them all.
func selectCoarseResults(p *plan, rows []aggregate.Row, answer *Answer) (indexes []int) {
	for index, result := range answer.Results {
		if rows[index].Scope.IsUnlisted() && !result.MeetsTarget && !result.IsUnknown {
			indexes = append(indexes, index)
		}
	}
	if len(p.Keys) == 0 || len(indexes) > pull.MaxKeyCount {
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return answer.Results[index].Upper < answer.Target.Floor })
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return compareResults(answer.Results[a], answer.Results[b]) })
	return indexes[:min(len(indexes), pull.MaxKeyCount)]
}

func compareResults(a, b Result) int { return cmp.Compare(b.Estimate, a.Estimate) }

// refineResults replaces coarse results of answer, which is from the ranking of pushedParts, by narrower
// pulled ones. An edge without a reply keeps its pushed count. It leaves answer unchanged if the pull fails or covers other edges.
func (e *Engine) refineResults(ctx context.Context, p *plan, pushedParts []*part, ranking aggregate.Ranking, targets scopeTargets, answer *Answer) {
	if !e.mayRefine(p) || answer.Target == nil {
		return
	}
	indexes := selectCoarseResults(p, ranking.Rows, answer)
	if len(indexes) == 0 {
		return
	}
	keys := make([]traffic.KeyRange, len(indexes))
	for i, index := range indexes {
		keys[i] = ranking.Rows[index].Keys
	}
	pulled := *p
	pulled.unknownKeys = nil
	pulled.Pull = &pull.Query{
		First:       e.Epoch,
		EpochCount:  1,
		Direction:   p.Direction,
		Dimension:   p.Dimension,
		KeepsPushed: true,
	}
	pulled.Pull.SetKeys(keys)
	pulled.CustomerMapDigest = pulled.Pull.Schema().CustomerMapDigest
	var parts, repliedParts []*part
	for _, pushed := range pushedParts {
		if pushed.reply != nil {
			parts = append(parts, &part{shard: pushed.shard})
			repliedParts = append(repliedParts, pushed)
		}
	}
	rows, err := lookUpRows(ctx, parts, pulled.ShardRequest, keys)
	hasSameEdges := func(a, b *part) bool {
		return a.reply != nil && a.reply.Coverage.Covered.Equals(b.reply.Coverage.Covered)
	}
	if err != nil || !slices.EqualFunc(parts, repliedParts, hasSameEdges) {
		return
	}
	lastEstimate := answer.Results[len(answer.Results)-1].Estimate
	for i, result := range e.buildResults(&pulled, aggregate.Ranking{Rows: rows, Total: ranking.Total}, targets) {
		if pushed := &answer.Results[indexes[i]]; result.Upper-result.Lower < pushed.Upper-pushed.Lower {
			result.Key = pushed.Key
			*pushed = result
			answer.IsPulled = true
		}
	}
	if len(p.Keys) == 0 {
		answer.sortResults()
		answer.markRoundedRanking(len(answer.Results), lastEstimate)
	}
}

// sortResults orders Results by descending estimate, and any Rows with them.
func (a *Answer) sortResults() {
	indexes := make([]int, len(a.Results))
	for index := range indexes {
		indexes[index] = index
	}
	results, rows := slices.Clone(a.Results), a.Rows
	slices.SortStableFunc(indexes, func(i, j int) int { return compareResults(results[i], results[j]) })
	a.Rows = slices.Clone(rows) // A shard's reply may share them.
	for position, index := range indexes {
		if a.Results[position] = results[index]; rows != nil {
			a.Rows[position] = rows[index]
		}
	}
}

// markRoundedRanking completes a ranking whose counts are pulled, and whose rowCount keys were chosen from rounded counts
// of at least lastEstimate. If rounding alone put the last one in the list, a larger key may be absent.
func (a *Answer) markRoundedRanking(rowCount int, lastEstimate float64) {
	if len(a.Results) < rowCount || a.Results[rowCount-1].Upper < lastEstimate {
		a.MayOmitKeys, a.MaxOmittedEstimate = true, max(a.MaxOmittedEstimate, lastEstimate)
	}
}
