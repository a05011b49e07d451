package query

import (
	"context"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// rankLargeKeys is rankParts for Request.MinRankedValue. It fills the rows after the keys of at least minValue with
// those that lead the shards' own rankings, and so needs no wider round among many small keys of similar size.
func (e *Engine) rankLargeKeys(ctx context.Context, parts []*part, request ShardRequest, minValue float64) (ranking mergedRanking, _ error) {
	first := request
	first.Limit, first.OmitMissing = chooseFirstRoundLimit(request.Limit), true
	if err := queryParts(ctx, parts, &first); err != nil {
		return ranking, err
	}
	replies := listReplies(parts)
	candidates := collectCandidates(replies, &first)
	if candidates.unlistedUpper >= minValue || len(candidates.listed) == 0 {
		return e.rankParts(ctx, parts, request)
	}
	var keys []traffic.KeyRange
	ranking.maxOmittedValue = candidates.unlistedUpper
	for index, listed := range candidates.listed {
		if index < request.Limit || listed.upper >= minValue {
			keys = append(keys, listed.keys)
		} else {
			ranking.maxOmittedValue = max(ranking.maxOmittedValue, listed.upper)
		}
	}
	rows, err := lookUpRows(ctx, parts, request, keys)
	rows = slices.DeleteFunc(rows, func(row aggregate.Row) bool { return row.Estimate.Value <= 0 })
	slices.SortFunc(rows, aggregate.CompareRows)
	if ranking.Rows = rows[:min(len(rows), request.Limit)]; len(rows) > request.Limit {
		ranking.maxOmittedValue = max(ranking.maxOmittedValue, rows[request.Limit].Estimate.Value)
	}
	for _, reply := range replies {
		ranking.Total += reply.Ranking.Total
	}
	ranking.maxOmittedValue = math.Round(ranking.maxOmittedValue)
	ranking.allowForGain(computeGain(replies, listReplies(parts)), request.Limit, listReplies(parts))
	return ranking, err
}
