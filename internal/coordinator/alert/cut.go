package alert

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The answer of an edge that a bundle has delivered bounds a range of keys by all of the edge's small keys. As the assumed
// rate of a missing edge, that would keep an alert firing whose key the edge never had. See journal/bugs/testrelay-4-dead-member-keeps-an-alert.md.

// minCutShare is the part of ClearBelow that such bounds must add up to before they are worth a pull.
const minCutShare = 1.0 / 16

// From minRepeatShare of ClearBelow on, they are worth a repetition of an incomplete pull, for maxRepeatEpochCount epochs. The edges still have those samples.
const (
	minRepeatShare      = 0.5
	maxRepeatEpochCount = traffic.Epoch((traffic.PullWindow - time.Minute) / traffic.EpochDuration)
)

// narrowCutCounts replaces those of gaps.counts, which are for alerts in baseEpoch, that have IsCut. It fails only while a pull is
// pending. It sets gaps.mayImproveCuts if a pull has failed, or lacks an edge that is not in gaps.counts.
func (e evaluator) narrowCutCounts(ctx context.Context, alerts []Alert, baseEpoch traffic.Epoch, gaps *newGaps) (pendingErr error) {
	var edges []string
	byEdge := gaps.counts
	omittedRates, isNeeded := make([]float64, len(alerts)), false
	for edge, counts := range byEdge {
		if counts == nil || !counts.IsCut {
			continue
		}
		edges = append(edges, edge)
		for index, alert := range alerts {
			omittedRates[index] += e.rule.convertToRate(counts.Results[index].Uncounted)
			isNeeded = isNeeded || omittedRates[index] > minCutShare*alert.ClearBelow
		}
	}
	if !isNeeded {
		return nil
	}
	e.querier = e.source.selectRenewedPulls()
	pullCounts := func(rule Rule) *query.Answer {
		request := rule.newRequest(listKeys(alerts))
		request.ShouldPull = true
		pulled, err := e.countKeys(ctx, request, &baseEpoch)
		if errors.Is(err, errPullPending) {
			pendingErr = err
		}
		if err != nil || pulled.Coverage.LacksShard() {
			return nil
		}
		return pulled
	}
	pushed, err := e.countAlerts(ctx, e.rule, alerts, baseEpoch)
	others := pullCounts(e.rule)
	if err != nil || others == nil {
		gaps.mayImproveCuts = true
		return pendingErr
	}
	gaps.unansweredEdges = listUnanswered(others)
	gaps.mayImproveCuts = slices.ContainsFunc(others.Coverage.Missing, func(gap query.Gap) bool {
		_, isNewGap := byEdge[gap.Edge]
		return !isNewGap && (gap.Reason == pull.ReasonUnreachable || gap.Reason == pull.ReasonTimeout || gap.Reason == pull.ReasonLimited)
	})
	isMissing := collectMissing(others)
	for _, edge := range edges {
		if isMissing[edge] {
			byEdge[edge] = limitUncounted(byEdge[edge], pushed, others)
		} else if own := pullCounts(e.selectEdge(edge)); own != nil && own.Coverage.CoveredCount > 0 {
			byEdge[edge] = own
		} else {
			gaps.mayImproveCuts = true
		}
	}
	return pendingErr
}

// listSuspectedCutEdges returns the edges whose cut tables could alone keep alert firing, if the pull that would narrow
// them is worth repeating. index is that of alert in the results of gaps.
func (e evaluator) listSuspectedCutEdges(gaps *newGaps, alert *Alert, index int) (edges []string) {
	var omittedRate float64
	for edge, counts := range gaps.counts {
		if uncounted := counts.Results[index].Uncounted; gaps.mayImproveCuts && counts.IsCut && uncounted > 0 {
			edges, omittedRate = append(edges, edge), omittedRate+e.rule.convertToRate(uncounted)
		}
	}
	if omittedRate < minRepeatShare*alert.ClearBelow {
		return nil
	}
	return edges
}

// limitUncounted returns a copy of cut in which each key has omitted at most the part of pushed that others lacks. As in
// inferRate, a difference within their bounds counts as 0.
func limitUncounted(cut, pushed, others *query.Answer) *query.Answer {
	limited := *cut
	limited.Results = slices.Clone(cut.Results)
	for index := range limited.Results {
		whole, rest := pushed.Results[index], others.Results[index]
		difference := max(whole.Uncounted-rest.Uncounted, 0)
		if whole.Lower > rest.Upper {
			difference += whole.Estimate - rest.Estimate
		}
		limited.Results[index].Uncounted = min(limited.Results[index].Uncounted, difference)
	}
	return &limited
}
