package ebpf

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	senderName   = "sender"
	receiverName = "receiver"
	// childVariable makes the test binary open a capture and print the outcome.
	childVariable = "SKETCHMON_TEST_CAPTURE"
	// dropMapVariable and pinsVariable are Config.XDPDropMap and Config.PinDirectory of that capture.
	dropMapVariable = "SKETCHMON_TEST_DROP_MAP"
	pinsVariable    = "SKETCHMON_TEST_PIN_DIRECTORY"
	testEpoch       = traffic.Epoch(180_000_000)
)

type portCounts = map[int]inputtest.Counts

var plainFrame = inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 53, make([]byte, 58))

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		config := Config{Interface: receiverName, XDPDropMap: os.Getenv(dropMapVariable), PinDirectory: os.Getenv(pinsVariable)}
		capture, err := Open(config, slog.Default(), nil)
		fmt.Fprintln(os.Stderr, err)
		if refusal, isRefusal := errors.AsType[*ebpf.VerifierError](err); isRefusal {
			fmt.Fprintf(os.Stderr, "%-25v\n", refusal)
		}
		fmt.Println(err == nil, errors.Is(err, ErrPrivilege))
		if err == nil {
			time.Sleep(time.Minute)
			capture.Close()
		}
		return
	}
	os.Exit(inputtest.RunInNamespace(m))
}

// fixture is an Input whose clock, which the kernel program shares, can be moved by whole seconds.
type fixture struct {
	*Input
	// attachment is that of the first interface.
	*attachment
	clockOffset atomic.Int64
	// segmentCount is the gso_segs of the buffers that run passes.
	segmentCount uint32
}

// newFixture creates a veth pair and opens a capture in the epoch before testEpoch.
func newFixture(t *testing.T, config Config) *fixture {
	t.Helper()
	inputtest.CreateVethPair(t, senderName, receiverName)
	return openFixture(t, config)
}

func openFixture(t *testing.T, config Config) *fixture {
	t.Helper()
	f := new(fixture)
	f.open(t, config)
	t.Cleanup(func() {
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	})
	f.setClock((testEpoch - 1).Start())
	return f
}

// open replaces the fixture's Input, and keeps its clock.
func (f *fixture) open(t *testing.T, config Config) {
	t.Helper()
	now := func() time.Time { return time.Now().Round(0).Add(time.Duration(f.clockOffset.Load())) }
	var err error
	if f.Input, err = openWithClock(config, slog.New(slog.NewTextHandler(t.Output(), nil)), nil, now); err != nil {
		t.Fatalf("%+v", err)
	}
	f.attachment = f.attachments[0]
}

// setClock moves the clock to less than a second after target, as if that time had passed.
func (f *fixture) setClock(target time.Time) {
	f.clockOffset.Store(int64(time.Second) * (target.Unix() - time.Now().Unix()))
	for _, c := range f.captures {
		for _, a := range c.attachments {
			a.program.settings.TAIOffset = readTAIOffset(f.now)
		}
	}
	time.Sleep(30 * time.Millisecond) // The program reads the clock again after a tick.
}

// measure returns the measurement of testEpoch, during which it calls send.
func (f *fixture) measure(probability float64, send func()) meter.Measurement {
	return f.measureEpoch(testEpoch, probability, send)
}

// measureEpoch observes the load before each boundary, as an edge does.
func (f *fixture) measureEpoch(epoch traffic.Epoch, probability float64, send func()) meter.Measurement {
	f.setClock((epoch - 1).Start())
	f.Schedule(inputtest.NewSettings(epoch, probability))
	f.PacketCount()
	f.setClock(epoch.Start())
	f.PacketCount()
	send()
	f.recordReadings(false) // The clock cannot be set to just before the boundary.
	f.setClock(epoch.End())
	return f.Collect(epoch)
}

func assertExact(t *testing.T, measurement meter.Measurement, expected portCounts) {
	t.Helper()
	var total inputtest.Counts
	for _, counts := range expected {
		total.Packets, total.Bytes = total.Packets+counts.Packets, total.Bytes+counts.Bytes
	}
	if actual := inputtest.CountPorts(measurement); !maps.Equal(actual, expected) {
		t.Errorf("counts by port are %v, expected %v", actual, expected)
	}
	if measurement.PacketCount != total.Packets || measurement.ByteCount != total.Bytes ||
		measurement.LostPackets+measurement.LostSamples != 0 || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected %+v without loss", measurement.Totals, total)
	}
}

