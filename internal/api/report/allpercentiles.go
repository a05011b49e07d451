package report

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxBatchSampleCount limits the steps times the customers that are in memory, at sampleBytes each. Each
	// batch proves the coverage of every step again. journal/percentiles-of-all-customers.md has the figures.
	maxBatchSampleCount, sampleBytes = 80 << 20, 12
	// tileKeyCount is how many customers are copied out of the steps at once. Each visit of a step misses the cache and the TLB.
	tileKeyCount = 32
	// tileStepCount estimates fill a cache line.
	tileStepCount = 4
)

// PercentileBatch is the percentiles of some customers. Its coverage is that under which these were read.
type PercentileBatch struct {
	*Percentiles
	IsLast bool `json:"last"`
}

// ComputeAllPercentiles is ComputePercentiles for every customer of the fleet or of one region, and for the traffic without one.
// It calls write with one batch after another. A customer that was dropped before the period has no result.
// request.End must not be in the future, so that all batches have the same steps. A batch fits into pool, which it holds until it is ranked.
func ComputeAllPercentiles(ctx context.Context, backend api.Backend, pool *querybudget.Pool, request query.Request, percentile int, write func(PercentileBatch) error) error {
	names, err := backend.ListCustomers(ctx)
	if err != nil {
		return err
	}
	names = slices.Concat([]string{traffic.NoneName}, names) // The index is the customer's ID.
	stepCount := int(request.End.Sub(request.Start)/percentileStep) + 1
	if stepCount > maxPercentileSampleCount {
		return query.NewBadRequest("%d steps exceed the limit of %d", stepCount, maxPercentileSampleCount)
	}
	batchCount := (len(names)*stepCount-1)/int(min(pool.CapacityBytes()/sampleBytes+1, maxBatchSampleCount)) + 1
	batchLength := min((len(names)-1)/batchCount+1, query.MaxDenseKeyCount)
	request.Dimension, request.Keys, request.IsPushedOnly = traffic.Customer, []string{traffic.NoneName}, true
	for firstID := 0; firstID < len(names); firstID += batchLength {
		batchNames := names[firstID:min(firstID+batchLength, len(names))]
		request.DenseKeys = &traffic.KeyRange{First: traffic.Key{Value: uint64(firstID)}, Last: traffic.Key{Value: uint64(firstID + len(batchNames) - 1)}}
		answer, err := computeBatch(ctx, backend, pool, request, percentile, batchNames, int64(len(batchNames)*stepCount*sampleBytes))
		if err != nil {
			return err
		}
		if err := write(PercentileBatch{answer, firstID+batchLength >= len(names)}); err != nil {
			return err
		}
	}
	return nil
}

// computeBatch returns the percentiles of the customers with names, whose steps take byteCount bytes of pool.
func computeBatch(ctx context.Context, backend api.Backend, pool *querybudget.Pool, request query.Request, percentile int, names []string, byteCount int64) (*Percentiles, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxBatchDuration)
	defer cancel()
	release, err := pool.Reserve(ctx, byteCount)
	if err != nil {
		return nil, NewExportPoolError(pool)
	}
	defer release()
	steps, err := readPercentileSteps(ctx, backend, request, percentile)
	if err != nil {
		return nil, err
	}
	steps.rankDense(names)
	return steps.answer, nil
}

// NewExportPoolError returns the refusal of a read that has waited for pool in vain.
func NewExportPoolError(pool *querybudget.Pool) error {
	return errortype.NewProblem(http.StatusTooManyRequests, "other exports hold the %d bytes that this coordinator has for them", pool.CapacityBytes())
}

// MaxBatchDuration limits the time in which a PercentileBatch gets its memory and reads its steps.
const MaxBatchDuration = 50 * time.Second

// rankDense sets the results of the customers with names, which the Row.Dense of each point has. It leaves one processor to Raft and ingest.
func (s *percentileSteps) rankDense(names []string) {
	scopes := make([]interval.Scope, len(s.isGap))
	droppedStepCounts := make([]int, len(names))
	// A step whose shards all count another customer map has no counts, like the samples beyond the points.
	steps := slices.Repeat([]aggregate.DenseCounts{*aggregate.NewDenseCounts(traffic.KeyRange{Last: traffic.Key{Value: uint64(len(names) - 1)}})},
		(len(s.isGap)+tileStepCount-1)/tileStepCount*tileStepCount)
	for index, point := range s.points {
		row := &point.Rows[0]
		if scopes[index] = row.Scope; row.Dense != nil {
			steps[index] = *row.Dense
			for _, offset := range row.Dense.DroppedOffsets {
				droppedStepCounts[offset]++
			}
		}
	}
	results := make([]PercentileResult, len(names))
	var nextOffset atomic.Int64
	var workers parallel.WaitGroup
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() {
			ranker := interval.NewRanker(scopes, s.isGap, s.rank)
			// A key has an odd number of cache lines, so that one step of all keys is not in one set of the cache.
			stride := (len(steps)/tileStepCount | 1) * tileStepCount
			tile := make([]interval.Estimate, tileKeyCount*stride)
			for {
				first := int(nextOffset.Add(tileKeyCount)) - tileKeyCount
				if first >= len(names) {
					return
				}
				keyCount := min(tileKeyCount, len(names)-first)
				copyTile(tile, stride, steps, first, keyCount)
				for index := range keyCount {
					results[first+index] = s.rankEstimates(ranker, tile[index*stride:][:len(scopes)], scopes)
				}
			}
		})
	}
	workers.Wait()
	for offset, result := range results {
		if result.Key, result.IsDropped = names[offset], droppedStepCounts[offset] > 0; droppedStepCounts[offset] < len(s.points) || result.Estimate > 0 {
			s.answer.Results, s.answer.Partial = append(s.answer.Results, result), s.answer.Partial || result.IsDropped
		}
	}
}

// copyTile writes the steps of keyCount keys, from offset first on, to tile. Each key starts stride elements after the previous one.
func copyTile(tile []interval.Estimate, stride int, steps []aggregate.DenseCounts, first, keyCount int) {
	for step := 0; step < len(steps); step += tileStepCount {
		group := (*[tileStepCount]aggregate.DenseCounts)(steps[step:])
		for index := range keyCount {
			*(*[tileStepCount]interval.Estimate)(tile[index*stride+step:]) = [...]interval.Estimate{
				group[0].GetEstimate(first + index), group[1].GetEstimate(first + index), group[2].GetEstimate(first + index), group[3].GetEstimate(first + index),
			}
		}
	}
}

// MergeBatch adds the results of batch to p, and leaves p the worse coverage of the two.
func (p *Percentiles) MergeBatch(batch *Percentiles) {
	p.Results = append(p.Results, batch.Results...)
	if batch.CoveredShare < p.CoveredShare {
		p.CoveredShare, p.Uncovered = batch.CoveredShare, batch.Uncovered
	}
	p.CoveredIDs = coverage.FormatIDs(roaring.And(coverage.ParseIDs(p.CoveredIDs), coverage.ParseIDs(batch.CoveredIDs)))
	p.GapCount, p.DoesUpperAllowForGaps = max(p.GapCount, batch.GapCount), p.DoesUpperAllowForGaps && batch.DoesUpperAllowForGaps
	p.Partial, p.IsLoadUnknown = p.Partial || batch.Partial, p.IsLoadUnknown || batch.IsLoadUnknown
}
