package router

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/planning"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// RegionLoads implements api.Backend. The regions of a shard that is unreachable, or has deleted an epoch, have no covered edges.
func (r *Router) RegionLoads(ctx context.Context, direction traffic.Direction, first, last traffic.Epoch) ([]api.RegionLoad, error) {
	if err := r.checkScope(ctx, query.FindLayer(ctx), nil, ""); err != nil {
		return nil, err
	}
	state, err := r.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	first = max(first, state.Cutoff)
	last = min(last, traffic.EpochAt(r.clock.ReadClock())-1)
	state, isCatalogCurrent := r.syncer.RefreshCatalog(ctx, state, last)
	request := &peerpb.EpochRange{First: int64(first), Last: int64(last), Direction: uint32(direction)}
	numbers := state.Catalog.ListLayerShards(query.FindLayer(ctx))
	loads := make([][]api.RegionLoad, len(numbers))
	shards := make([]coverage.Shard, len(numbers))
	var calls parallel.WaitGroup
	for index, number := range numbers {
		calls.Go(func() {
			// Without its confirmation, the shard's roster may be older than that of state.
			if shards[index] = r.confirmShard(ctx, state, number, new(atomic.Pointer[peerpb.Sender])); shards[index].Confirmation != nil {
				if replied, err := peercall.ReadRegionLoads.Call(ctx, r.peers.ReadLeader(number), request); err == nil {
					loads[index] = replied
				}
			}
			hasRow := map[traffic.Epoch]bool{}
			for _, row := range loads[index] {
				hasRow[row.Epoch] = true
			}
			for epoch := first; epoch <= last; epoch++ {
				if !hasRow[epoch] {
					loads[index] = append(loads[index], api.SumRegionLoads(epoch, r.epochs.LoadRoster(state.Catalog, number, epoch), nil)...)
				}
			}
		})
	}
	calls.Wait()
	rows := slices.Concat(loads...)
	// Every row of an epoch has the fleet's flag, since the region of an unknown host may have no row.
	isUnconfirmed, uncertainSpans := map[traffic.Epoch]bool{}, listUncertainSpans(state, isCatalogCurrent)
	for epoch := first; epoch <= last; epoch++ {
		facts := coverage.Facts{First: epoch, Last: epoch, Shards: shards}
		facts.Catalog.IsUnconfirmed = uncertainSpans.Affects(catalog.Subject{Direction: direction, First: epoch, Last: epoch})
		isUnconfirmed[epoch] = facts.IsRosterUnconfirmed()
	}
	for index, row := range rows {
		subject := catalog.Subject{Region: row.Region, Direction: direction, First: row.Epoch, Last: row.Epoch}
		rows[index].IsRosterUnconfirmed = isUnconfirmed[row.Epoch] || uncertainSpans.Affects(subject)
	}
	return rows, nil
}

// ListBudgets implements api.Backend.
func (r *Router) ListBudgets(ctx context.Context, first, last traffic.Epoch) (budgets []contract.Budgets, err error) {
	current, err := r.syncer.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	recorded, _, _ := planning.ReadBudgets(ctx, r.peers.ReadShard(current.FindPlanningShard(query.FindLayer(ctx)))) // Without them, the caller states that the budget is unknown.
	for epoch := first; epoch <= last; epoch++ {
		budget := current.Contract(epoch).Budgets
		if sampleRate := recorded[epoch]; sampleRate > 0 && budget.FollowsLoad() {
			budget.MinFleetSampleRate = sampleRate
			budget.FleetSampleRatePerEdge = 0
		}
		budgets = append(budgets, budget)
	}
	return budgets, nil
}

// EdgeLoads implements api.Backend.
func (r *Router) EdgeLoads(ctx context.Context, direction traffic.Direction, epoch traffic.Epoch, region string) ([]api.EdgeLoad, error) {
	state, err := r.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	number, exists := state.Catalog.RegionShard(region)
	if !exists {
		return nil, fmt.Errorf("%w: no edge has region %q", query.ErrNotFound, region)
	}
	for _, owner := range state.Catalog.ShardNumbers() {
		if slices.Contains(r.epochs.LoadRoster(state.Catalog, owner, epoch).Regions(), region) {
			number = owner
		}
	}
	if err := r.epochs.CheckEnded(epoch); err != nil {
		return nil, err
	}
	return peercall.ReadEdgeLoads.Call(ctx, r.peers.ReadShard(number), &peerpb.RegionEpoch{Region: region, Epoch: int64(epoch), Direction: uint32(direction)})
}
