package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// A correct encoder fails with a probability below 1e-4.
func TestShortEstimateIsUnbiasedAndNeverUnderstatesItsVariance(t *testing.T) {
	const drawCount = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, value := range []float64{0.07, 1, 127.9, 12345.678, 3.3e15} {
		for _, ratio := range []float64{0.004, 0.3, 1, 200} {
			estimate, sum := interval.Estimate{Value: value, Variance: ratio * value * value}, 0.0
			for range drawCount {
				code, fits := encodeShortEstimate(estimate, random.Uint32())
				actual := decodeShortEstimate(code)
				if sum += actual.Value; !fits || actual.Variance < estimate.Variance || actual.Variance > 1.09*estimate.Variance {
					t.Fatalf("%+v is read as %+v, and fits is %t", estimate, actual, fits)
				}
			}
			if bias := sum/drawCount/value - 1; math.Abs(bias) > 4.6/128/math.Sqrt(drawCount) {
				t.Errorf("%+v has the relative bias %g", estimate, bias)
			}
		}
	}
	for _, estimate := range []interval.Estimate{{}, {Variance: 1}, {Value: 100}, {Value: 100, Variance: 30}, {Value: 1, Variance: 300}, {Value: 2e18, Variance: 4e36}} {
		if _, fits := encodeShortEstimate(estimate, 0); fits {
			t.Errorf("%+v fits the short form", estimate)
		}
	}
}

func TestBlockMixesShortAndExactEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	source := new(rounder).round(&table{}, makeRandomTable(random, 2000), limitTo(200), random)
	long := len(source.encodeBlock(&blockBuffer{}, 0, len(source.entries), 0, false))
	block := source.encodeBlock(&blockBuffer{}, 0, len(source.entries), 0, true)
	items := make([]item, blockEntryCount)
	count, err := decodeBlock(items, block, source.threshold, allKeys.Last)
	if testkit.RequireNoError(t, err); count != len(source.entries) || len(block) >= long {
		t.Fatalf("%d bytes, in place of %d, have %d of %d entries", len(block), long, count, len(source.entries))
	}
	for index, expected := range listItems(source) {
		tolerance := min(expected.threshold.packets, expected.Packets.Value/64)
		if actual := items[index]; actual.Key != expected.Key || math.Abs(actual.Packets.Value-expected.Packets.Value) > tolerance ||
			actual.threshold.packets < expected.threshold.packets || actual.Bytes.Variance < expected.Bytes.Variance {
			t.Errorf("%+v is read as %+v", expected, actual)
		}
	}
	for length := range block {
		if truncatedCount, err := decodeBlock(items, block[:length], source.threshold, allKeys.Last); err == nil && truncatedCount >= count {
			t.Fatalf("%d of %d bytes give all entries", length, len(block))
		}
	}
}
