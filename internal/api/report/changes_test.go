package report_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fleet is a finished simulation of a scenario.
type fleet struct {
	*sim.Simulation
	workload *workload.Workload
}

func runScenario(t *testing.T, scenario string, epochCount int) fleet {
	load, err := workload.Load(workload.Spec{Scenario: scenario, EdgeCount: 6, Seed: 1})
	testkit.RequireNoError(t, err)
	simulation, err := sim.New(sim.Config{
		Workload:      load,
		EpochCount:    epochCount,
		Contract:      contract.Default(),
		Sketch:        traffic.SketchKeyed,
		SkipsCheck:    true,
		RetainedBytes: 1 << 30,
	})
	testkit.RequireNoError(t, err)
	_, err = simulation.Run(t.Context())
	testkit.RequireNoError(t, err)
	return fleet{simulation, load}
}

// Query pulls a range, since a simulation has no history.
func (f fleet) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	request.ShouldPull = request.End.Sub(request.Start) > traffic.EpochDuration
	return f.Simulation.Query(ctx, request)
}

// countTruth returns the true count of each result's key in period.
func (f fleet) countTruth(t *testing.T, changes *report.Changes, period report.ComparedPeriod) []float64 {
	selection := workload.Selection{Dimension: changes.Dimension.Dimension}
	for _, change := range changes.Results {
		key, err := query.ParseKey(changes.Dimension.Dimension, change.Key, nil)
		testkit.RequireNoError(t, err)
		selection.Keys = append(selection.Keys, key)
	}
	var edgeIndexes []int
	for index := range f.workload.Edges {
		edgeIndexes = append(edgeIndexes, index)
	}
	counts := make([]float64, len(selection.Keys))
	for epoch := traffic.EpochAt(period.Start); epoch <= period.Epoch; epoch++ {
		truth := f.workload.CountKeys(edgeIndexes, int(epoch), []workload.Selection{selection})[0]
		for index, key := range selection.Keys {
			counts[index] += float64(truth.Named[key].In(changes.Measure))
		}
	}
	return counts
}

// The crowd starts in epoch 4. At the nominal 4% of misses, which is an upper limit, a case of 200
// rows passes 7% with a probability of about 2%. The seeds are fixed.
func TestChangesCoverTheTrueDifferences(t *testing.T) {
	for _, scenario := range []string{workload.FlashCrowd, workload.Clients} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			f := runScenario(t, scenario, 7)
			for name, request := range map[string]report.ChangesRequest{
				"before the crowd": {Request: query.Request{Epoch: new(traffic.Epoch(3))}},
				"during its rise":  {Request: query.Request{Epoch: new(traffic.Epoch(5))}},
				"a longer baseline": {
					Request: query.Request{Epoch: new(traffic.Epoch(6))}, BaselineStart: traffic.Epoch(1).Start(), BaselineEnd: traffic.Epoch(3).End(),
				},
			} {
				missCount := 0
				trendCount := 0
				rowCount := 0
				for _, request.Measure = range []traffic.Measure{traffic.Packets, traffic.Bytes} {
					request.Dimension = traffic.SrcPrefix
					changes, err := report.FindChanges(t.Context(), f, request)
					testkit.RequireNoError(t, err)
					current := f.countTruth(t, changes, changes.Period)
					earlier := f.countTruth(t, changes, changes.Baseline)
					for index, change := range changes.Results {
						rowCount++
						if expected := current[index] - changes.BaselineScale*earlier[index]; expected < change.Lower || expected > change.Upper {
							missCount++
						}
						if change.Trend != report.TrendUnclear {
							trendCount++
						}
						if index > 0 && math.Abs(change.Estimate) > math.Abs(changes.Results[index-1].Estimate) {
							t.Errorf("%s: result %d is larger than the previous one", name, index)
						}
					}
				}
				t.Logf("%s: %d of %d intervals miss, and %d rows have a trend", name, missCount, rowCount, trendCount)
				if rowCount != 2*query.DefaultLimit || missCount > rowCount*7/100 {
					t.Errorf("%s: %d of %d intervals miss", name, missCount, rowCount)
				}
			}
		})
	}
}

