package report

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
)

// Regions are checked from the coarsest, a batch at a time, until a whole batch meets the target.
const (
	regionBatchSize       = 64
	maxCheckedRegionCount = 256
)

// estimateRegionCoarseness returns the variance of a key at the region's floor, over that which the stricter error of target allows.
func estimateRegionCoarseness(load api.RegionLoad, target contract.Target) float64 {
	relativeError := min(cmp.Or(target.RelativeError, target.ByteError), cmp.Or(target.ByteError, target.RelativeError))
	if relativeError == 0 || load.Packets == 0 {
		return 0
	}
	floor := max(target.Floor(float64(load.Packets)), 1)
	samplingVariance := floor * (float64(load.Packets)/max(float64(load.SampledPackets), 1) - 1)
	return (samplingVariance + load.RoundingVariance) / (floor * floor * relativeError * relativeError)
}

// rankRegions returns the regions with a covered edge. If they exceed a batch, the coarsest is first.
func rankRegions(views []api.RegionView, findTarget func(region string) contract.Target) (regions []string) {
	coarseness := map[string]float64{}
	for _, view := range views {
		if view.CoveredCount > 0 {
			regions = append(regions, view.Region)
			coarseness[view.Region] = estimateRegionCoarseness(view.RegionLoad, findTarget(view.Region))
		}
	}
	if len(regions) > regionBatchSize {
		slices.SortStableFunc(regions, func(a, b string) int { return cmp.Compare(coarseness[b], coarseness[a]) })
	}
	return regions
}

func (t targetChecker) checkRegions(ctx context.Context, check *Check) error {
	var scopes []aggregate.Scope
	for _, region := range t.regions {
		scopes = append(scopes, aggregate.Scope{Region: region})
	}
	check.ScopeCount = len(scopes)
	_, err := t.checkBatches(ctx, check, scopes, batchLimits{regionBatchSize, maxCheckedRegionCount, regionCheckedCount}, t.checksAllRegions)
	return err
}

// batchLimits has the scopes of one batch and of all batches, and the keys of each scope and dimension.
type batchLimits struct{ batchSize, maxScopeCount, keyCount int }

// checkBatches checks scopes in their order, and returns how many. Unless isExhaustive,
// it stops after a batch without a miss or at limits.maxScopeCount, and check then states that.
func (t targetChecker) checkBatches(ctx context.Context, check *Check, scopes []aggregate.Scope, limits batchLimits, isExhaustive bool) (checkedCount int, _ error) {
	for batch := range slices.Chunk(scopes, limits.batchSize) {
		earlierCount := check.UnmetScopeCount
		if err := t.checkScopes(ctx, check, batch, limits.keyCount); err != nil {
			return 0, err
		}
		if checkedCount += len(batch); !isExhaustive && (check.UnmetScopeCount == earlierCount || checkedCount >= limits.maxScopeCount) {
			break
		}
	}
	if check.CheckedCount > 0 && checkedCount < len(scopes) {
		check.markIncomplete(checkedCount)
		check.Note = fmt.Sprintf("The %d with the coarsest counts are checked.", checkedCount)
	}
	return checkedCount, nil
}

// markIncomplete records that scopes other than the checkedCount checked ones exist. Any of them can miss the target.
func (c *Check) markIncomplete(checkedCount int) {
	if c.CheckedScopeCount = checkedCount; c.Outcome == OutcomeMet {
		c.Outcome = OutcomeUnknown
	}
}
