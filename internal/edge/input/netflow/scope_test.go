package netflow

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var announced = ExporterConfig{Kind: KindPackets, SampledDirection: traffic.IngressOnly}

// stream numbers the IPFIX messages of each domain of one exporter.
type stream map[uint32]uint32

func (s stream) send(b *bench, domain uint32, templateID uint16, scopeCount int, records ...inputtest.FlowRecord) {
	h := inputtest.FlowHeader{Version: 10, Domain: domain, Sequence: s[domain], ExportSeconds: uint32(b.now.Unix())}
	b.send(h.BuildDatagram(buildSets(10, templateID, scopeCount, records...)))
	s[domain] += uint32(len(records))
}

func newOptions(rate uint64, scope ...inputtest.FlowField) inputtest.FlowRecord {
	return append(scope, newField(34, 4, rate))
}

// The record has entered interface 3 and left interface 4.
func TestRateNeedsItsWholeScope(t *testing.T) {
	type fields = []inputtest.FlowField
	input, output, egress := func(index uint64) inputtest.FlowField { return newField(10, 4, index) }, newField(14, 4, 4), newField(61, 1, 1)
	ingress, process := newField(61, 1, 0), newField(144, 4, 1)
	for name, test := range map[string]struct {
		options []inputtest.FlowRecord
		extra   fields
		// expectedRate is 0 if the rate is unknown or ambiguous.
		expectedRate uint64
	}{
		"ingress of its interface":  {[]inputtest.FlowRecord{newOptions(10, input(3), ingress), newOptions(20, input(3), egress)}, fields{ingress}, 10},
		"egress of its interface":   {[]inputtest.FlowRecord{newOptions(10, input(3)), newOptions(20, input(4))}, fields{egress}, 20},
		"egressInterface":           {[]inputtest.FlowRecord{newOptions(20, output), newOptions(30, newField(14, 4, 3))}, fields{egress}, 20},
		"interface is no scope":     {[]inputtest.FlowRecord{newOptions(10, process, input(3)), newOptions(20, process, input(4))}, fields{ingress}, 10},
		"only another interface":    {[]inputtest.FlowRecord{newOptions(10, input(9))}, fields{ingress}, 0},
		"only the other direction":  {[]inputtest.FlowRecord{newOptions(10, process, egress)}, fields{ingress}, 0},
		"only another template":     {[]inputtest.FlowRecord{newOptions(10, newField(145, 2, 257))}, fields{ingress}, 0},
		"two rates of one scope":    {[]inputtest.FlowRecord{newOptions(10, newField(144, 4, 1)), newOptions(20, newField(144, 4, 2))}, fields{ingress}, 0},
		"sampler of an interface":   {[]inputtest.FlowRecord{newOptions(10, input(3))}, fields{ingress, newField(48, 1, 2)}, 10},
		"selector beside a sampler": {[]inputtest.FlowRecord{newOptions(10, newField(302, 4, 14)), newOptions(20, newField(302, 4, 10))}, fields{ingress, newField(48, 1, 10), newField(302, 4, 14)}, 10},
		"sampler as a selector":     {[]inputtest.FlowRecord{newOptions(10, newField(302, 4, 14)), newOptions(20, newField(302, 4, 10))}, fields{ingress, newField(48, 1, 10)}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			b, s := newBench(t, ExporterConfig{Kind: KindPackets}), stream{}
			if test.extra[0].Value[0] == 1 {
				b.receiver.direction = traffic.Egress
			}
			for range 2 {
				s.send(b, 1, 300, 1, test.options...)
				if s.send(b, 1, 256, 0, newFlow(443, 1, test.extra...)); test.expectedRate == 0 {
					b.assertEpoch("unknown_sampling_rate", 0)
				} else {
					b.assertEpoch("complete", test.expectedRate)
				}
			}
			b.assertAmendments(0, 0)
		})
	}
}

func TestRestartLeavesNoEarlierAnnouncementUnmarked(t *testing.T) {
	sampler := newField(48, 1, 2)
	b, s, record := newBench(t, modify(announced, func(c *ExporterConfig) { c.HasFixedTemplates = true })), stream{1: 900, 6: 900}, newFlow(443, 1, sampler)
	s.send(b, 6, 300, 1, newOptions(10, sampler))
	s.send(b, 1, 256, 0, record)
	b.assertEpoch("complete", 10)
	clear(s)
	s.send(b, 1, 256, 0, record)
	b.assertEpoch("silent_exporter", 0)
	s.send(b, 1, 256, 0, record)
	b.assertEpoch(unconfirmed, 10)
	s.send(b, 6, 300, 1, newOptions(40, sampler))
	b.finishEpoch()
	s.send(b, 1, 256, 0, record)
	b.assertEpoch("complete", 40)
	b.assertAmendments(0, 3)
}

