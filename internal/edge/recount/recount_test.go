package recount

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const epoch, noLimit = 1000, contract.MaxSummaryBytes

// countedEpoch is both directions of an epoch, in which every packet was sampled.
type countedEpoch struct {
	sealed  []byte
	sources []Source
}

func newSchema(kind traffic.SketchKind, customers *customer.Map) sketch.Schema {
	return sketch.Schema{Kind: kind, Dimensions: traffic.PushableDimensions(), CustomerMapDigest: customers.Digest(), HashSecret: 5}
}

func parseMap(t testing.TB) *customer.Map {
	const rows = "prefix,customer,port\n192.0.2.0/30,acme,\n192.0.2.4/30,bolt,\n192.0.2.4/30,cask,443\n2001:db8::/32,dune,\n"
	customers, err := customer.ReadCSV(strings.NewReader(rows), nil)
	testkit.RequireNoError(t, err)
	return customers
}

// countEpoch counts the same sampleCount packets in each call. edit, unless nil, follows the packets.
func countEpoch(t testing.TB, schema sketch.Schema, customers *customer.Map, sampleCount int, edit func(*meter.Recorder)) (counted countedEpoch) {
	random := rand.New(rand.NewPCG(1, 2))
	for direction := range traffic.Direction(traffic.DirectionCount) {
		memory, err := samples.NewMemory(samples.Config{}, 1, 1)
		testkit.RequireNoError(t, err)
		var recorder meter.Recorder
		recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema, Customers: customers, Samples: memory}, 1)
		for index := range sampleCount {
			recorder.SelectInterface([]string{"eth0", "eth1"}[index%2])
			// The port 0 is that of a later fragment, whose customer can be undecided.
			header := packet.Header{SrcPrefix: traffic.IPv4Base + random.Uint64N(uint64(sampleCount)), DstPort: []uint32{0, 81, 444}[random.IntN(3)], Protocol: 7}
			header.Destination = traffic.AddressFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(random.IntN(10))}))
			if index%7 == 0 {
				header.Destination = traffic.AddressFrom(netip.MustParseAddr("2001:db8::7"))
			}
			packetCount := uint64(1 + index%5/4)
			byteCount := packetCount * (60 + random.Uint64N(1400))
			recorder.AddHeader(&header, uint32(packetCount), byteCount)
			recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+packetCount, recorder.ByteCount+byteCount
		}
		if edit != nil {
			edit(&recorder)
		}
		measurement := recorder.Measure()
		measurement.Direction = direction
		encoded := summary.Seal(summary.Options{Edge: 7, InstanceID: 9, Schema: schema, ByteLimit: noLimit}, measurement, rand.New(rand.NewPCG(3, 4)))
		if counted.sealed != nil {
			encoded, err = summary.Join(counted.sealed, encoded)
			testkit.RequireNoError(t, err)
		}
		counted.sealed = encoded
		memory.Commit(measurement, 1)
		memory.Read(epoch, 1, func(epochs []*samples.Epoch) {
			counted.sources = append(counted.sources, Source{Samples: epochs[0], ByteLimit: noLimit})
		})
	}
	return counted
}

func resealEpoch(t *testing.T, counted countedEpoch, record []byte, schema sketch.Schema, customers *customer.Map) *summary.Summary {
	t.Helper()
	resealed, err := Reseal(counted.sealed, record, schema, customers, noLimit)
	testkit.RequireNoError(t, err)
	repeated, _ := Reseal(counted.sealed, record, schema, customers, noLimit)
	if !bytes.Equal(resealed, repeated) || IsNeeded(resealed, schema) || summary.ComputeChecksum(resealed) != summary.ComputeChecksum(counted.sealed) {
		t.Fatal("the summary differs from its repetition, lacks a table, or has another checksum than the first one")
	}
	decoded, err := summary.Decode(resealed)
	testkit.RequireNoError(t, err)
	return decoded
}

func listEntries(t *testing.T, table *summary.Table) []summary.Entry {
	entries, err := table.AppendEntries(nil)
	testkit.RequireNoError(t, err)
	return entries
}