// assertBinomial fails with a probability of about 2e-9 if actual is binomial.
func assertBinomial(t *testing.T, actual, trialCount uint64, probability float64) {
	t.Helper()
	expected := float64(trialCount) * probability
	if tolerance := 6 * math.Sqrt(expected*(1-probability)); math.Abs(float64(actual)-expected) > tolerance {
		t.Errorf("%d of %d packets were sampled, expected %.0f ± %.0f", actual, trialCount, expected, tolerance)
	}
}

func TestCountsFramesInOneDirection(t *testing.T) {
	ipv4, _ := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolUDP)
	ipv6, _ := inputtest.NewIP("2001:db8::1", "2001:db8::2", layers.IPProtocolIPv6Destination)
	options := append(gopacket.Payload{17, 15, 1, 124}, make([]byte, 124)...)
	frames := map[int][]byte{
		53: plainFrame,
		54: inputtest.BuildUDPFrame("2001:db8::1", "2001:db8::2", 54, make([]byte, 1000)),
		55: inputtest.Serialize(inputtest.NewEthernet(layers.EthernetTypeQinQ), &layers.Dot1Q{VLANIdentifier: 1, Type: layers.EthernetTypeDot1Q},
			&layers.Dot1Q{VLANIdentifier: 2, Type: layers.EthernetTypeIPv4}, ipv4, &layers.UDP{DstPort: 55}),
		56: inputtest.Serialize(inputtest.NewEthernet(layers.EthernetTypeIPv6), ipv6, options, &layers.UDP{DstPort: 56}),
		-1: inputtest.Serialize(inputtest.NewEthernet(layers.EthernetTypeARP)),
	}
	for _, config := range []Config{{Interface: receiverName}, {Interface: senderName, Direction: traffic.EgressOnly}} {
		t.Run(config.Interface, func(t *testing.T) {
			f := newFixture(t, config)
			expected := portCounts{}
			measurement := f.measure(1, func() {
				for port, frame := range frames {
					// A reply has the service's port as its source.
					if offset := map[int]int{53: 34, 54: 54, 55: 42, 56: 182}[port]; offset > 0 && config.Direction == traffic.EgressOnly {
						frame = slices.Concat(frame[:offset], frame[offset+2:offset+4], frame[offset:offset+2], frame[offset+4:])
					}
					inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), frame, 100)
					expected[port] = inputtest.Counts{Packets: 100, Bytes: 100 * uint64(len(frame))}
				}
				inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, receiverName), plainFrame, 7)
			})
			assertExact(t, measurement, expected)
			if f.PacketCount() != 500 || measurement.MaxPacketBytes != 1522 {
				t.Errorf("PacketCount() = %d and MaxPacketBytes = %d, expected 500 and 1522", f.PacketCount(), measurement.MaxPacketBytes)
			}
		})
	}
}

func TestCountsPacketsOfRawIPInterface(t *testing.T) {
	inputtest.RequireNamespace(t)
	tunnel, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	defer tunnel.Close()
	request, _ := unix.NewIfreq(receiverName)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(int(tunnel.Fd()), unix.TUNSETIFF, request); err != nil {
		t.Fatal(err)
	}
	inputtest.RunIP(t, "link set %s up", receiverName)
	measurement := openFixture(t, Config{Interface: receiverName}).measure(1, func() { inputtest.SendFrames(t, tunnel, plainFrame[14:], 10) })
	assertExact(t, measurement, portCounts{53: {Packets: 10, Bytes: 860}})
}

// openOffloadSocket returns a packet socket for the results of addVirtioHeader.
func openOffloadSocket(t *testing.T, name string) *os.File {
	socket := inputtest.OpenPacketSocket(t, name)
	if err := unix.SetsockoptInt(int(socket.Fd()), unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1); err != nil {
		t.Fatal(err)
	}
	return socket
}

