package sflow

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// encodeInterfaceCounters returns the record of an interface that has no multicast counters.
func encodeInterfaceCounters(index, receivedCount, sentCount uint32) []byte {
	const unknown = math.MaxUint32
	return encodeElement(1, encodeWords(index, 6, 0, 0, 1, 3, 0, 0, receivedCount, unknown, unknown, 0, 0, 0, 0, 0, sentCount, unknown, unknown, 0, 0, 0))
}

func encodeLAGRecord(aggregator uint32) []byte {
	return encodeElement(7, encodeWords(0, 0, 0, 0, aggregator), make([]byte, 36))
}

// buildCounters returns a counter sample, which has a LAG record unless aggregator is 0.
func buildCounters(index, receivedCount, sentCount, aggregator uint32) []byte {
	if aggregator == 0 {
		return encodeElement(2, encodeWords(1, index, 1), encodeInterfaceCounters(index, receivedCount, sentCount))
	}
	return encodeElement(2, encodeWords(1, index, 2), encodeInterfaceCounters(index, receivedCount, sentCount), encodeLAGRecord(aggregator))
}

// Each case has 100 samples in an epoch, at 1 in 1,000.
func TestCumulativeCountsRevealLoss(t *testing.T) {
	build := func(source, sequence, pool uint32) [][]byte {
		return [][]byte{sample{Source: source, Input: source, Output: 9, Sequence: sequence, Pool: pool, Rate: 1000, Frame: testFrame}.Encode()}
	}
	// withCounters adds an interface's counters to every 200th datagram, from the 50th.
	withCounters := func(index, packetsPerSample uint32) func(uint32) [][]byte {
		return func(i uint32) [][]byte {
			if i%200 == 50 {
				return append(build(1, i, 1000*i), buildCounters(index, packetsPerSample*i, 0, 0))
			}
			return build(1, i, 1000*i)
		}
	}
	for name, test := range map[string]struct {
		config   Config
		build    func(index uint32) [][]byte
		expected string
		// truePackets is the traffic of each epoch, which the upper bound of the last must hold.
		truePackets uint64
	}{
		"consistent":             {Config{}, withCounters(1, 1000), "ccccc", 100_000},
		"pool outruns samples":   {Config{}, func(i uint32) [][]byte { return build(1, i, 4000*i) }, "ddddd", 400_000},
		"pool slightly ahead":    {Config{}, func(i uint32) [][]byte { return build(1, i, 1400*i) }, "ccddd", 140_000},
		"pool wraps":             {Config{}, func(i uint32) [][]byte { return build(1, i, 1000*i-150_000) }, "ccccc", 100_000},
		"pool is read late":      {Config{}, func(i uint32) [][]byte { return build(1, i, i/300*300_000) }, "ccccc", 100_000},
		"sample numbers skip":    {Config{}, func(i uint32) [][]byte { return build(1, 3*i, 3000*i) }, "ddddd", 300_000},
		"source is reset":        {Config{}, func(i uint32) [][]byte { return build(1, i%250+1, 1000*(i%250)) }, "ccccc", 100_000},
		"sources share numbers":  {Config{}, func(i uint32) [][]byte { return build(1+i%2, i, 1000*i) }, "ccccc", 100_000},
		"counters outrun":        {Config{}, withCounters(1, 3000), "ccddd", 300_000},
		"port is not sampled":    {Config{}, withCounters(2, 3000), "ccccc", 100_000},
		"listed but not sampled": {listExporter(ExporterConfig{Interfaces: []uint32{1, 2}}), withCounters(2, 3000), "ucddd", 400_000},
		"counters are ignored":   {listExporter(ExporterConfig{IgnoresCounters: true}), func(i uint32) [][]byte { return build(1, 3*i, 9000*i) }, "ucccc", 100_000},
	} {
		totals := replayEpochs(newTestReceiver(test.config), 5, generateSeries(testAgent, 1, 0, 51, 0.1, test.build))
		assertEpochs(t, name, totals, test.expected, 100_000)
		if last := totals[4]; last.PacketCount+last.LostPackets < test.truePackets {
			t.Errorf("%s: totals are %+v, expected a loss that holds %d packets", name, last, test.truePackets)
		}
	}
}

