package ebpf

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf/link"
	"github.com/gopacket/gopacket/layers"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// connectAcrossVeth moves senderName to a network namespace of its own, and returns both
// ends of a TCP connection from there. It applies the ethtool features to both interfaces.
func connectAcrossVeth(t *testing.T, features string) (client, server net.Conn) {
	testkit.FindProgram(t, "ethtool")
	for _, name := range []string{senderName, receiverName} {
		testkit.RequireNoError(t, exec.Command("ethtool", strings.Fields("-K "+name+" "+features)...).Run())
	}
	inputtest.RunIP(t, "address add 192.0.2.1/24 dev %s", receiverName)
	listener, err := net.Listen("tcp", "192.0.2.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	peer, err := netlink.LinkByName(senderName)
	testkit.RequireNoError(t, err)
	original, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	testkit.RequireNoError(t, err)
	defer original.Close()
	namespace, err := os.Open("/proc/thread-self/ns/net")
	testkit.RequireNoError(t, err)
	defer namespace.Close()
	testkit.RequireNoError(t, unix.Unshare(unix.CLONE_NEWNET))
	defer func() { testkit.RequireNoError(t, unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)) }()
	testkit.RequireNoError(t, original.LinkSetNsPid(peer, unix.Gettid()))
	inputtest.RunIP(t, "address add 192.0.2.2/24 dev %s", senderName)
	inputtest.RunIP(t, "link set %s up", senderName)
	client, err = net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	server, err = listener.Accept()
	testkit.RequireNoError(t, err)
	return client, server
}

// The transfer runs through every boundary, so buffers are in flight at each reading.
func TestBulkTCPAgreesWithInterfaceCounters(t *testing.T) {
	for _, features := range []string{"tso on gro off", "tso off gro on", "tso off gso off gro off"} {
		t.Run(features, func(t *testing.T) {
			inputtest.CreateVethPair(t, receiverName, senderName)
			client, server := connectAcrossVeth(t, features)
			f := openFixture(t, Config{Interface: receiverName, Direction: traffic.BothDirections})
			ctx, cancel := context.WithCancel(t.Context())
			var transfers sync.WaitGroup
			defer transfers.Wait()
			defer cancel()
			context.AfterFunc(ctx, func() {
				_ = client.Close()
				_ = server.Close()
			})
			transfers.Go(func() { _, _ = io.Copy(server, server) })
			transfers.Go(func() { _, _ = io.Copy(io.Discard, client) })
			transfers.Go(func() {
				for data := make([]byte, 1<<20); ctx.Err() == nil; time.Sleep(time.Millisecond) {
					_, _ = client.Write(data)
				}
			})

			inputs := f.captures
			advanceClock := func(target time.Time) {
				for _, input := range inputs {
					input.recordReadings(false)
				}
				time.Sleep(2 * queueDelay)
				f.setClock(target)
			}
			var packetCounts [traffic.DirectionCount]uint64
			for epoch := testEpoch - 1; epoch < testEpoch+5; epoch++ {
				for _, input := range inputs {
					input.Schedule(inputtest.NewSettings(epoch+1, 0.001))
				}
				advanceClock(epoch.Start().Add(5 * time.Second))
				advanceClock(epoch.End())
				for direction, input := range inputs {
					if m := input.Collect(epoch); epoch >= testEpoch && (m.Missing != "" || m.IsDegraded()) {
						t.Errorf("%s of epoch %d has totals %+v, expected no loss", traffic.Direction(direction), epoch, m.Totals)
					} else {
						packetCounts[direction] += m.PacketCount
					}
				}
			}
			if t.Log(packetCounts); min(packetCounts[0], packetCounts[1]) < 1000 {
				t.Errorf("the directions have %d packets, expected at least 1000 each", packetCounts)
			}
		})
	}
}

// sendUDPBuffers sends 100 buffers of 40 datagrams with segmentBytes of payload each, out of senderName.
func sendUDPBuffers(t *testing.T, port, segmentBytes uint16) {
	const headerBytes, udpOffset, checksumOffset = 42, 34, 6
	virtioHeader, _ := binary.Append([]byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_UDP_L4},
		binary.NativeEndian, []uint16{headerBytes, segmentBytes, udpOffset, checksumOffset})
	frame := inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", port, make([]byte, 40*segmentBytes))
	inputtest.SendFrames(t, openOffloadSocket(t, senderName), append(virtioHeader, frame...), 100)
}

