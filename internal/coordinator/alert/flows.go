package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A flow of a minute is counted in one epoch, at six times its rate, and in none of the other five. A rule
// of a layer of flows therefore compares the mean over its For, and not each epoch. See journal/netflow.md.

// maxFlowFor limits the epochs that each evaluation sums.
const maxFlowFor = 15 * time.Minute

// findMaxDelay returns that of the rule's layer, which is 0 unless it counts flows.
func (q ruleQuerier) findMaxDelay() time.Duration {
	layer, _ := q.manager.Cluster.ReadCatalog().FindLayer(q.rule.Layer) // A query of an unknown layer fails.
	return layer.MaxDelay
}

// checkFlowRules refuses what the layers of flows cannot evaluate.
func (m *Manager) checkFlowRules(config Config) error {
	for index, rule := range config.Rules {
		q := ruleQuerier{manager: m, rule: rule}
		delay := q.findMaxDelay()
		if delay == 0 {
			continue
		}
		err := new(rule.newRequest(nil)).CheckFlowFields()
		switch hold := time.Duration(rule.For); {
		case rule.Window > 0 || rule.Announce:
			err = errors.New("window and announce need single packets")
		case hold < delay || hold > maxFlowFor:
			err = fmt.Errorf("for is %s, outside [%s, %s]; the rule compares the mean over that time", hold, delay, maxFlowFor)
		case q.isPulling():
			err = cmp.Or(err, errors.New("the rule needs a dimension that the contract pushes"))
		}
		if err != nil {
			return query.NewBadRequest("rules[%d] (%q) is in layer %s, which counts flows: %v", index, rule.Name, rule.Layer, err)
		}
	}
	return nil
}

