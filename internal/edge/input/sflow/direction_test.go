package sflow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The compact encodings of a packet that is flooded to 5 ports, is discarded, or belongs to the device.
const flooded, discarded, internal = 2<<30 | 5, 1<<30 | 1, 1<<30 - 1

// multicastSample states no interface, as hsflowd's does.
var multicastSample = sample{Source: 2, Rate: 1000, Frame: slices.Concat([]byte{1}, testFrame[1:])}.Encode()

func buildSample(source, input, output uint32) []byte {
	return sample{Source: source, Input: input, Output: output, Rate: 1000, Frame: testFrame}.Encode()
}

// buildExpandedSample is buildSample for indexes that the compact format cannot hold.
func buildExpandedSample(source, input, output uint32) []byte {
	header := encodeElement(1, encodeWords(1, 200, 4, 128), testFrame[:128])
	return encodeElement(3, encodeWords(1, 0, source, 1000, 0, 0, 0, input, 0, output, 1), header)
}

func listExporter(exporter ExporterConfig) Config {
	exporter.Address = parseRange(testAgent)
	return Config{Exporters: []ExporterConfig{exporter}}
}

// Each case sends its samples 10 times a second, and checks the second epoch.
func TestCountsEachPacketOnceInOneDirection(t *testing.T) {
	const bridge, largeIndex, unexplained = 2<<24 | 1000, 0x4b000800, 1<<30 | 256
	onEgress := Config{Direction: egress}
	listedOnEgress := listExporter(ExporterConfig{Interfaces: []uint32{4}})
	listedOnEgress.Direction = egress
	type samples = [][]byte
	bothLAGs := samples{buildSample(1, 1001, 1002), buildSample(2, 1001, 1002)}
	for name, test := range map[string]struct {
		config          Config
		samples         samples
		expected        string
		expectedPackets uint64
	}{
		"both directions":                   {Config{}, samples{buildSample(4, 3, 4), buildSample(3, 3, 4)}, "c", 100_000},
		"egress counts":                     {Config{Direction: traffic.EgressOnly}, samples{buildSample(4, 3, 4), buildSample(3, 3, 4)}, "c", 100_000},
		"whole device":                      {Config{}, samples{buildSample(0, 3, 0), buildSample(bridge, 3, 4)}, "c", 200_000},
		"whole device on egress":            {Config{Direction: traffic.EgressOnly}, samples{buildSample(0, 3, 0)}, "c", 100_000},
		"uplink in both directions":         {Config{}, samples{buildSample(3, 3, 4), buildSample(3, 5, 3), buildSample(3, internal, 3)}, "c", 100_000},
		"one port on egress only":           {Config{}, samples{buildSample(3, 3, 4), buildSample(6, 5, 6)}, "d", 100_000},
		"that port filtered out":            {listExporter(ExporterConfig{Interfaces: []uint32{3}}), samples{buildSample(3, 3, 4), buildSample(6, 5, 6)}, "c", 100_000},
		"filter":                            {listExporter(ExporterConfig{Interfaces: []uint32{3, 7}}), samples{buildSample(3, 3, 4), buildSample(4, 4, 3), buildSample(bridge, 7, 3), buildSample(bridge, 8, 3)}, "c", 200_000},
		"listed port never named":           {listExporter(ExporterConfig{Interfaces: []uint32{3, 9}}), samples{buildSample(3, 3, 4)}, "u", 100_000},
		"flooded on egress only":            {Config{}, samples{buildSample(4, 3, 4), buildSample(4, 3, flooded)}, "m", 0},
		"flooded in both directions":        {Config{}, samples{buildSample(3, 3, flooded), buildSample(4, 3, 4), buildSample(4, 3, flooded)}, "c", 100_000},
		"discarded":                         {Config{}, samples{buildSample(1, 1001, discarded), buildSample(2, 1001, 0)}, "c", 200_000},
		"bond of a host":                    {Config{}, samples{buildSample(1, internal, 1001), buildSample(1, 1001, internal)}, "c", 100_000},
		"two LAGs":                          {Config{}, bothLAGs, "d", 0},
		"two LAGs with LACP counters":       {Config{}, slices.Concat(bothLAGs, samples{buildCounters(1, 0, 0, 1001), buildCounters(2, 0, 0, 1002)}), "c", 100_000},
		"LAG inferred":                      {Config{}, slices.Concat(bothLAGs, samples{buildSample(1, 1001, 7), buildSample(2, 1002, 7)}), "c", 300_000},
		"LAG sampled on ingress":            {listExporter(ExporterConfig{SampledDirection: traffic.IngressOnly}), bothLAGs, "c", 200_000},
		"one-armed router":                  {Config{}, samples{buildSample(1, 1, 1), buildSample(1, 1, 1)}, "d", 0},
		"one-armed on ingress":              {listExporter(ExporterConfig{SampledDirection: traffic.IngressOnly}), samples{buildSample(1, 1, 1)}, "c", 100_000},
		"large ifIndex":                     {Config{}, samples{buildExpandedSample(1, 1, largeIndex), buildExpandedSample(largeIndex, 1, largeIndex)}, "c", 100_000},
		"bridge discards":                   {onEgress, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, discarded)}, "c", 100_000},
		"bridge discards all":               {onEgress, samples{buildSample(bridge, 3, discarded)}, "c", 0},
		"bridge receives discards":          {Config{}, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, discarded)}, "c", 200_000},
		"bridge consumes":                   {onEgress, samples{buildSample(bridge, internal, 4), buildSample(bridge, 3, internal), buildSample(bridge, 3, internal)}, "c", 100_000},
		"bridge creates":                    {Config{}, samples{buildSample(bridge, internal, 4), buildSample(bridge, 3, internal), buildSample(bridge, 3, internal)}, "c", 200_000},
		"bridge floods a listed port":       {listedOnEgress, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, flooded)}, "d", 100_000},
		"bridge recirculates":               {onEgress, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, unexplained)}, "d", 100_000},
		"bridge recirculates all":           {onEgress, samples{buildSample(bridge, 3, unexplained)}, "d", 0},
		"bridge recirculates, with a list":  {listedOnEgress, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, unexplained)}, "d", 100_000},
		"bridge receives recirculated ones": {Config{}, samples{buildSample(bridge, 3, 4), buildSample(bridge, 3, unexplained)}, "c", 200_000},
		"port discards without a reason":    {onEgress, samples{buildSample(3, 3, 4), buildSample(4, 3, 4), buildSample(4, 3, unexplained)}, "c", 100_000},
		"host receives multicast":           {Config{}, samples{multicastSample, buildSample(2, 2, internal), buildSample(2, internal, 2)}, "c", 200_000},
		"host sends no multicast":           {onEgress, samples{multicastSample, buildSample(2, 2, internal), buildSample(2, internal, 2)}, "c", 100_000},
		"host on a mirror port":             {listExporter(ExporterConfig{SampledDirection: ingress}), samples{buildSample(2, 0, 0)}, "c", 100_000},
		"output port discards":              {Config{}, samples{buildSample(3, 3, 4), buildSample(4, 3, discarded)}, "c", 100_000},
		"output port does not send":         {onEgress, samples{buildSample(3, 3, 4), buildSample(4, 3, 4), buildSample(4, 3, discarded)}, "c", 100_000},
		"output port is not stated":         {Config{}, samples{buildSample(3, 3, 0), buildSample(4, 3, 0)}, "c", 100_000},
		"discard from an unknown port":      {Config{}, samples{buildSample(4, 4, 3), buildSample(4, 3, 4), buildSample(4, 1001, discarded)}, "d", 100_000},
		"occasional hairpin":                {Config{}, samples{buildSample(1, 1, 2), buildSample(1, 1, 3), buildSample(1, 1, 1)}, "c", 300_000},
	} {
		totals := replayEpochs(newTestReceiver(test.config), 2, generateSeries(testAgent, 1, 0, 21, 0.1, repeatSamples(test.samples...)))[1:]
		assertEpochs(t, name, totals, test.expected, test.expectedPackets)
		if test.expected == "d" && totals[0].LostPackets < 100_000 {
			t.Errorf("%s: LostPackets = %d, expected at least the 100000 packets that were not counted", name, totals[0].LostPackets)
		}
	}
}

