package router

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// ExportSamples implements api.SampleExporter. It reads one shard after another, and fails if one does not reply.
func (r *Router) ExportSamples(ctx context.Context, request query.Request, write func(*api.SampleBatch) error) (*api.SampleCoverage, error) {
	if err := r.confirmSubset(ctx, &request); err != nil {
		return nil, err
	}
	// A count of the total validates the request, and has what the catalog and the timeline state about its coverage.
	total := request
	total.Dimension, total.Keys, total.Filters = traffic.Customer, []string{cmp.Or(request.Filters[traffic.Customer], traffic.NoneName)}, nil
	total.Regions, total.Labels = nil, nil // The total of a subset would be read from history.
	total.ShouldReadRows, total.IsTotalOnly, total.OmitMissing = true, true, request.HasSubset()
	totalContext, cancel := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancel()
	answer, err := r.queryRows(totalContext, total)
	if err != nil {
		return nil, err
	}
	// A failure after the first batch can only abort the reply, which names no cause.
	for _, gap := range answer.Coverage.Missing {
		if gap.Reason == traffic.ReasonShardUnreachable && !request.HasSubset() {
			return nil, fmt.Errorf("%w: the shard of edge %q does not reply; repair it, or export the regions of the other shards", query.ErrUnavailable, gap.Edge)
		}
	}
	state := r.store.State()
	customers, err := r.customers.LoadNames(state.Catalog.Schema(answer.Epoch))
	if err != nil {
		return nil, err
	}
	fieldFilters := maps.Clone(request.Filters)
	delete(fieldFilters, traffic.Interface) // The subset has it.
	filter, err := traffic.ParseFilter(fieldFilters, customers)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalidKey, err)
	}
	exported := history.Range{First: traffic.EpochAt(answer.Start), Last: answer.Epoch}
	shardRequest := query.ShardRequest{
		Epoch: exported.Last, Scope: aggregate.Scope{Region: request.Region, Edge: request.Edge}, Direction: request.Direction, Rows: &query.RowQuery{Filter: filter},
	}
	if request.HasSubset() {
		shardRequest.Subset = new(request.Subset())
	}
	var gaps, unobserved []*rowpb.Gap
	hasEdges := false
	for _, number := range state.Catalog.ListLayerShards(request.Layer) {
		edges := r.epochs.LoadRangeRoster(state.Catalog, number, exported).ListEdges(r.bindSelector(state, &shardRequest).Scope)
		if len(edges) == 0 {
			continue
		}
		hasEdges = true
		for first := exported.First; first <= exported.Last; {
			shardRequest.EpochCount = int(exported.Last-first) + 1
			page, err := r.readExportPage(ctx, state, number, &shardRequest)
			if err == nil {
				err = r.writeExportPage(page, number, customers, write)
			}
			if err != nil {
				return nil, fmt.Errorf("export the sample rows of shard %d from epoch %d: %w", number, first, err)
			}
			unobserved = append(unobserved, page.GetUnobserved()...)
			gaps, first = append(gaps, page.GetGaps()...), max(traffic.Epoch(page.GetLastEpoch()), first)+1
		}
	}
	if !hasEdges && request.HasSubset() {
		return nil, request.QualifyEmptyScope(errortype.Errorf(query.ErrEmptyScope, "%w: no edge has the requested regions and labels", query.ErrBadRequest))
	}
	// An unreachable shard that has no enrolled edge of a subset is not read, and may have a host that has joined.
	isUnconfirmed, unmapped := answer.Coverage.IsRosterUnconfirmed || answer.MayLackJoins || request.AreLabelsUnconfirmed, answer.Coverage.UnmappedCustomers
	return &api.SampleCoverage{
		Timing: answer.Timing, Start: answer.Start, End: answer.End, Uncovered: answer.Uncovered, IsRosterUnconfirmed: isUnconfirmed, UnmappedCustomers: unmapped,
		Partial: len(gaps) > 0 || isUnconfirmed || len(unmapped) > 0 || answer.Uncovered.HasExpired(), Gaps: r.joinGaps(gaps), Unobserved: r.joinGaps(unobserved),
	}, nil
}

