package sflow

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const testAgent = "10.0.0.9"

type (
	sample     = inputtest.SFlowSample
	portCounts = map[int]inputtest.Counts
)

var (
	// testFrame is 200 bytes long with its frame check sequence.
	testFrame     = inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, 154))
	testSample    = sample{Rate: 1000, Frame: testFrame}.Encode()
	testSender    = netip.MustParseAddr("192.0.2.200")
	emptyCounters = encodeElement(2, encodeWords(1, 1, 0))

	encodeWords, encodeElement = inputtest.EncodeWords, inputtest.EncodeSFlowElement
)

// newTestReceiver lists every agent if config lists none.
func newTestReceiver(config Config) *Receiver {
	if config.Exporters == nil {
		config.Exporters = ListAllAgents(ExporterConfig{})
	}
	return NewReceiver(config, nil)
}

func parseRange(text string) (parsed telemetry.AddressRange) {
	if err := parsed.UnmarshalText([]byte(text)); err != nil {
		panic(err)
	}
	return parsed
}

func buildDatagram(sequence uint32, samples ...[]byte) []byte {
	return inputtest.BuildSFlowDatagram(testAgent, sequence, samples...)
}

// measureEpoch records datagrams in one epoch, and joins their errors.
func measureEpoch(receiver *Receiver, epoch traffic.Epoch, probability float64, datagrams ...[]byte) (meter.Measurement, error) {
	recorder := new(meter.Recorder)
	recorder.Reset(inputtest.NewSettings(epoch, probability), 1)
	var errs []error
	for _, datagram := range datagrams {
		errs = append(errs, receiver.Record(recorder, datagram, testSender, epoch.End().Add(-time.Millisecond)))
	}
	measurement := recorder.Measure()
	_ = receiver.Finish(&measurement, epoch.End()) // The totals show any error.
	return measurement, errors.Join(errs...)
}

// boundLoss returns the LostPackets of sampleCount lost samples at 1 in 1,000.
func boundLoss(sampleCount uint64) uint64 {
	return uint64(math.Ceil(1000*float64(sampleCount) + interval.Z*math.Sqrt(float64(sampleCount)*1000*999)))
}

func measure(config Config, datagrams ...[]byte) (meter.Measurement, error) {
	return measureEpoch(newTestReceiver(config), 1, 1, datagrams...)
}