// A packet that Open vSwitch drops has the same sample as one that it recirculates and sends.
func TestLimitDropsOfABridgeDegradeItsEgress(t *testing.T) {
	dropped := buildSample(2<<24|1000, 3, 1<<30|256)
	if totals := replayEpochs(newTestReceiver(Config{Direction: egress}), 2, buildSeries(1, 0, 21, 0.1, dropped))[1]; totals.LostPackets < 100_000 {
		t.Errorf("totals are %+v instead of a loss of 100000 packets, so the documented limit may be gone", totals)
	}
}

// pmacct samples both directions, and states the device itself at both ends.
func TestSampleWithoutInterfacesShowsNoDirection(t *testing.T) {
	for _, end := range []uint32{internal, 0} {
		replay := func(direction, sampledDirection directions) meter.Totals {
			config := listExporter(ExporterConfig{SampledDirection: sampledDirection})
			config.Direction = direction
			return replayEpochs(newTestReceiver(config), 2, buildSeries(1, 0, 21, 0.1, buildSample(1, end, end)))[1]
		}
		for _, direction := range []directions{ingress, egress} {
			name := fmt.Sprintf("%v with interface %#x", direction, end)
			assertEpochs(t, name+", sampled", []meter.Totals{replay(direction, direction)}, "c", 100_000)
			assertEpochs(t, name+", not sampled", []meter.Totals{replay(direction, (ingress|egress)&^direction)}, "m", 0)
			if totals := replay(direction, 0); end == internal && (totals.PacketCount != 0 || totals.LostPackets < 100_000) {
				t.Errorf("%s: totals are %+v, expected only a loss of at least 100000 packets", name, totals)
			}
		}
	}
}

