package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// seriesConcurrency overlaps the round trips of a series' points to other shards.
const seriesConcurrency = 32

// readExtent returns the times for which history can answer request.
func (r *Router) readExtent(ctx context.Context, request *query.Request) (*store.State, history.Extent, error) {
	// A host that joins after the default epoch was chosen can make that epoch unfinished on a follower.
	defaultEpoch := r.ChooseDefaultEpoch()
	state, err := r.log.ReadState(ctx)
	// A copy of the catalog that has no edge may be that of a shard which has yet to reach the first.
	if err == nil && state.Catalog.FindLayerFirstEpoch(request.Layer) > r.epochs.FindFinishedEpoch(state) {
		var isCurrent bool
		if state, isCurrent = r.syncer.RefreshCatalog(ctx, state, r.epochs.FindFinishedEpoch(state)); !isCurrent && r.shard != catalog.FirstShard {
			err = fmt.Errorf("%w: shard %d has not yet copied an enrollment, and cannot reach the first shard", errortype.ErrNotReady, r.shard)
		}
	}
	if err != nil {
		return nil, history.Extent{}, err
	}
	counted := history.Range{
		First: state.Catalog.FindLayerFirstEpoch(request.Layer),
		Last:  max(r.epochs.FindFinishedEpoch(state), defaultEpoch),
	}
	if counted.First > counted.Last {
		return nil, history.Extent{}, errortype.Errorf(query.ErrEmptyScope, "%w: no edge was enrolled in any finished epoch%s",
			query.ErrNotFound, describeOtherLayers(state.Catalog, request.Layer))
	}
	prunedEpoch, err := r.findPrunedEpoch(state)
	if err != nil {
		return nil, history.Extent{}, err
	}
	counted.First = findLayerOrigin(state.Catalog, prunedEpoch, request.Layer, request.Start)
	resolved, err := r.resolveSubset(state.Catalog, *request, counted.Last)
	if request = &resolved; err != nil {
		return nil, history.Extent{}, err
	}
	retention := r.limits.FindRetention()
	// A shard that has or had a shorter retention stores fewer epochs than this shard's retention implies.
	storedCount := max(counted.Last+1-r.findHighestCutoff(state, request.Layer), 0)
	extent := history.NewExtent(counted, time.Duration(min(storedCount, traffic.Epoch(retention.Summaries/traffic.EpochDuration)))*traffic.EpochDuration,
		r.listUsages(state.Catalog, request.Layer)...)
	if readsOneField(request) {
		extent = extent.IncludeArchive()
	}
	switch {
	// A group's count of one customer has that customer as both its filter and its key.
	case !request.Dimension.IsKeptWhole() || len(request.Filters) > 0 && (!request.HasSubset() || !readsOneField(request)):
	case request.ReadsTotalsTable(), request.Region == "" && !request.SplitByRegion && !request.HasSubset():
		var db pebble.Reader
		if r.isInLayer(state.Catalog, request.Layer) {
			db = r.store.HistoryDB()
		}
		extent, err = extent.IncludeReports(db, retention.Reports)
		r.replica.ReportReadError(err)
	case state.Catalog.FeatureVersion() >= catalog.FourthFeatureVersion:
		var zone *time.Location
		if zone, err = epochs.FindBillingZone(state); zone != nil {
			extent = extent.IncludeDays(zone, retention.Reports)
		}
	}
	// Another shard may retain earlier periods, but this roster lacks their edges.
	return state, extent.ExcludeBefore(prunedEpoch), err
}

// findHighestCutoff returns the highest retention cutoff that any shard of layer is known to have.
func (r *Router) findHighestCutoff(state *store.State, layer traffic.Layer) (highest traffic.Epoch) {
	if r.isInLayer(state.Catalog, layer) {
		highest = state.Cutoff
	}
	for _, number := range state.Catalog.ListLayerShards(layer) {
		for _, member := range state.Catalog.Shard(number).Members {
			report, _ := r.reports.FindRecentReport(member.Name) // A cutoff never falls, so any age will do.
			highest = max(highest, traffic.Epoch(report.GetCutoffEpoch()))
		}
	}
	return highest
}

// isExtentOutdated reports whether a shard of layer has evicted a period of extent, so that a read which has failed or is partial should start again.
func (r *Router) isExtentOutdated(ctx context.Context, state *store.State, layer traffic.Layer, extent history.Extent) bool {
	return ctx.Err() == nil && extent.HasEvictions(r.listUsages(state.Catalog, layer)...)
}

// queryRange answers a request that has a Start and an End.
func (r *Router) queryRange(ctx context.Context, request query.Request) (*query.Answer, error) {
	state, extent, err := r.readExtent(ctx, &request)
	if err != nil {
		return nil, err
	}
	resolved, isRetained := extent.Resolve(request.Start, request.End)
	if !isRetained {
		return nil, fmt.Errorf("%w: history covers %s to %s", query.ErrNotFound, extent.First.Start().Format(time.RFC3339), extent.Last.End().Format(time.RFC3339))
	}
	answer, err := r.queryShards(ctx, newConfirmedRead(state), resolved.Last, resolved.EpochCount(), request)
	if (err != nil || answer.Partial) && r.isExtentOutdated(ctx, state, request.Layer, extent) {
		return r.queryRange(ctx, request)
	}
	if err == nil {
		query.Timeline{First: extent.Origin, Last: extent.Last}.MarkUncovered(answer, request.Start, request.End)
	}
	return answer, err
}