// queryFlowMean answers a request for an epoch with the means over the rule's For, or over delay if that is longer, up to the epoch's end.
func (q ruleQuerier) queryFlowMean(ctx context.Context, request query.Request, delay time.Duration) (*query.Answer, error) {
	request.IsPushedOnly = true
	last, err := q.pushed.Query(ctx, newCoverageRequest(request, q.manager.Cluster.ReadCatalog().NewestSchema().SketchSchema()))
	if err != nil {
		return nil, err
	}
	first := last.Epoch + 1 - traffic.Epoch(q.rule.countMeanEpochs(delay))
	var sums *query.Answer
	if request.Edge != "" {
		sums, err = q.sumEdgeEpochs(ctx, request, first, last.Epoch)
	} else {
		request.Epoch, request.Start, request.End = nil, first.Start(), last.End
		sums, err = q.pushed.Query(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	// The time before the scope or the key counts as no traffic, so that it fires no rule, and as partial, so that it fires none with Below either.
	start := sums.Start
	if first.Start().Before(start) {
		start = first.Start()
	}
	means := computeMeans(sums, last.Epoch, sums.End.Sub(start))
	if means.Revision = last.Revision; !start.Equal(sums.Start) || q.rule.IsBelow() && !q.hasSubjectSince(first, sums) {
		means.Partial, means.Uncovered = true, query.Periods{{Start: start, End: sums.End}}
	}
	return means, nil
}

// countMeanEpochs returns the length of the rule's means, in a layer with the given delay.
func (r Rule) countMeanEpochs(delay time.Duration) int {
	return int((max(time.Duration(r.For), delay) + traffic.EpochDuration - 1) / traffic.EpochDuration)
}

// hasSubjectSince reports whether the scope had edges in the whole range of sums, which begins with first, and the map had the rule's customer.
func (q ruleQuerier) hasSubjectSince(first traffic.Epoch, sums *query.Answer) bool {
	cluster := q.manager.Cluster
	customers, err := cluster.LoadCustomers()
	return err == nil && cluster.DescribeMap(cluster.ReadCatalog().Schema(first)).Contains(q.rule.findCustomer(customers)) &&
		q.hasEdgesOnlyOutside(nil, first) && sums.Coverage.ExpectedEdgeEpochCount > int(sums.Epoch-first)
}

// updateFlowRates is updateMissingRates for means. An edge is assumed to keep its rate only for the epochs that it lacks.
func (e evaluator) updateFlowRates(ctx context.Context, alerts []Alert, answer *query.Answer) {
	epochCount, gaps := e.rule.countMeanEpochs(answer.MaxDelay()), answer.Coverage.Missing
	if answer.Coverage.LacksShard() {
		return
	}
	countsByEdge, hasFormerLoss := map[edgeEpoch]queryResult{}, e.newLossComparer(ctx, answer)
	countEdge := func(edge string, epoch traffic.Epoch) (*query.Answer, error) {
		result, isCached := countsByEdge[edgeEpoch{edge, epoch}]
		if !isCached {
			result.answer, result.err = e.countAlerts(ctx, e.selectEdge(edge), alerts, epoch)
			countsByEdge[edgeEpoch{edge, epoch}] = result
		}
		return result.answer, result.err
	}
	for index := range alerts {
		alert := &alerts[index]
		flowRates, missingRates, isKnown := map[string]float64{}, map[string]float64{}, true
		for _, gap := range gaps {
			if gap.Reason == traffic.ReasonUnboundedLoss && gap.Reasons == "" && hasFormerLoss(gap.Edge, alert.FiredEpoch-traffic.Epoch(epochCount)) &&
				hasFormerLoss(gap.Edge, answer.Epoch-traffic.Epoch(epochCount)+1) {
				continue
			}
			// An earlier release has stored only MissingRates.
			rate := cmp.Or(alert.FlowRates[gap.Edge], alert.MissingRates[gap.Edge])
			if epoch, isDue := e.chooseFlowRateEpoch(ctx, alert, gap, answer, rate > 0); isDue && len(countsByEdge) > maxNewGapCount {
				isKnown = false
			} else if isDue {
				switch counts, err := countEdge(gap.Edge, epoch); {
				case errors.Is(err, query.ErrEmptyScope): // The edge was enrolled after epoch.
				case errors.Is(err, query.ErrNotFound), errors.Is(err, query.ErrBadRequest): // Its summaries are deleted.
					rate = cmp.Or(rate, alert.Estimate)
				case err != nil:
					isKnown = false
				case counts.Coverage.CoveredEdgeEpochCount > 0:
					mean := e.rule.convertToRate(counts.Results[index].Estimate) + e.rule.computeUncountedRate(counts, index)
					rate = mean * float64(epochCount) / float64(counts.Coverage.CoveredEdgeEpochCount)
				}
			}
			if rate > 0 {
				flowRates[gap.Edge], missingRates[gap.Edge] = rate, rate*float64(gap.EpochCount)/float64(epochCount)
			}
		}
		if isKnown {
			alert.FlowRates, alert.MissingRates, alert.MissingRatesEpoch = flowRates, missingRates, answer.Epoch
		}
	}
}

type edgeEpoch struct {
	edge  string
	epoch traffic.Epoch
}

// chooseFlowRateEpoch returns the last epoch of the mean from whose covered epochs the edge of gap gets its rate, if it needs a new one.
func (e evaluator) chooseFlowRateEpoch(ctx context.Context, alert *Alert, gap query.Gap, answer *query.Answer, hasRate bool) (_ traffic.Epoch, isDue bool) {
	epochCount := e.rule.countMeanEpochs(answer.MaxDelay())
	switch coveredCount := epochCount - gap.EpochCount; {
	case coveredCount <= 0: // An earlier mean has had a covered epoch, unless the evaluation has skipped that.
		if hasRate || alert.MissingRatesEpoch < answer.Epoch-1 || !gap.IsUnbounded() {
			return alert.MissingRatesEpoch, !hasRate && alert.MissingRatesEpoch < answer.Epoch-1
		}
		change, _ := e.compareLosses(ctx, gap.Edge, answer.Epoch-1, answer.Epoch)
		return answer.Epoch - 1, change == lossChanged
	case hasRate && time.Duration(coveredCount)*traffic.EpochDuration < answer.MaxDelay():
		// So few epochs can lack the export of a flow. They replace a rate only if recurring gaps would otherwise keep it for good.
		return answer.Epoch, 2*coveredCount >= epochCount && e.source.isEdgeCovered(ctx, gap.Edge, answer.Epoch)
	}
	return answer.Epoch, true
}

func (q ruleQuerier) isEdgeCovered(ctx context.Context, edge string, epoch traffic.Epoch) bool {
	answer, err := q.queryEdgeTotal(ctx, edge, epoch, q.rule.Unit.Measure())
	return err == nil && answer.Coverage.CoveredCount > 0
}
