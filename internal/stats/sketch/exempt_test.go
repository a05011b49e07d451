package sketch

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// TestExemptKeysStayExactThroughCompaction exempts keys that arrive before the first compaction, after it, and never.
func TestExemptKeysStayExactThroughCompaction(t *testing.T) {
	const maxEntryCount = 1024
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		samples := generateSamples(seed, 12_000, 1<<30)
		expected := sumSamples(samples, traffic.SrcPrefix)
		keys := slices.SortedFunc(maps.Keys(expected), traffic.Key.Compare)
		values := []uint64{1 << 63}
		for range rapid.IntRange(0, maxEntryCount/2-1).Draw(t, "exemptCount") {
			values = append(values, rapid.SampledFrom(keys).Draw(t, "key").Value)
		}
		values = slices.Compact(slices.Sorted(slices.Values(values)))
		config := Config{
			Schema:      Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}},
			Probability: 0.25, Seed: seed, MaxEntryCount: maxEntryCount, ExemptKeys: &ExemptKeys{traffic.SrcPrefix: values},
		}
		var set Set
		parts := [][]Table{countSamples(&set, config, samples[:100]), countSamples(&set, config, samples[100:6000]), countSamples(&set, config, samples[6000:])}
		if last := parts[2][0]; last.Threshold < 2 || len(last.Entries) > maxEntryCount {
			t.Fatalf("the table has %d entries and threshold %d, expected a compaction to at most %d", len(last.Entries), last.Threshold, maxEntryCount)
		}
		merged := MergeTables(config.Schema, config.Probability, parts)[0]
		actual := indexEntries(t, merged.Entries)
		for _, value := range values {
			if key := (traffic.Key{Value: value}); actual[key] != expected[key] {
				t.Fatalf("exempt key %d has %+v, expected %+v", value, actual[key], expected[key])
			}
		}
		if !merged.IsExempt(values) || merged.IsExempt([]uint64{1<<63 + 1}) {
			t.Fatalf("the merged table states the exempt values %v, expected %v", merged.ExemptValues, values)
		}
		config.ExemptKeys = nil
		mixed := MergeTables(config.Schema, config.Probability, [][]Table{parts[1], countSamples(&set, config, samples)})[0]
		if mixed.IsExempt(values) {
			t.Fatal("a sum with a table that was compacted without exemptions states exempt keys")
		}
	})
}
