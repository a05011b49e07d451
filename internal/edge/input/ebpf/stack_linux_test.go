package ebpf

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/vishvananda/netlink"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// runCommands runs commands that semicolons separate. It skips the test if the kernel lacks a
// driver for one, and deletes the devices that they add when the test ends.
func runCommands(t *testing.T, commands string) {
	t.Helper()
	inputtest.RequireNamespace(t)
	for command := range strings.SplitSeq(commands, ";") {
		words := strings.Fields(command)
		if len(words) == 0 {
			continue
		}
		output, err := exec.Command(words[0], words[1:]...).CombinedOutput()
		if bytes.Contains(output, []byte("Unknown device type")) || bytes.Contains(output, []byte("Requested type not found")) {
			t.Skipf("%s: %s", command, output)
		} else if err != nil {
			t.Fatalf("%s: %v: %s", command, err, output)
		}
		if slices.Equal(words[:3], []string{"ip", "link", "add"}) {
			t.Cleanup(func() { _ = exec.Command("ip", "link", "delete", words[3]).Run() }) // It may have gone with its parent.
		}
	}
}

// readReceived returns the counters of receiverName.
func readReceived(t *testing.T) volume {
	t.Helper()
	device, err := netlink.LinkByName(receiverName)
	testkit.RequireNoError(t, err)
	return volume{int64(device.Attrs().Statistics.RxPackets), int64(device.Attrs().Statistics.RxBytes)}
}

// sendDroppableFrames ignores errors, because a drop is one.
func sendDroppableFrames(t *testing.T, name string, frameCount int) {
	socket := inputtest.OpenPacketSocket(t, name)
	for range frameCount {
		_, _ = socket.Write(plainFrame)
	}
}

// waitUntilReceived calls send until receiverName has received packetCount packets.
func waitUntilReceived(t *testing.T, packetCount int64, send func()) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); readReceived(t).Packets < packetCount; time.Sleep(10 * time.Millisecond) {
		if send(); time.Now().After(deadline) {
			t.Fatalf("%s has received %+v, expected %d packets", receiverName, readReceived(t), packetCount)
		}
	}
}

func assertComplete(t *testing.T, measurement meter.Measurement, expectedCount uint64) {
	t.Helper()
	if measurement.PacketCount != expectedCount || measurement.IsDegraded() || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected %d packets without loss or excess", measurement.Totals, expectedCount)
	}
}

// assertExcess checks that the totals less their excess are at most sent, and keep minShare of its packets.
func assertExcess(t *testing.T, measurement meter.Measurement, sent volume, minShare float64) {
	t.Helper()
	lower := volume{int64(measurement.PacketCount - measurement.ExcessPackets), int64(measurement.ByteCount - measurement.ExcessBytes)}
	if measurement.Missing != "" || len(measurement.Tables) == 0 || measurement.ExcessPackets == 0 || lower.limit(sent) != lower ||
		float64(lower.Packets) < minShare*float64(sent.Packets) {
		t.Errorf("totals are %+v, expected tables and an excess that leaves from %g of %+v to all of it", measurement.Totals, minShare, sent)
	}
}

const (
	addBond     = "ip link set sender down; ip link add bond0 up type bond; ip link set sender master bond0;"
	addRedirect = "ip link add shaper up type ifb; tc qdisc add dev sender clsact;" +
		"tc filter add dev sender egress u32 match u32 0 0 action mirred egress redirect dev shaper;"
)

// egressStacks lead from the captured interface through senderName. The test's queue is on queueName.
var egressStacks = map[string]struct{ commands, name, queueName string }{
	"plain":             {"", senderName, senderName},
	"redirect":          {addRedirect, senderName, "shaper"},
	"macvlan":           {"ip link add upper link sender up type macvlan", "upper", senderName},
	"macvlan, redirect": {addRedirect + "ip link add upper link sender up type macvlan", "upper", "shaper"},
	"bridge":            {"ip link add upper up type bridge mcast_snooping 0; ip link set sender master upper", "upper", senderName},
	"macvlan on bridge": {"ip link add middle up type bridge mcast_snooping 0; ip link set sender master middle; ip link add upper link middle up type macvlan", "upper", senderName},
	"VLAN":              {"ip link add upper link sender up type vlan id 100", "upper", senderName},
	"bond":              {addBond, "bond0", senderName},
	"VLAN on bond":      {addBond + "ip link add upper link bond0 up type vlan id 100", "upper", senderName},
	"bridge on VLAN on bond": {addBond + "ip link add middle link bond0 up type vlan id 100;" +
		"ip link add upper up type bridge mcast_snooping 0; ip link set middle master upper", "upper", senderName},
}

