package alert

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxOmittedShare is the share of a rule's lowest threshold up to which the ranking of an epoch may omit a key's rate.
const maxOmittedShare = 0.01

// errForExceedsRetention is the error of a rule whose mean lacks its first epochs.
var errForExceedsRetention = errors.New("the edge's summaries do not reach back as far as for, so the mean is too low until the rule is that old")

// FindRetention returns how long the rules in current need the summaries of shard. That is 0 without a rule on one edge of flows.
// The first shard evaluates the rules, and refuses a query of any layer for an epoch before its own cutoff.
func FindRetention(current *catalog.Catalog, shard int) (retention time.Duration) {
	config, _ := DecodeRules(current.AlertRules()) // The evaluation reports an error.
	for _, rule := range config.Rules {
		layer, _ := current.FindLayer(rule.Layer) // An unknown one has no delay.
		if layer.MaxDelay > 0 && rule.Edge != "" && (shard == catalog.FirstShard || current.Shard(shard).Layer.Name == rule.Layer) {
			// The newest epoch is evaluated after its end.
			retention = max(retention, time.Duration(rule.countMeanEpochs(layer.MaxDelay))*traffic.EpochDuration+time.Minute)
		}
	}
	return retention
}

// sumEdgeEpochs answers a range of one edge, which history lacks, from the edge's summaries of the epochs from first to last.
// The answer starts later if the edge does, or if the earlier summaries are deleted.
func (q ruleQuerier) sumEdgeEpochs(ctx context.Context, request query.Request, first, last traffic.Epoch) (*query.Answer, error) {
	var answers []*query.Answer
	var omittedCounts []float64
	var retentionErr error
	for epoch := last; epoch >= first; epoch-- {
		request.Epoch = new(epoch)
		answer, omittedCount, err := q.queryEdgeEpoch(ctx, request)
		if epoch < last && (errors.Is(err, query.ErrEmptyScope) || errors.Is(err, query.ErrNotFound)) {
			if !errors.Is(err, query.ErrEmptyScope) {
				retentionErr = errForExceedsRetention
			}
			break
		} else if err != nil {
			return nil, err
		}
		answers, omittedCounts = append(answers, answer), append(omittedCounts, omittedCount)
	}
	sums := *answers[0]
	sums.Coverage.Missing, sums.Coverage.Degraded = nil, nil
	sums.Coverage.ExpectedEdgeEpochCount, sums.Coverage.CoveredEdgeEpochCount, sums.Total, sums.CutOff, sums.MaxOmittedEstimate = 0, 0, 0, 0, 0
	for _, answer := range answers {
		sums.Start, sums.Partial = answer.Start, sums.Partial || answer.Partial
		sums.Total += answer.Total
		sums.CutOff += answer.CutOff
		sums.MaxOmittedEstimate += answer.MaxOmittedEstimate
		sum, added := &sums.Coverage, &answer.Coverage
		sum.CoveredCount, sum.IsRosterUnconfirmed = min(sum.CoveredCount, added.CoveredCount), sum.IsRosterUnconfirmed || added.IsRosterUnconfirmed
		sum.ExpectedEdgeEpochCount += added.ExpectedEdgeEpochCount
		sum.CoveredEdgeEpochCount += added.CoveredEdgeEpochCount
		sum.Missing, sum.Degraded = addEdgeGap(sum.Missing, added.Missing), addEdgeGap(sum.Degraded, added.Degraded)
	}
	sums.Results, sums.NameError = sumResults(answers, omittedCounts, len(request.Keys) > 0), cmp.Or(sums.NameError, retentionErr)
	if len(request.Keys) == 0 && request.Limit > 0 {
		sums.Results = sums.Results[:min(request.Limit, len(sums.Results))]
	}
	return &sums, nil
}

// queryEdgeEpoch extends a ranking whose last key is not negligible, since flows that are counted in one epoch can
// outrank a steady key in each. omittedCount is the largest estimate that a key beyond the ranking can have.
func (q ruleQuerier) queryEdgeEpoch(ctx context.Context, request query.Request) (answer *query.Answer, omittedCount float64, err error) {
	_, lowestThreshold := q.rule.splitEntries()
	for ; ; request.Limit = min(10*request.Limit, query.MaxLimit) {
		answer, err = q.pushed.Query(ctx, request)
		if err != nil || len(request.Keys) > 0 || request.Limit == 0 || len(answer.Results) < request.Limit {
			return answer, 0, err
		}
		omittedCount = max(answer.Results[len(answer.Results)-1].Estimate, 0)
		if request.Limit >= query.MaxLimit || q.rule.convertToRate(omittedCount) <= maxOmittedShare*lowestThreshold {
			return answer, omittedCount, nil
		}
	}
}

// addEdgeGap adds one epoch's gaps of an edge to sums, which has at most one element.
func addEdgeGap(sums, gaps []query.Gap) []query.Gap {
	if len(gaps) == 0 {
		return sums
	}
	gap := gaps[0]
	if gap.EpochCount = 1; len(sums) == 0 {
		return []query.Gap{gap}
	}
	sum := &sums[0]
	sum.EpochCount++
	sum.LostPackets += gap.LostPackets
	sum.LostSamples += gap.LostSamples
	sum.UnsampledPackets += gap.UnsampledPackets
	sum.ExcessPackets += gap.ExcessPackets
	return sums
}

// sumResults returns the sums by key, in descending order unless all answers have the same requested keys.
// An upper bound includes the element of omittedCounts for each answer that lacks the key.
func sumResults(answers []*query.Answer, omittedCounts []float64, hasKeys bool) (sums []query.Result) {
	indexes := map[string]int{}
	var omittedSum float64
	for answerIndex, answer := range answers {
		omittedSum += omittedCounts[answerIndex]
		for position, result := range answer.Results {
			result.Upper -= omittedCounts[answerIndex]
			index, exists := indexes[result.Key]
			if hasKeys {
				index, exists = position, answerIndex > 0
			}
			if !exists {
				indexes[result.Key], sums = len(sums), append(sums, result)
				continue
			}
			sum := &sums[index]
			sum.Estimate += result.Estimate
			sum.Lower += result.Lower
			sum.Upper += result.Upper
			sum.Uncounted += result.Uncounted
			sum.SplitLoss += result.SplitLoss
			sum.SplitExcess += result.SplitExcess
		}
	}
	for index := range sums {
		sums[index].Upper += omittedSum
	}
	if !hasKeys {
		slices.SortStableFunc(sums, func(a, b query.Result) int { return cmp.Compare(b.Estimate, a.Estimate) })
	}
	return sums
}
