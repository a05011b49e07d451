package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// rollUp writes the tables of p from its parts, which must all be recorded unless p is late.
func (u *update) rollUp(ctx context.Context, p period) error {
	if err := u.writeRollUp(ctx, p); err != nil {
		return err
	}
	if p.isLate() {
		// A roll-up can take several commands, so its period is unlisted in the last.
		u.unlistStale(func(stale period) bool { return stale == p })
	}
	if p.level == hourLevel|lateFlag {
		if err := u.markLateDaysStale(p); err != nil {
			return err
		}
	}
	return u.commit()
}

// writeRollUp is rollUp, but leaves the marker in the command.
func (u *update) writeRollUp(ctx context.Context, p period) (err error) {
	periods, markers, err := u.readParts(p)
	if err != nil {
		return err
	}
	parts := newPartReaders(periods, markers) // joinMarkers changes their runs.
	marker := joinMarkers(markers)
	retainDimensions(marker, p.level.hasDimension)
	if p.level.base() == dayLevel {
		marker.EndEpoch = int64(p.end())
	}
	if marker.TemplateId = findSharedTemplate(markers); marker.GetTemplateId() != 0 {
		marker.HasIdleRegions = markers[0].GetHasIdleRegions()
		return u.command.setMessage(p.buildMarkerKey(), marker)
	}
	defer func() { err = errors.Join(err, closeParts(parts)) }()
	idle, err := u.sumIdleRegions(parts, markers, marker)
	if err != nil {
		return err
	}
	if p.level.base() == reportLevel {
		marker.Regions = nil
	}
	precision := u.describePrecision(marker)
	return u.writePeriod(ctx, p, marker, idle, func(id traffic.TableID) (*table, error) {
		findLimit := func(sum *table) tableLimit {
			return precision.computeLimit(p, id, sum.scopes.Packets.Total, sum.threshold.packets == 0)
		}
		sum, err := u.sumParts(parts, id, findLimit)
		if err == nil && p.level == dayLevel && sum.threshold.packets > 0 && u.Policy != nil {
			sum, err = u.sumDayFromMinutes(parts, id, sum, findLimit(sum))
		}
		if err == nil && u.writer.EstimateLoad != nil {
			sum.coverage.EstimateUnknownLoads(u.writer.EstimateLoad, id.Direction)
		}
		return sum, err
	})
}

// readParts returns the periods from which p is rolled up, and their markers. If p is late, those are only the stored ones.
func (u *update) readParts(p period) (parts []period, markers []*historypb.Marker, _ error) {
	for _, part := range listParts(p, traffic.Epoch(u.index.GetFirstEpoch())) {
		marker, err := readMarker(u.db, part)
		if err != nil {
			return nil, nil, err
		}
		if marker != nil || !p.isLate() {
			parts, markers = append(parts, part), append(markers, marker)
		}
	}
	return parts, markers, nil
}

// listParts returns the periods that make up p, from the one that holds firstEpoch on.
func listParts(p period, firstEpoch traffic.Epoch) (parts []period) {
	partLevel := p.level - 1
	switch p.level.base() {
	case reportLevel:
		partLevel = minuteLevel | p.level&lateFlag
	case dayLevel:
		return listDayParts(p, firstEpoch)
	case archiveLevel:
		partLevel = hourLevel
	}
	for part := findPeriod(partLevel, max(p.first, firstEpoch)); part.first < p.end(); part.first = part.end() {
		parts = append(parts, part)
	}
	return parts
}

// sumIdleRegions returns the regions that are idle in all of parts, whose markers joined is the sum of. It gives each part its other ones.
func (u *update) sumIdleRegions(parts []*partReader, markers []*historypb.Marker, joined *historypb.Marker) (idle idleRegions, _ error) {
	for _, direction := range listDirections(joined) {
		sum := idleSum{}
		for index, part := range parts {
			if !markers[index].GetHasIdleRegions() {
				continue
			}
			part.idle[direction] = map[string]*historypb.IdleRegion{}
			err := scanIdleRegions(u.db, part.storedRecord, direction, "", func(region *historypb.IdleRegion) {
				if containsRegion(joined.GetRegions(), region.GetRegion()) {
					part.idle[direction][region.GetRegion()] = region
				} else {
					sum.add(region)
				}
			})
			if err != nil {
				return idle, err
			}
		}
		idle[direction] = sum.listRegions(u.writer.EstimateLoad, direction)
	}
	return idle, nil
}

// sumDayFromMinutes returns day, the sum of parts, with the entries of their minutes where those are retained. A minute's
// threshold is a sixtieth of its hour's, so a small customer's bounds are about seven times narrower.
func (u *update) sumDayFromMinutes(parts []*partReader, id traffic.TableID, day *table, limit tableLimit) (*table, error) {
	// The next sum overwrites the memory of day.
	parameters := *day
	var tables []*table
	for _, part := range parts {
		if part.minutes == nil {
			part.minutes = []*partReader{{storedRecord: part.storedRecord}}
			if part.level == hourLevel {
				periods, markers, err := u.readParts(part.period)
				if err != nil {
					return nil, err
				} else if !slices.Contains(markers, nil) {
					part.minutes = newPartReaders(periods, markers)
				}
			}
		}
		sum, err := u.sumParts(part.minutes, id, func(*table) tableLimit { return limitTo(math.MaxInt) })
		if err != nil {
			return nil, err
		}
		tables = append(tables, &table{
			entries: slices.Clone(sum.entries), keyThresholds: slices.Clone(sum.keyThresholds), threshold: sum.threshold, coverage: coverage.NewTally(),
		})
	}
	sum := sumTables(tables)
	parameters.entries, parameters.keyThresholds, parameters.threshold = sum.entries, sum.keyThresholds, sum.threshold
	return u.round(&u.rounded, &parameters, limit, u.random), nil
}

