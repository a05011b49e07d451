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

// measureStatedByteVariance returns the mean variance, in long packets squared, that a summary states for keys of packets packets of length bytes.
func measureStatedByteVariance(t *testing.T, r rates, packets float64, length uint64, random *rand.Rand) (variance float64) {
	const keyCount = 10_000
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
	options := summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}, Quantum: r.quantum, HasFineLengths: true}
	sealed, err := summary.Decode(summary.Seal(options, measurement, random))
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := sealed.Tables[0].AppendEntries(nil)
	for _, entry := range entries {
		variance += entry.Bytes.Variance / (keyCount * longBytes * longBytes)
	}
	return variance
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