func TestRestartKeepsTheAnnouncementsThatFollowIt(t *testing.T) {
	b, s := newBench(t, announced), stream{0: 900, 1: 900}
	for _, expectedState := range []string{"complete", "silent_exporter"} {
		s.send(b, 0, 300, 1, newOptions(10, newField(149, 4, 1)))
		s.send(b, 1, 256, 0, newFlow(443, 1))
		b.assertEpoch(expectedState, 10)
		s.send(b, 1, 256, 0, newFlow(443, 1))
		b.assertEpoch("complete", 10)
		clear(s)
	}
}

// The last announcement is in epoch 1. The exporter restarts in epoch 4, and its scope is its process ID, as softflowd's is.
func TestFirstAnnouncementAfterARestartIsComparedWithTheLastBefore(t *testing.T) {
	for rate, expectedFirst := range map[uint64]traffic.Epoch{10: 3, 40: 1} {
		b, s := newBench(t, announced), stream{1: 900}
		for epoch := range 4 {
			if epoch < 2 {
				s.send(b, 1, 300, 1, newOptions(10, newField(143, 4, 1)))
			}
			s.send(b, 1, 256, 0, newFlow(443, 1))
			b.assertEpoch("complete", 10)
		}
		clear(s)
		s.send(b, 1, 300, 1, newOptions(rate, newField(143, 4, 2)))
		b.assertAmendments(expectedFirst, 4)
	}
}

// From epoch 3 on, the rate is 40, and the exporter no longer announces the former one.
func TestWithdrawnAnnouncementAmendsTheEpochsSinceItsLastRefresh(t *testing.T) {
	domainScope := newField(149, 4, 1)
	for name, announce := range map[string]func(b *bench, s stream, isChanged bool){
		"interface": func(b *bench, s stream, isChanged bool) {
			if s.send(b, 1, 300, 1, newOptions(40, domainScope)); !isChanged {
				s.send(b, 1, 301, 1, newOptions(10, newField(10, 4, 3)))
			}
		},
		"options template": func(b *bench, s stream, isChanged bool) {
			if isChanged {
				s.send(b, 1, 301, 1, newOptions(40, domainScope))
			} else {
				s.send(b, 1, 300, 1, newOptions(10, domainScope))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, s := newBench(t, announced), stream{}
			for epoch := range 10 {
				announce(b, s, epoch >= 3)
				s.send(b, 1, 256, 0, newFlow(443, 1))
				m := b.finishEpoch()
				isAmended := b.receiver.amendments.Spans.CountEpochs(traffic.EpochSpan{First: firstEpoch, End: firstEpoch + 2}) > 0
				if m.Missing != "" || isAmended || epoch == 9 && (m.IsDegraded() || m.PacketCount != 40) {
					t.Errorf("epoch %d has %+v, and the first two are amended: %t", epoch, m.Totals, isAmended)
				}
			}
			if spans := b.receiver.amendments.Spans; len(spans) != 1 || spans[0].First != firstEpoch+2 {
				t.Errorf("the amendments are %v, expected them to start at epoch %d", spans, firstEpoch+2)
			}
		})
	}
}

func TestChangeOfADeclaredRateIsBoundedWithBothRates(t *testing.T) {
	for _, restartsEdge := range []bool{false, true} {
		config := newBench(t, modify(flows, func(c *ExporterConfig) { c.MaxDelay, c.DefaultRate, c.HasFixedTemplates = 20*time.Second, 10, true })).receiver.config
		config.DataDirectory = t.TempDir()
		b, s := startBench(t, config, firstEpoch), stream{}
		s.send(b, 1, 256, 0, newFlow(443, 100))
		b.assertEpoch("complete", 1000)
		testkit.RequireNoError(t, b.receiver.SaveState())
		config.Exporters = slices.Clone(config.Exporters)
		if config.Exporters[0].OverrideRate = 40; restartsEdge {
			b = startBench(t, config, firstEpoch+1)
		} else {
			b.receiver.reconfigure(config)
		}
		s.send(b, 1, 256, 0, newFlow(443, 100))
		b.finishEpoch()
		s.send(b, 1, 256, 0, newFlow(443, 100))
		if m := b.assertEpoch("degraded by rate_change", 4000); m.ExcessPackets != 3000 {
			t.Errorf("the excess is %d packets, expected 3000", m.ExcessPackets)
		}
		s.send(b, 1, 256, 0, newFlow(443, 100))
		b.assertEpoch("complete", 4000)
	}
}
