package allocator

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const shortBytes, longBytes = 60, 1500

const keyCount = 10_000

// measureStatedByteVariance returns the mean variance, in long packets squared, that a summary states for keys of packets packets of length bytes.
func measureStatedByteVariance(t *testing.T, r rates, packets float64, length uint64, random *rand.Rand) (variance float64) {
	for _, entry := range sealEqualKeys(t, r, 0, packets, length, random) {
		variance += entry.Bytes.Variance / (keyCount * longBytes * longBytes)
	}
	return variance
}

// sealEqualKeys returns the entries of a summary of keyCount such keys.
func sealEqualKeys(t *testing.T, r rates, shortFactor, packets float64, length uint64, random *rand.Rand) []summary.Entry {
	table := sketch.Table{Dimension: traffic.Customer, Weight: r.weight, Threshold: 1}
	measurement := sketch.Measurement{Probability: 1 / r.weight}
	measurement.MinSampledBytes, measurement.MaxSampledBytes = shortBytes, longBytes
	measurement.PacketCount, measurement.ByteCount = uint64(packets*keyCount), uint64(packets*keyCount)*length
	for key := range uint64(keyCount) {
		count := uint64(packets)
		if r.weight > 1 {
			count = uint64(distuv.Binomial{N: packets, P: 1 / r.weight, Src: random}.Rand())
		}
		if count > 0 {
			table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: key}, Count: count, Bytes: count * length})
			measurement.SampledCount += count
		}
	}
	measurement.Tables = []sketch.Table{table}
	options := summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}, Quantum: r.quantum, HasFineLengths: true, ShortFactor: shortFactor}
	sealed, err := summary.Decode(summary.Seal(options, measurement, random))
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := sealed.Tables[0].AppendEntries(nil)
	return entries
}

func TestModelBoundsStatedByteVariance(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, r := range []rates{{1, 20}, {2, 0}, {3, 5}, {5, 0}, {35, 0}, {5, 14}, {9, 29}, {13, 64}, {30, 230}, {10, 300}} {
		largestShare := 0.0
		for _, quantumShare := range []float64{0.1, 0.2, 0.25, 0.3, 0.4, 1, 3, 6} {
			for _, length := range []uint64{400, longBytes} {
				packets := math.Ceil(quantumShare * max(r.quantum, r.weight))
				target := &packetTarget{floor: packets * float64(length) / longBytes, packetBytes: longBytes}
				bound := model{}.computeSamplingVariance(target, r.weight) + target.computeExcess(r, r.weight)
				largestShare = max(largestShare, measureStatedByteVariance(t, r, packets, length, random)/bound)
			}
		}
		t.Logf("rates %v: %.3f", r, largestShare)
		if largestShare > 1.05 || largestShare < 0.85 {
			t.Errorf("rates %v: the largest stated variance is %.3f of the bound", r, largestShare)
		}
	}
}

// Each mean is tested at 5 standard errors, and the variances with a margin of 10% for their noise.
func TestShortFactorIsUnbiasedAndWithinTheModel(t *testing.T) {
	const factor = 2
	random := rand.New(rand.NewPCG(7, 8))
	for _, r := range []rates{{1, 20}, {3, 5}, {5, 14}, {13, 64}, {10, 300}} {
		for _, quantumShare := range []float64{0.1, 0.25, 0.4, 0.7} {
			for _, length := range []uint64{76, 400, 700, 1000, longBytes} {
				packets := math.Ceil(quantumShare * r.quantum)
				entries := sealEqualKeys(t, r, factor, packets, length, random)
				byteTarget := &packetTarget{floor: packets * float64(length) / longBytes, packetBytes: longBytes}
				for measure, test := range map[traffic.Measure]struct{ count, maxVariance float64 }{
					traffic.Packets: {packets, packets*(factor*r.weight-1) + rates{factor * r.weight, factor * r.quantum}.computeExcess(factor*r.weight)},
					traffic.Bytes:   {packets * float64(length), (model{}.computeSamplingVariance(byteTarget, r.weight) + byteTarget.computeExcess(r, r.weight)) * longBytes * longBytes},
				} {
					var mean, square, stated float64
					for _, entry := range entries {
						estimate := entry.Select(measure)
						mean, square, stated = mean+estimate.Value/keyCount, square+estimate.Value*estimate.Value/keyCount, stated+estimate.Variance/keyCount
					}
					variance := square - mean*mean
					if math.Abs(mean-test.count) > 5*math.Sqrt(variance/keyCount)+1e-6*mean || variance > 1.1*stated+1e-6*square || stated > 1.1*test.maxVariance {
						t.Errorf("rates %v, %g packets of %d bytes, %s: mean %.1f, variance %.4g and stated %.4g, expected %g and at most %.4g",
							r, packets, length, measure, mean, variance, stated, test.count, test.maxVariance)
					}
				}
			}
		}
	}
	if short, long := len(sealEqualKeys(t, rates{5, 40}, factor, 5, 76, random)), len(sealEqualKeys(t, rates{5, 40}, factor, 5, longBytes, random)); 10*short > 6*long {
		t.Errorf("%d keys of short packets and %d of long ones have entries, expected half as many", short, long)
	}
}
