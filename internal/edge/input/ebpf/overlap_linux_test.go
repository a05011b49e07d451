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

	"github.com/gopacket/gopacket"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// createUnderlays gives receiverName the address 192.0.2.1, and routes 198.51.100.0/24 through senderName, except in table 9.
func createUnderlays(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	runCommands(t, "ip address add 192.0.2.1/24 dev receiver; ip route add 198.51.100.0/24 dev sender; ip route add 198.51.100.0/24 via 192.0.2.2 table 9")
	t.Cleanup(func() {
		// Not every test adds it.
		_ = exec.Command("ip", "rule", "delete", "table", "9").Run()
	})
}

func assertOpenFails(t *testing.T, config Config, expected string) {
	t.Helper()
	input, err := Open(config, slog.Default(), nil)
	if err == nil {
		testkit.RequireNoError(t, input.Close())
	}
	if !errors.Is(err, ErrInterface) || !strings.Contains(err.Error(), expected) {
		t.Errorf("Open(%+v) returned %v, expected %q", config, err, expected)
	}
}

// assertRefused requires a proved overlap, which no declaration overrides.
func assertRefused(t *testing.T, names string) {
	t.Helper()
	for _, isDeclared := range []bool{false, true} {
		assertOpenFails(t, Config{Interface: names, HasDistinctInterfaces: isDeclared}, "carry the same packets")
	}
}

func TestRefusesTunnelWithInterfaceThatCarriesIt(t *testing.T) {
	const vxlan = "vxlan id 7 dstport 4789 "
	const sourceRule = "; ip rule add from 192.0.2.1 table 9"
	for name, tunnel := range map[string]string{
		"dev":                   vxlan + "dev receiver",
		"remote":                vxlan + "remote 192.0.2.2",
		"Geneve":                "geneve id 7 remote 192.0.2.2",
		"GRE":                   "gretap remote 192.0.2.2",
		"remote by source":      vxlan + "local 192.0.2.1 remote 198.51.100.2" + sourceRule,
		"absent source address": vxlan + "local 203.0.113.1 remote 192.0.2.2",
	} {
		t.Run(name, func(t *testing.T) {
			createUnderlays(t)
			runCommands(t, "ip link add overlay type "+tunnel)
			assertRefused(t, "receiver,overlay")
			openFixture(t, Config{Interface: "sender,overlay", HasDistinctInterfaces: true})
		})
	}
}

func TestRefusesTunnelWithEachPathOfItsRoute(t *testing.T) {
	createUnderlays(t)
	runCommands(t, "ip route add 203.0.113.0/24 nexthop dev sender nexthop dev receiver; ip link add overlay type vxlan id 7 dstport 4789 remote 203.0.113.2")
	assertRefused(t, "receiver,overlay")
	assertRefused(t, "sender,overlay")
}

// prepareTunnelFrame returns a VXLAN packet of network 7 from 192.0.2.2, and gives receiverName its destination MAC address.
func prepareTunnelFrame(t *testing.T) []byte {
	frame := inputtest.BuildUDPFrame("192.0.2.2", "192.0.2.1", 4789, slices.Concat([]byte{8, 0, 0, 0, 0, 0, 7, 0}, plainFrame))
	binary.BigEndian.PutUint16(frame[24:], gopacket.FoldChecksum(gopacket.ComputeChecksum(frame[14:34], 0)))
	inputtest.RunIP(t, "link set receiver address %s", net.HardwareAddr(frame[:6]))
	return frame
}

// Each tunnel's packets can arrive on receiverName, although no route or device shows that.
func TestTunnelBesideAnotherInterfaceRequiresDeclaration(t *testing.T) {
	for name, commands := range map[string]string{
		"other route":  "ip link add overlay type vxlan id 7 dstport 4789 remote 198.51.100.2",
		"no remote":    "ip link add overlay type vxlan id 7 dstport 4789",
		"external":     "ip link add overlay type vxlan external dstport 4789",
		"under bridge": "ip link add overlay type bridge; ip link add lower master overlay type vxlan external dstport 4789",
		"WireGuard":    "ip link add overlay type wireguard",
		"TAP":          "ip tuntap add overlay mode tap",
		"TUN":          "ip tuntap add overlay mode tun",
	} {
		t.Run(name, func(t *testing.T) {
			createUnderlays(t)
			runCommands(t, commands)
			t.Cleanup(func() { _ = exec.Command("ip", "link", "delete", "overlay").Run() }) // runCommands deletes only what "ip link" adds.
			assertOpenFails(t, Config{Interface: "receiver,overlay"}, "distinct_interfaces: true")
			openFixture(t, Config{Interface: "receiver,overlay", HasDistinctInterfaces: true})
			openFixture(t, Config{Interface: "overlay"})
			openFixture(t, Config{Interface: "receiver,sender"})
		})
	}
}

// A stray sender's packets make the kernel learn a remote behind the other interface.
func TestStrayTunnelSenderLeavesDeclaredInterfacesCounting(t *testing.T) {
	createUnderlays(t)
	frame, socket := prepareTunnelFrame(t), inputtest.OpenPacketSocket(t, senderName)
	runCommands(t, "ip link add overlay up type vxlan id 7 dstport 4789 dev sender remote 198.51.100.2")
	f := openFixture(t, Config{Interface: "receiver,overlay", HasDistinctInterfaces: true})
	measurement := f.measure(1, func() {
		inputtest.SendFrames(t, socket, frame, 1)
		sendPlainFrames(t, senderName, 100)()
	})
	// Each interface has received the stray packet once.
	assertComplete(t, measurement, 102)
}
