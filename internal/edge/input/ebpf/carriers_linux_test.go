package ebpf

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// createUnderlays gives receiverName the address 192.0.2.1, and routes 198.51.100.0/24 through senderName, except in table 9.
func createUnderlays(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	runCommands(t, "ip address add 192.0.2.1/24 dev receiver; ip route add 198.51.100.0/24 dev sender; ip route add 198.51.100.0/24 via 192.0.2.2 table 9")
	t.Cleanup(func() {
		// Not every test adds these.
		_ = exec.Command("ip", "rule", "delete", "table", "9").Run()
		_ = exec.Command("ip", "nexthop", "flush").Run()
	})
}

func assertRefused(t *testing.T, names string) {
	t.Helper()
	input, err := Open(Config{Interface: names}, slog.Default(), nil)
	if err == nil {
		testkit.RequireNoError(t, input.Close())
	}
	if !errors.Is(err, ErrInterface) || !strings.Contains(err.Error(), "count twice") {
		t.Errorf("Open(%q) returned %v, expected an overlap", names, err)
	}
}

// inputs-9, K22 and testlast-2
func TestRefusesTunnelWithInterfaceThatCarriesIt(t *testing.T) {
	const vxlan, entry = "vxlan id 7 dstport 4789 ", "; bridge fdb add 02:00:00:00:00:02 dev overlay self "
	const sourceRule = "; ip rule add from 192.0.2.1 table 9"
	for name, tunnel := range map[string]string{
		"dev":                   vxlan + "dev receiver",
		"remote":                vxlan + "remote 192.0.2.2",
		"Geneve":                "geneve id 7 remote 192.0.2.2",
		"GRE":                   "gretap remote 192.0.2.2",
		"entry":                 vxlan + entry + "dst 192.0.2.2",
		"entry beside dev":      vxlan + "dev lo" + entry + "dst 192.0.2.2",
		"entry with via":        vxlan + entry + "dst 198.51.100.2 via receiver",
		"entry with nhid":       vxlan + "; ip nexthop add id 1 via 192.0.2.2 fdb; ip nexthop add id 2 group 1 fdb; ip nexthop add id 3 via 198.51.100.2 dev sender onlink" + entry + "nhid 2",
		"entry by source":       vxlan + "local 192.0.2.1" + sourceRule + entry + "dst 198.51.100.2",
		"remote by source":      vxlan + "local 192.0.2.1 remote 198.51.100.2" + sourceRule,
		"absent source address": vxlan + "local 203.0.113.1 remote 192.0.2.2",
	} {
		t.Run(name, func(t *testing.T) {
			createUnderlays(t)
			runCommands(t, "ip link add overlay type "+tunnel)
			assertRefused(t, "receiver,overlay")
			openFixture(t, Config{Interface: "sender,overlay"})
		})
	}
}

func TestRefusesTunnelWithEachPathOfItsRoute(t *testing.T) {
	createUnderlays(t)
	runCommands(t, "ip route add 203.0.113.0/24 nexthop dev sender nexthop dev receiver; ip link add overlay type vxlan id 7 dstport 4789 remote 203.0.113.2")
	assertRefused(t, "receiver,overlay")
	assertRefused(t, "sender,overlay")
}

// A list of all endpoints, which every host shares, includes the host's own.
func TestAcceptsTunnelWithAnEntryForALocalAddress(t *testing.T) {
	createUnderlays(t)
	runCommands(t, "ip link add overlay type vxlan id 7 dstport 4789; bridge fdb add 02:00:00:00:00:02 dev overlay self dst 192.0.2.1")
	openFixture(t, Config{Interface: "receiver,overlay"})
}

// K22: only a packet's metadata names the remote of these tunnels.
func TestRefusesTunnelWithoutEndpointBesideAnyPossibleCarrier(t *testing.T) {
	for _, tunnel := range []string{"vxlan external dstport 4789", "vxlan external dev sender dstport 4789", "geneve external", "gretap external"} {
		t.Run(tunnel, func(t *testing.T) {
			createBridge(t)
			runCommands(t, "ip link add overlay type "+tunnel+"; ip link add second master bridge0 type vxlan external dstport 4790")
			assertRefused(t, "port,overlay")
			inputtest.RunIP(t, "link set overlay master bridge0")
			assertRefused(t, "overlay,sender")
			openFixture(t, Config{Interface: "overlay,port,second,lo"})
		})
	}
}

