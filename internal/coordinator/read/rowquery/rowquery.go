// Package rowquery answers one shard's part of a query, or of an export, from its sample rows.
package rowquery

import (
	"context"
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxRankingCount limits the rankings that are counted at once, since the table of each can take 300 MB while it is built.
	maxRankingCount = 2
	// maxAttemptCount limits the reads that start again because expiry or a Raft snapshot has deleted their rows.
	maxAttemptCount = 3
	// maxSummedSectionCount limits the edge-epochs of a shard whose sections a query by labels decodes.
	maxSummedSectionCount = 8 << 20
)

// Reader is safe for concurrent use.
type Reader struct {
	shard int
	// loadDB returns the store's database.
	loadDB   func() *pebble.DB
	rankings *semaphore.Weighted
	cache    countCache
}

// NewReader returns the reader of the shard with the given number.
func NewReader(shard int, loadDB func() *pebble.DB) *Reader {
	return &Reader{shard: shard, loadDB: loadDB, rankings: semaphore.NewWeighted(maxRankingCount)}
}

// retryDeleted repeats read while it fails with rowstore.ErrDeleted.
func retryDeleted[Result any](read func() (Result, error)) (result Result, err error) {
	for range maxAttemptCount {
		if result, err = read(); !errors.Is(err, rowstore.ErrDeleted) {
			return result, err
		}
	}
	return result, fmt.Errorf("%w: %w", query.ErrUnavailable, err)
}

// checkStored refuses fields that rows do not store.
func checkStored(fields traffic.FieldSet) error {
	for _, field := range traffic.Fields() {
		if fields.Contains(field.ID) && samplerow.FindColumns(field.ID) == nil {
			return query.NewBadRequest("sample rows do not store %s", field.Name)
		}
	}
	return nil
}

// describeScope returns the edge-epochs of scope from first to last. roster is the shard's in those epochs.
func (r *Reader) describeScope(state *store.State, roster *aggregate.Roster, scope aggregate.Scope, first, last traffic.Epoch) rowstore.Scope {
	described := rowstore.Scope{
		First: first, Last: last, Selector: scope.Selector,
		AcceptsMap: func(epoch traffic.Epoch, digest uint64) bool {
			return digest == state.Catalog.Schema(epoch).Customers.Digest
		},
	}
	ids := roster.Expect(scope).IDs
	for record := range state.Catalog.ScanRecords(r.shard, first, last) {
		// An edge that has changed its region has a record for each.
		if !ids.Contains(uint32(record.ID)) || scope.Region != "" && record.Region != scope.Region || scope.Selector != nil && !scope.Selector.SelectsEdge(&record.Edge) {
			continue
		}
		described.Members = append(described.Members, rowstore.Member{Edge: &record.Edge, First: record.FirstEpoch, End: record.EndEpoch})
		if scope.Selector != nil && scope.Selector.ReadsInterface(&record.Edge) {
			if described.InterfaceReaders == nil {
				described.InterfaceReaders = roaring.New()
			}
			described.InterfaceReaders.Add(uint32(record.ID))
			described.ExcludesInterfaces = described.ExcludesInterfaces || scope.Selector.ExcludesInterface(&record.Edge)
		}
	}
	return described
}

