package summary

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// encodeSummary encodes the fields of s without checking them.
func encodeSummary(s *Summary) []byte {
	encoded := appendUvarints(s.appendDirection(s.appendIdentity(nil)), uint64(len(s.Tables)))
	for i := range s.Tables {
		encoded = s.Tables[i].appendTo(encoded)
	}
	return encoded
}

func TestDecodeRefusesFaultySummaries(t *testing.T) {
	valid := Seal(Options{Schema: keyedSchema, Quantum: 22, ByteLimit: MaxBytes}, measure(keyedSchema, 0.1, 20_000, 16, 1), newRandom(1))
	if actual := encodeSummary(mustDecode(t, valid)); !slices.Equal(actual, valid) {
		t.Fatal("encodeSummary changes a valid summary")
	}
	for _, test := range []struct {
		expected string
		corrupt  func(*Summary)
	}{
		{"probability is NaN", func(s *Summary) { s.Probability = math.NaN() }},
		{"probability is 0", func(s *Summary) { s.Probability = 0 }},
		{"probability is 1.5", func(s *Summary) { s.Probability = 1.5 }},
		{"epoch is", func(s *Summary) { s.Epoch = -1 }},
		{"packet count is", func(s *Summary) { s.PacketCount = math.MaxUint64 }},
		{"lost samples is", func(s *Summary) { s.LostSamples = math.MaxUint64 }},
		{"exporter rate is 0", func(s *Summary) { s.ExporterRate = 0 }},
		{"largest sampled length", func(s *Summary) { s.MaxSampledBytes = s.MaxPacketBytes + 1 }},
		{"not a lower-case identifier", func(s *Summary) { s.Missing = "a<b>c" }},
		{"the packets of src_prefix sum to", func(s *Summary) { s.PacketCount /= 3 }},
		{"the packets of src_prefix sum to", func(s *Summary) { s.Probability /= 100 }},
		{"the bytes of src_prefix sum to", func(s *Summary) { s.ByteCount /= 4 }},
		{"quantum is +Inf", func(s *Summary) { s.Tables[0].quantum = math.Inf(1) }},
		{"compaction variance is NaN", func(s *Summary) {
			s.Tables[0].threshold = 2
			s.Tables[0].compactionVariance = math.NaN()
		}},
		{"two tables", func(s *Summary) { s.Tables[1] = s.Tables[0] }},
		{"has no table of dimension(255)", func(s *Summary) { s.Tables[0].Dimension = 255 }},
		{"has no table of customer+", func(s *Summary) { s.Sketch = traffic.SketchCount }},
		{"out of range", func(s *Summary) { s.Tables = s.Tables[:1]; s.Tables[0].Dimension = traffic.DstPort }},
		{"out of range", func(s *Summary) { s.Tables = s.Tables[1:2]; s.Tables[0].Dimension = traffic.SrcPrefix }},
		{"is not a key of dst_port", func(s *Summary) { s.Tables[2].UnroundedKeys = []traffic.Key{{Value: 60_000}, {Value: 70_000}} }},
		{"has two entries", func(s *Summary) {
			s.Tables[1].UnroundedKeys = []traffic.Key{{Value: 1}}
			s.Tables[1].unrounded = []sketch.Entry{{Key: traffic.Key{Value: 1}, Count: 1}}
		}},
		{"truncated", func(s *Summary) { s.Tables[0].stream = s.Tables[0].stream[:100] }},
		{"does not end", func(s *Summary) { s.Tables[0].stream = append(s.Tables[0].stream, 0) }},
		{"entries exceed the limit", func(s *Summary) { s.Tables[0].EntryCount = 1 << 29 }},
		{"bytes exceed the limit", func(s *Summary) { s.Tables[0].stream = make([]byte, MaxBytes) }},
	} {
		s := mustDecode(t, valid)
		test.corrupt(s)
		if _, err := Decode(encodeSummary(s)); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Decode returned %v, expected ErrInvalid with %q", err, test.expected)
		}
	}
	for length := range valid {
		if _, err := Decode(valid[:length]); !errors.Is(err, ErrInvalid) {
			t.Fatalf("Decode of the first %d bytes returned %v, expected ErrInvalid", length, err)
		}
	}
	for _, encoded := range [][]byte{append(slices.Clone(valid), 0), append([]byte{formatVersion + 1}, valid[1:]...)} {
		if _, err := Decode(encoded); !errors.Is(err, ErrInvalid) {
			t.Errorf("Decode of a trailing byte or another version returned %v, expected ErrInvalid", err)
		}
	}
}

