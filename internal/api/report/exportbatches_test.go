package report

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// largeMapBackend has the customers c1 to c1000, of which those in counts have traffic.
type largeMapBackend struct {
	api.Backend
	counts map[string]float64
	// beforeQuery, if set, can change counts.
	beforeQuery                func()
	keyCount, maxQueryKeyCount int
}

func (b *largeMapBackend) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	if b.beforeQuery != nil {
		b.beforeQuery()
	}
	b.keyCount, b.maxQueryKeyCount = b.keyCount+len(request.Keys), max(b.maxQueryKeyCount, len(request.Keys))
	answer := &query.Answer{Start: request.Start, End: request.End, Source: query.SourceHistory}
	for _, count := range b.counts {
		answer.Total += count
	}
	for _, key := range request.Keys {
		answer.Results = append(answer.Results, query.Result{Key: key, Estimate: b.counts[key]})
	}
	if keys := request.DenseKeys; keys != nil {
		answer.Rows = []aggregate.Row{{Dense: aggregate.NewDenseCounts(*keys)}}
		for offset := range answer.Rows[0].Dense.Values {
			answer.Rows[0].Dense.Values[offset] = b.counts[fmt.Sprint("c", int(keys.First.Value)+offset)]
		}
	}
	return answer, nil
}

// export returns the nonzero counts and the number of results, from batches of 100.
func (b *largeMapBackend) export(t *testing.T, omitsZeros bool) (counts map[string]float64, resultCount int, _ error) {
	var names []string
	for id := 1; id <= 1000; id++ {
		names = append(names, fmt.Sprint("c", id))
	}
	request := ExportRequest{Request: query.Request{Start: time.Unix(10, 0), End: time.Unix(20, 0)}, OmitsZeros: omitsZeros}
	answer, err := exportBatches(t.Context(), b, request, names, 100)
	if err != nil {
		return nil, 0, err
	}
	counts = map[string]float64{}
	for _, result := range answer.Results {
		if result.Estimate > 0 {
			counts[result.Key] += result.Estimate
		}
	}
	return counts, len(answer.Results), nil
}

func TestExportOfLargeMapCountsFewKeysAtOnce(t *testing.T) {
	for omitsZeros, expectedCount := range map[bool]int{false: 1001, true: 4} {
		backend := &largeMapBackend{counts: map[string]float64{"none": 1, "c1": 2, "c500": 3, "c1000": 4}}
		actual, resultCount, err := backend.export(t, omitsZeros)
		testkit.RequireNoError(t, err)
		if !maps.Equal(actual, backend.counts) || resultCount != expectedCount || backend.maxQueryKeyCount > 101 || backend.keyCount > expectedCount+10 {
			t.Errorf("with OmitsZeros %t: %v in %d results, from %d keys and up to %d in one count, expected %d results",
				omitsZeros, actual, resultCount, backend.keyCount, backend.maxQueryKeyCount, expectedCount)
		}
	}
}

func TestExportNeverJoinsBatchesOfDifferentTraffic(t *testing.T) {
	for _, omitsZeros := range []bool{false, true} {
		backend, queryCount := &largeMapBackend{counts: map[string]float64{"c900": 1}}, 0
		backend.beforeQuery = func() {
			if queryCount++; queryCount == 3 {
				backend.counts["c1"] = 5
			}
		}
		if actual, _, err := backend.export(t, omitsZeros); err != nil || !maps.Equal(actual, backend.counts) {
			t.Errorf("after a late summary, the export has %v, %v, expected %v", actual, err, backend.counts)
		}
		backend.beforeQuery = func() { backend.counts["c1"]++ }
		if _, _, err := backend.export(t, omitsZeros); !errors.Is(err, query.ErrUnavailable) {
			t.Errorf("with a summary before each count, the export returns %v, expected ErrUnavailable", err)
		}
	}
}
