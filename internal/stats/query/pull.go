package query

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ErrPullLimited indicates a pull that a coordinator refuses, to keep the edges within their limits (HTTP 429).
var ErrPullLimited = errortype.ErrPullLimited

// Steps describes the series that a Request is one step of, so that one pull serves all its steps.
type Steps struct {
	First, Last traffic.Epoch
	// EpochCount is the length of a whole step. It is 0 outside a series.
	EpochCount int
}

// FindFirstPulledEpoch returns the oldest epoch that a pull reaches. A reply is valid only beside its committed summary.
func (t Timeline) FindFirstPulledEpoch() traffic.Epoch {
	return max(t.First, t.FirstStored, t.Last+1-traffic.Epoch(pull.MaxEpochCount))
}

// ResolvePull returns the epochs that overlap the time from start up to end, as far as a pull reaches them.
func (t Timeline) ResolvePull(start, end time.Time) (last traffic.Epoch, epochCount int, err error) {
	first := max(traffic.EpochAt(start), t.FindFirstPulledEpoch())
	if last = min(traffic.EpochAt(end.Add(-time.Nanosecond)), t.Last); last < first {
		return 0, 0, fmt.Errorf("%w: this query is pulled from the edges' samples, which cover %s to %s",
			ErrNotFound, t.FindFirstPulledEpoch().Start().Format(time.RFC3339), t.Last.End().Format(time.RFC3339))
	}
	return last, int(last-first) + 1, nil
}

// planSamples returns the plan of a table that has the dimension of request and only the samples that filter selects,
// and the engine that answers it. It leaves in request what that engine applies to the table.
func (e *Engine) planSamples(request *Request) (_ *Engine, _ *plan, filter traffic.Filter, _ error) {
	narrowScope := e.newScopeNarrower(*request)
	sampleDimension, sampleFilters, remainder, err := request.SplitDerived()
	if err != nil {
		return nil, nil, nil, err
	}
	if filter, err = traffic.ParseFilter(sampleFilters, e.Customers); err != nil {
		return nil, nil, nil, fmt.Errorf("%w: %w", ErrInvalidKey, err)
	}
	*request = remainder
	sampled := *e
	sampled.Schema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{sampleDimension}}
	sampled.RankingCache = nil
	sampled.Contract.Watches = nil
	p, err := sampled.buildPlan(request)
	if err != nil {
		return nil, nil, nil, err
	}
	p.narrowScope = narrowScope
	if len(filter) > 0 && len(p.Keys) == 0 {
		// This selects every key, and has the ranking bound their sum instead of using the unfiltered total.
		p.Selection.HasValues = true
		p.Selection.LastValue = math.MaxUint64
	}
	return &sampled, p, filter, nil
}

// queryPulled answers request from the edges' samples.
func (e *Engine) queryPulled(ctx context.Context, request Request) (*Answer, error) {
	return CountPrefixes(request, func(mask traffic.AddressMask, request Request) (*Answer, error) {
		return e.pullMasked(ctx, mask, request)
	})
}

// pullMasked is queryPulled for a request whose prefixes of dst_addr are in mask.
func (e *Engine) pullMasked(ctx context.Context, mask traffic.AddressMask, request Request) (*Answer, error) {
	filters := request.Filters
	pulled, p, filter, err := e.planSamples(&request)
	switch {
	case err != nil:
		return nil, err
	case request.SplitByRegion && e.EpochCount > 1:
		return nil, NewBadRequest("a pulled range cannot be split by region; query one region, or one epoch")
	case request.Selector.GroupsByInterface() && (request.Steps.EpochCount > 0 || len(p.Dimension.Fields()) == traffic.MaxFieldCount):
		return nil, NewBadRequest("a pulled series, or a pull of %d fields, cannot group by interfaces or their labels; filter by one instead", traffic.MaxFieldCount)
	case request.Steps.EpochCount > 0 && request.IsDerived():
		return nil, NewBadRequest("a series cannot combine %s or %s with a pull; select the source rows, or count each range instead", traffic.SrcASN, traffic.SrcCountry)
	}
	p.Pull = &pull.Query{
		First:       e.Epoch + 1 - traffic.Epoch(p.EpochCount),
		EpochCount:  p.EpochCount,
		Direction:   p.Direction,
		Dimension:   p.Dimension,
		Filter:      filter,
		AddressMask: mask,
	}
	// If the edges have also pushed these counts, a pull can only refine them, and loses no edge.
	p.Pull.KeepsPushed = len(p.Keys) > 0 && p.EpochCount == 1 && request.Steps.EpochCount == 0 && len(filter) == 0 && p.Subset == nil &&
		e.Schema.IsCounted(p.Dimension) && e.Schema.ListsKeys()
	// An edge cannot select the keys of a derived table.
	if !p.Derivation.isSet() {
		p.Pull.SetKeys(p.Keys)
	}
	if steps := request.Steps; steps.EpochCount > 0 {
		p.Pull.First = steps.First
		p.Pull.EpochCount = int(steps.Last-steps.First) + 1
		p.Pull.StepEpochCount = steps.EpochCount
		if err := p.Pull.SetSeriesKeys(p.Keys); err != nil {
			return nil, NewBadRequest("%v", err)
		}
	}
	start := time.Now()
	answer, err := pulled.answerPlan(ctx, p, &request)
	if err != nil {
		return nil, err
	}
	deadline, hasDeadline := ctx.Deadline()
	hasTimeForRound := !hasDeadline || time.Until(deadline) > time.Since(start)
	if len(p.Keys) == 0 && p.EpochCount == 1 && !p.Derivation.isSet() && hasTimeForRound {
		answer = pulled.refineTop(ctx, p, &request, answer)
	}
	answer.Source, answer.IsPulled = SourcePull, true
	answer.Filters = NormalizeFilters(filters)
	return answer, nil
}

// refineTop pulls the keys of coarse again, without the others, if one that may be above the floor
// misses its target. The replies then have room for those keys with little or no rounding. It
// returns coarse unless the second pull covers the same edges: an edge that only it covers may have a larger key.
func (e *Engine) refineTop(ctx context.Context, p *plan, request *Request, coarse *Answer) *Answer {
	missesTarget := func(result Result) bool { return !result.MeetsTarget && result.Upper >= coarse.Target.Floor }
	if coarse.Target == nil || len(coarse.Results) > pull.MaxKeyCount || !slices.ContainsFunc(coarse.Results, missesTarget) {
		return coarse
	}
	refined := *p
	query := *p.Pull
	query.SetKeys(p.rankedKeys)
	refined.Pull = &query
	refined.dictionary = maps.Clone(p.dictionary)
	answer, err := e.answerPlan(ctx, &refined, request)
	if err != nil || !answer.Coverage.HasSameEdges(&coarse.Coverage) {
		return coarse
	}
	answer.MayOmitKeys, answer.MaxOmittedEstimate = coarse.MayOmitKeys, coarse.MaxOmittedEstimate
	answer.markRoundedRanking(len(coarse.Results), coarse.Results[len(coarse.Results)-1].Estimate)
	return answer
}

// AnswerFromRound is Shard.Query for a request with a Pull, which round has merged. roster is that of the request's epochs.
func AnswerFromRound(ctx context.Context, round *pull.Round, roster *aggregate.Roster, request *ShardRequest) (*ShardReply, error) {
	source, err := round.Select(roster, request.Epoch, request.EpochCount)
	if err != nil {
		return nil, err
	}
	return LocalShard{Source: source}.Query(ctx, request)
}
