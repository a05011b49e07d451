package summary

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// reassignment is set in a table of customers that was counted under an earlier map than the prescribed one.
type reassignment struct {
	isLosing func(traffic.Key) bool
	// counts is the sum of the keys that the table omits for that reason.
	counts Counts
}

// ReassignCustomers makes each direction of s read as if it were counted under the customer map with digest, if findLosing
// returns a function for its own map. Its tables then omit the customers for which that is true, since some of their packets may
// be another's. It must precede any other use of s. A count sketch cannot omit a key, and retains its digest.
func (s *Summary) ReassignCustomers(digest uint64, findLosing func(ownDigest uint64) func(id uint32) bool) error {
	if s != nil && s.Member != nil {
		if err := s.Member.Site.ReassignCustomers(digest, findLosing); err != nil {
			return err
		}
	}
	for ; s != nil; s = s.next {
		if s.Missing != "" || s.CustomerMapDigest == digest || !s.findKind().ListsKeys() {
			continue
		}
		isLosing := findLosing(s.CustomerMapDigest)
		for index := 0; isLosing != nil && index < len(s.Tables); index++ {
			if table := &s.Tables[index]; table.Dimension.HasCustomer() {
				if err := table.omitCustomers(isLosing); err != nil {
					return err
				}
			}
			s.CustomerMapDigest = digest
		}
	}
	return nil
}

// HasCustomerMap reports whether every direction of s that has counts was counted under the map with digest.
func (s *Summary) HasCustomerMap(digest uint64) bool {
	for ; s != nil; s = s.next {
		if s.Missing == "" && (s.CustomerMapDigest != digest || slices.ContainsFunc(s.Tables, func(t Table) bool { return t.reassignment != nil })) {
			return false
		}
	}
	return true
}

func (t *Table) omitCustomers(isLosing func(id uint32) bool) error {
	isPair := t.Dimension.IsPair()
	omitted := &reassignment{isLosing: func(key traffic.Key) bool {
		if isPair {
			return isLosing(key.Group)
		}
		return isLosing(uint32(key.Value))
	}}
	err := t.visitColumns(func(columns *Columns) {
		for _, key := range columns.Keys {
			if omitted.isLosing(key.Key()) {
				omitted.counts.Accumulate(&columns.Counts[key.Index])
			}
		}
	})
	t.reassignment = omitted
	t.unrounded = slices.DeleteFunc(t.unrounded, func(entry sketch.Entry) bool { return omitted.isLosing(entry.Key) })
	return err
}

// EstimateReassigned returns the sum of the keys that ReassignCustomers has omitted, all of which may belong to any
// customer whose addresses have changed. isReassigned is false if that has not changed the table.
func (t *Table) EstimateReassigned() (counts Counts, isReassigned bool) {
	if t.reassignment == nil {
		return Counts{}, false
	}
	return t.reassignment.counts, true
}

// MayLackReassigned reports whether ReassignCustomers may have omitted a count of the table's edge, which can be in its site's table.
func (t *Table) MayLackReassigned() bool {
	return t.reassignment != nil && (t.reassignment.counts.Packets.Value > 0 || t.cut != nil)
}

// BoundReassignedVolume returns the traffic that ReassignCustomers has omitted of the table's edge, if MayLackReassigned.
// It is infinite for a cut table, since the site's table does not show that edge's part.
func (t *Table) BoundReassignedVolume() (packets, bytes float64) {
	if t.cut != nil {
		return math.Inf(1), math.Inf(1)
	}
	return t.reassignment.counts.Packets.Value, t.reassignment.counts.Bytes.Value
}
