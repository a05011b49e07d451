package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// part is the state of one shard during one query.
type part struct {
	shard Shard
	// reply is the latest one. It is nil from the shard's first failure on, and reason then says why.
	reply  *ShardReply
	reason traffic.Reason
	err    error
	// confirmation is from the latest reply, or nil.
	confirmation *coverage.Confirmation
}

func (p *part) query(ctx context.Context, request *ShardRequest) {
	reply, err := p.shard.Query(ctx, request)
	p.reply = nil
	if err == nil {
		amendments := reply.Amendments
		// Only the first round has a barrier, so a later reply can be from a replica that lacks an amendment.
		if p.confirmation != nil {
			amendments = amendments.Add(p.confirmation.Amendments)
		}
		p.confirmation = &coverage.Confirmation{UnknownHosts: reply.UnknownHosts, Amendments: amendments}
	}
	switch {
	case err != nil:
		p.reason = classifyError(err)
		p.err = err
	case reply.IsMismatched:
		p.reason = traffic.ReasonConfigurationMismatch
	case reply.Coverage.Covered == nil || len(request.Keys) > 0 && len(reply.Ranking.Rows) != len(request.Keys),
		request.IsDense && !reply.Ranking.Rows[0].Dense.Covers(request.Keys[0]):
		p.reason = traffic.ReasonShardUnreachable
		p.err = errors.New("shard reply is incomplete")
	default:
		p.reply = reply
	}
}

// classifyError returns the reason for which the edges of a shard are missing, if its query has failed with err.
func classifyError(err error) traffic.Reason {
	switch {
	case errors.Is(err, ErrPullLimited):
		return traffic.ReasonPullLimited
	case errors.Is(err, ErrNotFound):
		return traffic.ReasonNotRetained
	case errors.Is(err, ErrBadRequest):
		return traffic.ReasonShardRefused
	default:
		return traffic.ReasonShardUnreachable
	}
}

// describeShard returns the facts of the shard in scope. reply is that of scope, or nil.
func (p *part) describeShard(scope aggregate.Scope, reply *ShardReply) coverage.Shard {
	shard := coverage.Shard{Expected: p.shard.Roster().Expect(scope), Reason: p.reason, Confirmation: p.confirmation}
	if reply != nil {
		shard.Counted = &reply.Coverage
	}
	return shard
}

// JoinableShard is a Shard that hosts can join before the catalog lists them.
type JoinableShard interface {
	// IsJoinable is coverage.Shard.IsJoinable.
	IsJoinable(region string, last traffic.Epoch) bool
}

// mayHideJoins reports whether the shard is unreachable, and a host of region can have joined it by last.
func (p *part) mayHideJoins(region string, last traffic.Epoch) bool {
	joinable, isJoinable := p.shard.(JoinableShard)
	return isJoinable && p.reason == traffic.ReasonShardUnreachable && joinable.IsJoinable(region, last)
}

// queryParts sends request to every shard that has not failed. It fails if no shard is
// reachable, or one has other databases or has panicked. A restored copy asks only its own shard, and answers without the others.
func queryParts(ctx context.Context, parts []*part, request *ShardRequest) error {
	var group parallel.WaitGroup
	for _, p := range parts {
		switch {
		case p.reason != "":
		case len(parts) == 1:
			p.query(ctx, request)
		default:
			group.Go(func() { p.query(ctx, request) })
		}
	}
	group.Wait()
	if index := slices.IndexFunc(parts, func(p *part) bool {
		return errors.Is(p.err, ErrDatabaseMismatch) || errors.Is(p.err, errortype.ErrPanicked)
	}); index >= 0 {
		return parts[index].err
	}
	isAsked := func(p *part) bool { return !errors.Is(p.err, errortype.ErrCallerIsCopy) }
	if !slices.ContainsFunc(parts, isAsked) || slices.ContainsFunc(parts, func(p *part) bool { return p.err == nil }) {
		return nil
	}
	// A limit on pulls passes within seconds, whatever the state of the other shards, and the caller can read sample rows instead.
	err := parts[max(slices.IndexFunc(parts, func(p *part) bool { return p.reason == traffic.ReasonPullLimited }), 0)].err
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBadRequest) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

func listReplies(parts []*part) (replies []*ShardReply) {
	for _, p := range parts {
		if p.reply != nil {
			replies = append(replies, p.reply)
		}
	}
	return replies
}

// lookUpRows returns the sum over the shards of each of keys.
func lookUpRows(ctx context.Context, parts []*part, request ShardRequest, keys []traffic.KeyRange) ([]aggregate.Row, error) {
	request.Keys = keys
	if err := queryParts(ctx, parts, &request); err != nil {
		return nil, err
	}
	return sumRows(listReplies(parts), keys), nil
}

// sumRows returns the sum of replies, which have a row for each of keys.
func sumRows(replies []*ShardReply, keys []traffic.KeyRange) []aggregate.Row {
	rows := make([]aggregate.Row, len(keys))
	for i := range rows {
		rows[i].Keys = keys[i]
		for _, reply := range replies {
			addRow(&rows[i], &reply.Ranking.Rows[i])
		}
	}
	return rows
}

func addRow(sum, row *aggregate.Row) {
	if row.Tuple != nil {
		sum.Tuple = row.Tuple
	}
	sum.Estimate = sum.Estimate.Add(row.Estimate)
	sum.Scope = sum.Scope.Add(row.Scope)
	sum.Dense = sum.Dense.Add(row.Dense)
}
