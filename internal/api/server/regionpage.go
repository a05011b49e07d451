package server

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var fleetParameters = []string{"layer", "direction", "epoch", "epochs", "region", "match", "offset", "limit", "expand"}

// regionPage selects some of FleetView.Regions.
type regionPage struct {
	// match is a lower-case substring of the names.
	match string
	// A limit of 0 selects every region from offset on, by name.
	offset, limit int
	includesPlan  bool
}

func parseRegionPage(parameters url.Values) (page regionPage, _ error) {
	var offsetErr, limitErr error
	page.match, page.includesPlan = strings.ToLower(parameters.Get("match")), parameters.Has("expand")
	page.offset, offsetErr = parseInteger(parameters, "offset", 0, math.MaxInt32, 0)
	page.limit, limitErr = parseInteger(parameters, "limit", 1, math.MaxInt32, 0)
	if page.includesPlan && parameters.Get("expand") != "plan" {
		return page, newBadRequest("expand takes the value plan, not %q", parameters.Get("expand"))
	}
	return page, cmp.Or(offsetErr, limitErr)
}

// rankCoverage returns 0 for a region without a covered edge, 1 for another partial one, and otherwise 2.
func rankCoverage(region api.RegionView) int {
	switch {
	case region.CoveredCount == 0 && region.ExpectedCount > 0:
		return 0
	case region.Partial:
		return 1
	default:
		return 2
	}
}

// apply sets the counts of the matching regions of view, and removes the regions outside p.
func (p regionPage) apply(view *api.FleetView) {
	regions := slices.DeleteFunc(view.Regions, func(region api.RegionView) bool { return !strings.Contains(strings.ToLower(region.Region), p.match) })
	var countByRank [3]int
	for _, region := range regions {
		countByRank[rankCoverage(region)]++
	}
	view.RegionCount, view.UnknownRegionCount, view.PartialRegionCount = len(regions), countByRank[0], countByRank[0]+countByRank[1]
	if p.limit > 0 {
		slices.SortStableFunc(regions, func(a, b api.RegionView) int {
			return cmp.Or(cmp.Compare(rankCoverage(a), rankCoverage(b)), cmp.Compare(b.Packets, a.Packets), cmp.Compare(b.ExpectedCount, a.ExpectedCount))
		})
	}
	regions = regions[min(p.offset, len(regions)):]
	view.Regions = regions[:min(cmp.Or(p.limit, len(regions)), len(regions))]
}

// addPlannedAccuracy sets RegionView.Accuracy. Without a leader there is no plan, and the loads stand alone.
func (s *server) addPlannedAccuracy(ctx context.Context, view *api.FleetView) {
	status, err := s.Backend.Status(ctx, api.StatusOptions{OmitShards: true, ListsAllRegions: true})
	plan := status.Allocation
	if plan != nil && view.Direction == traffic.Egress {
		plan = plan.Egress
	}
	if err != nil || plan == nil {
		return
	}
	accuracies := map[string]*allocator.Accuracy{}
	for index, region := range plan.Regions {
		accuracies[region.Region] = &plan.Regions[index].Accuracy
	}
	for index, region := range view.Regions {
		view.Regions[index].Accuracy = accuracies[region.Region]
	}
}
