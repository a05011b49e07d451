package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Engine answers requests about one epoch, or one range of epochs. It has no state of
// its own: it is cheap to build for each request, and safe for concurrent use.
type Engine struct {
	// Epoch is the last of EpochCount epochs. An EpochCount of 0 means 1.
	Epoch      traffic.Epoch
	EpochCount int
	Schema     sketch.Schema
	Contract   contract.Contract
	// FindRegionLabels selects among Contract.Overrides. If it is nil, no region has labels.
	FindRegionLabels func(region string) traffic.Labels
	// Customers names customer IDs: the epoch's map, or any later one.
	Customers *customer.Map
	// Databases give the derived fields.
	Databases geo.Databases
	// Layer is that of Shards.
	Layer traffic.Layer
	// Shards have disjoint rosters in each epoch. Only those with an edge in a request's scope are queried.
	Shards []Shard
	// Catalog and EmptyShards are facts about one request. EmptyShards have no edge in its scope.
	Catalog     coverage.Catalog
	EmptyShards []coverage.Shard
	// IsRegionUnconfirmed, if set, replaces Catalog.IsUnconfirmed in each of Answer.Regions.
	IsRegionUnconfirmed func(region string) bool
	// CatalogVersion is that of the catalog from which the other fields are.
	CatalogVersion uint64
	// RankingCache, if set, is shared by the engines of one cluster.
	RankingCache *RankingCache
	// FetchSelection, if set, calls SelectKeys on the one coordinator that does so for all. It needs RankingCache.
	FetchSelection func(ctx context.Context, request ShardRequest, minRevision uint64) (*KeySelection, error)
	// IsUnlimited lifts MaxKeyCount and MaxLimit, and makes a Limit of 0 list every key.
	IsUnlimited bool
	// CanPull states that Shards answer a ShardRequest that has a Pull.
	CanPull bool
	// CanReadRows states that they answer one that has Rows.
	CanReadRows bool
	// CanRefine states that Shards do so for Epoch alone, that the edges retain it, and that the caller sums no results.
	CanRefine bool
}

// Query answers request, ignoring its Epoch, Start and End. A shard that fails makes the
// answer partial. If every shard of the scope fails, Query returns the first one's error,
// wrapped in ErrUnavailable unless it wraps one of this package's errors.
func (e *Engine) Query(ctx context.Context, request Request) (*Answer, error) {
	ctx, stop := querybudget.Measure(ctx)
	defer stop()
	resolved, err := request.ResolveSubset(e.Schema)
	if err != nil {
		return nil, err
	}
	answer, err := e.queryResolved(ctx, resolved)
	if err == nil {
		request.FinishAnswer(answer)
	}
	return answer, err
}

// queryResolved is Query for a result of ResolveSubset.
func (e *Engine) queryResolved(ctx context.Context, request Request) (*Answer, error) {
	switch source := request.SelectSource(e.Schema); {
	case source == SourceRows && !e.CanReadRows:
		return nil, fmt.Errorf("%w: only a cluster stores sample rows", ErrNotFound)
	case source == SourceRows:
		return e.queryRows(ctx, request)
	case source == SourcePull && e.CanPull:
		return e.queryPulled(ctx, request)
	}
	p, err := e.buildPlan(&request)
	if err != nil {
		return nil, err
	}
	answer, err := e.answerPlan(ctx, p, &request)
	if err != nil {
		return nil, err
	}
	return e.pullCutAnswer(ctx, p, request, answer), nil
}