// The queue passes a burst of 300 frames and holds 80, for 10 ms each. It drops at its head, so
// the upper devices count every frame as sent.
func TestQueuesBeneathInterface(t *testing.T) {
	for stackName, stack := range egressStacks {
		t.Run(stackName, func(t *testing.T) {
			inputtest.CreateVethPair(t, senderName, receiverName)
			runCommands(t, stack.commands)
			waitUntilReceived(t, 1, func() { sendDroppableFrames(t, stack.name, 1) }) // A bridge or bond starts to send a little later.
			runCommands(t, "tc qdisc add dev "+stack.queueName+" root handle 1: tbf rate 80kbit burst 30000 limit 3000;"+
				"tc qdisc add dev "+stack.queueName+" parent 1:1 pfifo_head_drop limit 80")
			f := openFixture(t, Config{Interface: stack.name, Direction: traffic.EgressOnly})
			initial := readReceived(t)
			assertComplete(t, f.measure(1, func() { sendDroppableFrames(t, stack.name, 370) }), 370)

			f.Schedule(inputtest.NewSettings(testEpoch+2, 1))
			f.setClock((testEpoch + 2).Start())
			waitUntilReceived(t, initial.Packets+370, func() {})
			f.recordReadings(false)
			f.setClock((testEpoch + 2).End())
			assertComplete(t, f.Collect(testEpoch+2), 0)

			initial = readReceived(t)
			measurement := f.measureEpoch(testEpoch+4, 1, func() { sendDroppableFrames(t, stack.name, 2000) })
			sent := readReceived(t).subtract(initial)
			assertExcess(t, measurement, sent.add(volume{80, 80 * int64(len(plainFrame))}), 0.01)
		})
	}
}

func TestExcessAllowsForEverySegmentOfDroppedBuffers(t *testing.T) {
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	for _, name := range []string{senderName, "upper"} {
		t.Run(name, func(t *testing.T) {
			inputtest.CreateVethPair(t, senderName, receiverName)
			runCommands(t, "ip link set sender mtu 1040; ip link add upper link sender up type macvlan;"+
				"tc qdisc add dev sender root handle 1: tbf rate 8kbit burst 900000 limit 3000; tc qdisc add dev sender parent 1:1 pfifo_head_drop limit 1")
			measurement := openFixture(t, Config{Interface: name, Direction: traffic.EgressOnly}).measure(1, func() {
				sendOffloadedBuffers(t, name, 100, inputtest.NewEthernet(etherType), ip)
			})
			bufferCount := readReceived(t).Packets + 1 // One is still queued.
			assertExcess(t, measurement, volume{11 * bufferCount, (11*54 + 10_300) * bufferCount}, 0.85)
		})
	}
}

func TestReportsDropsOfLaterFilter(t *testing.T) {
	f := newFixture(t, Config{Interface: senderName, Direction: traffic.EgressOnly})
	assertExcess(t, f.measure(1, func() {
		sendDroppableFrames(t, senderName, 820)
		runCommands(t, "tc qdisc add dev sender clsact;"+
			"ip link add absent type ifb; tc filter add dev sender egress u32 match u32 0 0 action mirred egress redirect dev absent")
		sendDroppableFrames(t, senderName, 180)
	}), volume{820, 82_000}, 1)
}

// A test run passes the frames to the program a second time, as a redirect to the ingress hook would.
func TestReportsIngressPacketsThatInterfaceDidNotReceive(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	assertExcess(t, f.measure(1, func() {
		sendPlainFrames(t, senderName, 400)()
		f.run(t, plainFrame, 0, 400)
	}), volume{400, 40_000}, 1)
}

