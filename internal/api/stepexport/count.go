package stepexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ConcurrentStepCount is how many steps are counted or written at once.
const ConcurrentStepCount = 4

// Request selects the traffic, the time and the steps of an export. Without Keys or a Limit, a
// step lists every customer that has traffic, or the query.MaxLimit largest keys of another dimension.
type Request struct {
	// A Start or an End that is not exact is widened to a whole step.
	report.ExportRequest
	Length Length
	Zone   *time.Location
	// Now is the end of the newest epoch that the source of the request has.
	Now time.Time
	// IsResumed states that the caller has the steps before Start.
	IsResumed bool
	// Concurrency, unless 0, replaces ConcurrentStepCount.
	Concurrency int
}

// resolveTimes sets Start and End to those of the first and the last step.
func (r *Request) resolveTimes(ctx context.Context, backend api.Backend) error {
	if !r.IsStartExact {
		r.Start, _ = r.Length.findStep(r.Start, r.Zone)
	}
	if !r.IsEndExact {
		_, r.End = r.Length.findStep(r.End.Add(-time.Nanosecond), r.Zone)
	}
	if r.IsEndExact && r.End.After(r.Now) {
		return fmt.Errorf("%w: end %s has not been counted yet; this export reaches %s", query.ErrNotFound, r.End.Format(time.RFC3339), r.Now.Format(time.RFC3339))
	}
	r.End = slices.MinFunc([]time.Time{r.End, r.Now}, time.Time.Compare)
	if err := r.checkStart(); err != nil {
		return err
	}
	origin, err := backend.FindOrigin(ctx, r.Start)
	if err == nil && !origin.Before(r.End) {
		err = fmt.Errorf("%w: no edge was enrolled before %s", query.ErrNotFound, r.End.Format(time.RFC3339))
	}
	// The steps before the first edge are omitted.
	if first, _ := r.Length.findStep(origin, r.Zone); err == nil {
		r.Start = slices.MaxFunc([]time.Time{r.Start, first}, time.Time.Compare)
	}
	return err
}

// selectStep returns the request of the step that holds instant, within the export.
func (r *Request) selectStep(instant time.Time) report.ExportRequest {
	step := r.ExportRequest
	// Only an export of one step can be widened without an overlap.
	if start, end := r.Length.findStep(instant, r.Zone); r.Length != (Length{}) {
		step.Start, step.End = slices.MaxFunc([]time.Time{start, r.Start}, time.Time.Compare), slices.MinFunc([]time.Time{end, r.End}, time.Time.Compare)
		step.IsStartExact, step.IsEndExact = true, true
	}
	return step
}

func (r *Request) checkStart() error {
	if r.Start.Before(r.End) {
		return nil
	}
	return fmt.Errorf("%w: start %s has not been counted yet; this export reaches %s", query.ErrNotFound, r.Start.Format(time.RFC3339), r.Now.Format(time.RFC3339))
}

// countedStep has a step unless the export fails with err. A step has an err if it has no count.
type countedStep struct {
	step *Step
	err  error
}

// isExpired reports whether the source has nothing of the step.
func (c countedStep) isExpired() bool {
	return c.step != nil && errors.Is(c.err, query.ErrNotFound) && !errors.Is(c.err, query.ErrEmptyScope)
}

// CountSteps calls write with each step, in ascending order, and holds only a few at a time. Unless request.IsResumed,
// it omits the first steps while the scope has no edge, and fails if the scope has none in any, or if all have expired.
func CountSteps(ctx context.Context, backend api.Backend, request Request, write func(*Step) error) error {
	var counters parallel.WaitGroup
	defer counters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeContext, cancelTimes := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancelTimes()
	// A row does not mark an unknown customer, so a misspelled one would read as no traffic.
	if err := report.CheckCustomers(timeContext, backend, request.Request); err != nil {
		return err
	}
	if err := request.resolveTimes(timeContext, backend); err != nil {
		return err
	}
	var pending []chan countedStep
	var omissionErr error
	for start, hasStarted := request.Start, request.IsResumed; start.Before(request.End) || len(pending) > 0; pending = pending[1:] {
		for start.Before(request.End) && len(pending) < cmp.Or(request.Concurrency, ConcurrentStepCount) {
			step := request.selectStep(start)
			start = step.End
			result := make(chan countedStep, 1)
			pending = append(pending, result)
			counters.Go(func() {
				defer close(result)
				result <- countStep(ctx, backend, step, request.End)
			})
		}
		counted := <-pending[0] // It is empty after a panic, which counters repeats.
		if counted.step == nil {
			return counted.err
		}
		if !hasStarted && counted.isExpired() {
			last := counted
			if !last.step.IsLast() {
				last = countStep(ctx, backend, request.selectStep(request.End.Add(-time.Nanosecond)), request.End)
			}
			if last.isExpired() {
				return last.err
			}
		}
		if omissionErr = nil; !hasStarted && errors.Is(counted.err, query.ErrEmptyScope) {
			omissionErr = counted.err
			continue
		}
		hasStarted = true
		if err := write(counted.step); err != nil {
			return err
		}
	}
	return omissionErr
}

