package allocator

import (
	"fmt"
	"testing"
)

func TestSummarizeKeepsUnmetAndLargestRegions(t *testing.T) {
	var whole FleetExplanation
	for index := range 1000 {
		whole.Regions = append(whole.Regions, RegionExplanation{Region: fmt.Sprint(index), Load: LoadForecast{Expected: float64(index)}})
	}
	whole.Regions[3].Accuracy.LimitedBy = ConstraintEdgeBudget
	whole.Egress = new(whole)
	summary := whole.Summarize().Summarize()
	for _, actual := range []*FleetExplanation{&summary, summary.Egress} {
		if regions := actual.Regions; len(regions) != 256 || actual.OmittedRegionCount != 744 || regions[0].Region != "3" || regions[1].Region != "745" || regions[255].Region != "999" {
			t.Errorf("%d regions from %s and %s, and %d omitted, expected region 3 and those from 745", len(regions), regions[0].Region, regions[1].Region, actual.OmittedRegionCount)
		}
	}
	if len(whole.Regions) != 1000 || len(whole.Egress.Regions) != 1000 || whole.Regions[0].Region != "0" {
		t.Error("Summarize has changed its receiver")
	}
}
