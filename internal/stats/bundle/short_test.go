package bundle_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The limits are those of TestIntervalsHoldInEachClass.
const keysPerClass, maxClassMissCount = 400, 42

// assertClasses checks the intervals of view against the flows of edges. isUnbiased also checks the estimates of large keys.
func assertClasses(t *testing.T, name string, view *aggregate.View, edges []testEdge, isUnbiased bool) {
	t.Helper()
	classes := listKeyClasses()
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		var worstCount int
		for index, tally := range tallyClasses(view, edges, measure, len(classes), keysPerClass) {
			if worstCount = max(worstCount, tally.missCount); tally.missCount > maxClassMissCount {
				t.Errorf("%s, %s, %+v: %d of %d intervals miss", name, measure, classes[index], tally.missCount, tally.count)
			}
			if isUnbiased && classes[index].packetCount >= 700 && (math.Abs(tally.errorSum) > 5.5*math.Sqrt(tally.squareSum)+1 || tally.squareSum > 1.6*tally.varianceSum) {
				t.Errorf("%s, %s, %+v: the errors sum to %g and their squares to %g, with a stated variance of %g", name, measure, classes[index], tally.errorSum, tally.squareSum, tally.varianceSum)
			}
		}
		t.Logf("%s, %s: %.1f%% miss in the worst class", name, measure, 100*float64(worstCount)/keysPerClass)
	}
}

// The first half of the edges send summaries with a short factor, and the others are in a bundle.
func TestIntervalsHoldWithShortFactorBesideABundle(t *testing.T) {
	for _, site := range []siteCase{
		{4, 1, 200, 0, 0}, {4, 1, 8, 0, 0}, {4, 40, 90, 0, 0}, {6, 7.5, 60, 0, 0}, {40, 10, 100, 0, 0}, {4, 1.5, 200, 32, 0}, {4, 1, 40, 32, 0},
	} {
		for _, factor := range []float64{1.5, summary.MaxShortFactor} {
			t.Run(fmt.Sprintf("%+v,%g", site, factor), func(t *testing.T) {
				if testing.Short() && site.edgeCount != 6 {
					t.Skip("one site is enough for the race detector")
				}
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(site.edgeCount), uint64(site.weight)))
				edges := buildSite(site, listKeyClasses(), keysPerClass*len(listKeyClasses()), random)
				for index := range edges {
					edges[index].shortFactor, edges[index].allowance.Quantum = factor, site.quantum
				}
				reports := sealReports(t, edges[len(edges)/2:], random)
				for _, edge := range edges[:len(edges)/2] {
					encoded, _ := edge.seal(t, random)
					decoded, err := summary.Decode(encoded)
					testkit.RequireNoError(t, err)
					if table := decoded.Tables[0]; table.Weight() < 1.4*table.Quantum() {
						t.Fatalf("edge %d has the weight %g at the quantum %g, expected a short factor", edge.id, table.Weight(), table.Quantum())
					}
					reports = append(reports, aggregate.Report{Edge: edge.id, Summary: decoded})
				}
				merged := mergeReports(t, listRoster(edges), reports)
				assertClasses(t, "the region", readView(t, merged, aggregate.Scope{Region: "site"}, traffic.Customer), edges, true)
				assertClasses(t, "edge 1", readView(t, merged, aggregate.Scope{Edge: formatName(1)}, traffic.Customer), edges[:1], true)
			})
		}
	}
}
