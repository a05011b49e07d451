package bundle_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// siteCase is a site whose even edges sample at weight, and whose odd ones at 1.3 or, if weight is 1, at 1.
type siteCase struct {
	edgeCount       int
	weight, quantum float64
	// These are as in testEdge, for the even edges.
	exporterRate, threshold uint64
}

// keyClass is keys of packetCount packets. Each is on all edges, or on the first two, of which
// the one that samples less has sparseShare of the packets. lengths is by the parity of the edge.
type keyClass struct {
	packetCount uint64
	isSpread    bool
	sparseShare float64
	lengths     [2]uint64
}

func listKeyClasses() (classes []keyClass) {
	for _, packetCount := range []uint64{3, 30, 150, 700, 4000} {
		for _, lengths := range [][2]uint64{{64, 64}, {100, 100}, {1500, 64}, {64, 1500}, {800, 800}, {1500, 1500}} {
			for _, sparseShare := range []float64{0.03, 0.5, 1} {
				classes = append(classes, keyClass{packetCount, false, sparseShare, lengths})
			}
			classes = append(classes, keyClass{packetCount, true, 0.5, lengths})
		}
	}
	return classes
}

// buildSite gives customer c the class (c - 1) modulo the number of classes.
func buildSite(site siteCase, classes []keyClass, keyCount int, random *rand.Rand) []testEdge {
	edges := make([]testEdge, site.edgeCount)
	for index := range edges {
		edges[index] = testEdge{id: traffic.EdgeID(index + 1), weight: min(site.weight, 1.3), schema: &singleSchema, allowance: bundle.Allowance{SiteQuantum: site.quantum, SiteShare: 1}}
		if index%2 == 0 {
			edges[index].weight, edges[index].exporterRate, edges[index].threshold = site.weight, site.exporterRate, site.threshold
		}
		edges[index].maxError = 20*edges[index].weight*float64(max(edges[index].exporterRate, 1)) + 40
	}
	for key := range keyCount {
		class, customer := classes[key%len(classes)], uint64(key+1)
		// The sizes vary, so that no class meets the steps of the quantum in one way only.
		packetCount := uint64(float64(class.packetCount) * (0.7 + 0.6*random.Float64()))
		sparseCount := uint64(class.sparseShare * float64(packetCount))
		counts := map[int]uint64{0: sparseCount, 1: packetCount - sparseCount}
		if class.isSpread {
			clear(counts)
			for part := range uint64(min(site.edgeCount, 40)) {
				counts[random.IntN(site.edgeCount)] += (packetCount + part) / uint64(min(site.edgeCount, 40))
			}
		}
		for index, count := range counts {
			edges[index].flows = append(edges[index].flows, flow{customer, count, class.lengths[index%2]})
		}
	}
	return edges
}

// classTally sums the results of the keys of one class, in one scope and measure.
type classTally struct {
	count, missCount                 int
	errorSum, squareSum, varianceSum float64
}

// Each class has 400 keys. One whose intervals hold 95% of the time misses more than 42 with a probability of 3e-6, and
// the test has under 4,000 classes. Each scope and measure also has a limit for the sum of its classes.
func TestIntervalsHoldInEachClass(t *testing.T) {
	const keysPerClass, maxMissCount = 400, 42
	classes := listKeyClasses()
	for _, site := range []siteCase{
		{2, 1, 200, 0, 0}, {2, 40, 0, 0, 0}, {3, 7.5, 60, 0, 0}, {20, 40, 600, 0, 0}, {300, 100, 300, 0, 0}, {2000, 25, 1500, 0, 0},
		{4, 1.5, 100, 32, 0}, {6, 5, 100, 0, 12},
	} {
		t.Run(fmt.Sprintf("%+v", site), func(t *testing.T) {
			if testing.Short() && site.edgeCount != 20 {
				t.Skip("one site is enough for the race detector")
			}
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(site.edgeCount), uint64(site.weight)))
			edges := buildSite(site, classes, keysPerClass*len(classes), random)
			merged := mergeReports(t, listRoster(edges), sealReports(t, edges, random))
			for scope, own := range map[aggregate.Scope][]testEdge{{Region: "site"}: edges, {Edge: formatName(1)}: edges[:1]} {
				for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
					tallies := tallyClasses(readView(t, merged, scope, traffic.Customer), own, measure, len(classes), keysPerClass)
					var missCount, worstCount int
					for index, tally := range tallies {
						missCount, worstCount = missCount+tally.missCount, max(worstCount, tally.missCount)
						if tally.missCount > maxMissCount {
							t.Errorf("%+v, %s, %+v: %d of %d intervals miss", scope, measure, classes[index], tally.missCount, tally.count)
						}
						// A cut table is biased, and an estimate that is nearly always 0 has no normal mean.
						isTestable := scope.Edge == "" && classes[index].packetCount >= 700
						if isTestable && (math.Abs(tally.errorSum) > 5.5*math.Sqrt(tally.squareSum) || tally.squareSum > 1.6*tally.varianceSum) {
							t.Errorf("%s, %+v: the errors sum to %g and their squares to %g, with a stated variance of %g",
								measure, classes[index], tally.errorSum, tally.squareSum, tally.varianceSum)
						}
					}
					share := float64(missCount) / float64(keysPerClass*len(classes))
					if t.Logf("%+v, %s: %.2f%% miss, and %.1f%% in the worst class", scope, measure, 100*share, 100*float64(worstCount)/keysPerClass); share > 0.04 {
						t.Errorf("%+v, %s: %.1f%% of all intervals miss", scope, measure, 100*share)
					}
				}
			}
		})
	}
}

