package catalog

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge that gets a customer map late counts under an earlier one. IDs are permanent, so those counts
// hold for every customer that has lost no address since. See journal/late-customer-maps.md.

const (
	// reassignmentEpochCount is how long after its replacement a map's counts are still read. It exceeds a spool's day.
	reassignmentEpochCount = 2 * traffic.EpochsPerDay
	// maxReassignmentCount limits CustomerMap.Reassignments, which grows with each map that replaces a pending one.
	maxReassignmentCount = 8
)

// Reassignment states whose packets differ between the map with Digest and a later one. Both sets are portable Roaring bitmaps.
type Reassignment struct {
	Digest uint64 `json:"digest"`
	// LosingIDs has at least the customers that own a packet only under the earlier map, and GainingIDs only under the later.
	LosingIDs  []byte `json:"losing_ids"`
	GainingIDs []byte `json:"gaining_ids"`
}

// NewReassignment encodes the result of customer.CompareOwners for the earlier map with digest.
func NewReassignment(digest uint64, losingIDs, gainingIDs *roaring.Bitmap) Reassignment {
	r := Reassignment{Digest: digest}
	r.LosingIDs, _ = losingIDs.ToBytes() // A write to memory does not fail.
	r.GainingIDs, _ = gainingIDs.ToBytes()
	return r
}

// decodeIDs returns every ID if encoded is invalid, which claims nothing.
func decodeIDs(encoded []byte) *roaring.Bitmap {
	ids := roaring.New()
	if ids.UnmarshalBinary(encoded) != nil {
		ids = roaring.New()
		ids.AddRange(0, traffic.MaxCustomerID+1)
	}
	return ids
}

// add returns the reassignment from the map of r to the later map of next.
func (r Reassignment) add(next Reassignment) Reassignment {
	return NewReassignment(r.Digest, roaring.Or(decodeIDs(r.LosingIDs), decodeIDs(next.LosingIDs)), roaring.Or(decodeIDs(r.GainingIDs), decodeIDs(next.GainingIDs)))
}

func (m CustomerMap) findReassignment(digest uint64) (_ Reassignment, exists bool) {
	index := slices.IndexFunc(m.Reassignments, func(r Reassignment) bool { return r.Digest == digest })
	if index < 0 {
		return Reassignment{}, false
	}
	return m.Reassignments[index], true
}

// DecodeReassignment returns the customers that have lost and gained packets from the map with digest to m, if m states them.
func (m CustomerMap) DecodeReassignment(digest uint64) (losingIDs, gainingIDs *roaring.Bitmap, exists bool) {
	r, exists := m.findReassignment(digest)
	if !exists {
		return nil, nil, false
	}
	return decodeIDs(r.LosingIDs), decodeIDs(r.GainingIDs), true
}

// scanPredecessors visits the schema at index and those before it, while they start at or after firstEpoch
// and each states its reassignment from the previous one. It yields each with the reassignment from its map to that at index.
func (c *Catalog) scanPredecessors(index int, firstEpoch traffic.Epoch) iter.Seq2[CustomerMap, Reassignment] {
	return func(yield func(CustomerMap, Reassignment) bool) {
		sum := NewReassignment(0, roaring.New(), roaring.New())
		for ; c.schemas[index].FirstEpoch >= firstEpoch; index-- {
			customers := c.schemas[index].Value.Customers
			if !yield(customers, sum) || index == 0 {
				return
			}
			step, exists := customers.findReassignment(c.schemas[index-1].Value.Customers.Digest)
			if !exists {
				return
			}
			sum = step.add(sum)
		}
	}
}

// findEpochReassignment returns the reassignment from the map with digest to that of epoch, unless the
// former is unknown, empty, or was replaced too long before.
func (c *Catalog) findEpochReassignment(epoch traffic.Epoch, digest uint64) (_ Reassignment, exists bool) {
	for customers, later := range c.scanPredecessors(c.schemas.findIndex(epoch), epoch-reassignmentEpochCount) {
		if found, exists := customers.findReassignment(digest); exists && digest != 0 {
			return found.add(later), true
		}
	}
	return Reassignment{}, false
}

