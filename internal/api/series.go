package api

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Limits of one series.
const (
	MaxSeriesPointCount = 3000
	MaxSeriesKeyCount   = 100
)

// SeriesRequest selects counts over time.
type SeriesRequest struct {
	// Request is the count of each step. Without Keys, the series is that of the total. Start and End
	// select the steps that overlap [Start, End), and the handler sets both.
	query.Request
	// Step is 10 s, 1 min, 5 min or 1 h.
	Step time.Duration
	// IsStepDefault lets a Backend lengthen Step to one that it retains for the whole range.
	IsStepDefault bool
	// HasEdges, unless nil, reports whether the scope has an edge in the range, also where that has expired. A Backend sets it.
	HasEdges func() bool
}

// BuildCountRequest returns the count of the whole range.
func (r *SeriesRequest) BuildCountRequest() query.Request {
	count := r.Request
	count.OmitMissing, count.Steps.EpochCount = true, int(r.Step/traffic.EpochDuration)
	if len(count.Keys) == 0 {
		// The row of any key has the total and its loss.
		count.Keys = []string{query.FormatNoneKey(count.Dimension)}
		count.IncludesRows, count.IsTotalOnly = true, true
	}
	return count
}

// Series is the counts of some keys, and their scope's total, over time.
type Series struct {
	// IsRestricted is as in query.Answer. A step without a covered edge then has no point.
	IsRestricted bool `json:"restricted,omitempty"`
	query.Timing
	// Layer is empty for the default one.
	Layer     traffic.Layer     `json:"layer,omitempty"`
	Scope     string            `json:"scope"`
	Direction traffic.Direction `json:"direction"`
	// Region, Edge and Labels are as in query.Answer.
	Region    string                 `json:"region,omitempty"`
	Edge      string                 `json:"edge,omitempty"`
	Labels    traffic.LabelFilter    `json:"labels,omitempty"`
	Dimension traffic.NamedDimension `json:"dimension"`
	Measure   traffic.Measure        `json:"measure"`
	// Key is the first key, or empty in a series of the total. Keys is set if there are several.
	Key  string   `json:"key"`
	Keys []string `json:"keys,omitempty"`
	// Names has the name of each key that has an autonomous system with one.
	Names       map[string]string `json:"names,omitempty"`
	Confidence  float64           `json:"confidence"`
	StepSeconds int               `json:"step_seconds"`
	// Filters, Source, RowTier and IsPulled are as in query.Answer.
	Source   query.SourceKind             `json:"source,omitempty"`
	RowTier  int                          `json:"row_tier,omitempty"`
	Filters  map[traffic.Dimension]string `json:"filters,omitempty"`
	IsPulled bool                         `json:"pulled"`
	// Databases is as in query.Answer.
	Databases []geo.Build `json:"databases,omitempty"`
	// CustomerMaps is as in query.Coverage.
	CustomerMaps []coverage.CustomerMap `json:"customer_maps,omitempty"`
	// Partial is set if a point is partial, or a part of the requested range has expired.
	Partial bool `json:"partial"`
	// CoveredIDs is the result of FormatCoveredIDs.
	CoveredIDs string `json:"covered_ids"`
	// Uncovered is the parts of the requested range that have no point.
	Uncovered query.Periods `json:"uncovered,omitempty"`
	// Points ascend in time.
	Points []Point `json:"points"`
	// EmptySteps has the steps since the cluster's first epoch in which the scope had no edge, bounded as a Point is.
	EmptySteps query.Periods `json:"-"`
}

