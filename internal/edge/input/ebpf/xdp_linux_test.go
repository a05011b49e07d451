package ebpf

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/gopacket/gopacket/layers"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var floodFrame = inputtest.BuildUDPFrame("203.0.113.1", "198.51.100.1", inputtest.FloodPort, make([]byte, 958))

// xdpHost is a veth pair and a pinned drop map.
type xdpHost struct {
	config  Config
	dropMap *ebpf.Map
}

func newXDPHost(t *testing.T) *xdpHost {
	t.Helper()
	inputtest.CreateVethPair(t, senderName, receiverName)
	path := inputtest.CreateDropMapPath(t)
	config := Config{Interface: receiverName, XDPDropMap: path, PinDirectory: inputtest.MountBPFFileSystem(t)}
	return &xdpHost{config, inputtest.PinMap(t, path, inputtest.BuildDropMapSpec())}
}

func (h *xdpHost) buildDropper() *ebpf.ProgramSpec {
	return inputtest.BuildXDPFilter(inputtest.BuildCountedDrop(h.dropMap))
}

func (h *xdpHost) attachDropper(t *testing.T) link.Link {
	t.Helper()
	return inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, h.buildDropper())
}

// replaceDropper is a reload by a loader that does not reuse the map.
func (h *xdpHost) replaceDropper(t *testing.T, attached link.Link, spec *ebpf.MapSpec) {
	t.Helper()
	testkit.RequireNoError(t, h.dropMap.Unpin())
	h.dropMap = inputtest.PinMap(t, h.config.XDPDropMap, spec)
	testkit.RequireNoError(t, attached.Update(inputtest.LoadProgram(t, h.buildDropper())))
}

// sendPairs alternates plainFrame and floodFrame.
func sendPairs(t *testing.T, name string, pairCount int) func() {
	return func() {
		socket := inputtest.OpenPacketSocket(t, name)
		for range pairCount {
			inputtest.SendFrames(t, socket, plainFrame, 1)
			inputtest.SendFrames(t, socket, floodFrame, 1)
		}
	}
}

func countPairs(pairCount uint64) portCounts {
	return portCounts{53: {Packets: pairCount, Bytes: 100 * pairCount}, inputtest.FloodPort: {Packets: pairCount, Bytes: 1000 * pairCount}}
}

// assertMissingAfter expects that change, in the middle of epoch, makes that missing.
func (f *fixture) assertMissingAfter(t *testing.T, epoch traffic.Epoch, change func()) {
	t.Helper()
	if measurement := f.measureEpoch(epoch, 1, change); measurement.Missing != traffic.ReasonDeadInput {
		t.Errorf("totals are %+v, expected the reason dead_input", measurement.Totals)
	}
}

func TestCountsDropsOfEveryKindOfXDPProgram(t *testing.T) {
	for _, mode := range []link.XDPAttachFlags{link.XDPDriverMode, link.XDPGenericMode} {
		for _, attachType := range []ebpf.AttachType{ebpf.AttachXDP, ebpf.AttachNone} {
			for _, flags := range []uint32{0, unix.BPF_F_XDP_HAS_FRAGS} {
				t.Run(fmt.Sprint(mode, attachType, flags), func(t *testing.T) {
					h := newXDPHost(t)
					spec := h.buildDropper()
					spec.AttachType, spec.Flags = attachType, flags
					device, err := netlink.LinkByName(receiverName)
					testkit.RequireNoError(t, err)
					testkit.RequireNoError(t, netlink.LinkSetXdpFdWithFlags(device, inputtest.LoadProgram(t, spec).FD(), int(mode)))
					f := openFixture(t, h.config)
					measurement := f.measure(1, sendPairs(t, senderName, 200))
					assertExact(t, measurement, countPairs(200))
					if sums := f.readCounters(); sums.Buffers.Packets != 200 || measurement.ExcessPackets != 0 {
						t.Errorf("%d packets passed XDP with an excess of %d, expected 200 and 0", sums.Buffers.Packets, measurement.ExcessPackets)
					}
				})
			}
		}
	}
}