// addVirtioHeader makes frame, whose TCP header has no options, a buffer with segments of 1,000 bytes.
func addVirtioHeader(frame []byte, headerBytes uint16) []byte {
	const tcpHeaderBytes, checksumOffset = 20, 16
	virtioHeader, _ := binary.Append([]byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4},
		binary.NativeEndian, []uint16{headerBytes, 1000, headerBytes - tcpHeaderBytes, checksumOffset})
	return append(virtioHeader, frame...)
}

// sendOffloadedBuffers sends TCP buffers whose payloads split into 10 segments of 1,000 bytes and one of 300.
func sendOffloadedBuffers(t *testing.T, name string, bufferCount int, headers ...gopacket.SerializableLayer) {
	const payloadBytes = 10_300
	frame := inputtest.Serialize(append(headers, &layers.TCP{SrcPort: 443, DstPort: 443}, make(gopacket.Payload, payloadBytes))...)
	inputtest.SendFrames(t, openOffloadSocket(t, name), addVirtioHeader(frame, uint16(len(frame)-payloadBytes)), bufferCount)
}

func TestCountsSegmentsOfOffloadedBuffers(t *testing.T) {
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	t.Run("exact", func(t *testing.T) {
		measurement := newFixture(t, Config{Interface: receiverName}).measure(1, func() {
			sendOffloadedBuffers(t, senderName, 10, inputtest.NewEthernet(etherType), ip)
			sendOffloadedBuffers(t, senderName, 1, inputtest.NewEthernet(layers.EthernetTypeDot1Q), &layers.Dot1Q{VLANIdentifier: 7, Type: etherType}, ip)
		})
		assertExact(t, measurement, portCounts{443: {Packets: 121, Bytes: 11*10_300 + 110*54 + 11*58}})
	})
	t.Run("equal to the kernel's segmentation", func(t *testing.T) {
		egress := newFixture(t, Config{Interface: senderName, Direction: traffic.EgressOnly})
		ingress := openFixture(t, Config{Interface: receiverName})
		inputtest.RunIP(t, "link set %s gso_max_segs 1", senderName) // The buffers are split after the egress hook.
		var buffers meter.Measurement
		segments := ingress.measure(1, func() {
			buffers = egress.measure(1, func() { sendOffloadedBuffers(t, senderName, 10, inputtest.NewEthernet(etherType), ip) })
		})
		statistics, err := exec.Command("ip", "-json", "-stats", "link", "show", receiverName).Output()
		if expected := fmt.Sprintf(`"rx":{"bytes":%d,"packets":%d,`, buffers.ByteCount, buffers.PacketCount); !bytes.Contains(statistics, []byte(expected)) {
			t.Errorf("the peer's statistics are %s, %v, expected %s", statistics, err, expected)
		}
		assertExact(t, buffers, inputtest.CountPorts(segments))
	})
	t.Run("unknown inner headers", func(t *testing.T) {
		f := newFixture(t, Config{Interface: receiverName})
		f.segmentCount = 3
		buffer := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 443, make([]byte, 3100))
		if actual := f.measure(1, func() { f.run(t, buffer, 1000, 1) }).PacketCount; actual != 3 {
			t.Errorf("%d packets were counted, expected the buffer's gso_segs of 3", actual)
		}
	})
	t.Run("SCTP segments of unstated length", func(t *testing.T) {
		f := newFixture(t, Config{Interface: receiverName})
		f.segmentCount = 3
		ip, _ := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolSCTP)
		buffer := inputtest.Serialize(inputtest.NewEthernet(etherType), ip, make(gopacket.Payload, 12+3100))
		const gsoByFragments = 0xffff
		if m := f.measure(1, func() { f.run(t, buffer, gsoByFragments, 1) }); m.PacketCount != 3 || m.ByteCount != 3*46+3100 || m.MaxSampledBytes > 1100 {
			t.Errorf("totals are %+v with frames of up to %d bytes, expected 3 packets of about 1,079", m.Totals, m.MaxSampledBytes)
		}
	})
	t.Run("sampled", func(t *testing.T) {
		measurement := newFixture(t, Config{Interface: receiverName}).measure(0.3, func() {
			sendOffloadedBuffers(t, senderName, 5000, inputtest.NewEthernet(etherType), ip)
		})
		sampled := inputtest.CountPorts(measurement)[443]
		lastSegmentCount := (sampled.Packets*1054 - sampled.Bytes) / (1054 - 354)
		assertBinomial(t, lastSegmentCount, 5000, 0.3)
		assertBinomial(t, sampled.Packets-lastSegmentCount, 50_000, 0.3)
	})
}