// FindLosingIDs returns the customers whose counts of epoch are invalid if they were made under the map with digest.
// It returns nil if that map is unknown, empty, or was replaced too long before.
func (c *Catalog) FindLosingIDs(epoch traffic.Epoch, digest uint64) *roaring.Bitmap {
	if found, exists := c.findEpochReassignment(epoch, digest); exists {
		return decodeIDs(found.LosingIDs)
	}
	return nil
}

// HasSamePackets reports whether the customer with the given ID is known to own the same packets under the map with digest as under that of epoch.
func (c *Catalog) HasSamePackets(epoch traffic.Epoch, digest uint64, id uint32) bool {
	found, exists := c.findEpochReassignment(epoch, digest)
	return exists && !decodeIDs(found.LosingIDs).Contains(id) && !decodeIDs(found.GainingIDs).Contains(id)
}

// ListReassignedIDs returns the customers whose counts of an epoch from first on may be affected by a result of FindLosingIDs.
// isComplete states that every other customer has the same packets under the map with digest and under the maps of all those epochs.
func (c *Catalog) ListReassignedIDs(first traffic.Epoch, digest uint64) (ids *roaring.Bitmap, isComplete bool) {
	start := first - reassignmentEpochCount
	if c.prunedEpoch > max(start, 0) {
		return decodeIDs(nil), false
	}
	var sets []*roaring.Bitmap
	// The schemas from linkedIndex on each state their reassignment from the previous one.
	firstIndex, linkedIndex := c.schemas.findIndex(start), c.schemas.findIndex(start)
	for index := firstIndex; index < len(c.schemas); index++ {
		customers := c.schemas[index].Value.Customers
		if c.schemas[index].FirstEpoch >= start {
			for _, r := range customers.Reassignments {
				if r.Digest != 0 || c.schemas[index].FirstEpoch > first { // Counts under the empty map are never read.
					sets = append(sets, decodeIDs(r.LosingIDs), decodeIDs(r.GainingIDs))
				}
			}
		}
		if index > firstIndex {
			if _, exists := customers.findReassignment(c.schemas[index-1].Value.Customers.Digest); !exists {
				linkedIndex = index
			}
		}
	}
	hasDigest := func(entry fromEpoch[Schema]) bool { return entry.Value.Customers.Digest == digest }
	return roaring.FastOr(sets...), linkedIndex <= c.schemas.findIndex(first) && slices.ContainsFunc(c.schemas[linkedIndex:], hasDigest)
}

// addReassignments returns customers, which has at most its reassignments from the newest map and from other encodings of itself, as a schema from firstEpoch states it.
// An edge may count under a pending map that this schema replaces, and the map before those remains its predecessor.
func (c *Catalog) addReassignments(customers CustomerMap, firstEpoch traffic.Epoch) CustomerMap {
	newest := c.NewestSchema().Customers
	step, exists := customers.findReassignment(newest.Digest)
	equivalents := slices.DeleteFunc(slices.Clone(customers.Reassignments), func(r Reassignment) bool { return r.Digest == newest.Digest })
	if customers.Reassignments = nil; c.FeatureVersion() < FifthFeatureVersion || !exists {
		return customers
	}
	if customers.Digest == newest.Digest { // The date of a lost map is corrected.
		customers.Reassignments = newest.Reassignments
		return customers
	}
	list := []Reassignment{step}
	for replaced, later := range c.scanPredecessors(len(c.schemas)-1, firstEpoch) {
		for _, r := range replaced.Reassignments {
			if !slices.ContainsFunc(list, func(other Reassignment) bool { return other.Digest == r.Digest }) {
				list = append(list, r.add(later).add(step))
			}
		}
	}
	// The oldest maps are those that have been in force.
	customers.Reassignments = append(slices.Delete(list, 1, max(1, len(list)-maxReassignmentCount+1)), equivalents...)
	return customers
}