// Generic mode changes no queue, so the veth pair itself loses nothing.
func TestCountsExactlyWhileXDPProgramChangesUnderLoad(t *testing.T) {
	const senderCount, pairCount = 3, 3000 // The ring holds all samples.
	h := newXDPHost(t)
	dropper := inputtest.LoadProgram(t, h.buildDropper())
	passer := inputtest.LoadProgram(t, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPPass)))
	f := openFixture(t, h.config)
	measurement := f.measure(1, func() {
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(sendPairs(t, senderName, pairCount))
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { senders.Wait(); cancel() }()
		for ctx.Err() == nil {
			attached, err := link.AttachXDP(link.XDPOptions{Program: dropper, Interface: int(f.device.index), Flags: link.XDPGenericMode})
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, attached.Update(passer))
			testkit.RequireNoError(t, attached.Update(dropper))
			testkit.RequireNoError(t, attached.Close())
		}
	})
	assertExact(t, measurement, countPairs(senderCount*pairCount))
}

func TestMarksEpochsInWhichDropMapLacksProgram(t *testing.T) {
	h := newXDPHost(t)
	f := openFixture(t, h.config)
	var attached link.Link
	epoch := testEpoch
	assertExact(t, f.measure(1, sendPairs(t, senderName, 50)), countPairs(50))
	for _, change := range []func(){
		func() { attached = h.attachDropper(t) },
		func() { h.replaceDropper(t, attached, inputtest.BuildDropMapSpec()) },
		func() { testkit.RequireNoError(t, h.dropMap.Delete(f.device.index)) },
		func() {
			inputtest.RunIP(t, "link delete %s", senderName)
			inputtest.CreateVethPair(t, senderName, receiverName)
			h.attachDropper(t)
		},
	} {
		epoch += 4
		f.assertMissingAfter(t, epoch-2, change)
		assertExact(t, f.measureEpoch(epoch, 1, sendPairs(t, senderName, 50)), countPairs(50))
	}
	// The edge's descriptor keeps the entries.
	testkit.RequireNoError(t, h.dropMap.Unpin())
	testkit.RequireNoError(t, h.dropMap.Close())
	assertExact(t, f.measureEpoch(epoch+2, 1, sendPairs(t, senderName, 50)), countPairs(50))
}

func TestEpochsAreMissingWhileDropMapIsUnusable(t *testing.T) {
	h := newXDPHost(t)
	attached := h.attachDropper(t)
	f := openFixture(t, h.config)
	short := inputtest.BuildDropMapSpec()
	short.MaxEntries = f.device.index
	f.assertMissingAfter(t, testEpoch, func() { h.replaceDropper(t, attached, short) })
	f.assertMissingAfter(t, testEpoch+2, func() {})
	if actual := testutil.ToFloat64(f.attachedGauge); actual != 0 {
		t.Errorf("sketchmon_ebpf_attached is %g, expected 0", actual)
	}
	f.assertMissingAfter(t, testEpoch+4, func() { h.replaceDropper(t, attached, inputtest.BuildDropMapSpec()) })
	assertExact(t, f.measureEpoch(testEpoch+6, 1, sendPairs(t, senderName, 50)), countPairs(50))
}

func TestEpochsAreMissingWhileXDPRunsWithoutDropMap(t *testing.T) {
	h := newXDPHost(t)
	testkit.RequireNoError(t, h.dropMap.Unpin())
	f := openFixture(t, h.config)
	var attached link.Link
	f.assertMissingAfter(t, testEpoch, func() { attached = h.attachDropper(t) })
	f.assertMissingAfter(t, testEpoch+2, func() { testkit.RequireNoError(t, attached.Close()) })
	assertExact(t, f.measureEpoch(testEpoch+4, 1, sendPairs(t, senderName, 50)), countPairs(50))
}

func TestReportsDropsThatBypassDropMap(t *testing.T) {
	h := newXDPHost(t)
	attached := h.attachDropper(t)
	measurement := openFixture(t, h.config).measure(1, func() {
		sendPairs(t, senderName, 100)()
		testkit.RequireNoError(t, attached.Update(inputtest.LoadProgram(t, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop)))))
		sendPairs(t, senderName, 100)()
	})
	if measurement.PacketCount != 300 || measurement.LostPackets != 100 {
		t.Errorf("totals are %+v, expected 300 counted and 100 lost packets", measurement.Totals)
	}
}

func TestLeavesUnusedDropMapToOperator(t *testing.T) {
	h := newXDPHost(t)
	openFixture(t, h.config)
	spec := h.buildDropper()
	spec.Flags = unix.BPF_F_XDP_HAS_FRAGS // The kernel would refuse this after an entry without the flag.
	inputtest.LoadProgram(t, spec)
}