// gapBackend answers with exact counts, by epoch and key. Epoch gapEpoch lacks an edge that has a tenth of the traffic.
type gapBackend struct {
	api.Backend
	counts        map[traffic.Epoch][]float64
	gapEpoch      traffic.Epoch
	isLoadUnknown bool
}

func (b gapBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	epoch := *request.Epoch
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Coverage: query.Coverage{EdgeEpochShare: 1, EstimatedTrafficShare: 1}}
	if answer.Partial = epoch == b.gapEpoch; answer.Partial {
		answer.Coverage = query.Coverage{EdgeEpochShare: 0.99, EstimatedTrafficShare: 0.9, IsLoadUnknown: b.isLoadUnknown}
	}
	for index, count := range b.counts[epoch] {
		answer.Total += count
		answer.Results = append(answer.Results, query.Result{Key: request.Keys[index], Estimate: count})
		answer.Rows = append(answer.Rows, buildExactRow(count))
	}
	return answer, nil
}

func TestMissingEdgeReadsAsNeitherFallNorRise(t *testing.T) {
	// The first key is that of the missing edge. The second falls by far more than that edge had.
	backend := gapBackend{counts: map[traffic.Epoch][]float64{1: {100, 900, 900}, 2: {0, 0, 900}, 3: {100, 900, 900}}, gapEpoch: 2}
	for epoch, expected := range map[traffic.Epoch][3]report.Trend{
		2: {report.TrendUnclear, report.TrendFell, report.TrendUnclear},
		3: {report.TrendUnclear, report.TrendRose, report.TrendUnclear},
	} {
		changes, err := report.FindChanges(t.Context(), backend, report.ChangesRequest{Request: query.Request{Epoch: &epoch, Keys: []string{"1", "2", "3"}}})
		testkit.RequireNoError(t, err)
		if actual := [3]report.Trend{changes.Results[0].Trend, changes.Results[1].Trend, changes.Results[2].Trend}; actual != expected || !changes.Partial {
			t.Errorf("epoch %d has the trends %v and partial %t, expected %v and true", epoch, actual, changes.Partial, expected)
		}
	}
}

// droppedBackend is a gapBackend whose gap is instead that the map has dropped the customer "c++".
type droppedBackend struct{ gapBackend }

func (b droppedBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := b.gapBackend.Query(ctx, request)
	if answer.Dimension, answer.Filters = request.NameDimension(), request.Filters; answer.Partial {
		answer.Coverage = query.Coverage{EdgeEpochShare: 1, EstimatedTrafficShare: 1, UnmappedCustomers: []string{"c++"}}
	}
	return answer, err
}

func TestDroppedCustomerHasNoTrend(t *testing.T) {
	backend := droppedBackend{gapBackend{counts: map[traffic.Epoch][]float64{1: {100}, 2: {0}}, gapEpoch: 2}}
	for _, test := range []struct {
		request  query.Request
		expected report.Trend
	}{
		{query.Request{Dimension: traffic.Customer, Keys: []string{"c++"}}, report.TrendUnclear},
		{query.Request{Dimension: traffic.CustomerDstPort, Keys: []string{"c+++443"}}, report.TrendUnclear},
		{query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}, Filters: map[traffic.Dimension]string{traffic.Customer: "c++"}}, report.TrendUnclear},
		{query.Request{Dimension: traffic.CustomerDstPort, Keys: []string{"acme+443"}}, report.TrendFell},
	} {
		test.request.Epoch = new(backend.gapEpoch)
		changes, err := report.FindChanges(t.Context(), backend, report.ChangesRequest{Request: test.request})
		testkit.RequireNoError(t, err)
		if actual := changes.Results[0].Trend; actual != test.expected {
			t.Errorf("the trend of %v under %v is %s, expected %s", test.request.Keys, test.request.Filters, actual, test.expected)
		}
	}
}

