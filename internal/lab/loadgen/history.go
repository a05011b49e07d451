package loadgen

import (
	"cmp"

	"github.com/rivermark/sketchmon/internal/api"
)

// recordHistory sets HistoryBytes and HistoryCoarsening, unless one of shards has edges and does not describe its history.
func (r *CheckReport) recordHistory(shards []api.ShardStatus) {
	machineBytes := map[string]int64{}
	var largestBytes int64
	var coarsening int
	for _, shard := range shards {
		switch {
		case shard.History == nil && shard.EdgeCount == 0:
			continue // A shard without regions records no history.
		case shard.History == nil:
			return
		}
		coarsening = max(coarsening, shard.History.CoarseningFactor)
		for _, member := range shard.Coordinators {
			machine := cmp.Or(member.Machine, member.Name)
			machineBytes[machine] += shard.History.BytesAfter30Days
			largestBytes = max(largestBytes, machineBytes[machine])
		}
	}
	if largestBytes > 0 {
		r.HistoryBytes, r.HistoryCoarsening = largestBytes, coarsening
	}
}
