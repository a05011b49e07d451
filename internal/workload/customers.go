package workload

import (
	"encoding/binary"
	"net/netip"

	"github.com/rivermark/sketchmon/internal/customer"
)

// CustomerPrefix returns the destination prefix of the customer with the given field value.
// The prefixes are in 240.0.0.0/4, which is reserved, so no real traffic matches them.
func CustomerPrefix(id uint32) netip.Prefix {
	const hostBits = 8
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], 240<<24|id<<hostBits)
	return netip.PrefixFrom(netip.AddrFrom4(octets), 32-hostBits)
}

// BuildCustomerMap returns a map whose IDs are the workload's field values.
func (w *Workload) BuildCustomerMap() (*customer.Map, error) {
	builder := customer.NewBuilder(nil)
	for index, name := range w.Customers {
		if err := builder.AddPrefix(CustomerPrefix(uint32(index+1)), name); err != nil {
			return nil, err
		}
	}
	return builder.Build(), nil
}
