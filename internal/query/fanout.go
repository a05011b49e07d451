package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// part is the state of one shard during one query.
type part struct {
	shard Shard
	// edges are those of the shard that are in the scope.
	edges []traffic.Edge
	// reply is the latest one. It is nil from the shard's first failure on, and reason then says why.
	reply  *ShardReply
	reason traffic.Reason
	err    error
}

func (p *part) query(ctx context.Context, request *ShardRequest) {
	reply, err := p.shard.Query(ctx, request)
	p.reply = nil
	switch {
	case err != nil:
		p.reason, p.err = traffic.ReasonShardUnreachable, err
	case reply.IsMismatched:
		p.reason = traffic.ReasonConfigurationMismatch
	case reply.Coverage.Covered == nil || len(request.Keys) > 0 && len(reply.Ranking.Rows) != len(request.Keys):
		p.reason, p.err = traffic.ReasonShardUnreachable, errors.New("shard reply is incomplete")
	default:
		p.reply = reply
	}
}

// queryParts sends request to every shard that has not failed. It fails if no shard is reachable.
func queryParts(ctx context.Context, parts []*part, request *ShardRequest) error {
	var group sync.WaitGroup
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
	if len(parts) == 0 || slices.ContainsFunc(parts, func(p *part) bool { return p.err == nil }) {
		return nil
	}
	err := parts[0].err
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrBadRequest) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrNoQuorum, err)
}

func listReplies(parts []*part) (replies []*ShardReply) {
	for _, p := range parts {
		if p.reply != nil {
			replies = append(replies, p.reply)
		}
	}
	return replies
}

// sumRows adds the replies to a request for keys.
func sumRows(keys []traffic.KeyRange, replies []*ShardReply) []aggregate.Row {
	rows := make([]aggregate.Row, len(keys))
	for i := range rows {
		rows[i].Keys = keys[i]
		for _, reply := range replies {
			row := &reply.Ranking.Rows[i]
			rows[i].Estimate, rows[i].Scope = rows[i].Estimate.Add(row.Estimate), rows[i].Scope.Add(row.Scope)
		}
	}
	return rows
}

// rankParts returns the ranking of the sum of the shards. It starts again if a shard
// changes or fails between the rounds. If they keep changing, the rows still match the
// coverage of the last replies, and only their selection is from an earlier revision.
func rankParts(ctx context.Context, parts []*part, request ShardRequest) (aggregate.Ranking, error) {
	const maxAttemptCount = 3
	listRevisions := func() (revisions []uint64) {
		for _, reply := range listReplies(parts) {
			revisions = append(revisions, reply.Revision)
		}
		return revisions
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := queryParts(ctx, parts, &request); err != nil {
			return aggregate.Ranking{}, err
		}
		replies, revisions := listReplies(parts), listRevisions()
		if len(replies) == 1 {
			return replies[0].Ranking, nil
		}
		ranking, err := refineRanking(ctx, parts, request)
		if err != nil || attemptCount == maxAttemptCount || slices.Equal(revisions, listRevisions()) {
			return ranking, err
		}
	}
}

// refineRanking turns the shards' own rankings into that of their sum, by the uniform
// threshold algorithm of Cao and Wang: a key whose sum reaches the last row's is at least
// that sum over the shard count on some shard.
func refineRanking(ctx context.Context, parts []*part, request ShardRequest) (ranking aggregate.Ranking, err error) {
	replies := listReplies(parts)
	for _, reply := range replies {
		ranking.Total += reply.Ranking.Total
	}
	shardCount := float64(len(replies))
	candidates, cutoff := collectCandidates(replies, request.Limit)
	wider := request
	wider.Limit, wider.MinValue = math.MaxInt, cutoff/shardCount
	if slices.ContainsFunc(replies, func(reply *ShardReply) bool { return len(reply.Ranking.Rows) == request.Limit }) {
		if err := queryParts(ctx, parts, &wider); err != nil {
			return ranking, err
		}
		candidates, cutoff = collectCandidates(listReplies(parts), request.Limit)
	}
	for keys, candidate := range candidates {
		if candidate.sum+(shardCount-candidate.shardCount)*wider.MinValue >= cutoff {
			request.Keys = append(request.Keys, keys)
		}
	}
	if len(request.Keys) == 0 {
		return ranking, nil
	}
	if err := queryParts(ctx, parts, &request); err != nil {
		return ranking, err
	}
	rows := slices.DeleteFunc(sumRows(request.Keys, listReplies(parts)), func(row aggregate.Row) bool { return row.Estimate.Value <= 0 })
	slices.SortFunc(rows, aggregate.CompareRows)
	ranking.Rows = rows[:min(len(rows), request.Limit)]
	return ranking, nil
}

// candidate is the sum of a row over the shards that have listed it.
type candidate struct{ sum, shardCount float64 }

// collectCandidates returns the rows of replies, and a value that each of the limit
// largest sums reaches. It leaves a margin of 1 for the ties of aggregate.CompareRows.
func collectCandidates(replies []*ShardReply, limit int) (map[traffic.KeyRange]candidate, float64) {
	candidates := map[traffic.KeyRange]candidate{}
	for _, reply := range replies {
		for _, row := range reply.Ranking.Rows {
			previous := candidates[row.Keys]
			candidates[row.Keys] = candidate{previous.sum + row.Estimate.Value, previous.shardCount + 1}
		}
	}
	if len(candidates) < limit {
		return candidates, 0
	}
	sorted := slices.SortedFunc(maps.Values(candidates), func(a, b candidate) int { return cmp.Compare(b.sum, a.sum) })
	return candidates, max(sorted[limit-1].sum-1, 0)
}
