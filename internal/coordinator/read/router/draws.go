package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// drawTimeout allows another shard two rounds of the longest duration.
const drawTimeout = 7 * time.Second

// Draw answers selections, which is not empty, from every shard of the layer of ctx. It also returns the number of edges that it expected.
// Of scope.Selector, it reads only the Subset.
func (r *Router) Draw(ctx context.Context, scope aggregate.Scope, selections draw.Query) (merged draw.Reply, expectedCount int) {
	state := r.store.State()
	request := &peerpb.DrawRequest{Sender: r.describeSender(state), Region: scope.Region, Edge: scope.Edge, Query: selections.Encode()}
	merged.Results = make([]draw.Result, len(selections))
	if s := scope.Selector; s != nil {
		request.Subset = &querypb.Subset{Regions: s.Regions, Interfaces: s.Interfaces, Labels: s.Labels}
	}
	scope = r.decodeDrawScope(state.Catalog, request)
	// A shard of an earlier release would draw from all its edges.
	isSupported := scope.Selector == nil || state.Catalog.FeatureVersion() >= catalog.FifthFeatureVersion
	var mutex sync.Mutex
	var calls parallel.WaitGroup
	for _, number := range state.Catalog.ListLayerShards(query.FindLayer(ctx)) {
		edges := r.listDrawnEdges(state.Catalog, number, scope, selections)
		if expectedCount += len(edges); len(edges) == 0 || !isSupported {
			continue
		}
		calls.Go(func() {
			encoded, err := r.peers.ReadShardWithin(number, drawTimeout).DrawSamples(ctx, request, r.peers.OrderLeaderFirst(number))
			var reply draw.Reply
			if err == nil {
				reply, err = draw.DecodeReply(encoded.Reply, len(selections))
			}
			mutex.Lock()
			defer mutex.Unlock()
			merged.CallCount = max(merged.CallCount, reply.CallCount)
			for index := range selections {
				if err == nil {
					merged.Results[index].Add(&reply.Results[index])
					continue
				}
				for _, edge := range edges {
					merged.Results[index].AddMissing(edge.Name, pull.ReasonUnreachable)
				}
			}
		})
	}
	calls.Wait()
	return merged, expectedCount
}

// decodeDrawScope returns the scope of request under the labels of current.
func (r *Router) decodeDrawScope(current *catalog.Catalog, request *peerpb.DrawRequest) aggregate.Scope {
	scope := aggregate.Scope{Region: request.Region, Edge: request.Edge}
	if s := request.Subset; s != nil {
		scope.Selector = r.findSelector(current, aggregate.Subset{Regions: s.Regions, Interfaces: s.Interfaces, Labels: s.Labels})
	}
	return scope
}

// listDrawnEdges returns the edges of a shard that have traffic in the epoch and direction of the first selection.
func (r *Router) listDrawnEdges(current *catalog.Catalog, number int, scope aggregate.Scope, selections draw.Query) []traffic.Edge {
	edges := slices.Clone(r.epochs.LoadRoster(current, number, selections[0].Epoch()).ListEdges(scope))
	return slices.DeleteFunc(edges, func(edge traffic.Edge) bool { return !edge.HasTraffic(selections[0].Direction) })
}

// DrawSamples implements peerpb.CoordinatorServer.
func (r *Router) DrawSamples(ctx context.Context, request *peerpb.DrawRequest) (*peerpb.DrawResponse, error) {
	selections, err := draw.DecodeQuery(request.Query)
	state := r.store.State()
	if err == nil && state.Catalog.Version() < request.Sender.GetCatalogVersion() {
		state, err = r.syncer.ReachCatalogVersion(ctx, request.Sender)
	}
	if err != nil {
		return nil, err
	}
	edges := r.listDrawnEdges(state.Catalog, r.shard, r.decodeDrawScope(state.Catalog, request), selections)
	reply := r.pulls.Draw(ctx, edges, selections, func(rows draw.RowQuery, visit func(traffic.EdgeID, *draw.Sample)) (draw.RowCoverage, error) {
		covered, err := r.rows.ReadLastRows(ctx, rows, visit)
		r.replica.ReportReadError(err)
		return covered, err
	})
	encoded, err := reply.Encode()
	return &peerpb.DrawResponse{Reply: encoded}, err
}
