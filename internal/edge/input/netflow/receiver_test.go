package netflow

import (
	"maps"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	flows   = ExporterConfig{Kind: KindFlows, MaxDelay: time.Minute, DefaultRate: 1, SampledDirection: traffic.IngressOnly}
	packets = ExporterConfig{Kind: KindPackets, DefaultRate: 100, SampledDirection: traffic.IngressOnly}
)

func modify(settings ExporterConfig, change func(*ExporterConfig)) ExporterConfig {
	change(&settings)
	return settings
}

// buildSets returns the template id of the first record, and the records.
func buildSets(version, id uint16, scopeCount int, records ...inputtest.FlowRecord) []byte {
	return append(records[0].BuildTemplateSet(version, id, scopeCount), inputtest.BuildDataSet(id, records...)...)
}

func buildDatagram(version uint16, sequence uint32, sets ...[]byte) []byte {
	return inputtest.FlowHeader{Version: version, Sequence: sequence, ExportSeconds: 1000, Uptime: 1_000_000}.BuildDatagram(sets...)
}

// buildOptions announces fields in an IPFIX options record.
func buildOptions(id uint16, fields ...inputtest.FlowField) []byte {
	return buildSets(10, id, 1, append(inputtest.FlowRecord{newField(144, 4, 1)}, fields...))
}

// assertEpoch finishes an epoch. state is "complete", a reason of a Missing epoch, or the cause of a degraded one, whose loss may be unbounded.
func (b *bench) assertEpoch(expectedState string, expectedPackets uint64) meter.Measurement {
	b.t.Helper()
	m := b.finishEpoch()
	state := string(m.Missing)
	if state == "" && (m.IsDegraded() || m.IsDelayExceeded) {
		state, _, _ = strings.Cut(b.cause.Error(), ":")
		state = map[bool]string{false: "degraded by ", true: "unbounded by "}[m.IsLossUnbounded] + state
	} else if state == "" {
		state = "complete"
	}
	if state != expectedState || m.Missing == "" && m.PacketCount != expectedPackets {
		b.t.Errorf("epoch %d is %s with %d packets, expected %s with %d: %v", m.Epoch-firstEpoch, state, m.PacketCount, expectedState, expectedPackets, b.cause)
	}
	return m
}

