package alert

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file lets an alert clear while edges are missing. A missing edge is assumed to keep the
// rate that it last reported for the alert's key. See journal/alert-state.md.

// maxNewGapCount limits the queries of single edges for one rule and epoch.
const maxNewGapCount = 256

// unreachableReasons mark an edge that reported an epoch, and did not answer its pull.
var unreachableReasons = []traffic.Reason{pull.ReasonUnreachable, pull.ReasonTimeout, pull.ReasonNotRetained}

var errUnknownGap = errors.New("the rates of the missing edges are unknown")

// namesEveryGap reports whether answer is partial only through the edges that it names.
func namesEveryGap(answer *query.Answer) bool {
	return !answer.Partial || !answer.Coverage.IsRosterUnconfirmed && len(answer.Coverage.Missing)+len(answer.Coverage.Degraded) > 0
}

// hasUpperBound reports whether the upper bounds of answer hold for its whole scope. They include
// the counted loss of degraded edges.
func hasUpperBound(answer *query.Answer) bool {
	return namesEveryGap(answer) && len(answer.Coverage.Missing) == 0
}

// computeClearingRate returns the alert's upper bound in answer plus the last rates of the
// missing edges, or infinity if those are unknown.
func (a Alert) computeClearingRate(answer *query.Answer) float64 {
	if a.MissingRatesEpoch != answer.Epoch || !namesEveryGap(answer) || answer.Coverage.LacksShard() {
		return math.Inf(1)
	}
	if a.Quiet != nil {
		return min(a.Upper, a.Quiet.computeUpperBound()) + a.sumMissingRates()
	}
	return a.Upper + a.sumMissingRates()
}

func (a Alert) sumMissingRates() (sum float64) {
	for _, rate := range a.MissingRates {
		sum += rate
	}
	return sum
}

// BaseRates is an alert's rates in one epoch. They are 0 in a window, whose edges are in Alert.MissingRates.
type BaseRates struct {
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	// Uncounted is as in Alert.
	Uncounted float64 `json:"uncounted,omitempty"`
	// SuspectedEdges each have, in Alert.MissingRates, a rate that only one of several edges may have carried, or that only its cut table suggests.
	SuspectedEdges []string `json:"suspected_edges,omitempty"`
}

// assumeConflictsCarryKey gives the alert's rate to each edge whose summary a conflict has withdrawn, since no answer can count it again.
func (a *Alert) assumeConflictsCarryKey(answer *query.Answer) {
	rates := map[string]float64{}
	maps.Copy(rates, a.MissingRates)
	for _, gap := range answer.Coverage.Missing {
		if gap.Reason == traffic.ReasonIdentityConflict && len(rates) < maxNewGapCount {
			rates[gap.Edge] = a.Estimate
		}
	}
	a.MissingRates = rates
}

// updateMissingRates advances the MissingRates of alerts to the epoch of answer. An alert for which
// that fails keeps its MissingRatesEpoch, so it does not clear, and the next step tries again.
func (e evaluator) updateMissingRates(ctx context.Context, alerts []Alert, answer *query.Answer) {
	isMissing := collectMissing(answer)
	newGapsByEpoch := map[traffic.Epoch]*newGaps{}
	for index := range alerts {
		alert := &alerts[index]
		if alert.Base == nil && !alert.WindowEnd.IsZero() {
			alert.Base = &BaseRates{}
		} else if alert.Base == nil && alert.Epoch == alert.MissingRatesEpoch {
			alert.Base = &BaseRates{Estimate: alert.Estimate, Lower: alert.Lower, Uncounted: alert.Uncounted}
		}
		gaps, isKnown := newGapsByEpoch[alert.MissingRatesEpoch]
		if !isKnown {
			gaps, _ = e.readNewGaps(ctx, alerts, alert.MissingRatesEpoch, answer) // nil after an error
			newGapsByEpoch[alert.MissingRatesEpoch] = gaps
		}
		if gaps == nil {
			continue
		}
		rates := map[string]float64{}
		maps.Copy(rates, alert.MissingRates)
		if alert.Base != nil {
			maps.DeleteFunc(rates, func(edge string, _ float64) bool { return slices.Contains(alert.Base.SuspectedEdges, edge) })
		}
		for edge, counts := range gaps.counts {
			// The edge may have lost the flood's packets before it stopped.
			rates[edge] = max(rates[edge], e.rule.convertToRate(counts.Results[index].Estimate)+e.rule.computeUncountedRate(counts, index))
		}
		suspectedEdges := e.listSuspectedCutEdges(gaps, alert, index)
		for _, edge := range gaps.unreadEdges {
			if rates[edge] > 0 {
				continue
			}
			rates[edge] = e.inferRate(alert, edge, gaps.others.Results[index], gaps.evidence[alert.computeID()])
			if gaps.isAmbiguous && rates[edge] >= alert.ClearBelow {
				suspectedEdges = append(suspectedEdges, edge)
			}
		}
		// The mean of an epoch with a rise understates a flood that began in it, so the rates of the window outlast that epoch.
		maps.DeleteFunc(rates, func(edge string, rate float64) bool {
			return !isMissing[edge] && answer.Epoch > alert.RiseEpoch || rate <= 0
		})
		alert.MissingRates = rates
		if suspectedEdges != nil && alert.Base != nil {
			// The alert cannot clear with them anyway. It keeps its base, in which the true carrier may yet answer.
			alert.Base = &BaseRates{alert.Base.Estimate, alert.Base.Lower, alert.Base.Uncounted, slices.Sorted(slices.Values(suspectedEdges))}
		} else {
			alert.MissingRatesEpoch, alert.Base = answer.Epoch, nil
		}
	}
}

