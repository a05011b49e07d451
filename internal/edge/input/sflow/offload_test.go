package sflow

import (
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const tcpHeaderBytes, segmentBytes = 54, 1460

func buildTCPFrame(sequence uint32, payloadBytes int) []byte {
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	return inputtest.Serialize(inputtest.NewEthernet(etherType), ip, &layers.TCP{SrcPort: 50000, DstPort: 443, Seq: sequence}, gopacket.Payload(make([]byte, payloadBytes)))
}

func TestOffloadedBufferCountsAsItsSegments(t *testing.T) {
	build := func(segmentCount int) []byte {
		return sample{Rate: 1000, Frame: buildTCPFrame(0, segmentCount*segmentBytes)}.Encode()
	}
	datagram := buildDatagram(1, build(44), build(5), build(1))
	const truePackets = 50_000
	exact, _ := measure(listExporter(ExporterConfig{MTU: 1500}), datagram)
	if exact.PacketCount != truePackets || exact.ByteCount != truePackets*(tcpHeaderBytes+segmentBytes) || exact.ExporterRate != 44_000 {
		t.Errorf("with the MTU, totals are %+v, expected %d full packets, at most 44000 in a sample", exact.Totals, truePackets)
	}
	// Without it, the first buffer may consist of 8 jumbo frames, and the second may be one.
	bounded, _ := measure(Config{}, datagram)
	const lostCount = 53_000 + 97_261 // They may have 47 and 6 further segments. The second term is Z deviations of that estimate.
	if bounded.PacketCount != 10_000 || bounded.LostPackets != lostCount {
		t.Errorf("without the MTU, totals are %+v, expected 10000 packets and a loss of %d", bounded.Totals, lostCount)
	}
	if jumbo, _ := measure(Config{Exporters: ListAllAgents(ExporterConfig{HasWireFrames: true})}, buildDatagram(1, build(6))); jumbo.PacketCount != 1000 || jumbo.LostPackets != 0 {
		t.Errorf("a jumbo frame gives %+v, expected 1000 packets", jumbo.Totals)
	}
}

// Each buffer has 40 UDP datagrams, and a last one of lastBytes.
func TestBoundsHoldSegmentsBelowMTU(t *testing.T) {
	for name, test := range map[string]struct {
		minMTU                  uint32
		segmentBytes, lastBytes int
		hasOneSize              bool
	}{
		"QUIC":                   {0, 1200, 1200, false},
		"QUIC with a short end":  {0, 1200, 300, false},
		"full segments":          {0, 1472, 1472, true},
		"stated to be full":      {1500, 1472, 300, true},
		"stated to be far below": {600, 572, 300, false},
	} {
		frame := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, 40*test.segmentBytes+test.lastBytes))
		totals := replayEpochs(newTestReceiver(listExporter(ExporterConfig{MTU: 1500, MinMTU: test.minMTU})), 2, buildSeries(1, 0, 21, 1, sample{Rate: 1000, Frame: frame}.Encode()))
		actual := totals[1]
		furtherCount := 410_000 - float64(actual.PacketCount) // from 10 samples
		lostCount := math.Ceil(furtherCount * (1 + interval.Z*math.Sqrt(0.999/10)))
		if float64(actual.LostPackets) != lostCount || (actual.LostPackets == 0) != test.hasOneSize || actual.IsDegraded() {
			t.Errorf("%s: totals are %+v, expected a loss of %g, no degradation, and no ambiguity to be %t", name, actual, lostCount, test.hasOneSize)
		}
	}
}