// partReader reads one table after another from a part of a roll-up, with one iterator.
type partReader struct {
	storedRecord
	// iterator is nil until the first read.
	iterator *pebble.Iterator
	// prefix is that of the blocks of the current table.
	prefix []byte
	// idle has, by direction, the part's idle regions that have tables in the roll-up.
	idle [traffic.DirectionCount]map[string]*historypb.IdleRegion
	// minutes are the parts of this one, once sumDayFromMinutes has needed them.
	minutes []*partReader
	err     error
}

func newPartReaders(periods []period, markers []*historypb.Marker) (parts []*partReader) {
	for index, p := range periods {
		parts = append(parts, &partReader{storedRecord: locateRecord(p, markers[index])})
	}
	return parts
}

func closeParts(parts []*partReader) (err error) {
	for _, part := range parts {
		if err = errors.Join(err, closeParts(part.minutes)); part.iterator != nil {
			err = errors.Join(err, part.iterator.Close())
		}
	}
	return err
}

// openTable returns a table without its entries, which readItems then returns.
func (r *partReader) openTable(db pebble.Reader, id traffic.TableID) (t *table, err error) {
	if r.iterator == nil {
		end := period{level: r.level, first: r.first + 1}
		if r.iterator, err = db.NewIter(&pebble.IterOptions{LowerBound: r.buildMarkerKey(), UpperBound: end.buildMarkerKey()}); err != nil {
			return nil, err
		}
	}
	key := r.buildTableKey(id, headerPart)
	r.prefix = nil
	if region := r.idle[id.Direction][id.Region]; region != nil {
		return convertIdleRegion(region), nil
	}
	// The previous table usually ends where this one starts.
	isAtKey := func() bool { return r.iterator.Valid() && bytes.Equal(r.iterator.Key(), key) }
	if !isAtKey() && (!r.iterator.SeekGE(key) || !isAtKey()) {
		return &table{coverage: coverage.NewTally()}, r.iterator.Error()
	}
	header := &historypb.Header{}
	value, err := r.iterator.ValueAndErr()
	if err == nil {
		err = proto.Unmarshal(value, header)
	}
	if err == nil {
		t, _, err = decodeHeader(header, false)
	}
	if err != nil {
		return nil, err
	}
	if r.repeatTable(t); id.Region == "" {
		for _, region := range r.idle[id.Direction] {
			addIdleGaps(&t.coverage, region, r.level == epochLevel)
		}
	}
	key[len(key)-1] = entriesPart
	if r.prefix = key; header.GetReducedThreshold() != nil {
		r.iterator.SeekGE(r.prefix)
	} else {
		r.iterator.Next()
	}
	return t, r.iterator.Error()
}

func (r *partReader) hasItems() bool {
	return r.prefix != nil && r.err == nil && r.iterator.Valid() && bytes.HasPrefix(r.iterator.Key(), r.prefix)
}

// readItems decodes the next block of the current table, and returns its length. It leaves an error in r.err.
func (r *partReader) readItems(items []item, tableThreshold threshold) (count int) {
	if !r.hasItems() {
		return 0
	}
	if count, r.err = readBlock(items, r.iterator, tableThreshold, allKeys.Last); r.err == nil && !r.iterator.Next() {
		r.err = r.iterator.Error()
	}
	return count
}

// sumParts returns the sum of a table over parts, rounded to the limit for its parameters. It decodes one block of each at a time.
func (u *update) sumParts(parts []*partReader, id traffic.TableID, findLimit func(parameters *table) tableLimit) (*table, error) {
	arena := itemArena(u.cursorItems[:])
	tables := make([]*table, len(parts))
	var cursors []*cursor
	for index, part := range parts {
		t, err := part.openTable(u.db, id)
		if err != nil {
			return nil, fmt.Errorf("read the header of %s history from epoch %d: %w", id.Dimension, part.first, err)
		}
		// A table that rounding has left without entries still bounds the keys of the others.
		if tables[index] = t; part.hasItems() || t.threshold.packets > 0 {
			cursors = append(cursors, arena.newCursor(blockEntryCount, t.threshold, func(items []item) int { return part.readItems(items, t.threshold) }))
		}
	}
	parameters := sumParameters(tables)
	sum := u.roundItems(&u.rounded, parameters, arena.scanSum(cursors), findLimit(parameters), randomSequence(u.random.Uint64()))
	for _, part := range parts {
		if part.err != nil {
			return nil, fmt.Errorf("read %s history from epoch %d: %w", id.Dimension, part.first, part.err)
		}
	}
	return sum, nil
}