func TestRecountEqualsACountUnderTheSchema(t *testing.T) {
	customers := parseMap(t)
	for _, kind := range []traffic.SketchKind{traffic.SketchKeyed, traffic.SketchCount} {
		counted := countEpoch(t, sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}, nil, 100, nil)
		schema := newSchema(kind, customers)
		record := EncodeRecord(counted.sealed, counted.sources, noLimit, false, rand.New(rand.NewPCG(1, 1)))
		expected, err := summary.Decode(countEpoch(t, schema, customers, 100, nil).sealed)
		testkit.RequireNoError(t, err)
		if !IsNeeded(counted.sealed, schema) || !IsRecordOf(record, counted.sealed) || IsRecordOf(record, nil) || expected.AmbiguousSamples == 0 {
			t.Fatal("the epoch needs no recount, has no undecided sample, or its record is not its own")
		}
		actual := resealEpoch(t, counted, record, schema, customers)
		for direction := range traffic.Direction(traffic.DirectionCount) {
			own, other := actual.SelectDirection(direction), expected.SelectDirection(direction)
			if own.InstanceID = other.InstanceID; own.Header != other.Header {
				t.Errorf("the %s header is %+v, expected %+v", kind, own.Header, other.Header)
			}
			// The pairs are rounded at random, to their share of the summary.
			for _, dimension := range []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort} {
				if !reflect.DeepEqual(listEntries(t, own.FindTable(schema, dimension)), listEntries(t, other.FindTable(schema, dimension))) {
					t.Errorf("the %s table of %s in %s differs", kind, dimension, direction)
				}
			}
		}
	}
}

func TestUndecidedFlowRaisesTheBoundsByEachSampledPacket(t *testing.T) {
	const sampledCount, exporterRate = 2000, 16
	counted := countEpoch(t, newSchema(traffic.SketchKeyed, nil), nil, 0, func(recorder *meter.Recorder) {
		recorder.MaxDelaySeconds, recorder.ExporterRate = 60, exporterRate
		recorder.PacketCount, recorder.ByteCount = sampledCount*exporterRate, 100*sampledCount*exporterRate
		header := packet.Header{SrcPrefix: traffic.IPv4Base, Protocol: 7, Destination: traffic.AddressFrom(netip.MustParseAddr("192.0.2.5"))}
		recorder.AddHeader(&header, sampledCount*exporterRate, recorder.ByteCount)
	})
	customers := parseMap(t)
	record := EncodeRecord(counted.sealed, counted.sources, noLimit, false, rand.New(rand.NewPCG(1, 1)))
	if actual := resealEpoch(t, counted, record, newSchema(traffic.SketchKeyed, customers), customers); actual.AmbiguousSamples != sampledCount || actual.HasLoss() {
		t.Errorf("%d of %d lost samples are ambiguous, expected %d of %[3]d", actual.AmbiguousSamples, actual.LostSamples, sampledCount)
	}
}

func TestRecountDoesNotRoundAWatchedKey(t *testing.T) {
	customers := parseMap(t)
	schema := newSchema(traffic.SketchKeyed, customers)
	exact, err := summary.Decode(countEpoch(t, schema, customers, 100, nil).sealed)
	testkit.RequireNoError(t, err)
	expected := listEntries(t, exact.FindTable(schema, traffic.Customer))[1]
	counted := countEpoch(t, newSchema(traffic.SketchKeyed, nil), nil, 100, nil)
	counted.sources[0].Quantum = 10_000
	counted.sources[0].UnroundedKeys = map[traffic.Dimension][]traffic.Key{traffic.Customer: {expected.Key}, traffic.DstPort: {{Value: 81}, {Value: 444}}}
	record := EncodeRecord(counted.sealed, counted.sources, noLimit, false, rand.New(rand.NewPCG(1, 1)))
	entries := listEntries(t, resealEpoch(t, counted, record, schema, customers).FindTable(schema, traffic.Customer))
	if !slices.ContainsFunc(entries, func(entry summary.Entry) bool { return entry.Key == expected.Key && entry.Packets == expected.Packets }) {
		t.Errorf("the customers are %+v, expected %+v among them", entries, expected)
	}
}

func TestRecountWithoutRoomToGrowKeepsTheInterfaces(t *testing.T) {
	counted := countEpoch(t, newSchema(traffic.SketchKeyed, nil), nil, 0, func(recorder *meter.Recorder) {
		for index := range 1000 {
			recorder.SelectInterface(fmt.Sprintf("%04d-uplink", index))
			recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+1, recorder.ByteCount+100
			recorder.AddHeader(&packet.Header{SrcPrefix: traffic.IPv4Base}, 1, 100)
		}
	})
	customers := parseMap(t)
	record := EncodeRecord(counted.sealed, counted.sources, noLimit, false, rand.New(rand.NewPCG(1, 1)))
	resealed, err := Reseal(counted.sealed, record, newSchema(traffic.SketchKeyed, customers), customers, len(counted.sealed))
	testkit.RequireNoError(t, err)
	actual, err := summary.Decode(resealed)
	testkit.RequireNoError(t, err)
	if totals, _ := actual.ListInterfaces(); len(totals) != 1000 {
		t.Errorf("the summary has %d interfaces, expected 1000", len(totals))
	}
}