func TestRecords(t *testing.T) {
	frame := inputtest.BuildUDPFrame(client, service, 443, make([]byte, 300))
	section := inputtest.FlowField{Element: 315, Value: frame, IsVariable: true}
	reverse := []inputtest.FlowField{{Element: 2, Value: []byte{2}, Enterprise: reverseEnterprise}, {Element: 1, Value: []byte{80}, Enterprise: reverseEnterprise}}
	undeclared := modify(flows, func(c *ExporterConfig) { c.SampledDirection = 0 })
	unknownRate := modify(flows, func(c *ExporterConfig) { c.DefaultRate = 0 })
	type ports = map[int]inputtest.Counts
	for name, test := range map[string]struct {
		settings ExporterConfig
		record   inputtest.FlowRecord
		state    string
		expected ports
	}{
		"flow":                  {flows, newFlow(443, 5), "complete", ports{443: {Packets: 5, Bytes: 570}}},
		"header_bytes":          {modify(flows, func(c *ExporterConfig) { c.HeaderBytes = new(0) }), newFlow(443, 5), "complete", ports{443: {Packets: 5, Bytes: 500}}},
		"link bytes":            {flows, newFlow(443, 5, newField(352, 4, 590)), "complete", ports{443: {Packets: 5, Bytes: 590}}},
		"over 32 bits":          {flows, newFlow(443, 1<<24, newField(34, 4, 1024)), "complete", ports{443: {Packets: 1 << 34, Bytes: 114 << 34}}},
		"interval and space":    {flows, newFlow(443, 1, newField(305, 4, 1), newField(306, 4, 999)), "complete", ports{443: {Packets: 1000, Bytes: 114_000}}},
		"size and population":   {flows, newFlow(443, 1, newField(309, 4, 2), newField(310, 4, 20)), "complete", ports{443: {Packets: 10, Bytes: 1140}}},
		"probability":           {flows, newFlow(443, 1, newField(311, 4, uint64(math.Float32bits(0.001)))), "complete", ports{443: {Packets: 1000, Bytes: 114_000}}},
		"override_rate":         {modify(flows, func(c *ExporterConfig) { c.OverrideRate = 2 }), newFlow(443, 1, newField(34, 4, 9)), "complete", ports{443: {Packets: 2, Bytes: 228}}},
		"rate 0":                {unknownRate, newFlow(443, 1, newField(34, 4, 0)), "unknown_sampling_rate", nil},
		"fractional rate":       {flows, newFlow(443, 1, newField(309, 4, 3), newField(310, 4, 10)), "unknown_sampling_rate", nil},
		"runs of packets":       {flows, newFlow(443, 1, newField(305, 4, 10), newField(306, 4, 90)), "unknown_sampling_rate", nil},
		"sampled flows":         {modify(flows, func(c *ExporterConfig) { c.OverrideRate = 2 }), newFlow(443, 1, newField(396, 4, 1)), "unsupported_records", nil},
		"total counters":        {flows, inputtest.FlowRecord{newField(85, 8, 900), newField(86, 8, 9)}, "unsupported_records", nil},
		"no packet counter":     {flows, inputtest.FlowRecord{newField(1, 8, 900)}, "unsupported_records", nil},
		"implausible counters":  {flows, inputtest.NewFlowRecord(client, service, 443, 1<<50, 1<<60), "unsupported_records", nil},
		"only events":           {flows, inputtest.FlowRecord{newField(230, 1, 1)}, "no_template", nil},
		"no addresses":          {flows, newFlow(443, 5)[2:], "degraded by no_addresses", ports{-1: {Packets: 5, Bytes: 570}}},
		"frame":                 {packets, inputtest.FlowRecord{newField(312, 2, 1514), section}, "complete", ports{443: {Packets: 100, Bytes: 151_400}}},
		"frame without a size":  {packets, inputtest.FlowRecord{{Element: 315, Value: frame[:64]}}, "complete", ports{443: {Packets: 100, Bytes: 34_200}}},
		"IP header":             {packets, inputtest.FlowRecord{{Element: 313, Value: frame[14:64]}}, "complete", ports{443: {Packets: 100, Bytes: 34_200}}},
		"immediate cache":       {packets, newFlow(443, 1), "complete", ports{443: {Packets: 100, Bytes: 11_400}}},
		"flow of kind packets":  {packets, newFlow(443, 2), "degraded by wrong_kind", ports{}},
		"old packet":            {packets, newFlow(443, 1, newField(152, 8, 990_000)), "degraded by wrong_kind", ports{}},
		"flow at max_delay":     {flows, newFlow(443, 1, newField(152, 8, 940_000)), "complete", ports{443: {Packets: 1, Bytes: 114}}},
		"flow past max_delay":   {flows, newFlow(443, 1, newField(152, 8, 939_000)), "degraded by delay_exceeded", ports{443: {Packets: 1, Bytes: 114}}},
		"long relative flow":    {flows, newFlow(443, 1, newField(22, 4, 1<<32-1000), newField(21, 4, 60_000)), "degraded by delay_exceeded", ports{443: {Packets: 1, Bytes: 114}}},
		"keeps_flow_start":      {modify(flows, func(c *ExporterConfig) { c.KeepsFlowStart = true }), newFlow(443, 1, newField(152, 8, 1), newField(153, 8, 999_000)), "complete", ports{443: {Packets: 1, Bytes: 114}}},
		"no direction":          {undeclared, newFlow(443, 5), "degraded by unknown_direction", ports{}},
		"stated direction":      {undeclared, newFlow(443, 5, newField(61, 1, 0)), "complete", ports{443: {Packets: 5, Bytes: 570}}},
		"only other direction":  {undeclared, newFlow(443, 5, newField(61, 1, 1)), "dead_input", nil},
		"contradicted":          {flows, newFlow(443, 5, newField(61, 1, 1)), "degraded by unknown_direction", ports{}},
		"ignore_direction":      {modify(flows, func(c *ExporterConfig) { c.IgnoresDirection = true }), newFlow(443, 5, newField(61, 1, 1)), "complete", ports{443: {Packets: 5, Bytes: 570}}},
		"biflow of a mirror":    {flows, newFlow(443, 5, reverse...), "complete", ports{443: {Packets: 5, Bytes: 570}, 50000: {Packets: 2, Bytes: 108}}},
		"biflow that was sent":  {undeclared, newFlow(443, 5, append(reverse, newField(61, 1, 1))...), "complete", ports{50000: {Packets: 2, Bytes: 108}}},
		"listed interface":      {modify(flows, func(c *ExporterConfig) { c.Interfaces = []uint32{3} }), newFlow(443, 5), "complete", ports{443: {Packets: 5, Bytes: 570}}},
		"only other interfaces": {modify(flows, func(c *ExporterConfig) { c.Interfaces = []uint32{4} }), newFlow(443, 5), "dead_input", nil},
		"no interface":          {modify(flows, func(c *ExporterConfig) { c.Interfaces = []uint32{3} }), newFlow(443, 5)[:7], "degraded by unknown_interface", ports{}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, test.settings)
			b.send(buildDatagram(10, 0, buildSets(10, 256, 0, test.record)))
			var packetCount uint64
			for _, counts := range test.expected {
				packetCount += counts.Packets
			}
			if actual := inputtest.CountPorts(b.assertEpoch(test.state, packetCount)); !maps.Equal(actual, test.expected) {
				t.Errorf("counts are %v, expected %v", actual, test.expected)
			}
		})
	}
}