func TestDecodeRefusesValuesThatAreNotPrefixes(t *testing.T) {
	const ipv4, ipv6 = traffic.IPv4Base, traffic.IPv6Base
	for _, test := range []struct {
		values  []uint64
		isValid bool
	}{
		{[]uint64{0, ipv4, 2*ipv4 - 1, ipv6, 2*ipv6 - 1}, true},
		{[]uint64{0, 1, ipv4}, false},
		{[]uint64{ipv4 - 1, ipv4}, false},
		{[]uint64{ipv4, 2 * ipv4, ipv6}, false},
		{[]uint64{2 * ipv4, 2*ipv4 + 1}, false},
		{[]uint64{ipv6 - 1, ipv6}, false},
		{[]uint64{ipv6, 2 * ipv6}, false},
	} {
		table := sketch.Table{Dimension: traffic.SrcPrefix}
		for _, value := range test.values {
			table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: value}, Count: 1})
		}
		encoded := Seal(Options{Schema: keyedSchema}, meter.Measurement{Probability: 1, Totals: meter.Totals{PacketCount: 5}, Tables: []sketch.Table{table}}, newRandom(1))
		if _, err := Decode(encoded); (err == nil) != test.isValid {
			t.Errorf("Decode of the values %#x returned %v", test.values, err)
		}
	}
}

func TestBlocksSurviveUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var writer bitWriter
		start := rapid.UintRange(0, 7).Draw(t, "start")
		expected := rapid.SliceOfN(rapid.Uint64Max(1<<rapid.IntRange(0, maxFieldBits).Draw(t, "bits")-1), 1, blockLength).Draw(t, "numbers")
		writer.write(field{0, start})
		writer.writeBlock(expected)
		var w window
		var actual [blockLength]uint64
		length := copy(w[:], writer.finish())
		if end := w.readBlock(start, &actual, len(expected)); !slices.Equal(actual[:len(expected)], expected) || int(end+7)/8 != length {
			t.Fatalf("read %v from %d bits of %d bytes", actual, end, length)
		}
	})
}

// FuzzDecode checks that whatever Decode accepts is safe to merge.
func FuzzDecode(f *testing.F) {
	countSchema := sketch.Schema{Kind: traffic.SketchCount, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	unrounded := map[traffic.Dimension][]traffic.Key{traffic.Customer: {{Value: 1}, {Value: 9}}}
	f.Add(Seal(Options{Schema: keyedSchema}, measure(keyedSchema, 1, 30, 8, 1), newRandom(1)))
	f.Add(Seal(Options{Schema: keyedSchema, Quantum: 70, UnroundedKeys: unrounded}, measure(keyedSchema, 0.1, 400, 8, 1), newRandom(1)))
	f.Add(Seal(Options{Schema: countSchema}, measure(countSchema, 0.5, 100, 8, 1), newRandom(1)))
	f.Add(Seal(Options{}, meter.Measurement{Totals: meter.Totals{Missing: traffic.ReasonPaused}}, newRandom(1)))
	listing := &Listing{Holding: includeList(listHeavyKeys(400, 8)), ListedQuantum: 20, CoarseQuantum: 200}
	f.Add(Seal(Options{Schema: keyedSchema, Quantum: 70, Listing: listing}, measure(keyedSchema, 0.1, 400, 8, 1), newRandom(1)))
	f.Add(sealFlood(1).encoded)
	ingress, egress := sealDirections("")
	f.Add(mustJoin(f, ingress, egress))
	for _, name := range []string{"protocol+src_port", "dst_addr+tcp_flags", "src_prefix+customer+packet_length"} {
		measurement := measureTuples(name, 10, 8, 0.5, 1)
		f.Add(Seal(Options{Schema: measurement.Schema}, measurement, newRandom(1)))
	}
	for _, recorded := range readReleasedSummaries(f) {
		f.Add(recorded.Encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, err := Decode(encoded)
		if err != nil {
			if !errors.Is(err, ErrInvalid) {
				t.Fatalf("error %v does not wrap ErrInvalid", err)
			}
			return
		}
		checkNumbers := func(numbers ...float64) {
			for _, number := range numbers {
				if isInRange := number >= 0 && number < 1e150; !isInRange {
					t.Fatalf("decoded %g, which is not safe to sum and square", number)
				}
			}
		}
		var tables []Table
		for s := first; s != nil; s = s.next {
			tables = append(tables, s.Tables...)
		}
		for _, table := range tables {
			scope := table.Header.ComputeScope(traffic.Bytes, table.Dimension, table.Weight())
			checkNumbers(scope.Weight, scope.Total, scope.Loss.Value, scope.Loss.Variance)
			entries := decodeEntries(t, &table)
			for j, entry := range entries {
				checkNumbers(entry.Packets.Value, entry.Packets.Variance, entry.Bytes.Value, entry.Bytes.Variance)
				if _, isValid := table.Dimension.DecodeKey(entry.Key, table.Dictionary); !isValid && table.Header.findKind().ListsKeys() {
					t.Fatalf("key %v names no tuple of %s", entry.Key, table.Dimension)
				}
				if j > 0 && entries[j-1].Key.Compare(entry.Key) >= 0 {
					t.Fatalf("key %v follows %v", entry.Key, entries[j-1].Key)
				}
			}
		}
	})
}
