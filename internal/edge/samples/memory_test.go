package samples

import (
	"math"
	"reflect"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRecordsKeepEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Each field is at a limit of the short record, or just beyond it.
		draw := func(name string, values ...uint64) uint64 { return rapid.SampledFrom(values).Draw(t, name) }
		expected := buildSample(rapid.IntRange(0, math.MaxUint16).Draw(t, "index") &^ 7)
		for range rapid.IntRange(0, 3).Draw(t, "changeCount") {
			switch rapid.IntRange(0, 10).Draw(t, "field") {
			case 0:
				expected.SrcPrefix = draw("source", 0, traffic.IPv4Base, 2*traffic.IPv4Base-1, traffic.IPv6Base, 2*traffic.IPv6Base-1)
			case 1:
				expected.Customer = uint32(draw("customer", 0, 1<<19-1, 1<<19, traffic.MaxCustomerID))
			case 2:
				expected.DstPort = uint32(draw("port", 0, 1, traffic.MaxPortValue))
			case 3:
				expected.SrcPort = uint32(draw("port", 0, 1, traffic.MaxPortValue))
			case 4:
				expected.Bytes = draw("bytes", 0, 1<<16-1, 1<<16, math.MaxUint64)
			case 5:
				expected.Count = uint32(draw("count", 1, 2, math.MaxUint32))
			case 6:
				expected.Protocol = uint16(draw("protocol", 0, 1, 256))
			case 7:
				expected.TCPFlags = uint16(draw("flags", 0, 1, 256))
			case 8:
				expected.TTL = uint16(draw("ttl", 0, 1, 256))
			case 9:
				expected.Interface = uint32(draw("interface", 0, 1, traffic.MaxInterfaceValue))
			default:
				expected.DstAddr = rapid.SampledFrom([]traffic.Address{
					{}, {Words: [2]uint64{math.MaxUint32 << 32}, Family: traffic.IPv4}, {Words: [2]uint64{math.MaxUint64, 1}, Family: traffic.IPv6},
				}).Draw(t, "address")
			}
		}
		var record [longWords]uint64
		var actual traffic.Sample
		wordCount := encodeRecord(&record, &expected, 0)
		if decodeRecord(&actual, record[:countWords(record[0])], 0); actual != expected || wordCount != countWords(record[0]) {
			t.Fatalf("decoded %+v from %d words, expected %+v", actual, wordCount, expected)
		}
	})
}

// A member that is added to traffic.Sample and not to the records would be none in every pull.
func TestRecordsKeepEveryIntegerMemberOfSample(t *testing.T) {
	for member := range reflect.TypeFor[traffic.Sample]().Fields() {
		expected := buildSample(1)
		value := reflect.ValueOf(&expected).Elem().FieldByIndex(member.Index)
		switch {
		case value.CanUint():
			value.SetUint(value.Uint() + 2)
		case value.CanInt():
			value.SetInt(value.Int() - 2)
		}
		var record [longWords]uint64
		var actual traffic.Sample
		wordCount := encodeRecord(&record, &expected, 0)
		if decodeRecord(&actual, record[:wordCount], 0); actual != expected {
			t.Errorf("after a change of %s, decoded %+v, expected %+v", member.Name, actual, expected)
		}
	}
}

// buildSample returns a UDP packet whose destination port is index modulo 8. Port 7 needs a long record.
func buildSample(index int) traffic.Sample {
	sample := traffic.Sample{
		SrcPrefix: traffic.IPv4Base + uint64(index),
		Customer:  1,
		SrcPort:   traffic.EncodePort(uint16(index)),
		DstPort:   traffic.EncodePort(uint16(index % 8)),
		Protocol:  traffic.EncodeOctet(traffic.ProtocolUDP),
		DstAddr:   traffic.Address{Words: [2]uint64{10 << 56}, Family: traffic.IPv4},
		Bytes:     100,
		Count:     1,
	}
	if index%8 == 7 {
		sample.DstAddr = traffic.Address{Words: [2]uint64{1, uint64(index)}, Family: traffic.IPv6}
	}
	return sample
}

