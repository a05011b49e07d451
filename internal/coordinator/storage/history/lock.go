package history

import (
	"cmp"
	"slices"
	"sort"
)

// kindSet is a set of the two kinds of table that a period can have.
type kindSet uint8

const (
	ownTables kindSet = 1 << iota
	lateTables
)

// lock is the tables that a job reads or writes: those of kinds, in the periods within epochs.
type lock struct {
	epochs Range
	kinds  kindSet
}

func lockPeriod(p period) lock {
	if p.isLate() {
		return lock{p.epochs(), lateTables}
	}
	return lock{p.epochs(), ownTables}
}

func (l lock) overlaps(other lock) bool {
	return l.kinds&other.kinds != 0 && l.epochs.overlaps(other.epochs)
}

// lockSet has, for the own and for the late tables, the sorted and disjoint epochs of some locks.
type lockSet map[kindSet][]Range

// newLockSet sorts locks.
func newLockSet(locks []lock) lockSet {
	slices.SortFunc(locks, func(a, b lock) int { return cmp.Compare(a.epochs.First, b.epochs.First) })
	set := lockSet{}
	for _, kind := range []kindSet{ownTables, lateTables} {
		var merged []Range
		for _, held := range locks {
			if last := len(merged) - 1; held.kinds&kind != 0 && last >= 0 && held.epochs.First <= merged[last].Last+1 {
				merged[last].Last = max(merged[last].Last, held.epochs.Last)
			} else if held.kinds&kind != 0 {
				merged = append(merged, held.epochs)
			}
		}
		set[kind] = merged
	}
	return set
}

// overlaps reports whether a lock of the set overlaps other, which has one kind of table.
func (s lockSet) overlaps(other lock) bool {
	ranges := s[other.kinds]
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= other.epochs.First })
	return index < len(ranges) && ranges[index].overlaps(other.epochs)
}
