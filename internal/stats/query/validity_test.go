package query

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	measures    = []traffic.Measure{traffic.Packets, traffic.Bytes}
	sketchKinds = []traffic.SketchKind{traffic.SketchKeyed, traffic.SketchCount}
)

// tally compares results with true counts.
type tally struct{ resultCount, coveredCount, truth, estimate, squaredError, width float64 }

func (c *tally) add(result Result, truth float64) {
	c.resultCount++
	if result.Lower <= truth && truth <= result.Upper {
		c.coveredCount++
	}
	c.truth += truth
	c.estimate += result.Estimate
	c.width = c.width + result.Upper - result.Lower
	c.squaredError += (result.Estimate - truth) * (result.Estimate - truth)
}

// checkCoverage fails if the coverage is 2 standard errors below 95%. At the nominal
// 96%, that happens by chance less than once in 500 times.
func (c *tally) checkCoverage(t *testing.T, name string) {
	t.Helper()
	if limit := 0.95*c.resultCount - 2*math.Sqrt(0.95*0.05*c.resultCount) - 1; c.coveredCount < limit || c.resultCount == 0 {
		t.Errorf("%s: %g of %g intervals hold the true count", name, c.coveredCount, c.resultCount)
	}
}

// checkWidth fails an estimator that is valid only because its intervals are wide.
func (c *tally) checkWidth(t *testing.T, name string, maxWidth float64) {
	t.Helper()
	if meanWidth := c.width / c.resultCount; meanWidth > maxWidth {
		t.Errorf("%s: mean width is %g, expected at most %g", name, meanWidth, maxWidth)
	}
}

// checkBias fails an estimator that returns zero, or whose mean error is 5 standard errors from 0.
func (c *tally) checkBias(t *testing.T, name string) {
	t.Helper()
	if math.Abs(c.estimate-c.truth) > 5*math.Sqrt(c.squaredError)+c.resultCount/2 {
		t.Errorf("%s: estimates sum to %g, and true counts to %g", name, c.estimate, c.truth)
	}
}

// placement gives every key the same packets on each of edgeCount equal edges.
type placement struct {
	testEdge
	edgeCount int
	// largeCount packets have 1500 bytes, and smallCount have 64.
	smallCount, largeCount int
}

// countPlacements returns the tally of keyCount equal keys in each measure.
func countPlacements(t *testing.T, kind traffic.SketchKind, keyCount int, placements ...placement) map[traffic.Measure]*tally {
	fleet := newFleet(kind)
	truths := map[traffic.Measure]float64{}
	fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	request := Request{Dimension: traffic.SrcPrefix}
	for index := range keyCount {
		request.Keys = append(request.Keys, formatPrefix(index))
	}
	for _, p := range placements {
		for index := range keyCount {
			p.flows = append(p.flows, newPrefixFlow(index, p.smallCount, 64), newPrefixFlow(index, p.largeCount, 1500))
		}
		fleet.edges = append(fleet.edges, slices.Repeat([]testEdge{p.testEdge}, p.edgeCount)...)
		truths[traffic.Packets] += float64(p.edgeCount * (p.smallCount + p.largeCount))
		truths[traffic.Bytes] += float64(p.edgeCount * (64*p.smallCount + 1500*p.largeCount))
	}
	engine := fleet.buildEngine(t, uint64(truths[traffic.Bytes]), 1)
	tallies := map[traffic.Measure]*tally{}
	engine.IsUnlimited = true
	for _, request.Measure = range measures {
		tallies[request.Measure] = new(tally)
		for _, result := range mustQuery(t, engine, request).Results {
			tallies[request.Measure].add(result, truths[request.Measure])
		}
	}
	return tallies
}