func (r *Router) readExportPage(ctx context.Context, state *store.State, number int, request *query.ShardRequest) (*rowpb.ExportPage, error) {
	ctx, cancel := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancel()
	message := &peerpb.QueryRequest{Sender: r.describeSender(state), Query: query.EncodeShardRequest(request)}
	reply, err := r.peers.ReadShardWithin(number, api.HistoryTimeout).ExportRows(ctx, message)
	if err != nil {
		return nil, err
	}
	// The page may have an edge that this coordinator's catalog lacks.
	_, err = r.syncer.ReachCatalogVersion(ctx, reply.GetSender())
	return reply.GetPage(), err
}

func (r *Router) writeExportPage(page *rowpb.ExportPage, number int, customers traffic.CustomerNames, write func(*api.SampleBatch) error) error {
	current := r.store.State().Catalog
	edges := map[[2]uint64]traffic.Edge{}
	findEdge := func(id traffic.EdgeID, epoch traffic.Epoch) traffic.Edge {
		key := [2]uint64{uint64(id), uint64(epoch)}
		edge, isCached := edges[key]
		if !isCached {
			edge = current.FindRecord(number, id, epoch)
			edges[key] = edge
		}
		return edge
	}
	for _, batch := range page.GetBatches() {
		rows, err := samplerow.RowLayout.Decode(batch.GetRows(), samplerow.MaxBlockRowCount)
		if err == nil {
			err = write(&api.SampleBatch{First: traffic.Epoch(batch.GetMinute()), Rows: rows, FindEdge: findEdge, Customers: customers, InterfaceNames: page.GetInterfaceNames()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// joinGaps names the edges of gaps, and joins the adjacent gaps of one edge, reason and set of fields.
func (r *Router) joinGaps(gaps []*rowpb.Gap) (joined []api.SampleGap) {
	slices.SortFunc(gaps, func(a, b *rowpb.Gap) int {
		return cmp.Or(cmp.Compare(a.GetEdge(), b.GetEdge()), cmp.Compare(a.GetFirstEpoch(), b.GetFirstEpoch()))
	})
	current := r.store.State().Catalog
	for index, gap := range gaps {
		end := traffic.Epoch(gap.GetEndEpoch()).Start()
		if previous := gaps[max(index-1, 0)]; previous.GetEdge() == gap.GetEdge() && previous.GetReason() == gap.GetReason() &&
			previous.GetFields() == gap.GetFields() && previous.GetEndEpoch() == gap.GetFirstEpoch() {
			joined[len(joined)-1].End = end
			continue
		}
		name := fmt.Sprint("edge ", gap.GetEdge())
		if edge := current.Edge(traffic.EdgeID(gap.GetEdge())); edge != nil {
			name = edge.Name
		}
		var fields []string
		for _, stored := range samplerow.StoredFields {
			if traffic.FieldSet(gap.GetFields()).Contains(stored.Field.ID) {
				fields = append(fields, stored.Field.Name)
			}
		}
		joined = append(joined, api.SampleGap{Edge: name, Start: traffic.Epoch(gap.GetFirstEpoch()).Start(), End: end, Reason: traffic.Reason(gap.GetReason()), Fields: fields})
	}
	return joined
}

// ExportRows implements peerpb.CoordinatorServer.
func (r *Router) ExportRows(ctx context.Context, message *peerpb.QueryRequest) (*peerpb.ExportReply, error) {
	if _, err := r.syncer.ReachCatalogVersion(ctx, message.GetSender()); err != nil {
		return nil, err
	}
	state, err := r.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	loadRoster := func(first, last traffic.Epoch) *aggregate.Roster {
		return r.epochs.LoadRangeRoster(state.Catalog, r.shard, history.Range{First: first, Last: last})
	}
	page, err := r.rows.ExportPage(ctx, state, loadRoster, r.findInterfaceName, r.bindSelector(state, query.DecodeShardRequest(message.GetQuery())))
	r.replica.ReportReadError(err)
	return &peerpb.ExportReply{Sender: r.describeSender(state), Page: page}, err
}