func (e *Engine) answerPlan(ctx context.Context, p *plan, request *Request) (_ *Answer, err error) {
	parts := e.listParts(p.Scope)
	scopeName := NameScope(p.Scope)
	if facts := e.collectFacts(p, p.Scope); len(parts) == 0 && p.Scope != (aggregate.Scope{}) && !facts.IsRosterUnconfirmed() {
		return nil, errortype.Errorf(ErrEmptyScope, "%w: %s in %s", ErrBadRequest, describeEmptyScope(request), e.FormatEpochs())
	}

	abridgesGaps := request.AbridgesGaps && countEdges(parts, p.Scope) > coverage.MaxUnabridgedEdgeCount
	p.AbridgesGaps = abridgesGaps && p.EpochCount == 1
	var ranking mergedRanking
	var shardFailure error
	switch {
	case p.groupLimit > 0, len(p.Keys) == 0 && p.Subset != nil:
		ranking, err = e.rankGroups(ctx, parts, p)
	case len(p.Keys) == 0 && request.MinRankedValue > 0 && len(parts) > 1 && e.EpochCount == 0 && p.Pull == nil && p.Rows == nil && !p.Derivation.isSet():
		ranking, err = e.rankLargeKeys(ctx, parts, p.ShardRequest, request.MinRankedValue)
	case len(p.Keys) == 0:
		ranking, err = e.rankParts(ctx, parts, p.ShardRequest)
	default:
		ranking.Rows, err = lookUpRows(ctx, parts, p.ShardRequest, p.Keys)
		if request.AcceptsNoShard && errors.Is(err, errortype.ErrPeerUnreachable) {
			ranking.Rows, shardFailure, err = sumRows(nil, p.Keys), err, nil
		}
	}
	if err != nil {
		return nil, err
	}

	p.applyOmission(&ranking, listReplies(parts))
	if request.BoundsAbsentKeys && len(p.Keys) == 0 && len(ranking.Rows) < cmp.Or(p.groupLimit, p.Limit) {
		ranking.maxOmittedValue = max(ranking.maxOmittedValue, boundAbsentKey(listReplies(parts)))
	}
	p.rankingTotal = max(p.rankingTotal, ranking.Total)
	ranking.Total = p.rankingTotal
	p.rankedKeys = nil
	for i := range ranking.Rows {
		row := &ranking.Rows[i]
		if p.Pull != nil {
			p.rankedKeys = append(p.rankedKeys, row.Keys)
		}
		if row.Tuple != nil {
			p.dictionary[row.Keys.First] = *row.Tuple
		}
	}

	answer := &Answer{
		Epoch:              e.Epoch,
		Start:              (e.Epoch + 1 - traffic.Epoch(p.EpochCount)).Start(),
		End:                e.Epoch.End(),
		Layer:              e.Layer,
		Scope:              scopeName,
		Region:             request.Region,
		Edge:               request.Edge,
		Direction:          request.Direction,
		Dimension:          traffic.NamedDimension{Dimension: request.Dimension},
		Filters:            NormalizeFilters(request.Filters),
		Measure:            p.Measure,
		Confidence:         contract.Confidence,
		Databases:          p.builds,
		RanksCandidates:    len(p.Keys) == 0 && p.groupLimit == 0 && !e.Schema.ListsKeys(),
		IsReplaceable:      e.CanRefine && p.Pull == nil && p.Dimension.IsPair() && !p.SplitByRegion && !p.isPushedOnly,
		MaxOmittedEstimate: ranking.maxOmittedValue,
		ShardFailure:       shardFailure,
	}
	answer.MayOmitKeys = answer.RanksCandidates || answer.MaxOmittedEstimate > 0
	if answer.Source = SourceSummaries; e.EpochCount > 0 {
		answer.Source = SourceHistory
	}
	if p.Measure == traffic.Bytes {
		answer.ByteLayer = traffic.LinkLayer
	}
	for _, reply := range listReplies(parts) {
		answer.Revision += reply.Revision
		answer.RowTier = max(answer.RowTier, reply.RowTier)
		answer.CutOff += reply.CutOff
		answer.Total += reply.Total
		answer.IsCut = answer.IsCut || reply.Omitted != Omission{}
		answer.IsRounded = answer.IsRounded || reply.IsRounded
	}
	facts := e.collectFacts(p, p.Scope)
	for _, part := range parts {
		facts.Shards = append(facts.Shards, part.describeShard(p.Scope, part.reply))
		answer.MayLackJoins = answer.MayLackJoins || part.mayHideJoins(p.Scope.Region, e.Epoch)
	}
	options := coverage.Options{Measure: p.Measure, OmitMissing: request.OmitMissing, ExpandEdges: request.ExpandEdges, AbridgesGaps: abridgesGaps, IsRange: request.IsRange()}
	if e.RankingCache != nil {
		options.Cache = &e.RankingCache.joins
	}
	if answer.Coverage, err = coverage.Decide(facts, options); err != nil {
		return nil, err
	}
	isUpperUnknown := request.IsRestricted && e.restrictBounds(p, ranking.Rows)
	answer.Coverage.IsLoadUnknown = answer.Coverage.IsLoadUnknown || isUpperUnknown // A percentile then takes the step as a gap.
	answer.Partial = answer.Coverage.IsPartial()
	if len(p.Keys) == 0 && !p.isAlert && !request.IsRestricted && len(e.Catalog.CustomerIDs) == 0 {
		answer.markReassignedKeys(listReplies(parts))
	}
	targets := e.findTargets(p, p.Scope, listReplies(parts))
	answer.Target = targets.scope
	answer.Results = e.buildResults(p, ranking.Ranking, targets)
	if request.IncludesRows {
		answer.Rows = p.narrowRows(ranking.Rows, answer.Results, request.IsRestricted)
	}
	e.refineResults(ctx, p, parts, ranking.Ranking, targets, answer)
	for index := range answer.Results {
		answer.Results[index].IsUpperUnknown = isUpperUnknown
	}
	markUncoveredResults(p, parts, answer)
	markGuessedShare(p, parts, answer)
	if p.SplitByRegion {
		answer.Regions, err = e.splitByRegion(p, parts)
	}
	return answer, err
}