// checkPlacements checks validity and bias, and that intervals are no wider than the
// variance of packets and the extra weight explain.
func checkPlacements(t *testing.T, kind traffic.SketchKind, placements ...placement) {
	var variance, weight float64
	name := string(kind)
	for _, p := range placements {
		sampleWeight := max(p.weight, 1) * float64(max(p.exporterRate, 1))
		packetCount := float64(p.smallCount + p.largeCount)
		variance += float64(p.edgeCount) * (packetCount*(sampleWeight-1) + min(packetCount*p.quantum, p.quantum*p.quantum/2))
		weight = max(weight, sampleWeight, p.quantum)
		name += fmt.Sprintf(", %d edges at w=%g q=%g with %d+%d packets", p.edgeCount, sampleWeight, p.quantum, p.smallCount, p.largeCount)
	}
	maxWidth := 4.8*math.Sqrt(variance) + 4*weight + 1
	if kind == traffic.SketchCount {
		maxWidth = 3*maxWidth + 10
	}
	tallies := countPlacements(t, kind, 3000, placements...)
	for measure, c := range tallies {
		c.checkCoverage(t, name+", "+string(measure))
		if kind == traffic.SketchKeyed {
			c.checkBias(t, name+", "+string(measure))
		}
	}
	tallies[traffic.Packets].checkWidth(t, name, maxWidth)
	tallies[traffic.Bytes].checkWidth(t, name+", bytes", 2*1500*maxWidth)
}

func TestSparseKeysAreValid(t *testing.T) {
	t.Parallel()
	for _, kind := range sketchKinds {
		for _, packetCount := range []int{0, 1, 10, 50, 100, 200, 300, 400, 600, 1000, 3000} {
			checkPlacements(t, kind, placement{testEdge{weight: 100}, 1, packetCount / 2, packetCount - packetCount/2})
		}
	}
}

// TestExtraWeightComesFromEveryEdge hides a part of each key on an edge that seldom samples it.
func TestExtraWeightComesFromEveryEdge(t *testing.T) {
	t.Parallel()
	for _, hidden := range []testEdge{{weight: 300}, {weight: 1, quantum: 300}, {weight: 30, quantum: 300}} {
		for _, hiddenCount := range []int{10, 100, 280} {
			for _, visibleCount := range []int{5, 300, 3000} {
				for _, edgeCount := range []int{1, 4} {
					checkPlacements(t, traffic.SketchKeyed, placement{testEdge{weight: 30}, 1, visibleCount, 0}, placement{hidden, edgeCount, 0, hiddenCount})
				}
			}
		}
	}
}

func TestRoundedCountsAreValid(t *testing.T) {
	t.Parallel()
	for _, edge := range []testEdge{{weight: 1, quantum: 20}, {weight: 10, quantum: 22}, {weight: 10, quantum: 90}} {
		for _, quantumShare := range []float64{0.1, 0.5, 0.95, 1.1, 1.5} {
			for _, edgeCount := range []int{1, 3, 20} {
				packetCount := int(quantumShare * edge.quantum)
				checkPlacements(t, traffic.SketchKeyed, placement{edge, edgeCount, packetCount / 2, packetCount - packetCount/2})
			}
		}
	}
}

// TestCoarseStepsAreValidAtEdgeScope has a step of about one deviation, and no quantum in the extra weight.
func TestCoarseStepsAreValidAtEdgeScope(t *testing.T) {
	t.Parallel()
	const keyCount, packetCount = 10_000, 466
	edge := testEdge{weight: 7.75, quantum: 324.6}
	request := Request{Dimension: traffic.SrcPrefix, Edge: "edge-1"}
	for index := range keyCount {
		edge.flows = append(edge.flows, newPrefixFlow(index, packetCount, 64))
		request.Keys = append(request.Keys, formatPrefix(index))
	}
	engine := newFleet(traffic.SketchKeyed, edge).buildEngine(t, 1, 1)
	engine.IsUnlimited = true
	var c tally
	for _, result := range mustQuery(t, engine, request).Results {
		c.add(result, packetCount)
	}
	c.checkCoverage(t, "edge scope")
	c.checkWidth(t, "edge scope", 400)
}

