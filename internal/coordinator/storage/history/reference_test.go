package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// makeRandomTable returns up to entryCount entries with heavy-tailed whole counts, whose sums are exact in any order.
// Keys and counts take every length of uvarint. Most tables are rounded, with several thresholds.
func makeRandomTable(random *rand.Rand, entryCount int) *table {
	keys := map[traffic.Key]bool{}
	for range entryCount {
		keys[traffic.Key{Group: random.Uint32N(3), Value: random.Uint64N(1<<random.IntN(12)) << (random.IntN(6) * 10)}] = true
	}
	t := &table{coverage: coverage.NewTally()}
	if random.IntN(4) > 0 {
		t.threshold = threshold{float64(1 + random.IntN(1000)), float64(1 + random.IntN(1_000_000))}
	}
	for _, key := range slices.SortedFunc(maps.Keys(keys), traffic.Key.Compare) {
		packets := math.Floor(min(math.Pow(1-random.Float64(), -2), 1e9))
		byteCount := packets * float64(40+random.IntN(9000))
		t.entries = append(t.entries, summary.Entry{Key: key, Counts: summary.Counts{
			Packets: interval.Estimate{Value: packets, Variance: float64(random.IntN(256))}, Bytes: interval.Estimate{Value: byteCount, Variance: float64(random.IntN(256) << 20)},
		}})
		t.scopes.Packets.Total += packets
		t.scopes.Bytes.Total += byteCount
		if scale := float64(random.IntN(3)) / 2; t.threshold.packets > 0 {
			t.keyThresholds = append(t.keyThresholds, threshold{t.threshold.packets * scale, t.threshold.bytes * scale})
		}
	}
	return t
}

func (u *update) replaceTable(p period, id traffic.TableID, t *table) error {
	deleteErr := u.deleteTable(p, id)
	_, _, err := u.writeTable(p, id, t, packNone, u.random)
	return errors.Join(deleteErr, err)
}

func listItems(t *table) (items []item) {
	for index, entry := range t.entries {
		items = append(items, item{entry, t.getKeyThreshold(index)})
	}
	return items
}

// sumWithMaps is the reference of sumTables.
func sumWithMaps(tables []*table) (sum []item) {
	keys := map[traffic.Key]bool{}
	var parts []map[traffic.Key]item
	for _, t := range tables {
		part := map[traffic.Key]item{}
		for _, entry := range listItems(t) {
			part[entry.Key], keys[entry.Key] = entry, true
		}
		parts = append(parts, part)
	}
	for _, key := range slices.SortedFunc(maps.Keys(keys), traffic.Key.Compare) {
		total := item{Entry: summary.Entry{Key: key}}
		for index, part := range parts {
			entry, exists := part[key]
			if !exists {
				entry.threshold = tables[index].threshold
			}
			total.Accumulate(&entry.Counts)
			total.threshold = threshold{max(total.threshold.packets, entry.threshold.packets), max(total.threshold.bytes, entry.threshold.bytes)}
		}
		sum = append(sum, total)
	}
	return sum
}

func TestSumsEqualTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := newFixture(t)
	id := traffic.TableID{Dimension: traffic.SrcPrefix}
	for _, tableCount := range []int{0, 1, 2, 3, 6, 7, 60, 70} {
		u := f.startUpdate()
		var tables []*table
		var periods []period
		for index := range tableCount {
			tables = append(tables, makeRandomTable(random, random.IntN(1<<random.IntN(13))))
			periods = append(periods, period{level: epochLevel, first: traffic.Epoch(index)})
			testkit.RequireNoError(t, u.replaceTable(periods[index], id, tables[index]))
		}
		testkit.RequireNoError(t, u.commit())
		// The last period has no such table.
		parts := newPartReaders(append(periods, period{level: minuteLevel, first: 0}), make([]*historypb.Marker, len(periods)+1))
		stored, err := u.sumParts(parts, id, func(*table) tableLimit { return limitTo(math.MaxInt) })
		testkit.RequireNoError(t, errors.Join(err, closeParts(parts)))
		expected := sumWithMaps(tables)
		for name, actual := range map[string]*table{"sumTables": sumTables(tables), "sumParts": stored} {
			if !slices.Equal(listItems(actual), expected) {
				t.Errorf("%s of %d tables has %d entries, which differ from the expected %d", name, tableCount, len(actual.entries), len(expected))
			}
		}
	}
}

func TestRoundingEqualsTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var reused rounder
	var output table
	for range 50 {
		source := makeRandomTable(random, 5000)
		limit, sequence := 20+random.IntN(len(source.entries)-20), randomSequence(random.Uint64())
		for _, entry := range makeRandomTable(random, 100).entries {
			source.watchedKeys = append(source.watchedKeys, entry.Key)
		}
		actual := listItems(reused.roundEntries(&output, source, slices.Collect(slices.Chunk(source.entries, 1+random.IntN(3000))), limitTo(limit), sequence))
		streamed := reused.roundItems(&output, source, slices.Chunk(listItems(source), 1+random.IntN(blockEntryCount)), limitTo(limit), sequence)
		if !slices.Equal(listItems(streamed), actual) {
			t.Fatalf("with the limit %d, roundItems gives %d entries, which differ from the %d of roundEntries", limit, len(streamed.entries), len(actual))
		}
		minSize := findThreshold(sumBuckets(source), limit)
		meanPacketBytes := source.scopes.Bytes.Total / source.scopes.Packets.Total

		var expected []item
		expectedCount := 0.0
		for index, entry := range listItems(source) {
			probability := min(1, float64(float32(max(entry.Packets.Value, entry.Bytes.Value*(1/meanPacketBytes))))/minSize)
			if expectedCount += probability; probability < 1 && !slices.Contains(source.watchedKeys, entry.Key) {
				if sequence.drawUniform(index) >= probability {
					continue
				}
				for _, estimate := range []*interval.Estimate{&entry.Packets, &entry.Bytes} {
					value := estimate.Value / probability
					*estimate = interval.Estimate{Value: value, Variance: estimate.Variance/probability + value*value*(1-probability)}
				}
				entry.threshold = threshold{max(entry.threshold.packets, minSize), max(entry.threshold.bytes, minSize*meanPacketBytes)}
			}
			expected = append(expected, entry)
		}
		isClose := func(a, b interval.Estimate) bool {
			return math.Abs(a.Value-b.Value) <= 1e-9*b.Value && math.Abs(a.Variance-b.Variance) <= 1e-9*b.Variance
		}
		if !slices.EqualFunc(actual, expected, func(a, b item) bool {
			return a.Key == b.Key && a.threshold == b.threshold && isClose(a.Packets, b.Packets) && isClose(a.Bytes, b.Bytes)
		}) {
			t.Fatalf("the limit %d gives %d entries, which differ from the expected %d", limit, len(actual), len(expected))
		}
		if share := expectedCount / float64(limit); share < 0.97 || share > 1+1e-9 {
			t.Errorf("%.1f entries are expected to survive, with the limit %d", expectedCount, limit)
		}
	}
}

func sumBuckets(t *table) []sizeBucket {
	var r rounder
	r.roundEntries(&table{}, t, [][]summary.Entry{t.entries}, limitTo(math.MaxInt), 0)
	return slices.DeleteFunc(r.buckets[:], func(bucket sizeBucket) bool { return bucket.count == 0 })
}

// A correct generator fails with a probability below 1e-5.
func TestValuesAreRoundedWithoutBias(t *testing.T) {
	const drawCount, value = 100_000, 7.3 / valueScale
	var lowSum, highSum, uniformSum float64
	for index := range drawCount {
		randomBits := randomSequence(5).drawBits(index)
		lowSum += float64(scaleValue(value, uint32(randomBits)))
		highSum += float64(scaleValue(value, uint32(randomBits>>32)))
		uniformSum += 6.8 + randomSequence(6).drawUniform(index)
	}
	for _, sum := range []float64{lowSum, highSum, uniformSum} {
		if mean := sum / drawCount; math.Abs(mean-7.3) > 5*0.46/math.Sqrt(drawCount) {
			t.Errorf("the mean is %g, expected 7.3", mean)
		}
	}
}

