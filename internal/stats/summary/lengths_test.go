package summary

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// byteErrors describes the estimates of the bytes of many equal keys.
type byteErrors struct{ statedVariance, trueVariance, meanWidth, coverage float64 }

// measureByteErrors samples keys of packetCount packets at 1 in 10. Every longPeriod-th packet is a full frame, and the others have 76 bytes.
func measureByteErrors(t *testing.T, options Options, packetCount, longPeriod int) (measured byteErrors) {
	const keyCount, weight, shortBytes = 4000, 10, 76
	random := rand.New(rand.NewPCG(uint64(packetCount), uint64(longPeriod)))
	table := sketch.Table{Dimension: traffic.Customer, Weight: weight, Threshold: 1}
	longCount := packetCount / longPeriod
	trueBytes := float64(longCount*traffic.FullFrameBytes + (packetCount-longCount)*shortBytes)
	measurement := sketch.Measurement{Probability: 1.0 / weight}
	measurement.MinSampledBytes, measurement.MaxSampledBytes = 60, traffic.FullFrameBytes
	measurement.PacketCount, measurement.ByteCount = uint64(keyCount*packetCount), uint64(keyCount*trueBytes)
	for key := range uint64(keyCount) {
		entry := sketch.Entry{Key: traffic.Key{Value: key}}
		for index := range packetCount {
			if random.IntN(weight) > 0 {
				continue
			}
			if entry.Count, entry.Bytes = entry.Count+1, entry.Bytes+shortBytes; index < longCount {
				entry.Bytes += traffic.FullFrameBytes - shortBytes
			}
		}
		if measurement.SampledCount += entry.Count; entry.Count > 0 {
			table.Entries = append(table.Entries, entry)
		}
	}
	measurement.Tables = []sketch.Table{table}
	options.Edge, options.Schema = 1, sketch.Schema{Kind: traffic.SketchKeyed}
	sealed, err := Decode(Seal(options, measurement, random))
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := sealed.Tables[0].AppendEntries(nil)
	scope := sealed.ComputeScope(traffic.Bytes, traffic.Customer, sealed.Tables[0].Weight())
	for _, entry := range append(entries, make([]Entry, keyCount-len(entries))...) {
		bounds := scope.Bound(entry.Bytes)
		measured.statedVariance += entry.Bytes.Variance / keyCount
		measured.trueVariance += (entry.Bytes.Value - trueBytes) * (entry.Bytes.Value - trueBytes) / keyCount
		measured.meanWidth += (bounds.Upper - bounds.Lower) / keyCount
		if bounds.Lower <= trueBytes && trueBytes <= bounds.Upper {
			measured.coverage += 1.0 / keyCount
		}
	}
	return measured
}

func TestByteBoundsHoldForShortPacketsWithRareLongOnes(t *testing.T) {
	for _, options := range []Options{{Budget: Budget{IsSet: true}}, {HasFineLengths: true}, {Budget: Budget{IsSet: true}, Quantum: 150}, {HasFineLengths: true, Quantum: 150}} {
		for _, packetCount := range []int{30, 100, 600} {
			for _, longPeriod := range []int{1, 3, 30, 100, 1000} {
				// The true variance is measured, to about 10% for the most skewed keys.
				if actual := measureByteErrors(t, options, packetCount, longPeriod); actual.statedVariance < 0.8*actual.trueVariance || actual.coverage < 0.95 {
					t.Errorf("%+v, %d packets with 1 in %d long: %+v", options, packetCount, longPeriod, actual)
				}
			}
		}
	}
}

func TestEntryOfShortPacketsStatesLessVariance(t *testing.T) {
	for _, packetCount := range []int{30, 100, 300, 1000} {
		released := measureByteErrors(t, Options{}, packetCount, 10_000)
		bounded := measureByteErrors(t, Options{Budget: Budget{IsSet: true}}, packetCount, 10_000)
		fine := measureByteErrors(t, Options{HasFineLengths: true}, packetCount, 10_000)
		t.Logf("%d packets: %+v, %+v, %+v", packetCount, released, bounded, fine)
		if bounded.statedVariance > released.statedVariance || packetCount <= 100 && fine.statedVariance > released.statedVariance/2 {
			t.Errorf("%d packets have the variances %g, %g and %g, expected them to fall", packetCount, released.statedVariance, bounded.statedVariance, fine.statedVariance)
		}
	}
}
