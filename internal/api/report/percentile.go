package report

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// percentileStep is the length of a sample, as in burstable billing.
	percentileStep = 5 * time.Minute
	// maxPercentileSampleCount limits the steps times the keys of one request. It admits 100 keys for 31 days.
	maxPercentileSampleCount = 900_000
	// maxResolvedError is a relative deviation. The bias of interval.Ranked.Estimate is up to 0.6 deviations,
	// or 2 if the true counts have a step of a few deviations near the rank.
	maxResolvedError = 0.05
	// PercentileRule names the definition: of n samples in ascending order, the one at ceil(n * percentile / 100).
	PercentileRule = "nearest_rank"
)

// Percentiles is a percentile of each key's five-minute counts over a period.
type Percentiles struct {
	// IsRestricted is as in query.Answer.
	IsRestricted bool `json:"restricted,omitempty"`
	// Layer, Scope, Region, Edge, Labels and Filters are those of the request, as in query.Answer.
	Layer   traffic.Layer                `json:"layer,omitempty"`
	Scope   string                       `json:"scope"`
	Region  string                       `json:"region,omitempty"`
	Edge    string                       `json:"edge,omitempty"`
	Labels  traffic.LabelFilter          `json:"labels,omitempty"`
	Filters map[traffic.Dimension]string `json:"filters,omitempty"`
	// Start and End enclose the samples.
	Start     time.Time         `json:"start"`
	End       time.Time         `json:"end"`
	Direction traffic.Direction `json:"direction"`
	// Dimension is that of the keys.
	Dimension   traffic.NamedDimension `json:"dimension"`
	Measure     traffic.Measure        `json:"measure"`
	Confidence  float64                `json:"confidence"`
	Percentile  int                    `json:"percentile"`
	Rule        string                 `json:"rule"`
	StepSeconds int                    `json:"step_seconds"`
	// StepCount is the number of samples. GapCount of them lack an edge, have a conflict or have expired, and count what is known.
	StepCount int `json:"step_count"`
	GapCount  int `json:"gap_count"`
	// Partial is set if there is a gap, or counted loss.
	Partial bool `json:"partial"`
	// DoesUpperAllowForGaps is set if the upper bounds hold whatever traffic the gaps had. Otherwise
	// the gaps are too many, and the upper bounds are those of the counted traffic. Lower bounds always hold.
	DoesUpperAllowForGaps bool `json:"upper_allows_for_gaps"`
	// CoveredIDs, CoveredShare and IsLoadUnknown are the results of the methods of api.Series.
	CoveredIDs    string             `json:"covered_ids"`
	CoveredShare  float64            `json:"covered_share"`
	IsLoadUnknown bool               `json:"load_unknown,omitempty"`
	Uncovered     query.Periods      `json:"uncovered,omitempty"`
	Results       []PercentileResult `json:"results"`
	// CustomerMaps is as in query.Coverage. The bounds hold under these maps.
	CustomerMaps []coverage.CustomerMap `json:"customer_maps,omitempty"`
}

// PercentileResult is a count over one step. Key is empty for the total.
type PercentileResult struct {
	Key string `json:"key"`
	// Name is as in query.Result.
	Name string `json:"name,omitempty"`
	Bounded
	// IsBelowResolution is set if the sampling error of the sample at the rank exceeds maxResolvedError of the
	// estimate. The peaks of the key cannot then be told from that error.
	IsBelowResolution bool `json:"below_resolution,omitempty"`
	// IsDropped is set among all customers for one that the map had dropped in some steps. Its traffic then counted for others.
	IsDropped bool `json:"dropped,omitempty"`
	// HasNoCoveredEdge is set if every sample has it, as in query.Result.
	HasNoCoveredEdge bool `json:"no_covered_edge,omitempty"`
	// At is the start of the sample at the rank. It is zero if that sample has expired or has no edge.
	At time.Time `json:"at,omitzero"`
}

