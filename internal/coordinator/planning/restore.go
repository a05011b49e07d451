package planning

import (
	"context"
	"errors"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// restoreTimeout limits one attempt to read the stored loads of every edge.
const restoreTimeout = 5 * time.Minute

// restoreShardLoads gives a new planner the shard's load in the hour before lastEpoch. It reads
// one small record for each epoch, so the first plan already allows for the hour's peak and median.
func (p *Service) restoreShardLoads(state *store.State, lastEpoch traffic.Epoch) {
	for epoch := max(lastEpoch-forecast.MemoryEpochCount, 0); epoch < lastEpoch; epoch++ {
		dimensions := state.Catalog.Schema(epoch).Dimensions
		if len(dimensions) == 0 {
			continue
		}
		// A plan can do without an epoch that cannot be read.
		for _, direction := range traffic.BothDirections.List() {
			if packets, edgeCount, err := history.ReadShardLoad(p.store.HistoryDB(), epoch, direction, dimensions[0]); err == nil && edgeCount > 0 {
				p.planner.Select(direction).RestoreShardLoad(epoch, packets, edgeCount)
			}
		}
	}
}

// restoreRosters gives a new planner the size of the shard's roster in the hour up to lastEpoch, and the edges that have just joined.
func (p *Service) restoreRosters(current *catalog.Catalog, lastEpoch traffic.Epoch) {
	first := max(lastEpoch-forecast.MemoryEpochCount, 0)
	changes, joinCounts := map[traffic.Epoch]int{}, map[traffic.Epoch]int{}
	for edge := range current.ScanRecords(p.shard, first, lastEpoch) {
		if edge.Refusal == nil {
			changes[max(edge.FirstEpoch, first)]++
			changes[edge.EndEpoch]--
			joinCounts[edge.FirstEpoch]++
		}
	}
	for _, direction := range traffic.BothDirections.List() {
		p.planner.Select(direction).RestoreJoins(lastEpoch, joinCounts[lastEpoch-1], joinCounts[lastEpoch])
	}
	edgeCount := 0
	for epoch := first; epoch <= lastEpoch; epoch++ {
		edgeCount += changes[epoch]
		for _, direction := range traffic.BothDirections.List() {
			p.planner.Select(direction).RestoreRoster(epoch, edgeCount)
		}
	}
}

// RestoreEdgeLoads gives each new planner the last ten minutes of every edge's load, also of edges that move here,
// until ctx ends. That takes seconds, because it reads all those summaries, so plans do not wait for it.
func (p *Service) RestoreEdgeLoads(ctx context.Context) {
	var restored *allocator.Duplex
	var adoptedNumber uint64
	p.tasks.RepeatAsLeader(ctx, "restore the edges' loads", allocator.PlanInterval, restoreTimeout, func(ctx context.Context) error {
		p.plannerMutex.Lock()
		planner := p.planner
		p.plannerMutex.Unlock()
		if planner == nil {
			return nil
		}
		if planner == restored {
			return p.adoptMovedLoads(ctx, &adoptedNumber)
		}
		loads, err := p.readEdgeLoads(ctx, nil, p.epochs.WaitForScanTime)
		if err != nil {
			return err
		}
		restored, adoptedNumber = planner, 0
		err = p.usePlanner(func(current *allocator.Duplex, now time.Time) error {
			for direction, own := range loads {
				current.Select(traffic.Direction(direction)).RestoreEdgeLoads(now, own)
			}
			return nil
		})
		if errors.Is(err, errortype.ErrNotLeader) {
			return nil
		}
		return err
	})
}

// readEdgeLoads returns the stored loads of the forecast.RiseEpochCount epochs that ended last, in ascending order.
// edges may be nil for all. It calls pause before each epoch, since a failover or a move would start it around a boundary.
func (p *Service) readEdgeLoads(ctx context.Context, edges *roaring.Bitmap, pause func(context.Context) error) (loads [traffic.DirectionCount][]allocator.StoredLoad, err error) {
	current := traffic.EpochAt(p.clock.ReadClock())
	for epoch := current - forecast.RiseEpochCount; epoch < current && pause(ctx) == nil; epoch++ {
		stored := p.store.State().Epoch(epoch).Stored
		if edges != nil {
			stored = roaring.And(stored, edges)
		}
		err := p.store.ReadSummaries(epoch, stored, func(edge traffic.EdgeID, data []byte) error {
			parsed, _ := summary.Parse(data) // A plan can do without a summary that does not parse.
			for direction := range loads {
				if own := parsed.SelectDirection(traffic.Direction(direction)); own != nil && own.Missing == "" {
					loads[direction] = append(loads[direction], allocator.StoredLoad{Edge: edge, Epoch: epoch, PacketCount: own.PacketCount})
				}
			}
			return nil
		})
		// Retention can delete an epoch meanwhile.
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return loads, err
		}
	}
	return loads, ctx.Err()
}
