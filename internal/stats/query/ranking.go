package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// RankingCache remembers which keys led the sum of several shards, so that a repeated top
// request takes one short round. The zero value is empty, and nil remembers nothing.
// It is safe for concurrent use.
type RankingCache struct {
	mutex    sync.Mutex
	rankings map[rankingID]cachedRanking
	// selections has the last result of Engine.SelectKeys, and selecting its running calls.
	selections map[rankingID]*KeySelection
	selecting  singleflight.Group
	joins      coverage.JoinCache
}

const (
	maxCachedRankingCount = 64
	// minRowBudget is the least number of rows that a shard may list for one ranking. A key that
	// no shard lists has at most 1/minRowBudget of the traffic, which is below the default floor.
	minRowBudget = 1 << 14
	// In the first round of a ranking of summaries, a shard lists firstRoundFactor times the requested rows, within
	// these limits. That usually makes the second round needless, and often the third. See journal/query-speed.md.
	firstRoundFactor, minFirstRoundLimit, maxFirstRoundLimit = 4, 128, 2048
	// A lookup includes spareRowCount keys beyond the finalists, so that the summaries that arrive meanwhile seldom void it.
	spareRowCount = 32
	// maxAttemptCount limits the attempts at a ranking whose shards change. The last is made only for a complete answer.
	maxAttemptCount = 3
)

// mergedRanking is the ranking of the sum of the shards.
type mergedRanking struct {
	aggregate.Ranking
	// maxOmittedValue is 0 if the rows are the largest keys. Otherwise it is the largest estimate that a key without
	// a row can have: too many keys were about equal to compare them all, one may own the traffic of a split prefix,
	// or summaries have arrived since the keys were selected.
	maxOmittedValue float64
	isSingleRound   bool
	// margin is what a key that was not looked up must gain to reach the last row.
	margin float64
}

// rankingID is the catalog, and the fields of a ShardRequest, that determine a ranking.
// Its epochCount is that of the Engine, which tells the summaries of an epoch from its history.
type rankingID struct {
	catalogVersion    uint64
	layer             traffic.Layer
	epoch             traffic.Epoch
	epochCount, limit int
	scope             aggregate.Scope
	direction         traffic.Direction
	dimension         traffic.Dimension
	measure           traffic.Measure
	selection         aggregate.Selection
	derivation        Derivation
}

func (e *Engine) identifyRanking(request *ShardRequest) rankingID {
	return rankingID{
		catalogVersion: e.CatalogVersion, layer: e.Layer, epoch: request.Epoch, epochCount: e.EpochCount, limit: request.Limit,
		scope: request.Scope, direction: request.Direction, dimension: request.Dimension, measure: request.Measure,
		selection: request.Selection, derivation: request.Derivation,
	}
}

func chooseFirstRoundLimit(limit int) int {
	return max(limit, min(max(firstRoundFactor*limit, minFirstRoundLimit), maxFirstRoundLimit))
}

type cachedRanking struct {
	keys                   []traffic.KeyRange
	total, maxOmittedValue float64
	// valueSum is the result of sumValues for the rows of keys.
	valueSum float64
	// revisions is the result of listRevisions for which keys is the ranking.
	revisions []int64
	// isStable is set once revisions have lasted for two rounds. Until then, they are likely to be outdated.
	isStable bool
}

