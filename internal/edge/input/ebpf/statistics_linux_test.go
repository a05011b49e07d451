package ebpf

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func sendPlainFrames(t *testing.T, name string, frameCount int) func() {
	return func() { inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, name), plainFrame, frameCount) }
}

func assertUnseen(t *testing.T, measurement meter.Measurement, expected uint64) {
	t.Helper()
	if measurement.PacketCount != 0 || measurement.LostPackets != expected {
		t.Errorf("totals are %+v, expected only %d lost packets", measurement.Totals, expected)
	}
}

// createBridge joins receiverName and a second port, "port", whose peer is "neighbor".
func createBridge(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	inputtest.CreateVethPair(t, "neighbor", "port")
	inputtest.RunIP(t, "link add bridge0 up type bridge mcast_snooping 0")
	t.Cleanup(func() { inputtest.RunIP(t, "link delete bridge0") })
	inputtest.RunIP(t, "link set %s master bridge0", receiverName)
	inputtest.RunIP(t, "link set port master bridge0")
}

func TestReportsFramesThatBridgeForwards(t *testing.T) {
	createBridge(t)
	assertUnseen(t, openFixture(t, Config{Interface: "bridge0"}).measure(1, sendPlainFrames(t, senderName, 500)), 500)
}

// measureBriefPort measures an epoch in which a new port receives 1,000 frames before lastCommand.
// With hasReading, the edge reads the counters after half of them.
func measureBriefPort(t *testing.T, isForHost, hasReading bool, lastCommand string) meter.Measurement {
	frame := plainFrame
	if isForHost {
		// This is a broadcast of an experimental EtherType, which no filter of the bridge drops.
		frame = slices.Concat(bytes.Repeat([]byte{0xff}, 6), plainFrame[6:12], []byte{0x88, 0xb5}, plainFrame[14:])
	}
	return measureBriefPortWithFrame(t, frame, hasReading, lastCommand)
}

func measureBriefPortWithFrame(t *testing.T, frame []byte, hasReading bool, lastCommand string) meter.Measurement {
	createBridge(t)
	f := openFixture(t, Config{Interface: "bridge0"})
	return f.measure(1, func() {
		runCommands(t, "ip link add guest type veth peer name brief; ip link set brief master bridge0 up; ip link set guest up")
		t.Cleanup(func() { _ = exec.Command("ip", "link", "delete", "brief").Run() }) // lastCommand may have deleted it.
		// The kernel enables a port a little later.
		testkit.WaitUntil(t, func() error {
			state, err := readLinkAttribute(inputtest.FindIndex(t, "brief"), unix.IFLA_LINKINFO, unix.IFLA_INFO_SLAVE_DATA, unix.IFLA_BRPORT_STATE)
			if forwarding := []byte{3}; err == nil && !bytes.Equal(state, forwarding) {
				err = fmt.Errorf("the port has the state %v, expected forwarding", state)
			}
			return err
		})
		inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, "guest"), frame, 500)
		if hasReading {
			f.recordReadings(false)
		}
		inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, "guest"), frame, 500)
		runCommands(t, lastCommand)
	})
}

func TestAuditFollowsPortsThatJoinAndLeave(t *testing.T) {
	const stay, leave, remove = "ip link set brief up", "ip link set brief nomaster", "ip link delete brief"
	for _, test := range []struct {
		isForHost, hasReading bool
		lastCommand           string
	}{{true, false, stay}, {true, true, remove}, {true, false, remove}, {false, false, stay}, {false, true, leave}, {false, false, leave},
		{false, true, remove}, {false, false, remove}, {false, true, "ip link delete guest"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			if measurement := measureBriefPort(t, test.isForHost, test.hasReading, test.lastCommand); test.isForHost {
				assertComplete(t, measurement, 1000)
			} else {
				assertUnseen(t, measurement, 1000)
			}
		})
	}
}

// The port of a virtual machine receives 200 frames. With hasReading, the edge reads the counters after half of them.
func TestAuditIncludesLastFramesOfDeletedTAP(t *testing.T) {
	for _, hasReading := range []bool{false, true} {
		t.Run(fmt.Sprint(hasReading), func(t *testing.T) {
			runCommands(t, "ip link add bridge0 up type bridge mcast_snooping 0")
			f := openFixture(t, Config{Interface: "bridge0"})
			assertUnseen(t, f.measure(1, func() {
				t.Run("the cleanup deletes the port", func(t *testing.T) {
					sendFlood := openTAP(t)
					inputtest.RunIP(t, "link set %s master bridge0", receiverName)
					if sendFlood(); hasReading {
						f.recordReadings(false)
					}
					sendFlood()
				})
			}), 200)
		})
	}
}

