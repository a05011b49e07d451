package workload

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var allDimensions = append(traffic.DefaultDimensions(), traffic.DstPortSrcPrefix)

func mustLoad(t testing.TB, spec Spec) *Workload {
	t.Helper()
	workload, err := Load(spec)
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func countAllKeys(w *Workload, edgeIndexes []int, epoch int, dimension traffic.Dimension) map[traffic.Key]Count {
	return w.CountKeys(edgeIndexes, epoch, []Selection{{Dimension: dimension, SampleSize: AllKeys}})[0].Sampled
}

func listEdges(first, end int) (edgeIndexes []int) {
	for index := first; index < end; index++ {
		edgeIndexes = append(edgeIndexes, index)
	}
	return edgeIndexes
}

// checkTruthAgainstPackets builds every packet of the edges, and compares their sums with CountKeys.
func checkTruthAgainstPackets(t *testing.T, w *Workload, edgeIndexes []int, epoch int, dimensions ...traffic.Dimension) {
	t.Helper()
	for _, dimension := range dimensions {
		expected := map[traffic.Key]Count{}
		for _, edgeIndex := range edgeIndexes {
			packets := w.Packets(edgeIndex, epoch)
			var byteCount uint64
			for index := range packets.Count() {
				sample := packets.At(index)
				expected[sample.Key(dimension)] = expected[sample.Key(dimension)].add(Count{uint64(sample.Count), sample.Bytes})
				byteCount += sample.Bytes
			}
			if byteCount != packets.ByteCount() {
				t.Fatalf("edge %d: ByteCount() = %d, expected %d", edgeIndex, packets.ByteCount(), byteCount)
			}
		}
		if actual := countAllKeys(w, edgeIndexes, epoch, dimension); !maps.Equal(actual, expected) {
			t.Fatalf("%s in epoch %d: CountKeys returned %d keys that differ from the packets' %d", dimension, epoch, len(actual), len(expected))
		}
	}
}

func TestScenarioTruthEqualsPacketSums(t *testing.T) {
	checkTruthAgainstPackets(t, mustLoad(t, Spec{Scenario: Steady, EdgeCount: 400, Seed: 1}), listEdges(64, 70), 0, allDimensions...)
	for _, name := range ScenarioNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := mustLoad(t, Spec{Scenario: name, EdgeCount: 8, Seed: 2})
			if name == FlashCrowd { // both edges have more packets than flows
				checkTruthAgainstPackets(t, w, []int{6, 7}, 5, traffic.Customer)
			} else {
				checkTruthAgainstPackets(t, w, []int{7}, 4, traffic.CustomerDstPort)
			}
		})
	}
}

func TestCountKeysCountsNamedAndSampledKeysExactly(t *testing.T) {
	w := mustLoad(t, Spec{Scenario: Steady, EdgeCount: 400, Seed: 3})
	edgeIndexes := listEdges(100, 110)
	expected := countAllKeys(w, edgeIndexes, 2, traffic.SrcPrefix)
	first := w.Packets(100, 2).At(0)
	named := []traffic.Key{first.Key(traffic.SrcPrefix), {Value: 12345}}
	truth := w.CountKeys(edgeIndexes, 2, []Selection{{Dimension: traffic.SrcPrefix, Keys: named, SampleSize: 500}})[0]
	actual := truth.Sampled
	maps.Copy(actual, truth.Named)
	if len(actual) < 150 || len(actual) > 502 || actual[named[0]].Packets == 0 {
		t.Fatalf("CountKeys returned %d keys and %v for a key with traffic, expected 150 to 502 keys and a count", len(actual), actual[named[0]])
	}
	for key, count := range actual {
		if count != expected[key] {
			t.Errorf("key %v has count %v, expected %v", key, count, expected[key])
		}
	}
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s is %.5g, expected %.5g within %g%%", name, actual, expected, 100*tolerance)
	}
}

// sumRegionRates returns each region's packets per second between two offsets in an epoch.
func sumRegionRates(w *Workload, epoch int, start, end time.Duration) (rates map[string]float64, total float64) {
	rates = map[string]float64{}
	for index, edge := range w.Edges {
		packets := w.Packets(index, epoch)
		rate := float64(packets.CountBefore(end)-packets.CountBefore(start)) / (end - start).Seconds()
		rates[edge.Region] += rate
		total += rate
	}
	return rates, total
}

