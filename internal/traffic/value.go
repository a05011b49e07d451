package traffic

import "cmp"

// Value is the value of one field. The zero Value is None. Only an IPv6 dst_addr sets
// IsIPv6, and has its 128 bits in High and Low. Every other value is the number in Low.
type Value struct {
	High, Low uint64
	IsIPv6    bool
}

// Compare orders values numerically, with IPv6 addresses last.
func (v Value) Compare(other Value) int {
	switch {
	case v.IsIPv6 == other.IsIPv6:
		return cmp.Or(cmp.Compare(v.High, other.High), cmp.Compare(v.Low, other.Low))
	case v.IsIPv6:
		return 1
	default:
		return -1
	}
}

// ValueRange is the values of one field from First to Last, both included.
type ValueRange struct{ First, Last Value }

// NewValueRange returns a range of values that are not IPv6 addresses.
func NewValueRange(first, last uint64) ValueRange {
	return ValueRange{Value{Low: first}, Value{Low: last}}
}

// Contains reports whether value is in the range.
func (r ValueRange) Contains(value Value) bool {
	return r.First.Compare(value) <= 0 && value.Compare(r.Last) <= 0
}

// EncloseRanges returns the narrowest range that contains all of ranges, which is not empty.
func EncloseRanges(ranges []ValueRange) ValueRange {
	enclosing := ranges[0]
	for _, values := range ranges[1:] {
		if values.First.Compare(enclosing.First) < 0 {
			enclosing.First = values.First
		}
		if values.Last.Compare(enclosing.Last) > 0 {
			enclosing.Last = values.Last
		}
	}
	return enclosing
}
