package ebpf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// linkCache lists the devices of the network namespace, and does so again only after the kernel has announced
// a change. Their statistics are therefore out of date. See journal/quiet-edge.md. The zero value is ready for use.
type linkCache struct {
	announcements *nl.NetlinkSocket
	// links is nil while it is out of date.
	links []netlink.Link
	// features holds the results of readFeatures that are current, by interface index.
	features map[int]map[string]bool
	// removedPortCounts is by the index of the bridge, or 0 where that is unknown.
	removedPortCounts map[int]int64
	// initialCounters has, by interface index, the counters with which a device came from another namespace.
	initialCounters map[int]directedVolumes
	// departures has the ports that have left each bridge since the last call of takeDepartures, by index.
	departures map[bridgeDirection]map[int]departure
	// peerIndexes pairs the ends of each veth that has both in this namespace.
	peerIndexes map[int]int
	// sentByPeer has, by the index of a veth's end whose deletion is yet to be announced, what the other end had sent.
	sentByPeer map[int]volume
	// hasOverflowed is set when announcements are lost. Its reader clears it.
	hasOverflowed bool
	// message holds an announcement. The kernel discards the rest of a longer one.
	message [4096]byte
}

// announcementBufferBytes, which the kernel doubles, holds the announcements of about 500 containers that stop.
const announcementBufferBytes = 8 << 20

type directedVolumes [traffic.DirectionCount]volume

type bridgeDirection struct {
	index     int
	direction traffic.Direction
}

// departure holds the counters with which a port entered and left the network namespace. Both are 0 while
// it is there. A deleted veth's received packets are its peer's sent ones, and are unknown if that is in another namespace.
type departure struct {
	initial, final volume
	// sent is what the port had sent when it left the namespace.
	sent volume
	// isUnaccounted is set for a deleted veth whose received packets are unknown.
	isUnaccounted bool
}

// discardOutdated reads the announcements since its last call.
func (c *linkCache) discardOutdated() (err error) {
	if c.announcements == nil {
		if c.announcements, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK); err != nil {
			return fmt.Errorf("watch network interfaces: %w", err)
		}
		_ = c.announcements.SetReceiveBufferSize(announcementBufferBytes, true) // An overflow of a smaller buffer is reported too.
		c.features, c.removedPortCounts, c.initialCounters = map[int]map[string]bool{}, map[int]int64{}, map[int]directedVolumes{}
		c.departures, c.peerIndexes, c.sentByPeer = map[bridgeDirection]map[int]departure{}, map[int]int{}, map[int]volume{}
	}
	const indexOffset = unix.SizeofNlMsghdr + 4 // in struct ifinfomsg
	for {
		length, _, err := unix.Recvfrom(c.announcements.GetFd(), c.message[:], unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		c.links = nil
		if delete(c.features, int(binary.NativeEndian.Uint32(c.message[indexOffset:]))); err != nil {
			c.removedPortCounts[0]++
			c.hasOverflowed = c.hasOverflowed || errors.Is(err, unix.ENOBUFS)
			// ENOBUFS reports announcements that did not fit.
			clear(c.initialCounters)
			clear(c.peerIndexes)
			clear(c.sentByPeer)
			if clear(c.features); !errors.Is(err, unix.ENOBUFS) {
				return nil
			}
		} else {
			c.recordAnnouncement(c.message[:length])
		}
	}
}

// recordAnnouncement updates removedPortCounts, initialCounters, departures and the veth pairs.
func (c *linkCache) recordAnnouncement(message []byte) {
	const typeOffset, attributesOffset = 4, unix.SizeofNlMsghdr + unix.SizeofIfInfomsg
	if len(message) < attributesOffset {
		return
	}
	isDeletion := binary.NativeEndian.Uint16(message[typeOffset:]) == unix.RTM_DELLINK
	header := nl.DeserializeIfInfomsg(message[unix.SizeofNlMsghdr:])
	attributes, _ := nl.ParseRouteAttrAsMap(message[attributesOffset:])
	index, counters := int(header.Index), decodeCounters(attributes[unix.IFLA_STATS64].Value)
	switch {
	case isDeletion && header.Family == unix.AF_BRIDGE:
		bridgeIndex := 0
		if len(attributes[unix.IFLA_MASTER].Value) == 4 {
			bridgeIndex = int(binary.NativeEndian.Uint32(attributes[unix.IFLA_MASTER].Value))
		}
		c.removedPortCounts[bridgeIndex]++
		for bridge, ports := range c.departures {
			if bridge.index == bridgeIndex {
				ports[index] = departure{}
			}
		}
	case isDeletion:
		counters[traffic.Ingress] = counters[traffic.Ingress].add(c.sentByPeer[index])
		isMoved := attributes[unix.IFLA_NEW_IFINDEX].Value != nil
		_, isPaired := c.peerIndexes[index]
		isUnaccounted := !isMoved && !isPaired && decodeKind(attributes[unix.IFLA_LINKINFO].Value) == "veth"
		c.removePeer(index, counters[traffic.Egress], isMoved)
		for bridge, ports := range c.departures {
			if _, wasPort := ports[index]; wasPort {
				ports[index] = departure{c.initialCounters[index][bridge.direction], counters[bridge.direction], counters[traffic.Egress], isUnaccounted}
			}
		}
		delete(c.initialCounters, index)
	case header.Change == math.MaxUint32 && header.Flags&unix.IFF_UP == 0:
		// The kernel announces all flags as changed when a device enters the namespace.
		c.initialCounters[index] = counters
	}
	if !isDeletion && header.Family == unix.AF_UNSPEC && len(attributes[unix.IFLA_LINK].Value) == 4 && attributes[unix.IFLA_LINK_NETNSID].Value == nil {
		c.addPeer(decodeKind(attributes[unix.IFLA_LINKINFO].Value), index, int(binary.NativeEndian.Uint32(attributes[unix.IFLA_LINK].Value)))
	}
}

