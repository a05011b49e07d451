package router

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// allocationTimeout is how long Status waits for the first shard's leader.
const allocationTimeout = 500 * time.Millisecond

// wholeAllocationTimeout replaces allocationTimeout for the plans of all regions, which take 3 MB for 4,000.
const wholeAllocationTimeout = 3 * time.Second

// ReportStatus implements peerpb.CoordinatorServer.
func (r *Router) ReportStatus(context.Context, *emptypb.Empty) (*peerpb.Report, error) {
	return r.newReport(r.store.State()), nil
}

func (r *Router) newReport(state *store.State) *peerpb.Report {
	node := r.replica.Status()
	var unknownEdgeIDs []uint32
	for _, id := range r.ingest.ListUnknownEdges() {
		unknownEdgeIDs = append(unknownEdgeIDs, uint32(id))
	}
	hosts, _ := peercall.UnenrolledHosts.Encode(limitHosts(r.listLocalHosts())) // The type always encodes.
	return &peerpb.Report{
		UnenrolledHosts:    hosts,
		Backup:             r.encodeBackupStatus(),
		SilentShards:       r.reports.ListSilentShards(),
		UnknownShards:      r.reports.ListUnknownShards(),
		UnknownEdgeIds:     unknownEdgeIDs,
		IsStarting:         r.clock.ReadLocalClock().Sub(r.startedAt) < ingest.RecentCallerAge,
		CatalogError:       r.syncer.DescribeSyncFailure(),
		ApiUrl:             r.apiURL,
		FeatureVersion:     uint32(state.FeatureVersion),
		CutoffEpoch:        int64(state.Cutoff),
		HistorySpace:       r.limits.DescribeHistorySpace(),
		HistoryUsage:       r.readUsage(),
		UnendedSpan:        r.describeUnendedSpan(),
		HighestEpoch:       int64(state.HighestEpoch),
		State:              node.State,
		WaitingFor:         node.WaitingFor,
		Generation:         node.Generation,
		Term:               node.Term,
		Leader:             node.Leader,
		AppliedIndex:       node.AppliedIndex,
		ConnectedEdgeCount: int64(r.ingest.ConnectedEdgeCount()),
		ActiveEdgeCount:    int64(r.ingest.CountActiveEdges()),
		RelayedEdgeCounts:  r.ingest.CountRelayedEdges(),
		IsDeferring:        r.ingest.IsDeferring(),
		BacklogCount:       int64(r.ingest.BacklogCount()),
		CatalogVersion:     state.Catalog.Version(),
		UnixNanoseconds:    r.clock.ReadLocalClock().UnixNano(),
	}
}

// Status implements api.Backend.
func (r *Router) Status(ctx context.Context, options api.StatusOptions) (api.Status, error) {
	if err := r.checkScope(ctx, query.FindLayer(ctx), nil, ""); err != nil {
		return api.Status{}, err
	}
	var allocation *allocator.FleetExplanation
	var shardShortfalls []allocator.Shortfall
	var calls parallel.WaitGroup
	if !options.OmitAllocation {
		calls.Go(func() {
			if allocation = r.fetchAllocation(ctx, options.ListsAllRegions); allocation == nil {
				shardShortfalls = r.fetchShardShortfalls(ctx)
			}
		})
	}
	if !options.OmitShards {
		r.reports.RefreshReports(ctx)
	}
	calls.Wait()
	state := r.store.State()
	current := state.Catalog
	own := r.newReport(state)
	schema := current.NewestSchema()
	status := api.Status{
		Name:          r.name,
		Ready:         own.Leader != "" && slices.Contains([]string{"follower", "leader"}, own.State) && current.Version() > 0,
		Sketch:        schema.Sketch,
		Dimensions:    append([]traffic.Dimension{}, schema.Dimensions...),
		Customers:     catalogsync.DescribeCustomerMap(schema),
		DerivedFields: slices.Sorted(maps.Keys(r.databases)),
		Allocation:    allocation,
		Layers:        describeLayers(current),

		ShardShortfalls: shardShortfalls,
		UncertainSpans:  describeUncertainSpans(current),
	}
	if current.Version() > 0 { // An empty catalog says nothing of the cluster.
		status.FeatureVersion = current.FeatureVersion()
	}
	if status.CopyReason = r.activity.DescribeCopy(); status.CopyReason != "" {
		own.State, own.WaitingFor = "copy", r.replica.ListOlderMembers()
		// A drill is ready for queries. Beside the live shard, or after its retirement, a client should ask another coordinator.
		status.Ready = status.Ready && state.Recovery != nil
	}
	if epoch, exists := state.FindUnconfirmedEpoch(); exists {
		status.UnconfirmedEpoch = &epoch
	}
	if options.OmitShards {
		return status, nil
	}
	for _, described := range r.membership.ListShards(current) {
		shardStatus := r.describeShardStatus(current, described, own)
		status.Shards = append(status.Shards, shardStatus)
		if described.Number == catalog.FirstShard {
			status.Leader = shardStatus.Leader
		}
	}
	status.Relays = r.describeRelays(current, status.Shards, own)
	status.UnenrolledHosts = r.listUnenrolledHosts(current)
	status.UnknownEdgeIDs = r.listUnknownEdges(current)
	for _, report := range append(r.listRecentReports(current), own) {
		for _, number := range report.GetUnknownShards() {
			if !slices.Contains(current.ShardNumbers(), int(number)) && !slices.Contains(status.UnknownShards, int(number)) {
				status.UnknownShards = append(status.UnknownShards, int(number))
			}
		}
	}
	slices.Sort(status.UnknownShards)
	return status, nil
}

