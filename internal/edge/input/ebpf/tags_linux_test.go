package ebpf

import (
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This runs on a kernel without VLANs too.
func TestMeasuresTagsOfVLANsAndTheirParents(t *testing.T) {
	above := func(parentIndex int) netlink.LinkAttrs {
		return netlink.LinkAttrs{ParentIndex: parentIndex, NetNsID: -1}
	}
	links := map[int]netlink.Link{
		1: &netlink.Veth{LinkAttrs: above(2)},
		2: &netlink.Vlan{LinkAttrs: above(1), ReorderHdr: new(true)},
		3: &netlink.Vlan{LinkAttrs: above(2), ReorderHdr: new(true)},
		4: &netlink.Macvlan{LinkAttrs: above(2)},
		5: &netlink.Vlan{LinkAttrs: above(1), ReorderHdr: new(false)},
		6: &netlink.Vlan{LinkAttrs: netlink.LinkAttrs{ParentIndex: 2, NetNsID: 0}, ReorderHdr: new(true)},
	}
	for index, expected := range map[int]uint64{1: 0, 2: 4, 3: 8, 4: 4, 5: 0, 6: 4} {
		if actual, err := measureHiddenTags(index, func(index int) (netlink.Link, error) { return links[index], nil }); err != nil || actual != expected {
			t.Errorf("interface %d has %d bytes of tags, %v, expected %d", index, actual, err, expected)
		}
	}
}

// The test treats a veth as a VLAN device.
func TestHiddenTagsCountInTotalsAndSamples(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.consumer.tagBytes.Store(vlanTagBytes)
	measurement := f.measure(1, func() {
		sendPlainFrames(t, senderName, 50)()
		f.run(t, plainFrame, 29, 1) // The buffer has two segments, of 71 bytes each.
	})
	assertExact(t, measurement, portCounts{53: inputtest.Counts{Packets: 52, Bytes: 50*104 + 2*75}})
	if expected := f.device.maxPacketBytes + vlanTagBytes; measurement.MaxPacketBytes != expected {
		t.Errorf("MaxPacketBytes = %d, expected %d", measurement.MaxPacketBytes, expected)
	}
}

// No packet that the host sends to a bridge without ports is on the wire. The test treats the bridge as a VLAN device.
func TestExcessOfBridgeWithoutPortsIncludesHiddenTags(t *testing.T) {
	runCommands(t, "ip link add bridge0 up type bridge mcast_snooping 0")
	f := openFixture(t, Config{Interface: "bridge0", Direction: traffic.EgressOnly})
	f.consumer.tagBytes.Store(vlanTagBytes)
	measurement := f.measure(1, func() { sendDroppableFrames(t, "bridge0", 500) })
	if measurement.ExcessPackets != 500 || measurement.ExcessBytes != 500*104 {
		t.Errorf("totals are %+v, expected an excess of 500 packets of 104 bytes", measurement.Totals)
	}
}