// run passes frame to the program runCount times, as a buffer with the given segment size.
func (f *fixture) run(t *testing.T, frame []byte, segmentBytes, runCount uint32) {
	t.Helper()
	// A signal makes the library repeat the system call, which would add packets.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0]--
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }()
	var context [48]uint32 // struct __sk_buff
	const gsoSegsOffset, gsoSizeOffset, nextProgram = 164, 176, math.MaxUint32
	context[gsoSegsOffset/4] = f.segmentCount
	context[gsoSizeOffset/4] = segmentBytes
	if verdict, err := f.program.Sampler.Run(&ebpf.RunOptions{Data: frame, Context: context, Repeat: runCount}); err != nil || verdict != nextProgram {
		t.Fatalf("program returned %d, %v, expected TCX_NEXT", verdict, err)
	}
}

func TestRepeatsTunnelHeadersInEachSegment(t *testing.T) {
	outer := func(protocol layers.IPProtocol, rest ...gopacket.SerializableLayer) []gopacket.SerializableLayer {
		ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", protocol)
		return append([]gopacket.SerializableLayer{inputtest.NewEthernet(etherType), ip}, rest...)
	}
	inner, innerType := inputtest.NewIP("2001:db8::1", "2001:db8::2", layers.IPProtocolTCP)
	inner4, inner4Type := inputtest.NewIP("10.0.0.1", "10.0.0.2", layers.IPProtocolTCP)
	tcp := &layers.TCP{DstPort: 80, Options: []layers.TCPOption{{OptionType: 8, OptionData: make([]byte, 8)}}}
	for name, test := range map[string]struct {
		port    int
		headers []gopacket.SerializableLayer
	}{
		"udp":                {443, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 443})},
		"ipip":               {-1, outer(layers.IPProtocolIPv6, inner, tcp)},
		"gre":                {-1, outer(layers.IPProtocolGRE, &layers.GRE{KeyPresent: true, Protocol: innerType}, inner, tcp)},
		"vxlan":              {4789, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 4789}, &layers.VXLAN{}, inputtest.NewEthernet(innerType), inner, tcp)},
		"vxlan on port 8472": {8472, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 8472}, &layers.VXLAN{}, inputtest.NewEthernet(innerType), inner, tcp)},
		"vxlan on any port":  {1234, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 1234}, &layers.VXLAN{}, inputtest.NewEthernet(inner4Type), inner4, tcp)},
		"mpls": {80, []gopacket.SerializableLayer{
			inputtest.NewEthernet(layers.EthernetTypeMPLSUnicast), &layers.MPLS{Label: 100}, &layers.MPLS{Label: 101, StackBottom: true}, inner, tcp,
		}},
		"pppoe": {80, []gopacket.SerializableLayer{
			inputtest.NewEthernet(layers.EthernetTypePPPoESession), &layers.PPPoE{Version: 1, Type: 1}, &layers.PPP{PPPType: layers.PPPTypeIPv4}, inner4, tcp,
		}},
		"gue":    {6080, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 6080}, gopacket.Payload{0, 41, 0, 0}, inner, tcp)},
		"fou":    {5555, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 5555}, inner4, tcp)},
		"geneve": {6081, outer(layers.IPProtocolUDP, &layers.UDP{DstPort: 6081}, append(gopacket.Payload{1, 0, 0x86, 0xdd}, make([]byte, 8)...), inner, tcp)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			buffer := inputtest.Serialize(append(test.headers, make(gopacket.Payload, 3000))...)
			segment := inputtest.Serialize(append(test.headers, make(gopacket.Payload, 1000))...)
			assertExact(t, f.measure(1, func() { f.run(t, buffer, 1000, 1) }), portCounts{test.port: {Packets: 3, Bytes: 3 * uint64(len(segment))}})
		})
	}
}