// Point is a count over [Start, End), which is shorter than a step if the step is still in progress.
// Its estimate and bounds are those of Series.Key.
type Point struct {
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	Estimate float64   `json:"estimate"`
	Lower    float64   `json:"lower"`
	Upper    float64   `json:"upper"`
	Partial  bool      `json:"partial"`
	// IsBelowResolution, IsUnknown, HasNoCoveredEdge and IsUpperUnknown are as in query.Result.
	IsBelowResolution bool `json:"below_resolution,omitempty"`
	IsUnknown         bool `json:"unknown_key,omitempty"`
	HasNoCoveredEdge  bool `json:"no_covered_edge,omitempty"`
	IsUpperUnknown    bool `json:"upper_unknown,omitempty"`
	// ExpectedCount and CoveredCount count edge-epochs. The shares are as in query.Coverage,
	// except that the share of traffic is 0 if it cannot be estimated, as with an unconfirmed roster.
	ExpectedCount         int     `json:"expected_count"`
	CoveredCount          int     `json:"covered_count"`
	EdgeEpochShare        float64 `json:"edge_epoch_share"`
	EstimatedTrafficShare float64 `json:"estimated_traffic_share"`
	// IsRosterUnconfirmed is as in query.Coverage, and is also set with query.Answer.MayLackJoins.
	// ExpectedCount can then lack the epochs of a host that has joined, or include those of one that has left.
	IsRosterUnconfirmed bool `json:"roster_unconfirmed,omitempty"`
	// IsLoadUnknown is as in query.Coverage, and is also set if the share of traffic cannot be estimated.
	IsLoadUnknown bool `json:"load_unknown,omitempty"`
	// HasLossOutsideBounds is query.Coverage.HasLossOutsideBounds.
	HasLossOutsideBounds bool `json:"-"`
	// Total is as in query.Answer. EstimatedTotal is as in query.Coverage, and is set only in a partial point.
	Total          float64 `json:"total"`
	EstimatedTotal float64 `json:"estimated_total,omitempty"`
	// Results follows Series.Keys.
	Results []query.Result `json:"results,omitempty"`
	// Rows has a row for each key, or one for the total, if the request has IncludesRows.
	Rows []aggregate.Row `json:"-"`
	// CoveredIDs and MissingIDs are as in query.Coverage.
	CoveredIDs, MissingIDs string `json:"-"`
}

// FormatCoveredIDs lists the edges that are counted in every point that expects them, as query.Coverage does for a range.
func (s *Series) FormatCoveredIDs() string {
	covered, missing := roaring.New(), roaring.New()
	for index := range s.Points {
		// Most points repeat the previous one. Unlike roaring.Or, the method Or would add each ID of a range singly.
		if point := &s.Points[index]; index == 0 || point.CoveredIDs != s.Points[index-1].CoveredIDs || point.MissingIDs != s.Points[index-1].MissingIDs {
			covered = roaring.Or(covered, coverage.ParseIDs(point.CoveredIDs))
			missing = roaring.Or(missing, coverage.ParseIDs(point.MissingIDs))
		}
	}
	return coverage.FormatIDs(roaring.AndNot(covered, missing))
}

// ComputeCoveredShare is as in query.Answer. A point without a share of traffic counts as covering no edge-epoch.
func (s *Series) ComputeCoveredShare() float64 {
	var counted time.Duration
	var shares coverage.ShareSum
	for _, point := range s.Points {
		counted += point.End.Sub(point.Start)
		shares.AddStep(point.ExpectedCount, point.CoveredCount, max(point.EstimatedTotal, point.Total), point.EstimatedTrafficShare)
	}
	return shares.ComputeShare() * s.Uncovered.ComputeTimeShare(counted)
}

// ComputeCoveredSeconds is as in query.Answer, but takes only the share of edge-epochs, which every point has.
func (s *Series) ComputeCoveredSeconds() (seconds float64) {
	for _, point := range s.Points {
		seconds += point.End.Sub(point.Start).Seconds() * point.EdgeEpochShare
	}
	return seconds
}

// IsLoadUnknown reports whether a point has Point.IsLoadUnknown.
func (s *Series) IsLoadUnknown() bool {
	return slices.ContainsFunc(s.Points, func(point Point) bool { return point.IsLoadUnknown })
}

// SeriesSource builds a series from one query for each step.
type SeriesSource struct {
	Timeline query.Timeline
	// FirstRetained, if it is after Timeline.First, shortens the first step.
	FirstRetained traffic.Epoch
	// QueryStep answers for exactly the epochs from the request's Start up to its End, which are
	// within Timeline. It returns query.ErrNotFound if they are not retained at that resolution.
	QueryStep func(context.Context, query.Request) (*query.Answer, error)
	// Concurrency limits the calls of QueryStep in progress. It is at least 1.
	Concurrency int
}

// seriesStep is a step's request, and either its answer or the error that says why it has none.
type seriesStep struct {
	request query.Request
	answer  *query.Answer
	err     error
}

