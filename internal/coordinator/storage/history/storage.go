package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// FindFirstReport returns the first epoch of the oldest five-minute period, or math.MaxInt64 if there is none.
func FindFirstReport(db pebble.Reader) (traffic.Epoch, error) {
	return findFirstStored(db, reportLevel)
}

// BoundFirstReport is FindFirstReport for the whole cluster, whose retention ends at cutoff. A shard that has deleted none of
// its own periods may be younger than the others, and its history does not show for how long those retain theirs.
func BoundFirstReport(db pebble.Reader, cutoff traffic.Epoch) (traffic.Epoch, error) {
	index, err := readIndex(db)
	if err != nil {
		return 0, err
	}
	first, err := FindFirstReport(db)
	if first == math.MaxInt64 || first <= traffic.Epoch(index.GetFirstEpoch()) {
		first = min(first, findHourBefore(cutoff, levels[archiveLevel].retention))
	}
	return first, err
}

// BoundFirstArchive returns the first epoch for which the archive of any shard may answer, or math.MaxInt64 if this one has no archive.
func BoundFirstArchive(db pebble.Reader, cutoff traffic.Epoch) (traffic.Epoch, error) {
	if usage, err := ReadUsage(db); usage == nil {
		return math.MaxInt64, err
	}
	return findHourBefore(cutoff, levels[archiveLevel].retention), nil
}

// findFirstStored is FindFirstReport for any level.
func findFirstStored(db pebble.Reader, l level) (traffic.Epoch, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{KeyPrefix, byte(l)}, UpperBound: []byte{KeyPrefix, byte(l) + 1}})
	if err != nil {
		return 0, err
	}
	first := traffic.Epoch(math.MaxInt64)
	if iterator.First() && len(iterator.Key()) >= markerKeyBytes {
		first = traffic.Epoch(binary.BigEndian.Uint64(iterator.Key()[2:]))
	}
	return first, iterator.Close()
}

// hasNoPeriod reports whether no period of l that starts in epochs has a key, not even a table of an interrupted job.
func hasNoPeriod(db pebble.Reader, l level, epochs Range) (bool, error) {
	return hasNoKey(db, period{level: l, first: epochs.First}.buildMarkerKey(), period{level: l, first: epochs.Last + 1}.buildMarkerKey())
}

func hasNoKey(db pebble.Reader, first, end []byte) (bool, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	if err != nil {
		return false, err
	}
	isEmpty := !iterator.First()
	return isEmpty, iterator.Close()
}

func readIndex(db pebble.Reader) (*historypb.Index, error) {
	index := &historypb.Index{}
	_, err := pebbleread.ReadMessage(db, indexKey, index)
	return index, err
}

// readMarker returns nil for a period that has no complete record.
func readMarker(db pebble.Reader, p period) (*historypb.Marker, error) {
	marker := &historypb.Marker{}
	if exists, err := pebbleread.ReadMessage(db, p.buildMarkerKey(), marker); !exists || err != nil {
		return nil, err
	}
	return marker, nil
}

// keySelection chooses the entries to read.
type keySelection struct {
	// ranges are sorted and disjoint.
	ranges                []traffic.KeyRange
	firstValue, lastValue uint64
	// expectedCount is the number of entries for which a table has room from the start.
	expectedCount int
	// prefersReduced is indexed by level.
	prefersReduced [levelCount]bool
	// dense, unless nil, reads that measure of the sole range into table.dense, and no entries.
	dense *traffic.Measure
	// sumsRanges gives a table one entry for each of ranges, which has the first key and the sum.
	sumsRanges bool
	// useMemory, unless nil, is querybudget.UseMemory.
	useMemory func(byteCount int) error
}

func (s *keySelection) isValueSelected(key traffic.Key) bool {
	return s.firstValue <= key.Value && key.Value <= s.lastValue
}

func (s *keySelection) isEverything() bool {
	return s.ranges[0] == allKeys && s.firstValue == 0 && s.lastValue == math.MaxUint64
}

var allKeys = traffic.KeyRange{Last: traffic.Key{Group: math.MaxUint32, Value: math.MaxUint64}}

func selectAllKeys() keySelection {
	return keySelection{ranges: []traffic.KeyRange{allKeys}, lastValue: math.MaxUint64}
}

// readTables returns a table's record in each of periods.
func readTables(db pebble.Reader, periods []period, id traffic.TableID, selection keySelection) ([]*table, error) {
	if len(periods) == 1 {
		t, err := readTable(db, periods[0], id, selection)
		return []*table{t}, err
	}
	tables := make([]*table, len(periods))
	var group parallel.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for index, p := range periods {
		group.Go(func() (err error) {
			tables[index], err = readTable(db, p, id, selection)
			return err
		})
	}
	return tables, group.Wait()
}

