package store

import (
	"bytes"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
)

func TestLargeShardEndsTablesBetweenItsWrittenRanges(t *testing.T) {
	buildPeriodKey := func(level byte, epoch uint64) []byte { return append([]byte{'h'}, encodeKey(level, epoch)...) }
	// No two of these may share a table.
	keys := [][]byte{
		{'h'}, buildPeriodKey(0, 790), buildPeriodKey(0, 1000), buildPeriodKey(1, 0), buildPeriodKey(1, 996), buildPeriodKey(3, 960),
		buildPeriodKey(0x81, 600), encodeSummaryKey(1000, 1), {prefixCheckpoint},
	}
	for _, edgeCount := range []uint64{minSplitEdgeCount - 1, minSplitEdgeCount} {
		entry := feed.NewEntry(999)
		entry.Stored = roaring.New()
		entry.Stored.AddRange(0, edgeCount)
		s := New(0)
		s.published.Store(&State{Cutoff: 820, HighestEpoch: 1000, Feed: feed.Feed{}.Put(entry)})
		for index, key := range keys {
			end := s.FindTableEnd(key)
			if edgeCount < minSplitEdgeCount || index == len(keys)-1 {
				if end != nil {
					t.Errorf("with %d edges, a table from %x ends at %x, expected no end", edgeCount, key, end)
				}
			} else if bytes.Compare(end, key) <= 0 || bytes.Compare(end, keys[index+1]) > 0 {
				t.Errorf("a table from %x ends at %x, expected at most %x", key, end, keys[index+1])
			}
		}
	}
}
