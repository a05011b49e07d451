package router

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// listUnknownHosts returns the hosts that the shard of state knows of, and that its roster lacks.
func listUnknownHosts(state *store.State) (hosts []coverage.UnknownHost) {
	for _, join := range state.ListPendingJoins() {
		last := cmp.Or(join.EndEpoch, math.MaxInt64) - 1
		hosts = append(hosts, coverage.UnknownHost{Region: join.Region, Name: join.Name, First: join.FirstEpoch, Last: last})
	}
	return hosts
}

// confirmEmptyShards returns the facts of the shards with the given numbers, which have no edge in
// an answer's scope. It asks those that a host of region can have joined by last. newer is as in confirmShard.
func (r *Router) confirmEmptyShards(ctx context.Context, state *store.State, numbers []int, region string, last traffic.Epoch, newer *atomic.Pointer[peerpb.Sender]) []coverage.Shard {
	shards := make([]coverage.Shard, len(numbers))
	var calls parallel.WaitGroup
	for index, number := range numbers {
		if state.Catalog.MayHaveUnknownHosts(number, region, last) {
			calls.Go(func() { shards[index] = r.confirmShard(ctx, state, number, newer) })
		}
	}
	calls.Wait()
	return shards
}

// confirmShard returns what the shard with the given number states about unknown hosts. A shard that
// replies has copied the catalog of state. If its own is newer, it is stored in newer.
func (r *Router) confirmShard(ctx context.Context, state *store.State, number int, newer *atomic.Pointer[peerpb.Sender]) coverage.Shard {
	shard := coverage.Shard{IsJoinable: func(region string, last traffic.Epoch) bool {
		return state.Catalog.MayHaveUnknownHosts(number, region, last)
	}}
	message, err := r.peers.ReadShard(number).ReadUnknownHosts(ctx, r.describeSender(state))
	if err == nil {
		noteSender(newer, message.Sender, state)
		shard.Confirmation = &coverage.Confirmation{UnknownHosts: query.DecodeUnknownHosts(message.Reply)}
	}
	return shard
}

// ReadUnknownHosts implements peerpb.CoordinatorServer.
func (r *Router) ReadUnknownHosts(ctx context.Context, sender *peerpb.Sender) (*peerpb.QueryReply, error) {
	if _, err := r.log.ReadState(ctx); err != nil {
		return nil, err
	}
	state, err := r.syncer.ReachCatalogVersion(ctx, sender)
	if err != nil {
		return nil, err
	}
	return &peerpb.QueryReply{Sender: r.describeSender(state), Reply: query.EncodeShardReply(&query.ShardReply{UnknownHosts: listUnknownHosts(state)})}, nil
}
