package history

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// buffers is the memory in which a job builds one table after another. A method's result is valid until its next call.
type buffers struct {
	rounder
	merge            aggregate.Buffer
	rounded, reduced table
	// cursorItems has room for the cursors of an hour, and of a day: up to 25 hours and 60 minutes.
	cursorItems [2 * 85 * (1 + blockEntryCount)]item
	block       blockBuffer
	command     commandBuffer
}

// sumRecords returns the sum of a table's records in periods, rounded to limit. It decodes one block of each at a time.
func (b *buffers) sumRecords(db pebble.Reader, periods []period, id traffic.TableID, limit int, random *rand.Rand) (sum *table, err error) {
	arena := itemArena(b.cursorItems[:])
	parts := make([]*table, len(periods))
	var cursors []*cursor
	for index, p := range periods {
		part, _, iterator, openErr := openTable(db, p, id, false)
		if openErr != nil {
			return nil, openErr
		}
		if parts[index] = part; iterator == nil {
			continue
		}
		var readErr error
		defer func() {
			if readErr = errors.Join(readErr, iterator.Close()); readErr != nil {
				err = errors.Join(err, fmt.Errorf("read %s history from epoch %d: %w", id.Dimension, p.first, readErr))
			}
		}()
		iterator.First()
		cursors = append(cursors, arena.newCursor(blockEntryCount, part.threshold, func(items []item) (count int) {
			if iterator.Valid() {
				count, readErr = readBlock(items, iterator, part.threshold, allKeys.Last)
				iterator.Next()
			}
			return count
		}))
	}
	return b.roundItems(&b.rounded, sumParameters(parts), arena.scanSum(cursors), limit, randomSequence(random.Uint64())), nil
}

// writeTable adds t, which is rounded to the limit of its level, to the command.
func (b *buffers) writeTable(p period, id traffic.TableID, t *table, random *rand.Rand) error {
	reduced := t
	if len(t.entries) > 2*reducedLimit && !p.level.isCustomersOnly() && id.Region == "" {
		reduced = b.round(&b.reduced, t, reducedLimit, random)
	}
	header, err := encodeHeader(t, reduced)
	b.command.setKey(p.buildTableKey(id, headerPart), header)
	if reduced != t {
		b.writeEntries(reduced, p.buildTableKey(id, reducedPart), randomSequence(random.Uint64()))
	}
	b.writeEntries(t, p.buildTableKey(id, entriesPart), randomSequence(random.Uint64()))
	return err
}

func (b *buffers) writeEntries(t *table, key []byte, random randomSequence) {
	prefixLength := len(key)
	for first := 0; first < len(t.entries); first += blockEntryCount {
		end := min(first+blockEntryCount, len(t.entries))
		key = appendBlockKey(key[:prefixLength], t.entries[end-1].Key)
		b.command.setKey(key, t.encodeBlock(&b.block, first, end, random))
	}
}
