package coverage

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A store and a shard treat an edge with traffic.ReasonUnboundedLoss as degraded, so that its counts are kept
// and added. An answer lists it as missing, since no upper bound holds. See journal/silent-streams.md.

// IsUnbounded reports whether g has an epoch with traffic.ReasonUnboundedLoss, whose counts the answer includes.
func (g Gap) IsUnbounded() bool { return g.HasReason(traffic.ReasonUnboundedLoss) }

// listUnboundedAsMissing returns c with the epochs of an unbounded loss in Missing. Their edge-epochs stay counted. It does not modify c.
func (c *Counted) listUnboundedAsMissing(expected Expected) *Counted {
	result, moved := *c, map[string]Gap{}
	result.Covered, result.Missing, result.Degraded = c.Covered.Clone(), slices.Clone(c.Missing), nil
	for _, gap := range c.Degraded {
		if gap.IsUnbounded() {
			for measure := 0; measure < len(result.Traffic) && gap.LostPackets == 0; measure++ {
				result.Traffic[measure].UnknownCount++ // Sample rows do not store the edge's estimate of what it lacks.
			}
			counts := gap.CountReasons()
			epochCount := counts[traffic.ReasonUnboundedLoss]
			moved[gap.Edge] = Gap{Edge: gap.Edge, Reason: traffic.ReasonUnboundedLoss, EpochCount: moved[gap.Edge].EpochCount + epochCount}
			if delete(counts, traffic.ReasonUnboundedLoss); len(counts) == 0 {
				continue
			}
			gap.EpochCount -= epochCount
			gap = gap.fitReasons(counts)
		}
		result.Degraded = append(result.Degraded, gap)
	}
	// In a range, the edge may be missing from other epochs already.
	for index, gap := range result.Missing {
		if added, exists := moved[gap.Edge]; exists {
			result.Missing[index], moved[gap.Edge] = gap.add(added), Gap{Edge: gap.Edge, Reason: added.Reason}
		}
	}
	for index := range expected.Edges {
		edge := &expected.Edges[index]
		if gap, exists := moved[edge.Name]; exists && result.Covered.CheckedRemove(uint32(edge.ID)) {
			result.Missing = append(result.Missing, gap)
			result.MissingCount++
		}
	}
	return &result
}