func TestEgressIsOrientedAndNamesItsInterface(t *testing.T) {
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.SampledDirection = 0 }))
	b.receiver.direction = traffic.Egress
	b.send(buildDatagram(9, 1, buildSets(9, 256, 0, newFlow(443, 5, newField(61, 1, 1)), newFlow(80, 7, newField(61, 1, 0)))))
	m := b.assertEpoch("complete", 5)
	if expected := (traffic.InterfaceTotals{{Name: "192.0.2.1/4", PacketCount: 5, ByteCount: 570}}); inputtest.CountPorts(m)[50000].Packets != 5 || !slices.Equal(m.Interfaces, expected) {
		t.Errorf("ports are %v and interfaces %v, expected the source port and %v", inputtest.CountPorts(m), m.Interfaces, expected)
	}
}

func TestRateSelection(t *testing.T) {
	sampler := func(id, rate uint64) []byte { return buildOptions(300, newField(48, 1, id), newField(50, 4, rate)) }
	inDomain := func(domain uint32, sets ...[]byte) []byte {
		return inputtest.FlowHeader{Version: 10, Domain: domain}.BuildDatagram(sets...)
	}
	named, unnamed := buildSets(10, 256, 0, newFlow(443, 1, newField(48, 1, 2))), buildSets(10, 256, 0, newFlow(443, 1))
	for name, test := range map[string]struct {
		datagrams    [][]byte
		expectedRate uint64
	}{
		"its sampler":              {[][]byte{inDomain(1, sampler(2, 20), sampler(3, 30), named)}, 20},
		"its domain first":         {[][]byte{inDomain(7, sampler(2, 70)), inDomain(1, sampler(2, 20), named)}, 20},
		"another domain":           {[][]byte{inDomain(7, sampler(2, 70)), inDomain(1, named)}, 70},
		"two other domains":        {[][]byte{inDomain(7, sampler(2, 70)), inDomain(8, sampler(2, 80)), inDomain(1, named)}, 0},
		"unannounced sampler":      {[][]byte{inDomain(1, sampler(3, 30), named)}, 0},
		"the domain's only rate":   {[][]byte{inDomain(1, sampler(2, 20), sampler(3, 20), unnamed)}, 20},
		"two rates":                {[][]byte{inDomain(1, sampler(2, 20), sampler(3, 30), unnamed)}, 0},
		"its template":             {[][]byte{inDomain(1, sampler(2, 20), buildOptions(301, newField(145, 2, 256), newField(34, 4, 40)), unnamed)}, 40},
		"announced later":          {[][]byte{inDomain(1, named), inDomain(7, sampler(2, 70))}, 70},
		"NetFlow 5 header, thrice": {[][]byte{buildDatagram5(0, 11, 1)}, 33},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate = 0 }))
			if b.send(test.datagrams...); test.expectedRate == 0 {
				b.assertEpoch("unknown_sampling_rate", 0)
			} else {
				b.assertEpoch("complete", test.expectedRate)
			}
		})
	}
}