func TestEncodingOfRandomDestinationsStopsAtTheLimit(t *testing.T) {
	const byteLimit = 100_000
	drawnCount := 0
	encoded := encodeSamples(func(yield func(*traffic.Sample) bool) {
		sample := traffic.Sample{SrcPrefix: traffic.IPv4Base, Count: 1, Bytes: 100, DstAddr: traffic.AddressFrom(netip.MustParseAddr("192.0.2.5"))}
		for sample.DstPort = 1; sample.DstPort <= 1<<16 && yield(&sample); sample.DstPort++ {
			drawnCount++
		}
	}, byteLimit)
	if encoded != nil || drawnCount > byteLimit/10 {
		t.Errorf("the result has %d bytes after %d samples, expected nil after at most %d", len(encoded), drawnCount, byteLimit/10)
	}
}

// The mean is compared within 5 standard errors, which an unbiased one exceeds for 1 seed in a million.
func TestThinnedRecountFitsAndIsUnbiased(t *testing.T) {
	const drawCount, byteLimit = 100, 8 << 10
	customers := parseMap(t)
	schema := newSchema(traffic.SketchKeyed, customers)
	counted := countEpoch(t, newSchema(traffic.SketchKeyed, nil), nil, 5000, func(r *meter.Recorder) { r.LostSamples = 100 })
	exact, err := summary.Decode(countEpoch(t, schema, customers, 5000, nil).sealed)
	testkit.RequireNoError(t, err)
	var sum, variance float64
	for seed := range uint64(drawCount) {
		record := EncodeRecord(counted.sealed, counted.sources, byteLimit, true, rand.New(rand.NewPCG(seed, 1)))
		actual := resealEpoch(t, counted, record, schema, customers)
		if len(record) > byteLimit*5/4 || actual.Probability > 0.5 || actual.PacketCount != exact.PacketCount || float64(actual.CountLostSamples(false)) != math.Ceil(100*actual.Probability) {
			t.Fatalf("a record of %d bytes gives the header %+v", len(record), actual.Header)
		}
		estimate := listEntries(t, actual.FindTable(schema, traffic.Customer))[1].Packets
		sum, variance = sum+estimate.Value, variance+estimate.Variance
	}
	expected := listEntries(t, exact.FindTable(schema, traffic.Customer))[1].Packets.Value
	if math.Abs(sum-drawCount*expected) > 5*math.Sqrt(variance) {
		t.Errorf("the mean estimate is %g, expected %g", sum/drawCount, expected)
	}
}

func TestNoRecordGivesAWrongOrAWorseCount(t *testing.T) {
	for name, test := range map[string]struct {
		edit      func(*meter.Recorder)
		byteLimit int
		mayThin   bool
	}{
		"a named customer":   {func(r *meter.Recorder) { r.AddNamedHeader(&packet.Header{}, "acme", 100) }, noLimit, true},
		"thinned flows":      {func(r *meter.Recorder) { r.MaxDelaySeconds = 60 }, 1000, true},
		"forbidden thinning": {nil, 5000, false},
	} {
		counted := countEpoch(t, newSchema(traffic.SketchKeyed, nil), nil, 1000, test.edit)
		if EncodeRecord(counted.sealed, counted.sources, test.byteLimit, test.mayThin, rand.New(rand.NewPCG(1, 1))) != nil {
			t.Errorf("an epoch with %s has a record", name)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	const sampleCount = 100_000
	customers := parseMap(b)
	counted := countEpoch(b, newSchema(traffic.SketchKeyed, nil), nil, sampleCount/traffic.DirectionCount, nil)
	encodeRecord := func() []byte {
		return EncodeRecord(counted.sealed, counted.sources, noLimit, false, rand.New(rand.NewPCG(1, 1)))
	}
	record := encodeRecord()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeRecord()
		}
		b.ReportMetric(float64(len(record))/sampleCount, "bytes/sample")
	})
	b.Run("reseal", func(b *testing.B) {
		for b.Loop() {
			_, _ = Reseal(counted.sealed, record, newSchema(traffic.SketchKeyed, customers), customers, noLimit)
		}
	})
}