// createNamespace returns the name of a second network namespace.
func createNamespace(t *testing.T) string {
	inputtest.RequireNamespace(t)
	namespace := fmt.Sprint("sketchmon-test-", os.Getpid())
	inputtest.RunIP(t, "netns add %s", namespace)
	t.Cleanup(func() { inputtest.RunIP(t, "netns delete %s", namespace) })
	return namespace
}

// Docker moves a container's end of the veth back to the host, and then deletes the pair.
func TestAuditIncludesLastFramesOfVethWhosePeerHasReturned(t *testing.T) {
	namespace := createNamespace(t)
	commands := fmt.Sprintf("ip link set guest netns %[1]s; ip -n %[1]s link set guest netns %d; ip link delete guest", namespace, os.Getpid())
	assertUnseen(t, measureBriefPort(t, false, true, commands), 1000)
}

func TestAuditIncludesLastFramesOfVethThatPrecedesTheEdge(t *testing.T) {
	createBridge(t)
	inputtest.CreateVethPair(t, "brief", "guest")
	inputtest.RunIP(t, "link set brief master bridge0")
	sendPlainFrames(t, "guest", 700)()
	assertUnseen(t, openFixture(t, Config{Interface: "bridge0"}).measure(1, func() {
		sendPlainFrames(t, "guest", 500)()
		runCommands(t, "ip link delete brief")
	}), 500)
}

// The port's deletion ends between the reading of the announcements and the dump of the links.
func TestAuditCountsPortThatIsDeletedDuringAReadingOnce(t *testing.T) {
	createBridge(t)
	inputtest.CreateVethPair(t, "brief", "guest")
	inputtest.RunIP(t, "link set brief master bridge0")
	sendPlainFrames(t, "guest", 700)()
	f := openFixture(t, Config{Interface: "bridge0"})
	assertUnseen(t, f.measure(1, func() {
		sendPlainFrames(t, "guest", 500)()
		runCommands(t, "ip link set brief down")
		f.recordInterruptedReading(func() ([]netlink.Link, error) {
			runCommands(t, "ip link delete brief")
			return netlink.LinkList()
		})
	}), 500)
}

// The announcements of 200 changes precede that of the deletion, and exceed a socket's default buffer.
func TestAuditIncludesDeletedPortAfterManyAnnouncements(t *testing.T) {
	var changes strings.Builder
	for index := range 200 {
		fmt.Fprintf(&changes, "link set sender mtu %d\n", 1300+index)
	}
	commands := "ip -batch " + testkit.WriteFile(t, "changes", changes.String()) + "; ip link delete brief"
	assertUnseen(t, measureBriefPort(t, false, true, commands), 1000)
}

func TestBridgeIsMissingAfterLostAnnouncements(t *testing.T) {
	createBridge(t)
	f := openFixture(t, Config{Interface: "bridge0"})
	measurement := f.measure(1, func() {
		testkit.RequireNoError(t, f.linkCache.announcements.SetReceiveBufferSize(0, false))
		for mtu := range 5 {
			inputtest.RunIP(t, "link set sender mtu %d", 1400+mtu)
		}
		testkit.RequireNoError(t, f.linkCache.announcements.SetReceiveBufferSize(announcementBufferBytes, true))
	})
	if measurement.Missing != traffic.ReasonDeadInput {
		t.Errorf("totals are %+v, expected dead_input", measurement.Totals)
	}
	assertComplete(t, f.measureEpoch(testEpoch+3, 1, func() {}), 0)
}

// Early in its deletion, a veth is still listed, and has lost its received packets.
func TestAuditTakesNoBaselineFromVethThatIsBeingDeleted(t *testing.T) {
	bridge := bridgeDirection{1, traffic.Ingress}
	a := &attachment{direction: bridge.direction, source: counterSource{index: bridge.index}}
	cache := &linkCache{departures: map[bridgeDirection]map[int]departure{}, removedPortCounts: map[int]int64{}}
	links := []netlink.Link{&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Index: 2, Name: "brief", MasterIndex: bridge.index}}}
	for _, packetCount := range []int{700, 0, 0} {
		_, err := a.accumulatePorts(&netDevFile{content: fmt.Appendf(nil, "brief: %d %d%s", 100*packetCount, packetCount, strings.Repeat(" 0", 14))}, links, cache)
		testkit.RequireNoError(t, err)
	}
	cache.departures[bridge][2] = departure{final: volume{700, 70_000}}
	if total, _ := a.accumulatePorts(new(netDevFile), nil, cache); total != (volume{}) {
		t.Errorf("the deletion adds %+v, expected nothing", total)
	}
}