func TestRateChangeIsBoundedWithBothRates(t *testing.T) {
	for _, rates := range [][2]uint64{{10, 40}, {40, 10}} {
		b := newBench(t, modify(flows, func(c *ExporterConfig) { c.MaxDelay = 20 * time.Second }))
		data := buildSets(10, 256, 0, newFlow(443, 100))
		b.send(buildDatagram(10, 0, buildOptions(300, newField(34, 4, rates[0])), data))
		b.assertEpoch("complete", 100*rates[0])
		// The first epoch's packets may already have had the second rate, and the next two epochs' may still have the first.
		b.send(buildDatagram(10, 2, buildOptions(300, newField(34, 4, rates[1])), data))
		if m := b.assertEpoch("degraded by rate_change", 100*rates[1]); m.LostPackets < 3000 || m.ExcessPackets != 3000 || m.ExcessBytes != 342_000 {
			t.Errorf("rates %v give %+v, expected a loss and an excess of 3000 packets", rates, m.Totals)
		}
		b.send(buildDatagram(10, 4, data))
		if m := b.assertEpoch("degraded by rate_change", 100*rates[1]); m.PacketCount-m.ExcessPackets > 1000 || m.PacketCount+m.LostPackets < 4000 {
			t.Errorf("rates %v give %+v, expected bounds that hold 1000 and 4000 packets", rates, m.Totals)
		}
		b.send(buildDatagram(10, 5, data))
		b.assertEpoch("complete", 100*rates[1])
	}
}

// buildStream returns datagrams of 1, 2, 3 and more records of one packet. The first also has the template, and every third an options record.
func buildStream(version uint16, n numbering, sequence uint32, count int) (datagrams [][]byte) {
	for index := range count {
		u, sets := usage{dataCount: uint32(index + 1)}, inputtest.BuildDataSet(256, slices.Repeat([]inputtest.FlowRecord{newFlow(443, 1)}, index+1)...)
		if index == 0 {
			sets = append(newFlow(443, 1).BuildTemplateSet(version, 256, 0), sets...)
		}
		if index%3 == 0 {
			u.optionsCount, sets = 1, append(sets, buildSets(version, 300, 1, inputtest.FlowRecord{newField(1, 4, 1), newField(41, 4, 1)})...)
		}
		if version == 9 {
			u = usage{dataCount: 1}
		}
		_, end := (n &^ includesOwn).locate(sequence, u)
		if n&includesOwn != 0 {
			sequence = end
		}
		datagrams, sequence = append(datagrams, buildDatagram(version, sequence, sets)), end
	}
	return datagrams
}

func TestSequences(t *testing.T) {
	for _, sequence := range []uint32{5000, 1<<32 - 9} {
		streams := [][][]byte{buildStream(9, 0, sequence, 8)}
		for n := range includesOwn << 1 {
			streams = append(streams, buildStream(10, n, sequence, 8))
		}
		for index, stream := range streams {
			for _, test := range []struct {
				order   []int
				state   string
				packets uint64
			}{
				{[]int{0, 1, 2, 3, 4, 5, 6, 7}, "complete", 36},
				{[]int{0, 1, 2, 3, 4, 4, 6, 5, 2, 7}, "complete", 36},
				{[]int{0, 1, 2, 3, 4, 7, 6, 5}, "complete", 36},
				{[]int{0, 2, 3, 4, 5, 6, 7}, "sequence_gap", 0},
				{[]int{0, 1, 2, 4, 5, 6, 7}, "sequence_gap", 0},
				{[]int{0, 1, 2, 3, 4, 7, 5}, "sequence_gap", 0},
			} {
				b := newBench(t, flows)
				for _, position := range test.order {
					b.send(stream[position])
				}
				if b.assertEpoch(test.state, test.packets); t.Failed() {
					t.Fatalf("stream %d from %d, in the order %v", index, sequence, test.order)
				}
			}
		}
	}
}