func TestUnknownLoadGivesNoTrend(t *testing.T) {
	backend := gapBackend{counts: map[traffic.Epoch][]float64{1: {10}, 2: {1000}}, gapEpoch: 1, isLoadUnknown: true}
	changes, err := report.FindChanges(t.Context(), backend, report.ChangesRequest{Request: query.Request{Epoch: new(traffic.Epoch(2)), Keys: []string{"1"}}})
	if err != nil || changes.Results[0].Trend != report.TrendUnclear {
		t.Errorf("the changes are %+v with error %v, expected an unclear trend", changes, err)
	}
}

// minuteBackend retains only whole minutes.
type minuteBackend struct{ api.Backend }

func (minuteBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	return &query.Answer{Start: request.Start.Truncate(time.Minute), End: request.End.Add(time.Minute - 1).Truncate(time.Minute)}, nil
}

func TestBaselineThatOverlapsOnlyByWideningIsShortened(t *testing.T) {
	start := time.Unix(6030, 0)
	for baselineEnd, isRefused := range map[time.Time]bool{{}: false, start: false, start.Add(time.Second): true} {
		request := report.ChangesRequest{Request: query.Request{Start: start, End: start.Add(5 * time.Minute)}, BaselineStart: start.Add(-5 * time.Minute), BaselineEnd: baselineEnd}
		changes, err := report.FindChanges(t.Context(), minuteBackend{}, request)
		if errors.Is(err, query.ErrBadRequest) != isRefused || err == nil && !changes.Baseline.End.Equal(changes.Period.Start) {
			t.Errorf("a baseline up to %s gives %+v with error %v, expected refused %t, or else adjacent periods", baselineEnd, changes, err, isRefused)
		}
	}
}

// steadyBackend samples 1 in 100 packets of each requested key, or else of 100 keys. Each has 100,000 in an epoch, and the first has surge more in odd epochs.
type steadyBackend struct {
	api.Backend
	surge float64
}

func (b steadyBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	const weight, keyCount = 100, 100
	epoch := *request.Epoch
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Coverage: query.Coverage{EdgeEpochShare: 1, EstimatedTrafficShare: 1}}
	random := rand.New(rand.NewPCG(1, uint64(epoch)))
	for index := range cmp.Or(len(request.Keys), keyCount) {
		expected := 100_000.0
		if index == 0 && epoch%2 == 1 {
			expected += b.surge
		}
		count := expected + random.NormFloat64()*math.Sqrt(expected*(weight-1))
		answer.Results = append(answer.Results, query.Result{Key: fmt.Sprintf("%03d", index), Estimate: count})
		answer.Rows = append(answer.Rows, aggregate.Row{
			Estimate: interval.Estimate{Value: count, Variance: count * (weight - 1)}, Scope: interval.Scope{Weight: weight, Total: keyCount * 100_000},
		})
	}
	return answer, nil
}

func TestSamplingGivesFewAnswersAFalseTrend(t *testing.T) {
	const answerCount = 200
	for name, request := range map[string]query.Request{"100 rows": {}, "10 rows": {Limit: 10}, "20 named keys": {Keys: strings.Fields(strings.Repeat("key ", 20))}} {
		falseAnswerCount, falseRowCount, detectedCount := 0, 0, 0
		for index := range answerCount {
			request.Epoch = new(traffic.Epoch(2*index + 1))
			changes, err := report.FindChanges(t.Context(), steadyBackend{surge: 30_000}, report.ChangesRequest{Request: request})
			testkit.RequireNoError(t, err)
			previousCount := falseRowCount
			for _, change := range changes.Results {
				if change.Key == "000" && change.Trend == report.TrendRose {
					detectedCount++
				} else if change.Trend != report.TrendUnclear {
					falseRowCount++
				}
			}
			falseAnswerCount += min(falseRowCount-previousCount, 1)
		}
		t.Logf("%s: %d of %d answers have %d false trends, and %d have the true one", name, falseAnswerCount, answerCount, falseRowCount, detectedCount)
		if falseAnswerCount > answerCount*5/100 || detectedCount < answerCount*95/100 {
			t.Errorf("%s: expected a false trend in at most 5%% of the answers, and the true one in at least 95%%", name)
		}
	}
}

