package router

import (
	"context"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// readPullTimeline returns a state, and the epochs of layer up to the default one.
func (r *Router) readPullTimeline(ctx context.Context, layer traffic.Layer) (*store.State, query.Timeline, error) {
	newest := r.ChooseDefaultEpoch()
	state, err := r.log.ReadState(ctx)
	if err != nil {
		return nil, query.Timeline{}, err
	}
	return state, newPullTimeline(state, layer, newest), nil
}

func newPullTimeline(state *store.State, layer traffic.Layer, newest traffic.Epoch) query.Timeline {
	first := state.Catalog.FindLayerFirstEpoch(layer)
	if first > newest { // The query then fails with the error of a layer without edges.
		first = state.Catalog.FindFirstEpoch(catalog.AnyShard)
	}
	return query.Timeline{First: first, Last: newest, FirstStored: state.Cutoff}
}

// pullRange answers a request that has a Start and an End from the edges' samples.
func (r *Router) pullRange(ctx context.Context, request query.Request) (*query.Answer, error) {
	state, timeline, err := r.readPullTimeline(ctx, request.Layer)
	if err != nil {
		return nil, err
	}
	last, epochCount, err := timeline.ResolvePull(request.Start, request.End)
	if err != nil {
		return nil, err
	}
	request.ShouldPull = true
	answer, err := r.queryShards(ctx, newConfirmedRead(state), last, epochCount, request)
	if err == nil {
		timeline.MarkUncovered(answer, request.Start, request.End)
	}
	return answer, err
}

func (r *Router) pullSeries(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	state, timeline, err := r.readPullTimeline(ctx, request.Layer)
	if err != nil {
		return api.Series{}, err
	}
	return api.PullSeries(ctx, request, timeline, func(ctx context.Context, last traffic.Epoch, epochCount int, step query.Request) (*query.Answer, error) {
		return r.queryShards(ctx, newConfirmedRead(state), last, epochCount, step)
	})
}

// pullOwnShard answers a request that has a Pull.
func (r *Router) pullOwnShard(ctx context.Context, state *store.State, request *query.ShardRequest) (*query.ShardReply, error) {
	roster := r.epochs.LoadRangeRoster(state.Catalog, r.shard, history.NewRange(request.Epoch, request.EpochCount))
	return r.pulls.Query(ctx, state, roster, request)
}

// ForwardPulls implements peerpb.CoordinatorServer.
func (r *Router) ForwardPulls(ctx context.Context, calls *peerpb.PullCalls) (*peerpb.PullReplies, error) {
	return r.pulls.ForwardPulls(ctx, calls), nil
}
