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

// writeTable adds t, which is rounded to the limit of its level, to the command. It returns the bytes of the two kinds of record.
func (b *buffers) writeTable(p period, id traffic.TableID, t *table, selected packing, random *rand.Rand) (headerBytes, entryBytes int, _ error) {
	reduced := t
	if len(t.entries) > 2*reducedLimit && !p.level.isCustomersOnly() && id.Region == "" {
		reduced = b.round(&b.reduced, t, limitTo(reducedLimit), random)
	}
	header, err := encodeHeader(t, reduced)
	start := len(b.command.data)
	b.command.setKey(p.buildTableKey(id, headerPart), header)
	headerBytes = len(b.command.data) - start
	if reduced != t {
		b.writeEntries(reduced, p.buildTableKey(id, reducedPart), selected, randomSequence(random.Uint64()))
	}
	b.writeEntries(t, p.buildTableKey(id, entriesPart), selected, randomSequence(random.Uint64()))
	return headerBytes, len(b.command.data) - start - headerBytes, err
}

func (b *buffers) writeEntries(t *table, key []byte, selected packing, random randomSequence) {
	prefixLength := len(key)
	for first := 0; first < len(t.entries); first += blockEntryCount {
		end := min(first+blockEntryCount, len(t.entries))
		key = appendBlockKey(key[:prefixLength], t.entries[end-1].Key)
		b.command.setKey(key, t.encodeBlock(&b.block, first, end, random, selected))
	}
}
