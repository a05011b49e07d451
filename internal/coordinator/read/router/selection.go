package router

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// minSharingEdgeCount is the fleet from which the first shard's leader selects the keys of a costly ranking for all
// coordinators. In a smaller one the further call costs more than it saves. See journal/shared-rankings.md.
const minSharingEdgeCount = 8000

// shareSelections sets engine.FetchSelection, if its fleet is large. engine has the default layer.
func (r *Router) shareSelections(engine *query.Engine, state *store.State) {
	edgeCount := 0
	for _, shard := range engine.Shards {
		edgeCount += len(shard.Roster().ListEdges(aggregate.Scope{}))
	}
	if edgeCount < minSharingEdgeCount {
		return
	}
	engine.FetchSelection = func(ctx context.Context, request query.ShardRequest, minRevision uint64) (*query.KeySelection, error) {
		ctx, cancel := context.WithTimeout(ctx, member.RemoteTimeout)
		defer cancel()
		message := &peerpb.QueryRequest{Sender: r.describeSender(state), MinRevision: minRevision, Query: query.EncodeShardRequest(&request)}
		reply, err := r.peers.ReadLeader(catalog.FirstShard).SelectKeys(ctx, message)
		if err != nil {
			return nil, err
		}
		selection := &query.KeySelection{Keys: query.DecodeShardRequest(reply.GetLookup()).Keys, Total: reply.GetTotal(), MaxOmittedValue: reply.GetMaxOmittedValue()}
		for _, encoded := range reply.GetReplies() {
			decoded, err := query.DecodeShardReply(encoded)
			if err != nil {
				return nil, err
			}
			selection.Replies = append(selection.Replies, decoded)
		}
		return selection, nil
	}
}

// SelectKeys implements peerpb.CoordinatorServer. The caller checks the result against the shards' own replies, so this needs no barrier.
func (r *Router) SelectKeys(ctx context.Context, message *peerpb.QueryRequest) (*peerpb.KeySelection, error) {
	state, request := r.store.State(), query.DecodeShardRequest(message.GetQuery())
	if actual, expected := state.Catalog.Version(), message.GetSender().GetCatalogVersion(); actual != expected {
		return nil, fmt.Errorf("%w: coordinator %s has catalog version %d, and the caller %d", errortype.ErrNotReady, r.name, actual, expected)
	}
	engine, err := r.newEngine(newConfirmedRead(state), traffic.DefaultLayer, request.Epoch, 0, new(atomic.Pointer[peerpb.Sender]))
	if err != nil {
		return nil, err
	}
	selection, err := engine.SelectKeys(ctx, *request, message.GetMinRevision())
	if err != nil {
		return nil, err
	}
	request.Keys = selection.Keys
	reply := &peerpb.KeySelection{Lookup: query.EncodeShardRequest(request), Total: selection.Total, MaxOmittedValue: selection.MaxOmittedValue}
	for _, stripped := range selection.Replies {
		reply.Replies = append(reply.Replies, query.EncodeShardReply(stripped))
	}
	return reply, nil
}