// Query is query.Shard.Query for a request with Rows. roster is the shard's in the request's epochs.
func (r *Reader) Query(ctx context.Context, state *store.State, roster *aggregate.Roster, request *query.ShardRequest) (*query.ShardReply, error) {
	if !request.Dimension.IsValid() || request.EpochCount < 1 || request.SplitByRegion || request.IsTotal {
		return nil, query.NewBadRequest("the query of sample rows has %s and %d epochs, or is split by region, or reads the totals of groups", request.Dimension, request.EpochCount)
	}
	scope := r.describeScope(state, roster, request.Scope, request.Epoch+1-traffic.Epoch(request.EpochCount), request.Epoch)
	scope.Direction, scope.Fields = request.Direction, request.Rows.Filter.ListFields(request.Dimension)
	for _, condition := range request.Rows.Filter {
		// The rows of an edge that got a map late are right for a customer whom that map has not changed.
		if isPrescribed, values := scope.AcceptsMap, condition.Values; condition.Field.ID == traffic.Customer && values.First == values.Last {
			scope.AcceptsMap = func(epoch traffic.Epoch, digest uint64) bool {
				return isPrescribed(epoch, digest) || state.Catalog.HasSamePackets(epoch, digest, uint32(values.First.Low))
			}
		}
	}
	scope.SkipsSections = scope.Selector != nil && !request.Rows.IsTotalOnly &&
		float64(roster.CountEdgeEpochs(aggregate.Scope{})) > request.Rows.CostShare*maxSummedSectionCount
	if err := checkStored(scope.Fields); err != nil {
		return nil, err
	}
	return retryDeleted(func() (*query.ShardReply, error) {
		selection, err := rowstore.Select(ctx, r.loadDB(), scope)
		if err != nil {
			return nil, err
		}
		count, err := r.countRows(ctx, state, selection, request)
		if err != nil {
			return nil, err
		}
		gapLoads, isTruncated, err := selection.ReadGapLoads(ctx, request.Rows.CostShare)
		if err != nil {
			return nil, err
		}
		view := &aggregate.View{Table: count.Table, Coverage: selection.ProveCoverage(roster.Expect(request.Scope), count, gapLoads), Revision: uint64(selection.CountedCount)}
		if isTruncated {
			view.Coverage.MarkLoadsGuessed()
		}
		reply, err := query.LocalShard{Source: source{request, roster, view, count.Groups}}.Query(ctx, request)
		if err != nil {
			return nil, err
		}
		if total := count.SelectedTotal; total != nil {
			if reply.Total, reply.PacketTotal = total.Packets.Value, total.Packets.Value; request.Measure == traffic.Bytes {
				reply.Total = total.Bytes.Value
			}
		}
		dimension := request.Dimension
		if request.Derivation.Dimension != 0 {
			dimension = request.Derivation.Dimension
		}
		reply.RowTier, reply.Ranking.Rows = count.Tier, count.NarrowRows(reply.Ranking.Rows, dimension, request.Measure)
		return reply, nil
	})
}

// countRows returns the table from which request is answered.
func (r *Reader) countRows(ctx context.Context, state *store.State, selection *rowstore.Selection, request *query.ShardRequest) (*rowstore.Count, error) {
	q := rowstore.Query{Dimension: request.Dimension, Filter: request.Rows.Filter, AddressMask: request.Rows.AddressMask, CostShare: request.Rows.CostShare}
	switch {
	case request.Rows.IsTotalOnly:
		return selection.CountTotal(), nil
	// The lookups of a ranking have its Limit, and read its table. The keys of a derived table select no rows.
	case request.Limit == 0 && request.Derivation.Dimension == 0:
		q.Keys = request.Keys
		return selection.Count(ctx, q)
	}
	key := newCountKey(state, selection, request)
	if count := r.cache.find(key); count != nil {
		return count, nil
	}
	// The steps of a series share the limits of one query.
	if q.CostShare == 1 {
		if err := r.rankings.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.rankings.Release(1)
	}
	count, err := selection.Count(ctx, q)
	if err == nil && q.CostShare == 1 {
		r.cache.store(key, count)
	}
	return count, err
}

// source is the query.Source of one request.
type source struct {
	request *query.ShardRequest
	roster  *aggregate.Roster
	view    *aggregate.View
	groups  map[string]*aggregate.Table
}

// Schema has the request's customer map, since the selection has checked that of each epoch.
func (s source) Schema() sketch.Schema {
	return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{s.request.Dimension}, CustomerMapDigest: s.request.CustomerMapDigest}
}

func (s source) Roster() *aggregate.Roster { return s.roster }

func (s source) ViewDirection(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.View, error) {
	return s.view, nil
}

// ViewGroups implements query.GroupSource.
func (s source) ViewGroups(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.GroupedView, error) {
	return &aggregate.GroupedView{
		Coverage: s.view.Coverage, Revision: s.view.Revision, Scopes: s.view.Scopes, Tables: s.groups,
		FindAbsentScopes: func(string) aggregate.Scopes { return s.view.Scopes },
	}, nil
}