func TestCountsIPsecPacketsOnce(t *testing.T) {
	// With the module esp4_offload, GRO decrypts a packet before its first pass.
	for _, gro := range []string{"off", "on"} {
		t.Run("gro "+gro, func(t *testing.T) {
			testkit.FindProgram(t, "ethtool")
			inputtest.CreateVethPair(t, senderName, receiverName)
			const endpoints = "src 192.0.2.1 dst 192.0.2.2"
			t.Cleanup(func() { runCommands(t, "ip xfrm state flush; ip xfrm policy flush") })
			runCommands(t, "ip xfrm state add "+endpoints+" proto esp spi 1 mode tunnel aead rfc4106(gcm(aes)) 0x"+strings.Repeat("00", 20)+" 128;"+
				"ip xfrm policy add dir fwd tmpl "+endpoints+" proto esp mode tunnel; ip address add 192.0.2.2/24 dev receiver;"+
				"ip link set receiver address 02:00:00:00:00:09; ethtool -K sender tso off; ethtool -K receiver gro "+gro)
			outer, etherType := inputtest.NewIP("192.0.2.1", "192.0.2.2", layers.IPProtocolESP)
			const paddingLength = 0 // The inner packet and the trailer fill whole words.
			block, _ := aes.NewCipher(make([]byte, 16))
			gcm, _ := cipher.NewGCM(block)
			spiAndSequence := binary.BigEndian.AppendUint64(nil, 1<<32|1)
			plaintext := slices.Concat(plainFrame[14:], []byte{paddingLength, byte(layers.IPProtocolIPv4)})
			payload := gcm.Seal(slices.Concat(spiAndSequence, make([]byte, 8)), make([]byte, 12), plaintext, spiAndSequence) // The key, salt and IV are 0.
			frame := inputtest.Serialize(inputtest.NewEthernet(etherType), outer, gopacket.Payload(payload))
			copy(frame, []byte{2, 0, 0, 0, 0, 9})
			binary.BigEndian.PutUint16(frame[24:], 0)
			binary.BigEndian.PutUint16(frame[24:], gopacket.FoldChecksum(gopacket.ComputeChecksum(frame[14:34], 0)))

			f := openFixture(t, Config{Interface: receiverName})
			socket := inputtest.OpenPacketSocket(t, senderName)
			assertComplete(t, f.measure(1, func() { inputtest.SendFrames(t, socket, frame, 400) }), 400)
			if state, err := exec.Command("ip", "-s", "xfrm", "state").Output(); !bytes.Contains(state, []byte(" 400(packets)")) {
				t.Errorf("the IPsec state is %s, %v, expected 400 decrypted packets", state, err)
			}

			// A packet that is never decrypted makes the program skip one that GRO has decrypted. That must be loss.
			const spiOffset = 34
			unknown := slices.Concat(frame[:spiOffset], []byte{0, 0, 0, 2}, frame[spiOffset+4:])
			measurement := f.measureEpoch(testEpoch+2, 1, func() {
				inputtest.SendFrames(t, socket, unknown, 400)
				inputtest.SendFrames(t, socket, frame, 400)
			})
			if measurement.PacketCount+measurement.LostPackets != 800 {
				t.Errorf("totals are %+v, expected 800 packets that are counted or lost", measurement.Totals)
			}
		})
	}
}

func TestProgramLoadsWithoutIPsecHelper(t *testing.T) {
	inputtest.RequireNamespace(t)
	spec, err := parseObject(minRingBytes)
	testkit.RequireNoError(t, err)
	instructions := spec.Programs["sample_packet"].Instructions
	if replaceWithFailure(instructions, asm.FnSkbGetXfrmState); strings.Contains(instructions.String(), asm.FnSkbGetXfrmState.String()) {
		t.Errorf("the program still calls %v", asm.FnSkbGetXfrmState)
	}
	collection, err := ebpf.NewCollection(spec)
	testkit.RequireNoError(t, err)
	collection.Close()
}

func TestBondIgnoresFramesThatOnlyMembersReceive(t *testing.T) {
	broadcast := slices.Concat(bytes.Repeat([]byte{0xff}, 6), plainFrame[6:])
	lacpFrame := slices.Concat([]byte{1, 0x80, 0xc2, 0, 0, 2}, plainFrame[6:12], []byte{0x88, 9, 1, 1}, make([]byte, 108))
	for mode, test := range map[string]struct {
		frame                     []byte
		frameCount, expectedCount int
	}{"active-backup": {broadcast, 400, 400}, "balance-alb": {broadcast, 400, 400}, "802.3ad": {lacpFrame, 10, 0}} {
		t.Run(mode, func(t *testing.T) {
			inputtest.CreateVethPair(t, senderName, receiverName)
			inputtest.CreateVethPair(t, "neighbor", "port")
			runCommands(t, "ip link add bond0 up type bond miimon 100 mode "+mode+";"+
				"ip link set receiver down; ip link set receiver master bond0; ip link set port down; ip link set port master bond0")
			time.Sleep(500 * time.Millisecond) // The bond selects its active member.
			measurement := openFixture(t, Config{Interface: "bond0"}).measure(1, func() {
				for _, name := range []string{senderName, "neighbor"} {
					inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, name), test.frame, test.frameCount)
				}
			})
			assertComplete(t, measurement, uint64(test.expectedCount))
		})
	}
}

