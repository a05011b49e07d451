package ebpf

import (
	"errors"
	"math"
	"net"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestQueryIgnoresEarlierReplies(t *testing.T) {
	inputtest.CreateVethPair(t, senderName, receiverName)
	socket := querySocket{protocol: unix.NETLINK_ROUTE}
	defer socket.close()
	checkNames := func(after string) {
		for _, name := range []string{senderName, receiverName} {
			device, err := net.InterfaceByName(name)
			testkit.RequireNoError(t, err)
			if actual, err := socket.readLinkAttribute(device.Index, unix.IFLA_IFNAME); err != nil || unix.ByteSliceToString(actual) != name {
				t.Errorf("after %s, the name of interface %d is %q, %v, expected %q", after, device.Index, actual, err, name)
			}
		}
	}
	checkNames("no query")
	if _, err := socket.readLinkAttribute(math.MaxInt32, unix.IFLA_IFNAME); !errors.Is(err, unix.ENODEV) {
		t.Errorf("the query of an absent interface returned %v, expected ENODEV", err)
	}
	checkNames("an error")
	if first, err := socket.query(unix.RTM_GETLINK, unix.NLM_F_DUMP, nl.NewIfInfomsg(unix.AF_UNSPEC)); err != nil || first == nil {
		t.Errorf("the dump of interfaces returned %v, %v, expected a message", first, err)
	}
	checkNames("a dump")
}
