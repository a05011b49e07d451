package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Query implements api.Backend.
func (r *Router) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if !request.IsRange() && request.Epoch == nil {
		request.Epoch = new(r.ChooseDefaultEpoch())
	}
	if err := r.confirmSubset(ctx, &request); err != nil {
		return nil, err
	}
	read := r.querySource
	if request.IsRange() {
		read = r.queryWholeRange
	}
	answer, err := read(ctx, request)
	return answer, request.QualifyEmptyScope(err)
}

// querySource answers a result of confirmSubset that has a time.
func (r *Router) querySource(ctx context.Context, request query.Request) (*query.Answer, error) {
	source := r.selectSource(request)
	switch {
	case source == query.SourceRows:
		return r.queryRows(ctx, request)
	case source == query.SourceHistory:
		return r.queryRange(ctx, request)
	case request.IsRange():
		return r.pullRange(ctx, request)
	}
	// The shards are asked while this coordinator's own barrier runs, and again if that has changed what they were asked under.
	ctx, read, cancel := r.startRead(ctx, *request.Epoch)
	defer cancel()
	var answer *query.Answer
	var queryErr error
	if source != query.SourcePull {
		answer, queryErr = r.queryEpoch(ctx, read, request, source)
	}
	state, err := read.confirm()
	if err != nil {
		return nil, err
	}
	if source == query.SourcePull || state.Catalog.Version() != read.state.Catalog.Version() || state.Recovery != read.state.Recovery || *request.Epoch < state.Cutoff {
		return r.queryEpoch(ctx, newConfirmedRead(state), request, source)
	}
	return answer, queryErr
}

// queryEpoch answers a request that has an Epoch.
func (r *Router) queryEpoch(ctx context.Context, read ownRead, request query.Request, source query.SourceKind) (*query.Answer, error) {
	epoch := *request.Epoch
	if err := r.epochs.CheckEnded(epoch); err != nil {
		return nil, err
	}
	if epoch < read.state.Cutoff {
		return nil, epochs.NewExpiredError(epoch, read.state.Cutoff)
	}
	if source == query.SourcePull {
		retained := query.Timeline{Last: traffic.EpochAt(r.clock.ReadClock()) - 1}
		if _, _, err := retained.ResolvePull(epoch.Start(), epoch.End()); err != nil {
			return nil, err
		}
	}
	answer, err := r.queryShards(ctx, read, epoch, 0, request)
	// A shard that is down fails before the client's deadline. One that has not is busy, and its merge serves the next attempt.
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && querybudget.IsAttached(ctx) && source != query.SourcePull && r.isOlderEpoch(read.state, epoch) {
		return nil, fmt.Errorf("%w: a busy shard has not yet merged epoch %d; repeat the query", query.ErrUnavailable, epoch)
	}
	return answer, err
}

// selectSource returns the source of request under the schema of its last epoch.
func (r *Router) selectSource(request query.Request) query.SourceKind {
	epoch := traffic.EpochAt(r.clock.ReadClock())
	if request.Epoch != nil {
		epoch = *request.Epoch
	} else if !request.End.IsZero() {
		epoch = min(epoch, traffic.EpochAt(request.End.Add(-time.Nanosecond)))
	}
	current := r.store.State().Catalog
	request, _ = r.resolveSubset(current, request, epoch) // confirmSubset has reported any error.
	// Without a catalog, every source fails with the same error.
	request.IsPushedOnly = request.IsPushedOnly || current.Version() == 0
	source := request.SelectSource(current.Schema(epoch).SketchSchema())
	if source == query.SourcePull && r.prefersRows(&request) {
		return query.SourceRows
	}
	return source
}

// queryShards answers for epoch from its summaries if rangeCount is 0, and otherwise for the
// rangeCount epochs up to epoch from history. If a shard has a newer catalog, which may
// list a further shard, it copies that catalog and asks again.
func (r *Router) queryShards(ctx context.Context, read ownRead, epoch traffic.Epoch, rangeCount int, request query.Request) (*query.Answer, error) {
	var isCatalogCurrent bool
	read.state, isCatalogCurrent = r.syncer.RefreshCatalog(ctx, read.state, epoch)
	for isRetry := false; ; isRetry = true {
		var newer atomic.Pointer[peerpb.Sender]
		resolved, err := r.resolveSubset(read.state.Catalog, request, epoch)
		if err != nil {
			return nil, err
		}
		answer, err := r.queryCatalog(ctx, read, isCatalogCurrent, epoch, rangeCount, resolved, &newer)
		if err == nil {
			request.FinishAnswer(answer)
			answer.MarkExportTime(findMaxDelay(read.state.Catalog, request.Layer))
		}
		if newer.Load() == nil {
			return answer, err
		}
		state, copyErr := r.syncer.ReachCatalogVersion(ctx, newer.Load())
		if copyErr != nil {
			return nil, copyErr
		}
		// If only one of two shards has answered under a move, its region is in neither reply or in both.
		if isRetry && state.Catalog.FindMoveNumber(catalog.AnyShard) == read.state.Catalog.FindMoveNumber(catalog.AnyShard) {
			return answer, err
		}
		read.state = state
	}
}

