package summary

import (
	"math"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The prefixes of sealFlood come in classes of floodClassSize, from traffic.IPv4Base on.
const (
	floodClassSize  = 20
	floodLimitBytes = 2500
)

var floodClasses = []struct {
	name                string
	packetCount         int
	isListed, isWatched bool
}{
	{"watched", 2, false, true},
	{"listed, small", 1, true, false},
	{"listed", 9, true, false},
	{"listed, large", 400, true, false},
	{"unlisted, small", 2, false, false},
	{"unlisted", 30, false, false},
	{"unlisted, large", 400, false, false},
}

type sealedFlood struct {
	encoded     []byte
	measurement meter.Measurement
	options     Options
}

// sealFlood counts every packet of floodClasses and of 20,000 random prefixes in a small table, so only compaction and rounding add variance.
func sealFlood(seed uint64) sealedFlood {
	random := newRandom(seed)
	var listed, exempt []uint64
	var watched []traffic.Key
	var samples []traffic.Sample
	for index := range len(floodClasses) * floodClassSize {
		class, value := floodClasses[index/floodClassSize], traffic.IPv4Base+uint64(index)
		switch {
		case class.isListed:
			listed, exempt = append(listed, value), append(exempt, value)
		case class.isWatched:
			watched, exempt = append(watched, traffic.Key{Value: value}), append(exempt, value)
		}
		for range class.packetCount {
			samples = append(samples, traffic.Sample{SrcPrefix: value, Customer: uint32(1 + index), DstPort: 444, Count: 1, Bytes: 100})
		}
	}
	for range 20_000 {
		samples = append(samples, traffic.Sample{SrcPrefix: traffic.IPv6Base + random.Uint64N(1<<45), DstPort: 1 + random.Uint32N(65_536), Count: 1, Bytes: 60})
	}
	random.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	recorder := meter.Recorder{MaxEntryCount: 4096}
	recorder.Reset(meter.Settings{Epoch: 42, Probability: 1, Schema: keyedSchema, ExemptKeys: &sketch.ExemptKeys{traffic.SrcPrefix: exempt}}, seed)
	for _, sample := range samples {
		recorder.Add(sample)
		recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+1, recorder.ByteCount+sample.Bytes
	}
	lists := keylist.Lists{keylist.New(keylist.Values{listed[:len(listed)/2]}), keylist.New(keylist.Values{listed[len(listed)/2:]})}
	sealed := sealedFlood{measurement: recorder.Measure(), options: Options{
		Schema: keyedSchema, Quantum: 4, ByteLimit: MaxBytes, UnroundedKeys: map[traffic.Dimension][]traffic.Key{traffic.SrcPrefix: watched},
		Listing: &Listing{Holding: keylist.Holding{Lists: lists}, ListedQuantum: 4, IsStandby: true},
		Budget:  Budget{IsSet: true, UsualBytes: 1600, LimitBytes: floodLimitBytes, IsFlood: true, ListChecksum: 77},
	}}
	sealed.encoded = Seal(sealed.options, sealed.measurement, random)
	return sealed
}

// TestLimitedSummaryIsUnbiasedAndStatesItsVariance fails by chance with a probability below 0.001.
func TestLimitedSummaryIsUnbiasedAndStatesItsVariance(t *testing.T) {
	const trialCount = 300
	sums := make([]struct{ errors, squaredErrors, statedVariance float64 }, len(floodClasses))
	var byteCount int
	for seed := range uint64(trialCount) {
		sealed := sealFlood(seed)
		s := mustDecode(t, sealed.encoded)
		prefixes, customers := &s.Tables[0], &s.Tables[1]
		if s.Budget != sealed.options.Budget || prefixes.WatchedWeight() != 0 || prefixes.ListedWeight() != 4 || customers.Weight() != 4 || prefixes.Weight() < 40 {
			t.Fatalf("the summary has %+v; watched, listed, customer and other keys have the weights %g, %g, %g and %g, expected 0, 4, 4 and over 40",
				s.Budget, prefixes.WatchedWeight(), prefixes.ListedWeight(), customers.Weight(), prefixes.Weight())
		}
		byteCount += len(sealed.encoded)
		var counts [200]Counts
		for _, entry := range decodeEntries(t, prefixes) {
			if index := entry.Key.Value - traffic.IPv4Base; index < uint64(len(counts)) {
				counts[index] = entry.Counts
			}
		}
		for index := range len(floodClasses) * floodClassSize {
			sum, difference := &sums[index/floodClassSize], counts[index].Packets.Value-float64(floodClasses[index/floodClassSize].packetCount)
			sum.errors += difference
			sum.squaredErrors += difference * difference
			sum.statedVariance += counts[index].Packets.Variance
		}
	}
	if mean := float64(byteCount) / trialCount; mean > floodLimitBytes || mean < 0.85*floodLimitBytes {
		t.Errorf("the mean size is %g bytes, expected 85%% to 100%% of %d", mean, floodLimitBytes)
	}
	for index, class := range floodClasses {
		sum := sums[index]
		isOverstated := (class.isWatched || class.isListed && class.packetCount < 10) && sum.statedVariance > 1.2*sum.squaredErrors
		if math.Abs(sum.errors) > 4.5*math.Sqrt(sum.squaredErrors) || sum.statedVariance < 0.8*sum.squaredErrors || isOverstated {
			t.Errorf("%s keys have %+v, expected no bias and the true variance", class.name, sum)
		}
	}
}

func TestKeyListedAfterTheEpochBeganGetsTheWeightOfCompaction(t *testing.T) {
	sealed := sealFlood(1)
	sealed.options.Listing.Lists[keylist.ShardList] = keylist.New(keylist.Values{{traffic.IPv4Base + 1000}})
	table := &mustDecode(t, Seal(sealed.options, sealed.measurement, newRandom(1))).Tables[0]
	if threshold := float64(sealed.measurement.Tables[0].Threshold); table.ListedWeight() != threshold || threshold <= 4 {
		t.Errorf("listed keys have weight %g, expected the threshold %g, above the quantum 4", table.ListedWeight(), threshold)
	}
}

func TestLimitHoldsAtEverySizeWithoutLists(t *testing.T) {
	countSchema := sketch.Schema{Kind: traffic.SketchCount, Dimensions: []traffic.Dimension{traffic.SrcPrefix, traffic.Customer}}
	for _, schema := range []sketch.Schema{keyedSchema, countSchema} {
		measurement := measure(schema, 0.1, 100_000, 22, 5)
		for limit := 1024; limit < MaxBytes; limit *= 4 {
			options := Options{Schema: schema, ByteLimit: MaxBytes, Budget: Budget{IsSet: true, LimitBytes: limit}}
			encoded, unlimitedBytes := SealAndMeasure(options, measurement, newRandom(uint64(limit)))
			expected := min(limit, unlimitedBytes)
			// The entries are drawn independently, and each takes under 8 bytes on average.
			if len(encoded) > expected+4*int(math.Sqrt(8*float64(expected))) || len(encoded) < expected/2 || mustDecode(t, encoded).IsLimited() != (unlimitedBytes > limit) {
				t.Errorf("%s sketch, limit %d: the summary has %d bytes, and %d without the limit", schema.Kind, limit, len(encoded), unlimitedBytes)
			}
		}
	}
}

// Each count is a multiple of the exporter's rate, so a quantum below that rate saves no byte.
func TestLimitHoldsForAnExportersSamples(t *testing.T) {
	const exporterRate = 4096
	measurement := measure(keyedSchema, 1, 20_000, 22, 5)
	measurement.ExporterRate = exporterRate
	for _, table := range measurement.Tables {
		for i := range table.Entries {
			table.Entries[i].Count *= exporterRate
			table.Entries[i].Bytes *= exporterRate
		}
	}
	options := Options{Schema: keyedSchema, ByteLimit: MaxBytes, Budget: Budget{IsSet: true}}
	_, unlimitedBytes := SealAndMeasure(options, measurement, newRandom(1))
	for _, divisor := range []int{2, 4, 16} {
		options.Budget.LimitBytes = unlimitedBytes / divisor
		if actual, limit := len(Seal(options, measurement, newRandom(2))), options.Budget.LimitBytes; 10*actual > 11*limit || 2*actual < limit {
			t.Errorf("the summary has %d bytes, expected about its limit of %d", actual, limit)
		}
	}
}
