package server

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const defaultLoadEpochCount = 60

func (s *server) getFleet(ctx context.Context, _ *http.Request, parameters url.Values) (api.FleetView, error) {
	page, err := parseRegionPage(parameters)
	if err != nil {
		return api.FleetView{}, err
	}
	view, err := s.buildFleetView(ctx, parameters)
	if err != nil {
		return view, err
	}
	page.apply(&view)
	if page.includesPlan {
		s.addPlannedAccuracy(ctx, &view)
	}
	s.nameMissingEdges(ctx, &view)
	return view, nil
}

// buildFleetView names no missing edge, which would read the whole roster.
func (s *server) buildFleetView(ctx context.Context, parameters url.Values) (api.FleetView, error) {
	epochCount, err := parseInteger(parameters, "epochs", 1, api.MaxLoadEpochCount, defaultLoadEpochCount)
	if err != nil {
		return api.FleetView{}, err
	}
	epoch, err := parseEpoch(parameters)
	if err != nil {
		return api.FleetView{}, err
	}
	direction, err := traffic.ParseDirection(parameters.Get("direction"))
	if err != nil {
		return api.FleetView{}, newBadRequest("%v", err)
	}
	status, err := s.fetchEpochStatus(ctx, epoch)
	if err != nil {
		return api.FleetView{}, err
	}
	first := max(0, status.Epoch-traffic.Epoch(epochCount)+1)
	rows, err := s.Backend.RegionLoads(ctx, direction, first, status.Epoch)
	if err != nil {
		return api.FleetView{}, err
	}
	budgets, err := s.Backend.ListBudgets(ctx, first, status.Epoch)
	if err != nil {
		return api.FleetView{}, err
	}
	// edgeCounts is indexed like budgets, and counts the whole fleet also in the view of a region.
	edgeCounts := make([]int, len(budgets))
	for _, row := range rows {
		edgeCounts[row.Epoch-first] += row.ExpectedCount
	}
	last := budgets[status.Epoch-first]
	view := api.FleetView{
		Direction:            direction,
		Epoch:                status.Epoch,
		SampleRateBudget:     last.FleetSampleRate(status.ExpectedCount),
		EdgeSampleRateBudget: last.EdgeSampleRate,
		SummaryBytesLimit:    last.SummaryBytes,
		IsBudgetFromPlan:     last.FollowsLoad(),
		Edges:                []api.EdgeLoad{},
	}
	if view.IsBudgetFromPlan {
		// Without a leader there is no plan, and the estimate from the fleet's size stands.
		if cluster, err := s.Backend.Status(ctx, api.StatusOptions{OmitShards: true}); err == nil && cluster.Allocation != nil {
			view.SampleRateBudget = cluster.Allocation.SumDirections().SampleRateBudget
		}
	}
	region := parameters.Get("region")
	if region != "" {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row api.RegionLoad) bool { return row.Region != region })
		if len(rows) == 0 {
			return api.FleetView{}, newBadRequest("region %q has no edges in epoch %d", region, view.Epoch)
		}
		edges, err := s.Backend.EdgeLoads(ctx, direction, view.Epoch, region)
		if err != nil {
			return api.FleetView{}, err
		}
		view.Edges = append(view.Edges, edges...)
		slices.SortFunc(view.Edges, func(a, b api.EdgeLoad) int { return cmp.Compare(a.Edge, b.Edge) })
	}
	arrangeRows(&view, rows, region)
	if status.Partial && status.ExpectedCount == 0 { // No region has a row that could say so.
		view.Timeline[len(view.Timeline)-1].IsRosterUnconfirmed = true
	}
	view.SampleRateBudgets = make([]*float64, len(view.Timeline))
	for index, total := range view.Timeline {
		if offset := total.Epoch - first; !budgets[offset].FollowsLoad() {
			view.SampleRateBudgets[index] = new(budgets[offset].FleetSampleRate(edgeCounts[offset]))
		}
	}
	return view, nil
}

// nameMissingEdges sets IsUnknown and MissingEdges. If a query or the roster fails, the counts stand without names.
func (s *server) nameMissingEdges(ctx context.Context, view *api.FleetView) {
	incomplete := map[string]*api.RegionView{}
	for index := range view.Regions {
		if region := &view.Regions[index]; region.CoveredCount < region.ExpectedCount {
			region.IsUnknown = region.CoveredCount == 0
			incomplete[region.Region] = region
		}
	}
	if len(incomplete) == 0 {
		return
	}
	answer, queryErr := s.probeEpoch(ctx, query.Request{Epoch: &view.Epoch, Direction: view.Direction})
	edges, rosterErr := s.Backend.Roster(ctx)
	if queryErr != nil || rosterErr != nil {
		return
	}
	isMissing := map[string]bool{}
	for _, gap := range answer.Coverage.Missing {
		isMissing[gap.Edge] = true
	}
	for _, edge := range edges {
		if region := incomplete[edge.Region]; region != nil && isMissing[edge.Name] && len(region.MissingEdges) < api.MaxNamedEdgeCount {
			region.MissingEdges = append(region.MissingEdges, edge.Name)
		}
	}
}

// arrangeRows sets Timeline and Regions from rows, of which none is later than v.Epoch.
func arrangeRows(v *api.FleetView, rows []api.RegionLoad, region string) {
	first, isUnconfirmed := v.Epoch, false
	for _, row := range rows {
		first = min(first, row.Epoch)
		isUnconfirmed = isUnconfirmed || row.Epoch == v.Epoch && row.IsRosterUnconfirmed
	}
	for epoch := first; epoch <= v.Epoch; epoch++ {
		v.Timeline = append(v.Timeline, api.RegionLoad{Epoch: epoch, Region: region})
	}
	regions := map[string]api.RegionView{}
	for _, row := range rows {
		total := &v.Timeline[row.Epoch-first]
		total.AddLoad(row.Load)
		total.ExpectedCount += row.ExpectedCount
		total.CoveredCount += row.CoveredCount
		total.DegradedCount += row.DegradedCount
		total.IsRosterUnconfirmed = total.IsRosterUnconfirmed || row.IsRosterUnconfirmed
		total.Partial = total.IsPartial()
		row.Partial = row.IsPartial()

		view, isKnown := regions[row.Region]
		if !isKnown {
			view = api.RegionView{RegionLoad: api.RegionLoad{Epoch: v.Epoch, Region: row.Region}, RecentPackets: make([]*uint64, len(v.Timeline))}
			// This stands if the region has no row in v.Epoch. An unconfirmed roster may lack its edges.
			view.IsRosterUnconfirmed, view.Partial = isUnconfirmed, isUnconfirmed
		}
		if row.Epoch == v.Epoch {
			view.RegionLoad = row
		}
		if !row.Partial {
			view.RecentPackets[row.Epoch-first] = &row.Packets
		}
		regions[row.Region] = view
	}
	v.Regions = slices.AppendSeq([]api.RegionView{}, maps.Values(regions))
	slices.SortFunc(v.Regions, func(a, b api.RegionView) int { return cmp.Compare(a.Region, b.Region) })
}
