package router

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file answers for this coordinator's shard. Only its leader merges the live epochs, so a
// follower asks the leader for their rows. See journal/leader-reads.md.

// ownRead is one query's view of this coordinator's replica.
type ownRead struct {
	// state has the catalog that the query uses.
	state *store.State
	// confirm waits for the query's barrier. Its result has everything that was acknowledged before the query.
	confirm func() (*store.State, error)
	// isForPeer is set if another coordinator has sent the query, which has then passed none of this one's queues.
	isForPeer bool
}

// newConfirmedRead returns the read of a state that needs no further barrier.
func newConfirmedRead(state *store.State) ownRead {
	return ownRead{state: state, confirm: func() (*store.State, error) { return state, nil }}
}

// startRead returns a read of the current state, whose barrier for epoch runs in the background.
// Its context ends if the barrier fails. The caller must call cancel.
func (r *Router) startRead(ctx context.Context, epoch traffic.Epoch) (_ context.Context, _ ownRead, cancel context.CancelFunc) {
	ctx, cancel = context.WithCancel(ctx)
	var confirmed *store.State
	var err error
	done := make(chan struct{})
	read := ownRead{state: r.store.State(), confirm: func() (*store.State, error) { <-done; return confirmed, err }}
	go func() {
		defer close(done)
		if confirmed, err = r.log.ReadEpochState(ctx, epoch); err != nil {
			cancel()
		}
	}()
	return ctx, read, cancel
}

// versionedReply is a reply, and the version of the catalog under which it was computed.
type versionedReply struct {
	*query.ShardReply
	catalogVersion uint64
}

// queryOwnShard answers from the edges' samples if request has a Pull, and otherwise from history if isRange.
// A minRevision of 0 selects the epoch's revision at the barrier of read.
func (r *Router) queryOwnShard(ctx context.Context, read ownRead, request *query.ShardRequest, isRange, canForward bool, minRevision uint64) (versionedReply, error) {
	canForward = canForward && request.Pull == nil && !isRange
	var reply versionedReply
	var failure leaderFailure
	// The leader's reply usually has all that the barrier will show, so the two round trips overlap.
	if canForward && minRevision == 0 {
		reply = r.queryLeader(ctx, read.state, request, r.store.State().Epoch(request.Epoch).Revision(), &failure)
	}
	state, err := read.confirm()
	if err != nil {
		return versionedReply{}, err
	}
	if read.state.Catalog.Version() > state.Catalog.Version() {
		state = r.store.State()
	}
	if minRevision == 0 {
		minRevision = state.Epoch(request.Epoch).Revision()
	}
	if reply.ShardReply == nil || reply.Revision < minRevision && !reply.IsMismatched || reply.catalogVersion < state.Catalog.Version() {
		if reply = (versionedReply{}); canForward {
			reply = r.queryLeader(ctx, state, request, minRevision, &failure)
		}
	}
	if reply.ShardReply == nil {
		// A query that has timed out on a busy leader must not start the same merge here, nor may one repeat the leader's panic.
		if errors.Is(failure.err, errortype.ErrPanicked) {
			return versionedReply{}, failure.err
		}
		if err := ctx.Err(); err != nil {
			return versionedReply{}, err
		}
		reply.catalogVersion = state.Catalog.Version()
		if reply.ShardReply, err = r.queryReplica(ctx, state, request, isRange, read.isForPeer, minRevision); err != nil {
			return versionedReply{}, err
		}
		// A live epoch is read too often for a search, and its own estimator has just made one.
		if isRange || !r.epochs.IsLive(state, request.Epoch) {
			r.epochs.EstimateUnknownLoads(ctx, &reply.Coverage, request.Direction)
		}
	}
	// A reply from the leader is shared with other queries.
	reply.ShardReply = new(*reply.ShardReply)
	reply.UnknownHosts = listUnknownHosts(state)
	return reply, nil
}

// queryReplica is queryOwnShard without the leader.
func (r *Router) queryReplica(ctx context.Context, state *store.State, request *query.ShardRequest, isRange, isForPeer bool, minRevision uint64) (*query.ShardReply, error) {
	// An earlier round can have had its reply from a replica that was ahead of this one.
	if !isRange && state.Epoch(request.Epoch).Revision() < minRevision {
		var err error
		if state, err = r.log.ReadEpochState(ctx, request.Epoch); err != nil {
			return nil, err
		}
	}
	switch request = r.bindSelector(state, request); {
	case request.Pull != nil:
		return r.pullOwnShard(ctx, state, request)
	case request.Rows != nil:
		return r.runQuery(ctx, r.peerRanges, isForPeer, func(ctx context.Context) (*query.ShardReply, error) { return r.queryOwnRows(ctx, state, request) })
	case isRange:
		return r.runQuery(ctx, r.peerRanges, isForPeer, func(ctx context.Context) (*query.ShardReply, error) { return r.queryHistory(ctx, state, request) })
	}
	source, err := r.epochs.LoadSource(ctx, state, request, minRevision)
	if err != nil {
		return nil, err
	}
	return r.runQuery(ctx, r.peerEpochs, isForPeer && isCostly(request), func(ctx context.Context) (*query.ShardReply, error) {
		return query.LocalShard{Source: source}.Query(ctx, request)
	})
}

// leaderFailure is the last failed call of queryLeader.
type leaderFailure struct {
	name string
	err  error
}

// queryLeader returns the leader's reply at minRevision or later, which may be cached. The reply is empty if this
// replica must answer. It does not call the leader of failure, and sets that if the call fails.
func (r *Router) queryLeader(ctx context.Context, state *store.State, request *query.ShardRequest, minRevision uint64, failure *leaderFailure) (reply versionedReply) {
	leader, isFound := r.peers.FindOwnLeader()
	if !isFound || leader.Name == failure.name || !r.epochs.IsLive(state, request.Epoch) {
		return reply
	}
	message := &peerpb.QueryRequest{Sender: r.describeSender(state), MinRevision: minRevision, Query: query.EncodeShardRequest(request)}
	message.IsBudgeted = querybudget.IsAttached(ctx)
	key := newReplyKey(message)
	if cached := r.leaderReplies.find(key); cached.ShardReply != nil && cached.Revision >= minRevision {
		return cached
	}
	encoded, err := r.peers.ReadOwnLeader(leader).QueryShard(ctx, message)
	if err == nil {
		reply, err = decodeReply(ctx, encoded)
	}
	if err != nil {
		*failure = leaderFailure{leader.Name, err}
		return versionedReply{}
	}
	r.leaderReplies.store(key, reply, len(key)+proto.Size(encoded))
	return reply
}
