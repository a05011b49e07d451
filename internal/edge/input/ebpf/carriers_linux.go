package ebpf

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// tunnelKinds are the link types of the kernel's tunnels that can be captured, apart from WireGuard.
var tunnelKinds = []string{"bareudp", "erspan", "geneve", "gretap", "gtp", "ip6erspan", "ip6gretap", "ovpn", "ovpn-dco", "vxlan", "xfrm"}

// checkOverlap refuses interfaces of which one carries the packets of another, such as a
// bond and its member, or a VLAN and its parent, or may do so. It takes the interfaces' indexes.
func (t *topology) checkOverlap(indexes []int) error {
	if len(indexes) < 2 {
		return nil
	}
	for position, index := range indexes {
		others := slices.Delete(slices.Clone(indexes), position, position+1)
		findOther := func(devices []*stackedDevice) string {
			for _, device := range devices {
				if slices.Contains(others, device.Attrs().Index) {
					return device.Attrs().Name
				}
			}
			return ""
		}
		stack, err := t.listCarriers(index)
		if err != nil {
			return err
		}
		if other := findOther(stack); other != "" {
			return fmt.Errorf("%w: %q and %q carry the same packets, which would count twice", ErrInterface, stack[0].Attrs().Name, other)
		}
		for _, device := range stack {
			if !hasUnknownCarrier(device.Link) {
				continue
			}
			if other := findOther(t.listPossibleCarriers(device.Attrs().Index)); other != "" {
				return fmt.Errorf("%w: the packets of %q may count twice, because the kernel does not state which interface carries the tunnel %q, and %q may do so",
					ErrInterface, stack[0].Attrs().Name, device.Attrs().Name, other)
			}
		}
	}
	return nil
}

// listCarriers is listStack with the devices that take a route query for each peer of a tunnel to find.
func (t *topology) listCarriers(index int) ([]*stackedDevice, error) {
	stack := t.listStack(index)
	for position := 0; position < len(stack); position++ {
		var underlays []int
		var err error
		if tunnel, isVXLAN := stack[position].Link.(*netlink.Vxlan); isVXLAN && tunnel.NetNsID < 0 && !t.isInVRF(tunnel.VtepDevIndex) {
			underlays, err = t.findForwardingUnderlays(tunnel)
		} else if stack[position].Type() == "wireguard" {
			underlays, err = findWireGuardUnderlays(stack[position].Attrs().Index)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: find the interfaces that carry %q: %w", ErrInterface, stack[position].Attrs().Name, err)
		}
		for _, underlay := range underlays {
			if !containsDevice(stack, underlay) {
				stack = append(stack, t.listStack(underlay)...)
			}
		}
	}
	return stack, nil
}

// isInVRF reports whether a socket that is bound to the device with the given index has its own routing table.
func (t *topology) isInVRF(index int) bool {
	link := t.links[index]
	return link != nil && (link.Type() == "vrf" || t.isInVRF(link.Attrs().MasterIndex))
}

func containsDevice(stack []*stackedDevice, index int) bool {
	return slices.ContainsFunc(stack, func(device *stackedDevice) bool { return device.Attrs().Index == index })
}

// hasUnknownCarrier reports whether link is a tunnel of this network namespace that states neither a device nor its remotes.
func hasUnknownCarrier(link netlink.Link) bool {
	if !slices.Contains(tunnelKinds, link.Type()) || link.Attrs().NetNsID >= 0 || link.Attrs().ParentIndex != 0 {
		return false
	}
	if tunnel, isVXLAN := link.(*netlink.Vxlan); isVXLAN {
		return tunnel.FlowBased // The kernel ignores dev in that mode.
	}
	_, remote := getEndpoints(link)
	return !remote.IsValid()
}

// listPossibleCarriers returns the stacks of the devices that a route of the tunnel with the given index can use.
// A route uses no port of a bridge or bond, and no device above the tunnel.
func (t *topology) listPossibleCarriers(tunnelIndex int) (carriers []*stackedDevice) {
	for index, link := range t.links {
		master := t.links[link.Attrs().MasterIndex]
		isPort := master != nil && (master.Type() == "bridge" || master.Type() == "bond")
		if isPort || link.Attrs().Flags&net.FlagLoopback != 0 || hasUnknownCarrier(link) {
			continue
		}
		if stack := t.listStack(index); !containsDevice(stack, tunnelIndex) {
			carriers = append(carriers, stack...)
		}
	}
	return carriers
}