// TestWatchedKeyIsValidIfItsVarianceIsOverstated counts the key exactly, beside an exporter whose
// rate sets the stated variance. No error of the estimate then offsets the packets of the coarse edge.
func TestWatchedKeyIsValidIfItsVarianceIsOverstated(t *testing.T) {
	const coarseWeight, exporterRate = 1000, 100
	watch := func(m *meter.Measurement, options *summary.Options) {
		options.UnroundedKeys = map[traffic.Dimension][]traffic.Key{traffic.SrcPrefix: {{Value: traffic.IPv4Base}}}
		if m.Probability == 1 {
			m.ExporterRate = exporterRate
			m.IsPacketCountEstimated = true
		}
	}
	fleet := newFleet(traffic.SketchKeyed,
		testEdge{flows: []flow{newPrefixFlow(0, 8000, 64)}, modify: watch},
		testEdge{region: "west", weight: coarseWeight, flows: []flow{newPrefixFlow(1, 100_000, 64)}, modify: watch})
	for shardCount := 1; shardCount <= 2; shardCount++ {
		result := mustQuery(t, fleet.buildEngine(t, 1, shardCount), Request{Dimension: traffic.SrcPrefix, Keys: []string{formatPrefix(0)}}).Results[0]
		if margin := result.Upper - result.Estimate; math.Exp(-margin/coarseWeight) > 0.05 {
			t.Errorf("%d shards: the margin is %g packets, which all go unsampled with a probability above 5%%", shardCount, margin)
		}
	}
}

// TestBytesAreValidWhenLargePacketsAreRare leaves most keys without a sample of their large packets.
func TestBytesAreValidWhenLargePacketsAreRare(t *testing.T) {
	t.Parallel()
	for _, kind := range sketchKinds {
		for _, largeCount := range []int{0, 10, 50, 150} {
			checkPlacements(t, kind, placement{testEdge{weight: 50}, 1, 1000, largeCount})
		}
	}
	// No large packet is sampled at all, so only the input's MaxPacketBytes can bound them.
	fleet := newFleet(traffic.SketchKeyed, testEdge{weight: 1000, flows: []flow{newPrefixFlow(1, 100_000, 64), newPrefixFlow(2, 100, 1500)}})
	var c tally
	for seed := range uint64(100) {
		answer := mustQuery(t, fleet.buildEngine(t, seed, 1), Request{Dimension: traffic.SrcPrefix, Measure: traffic.Bytes, Keys: []string{formatPrefix(2)}})
		c.add(answer.Results[0], 150_000)
	}
	c.checkCoverage(t, "unsampled length")
}

func TestTwoSamplingStagesAreValid(t *testing.T) {
	t.Parallel()
	for _, weight := range []float64{1, 4} {
		for _, packetCount := range []int{20, 150, 1000} {
			checkPlacements(t, traffic.SketchKeyed, placement{testEdge{weight: weight, exporterRate: 50}, 1, packetCount, packetCount})
		}
	}
}

func TestCountedLossWidensTheUpperBound(t *testing.T) {
	t.Parallel()
	for _, kind := range sketchKinds {
		for name, edge := range map[string]testEdge{
			"lost samples": {weight: 20, sampleLossShare: 0.9, flows: []flow{newPrefixFlow(1, 4000, 1500)}},
			"lost packets": {weight: 20, flows: []flow{newPrefixFlow(1, 400, 1500)}, modify: func(m *meter.Measurement, _ *summary.Options) { m.LostPackets = 3600 }},
		} {
			// The second edge keeps the total from limiting the upper bound.
			fleet := newFleet(kind, edge, testEdge{flows: []flow{newPrefixFlow(2, 2000, 1500)}})
			fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
			var packets, bytes tally
			for seed := range uint64(200) {
				engine := fleet.buildEngine(t, seed, 1)
				request := Request{Dimension: traffic.SrcPrefix, Keys: []string{formatPrefix(1)}}
				packets.add(mustQuery(t, engine, request).Results[0], 4000)
				request.Measure = traffic.Bytes
				bytes.add(mustQuery(t, engine, request).Results[0], 4000*1500)
			}
			packets.checkCoverage(t, name)
			packets.checkWidth(t, name, map[traffic.SketchKind]float64{traffic.SketchKeyed: 4600, traffic.SketchCount: 7200}[kind])
			bytes.checkCoverage(t, name+", bytes")
		}
	}
}

