package coverage

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An abridged list of gaps has a bounded size, whatever the fleet has lost. Of 17,500 unreachable edges and 3 paused
// ones, it names 10 and 3, and one GapCount states the other 17,490. See journal/abridged-coverage.md.
const (
	// MaxUnabridgedEdgeCount is the largest scope whose lists are never abridged.
	MaxUnabridgedEdgeCount = 5000
	// A list of more than maxListedGapCount gaps retains the first listedGapsPerReason of each reason.
	maxListedGapCount, listedGapsPerReason = 500, 10
)

// GapCount stands for the gaps of one reason that an abridged list leaves out. That list has other gaps of the reason.
type GapCount struct {
	Reason    traffic.Reason `json:"reason"`
	EdgeCount int            `json:"edge_count"`
	// MaxEpochCount is the highest Gap.EpochCount, and ExcessPackets the sum of Gap.ExcessPackets.
	MaxEpochCount int    `json:"max_epoch_count,omitempty"`
	ExcessPackets uint64 `json:"excess_packets,omitempty"`
}

// addGapCount returns counts with added in the element of its reason. It modifies counts.
func addGapCount(counts []GapCount, added GapCount) []GapCount {
	for index := range counts {
		if sum := &counts[index]; sum.Reason == added.Reason {
			sum.EdgeCount += added.EdgeCount
			sum.MaxEpochCount = max(sum.MaxEpochCount, added.MaxEpochCount)
			sum.ExcessPackets += added.ExcessPackets
			return counts
		}
	}
	return append(counts, added)
}

// abridgeGaps returns the abridged form of a list that has gaps, and further ones that unlisted counts. It modifies neither.
// Abridging each part of a list first does not change the result.
func abridgeGaps(gaps []Gap, unlisted []GapCount) (listed []Gap, counts []GapCount) {
	if len(gaps) <= maxListedGapCount && len(unlisted) == 0 {
		return gaps, nil
	}
	for _, count := range unlisted {
		counts = addGapCount(counts, count)
	}
	listedCounts := map[traffic.Reason]int{}
	for index := range gaps {
		if gap := &gaps[index]; listedCounts[gap.Reason] < listedGapsPerReason {
			listedCounts[gap.Reason]++
			listed = append(listed, *gap)
		} else {
			counts = addGapCount(counts, GapCount{gap.Reason, 1, gap.EpochCount, gap.ExcessPackets})
		}
	}
	slices.SortFunc(counts, func(a, b GapCount) int { return cmp.Compare(a.Reason, b.Reason) })
	return listed, counts
}

// Abridge returns c with abridged lists, for an answer about one epoch. It takes constant time for a result of Tally.ProveEpoch.
func (c *Counted) Abridge() Counted {
	abridged, loadLists := *c, c.loadAbridged
	if loadLists == nil {
		loadLists = c.abridgeLists
	}
	lists := loadLists()
	abridged.Missing, abridged.UnlistedMissing = lists.Missing, lists.UnlistedMissing
	abridged.Degraded, abridged.UnlistedDegraded = lists.Degraded, lists.UnlistedDegraded
	abridged.MissingLoads, abridged.loadAbridged = nil, nil
	return abridged
}

// abridgeLists returns only the lists of Abridge.
func (c *Counted) abridgeLists() (lists Counted) {
	lists.Missing, lists.UnlistedMissing = abridgeGaps(c.Missing, c.UnlistedMissing)
	lists.Degraded, lists.UnlistedDegraded = abridgeGaps(c.Degraded, c.UnlistedDegraded)
	// listUnboundedAsMissing needs the name of each such edge.
	if isUnbounded := func(count GapCount) bool { return count.Reason == traffic.ReasonUnboundedLoss }; slices.ContainsFunc(lists.UnlistedDegraded, isUnbounded) {
		lists.UnlistedDegraded, lists.Degraded = slices.DeleteFunc(lists.UnlistedDegraded, isUnbounded), slices.DeleteFunc(lists.Degraded, Gap.IsUnbounded)
		for _, gap := range c.Degraded {
			if gap.IsUnbounded() {
				lists.Degraded = append(lists.Degraded, gap)
			}
		}
	}
	return lists
}