func TestUvarintsEqualTheStandardLibrary(t *testing.T) {
	var buffer blockBuffer
	for shift := range 65 {
		for _, number := range []uint64{1<<shift - 1, 1 << shift, 0x9e3779b97f4a7c15 >> shift} {
			expected := binary.AppendUvarint(nil, number)
			if actual := buffer[3:buffer.putUvarint(3, number)]; !bytes.Equal(actual, expected) {
				t.Errorf("%d is encoded as %x, expected %x", number, actual, expected)
			}
			for _, data := range [][]byte{expected, buffer[3:]} {
				if actual, next := readUvarint(data, 0); actual != number || next != len(expected) {
					t.Errorf("%x is decoded as %d in %d bytes, expected %d", expected, actual, next, number)
				}
			}
		}
	}
}

func TestBlockHasTheReleasedFormat(t *testing.T) {
	source := &table{threshold: threshold{8, 800}, keyThresholds: []threshold{{}, {2, 100}}, entries: []summary.Entry{
		{Key: traffic.Key{Value: 5}, Counts: summary.Counts{Packets: interval.Estimate{Value: 10, Variance: 1}, Bytes: interval.Estimate{Value: 0.5, Variance: 257}}},
		{Key: traffic.Key{Group: 2, Value: 1}},
	}}
	expected := []byte{5 << 2, 0xa0, 1, 0x80, 0x3f, 8, 0x81, 0x43, 1<<2 | 3, 2, 2, 0, 0, 0, 0, 0, 0}
	if actual := source.encodeBlock(&blockBuffer{}, 0, 2, 0, packNone); !bytes.Equal(actual, expected) {
		t.Errorf("the block is %x, expected %x", actual, expected)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	seed := makeRandomTable(rand.New(rand.NewPCG(1, 2)), 10)
	for _, selected := range []packing{packNone, packAll} {
		f.Add(seed.encodeBlock(&blockBuffer{}, 0, len(seed.entries), 0, selected))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		const minEntryBytes = 5
		if count, err := decodeBlock(make([]item, blockEntryCount), block, threshold{}, allKeys.Last); err == nil && count*minEntryBytes > len(block) {
			t.Fatalf("%d entries from %d bytes", count, len(block))
		}
	})
}

func TestRoundingAndEncodingReuseTheirMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	source := makeRandomTable(random, 100_000)
	b, key := &buffers{}, make([]byte, 0, 64)
	allocationCount := testing.AllocsPerRun(5, func() {
		b.command.reset(nil)
		_ = b.writeEntries(b.round(&b.rounded, source, limitTo(4096), random), key, packAll, 0, func(int) error { return nil })
	})
	if allocationCount > 0 {
		t.Errorf("a table of %d entries takes %g allocations, expected none", len(source.entries), allocationCount)
	}
}

func TestRoundingSortsItsSurvivorsInBoundedMemory(t *testing.T) {
	const limit = 200
	random := rand.New(rand.NewPCG(7, 8))
	source := makeRandomTable(random, 100_000)
	source.keyThresholds = nil
	watched := source.entries[slices.IndexFunc(source.entries, func(entry summary.Entry) bool { return entry.Packets.Value == 1 })]
	source.watchedKeys = []traffic.Key{watched.Key}
	var r rounder
	streamed := r.roundItems(&table{}, source, slices.Chunk(listItems(source), blockEntryCount), limitTo(limit), randomSequence(random.Uint64()))
	random.Shuffle(len(source.entries), func(i, j int) { source.entries[i], source.entries[j] = source.entries[j], source.entries[i] })
	shuffled := r.roundEntries(&table{}, source, slices.Collect(slices.Chunk(source.entries, 30_000)), limitTo(limit), randomSequence(random.Uint64()))
	for _, actual := range []*table{streamed, shuffled} {
		if count := len(actual.entries); count < limit*3/4 || count > limit*5/4 || cap(actual.entries) > 5*limit {
			t.Errorf("%d entries leave %d, and room for %d, with the limit %d", len(source.entries), count, cap(actual.entries), limit)
		}
		if !slices.IsSortedFunc(actual.entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) }) {
			t.Error("the survivors are not sorted")
		}
		for _, entry := range source.entries {
			if (entry == watched || entry.Packets.Value > 1.01*r.minSize) && !slices.Contains(actual.entries, entry) {
				t.Errorf("the watched or heavy entry %+v is missing or changed", entry)
			}
		}
	}
}
