package customer

import (
	"net/netip"
	"sync"

	"go4.org/netipx"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// PrefixLister returns the addresses at which a packet can belong to the customer with the given ID, as ascending and disjoint prefixes
// of dst_addr. isShared is set if a packet to one of them may belong to another customer, or if there are none.
type PrefixLister func(id uint32) (prefixes []traffic.ValueRange, isShared bool)

// NewPrefixLister returns a function that decodes the rows of m at its first call. m must be from a Builder or from Decode.
func (m *Map) NewPrefixLister() PrefixLister {
	loadRows := sync.OnceValue(func() []row { return selectPrefixRows(m.listRows()) })
	return func(id uint32) (prefixes []traffic.ValueRange, isShared bool) {
		if id == traffic.None {
			return nil, true
		}
		scan := prefixScan{id: id, rows: loadRows()}
		for len(scan.rows) > 0 {
			scan.readPrefix(false)
		}
		for _, addresses := range scan.ranges {
			for _, prefix := range addresses.Prefixes() {
				values, _ := traffic.DstAddr.Fields()[0].Parse(prefix.String(), nil) // The prefix is valid.
				prefixes = append(prefixes, values)
			}
		}
		return prefixes, scan.isShared || prefixes == nil
	}
}

// prefixScan collects the addresses of one customer from rows in the order of compareRows.
type prefixScan struct {
	id uint32
	// rows are those that are not read yet.
	rows     []row
	ranges   []netipx.IPRange
	isShared bool
}

// readPrefix consumes the rows of the next prefix, and of those that it contains. isParentOwned states that a packet which no row
// of the prefix matches can belong to the customer.
func (s *prefixScan) readPrefix(isParentOwned bool) {
	prefix := s.rows[0].toPrefix()
	var hasOwnRow, hasOpenRow, hasRestrictedRow bool
	for ; len(s.rows) > 0 && s.rows[0].toPrefix() == prefix; s.rows = s.rows[1:] {
		isRestricted := s.rows[0].isRestricted()
		hasOwnRow, hasOpenRow, hasRestrictedRow = hasOwnRow || s.rows[0].id == s.id, hasOpenRow || !isRestricted, hasRestrictedRow || isRestricted
	}
	isOwned := hasOwnRow || isParentOwned && !hasOpenRow
	s.isShared = s.isShared || isOwned && hasRestrictedRow
	first := prefix.Addr()
	for len(s.rows) > 0 && prefix.Contains(s.rows[0].toPrefix().Addr()) {
		nested := s.rows[0].toPrefix()
		if isOwned {
			s.addRange(first, nested.Addr().Prev())
		}
		s.readPrefix(isOwned)
		first = netipx.PrefixLastIP(nested).Next()
	}
	if isOwned {
		s.addRange(first, netipx.PrefixLastIP(prefix))
	}
}

// addRange ignores an empty range, and joins one that follows the last.
func (s *prefixScan) addRange(first, last netip.Addr) {
	switch added, index := netipx.IPRangeFrom(first, last), len(s.ranges)-1; {
	case !added.IsValid():
	case index >= 0 && s.ranges[index].To().Next() == first:
		s.ranges[index] = netipx.IPRangeFrom(s.ranges[index].From(), last)
	default:
		s.ranges = append(s.ranges, added)
	}
}
