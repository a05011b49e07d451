package sketch

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MergeTables adds the results of any number of Sets that counted different packets
// with the same schema, epoch and probability. It does not compact, and may return
// the memory of parts.
func MergeTables(schema Schema, probability float64, parts [][]Table) []Table {
	if len(parts) == 1 {
		return parts[0]
	}
	tables := newEmptyTables(schema, probability)
	for i := range tables {
		table := &tables[i]
		var sums counters
		var candidateLists [][]traffic.Key
		// The seed keeps senders from crafting collisions. It does not affect the result.
		sums.reset(math.MaxInt, rand.NewPCG(schema.HashSecret, 0))
		for _, part := range parts {
			sums.addEntries(part[i].Entries)
			table.mergeExemptValues(&part[i])
			table.Threshold = max(table.Threshold, part[i].Threshold)
			table.CompactionVariance += part[i].CompactionVariance
			candidateLists = append(candidateLists, part[i].Candidates)
		}
		table.Entries = sums.entries[1:]
		table.Candidates = mergeCandidates(candidateLists)
	}
	return tables
}

func (c *counters) addEntries(entries []Entry) {
	u := updates{groups: new(Column), values: new(Column), counts: new(Column), bytes: new(Column)}
	for chunk := range slices.Chunk(entries, BatchCapacity) {
		for i, entry := range chunk {
			u.groups[i] = uint64(entry.Key.Group)
			u.values[i] = entry.Key.Value
			u.counts[i] = entry.Count
			u.bytes[i] = entry.Bytes
		}
		u.length = len(chunk)
		c.addUpdates(&u)
	}
}

// mergeCandidates orders keys by their best rank in any list.
func mergeCandidates(lists [][]traffic.Key) (merged []traffic.Key) {
	for rank := 0; rank < MaxCandidates && len(merged) < MaxCandidates; rank++ {
		for _, keys := range lists {
			if rank < len(keys) && !slices.Contains(merged, keys[rank]) {
				merged = append(merged, keys[rank])
			}
		}
	}
	return merged[:min(len(merged), MaxCandidates)]
}
