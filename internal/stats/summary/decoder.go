package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The entries that have a level below sharedLevelCount and a size code of at most sharedSizeBits share their Counts.
const (
	sharedLevelCount = 32
	sharedSizeBits   = 4
)

// decoder holds the buffers and the position of one pass over a table.
type decoder struct {
	// stream is a copy of the table's, with room for a window at any bit offset.
	stream                       []byte
	offset                       uint
	groupGaps, valueGaps, levels [blockLength]uint64
	// next is the smallest key that the next entry can have, and limit has the largest fields.
	next, limit traffic.Key
	// hasPrefixValues excludes the values for which isUnassignedPrefix is true.
	hasPrefixValues bool
	model
	counts []Counts
	// sharedIndexes has 1 + an index of counts for each level and size code that has occurred, and
	// sharedWidths the width of that level's size code.
	sharedIndexes [sharedLevelCount << sharedSizeBits]uint32
	sharedWidths  [sharedLevelCount]uint8
	// Only validation uses estimates, which is valid below describedCount.
	estimates      [sharedLevelCount]levelEstimate
	describedCount uint64
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// openDecoder returns a decoder of decoderPool for the whole stream of t.
func (t *Table) openDecoder(counts []Counts) (*decoder, error) {
	// The shortest run of entries takes two blocks of zeros. This check bounds the caller's allocation.
	if t.EntryCount > blockLength*(8*len(t.stream)/(2*shiftBits)) {
		return nil, fmt.Errorf("%w: the %d entries of %s are truncated", ErrInvalid, t.EntryCount, t.Dimension)
	}
	d := decoderPool.Get().(*decoder)
	d.reset(t, t.stream, counts)
	return d, nil
}

// checkStream returns an error unless the entries that d has read are valid, and end with the stream of t.
func (t *Table) checkStream(d *decoder, areValid bool) error {
	if !areValid {
		return fmt.Errorf("%w: the entries of %s are truncated or out of range", ErrInvalid, t.Dimension)
	}
	if (d.offset+7)/8 != uint(len(t.stream)) {
		return fmt.Errorf("%w: the stream of %s does not end with its %d entries", ErrInvalid, t.Dimension, t.EntryCount)
	}
	return nil
}

// reset prepares d for stream, which is a prefix of that of t.
func (d *decoder) reset(t *Table, stream []byte, counts []Counts) {
	paddedLength := len(stream) + len(window{})
	d.stream = append(slices.Grow(d.stream[:0], paddedLength), stream...)[:paddedLength]
	d.offset, d.next, d.describedCount = 0, traffic.Key{}, 0
	clear(d.groupGaps[:])
	clear(d.sharedIndexes[:])
	clear(d.sharedWidths[:])
	d.limit = t.getKeyLimit()
	d.hasPrefixValues = t.hasPrefixValues()
	d.model = t.newModel()
	d.counts = counts
}

// decodeEntries sets keys from the stream, and reports whether they are valid.
func (d *decoder) decodeEntries(keys []IndexedKey) bool {
	for len(keys) > 0 {
		block := keys[:min(len(keys), blockLength)]
		keys = keys[len(block):]
		if w, offset, isValid := d.readKeys(block); !isValid || !d.finishBlock(d.decodeCounts(w, offset, block)) {
			return false
		}
	}
	return true
}

// readKeys sets the keys of block, and d.levels. It returns the window of the block, and the offset of its size fields.
func (d *decoder) readKeys(block []IndexedKey) (w *window, offset uint, isValid bool) {
	w, offset = (*window)(d.stream[d.offset/8:]), d.offset%8
	if d.limit.Group > 0 {
		offset = w.readBlock(offset, &d.groupGaps, len(block))
	}
	offset = w.readBlock(offset, &d.valueGaps, len(block))
	offset = w.readBlock(offset, &d.levels, len(block))
	return w, offset, offset < malformedOffset && d.decodeKeys(block)
}

// finishBlock advances to endOffset in the window of readKeys, and reports whether that is within the stream.
func (d *decoder) finishBlock(endOffset uint) bool {
	d.offset += endOffset - d.offset%8
	return d.offset <= 8*uint(len(d.stream)-len(window{}))
}

// decodeKeys sets the keys of block, and reports whether they are valid.
func (d *decoder) decodeKeys(block []IndexedKey) bool {
	group := uint64(d.next.Group)
	value := d.next.Value
	limit := d.limit.Value
	if d.limit.Group == 0 {
		first := value + d.valueGaps[0]
		for i := range block {
			value += d.valueGaps[uint(i)%blockLength]
			block[i] = IndexedKey{Value: value}
			value++
		}
		// The keys ascend, so if the first and the last have one bit length, the others need no check.
		if last := value - 1; last <= limit && (!d.hasPrefixValues || first^last < first && !isUnassignedPrefix(last)) {
			d.next.Value = value
			return true
		}
		value = d.next.Value
	}
	for i := range block {
		groupGap := d.groupGaps[uint(i)%blockLength]
		if group += groupGap; groupGap != 0 {
			value = 0
		}
		if value += d.valueGaps[uint(i)%blockLength]; value > limit || d.hasPrefixValues && isUnassignedPrefix(value) {
			return false
		}
		block[i] = IndexedKey{Group: uint32(group), Value: value}
		value++
	}
	d.next = traffic.Key{Group: uint32(group), Value: value}
	return group <= uint64(d.limit.Group)
}

// decodeCounts sets the indexes of block, and returns the offset after its size fields.
func (d *decoder) decodeCounts(w *window, offset uint, block []IndexedKey) uint {
	for i := 0; i < len(block); i++ {
		// This loop has no call, so its variables stay in registers.
		for ; i < len(block); i++ {
			level := d.levels[uint(i)%blockLength]
			if level >= sharedLevelCount {
				break
			}
			width := uint(d.sharedWidths[level])
			index := d.sharedIndexes[(level<<sharedSizeBits|w.load(offset)&lowMasks[width%64])%uint64(len(d.sharedIndexes))]
			if index == 0 {
				break
			}
			block[i].Index = index - 1
			offset += width
		}
		if i < len(block) {
			block[i].Index = uint32(len(d.counts))
			offset += d.appendCounts(d.levels[i], w.load(offset))
		}
	}
	return offset
}

// appendCounts decodes level and the size field at the start of word, and returns the width of that field.
func (d *decoder) appendCounts(level, word uint64) uint {
	width := d.countSizeFieldBits(level)
	code := word & lowMasks[width%64]
	d.counts = append(d.counts, d.computeCounts(level, code, width))
	if level < sharedLevelCount && width <= sharedSizeBits {
		d.sharedWidths[level] = uint8(width)
		d.sharedIndexes[level<<sharedSizeBits|code] = uint32(len(d.counts))
	}
	return width
}
