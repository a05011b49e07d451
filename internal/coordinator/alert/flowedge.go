package alert

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sumEdgeEpochs answers a range of one edge, which history lacks, from the edge's summaries of the epochs from first to last.
// The answer starts later if the edge does, or if the earlier summaries are deleted.
func (q ruleQuerier) sumEdgeEpochs(ctx context.Context, request query.Request, first, last traffic.Epoch) (*query.Answer, error) {
	var answers []*query.Answer
	for epoch := last; epoch >= first; epoch-- {
		request.Epoch = new(epoch)
		answer, err := q.pushed.Query(ctx, request)
		if epoch < last && (errors.Is(err, query.ErrEmptyScope) || errors.Is(err, query.ErrNotFound)) {
			break
		} else if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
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
	sums.Results = sumResults(answers, len(request.Keys) > 0)
	return &sums, nil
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
func sumResults(answers []*query.Answer, hasKeys bool) (sums []query.Result) {
	indexes := map[string]int{}
	for answerIndex, answer := range answers {
		for position, result := range answer.Results {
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
	if !hasKeys {
		slices.SortStableFunc(sums, func(a, b query.Result) int { return cmp.Compare(b.Estimate, a.Estimate) })
	}
	return sums
}
