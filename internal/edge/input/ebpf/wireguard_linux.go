package ebpf

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// findWireGuardUnderlays returns the devices of the routes to the peers of the WireGuard interface with the given index.
func findWireGuardUnderlays(index int) ([]int, error) {
	request, err := newWireGuardRequest(unix.WG_CMD_GET_DEVICE, unix.NLM_F_DUMP, index)
	if err != nil {
		return nil, err
	}
	messages, err := retryDump(func() ([][]byte, error) { return request.Execute(unix.NETLINK_GENERIC, 0) })
	// The kernel offers no dump without the private and preshared keys.
	defer func() {
		for _, message := range messages {
			clear(message)
		}
	}()
	if err != nil {
		return nil, err
	}
	return findPeerRoutes(messages)
}

func newWireGuardRequest(command uint8, flags, index int) (*nl.NetlinkRequest, error) {
	family, err := netlink.GenlFamilyGet(unix.WG_GENL_NAME)
	if err != nil {
		return nil, fmt.Errorf("find the netlink family %s: %w", unix.WG_GENL_NAME, err)
	}
	request := nl.NewNetlinkRequest(int(family.ID), flags)
	request.AddData(&nl.Genlmsg{Command: command, Version: unix.WG_GENL_VERSION})
	request.AddData(nl.NewRtAttr(unix.WGDEVICE_A_IFINDEX, nl.Uint32Attr(uint32(index))))
	return request, nil
}

// findPeerRoutes returns the distinct devices of the routes to the endpoints in the dump of a WireGuard interface.
func findPeerRoutes(messages [][]byte) ([]int, error) {
	var addresses []netip.Addr
	// The mark keeps the encrypted packets out of a default route through the tunnel. Only the first message has it.
	var mark uint32
	for _, message := range messages {
		device, err := nl.ParseRouteAttrAsMap(message[nl.SizeofGenlmsg:])
		if err != nil {
			return nil, err
		}
		if encoded := device[unix.WGDEVICE_A_FWMARK].Value; len(encoded) == 4 {
			mark = binary.NativeEndian.Uint32(encoded)
		}
		peers, err := nl.ParseRouteAttr(device[unix.WGDEVICE_A_PEERS|unix.NLA_F_NESTED].Value)
		if err != nil {
			return nil, err
		}
		for _, peer := range peers {
			attributes, err := nl.ParseRouteAttrAsMap(peer.Value)
			if err != nil {
				return nil, err
			}
			// A peer that has not called yet may have no endpoint.
			if address := decodeSocketAddress(attributes[unix.WGPEER_A_ENDPOINT].Value); address.IsValid() {
				addresses = append(addresses, address)
			}
		}
	}
	return findRouteDevices(addresses, nil, mark)
}

// decodeSocketAddress returns the address in a struct sockaddr_in or sockaddr_in6, or else the zero value.
func decodeSocketAddress(encoded []byte) netip.Addr {
	switch len(encoded) {
	case unix.SizeofSockaddrInet4:
		return netip.AddrFrom4([4]byte(encoded[4:]))
	case unix.SizeofSockaddrInet6:
		return netip.AddrFrom16([16]byte(encoded[8:]))
	}
	return netip.Addr{}
}
