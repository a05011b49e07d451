package summary

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// RenumberCustomers makes each direction of s read as if it were counted under the customer map with digest, in which a customer
// has the ID convertID(id). It must precede any other use of s. A count sketch cannot be renumbered, and retains its digest.
func (s *Summary) RenumberCustomers(previousDigest, digest uint64, convertID func(uint32) uint32) {
	if s != nil && s.Member != nil {
		s.Member.Site.RenumberCustomers(previousDigest, digest, convertID)
	}
	for ; s != nil; s = s.next {
		if s.Missing != "" || s.CustomerMapDigest != previousDigest || !s.findKind().ListsKeys() {
			continue
		}
		// A key list has the previous IDs. Without it, every key has the wider bounds of an unlisted one.
		s.CustomerMapDigest, s.KeyList = digest, ListReference{}
		for index := range s.Tables {
			if table := &s.Tables[index]; table.Dimension.HasCustomer() && table.Dimension.IsPushable() {
				table.renumberCustomers(convertID)
			}
		}
	}
}

func (t *Table) renumberCustomers(convertID func(uint32) uint32) {
	t.convertKey = func(key traffic.Key) traffic.Key {
		if t.Dimension.IsPair() {
			return traffic.Key{Group: convertID(key.Group), Value: key.Value}
		}
		return traffic.Key{Value: uint64(convertID(uint32(key.Value)))}
	}
	for index, key := range t.UnroundedKeys {
		t.UnroundedKeys[index] = t.convertKey(key)
	}
	slices.SortFunc(t.UnroundedKeys, traffic.Key.Compare)
	for index, entry := range t.unrounded {
		t.unrounded[index].Key = t.convertKey(entry.Key)
	}
	slices.SortFunc(t.unrounded, func(a, b sketch.Entry) int { return a.Key.Compare(b.Key) })
}

// convertKeys applies convertKey to keys, which are from the stream, and sorts them.
func (t *Table) convertKeys(keys []IndexedKey) {
	for index, key := range keys {
		converted := t.convertKey(key.Key())
		keys[index].Group, keys[index].Value = converted.Group, converted.Value
	}
	new(KeySorter).Sort(keys)
}
