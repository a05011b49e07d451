package report_test

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const stepEpochCount = 30

func buildExactRow(count float64) aggregate.Row {
	return aggregate.Row{Estimate: interval.Estimate{Value: count}, Scope: interval.Scope{IsTotalInexact: true}}
}

// rampBackend has 100 whole steps, of which step i counts i + 1, and then one in progress.
type rampBackend struct {
	api.Backend
	partialSteps, expiredSteps, emptySteps []int
	// conflictSteps cover every edge, and a second host has used the identity of one.
	conflictSteps             []int
	firstEpoch, firstRetained traffic.Epoch
}

func (rampBackend) ListCustomers(context.Context) ([]string, error) { return []string{"acme"}, nil }

func (b rampBackend) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	return api.SeriesSource{
		Timeline: query.Timeline{First: b.firstEpoch, Last: 100*stepEpochCount + 3}, FirstRetained: b.firstRetained, Concurrency: 1,
		QueryStep: func(_ context.Context, step query.Request) (*query.Answer, error) {
			index := int(traffic.EpochAt(step.Start) / stepEpochCount)
			if slices.Contains(b.expiredSteps, index) {
				return nil, query.ErrNotFound
			} else if slices.Contains(b.emptySteps, index) {
				return nil, query.ErrEmptyScope
			}
			answer := &query.Answer{
				Start:    step.Start,
				End:      step.End,
				Results:  []query.Result{{}},
				Rows:     []aggregate.Row{buildExactRow(float64(index + 1))},
				Coverage: query.Coverage{ExpectedEdgeEpochCount: 30, CoveredEdgeEpochCount: 30, EdgeEpochShare: 1, EstimatedTrafficShare: 1},
			}
			if answer.Partial = slices.Contains(b.partialSteps, index); answer.Partial {
				answer.Coverage.CoveredEdgeEpochCount--
			}
			if slices.Contains(b.conflictSteps, index) {
				answer.Partial, answer.Coverage.IsLoadUnknown = true, true
			}
			return answer, nil
		},
	}.BuildSeries(ctx, request)
}

func TestPercentileUsesNearestRankAndAllowsForGaps(t *testing.T) {
	for _, test := range []struct {
		backend        rampBackend
		expected       report.Bounded
		expectedAllows bool
	}{
		{rampBackend{}, report.Bounded{Estimate: 95, Lower: 95, Upper: 95}, true},
		// Each gap below the percentile may have been above it.
		{rampBackend{partialSteps: []int{7, 8, 99}, expiredSteps: []int{0}}, report.Bounded{Estimate: 95, Lower: 95, Upper: 98}, true},
		{rampBackend{conflictSteps: []int{7}}, report.Bounded{Estimate: 95, Lower: 95, Upper: 96}, true},
		{rampBackend{expiredSteps: []int{0, 1, 2, 3, 4}}, report.Bounded{Estimate: 95, Lower: 95, Upper: 100}, true},
		{rampBackend{partialSteps: []int{0, 1, 2, 3, 4, 5}}, report.Bounded{Estimate: 95, Lower: 95, Upper: 95}, false},
	} {
		request := query.Request{Keys: []string{"acme"}, Start: traffic.Epoch(0).Start(), End: traffic.Epoch(200 * stepEpochCount).Start()}
		actual, err := report.ComputePercentiles(t.Context(), test.backend, request, 95)
		testkit.RequireNoError(t, err)
		gapCount := len(test.backend.partialSteps) + len(test.backend.expiredSteps) + len(test.backend.conflictSteps)
		if actual.Results[0].Bounded != test.expected || actual.DoesUpperAllowForGaps != test.expectedAllows ||
			actual.StepCount != 100 || actual.GapCount != gapCount || actual.Partial != (gapCount > 0) {
			t.Errorf("with %+v, the answer is %+v, expected %+v", test.backend, actual, test.expected)
		}
	}
}

