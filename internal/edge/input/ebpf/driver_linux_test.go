package ebpf

import (
	"testing"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// The TAP driver neither counts what its XDP program drops as received, nor has statistics of it.
func TestEpochsAreMissingWhileDriverHidesXDPDrops(t *testing.T) {
	runCommands(t, "ip tuntap add receiver mode tap; ip link set receiver up")
	t.Cleanup(func() { inputtest.RunIP(t, "link delete %s", receiverName) })
	dropper := inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop))
	f := openFixture(t, Config{Interface: receiverName})
	assertComplete(t, f.measure(1, func() {}), 0)
	var attached link.Link
	f.assertMissingAfter(t, testEpoch+2, func() { attached = inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, dropper) })
	f.assertMissingAfter(t, testEpoch+4, func() {})
	f.assertMissingAfter(t, testEpoch+6, func() { testkit.RequireNoError(t, attached.Close()) })
	// A generic program runs after the driver has counted the packet.
	assertComplete(t, f.measureEpoch(testEpoch+8, 1, func() { inputtest.AttachXDP(t, receiverName, link.XDPGenericMode, dropper) }), 0)
}

// openTAP creates receiverName, and returns a function that makes it receive 100 frames of a flood.
func openTAP(t *testing.T) (sendFlood func()) {
	runCommands(t, "ip tuntap add receiver mode tap; ip link set receiver up")
	t.Cleanup(func() { inputtest.RunIP(t, "link delete %s", receiverName) })
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { unix.Close(descriptor) })
	request, err := unix.NewIfreq(receiverName)
	testkit.RequireNoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	testkit.RequireNoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return func() {
		for range 100 {
			_, err := unix.Write(descriptor, floodFrame)
			testkit.RequireNoError(t, err)
		}
	}
}

// This is a documented limit: nothing records these drops.
func TestLimitDriverHidesDropsOfBriefOrBypassingProgram(t *testing.T) {
	for _, isBrief := range []bool{true, false} {
		t.Run(map[bool]string{true: "between two checks", false: "without the tail call"}[isBrief], func(t *testing.T) {
			sendFlood := openTAP(t)
			config := Config{Interface: receiverName}
			if !isBrief {
				config.XDPDropMap, config.PinDirectory = inputtest.CreateDropMapPath(t), inputtest.MountBPFFileSystem(t)
				inputtest.LoadProgram(t, inputtest.BuildXDPFilter(inputtest.BuildCountedDrop(inputtest.PinMap(t, config.XDPDropMap, inputtest.BuildDropMapSpec()))))
			}
			f := openFixture(t, config)
			assertComplete(t, f.measure(1, sendFlood), 100)
			measurement := f.measureEpoch(testEpoch+2, 1, func() {
				attached := inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop)))
				if sendFlood(); isBrief {
					testkit.RequireNoError(t, attached.Close())
				}
			})
			if measurement.PacketCount+measurement.LostPackets != 0 || measurement.Missing != "" {
				t.Errorf("totals are %+v instead of a complete 0, so the documented limit may be gone", measurement.Totals)
			}
		})
	}
}

// The test treats veth as one of the drivers that report XDP's drops only in their own statistics.
func TestReportsXDPDropsFromDriverStatistics(t *testing.T) {
	previous := countingDrivers
	countingDrivers = nil
	t.Cleanup(func() { countingDrivers = previous })
	inputtest.CreateVethPair(t, senderName, receiverName)
	inputtest.AttachXDP(t, receiverName, link.XDPDriverMode, inputtest.BuildXDPFilter(inputtest.BuildReturn(inputtest.XDPDrop)))
	f := openFixture(t, Config{Interface: receiverName})
	f.source.kind = "device"
	f.checkDriverDrops(f.attachment, 0)
	assertComplete(t, f.measureEpoch(testEpoch+2, 1, sendPlainFrames(t, senderName, 100)), 100)
	// The comparison with the interface's counters tolerates these few.
	if measurement := f.measureEpoch(testEpoch+4, 1, sendPairs(t, senderName, 7)); measurement.LostPackets != 7 || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected 7 lost packets", measurement.Totals)
	}
}

func TestDriverStatisticsNeedACountOfDrops(t *testing.T) {
	for name, expected := range map[string]bool{
		"rx_xdp_drop": true, "queue_0_rx_xdp_drop": true, "Rx ring  0 XDP drops": true, "Queue[0] XdpDrop": true,
		"rx_xdp_tx": false, "xdp_tx_drops": false, "rx_xdp_redirect": false, "rx_dropped": false,
	} {
		if _, actual := sumConsumedPackets(map[string]int64{name: 1}); actual != expected {
			t.Errorf("%q counts XDP's drops: %t, expected %t", name, actual, expected)
		}
	}
}