func attachFloodFilter(t *testing.T) {
	inputtest.AttachXDP(t, receiverName, link.XDPGenericMode, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop)))
}

// The interface counts 100 buffers, and the program their 4,000 segments.
func TestOffloadedTrafficHidesNoUnseenPackets(t *testing.T) {
	testkit.FindProgram(t, "ethtool")
	for features, floodCount := range map[string]uint64{"gro off": 2000, "gro on": 6000} {
		t.Run(features, func(t *testing.T) {
			f := newFixture(t, Config{Interface: receiverName})
			runCommands(t, "ethtool -K receiver "+features)
			attachFloodFilter(t)
			f.measureEpoch(testEpoch-2, 1, func() {})
			measurement := f.measure(1, func() {
				sendUDPBuffers(t, 443, 1400)
				inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", inputtest.FloodPort, nil), int(floodCount))
			})
			if measurement.PacketCount != 4000 || measurement.LostPackets < floodCount || measurement.LostPackets > 2*floodCount {
				t.Errorf("totals are %+v, expected 4,000 packets and a loss of %d to twice that", measurement.Totals, floodCount)
			}
		})
	}
}

func TestLossAllowsForEverySegmentOfUnseenBuffers(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	attachFloodFilter(t)
	if measurement := f.measure(1, func() { sendUDPBuffers(t, inputtest.FloodPort, 500) }); measurement.LostPackets < 4000 {
		t.Errorf("totals are %+v, expected a loss of at least 4,000", measurement.Totals)
	}
}

// Without the feature, the kernel splits a buffer between the program and the interface's counters.
func TestOffloadedTrafficHidesNoExcess(t *testing.T) {
	testkit.FindProgram(t, "ethtool")
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	for _, feature := range []string{"tx-udp-segmentation", "tso"} {
		t.Run(feature, func(t *testing.T) {
			inputtest.CreateVethPair(t, senderName, receiverName)
			runCommands(t, "ethtool -K sender "+feature+" off; tc qdisc add dev sender clsact; ip link add absent type ifb;"+
				"tc filter add dev sender egress protocol ip u32 match ip dport 53 0xffff action mirred egress redirect dev absent")
			f := openFixture(t, Config{Interface: senderName, Direction: traffic.EgressOnly})
			sendBuffers := func() {
				sendUDPBuffers(t, 443, 1000)
				sendOffloadedBuffers(t, senderName, 100, inputtest.NewEthernet(etherType), ip)
			}
			assertComplete(t, f.measure(1, sendBuffers), 5100)
			if m := f.measureEpoch(testEpoch+2, 1, func() { sendBuffers(); sendDroppableFrames(t, senderName, 500) }); m.ExcessPackets < 500 {
				t.Errorf("totals are %+v, expected an excess of at least 500", m.Totals)
			}
		})
	}
}

// With GRO, the interface's 2,100 packets could all be segments of the 100 buffers.
func TestBoundsAllowForPacketsThatSegmentsHide(t *testing.T) {
	testkit.FindProgram(t, "ethtool")
	f := newFixture(t, Config{Interface: receiverName})
	runCommands(t, "ethtool -K receiver gro on")
	f.measureEpoch(testEpoch-6, 1, func() {})
	sendBuffers := func() { sendUDPBuffers(t, 443, 1400) }
	assertComplete(t, f.measureEpoch(testEpoch-4, 1, sendBuffers), 4000)
	attachFloodFilter(t)
	f.measureEpoch(testEpoch-2, 1, func() {})
	measurement := f.measure(1, func() {
		sendBuffers()
		inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", inputtest.FloodPort, nil), 2000)
	})
	if measurement.PacketCount != 4000 || measurement.LostPackets != 2000 || measurement.IsDegraded() || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected 4,000 packets and 2,000 ambiguous ones", measurement.Totals)
	}
}
