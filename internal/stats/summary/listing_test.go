package summary

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func holdList(list *keylist.List) keylist.Holding { return keylist.Holding{Lists: keylist.Lists{list}} }

func includeList(list *keylist.List) keylist.Holding {
	return keylist.Holding{Lists: keylist.Lists{list}, Inclusions: [keylist.ListCount]keylist.Inclusion{keylist.IncludeIfUsed}}
}

// listHeavyKeys returns the keys that an independent epoch of measure sampled at least 5 times.
func listHeavyKeys(sampleCount int, rankBits float64) *keylist.List {
	var values keylist.Values
	for _, table := range measure(keyedSchema, 0.1, sampleCount, rankBits, 99).Tables {
		if index := slices.Index(keylist.Dimensions[:], table.Dimension); index >= 0 {
			for _, entry := range table.Entries {
				if entry.Count >= 5 {
					values[index] = append(values[index], entry.Key.Value)
				}
			}
			slices.Sort(values[index])
		}
	}
	return keylist.New(values)
}

// TestListedAndUnlistedKeysAreUnbiased fails by chance with a probability below 0.001.
func TestListedAndUnlistedKeysAreUnbiased(t *testing.T) {
	const keyCount, size = 4000, 300
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	var evenValues []uint64
	for value := range uint64(keyCount) {
		evenValues = append(evenValues, 2*value)
	}
	list := keylist.New(keylist.Values{2: evenValues})
	for _, quanta := range [][2]float64{{1, 2.5}, {1, 40}, {4.5, 6}, {20, 90}} {
		for _, count := range []uint64{1, 2, 3, 9, 20, 21, 45, 46, 500} {
			measurement := meter.Measurement{
				Probability: 1, Totals: meter.Totals{PacketCount: 2 * keyCount * count, ByteCount: 2 * keyCount * count * size},
				Tables: []sketch.Table{{Dimension: traffic.DstPort, Weight: 1, Threshold: 1}},
			}
			measurement.MinSampledBytes, measurement.MaxSampledBytes = 60, 1514
			for value := range uint64(2 * keyCount) {
				measurement.Tables[0].Entries = append(measurement.Tables[0].Entries, sketch.Entry{Key: traffic.Key{Value: value}, Count: count, Bytes: count * size})
			}
			listing := &Listing{Holding: holdList(list), ListedQuantum: quanta[0], CoarseQuantum: quanta[1]}
			table := &mustDecode(t, Seal(Options{Schema: schema, Quantum: quanta[0], Listing: listing}, measurement, newRandom(count))).Tables[0]
			for parity, weight := range []float64{table.ListedWeight(), table.Weight()} {
				entries := slices.DeleteFunc(decodeEntries(t, table), func(entry Entry) bool { return int(entry.Key.Value%2) != parity })
				for measure, truth := range map[traffic.Measure]float64{traffic.Packets: float64(count), traffic.Bytes: float64(count * size)} {
					var sum, statedVariance float64
					squaredError := float64(keyCount-len(entries)) * truth * truth
					for _, entry := range entries {
						estimate := entry.Select(measure)
						sum += estimate.Value
						statedVariance += estimate.Variance
						squaredError += (estimate.Value - truth) * (estimate.Value - truth)
						if math.Abs(entry.Packets.Value-float64(count)) > weight {
							t.Fatalf("quanta %v: key %d has %g packets, which is more than the weight %g from %d", quanta, entry.Key.Value, entry.Packets.Value, weight, count)
						}
					}
					if math.Abs(sum-keyCount*truth) > 5*math.Sqrt(squaredError)+1e-9*sum || statedVariance < 0.9*squaredError-1e-9*sum {
						t.Errorf("quanta %v, parity %d, count %d, %s: sum %g, expected %g; stated variance %g, actual %g",
							quanta, parity, count, measure, sum, keyCount*truth, statedVariance, squaredError)
					}
				}
			}
		}
	}
}

