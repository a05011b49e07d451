package alert

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	lossLabel = "loss"
	// anyKey is the key of the loss alert of a rule that has none.
	anyKey           = "(any)"
	maxLossEdgeCount = 5
)

// IsLoss reports whether the alert is about packets that edges have lost, which may belong to any key.
func (a Alert) IsLoss() bool { return len(a.LossEdges) > 0 }

// countLostPackets includes the packets that the lost samples stood for.
func countLostPackets(gap query.Gap) float64 {
	return float64(gap.LostPackets + max(gap.LostSamples, gap.UnsampledPackets))
}

// computeLossRate returns the most that the loss of gaps can be in the rule's unit. A lost packet has no length, so it counts as a full frame.
func (r Rule) computeLossRate(gaps ...query.Gap) (rate float64) {
	for _, gap := range gaps {
		rate += r.convertToRate(countLostPackets(gap))
	}
	if r.Unit == BitsPerSecond {
		return traffic.FullFrameBytes * rate
	}
	return rate
}

// computeUncountedRate returns the rate of the lost and ambiguous packets that may belong to the result of answer at index.
func (r Rule) computeUncountedRate(answer *query.Answer, index int) float64 {
	return max(r.computeLossRate(answer.Coverage.Degraded...), r.convertToRate(answer.Results[index].Uncounted))
}

// describeLoss returns the alert about the loss in answer, whatever its rate.
func (e evaluator) describeLoss(answer *query.Answer) Alert {
	alert := Alert{Since: answer.Start}
	for _, gap := range slices.SortedFunc(slices.Values(answer.Coverage.Degraded), func(a, b query.Gap) int { return cmp.Compare(countLostPackets(b), countLostPackets(a)) }) {
		if countLostPackets(gap) > 0 && len(alert.LossEdges) < maxLossEdgeCount {
			alert.LossEdges = append(alert.LossEdges, gap.Edge)
		}
	}
	e.setValues(&alert, answer, query.Result{Key: cmp.Or(e.rule.Key, anyKey)})
	alert.Labels[lossLabel] = "true"
	alert.Upper = e.rule.computeLossRate(answer.Coverage.Degraded...)
	if alert.Lower = alert.Upper; e.rule.Unit == BitsPerSecond {
		alert.Lower = alert.Upper / traffic.FullFrameBytes * traffic.MinFrameBytes
	}
	alert.Estimate = alert.Lower
	return alert
}

// updateLossAlert fires an alert while the loss in answer could by itself be over the rule's threshold, as when XDP drops a flood.
func (e evaluator) updateLossAlert(answer *query.Answer) {
	if e.rule.IsBelow() {
		return
	}
	alert := e.describeLoss(answer)
	index := e.state.findAlert(alert)
	if index < 0 || !e.state.Alerts[index].IsFiring() {
		if alert.Upper > alert.Above {
			e.state.replaceAlert(alert)
		}
		return
	}
	stored := &e.state.Alerts[index]
	alert.Since, alert.FiredEpoch, alert.Sequence = stored.Since, stored.FiredEpoch, stored.Sequence
	isMissing := func(gap query.Gap) bool { return slices.Contains(stored.LossEdges, gap.Edge) }
	if alert.Upper >= alert.ClearBelow {
		*stored = alert
	} else if !slices.ContainsFunc(answer.Coverage.Missing, isMissing) {
		alert.LossEdges = stored.LossEdges
		e.state.resolveAlert(alert, Cleared, answer.Epoch)
	}
}