func TestScalingKeepsShape(t *testing.T) {
	for _, test := range []struct{ edgeCount, regionCount, hotCount int }{{5, 4, 1}, {150, 4, 2}, {1000, 10, 10}, {4000, 20, 40}, {100_000, 500, 1000}} {
		w := mustLoad(t, Spec{Scenario: Steady, EdgeCount: test.edgeCount, Seed: 4})
		rates, total := sumRegionRates(w, 0, 0, traffic.EpochDuration)
		checkNear(t, "the rate per edge", total/float64(test.edgeCount), 33_000, 0.07)
		hotCount := 0
		names := map[string]bool{}
		for index, edge := range w.Edges {
			names[edge.Name] = true
			if float64(w.Packets(index, 0).Count()) > 0.7*total*10/float64(test.hotCount) {
				hotCount++
			}
		}
		if len(rates) != test.regionCount || hotCount != test.hotCount || len(names) != test.edgeCount {
			t.Errorf("%d regions, %d hot edges and %d names, expected %+v", len(rates), hotCount, len(names), test)
		}
	}
}

func TestFlashCrowdMovesTrafficMidEpochAndBack(t *testing.T) {
	w := mustLoad(t, Spec{Scenario: FlashCrowd, Seed: 5})
	region := w.Edges[len(w.Edges)-1].Region
	for _, test := range []struct {
		epoch      int
		start, end time.Duration
		share      float64
	}{{3, 0, 10, 0.0045}, {4, 0, 4, 0.0045}, {4, 7, 10, 0.602}, {9, 0, 10, 0.602}, {11, 0, 10, 0.0045}} {
		rates, total := sumRegionRates(w, test.epoch, test.start*time.Second, test.end*time.Second)
		checkNear(t, "the fleet rate", total, 132e6, 0.03)
		checkNear(t, "the region's share", rates[region]/total, test.share, 0.001/test.share+0.02)
	}
}

func TestSteadyKeyDistribution(t *testing.T) {
	w := mustLoad(t, Spec{Scenario: Steady, Seed: 6})
	var total, ipv6, largest, headTotal float64
	prefixCounts := countAllKeys(w, []int{0}, 0, traffic.SrcPrefix)
	meanLengths := map[uint64]bool{}
	for key, count := range prefixCounts {
		total += float64(count.Packets)
		largest = max(largest, float64(count.Packets))
		if key.Value >= traffic.IPv6Base {
			ipv6++
		}
		if count.Packets > 100_000 {
			headTotal += float64(count.Packets)
			meanLengths[count.Bytes/count.Packets/100] = true
		}
	}
	const regionalHarmonicSum = 11.397
	checkNear(t, "a hot edge's packets", total, 3e7, 0.1)
	checkNear(t, "the largest prefix's share", largest/total, 0.8/regionalHarmonicSum, 0.01)
	checkNear(t, "the share of prefixes with over 100,000 packets", headTotal/total, 0.287, 0.03)
	checkNear(t, "the share of IPv6 prefixes", ipv6/float64(len(prefixCounts)), 0.15, 0.03)
	if len(prefixCounts) < 600_000 || len(meanLengths) < 3 {
		t.Errorf("%d prefixes with %d mean packet lengths, expected at least 600,000 and 3", len(prefixCounts), len(meanLengths))
	}
}

func TestPrefixesAreDistinct(t *testing.T) {
	model := newFieldModel(7, 20, defaultCustomerCount)
	prefixes := map[uint64]bool{}
	for id := range uint64(prefixCount) {
		prefixes[model.encodePrefix(id)] = true
	}
	if len(prefixes) < prefixCount-10 {
		t.Errorf("%d distinct prefixes, expected %d", len(prefixes), prefixCount)
	}
}

func TestConsecutivePacketsHaveUnrelatedKeys(t *testing.T) {
	packets := mustLoad(t, Spec{Scenario: Steady, Seed: 8}).Packets(0, 0)
	const packetCount = 100_000
	repeatCount := 0
	ascendingCount := 0
	for index := range uint64(packetCount) {
		previous, next := packets.At(index), packets.At(index+1)
		if previous.SrcPrefix == next.SrcPrefix {
			repeatCount++
		} else if previous.SrcPrefix < next.SrcPrefix {
			ascendingCount++
		}
	}
	// Independent draws repeat a prefix 0.85% of the time.
	if repeatCount > packetCount/100 {
		t.Errorf("%d of %d packets repeat the previous prefix", repeatCount, packetCount)
	}
	checkNear(t, "the share of ascending prefixes", float64(ascendingCount)/packetCount, 0.5, 0.1)
}