// The inner headers lie beyond the first 64 bytes, which suffice for other packets.
func TestTakesInnerKeysFromBalancerTunnels(t *testing.T) {
	inner, innerType := inputtest.NewIP("2001:db8::1", "2001:db8::2", layers.IPProtocolTCP)
	tunnels := map[layers.IPProtocol][][]gopacket.SerializableLayer{
		layers.IPProtocolIPv6: {{}},
		layers.IPProtocolGRE:  {{&layers.GRE{Protocol: innerType}}},
		layers.IPProtocolUDP: {
			{&layers.UDP{DstPort: 4789}, &layers.VXLAN{ValidIDFlag: true}, inputtest.NewEthernet(innerType)},
			{&layers.UDP{DstPort: 8472}, &layers.VXLAN{ValidIDFlag: true}, inputtest.NewEthernet(innerType)},
			{&layers.UDP{DstPort: 6080}, gopacket.Payload{0, 41, 0, 0}},
			{&layers.UDP{DstPort: 19523}, gopacket.Payload{0, 41, 0, 0}},
			{&layers.UDP{DstPort: 6081}, gopacket.Payload{0, 0, 0x86, 0xdd, 0, 0, 0, 0}},
		},
	}
	f := newFixture(t, Config{Interface: receiverName})
	settings := inputtest.NewSettings(testEpoch, 1)
	settings.Balancers, _ = packet.NewBalancers([]netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})
	f.Schedule(settings)
	f.setClock(testEpoch.Start())
	var expected inputtest.Counts
	for protocol, headerLists := range tunnels {
		for _, headers := range headerLists {
			outer, outerType := inputtest.NewIP("192.0.2.1", "198.51.100.1", protocol)
			frame := inputtest.Serialize(slices.Concat([]gopacket.SerializableLayer{inputtest.NewEthernet(outerType), outer},
				headers, []gopacket.SerializableLayer{inner, &layers.TCP{DstPort: 443}})...)
			f.run(t, frame, 0, 1)
			expected.Packets++
			expected.Bytes += uint64(len(frame))
		}
	}
	f.setClock(testEpoch.End())
	assertExact(t, f.Collect(testEpoch), portCounts{443: expected})
}

// The agent makes no call between the first Schedule and the Collect of both epochs.
func TestKernelSwitchesRateAtBoundaryDuringStall(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	socket := inputtest.OpenPacketSocket(t, senderName)
	f.Schedule(inputtest.NewSettings(testEpoch, 0.5))
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.Schedule(inputtest.NewSettings(testEpoch+1, 0.3))
	f.setClock(testEpoch.End().Add(-2 * time.Second))
	f.Schedule(inputtest.NewSettings(testEpoch, 0.1)) // Ignored, because the epoch has begun.

	// A frame whose write spans the boundary may belong to either epoch.
	var sentCount, endedBeforeCount, beganBeforeCount uint64
	for began := f.now(); began.Before(testEpoch.End()) || sentCount < beganBeforeCount+5000; began = f.now() {
		inputtest.SendFrames(t, socket, plainFrame, 1)
		sentCount++
		if began.Before(testEpoch.End()) {
			beganBeforeCount++
		}
		if f.now().Before(testEpoch.End()) {
			endedBeforeCount++
		}
		if testEpoch.End().Sub(began) > 5*time.Millisecond {
			time.Sleep(time.Millisecond)
		}
	}
	f.setClock((testEpoch + 2).Start())
	inputtest.SendFrames(t, socket, plainFrame, 10)
	f.Schedule(inputtest.NewSettings(testEpoch+2, 1))

	first, second := f.Collect(testEpoch), f.Collect(testEpoch+1)
	if first.PacketCount < endedBeforeCount || first.PacketCount > beganBeforeCount || first.PacketCount+second.PacketCount != sentCount {
		t.Errorf("epochs have %d and %d packets, expected %d to %d, and the rest of %d",
			first.PacketCount, second.PacketCount, endedBeforeCount, beganBeforeCount, sentCount)
	}
	assertExact(t, first, portCounts{53: {Packets: first.PacketCount, Bytes: 100 * first.PacketCount}})
	assertBinomial(t, second.SampledCount, second.PacketCount, 0.3)
	if first.Probability != 1 || second.Probability != 0.3 {
		t.Errorf("probabilities are %g and %g, expected 1 and 0.3", first.Probability, second.Probability)
	}
	if late := f.Collect(testEpoch + 2); late.Missing != traffic.ReasonPaused {
		t.Errorf("the epoch scheduled after its start has Missing = %q, expected paused", late.Missing)
	}
}