// newGaps describes the edges that have gone missing since a base epoch. The results of its answers follow some alerts.
type newGaps struct {
	// counts has the answers of single edges in the base epoch.
	counts map[string]*query.Answer
	// unreadEdges cannot be counted there any more. If there are any, others counts the
	// remaining edges: in the base epoch or, if that is deleted, in the newest.
	unreadEdges []string
	others      *query.Answer
	// isAmbiguous is set if several edges have not answered the pull of others.
	isAmbiguous bool
	// mayImproveCuts is set if a repeated pull may narrow the answers in counts that have IsCut.
	mayImproveCuts bool
	// evidence is by the ID of an alert. It is read only if the base epoch is deleted.
	evidence map[string]*evidence.Evidence
}

// inferRate returns the most that an unread edge is taken to have carried: the part
// of the alert's rate that the other edges lack, within what the evidence leaves for the edge.
func (e evaluator) inferRate(alert *Alert, edge string, others query.Result, found *evidence.Evidence) float64 {
	rate, uncounted := max(alert.Estimate, alert.Above), 0.0
	if alert.Base != nil {
		uncounted = max(alert.Base.Uncounted-e.rule.convertToRate(others.Uncounted), 0)
		if rate = alert.Base.Estimate - e.rule.convertToRate(others.Estimate); alert.Base.Lower <= e.rule.convertToRate(others.Upper) {
			return uncounted
		}
	}
	return min(rate, found.BoundEdgeRate(edge)) + uncounted
}

// readNewGaps returns the edges that are missing from answer and were covered in baseEpoch.
func (e evaluator) readNewGaps(ctx context.Context, alerts []Alert, baseEpoch traffic.Epoch, answer *query.Answer) (*newGaps, error) {
	counts, err := e.countNewGaps(ctx, alerts, baseEpoch, answer)
	if err != nil {
		return nil, err
	}
	mayImprove, err := e.narrowCutCounts(ctx, alerts, min(baseEpoch, answer.Epoch-1), counts)
	if err != nil {
		return nil, err
	}
	gaps, isBaseDeleted := &newGaps{counts: counts, others: answer, mayImproveCuts: mayImprove && answer.Epoch-baseEpoch < maxRepeatEpochCount}, false
	for edge, edgeCounts := range counts {
		if edgeCounts == nil || edgeCounts.IsPulled && edgeCounts.Coverage.CoveredCount == 0 {
			gaps.unreadEdges, isBaseDeleted = append(gaps.unreadEdges, edge), isBaseDeleted || edgeCounts == nil
			delete(counts, edge)
		}
	}
	switch {
	case baseEpoch >= answer.Epoch:
		// The first evaluation of this epoch has inferred their rates, or has fired the alert without them.
		gaps.unreadEdges = nil
	case isBaseDeleted:
		gaps.evidence, err = e.source.readEvidence(ctx, alerts)
	case len(gaps.unreadEdges) > 0:
		e.querier = e.source.selectRenewedPulls()
		if gaps.others, err = e.countAlerts(ctx, e.rule, alerts, baseEpoch); err == nil {
			isAnswered := func(gap query.Gap) bool { return !slices.Contains(unreachableReasons, gap.Reason) }
			gaps.isAmbiguous = len(slices.DeleteFunc(slices.Clone(gaps.others.Coverage.Missing), isAnswered)) > 1
		}
	}
	if err != nil {
		return nil, err
	}
	return gaps, nil
}