func TestSparseWatchedCustomer(t *testing.T) {
	for name, expectedRegionCount := range map[string]int{"sparse": 1, "sparse-spread": 3} {
		w := mustLoad(t, Spec{Scenario: name, EdgeCount: 100, Seed: 9})
		key := traffic.Key{Value: uint64(len(w.Customers))}
		var packetCount, edgeCount float64
		regions := map[string]bool{}
		for index := 1; index < len(w.Edges); index++ {
			if count := w.CountKeys([]int{index}, 1, []Selection{{Dimension: traffic.Customer, Keys: []traffic.Key{key}}})[0].Named[key]; count.Packets > 0 {
				packetCount += float64(count.Packets)
				edgeCount++
				regions[w.Edges[index].Region] = true
			}
		}
		checkNear(t, "the watched packets", packetCount, 2000, 0.05)
		if edgeCount != 20 || len(regions) != expectedRegionCount {
			t.Errorf("%s: the customer is on %g edges in %d regions, expected 20 in %d", name, edgeCount, len(regions), expectedRegionCount)
		}
	}
}

// Each case compares the rate of the last region, or of the fleet, with its rate in epoch 3.
func TestScenarioEvents(t *testing.T) {
	for _, test := range []struct {
		scenario      string
		epoch         int
		isFleet       bool
		expectedRatio float64
	}{
		{RecurringFlashCrowd, 5, false, 133}, {RecurringFlashCrowd, 23, false, 0.4}, {RecurringFlashCrowd, 23, true, 1},
		{"bursts", 4, true, 1.1}, {"bursts", 5, true, 1}, {"bursts", 6, true, 1.06}, {"bursts", 9, true, 1.1},
		{"falling", 5, true, 0.445}, {"falling", 30, true, 0.1},
		{"flood", 5, true, 1.273}, {"flood", 11, true, 1},
		{"idle-edges", 11, false, 9.0 / 8},
		{Outage, 5, true, 0.03}, {Outage, 8, true, 2.5}, {Outage, 14, true, 1},
		{"clients-outage", 6, true, 0.03}, {"clients-outage", 9, true, 2.5},
	} {
		w := mustLoad(t, Spec{Scenario: test.scenario, Seed: 10})
		ratesBefore, totalBefore := sumRegionRates(w, 3, 0, traffic.EpochDuration)
		rates, total := sumRegionRates(w, test.epoch, 0, traffic.EpochDuration)
		if name, region := fmt.Sprint(test), w.Edges[len(w.Edges)-1].Region; test.isFleet {
			checkNear(t, name, total/totalBefore, test.expectedRatio, 0.03)
		} else {
			checkNear(t, name, rates[region]/ratesBefore[region], test.expectedRatio, 0.1)
		}
	}
}

func BenchmarkPacket(b *testing.B) {
	packets := mustLoad(b, Spec{Scenario: Steady}).Packets(0, 0)
	var batch Batch
	offsets := sampler.New(1.0/64, 1).Select(128 * BatchSize)[:BatchSize]
	for first := uint64(0); b.Loop(); first = (first + 128*BatchSize) % (packets.Count() / 2) {
		packets.Build(&batch, first, offsets)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*BatchSize), "ns/packet")
}

// BenchmarkCountKeys counts 50,000 random packets' keys in each dimension, as the check of a fleet does.
func BenchmarkCountKeys(b *testing.B) {
	for name, edgeCount := range map[string]int{Steady: 4000, "flood": 400} {
		w := mustLoad(b, Spec{Scenario: name, EdgeCount: edgeCount})
		var selections []Selection
		for _, dimension := range traffic.DefaultDimensions() {
			selection := Selection{Dimension: dimension, SampleSize: 1600}
			packets := w.Packets(0, 5)
			for index := range uint64(50_000) {
				sample := packets.At(index)
				selection.Keys = append(selection.Keys, sample.Key(dimension))
			}
			selections = append(selections, selection)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w.CountKeys(listEdges(0, len(w.Edges)), 5, selections)
			}
		})
	}
}