func TestGapIsBoundedByKind(t *testing.T) {
	for _, test := range []struct {
		settings      ExporterConfig
		rate, minLoss uint64
	}{{packets, 100, 300}, {modify(flows, func(c *ExporterConfig) { c.MaxPacketRate = 1000 }), 1, 70_000}} {
		b, stream := newBench(t, test.settings), buildStream(10, 0, 0, 5)
		b.send(stream[0], stream[1], stream[3])
		if m := b.assertEpoch("degraded by sequence_gap", 7*test.rate); m.LostPackets < test.minLoss || m.LostPackets > 3*test.minLoss {
			t.Errorf("kind %s has lost %d packets, expected about %d", test.settings.Kind, m.LostPackets, test.minLoss)
		}
		b.send(stream[4])
		b.assertEpoch(unconfirmed, 5*test.rate)
	}
}

func TestSetsAwaitTheirTemplateUntilTheEpochEnds(t *testing.T) {
	data, template := inputtest.BuildDataSet(256, newFlow(443, 5), newFlow(443, 5)), newFlow(443, 5).BuildTemplateSet(10, 256, 0)
	b := newBench(t, flows)
	b.send(buildDatagram(10, 0, data))
	b.assertEpoch("no_template", 0)
	b = newBench(t, flows)
	b.send(buildDatagram(10, 0, data), buildDatagram(10, 2, data), buildDatagram(10, 4, template, data))
	b.assertEpoch("complete", 30)
	b = newBench(t, flows)
	b.send(buildDatagram(10, 0, data), buildDatagram(10, 4, template, data))
	b.assertEpoch("sequence_gap", 0)
	b = newBench(t, flows)
	b.send(buildDatagram(10, 0, data), buildDatagram(10, 2, template), buildDatagram(10, 2, newFlow(443, 5)[1:].BuildTemplateSet(10, 256, 0)))
	b.assertEpoch("no_template", 0)
}

func TestSetThatDoesNotFitItsTemplateIsNotCounted(t *testing.T) {
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.MaxPacketRate = 1 }))
	b.send(buildDatagram(9, 1, buildSets(9, 256, 0, newFlow(443, 5))), buildDatagram(9, 2, inputtest.BuildDataSet(256, newFlow(443, 5, newField(152, 8, 1)))))
	b.assertEpoch("degraded by sequence_gap", 5)
}

func TestRestartDiscardsTemplatesAndRates(t *testing.T) {
	for _, version := range []uint16{9, 10} {
		b, data := newBench(t, flows), inputtest.BuildDataSet(256, newFlow(443, 5))
		b.send(buildDatagram(version, 900, buildSets(version, 300, 1, inputtest.FlowRecord{newField(1, 4, 0), newField(34, 4, 10)}), buildSets(version, 256, 0, newFlow(443, 5))))
		b.assertEpoch("complete", 50)
		b.send(buildDatagram(version, 1, buildSets(version, 257, 0, newFlow(443, 5))))
		b.assertEpoch("silent_exporter", 0)
		b.send(buildDatagram(version, 2, inputtest.BuildDataSet(257, newFlow(443, 5))))
		b.assertEpoch("complete", 5)
		b.send(buildDatagram(version, 3, data))
		b.assertEpoch("no_template", 0)
	}
}

