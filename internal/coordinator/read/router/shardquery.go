package router

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/read/pulling"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A read of a live epoch also asks a shard's next member after twice the shard's longest recent delay, within these limits.
const minHedgeDelay, maxHedgeDelay = 250 * time.Millisecond, member.RemoteTimeout / 4

// shardSource is a query.Shard for one query.
type shardSource struct {
	router  *Router
	read    ownRead
	number  int
	roster  *aggregate.Roster
	isRange bool
	newer   *atomic.Pointer[peerpb.Sender]
	// revision is that of the last reply.
	revision atomic.Uint64
}

func (s *shardSource) Roster() *aggregate.Roster { return s.roster }

func (s *shardSource) Query(ctx context.Context, request *query.ShardRequest) (*query.ShardReply, error) {
	defer querybudget.Pause(ctx)() // The engine only waits, and the shard charges its own work.
	var reply versionedReply
	var err error
	if r := s.router; s.number == r.shard {
		if reply, err = r.queryOwnShard(ctx, s.read, request, s.isRange, true, s.revision.Load()); err == nil {
			reply.Amendments = r.listAmendments(request, s.read.state.Catalog.Version())
		}
	} else {
		reply, err = s.queryRemoteShard(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	noteSender(s.newer, &peerpb.Sender{Shard: int32(s.number), CatalogVersion: reply.catalogVersion}, s.read.state)
	s.revision.Store(reply.Revision)
	return reply.ShardReply, nil
}

func (s *shardSource) queryRemoteShard(ctx context.Context, request *query.ShardRequest) (reply versionedReply, err error) {
	r := s.router
	message := &peerpb.QueryRequest{Sender: r.describeSender(s.read.state), IsRange: s.isRange, MinRevision: s.revision.Load(), Query: query.EncodeShardRequest(request)}
	message.IsBudgeted = querybudget.IsAttached(ctx)
	var options []grpc.CallOption
	timeout := member.RemoteTimeout
	var delay *peer.PeakDelay
	switch {
	case request.Pull != nil:
		message.Pull, message.KeepsPushed = request.Pull.Encode(), request.Pull.KeepsPushed
		caller := pull.FindCaller(ctx)
		message.CallerName, message.IsCallerPrivileged = caller.Name, caller.IsPrivileged
		_, pullTimeout := pulling.FindTimeouts(request.Pull)
		timeout += pullTimeout
		options = append(options, peer.HedgeOption{Delay: timeout / 2})
		// Every edge that reports reaches the leader. Other callers stay spread over the members, each of which has its own rate limit.
		if caller.IsPrivileged {
			options = append(options, r.peers.OrderLeaderFirst(s.number))
		}
	case s.isRange:
		timeout = findRangeTimeout(ctx)
		options = append(options, peer.HedgeOption{Delay: member.RemoteTimeout})
	case r.isOlderEpoch(s.read.state, request.Epoch):
		// Each member that is asked merges the epoch anew, so every caller starts with the same one, and adds another late.
		if message.IsBudgeted {
			timeout = api.HistoryTimeout // The client's own deadline ends the call, and queryEpoch then refuses the query.
		}
		options = append(options, r.peers.OrderLeaderFirst(s.number), peer.HedgeOption{Delay: min(timeout/2, member.RemoteTimeout)})
	default:
		delay = r.findDelay(s.number)
		order := r.peers.OrderByDelay(s.number)
		options = append(options, order, peer.HedgeOption{Delay: delay.ChooseTimeout(minHedgeDelay, maxHedgeDelay), LeaderAddress: order.LeaderAddress})
	}
	start := time.Now()
	encoded, err := r.peers.ReadShardWithin(s.number, timeout).QueryShard(ctx, message, options...)
	// The shard has evicted a period since its last report. See isExtentOutdated.
	if errors.Is(err, query.ErrNotFound) && s.isRange && request.Pull == nil && request.Rows == nil {
		r.reports.PollShard(ctx, s.number, start)
	}
	if err != nil {
		return reply, err
	}
	if delay != nil {
		delay.Record(time.Since(start))
	}
	return decodeReply(ctx, encoded)
}

// isOlderEpoch reports whether a read of epoch may have to merge it first. state alone cannot tell, since
// every epoch is live on a shard without summaries, such as the control shard.
func (r *Router) isOlderEpoch(state *store.State, epoch traffic.Epoch) bool {
	return !r.epochs.IsLive(state, epoch) || api.IsOlderEpoch(epoch, r.clock.ReadClock())
}

// findRangeTimeout returns how long another shard may take to sum a range. It leaves the time for a partial answer.
func findRangeTimeout(ctx context.Context) time.Duration {
	remaining := api.HistoryTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	return max(remaining-member.RemoteTimeout, member.RemoteTimeout)
}

// decodeReply also charges the caller for the call. See shardCallCost.
func decodeReply(ctx context.Context, encoded *peerpb.QueryReply) (versionedReply, error) {
	start := time.Now()
	reply, err := query.DecodeShardReply(encoded.Reply)
	querybudget.Charge(ctx, shardCallCost+3*time.Since(start))
	return versionedReply{reply, encoded.Sender.GetCatalogVersion()}, err
}

// findDelay returns the delay of the reads of live epochs from the shard with the given number.
func (r *Router) findDelay(number int) *peer.PeakDelay {
	delay, _ := r.delays.LoadOrStore(number, &peer.PeakDelay{})
	return delay.(*peer.PeakDelay)
}

// noteSender stores sender in newer if its catalog is newer than that of state.
func noteSender(newer *atomic.Pointer[peerpb.Sender], sender *peerpb.Sender, state *store.State) {
	if sender.GetCatalogVersion() > state.Catalog.Version() {
		newer.Store(sender)
	}
}

func (r *Router) describeSender(state *store.State) *peerpb.Sender {
	return &peerpb.Sender{Shard: int32(r.shard), CatalogVersion: state.Catalog.Version()}
}

// QueryShard implements peerpb.CoordinatorServer.
func (r *Router) QueryShard(ctx context.Context, message *peerpb.QueryRequest) (*peerpb.QueryReply, error) {
	request := query.DecodeShardRequest(message.Query)
	err := request.SetDatabases(r.databases)
	if err != nil {
		return nil, err
	}
	if len(message.Pull) > 0 {
		if request.Pull, err = pull.DecodeQuery(message.Pull); err != nil {
			return nil, err
		}
		request.Pull.KeepsPushed = message.KeepsPushed
		ctx = pull.WithCaller(ctx, pull.Caller{Name: message.CallerName, IsPrivileged: message.IsCallerPrivileged})
	}
	if message.IsBudgeted {
		ctx = r.Budget.Attach(ctx)
	}
	minRevision, read := message.MinRevision, newConfirmedRead(r.store.State())
	isFromFollower := int(message.Sender.GetShard()) == r.shard
	if isFromFollower {
		// The follower's barrier is likely to show what this replica has by now.
		minRevision = max(minRevision, read.state.Epoch(request.Epoch).Revision())
	}
	switch {
	case message.IsRange:
		var state *store.State
		if state, err = r.log.ReadState(ctx); err != nil {
			return nil, err
		}
		read = newConfirmedRead(state)
	case minRevision == 0:
		var cancel context.CancelFunc
		ctx, read, cancel = r.startRead(ctx, request.Epoch)
		defer cancel()
	}
	if read.state.Catalog.Version() < message.Sender.GetCatalogVersion() {
		// The barrier may bring the changes, which spares a copy.
		if _, err = read.confirm(); err == nil {
			read.state, err = r.syncer.ReachCatalogVersion(ctx, message.Sender)
		}
		if err != nil {
			return nil, err
		}
	}
	read.isForPeer = true
	reply, err := r.queryOwnShard(ctx, read, request, message.IsRange, !isFromFollower, minRevision)
	if err != nil {
		return nil, err
	}
	reply.Amendments = r.listAmendments(request, message.Sender.GetCatalogVersion())
	sender := &peerpb.Sender{Shard: int32(r.shard), CatalogVersion: reply.catalogVersion}
	return &peerpb.QueryReply{Sender: sender, Reply: query.EncodeShardReply(reply.ShardReply)}, nil
}
