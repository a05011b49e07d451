package sketch

import (
	"math"
	"math/rand/v2"
	"slices"
)

// MergeTables adds the results of any number of Sets that counted different packets
// with the same schema, epoch and probability. It does not compact, and may return
// the memory of parts.
func MergeTables(schema Schema, probability float64, parts [][]Table) []Table {
	if len(parts) == 1 {
		return parts[0]
	}
	tables := newEmptyTables(schema, probability)
	var sums counters
	for i := range tables {
		sums.reset(math.MaxInt, rand.NewPCG(0, 0))
		table := &tables[i]
		for _, part := range parts {
			for _, entry := range part[i].Entries {
				sums.add(sums.hashKey(entry.Key.Group, entry.Key.Value), entry.Key.Group, entry.Key.Value, entry.Count, entry.Bytes)
			}
			table.Threshold = max(table.Threshold, part[i].Threshold)
			table.CompactionVariance += part[i].CompactionVariance
		}
		for rank := range MaxCandidates {
			for _, part := range parts {
				if keys := part[i].Candidates; rank < len(keys) && len(table.Candidates) < MaxCandidates && !slices.Contains(table.Candidates, keys[rank]) {
					table.Candidates = append(table.Candidates, keys[rank])
				}
			}
		}
		table.Entries = sums.copyEntries()
	}
	return tables
}