// BuildSeries implements Backend.Series. It fails if the scope has no edge in any step that is retained, nor by request.HasEdges.
func (s SeriesSource) BuildSeries(ctx context.Context, request SeriesRequest) (Series, error) {
	steps := s.listSteps(request)
	group, groupContext := parallel.NewGroup(ctx)
	group.SetLimit(s.Concurrency)
	for index := range steps {
		step := &steps[index]
		group.Go(func() error {
			step.answer, step.err = s.QueryStep(groupContext, step.request)
			if errors.Is(step.err, query.ErrEmptyScope) || errors.Is(step.err, query.ErrNotFound) {
				return nil
			}
			return step.err
		})
	}
	if err := group.Wait(); err != nil {
		return Series{}, err
	}
	if err := findShardFailure(steps); err != nil {
		return Series{}, err
	}
	if err := s.repeatStaleSteps(ctx, steps); err != nil {
		return Series{}, err
	}

	series := Series{
		Scope:       request.NameScope(),
		Region:      request.FormatRegions(),
		Layer:       request.Layer,
		Edge:        request.Edge,
		Labels:      request.Labels,
		Direction:   request.Direction,
		Dimension:   request.NameDimension(),
		Measure:     request.Measure,
		Confidence:  contract.Confidence,
		StepSeconds: int(request.Step.Seconds()),
		Points:      []Point{},
	}
	for _, key := range request.Keys {
		series.Keys = append(series.Keys, request.NormalizeKey(key))
	}
	if len(series.Keys) > 0 {
		series.Key = series.Keys[0]
	}
	if len(series.Keys) == 1 {
		series.Keys = nil
	}
	// Everything before describedEnd has a point or is in series.Uncovered.
	describedEnd := request.Start
	var emptyScopeErr error
	for _, step := range steps {
		end := step.request.End
		if end.After(request.End) {
			end = request.End
		}
		if step.err != nil && !errors.Is(step.err, query.ErrEmptyScope) {
			continue
		}
		series.Uncovered = s.Timeline.AppendUncovered(series.Uncovered, describedEnd, step.request.Start)
		if step.err == nil {
			series.addPoint(step.answer, len(request.Keys))
		} else {
			emptyScopeErr = step.err
			series.EmptySteps = append(series.EmptySteps, query.Period{Start: step.request.Start, End: step.request.End, Reason: query.PeriodNotEnrolled})
			series.Uncovered = series.Uncovered.Append(slices.MaxFunc([]time.Time{describedEnd, step.request.Start}, time.Time.Compare), end, query.PeriodNotEnrolled)
		}
		describedEnd = end
	}
	if len(series.Points) == 0 && emptyScopeErr != nil && (request.HasEdges == nil || !request.HasEdges()) {
		return Series{}, request.QualifyEmptyScope(emptyScopeErr)
	}
	series.Uncovered = s.Timeline.AppendUncovered(series.Uncovered, describedEnd, request.End)
	series.Partial = series.Partial || series.Uncovered.HasExpired() || request.AreLabelsUnconfirmed
	series.CoveredIDs = series.FormatCoveredIDs()
	return series, nil
}

// findShardFailure returns the failure of a step whose shards are all unreachable, unless a shard has replied for another step.
func findShardFailure(steps []seriesStep) (failure error) {
	for _, step := range steps {
		if step.err == nil {
			if failure = step.answer.ShardFailure; failure == nil {
				break
			}
		}
	}
	return failure
}

// repeatStaleSteps queries the steps again that were answered before the coordinator learned of a
// customer map which another step names for their time. The series then has one map for each epoch.
func (s SeriesSource) repeatStaleSteps(ctx context.Context, steps []seriesStep) (err error) {
	namedMaps := map[coverage.CustomerMap]bool{}
	for _, step := range steps {
		for index := 0; step.err == nil && index < len(step.answer.Coverage.CustomerMaps); index++ {
			namedMaps[step.answer.Coverage.CustomerMaps[index]] = true
		}
	}
	for index := range steps {
		step := &steps[index]
		if step.err != nil || !step.answer.Coverage.IsRosterUnconfirmed || len(step.answer.Coverage.CustomerMaps) == 0 {
			continue
		}
		own := step.answer.Coverage.CustomerMaps
		for named := range namedMaps {
			if own[0].FirstEpoch <= named.FirstEpoch && named.FirstEpoch <= step.answer.Epoch && !slices.Contains(own, named) {
				if step.answer, err = s.QueryStep(ctx, step.request); err != nil {
					return err
				}
				break
			}
		}
	}
	return nil
}

