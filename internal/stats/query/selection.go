package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A ranking among many similar keys moves up to minRowBudget rows from every shard, which takes most of a second in
// a large fleet. This file does that once for all queries and coordinators. See journal/shared-rankings.md.

const (
	// selectionTimeout limits a selection, which outlasts the query that has started it.
	selectionTimeout        = 5 * time.Second
	maxCachedSelectionCount = 16
)

// KeySelection is the keys that lead the sum of the shards in one epoch. It is shared, and never modified.
type KeySelection struct {
	Keys []traffic.KeyRange
	// Total and MaxOmittedValue are as in mergedRanking, when the shards gave Replies.
	Total, MaxOmittedValue float64
	// Replies has only the revision, the total and the covered edges of each shard that replied.
	Replies []*ShardReply
}

func sumRevisions(replies []*ShardReply) (sum uint64) {
	for _, reply := range replies {
		sum += reply.Revision
	}
	return sum
}

// sharesSelection reports whether a ranking of summaries may use FetchSelection. That takes only the plain tables, which dashboards ask for.
func (e *Engine) sharesSelection(request *ShardRequest) bool {
	return e.FetchSelection != nil && request.Rows == nil && request.Subset == nil && request.Limit <= MaxLimit && request.RankingLimit == 0 && request.Derivation == Derivation{}
}

// SelectKeys returns the selection for the ranking of summaries that request asks for. It reuses the last one if the
// revisions of that sum to at least minRevision. Otherwise it joins the one that is running, or starts one.
func (e *Engine) SelectKeys(ctx context.Context, request ShardRequest, minRevision uint64) (*KeySelection, error) {
	c, id := e.RankingCache, e.identifyRanking(&request)
	c.mutex.Lock()
	last := c.selections[id]
	c.mutex.Unlock()
	if last != nil && sumRevisions(last.Replies) >= minRevision {
		return last, nil
	}
	results := c.selecting.DoChan(fmt.Sprintf("%#v", id), func() (any, error) {
		ctx, cancel := context.WithTimeout(querybudget.Detach(context.WithoutCancel(ctx)), selectionTimeout)
		defer cancel()
		// DoChan would end the process on a panic.
		var selection *KeySelection
		if err := parallel.Catch(func() (err error) { selection, err = e.computeSelection(ctx, request); return err }); err != nil {
			return nil, err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.selections == nil || len(c.selections) >= maxCachedSelectionCount {
			c.selections = map[rankingID]*KeySelection{}
		}
		c.selections[id] = selection
		return selection, nil
	})
	select {
	case result := <-results:
		if caught, isPanic := errors.AsType[*parallel.Panic](result.Err); isPanic {
			panic(caught)
		}
		selection, _ := result.Val.(*KeySelection)
		return selection, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (e *Engine) computeSelection(ctx context.Context, request ShardRequest) (*KeySelection, error) {
	request.OmitMissing = true
	request.SplitByRegion = false
	parts, first := e.listParts(request.Scope), request
	first.Limit = chooseFirstRoundLimit(request.Limit)
	if err := queryParts(ctx, parts, &first); err != nil {
		return nil, err
	}
	selection := new(KeySelection)
	for _, reply := range listReplies(parts) {
		stripped := &ShardReply{Revision: reply.Revision, Total: reply.Total}
		stripped.Coverage.Covered = reply.Coverage.Covered
		selection.Replies = append(selection.Replies, stripped)
	}
	ranking, err := refineRanking(ctx, parts, request, &first, true)
	if err != nil {
		return nil, err
	}
	gain := computeGain(selection.Replies, listReplies(parts))
	if math.IsInf(gain, 1) {
		return nil, fmt.Errorf("%w: a shard has failed between the rounds of a ranking", ErrUnavailable)
	}
	// A caller can read replicas that are still at selection.Replies. A key that leads there may have been displaced by gain.
	ranking.allowForGain(gain, request.Limit, listReplies(parts))
	selection.Total, selection.MaxOmittedValue = ranking.Total, ranking.maxOmittedValue
	for _, row := range ranking.Rows {
		selection.Keys = append(selection.Keys, row.Keys)
	}
	return selection, nil
}

// rankSelection looks up the keys of a shared selection. parts have replied to a first round. It returns
// false, with parts unchanged, if no selection is of the shards and edges that they cover.
func (e *Engine) rankSelection(ctx context.Context, parts []*part, request ShardRequest) (_ mergedRanking, isRanked bool, _ error) {
	selectKeys := e.FetchSelection
	var selection *KeySelection
	for attempt := 1; ; attempt++ {
		var err error
		resume := querybudget.Pause(ctx)
		selection, err = selectKeys(ctx, request, sumRevisions(listReplies(parts)))
		if resume(); errors.Is(err, errortype.ErrPanicked) {
			return mergedRanking{}, false, err
		} else if err != nil || len(selection.Keys) == 0 || !coversSameShards(selection.Replies, listReplies(parts)) {
			if attempt > 1 {
				return mergedRanking{}, false, ctx.Err()
			}
			selectKeys = e.SelectKeys
			continue
		}
		// A selection that was already running can lack the last summaries. Only a complete answer is worth a further one.
		isComplete := !slices.ContainsFunc(parts, func(p *part) bool { return p.reply == nil || p.reply.Coverage.MissingCount > 0 })
		if !isComplete || attempt == maxAttemptCount || sumRevisions(selection.Replies) >= sumRevisions(listReplies(parts)) {
			break
		}
	}
	rows, err := lookUpRows(ctx, parts, request, selection.Keys)
	rows = slices.DeleteFunc(rows, func(row aggregate.Row) bool { return row.Estimate.Value <= 0 })
	slices.SortFunc(rows, aggregate.CompareRows)
	ranking := mergedRanking{Ranking: aggregate.Ranking{Rows: rows, Total: selection.Total}, maxOmittedValue: selection.MaxOmittedValue}
	if replies := listReplies(parts); err == nil && slices.EqualFunc(selection.Replies, replies, func(a, b *ShardReply) bool { return a.Revision == b.Revision }) && coversSameShards(selection.Replies, replies) {
		e.RankingCache.store(e.identifyRanking(&request), ranking, listRevisions(parts))
	} else {
		ranking.allowForGain(computeGain(selection.Replies, replies), request.Limit, replies)
	}
	return ranking, true, err
}

// coversSameShards reports whether each pair of replies is of one shard. Either may be the later one.
func coversSameShards(first, second []*ShardReply) bool {
	return slices.EqualFunc(first, second, func(a, b *ShardReply) bool {
		return a.Coverage.Covered.AndCardinality(b.Coverage.Covered) == min(a.Coverage.Covered.GetCardinality(), b.Coverage.Covered.GetCardinality())
	})
}
