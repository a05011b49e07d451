package sflow

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const testEpoch = traffic.Epoch(100)

// openListener returns a listener that reads only in Collect, and never sleeps.
func openListener(t *testing.T) *Listener {
	t.Helper()
	listener, err := newListener(Config{Exporters: ListAllAgents(ExporterConfig{}), Listen: "127.0.0.1:0"}, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	listener.Sleep = func(time.Duration) {}
	// No epoch is scheduled yet, so these datagrams only show when the kernel has enabled timestamps.
	for arrival := listener.OpenTime; arrival.IsZero() || arrival.Equal(listener.OpenTime); {
		sendDatagrams(t, listener, 0, 0)
		if arrival, err = listener.ReceiveNext(); err != nil {
			t.Fatal(err)
		}
	}
	listener.Schedule(inputtest.NewSettings(testEpoch, 1))
	listener.Schedule(inputtest.NewSettings(testEpoch+1, 1))
	return listener
}

// endEpoch sets the listener's clock so that testEpoch ends now.
func endEpoch(listener *Listener) { listener.ClockOffset = time.Until(testEpoch.End()) }

// sendDatagrams sends the given range of sequence numbers from a new source port.
func sendDatagrams(t *testing.T, listener *Listener, first, last uint32) {
	t.Helper()
	connection, err := net.Dial("udp", listener.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for sequence := first; sequence <= last; sequence++ {
		if _, err := connection.Write(buildDatagram(sequence, testSample)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStalledListenerAssignsEpochsByArrival(t *testing.T) {
	listener := openListener(t)
	sendDatagrams(t, listener, 1, 20)
	endEpoch(listener)
	sendDatagrams(t, listener, 21, 25)
	for i, expected := range []uint64{20_000, 5000} {
		measurement := listener.Collect(testEpoch + traffic.Epoch(i))
		// The exporter outlived the first epoch, and stopped in the second.
		if actual := inputtest.CountPorts(measurement)[443]; actual.Packets != expected || measurement.ByteCount != 196*expected || (measurement.LostPackets > 0) != (i == 1) {
			t.Errorf("epoch %d has %+v with %+v, expected %d packets", i, actual, measurement.Totals, expected)
		}
	}
}

func TestSocketOverflowIsLossOnce(t *testing.T) {
	for _, isRevealedByGap := range []bool{false, true} {
		listener := openListener(t)
		if err := listener.SetReadBuffer(4096); err != nil {
			t.Fatal(err)
		}
		sendDatagrams(t, listener, 1, 200)
		// The socket holds a few datagrams. They are read as if they had arrived a second before the end.
		listener.ClockOffset = time.Until(testEpoch.End().Add(-time.Second))
		drain := func() { listener.ReceiveUntil(testEpoch.End()) }
		drain()
		sentCount := uint64(200)
		if isRevealedByGap {
			sentCount++
			sendDatagrams(t, listener, 201, 201)
			listener.ClockOffset = time.Until(testEpoch.End().Add(-time.Second))
			drain()
		}
		measurement := listener.Collect(testEpoch)
		dropCount := uint64(testutil.ToFloat64(listener.Receiver.metrics.discarded.WithLabelValues("socket_overflow")))
		// The silence of the last second adds a few samples.
		if dropCount < 150 || measurement.SampledCount+dropCount != sentCount || measurement.PacketCount != 1000*measurement.SampledCount ||
			measurement.LostPackets < boundLoss(dropCount) || measurement.LostPackets > boundLoss(sentCount+50) {
			t.Errorf("gap %t: %d samples and %d drops give %+v, expected %d in all", isRevealedByGap, measurement.SampledCount, dropCount, measurement.Totals, sentCount)
		}
	}
}

func TestListenerWithoutExporterIsMissing(t *testing.T) {
	if measurement := openListener(t).Collect(testEpoch); measurement.Missing != traffic.ReasonDeadInput {
		t.Errorf("Missing = %q, expected dead_input", measurement.Missing)
	}
}

func TestOpenRejectsInvalidConfig(t *testing.T) {
	const listen = "127.0.0.1:0"
	exporter := ExporterConfig{Address: parseRange(testAgent)}
	for _, config := range []Config{
		{}, {Listen: listen}, {Listen: "127.0.0.1:99999", Exporters: []ExporterConfig{exporter}},
		{Listen: listen, Exporters: []ExporterConfig{exporter}, Ignore: []telemetry.AddressRange{exporter.Address}},
		{Listen: listen, Exporters: []ExporterConfig{{Address: exporter.Address, MTU: 1500, HasWireFrames: true}}},
		{Listen: listen, Exporters: []ExporterConfig{{Address: exporter.Address, SampledDirection: traffic.BothDirections}}},
		{Listen: listen, Exporters: []ExporterConfig{exporter}, SilenceTimeout: -1},
		{Listen: listen, Exporters: []ExporterConfig{{}}}, {Listen: listen, Exporters: []ExporterConfig{exporter, exporter}},
		{Listen: listen, Exporters: []ExporterConfig{{Address: exporter.Address, MTU: 100}}},
		{Listen: listen, Exporters: []ExporterConfig{{Address: exporter.Address, MTU: 1400, MinMTU: 1500}}},
		{Listen: listen, Exporters: []ExporterConfig{{Address: exporter.Address, Interfaces: []uint32{0}}}},
	} {
		if _, err := Open(config, slog.Default(), nil); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}

func TestBothDirectionsShareOneSocket(t *testing.T) {
	config := Config{Exporters: ListAllAgents(ExporterConfig{}), Listen: "127.0.0.1:0", Direction: traffic.BothDirections}
	listener, err := newListener(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	listener.Sleep = func(time.Duration) {}
	ingressInput := listener.SelectDirection(traffic.Ingress)
	egressInput := listener.SelectDirection(traffic.Egress)
	ingressInput.Schedule(inputtest.NewSettings(testEpoch, 1))
	egressInput.Schedule(inputtest.NewSettings(testEpoch, 1))
	connection, err := net.Dial("udp", listener.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	// The same frame, to port 443, enters port 3 once and leaves it twice.
	if _, err := connection.Write(buildDatagram(1, buildSample(3, 3, 4), buildSample(3, 4, 3), buildSample(3, 4, 3))); err != nil {
		t.Fatal(err)
	}
	endEpoch(listener)
	received := ingressInput.Collect(testEpoch)
	sent := egressInput.Collect(testEpoch)
	if received.PacketCount != 1000 || inputtest.CountPorts(received)[443].Packets != 1000 {
		t.Errorf("ingress has %v, expected 1000 packets of port 443", inputtest.CountPorts(received))
	}
	if ports := inputtest.CountPorts(sent); sent.PacketCount != 2000 || len(ports) != 1 || ports[443].Packets != 0 {
		t.Errorf("egress has %v, expected 2000 packets of the frame's source port", ports)
	}
}

// The file of a new exporter delayed its epoch, and all later ones.
func TestCollectsWhileTheRosterWriteHangs(t *testing.T) {
	listener, isResponsive := openListener(t), make(chan struct{})
	config := Config{DataDirectory: t.TempDir()}
	listener.Receiver.config.DataDirectory = config.DataDirectory
	listener.Receiver.createDirectory = func(string) error {
		<-isResponsive
		return nil
	}
	listener.ClockOffset = time.Until(testEpoch.Start())
	sendDatagrams(t, listener, 1, 1)
	_, err := listener.ReceiveNext()
	testkit.RequireNoError(t, err)
	endEpoch(listener)
	listener.Collect(testEpoch)
	listener.Collect(testEpoch + 1)
	close(isResponsive)
	testkit.RequireNoError(t, listener.Close())
	restarted := newTestReceiver(config)
	if restarted.loadExporters(); len(restarted.exporters) != 1 {
		t.Errorf("the file has %d exporters, expected 1", len(restarted.exporters))
	}
}
