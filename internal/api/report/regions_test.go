package report_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// manyRegionsBackend answers for every region as for fra. The keys of a region in unmet have a large variance.
type manyRegionsBackend struct {
	*apitest.Backend
	unmet   map[string]bool
	queried sync.Map
	// unsampledTotal, unless 0, is the total of each region in unmet, which then lists no key.
	unsampledTotal float64
}

func (b *manyRegionsBackend) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	region := request.Region
	if region != "" {
		b.queried.Store(region, true)
		request.Region = "fra"
	}
	answer, err := b.Backend.Query(ctx, request)
	if err != nil || !b.unmet[region] {
		return answer, err
	}
	coarse := *answer
	if b.unsampledTotal > 0 {
		coarse.Total, coarse.Rows, coarse.Results = b.unsampledTotal, nil, nil
	}
	coarse.Rows = slices.Clone(coarse.Rows)
	for index := range coarse.Rows {
		coarse.Rows[index].Estimate.Variance = 1e15
	}
	return &coarse, nil
}

func (*manyRegionsBackend) EdgeLoads(context.Context, traffic.Direction, traffic.Epoch, string) ([]api.EdgeLoad, error) {
	return nil, nil
}

func TestVerdictChecksTheCoarsestOfManyRegions(t *testing.T) {
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{{}}}
	for index := range 300 {
		load := api.RegionLoad{Region: fmt.Sprint(index), Load: api.Load{Packets: 1e6, SampledPackets: 1e5}, ExpectedCount: 1, CoveredCount: 1}
		fleet.Regions = append(fleet.Regions, api.RegionView{RegionLoad: load})
	}
	fleet.Regions[298].SampledPackets, fleet.Regions[299].RoundingVariance = 10, 1e9
	shared := apitest.NewBackend(t)
	for _, test := range []struct {
		unmet                    map[string]bool
		checksAllRegions         bool
		queriedCount, unmetCount int
		outcome                  report.Outcome
	}{
		{nil, false, 64, 0, report.OutcomeUnknown},
		{nil, true, 300, 0, report.OutcomeMet},
		{map[string]bool{"298": true, "299": true}, false, 128, 2, report.OutcomeUnmet},
		{map[string]bool{"200": true}, false, 64, 0, report.OutcomeUnknown},
		{map[string]bool{"200": true}, true, 300, 1, report.OutcomeUnmet},
	} {
		backend := &manyRegionsBackend{Backend: shared, unmet: test.unmet}
		verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{ChecksAllRegions: test.checksAllRegions})
		testkit.RequireNoError(t, err)
		queriedCount := 0
		for range backend.queried.Range {
			queriedCount++
		}
		check := verdict.Checks[2]
		if check.Outcome != test.outcome || check.CheckedScopeCount != test.queriedCount%300 {
			t.Errorf("%+v: the outcome is %s, with checked_scope_count %d", test, check.Outcome, check.CheckedScopeCount)
		}
		if queriedCount != test.queriedCount || check.ScopeCount != 300 || check.UnmetScopeCount != test.unmetCount || strings.Contains(check.Note, fmt.Sprint("The ", queriedCount)) == test.checksAllRegions {
			t.Errorf("%+v: %d regions were queried, and the check is %+v", test, queriedCount, check)
		}
	}
}

// A total within the floor's absolute error bounds every key closely enough.
func TestVerdictOfARegionWithoutSamples(t *testing.T) {
	fleet := api.FleetView{Epoch: apitest.LastEpoch, Timeline: []api.RegionLoad{{}}}
	for _, name := range []string{"sampled", "unsampled"} {
		fleet.Regions = append(fleet.Regions, api.RegionView{RegionLoad: api.RegionLoad{Region: name, Load: api.Load{Packets: 1e4}, ExpectedCount: 1, CoveredCount: 1}})
	}
	for total, expected := range map[float64]report.Outcome{10_000: report.OutcomeUnmet, 20: report.OutcomeMet} {
		backend := &manyRegionsBackend{Backend: apitest.NewBackend(t), unmet: map[string]bool{"unsampled": true}, unsampledTotal: total}
		verdict, err := report.CheckEpoch(t.Context(), backend, fleet, report.VerdictOptions{ChecksAllRegions: true})
		testkit.RequireNoError(t, err)
		if check := verdict.Checks[2]; check.Outcome != expected {
			t.Errorf("with %g packets the check is %+v, expected %s", total, check, expected)
		}
	}
}
