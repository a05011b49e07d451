package coverage

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// ReasonCounts is the epochs of each of several reasons, by ascending reason, as in "no_summary:360,paused:1".
// It is a string so that a Gap is comparable. In JSON it is an object.
type ReasonCounts string

// FormatReasonCounts omits the counts that are not positive. The result is empty unless several remain.
func FormatReasonCounts(counts map[traffic.Reason]int) ReasonCounts {
	var items []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		if counts[reason] > 0 {
			items = append(items, string(reason)+":"+strconv.Itoa(counts[reason]))
		}
	}
	if len(items) < 2 {
		return ""
	}
	return ReasonCounts(strings.Join(items, ","))
}

// parse omits a malformed item.
func (r ReasonCounts) parse() map[traffic.Reason]int {
	counts := map[traffic.Reason]int{}
	for item := range strings.SplitSeq(string(r), ",") {
		reason, text, _ := strings.Cut(item, ":")
		if count, err := strconv.Atoi(text); err == nil {
			counts[traffic.Reason(reason)] = count
		}
	}
	return counts
}

// MarshalJSON implements json.Marshaler.
func (r ReasonCounts) MarshalJSON() ([]byte, error) { return json.Marshal(r.parse()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *ReasonCounts) UnmarshalJSON(data []byte) error {
	var counts map[traffic.Reason]int
	err := json.Unmarshal(data, &counts)
	*r = FormatReasonCounts(counts)
	return err
}

// CountReasons returns the epochs of each reason of g.
func (g Gap) CountReasons() map[traffic.Reason]int {
	if g.Reasons == "" {
		return map[traffic.Reason]int{g.Reason: g.EpochCount}
	}
	return g.Reasons.parse()
}

// fitReasons returns g with counts as its reasons, after it has removed their surplus over g.EpochCount. A late summary
// or a corrected date removes epochs that had no summary, so those go first. A reason without epochs gives way to the most frequent one.
func (g Gap) fitReasons(counts map[traffic.Reason]int) Gap {
	maps.DeleteFunc(counts, func(_ traffic.Reason, count int) bool { return count <= 0 })
	surplus := -g.EpochCount
	for _, count := range counts {
		surplus += count
	}
	reasons := slices.Sorted(maps.Keys(counts))
	for _, reason := range slices.Concat([]traffic.Reason{traffic.ReasonNoSummary, traffic.ReasonNotRecorded}, reasons) {
		removedCount := min(max(surplus, 0), counts[reason])
		counts[reason], surplus = counts[reason]-removedCount, surplus-removedCount
	}
	if g.Reasons = FormatReasonCounts(counts); counts[g.Reason] == 0 && g.EpochCount > 0 && len(reasons) > 0 {
		g.Reason = slices.MaxFunc(reasons, func(a, b traffic.Reason) int { return cmp.Compare(counts[a], counts[b]) })
	}
	return g
}

// LimitEpochs returns g with at most epochCount epochs.
func (g Gap) LimitEpochs(epochCount int) Gap {
	if g.EpochCount = min(g.EpochCount, epochCount); g.Reasons == "" {
		return g
	}
	return g.fitReasons(g.Reasons.parse())
}

// HasReason reports whether reason is one of those of g.
func (g Gap) HasReason(reason traffic.Reason) bool {
	return g.Reason == reason || strings.Contains(string(g.Reasons), string(reason))
}

func (g Gap) hasMismatch() bool { return g.HasReason(traffic.ReasonConfigurationMismatch) }

// hasUnknownLoss reports whether g, the gap of a degraded edge, has a reason whose traffic is not in Tally.LostVolume.
func (g Gap) hasUnknownLoss() bool {
	if g.IsLossEstimated {
		return false
	}
	if g.Reason != traffic.ReasonConfigurationMismatch {
		return g.Reason != traffic.ReasonCountedLoss // Any other reason has precedence over that one.
	}
	counts := g.CountReasons()
	delete(counts, traffic.ReasonConfigurationMismatch)
	delete(counts, traffic.ReasonCountedLoss)
	return len(counts) > 0
}

// removeMismatches returns gaps without their epochs of traffic.ReasonConfigurationMismatch. It overwrites gaps.
func removeMismatches(gaps []Gap) []Gap {
	kept := gaps[:0]
	for _, gap := range gaps {
		if gap.hasMismatch() {
			counts := gap.CountReasons()
			gap.EpochCount -= counts[traffic.ReasonConfigurationMismatch]
			if delete(counts, traffic.ReasonConfigurationMismatch); len(counts) == 0 {
				continue
			}
			gap = gap.fitReasons(counts)
		}
		kept = append(kept, gap)
	}
	return kept
}

// ReplaceReason gives the epochs that are missing from c with the reason vague those of the edge's gap in source, as far as that has any.
// source is of a range within that of c, and lacks an edge only in epochs in which c has vague for it.
func (c *Counted) ReplaceReason(vague traffic.Reason, source *Counted) {
	// Without IDs, c is of one epoch, in which each edge has its own name.
	type edgeKey struct {
		name string
		id   traffic.EdgeID
	}
	findKey := func(counted *Counted, index int) edgeKey {
		if len(c.MissingIDs) == 0 {
			return edgeKey{name: counted.Missing[index].Edge}
		}
		return edgeKey{id: counted.MissingIDs[index]}
	}
	sourceGaps := make(map[edgeKey]Gap, len(source.Missing))
	for index, gap := range source.Missing {
		sourceGaps[findKey(source, index)] = gap
	}
	c.Missing = slices.Clone(c.Missing)
	for index, gap := range c.Missing {
		known, exists := sourceGaps[findKey(c, index)]
		if !exists || !gap.HasReason(vague) {
			continue
		}
		isEpoch := gap.EpochCount == 0
		gap.EpochCount = max(gap.EpochCount, 1)
		counts, knownCounts := gap.CountReasons(), known.CountReasons()
		delete(knownCounts, traffic.ReasonNotRecorded) // That states nothing about the edge.
		for _, reason := range slices.Sorted(maps.Keys(knownCounts)) {
			movedCount := min(knownCounts[reason], counts[vague])
			counts[vague] -= movedCount
			counts[reason] += movedCount
		}
		if c.Missing[index] = gap.fitReasons(counts); isEpoch {
			c.Missing[index].EpochCount = 0
		}
	}
}