// ComputePercentiles answers for request.Keys, which are customers by default, or for the total, from request.Start to request.End.
// Steps that have not ended, or that precede the cluster's first edge, are no samples. The cluster's first step is
// scaled to five minutes, so that it has the mean rate of the time since the first edge.
func ComputePercentiles(ctx context.Context, backend api.Backend, request query.Request, percentile int) (*Percentiles, error) {
	stepCount := int(request.End.Sub(request.Start) / percentileStep)
	if keyCount := max(len(request.Keys), 1); keyCount > api.MaxSeriesKeyCount || stepCount*keyCount > maxPercentileSampleCount {
		return nil, query.NewBadRequest("%d keys in %d steps exceed the limit of %d keys or %d samples; request fewer keys at once",
			keyCount, stepCount, api.MaxSeriesKeyCount, maxPercentileSampleCount)
	}
	if request.Dimension == 0 && request.Grouping == "" {
		request.Dimension = traffic.Customer
	}
	if err := CheckCustomers(ctx, backend, request); err != nil {
		return nil, err
	}
	steps, err := readPercentileSteps(ctx, backend, request, percentile)
	if err != nil {
		return nil, err
	}
	for keyIndex := range steps.points[0].Rows {
		result := rankSamples(steps.points, keyIndex, steps.isGap, steps.rank)
		result.HasNoCoveredEdge = !slices.ContainsFunc(steps.points, func(point api.Point) bool {
			return point.Results == nil && !point.HasNoCoveredEdge || point.Results != nil && !point.Results[keyIndex].HasNoCoveredEdge
		})
		if len(request.Keys) > 0 {
			result.Key, result.Name = request.Keys[keyIndex], steps.names[request.NormalizeKey(request.Keys[keyIndex])]
		}
		steps.answer.Results = append(steps.answer.Results, result)
	}
	return steps.answer, nil
}

// percentileSteps is the samples of some keys.
type percentileSteps struct {
	// answer lacks only its results.
	answer *Percentiles
	points []api.Point
	names  map[string]string
	// isGap marks the samples whose true counts can be arbitrarily larger. The samples that it has beyond points count 0.
	isGap []bool
	// rank counts from the largest sample.
	rank int
}

func readPercentileSteps(ctx context.Context, backend api.Backend, request query.Request, percentile int) (*percentileSteps, error) {
	requested := request
	request = nameTotalAsKey(narrowToKeys(request))
	// Only the totals of edges have the five-minute steps of a region or an edge for months.
	if len(request.Keys) == 0 && request.Region+request.Edge != "" {
		request.Grouping = traffic.EdgeAttribute
	}
	request.IncludesRows = true
	// The series then states why its first point is shorter than a step.
	request.Start = request.Start.Truncate(percentileStep)
	// A step belongs to the period that holds its end, so adjacent periods share none.
	if request.End = request.End.Truncate(percentileStep); !request.Start.Before(request.End) {
		return nil, fmt.Errorf("%w: no five-minute step ends within the period", query.ErrNotFound)
	}
	series, err := backend.Series(ctx, api.SeriesRequest{Request: request, Step: percentileStep})
	if err == nil {
		err = checkPercentileTiming(&series)
	}
	if err != nil {
		return nil, err
	}
	points := slices.DeleteFunc(series.Points, func(point api.Point) bool { return point.End.After(point.End.Truncate(percentileStep)) })
	if len(points) == 0 {
		return nil, fmt.Errorf("%w: no five-minute step from %s to %s has ended and is retained",
			query.ErrNotFound, request.Start.Format(time.RFC3339), request.End.Format(time.RFC3339))
	}
	series.Points = points
	answer := &Percentiles{
		Layer:         requested.Layer,
		Scope:         requested.NameScope(),
		Region:        requested.FormatRegions(),
		Edge:          requested.Edge,
		Labels:        requested.Labels,
		Filters:       requested.Filters,
		Start:         points[0].Start.Truncate(percentileStep),
		End:           points[len(points)-1].End,
		Direction:     series.Direction,
		Dimension:     requested.NameDimension(),
		Measure:       series.Measure,
		Confidence:    series.Confidence,
		Percentile:    percentile,
		Rule:          PercentileRule,
		StepSeconds:   series.StepSeconds,
		Partial:       series.Uncovered.HasExpired() || slices.ContainsFunc(points, func(point api.Point) bool { return point.Partial }),
		CoveredIDs:    series.FormatCoveredIDs(),
		CoveredShare:  series.ComputeCoveredShare(),
		IsLoadUnknown: series.IsLoadUnknown(),
		Uncovered:     series.Uncovered,
		CustomerMaps:  series.CustomerMaps,
	}
	// isGap has an element for each point, and then one for each expired step and each step without an edge.
	var isGap []bool
	for _, point := range points {
		isGap = append(isGap, point.CoveredCount < point.ExpectedCount || point.EstimatedTrafficShare == 0 || point.IsLoadUnknown || point.HasLossOutsideBounds)
	}
	for _, period := range series.Uncovered {
		end := period.End
		// The first point lacks the start of its step, which is before the first edge or beyond the reach of a pull.
		if end.Equal(points[0].Start) && end.After(answer.Start) {
			if end = answer.Start; period.Reason == query.PeriodExpired {
				isGap[0] = true
			} else if points[0].EstimatedTrafficShare > 0 { // An unconfirmed roster may lack an earlier edge.
				scaleRows(points[0].Rows, percentileStep.Seconds()/points[0].End.Sub(points[0].Start).Seconds())
			}
		}
		if period.Reason == query.PeriodExpired {
			length := end.Sub(period.Start.Truncate(percentileStep))
			isGap = append(isGap, slices.Repeat([]bool{true}, int((length+percentileStep-1)/percentileStep))...)
		}
	}
	for _, step := range series.EmptySteps {
		if step.End.Sub(step.Start) == percentileStep {
			isGap = append(isGap, false)
			answer.Start = slices.MinFunc([]time.Time{answer.Start, step.Start}, time.Time.Compare)
			answer.End = slices.MaxFunc([]time.Time{answer.End, step.End}, time.Time.Compare)
		}
	}
	answer.StepCount = len(isGap)
	answer.GapCount = len(slices.DeleteFunc(slices.Clone(isGap), func(isSet bool) bool { return !isSet }))
	rank := answer.StepCount - (answer.StepCount*percentile+99)/100 + 1
	if answer.DoesUpperAllowForGaps = answer.GapCount < rank; !answer.DoesUpperAllowForGaps {
		clear(isGap)
	}
	return &percentileSteps{answer, points, series.Names, isGap, rank}, nil
}