func TestSamplesWithoutBias(t *testing.T) {
	for _, probability := range []float64{0.3, 1.0 / 64, 0.0007} {
		t.Run(fmt.Sprint(probability), func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			measurement := f.measure(probability, func() { f.run(t, plainFrame, 0, 2_000_000) })
			if measurement.PacketCount != 2_000_000 || measurement.ByteCount != 200_000_000 {
				t.Errorf("totals are %+v, expected 2000000 packets of 100 bytes", measurement.Totals)
			}
			assertBinomial(t, measurement.SampledCount+measurement.LostSamples, 2_000_000, probability)
		})
	}
}

func TestCountsRingOverflow(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName, RingBytes: minRingBytes})
	moveToCPU(t, 0)
	measurement := f.measure(1, func() {
		f.consumer.mutex.Lock()
		defer f.consumer.mutex.Unlock()
		f.run(t, plainFrame, 0, 10_000)
	})
	const samplesPerBatch = batchBytes / (sampleHeaderBytes + 16)
	const capacity = minRingBytes/(8+batchHeaderBytes+batchBytes)*samplesPerBatch + 10_000%samplesPerBatch
	if measurement.PacketCount != 10_000 || measurement.SampledCount != capacity || measurement.LostSamples != 10_000-capacity {
		t.Errorf("read %d samples with totals %+v, expected %d of 10000, and the rest lost", measurement.SampledCount, measurement.Totals, capacity)
	}
}

// The epoch has twice as many samples as the ring holds.
func TestWakeupsDrainRingWithinEpoch(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	measurement := f.measure(1, func() {
		for range 3 {
			// A false failure needs 26,000 samples without a wake-up: a probability of 3e-6.
			f.run(t, plainFrame, 0, 84_000)
			for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				if consumer, producer := f.consumer.reader.ring.readPositions(); producer-consumer <= defaultRingBytes/3 {
					break
				}
			}
		}
	})
	assertExact(t, measurement, portCounts{53: {Packets: 252_000, Bytes: 25_200_000}})
}

func TestPacketsCountedAfterCollectAreLostInNextEpoch(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.Schedule(inputtest.NewSettings(testEpoch+1, 1))
	f.measure(1, func() {})
	f.setClock(testEpoch.Start()) // The clock steps back across the boundary.
	f.run(t, plainFrame, 0, 3)
	f.setClock((testEpoch + 1).End())
	if measurement := f.Collect(testEpoch + 1); measurement.LostPackets != 3 || measurement.PacketCount != 0 {
		t.Errorf("totals are %+v, expected only 3 lost packets", measurement.Totals)
	}
}

func TestChangedTAIOffsetMakesEpochMissing(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.setClock(testEpoch.Start())
	f.clockOffset.Add(int64(37 * time.Second))
	if measurement := f.Collect(testEpoch); measurement.Missing != traffic.ReasonClockStep {
		t.Errorf("Missing = %q, expected clock_step", measurement.Missing)
	}
}

func TestDeletedInterfaceIsMissingUntilItReturns(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	for index, step := range []struct {
		change           func()
		expectedMissing  traffic.Reason
		expectedAttached float64
	}{
		{func() { inputtest.RunIP(t, "link delete %s", senderName) }, traffic.ReasonDeadInput, 0},
		{func() {}, traffic.ReasonDeadInput, 0},
		{func() { inputtest.CreateVethPair(t, senderName, receiverName) }, traffic.ReasonDeadInput, 1},
		{func() { inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), plainFrame, 5) }, "", 1},
		{func() {
			inputtest.RunIP(t, "link delete %s", senderName)
			inputtest.CreateVethPair(t, senderName, receiverName)
		}, traffic.ReasonDeadInput, 1},
	} {
		epoch := testEpoch + traffic.Epoch(index)
		if index == 0 {
			f.Schedule(inputtest.NewSettings(epoch, 1))
		}
		f.Schedule(inputtest.NewSettings(epoch+1, 1))
		f.setClock(epoch.Start().Add(5 * time.Second))
		step.change()
		f.PacketCount()
		f.setClock(epoch.End())
		measurement := f.Collect(epoch)
		if attached := testutil.ToFloat64(f.attachedGauge); measurement.Missing != step.expectedMissing || attached != step.expectedAttached {
			t.Errorf("step %d: Missing = %q and attached = %g, expected %q and %g", index, measurement.Missing, attached, step.expectedMissing, step.expectedAttached)
		}
		if step.expectedMissing == "" {
			assertExact(t, measurement, portCounts{53: {Packets: 5, Bytes: 500}})
		}
	}
}

