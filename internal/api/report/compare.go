package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// answerPair holds the answers of the period and of its baseline.
type answerPair struct{ period, baseline *query.Answer }

func (a answerPair) computeScale() float64 {
	return a.period.End.Sub(a.period.Start).Seconds() / a.baseline.End.Sub(a.baseline.Start).Seconds()
}

func (a answerPair) isOverlapping() bool {
	return a.baseline.Start.Before(a.period.End) && a.period.Start.Before(a.baseline.End)
}

func listCandidates(rankings answerPair) (keys []string) {
	for _, result := range slices.Concat(rankings.period.Results, rankings.baseline.Results) {
		keys = append(keys, result.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// findMaxOmitted returns the largest estimate in counts of a key that ranking, of limit rows, does not
// list. counts is the later answer, and all the traffic that only it covers may be that key's.
func findMaxOmitted(ranking, counts *query.Answer, limit int) float64 {
	unranked := max(counts.Total-ranking.Total, 0)
	// The traffic of an edge that counts has lost hides that of one which it has added.
	ranked, counted := ranking.Coverage.ListCoveredIDs(), counts.Coverage.ListCoveredIDs()
	if ranked.AndCardinality(counted) < min(ranked.GetCardinality(), counted.GetCardinality()) {
		unranked = counts.Total
	}
	if ranking.RanksCandidates {
		// A key that is spread over many edges can be a candidate of none, and have all the unlisted traffic.
		unlisted := ranking.Total
		for _, result := range ranking.Results {
			unlisted -= result.Lower
		}
		return max(unlisted, ranking.MaxOmittedEstimate) + unranked
	}
	if len(ranking.Results) < limit {
		return ranking.MaxOmittedEstimate + unranked
	}
	return max(ranking.Results[len(ranking.Results)-1].Estimate, ranking.MaxOmittedEstimate) + unranked
}

// boundWeights returns the least that a row of changes can weigh in order, and the most that another key of
// counts can, if their split prefixes are attributed in any way. Neither is negative.
func boundWeights(counts answerPair, changes *Changes, order Order) (minListed, maxUnlisted float64) {
	isListed := map[string]bool{}
	for _, change := range changes.Results {
		isListed[change.Key] = true
	}
	minListed = math.Inf(1)
	for index, result := range counts.period.Results {
		current, earlier, scale := &counts.period.Rows[index], &counts.baseline.Rows[index], changes.BaselineScale
		difference := current.Estimate.Value - scale*earlier.Estimate.Value
		lowest := math.Round(difference - current.Scope.SplitExcess - scale*earlier.Scope.SplitLoss.Value)
		highest := math.Round(difference + current.Scope.SplitLoss.Value + scale*earlier.Scope.SplitExcess)
		if isListed[result.Key] {
			// A row has a positive weight, which is least at the difference nearest to 0.
			minListed = min(minListed, math.Abs(min(max(lowest, 0), highest)))
		} else {
			maxUnlisted = max(maxUnlisted, order.weigh(lowest), order.weigh(highest))
		}
	}
	return minListed, maxUnlisted
}

// compareCounts returns the limit largest differences of counts, which have the same keys. A
// limit of 0 returns them all, in their order and with the bounds of keys that were chosen in advance.
func compareCounts(counts answerPair, order Order, limit int) *Changes {
	period := counts.period
	baseline := counts.baseline
	scale := counts.computeScale()
	changes := &Changes{
		Layer:         period.Layer,
		Timing:        period.Timing,
		Scope:         period.Scope,
		Region:        period.Region,
		Edge:          period.Edge,
		Labels:        period.Labels,
		Direction:     period.Direction,
		Dimension:     period.Dimension,
		Filters:       period.Filters,
		Measure:       period.Measure,
		Confidence:    period.Confidence,
		Partial:       period.Partial || baseline.Partial,
		Period:        describePeriod(period),
		Baseline:      describePeriod(baseline),
		BaselineScale: scale,
	}
	subtract := func(index int) float64 {
		return period.Rows[index].Estimate.Value - scale*baseline.Rows[index].Estimate.Value
	}
	var indexes []int
	for index := range period.Results {
		if limit == 0 || order.weigh(math.Round(subtract(index))) > 0 {
			indexes = append(indexes, index)
		}
	}
	if limit > 0 {
		slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(order.weigh(subtract(b)), order.weigh(subtract(a))) })
		indexes = indexes[:min(len(indexes), limit)]
	}
	for _, index := range indexes {
		current := convertRow(period.Rows[index])
		earlier := convertRow(baseline.Rows[index])
		// All the rows share one tail probability for their trends, or else 4% of the steady keys would have one.
		tailProbability, trendTailProbability := interval.TailProbability, interval.TailProbability/float64(len(indexes))
		if limit > 0 {
			tailProbability, trendTailProbability = interval.ComputeSelectedTail(current, earlier, len(indexes)), interval.ComputeSelectedTail(current, earlier, 1)
		}
		baselineBounds := earlier.Scope.BoundAt(earlier.Estimate, tailProbability)
		change := Change{
			Key:       period.Results[index].Key,
			Name:      period.Results[index].Name,
			Bounded:   roundBounded(subtract(index), interval.BoundDifference(current, earlier, scale, tailProbability)),
			Trend:     TrendUnclear,
			Period:    roundBounded(current.Estimate.Value, current.Scope.BoundAt(current.Estimate, tailProbability)),
			Baseline:  roundBounded(scale*earlier.Estimate.Value, interval.Interval{Lower: scale * baselineBounds.Lower, Upper: scale * baselineBounds.Upper}),
			IsUnknown: period.Results[index].IsUnknown,
		}
		change.HasNoCoveredEdge = period.Results[index].HasNoCoveredEdge || baseline.Results[index].HasNoCoveredEdge
		trendBounds := roundBounded(subtract(index), interval.BoundDifference(current, earlier, scale, trendTailProbability))
		switch {
		case change.HasNoCoveredEdge:
		case trendBounds.Lower > scale*boundUncounted(baseline, index):
			change.Trend = TrendRose
		case -trendBounds.Upper > boundUncounted(period, index):
			change.Trend = TrendFell
		}
		changes.Results = append(changes.Results, change)
	}
	return changes
}

// boundUncounted returns the most traffic that answer is taken to lack, all of which may belong to its result at index.
func boundUncounted(answer *query.Answer, index int) float64 {
	coverage, result := &answer.Coverage, &answer.Results[index]
	share := min(coverage.EstimatedTrafficShare, coverage.EdgeEpochShare)
	if share == 0 || coverage.IsRosterUnconfirmed || coverage.IsLoadUnknown || slices.Contains(coverage.UnmappedCustomers, findCustomer(answer, result.Key)) {
		return math.Inf(1)
	}
	// An estimated total is 0 if sampling has missed the counted traffic.
	return missingTrafficFactor * max(answer.Total, result.Upper) * (1/share - 1)
}

// findCustomer returns the customer to which key, or else a filter of answer, confines a count, or "".
func findCustomer(answer *query.Answer, key string) string {
	return cmp.Or(answer.Dimension.FindCustomer(key), answer.Filters[traffic.Customer])
}

func describePeriod(answer *query.Answer) ComparedPeriod {
	return ComparedPeriod{
		Source:    answer.Source,
		RowTier:   answer.RowTier,
		Epoch:     answer.Epoch,
		Start:     answer.Start,
		End:       answer.End,
		Total:     answer.Total,
		Partial:   answer.Partial,
		Coverage:  answer.Coverage,
		Uncovered: answer.Uncovered,
	}
}