func TestOpenRefusesWrongDropMap(t *testing.T) {
	for expected, change := range map[string]func(*ebpf.MapSpec){
		`is the ProgramArray "root_array"`: func(spec *ebpf.MapSpec) { spec.Name = "root_array" },
		"max_entries is 1":                 func(spec *ebpf.MapSpec) { spec.MaxEntries = 1 },
	} {
		t.Run(expected, func(t *testing.T) {
			h := newXDPHost(t)
			spec := inputtest.BuildDropMapSpec()
			change(spec)
			h.replaceDropper(t, h.attachDropper(t), spec)
			if _, err := Open(h.config, slog.Default(), nil); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("Open returned %v, expected %q", err, expected)
			}
		})
	}
}

func TestOpenExplainsWrongDropMapPath(t *testing.T) {
	config := newXDPHost(t).config
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	config.XDPDropMap += "_mistyped"
	input, err := Open(config, logger, nil)
	testkit.RequireNoError(t, err)
	input.PacketCount()
	if testkit.RequireNoError(t, input.Close()); strings.Count(log.String(), config.XDPDropMap) != 1 {
		t.Errorf("the log is %q, expected one line about %s", log.String(), config.XDPDropMap)
	}
	config.XDPDropMap = testkit.WriteFile(t, dropMapName, "")
	if _, err := Open(config, logger, nil); err == nil || !strings.Contains(err.Error(), "BPF file system") {
		t.Errorf("Open returned %v for a regular file, expected it to name the BPF file system", err)
	}
}

func TestSamplesDroppedAndPassedPacketsWithoutBias(t *testing.T) {
	const pairCount = 8000
	for _, probability := range []float64{0.5, 1.0 / 64} {
		t.Run(fmt.Sprint(probability), func(t *testing.T) {
			h := newXDPHost(t)
			h.attachDropper(t)
			measurement := openFixture(t, h.config).measure(probability, sendPairs(t, senderName, pairCount))
			if measurement.PacketCount != 2*pairCount || measurement.ByteCount != 1100*pairCount || measurement.LostPackets+measurement.LostSamples != 0 {
				t.Errorf("totals are %+v, expected %d pairs without loss", measurement.Totals, pairCount)
			}
			sampled := inputtest.CountPorts(measurement)
			for port, expected := range countPairs(1) {
				assertBinomial(t, sampled[port].Packets, pairCount, probability)
				if sampled[port].Bytes != sampled[port].Packets*expected.Bytes {
					t.Errorf("port %d has the samples %+v, expected %d bytes each", port, sampled[port], expected.Bytes)
				}
			}
		})
	}
}

func TestCountsDroppedFramesOfEveryLength(t *testing.T) {
	h := newXDPHost(t)
	inputtest.RunIP(t, "link set %s mtu 9000", senderName)
	inputtest.RunIP(t, "link set %s mtu 9000", receiverName)
	inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, &ebpf.ProgramSpec{
		Type: ebpf.XDP, AttachType: ebpf.AttachXDP, Flags: unix.BPF_F_XDP_HAS_FRAGS, Instructions: inputtest.BuildCountedDrop(h.dropMap),
	})
	ip, _ := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolUDP)
	expected := portCounts{}
	measurement := openFixture(t, h.config).measure(1, func() {
		for port, frame := range map[int][]byte{
			53: inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 53, nil)[:42],
			54: inputtest.BuildUDPFrame("2001:db8::1", "2001:db8::2", 54, make([]byte, 8900)),
			55: inputtest.Serialize(inputtest.NewEthernet(layers.EthernetTypeDot1Q), &layers.Dot1Q{VLANIdentifier: 2, Type: layers.EthernetTypeIPv4}, ip, &layers.UDP{DstPort: 55}),
		} {
			inputtest.SendFrames(t, inputtest.OpenPacketSocket(t, senderName), frame, 20)
			expected[port] = inputtest.Counts{Packets: 20, Bytes: 20 * uint64(len(frame))}
		}
	})
	assertExact(t, measurement, expected)
}