// getEndpoints returns the addresses of a tunnel. Each is nil or invalid if link does not state it.
func getEndpoints(link netlink.Link) (local net.IP, remote netip.Addr) {
	var encoded net.IP
	switch tunnel := link.(type) {
	case *netlink.Vxlan:
		local, encoded = tunnel.SrcAddr, tunnel.Group
	case *netlink.Geneve:
		encoded = tunnel.Remote
	case *netlink.Gretap:
		local, encoded = tunnel.Local, tunnel.Remote
	}
	if !encoded.IsUnspecified() {
		remote, _ = netip.AddrFromSlice(encoded)
	}
	return local, remote.Unmap()
}

// findUnderlays returns the device that a tunnel is bound to, or else those of the route to its remote
// address. It is empty if the tunnel has neither, or if its socket is in another network namespace.
func findUnderlays(link netlink.Link) []int {
	if link.Attrs().NetNsID >= 0 {
		return nil
	}
	if tunnel, isVXLAN := link.(*netlink.Vxlan); isVXLAN && tunnel.VtepDevIndex != 0 {
		return []int{tunnel.VtepDevIndex}
	}
	local, remote := getEndpoints(link)
	if !remote.IsValid() {
		return nil
	}
	indexes, _ := findRouteDevices([]netip.Addr{remote}, local, 0) // The next boundary repeats a query that has failed.
	return indexes
}

// forwardingRemotes holds where the entries of one forwarding database send packets.
type forwardingRemotes struct {
	// addresses are those of the entries that name no device. deviceIndexes are those of the others.
	addresses     []netip.Addr
	deviceIndexes []int
	// idleAddresses replaces addresses for the entries that isIdleEntry selects.
	idleAddresses []netip.Addr
	hasNexthop    bool
}

// findForwardingUnderlays returns the devices that lead to the remotes in the forwarding database of tunnel.
func (t *topology) findForwardingUnderlays(tunnel *netlink.Vxlan) (_ []int, err error) {
	if t.remotes == nil {
		if t.remotes, err = readForwardingRemotes(); err != nil {
			return nil, err
		}
	}
	remotes := t.remotes[tunnel.Index]
	if remotes == nil {
		return nil, nil
	}
	addresses := remotes.addresses
	// Without learning, a packet that arrives does not refresh its entry.
	if !tunnel.Learning {
		addresses = slices.Concat(addresses, remotes.idleAddresses)
	}
	var gateways []netip.Addr
	if remotes.hasNexthop {
		if gateways, err = listForwardingGateways(); err != nil {
			return nil, err
		}
	}
	indexes, err := findRouteDevices(slices.Concat(addresses, gateways), tunnel.SrcAddr, 0)
	return append(indexes, remotes.deviceIndexes...), err
}

// readForwardingRemotes returns the remotes of each device, by index. netlink.Neigh lacks an entry's device and nexthop.
func readForwardingRemotes() (map[int]*forwardingRemotes, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETNEIGH, unix.NLM_F_DUMP)
	request.AddData(&netlink.Ndmsg{Family: unix.AF_BRIDGE})
	messages, err := retryDump(func() ([][]byte, error) { return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEIGH) })
	if err != nil {
		return nil, fmt.Errorf("list forwarding entries: %w", err)
	}
	const indexOffset = 4 // in struct ndmsg
	result := map[int]*forwardingRemotes{}
	for _, message := range messages {
		attributes, err := nl.ParseRouteAttrAsMap(message[unix.SizeofNdMsg:])
		if err != nil {
			return nil, err
		}
		index := int(binary.NativeEndian.Uint32(message[indexOffset:]))
		if result[index] == nil {
			result[index] = new(forwardingRemotes)
		}
		remotes := result[index]
		remotes.hasNexthop = remotes.hasNexthop || attributes[netlink.NDA_NH_ID].Value != nil
		if device := attributes[netlink.NDA_IFINDEX].Value; len(device) == 4 {
			remotes.deviceIndexes = append(remotes.deviceIndexes, int(binary.NativeEndian.Uint32(device)))
		} else if address, isValid := netip.AddrFromSlice(attributes[netlink.NDA_DST].Value); isValid && !address.IsUnspecified() {
			if isIdleEntry(message, attributes[netlink.NDA_CACHEINFO].Value) {
				remotes.idleAddresses = append(remotes.idleAddresses, address)
			} else {
				remotes.addresses = append(remotes.addresses, address)
			}
		}
	}
	return result, nil
}