// A deleted veth's received packets are gone with a peer in another namespace.
func TestLossHoldsLastFramesOfVethWithPeerInAnotherNamespace(t *testing.T) {
	for _, hasReading := range []bool{false, true} {
		t.Run(fmt.Sprint(hasReading), func(t *testing.T) {
			forwarded := slices.Concat(plainFrame[:12], []byte{0x88, 0xb5}, plainFrame[14:])
			measurement := measureBriefPortWithFrame(t, forwarded, hasReading, "ip link set guest netns "+createNamespace(t)+"; ip link delete brief")
			if measurement.LostPackets < 1000 || !measurement.HasLoss() || measurement.Missing != "" {
				t.Errorf("totals are %+v, expected a loss of at least the 1,000 frames", measurement.Totals)
			}
		})
	}
}

// As on a Kubernetes node, the peer is deleted in the container's namespace.
func TestDeletedVethMarksOnlyItsEpoch(t *testing.T) {
	createBridge(t)
	namespace := createNamespace(t)
	runCommands(t, "ip link add brief up master bridge0 type veth peer name guest netns "+namespace)
	f := openFixture(t, Config{Interface: "bridge0"})
	assertComplete(t, f.measureEpoch(testEpoch-2, 1, func() {}), 0)
	if measurement := f.measure(1, func() { inputtest.RunIP(t, "-n %s link delete guest", namespace) }); !measurement.HasLoss() || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected a loss", measurement.Totals)
	}
	assertComplete(t, f.measureEpoch(testEpoch+2, 1, func() {}), 0)
}

// A bridge was not audited in an epoch that started or ended without a port.
func TestAuditIncludesFirstAndLastPortsOfBridge(t *testing.T) {
	const leave = "ip link set receiver nomaster; ip link set port nomaster"
	createBridge(t)
	runCommands(t, leave)
	assertUnseen(t, openFixture(t, Config{Interface: "bridge0"}).measure(1, func() {
		runCommands(t, "ip link set receiver master bridge0; ip link set port master bridge0")
		sendPlainFrames(t, senderName, 500)()
		runCommands(t, "ip link set port nomaster")
	}), 500)
	assertUnseen(t, openFixture(t, Config{Interface: "bridge0"}).measure(1, func() {
		sendPlainFrames(t, senderName, 500)()
		runCommands(t, leave)
	}), 500)
}

// The counters of a new port's earlier namespace became loss.
func TestAuditOmitsEarlierPacketsOfMovedPort(t *testing.T) {
	createBridge(t)
	inputtest.CreateVethPair(t, "guest", "moved")
	sendPlainFrames(t, "guest", 700)()
	namespace := createNamespace(t)
	inputtest.RunIP(t, "link set moved netns %s", namespace)
	assertUnseen(t, openFixture(t, Config{Interface: "bridge0"}).measure(1, func() {
		inputtest.RunIP(t, "-n %s link set moved netns %d", namespace, os.Getpid())
		inputtest.RunIP(t, "link set moved master bridge0 up")
		sendPlainFrames(t, senderName, 500)()
	}), 500)
}

func TestSumsSeveralInterfaces(t *testing.T) {
	createBridge(t)
	measurement := openFixture(t, Config{Interface: receiverName + ", port"}).measure(1, func() {
		sendPlainFrames(t, senderName, 500)()
		sendPlainFrames(t, "neighbor", 70)()
	})
	assertExact(t, measurement, portCounts{53: {Packets: 570, Bytes: 57_000}})
	expected := traffic.InterfaceTotals{}.Add(traffic.InterfaceTotal{Name: receiverName, PacketCount: 500, ByteCount: 50_000}).
		Add(traffic.InterfaceTotal{Name: "port", PacketCount: 70, ByteCount: 7000})
	if !slices.Equal(measurement.Interfaces, expected) {
		t.Errorf("the interfaces are %+v, expected %+v", measurement.Interfaces, expected)
	}
}

