package summary

import "testing"

// The reference reads each size field by its level alone. The tables share one decoder, and so evict each other's layouts.
func TestLayoutsGiveTheCountsOfEachEntry(t *testing.T) {
	tables := listVariedTables(t)
	for i := range 2 * cachedLayoutCount {
		measured := measure(keyedSchema, 1, 5+3*i, 8, uint64(i))
		tables = append(tables, mustDecode(t, Seal(Options{Schema: keyedSchema, Quantum: float64(i * i)}, measured, newRandom(1))).Tables...)
	}
	var d decoder
	random := newRandom(2)
	for range 3 * len(tables) {
		table := &tables[random.IntN(len(tables))]
		actual := make([]IndexedKey, table.EntryCount)
		if d.reset(table, table.stream, make([]Counts, random.IntN(100))); !d.decodeEntries(actual) {
			t.Fatalf("the entries of %s are invalid", table.Dimension)
		}
		var reference decoder
		reference.reset(table, table.stream, nil)
		for first := 0; first < len(actual); first += blockLength {
			block := make([]IndexedKey, min(len(actual)-first, blockLength))
			w, offset, _ := reference.readKeys(block)
			for i, level := range reference.levels[:len(block)] {
				width := reference.countSizeFieldBits(level)
				expected := reference.computeCounts(level, w.load(offset)&lowMasks[width], width)
				if offset += width; d.counts[actual[first+i].Index] != expected {
					t.Fatalf("entry %d of %s has %+v, expected %+v", first+i, table.Dimension, d.counts[actual[first+i].Index], expected)
				}
			}
			reference.finishBlock(offset)
		}
	}
}
