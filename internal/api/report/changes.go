package report

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// minCandidateCount is the least number of each period's largest keys that are compared.
	// History ranks up to 256 rows from its small tables.
	minCandidateCount = 250
	// missingTrafficFactor allows for the missing edges to have carried more than is estimated.
	missingTrafficFactor = 2
)

// Order selects the rows of Changes.
type Order string

// The orders. The zero value is OrderChange.
const (
	OrderChange Order = "change"
	OrderRise   Order = "rise"
	OrderFall   Order = "fall"
)

// weigh returns the value by which a difference descends in the order.
func (o Order) weigh(difference float64) float64 {
	switch o {
	case OrderRise:
		return difference
	case OrderFall:
		return -difference
	default:
		return math.Abs(difference)
	}
}

// Trend is the sign of a difference, as far as its bounds and the missing edges leave it certain.
type Trend string

// The trends.
const (
	TrendRose    Trend = "rose"
	TrendFell    Trend = "fell"
	TrendUnclear Trend = "unclear"
)

// ChangesRequest compares the period of Request with a baseline. With Keys it compares just those.
type ChangesRequest struct {
	query.Request
	// If one of these is zero, the baseline is as long as the period. If both are, it ends where the period starts.
	BaselineStart, BaselineEnd time.Time
	Order                      Order
}

// Changes lists the keys that differ most between two periods.
type Changes struct {
	query.Timing
	Layer      traffic.Layer                `json:"layer,omitempty"`
	Scope      string                       `json:"scope"`
	Region     string                       `json:"region,omitempty"`
	Edge       string                       `json:"edge,omitempty"`
	Direction  traffic.Direction            `json:"direction"`
	Labels     traffic.LabelFilter          `json:"labels,omitempty"`
	Dimension  traffic.NamedDimension       `json:"dimension"`
	Filters    map[traffic.Dimension]string `json:"filters,omitempty"`
	Measure    traffic.Measure              `json:"measure"`
	Confidence float64                      `json:"confidence"`
	// Partial is set if either period is. A difference then compares different sets of edges.
	Partial  bool           `json:"partial"`
	Period   ComparedPeriod `json:"period"`
	Baseline ComparedPeriod `json:"baseline"`
	// BaselineScale is the length of Period over that of Baseline.
	BaselineScale float64 `json:"baseline_scale"`
	// MaxOmittedDifference is set if a key that is among the largest of neither period, or that may own
	// a split prefix, could have displaced a result. Its estimated difference is at most this large.
	MaxOmittedDifference float64  `json:"max_omitted_difference,omitempty"`
	Results              []Change `json:"results"`
}

// IsLoadUnknown reports whether either period has query.Coverage.IsLoadUnknown.
func (c *Changes) IsLoadUnknown() bool {
	return c.Period.Coverage.IsLoadUnknown || c.Baseline.Coverage.IsLoadUnknown
}

// ComparedPeriod describes one side of Changes. Its fields are as in query.Answer.
type ComparedPeriod struct {
	Epoch     traffic.Epoch    `json:"epoch"`
	Start     time.Time        `json:"start"`
	End       time.Time        `json:"end"`
	Total     float64          `json:"total"`
	Partial   bool             `json:"partial"`
	Coverage  query.Coverage   `json:"coverage"`
	Uncovered query.Periods    `json:"uncovered,omitempty"`
	Source    query.SourceKind `json:"source"`
	RowTier   int              `json:"row_tier,omitempty"`
}

// ConvertToAnswer returns an answer that has the period's time and coverage, and no results.
func (p *ComparedPeriod) ConvertToAnswer() *query.Answer {
	return &query.Answer{
		Epoch:     p.Epoch,
		Start:     p.Start,
		End:       p.End,
		Total:     p.Total,
		Partial:   p.Partial,
		Coverage:  p.Coverage,
		Uncovered: p.Uncovered,
	}
}

// Change is Period minus Baseline for one key. Baseline is multiplied by Changes.BaselineScale.
type Change struct {
	Key string `json:"key"`
	// Name is as in query.Result.
	Name string `json:"name,omitempty"`
	Bounded
	Trend    Trend   `json:"trend"`
	Period   Bounded `json:"period"`
	Baseline Bounded `json:"baseline"`
	// IsUnknown is as in query.Result.
	IsUnknown bool `json:"unknown_key,omitempty"`
	// HasNoCoveredEdge is set if either period has it, as in query.Result. The 0 of that period and the difference then say nothing.
	HasNoCoveredEdge bool `json:"no_covered_edge,omitempty"`
}

