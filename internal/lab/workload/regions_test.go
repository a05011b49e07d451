package workload

import (
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGlobalHasTheShapeOfItsTarget(t *testing.T) {
	w := mustLoad(t, Spec{Scenario: Global, Seed: 1, HasEgress: true})
	f := w.source.(*fleet)
	var smallCount, largeCount int
	for _, size := range f.regionSizes {
		if size <= 4 {
			smallCount++
		} else if size >= 1000 {
			largeCount++
		}
	}
	actual := []int{len(w.Edges), len(w.ListRegions()), smallCount, largeCount, len(w.Customers)}
	if expected := []int{100_000, 4000, 3200, 20, 300_000}; !slices.Equal(actual, expected) {
		t.Errorf("the counts of edges, regions, small regions, large regions and customers are %v, expected %v", actual, expected)
	}
	checkNear(t, "the ingress rate", f.baseRate, 15e9, 0.001)

	w = mustLoad(t, Spec{Scenario: Global, EdgeCount: 100, Seed: 1, HasEgress: true})
	_, ingressRate := sumRegionRates(w, 0, 0, traffic.EpochDuration)
	_, egressRate := sumRegionRates(w.Egress, 0, 0, traffic.EpochDuration)
	checkNear(t, "the rate of 100 edges in both directions", ingressRate+egressRate, 30e6, 0.05)
}

func TestRegionSizesSumToEdgeCount(t *testing.T) {
	for _, hasSkewedRegions := range []bool{false, true} {
		for _, edgeCount := range []int{1, 2, 7, 100, 2500, 4000, 400_000} {
			for _, regionCount := range []int{1, edgeCount/25 + 1, edgeCount/2 + 1, edgeCount} {
				shape := fleetShape{edgeCount: edgeCount, regionCount: regionCount, hasSkewedRegions: hasSkewedRegions}
				sizes, sum := shape.listRegionSizes(), 0
				for _, size := range sizes {
					sum += size
				}
				if len(sizes) != regionCount || sum != edgeCount || slices.Min(sizes) < 1 {
					t.Errorf("%+v has %d regions, %d edges and a smallest region of %d", shape, len(sizes), sum, slices.Min(sizes))
				}
			}
		}
	}
}

func TestReshapedScenarioUsesOnlyItsCustomers(t *testing.T) {
	for _, spec := range []Spec{
		{Scenario: "flood", EdgeCount: 200, RegionCount: 200, CustomerCount: 4},
		{Scenario: "sparse", EdgeCount: 200, RegionCount: 1, CustomerCount: 50},
		{Scenario: Clients, EdgeCount: 200, RegionCount: 70, CustomerCount: 300_000},
	} {
		w := mustLoad(t, spec)
		if regionCount, customerCount := len(w.ListRegions()), len(w.Customers)-len(w.Watches); regionCount != spec.RegionCount || customerCount != spec.CustomerCount {
			t.Errorf("%+v has %d regions and %d customers", spec, regionCount, customerCount)
		}
		var largestID uint64
		for key := range countAllKeys(w, []int{199}, 5, traffic.Customer) {
			largestID = max(largestID, key.Value)
		}
		if largestID > uint64(len(w.Customers)) || largestID < uint64(spec.CustomerCount)*3/4 {
			t.Errorf("%+v: the largest customer ID with traffic is %d, expected one in the last quarter", spec, largestID)
		}
	}
}

func TestLoadRefusesAnInvalidShape(t *testing.T) {
	for expected, spec := range map[string]Spec{
		"region count 11 is outside [1, 10]": {Scenario: Steady, EdgeCount: 10, RegionCount: 11},
		"region count -1":                    {Scenario: Global, RegionCount: -1},
		"customer count 3 is outside":        {Scenario: Steady, CustomerCount: 3},
		"customer count 1000001 is outside":  {Scenario: Steady, CustomerCount: 1_000_001},
		"only to a scenario":                 {TracePath: "trace.csv", RegionCount: 2},
	} {
		if _, err := Load(spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%+v) returned %v, expected %q", spec, err, expected)
		}
	}
}