func TestLostDatagramIsNotLostAgainAsSamples(t *testing.T) {
	build := func(i uint32) []byte {
		return buildDatagram(i, sample{Source: 1, Input: 1, Sequence: i, Pool: 1000 * i, Rate: 1000, Frame: testFrame}.Encode())
	}
	if measurement, _ := measure(Config{}, build(100), build(301)); measurement.PacketCount != 2000 || measurement.LostPackets != boundLoss(200) {
		t.Errorf("totals are %+v, expected 2000 packets and 200 lost samples", measurement.Totals)
	}
}

// A sampler that takes each packet with probability 1/1,000 must not appear to lose any.
func TestRandomSamplingRevealsNoLoss(t *testing.T) {
	const epochCount = 300
	random := rand.New(rand.NewPCG(3, 4))
	for _, packetRate := range []float64{200, 2000, 20_000} {
		var datagrams []timedDatagram
		pool := 0.0
		counterSeconds := 0.0
		for sequence := uint32(1); pool/packetRate < epochCount*epochSeconds+1; sequence++ {
			pool += 1000 * random.ExpFloat64()
			elements := [][]byte{sample{Source: 1, Input: 1, Sequence: sequence, Pool: uint32(pool), Rate: 1000, Frame: testFrame}.Encode()}
			if seconds := pool / packetRate; seconds > counterSeconds {
				elements = append(elements, buildCounters(1, uint32(pool), 0, 0))
				counterSeconds = seconds + 20
			}
			datagrams = append(datagrams, timedDatagram{seconds: pool / packetRate, payload: buildDatagram(sequence, elements...)})
		}
		letters := describeEpochs(replayEpochs(newTestReceiver(Config{}), epochCount, datagrams))[telemetry.RecentEpochCount:]
		if partialCount := len(letters) - strings.Count(letters, "c"); partialCount > epochCount/100 {
			t.Errorf("%g packets/s: %d of %d epochs are partial, expected at most 1%%", packetRate, partialCount, len(letters))
		}
	}
}

// An idle port's rate bounds the keys that it may not have sampled, until the port is removed.
func TestHighRateLastsAsLongAsItsSource(t *testing.T) {
	const epochCount = 12
	for name, test := range map[string]struct {
		source, input, output uint32
		// pollCount counter samples of the source follow, 10 s apart.
		pollCount          uint32
		expectedEpochCount int
	}{
		"rate is lowered":     {1, 1, 9, 0, 1},
		"idle port":           {2, 2, 9, epochCount, epochCount},
		"idle port, unpolled": {2, 2, 9, 0, epochCount},
		"only egress, so far": {2, 1, 2, epochCount, epochCount},
		"port is removed":     {2, 2, 9, 2, 7},
	} {
		totals := replayEpochs(newTestReceiver(Config{}), epochCount, generateSeries(testAgent, 1, 0, 121, 0.5, func(i uint32) [][]byte {
			if i == 5 {
				return [][]byte{sample{Source: test.source, Input: test.input, Output: test.output, Rate: 65_536, Frame: testFrame}.Encode()}
			}
			if i%20 == 6 && i/20 < test.pollCount {
				return [][]byte{buildCounters(test.source, 0, 0, 0)}
			}
			return [][]byte{buildSample(1, 1, 9)}
		}))
		for epoch, actual := range totals {
			if (actual.ExporterRate == 65_536) != (epoch < test.expectedEpochCount) {
				t.Errorf("%s: ExporterRate = %d in epoch %d, expected 65536 for %d epochs", name, actual.ExporterRate, epoch, test.expectedEpochCount)
			}
		}
	}
}

// A counter that is cleared above 2^31 looks as if it had wrapped around. Only its sample's number shows the difference.
func TestClearedCountersAreNoLoss(t *testing.T) {
	totals := replayEpochs(newTestReceiver(Config{}), 4, generateSeries(testAgent, 1, 0, 41, 0.1, func(i uint32) [][]byte {
		if i%100 != 50 {
			return [][]byte{buildSample(1, 1, 9)}
		}
		sequence, count := 500+i/100, 3_000_000_000+1000*i
		if i > 200 {
			sequence, count = i/100-1, 1000*(i-200)
		}
		return [][]byte{buildSample(1, 1, 9), encodeElement(2, encodeWords(sequence, 1, 1), encodeInterfaceCounters(1, count, 0))}
	}))
	assertEpochs(t, "cleared", totals, "cccc", 100_000)
}