// openTable returns a table without its entries, the part that holds them, and an iterator over their blocks, each of which is
// stored under its last key. For a region that had no edges in the period, it returns an empty table and no iterator.
func openTable(db pebble.Reader, p period, id traffic.TableID, prefersReduced bool) (t *table, part byte, iterator *pebble.Iterator, err error) {
	header := &historypb.Header{}
	if exists, err := pebbleread.ReadMessage(db, p.buildTableKey(id, headerPart), header); !exists || err != nil {
		return &table{coverage: coverage.NewTally(), isAbsent: true}, 0, nil, err
	}
	if t, part, err = decodeHeader(header, prefersReduced); err != nil {
		return nil, 0, nil, fmt.Errorf("read the header of %s history from epoch %d: %w", id.Dimension, p.first, err)
	}
	iterator, err = db.NewIter(&pebble.IterOptions{LowerBound: p.buildTableKey(id, part), UpperBound: p.buildTableKey(id, part+1)})
	return t, part, iterator, err
}

// readBlock is decodeBlock for the block at iterator.
func readBlock(items []item, iterator *pebble.Iterator, tableThreshold threshold, last traffic.Key) (count int, err error) {
	block, err := iterator.ValueAndErr()
	if err != nil {
		return 0, err
	}
	return decodeBlock(items, block, tableThreshold, last)
}

// readTable returns the selected entries of a table.
func readTable(db pebble.Reader, p period, id traffic.TableID, selection keySelection) (*table, error) {
	t, part, iterator, err := openTable(db, p, id, selection.prefersReduced[p.level.base()])
	if iterator == nil || err != nil {
		return t, err
	}
	if selection.dense != nil {
		t.dense = aggregate.NewDenseCounts(selection.ranges[0])
	}
	// A table of the fleet that was rounded has about as many entries as its limit, unless it was coarsened.
	limit := precision{}.computeLimit(p, id, 0, true).maxCount
	if part == reducedPart {
		limit = reducedLimit
	}
	if id.Region == "" && t.threshold.packets > 0 && selection.isEverything() && !selection.sumsRanges && limit < math.MaxInt {
		t.reserveEntries(limit)
	} else if t.dense == nil {
		t.reserveEntries(selection.expectedCount)
	}
	if err := errors.Join(t.readEntries(iterator, p.buildTableKey(id, part), selection), iterator.Close()); err != nil {
		return nil, fmt.Errorf("read %s history from epoch %d: %w", id.Dimension, p.first, err)
	}
	return t, nil
}

var blockItemPool = sync.Pool{New: func() any { return new([blockEntryCount]item) }}

// readEntries appends the selected entries from the blocks of iterator, whose keys start with prefix.
func (t *table) readEntries(iterator *pebble.Iterator, prefix []byte, selection keySelection) error {
	buffer := blockItemPool.Get().(*[blockEntryCount]item)
	defer blockItemPool.Put(buffer)
	firstKey := selection.ranges[0].First
	seekKey := appendBlockKey(prefix, firstKey)
	for isValid := iterator.SeekGE(seekKey); isValid; {
		count, err := readBlock(buffer[:], iterator, t.threshold, selection.ranges[len(selection.ranges)-1].Last)
		ranges := selection.ranges
		switch items := selection.filterItems(buffer[:count]); {
		case selection.dense != nil:
			setDense(t.dense, items, firstKey, *selection.dense)
		case selection.sumsRanges:
			t.addToRanges(ranges, items)
		default:
			t.appendItems(items)
		}
		if err == nil {
			err = selection.reportMemory(t)
		}
		if err != nil || len(selection.ranges) == 0 {
			return err
		}
		if seekKey = appendBlockKey(seekKey[:len(prefix)], selection.ranges[0].First); bytes.Compare(seekKey, iterator.Key()) > 0 {
			isValid = iterator.SeekGE(seekKey)
		} else {
			isValid = iterator.Next()
		}
	}
	return nil
}

// setDense copies items to dense, whose keys start at firstKey.
func setDense(dense *aggregate.DenseCounts, items []item, firstKey traffic.Key, measure traffic.Measure) {
	isBytes := measure == traffic.Bytes
	for index := range items {
		dense.SetEntry(&items[index].Entry, firstKey, isBytes)
	}
}

// filterItems moves the selected items to the front, and returns them. It removes the ranges that end with or before the last item.
func (s *keySelection) filterItems(items []item) []item {
	if s.isEverything() {
		return items
	}
	if len(items) > 0 && len(s.ranges) > 0 && s.firstValue == 0 && s.lastValue == math.MaxUint64 &&
		s.ranges[0].First.Compare(items[0].Key) <= 0 && items[len(items)-1].Key.Compare(s.ranges[0].Last) < 0 {
		return items
	}
	selected := items[:0]
	for i := range items {
		key := items[i].Key
		for len(s.ranges) > 0 && s.ranges[0].Last.Compare(key) < 0 {
			s.ranges = s.ranges[1:]
		}
		if len(s.ranges) > 0 && s.ranges[0].First.Compare(key) <= 0 && s.isValueSelected(key) {
			selected = append(selected, items[i])
		}
		if len(s.ranges) > 0 && s.ranges[0].Last == key {
			s.ranges = s.ranges[1:]
		}
	}
	return selected
}