// CheckCustomers refuses a key of request that names an unknown customer, for a report whose rows do not mark one.
func CheckCustomers(ctx context.Context, backend api.Backend, request query.Request) error {
	if !request.Dimension.HasCustomer() || len(request.Keys) == 0 {
		return nil
	}
	names, err := backend.ListCustomers(ctx)
	for _, key := range request.Keys {
		if name := request.NameDimension().FindCustomer(key); err == nil && name != "" && name != traffic.NoneName && !slices.Contains(names, name) {
			return query.NewBadRequest("customer %q is not in the customer map", name)
		}
	}
	return err
}

// scaleRows multiplies the counts of rows, and their bounds, by factor.
func scaleRows(rows []aggregate.Row, factor float64) {
	for index := range rows {
		row, scope := &rows[index], &rows[index].Scope
		for _, estimate := range []*interval.Estimate{&row.Estimate, &scope.Loss} {
			*estimate = interval.Estimate{Value: factor * estimate.Value, Variance: factor * factor * estimate.Variance}
		}
		for _, value := range []*float64{&scope.Weight, &scope.UnsampledWeight, &scope.UnlistedWeight, &scope.Excess, &scope.Collision, &scope.Total} {
			*value *= factor
		}
		if row.Dense != nil {
			row.Dense = row.Dense.Scale(factor)
		}
	}
}

// rankSamples estimates the rank-th largest true sample of one key. The other arguments are as in percentileSteps.
func rankSamples(points []api.Point, keyIndex int, isGap []bool, rank int) PercentileResult {
	estimates, scopes := make([]interval.Estimate, len(isGap)), make([]interval.Scope, len(isGap))
	for index, point := range points {
		estimates[index], scopes[index] = point.Rows[keyIndex].Estimate, point.Rows[keyIndex].Scope
	}
	return (&percentileSteps{points: points}).rankEstimates(interval.NewRanker(scopes, isGap, rank), estimates, scopes)
}

// rankEstimates estimates the percentile of one key. estimates and scopes follow the scopes of ranker.
func (s *percentileSteps) rankEstimates(ranker *interval.Ranker, estimates []interval.Estimate, scopes []interval.Scope) (result PercentileResult) {
	ranked := ranker.Rank(estimates)
	result.Bounded = roundBounded(ranked.Estimate, ranked.Interval)
	result.IsBelowResolution = math.Sqrt(estimates[ranked.Index].Variance) > maxResolvedError*ranked.Estimate || ranked.Estimate == 0 && scopes[ranked.Index].Weight > 0
	if ranked.Index < len(s.points) {
		result.At = s.points[ranked.Index].Start.Truncate(percentileStep)
	}
	return result
}
