package netflow

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// joinDatagrams encodes datagrams as the input of FuzzReceiver: each follows its length in 2 bytes.
func joinDatagrams(datagrams ...[]byte) (input []byte) {
	for _, datagram := range datagrams {
		input = append(binary.BigEndian.AppendUint16(input, uint16(len(datagram))), datagram...)
	}
	return input
}

// FuzzReceiver checks that any series of datagrams gives valid summaries whose keys sum to their totals, within the limit of state.
func FuzzReceiver(f *testing.F) {
	frame := inputtest.FlowField{Element: 315, Value: inputtest.BuildUDPFrame(client, service, 443, nil), IsVariable: true}
	reverse := []inputtest.FlowField{{Element: 2, Value: []byte{3}, Enterprise: reverseEnterprise}, {Element: 1, Value: []byte{200}, Enterprise: reverseEnterprise}}
	options := inputtest.FlowRecord{newField(149, 4, 0), newField(48, 1, 7), newField(305, 4, 1), newField(306, 4, 99), newField(160, 8, 1)}
	for mode, record := range []inputtest.FlowRecord{
		newFlow(443, 5, newField(48, 1, 7), newField(22, 4, 9), newField(21, 4, 9)),
		inputtest.NewFlowRecord("2001:db8::1", "2001:db8:1::1", 53, 1, 90, newField(61, 1, 1), newField(34, 4, 10), newField(152, 8, 5)),
		{newField(312, 2, 900), newField(10, 4, 3), frame},
		newFlow(443, 5, reverse...),
	} {
		for _, version := range []uint16{9, 10} {
			h, next := inputtest.FlowHeader{Version: version, Sequence: 1}, inputtest.FlowHeader{Version: version, Sequence: 4}
			f.Add(uint8(mode*5), joinDatagrams(
				h.BuildDatagram(inputtest.BuildDataSet(256, record), record.BuildTemplateSet(version, 256, 0), options.BuildTemplateSet(version, 257, 1)),
				next.BuildDatagram(inputtest.BuildDataSet(257, options), inputtest.BuildDataSet(256, record, record)),
			))
		}
	}
	f.Add(uint8(0), joinDatagrams(buildDatagram5(0, 100, 2), buildDatagram5(2, 200, 1)))
	f.Fuzz(func(t *testing.T, mode uint8, input []byte) {
		settings := ExporterConfig{Kind: KindFlows, MaxDelay: time.Minute, MaxPacketRate: 1e6, DefaultRate: uint32(mode & 1), SampledDirection: traffic.DirectionSet(mode >> 1 & 1)}
		if mode&4 != 0 {
			settings = ExporterConfig{Kind: KindPackets, DefaultRate: settings.DefaultRate, SampledDirection: settings.SampledDirection, HeaderBytes: new(-4)}
		}
		b := newBench(t, settings)
		if mode&8 != 0 && settings.SampledDirection == 0 {
			b.receiver.direction = traffic.Egress
		}
		checkEpoch := func() {
			b.receiver.Flush(&b.recorder)
			var packetCount, byteCount uint64
			for _, counts := range inputtest.CountPorts(b.recorder.Measure()) {
				packetCount, byteCount = packetCount+counts.Packets, byteCount+counts.Bytes
			}
			measurement := b.finishEpoch()
			if packetCount != measurement.PacketCount || !measurement.IsByteCountEstimated && byteCount != measurement.ByteCount {
				t.Fatalf("keys sum to %d packets and %d bytes, and totals are %+v", packetCount, byteCount, measurement.Totals)
			}
			if _, err := summary.Decode(summary.Seal(summary.Options{Schema: measurement.Schema}, measurement, rand.New(rand.NewPCG(1, 2)))); err != nil {
				t.Fatal(err)
			}
		}
		for index := 1; len(input) >= 2; index++ {
			length := min(int(binary.BigEndian.Uint16(input)), len(input)-2)
			if payload := slices.Clip(input[2 : 2+length]); IsDatagram(payload) {
				IsWellFormed(payload)
				b.send(payload)
			}
			if input = input[2+length:]; index%3 == 0 {
				checkEpoch()
			}
		}
		checkEpoch()
		if expected := measureState(b.receiver); b.receiver.stateBytes != expected || expected > maxExporterStateBytes {
			t.Fatalf("the state is charged %d bytes, and has %d", b.receiver.stateBytes, expected)
		}
	})
}

func measureState(r *Receiver) (byteCount int) {
	for _, e := range r.exporters {
		byteCount += len(e.domains)*domainBytes + len(e.rates.announcements)*announcementBytes + len(e.interfaceNames)*interfaceBytes
		for _, d := range e.domains {
			for _, t := range d.templates {
				byteCount += t.measureBytes()
			}
		}
	}
	return byteCount
}