func tallyClasses(view *aggregate.View, edges []testEdge, measure traffic.Measure, classCount, keysPerClass int) []classTally {
	truths := make([]float64, classCount*keysPerClass)
	for _, edge := range edges {
		for _, f := range edge.flows {
			if measure == traffic.Bytes {
				f.packetCount *= f.length
			}
			truths[f.customer-1] += float64(f.packetCount)
		}
	}
	tallies := make([]classTally, classCount)
	for key, truth := range truths {
		tallies[key%classCount].addRow(view.Lookup(selectCustomer(uint64(key+1)), measure), truth)
	}
	return tallies
}

func TestKeyOnEdgesThatSampleMoreHasTheirVariance(t *testing.T) {
	edges := []testEdge{{id: 1, weight: 100, flows: []flow{{1, 1e6, 500}}}, {id: 2, weight: 2, flows: []flow{{2, 1e6, 500}}}}
	view := readView(t, mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom())), aggregate.Scope{}, traffic.Customer)
	sparse, dense := view.Lookup(selectCustomer(1), traffic.Packets).Estimate, view.Lookup(selectCustomer(2), traffic.Packets).Estimate
	if sparse.Variance < 99*sparse.Value || dense.Variance < dense.Value || dense.Variance > 2*dense.Value {
		t.Errorf("the estimates are %+v at a weight of 100 and %+v at 2, expected variances of 99 and 1 to 2 for each packet", sparse, dense)
	}
}

// With 2,000 keys in each size, intervals that hold 95% of the time miss more than 145 with a probability of 1e-5.
func TestCompactedPairsAreUnbiasedAndBounded(t *testing.T) {
	const keyCount, edgeCount, maxMissCount = 2000, 10, 145
	for _, packetCount := range []uint64{3, 25, 400} {
		edges := make([]testEdge, edgeCount)
		for index := range edges {
			edges[index] = testEdge{id: traffic.EdgeID(index + 1), weight: float64(1 + index%3), allowance: bundle.Allowance{Quantum: 640}}
			for key := range uint64(keyCount) {
				edges[index].flows = append(edges[index].flows, flow{key + 1, packetCount, 60 + 700*(key%3)})
			}
		}
		random := newRandom()
		feeds := parseFeeds(t, edges, random)
		if _, whole := (&testEdge{id: 1, weight: 1, flows: edges[0].flows}).seal(t, random); packetCount == 3 && 3*feeds[0].ByteCount > 2*len(whole) {
			t.Errorf("the feed has %d bytes, and %d without compaction", feeds[0].ByteCount, len(whole))
		}
		view := readView(t, mergeReports(t, listRoster(edges), sealReports(t, edges, random)), aggregate.Scope{}, traffic.CustomerDstPort)
		for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
			var tally classTally
			for index, f := range edges[0].flows {
				key, truth := traffic.Key{Group: uint32(f.customer), Value: uint64(index%1000 + 1)}, float64(edgeCount*packetCount)
				if measure == traffic.Bytes {
					truth *= float64(f.length)
				}
				tally.addRow(view.Lookup(traffic.KeyRange{First: key, Last: key}, measure), truth)
			}
			if tally.missCount > maxMissCount || math.Abs(tally.errorSum) > 4.5*math.Sqrt(tally.squareSum) {
				t.Errorf("%d packets on each edge, in %s: %+v", packetCount, measure, tally)
			}
		}
	}
}

func (c *classTally) addRow(row aggregate.Row, truth float64) {
	if bounds := row.Scope.Bound(row.Estimate); truth < math.Round(bounds.Lower) || truth > math.Round(bounds.Upper) {
		c.missCount++
	}
	difference := row.Estimate.Value - truth
	c.count, c.errorSum = c.count+1, c.errorSum+difference
	c.squareSum, c.varianceSum = c.squareSum+difference*difference, c.varianceSum+row.Estimate.Variance
}
