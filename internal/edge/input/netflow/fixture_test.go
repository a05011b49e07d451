package netflow

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	client, service = "198.51.100.7", "203.0.113.9"
	firstEpoch      = traffic.Epoch(180_000_000)
)

var (
	router   = netip.MustParseAddr("192.0.2.1")
	newField = inputtest.NewFlowField
)

// newFlow returns a record of packets with 100 bytes of IP each.
func newFlow(port uint16, packetCount uint64, extra ...inputtest.FlowField) inputtest.FlowRecord {
	return inputtest.NewFlowRecord(client, service, port, packetCount, 100*packetCount, extra...)
}

// buildDatagram5 returns NetFlow 5 records of 3 packets and 300 bytes to TCP port 443.
func buildDatagram5(sequence uint32, rate uint16, recordCount int) []byte {
	datagram := make([]byte, 24+48*recordCount)
	datagram[1], datagram[3] = 5, byte(recordCount)
	binary.BigEndian.PutUint32(datagram[16:], sequence)
	binary.BigEndian.PutUint16(datagram[22:], 1<<14|rate)
	for record := datagram[24:]; len(record) > 0; record = record[48:] {
		copy(record, netip.MustParseAddr(client).AsSlice())
		copy(record[4:], netip.MustParseAddr(service).AsSlice())
		record[13], record[19], record[38] = 3, 3, traffic.ProtocolTCP
		binary.BigEndian.PutUint32(record[20:], 300)
		binary.BigEndian.PutUint16(record[34:], 443)
	}
	return datagram
}

// bench passes datagrams to a Receiver, epoch by epoch.
type bench struct {
	t        testing.TB
	receiver *Receiver
	recorder meter.Recorder
	now      time.Time
	// cause is the error of the last finished epoch.
	cause error
}

// newBench lists the prefix of router with settings, so that its first epoch counts.
func newBench(t testing.TB, settings ExporterConfig) *bench {
	settings.Address = telemetry.AddressRange{Prefix: netip.MustParsePrefix("192.0.2.0/24")}
	return startBench(t, Config{Exporters: []ExporterConfig{settings}}, firstEpoch)
}

func startBench(t testing.TB, config Config, epoch traffic.Epoch) *bench {
	config.Listen = ":0"
	if err := config.validate(); err != nil {
		t.Fatal(err)
	}
	b := &bench{t: t, receiver: newReceiver(config, traffic.Ingress, nil)}
	b.receiver.loadState()
	b.startEpoch(epoch)
	return b
}

func (b *bench) startEpoch(epoch traffic.Epoch) {
	b.recorder.Reset(inputtest.NewSettings(epoch, 1), 1)
	b.recorder.MaxPacketBytes = DefaultMaxPacketBytes
	b.now = epoch.End().Add(-100 * time.Millisecond) // An exporter is then not overdue at the end.
}

func (b *bench) send(datagrams ...[]byte) {
	for _, datagram := range datagrams {
		_ = b.receiver.Record(&b.recorder, datagram, router, b.now) // Finish reports it.
	}
}

func (b *bench) finishEpoch() meter.Measurement {
	b.receiver.Flush(&b.recorder)
	measurement := b.recorder.Measure()
	b.cause = b.receiver.Finish(&measurement, measurement.Epoch.End())
	b.startEpoch(measurement.Epoch + 1)
	return measurement
}