// countNewGaps returns, for each edge that is missing from answer and was covered in
// baseEpoch, its own answer in baseEpoch for the keys of alerts. It returns nil for every
// missing edge whose shard has deleted baseEpoch, or may have lost its summary of it.
func (e evaluator) countNewGaps(ctx context.Context, alerts []Alert, baseEpoch traffic.Epoch, answer *query.Answer) (map[string]*query.Answer, error) {
	byEdge := map[string]*query.Answer{}
	if answer.Coverage.LacksShard() {
		return nil, errUnknownGap
	}
	if len(answer.Coverage.Missing) == 0 {
		return byEdge, nil
	}
	// A revision can withdraw a summary, as in an identity conflict, so an epoch is never its own base.
	baseEpoch = min(baseEpoch, answer.Epoch-1)
	base, err := e.countAlerts(ctx, e.rule, alerts[:1], baseEpoch)
	isNewGap := collectMissing(answer)
	if errors.Is(err, query.ErrNotFound) && !errors.Is(err, query.ErrEmptyScope) && len(isNewGap) <= maxNewGapCount {
		for edge := range isNewGap {
			byEdge[edge] = nil
		}
		return byEdge, nil
	} else if err != nil {
		return nil, err
	}
	isErased, err := e.isBaseErased(ctx, alerts, base)
	if err != nil {
		return nil, err
	}
	for _, gap := range base.Coverage.Missing {
		if (isDeleted(gap) || isErased && gap.Reason == traffic.ReasonNoSummary) && isNewGap[gap.Edge] {
			byEdge[gap.Edge] = nil
		}
		if !slices.Contains(unreachableReasons, gap.Reason) {
			delete(isNewGap, gap.Edge)
		}
	}
	retained := base.Coverage
	retained.Missing = slices.DeleteFunc(slices.Clone(retained.Missing), isDeleted)
	if retained.LacksShard() || len(byEdge)+len(isNewGap) > maxNewGapCount {
		return nil, errUnknownGap
	}
	for edge := range isNewGap {
		edgeRule := e.rule
		edgeRule.Region = ""
		edgeRule.Edge = edge
		counts, err := e.countAlerts(ctx, edgeRule, alerts, baseEpoch)
		switch {
		case errors.Is(err, query.ErrBadRequest): // The edge was enrolled after baseEpoch.
		case err != nil:
			return nil, err
		default:
			byEdge[edge] = counts
		}
	}
	return byEdge, nil
}

// isBaseErased reports whether the epoch of base no longer has the traffic that one of alerts
// had in it, and only absent summaries explain that. A restore of their shard has then lost them.
func (e evaluator) isBaseErased(ctx context.Context, alerts []Alert, base *query.Answer) (_ bool, err error) {
	if len(alerts) > len(base.Results) && e.mayBeErased(base) {
		if base, err = e.countAlerts(ctx, e.rule, alerts, base.Epoch); err != nil {
			return false, err
		}
	}
	if !e.mayBeErased(base) {
		return false, nil
	}
	for index, alert := range alerts {
		lower := alert.Lower
		if alert.Base != nil {
			lower = alert.Base.Lower
		} else if alert.Epoch != base.Epoch || !alert.WindowEnd.IsZero() {
			continue
		}
		if alert.MissingRatesEpoch == base.Epoch && e.rule.convertToRate(base.Results[index].Upper) < lower {
			return true, nil
		}
	}
	return false, nil
}

// mayBeErased reports whether answer lacks a summary, and either has fewer than an earlier answer for its epoch, or no other gap that can be new.
func (e evaluator) mayBeErased(answer *query.Answer) bool {
	hasReason := func(reasons ...traffic.Reason) bool {
		return slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return slices.Contains(reasons, gap.Reason) })
	}
	hasOtherGap := hasReason(unreachableReasons...) ||
		hasReason(traffic.ReasonIdentityConflict, traffic.ReasonConfigurationMismatch, pull.ReasonLimited, pull.ReasonMismatch, pull.ReasonUnsupported)
	hasLostSummary := countSummaries(answer) < e.state.Evaluations[e.rule.Name].SeenSummaries.findCount(answer.Epoch)
	return hasReason(traffic.ReasonNoSummary) && !answer.Coverage.LacksShard() && (hasLostSummary || !hasOtherGap)
}

func isDeleted(gap query.Gap) bool { return gap.Reason == traffic.ReasonNotRetained }

func collectMissing(answer *query.Answer) map[string]bool {
	isMissing := map[string]bool{}
	for _, gap := range answer.Coverage.Missing {
		isMissing[gap.Edge] = true
	}
	return isMissing
}