func TestTopOfEqualKeysIsValid(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kind                  traffic.SketchKind
		keyCount, packetCount int
	}{{traffic.SketchKeyed, 100_000, 10}, {traffic.SketchKeyed, 100_000, 100}, {traffic.SketchKeyed, 1000, 5000}, {traffic.SketchCount, 20_000, 500}, {traffic.SketchCount, 1000, 5000}} {
		edge := testEdge{weight: 20, quantum: 30}
		for index := range test.keyCount {
			edge.flows = append(edge.flows, newPrefixFlow(index, test.packetCount, 64+uint64(index%2)*1436))
		}
		fleet := newFleet(test.kind, edge)
		fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
		var selected, plain tally
		for seed := range uint64(5) {
			engine := fleet.buildEngine(t, seed, 1)
			request := Request{Dimension: traffic.SrcPrefix}
			for _, result := range mustQuery(t, engine, request).Results {
				selected.add(result, float64(test.packetCount))
				request.Keys = append(request.Keys, result.Key)
			}
			for _, result := range mustQuery(t, engine, request).Results {
				plain.add(result, float64(test.packetCount))
			}
		}
		selected.checkCoverage(t, fmt.Sprintf("%+v", test))
		selected.checkWidth(t, fmt.Sprintf("%+v", test), 1.6*plain.width/plain.resultCount)
		if plain.coveredCount > 0.93*plain.resultCount {
			t.Errorf("%+v: plain intervals cover %g of %g rows, so the test does not need the correction", test, plain.coveredCount, plain.resultCount)
		}
	}
}

// TestAlertSeldomFiresOnEqualKeys counts the epochs in which any lower bound passes the true count.
func TestAlertSeldomFiresOnEqualKeys(t *testing.T) {
	t.Parallel()
	edge := testEdge{weight: 20}
	for index := range 300 {
		edge.flows = append(edge.flows, newPrefixFlow(index, 1000, 64))
	}
	fleet := newFleet(traffic.SketchKeyed, edge)
	fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	firedCounts := map[bool]int{}
	for seed := range uint64(200) {
		engine := fleet.buildEngine(t, seed, 1)
		for _, isAlert := range []bool{false, true} {
			if mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix, IsAlert: isAlert}).Results[0].Lower > 1000 {
				firedCounts[isAlert]++
			}
		}
	}
	if firedCounts[true] > 10 || firedCounts[false] < 100 {
		t.Errorf("of 200 epochs, %d fired with IsAlert and %d without, expected at most 10 and at least 100", firedCounts[true], firedCounts[false])
	}
}