// fetchAllocation returns nil unless the leader that plans for the layer of ctx replies within allocationTimeout.
func (r *Router) fetchAllocation(ctx context.Context, listsAllRegions bool) *allocator.FleetExplanation {
	timeout := allocationTimeout
	if listsAllRegions {
		timeout = wholeAllocationTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	planner := r.peers.CallLeader(r.store.State().Catalog.FindPlanningShard(query.FindLayer(ctx)))
	allocation, err := peercall.ExplainFleet.Call(ctx, planner, &peerpb.ExplanationRequest{ListsAllRegions: listsAllRegions})
	if err != nil {
		return nil
	}
	if !listsAllRegions { // A leader of release 94e35a2e has not done so.
		allocation = allocation.Summarize()
	}
	return &allocation
}

// fetchShardShortfalls returns the unmet targets of this shard's own plan, if another shard plans for it in the layer of ctx.
func (r *Router) fetchShardShortfalls(ctx context.Context) (shortfalls []allocator.Shortfall) {
	current, layer := r.store.State().Catalog, query.FindLayer(ctx)
	if r.shard == current.FindPlanningShard(layer) || !slices.Contains(current.ListLayerShards(layer), r.shard) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, allocationTimeout)
	defer cancel()
	own, _ := peercall.ExplainFleet.Call(ctx, r.peers.CallLeader(r.shard), &peerpb.ExplanationRequest{}) // A shard without a leader has no plan.
	for _, shortfall := range own.SumDirections().Shortfalls {
		// The shard's summaries alone do not show whether the fleet has missed its target.
		if shortfall.Scope != allocator.ScopeFleet || shortfall.LimitedBy != allocator.ConstraintUnplannedLoad {
			shortfall.Reason = fmt.Sprintf("Shard %d is cut off and keeps to its share. %s", r.shard, shortfall.Reason)
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return shortfalls
}

// listUnknownEdges returns the sorted unknown edges of all coordinators, except those that a coordinator has yet to copy from current.
func (r *Router) listUnknownEdges(current *catalog.Catalog) []traffic.EdgeID {
	ids := r.ingest.ListUnknownEdges()
	for _, report := range r.listRecentReports(current) {
		for _, id := range report.GetUnknownEdgeIds() {
			if current.Edge(traffic.EdgeID(id)) == nil || report.CatalogVersion >= current.Version() {
				ids = append(ids, traffic.EdgeID(id))
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// listRecentReports returns the reports of the other coordinators that are reachable.
func (r *Router) listRecentReports(current *catalog.Catalog) (reports []*peerpb.Report) {
	for _, described := range r.membership.ListShards(current) {
		for _, member := range described.Members {
			if report, isRecent := r.reports.FindRecentReport(member.Name); isRecent {
				reports = append(reports, report.Report)
			}
		}
	}
	return reports
}

func (r *Router) describeShardStatus(current *catalog.Catalog, described catalog.Shard, own *peerpb.Report) api.ShardStatus {
	status := api.ShardStatus{
		Shard:           described.Number,
		EdgeCount:       current.CountEdges()[described.Number],
		Regions:         current.ListRegions(described.Number),
		Coordinators:    []api.CoordinatorStatus{},
		PreferredLeader: current.FindPreferredLeader(described.Number),
		IsStarting:      true,
	}
	reports := map[string]*peerpb.Report{}
	for _, member := range described.Members {
		recent, isReachable := r.reports.FindRecentReport(member.Name)
		report := recent.Report
		if member.Name == r.name {
			report = own
		} else if !isReachable {
			report = &peerpb.Report{State: "unreachable", ApiUrl: recent.GetApiUrl(), IsStarting: true}
		}
		status.IsStarting = status.IsStarting && report.IsStarting
		reports[member.Name] = report
		status.Coordinators = append(status.Coordinators, api.CoordinatorStatus{
			Name:         member.Name,
			Machine:      catalog.FindMachine(member.Name),
			Address:      member.PeerAddress,
			APIURL:       report.ApiUrl,
			State:        report.State,
			WaitingFor:   report.WaitingFor,
			AppliedIndex: report.AppliedIndex,
			Backup:       decodeBackupStatus(report.GetBackup()),
		})
		status.FeatureVersion = max(status.FeatureVersion, int(report.FeatureVersion))
		if report.State == "leader" && report.Term > status.Term {
			status.Leader = member.Name
			status.Term = report.Term
		}
	}
	if described.Number == r.shard { // the local view is newer than any report
		status.Leader = own.Leader
		status.Term = own.Term
		for _, member := range r.replica.Status().Members {
			if index := slices.IndexFunc(status.Coordinators, func(listed api.CoordinatorStatus) bool { return listed.Name == member.Name }); index >= 0 {
				status.Coordinators[index].IsLearner = !member.IsVoter
			}
		}
	}
	status.ConnectedEdgeCount = int(reports[status.Leader].GetConnectedEdgeCount())
	status.CatalogVersion = reports[status.Leader].GetCatalogVersion()
	status.CatalogError = reports[status.Leader].GetCatalogError()
	status.History = r.describeHistory(reports[status.Leader].GetHistoryUsage())
	status.IsDeferring = reports[status.Leader].GetIsDeferring()
	status.BacklogCount = int(reports[status.Leader].GetBacklogCount())
	return status
}

func (r *Router) registerMetrics(registerer prometheus.Registerer) {
	addGauge := func(name, help string, read func() float64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "sketchmon_coordinator_" + name, Help: help}, read)
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("leader", "1 if this coordinator leads its shard.", r.replica.IsLeader)
	addFlag("preferred_leader", "1 if the shard shares its machines, and this coordinator should lead it.",
		func() bool {
			return r.store.State().Catalog.FindPreferredLeader(r.shard) == r.name
		})
	addGauge("clock_offset_seconds", "This machine's clock minus the median of the shard's clocks.",
		func() float64 { return r.clock.ReadLocalClock().Sub(r.clock.ReadClock()).Seconds() })
	addGauge("catalog_version", "Changes applied to this replica's roster, contract, schemas and shard map.",
		func() float64 { return float64(r.store.State().Catalog.Version()) })
	addGauge("refused_hosts", "Hosts that were refused with an authentic join token, and are missing from answers.",
		func() float64 { return float64(len(r.store.State().Catalog.ListRefusedHosts())) })
	addGauge("pending_joins", "Joins that this shard has stored, and that wait for the first shard.",
		func() float64 { return float64(len(r.store.State().PendingJoins)) })
	addGauge("ignored_hosts", "Hosts that have lately presented here a false or leaked join token, or the credential of a removed or unknown edge.",
		func() float64 { return float64(len(r.ingest.ListIgnoredHosts()) + len(r.ingest.ListUnknownEdges())) })
	addGauge("highest_epoch", "The highest epoch for which the shard has accepted a summary.",
		func() float64 { return float64(r.store.State().HighestEpoch) })
	addGauge("cutoff_epoch", "The first epoch whose summaries are retained.",
		func() float64 { return float64(r.store.State().Cutoff) })
}
