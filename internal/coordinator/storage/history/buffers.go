package history

import (
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// buffers is the memory in which a job builds one table after another. A method's result is valid until its next call.
type buffers struct {
	rounder
	presampler       presampler
	merge            aggregate.Buffer
	rounded, reduced table
	// cursorItems has room for the cursors of an hour, and of a day: up to 25 hours and 60 minutes.
	cursorItems [2 * 85 * (1 + blockEntryCount)]item
	block       blockBuffer
	command     commandBuffer
}

// maxWholeWriteEntryCount is the most entries of a table that one command writes. Those of customers and of interfaces have no limit.
const maxWholeWriteEntryCount = 16 << 20 / maxEntryBytes

// writeTable adds t, which is rounded to the limit of its level, to the command. It returns the bytes of the two kinds of record.
// A large table takes several commands, and its header is in the last. Until then, a reader names its edges as not recorded.
func (u *update) writeTable(p period, id traffic.TableID, t *table, selected packing, random *rand.Rand) (headerBytes, entryBytes int, _ error) {
	reduced := t
	if len(t.entries) > 2*reducedLimit && !p.level.isCustomersOnly() && id.Region == "" {
		reduced = u.round(&u.reduced, t, limitTo(reducedLimit), random)
	}
	header, err := encodeHeader(t, reduced)
	if err != nil {
		return 0, 0, err
	}
	writeHeader := func() { headerBytes = u.command.setKey(p.buildTableKey(id, headerPart), header) }
	isSplit := len(t.entries) > maxWholeWriteEntryCount
	afterBlock := func(byteCount int) error {
		if entryBytes += byteCount; isSplit {
			return u.submitIfFull()
		}
		return nil
	}
	if !isSplit {
		writeHeader()
	}
	if reduced != t {
		err = u.writeEntries(reduced, p.buildTableKey(id, reducedPart), selected, randomSequence(random.Uint64()), afterBlock)
	}
	if err == nil {
		err = u.writeEntries(t, p.buildTableKey(id, entriesPart), selected, randomSequence(random.Uint64()), afterBlock)
	}
	if err == nil && isSplit {
		writeHeader()
	}
	return headerBytes, entryBytes, err
}

func (b *buffers) writeEntries(t *table, key []byte, selected packing, random randomSequence, afterBlock func(byteCount int) error) (err error) {
	prefixLength := len(key)
	for first := 0; first < len(t.entries) && err == nil; first += blockEntryCount {
		end := min(first+blockEntryCount, len(t.entries))
		key = appendBlockKey(key[:prefixLength], t.entries[end-1].Key)
		err = afterBlock(b.command.setKey(key, t.encodeBlock(&b.block, first, end, random, selected)))
	}
	return err
}