// queryCatalog is queryShards under the catalog of read. It stores in newer the sender of a reply that has a newer one.
func (r *Router) queryCatalog(ctx context.Context, read ownRead, isCatalogCurrent bool, epoch traffic.Epoch, rangeCount int, request query.Request, newer *atomic.Pointer[peerpb.Sender]) (*query.Answer, error) {
	state := read.state
	engine, err := r.newEngine(read, request.Layer, epoch, rangeCount, newer)
	if err != nil {
		return nil, err
	}
	queried := history.NewRange(epoch, max(rangeCount, 1))
	var unknownIDs map[uint32]bool
	schemas := state.Catalog.ListSchemas(queried.First, epoch)
	engine.Catalog, unknownIDs = r.describeCustomers(&request, schemas, engine.Customers)
	if len(engine.Catalog.CustomerMaps) > 0 {
		first := queried.First
		if request.Steps.EpochCount > 0 { // A pull has one loss for all the steps.
			first = min(first, request.Steps.First)
		}
		engine.Catalog.CustomerIDs, engine.Catalog.IsScopeTotal = request.ListCountedCustomers(engine.Customers), request.IsScopeTotal()
		engine.Catalog.LoadReassignments = sync.OnceValues(func() (*roaring.Bitmap, bool) {
			return state.Catalog.ListReassignedIDs(first, engine.Customers.Digest())
		})
	}
	uncertainSpans := listUncertainSpans(state, isCatalogCurrent)
	subject := catalog.Subject{
		Region: request.Region, Direction: request.Direction, First: queried.First, Last: epoch,
		IsSplit: request.SplitByRegion || request.HasSubset(), IsByCustomer: len(engine.Catalog.CustomerMaps) > 0,
	}
	if request.Edge != "" {
		subject.IsEdgeEnrolled = func(first, last traffic.Epoch) bool {
			return r.isEdgeEnrolled(state.Catalog, request.Layer, request.Edge, history.NewRange(last, int(last-first)+1))
		}
	}
	engine.Catalog.IsUnconfirmed, engine.Catalog.Amendments = uncertainSpans.Affects(subject), state.Catalog.Amendments()
	engine.IsRegionUnconfirmed = func(region string) bool {
		part := subject
		part.Region = region
		return uncertainSpans.Affects(part)
	}
	engine.Catalog.FindName = func(id traffic.EdgeID) string {
		if edge := state.Catalog.Edge(id); edge != nil {
			return edge.Name
		}
		return fmt.Sprintf("edge %d", id)
	}
	scope := request.BuildScope()
	var emptyNumbers []int
	edgeEpochCount := 0
	for index, number := range state.Catalog.ListLayerShards(request.Layer) {
		count := engine.Shards[index].Roster().CountEdgeEpochs(scope)
		// A host that is refused gets another name than that of an edge scope.
		if edgeEpochCount += count; count == 0 && (request.Edge == "" || state.Catalog.MayEnrollHosts(number)) {
			emptyNumbers = append(emptyNumbers, number)
		}
	}
	// No other host can have the name of an edge that is enrolled in every epoch.
	if request.Edge == "" || edgeEpochCount < queried.EpochCount() {
		engine.EmptyShards = r.confirmEmptyShards(ctx, state, emptyNumbers, request.Region, epoch, newer)
	}
	// A region or an edge is refused if no shard can speak for it, as when its own shard is unreachable. A series keeps its other steps.
	isSilent := func(shard coverage.Shard) bool { return shard.IsJoinable != nil && shard.Confirmation == nil }
	if edgeEpochCount == 0 && scope != (aggregate.Scope{}) && request.Steps.EpochCount == 0 && slices.ContainsFunc(engine.EmptyShards, isSilent) {
		return nil, errortype.Errorf(errortype.ErrPeerUnreachable, "%q has no enrolled edge in %s, and a shard that such a host may have joined does not reply",
			request.FormatRegions()+request.Edge+request.Subset().Labels, engine.FormatEpochs())
	}
	answer, err := engine.Query(ctx, request)
	hasEdges := func(shard query.Shard) bool { return len(shard.Roster().ListEdges(aggregate.Scope{})) > 0 }
	if !slices.ContainsFunc(engine.Shards, hasEdges) && (err != nil || !answer.Partial) {
		return nil, errortype.Errorf(query.ErrEmptyScope, "%w: no edge was enrolled in %s; an edge's first epoch is the one after `sketchmon fleet add`%s",
			query.ErrNotFound, engine.FormatEpochs(), describeOtherLayers(state.Catalog, request.Layer))
	}
	if err != nil {
		return nil, err
	}
	markUnknownCustomers(answer, unknownIDs, engine.Customers)
	if customers := engine.Customers; len(engine.Catalog.CustomerMaps) > 1 && findMaxDelay(state.Catalog, request.Layer) > 0 {
		answer.ListMapChanges = func() []query.MapChange { return listMapChanges(schemas, customers) }
	}
	if (scope.Region != "" || scope.Selector != nil) && findMaxDelay(state.Catalog, request.Layer) > 0 {
		answer.HasRegionChange = slices.ContainsFunc(engine.Shards, func(shard query.Shard) bool {
			return slices.ContainsFunc(shard.Roster().ListEdges(scope), func(edge traffic.Edge) bool {
				return changesRegion(state.Catalog.ListRecordsUntil(edge.ID, epoch), queried.First)
			})
		})
	}
	r.markDroppedRows(answer, request, schemas, engine.Customers)
	r.markDroppedOffsets(answer, request, schemas)
	if err := r.checkBuilds(ctx, answer.Databases); err != nil {
		return nil, err
	}
	return answer, nil
}