func TestPassesTrafficOn(t *testing.T) {
	inputtest.RequireNamespace(t)
	listener, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 5353})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	measurement := openFixture(t, Config{Interface: "lo"}).measure(1, func() {
		if _, err := listener.WriteTo([]byte("payload"), listener.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		buffer := make([]byte, 100)
		if length, err := listener.Read(buffer); err != nil || string(buffer[:length]) != "payload" {
			t.Errorf("received %q, %v, expected payload", buffer[:length], err)
		}
	})
	assertExact(t, measurement, portCounts{5353: {Packets: 1, Bytes: 49}})
}

var nobody = &syscall.Credential{Uid: 65534, Gid: 65534}

// startChild starts a process that opens a capture, and returns the line that it prints.
func startChild(t *testing.T, attributes *syscall.SysProcAttr) (*exec.Cmd, string) {
	t.Helper()
	child := exec.Command("/proc/self/exe")
	child.Stderr = t.Output()
	child.Env = append(os.Environ(), childVariable+"=1")
	child.SysProcAttr = attributes
	output, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = child.Process.Kill()
		_ = child.Wait()
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	return child, line
}

func countPrograms(t *testing.T) int {
	device, _ := net.InterfaceByName(receiverName)
	result, err := link.QueryPrograms(link.QueryOptions{Target: device.Index, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		t.Fatal(err)
	}
	return len(result.Programs)
}

func TestDetachesWhenProcessIsKilled(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	child, _ := startChild(t, nil)
	attachedCount := countPrograms(t)
	_ = child.Process.Kill()
	_ = child.Wait()
	if remainingCount := countPrograms(t); attachedCount != 1 || remainingCount != 0 {
		t.Errorf("%d programs were attached and %d remain, expected 1 and 0", attachedCount, remainingCount)
	}
}

func TestRequiresOnlyDocumentedCapabilities(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	for _, test := range []struct {
		capabilities []uintptr
		expected     string
	}{
		{nil, "false true\n"},
		{[]uintptr{unix.CAP_BPF}, "false true\n"},
		{[]uintptr{unix.CAP_BPF, unix.CAP_NET_ADMIN}, "true false\n"},
	} {
		if _, actual := startChild(t, &syscall.SysProcAttr{Credential: nobody, AmbientCaps: test.capabilities}); actual != test.expected {
			t.Errorf("capabilities %v: success and ErrPrivilege are %q, expected %q", test.capabilities, actual, test.expected)
		}
	}
}

func TestOpenRejectsInvalidConfig(t *testing.T) {
	if _, err := Open(Config{Interface: "absent0"}, slog.Default(), nil); !errors.Is(err, ErrInterface) {
		t.Errorf("error is %v, expected ErrInterface", err)
	}
	for _, config := range []Config{
		{Interface: "lo", RingBytes: 1_000_000}, {Interface: "lo", RingBytes: 4096}, {Interface: " , "},
		{Interface: "lo", XDPDropMap: "drops", PinDirectory: "pins", Direction: traffic.EgressOnly},
	} {
		if config.validate() == nil {
			t.Errorf("%+v is valid, expected an error", config)
		}
	}
	for _, cause := range []error{ebpf.ErrNotSupported, &ebpf.VerifierError{Cause: unix.EACCES}} {
		if err := classifyError("load", cause); !errors.Is(err, ErrKernelFeature) || errors.Is(err, ErrPrivilege) {
			t.Errorf("error is %v, expected only ErrKernelFeature", err)
		}
	}
}