func TestReportsOffloadedBuffersThatGenericXDPDrops(t *testing.T) {
	h := newXDPHost(t)
	inputtest.AttachXDP(t, receiverName, link.XDPGenericMode, &ebpf.ProgramSpec{Type: ebpf.XDP, AttachType: ebpf.AttachXDP, Instructions: inputtest.BuildCountedDrop(h.dropMap)})
	ip, etherType := inputtest.NewIP("192.0.2.1", "198.51.100.1", layers.IPProtocolTCP)
	measurement := openFixture(t, h.config).measure(1, func() { sendOffloadedBuffers(t, senderName, 100, inputtest.NewEthernet(etherType), ip) })
	const segmentCount, maxLostCount = 100 * 11, 21_571 // 100 buffers of 10,354 bytes, in segments of 48
	if measurement.PacketCount != 0 || measurement.LostPackets < segmentCount || measurement.LostPackets > maxLostCount {
		t.Errorf("totals are %+v, expected only a loss from %d to %d", measurement.Totals, segmentCount, maxLostCount)
	}
}

func TestCountsDropsOnlyOfListedInterfaces(t *testing.T) {
	h := newXDPHost(t)
	inputtest.CreateVethPair(t, "neighbor", "port")
	for _, name := range []string{receiverName, "port", "neighbor"} {
		inputtest.AttachXDP(t, name, link.XDPDriverMode, h.buildDropper())
	}
	h.config.Interface += ",port"
	assertExact(t, openFixture(t, h.config).measure(1, func() {
		sendPairs(t, senderName, 100)()
		sendPairs(t, "neighbor", 30)()
		sendPairs(t, "port", 7)()
	}), countPairs(130))
}

func TestCountsDropsOfBondMembers(t *testing.T) {
	h := newXDPHost(t)
	inputtest.CreateVethPair(t, "neighbor", "port")
	runCommands(t, "ip link add bond0 up type bond mode balance-xor; ip link set receiver down; ip link set receiver master bond0")
	inputtest.AttachXDP(t, "bond0", link.XDPDriverMode, h.buildDropper())
	h.config.Interface = "bond0"
	f := openFixture(t, h.config)
	assertExact(t, f.measure(1, sendPairs(t, senderName, 50)), countPairs(50))
	f.assertMissingAfter(t, testEpoch+2, func() { runCommands(t, "ip link set port down; ip link set port master bond0") })
	assertExact(t, f.measureEpoch(testEpoch+4, 1, sendPairs(t, "neighbor", 50)), countPairs(50))
}

// This runs on a kernel without bonds too.
func TestListsBondMembersForXDP(t *testing.T) {
	devices := topology{links: map[int]netlink.Link{5: new(netlink.Bond), 6: new(netlink.Vlan)}, lowerIndexes: map[int][]int{5: {3, 2}, 6: {5}}}
	if bond, vlan := devices.listXDPIndexes(5), devices.listXDPIndexes(6); !slices.Equal(bond, []uint32{5, 2, 3}) || !slices.Equal(vlan, []uint32{6}) {
		t.Errorf("the indexes are %v and %v, expected [5 2 3] and [6]", bond, vlan)
	}
}

func TestRestartsLoseNoXDPDrop(t *testing.T) {
	h := newXDPHost(t)
	h.attachDropper(t)
	f := openFixture(t, h.config)
	f.Schedule(inputtest.NewSettings(testEpoch, 1))
	f.setClock(testEpoch.Start())
	for range 3 {
		previousID := f.DropEntries.ProgramID
		f.stop(t, "")
		sendPairs(t, senderName, 20)()
		if !f.restart(t) || f.DropEntries.ProgramID == previousID {
			t.Fatal("the epoch was not resumed with a new program")
		}
		sendPairs(t, senderName, 3)()
	}
	f.setClock(testEpoch.End().Add(time.Second))
	assertExact(t, f.Collect(testEpoch), countPairs(69))
}

func TestCloseEmptiesDropMap(t *testing.T) {
	h := newXDPHost(t)
	h.attachDropper(t)
	input, err := Open(h.config, slog.New(slog.DiscardHandler), nil)
	testkit.RequireNoError(t, err)
	index, entries := input.attachments[0].device.index, dropMap{entries: h.dropMap}
	openID := entries.readEntry(index)
	testkit.RequireNoError(t, input.Close())
	if closedID := entries.readEntry(index); openID == 0 || closedID != 0 {
		t.Errorf("the entry was program %d and is now %d, expected a program and then 0", openID, closedID)
	}
}