func TestRefusesInterfacesThatCarryTheSamePackets(t *testing.T) {
	createBridge(t)
	inputtest.RunIP(t, "link add upper link bridge0 type macvlan")
	for _, names := range []string{"port,port", "bridge0,port", "port,upper"} {
		if _, err := Open(Config{Interface: names}, slog.Default(), nil); !errors.Is(err, ErrInterface) || !strings.Contains(err.Error(), "count twice") {
			t.Errorf("Open(%q) returned %v, expected an overlap", names, err)
		}
	}
}

func TestReportsPacketsThatXDPConsumes(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	inputtest.AttachXDP(t, receiverName, link.XDPGenericMode, &ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: inputtest.BuildReturn(inputtest.XDPTX)})
	assertUnseen(t, f.measure(1, sendPlainFrames(t, senderName, 500)), 500)
}

func TestReportsAndOvertakesEarlierTCXProgram(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	const tcxPass = 0
	other := inputtest.LoadProgram(t, &ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: inputtest.BuildReturn(tcxPass)})
	attached, err := link.AttachTCX(link.TCXOptions{Program: other, Interface: int(f.device.index), Attach: ebpf.AttachTCXIngress, Anchor: link.Head()})
	testkit.RequireNoError(t, err)
	defer attached.Close()
	assertUnseen(t, f.measure(1, sendPlainFrames(t, senderName, 500)), 500)
	assertExact(t, f.measureEpoch(testEpoch+2, 1, sendPlainFrames(t, senderName, 500)), portCounts{53: {Packets: 500, Bytes: 50_000}})
}

func TestMarksEpochInWhichInterfacesBecomeStacked(t *testing.T) {
	createBridge(t)
	inputtest.RunIP(t, "link set port nomaster")
	measurement := openFixture(t, Config{Interface: "bridge0,port"}).measure(1, func() { inputtest.RunIP(t, "link set port master bridge0") })
	if measurement.Missing != traffic.ReasonDeadInput {
		t.Errorf("totals are %+v, expected the reason dead_input", measurement.Totals)
	}
}

// The edge misses its reading just before the first boundary, as in a stall or a restart.
func TestMissedReadingDoesNotWidenNextEpochsMargin(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	attachFloodFilter(t)
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.Schedule(inputtest.NewSettings(testEpoch+1, 1))
	f.PacketCount()
	f.setClock(testEpoch.Start())
	f.PacketCount()
	sendPlainFrames(t, senderName, 3000)()
	f.setClock(testEpoch.End())
	assertComplete(t, f.Collect(testEpoch), 3000)
	sendPairs(t, senderName, 200)()
	f.setClock((testEpoch + 1).End())
	if measurement := f.Collect(testEpoch + 1); measurement.LostPackets != 200 {
		t.Errorf("totals are %+v, expected 200 lost packets", measurement.Totals)
	}
}

// The 3,000 packets that follow the interval's end may have been in flight, so the 200 dropped ones are no proved loss.
func TestBoundsHoldABurstBelowTheMarginWhileXDPIsAttached(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	attachFloodFilter(t)
	socket := inputtest.OpenPacketSocket(t, senderName)
	f.sleep = func(time.Duration) { inputtest.SendFrames(t, socket, plainFrame, 3000) }
	if m := f.measure(1, sendPairs(t, senderName, 200)); m.LostPackets < 200 || m.BoundLostBytes() < float64(200*len(floodFrame)) {
		t.Errorf("totals are %+v, expected bounds that hold 200 packets of %d bytes", m.Totals, len(floodFrame))
	}
}

// The interface has another name only while the edge reads its counters.
func TestRenameDuringReadingIsNoDifference(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	sendPlainFrames(t, senderName, 500)()
	rename := func(from, to string) {
		runCommands(t, "ip link set "+from+" down; ip link set "+from+" name "+to+"; ip link set "+to+" up")
	}
	assertComplete(t, f.measure(1, func() {
		rename(receiverName, "other")
		f.recordReadings(false)
		time.Sleep(queueDelay)
		f.recordReadings(false)
		rename("other", receiverName)
	}), 0)
}

// The edge is stalled while it waits for queued packets, and much traffic passes meanwhile.
func TestStallDuringComparisonDoesNotWidenMargin(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	attachFloodFilter(t)
	f.sleep = func(time.Duration) {
		sendPlainFrames(t, senderName, 3000)()
		time.Sleep(2 * maxSettledAge)
	}
	if measurement := f.measure(1, sendPairs(t, senderName, 200)); measurement.LostPackets < 200 {
		t.Errorf("totals are %+v, expected at least 200 lost packets", measurement.Totals)
	}
}
