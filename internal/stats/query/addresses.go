package query

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// extractAddressMask returns the prefix lengths by which a request counts dst_addr, and the request
// without them. A ranking states them as PrefixLength and IPv6PrefixLength, and a count in its keys.
func (r Request) extractAddressMask() (mask traffic.AddressMask, _ Request, _ error) {
	index := slices.Index(r.Dimension.Fields(), traffic.DstAddr.Fields()[0])
	if index < 0 || r.resolution != nil && r.resolution.isFieldless {
		return mask, r, nil
	}
	if len(r.Keys) == 0 {
		if r.PrefixLength < 0 || r.PrefixLength > 32 || r.IPv6PrefixLength < 0 || r.IPv6PrefixLength > 128 {
			return mask, r, NewBadRequest("prefix lengths are %d and %d, outside [1, 32] for IPv4 or [1, 128] for IPv6", r.PrefixLength, r.IPv6PrefixLength)
		}
		mask = traffic.AddressMask{IPv4HostBits: uint8((32 - r.PrefixLength) % 32), IPv6HostBits: uint8((128 - r.IPv6PrefixLength) % 128)}
		r.PrefixLength, r.IPv6PrefixLength = 0, 0
		return mask, r, nil
	}
	r.Keys = slices.Clone(r.Keys)
	// firstKeys has the first key of each address length.
	firstKeys := map[int]netip.Prefix{}
	for position, key := range r.Keys {
		texts, err := r.Dimension.SplitKey(key)
		if err != nil {
			continue // planCount reports it.
		}
		prefix, err := netip.ParsePrefix(texts[index])
		if address, addressErr := netip.ParseAddr(texts[index]); addressErr == nil {
			prefix = netip.PrefixFrom(address, address.BitLen())
		} else if err != nil {
			continue
		}
		addressBits := prefix.Addr().BitLen()
		if first, exists := firstKeys[addressBits]; exists && first.Bits() != prefix.Bits() {
			return mask, r, NewBadRequest("keys %s and %s of %s have different lengths; count each length by itself", first, prefix, traffic.DstAddr)
		}
		if firstKeys[addressBits] = prefix; prefix.Addr().Is4() {
			mask.IPv4HostBits = uint8(addressBits - prefix.Bits())
		} else {
			mask.IPv6HostBits = uint8(addressBits - prefix.Bits())
		}
		texts[index] = prefix.Masked().Addr().String()
		r.Keys[position] = strings.Join(texts, traffic.FieldSeparator)
	}
	return mask, r, nil
}

// appendPrefixLengths turns the dst_addr of each key of answer, which was counted under mask, into its prefix.
func appendPrefixLengths(answer *Answer, mask traffic.AddressMask) {
	index := slices.Index(answer.Dimension.Fields(), traffic.DstAddr.Fields()[0])
	for result := range answer.ScanResults {
		texts, _ := answer.Dimension.SplitKey(result.Key) // The answer has formatted it.
		address, err := netip.ParseAddr(texts[index])
		hostBits := mask.IPv6HostBits
		if address.Is4() {
			hostBits = mask.IPv4HostBits
		}
		if err == nil && hostBits > 0 {
			texts[index] = netip.PrefixFrom(address, address.BitLen()-int(hostBits)).String()
			result.Key = strings.Join(texts, traffic.FieldSeparator)
		}
	}
}

// CountPrefixes answers request through count, which must count each dst_addr as mask leaves it.
func CountPrefixes(request Request, count func(mask traffic.AddressMask, request Request) (*Answer, error)) (*Answer, error) {
	mask, request, err := request.extractAddressMask()
	if err != nil {
		return nil, err
	}
	answer, err := count(mask, request)
	if err == nil && mask != (traffic.AddressMask{}) {
		appendPrefixLengths(answer, mask)
	}
	return answer, err
}