// A sample that does not name its source's port must not pass for proof that the other direction is sampled.
func TestEgressOnlyExporterIsNeverCompleteOnIngress(t *testing.T) {
	for name, odd := range map[string][]byte{
		"flooded":                 buildSample(4, 3, flooded),
		"flooded at another port": buildSample(5, 3, flooded),
		"without an output":       buildSample(4, 3, 0),
		"discarded":               buildSample(4, 3, discarded),
		"hairpin":                 buildSample(4, 4, 4),
	} {
		for _, period := range []uint32{1000, 5} {
			replay := func(config Config) []meter.Totals {
				return replayEpochs(newTestReceiver(config), 3, generateSeries(testAgent, 1, 0, 31, 0.1, func(index uint32) [][]byte {
					if index%period == 0 {
						return [][]byte{odd}
					}
					return [][]byte{buildSample(4, 3, 4)}
				}))
			}
			for epoch, totals := range replay(Config{}) {
				if totals.Missing == "" && totals.PacketCount+totals.LostPackets < 100_000 {
					t.Errorf("%s every %d samples: epoch %d has %+v, expected it to be missing or to allow for 100000 packets", name, period, epoch, totals)
				}
			}
			if period == 1000 {
				assertEpochs(t, name, replay(Config{Direction: egress})[1:], "cc", 100_000)
			}
		}
	}
}

func TestDirectionGuardIsPerExporter(t *testing.T) {
	totals := replayEpochs(newTestReceiver(Config{}), 1,
		buildSeries(1, 0, 11, 0.1, buildSample(1, 1, 2)), generateSeries(otherAgent, 1, 0, 11, 0.1, repeatSamples(buildSample(2, 1, 2))))
	if totals[0].PacketCount != 100_000 || totals[0].LostPackets != boundLoss(100) {
		t.Errorf("totals are %+v, expected 100000 packets and 100 lost samples", totals[0])
	}
}

func TestVerbatimReceiverDetectsRepeatedSampling(t *testing.T) {
	for name, test := range map[string]struct {
		samples    [2][]byte
		isRepeated bool
	}{
		"both ends of a path":   {[2][]byte{buildSample(1, 1, 2), buildSample(2, 1, 2)}, true},
		"members of two LAGs":   {[2][]byte{buildSample(1, 101, 102), buildSample(2, 101, 102)}, true},
		"one port in both ways": {[2][]byte{buildSample(1, 1, 2), buildSample(1, 2, 1)}, false},
		"ingress of two ports":  {[2][]byte{buildSample(1, 1, 2), buildSample(2, 2, 1)}, false},
	} {
		receiver := newTestReceiver(Config{})
		recorder := &meter.Recorder{}
		receiver.IsVerbatim = true
		recorder.Reset(meter.Settings{Probability: 1}, 1)
		recorder.MaxPacketBytes = DefaultMaxPacketBytes
		err := receiver.Record(recorder, buildDatagram(1, test.samples[:]...), testSender, time.Unix(0, 0))
		if err != nil || receiver.MayCountTwice != test.isRepeated {
			t.Errorf("%s: Record returned %v with MayCountTwice %t, expected %t", name, err, receiver.MayCountTwice, test.isRepeated)
		}
	}
}