func TestListKeepsTheQuantaOfPairsAndCustomers(t *testing.T) {
	measurement := measure(keyedSchema, 0.1, 30_000, 20, 3)
	options := Options{Schema: keyedSchema, Quantum: 45, ByteLimit: MaxBytes}
	plain := mustDecode(t, Seal(options, measurement, newRandom(3)))
	options.Listing = &Listing{Holding: holdList(listHeavyKeys(30_000, 20)), ListedQuantum: 20, CoarseQuantum: 250}
	listed := mustDecode(t, Seal(options, measurement, newRandom(3)))
	for i := range plain.Tables {
		if dimension := plain.Tables[i].Dimension; dimension.HasCustomer() && listed.Tables[i].Weight() != plain.Tables[i].Weight() {
			t.Errorf("%s has weight %g with a list, expected %g", dimension, listed.Tables[i].Weight(), plain.Tables[i].Weight())
		}
	}
	actual := float64(plain.EncodedSize - listed.EncodedSize)
	if stated := float64(listed.CountSavedBytes()); actual < float64(plain.EncodedSize)/10 || math.Abs(stated-actual) > actual/10 {
		t.Errorf("the list saved %g of %d bytes, and the summary states %g; expected over a tenth, and about equal numbers", actual, plain.EncodedSize, stated)
	}
}

func TestByteLimitHoldsWithAList(t *testing.T) {
	measurement := measure(keyedSchema, 0.1, 100_000, 20, 4)
	list := listHeavyKeys(100_000, 20)
	for byteLimit := contract.MinSummaryBytes; byteLimit < 300_000; byteLimit *= 2 {
		for _, coarseQuantum := range []float64{15, 100, 5000} {
			listing := &Listing{Holding: includeList(list), CoarseQuantum: coarseQuantum}
			encoded := Seal(Options{Schema: keyedSchema, Quantum: 15, ByteLimit: byteLimit, Listing: listing}, measurement, newRandom(4))
			hasContent := mustDecode(t, encoded).KeyList.CountContentBytes() > 0
			if len(encoded) > byteLimit || hasContent != (len(list.Encode()) <= byteLimit/4) {
				t.Errorf("limit %d, quantum %g: summary has %d bytes, and includes the list of %d bytes: %t", byteLimit, coarseQuantum, len(encoded), len(list.Encode()), hasContent)
			}
		}
	}
}

func TestDecodeRefusesAListThatDiffersFromItsDigest(t *testing.T) {
	list := keylist.New(keylist.Values{2: {53, 81, 444}})
	encoded := Seal(Options{Schema: keyedSchema, Listing: &Listing{Holding: includeList(list)}}, measure(keyedSchema, 1, 30, 8, 1), newRandom(1))
	if actual := mustDecode(t, encoded).KeyList.Contents[keylist.RegionList].Digest(); actual != list.Digest() {
		t.Fatalf("the included list has digest %x, expected %x", actual, list.Digest())
	}
	altered := bytes.Replace(encoded, list.Encode(), keylist.New(keylist.Values{2: {54, 81, 444}}).Encode(), 1)
	if _, err := Decode(altered); !errors.Is(err, ErrInvalid) {
		t.Errorf("Decode returned %v, expected ErrInvalid", err)
	}
}

func BenchmarkSealWithList(b *testing.B) {
	for _, edge := range []struct {
		name                 string
		sampleCount          int
		weight, base, coarse float64
	}{{"quiet", 3000, 10, 40, 200}, {"hot", 400_000, 75, 425, 2900}} {
		measurement := measure(keyedSchema, 1/edge.weight, edge.sampleCount, 20, 1)
		for name, listing := range map[string]*Listing{"plain": nil, "listed": {Holding: holdList(listHeavyKeys(100_000, 20)), CoarseQuantum: edge.coarse}} {
			b.Run(edge.name+"/"+name, func(b *testing.B) {
				random := newRandom(1)
				for b.Loop() {
					Seal(Options{Schema: keyedSchema, Quantum: edge.base, ByteLimit: 1 << 20, Listing: listing}, measurement, random)
				}
			})
		}
	}
}
