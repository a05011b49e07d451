package listplanner

import (
	"math/bits"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// An epoch is unpredicted if the lists lacked over maxUnlistedShare of the keys at or above a floor. Those
	// keys meet their target only through a pull, which can be refused. One such epoch is a step to new
	// traffic, but a region with two among the last predictionEpochCount uses its lists only under the uplink budget.
	maxUnlistedShare     = 0.01
	predictionEpochCount = 4
	// A region whose edges do not use their lists is merged in its first firstScanCount epochs, and then in every scanPeriod.
	firstScanCount = 2
	scanPeriod     = 6
)

// region is the state of one region's list.
type region struct {
	plannedList
	shard  *plannedList
	limits *allocator.RegionListLimits
	// observedEpoch is the newest epoch, in the numbering of the updates.
	observedEpoch traffic.Epoch
	// unpredictedEpochs has a bit for each recent epoch, the newest lowest.
	unpredictedEpochs uint
	// netSavedBytes is what the profitable edges save in each epoch, after all costs.
	netSavedBytes float64
}

func (r *region) getLists() keylist.Lists {
	return keylist.Lists{keylist.RegionList: r.list, keylist.ShardList: r.shard.list}
}

// observeSummaries follows the roster, and gives each edge its summary.
func (r *region) observeSummaries(merged *aggregate.Aggregate) {
	summaries := merged.CollectSummaries(aggregate.Scope{Region: r.limits.Name})
	known := make(map[traffic.EdgeID]*edge, len(r.edges))
	for _, e := range r.edges {
		known[e.limits.ID] = e
	}
	edges := r.edges[:0]
	for _, limits := range r.limits.Edges {
		e := known[limits.ID]
		if e == nil {
			e = &edge{region: r}
		}
		e.limits = limits
		e.observeSummary(summaries[limits.ID])
		edges = append(edges, e)
	}
	r.setEdges(edges)
}

// planList chooses the next list, and the edges for which the lists are profitable. The
// ordinal of the region spreads the merges over the epochs.
func (r *region) planList(merged *aggregate.Aggregate, limits *allocator.ListLimits, ordinal int) error {
	r.netSavedBytes = 0
	if r.uplinkBytes == 0 {
		return nil
	}
	if !limits.IsStandby || r.isLimited || r.epochCount < firstScanCount || (int(r.observedEpoch)+ordinal)%scanPeriod == 0 {
		selected := selection{
			scope: aggregate.Scope{Region: r.limits.Name}, findFloor: r.limits.FindFloor, maxUnlistedSize: limits.MaxUnlistedSize,
			hasCustomers: !limits.IsStandby, retainedCount: 0, isLimited: r.isLimited,
		}
		if limits.IsStandby {
			selected.retainedCount = retainedEpochCount / scanPeriod
		}
		if err := r.observeEpoch(merged, selected); err != nil {
			return err
		}
	}
	if r.chooseNext(limits.IsStandby); limits.IsStandby {
		return nil
	}
	r.unpredictedEpochs = r.unpredictedEpochs << 1 % (1 << predictionEpochCount)
	if r.previous == nil || !isPredicted(keylist.Lists{r.previous, r.shard.previous}, &r.tracker, &r.shard.tracker) {
		r.unpredictedEpochs |= 1
	}
	if r.previous != nil && bits.OnesCount(r.unpredictedEpochs) < 2 {
		r.chooseProfitableEdges()
	}
	return nil
}

// chooseProfitableEdges sets isProfitable where the savings exceed the costs, of the edge and of the region's carriers.
func (r *region) chooseProfitableEdges() {
	var edgeCount float64
	for _, e := range r.edges {
		if e.newest == nil || e.limits.Quanta == (keylist.Quanta{}) {
			continue
		}
		if savedBytes := e.estimateNetSavings(); savedBytes > 0 {
			e.isProfitable = true
			r.netSavedBytes += savedBytes
			edgeCount++
		}
	}
	if r.netSavedBytes -= min(edgeCount, carrierCount) * r.countBytes(); r.netSavedBytes <= 0 {
		r.declineQuanta()
	}
}

func (r *region) declineQuanta() {
	r.netSavedBytes = 0
	for _, e := range r.edges {
		e.isProfitable = false
	}
}
