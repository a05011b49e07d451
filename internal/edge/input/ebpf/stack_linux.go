package ebpf

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// memberFrameRate is the most LACP frames a second that IEEE 802.1AX allows on one member of a bond.
// It also covers the untagged learning frames of the other modes.
const memberFrameRate = 3

// portFrameRate is the BPDUs a second on one port of a bridge, at the shortest hello time.
const portFrameRate = 1

// deviceCounts holds one cumulative counter of several devices, by index.
type deviceCounts map[int]int64

// sumSince returns the growth of the counters. One that has fallen has restarted at 0.
func (c deviceCounts) sumSince(earlier deviceCounts) (sum int64) {
	for index, count := range c {
		if sum += count; count >= earlier[index] {
			sum -= earlier[index]
		}
	}
	return sum
}

// stackReading holds what the devices beneath an interface add to the difference between its
// program and its counters, at one time.
type stackReading struct {
	// Backlog is the buffers in the qdiscs between the program and the counters.
	Backlog volume
	// EarlyDrops are buffers that the counters lack. LateDrops are those that the counters may
	// include: a VLAN counts a packet as sent once its parent has queued it.
	EarlyDrops, LateDrops deviceCounts
	// InactiveMemberPackets are copies that a bond counts and discards before the program.
	InactiveMemberPackets deviceCounts
	// ControlFrameRate is the most frames a second that a bond's members or a bridge's ports exchange by themselves.
	ControlFrameRate float64
	// CountsFloodedCopies is set if the counters include a broadcast once for each port or remote, and the program sees it once.
	CountsFloodedCopies bool
	Counting            countingRule
}

// isBeforeCounters reports whether a packet leaves the qdisc of d before the counters of
// counterSource count it. A bond's counters are the sum of its members'.
func (d *stackedDevice) isBeforeCounters() bool {
	return d.upper == nil || d.isBridgePort() || d.upper.isBeforeCounters() && (d.upper.Type() == "bond" || d.Type() == "ifb")
}

// isBridgePort reports whether d is a port of the captured interface.
func (d *stackedDevice) isBridgePort() bool {
	return d.upper != nil && d.upper.upper == nil && d.upper.Type() == "bridge"
}

// readStack returns the reading of the interface with the given index. A device that was deleted after t was listed is no error.
func (t *topology) readStack(interfaceIndex int) (_ *stackReading, err error) {
	r := &stackReading{EarlyDrops: deviceCounts{}, LateDrops: deviceCounts{}, InactiveMemberPackets: deviceCounts{}}
	for _, device := range t.listStack(interfaceIndex) {
		attributes := device.Attrs()
		queue := t.rootQueues[attributes.Index]
		if !device.isBeforeCounters() {
			if t.direction == traffic.Egress {
				current, err := netlink.LinkByIndex(attributes.Index)
				if isLinkNotFound(err) {
					continue
				} else if err != nil {
					return nil, fmt.Errorf("read the statistics of %q: %w", attributes.Name, err)
				}
				r.LateDrops[attributes.Index] = int64(queue.Drops) + int64(cmp.Or(current.Attrs().Statistics, new(netlink.LinkStatistics)).TxDropped)
			}
			continue
		}
		r.Backlog = r.Backlog.add(volume{int64(queue.Qlen), int64(queue.Backlog)})
		r.EarlyDrops[attributes.Index] = int64(queue.Drops)
		if kind := device.Type(); t.direction == traffic.Egress && (kind == "bridge" || kind == "vxlan") {
			r.CountsFloodedCopies = true
		}
		if device.Type() == "bridge" {
			if hasSTP, err := readSTPState(attributes.Index); err != nil && !isLinkNotFound(err) {
				return nil, fmt.Errorf("read the STP state of %q: %w", attributes.Name, err)
			} else if hasSTP {
				r.ControlFrameRate += portFrameRate * float64(len(t.lowerIndexes[attributes.Index]))
			}
		}
		bond, isBond := device.Link.(*netlink.Bond)
		if !isBond {
			continue
		}
		frameRate := memberFrameRate + t.computeLearningFrameRate(bond)
		if bond.ArpInterval > 0 {
			frameRate += float64(max(len(bond.ArpIpTargets), 1)) * 1000 / float64(bond.ArpInterval)
		}
		r.ControlFrameRate += frameRate * float64(len(t.lowerIndexes[attributes.Index]))
		if t.direction == traffic.Ingress {
			if r.InactiveMemberPackets[attributes.Index], err = readUnhandledCount(attributes.Index); err != nil && !isLinkNotFound(err) {
				return nil, fmt.Errorf("read the statistics of %q: %w", attributes.Name, err)
			}
		}
	}
	return r, nil
}

// computeLearningFrameRate returns the frames a second that each member of bond sends for the VLANs and macvlans above it.
func (t *topology) computeLearningFrameRate(bond *netlink.Bond) float64 {
	if t.direction != traffic.Egress || bond.Mode != netlink.BOND_MODE_BALANCE_TLB && bond.Mode != netlink.BOND_MODE_BALANCE_ALB {
		return 0
	}
	upperCount := 0
	for index, link := range t.links {
		if slices.Contains([]string{"vlan", "macvlan", "macvtap"}, link.Type()) &&
			slices.ContainsFunc(t.listStack(index), func(lower *stackedDevice) bool { return lower.Attrs().Index == bond.Index }) {
			upperCount++
		}
	}
	return float64(upperCount) / float64(max(bond.LpInterval, 1))
}

// readUnhandledCount returns rx_nohandler, which neither /proc/net/dev nor netlink.LinkStatistics has.
func readUnhandledCount(interfaceIndex int) (int64, error) {
	const fieldOffset = 23 * 8 // in struct rtnl_link_stats64
	statistics, err := readLinkAttribute(interfaceIndex, unix.IFLA_STATS64)
	if len(statistics) < fieldOffset+8 {
		return 0, err
	}
	return int64(binary.NativeEndian.Uint64(statistics[fieldOffset:])), nil
}

// readSTPState reports whether a bridge runs a spanning tree, which netlink.Bridge does not state.
func readSTPState(interfaceIndex int) (isEnabled bool, err error) {
	state, err := readLinkAttribute(interfaceIndex, unix.IFLA_LINKINFO, unix.IFLA_INFO_DATA, unix.IFLA_BR_STP_STATE)
	return len(state) == 4 && binary.NativeEndian.Uint32(state) != 0, err
}

// readLinkAttribute is querySocket.readLinkAttribute on a socket of its own.
func readLinkAttribute(interfaceIndex int, path ...uint16) ([]byte, error) {
	socket := querySocket{protocol: unix.NETLINK_ROUTE}
	defer socket.close()
	return socket.readLinkAttribute(interfaceIndex, path...)
}