// entryIdleTimeout covers the epoch before a reading of the forwarding databases, and a delay of that reading. Only tests change it.
var entryIdleTimeout = 2 * traffic.EpochDuration

// isIdleEntry reports whether a forwarding entry is learned, and no packet has used it in either direction within entryIdleTimeout.
// Such an entry, as from a stray packet, lasts for minutes. header is its struct ndmsg, and cacheInfo its struct nda_cacheinfo.
func isIdleEntry(header, cacheInfo []byte) bool {
	const stateOffset, flagsOffset, usedOffset, updatedOffset, tickDuration = 8, 10, 4, 8, 10 * time.Millisecond
	if len(cacheInfo) < updatedOffset+4 || binary.NativeEndian.Uint16(header[stateOffset:]) != unix.NUD_REACHABLE || header[flagsOffset]&unix.NTF_EXT_LEARNED != 0 {
		return false
	}
	tickCount := min(binary.NativeEndian.Uint32(cacheInfo[usedOffset:]), binary.NativeEndian.Uint32(cacheInfo[updatedOffset:]))
	return time.Duration(tickCount)*tickDuration > entryIdleTimeout
}

// listForwardingGateways returns the addresses of all nexthops that a forwarding entry can use.
func listForwardingGateways() (addresses []netip.Addr, _ error) {
	const forwardingFlag = 11 // NHA_FDB
	request := nl.NewNetlinkRequest(unix.RTM_GETNEXTHOP, unix.NLM_F_DUMP)
	request.AddRawData(slices.Concat(make([]byte, unix.SizeofNhmsg), nl.NewRtAttr(forwardingFlag, nil).Serialize()))
	messages, err := retryDump(func() ([][]byte, error) { return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEXTHOP) })
	if err != nil {
		return nil, fmt.Errorf("list nexthops: %w", err)
	}
	for _, message := range messages {
		attributes, err := nl.ParseRouteAttrAsMap(message[unix.SizeofNhmsg:])
		if err != nil {
			return nil, err
		}
		_, isForwarding := attributes[forwardingFlag]
		if address, isValid := netip.AddrFromSlice(attributes[unix.NHA_GATEWAY].Value); isValid && isForwarding {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// findRouteDevices returns the distinct devices of all paths to addresses, for packets with the firewall mark
// and the address source, which may be nil. Without a route, no device carries the packets.
func findRouteDevices(addresses []netip.Addr, source net.IP, mark uint32) (indexes []int, _ error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	for _, address := range slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare)) {
		options := netlink.RouteGetOptions{Mark: mark, FIBMatch: true}
		if (source.To4() != nil) == address.Is4() {
			options.SrcAddr = source
		}
		routes, _ := handle.RouteGetWithOptions(address.AsSlice(), &options)
		// The table's entry lists every path. It has none if it refers to a nexthop by ID alone, and
		// that of a local address has the wrong device. The kernel refuses a source that the host lacks.
		if len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST || routes[0].LinkIndex == 0 && routes[0].MultiPath == nil {
			if options.FIBMatch = false; len(routes) == 0 {
				options.SrcAddr = nil
			}
			routes, _ = handle.RouteGetWithOptions(address.AsSlice(), &options)
		}
		for _, route := range routes {
			for _, path := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex}) {
				if path.LinkIndex != 0 && !slices.Contains(indexes, path.LinkIndex) {
					indexes = append(indexes, path.LinkIndex)
				}
			}
		}
	}
	return indexes, nil
}
