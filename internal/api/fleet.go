package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const defaultLoadEpochCount = 60

// FleetView is the load, work and coverage of the fleet or of one region, up to an epoch.
type FleetView struct {
	Epoch traffic.Epoch `json:"epoch"`
	// SampleRateBudget limits the whole fleet's sampled packets per second, and
	// EdgeSampleRateBudget those of one edge. Both come from the current contract.
	SampleRateBudget     float64 `json:"sample_rate_budget"`
	EdgeSampleRateBudget float64 `json:"edge_sample_rate_budget"`
	SummaryBytesLimit    int     `json:"summary_bytes_limit"`
	// Timeline holds the totals of the fleet or region, for consecutive epochs that end with Epoch.
	Timeline []RegionLoad `json:"timeline"`
	Regions  []RegionView `json:"regions"`
	// Edges is empty unless a region was selected.
	Edges []EdgeLoad `json:"edges"`
}

// RegionView is a region in FleetView.Epoch.
type RegionView struct {
	RegionLoad
	// RecentPackets has one element per element of FleetView.Timeline. It is nil
	// for an epoch that is not fully covered, so that a gap never reads as a dip.
	RecentPackets []*uint64 `json:"recent_packets"`
}

func (s *server) getFleet(ctx context.Context, _ *http.Request, parameters url.Values) (FleetView, error) {
	epochCount, err := parseInteger(parameters, "epochs", 1, MaxLoadEpochCount, defaultLoadEpochCount)
	if err != nil {
		return FleetView{}, err
	}
	epoch, err := parseEpoch(parameters)
	if err != nil {
		return FleetView{}, err
	}
	status, err := s.fetchEpochStatus(ctx, epoch)
	if err != nil {
		return FleetView{}, err
	}
	rows, err := s.Backend.RegionLoads(ctx, max(0, status.Epoch-traffic.Epoch(epochCount)+1), status.Epoch)
	if err != nil {
		return FleetView{}, err
	}
	current, err := s.Backend.Contract(ctx)
	if err != nil {
		return FleetView{}, err
	}
	view := FleetView{
		Epoch:                status.Epoch,
		SampleRateBudget:     current.Budgets.FleetSampleRate(status.ExpectedCount),
		EdgeSampleRateBudget: current.Budgets.EdgeSampleRate,
		SummaryBytesLimit:    current.Budgets.SummaryBytes,
		Edges:                []EdgeLoad{},
	}
	region := parameters.Get("region")
	if region != "" {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row RegionLoad) bool { return row.Region != region })
		if len(rows) == 0 {
			return FleetView{}, newBadRequest("region %q has no edges in epoch %d", region, view.Epoch)
		}
		edges, err := s.Backend.EdgeLoads(ctx, view.Epoch, region)
		if err != nil {
			return FleetView{}, err
		}
		view.Edges = append(view.Edges, edges...)
		slices.SortFunc(view.Edges, func(a, b EdgeLoad) int { return cmp.Compare(a.Edge, b.Edge) })
	}
	view.arrangeRows(rows, region)
	return view, nil
}

// arrangeRows sets Timeline and Regions from rows, of which none is later than v.Epoch.
func (v *FleetView) arrangeRows(rows []RegionLoad, region string) {
	first := v.Epoch
	for _, row := range rows {
		first = min(first, row.Epoch)
	}
	for epoch := first; epoch <= v.Epoch; epoch++ {
		v.Timeline = append(v.Timeline, RegionLoad{Epoch: epoch, Region: region})
	}
	regions := map[string]RegionView{}
	for _, row := range rows {
		total := &v.Timeline[row.Epoch-first]
		total.add(row.Load)
		total.ExpectedCount += row.ExpectedCount
		total.CoveredCount += row.CoveredCount
		total.DegradedCount += row.DegradedCount

		view, isKnown := regions[row.Region]
		if !isKnown {
			view = RegionView{RegionLoad{Epoch: v.Epoch, Region: row.Region}, make([]*uint64, len(v.Timeline))}
		}
		if row.Epoch == v.Epoch {
			view.RegionLoad = row
		}
		if !row.IsPartial() {
			view.RecentPackets[row.Epoch-first] = &row.Packets
		}
		regions[row.Region] = view
	}
	v.Regions = slices.AppendSeq([]RegionView{}, maps.Values(regions))
	slices.SortFunc(v.Regions, func(a, b RegionView) int { return cmp.Compare(a.Region, b.Region) })
}