func countStep(ctx context.Context, backend api.Backend, request report.ExportRequest, exportEnd time.Time) countedStep {
	ctx, cancel := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancel()
	step := &Step{
		Start: request.Start.UTC(), End: request.End.UTC(), ExportEnd: exportEnd.UTC(),
		Dimension: request.NameDimension(), Direction: request.Direction, Measure: request.Measure, Results: []query.Result{},
	}
	count := request
	count.OmitMissing, count.BoundsAbsentKeys = true, true
	listsCustomers := step.Dimension == traffic.NamedDimension{Dimension: traffic.Customer} && len(count.Keys)+len(count.Filters)+count.Limit == 0
	var answer *query.Answer
	var err error
	if listsCustomers {
		count.OmitsZeros = true
		answer, err = report.ExportCustomers(ctx, backend, count)
	} else {
		if len(count.Keys) == 0 {
			count.Limit = cmp.Or(count.Limit, query.MaxLimit)
		}
		if answer, err = backend.Query(ctx, count.Request); err == nil {
			err = count.CheckTimes(answer)
		}
	}
	switch {
	case errors.Is(err, report.ErrWidened):
		return countedStep{err: fmt.Errorf("%w, or a longer step", err)}
	case errors.Is(err, query.ErrEmptyScope):
		step.Uncovered, step.CoveredShare = step.Uncovered.Append(step.Start, step.End, query.PeriodNotEnrolled), 1
		return countedStep{step, err}
	case errors.Is(err, query.ErrNotFound):
		step.Uncovered, step.Partial = step.Uncovered.Append(step.Start, step.End, query.PeriodExpired), true
		return countedStep{step, err}
	case err != nil:
		return countedStep{err: err}
	}
	step.Start, step.End = slices.MinFunc([]time.Time{step.Start, answer.Start}, time.Time.Compare), slices.MaxFunc([]time.Time{step.End, answer.End}, time.Time.Compare)
	step.Source, step.Total, step.Partial, step.Uncovered, step.CoveredShare = answer.Source, answer.Total, answer.Partial, answer.Uncovered, answer.ComputeCoveredShare()
	step.Timing = answer.Timing
	coverage := &answer.Coverage
	step.IsLoadUnknown, step.ExpectedCount, step.CoveredCount, step.CoveredIDs = coverage.IsLoadUnknown, coverage.ExpectedCount, coverage.CoveredCount, coverage.CoveredIDs
	step.ExpectedEdgeEpochCount, step.CoveredEdgeEpochCount = coverage.ExpectedEdgeEpochCount, coverage.CoveredEdgeEpochCount
	step.EstimatedTotal, step.EstimatedTrafficShare = answer.EstimateTraffic()
	// Without a covered edge, a count of 0 says nothing.
	if coverage.CoveredEdgeEpochCount > 0 {
		step.Results, step.MaxOmittedEstimate = append(step.Results, answer.Results...), answer.MaxOmittedEstimate
	}
	step.Results = slices.DeleteFunc(step.Results, func(result query.Result) bool { return result.HasNoCoveredEdge })
	if !listsCustomers && len(count.Keys) == 0 && len(step.Results) == count.Limit {
		step.MaxOmittedEstimate = max(step.MaxOmittedEstimate, step.Results[count.Limit-1].Estimate)
	}
	return countedStep{step: step}
}
