package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A table shares one Counts for every entriesPerSharedCounts entries, and at least minSharedCount.
const entriesPerSharedCounts, minSharedCount = 16, 8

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
	// From firstShared on, counts has those of the sharedCount lowest pairs of a level and a code, by their rank.
	firstShared, sharedCount uint32
	layout                   *layout
	layouts                  layoutCache
	// unshared has the other entries of the current block, by their index in counts modulo blockLength.
	unshared [blockLength]sizeField
	// spareCounts is the memory of counts during validation.
	spareCounts [blockLength]Counts
}

// sizeField locates the size field of one entry of a block. It is one word, so storing it for every entry is cheap.
type sizeField uint64

func newSizeField(index int, offset, width uint) sizeField {
	return sizeField(offset<<16 | width<<8 | uint(index))
}

func (f sizeField) split() (index, offset, width uint) {
	return uint(f % blockLength), uint(f >> 16), uint(f >> 8 % 64)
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
	d.offset, d.next = 0, traffic.Key{}
	clear(d.groupGaps[:])
	d.limit = t.getKeyLimit()
	d.hasPrefixValues = t.hasPrefixValues()
	d.model = t.newModel()
	d.layout = d.layouts.loadLayout(&d.model, t.EntryCount)
	d.counts, d.sharedCount = counts, 0
}

// decodeEntries sets keys from the stream, and reports whether they are valid.
func (d *decoder) decodeEntries(keys []IndexedKey) bool {
	d.appendSharedCounts(min(max(len(keys)/entriesPerSharedCounts, minSharedCount), len(keys), maxSharedCount))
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

// appendSharedCounts computes the counts of the count lowest pairs of a level and a code, which most entries have.
func (d *decoder) appendSharedCounts(count int) {
	d.firstShared, d.sharedCount = uint32(len(d.counts)), 0
	for level := uint64(0); level < d.layout.levelCount && int(d.layout.fields[level].firstRank) < count; level++ {
		width := uint(d.layout.fields[level].width)
		for code := uint64(0); code < 1<<width && int(d.sharedCount) < count; code++ {
			d.counts = append(d.counts, d.computeCounts(level, code, width))
			d.sharedCount++
		}
	}
}

// decodeCounts sets the indexes of block, and returns the offset after its size fields.
func (d *decoder) decodeCounts(w *window, offset uint, block []IndexedKey) uint {
	start := uint(len(d.counts))
	end := start
	for i := 0; i < len(block); i++ {
		if i, end, offset = d.rankEntries(w, offset, block, i, end); i < len(block) {
			width := d.countSizeFieldBits(d.levels[i])
			d.unshared[end%blockLength], block[i].Index = newSizeField(i, offset, width), uint32(end)
			end, offset = end+1, offset+width
		}
	}
	d.counts = slices.Grow(d.counts, int(end-start))[:end]
	for next := start; next < end; next++ {
		i, offset, width := d.unshared[next%blockLength].split()
		d.counts[next] = d.computeCounts(d.levels[i], w.load(offset)&lowMasks[width], width)
	}
	return offset
}

// rankEntries sets the indexes of block from i up to the first level that the layout lacks, without an unpredictable
// branch. The entries that share no Counts get the indexes from end on. It returns the next i, end and offset.
//
//go:noinline
func (d *decoder) rankEntries(w *window, offset uint, block []IndexedKey, i int, end uint) (int, uint, uint) {
	l := d.layout
	for ; uint(i) < uint(len(block)); i++ {
		level := d.levels[uint(i)%blockLength]
		if level >= l.levelCount {
			break
		}
		field := &l.fields[level%layoutLevelCount]
		rank := uint32(field.firstRank) + uint32(uint8(w.load(offset))&field.rankMask)
		d.unshared[end%blockLength] = newSizeField(i, offset, uint(field.width))
		offset += uint(field.width)
		sharedMask := uint32(int32(rank-d.sharedCount) >> 31)
		block[i].Index = uint32(end) ^ (uint32(end)^(d.firstShared+rank))&sharedMask
		end += uint(1 + sharedMask)
	}
	return i, end, offset
}