// changesRegion reports whether an edge's records, the latest first, have several regions from the epoch first on.
func changesRegion(records []*catalog.Edge, first traffic.Epoch) bool {
	return slices.ContainsFunc(records, func(record *catalog.Edge) bool { return record.EndEpoch > first && record.Region != records[0].Region })
}

// isEdgeEnrolled reports whether current expects an edge with name in layer in each of epochs.
func (r *Router) isEdgeEnrolled(current *catalog.Catalog, layer traffic.Layer, name string, epochs history.Range) bool {
	epochCount := 0
	for _, number := range current.ListLayerShards(layer) {
		epochCount += r.epochs.LoadRangeRoster(current, number, epochs).CountEdgeEpochs(aggregate.Scope{Edge: name})
	}
	return epochCount >= epochs.EpochCount()
}

// newEngine returns the engine of epoch, with a shard for each of the layer's. newer is as in queryCatalog.
func (r *Router) newEngine(read ownRead, layer traffic.Layer, epoch traffic.Epoch, rangeCount int, newer *atomic.Pointer[peerpb.Sender]) (*query.Engine, error) {
	state := read.state
	if err := state.Catalog.CheckCopied(r.shard); err != nil {
		return nil, err
	}
	schema := state.Catalog.Schema(epoch)
	customers, err := r.customers.LoadNames(schema)
	if err != nil {
		return nil, err
	}
	engine := &query.Engine{
		Layer:            layer,
		Epoch:            epoch,
		EpochCount:       rangeCount,
		Schema:           schema.SketchSchema(),
		Contract:         state.Catalog.Contract(epoch),
		FindRegionLabels: state.Catalog.RegionLabels,
		Customers:        customers,
		Databases:        r.databases,
		RankingCache:     &r.rankings,
		CatalogVersion:   state.Catalog.Version(),
		CanReadRows:      true,
		CanPull:          true,
		CanRefine:        rangeCount == 0 && traffic.EpochAt(r.clock.ReadClock())-epoch <= traffic.Epoch(traffic.PullWindow/traffic.EpochDuration),
	}
	for _, number := range state.Catalog.ListLayerShards(layer) {
		engine.Shards = append(engine.Shards, &shardSource{
			router:  r,
			read:    read,
			number:  number,
			roster:  r.epochs.LoadRangeRoster(state.Catalog, number, history.NewRange(epoch, max(rangeCount, 1))),
			isRange: rangeCount > 0,
			newer:   newer,
		})
	}
	if rangeCount == 0 && layer == traffic.DefaultLayer {
		r.shareSelections(engine, state)
	}
	return engine, nil
}