// No buffer exceeds the MTU, unless an earlier one is stated.
func TestBoundsHoldSegmentsOfShortBuffers(t *testing.T) {
	for name, test := range map[string]struct {
		config                     ExporterConfig
		earlierBytes, payloadBytes int
		segmentCount               uint64
	}{
		"below the MTU":        {ExporterConfig{MTU: 1500}, 0, 1400, 2},
		"with a low min_mtu":   {ExporterConfig{MTU: 1500, MinMTU: 576}, 0, 1400, 3},
		"of a jumbo host":      {ExporterConfig{MTU: 9000}, 0, 7200, 6},
		"after a long buffer":  {ExporterConfig{}, 30_000, 1400, 2},
		"a frame of a switch":  {ExporterConfig{}, 0, 1400, 1},
		"a full frame":         {ExporterConfig{MTU: 9000}, 0, 1472, 1},
		"a frame of min_mtu":   {ExporterConfig{MTU: 1500}, 0, 1200, 1},
		"with min_mtu at 1500": {ExporterConfig{MTU: 1500, MinMTU: 1500}, 0, 1400, 1},
	} {
		build := func(payloadBytes int) []byte {
			return sample{Rate: 1, Frame: inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, payloadBytes))}.Encode()
		}
		actual := replayEpochs(newTestReceiver(listExporter(test.config)), 2,
			buildSeries(1, 0, 10, 1, build(test.earlierBytes)), buildSeries(11, 10, 21, 1, build(test.payloadBytes)))[1]
		if actual.PacketCount != 10 || actual.PacketCount+actual.LostPackets != 10*test.segmentCount || actual.IsDegraded() {
			t.Errorf("%s: totals are %+v, expected 10 to %d packets and no degradation", name, actual, 10*test.segmentCount)
		}
	}
}

func TestPacketLengthIsUnobservedIfSegmentSizeIsUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		minMTU       uint32
		payloadBytes int
		isObserved   bool
	}{
		"QUIC":                       {0, 40 * 1200, false},
		"two segments of any size":   {0, 2000, false},
		"full segments":              {0, 40 * 1472, true},
		"a short frame":              {0, 500, true},
		"segments stated to be full": {1500, 40 * 1200, true},
	} {
		var recorder meter.Recorder
		recorder.Reset(inputtest.NewSettings(1, 1), 1)
		datagram := buildDatagram(1, sample{Rate: 10, Frame: inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, test.payloadBytes))}.Encode())
		err := newTestReceiver(listExporter(ExporterConfig{MTU: 1500, MinMTU: test.minMTU})).Record(&recorder, datagram, testSender, convertSeconds(10))
		if err != nil || recorder.Unobserved.Contains(traffic.PacketLength) == test.isObserved {
			t.Errorf("%s: the unobserved fields are %b, %v, expected packet_length to be observed: %t", name, recorder.Unobserved, err, test.isObserved)
		}
	}
}

// The further packets are estimated from the same samples as the count, so their errors add up.
func TestBoundsAllowForVarianceOfFurtherSegments(t *testing.T) {
	const rate, meanSampleCount, segmentCount, minMTU, trialCount = 1000, 100, 40, 576, 400
	const truePackets = rate * meanSampleCount * segmentCount
	encoded := sample{Rate: rate, Frame: inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, segmentCount*(minMTU-28)))}.Encode()
	for _, mtu := range []uint32{1500, 0} {
		random := rand.New(rand.NewPCG(7, 8))
		missCount := 0
		for range trialCount {
			var samples [][]byte
			for elapsed := random.ExpFloat64(); elapsed < meanSampleCount; elapsed += random.ExpFloat64() {
				samples = append(samples, encoded)
			}
			measurement, _ := measure(listExporter(ExporterConfig{MTU: mtu, MinMTU: minMTU}), buildDatagram(1, samples...))
			// This leaves out the margin for ExporterRate, which hides the error until there are thousands of samples.
			packets := float64(measurement.PacketCount)
			if packets+interval.Z*packets/math.Sqrt(float64(len(samples)))+float64(measurement.LostPackets) < truePackets {
				missCount++
			}
		}
		if missCount > trialCount/20 {
			t.Errorf("with mtu %d, %d of %d upper bounds are below the true count, expected at most 5%%", mtu, missCount, trialCount)
		}
	}
}

