package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func makeCounts(packets, ratio, meanBytes, ratioFactor float64) summary.Counts {
	bytes := packets * meanBytes
	return summary.Counts{
		Packets: interval.Estimate{Value: packets, Variance: ratio * packets * packets},
		Bytes:   interval.Estimate{Value: bytes, Variance: ratio * ratioFactor * bytes * bytes},
	}
}

// A correct encoder fails with a probability below 1e-4.
func TestPackedCountsAreUnbiasedAndNeverUnderstateTheirVariance(t *testing.T) {
	const drawCount = 500
	random := rand.New(rand.NewPCG(1, 2))
	// A tenth of the draws is at each limit.
	drawBetween := func(low, high float64) float64 {
		return min(max(low*math.Pow(high/low, 1.25*random.Float64()-0.125), low), high)
	}
	var growthSum, growthCount float64
	// biasSums has the sum of each mean's error in deviations. A bill adds thousands of periods, and so any common bias.
	biasSums := map[traffic.Measure]float64{}
	for range 2000 {
		counts := makeCounts(drawBetween(0x1p-4, 0x1.fffp57), drawBetween(0x1.001p-27, 7.99), drawBetween(2.001, 16383), drawBetween(0.501, 23.9))
		var sum, squaredErrors summary.Counts
		for range drawCount {
			var actual summary.Counts
			code, byteCount := packCounts(&counts, random.Uint64())
			if byteCount == 0 || code>>(8*byteCount) != 0 || unpackCounts(&actual, code|random.Uint64()<<(8*byteCount)) != byteCount {
				t.Fatalf("%+v has the code %x of %d bytes", counts, code, byteCount)
			}
			sum.Accumulate(&actual)
			packetError, byteError := actual.Packets.Value-counts.Packets.Value, actual.Bytes.Value-counts.Bytes.Value
			squaredErrors.Packets.Value += packetError * packetError
			squaredErrors.Bytes.Value += byteError * byteError
			for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
				expected, read := counts.Select(measure), actual.Select(measure)
				if growth := read.Variance / expected.Variance; growth < 1-1e-12 || growth > 1.55 || math.Abs(read.Value-expected.Value) > 0.78*math.Sqrt(expected.Variance) {
					t.Fatalf("%+v is read as %+v", counts, actual)
				}
			}
		}
		for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
			expected, mean := counts.Select(measure), sum.Select(measure)
			mean.Value, mean.Variance = mean.Value/drawCount, mean.Variance/drawCount
			errorVariance := squaredErrors.Select(measure).Value / drawCount
			// The deviation of a rounding is at most half of its step.
			if math.Abs(mean.Value-expected.Value) > 5.7*0.39*math.Sqrt(expected.Variance/drawCount) || mean.Variance < expected.Variance*0.98+errorVariance {
				t.Fatalf("%+v has the mean %+v, and its rounding the variance %g", expected, mean, errorVariance)
			}
			biasSums[measure] += (mean.Value - expected.Value) / math.Sqrt(expected.Variance)
			growthSum, growthCount = growthSum+mean.Variance/expected.Variance, growthCount+1
		}
	}
	for measure, biasSum := range biasSums {
		if limit := 4.6 * 0.25 * math.Sqrt(growthCount/2/drawCount); math.Abs(biasSum) > limit {
			t.Errorf("the biases of the %s sum to %g deviations, expected at most %g", measure, biasSum, limit)
		}
	}
	if growth := growthSum / growthCount; growth > 1.04 {
		t.Errorf("packing raises the variance %g times on average, expected at most 1.04", growth)
	}
	for _, counts := range []summary.Counts{{}, makeCounts(100, 0, 60, 1), makeCounts(100, 1, 0, 1), makeCounts(100, 9, 60, 1), makeCounts(2e18, 1, 60, 1), makeCounts(100, 0.1, 60, 30)} {
		if _, byteCount := packCounts(&counts, 0); byteCount != 0 {
			t.Errorf("%+v is packed", counts)
		}
	}
}

