package bytebudget

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// source is sampleCount samples whose prefix and port are drawn by drawKeys.
type source struct {
	sampleCount int
	drawKeys    func(random *rand.Rand) (prefix, port uint64)
}

func drawZipf(random *rand.Rand, rankBits float64) uint64 {
	return uint64(math.Exp2(rankBits * random.Float64()))
}

func newZipfSource(sampleCount int) source {
	return source{sampleCount, func(random *rand.Rand) (uint64, uint64) { return drawZipf(random, 20), drawZipf(random, 3) }}
}

// newSessionSource has prefixCount prefixes, whose rates span a factor of 1,000.
func newSessionSource(prefixCount int) source {
	return source{100 * prefixCount, func(random *rand.Rand) (uint64, uint64) {
		return 1<<21 + uint64(float64(prefixCount)*math.Min(random.ExpFloat64()/7, 1)), 443
	}}
}

func newRandomSource(sampleCount int, prefixCount, portCount uint64) source {
	return source{sampleCount, func(random *rand.Rand) (uint64, uint64) {
		return 1<<22 + random.Uint64N(prefixCount), random.Uint64N(portCount)
	}}
}

func countSources(seed uint64, sources ...source) KeyCounts {
	return countExportedSources(seed, 1, sources...)
}

// countExportedSources counts the samples of an exporter, each of which stands for exporterRate packets.
func countExportedSources(seed uint64, exporterRate uint32, sources ...source) KeyCounts {
	random := rand.New(rand.NewPCG(seed, 0))
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Probability: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}}, seed)
	for _, s := range sources {
		for range s.sampleCount {
			prefix, port := s.drawKeys(random)
			recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + prefix, DstPort: uint32(1 + port), Count: exporterRate, Bytes: 100})
		}
	}
	measurement := recorder.Measure()
	measurement.ExporterRate = exporterRate
	return CountKeys(&measurement)
}

func TestOnlyRandomKeysAreAFlood(t *testing.T) {
	quiet, sessions := newZipfSource(3000), newSessionSource(3000)
	for _, test := range []struct {
		name    string
		usual   source
		actual  []source
		isFlood bool
	}{
		{"usual traffic", quiet, []source{quiet}, false},
		{"twice the traffic", quiet, []source{newZipfSource(6000)}, false},
		{"a crowd", quiet, []source{newZipfSource(400_000)}, false},
		{"a crowd that fills the table", newZipfSource(400_000), []source{newZipfSource(1_000_000)}, false},
		{"a crowd beside sessions", sessions, []source{sessions, newZipfSource(300_000)}, false},
		{"three times the sessions", sessions, []source{newSessionSource(9000)}, false},
		{"the first traffic of an idle edge", newZipfSource(5), []source{quiet}, false},
		{"one heavy source", quiet, []source{quiet, newRandomSource(100_000, 1, 1)}, false},
		{"random sources", quiet, []source{quiet, newRandomSource(100_000, 1<<23, 1)}, true},
		{"random sources that fill the table", quiet, []source{quiet, newRandomSource(1_000_000, 1<<23, 65_536)}, true},
		{"random sources beside sessions", sessions, []source{sessions, newRandomSource(100_000, 1<<23, 1)}, true},
		{"random sources beside heavy ones", quiet, []source{quiet, newRandomSource(100_000, 1<<23, 1), newRandomSource(100_000, 100, 1)}, true},
		{"random sources of one /9", quiet, []source{quiet, newRandomSource(500_000, 1<<15, 1)}, true},
		{"random ports", quiet, []source{quiet, newRandomSource(200_000, 1, 65_536)}, true},
	} {
		usual, actual := countSources(1, test.usual), countSources(2, test.actual...)
		if actual.IsFlood(usual) != test.isFlood {
			t.Errorf("%s has %+v, and usually %+v; expected a flood: %t", test.name, actual, usual, test.isFlood)
		}
	}
}

func TestLimitsOfAFloodedFleetSumToTheBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.Float64Range(4*MinShareBytes, 1e6), 1, 50).Draw(t, "usualBytes")
		var usage Usage
		for _, size := range sizes {
			usage = usage.Add(Usage{UsualBytes: size, KnownCount: 1, EdgeCount: 1})
		}
		fixedBytes := usage.UsualBytes * rapid.Float64Range(1, 10).Draw(t, "factor")
		for expected, share := range map[float64]Share{AutomaticFactor * usage.UsualBytes: DivideAutomatic(usage), fixedBytes: DivideFixed(usage, fixedBytes)} {
			var actual float64
			for _, size := range sizes {
				actual += float64(share.ComputeLimit(Profile{Bytes: size}, KeyCounts{Distinct: 1e5}))
			}
			if actual > expected+1e-3 || actual < expected-float64(len(sizes))-1e-3 {
				t.Fatalf("the limits of %+v sum to %g, expected %g", share, actual, expected)
			}
		}
	})
}