// Each epoch has 5,000 packets of the host, and extraCount that only the counters include.
func TestAuditAllowsForControlFramesAndFloodedCopies(t *testing.T) {
	const addBridge = "ip link add upper type bridge stp_state %d; ip link set sender master upper; ip link set port master upper;" +
		"ip link set receiver master upper; ip link set neighbor master upper"
	for name, test := range map[string]struct {
		commands   string
		direction  traffic.Direction
		extraCount int64
		isLoss     bool
	}{
		"BPDUs sent":           {fmt.Sprintf(addBridge, 1), traffic.Egress, 20, false},
		"BPDUs received":       {fmt.Sprintf(addBridge, 1), traffic.Ingress, 20, false},
		"flooded by a bridge":  {fmt.Sprintf(addBridge, 0), traffic.Egress, 30, false},
		"flooded by VXLAN":     {"ip link add upper type vxlan id 1 dstport 4789", traffic.Egress, 30, false},
		"forwarded on egress":  {fmt.Sprintf(addBridge, 1), traffic.Egress, 200, true},
		"forwarded on ingress": {fmt.Sprintf(addBridge, 0), traffic.Ingress, 30, true},
	} {
		t.Run(name, func(t *testing.T) {
			inputtest.CreateVethPair(t, senderName, receiverName)
			inputtest.CreateVethPair(t, "neighbor", "port")
			runCommands(t, test.commands)
			upper, err := netlink.LinkByName("upper")
			testkit.RequireNoError(t, err)
			devices, err := readTopology(&openFixture(t, Config{Interface: "upper"}).linkCache, test.direction)
			testkit.RequireNoError(t, err)
			current := reading{MaxSegmentCount: 1}
			current.Stack, err = devices.readStack(upper.Attrs().Index)
			testkit.RequireNoError(t, err)
			var a audit
			var unseenCount int64
			for range 20 {
				current.Interface = current.Interface.add(volume{test.extraCount, 60 * test.extraCount})
				for range 100 {
					sent := volume{50, 5000}
					current.Time = current.Time.Add(100 * time.Millisecond)
					current.Segments, current.Interface = current.Segments.add(sent), current.Interface.add(sent)
					current.Buffers, current.LaterBuffers = current.Segments, current.Segments
					a.record(current, 0)
				}
				compared, _ := a.endInterval(0, 1522, test.direction)
				unseenCount, _ = a.findDifferences(compared, func() reading { return current })
			}
			if unseenCount > 0 != test.isLoss {
				t.Errorf("the last epoch has the loss %d, expected any loss to be %t", unseenCount, test.isLoss)
			}
		})
	}
}

// The bond has 2 members, 6 VLANs and a macvlan on one of those. Another device has a VLAN too.
func TestBondAllowsForLearningFramesOfItsVLANs(t *testing.T) {
	const bondIndex = 10
	for mode, expectedRate := range map[netlink.BondMode]float64{netlink.BOND_MODE_BALANCE_ALB: 20, netlink.BOND_MODE_BALANCE_TLB: 20, netlink.BOND_MODE_802_3AD: 6} {
		devices := topology{
			direction: traffic.Egress, lowerIndexes: map[int][]int{bondIndex: {2, 3}, 30: {20}, 31: {4}},
			links: map[int]netlink.Link{
				bondIndex: &netlink.Bond{LinkAttrs: netlink.LinkAttrs{Index: bondIndex}, Mode: mode, LpInterval: 1}, 30: new(netlink.Macvlan), 31: new(netlink.Vlan),
			},
		}
		for index := 20; index < 26; index++ {
			devices.links[index], devices.lowerIndexes[index] = new(netlink.Vlan), []int{bondIndex}
		}
		actual, err := devices.readStack(bondIndex)
		if testkit.RequireNoError(t, err); actual.ControlFrameRate != expectedRate {
			t.Errorf("mode %s allows %g control frames a second, expected %g", mode, actual.ControlFrameRate, expectedRate)
		}
	}
}

// These run on any kernel, with the counters that the drivers give.
func TestAuditOfBondCounters(t *testing.T) {
	for name, test := range map[string]struct {
		stack                        stackReading
		interfaceCount, expectedLoss int64
	}{
		"inactive member":         {stackReading{InactiveMemberPackets: deviceCounts{7: 400}}, 800, 0},
		"inactive member and XDP": {stackReading{InactiveMemberPackets: deviceCounts{7: 400}}, 900, 100},
		"LACP":                    {stackReading{ControlFrameRate: 2 * memberFrameRate}, 420, 0},
	} {
		start := reading{Stack: new(stackReading)}
		end := reading{Time: start.Time.Add(traffic.EpochDuration), Segments: volume{400, 40_000}, Buffers: volume{400, 40_000}, Stack: &test.stack}
		end.Interface = volume{test.interfaceCount, 100 * test.interfaceCount}
		compared := comparison{start: &checkpoint{Current: start, Settled: start}, end: &checkpoint{Current: end, Settled: end}, maxPacketBytes: 1522, direction: traffic.Ingress}
		if actual, excess := new(audit).findDifferences(compared, func() reading { return end }); actual != test.expectedLoss || excess.Packets != 0 {
			t.Errorf("%s: the loss is %d and the excess %+v, expected %d and none", name, actual, excess, test.expectedLoss)
		}
	}
}