func TestSilence(t *testing.T) {
	listed := modify(flows, func(c *ExporterConfig) { c.Address.Prefix = netip.PrefixFrom(router, 32) })
	b, sequence := startBench(t, Config{Exporters: []ExporterConfig{listed}}, firstEpoch), uint32(0)
	sendFor := func(duration time.Duration) {
		start := b.recorder.Settings().Epoch.Start()
		for b.now = start; b.now.Before(start.Add(duration)); b.now = b.now.Add(100 * time.Millisecond) {
			sequence++
			b.send(buildDatagram(9, sequence, buildSets(9, 256, 0, newFlow(443, 1))))
		}
	}
	b.assertEpoch("silent_exporter", 0)
	sendFor(10 * time.Second)
	b.assertEpoch("silent_exporter", 0)
	sendFor(10 * time.Second)
	b.assertEpoch("complete", 100)
	sendFor(5 * time.Second)
	if m := b.assertEpoch("unbounded by silent_exporter", 50); m.LostPackets < 50 {
		t.Errorf("%d packets are lost, expected at least 50", m.LostPackets)
	}
	b.assertEpoch("silent_exporter", 0)
	sendFor(10 * time.Second)
	b.assertEpoch("complete", 100)

	// An exporter of few records is noticed by the timeout alone.
	b = newBench(t, packets)
	b.send(buildDatagram(9, 1, buildSets(9, 256, 0, newFlow(443, 1))))
	b.assertEpoch("complete", 100)
	for range 5 {
		if m := b.assertEpoch("complete", 0); m.ExporterRate != 100 || !m.IsPacketCountEstimated {
			t.Errorf("an idle epoch has %+v, expected an estimate at the rate 100", m.Totals)
		}
	}
	b.assertEpoch("silent_exporter", 0)
}

func TestUnlistedSender(t *testing.T) {
	b, stray, stream := newBench(t, flows), netip.MustParseAddr("198.51.100.1"), buildStream(9, 0, 1, 2)
	b.send(stream[0])
	_ = b.receiver.Record(&b.recorder, stream[0], stray, b.now)
	b.assertEpoch("degraded by unknown_exporter", 1)
	config := b.receiver.config
	config.Ignore = []telemetry.AddressRange{{Prefix: netip.PrefixFrom(stray, 32)}}
	b.receiver.reconfigure(config)
	b.send(stream[1])
	_ = b.receiver.Record(&b.recorder, stream[1], stray, b.now)
	b.assertEpoch("complete", 2)
}

func TestStateSurvivesARestartOfTheEdge(t *testing.T) {
	config := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate = 0 })).receiver.config
	config.DataDirectory = t.TempDir()
	data := inputtest.BuildDataSet(256, newFlow(443, 5))
	b := startBench(t, config, firstEpoch)
	b.send(buildDatagram(10, 900, buildOptions(300, newField(34, 4, 10)), buildSets(10, 256, 0, newFlow(443, 5))))
	b.assertEpoch("complete", 50)
	testkit.RequireNoError(t, b.receiver.SaveStateWithin(time.Hour))

	b = startBench(t, config, firstEpoch+5)
	b.assertEpoch("silent_exporter", 0)
	b.send(buildDatagram(10, 950, data))
	b.assertEpoch("silent_exporter", 0)
	b.send(buildDatagram(10, 951, data))
	b.assertEpoch(unconfirmed, 50)
	b.send(buildDatagram(10, 952, buildSets(10, 256, 0, newFlow(443, 5))))
	b.assertEpoch(unconfirmed, 50)
	b.send(buildDatagram(10, 953, buildOptions(300, newField(34, 4, 10)), data))
	b.assertEpoch("complete", 50)

	// The exporter has restarted while the edge was stopped.
	b = startBench(t, config, firstEpoch+5)
	b.send(buildDatagram(10, 20, data))
	b.assertEpoch("no_template", 0)

	path := filepath.Join(config.DataDirectory, stateFileName)
	testkit.RequireNoError(t, os.WriteFile(path, []byte("{"), 0o600))
	b = startBench(t, config, firstEpoch+5)
	testkit.RequireNoError(t, b.receiver.SaveState())
	b.assertEpoch("dead_input", 0)
	testkit.RequireNoError(t, os.Remove(path))
	b.assertEpoch("dead_input", 0)
	b.assertEpoch("silent_exporter", 0)
	b.send(buildDatagram(10, 0, buildOptions(300, newField(34, 4, 10)), buildSets(10, 256, 0, newFlow(443, 5))))
	b.assertEpoch("complete", 50)
}