func (c *RankingCache) load(id rankingID) cachedRanking {
	if c == nil {
		return cachedRanking{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.rankings[id]
}

func (c *RankingCache) store(id rankingID, ranking mergedRanking, revisions []int64) {
	if c == nil {
		return
	}
	cached := cachedRanking{total: ranking.Total, maxOmittedValue: ranking.maxOmittedValue, valueSum: sumValues(ranking.Rows), revisions: revisions}
	for _, row := range ranking.Rows {
		cached.keys = append(cached.keys, row.Keys)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rankings == nil || len(c.rankings) >= maxCachedRankingCount {
		c.rankings = map[rankingID]cachedRanking{}
	}
	cached.isStable = !ranking.isSingleRound || slices.Equal(c.rankings[id].revisions, revisions)
	c.rankings[id] = cached
}

func sumValues(rows []aggregate.Row) (sum float64) {
	for i := range rows {
		sum += rows[i].Estimate.Value
	}
	return sum
}

// listRevisions returns the revision of each shard's latest reply, or -1 if it has failed.
func listRevisions(parts []*part) []int64 {
	revisions := slices.Repeat([]int64{-1}, len(parts))
	for i, p := range parts {
		if p.reply != nil {
			revisions[i] = int64(p.reply.Revision)
		}
	}
	return revisions
}

// computeGain returns the most that a key has gained from the replies earlier to the replies later,
// which is the traffic of the added summaries. It is infinite if a shard or an edge was lost.
func computeGain(earlier, later []*ShardReply) (gain float64) {
	if len(earlier) != len(later) {
		return math.Inf(1)
	}
	for index, reply := range earlier {
		if covered := reply.Coverage.Covered; covered.AndCardinality(later[index].Coverage.Covered) < covered.GetCardinality() {
			return math.Inf(1)
		}
		gain += math.Abs(later[index].Total - reply.Total)
	}
	return gain
}

// rankParts returns the ranking of the sum of the shards, and leaves its replies in parts.
func (e *Engine) rankParts(ctx context.Context, parts []*part, request ShardRequest) (mergedRanking, error) {
	ranking, err := e.rankEstimates(ctx, parts, request)
	if err == nil && request.Derivation.BoundsSplitPrefixes {
		ranking.maxOmittedValue = max(ranking.maxOmittedValue, e.boundOmittedSplitKeys(ctx, parts, request, ranking.Rows))
	}
	return ranking, err
}

// boundOmittedSplitKeys returns the largest estimate of a key outside rows, were it given each split prefix that it may
// own, or 0 if no such key would have a row. rows is the ranking of rankedParts. After a failure, it returns their total.
func (e *Engine) boundOmittedSplitKeys(ctx context.Context, rankedParts []*part, request ShardRequest, rows []aggregate.Row) float64 {
	var parts []*part
	var total, minListedValue float64
	for _, ranked := range rankedParts {
		if ranked.reply != nil {
			parts = append(parts, &part{shard: ranked.shard})
			total += ranked.reply.Total
		}
	}
	if len(rows) == request.Limit {
		// The attribution that raises an omitted key can lower a row.
		minListedValue = math.Inf(1)
		for index := range rows {
			minListedValue = min(minListedValue, max(math.Round(rows[index].Estimate.Value-rows[index].Scope.SplitExcess), 0))
		}
	}
	// One further row makes this ranking reach a key outside rows.
	request.Limit, request.RankingLimit = len(rows)+1, request.Limit
	request.Derivation.AddsSplitLoss, request.OmitMissing = true, true
	possible, err := e.rankEstimates(ctx, parts, request)
	if err != nil || math.IsInf(computeGain(listReplies(rankedParts), listReplies(parts)), 1) {
		return math.Round(total)
	}
	isListed := make(map[traffic.KeyRange]bool, len(rows))
	for index := range rows {
		isListed[rows[index].Keys] = true
	}
	maxValue := possible.maxOmittedValue
	if index := slices.IndexFunc(possible.Rows, func(row aggregate.Row) bool { return !isListed[row.Keys] }); index >= 0 {
		maxValue = max(maxValue, math.Round(possible.Rows[index].Estimate.Value))
	}
	if maxValue <= minListedValue {
		return 0
	}
	return maxValue
}

// rankEstimates returns the ranking of the sum of the shards. It starts again if a shard fails between the rounds,
// or gains enough to change the selection. If the shards keep changing, the rows still match the coverage of the
// last replies. Their selection is then from an earlier revision, and maxOmittedValue allows for what has changed since.
func (e *Engine) rankEstimates(ctx context.Context, parts []*part, request ShardRequest) (mergedRanking, error) {
	if len(parts) <= 1 {
		err := queryParts(ctx, parts, &request)
		if replies := listReplies(parts); len(replies) == 1 {
			return mergedRanking{Ranking: replies[0].Ranking}, nil
		}
		return mergedRanking{}, err
	}
	id := e.identifyRanking(&request)
	if cached := e.RankingCache.load(id); len(cached.keys) > 0 && cached.isStable {
		rows, err := lookUpRows(ctx, parts, request, cached.keys)
		// A roll-up of history changes the estimates of a range, but not its revision.
		if err != nil || slices.Equal(listRevisions(parts), cached.revisions) && (e.EpochCount == 0 || sumValues(rows) == cached.valueSum) {
			slices.SortFunc(rows, aggregate.CompareRows)
			return mergedRanking{Ranking: aggregate.Ranking{Rows: rows, Total: cached.total}, maxOmittedValue: cached.maxOmittedValue}, err
		}
	}
	first := request
	// History ranks reduced tables, and a pull's second round names the rows of its first.
	isExact := e.EpochCount == 0 && request.Pull == nil
	if isExact {
		first.Limit = chooseFirstRoundLimit(request.Limit)
	} else {
		first.OmitMissing = true // The answer has the coverage of the last round only.
	}
	for attempt := 1; ; attempt++ {
		if err := queryParts(ctx, parts, &first); err != nil {
			return mergedRanking{}, err
		}
		if attempt == 1 && isExact && e.sharesSelection(&request) && collectCandidates(listReplies(parts), &first).needsWiderRound(request.Limit) {
			if ranking, isRanked, err := e.rankSelection(ctx, parts, request); isRanked || err != nil {
				return ranking, err
			}
		}
		replies, revisions := listReplies(parts), listRevisions(parts)
		ranking, err := refineRanking(ctx, parts, request, &first, isExact)
		switch gain := computeGain(replies, listReplies(parts)); {
		case err != nil:
		// The revision of a pull is its number of edge-epochs, which two rounds with different edges can share.
		case slices.Equal(listRevisions(parts), revisions) && !math.IsInf(gain, 1):
			e.RankingCache.store(id, ranking, revisions)
		case isExact && gain < ranking.margin:
			ranking.Total += gain
		case attempt == 1, attempt < maxAttemptCount && !slices.ContainsFunc(parts, func(p *part) bool { return p.reply == nil || p.reply.Coverage.MissingCount > 0 }):
			continue
		default:
			ranking.allowForGain(gain, request.Limit, listReplies(parts))
		}
		return ranking, err
	}
}

// allowForGain widens the bounds of a ranking of up to limit rows, whose keys were selected before
// computeGain added gain. No key can exceed the total of replies, which are the last ones.
func (r *mergedRanking) allowForGain(gain float64, limit int, replies []*ShardReply) {
	var total float64
	for _, reply := range replies {
		total += reply.Total
	}
	r.Total = max(r.Total, min(r.Total+gain, total))
	if gain == 0 {
		return
	}
	if len(r.Rows) == limit {
		r.maxOmittedValue = max(r.maxOmittedValue, r.Rows[limit-1].Estimate.Value)
	}
	r.maxOmittedValue = math.Round(min(r.maxOmittedValue+gain, total))
}

// refineRanking turns the shards' own rankings into that of their sum, by the uniform
// threshold algorithm of Cao and Wang: a key whose sum reaches the last row's is at least
// that sum over the shard count on some shard.
//
// Among many equal keys, an exact ranking has to move them all. So each message has a budget
// of rows, and the result states how large a key it can have missed.
//
// The shards have replied to first. isExact states that those rows are the ones that a lookup would give.
func refineRanking(ctx context.Context, parts []*part, request ShardRequest, first *ShardRequest, isExact bool) (ranking mergedRanking, err error) {
	replies := listReplies(parts)
	for _, reply := range replies {
		ranking.Total += reply.Ranking.Total
	}
	rowBudget, rankingLimit := math.MaxInt, cmp.Or(request.RankingLimit, request.Limit)
	if rankingLimit <= MaxLimit {
		rowBudget = max(minRowBudget, 2*request.Limit*len(parts))
	}
	candidates := collectCandidates(replies, first)
	if candidates.needsWiderRound(request.Limit) {
		isExact = false
		wider := request
		wider.Limit, wider.RankingLimit = rowBudget, rankingLimit
		wider.MinValue = candidates.findCutoff(request.Limit) / float64(len(replies))
		wider.OmitMissing = true
		if err := queryParts(ctx, parts, &wider); err != nil {
			return ranking, err
		}
		candidates = collectCandidates(listReplies(parts), &wider)
	}
	finalists, maxOtherValue := candidates.selectFinalists(request.Limit, rowBudget)
	if len(finalists) == 0 {
		ranking.maxOmittedValue = math.Round(maxOtherValue)
		return ranking, queryParts(ctx, parts, &request)
	}
	var rows []aggregate.Row
	if isExact {
		rows = sumListedRows(replies, finalists)
	}
	otherUpper := math.Inf(1)
	if ranking.isSingleRound = rows != nil; rows == nil {
		if isExact {
			finalists, otherUpper = candidates.addSpareKeys(finalists)
		}
		rows, err = lookUpRows(ctx, parts, request, finalists)
	}
	rows = slices.DeleteFunc(rows, func(row aggregate.Row) bool { return row.Estimate.Value <= 0 })
	slices.SortFunc(rows, aggregate.CompareRows)
	ranking.Rows = rows[:min(len(rows), request.Limit)]
	lastValue := 0.0
	if len(rows) >= request.Limit {
		lastValue = rows[request.Limit-1].Estimate.Value
		ranking.margin = lastValue - otherUpper - 1
	}
	// A tie with the last row is no omission.
	if math.Round(maxOtherValue) > math.Round(lastValue) {
		ranking.maxOmittedValue = math.Round(maxOtherValue)
	}
	return ranking, err
}

// sumListedRows returns the sum of each of keys over the rankings in replies, or nil if any lacks one.
func sumListedRows(replies []*ShardReply, keys []traffic.KeyRange) []aggregate.Row {
	indexes := make(map[traffic.KeyRange]int, len(keys))
	rows := make([]aggregate.Row, len(keys))
	for index, key := range keys {
		indexes[key], rows[index].Keys = index, key
	}
	for _, reply := range replies {
		listedCount := 0
		for position := range reply.Ranking.Rows {
			if index, isFinalist := indexes[reply.Ranking.Rows[position].Keys]; isFinalist {
				addRow(&rows[index], &reply.Ranking.Rows[position])
				listedCount++
			}
		}
		if listedCount < len(keys) {
			return nil
		}
	}
	return rows
}
