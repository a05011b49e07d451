package backfill

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Edges whose positions are close form a group, and keep pace with its median. So a minority on slow links delays no
// other edge, and one with a short backlog does not wait for those with a long one. See journal/backfill-by-epoch.md.

const (
	// maxGapEpochCount is the largest difference between two successive positions in one group.
	maxGapEpochCount = 60
	// maxLagEpochCount is how far an edge can be behind the median, and still be in the group's Span.
	maxLagEpochCount = 30
	// minStride is the epochs of one grant in a large group. Shorter grants cost more messages, and longer ones more disk.
	minStride = 6
)

// Span is the epochs from First up to End that one group of edges is delivering.
type Span struct {
	First, End traffic.Epoch
	// EdgeCount is the size of the group.
	EdgeCount int
}

// group divides epochs into strides. An edge gets the rest of its stride, unless that starts at or after Span.End.
type group struct {
	Span
	// lowest is the lowest position, and medianStart the start of the median's stride.
	lowest, medianStart traffic.Epoch
	stride              traffic.Epoch
	hasSpace            bool
}

// groupList ascends by epoch.
type groupList []group

// hasPosition is false for an account that no other waits for.
func (a *Account) hasPosition(now time.Time) bool {
	return a.position != 0 && (a.undecidedSince.IsZero() || now.Sub(a.undecidedSince) < progressTimeout)
}

func (s *Scheduler) listGroups(now time.Time) (groups groupList) {
	positions := make([]traffic.Epoch, 0, len(s.queue)+len(s.grantTimes))
	s.visitAccounts(func(a *Account) {
		if a.hasPosition(now) {
			positions = append(positions, a.position)
		}
	})
	slices.Sort(positions)
	for first, end := 0, 1; end <= len(positions); end++ {
		if end == len(positions) || positions[end]-positions[end-1] > maxGapEpochCount {
			groups, first = append(groups, newGroup(positions[first:end])), end
		}
	}
	return groups
}

// newGroup takes the sorted positions of the members. The median is the upper one, so that one slow edge of two delays neither.
func newGroup(positions []traffic.Epoch) group {
	median := positions[len(positions)/2]
	stride := traffic.Epoch(min(max(CreditWindow/len(positions), minStride), maxGrantCount))
	firstIndex, _ := slices.BinarySearch(positions, median-maxLagEpochCount)
	medianStart := median - median%stride
	span := Span{positions[firstIndex], medianStart + 2*stride, len(positions)}
	return group{Span: span, lowest: positions[0], medianStart: medianStart, stride: stride}
}

// findGroup returns the last group that starts at or before the account's position, or nil.
func (l groupList) findGroup(a *Account) *group {
	index, isLowest := slices.BinarySearchFunc(l, a.position, func(g group, position traffic.Epoch) int { return int(g.lowest - position) })
	if isLowest {
		return &l[index]
	} else if index == 0 {
		return nil
	}
	return &l[index-1]
}

// isBehind reports whether the account has yet to reach the stride of its group's median, or to show its position.
func (l groupList) isBehind(a *Account) bool {
	g := l.findGroup(a)
	return g == nil || a.position < g.medianStart
}

// limitGrant returns the most credits that the account may get now.
func (l groupList) limitGrant(a *Account, now time.Time) int {
	g := l.findGroup(a)
	switch {
	case !a.hasPosition(now):
		return 1
	case !g.hasSpace || a.position >= g.End:
		return 0
	case a.position < g.medianStart:
		return int(g.medianStart + g.stride - a.position)
	}
	return int(g.stride - a.position%g.stride)
}