// TestRollUpsOfAFloodAreValid fills the sketch, so that it compacts, and then limits the summary's size.
func TestRollUpsOfAFloodAreValid(t *testing.T) {
	t.Parallel()
	const keyCount = 1 << 20
	for _, byteLimit := range []int{contract.MaxSummaryBytes, 20_000} {
		edge := testEdge{modify: func(m *meter.Measurement, options *summary.Options) {
			if options.ByteLimit = byteLimit; m.Tables[0].Threshold < 2 {
				t.Error("the sketch did not compact")
			}
		}}
		for index := range keyCount {
			edge.flows = append(edge.flows, newPrefixFlow(index, 1, 64+uint64(index%2)*1436))
		}
		fleet := newFleet(traffic.SketchKeyed, edge)
		fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
		engine := fleet.buildEngine(t, 1, 1)
		for _, length := range []int{14, 16, 20} {
			request := Request{Dimension: traffic.SrcPrefix}
			size := 1 << (24 - length)
			for index := range 1000 {
				request.Keys = append(request.Keys, fmt.Sprintf("%s/%d", traffic.DecodePrefix(traffic.IPv4Base+uint64(index*size)).Addr(), length))
			}
			for measure, truth := range map[traffic.Measure]int{traffic.Packets: size, traffic.Bytes: size * 782} {
				var c tally
				request.Measure = measure
				for _, result := range mustQuery(t, engine, request).Results {
					c.add(result, float64(truth))
				}
				c.checkCoverage(t, fmt.Sprintf("limit %d, /%d, %s", byteLimit, length, measure))
				c.checkBias(t, fmt.Sprintf("limit %d, /%d, %s", byteLimit, length, measure))
			}
		}
	}
}

// TestEachClassOfKeyIsValid tests each scope, measure, key size and packet length by itself, since a
// pool of classes hides the few that miss. The edge also samples the shortest and the longest frames.
func TestEachClassOfKeyIsValid(t *testing.T) {
	const keyCount, maxPacketBytes = 400, 9000
	var listedValues []uint64
	for index := range uint64(keyCount) {
		listedValues = append(listedValues, traffic.IPv4Base+index)
	}
	listing := &summary.Listing{CoarseQuantum: 50}
	listing.Lists[keylist.RegionList], listing.Inclusions[keylist.RegionList] = keylist.New(keylist.Values{listedValues}), keylist.IncludeIfUsed
	for _, edge := range []testEdge{
		{weight: 1, quantum: 1}, {weight: 1, quantum: 3}, {weight: 1, quantum: 20}, {weight: 1, quantum: 300},
		{weight: 3, quantum: 1000}, {weight: 30, quantum: 300}, {weight: 8, quantum: 8},
	} {
		t.Run(fmt.Sprintf("w=%g q=%g", edge.weight, edge.quantum), func(t *testing.T) {
			t.Parallel()
			edge.modify = func(m *meter.Measurement, options *summary.Options) {
				// Without a key list, an edge that neither samples nor rounds is exact.
				if m.MaxPacketBytes = maxPacketBytes; edge.quantum == 1 {
					options.Listing = listing
				}
			}
			for _, quantumShare := range []float64{0.3, 0.7, 1, 1.15, 1.4, 2.3, 2.7, 5} {
				for _, packetBytes := range []int{64, 120, 250, 600, 900, 1500, 3500, 8000} {
					packetCount := int(math.Ceil(quantumShare * edge.quantum))
					edge.flows = []flow{newPrefixFlow(keyCount, 1000, 40), newPrefixFlow(keyCount+1, 1000, maxPacketBytes)}
					request := Request{Dimension: traffic.SrcPrefix}
					for index := range keyCount {
						edge.flows = append(edge.flows, newPrefixFlow(index, packetCount, uint64(packetBytes)))
						request.Keys = append(request.Keys, formatPrefix(index))
					}
					fleet := newFleet(traffic.SketchKeyed, edge)
					fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
					engine := fleet.buildEngine(t, uint64(packetCount*packetBytes), 1)
					for _, request.Edge = range []string{"", "edge-1"} {
						for measure, truth := range map[traffic.Measure]int{traffic.Packets: packetCount, traffic.Bytes: packetCount * packetBytes} {
							var c tally
							request.Measure = measure
							for _, result := range mustQuery(t, engine, request).Results {
								c.add(result, float64(truth))
							}
							c.checkCoverage(t, fmt.Sprintf("%s of %d packets of %d bytes, in scope %q", measure, packetCount, packetBytes, request.Edge))
						}
					}
				}
			}
		})
	}
}
