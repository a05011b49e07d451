package bundle

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// pairThresholdRatio is the quantum of the pairs in an edge's summary over the threshold at which its feed compacts them.
// Pairs are most of an edge's entries, and its site rounds them more coarsely still. See journal/relay-statistics.md.
const pairThresholdRatio = 16

// compactPairs returns the entries of source, of which a table of pairs has fewer, with unbiased counts. It adds that
// compaction to the threshold and the variance of source. sealed is the summary's table. The result is valid until the next call.
func (b *feedBuffers) compactPairs(source *sketch.Table, sealed *summary.Table, seed uint64) []sketch.Entry {
	threshold := uint64(sealed.Quantum() * sealed.Header.Probability / pairThresholdRatio)
	if !source.Dimension.IsPair() || threshold <= max(source.Threshold, uint64(sealed.Header.ExporterRate)) {
		return source.Entries
	}
	random := rand.NewPCG(seed, 0)
	b.pairs = slices.Grow(b.pairs[:0], len(source.Entries))
	entries, keptCount := b.pairs[:len(source.Entries)], 0
	for _, entry := range source.Entries {
		// The entry survives if draw < Count. That is unpredictable, so the store is unconditional and the borrow counts it.
		draw, _ := bits.Mul64(random.Uint64(), threshold)
		_, borrow := bits.Sub64(draw, entry.Count, 0)
		entries[keptCount] = entry
		keptCount += int(borrow)
	}
	for i := range entries[:keptCount] {
		if entry := &entries[i]; entry.Count < threshold {
			// The mean length stays, apart from a random rounding of the bytes.
			draw, _ := bits.Mul64(random.Uint64(), entry.Count)
			entry.Count, entry.Bytes = threshold, entry.Bytes/entry.Count*threshold+(entry.Bytes%entry.Count*threshold+draw)/entry.Count
		}
	}
	// The variances of two compactions add, for each count as for each entry.
	source.Threshold = max(source.Threshold, 1) + threshold - 1
	source.CompactionVariance += float64(threshold) * float64(threshold-1)
	return entries[:keptCount]
}