func TestPackedBlockKeepsExactAndWatchedEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	source := &table{threshold: threshold{64, 6400}}
	for index := range blockEntryCount {
		key := traffic.Key{Group: uint32(index / 7), Value: uint64(index) << (index / 7)}
		counts := makeCounts(float64(1+random.IntN(1e6)), []float64{0, 1e-7, 1e-4, 0.01, 0.5}[random.IntN(5)], 100, 2)
		applied := []threshold{{}, {64, 6400}, {10, 1000}}[random.IntN(3)]
		source.entries, source.keyThresholds = append(source.entries, summary.Entry{Key: key, Counts: counts}), append(source.keyThresholds, applied)
		if applied.packets == 0 && index%2 == 0 {
			source.watchedKeys = append(source.watchedKeys, key)
		}
	}
	previousLength := len(source.encodeBlock(&blockBuffer{}, 0, blockEntryCount, 0, packNone))
	for _, selected := range []packing{packRounded, packAll} {
		block, items := source.encodeBlock(&blockBuffer{}, 0, blockEntryCount, 0, selected), make([]item, blockEntryCount)
		count, err := decodeBlock(items, block, source.threshold, allKeys.Last)
		if testkit.RequireNoError(t, err); count != blockEntryCount || len(block) >= previousLength {
			t.Fatalf("%d bytes, in place of %d, have %d of %d entries", len(block), previousLength, count, blockEntryCount)
		}
		for index, expected := range listItems(source) {
			tolerance := 0.55 * math.Sqrt(expected.Packets.Variance)
			if expected.threshold.packets == 0 && (selected == packRounded || source.isWatched(expected.Key)) {
				tolerance = 0
			}
			if actual := items[index]; actual.Key != expected.Key || math.Abs(actual.Packets.Value-expected.Packets.Value) > tolerance ||
				actual.threshold.packets < expected.threshold.packets || actual.threshold.packets > 2*expected.threshold.packets ||
				actual.Bytes.Variance < expected.Bytes.Variance {
				t.Errorf("%+v is read as %+v", expected, actual)
			}
		}
		for length := range block {
			if truncatedCount, err := decodeBlock(items, block[:length], source.threshold, allKeys.Last); err == nil && truncatedCount >= count {
				t.Fatalf("%d of %d bytes give all entries", length, len(block))
			}
		}
		previousLength = len(block)
	}
}

func TestEveryPushedKeyFitsAPackedBlock(t *testing.T) {
	for _, dimension := range traffic.PushableDimensions() {
		if limit := sketch.FindKind(traffic.SketchKeyed).KeyLimit(dimension); limit.Value>>(64-packedFlagBitCount) != 0 {
			t.Errorf("%s has values up to %d", dimension, limit.Value)
		}
	}
}

// A read of all keys never calls decodeUnroundedRun, since their last group is the highest.
func TestUnroundedBlockHasTheSameEntriesUpToAnyKey(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		source, key := &table{}, traffic.Key{}
		for range 1 + random.IntN(blockEntryCount) {
			key.Value += 1 + random.Uint64N(1<<random.IntN(6))
			// An exact count stays long.
			ratio := math.Pow(2, -26*random.Float64()) * float64(min(random.IntN(20), 1))
			source.entries = append(source.entries, summary.Entry{Key: key, Counts: makeCounts(1e6*random.Float64(), ratio, 800, 2)})
		}
		block := source.encodeBlock(&blockBuffer{}, 0, len(source.entries), randomSequence(random.Uint64()), packAll)
		all, actual := make([]item, blockEntryCount), make([]item, blockEntryCount)
		count, err := decodeBlock(all, block, threshold{}, allKeys.Last)
		testkit.RequireNoError(t, err)
		last := traffic.Key{Value: random.Uint64N(key.Value + 10)}
		if index := slices.IndexFunc(all[:count], func(decoded item) bool { return decoded.Key.Value >= last.Value }); index >= 0 {
			count = index + 1
		}
		if actualCount, err := decodeBlock(actual, block, threshold{}, last); err != nil || !slices.Equal(actual[:actualCount], all[:count]) {
			t.Fatalf("up to %v, the block has %v and the error %v, expected %v", last, actual[:actualCount], err, all[:count])
		}
	}
}