func newMemory(t testing.TB, byteCount int64) *Memory {
	memory, err := NewMemory(Config{Bytes: byteCount}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	return memory
}

func writeSamples(memory *Memory, epoch traffic.Epoch, sampleCount int, seed uint64) {
	var writer Writer
	writer.Reset(memory, epoch, seed)
	for index := range sampleCount {
		writer.Add([]traffic.Sample{buildSample(index)})
	}
	writer.Flush(0)
}

func commitEpoch(memory *Memory, epoch traffic.Epoch, sampleCount int) (usedBytes int) {
	memory.Commit(sketch.Measurement{Epoch: epoch, Probability: 1, Statistics: sketch.Statistics{SampledCount: uint64(sampleCount)}}, 1)
	return memory.Trim(epoch)
}

// countPorts returns the retained samples of each destination port, and their probability, which is 0 if epoch is not retained.
func countPorts(t *testing.T, memory *Memory, epoch traffic.Epoch) (counts [8]float64, probability float64) {
	memory.Read(epoch, 1, func(epochs []*Epoch) {
		if epochs[0] == nil {
			return
		}
		probability = epochs[0].RetainedProbability
		for sample := range epochs[0].DrawSamples(probability, uint64(epoch)) {
			if expected := buildSample(int(sample.SrcPrefix - traffic.IPv4Base)); *sample != expected {
				t.Fatalf("epoch %d has the sample %+v, expected %+v", epoch, *sample, expected)
			}
			counts[sample.DstPort-1]++
		}
	})
	return counts, probability
}

func TestQuietEdgeKeepsTheWindowWholeInFewPages(t *testing.T) {
	memory := newMemory(t, DefaultBytes)
	for epoch := range traffic.Epoch(200) {
		writeSamples(memory, epoch, 800, 1)
		commitEpoch(memory, epoch, 800)
	}
	if counts, probability := countPorts(t, memory, 199-91); probability != 1 || counts[0] != 100 || counts[7] != 100 {
		t.Errorf("the oldest epoch has the counts %v at probability %g, expected 100 each at 1", counts, probability)
	}
	if _, probability := countPorts(t, memory, 199-95); probability != 0 {
		t.Error("an epoch beyond the retention is retained")
	}
	if touchedBytes := memory.arena.touchedCount.Load() * blockBytes; touchedBytes > 2<<20*7/5 {
		t.Errorf("%d bytes were touched for 2.1 MB of samples", touchedBytes)
	}
}

// Each sum is tested at 4.5 deviations, so the 16 of a case fail by chance with a probability of 1e-4.
func TestThinningIsUnbiasedAtEveryAge(t *testing.T) {
	for name, sampleCount := range map[string]int{"several epochs fit": 4000, "the open epoch does not fit": 40_000} {
		t.Run(name, func(t *testing.T) {
			const memoryBytes = MinBytes * 2 * 7 / 5
			memory := newMemory(t, memoryBytes)
			var errorSums, variances [2][8]float64
			for epoch := range traffic.Epoch(150) {
				writeSamples(memory, epoch, sampleCount, uint64(epoch))
				if usedBytes := commitEpoch(memory, epoch, sampleCount); usedBytes > memoryBytes*7/8 {
					t.Fatalf("the ended epochs use %d of %d bytes", usedBytes, memoryBytes)
				}
				for index, age := range [...]traffic.Epoch{0, min(epoch, 60)} {
					counts, probability := countPorts(t, memory, epoch-age)
					if probability == 0 || age == 0 && sampleCount == 4000 && probability != 1 {
						t.Fatalf("after epoch %d, the probability at age %d is %g", epoch, age, probability)
					}
					if index == 1 && age < 60 {
						continue // It would count epoch 0 many times.
					}
					for port, count := range counts {
						errorSums[index][port] += count/probability - float64(sampleCount/8)
						variances[index][port] += float64(sampleCount/8) * (1/probability - 1)
					}
				}
			}
			for index := range errorSums {
				for port, sum := range errorSums[index] {
					if math.Abs(sum) > 4.5*math.Sqrt(variances[index][port]) {
						t.Errorf("port %d at age index %d has the error %g, with deviation %g", port, index, sum, math.Sqrt(variances[index][port]))
					}
				}
			}
		})
	}
}

func TestSoftLimitKeepsTheNewestEpochsWhole(t *testing.T) {
	const sampleCount, epochBytes = 20_000, 20_000 * 28
	memory, err := NewMemory(Config{SoftBytes: MinBytes}, 1, 1)
	testkit.RequireNoError(t, err)
	for epoch := range traffic.Epoch(100) {
		writeSamples(memory, epoch, sampleCount, 1)
		commitEpoch(memory, epoch, sampleCount)
	}
	_, probability := countPorts(t, memory, 97)
	if touchedBytes := memory.arena.touchedCount.Load() * blockBytes; probability != 1 || touchedBytes > softEpochCount*epochBytes {
		t.Errorf("%d bytes were touched, and the third epoch has probability %g, expected at most %d and 1", touchedBytes, probability, softEpochCount*epochBytes)
	}
}

func TestConcurrentWritersAndReaderShareTheMemory(t *testing.T) {
	const writerCount, sampleCount = 4, 8000
	memory := newMemory(t, 4<<20)
	for epoch := range traffic.Epoch(30) {
		var group sync.WaitGroup
		for index := range writerCount {
			group.Go(func() { writeSamples(memory, epoch, sampleCount, uint64(index)) })
		}
		countPorts(t, memory, epoch-1)
		group.Wait()
		commitEpoch(memory, epoch, writerCount*sampleCount)
		if counts, probability := countPorts(t, memory, epoch); probability != 1 || counts[3] != writerCount*sampleCount/8 {
			t.Fatalf("epoch %d has the counts %v at probability %g", epoch, counts, probability)
		}
	}
}

func TestEpochWithoutAllItsSamplesIsNotRetained(t *testing.T) {
	memory := newMemory(t, MinBytes)
	writeSamples(memory, 1, 100, 1)
	if usedBytes := commitEpoch(memory, 1, 101); usedBytes != 0 {
		t.Errorf("%d bytes are in use, expected 0", usedBytes)
	}
	if _, probability := countPorts(t, memory, 1); probability != 0 {
		t.Error("an epoch of which an earlier process has a sample is retained")
	}
}

func TestInterfaceIsObservedOnlyIfTheSummaryNamesIt(t *testing.T) {
	for _, interfaces := range []traffic.InterfaceTotals{nil, {{Name: "eth0", PacketCount: 100}}} {
		memory := newMemory(t, MinBytes)
		writeSamples(memory, 1, 100, 1)
		measurement := sketch.Measurement{Epoch: 1, Probability: 1}
		measurement.SampledCount, measurement.PacketCount, measurement.Interfaces = 100, 100, interfaces
		memory.Commit(measurement, 1)
		memory.Read(1, 1, func(epochs []*Epoch) {
			if epochs[0].Unobserved.Contains(traffic.Interface) != (interfaces == nil) {
				t.Errorf("with the totals %v, the unobserved fields are %b", interfaces, epochs[0].Unobserved)
			}
		})
	}
}

func TestConfigNamesTheInvalidLimit(t *testing.T) {
	testkit.RequireNoError(t, Config{}.Validate())
	for _, config := range []Config{{Bytes: -1}, {Bytes: MinBytes - 1}, {Retention: 1}, {Retention: 2 * traffic.PullWindow}} {
		if config.Validate() == nil {
			t.Errorf("%+v is valid, expected an error", config)
		}
	}
}
