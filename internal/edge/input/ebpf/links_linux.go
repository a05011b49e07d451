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
	// message holds an announcement. The kernel discards the rest of a longer one.
	message [4096]byte
}

type directedVolumes [traffic.DirectionCount]volume

type bridgeDirection struct {
	index     int
	direction traffic.Direction
}

// departure holds the counters with which a port entered and left the network namespace. Both are 0 while
// it is there. The final received packets of a deleted veth are 0 too, because they are its peer's sent ones.
type departure struct{ initial, final volume }

// discardOutdated reads the announcements since its last call.
func (c *linkCache) discardOutdated() (err error) {
	if c.announcements == nil {
		if c.announcements, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK); err != nil {
			return fmt.Errorf("watch network interfaces: %w", err)
		}
		c.features, c.removedPortCounts, c.initialCounters = map[int]map[string]bool{}, map[int]int64{}, map[int]directedVolumes{}
		c.departures = map[bridgeDirection]map[int]departure{}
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
			// ENOBUFS reports announcements that did not fit.
			clear(c.initialCounters)
			if clear(c.features); !errors.Is(err, unix.ENOBUFS) {
				return nil
			}
		} else {
			c.recordAnnouncement(c.message[:length])
		}
	}
}

// recordAnnouncement updates removedPortCounts, initialCounters and departures.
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
		for bridge, ports := range c.departures {
			if _, wasPort := ports[index]; wasPort {
				ports[index] = departure{c.initialCounters[index][bridge.direction], counters[bridge.direction]}
			}
		}
		delete(c.initialCounters, index)
	case header.Change == math.MaxUint32 && header.Flags&unix.IFF_UP == 0:
		// The kernel announces all flags as changed when a device enters the namespace.
		c.initialCounters[index] = counters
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

// countRemovedPorts returns a count that has grown, by the last call of list, if a port may have left the bridge.
func (c *linkCache) countRemovedPorts(bridgeIndex int) int64 {
	return c.removedPortCounts[bridgeIndex] + c.removedPortCounts[0]
}

func (c *linkCache) list() (_ []netlink.Link, err error) {
	if err := c.discardOutdated(); err != nil {
		return nil, err
	}
	if c.links == nil {
		if c.links, err = retryDump(netlink.LinkList); err != nil {
			c.links = nil
			return nil, fmt.Errorf("list network interfaces: %w", err)
		}
	}
	return c.links, nil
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
