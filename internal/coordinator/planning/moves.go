package planning

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// computePlanTerm returns the term that orders the plans of shard. An edge ignores a plan with a lower
// term than its own, and the Raft terms of two shards cannot be compared, so the last change of owners ranks first.
func computePlanTerm(current *catalog.Catalog, shard int, raftTerm uint64) uint64 {
	const raftTermBits = 32 // A recovery raises the Raft term to the Unix time in seconds.
	return current.FindOwnershipNumber(shard)<<raftTermBits + raftTerm
}

// adoptMovedLoads gives the planner the loads that other shards have stored of this shard's edges, if
// a move has followed the one with adoptedNumber. It then raises adoptedNumber.
func (p *Service) adoptMovedLoads(ctx context.Context, adoptedNumber *uint64) error {
	current := p.store.State().Catalog
	number := current.FindMoveNumber(p.shard)
	if number == *adoptedNumber {
		return nil
	}
	first := traffic.EpochAt(p.clock.ReadClock()) - forecast.RiseEpochCount
	requests := map[int][]uint32{}
	for _, edge := range current.ListCurrentEdges(p.shard) {
		if current.FindLastMove(edge.Region).Number > *adoptedNumber {
			for _, owner := range current.ListOwners(edge.ID, first) {
				requests[owner] = append(requests[owner], uint32(edge.ID))
			}
		}
	}
	var loads [traffic.DirectionCount][]allocator.StoredLoad
	var summaries []*summary.Summary
	for owner, ids := range requests {
		stored, err := p.peers.CallShard(owner).ReadStoredLoads(ctx, &peerpb.StoredLoadsRequest{EdgeIds: ids})
		if err != nil {
			return err
		}
		for index, direction := range stored.Directions {
			load := allocator.StoredLoad{Edge: traffic.EdgeID(stored.EdgeIds[index]), Epoch: traffic.Epoch(stored.Epochs[index]), PacketCount: stored.PacketCounts[index]}
			loads[direction] = append(loads[direction], load)
		}
		for _, data := range stored.Summaries {
			if parsed, err := summary.Parse(data); err == nil { // A plan can do without one that does not parse.
				summaries = append(summaries, parsed)
			}
		}
	}
	p.epochs.RecordLoads(summaries)
	return p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		for direction, moved := range loads {
			slices.SortStableFunc(moved, func(a, b allocator.StoredLoad) int { return int(a.Epoch - b.Epoch) })
			planner.AdoptEdgeLoads(traffic.Direction(direction), now, moved)
		}
		p.observeSummaries(summaries) // They also tell the load of each watched key.
		*adoptedNumber = number
		return nil
	})
}

// ReadStoredLoads implements peerpb.CoordinatorServer. It needs no quorum, since a plan can do without the newest loads.
func (p *Service) ReadStoredLoads(ctx context.Context, request *peerpb.StoredLoadsRequest) (*peerpb.StoredLoads, error) {
	loads, err := p.readEdgeLoads(ctx, roaring.BitmapOf(request.EdgeIds...), p.epochs.WaitForIdleTime)
	reply := &peerpb.StoredLoads{}
	for direction, stored := range loads {
		for _, load := range stored {
			reply.Directions = append(reply.Directions, uint32(direction))
			reply.EdgeIds = append(reply.EdgeIds, uint32(load.Edge))
			reply.Epochs = append(reply.Epochs, int64(load.Epoch))
			reply.PacketCounts = append(reply.PacketCounts, load.PacketCount)
		}
	}
	newest := map[traffic.Epoch]*roaring.Bitmap{}
	unseen := roaring.BitmapOf(request.EdgeIds...)
	for _, stored := range loads {
		for _, load := range slices.Backward(stored) {
			if unseen.CheckedRemove(uint32(load.Edge)) {
				newest[load.Epoch] = cmp.Or(newest[load.Epoch], roaring.New())
				newest[load.Epoch].Add(uint32(load.Edge))
			}
		}
	}
	for epoch, edges := range newest {
		// Retention can delete an epoch meanwhile.
		_ = p.store.ReadSummaries(epoch, edges, func(_ traffic.EdgeID, data []byte) error {
			reply.Summaries = append(reply.Summaries, slices.Clone(data))
			return nil
		})
	}
	return reply, err
}