func TestPercentileOfYoungClusterRanksItsFirstStepAndIgnoresEarlierTime(t *testing.T) {
	// The step in progress has a gap too, but is no sample.
	backend := rampBackend{firstEpoch: 96*stepEpochCount + 7, partialSteps: []int{98, 100}}
	request := query.Request{Keys: []string{"acme"}, Start: traffic.Epoch(0).Start(), End: traffic.Epoch(200 * stepEpochCount).Start()}
	actual, err := report.ComputePercentiles(t.Context(), backend, request, 100)
	testkit.RequireNoError(t, err)
	firstStep := traffic.Epoch(96 * stepEpochCount).Start()
	if result := actual.Results[0]; actual.StepCount != 4 || actual.GapCount != 1 || actual.CoveredShare != 119.0/120 ||
		result.Estimate != math.Round(97.0*stepEpochCount/(stepEpochCount-7)) || !result.At.Equal(firstStep) || !actual.Start.Equal(firstStep) {
		t.Errorf("the answer is %+v, expected the mean rate of the first of 4 steps, and 119 of 120 summaries", actual)
	}
}

// Step 100 is in progress.
func TestStepWithoutAnEdgeIsASampleOfZero(t *testing.T) {
	backend := rampBackend{firstEpoch: 90 * stepEpochCount, emptySteps: []int{94, 95, 97, 99, 100}}
	request := query.Request{Keys: []string{"acme"}, Start: traffic.Epoch(94 * stepEpochCount).Start(), End: traffic.Epoch(200 * stepEpochCount).Start()}
	for percentile, expected := range map[int]float64{50: 0, 80: 97, 100: 99} {
		actual, err := report.ComputePercentiles(t.Context(), backend, request, percentile)
		testkit.RequireNoError(t, err)
		if result := actual.Results[0]; actual.StepCount != 6 || actual.GapCount != 0 || actual.Partial || result.Lower != expected || result.Upper != expected ||
			!actual.Start.Equal(request.Start) || !actual.End.Equal(traffic.Epoch(100*stepEpochCount).Start()) {
			t.Errorf("percentile %d is %+v, expected exactly %g, of the 6 steps from 94", percentile, actual, expected)
		}
	}
}

// A pull reaches only the end of the first step, also if the requested time starts within that reach.
func TestStepThatIsRetainedInPartIsOneGap(t *testing.T) {
	backend := rampBackend{firstRetained: 98*stepEpochCount + 7}
	for start, expectedGapCount := range map[traffic.Epoch]int{backend.firstRetained + 1: 1, 98 * stepEpochCount: 1, 97 * stepEpochCount: 2} {
		request := query.Request{Keys: []string{"acme"}, Start: start.Start(), End: traffic.Epoch(100 * stepEpochCount).Start()}
		actual, err := report.ComputePercentiles(t.Context(), backend, request, 50)
		testkit.RequireNoError(t, err)
		if !actual.Partial || actual.GapCount != expectedGapCount || actual.StepCount != expectedGapCount+1 || actual.Results[0].Lower != 99 {
			t.Errorf("from epoch %d, the answer is %+v, expected %d gaps, one whole step and a lower bound of 99", start, actual, expectedGapCount)
		}
	}
}

func TestAdjacentPeriodsShareNoStep(t *testing.T) {
	cut := traffic.Epoch(40*stepEpochCount + 7).Start()
	earlier, err := report.ComputePercentiles(t.Context(), rampBackend{}, query.Request{Start: traffic.Epoch(0).Start(), End: cut}, 100)
	testkit.RequireNoError(t, err)
	later, err := report.ComputePercentiles(t.Context(), rampBackend{}, query.Request{Start: cut, End: traffic.Epoch(100 * stepEpochCount).Start()}, 100)
	testkit.RequireNoError(t, err)
	if earlier.StepCount != 40 || later.StepCount != 60 || !earlier.End.Equal(later.Start) {
		t.Errorf("the periods are %+v and %+v, expected 40 and then 60 of the 100 steps", earlier, later)
	}
}
