package report

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxBatchSampleCount limits the steps times the customers that are in memory, at 12 bytes each. Each
	// batch proves the coverage of every step again. journal/percentiles-of-all-customers.md has the figures.
	maxBatchSampleCount = 80 << 20
	// tileKeyCount is how many customers are copied out of the steps at once. Each visit of a step misses the cache and the TLB.
	tileKeyCount = 64
)

// PercentileBatch is the percentiles of some customers. Its coverage is that under which these were read.
type PercentileBatch struct {
	*Percentiles
	IsLast bool `json:"last"`
}

// ComputeAllPercentiles is ComputePercentiles for every customer of the fleet or of one region, and for the traffic without one.
// It calls write with one batch after another. A customer that was dropped before the period has no result.
// request.End must not be in the future, so that all batches have the same steps.
func ComputeAllPercentiles(ctx context.Context, backend api.Backend, request query.Request, percentile int, write func(PercentileBatch) error) error {
	names, err := backend.ListCustomers(ctx)
	if err != nil {
		return err
	}
	names = slices.Concat([]string{traffic.NoneName}, names) // The index is the customer's ID.
	stepCount := int(request.End.Sub(request.Start)/percentileStep) + 1
	if stepCount > maxPercentileSampleCount {
		return query.NewBadRequest("%d steps exceed the limit of %d", stepCount, maxPercentileSampleCount)
	}
	batchCount := (len(names)*stepCount-1)/maxBatchSampleCount + 1
	batchLength := min((len(names)-1)/batchCount+1, query.MaxDenseKeyCount)
	request.Dimension, request.Keys, request.IsPushedOnly = traffic.Customer, []string{traffic.NoneName}, true
	for firstID := 0; firstID < len(names); firstID += batchLength {
		batchNames := names[firstID:min(firstID+batchLength, len(names))]
		request.DenseKeys = &traffic.KeyRange{First: traffic.Key{Value: uint64(firstID)}, Last: traffic.Key{Value: uint64(firstID + len(batchNames) - 1)}}
		batchContext, cancel := context.WithTimeout(ctx, MaxBatchDuration)
		steps, err := readPercentileSteps(batchContext, backend, request, percentile)
		cancel()
		if err != nil {
			return err
		}
		steps.rankDense(batchNames)
		if err := write(PercentileBatch{steps.answer, firstID+batchLength >= len(names)}); err != nil {
			return err
		}
	}
	return nil
}

// MaxBatchDuration limits the time in which the steps of a PercentileBatch are read.
const MaxBatchDuration = 50 * time.Second

// rankDense sets the results of the customers with names, which the Row.Dense of each point has. It leaves one processor to Raft and ingest.
func (s *percentileSteps) rankDense(names []string) {
	scopes := make([]interval.Scope, len(s.isGap))
	droppedStepCounts := make([]int, len(names))
	for index, point := range s.points {
		row := &point.Rows[0]
		if scopes[index] = row.Scope; row.Dense != nil {
			for _, offset := range row.Dense.DroppedOffsets {
				droppedStepCounts[offset]++
			}
		}
	}
	results := make([]PercentileResult, len(names))
	var nextOffset atomic.Int64
	var workers sync.WaitGroup
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() {
			ranker := interval.NewRanker(scopes, s.isGap, s.rank)
			var tile [tileKeyCount][]interval.Estimate
			for index := range tile {
				tile[index] = make([]interval.Estimate, len(s.isGap))
			}
			for {
				first := int(nextOffset.Add(tileKeyCount)) - tileKeyCount
				if first >= len(names) {
					return
				}
				keyCount := min(tileKeyCount, len(names)-first)
				s.copyTile(tile[:keyCount], first)
				for index, estimates := range tile[:keyCount] {
					results[first+index] = s.rankEstimates(ranker, estimates, scopes)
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

// copyTile writes each step of the keys from offset first on to tile.
func (s *percentileSteps) copyTile(tile [][]interval.Estimate, first int) {
	for step := range s.points {
		// A step whose shards all count another customer map has no counts.
		if dense := s.points[step].Rows[0].Dense; dense != nil {
			values, variances := dense.Values[first:][:len(tile)], dense.Variances[first:][:len(tile)]
			for index, estimates := range tile {
				estimates[step] = interval.Estimate{Value: values[index], Variance: float64(variances[index])}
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
