package traffic

import (
	"encoding/binary"
	"net/netip"
)

// Family is an IP version. The zero Family marks the absence of an address.
type Family uint8

// The address families.
const (
	IPv4 Family = iota + 1
	IPv6
)

// Address is an IP address as integers. Unlike netip.Addr it holds no pointer, so
// the packet path stores it without a write barrier.
type Address struct {
	// Words holds the address bits from the most significant, padded with zeros.
	Words  [2]uint64
	Family Family
}

// AddressFrom converts address. An IPv4-mapped IPv6 address remains IPv6.
func AddressFrom(address netip.Addr) (converted Address) {
	switch {
	case address.Is4():
		octets := address.As4()
		converted.SetIPv4(octets[:])
	case address.Is6():
		octets := address.As16()
		converted.SetIPv6(octets[:])
	}
	return converted
}

// SetIPv4 sets a to the address in the first 4 octets. It stores in place, because a copy
// of a returned Address would wait for the stores that built it.
func (a *Address) SetIPv4(octets []byte) {
	a.Words[0] = uint64(binary.BigEndian.Uint32(octets)) << 32
	a.Words[1] = 0
	a.Family = IPv4
}

// SetIPv6 is SetIPv4 for the first 16 octets.
func (a *Address) SetIPv6(octets []byte) {
	a.Words[0] = binary.BigEndian.Uint64(octets)
	a.Words[1] = binary.BigEndian.Uint64(octets[8:])
	a.Family = IPv6
}

// AddressMask shortens addresses to their prefixes. The zero value keeps them whole.
type AddressMask struct{ IPv4HostBits, IPv6HostBits uint8 }

// Apply clears the host bits of address.
func (m AddressMask) Apply(address *Address) {
	hostBits := int(m.IPv6HostBits)
	if address.Family == IPv4 {
		hostBits = 96 + int(m.IPv4HostBits)
	}
	address.Words[0] &^= 1<<max(hostBits-64, 0) - 1
	address.Words[1] &^= 1<<min(hostBits, 64) - 1
}

// ApplyToValue is Apply for a value of dst_addr.
func (m AddressMask) ApplyToValue(value *Value) {
	hostBits := int(min(m.IPv4HostBits, 32))
	if value.IsIPv6 {
		hostBits = int(m.IPv6HostBits)
	}
	value.High &^= 1<<max(hostBits-64, 0) - 1
	value.Low &^= 1<<min(hostBits, 64) - 1
}
