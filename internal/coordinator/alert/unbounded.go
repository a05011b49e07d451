package alert

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge with a silent exporter is missing, and its other exporters still fire and clear alerts. If it
// loses more of them, it is assumed to keep its rate, like a covered edge that goes missing.

// lossChange relates the traffic that an edge lacks in an epoch to its unbounded loss in an earlier one.
type lossChange int

const (
	// lossChanged is the zero value, so that an error keeps an alert from clearing.
	lossChanged lossChange = iota
	lossUnchanged
	// noEarlierLoss states that the earlier epoch had no unbounded loss.
	noEarlierLoss
)

// An edge estimates a silent exporter by its last load, which is constant, or else by the load of the others, which keeps the ratio of both.
const maxLossDeviation, maxLossRatioFactor = 0.01, 1.25

// riseMarginEpochCount is by how much an epoch must precede Alert.RiseEpoch to have ended before that window, and before any silence in it.
const riseMarginEpochCount = 3

// compareLosses returns lossUnchanged if edge lacks the same exporters in both epochs, as far as its estimates of their traffic show.
func (e evaluator) compareLosses(ctx context.Context, edge string, earlierEpoch, epoch traffic.Epoch) (lossChange, error) {
	earlier, err := e.source.queryEdgeTotal(ctx, edge, earlierEpoch, traffic.Packets)
	switch {
	case err != nil:
		return lossChanged, err
	case slices.ContainsFunc(earlier.Coverage.Missing, isDeleted):
		return lossChanged, query.ErrNotFound
	case !earlier.Coverage.HasUnboundedLoss:
		return noEarlierLoss, nil
	}
	later, err := e.source.queryEdgeTotal(ctx, edge, epoch, traffic.Packets)
	if err != nil || later.Coverage.CoveredEdgeEpochCount == 0 {
		return lossChanged, err
	}
	earlierLoss, loss := earlier.Coverage.EstimatedTotal-earlier.Total, later.Coverage.EstimatedTotal-later.Total
	if math.Abs(loss-earlierLoss) <= maxLossDeviation*earlierLoss || loss*earlier.Total < maxLossRatioFactor*earlierLoss*later.Total {
		return lossUnchanged, nil
	}
	return lossChanged, nil
}

func hasUnboundedGap(answer *query.Answer, edge string) bool {
	return slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Edge == edge && gap.IsUnbounded() })
}

// mayHaveLostKey reports whether answer may lack traffic of alerts that edge, with an unbounded loss, has counted in baseEpoch.
func (e evaluator) mayHaveLostKey(ctx context.Context, alerts []Alert, edge string, baseEpoch traffic.Epoch, answer *query.Answer) (bool, error) {
	if !hasUnboundedGap(answer, edge) {
		return true, nil
	}
	if change, err := e.compareLosses(ctx, edge, baseEpoch, answer.Epoch); err != nil || change == lossUnchanged {
		return false, err
	}
	base, err := e.countAlerts(ctx, e.selectEdge(edge), alerts, baseEpoch)
	if err != nil {
		return false, err
	}
	current, err := e.countAlerts(ctx, e.selectEdge(edge), alerts, answer.Epoch)
	if err != nil {
		return false, err
	}
	for index := range alerts {
		if current.Results[index].Upper < base.Results[index].Lower {
			return true, nil
		}
	}
	return false, nil
}

// newLossComparer returns a function that reports whether edge is missing from answer only for the unbounded
// loss that it had in the first of earlierEpochs whose summary is retained.
func (e evaluator) newLossComparer(ctx context.Context, answer *query.Answer) func(edge string, earlierEpochs ...traffic.Epoch) bool {
	type result struct {
		change lossChange
		err    error
	}
	results := map[edgeEpoch]result{}
	return func(edge string, earlierEpochs ...traffic.Epoch) bool {
		if !answer.Coverage.HasUnboundedLoss || !hasUnboundedGap(answer, edge) {
			return false
		}
		for _, epoch := range earlierEpochs {
			compared, isCached := results[edgeEpoch{edge, epoch}]
			if !isCached {
				compared.change, compared.err = e.compareLosses(ctx, edge, epoch, answer.Epoch)
				results[edgeEpoch{edge, epoch}] = compared
			}
			if !errors.Is(compared.err, query.ErrNotFound) {
				return compared.change == lossUnchanged
			}
		}
		return false
	}
}
