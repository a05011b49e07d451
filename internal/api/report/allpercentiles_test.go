package report

import (
	"context"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// denseBackend has idle customers, and calls onSeries with the number of samples of each series.
type denseBackend struct {
	api.Backend
	customerCount int
	onSeries      func(sampleCount int)
}

func (b denseBackend) ListCustomers(context.Context) ([]string, error) {
	return make([]string, b.customerCount), nil
}

func (b denseBackend) Series(_ context.Context, request api.SeriesRequest) (series api.Series, _ error) {
	dense := aggregate.NewDenseCounts(*request.DenseKeys)
	for start := request.Start; start.Before(request.End); start = start.Add(percentileStep) {
		series.Points = append(series.Points, api.Point{Start: start, End: start.Add(percentileStep), Rows: []aggregate.Row{{Dense: dense}}})
	}
	b.onSeries(len(series.Points) * len(dense.Values))
	return series, nil
}

func TestPercentilesOfAllCustomersStayWithinTheirPool(t *testing.T) {
	const customerCount, poolBytes = 1000, 100_000
	pool := querybudget.NewPool(poolBytes)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	backend := denseBackend{customerCount: customerCount, onSeries: func(sampleCount int) {
		if _, err := pool.Reserve(expired, poolBytes-int64(sampleCount*sampleBytes)+1); err == nil || sampleCount*sampleBytes > poolBytes {
			t.Fatalf("a batch has %d samples, expected that it has reserved them within %d bytes", sampleCount, poolBytes)
		}
	}}
	start, resultCount := time.Unix(0, 0), 0
	testkit.RequireNoError(t, ComputeAllPercentiles(t.Context(), backend, pool, query.Request{Start: start, End: start.Add(4 * time.Hour)}, 95, func(batch PercentileBatch) error {
		resultCount += len(batch.Results)
		return nil
	}))
	if resultCount != customerCount+1 {
		t.Errorf("there are %d results, expected %d", resultCount, customerCount+1)
	}
}