// collectFacts returns the facts about scope, apart from those of the shards that are queried.
func (e *Engine) collectFacts(p *plan, scope aggregate.Scope) coverage.Facts {
	return coverage.Facts{
		Region:  scope.Region,
		Edge:    scope.Edge,
		First:   e.Epoch + 1 - traffic.Epoch(p.EpochCount),
		Last:    e.Epoch,
		Catalog: e.Catalog,
		Shards:  slices.Clip(e.EmptyShards),
	}
}

// FormatEpochs returns text such as "epoch 7" or "epochs 2 to 7".
func (e *Engine) FormatEpochs() string {
	if e.EpochCount > 1 {
		return fmt.Sprintf("epochs %d to %d", e.Epoch+1-traffic.Epoch(e.EpochCount), e.Epoch)
	}
	return fmt.Sprintf("epoch %d", e.Epoch)
}

// splitByRegion returns the answers of the regions by name. In a range, a region can belong to one shard after another.
func (e *Engine) splitByRegion(p *plan, parts []*part) (answers []RegionAnswer, err error) {
	owners := map[string][]*part{}
	for _, part := range parts {
		for _, region := range part.shard.Roster().Regions() {
			owners[region] = append(owners[region], part)
		}
	}
	for _, region := range slices.Sorted(maps.Keys(owners)) {
		scope := aggregate.Scope{Region: region}
		answer := RegionAnswer{Region: region, Results: []Result{}}
		facts := e.collectFacts(p, scope)
		if e.IsRegionUnconfirmed != nil {
			facts.Catalog.IsUnconfirmed = e.IsRegionUnconfirmed(region)
		}
		var replies []*ShardReply
		for _, part := range owners[region] {
			var reply *ShardReply
			if part.reply != nil {
				reply = part.reply.Regions[region]
			}
			if facts.Shards = append(facts.Shards, part.describeShard(scope, reply)); reply != nil {
				replies = append(replies, reply)
				answer.Total += reply.Total
			}
		}
		decided, err := coverage.Decide(facts, coverage.Options{OmitMissing: true})
		if err != nil {
			return nil, err
		}
		answer.Partial, answer.ExpectedCount, answer.CoveredCount = decided.IsPartial(), decided.ExpectedCount, decided.CoveredCount
		answer.CoveredIDs = decided.CoveredIDs
		if len(replies) > 0 {
			answer.Results = e.buildResults(p, aggregate.Ranking{Rows: sumRows(replies, p.Keys)}, e.findTargets(p, scope, replies))
		}
		for index := 0; index < len(answer.Results) && decided.CoveredEdgeEpochCount == 0 && answer.Partial; index++ {
			answer.Results[index].markUncovered()
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// listParts returns a part for each shard that has an edge in scope.
func (e *Engine) listParts(scope aggregate.Scope) (parts []*part) {
	for _, shard := range e.Shards {
		if len(shard.Roster().ListEdges(scope)) > 0 {
			parts = append(parts, &part{shard: shard})
		}
	}
	return parts
}

// countEdges counts an edge once for each of parts that has it in scope.
func countEdges(parts []*part, scope aggregate.Scope) (edgeCount int) {
	for _, part := range parts {
		edgeCount += len(part.shard.Roster().ListEdges(scope))
	}
	return edgeCount
}
