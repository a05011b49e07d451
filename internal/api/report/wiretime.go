package report

import (
	"context"
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// boundWireTime gives answer, a count of flows by request.Keys, the bounds of the packets that were on the wire in its period.
// For a period from A to B and a delay D, the exports from A+D to B are a lower bound, and those from A to B+D an upper one.
// Each bound is from one interval, so the confidence stays. The answer is partial until B+D has been counted.
// It keeps its bounds by export time if a change of the customer map, or of an edge's region, leaves none by wire time.
// request must have IncludesRows, which lifts the limit of keys.
func boundWireTime(ctx context.Context, backend api.Backend, request query.Request, answer *query.Answer) error {
	delay := (answer.MaxDelay() + traffic.EpochDuration - 1).Truncate(traffic.EpochDuration)
	request.Epoch, request.OmitMissing = nil, true
	countRange := func(start, end time.Time, keys []string) (*query.Answer, error) {
		request.Start, request.End, request.Keys = start, end, keys
		counted, err := backend.Query(ctx, request)
		if errors.Is(err, query.ErrEmptyScope) {
			return &query.Answer{Start: start, End: end, Results: make([]query.Result, len(keys))}, nil
		}
		return counted, err
	}
	keys := request.Keys
	outer, err := countRange(answer.Start, answer.End.Add(delay), keys)
	if err != nil || outer.HasRegionChange {
		return err
	}
	reassigned, isBounded, err := boundReassigned(outer, delay, countRange)
	if !isBounded {
		return err
	}
	// History widens a range to the periods that it stores, so the inner one starts where it has widened the first D to.
	head, err := countRange(answer.Start, answer.Start.Add(delay), keys[:1])
	if err != nil {
		return err
	}
	var inner *query.Answer
	if head.End.Before(answer.End) {
		if inner, err = countRange(head.End, answer.End, keys); err != nil {
			return err
		}
	}
	hasInner := inner != nil && !inner.Start.Before(answer.Start.Add(delay)) && !inner.End.After(answer.End)
	for index := range answer.Results {
		result := &answer.Results[index]
		if result.Lower = 0; hasInner {
			result.Lower = min(max(inner.Results[index].Lower-reassigned.gained[result.Key], 0), result.Estimate)
		}
		result.Upper = max(outer.Results[index].Upper+reassigned.lost[result.Key], result.Estimate)
		result.IsUpperUnknown = result.IsUpperUnknown || outer.Results[index].IsUpperUnknown
		if target := answer.Target; result.MeetsTarget && target != nil {
			result.MeetsTarget = max(result.Upper-result.Estimate, result.Estimate-result.Lower) <= target.RelativeError*max(result.Estimate, target.Floor)
		}
	}
	answer.TimeBasis = query.TimeBasisWire
	if outer.End.Before(answer.End.Add(delay)) {
		answer.Partial, answer.Uncovered = true, answer.Uncovered.Append(outer.End, answer.End.Add(delay), query.PeriodNotEnded)
	}
	// Flows of the period may be among those that are missing after its end.
	if outer.Partial && !answer.Coverage.IsPartial() {
		if request.OmitMissing = answer.Coverage.Missing == nil; !request.OmitMissing {
			if outer, err = countRange(answer.Start, answer.End.Add(delay), keys[:1]); err != nil {
				return err
			}
		}
		answer.Partial, answer.Coverage = true, outer.Coverage
	}
	// The flows that have yet to be exported are in no share, so no minimum coverage may accept the bill.
	answer.Coverage.IsLoadUnknown = answer.Coverage.IsLoadUnknown || outer.End.Before(answer.End.Add(delay))
	return nil
}

// checkPercentileTiming refuses a percentile of flows. A flow's packets can belong to the step before its export, and history has nothing finer.
func checkPercentileTiming(series *api.Series) error {
	if !series.CountsFlows() {
		return nil
	}
	return query.NewBadRequest("layer %s counts flows up to %s late, so its five-minute rates have no useful bounds; "+
		"bill by volume with `export`, or read the steps by export time with `series --step 5m`", series.Layer, series.MaxDelay())
}