func TestDecodesEachSampleOnce(t *testing.T) {
	ipv4Record := encodeElement(3, encodeWords(182, 6, 0xc0000201, 0xc6336401, 1234, 80, 0, 0))
	udpRecord := encodeElement(3, encodeWords(182, 17, 0xc0000201, 0xc6336401, 1234, 80, 0, 0))
	ipv6Record := encodeElement(4, encodeWords(182, 58), make([]byte, 32), encodeWords(0, 80, 0, 0))
	newEthernetRecord := func(etherType uint32) []byte { return encodeElement(2, encodeWords(210, 0, 0, 0, 0, etherType)) }
	rawRecord := encodeElement(1, encodeWords(1, 200, 4, 38), testFrame[:38])
	withRecords := func(records ...[]byte) []byte { return sample{Rate: 10, Records: records}.Encode() }
	for name, test := range map[string]struct {
		samples  [][]byte
		expected portCounts
	}{
		"rate change":              {[][]byte{testSample, sample{Rate: 4000, Frame: testFrame}.Encode()}, portCounts{443: {Packets: 5000, Bytes: 5000 * 196}}},
		"several records":          {[][]byte{withRecords(ipv4Record, newEthernetRecord(0x0800), rawRecord, ipv6Record)}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"expanded sample":          {[][]byte{encodeElement(3, encodeWords(1, 0, 7, 10, 0, 0, 0, 7, 0, 8, 1), rawRecord)}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"header starts at IP":      {[][]byte{withRecords(encodeElement(1, encodeWords(11, 182, 0, 28), testFrame[14:42]))}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"nothing stripped":         {[][]byte{withRecords(encodeElement(1, encodeWords(1, 196, 0, 38), testFrame[:38]))}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"IPv4 record only":         {[][]byte{withRecords(ipv4Record)}, portCounts{80: {Packets: 10, Bytes: 1960}}},
		"ICMPv6 and Ethernet":      {[][]byte{withRecords(ipv6Record, newEthernetRecord(0x86dd))}, portCounts{-1: {Packets: 10, Bytes: 2060}}},
		"stripped link header":     {[][]byte{withRecords(encodeElement(1, encodeWords(11, 200, 18, 28), testFrame[14:42]))}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"length of the cut header": {[][]byte{withRecords(encodeElement(1, encodeWords(1, 132, 4, 128), testFrame[:128]))}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"false IP length":          {[][]byte{withRecords(encodeElement(1, encodeWords(1, 64, 4, 60), testFrame[:60]))}, portCounts{443: {Packets: 10, Bytes: 600}}},
		"cut before the ports":     {[][]byte{withRecords(encodeElement(1, encodeWords(1, 200, 4, 36), testFrame[:36]), udpRecord)}, portCounts{80: {Packets: 10, Bytes: 1960}}},
		"cut inside IP":            {[][]byte{withRecords(encodeElement(1, encodeWords(1, 200, 4, 20), testFrame[:20]), ipv4Record)}, portCounts{80: {Packets: 10, Bytes: 1960}}},
		"raw ARP":                  {[][]byte{sample{Rate: 10, Frame: slices.Concat(testFrame[:12], []byte{8, 6}, make([]byte, 46))}.Encode()}, portCounts{-1: {Packets: 10, Bytes: 600}}},
		"ARP":                      {[][]byte{withRecords(newEthernetRecord(0x0806))}, portCounts{-1: {Packets: 10, Bytes: 2060}}},
		"vendor formats": {
			[][]byte{encodeElement(4413<<12|1, encodeWords(1)), withRecords(encodeElement(4413<<12|3, encodeWords(1)), encodeElement(1003), rawRecord)},
			portCounts{443: {Packets: 10, Bytes: 1960}},
		},
		"padded vendor sample":     {[][]byte{encodeWords(4413<<12|1, 5, 0, 0), withRecords(rawRecord)}, portCounts{443: {Packets: 10, Bytes: 1960}}},
		"counter and drop samples": {[][]byte{withRecords(ipv4Record), emptyCounters, encodeElement(5, encodeWords(1, 0, 1, 0, 1, 2, 0, 1), rawRecord)}, portCounts{80: {Packets: 10, Bytes: 1960}}},
	} {
		measurement, err := measure(Config{}, buildDatagram(1, test.samples...))
		if actual := inputtest.CountPorts(measurement); err != nil || measurement.LostPackets != 0 || !maps.Equal(actual, test.expected) {
			t.Errorf("%s: counts are %v with %+v, %v, expected %v", name, actual, measurement.Totals, err, test.expected)
		}
	}
}

func TestIPRecordGivesSameFieldsAsHeader(t *testing.T) {
	var expected packet.Header
	expected.Parse(packet.LinkEthernet, buildTCPFrame(0, 0))
	expected.TTL = traffic.None // The record has none.
	var records packetRecords
	err := records.decodeRecord(3, encodeWords(40, 6, 0xc0000201, 0xc6336401, 50000, 443, 0, 0))
	if actual := records.buildHeader(); err != nil || actual.Sample(1, 1) != expected.Sample(1, 1) {
		t.Errorf("fields are %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestIPRecordOfALaterFragmentHasNoPorts(t *testing.T) {
	var records packetRecords
	err := records.decodeRecord(3, encodeWords(40, 6, 0xc0000201, 0xc6336401, 0, 0, 0, 0))
	if actual := records.buildHeader(); err != nil || actual.SrcPort != traffic.None || actual.DstPort != traffic.None || actual.TCPFlags != traffic.None {
		t.Errorf("fields are %+v, %v, expected no ports and no flags", actual, err)
	}
}

func TestUncountableTrafficIsLoss(t *testing.T) {
	complete := buildDatagram(2, testSample, testSample)
	for length := range complete {
		measurement, err := measure(Config{}, buildDatagram(1, testSample), complete[:length])
		if !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrNotSFlow) || measurement.LostPackets != boundLoss(1) || measurement.PacketCount != 1000 {
			t.Fatalf("datagram cut to %d bytes: totals are %+v, %v, expected loss", length, measurement.Totals, err)
		}
	}
	withHeader := func(protocol, length uint32, header []byte) []byte {
		return sample{Rate: 1000, Records: [][]byte{encodeElement(1, encodeWords(protocol, length, 0, uint32(len(header))), header)}}.Encode()
	}
	for name, test := range map[string]struct {
		sample   []byte
		expected error
	}{
		"record count":            {encodeElement(3, encodeWords(1, 0, 7, 10, 0, 0, 0, 7, 0, 8, math.MaxUint32)), ErrMalformed},
		"rate":                    {sample{Rate: math.MaxUint32, Frame: testFrame}.Encode(), ErrMalformed},
		"header protocol":         {withHeader(7, 200, testFrame[:4]), ErrUnsupportedSample},
		"IP labelled as Ethernet": {withHeader(1, 182, testFrame[14:142]), ErrUnsupportedSample},
		"Ethernet labelled as IP": {withHeader(11, 200, testFrame[:128]), ErrUnsupportedSample},
		"cut inside IP":           {withHeader(1, 200, testFrame[:32]), ErrUnsupportedSample},
	} {
		measurement, err := measure(Config{}, buildDatagram(1, testSample), buildDatagram(2, test.sample))
		if !errors.Is(err, test.expected) || measurement.LostPackets != boundLoss(1) || measurement.PacketCount != 1000 {
			t.Errorf("%s: totals are %+v, %v, expected 1 lost sample and %v", name, measurement.Totals, err, test.expected)
		}
	}
}

func TestSequenceNumbers(t *testing.T) {
	const last = math.MaxUint32
	for name, test := range map[string]struct {
		sequences []uint32
		// restartIndex is the first datagram, if not 0, whose content differs from that of the earlier ones.
		restartIndex                  int
		expectedCounted, expectedLost uint64
	}{
		"gap":                        {[]uint32{1, 2, 5}, 0, 3, 2},
		"long gap":                   {[]uint32{100, 1101}, 0, 2, 1000},
		"reordering":                 {[]uint32{7, 10, 9, 8, 6}, 0, 5, 0},
		"duplicate":                  {[]uint32{1, 3, 2, 2, 3, 1}, 0, 3, 0},
		"wraparound":                 {[]uint32{last - 1, last, 0, 1}, 0, 4, 0},
		"gap across wraparound":      {[]uint32{last, 1}, 0, 2, 1},
		"long gap to the wraparound": {[]uint32{last - 100, 0}, 0, 2, 100},
		"restart":                    {[]uint32{5000, 5001, 1, 2}, 2, 4, 0},
		"restart after 2^31":         {[]uint32{3_000_000_000, 1, 2}, 1, 3, 0},
		"restart within the window":  {[]uint32{1, 2, 3, 1, 2, 3, 4}, 3, 7, 0},
		"restart with a gap":         {[]uint32{5000, 3}, 1, 2, 2},
	} {
		var datagrams [][]byte
		for i, sequence := range test.sequences {
			element := sample{Rate: 1000, Frame: testFrame}
			if test.restartIndex > 0 && i >= test.restartIndex {
				element.Output = 1
			}
			datagrams = append(datagrams, buildDatagram(sequence, element.Encode(), element.Encode()))
		}
		measurement, err := measure(Config{}, datagrams...)
		if err != nil || measurement.PacketCount != 2000*test.expectedCounted || measurement.LostPackets != boundLoss(2*test.expectedLost) {
			t.Errorf("%s: %d packets counted and %d lost, %v, expected those of %d and %d datagrams",
				name, measurement.PacketCount, measurement.LostPackets, err, test.expectedCounted, test.expectedLost)
		}
	}
}

func TestTracksLossPerExporterBehindOneRelay(t *testing.T) {
	receiver := newTestReceiver(Config{})
	otherSubAgent := slices.Concat(encodeWords(5, 1, 0x0a000009, 1, 900, 0, 1), testSample)
	measurement, _ := measureEpoch(receiver, 1, 1, buildDatagram(1, testSample), inputtest.BuildSFlowDatagram("2001:db8::9", 50, testSample),
		otherSubAgent, buildDatagram(2, testSample), inputtest.BuildSFlowDatagram("2001:db8::9", 54, testSample))
	countSkipped := func(agent string) float64 {
		return testutil.ToFloat64(receiver.metrics.datagrams.WithLabelValues(agent, "0", "skipped"))
	}
	if measurement.SampledCount != 5 || measurement.LostPackets != boundLoss(3) || countSkipped(testAgent) != 0 || countSkipped("2001:db8::9") != 3 {
		t.Errorf("%d samples with %+v, expected 5, and 3 lost by 2001:db8::9", measurement.SampledCount, measurement.Totals)
	}
	// A late datagram counts in the epoch of its arrival, and cancels none of that epoch's loss.
	measurement, _ = measureEpoch(receiver, 2, 1, buildDatagram(4, testSample), inputtest.BuildSFlowDatagram("2001:db8::9", 53, testSample))
	if measurement.SampledCount != 2 || measurement.LostPackets != boundLoss(1) {
		t.Errorf("%d samples with %+v in the next epoch, expected 2, and 1 lost", measurement.SampledCount, measurement.Totals)
	}
}

func TestRisingDropsAreLoss(t *testing.T) {
	var datagrams [][]byte
	for _, d := range []struct{ sequence, source, drops uint32 }{
		{100, 1, 500}, {101, 2, 0}, {103, 1, 507}, {102, 1, 503}, {104, 1, 507}, {1, 1, 0}, {2, 1, 2},
	} {
		datagrams = append(datagrams, buildDatagram(d.sequence, sample{Source: d.source, Input: d.source, Rate: 1000, Drops: d.drops, Frame: testFrame}.Encode()))
	}
	if measurement, _ := measure(Config{}, datagrams...); measurement.LostPackets != boundLoss(9) || measurement.PacketCount != 7000 {
		t.Errorf("totals are %+v, expected 7000 packets and 9 lost samples", measurement.Totals)
	}
}

// The bound on SampledCount is 6 deviations wide.
func TestSecondSamplingStageKeepsExporterRate(t *testing.T) {
	var datagrams [][]byte
	for sequence := range uint32(10_000) {
		datagrams = append(datagrams, buildDatagram(sequence, testSample))
	}
	measurement, _ := measureEpoch(newTestReceiver(Config{}), 1, 0.1, append(datagrams, buildDatagram(10_050, testSample))...)
	if math.Abs(float64(measurement.SampledCount)-1000) > 180 || inputtest.CountPorts(measurement)[443].Packets != 1000*measurement.SampledCount ||
		measurement.ExporterRate != 1000 || measurement.Tables[0].Weight != 10 || measurement.LostPackets != boundLoss(50) || !measurement.IsPacketCountEstimated {
		t.Errorf("%d samples with %+v, expected about 1000 samples of 1000 packets at weight 10, and 50 lost", measurement.SampledCount, measurement.Totals)
	}
}

func TestUnknownRateIsMissingUnlessConfigured(t *testing.T) {
	datagram := buildDatagram(1, sample{Frame: testFrame}.Encode(), testSample)
	address := parseRange(testAgent)
	receiver := newTestReceiver(Config{})
	measurement, err := measureEpoch(receiver, 1, 1, datagram)
	unscaledCount := testutil.ToFloat64(receiver.metrics.samples.WithLabelValues(testAgent, "0", "unknown_rate"))
	if !errors.Is(err, ErrUnknownRate) || measurement.Missing != traffic.ReasonUnknownSamplingRate || unscaledCount != 1 {
		t.Errorf("Missing = %q with %g unscaled samples, %v, expected unknown_sampling_rate and 1", measurement.Missing, unscaledCount, err)
	}
	for expected, exporter := range map[uint64]ExporterConfig{
		1050: {Address: address, DefaultRate: 50}, 14: {Address: address, DefaultRate: 50, OverrideRate: 7}, 0: {Address: parseRange(otherAgent)},
	} {
		if measurement, err := measure(Config{Exporters: []ExporterConfig{exporter}}, datagram); (err != nil) != (expected == 0) || measurement.PacketCount != expected {
			t.Errorf("%+v: PacketCount = %d, %v, expected %d", exporter, measurement.PacketCount, err, expected)
		}
	}
}

func TestStateIsBoundedAndExcessIsLoss(t *testing.T) {
	var datagrams [][]byte
	for i := range maxExporterCount + 10 {
		datagrams = append(datagrams, inputtest.BuildSFlowDatagram(fmt.Sprintf("10.0.%d.%d", i/256, i%256), 1, testSample))
	}
	for source := range uint32(maxSourceCount) {
		datagrams = append(datagrams, buildDatagram(2+source, sample{Source: 1<<24 + source, Rate: 1000, Frame: testFrame}.Encode()))
	}
	receiver := newTestReceiver(Config{})
	measurement, _ := measureEpoch(receiver, 1, 1, datagrams...)
	if measurement.SampledCount != maxSourceCount || measurement.LostPackets != boundLoss(uint64(len(datagrams)-maxSourceCount)) ||
		testutil.CollectAndCount(receiver.metrics.datagrams) != 4*maxExporterCount {
		t.Errorf("%d samples with %+v, expected %d, and the rest of %d lost", measurement.SampledCount, measurement.Totals, maxSourceCount, len(datagrams))
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(buildDatagram(1, testSample, emptyCounters))
	f.Add(buildDatagram(9, encodeElement(3, encodeWords(1, 0, 7, 10, 0, 0, 0, 7, 0, 8, 1), encodeElement(3, make([]byte, 32)))))
	f.Add(buildDatagram(2, buildCounters(1, 5, 7, 1001), sample{Source: 1, Input: 1001, Output: 2, Rate: 9, Frame: buildTCPFrame(1, 20_000)}.Encode()))
	f.Fuzz(func(t *testing.T, payload []byte) {
		first := buildDatagram(0, testSample)
		measurement, err := measure(Config{}, first, payload)
		if err != nil && measurement.LostPackets == 0 && measurement.Missing == "" {
			t.Fatalf("error %v left no trace in %+v", err, measurement.Totals)
		}
		if repeated, _ := measure(Config{}, first, payload, payload); repeated.SampledCount != measurement.SampledCount {
			t.Fatalf("a duplicate raised the samples from %d to %d", measurement.SampledCount, repeated.SampledCount)
		}
	})
}

// BenchmarkRecord measures a datagram of 7 samples.
func BenchmarkRecord(b *testing.B) {
	datagram := buildDatagram(0, slices.Repeat([][]byte{sample{Source: 1, Input: 1, Output: 2, Rate: 1000, Frame: testFrame}.Encode()}, 7)...)
	receiver := newTestReceiver(Config{})
	recorder := new(meter.Recorder)
	recorder.Reset(inputtest.NewSettings(0, 1), 1)
	b.ReportAllocs()
	for sequence := uint32(1); b.Loop(); sequence++ {
		binary.BigEndian.PutUint32(datagram[16:], sequence)
		if err := receiver.Record(recorder, datagram, testSender, time.Unix(1, 0)); err != nil {
			b.Fatal(err)
		}
	}
}

// Such a sample counts under the fields that it has, and may have any value in the others.
func TestCutOffFieldIsCountedAndIsNoLoss(t *testing.T) {
	tcpFrame := buildTCPFrame(0, 100)
	ports := binary.BigEndian.Uint32(tcpFrame[34:])
	withHeader := func(header []byte, records ...[]byte) []byte {
		raw := slices.Concat(encodeWords(1, 200, 4, uint32(len(header))), header)
		return sample{Rate: 1000, Records: append(records, encodeElement(1, raw))}.Encode()
	}
	encodeRecord := func(source, protocol, port uint32) []byte {
		return encodeElement(3, encodeWords(182, protocol, source, 0xc6336401, ports>>16, port, 2, 0))
	}
	for name, test := range map[string]struct {
		sample         []byte
		expectedPort   int
		expectedCounts [4]uint64
	}{
		"padding is no port":   {withHeader(testFrame[:37]), -1, [4]uint64{1: 1}},
		"ports and flags":      {withHeader(tcpFrame[:37]), -1, [4]uint64{2: 1}},
		"flags":                {withHeader(tcpFrame[:47]), 443, [4]uint64{1}},
		"flags in a record":    {withHeader(tcpFrame[:47], encodeRecord(0xc0000201, 6, 443)), 443, [4]uint64{}},
		"ends after the flags": {withHeader(tcpFrame[:48]), 443, [4]uint64{}},
		// Each of these records describes another layer of a tunnel.
		"record of another source":   {withHeader(tcpFrame[:47], encodeRecord(0x0a630001, 6, 443)), 443, [4]uint64{1}},
		"record of another protocol": {withHeader(tcpFrame[:37], encodeRecord(0xc0000201, 17, 6081)), -1, [4]uint64{2: 1}},
		"record of another port":     {withHeader(tcpFrame[:47], encodeRecord(0xc0000201, 6, 6081)), 443, [4]uint64{1}},
	} {
		measurement, err := measure(Config{}, buildDatagram(1, test.sample))
		counts := inputtest.CountPorts(measurement)
		if counts[test.expectedPort].Packets != 1000 || measurement.HasLoss() || measurement.CutOffSamples != test.expectedCounts || errors.Is(err, ErrShortHeader) != measurement.HasCutOffSamples() {
			t.Errorf("%s: counts are %v with %+v, %v, expected port %d and the cut-off samples %v", name, counts, measurement.Totals, err, test.expectedPort, test.expectedCounts)
		}
	}
}