// FindChanges answers request. Without keys, it ranks each period, and counts the union of the largest keys in both.
func FindChanges(ctx context.Context, backend api.Backend, request ChangesRequest) (*Changes, error) {
	period := request.Request
	limit := cmp.Or(request.Limit, query.DefaultLimit)
	period.Limit = 0
	if len(request.Keys) == 0 {
		period.Limit = max(limit, minCandidateCount)
	}
	period.IncludesRows = true
	var first answerPair
	var err error
	if first.period, err = backend.Query(ctx, period); err != nil {
		return nil, err
	}
	baseline := request.buildBaseline(period, first.period)
	if first.baseline, err = queryBaseline(ctx, backend, baseline, period.Start, first.period); err != nil {
		return nil, fmt.Errorf("baseline: %w", err)
	}
	if first.isOverlapping() {
		return nil, query.NewBadRequest("the baseline, %s, overlaps the period, %s", formatTimes(first.baseline), formatTimes(first.period))
	}
	if len(request.Keys) > 0 {
		return compareCounts(first, request.Order, 0), nil
	}
	counts, err := countCandidates(ctx, backend, period, baseline, first)
	if err != nil {
		return nil, err
	}
	changes := compareCounts(counts, request.Order, limit)
	minListed, maxOmitted := boundWeights(counts, changes, request.Order)
	maxOmitted = max(maxOmitted,
		request.Order.weigh(findMaxOmitted(first.period, counts.period, period.Limit)),
		request.Order.weigh(-changes.BaselineScale*findMaxOmitted(first.baseline, counts.baseline, period.Limit)))
	if len(changes.Results) < limit || maxOmitted > minListed {
		changes.MaxOmittedDifference = math.Ceil(maxOmitted)
	}
	return changes, nil
}

// countCandidates counts the keys of rankings, which answer period and baseline, in both of them.
func countCandidates(ctx context.Context, backend api.Backend, period, baseline query.Request, rankings answerPair) (counts answerPair, _ error) {
	candidates := listCandidates(rankings)
	if len(candidates) == 0 {
		return rankings, nil
	}
	group, ctx := parallel.NewGroup(ctx)
	if rankings.period.IsPulled || rankings.baseline.IsPulled {
		group.SetLimit(1) // Under load, a client can wait for only one pull at a time.
	}
	group.Go(func() (err error) {
		counts.period, err = countKeys(ctx, backend, period, rankings.period, candidates)
		return err
	})
	group.Go(func() (err error) {
		counts.baseline, err = countKeys(ctx, backend, baseline, rankings.baseline, candidates)
		return err
	})
	err := group.Wait()
	return counts, err
}

// queryBaseline answers baseline. If that ends by periodStart, and overlaps period only because history has
// widened one of them, it is shortened to the last whole minute, five minutes or hour before period.
func queryBaseline(ctx context.Context, backend api.Backend, baseline query.Request, periodStart time.Time, period *query.Answer) (*query.Answer, error) {
	answer, err := backend.Query(ctx, baseline)
	isBefore := !baseline.End.After(periodStart) || !baseline.End.After(period.Start)
	for _, step := range []time.Duration{time.Minute, percentileStep, time.Hour} {
		baseline.End = period.Start.Truncate(step)
		if err != nil || !isBefore || !(answerPair{period, answer}).isOverlapping() || !baseline.Start.Before(baseline.End) {
			break
		}
		answer, err = backend.Query(ctx, baseline)
	}
	return answer, err
}

func formatTimes(answer *query.Answer) string {
	return answer.Start.Format(time.RFC3339) + " to " + answer.End.Format(time.RFC3339)
}

// buildBaseline returns period with the time of the baseline. answer is that of period.
func (r *ChangesRequest) buildBaseline(period query.Request, answer *query.Answer) query.Request {
	start := r.BaselineStart
	end := r.BaselineEnd
	length := answer.End.Sub(answer.Start)
	if start.IsZero() {
		end = cmp.Or(end, answer.Start)
		start = end.Add(-length)
	} else if end.IsZero() {
		// The period's own length can have been widened.
		if end = start.Add(length); end.After(period.Start) && !period.Start.IsZero() && !start.Add(period.End.Sub(period.Start)).After(period.Start) {
			end = period.Start
		}
	}
	// The summaries of an epoch are more precise than its history, and hold single edges.
	if period.Start.IsZero() && r.BaselineStart.IsZero() && r.BaselineEnd.IsZero() {
		period.Epoch = new(answer.Epoch - 1)
		return period
	}
	period.Epoch = nil
	period.Start, period.End = start, end
	return period
}

// countKeys counts keys in the time that ranking, the answer to request, has resolved.
func countKeys(ctx context.Context, backend api.Backend, request query.Request, ranking *query.Answer, keys []string) (*query.Answer, error) {
	request.Keys, request.ShouldReadRows = keys, ranking.Source == query.SourceRows
	if request.Start.IsZero() {
		request.Epoch = &ranking.Epoch
	} else {
		request.Start, request.End = ranking.Start, ranking.End
	}
	answer, err := backend.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	counts := *answer
	// Time that has expired since the ranking is only in answer.Uncovered, and a scope's gaps between enrollments are in both.
	counts.Uncovered = ranking.Uncovered.Merge(answer.Uncovered)
	counts.Partial = counts.Partial || ranking.Uncovered.HasExpired()
	return &counts, nil
}