// queryHistory answers for this shard's part of a range.
func (r *Router) queryHistory(ctx context.Context, state *store.State, request *query.ShardRequest) (*query.ShardReply, error) {
	for {
		reply, err := r.readHistory(ctx, state, request)
		if !errors.Is(err, history.ErrReplaced) {
			return reply, err
		}
	}
}

// readHistory is one attempt of queryHistory.
func (r *Router) readHistory(ctx context.Context, state *store.State, request *query.ShardRequest) (reply *query.ShardReply, err error) {
	defer func() { r.replica.ReportReadError(err) }()
	keys, selection := request.SelectStoredKeys()
	isFleetOnly := request.Scope.Region == "" && !request.SplitByRegion && request.Subset == nil
	var periods []aggregate.TotalsPeriod
	if request.ReadsTotalsTable() {
		roster := r.epochs.LoadRangeRoster(state.Catalog, r.shard, history.NewRange(request.Epoch, request.EpochCount))
		keys, isFleetOnly = aggregate.ListTotalKeys(roster.ListEdges(request.Scope)), true
		if periods, err = r.readMovedTotals(ctx, state, roster, request); err != nil {
			return nil, err
		}
	}
	snapshot, err := r.epochs.NewHistoryReader(state.Catalog).OpenSnapshot(ctx, history.Request{
		Range:         history.NewRange(request.Epoch, request.EpochCount),
		Schema:        state.Catalog.Schema(request.Epoch).SketchSchema(),
		Direction:     request.Direction,
		Dimension:     request.Dimension,
		Keys:          keys,
		Selection:     selection,
		Limit:         cmp.Or(request.RankingLimit, request.Limit),
		IsFleetOnly:   isFleetOnly,
		ReadsOnlySums: request.ReadsOnlySums(),
	})
	switch {
	case errors.Is(err, history.ErrExpired):
		return nil, fmt.Errorf("%w: %w", query.ErrNotFound, err)
	case errors.Is(err, history.ErrNotCounted):
		return nil, fmt.Errorf("%w: %s: %w", query.ErrBadRequest, request.Dimension, err)
	case err != nil:
		return nil, err
	}
	defer snapshot.Close()
	if reply, err = (query.LocalShard{Source: dividedSnapshot{snapshot, periods}}).Query(ctx, request); err == nil {
		reply.IsRounded = snapshot.IsRounded()
	}
	return reply, err
}

// Series implements api.Backend.
func (r *Router) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	if err := r.confirmSubset(ctx, &request.Request); err != nil {
		return api.Series{}, err
	}
	r.waitForExactEnd(ctx, &request.Request)
	request.HasEdges = func() bool { return r.hasEndedEdgeEpochs(request.Request) }
	if source := r.selectSource(request.BuildCountRequest()); source == query.SourcePull {
		return r.pullSeries(ctx, request)
	} else if source == query.SourceRows {
		return r.buildRowSeries(ctx, request)
	}
	return r.buildHistorySeries(ctx, request)
}

func (r *Router) buildHistorySeries(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	state, extent, err := r.readExtent(ctx, new(request.BuildCountRequest()))
	if err != nil {
		return api.Series{}, err
	}
	if request.IsStepDefault {
		request.Step = max(request.Step, extent.FindShortestStep(request.Start))
	}
	source := api.SeriesSource{
		Timeline:    query.Timeline{First: extent.Origin, Last: extent.Last},
		Concurrency: seriesConcurrency,
		QueryStep: func(ctx context.Context, step query.Request) (*query.Answer, error) {
			resolved, isRetained := extent.Resolve(step.Start, step.End)
			if !isRetained || !resolved.First.Start().Equal(step.Start) || !resolved.Last.End().Equal(step.End) {
				return nil, query.ErrNotFound
			}
			return r.queryShards(ctx, newConfirmedRead(state), resolved.Last, resolved.EpochCount(), step)
		},
	}
	series, err := source.BuildSeries(ctx, request)
	if (err != nil || series.Partial) && r.isExtentOutdated(ctx, state, request.Layer, extent) {
		return r.buildHistorySeries(ctx, request)
	}
	return series, err
}

// hasEndedEdgeEpochs reports whether the scope of request has an edge in an epoch of its range that can be queried by now.
func (r *Router) hasEndedEdgeEpochs(request query.Request) bool {
	state := r.store.State()
	last := min(traffic.EpochAt(request.End.Add(-time.Nanosecond)), r.epochs.FindFinishedEpoch(state))
	selector := r.findSelector(state.Catalog, request.Subset())
	for edge := range state.Catalog.ScanRecords(catalog.AnyShard, traffic.EpochAt(request.Start), last) {
		if isInScope(&request, selector, &edge.Edge) && state.Catalog.Shard(edge.Shard).Layer.Name == request.Layer {
			return true
		}
	}
	return false
}

// isInScope reports whether request, whose subset has selector, selects edge.
func isInScope(request *query.Request, selector *aggregate.Selector, edge *traffic.Edge) bool {
	return cmp.Or(request.Region, edge.Region) == edge.Region && cmp.Or(request.Edge, edge.Name) == edge.Name && selector.SelectsEdge(edge)
}
