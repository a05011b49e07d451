package ebpf

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// allowedCPUs lists the CPUs on which the process may run at its start.
var allowedCPUs = func() (cpus []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}()

// moveToCPU binds the goroutine, until it ends, to one of allowedCPUs.
func moveToCPU(t *testing.T, index int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(allowedCPUs[index%len(allowedCPUs)])
	testkit.RequireNoError(t, unix.SchedSetaffinity(0, &set))
}

// extendEpoch keeps the clock in the first half of testEpoch, since a slow machine needs over 10 s for many frames.
func (f *fixture) extendEpoch() {
	if f.now().Sub(testEpoch.Start()) > traffic.EpochDuration/2 {
		f.setClock(testEpoch.Start())
	}
}

func buildTCPFrame(address string, port uint16, payloadBytes int) []byte {
	ip, etherType := inputtest.NewIP(address, address, layers.IPProtocolTCP)
	tcp := &layers.TCP{DstPort: layers.TCPPort(port), Options: []layers.TCPOption{{OptionType: 8, OptionData: make([]byte, 8)}}}
	return inputtest.Serialize(inputtest.NewEthernet(etherType), ip, tcp, make(gopacket.Payload, payloadBytes))
}

// assertDistribution is a chi-squared test of counts by value, with a false-failure probability below 1e-6.
// It joins adjacent values until 50 are expected.
func assertDistribution(t *testing.T, counts map[int]int, computeProbability func(value int) float64) {
	t.Helper()
	var total, statistic, binCount, actual, expected float64
	for _, count := range counts {
		total += float64(count)
	}
	actualRest, expectedRest := total, total
	for value := 0; expectedRest-expected-total*computeProbability(value) >= 50; value++ {
		if actual, expected = actual+float64(counts[value]), expected+total*computeProbability(value); expected >= 50 {
			statistic += (actual - expected) * (actual - expected) / expected
			actualRest, expectedRest, actual, expected = actualRest-actual, expectedRest-expected, 0, 0
			binCount++
		}
	}
	statistic += (actualRest - expectedRest) * (actualRest - expectedRest) / expectedRest
	if limit := binCount + 2*math.Sqrt(14*binCount) + 28; !(statistic <= limit) || binCount == 0 {
		t.Errorf("chi-squared is %.0f for %.0f values in %.0f bins, expected at most %.0f", statistic, total, binCount+1, limit)
	}
}

// Each frame carries its number as its source address.
func TestGapsAreGeometricAndIndependent(t *testing.T) {
	for probability, packetCount := range map[float64]uint32{1.0 / 9: 60_000, 1.0 / 64: 150_000, 1.0 / 300: 250_000} {
		t.Run(fmt.Sprint(probability), func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			moveToCPU(t, 0)
			var numbers []int
			f.measure(probability, func() {
				f.consumer.mutex.Lock()
				defer f.consumer.mutex.Unlock()
				frame := buildTCPFrame("192.0.2.1", 443, 0)
				for number := range packetCount {
					f.extendEpoch()
					binary.BigEndian.PutUint32(frame[26:], number)
					f.run(t, frame, 0, 1)
				}
				f.consumer.reader.read(func(s sample) { numbers = append(numbers, int(binary.BigEndian.Uint32(s.frame[26:]))) })
			})
			gaps, pairs := map[int]int{}, map[int]int{}
			for i := 1; i < len(numbers); i++ {
				if gaps[numbers[i]-numbers[i-1]-1]++; i%2 == 0 {
					pairs[numbers[i]-numbers[i-2]-2]++
				}
			}
			computeGeometric := func(skipped int) float64 { return probability * math.Pow(1-probability, float64(skipped)) }
			assertDistribution(t, gaps, computeGeometric)
			assertDistribution(t, pairs, func(skipped int) float64 { return float64(skipped+1) * probability * computeGeometric(skipped) })
		})
	}
}

func TestGapTableGivesGeometricProbabilities(t *testing.T) {
	for _, probability := range []float64{1, 0.9, 1.0 / 9, 1.0 / 64, 1e-3, 1e-6} {
		table := computeGapTable(probability)
		overflow := math.Ldexp(float64(table.Overflow), -63)
		for skipped := range 1000 {
			actual := math.Pow(overflow, float64(skipped>>gapDigitCount)) * (1 - overflow)
			for digit, threshold := range table.Digits {
				actual *= math.Abs(float64(1-skipped>>digit&1) - math.Ldexp(float64(threshold), -63))
			}
			if expected := probability * math.Pow(1-probability, float64(skipped)); !(math.Abs(actual-expected) <= 1e-12*probability) {
				t.Fatalf("at %g, %d packets are skipped with probability %g, expected %g", probability, skipped, actual, expected)
			}
		}
	}
}

func TestSampledSegmentsOfBufferAreBinomial(t *testing.T) {
	const bufferCount, fullCount = 30_000, 32
	for address, probability := range map[string]float64{"192.0.2.1": 1.0 / 9, "2001:db8::1": 1.0 / 64} {
		t.Run(address, func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			// A buffer's value is twice its sampled full segments, plus 1 if its last is sampled.
			counts := map[int]int{0: bufferCount}
			measurement := f.measure(probability, func() {
				f.consumer.mutex.Lock()
				defer f.consumer.mutex.Unlock()
				f.run(t, buildTCPFrame(address, 443, fullCount*100+1), 100, bufferCount)
				f.consumer.reader.read(func(s sample) {
					counts[0]--
					counts[int(2*s.fullCount+min(s.lastBytes, 1))]++
				})
			})
			bufferBytes := fullCount*len(buildTCPFrame(address, 443, 100)) + len(buildTCPFrame(address, 443, 1))
			if measurement.PacketCount != bufferCount*(fullCount+1) || measurement.ByteCount != bufferCount*uint64(bufferBytes) {
				t.Errorf("totals are %+v, expected %d buffers of 33 packets and %d bytes", measurement.Totals, bufferCount, bufferBytes)
			}
			assertDistribution(t, counts, func(value int) float64 {
				sampledCount := float64(value/2 + value%2)
				result := math.Pow(probability, sampledCount) * math.Pow(1-probability, fullCount+1-sampledCount)
				for i := range value / 2 {
					result *= float64(fullCount-i) / float64(i+1)
				}
				return result
			})
		})
	}
}