// A buffer of 4 full segments and a short one has CWR, PSH and ACK.
func TestSegmentsHaveTheirOwnTCPFlags(t *testing.T) {
	const flagsIndex, psh, ack, cwr = 47, 0x08, 0x10, 0x80
	frame := buildTCPFrame(0, 4*segmentBytes+100)
	frame[flagsIndex] = cwr | psh | ack
	actual := map[uint16]inputtest.Counts{}
	recorder := &meter.Recorder{ObserveSamples: func(samples []traffic.Sample) {
		for _, s := range samples {
			actual[s.TCPFlags] = inputtest.Counts{Packets: uint64(s.Count), Bytes: s.Bytes}
		}
	}}
	recorder.Reset(inputtest.NewSettings(1, 1), 1)
	err := newTestReceiver(listExporter(ExporterConfig{MTU: 1500})).Record(recorder, buildDatagram(1, sample{Rate: 10, Frame: frame}.Encode()), testSender, convertSeconds(10))
	recorder.Measure()
	expected := map[uint16]inputtest.Counts{
		traffic.EncodeOctet(cwr | ack): {Packets: 10, Bytes: 15_140},
		traffic.EncodeOctet(ack):       {Packets: 30, Bytes: 45_420},
		traffic.EncodeOctet(psh | ack): {Packets: 10, Bytes: 1540},
	}
	if err != nil || !maps.Equal(actual, expected) {
		t.Errorf("counts by flags are %v, %v, expected %v", actual, err, expected)
	}
}

// Open vSwitch samples a buffer, and then exports each of its segments. At a true coverage
// of 96%, the test fails with a probability below 1e-4.
func TestSegmentsOfOneBufferWeighAsOneSample(t *testing.T) {
	const bridge, rate, bufferCount, segmentCount, trialCount = 2<<24 | 1000, 100, 1000, 20, 200
	random := rand.New(rand.NewPCG(5, 6))
	coveredCount := 0
	for range trialCount {
		var samples [][]byte
		for buffer := range uint32(bufferCount) {
			for segment, isSampled := uint32(0), random.IntN(rate) == 0; isSampled && segment < segmentCount; segment++ {
				samples = append(samples, sample{Source: bridge, Input: 1, Rate: rate, Frame: buildTCPFrame((buffer*segmentCount+segment)*100, 100)}.Encode())
			}
		}
		measurement, _ := measure(Config{}, buildDatagram(1, samples...))
		packets := float64(measurement.PacketCount)
		weight := float64(measurement.ExporterRate)
		bounds := interval.Scope{Weight: weight, IsTotalInexact: true}.Bound(interval.Estimate{Value: packets, Variance: packets * (weight - 1)})
		if bounds.Lower <= bufferCount*segmentCount && bufferCount*segmentCount <= bounds.Upper {
			coveredCount++
		}
	}
	if coveredCount < trialCount*9/10 {
		t.Errorf("%d of %d intervals hold the true count, expected 96%%", coveredCount, trialCount)
	}
	independent, _ := measure(Config{}, buildDatagram(1,
		sample{Source: bridge, Rate: rate, Frame: buildTCPFrame(0, 100)}.Encode(), sample{Source: bridge, Rate: rate, Frame: buildTCPFrame(9000, 100)}.Encode()))
	if independent.ExporterRate != rate {
		t.Errorf("two separate packets give ExporterRate %d, expected %d", independent.ExporterRate, rate)
	}
}

func TestCountsInnerKeysOfBalancerTunnel(t *testing.T) {
	settings := inputtest.NewSettings(1, 1)
	settings.Balancers, _ = packet.NewBalancers([]netip.Prefix{netip.MustParsePrefix("10.99.0.0/24")})
	recorder := new(meter.Recorder)
	recorder.Reset(settings, 1)
	tunnel := inputtest.BuildUDPFrame("10.99.0.1", "10.0.0.1", 6080, testFrame[traffic.EthernetHeaderBytes:])
	err := newTestReceiver(Config{}).Record(recorder, buildDatagram(1, sample{Rate: 10, Frame: tunnel}.Encode()), testSender, settings.Epoch.Start())
	if actual, expected := inputtest.CountPorts(recorder.Measure())[443], (inputtest.Counts{Packets: 10, Bytes: 2240}); err != nil || actual != expected {
		t.Errorf("port 443 has %+v, %v, expected %+v", actual, err, expected)
	}
}
