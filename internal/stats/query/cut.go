package query

import (
	"context"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The scope of an edge that a bundle has delivered is answered from its cut table. That meets the edge's target
// for each single key. It has little of a pair or of a sum of keys, and no small key for a ranking, so those are pulled.

// Omission is what the estimates of a cut table can lack. It is zero for any other table.
type Omission struct{ Key, Sum float64 }

// sumsKeys reports whether a row of p can be a pair, or a sum of keys.
func (p *plan) sumsKeys() bool {
	return p.Dimension.IsPair() || p.Derivation.isSet() || p.Selection != (aggregate.Selection{}) ||
		slices.ContainsFunc(p.Keys, func(keys traffic.KeyRange) bool { return keys.First != keys.Last })
}

// applyOmission sets p.isCutShort, and raises the maxOmittedValue of ranking by what the tables of replies have omitted.
func (p *plan) applyOmission(ranking *mergedRanking, replies []*ShardReply) {
	var omitted Omission
	for _, reply := range replies {
		omitted = Omission{omitted.Key + reply.Omitted.Key, omitted.Sum + reply.Omitted.Sum}
	}
	if omitted == (Omission{}) {
		return
	}
	var lastValue float64
	if len(p.Keys) == 0 && len(ranking.Rows) >= p.Limit {
		lastValue = ranking.Rows[len(ranking.Rows)-1].Estimate.Value
	}
	maxValue := omitted.Key
	if p.isCutShort = len(p.Keys) == 0 && lastValue < omitted.Key; p.sumsKeys() {
		p.isCutShort, maxValue = omitted.Sum > 0, lastValue+omitted.Sum
	}
	if p.isCutShort && len(p.Keys) == 0 {
		ranking.maxOmittedValue = max(ranking.maxOmittedValue, math.Ceil(maxValue))
	}
}

// pullCutAnswer returns the pulled answer to request in place of cut, which is from p, if that is short and the edge replies.
func (e *Engine) pullCutAnswer(ctx context.Context, p *plan, request Request, cut *Answer) *Answer {
	if !p.isCutShort || !e.CanRefine || p.isPushedOnly || p.isAlert || p.isAlternative {
		return cut
	}
	pulled, err := e.queryPulled(ctx, request)
	if err != nil || !pulled.Coverage.HasSameEdges(&cut.Coverage) {
		return cut
	}
	return pulled
}
