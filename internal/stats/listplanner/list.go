package listplanner

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/keylist"
)

const (
	// The updates of one list take at most calmChangeShare of the uplink of its edges, or
	// limitedChangeShare while the uplink budget binds. creditEpochCount epochs of that can accumulate.
	calmChangeShare    = 0.01
	limitedChangeShare = 0.25
	creditEpochCount   = 6
	// While no budget binds, a key is worth an update once it has had calmChangeFactor times the size at which it joins.
	calmChangeFactor = 1.5
	// carrierCount edges include a list in their summaries. Coordinators need one of them.
	carrierCount = 3
	// maxCarrierShare of the edges' uplink may go to copies of a list that no edge uses.
	maxCarrierShare = 0.02
)

// plannedList is the list of one region, or of the shard.
type plannedList struct {
	tracker
	// list is nil before the first epoch. previous is its value before the last call of chooseNext.
	list, previous *keylist.List
	// newest is the list that the tracker last gave. It waits for creditBytes to become list.
	newest *keylist.List
	// pinned is nil outside a flood, and otherwise the list after its first epoch. A flood raises the floor, and the
	// keys that were large before it would lose their precision. The keys that join later also leave as usual.
	pinned *keylist.List
	// edges are those that get the list, in the order of the roster.
	edges []*edge
	// uplinkBytes is of the newest epoch, and isLimited is set if the uplink budget has limited one of its summaries.
	// isFlooded is set if the keys of such a summary show a flood.
	uplinkBytes                      float64
	isLimited, wasLimited, isFlooded bool
	// isAffordable is set if the carriers include the list in every summary.
	isAffordable bool
	// creditBytes is negative until the uplink has paid for the last change.
	creditBytes float64
	// changeBytes is the smoothed length of the difference between consecutive values of newest.
	changeBytes float64
}

func (l *plannedList) countBytes() float64 { return float64(len(l.list.Encode())) }

// setEdges records the edges, which have observed the newest epoch.
func (l *plannedList) setEdges(edges []*edge) {
	l.edges, l.uplinkBytes, l.wasLimited, l.isLimited, l.isFlooded = edges, 0, l.isLimited, false, false
	for _, e := range edges {
		if e.newest != nil {
			l.uplinkBytes += float64(e.newest.EncodedSize)
			l.isLimited = l.isLimited || e.newest.IsLimited()
			l.isFlooded = l.isFlooded || e.newest.Budget.IsFlood
		}
	}
}

// chooseNext replaces the list if the tracker has new keys. Unless an edge has quanta for it, the change must
// also be within its share of the uplink. isStandby is allocator.ListLimits.IsStandby.
func (l *plannedList) chooseNext(isStandby bool) {
	share, minChangeSize := limitedChangeShare, 0.0
	if !l.isLimited {
		share, minChangeSize = calmChangeShare, calmChangeFactor*l.maxUnlistedSize
	}
	hasQuanta := slices.ContainsFunc(l.edges, func(e *edge) bool { return e.wasProfitable })
	if hasQuanta || l.isLimited && !l.wasLimited {
		l.creditBytes = 0
	}
	l.creditBytes = min(l.creditBytes+share*l.uplinkBytes, creditEpochCount*share*l.uplinkBytes)
	isFloodStart := l.isFlooded && l.pinned == nil
	if isFloodStart {
		l.pinned = l.list
	} else if !l.isFlooded {
		l.pinned = nil
	}
	// The choice of the edges with quanta needs the cost of every change, also of one that is not sent.
	if l.previous = l.list; l.creditBytes >= 0 || !isStandby {
		older := cmp.Or(l.newest, l.list)
		l.newest = l.chooseList(older, l.pinned, minChangeSize, l.isLimited)
		l.changeBytes += newShare * (countDifferenceBytes(older, l.newest) - l.changeBytes)
	}
	if l.creditBytes >= 0 && l.newest != l.list {
		if l.list = l.newest; l.previous != nil {
			l.creditBytes -= float64(len(l.edges)) * (float64(keylist.UpdateOverhead) + countDifferenceBytes(l.previous, l.list))
		}
	}
	if isFloodStart {
		l.pinned = l.list
	}
}

// countDifferenceBytes returns the length of the change from older to newer, or 0 if there is no older list.
func countDifferenceBytes(older, newer *keylist.List) float64 {
	if older == nil || older == newer {
		return 0
	}
	return float64(len(older.ComputeDifference(newer).Encode()))
}

// chooseCarriers sets the inclusion of the list at index on each edge. If the uplink cannot pay for
// copies in every epoch, the carriers are edges that use the list, as far as there are any.
func (l *plannedList) chooseCarriers(index int) {
	var users, others []*edge
	// The margin keeps noise from causing updates.
	if share := carrierCount * l.countBytes() / l.uplinkBytes; share <= maxCarrierShare || share > 1.5*maxCarrierShare {
		l.isAffordable = share <= maxCarrierShare
	}
	for _, e := range l.edges {
		switch e.inclusions[index] = keylist.IncludeNever; {
		case e.newest == nil || e.isPostponed:
		case l.isAffordable || e.isProfitable || e.newest.IsLimited():
			users = append(users, e)
		default:
			others = append(others, e)
		}
	}
	for _, e := range slices.Concat(users, others)[:min(len(users)+len(others), carrierCount)] {
		if e.inclusions[index] = keylist.IncludeIfUsed; l.isAffordable {
			e.inclusions[index] = keylist.IncludeAlways
		}
	}
}