// prepareTunnelFrame returns a VXLAN packet of network 7 from 192.0.2.2, and gives receiverName its destination MAC address.
func prepareTunnelFrame(t *testing.T) []byte {
	frame := inputtest.BuildUDPFrame("192.0.2.2", "192.0.2.1", 4789, slices.Concat([]byte{8, 0, 0, 0, 0, 0, 7, 0}, plainFrame))
	binary.BigEndian.PutUint16(frame[24:], gopacket.FoldChecksum(gopacket.ComputeChecksum(frame[14:34], 0)))
	inputtest.RunIP(t, "link set receiver address %s", net.HardwareAddr(frame[:6]))
	return frame
}

// testcapture-4: the kernel keeps the entry that it learns from a stray packet for minutes.
func TestLearnedEntryShowsACarrierOnlyWhileItIsUsed(t *testing.T) {
	createUnderlays(t)
	frame, socket := prepareTunnelFrame(t), inputtest.OpenPacketSocket(t, senderName)
	runCommands(t, "ip link add overlay up type vxlan id 7 dstport 4789 dev sender remote 198.51.100.2")
	defer func(timeout time.Duration) { entryIdleTimeout = timeout }(entryIdleTimeout)
	entryIdleTimeout = 300 * time.Millisecond
	checkOverlap := func() error {
		devices, err := readTopology(new(linkCache), traffic.Ingress)
		testkit.RequireNoError(t, err)
		return devices.checkOverlap([]int{inputtest.FindIndex(t, receiverName), inputtest.FindIndex(t, "overlay")})
	}
	// In the second round, the packets only refresh the entry.
	for range 2 {
		testkit.WaitUntil(t, func() error {
			if inputtest.SendFrames(t, socket, frame, 1); checkOverlap() == nil {
				return errors.New("the interface that receives the tunnel's packets is accepted beside it")
			}
			return nil
		})
		testkit.WaitUntil(t, checkOverlap)
	}
}

// This test shows an open bug, K22: the edge follows the route to a remote, which the remote's packets need not take.
func TestKnownBugTunnelIsAcceptedBesideAnInterfaceThatOnlyReceivesIt(t *testing.T) {
	createUnderlays(t)
	frame := prepareTunnelFrame(t)
	runCommands(t, "ip link add overlay up type vxlan id 7 dstport 4789 remote 198.51.100.2 nolearning")
	measurement := openFixture(t, Config{Interface: "receiver,overlay"}).measure(1, func() {
		inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), frame, 50)
	})
	if measurement.PacketCount != 100 || measurement.LostPackets != 0 || measurement.Missing != "" {
		t.Errorf("totals are %+v instead of a complete 100 for 50 packets, so the bug may be gone: make this a regression test", measurement.Totals)
	}
}

// This test shows an open bug, testcapture-4: each packet of a stray sender counts twice, and refreshes the entry that reveals it.
func TestKnownBugSteadyStrayTunnelSenderKeepsTheEdgeMissing(t *testing.T) {
	createUnderlays(t)
	frame, socket := prepareTunnelFrame(t), inputtest.OpenPacketSocket(t, senderName)
	runCommands(t, "ip link add overlay up type vxlan id 7 dstport 4789 dev sender remote 198.51.100.2")
	f := openFixture(t, Config{Interface: "receiver,overlay"})
	for offset := range traffic.Epoch(3) {
		measurement := f.measureEpoch(testEpoch+2*offset, 1, func() { inputtest.SendFrames(t, socket, frame, 1) })
		if measurement.Missing != traffic.ReasonDeadInput {
			t.Errorf("totals of round %d are %+v instead of dead_input, so the bug may be gone: make this a regression test", offset, measurement.Totals)
		}
	}
}
