package ebpf

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// tunnelKinds are the link types of the kernel's tunnels.
var tunnelKinds = []string{
	"amt", "bareudp", "erspan", "geneve", "gre", "gretap", "gtp", "ip6erspan", "ip6gre", "ip6gretap", "ip6tnl", "ipip",
	"ovpn", "ovpn-dco", "pfcp", "sit", "vti", "vti6", "vxlan", "wireguard", "xfrm",
}

// checkOverlap refuses interfaces of which one carries the packets of another, such as a bond and its member, or a
// VLAN and its parent. A tunnel's packets can arrive on any interface, so unless areDistinct is set, it also refuses
// a tunnel beside any other interface. It takes the interfaces' indexes.
func (t *topology) checkOverlap(indexes []int, areDistinct bool) (err error) {
	if len(indexes) < 2 {
		return nil
	}
	for position, index := range indexes {
		others := slices.Delete(slices.Clone(indexes), position, position+1)
		stack := t.listStack(index)
		for _, device := range stack {
			name := device.Attrs().Name
			if slices.Contains(others, device.Attrs().Index) {
				return fmt.Errorf("%w: %q and %q carry the same packets, which would count twice; list only one", ErrInterface, stack[0].Attrs().Name, name)
			}
			if !areDistinct && err == nil && device.isTunnel() {
				err = fmt.Errorf(`%w: the packets of the tunnel %q count twice if another listed interface carries them; `+
					`if none does, set "distinct_interfaces: true" under capture (--distinct-interfaces)`, ErrInterface, name)
			}
		}
	}
	return err
}

// isTunnel reports whether d may encapsulate its packets. An unlisted TAP device is taken for a guest's port of a bridge.
func (d *stackedDevice) isTunnel() bool {
	return slices.Contains(tunnelKinds, d.Type()) || d.Type() == "tuntap" && d.upper == nil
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
	return findRouteDevices(remote, local)
}

// findRouteDevices returns the distinct devices of all paths to address, for packets from
// source, which may be nil. Without a route, no device carries the packets.
func findRouteDevices(address netip.Addr, source net.IP) (indexes []int) {
	options := netlink.RouteGetOptions{FIBMatch: true}
	if (source.To4() != nil) == address.Is4() {
		options.SrcAddr = source
	}
	routes, _ := netlink.RouteGetWithOptions(address.AsSlice(), &options) // The next boundary repeats a query that has failed.
	// The table's entry lists every path. It has none if it refers to a nexthop by ID alone, and
	// that of a local address has the wrong device. The kernel refuses a source that the host lacks.
	if len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST || routes[0].LinkIndex == 0 && routes[0].MultiPath == nil {
		if options.FIBMatch = false; len(routes) == 0 {
			options.SrcAddr = nil
		}
		routes, _ = netlink.RouteGetWithOptions(address.AsSlice(), &options)
	}
	for _, route := range routes {
		for _, path := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex}) {
			if path.LinkIndex != 0 && !slices.Contains(indexes, path.LinkIndex) {
				indexes = append(indexes, path.LinkIndex)
			}
		}
	}
	return indexes
}
