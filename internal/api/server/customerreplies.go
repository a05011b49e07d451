package server

import (
	"context"
	"maps"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// For a customer, each function here copies only the fields
// that it names, so a field that is added to a reply stays hidden until it is listed here.

// restrictShare stands for a share of the edges or of the fleet's traffic.
func restrictShare(isPartial bool) float64 {
	if isPartial {
		return 0
	}
	return 1
}

// restrictResults omits MeetsTarget, which compares a key with the fleet's floor.
func restrictResults(results []query.Result) []query.Result {
	restricted := make([]query.Result, len(results))
	for index, r := range results {
		restricted[index] = query.Result{
			Key: r.Key, Name: r.Name, Estimate: r.Estimate, Lower: r.Lower, Upper: r.Upper, IsBelowResolution: r.IsBelowResolution, IsUnknown: r.IsUnknown, IsUpperUnknown: r.IsUpperUnknown,
		}
	}
	return restricted
}

func addCustomerFilter(ctx context.Context, filters map[traffic.Dimension]string) map[traffic.Dimension]string {
	added := map[traffic.Dimension]string{traffic.Customer: findCustomer(ctx)}
	maps.Copy(added, filters)
	return added
}

func restrictAnswer(ctx context.Context, a *query.Answer) *query.Answer {
	if findCustomer(ctx) == "" {
		return a
	}
	restricted := &query.Answer{
		IsRestricted: true, Epoch: a.Epoch, Start: a.Start, End: a.End, Layer: a.Layer, Scope: a.Scope, Direction: a.Direction, Dimension: a.Dimension,
		Filters: addCustomerFilter(ctx, a.Filters), Measure: a.Measure, Timing: a.Timing, ByteLayer: a.ByteLayer, Confidence: a.Confidence, Databases: a.Databases,
		Source: a.Source, RowTier: a.RowTier, IsPulled: a.IsPulled, IsRounded: a.IsRounded, Partial: a.Partial, Uncovered: a.Uncovered,
		MayOmitKeys: a.MayOmitKeys, MaxOmittedEstimate: a.MaxOmittedEstimate, Results: restrictResults(a.Results),
		Coverage: query.Coverage{
			EdgeEpochShare: restrictShare(a.Partial), EstimatedTrafficShare: restrictShare(a.Partial), Degraded: []query.Gap{}, UnmappedCustomers: a.Coverage.UnmappedCustomers,
		},
	}
	// Without the counts of edges, the caller could not tell these from no traffic.
	if a.Partial && a.Coverage.CoveredEdgeEpochCount == 0 {
		restricted.Results = []query.Result{}
	}
	return restricted
}

func restrictSeries(ctx context.Context, s api.Series) api.Series {
	restricted := api.Series{
		IsRestricted: true, Layer: s.Layer, Scope: s.Scope, Direction: s.Direction, Dimension: s.Dimension, Measure: s.Measure, Timing: s.Timing, Key: s.Key, Keys: s.Keys, Names: s.Names,
		Confidence: s.Confidence, StepSeconds: s.StepSeconds, Source: s.Source, RowTier: s.RowTier, Filters: addCustomerFilter(ctx, s.Filters), IsPulled: s.IsPulled,
		Databases: s.Databases, Partial: s.Partial, Uncovered: s.Uncovered, Points: []api.Point{},
	}
	for _, p := range s.Points {
		if p.CoveredCount > 0 || !p.Partial {
			restricted.Points = append(restricted.Points, api.Point{
				Start: p.Start, End: p.End, Estimate: p.Estimate, Lower: p.Lower, Upper: p.Upper, Partial: p.Partial, IsBelowResolution: p.IsBelowResolution, IsUnknown: p.IsUnknown,
				EdgeEpochShare: restrictShare(p.Partial), EstimatedTrafficShare: restrictShare(p.Partial), Results: restrictResults(p.Results), IsUpperUnknown: p.IsUpperUnknown,
			})
		}
	}
	return restricted
}

func restrictPercentiles(ctx context.Context, p *report.Percentiles) *report.Percentiles {
	restricted := &report.Percentiles{
		IsRestricted: true, Layer: p.Layer, Scope: p.Scope, Filters: addCustomerFilter(ctx, p.Filters),
		Start: p.Start, End: p.End, Direction: p.Direction, Dimension: p.Dimension, Measure: p.Measure, Confidence: p.Confidence,
		Percentile: p.Percentile, Rule: p.Rule, StepSeconds: p.StepSeconds, StepCount: p.StepCount, GapCount: p.GapCount,
		Partial: p.Partial, DoesUpperAllowForGaps: p.DoesUpperAllowForGaps, CoveredShare: restrictShare(p.Partial), Uncovered: p.Uncovered,
	}
	for _, r := range p.Results {
		restricted.Results = append(restricted.Results, report.PercentileResult{Key: r.Key, Name: r.Name, Bounded: r.Bounded, IsBelowResolution: r.IsBelowResolution, HasNoCoveredEdge: r.HasNoCoveredEdge, At: r.At})
	}
	return restricted
}

func restrictStep(ctx context.Context, s *stepexport.Step) *stepexport.Step {
	if findCustomer(ctx) == "" {
		return s
	}
	return &stepexport.Step{
		Start: s.Start, End: s.End, ExportEnd: s.ExportEnd, Dimension: s.Dimension, Direction: s.Direction, Measure: s.Measure, Timing: s.Timing, Source: s.Source,
		Partial: s.Partial, Uncovered: s.Uncovered, CoveredShare: restrictShare(s.Partial), MaxOmittedEstimate: s.MaxOmittedEstimate, Results: restrictResults(s.Results),
	}
}
