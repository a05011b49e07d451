package customer

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// CompareOwners returns the customers, traffic.None included, that own a packet under previous and not under next, and those
// that own one only under next. Both sets can have further customers. next must have been built from previous.
func CompareOwners(previous, next *Map) (losingIDs, gainingIDs *roaring.Bitmap) {
	sides := [2]*ownerScan{
		{rows: selectPrefixRows(previous.listRows()), ids: roaring.New()},
		{rows: selectPrefixRows(next.listRows()), ids: roaring.New()},
	}
	for len(sides[0].rows)+len(sides[1].rows) > 0 {
		// prefix is the first of either map.
		heads := slices.Concat(sides[0].rows[:min(len(sides[0].rows), 1)], sides[1].rows[:min(len(sides[1].rows), 1)])
		prefix := slices.MinFunc(heads, compareRows)
		groups := [2][]row{sides[0].enterPrefix(prefix), sides[1].enterPrefix(prefix)}
		for side, group := range groups {
			for _, own := range group {
				if index, isFound := slices.BinarySearchFunc(groups[1-side], own, compareRows); isFound && groups[1-side][index].id == own.id {
					continue
				}
				// The packets of a row that only this map has belong, in the other, to a row of an enclosing prefix.
				if sides[1-side].addEnclosingOwners(own) {
					if sides[side].ids.Add(own.id); own.isRestricted() {
						sides[side].ids.Add(traffic.None)
					}
				}
			}
		}
	}
	sides[0].ids.RunOptimize()
	sides[1].ids.RunOptimize()
	return sides[0].ids, sides[1].ids
}

// ownerScan visits the prefixes of one map in the order of compareRows.
type ownerScan struct {
	// rows have yet to be visited. enclosing has the prefixes that contain the current one, from the shortest.
	rows      []row
	enclosing []prefixRows
	ids       *roaring.Bitmap
}

type prefixRows struct {
	rows []row
	// hasAddedRestricted is set once ownerScan.ids has the customers of the restricted rows.
	hasAddedRestricted bool
}

// enterPrefix advances to the prefix of current, and returns its rows.
func (s *ownerScan) enterPrefix(current row) []row {
	for len(s.enclosing) > 0 && !s.enclosing[len(s.enclosing)-1].rows[0].toPrefix().Contains(current.toPrefix().Addr()) {
		s.enclosing = s.enclosing[:len(s.enclosing)-1]
	}
	count := 0
	for count < len(s.rows) && s.rows[count].Address == current.Address && s.rows[count].length == current.length {
		count++
	}
	group := s.rows[:count]
	if s.rows = s.rows[count:]; count > 0 {
		s.enclosing = append(s.enclosing, prefixRows{rows: group})
	}
	return group
}

// addEnclosingOwners adds the customers that may own the packets of other, a row of the current prefix in the other
// map. It returns false, and adds none, if they all belong to that row's customer here too.
func (s *ownerScan) addEnclosingOwners(other row) (isChanged bool) {
	id, isChanged := uint32(traffic.None), other.isRestricted()
	for index := len(s.enclosing) - 1; index >= 0; index-- {
		prefix := &s.enclosing[index]
		// An unrestricted row is the first of its prefix.
		if prefix.rows[len(prefix.rows)-1].isRestricted() {
			if isChanged = true; !prefix.hasAddedRestricted {
				prefix.hasAddedRestricted = true
				s.ids.Add(traffic.None) // A packet that hides its port can be undecided.
				for _, own := range prefix.rows {
					s.ids.Add(own.id)
				}
			}
		}
		if !prefix.rows[0].isRestricted() {
			id = prefix.rows[0].id
			break
		}
	}
	if isChanged = isChanged || id != other.id; isChanged {
		s.ids.Add(id)
	}
	return isChanged
}