// listSteps returns the aligned steps that overlap the request, each limited to the timeline.
func (s SeriesSource) listSteps(request SeriesRequest) (steps []seriesStep) {
	count := request.BuildCountRequest()
	count.AcceptsNoShard = true
	oldest := max(s.Timeline.First, s.FirstRetained)
	first := max(traffic.EpochAt(request.Start), oldest)
	last := min(traffic.EpochAt(request.End.Add(-time.Nanosecond)), s.Timeline.Last)
	length := traffic.Epoch(request.Step / traffic.EpochDuration)
	count.Steps = query.Steps{First: max(first-first%length, oldest), Last: min(last-last%length+length-1, s.Timeline.Last), EpochCount: int(length)}
	for epoch := first - first%length; first <= last && epoch <= last; epoch += length {
		count.Start = max(epoch, oldest).Start()
		count.End = min(epoch+length-1, s.Timeline.Last).End()
		steps = append(steps, seriesStep{request: count})
	}
	return steps
}

// addPoint adds the answer to a step of a request that has keyCount keys.
func (s *Series) addPoint(answer *query.Answer, keyCount int) {
	result := answer.Results[0]
	rows := answer.Rows
	coverage := &answer.Coverage
	var results []query.Result
	switch {
	case keyCount == 0:
		rows = []aggregate.Row{aggregate.BuildTotalRow(rows[0].Scope, answer.Total)}
		bounds := rows[0].Scope.Bound(rows[0].Estimate)
		result = query.Result{Estimate: math.Round(answer.Total), Lower: math.Round(bounds.Lower), Upper: math.Round(bounds.Upper), HasNoCoveredEdge: result.HasNoCoveredEdge}
	case keyCount > 1:
		results = answer.Results
	}
	for _, result := range answer.Results {
		if result.Name != "" && s.Names == nil {
			s.Names = map[string]string{}
		}
		if result.Name != "" {
			s.Names[result.Key] = result.Name
		}
	}
	s.Databases = answer.Databases
	s.CustomerMaps = slices.Compact(append(s.CustomerMaps, coverage.CustomerMaps...))
	s.Filters = answer.Filters
	s.Source, s.RowTier, s.IsPulled = answer.Source, max(s.RowTier, answer.RowTier), answer.IsPulled
	s.Measure, s.Timing = answer.Measure, answer.Timing
	s.Partial = s.Partial || answer.Partial
	estimatedTotal, trafficShare := answer.EstimateTraffic()
	s.Points = append(s.Points, Point{
		Start:                 answer.Start,
		End:                   answer.End,
		Estimate:              result.Estimate,
		Lower:                 result.Lower,
		Upper:                 result.Upper,
		Partial:               answer.Partial,
		ExpectedCount:         coverage.ExpectedEdgeEpochCount,
		CoveredCount:          coverage.CoveredEdgeEpochCount,
		EdgeEpochShare:        coverage.EdgeEpochShare,
		EstimatedTrafficShare: trafficShare,
		IsRosterUnconfirmed:   coverage.IsRosterUnconfirmed || answer.MayLackJoins,
		IsLoadUnknown:         coverage.IsLoadUnknown || coverage.IsRosterUnconfirmed || len(coverage.UnmappedCustomers) > 0,
		HasLossOutsideBounds:  coverage.HasLossOutsideBounds(),
		IsBelowResolution:     result.IsBelowResolution,
		IsUnknown:             result.IsUnknown,
		HasNoCoveredEdge:      result.HasNoCoveredEdge,
		IsUpperUnknown:        result.IsUpperUnknown,
		Total:                 answer.Total,
		EstimatedTotal:        estimatedTotal,
		Results:               results,
		Rows:                  rows,
		CoveredIDs:            coverage.CoveredIDs,
		MissingIDs:            coverage.MissingIDs,
	})
}
