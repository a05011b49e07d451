package ebpf

import (
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// recordInterruptedReading takes a reading whose dump of the links, which follows the read of /proc/net/dev, calls dump.
func (f *fixture) recordInterruptedReading(dump func() ([]netlink.Link, error)) {
	f.linkCache.links = nil
	defer func() { dumpLinks = netlink.LinkList }()
	dumpLinks = func() ([]netlink.Link, error) {
		dumpLinks = netlink.LinkList
		return dump()
	}
	f.recordReadings(false)
}

// A port that /proc/net/dev lacked discarded the audit of the whole epoch.
func TestAuditSurvivesPortChangeDuringAReading(t *testing.T) {
	for name, commands := range map[string]string{
		"added":   "ip link add added type veth peer name guest; ip link set added master bridge0",
		"renamed": "ip link set brief name renamed",
	} {
		t.Run(name, func(t *testing.T) {
			createBridge(t)
			runCommands(t, "ip link add idle type veth peer name brief; ip link set brief master bridge0")
			f := openFixture(t, Config{Interface: "bridge0"})
			assertUnseen(t, f.measure(1, func() {
				sendPlainFrames(t, senderName, 500)()
				f.recordInterruptedReading(func() ([]netlink.Link, error) {
					runCommands(t, commands)
					return netlink.LinkList()
				})
			}), 500)
		})
	}
}

// The cached links still have a port that is being deleted. /proc/net/dev lacks it, or shows no received packets.
func TestAuditSurvivesDeletionThatIsUnderWay(t *testing.T) {
	for name, line := range map[string]string{"unlisted": "", "detached": "brief: 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n"} {
		t.Run(name, func(t *testing.T) {
			createBridge(t)
			inputtest.CreateVethPair(t, "brief", "guest")
			inputtest.RunIP(t, "link set brief master bridge0")
			sendPlainFrames(t, "guest", 700)()
			f := openFixture(t, Config{Interface: "bridge0"})
			assertUnseen(t, f.measure(1, func() {
				sendPlainFrames(t, senderName, 500)()
				sendPlainFrames(t, "guest", 200)()
				links, err := f.linkCache.list()
				testkit.RequireNoError(t, err)
				runCommands(t, "ip link delete brief")
				testkit.RequireNoError(t, f.netDev.read())
				current := f.readProgram(f.attachment)
				current.Interface, err = f.accumulatePorts(&netDevFile{content: append([]byte(line), f.netDev.content...)}, links, &f.linkCache)
				testkit.RequireNoError(t, err)
				f.Audit.record(current, 0)
			}), 700)
		})
	}
}

func TestAuditSurvivesRenameOfTheInterface(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	attachFloodFilter(t)
	measurement := f.measure(1, func() {
		sendPairs(t, senderName, 200)()
		runCommands(t, "ip link set receiver down; ip link set receiver name other")
		f.recordReadings(false)
		runCommands(t, "ip link set other name receiver; ip link set receiver up")
	})
	if measurement.LostPackets != 200 || measurement.Missing != "" {
		t.Errorf("totals are %+v, expected 200 lost packets", measurement.Totals)
	}
}

func TestFailedComparisonMarksTheEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		interfaceName string
		injectFault   func(*fixture)
	}{
		"failed dump": {"bridge0", func(f *fixture) {
			f.recordInterruptedReading(func() ([]netlink.Link, error) { return nil, unix.ENOMEM })
		}},
		"counter reset": {receiverName, func(f *fixture) { f.InterfaceCounters[receiverName] = volume{1000, 100_000} }},
	} {
		t.Run(name, func(t *testing.T) {
			createBridge(t)
			f := openFixture(t, Config{Interface: test.interfaceName})
			if measurement := f.measure(1, func() { test.injectFault(f) }); measurement.Missing != traffic.ReasonDeadInput {
				t.Errorf("totals are %+v, expected dead_input", measurement.Totals)
			}
			assertComplete(t, f.measureEpoch(testEpoch+3, 1, func() {}), 0)
		})
	}
}

func TestStackOmitsDeviceThatIsDeletedAfterTheDump(t *testing.T) {
	createBridge(t)
	inputtest.RunIP(t, "link add upper link bridge0 type macvlan")
	var cache linkCache
	defer cache.close()
	devices, err := readTopology(&cache, traffic.Egress)
	testkit.RequireNoError(t, err)
	runCommands(t, "ip link delete port")
	_, err = devices.readStack(inputtest.FindIndex(t, "upper"))
	testkit.RequireNoError(t, err)
}