// splitBackend has the systems 1 and 2, whose estimates are the same in each epoch. System 1 has all of a prefix with 500 packets, which system 2 may own.
type splitBackend struct {
	api.Backend
	// isUnranked leaves the rankings without a row, as under a filter for system 2.
	isUnranked bool
}

func (b splitBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	epoch := *request.Epoch
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Total: 510}
	if b.isUnranked {
		answer.MayOmitKeys, answer.MaxOmittedEstimate = true, 500
		return answer, nil
	}
	answer.Results = []query.Result{{Key: "1", Estimate: 500}, {Key: "2", Estimate: 10}}
	answer.Rows = []aggregate.Row{buildExactRow(500), buildExactRow(10)}
	answer.Rows[0].Scope.SplitExcess, answer.Rows[1].Scope.SplitLoss.Value = 500, 500
	return answer, nil
}

func TestChangesStateWhatASplitPrefixCanHide(t *testing.T) {
	for _, isUnranked := range []bool{false, true} {
		changes, err := report.FindChanges(t.Context(), splitBackend{isUnranked: isUnranked}, report.ChangesRequest{Request: query.Request{Epoch: new(traffic.Epoch(2))}})
		if err != nil || len(changes.Results) > 0 || changes.MaxOmittedDifference != 500 {
			t.Errorf("with isUnranked %t, the changes are %+v with error %v, expected no row and an omitted difference of 500", isUnranked, changes, err)
		}
	}
}

// splitFloodBackend is a splitBackend whose first epoch has no traffic.
type splitFloodBackend struct{ splitBackend }

func (b splitFloodBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := b.splitBackend.Query(ctx, request)
	if answer.Results[1].Estimate, answer.Rows[1].Estimate.Value = 0, 0; answer.Epoch == 1 {
		answer.Results[0].Estimate, answer.Rows = 0, []aggregate.Row{buildExactRow(0), buildExactRow(0)}
	}
	return answer, err
}

func TestFullChangesStateThatASplitPrefixCanReplaceTheirRow(t *testing.T) {
	changes, err := report.FindChanges(t.Context(), splitFloodBackend{}, report.ChangesRequest{Request: query.Request{Epoch: new(traffic.Epoch(2)), Limit: 1}})
	if err != nil || len(changes.Results) != 1 || changes.MaxOmittedDifference != 500 {
		t.Errorf("the changes are %+v with error %v, expected one row and an omitted difference of 500", changes, err)
	}
}

// expiringFleet loses the first epoch of each range between a ranking and the count of its keys.
type expiringFleet struct{ fleet }

func (f expiringFleet) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if len(request.Keys) == 0 {
		return f.fleet.Query(ctx, request)
	}
	expired := query.Periods{}.Append(request.Start, request.Start.Add(traffic.EpochDuration), query.PeriodExpired)
	request.Start = expired[0].End
	answer, err := f.fleet.Query(ctx, request)
	if err == nil {
		answer.Uncovered, answer.Partial = expired, true
	}
	return answer, err
}

func TestChangesNameTimeThatExpiresAfterTheRanking(t *testing.T) {
	changes, err := report.FindChanges(t.Context(), expiringFleet{runScenario(t, workload.Clients, 7)}, report.ChangesRequest{
		Request: query.Request{Dimension: traffic.DstPort, Start: traffic.Epoch(4).Start(), End: traffic.Epoch(6).End()},
	})
	testkit.RequireNoError(t, err)
	if uncovered := changes.Baseline.Uncovered; !uncovered.HasExpired() || !uncovered[0].End.Equal(changes.Baseline.Start) {
		t.Errorf("the baseline starts at %v, and has the uncovered time %v; expected the epoch before that start", changes.Baseline.Start, uncovered)
	}
}
