package alert

import (
	"context"
	"errors"
	"fmt"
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

// maxUnknownGapEpochCount is how long unknown rates may keep an alert from clearing before its rule has an error. It exceeds the lifetime of a cached pull.
const maxUnknownGapEpochCount = 12

// unreachableReasons mark an edge that reported an epoch, and did not answer its pull.
var unreachableReasons = []traffic.Reason{pull.ReasonUnreachable, pull.ReasonTimeout, pull.ReasonNotRetained}

var errUnknownGap = errors.New("the rates of the missing edges are unknown")

// namesEveryGap reports whether answer is partial only through the edges that it names.
func namesEveryGap(answer *query.Answer) bool {
	return !answer.Partial || !answer.Coverage.IsRosterUnconfirmed && len(answer.Uncovered) == 0 && len(answer.Coverage.Missing)+len(answer.Coverage.Degraded) > 0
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
	if answer.CountsFlows() {
		e.updateFlowRates(ctx, alerts, answer)
		return
	}
	isMissing, hasFormerLoss := collectMissing(answer), e.newLossComparer(ctx, answer)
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
		unprovedEdges := slices.Clone(alert.UnprovedEdges)
		for edge, counts := range gaps.counts {
			// The edge may have lost the flood's packets before it stopped.
			estimate, uncounted := e.rule.convertToRate(counts.Results[index].Estimate), e.rule.computeUncountedRate(counts, index)
			if counts.IsCut && uncounted > 0 {
				uncounted = max(min(uncounted, gaps.boundByEvidence(alert, edge)-estimate), e.rule.computeLossRate(counts.Coverage.Degraded...))
				if len(gaps.unansweredEdges) > 1 && uncounted > estimate {
					unprovedEdges = append(unprovedEdges, edge)
				}
			}
			rates[edge] = max(rates[edge], estimate+uncounted)
		}
		suspectedEdges := e.listSuspectedCutEdges(gaps, alert, index)
		for _, edge := range gaps.unreadEdges {
			if rates[edge] > 0 {
				continue
			}
			switch rates[edge] = e.inferRate(alert, index, edge, gaps); {
			case gaps.isBaseDeleted && math.IsInf(gaps.boundByEvidence(alert, edge), 1):
				unprovedEdges = append(unprovedEdges, edge)
			case !gaps.isExcluded[edge] && rates[edge] >= minCutShare*alert.ClearBelow,
				!gaps.isBaseDeleted && len(gaps.unansweredEdges) > 1 && rates[edge] >= alert.ClearBelow:
				suspectedEdges = append(suspectedEdges, edge)
			}
		}
		// The mean of an epoch with a rise understates a flood that began in it, so the rates of the window outlast that epoch.
		maps.DeleteFunc(rates, func(edge string, rate float64) bool {
			return rate <= 0 || answer.Epoch > alert.RiseEpoch && (!isMissing[edge] || hasFormerLoss(edge, alert.FiredEpoch-1, alert.RiseEpoch-riseMarginEpochCount))
		})
		if len(rates) > max(len(alert.MissingRates), maxMissingRateCount/len(e.state.Alerts)) {
			continue
		}
		slices.Sort(unprovedEdges)
		alert.MissingRates, alert.UnprovedEdges = rates, slices.DeleteFunc(slices.Compact(unprovedEdges), func(edge string) bool { return rates[edge] == 0 })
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
	// unreadEdges cannot be counted there any more. If there are any, others counts the scope: in the base epoch or, if
	// isBaseDeleted is set, in the newest. A cached pull still counts an edge that has stopped since, so isExcluded has those that others lacks.
	unreadEdges   []string
	others        *query.Answer
	isExcluded    map[string]bool
	isBaseDeleted bool
	// loads has the last total count of each of unreadEdges.
	loads map[string]float64
	// unansweredEdges have not answered a pull of the scope in the base epoch.
	unansweredEdges []string
	// mayImproveCuts is set if a repeated pull may narrow the answers in counts that have IsCut.
	mayImproveCuts bool
	// evidence is by the ID of an alert. It is read only if the base epoch is deleted, or there are several unansweredEdges.
	evidence map[string]*evidence.Evidence
}

// boundByEvidence returns the most that the alert's evidence leaves for edge, or infinity. The evidence is older than
// the base epoch, so while that is retained, it decides only if it gives half of the base rate to the other unansweredEdges.
func (g *newGaps) boundByEvidence(alert *Alert, edge string) float64 {
	found, explainedRate := g.evidence[alert.computeID()], 0.0
	for _, other := range g.unansweredEdges {
		if other != edge {
			explainedRate += found.BoundEdgeRate(other)
		}
	}
	if !g.isBaseDeleted && (alert.Base == nil || explainedRate < alert.Base.Estimate/2) {
		return math.Inf(1)
	}
	return found.BoundEdgeRate(edge)
}

// inferRate returns the most that an unread edge is taken to have carried: the part of the alert's rate that the
// other edges lack, within the edge's load and what the evidence leaves for it. index is that of alert in the results of gaps.
func (e evaluator) inferRate(alert *Alert, index int, edge string, gaps *newGaps) float64 {
	var others query.Result
	if gaps.isExcluded[edge] {
		others = gaps.others.Results[index]
	}
	rate, uncounted := max(alert.Estimate, alert.Above), 0.0
	if alert.Base != nil {
		uncounted = max(alert.Base.Uncounted-e.rule.convertToRate(others.Uncounted), 0)
		if rate = alert.Base.Estimate - e.rule.convertToRate(others.Estimate); alert.Base.Lower <= e.rule.convertToRate(others.Upper) {
			return uncounted
		}
	}
	return min(rate, e.rule.convertToRate(gaps.loads[edge]), gaps.boundByEvidence(alert, edge)) + uncounted
}

// readNewGaps returns the edges that are missing from answer and were covered in baseEpoch.
func (e evaluator) readNewGaps(ctx context.Context, alerts []Alert, baseEpoch traffic.Epoch, answer *query.Answer) (*newGaps, error) {
	counts, err := e.countNewGaps(ctx, alerts, baseEpoch, answer)
	if err != nil {
		return nil, err
	}
	gaps := &newGaps{counts: counts, others: answer, loads: map[string]float64{}}
	if err := e.narrowCutCounts(ctx, alerts, min(baseEpoch, answer.Epoch-1), gaps); err != nil {
		return nil, err
	}
	gaps.mayImproveCuts = gaps.mayImproveCuts && answer.Epoch-baseEpoch < maxRepeatEpochCount
	for edge, edgeCounts := range counts {
		if edgeCounts == nil || edgeCounts.IsPulled && edgeCounts.Coverage.CoveredEdgeEpochCount == 0 {
			gaps.unreadEdges, gaps.isBaseDeleted = append(gaps.unreadEdges, edge), gaps.isBaseDeleted || edgeCounts == nil
			delete(counts, edge)
		}
	}
	loadEpoch := answer.Epoch
	switch {
	case baseEpoch >= answer.Epoch:
		// The first evaluation of this epoch has inferred their rates, or has fired the alert without them.
		gaps.unreadEdges = nil
	case len(gaps.unreadEdges) > 0 && !gaps.isBaseDeleted:
		e.querier, loadEpoch = e.source.selectRenewedPulls(), baseEpoch
		if gaps.others, err = e.countAlerts(ctx, e.rule, alerts, baseEpoch); err != nil {
			return nil, err
		}
		gaps.unansweredEdges = listUnanswered(gaps.others)
	}
	gaps.isExcluded = collectMissing(gaps.others)
	for _, edge := range gaps.unreadEdges {
		gaps.loads[edge] = e.source.readEdgeLoad(ctx, edge, loadEpoch)
	}
	if gaps.isBaseDeleted && len(gaps.unreadEdges) > 0 || len(gaps.unansweredEdges) > 1 {
		if gaps.evidence, err = e.source.readEvidence(ctx, alerts); err != nil {
			return nil, err
		}
	}
	return gaps, nil
}

// listUnanswered returns the edges that have reported the epoch of pulled, and have not answered its pull.
func listUnanswered(pulled *query.Answer) (edges []string) {
	for _, gap := range pulled.Coverage.Missing {
		if slices.Contains(unreachableReasons, gap.Reason) {
			edges = append(edges, gap.Edge)
		}
	}
	return edges
}

// selectEdge returns the rule whose scope is the part of the rule's scope on edge.
func (e evaluator) selectEdge(edge string) Rule {
	rule := e.rule
	rule.Region, rule.Edge = "", edge
	// Labels that a pushed table can answer select whole regions. With them, a single edge would be pulled.
	if !e.source.isPulling() {
		rule.MatchLabels = nil
	}
	return rule
}

// checkMissingRates fails if the alert would clear but for missing edges whose rates are not known.
func (a Alert) checkMissingRates() error {
	if a.IsBelow() || a.IsLate() || a.Upper >= a.ClearBelow {
		return nil
	}
	provedRate := a.Upper + a.sumMissingRates()
	for _, edge := range a.UnprovedEdges {
		provedRate -= a.MissingRates[edge]
	}
	switch {
	case provedRate < a.ClearBelow && len(a.UnprovedEdges) > 0:
		return fmt.Errorf("key %q does not clear, since it is unknown whether the missing edge %s has carried it; start or remove that edge", a.Key, a.UnprovedEdges[0])
	case a.MissingRatesEpoch != 0 && a.Epoch-a.MissingRatesEpoch > maxUnknownGapEpochCount:
		return fmt.Errorf("key %q does not clear, since %w", a.Key, errUnknownGap)
	}
	return nil
}

// countNewGaps returns, for each edge that is missing from answer and may lack what it counted in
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
		isNew := slices.Contains(unreachableReasons, gap.Reason)
		if gap.IsUnbounded() && isNewGap[gap.Edge] {
			if isNew, err = e.mayHaveLostKey(ctx, alerts, gap.Edge, baseEpoch, answer); err != nil {
				return nil, err
			}
		}
		if !isNew {
			delete(isNewGap, gap.Edge)
		}
	}
	retained := base.Coverage
	retained.Missing = slices.DeleteFunc(slices.Clone(retained.Missing), isDeleted)
	if retained.LacksShard() || len(byEdge)+len(isNewGap) > maxNewGapCount {
		return nil, errUnknownGap
	}
	for edge := range isNewGap {
		counts, err := e.countAlerts(ctx, e.selectEdge(edge), alerts, baseEpoch)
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