// Each key has one packet in each period of 8, the mean gap. A fixed gap would sample all of a key or none.
func TestIntervalsCoverPeriodicTraffic(t *testing.T) {
	const period, keyCount, packetsPerKey = 8, 800, 320
	f := newFixture(t, Config{Interface: receiverName})
	counts := inputtest.CountPorts(f.measure(1.0/period, func() {
		frame := buildTCPFrame("192.0.2.1", 0, 0)
		for number := range keyCount * packetsPerKey {
			f.extendEpoch()
			binary.BigEndian.PutUint16(frame[36:], uint16(number/(period*packetsPerKey)*period+number%period))
			f.run(t, frame, 0, 1)
		}
	}))
	var coveredCount, squaredErrors float64
	for port := range keyCount {
		estimate := float64(period * counts[port].Packets)
		bounds := interval.Scope{Weight: period, Total: keyCount * packetsPerKey}.Bound(interval.Estimate{Value: estimate, Variance: (period - 1) * estimate})
		if bounds.Lower <= packetsPerKey && packetsPerKey <= bounds.Upper {
			coveredCount++
		}
		squaredErrors += (estimate - packetsPerKey) * (estimate - packetsPerKey)
	}
	// Each limit is over 5 standard deviations from its expected value.
	if ratio := squaredErrors / (keyCount * packetsPerKey * (period - 1)); coveredCount < 0.92*keyCount || math.Abs(ratio-1) > 0.27 {
		t.Errorf("%.0f of %d intervals hold, with %.2f times the binomial variance, expected 96%% and 1", coveredCount, keyCount, ratio)
	}
}

// A gap that outlived its epoch would skip packets at probability 1, or sample one at 1e-12.
// No batch fills, and each holds samples of two epochs when it is first read.
func TestEachCPUDrawsNewGapInEachEpoch(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	probabilities := []float64{1, 1e-12, 1}
	for offset, probability := range probabilities {
		f.Schedule(inputtest.NewSettings(testEpoch+traffic.Epoch(offset), probability))
	}
	sendOnEachCPU := func(epoch traffic.Epoch) {
		f.setClock(epoch.Start())
		for cpu := range 3 {
			moveToCPU(t, cpu)
			f.run(t, plainFrame, 0, 4)
		}
	}
	for offset := range probabilities {
		sendOnEachCPU(testEpoch + traffic.Epoch(offset))
	}
	for offset, probability := range probabilities {
		if m := f.Collect(testEpoch + traffic.Epoch(offset)); m.PacketCount != 12 || m.SampledCount != uint64(12*probability) || m.LostSamples != 0 {
			t.Errorf("epoch %d has %d samples and totals %+v, expected 12 packets at probability %g", offset, m.SampledCount, m.Totals, probability)
		}
	}
	// The clock steps back, and the last epoch gets another rate.
	if m := f.measureEpoch(testEpoch+2, 1e-12, func() { sendOnEachCPU(testEpoch + 2) }); m.PacketCount != 12 || m.SampledCount != 0 {
		t.Errorf("the repeated epoch has %d samples of %d packets, expected 0 of 12", m.SampledCount, m.PacketCount)
	}
}

// The ring holds all samples, so any difference is a sample that was read twice, torn or skipped.
func TestBatchesAreReadOnceWhileCPUsFillThem(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName, RingBytes: 64 << 20})
	const roundCount, runCount = 4000, 13
	frames := [][]byte{buildTCPFrame("192.0.2.1", 0, 0), buildTCPFrame("2001:db8::1", 1, 0), inputtest.BuildUDPFrame("2001:db8::1", "2001:db8::2", 2, nil)}
	expected := portCounts{}
	for port, frame := range frames {
		expected[port] = inputtest.Counts{Packets: 3 * roundCount * runCount, Bytes: 3 * roundCount * runCount * uint64(len(frame))}
	}
	assertExact(t, f.measure(1, func() {
		var senders sync.WaitGroup
		for range 3 {
			senders.Go(func() {
				for round := range roundCount * len(frames) {
					f.run(t, frames[round%len(frames)], 0, runCount)
				}
			})
		}
		done := make(chan struct{}, 1)
		go func() {
			senders.Wait()
			done <- struct{}{}
		}()
		for len(done) == 0 {
			f.consumer.drain()
		}
		<-done // len does not order the senders before the cleanup.
	}), expected)
}

func TestSampleHasItsTime(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.setClock(testEpoch.Start().Add(3 * time.Second))
	before := f.now().Truncate(time.Millisecond)
	f.run(t, plainFrame, 0, 1)
	var actual time.Time
	f.consumer.mutex.Lock()
	defer f.consumer.mutex.Unlock()
	f.consumer.reader.read(func(s sample) { actual = s.epoch.Start().Add(s.offset) })
	if after := f.now(); actual.Before(before) || actual.After(after) {
		t.Errorf("the sample's time is %v, expected %v to %v", actual, before, after)
	}
}