func TestShareAppliesByItsMode(t *testing.T) {
	known := Profile{Bytes: 4000, KeyCounts: KeyCounts{Distinct: 1000}}
	calm, flood := known.KeyCounts, KeyCounts{Distinct: 1e5}
	for _, test := range []struct {
		name     string
		share    Share
		usual    Profile
		keys     KeyCounts
		expected int
	}{
		{"no budget", Share{}, known, flood, 0},
		{"unknown share", Share{Mode: ModeAutomatic}, known, flood, 0},
		{"calm edge", Share{ModeAutomatic, 1, 2000, 0}, known, calm, 0},
		{"flooded edge", Share{ModeAutomatic, 1, 2000, 0}, known, flood, 6000},
		{"calm edge of a flooded fleet", Share{ModeFlooded, 1, 2000, 0}, known, calm, 6000},
		{"calm edge under a fixed budget", Share{ModeFixed, 1, 2000, 0}, known, calm, 6000},
		{"new edge with flat traffic", Share{ModeAutomatic, 1, 2000, 0}, Profile{}, flood, 0},
		{"new edge during a flood", Share{ModeAutomatic, 1, 2000, 5000}, Profile{}, flood, 7000},
	} {
		if actual := test.share.ComputeLimit(test.usual, test.keys); actual != test.expected {
			t.Errorf("%s has the limit %d, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestExportersRateHidesNoFloodAndCausesNone(t *testing.T) {
	quiet := newZipfSource(3000)
	for _, rate := range []uint32{100, 1000, 4096} {
		usual := countExportedSources(1, rate, quiet)
		for _, sampleCount := range []int{10_000, 400_000} {
			if actual := countExportedSources(2, rate, quiet, newRandomSource(sampleCount, 1<<23, 1)); !actual.IsFlood(usual) {
				t.Errorf("1 in %d: %d random sources have %+v, and usually %+v; expected a flood", rate, sampleCount, actual, usual)
			}
			if actual := countExportedSources(2, rate, newZipfSource(sampleCount)); actual.IsFlood(usual) {
				t.Errorf("1 in %d: a crowd of %d samples has %+v, and usually %+v; expected no flood", rate, sampleCount, actual, usual)
			}
		}
	}
}

// newProxySource has 20 peers, which reply to ephemeral ports. More samples of it add no heavy key.
func newProxySource(sampleCount int) source { return newRandomSource(sampleCount, 20, 28_000) }

func TestHigherSamplingRateIsNoFlood(t *testing.T) {
	var window Window
	window.Add(Profile{Bytes: 4000, KeyCounts: countExportedSources(1, 4, newProxySource(2000))})
	usual := window.Usual().KeyCounts
	if actual := countExportedSources(2, 1, newProxySource(8000)); actual.IsFlood(usual) {
		t.Errorf("the same traffic at 4 times the rate has %+v, and usually %+v; expected no flood", actual, usual)
	}
	if actual := countExportedSources(2, 1, newProxySource(8000), newRandomSource(40_000, 1<<23, 1)); !actual.IsFlood(usual) {
		t.Errorf("random sources at 4 times the rate have %+v, and usually %+v; expected a flood", actual, usual)
	}
}

// This test shows an open bug, and fails once such traffic is no flood.
func TestKnownBugSuddenGrowthOfFlatTrafficIsAFlood(t *testing.T) {
	if usual, actual := countSources(1, newProxySource(2000)), countSources(2, newProxySource(4000)); !actual.IsFlood(usual) {
		t.Error("twice the traffic is no flood, so the bug is gone: make this a regression test, and remove its known issue")
	}
}

func TestExporterWithALowRateDoesNotHideAnothersFlood(t *testing.T) {
	countKeys := func(floodKeyCount uint64) KeyCounts {
		table := sketch.Table{Dimension: traffic.SrcPrefix, Entries: []sketch.Entry{{Count: 1}}}
		for index := range floodKeyCount {
			table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: traffic.IPv4Base + index}, Count: 4096})
		}
		return CountKeys(&sketch.Measurement{Probability: 1, Totals: sketch.Totals{ExporterRate: 4096}, Tables: []sketch.Table{table}})
	}
	if actual := countKeys(100_000); !actual.IsFlood(countKeys(0)) {
		t.Errorf("the keys are %+v, expected a flood", actual)
	}
}

// This test shows an open bug, and fails once the flood is recognized.
func TestKnownBugCountSketchHidesAFlood(t *testing.T) {
	countKeys := func(cellCount int) KeyCounts {
		table := sketch.Table{Dimension: traffic.SrcPrefix, Entries: slices.Repeat([]sketch.Entry{{Count: 1}}, cellCount)}
		return CountKeys(&sketch.Measurement{Probability: 1, Schema: sketch.Schema{Kind: traffic.SketchCount}, Tables: []sketch.Table{table}})
	}
	if countKeys(100_000).IsFlood(countKeys(100)) {
		t.Error("the flood is recognized, so the bug is gone: make this a regression test, and remove its known issue")
	}
}
