package bundle

import (
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// pairThresholdRatio is the quantum of the pairs in an edge's summary over the threshold at which its feed compacts them.
// Pairs are most of an edge's entries, and its site rounds them more coarsely still. See journal/relay-statistics.md.
const pairThresholdRatio = 16

// compactPairs returns a copy of measurement whose pair tables have fewer entries, with unbiased counts. sealed is its summary.
func compactPairs(measurement *sketch.Measurement, sealed *summary.Summary, random *rand.Rand) *sketch.Measurement {
	compacted := *measurement
	compacted.Tables = slices.Clone(measurement.Tables)
	for i := range sealed.Tables {
		index := slices.IndexFunc(compacted.Tables, func(table sketch.Table) bool { return table.Dimension == sealed.Tables[i].Dimension })
		table, threshold := &compacted.Tables[index], uint64(sealed.Tables[i].Quantum()*sealed.Probability/pairThresholdRatio)
		if !table.Dimension.IsPair() || threshold <= max(table.Threshold, uint64(sealed.ExporterRate)) {
			continue
		}
		var entries []sketch.Entry
		for _, entry := range table.Entries {
			if entry.Count >= threshold {
				entries = append(entries, entry)
			} else if random.Uint64N(threshold) < entry.Count {
				// The mean length stays, apart from a random rounding of the bytes.
				byteCount := entry.Bytes/entry.Count*threshold + (entry.Bytes%entry.Count*threshold+random.Uint64N(entry.Count))/entry.Count
				entries = append(entries, sketch.Entry{Key: entry.Key, Count: threshold, Bytes: byteCount})
			}
		}
		// The variances of two compactions add, for each count as for each entry.
		table.Entries, table.Threshold = entries, max(table.Threshold, 1)+threshold-1
		table.CompactionVariance += float64(threshold) * float64(threshold-1)
	}
	return &compacted
}