// decodeKind returns the link type in the value of IFLA_LINKINFO.
func decodeKind(linkInfo []byte) string {
	information, _ := nl.ParseRouteAttrAsMap(linkInfo)
	return unix.ByteSliceToString(information[unix.IFLA_INFO_KIND].Value)
}

// addPeer takes a device whose IFLA_LINK, linkIndex, is in this namespace. A veth's is 0 during its creation and deletion.
func (c *linkCache) addPeer(kind string, index, linkIndex int) {
	if kind == "veth" && linkIndex != 0 {
		c.peerIndexes[index], c.peerIndexes[linkIndex] = linkIndex, index
	}
}

// removePeer gives the packets that a deleted end of a veth has sent to the other end, whose deletion the kernel
// announces just before or after. With isMoved, the device has only left the namespace.
func (c *linkCache) removePeer(index int, sent volume, isMoved bool) {
	peerIndex, isPaired := c.peerIndexes[index]
	delete(c.peerIndexes, index)
	delete(c.sentByPeer, index)
	switch {
	case !isPaired:
	case isMoved:
		delete(c.peerIndexes, peerIndex)
	case c.peerIndexes[peerIndex] == index:
		c.sentByPeer[peerIndex] = sent
	default:
		for bridge, ports := range c.departures {
			if port, wasPort := ports[peerIndex]; wasPort && bridge.direction == traffic.Ingress {
				port.final = port.final.add(sent)
				ports[peerIndex] = port
			}
		}
	}
}

// decodeCounters reads a struct rtnl_link_stats64, which begins with rx_packets, tx_packets, rx_bytes and tx_bytes.
func decodeCounters(statistics []byte) directedVolumes {
	if len(statistics) < 4*8 {
		return directedVolumes{}
	}
	readField := func(index int) int64 { return int64(binary.NativeEndian.Uint64(statistics[8*index:])) }
	return directedVolumes{traffic.Ingress: {readField(0), readField(2)}, traffic.Egress: {readField(1), readField(3)}}
}

// takeDepartures returns the ports that have left bridge between its previous call and the last call of list.
func (c *linkCache) takeDepartures(bridge bridgeDirection) map[int]departure {
	ports := c.departures[bridge]
	c.departures[bridge] = map[int]departure{}
	return ports
}

// recordPendingDeletion treats a port whose deletion is under way as removed, so that the next
// call of takeDepartures has its final counters if they are announced by then.
func (c *linkCache) recordPendingDeletion(bridge bridgeDirection, portIndex int) {
	c.removedPortCounts[bridge.index]++
	c.departures[bridge][portIndex] = departure{}
}

// countRemovedPorts returns a count that has grown, by the last call of list, if a port may have left the bridge.
func (c *linkCache) countRemovedPorts(bridgeIndex int) int64 {
	return c.removedPortCounts[bridgeIndex] + c.removedPortCounts[0]
}

// dumpLinks is replaced only by tests.
var dumpLinks = netlink.LinkList

func (c *linkCache) list() ([]netlink.Link, error) {
	if err := c.discardOutdated(); err != nil {
		return nil, err
	}
	if c.links != nil {
		return c.links, nil
	}
	links, err := retryDump(dumpLinks)
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	for _, link := range links {
		if attributes := link.Attrs(); attributes.NetNsID < 0 {
			c.addPeer(link.Type(), attributes.Index, attributes.ParentIndex)
		}
	}
	// The dump waits for a deletion that is under way. A port that links lacks must be in departures
	// already, since a later reading would take it for a new one, and count all its packets again.
	c.links = links
	return links, c.discardOutdated()
}

// findFeatures returns the result of readFeatures, or nil if that fails.
func (c *linkCache) findFeatures(socket int, device counterSource) map[string]bool {
	if c.discardOutdated() != nil {
		return nil
	}
	if c.features[device.index] == nil {
		if features, err := readFeatures(socket, device.name); err == nil {
			c.features[device.index] = features
		}
	}
	return c.features[device.index]
}

func (c *linkCache) close() {
	if c.announcements != nil {
		c.announcements.Close()
	}
}