func TestNewDataDirectoryExpectsTheShardsExporters(t *testing.T) {
	b := newBench(t, flows)
	b.send(buildStream(9, 0, 1, 1)...)
	if encoded, err := b.receiver.exportRoster(); encoded != nil || err != nil {
		t.Errorf("the roster is %s, %v before it is restored, expected none", encoded, err)
	}
	if epoch, err := b.receiver.restoreRoster([]byte(`[{"address":"192.0.2.1"},{"address":"192.0.2.2"},{"address":"10.0.0.1"}]`)); epoch != math.MaxInt64 || err != nil {
		t.Errorf("the first whole epoch is %d, %v; expected none", epoch, err)
	}
	b.assertEpoch("silent_exporter", 0)
	if encoded, _ := b.receiver.exportRoster(); string(encoded) != `[{"address":"192.0.2.1","expected_domains":[38654705664]},{"address":"192.0.2.2"}]` {
		t.Errorf("the roster is %s, expected the two listed exporters", encoded)
	}
}

func TestLimits(t *testing.T) {
	record := newFlow(443, 1)
	for name, test := range map[string]struct {
		count int
		state string
		build func(index uint32) []byte
	}{
		"templates": {20_000, "dead_input", func(index uint32) []byte {
			return buildDatagram(9, index, record.BuildTemplateSet(9, uint16(256+index), 0))
		}},
		"domains": {5000, "dead_input", func(index uint32) []byte { return inputtest.FlowHeader{Version: 9, Domain: index}.BuildDatagram() }},
		"samplers": {1100, "dead_input", func(index uint32) []byte {
			return buildDatagram(10, index, buildOptions(300, newField(302, 4, uint64(index)), newField(34, 4, 10)))
		}},
		"fields": {1, "no_template", func(uint32) []byte { return buildDatagram(9, 0, buildSets(9, 256, 0, slices.Repeat(record, 57))) }},
		"held sets": {400, "no_template", func(index uint32) []byte {
			return buildDatagram(9, index, inputtest.BuildFlowSet(256, make([]byte, 60_000)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, flows)
			for index := range uint32(test.count) {
				b.send(test.build(index))
			}
			if state, held := measureState(b.receiver), b.receiver.findEpoch(firstEpoch).heldBytes; state > maxExporterStateBytes || held > maxHeldBytes {
				t.Errorf("%d bytes of state and %d held bytes exceed their limits", state, held)
			}
			b.assertEpoch(test.state, 0)
		})
	}
	b := newBench(t, flows)
	b.receiver.reconfigure(Config{Exporters: []ExporterConfig{modify(flows, func(c *ExporterConfig) { c.Address = telemetry.ListAllAddresses()[0] })}})
	for index := range 2000 {
		_ = b.receiver.Record(&b.recorder, buildDatagram5(0, 1, 1), netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), b.now)
	}
	if b.assertEpoch("unbounded by limit", 3*telemetry.MaxExporterCount); len(b.receiver.exporters) != telemetry.MaxExporterCount {
		t.Errorf("%d exporters are stored, expected %d", len(b.receiver.exporters), telemetry.MaxExporterCount)
	}
}

func TestInvalidConfigNamesItsKey(t *testing.T) {
	for key, change := range map[string]func(*ExporterConfig){
		"kind":              func(c *ExporterConfig) { c.Kind = "" },
		"requires max_":     func(c *ExporterConfig) { c.MaxDelay = 0 },
		"at most 2m":        func(c *ExporterConfig) { c.MaxDelay = 3 * time.Minute },
		"apply only":        func(c *ExporterConfig) { c.Kind = KindPackets },
		"ignore_direction":  func(c *ExporterConfig) { c.IgnoresDirection, c.SampledDirection = true, 0 },
		"netflow.direction": func(c *ExporterConfig) { c.SampledDirection = traffic.EgressOnly },
		"header_bytes":      func(c *ExporterConfig) { c.HeaderBytes = new(1500) },
		"max_packet_rate":   func(c *ExporterConfig) { c.MaxPacketRate = math.NaN() },
	} {
		settings := modify(flows, change)
		settings.Address = telemetry.ListAllAddresses()[0]
		if err := (Config{Listen: ":0", Exporters: []ExporterConfig{settings}}).validate(); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error is %v, expected one with %q", err, key)
		}
	}
}