// The service sees the BPF file system read-only.
func TestDropMapRequiresOnlyDocumentedPrivileges(t *testing.T) {
	h := newXDPHost(t)
	h.attachDropper(t)
	mountPoint := filepath.Dir(h.config.XDPDropMap)
	testkit.RequireNoError(t, os.Chmod(filepath.Dir(mountPoint), 0o711))
	testkit.RequireNoError(t, os.Chown(h.config.XDPDropMap, int(nobody.Uid), -1))
	testkit.RequireNoError(t, unix.Mount("", mountPoint, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	testkit.RequireNoError(t, os.Chown(h.config.PinDirectory, int(nobody.Uid), -1))
	t.Setenv(dropMapVariable, h.config.XDPDropMap)
	t.Setenv(pinsVariable, h.config.PinDirectory)
	_, output := startChild(t, &syscall.SysProcAttr{Credential: nobody, AmbientCaps: []uintptr{unix.CAP_BPF, unix.CAP_NET_ADMIN}})
	if id := (&dropMap{entries: h.dropMap}).readEntry(uint32(inputtest.FindIndex(t, receiverName))); output != "true false\n" || id == 0 {
		t.Errorf("success and ErrPrivilege are %q with program %d, expected \"true false\" with a program", output, id)
	}
}

// The operator upgrades the program of one interface with a new map, and holds no descriptor of the old map.
func TestCountsDropsOfProgramThatUsesReplacedMap(t *testing.T) {
	h := newXDPHost(t)
	inputtest.CreateVethPair(t, "neighbor", "port")
	attached := h.attachDropper(t)
	inputtest.AttachXDP(t, "port", link.XDPDriverMode, h.buildDropper())
	h.config.Interface += ",port"
	f := openFixture(t, h.config)
	f.assertMissingAfter(t, testEpoch-4, func() {
		previous := h.dropMap
		h.replaceDropper(t, attached, inputtest.BuildDropMapSpec())
		testkit.RequireNoError(t, previous.Close())
	})
	sendToBoth := func() {
		sendPairs(t, senderName, 20)()
		sendPairs(t, "neighbor", 30)()
	}
	assertExact(t, f.measureEpoch(testEpoch-2, 1, sendToBoth), countPairs(50))
	assertExact(t, f.measure(1, func() {
		f.stop(t, "")
		time.Sleep(100 * time.Millisecond) // The kernel empties a map in the background.
		f.restart(t)
		sendToBoth()
	}), countPairs(50))
	// Without a handover, Close releases what a crash does.
	testkit.RequireNoError(t, f.Close())
	time.Sleep(100 * time.Millisecond)
	f.open(t, h.config)
	assertExact(t, f.measureEpoch(testEpoch+3, 1, sendToBoth), countPairs(50))
	if _, err := os.Stat(h.config.XDPDropMap); err != nil {
		t.Errorf("the operator's pin is gone: %v", err)
	}
	testkit.RequireNoError(t, f.Close())
	h.config.XDPDropMap = ""
	f.open(t, h.config)
	if paths, err := f.listDropMapPins(); err != nil || len(paths) > 0 {
		t.Errorf("without xdp_drop_map, the pins are %v, %v, expected none", paths, err)
	}
}

// Without pins, any end of the process empties a replaced map, and the next process cannot tell that a program still uses it.
func TestDropMapRequiresPinDirectory(t *testing.T) {
	config := newXDPHost(t).config
	config.PinDirectory = ""
	input, err := Open(config, slog.New(slog.DiscardHandler), nil)
	if err == nil {
		input.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "--pin-directory") {
		t.Errorf("Open returned %v, expected an error that names --pin-directory", err)
	}
}

// Only a poll shows a program that is attached for a part of an epoch.
func TestEdgeDoesNotSleepWhileDropMapIsAbsent(t *testing.T) {
	h := newXDPHost(t)
	f := openFixture(t, h.config)
	f.measure(1, func() {})
	if idleTime := f.WatchLoad(traffic.Ingress, meter.LoadLimit{}); idleTime != 0 {
		t.Errorf("the idle time is %v while no program uses the map, expected 0", idleTime)
	}
	h.attachDropper(t)
	f.measureEpoch(testEpoch+2, 1, func() {})
	if idleTime := f.WatchLoad(traffic.Ingress, meter.LoadLimit{}); idleTime == 0 {
		t.Error("the idle time is 0 with a map in use, expected the rest of the epoch")
	}
}
