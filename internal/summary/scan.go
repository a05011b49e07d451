package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// AppendEntries appends the table's entries, sorted by key.
func (t *Table) AppendEntries(entries []Entry) ([]Entry, error) {
	entries = slices.Grow(entries, t.EntryCount+len(t.unrounded))
	err := t.Scan(func(batch []Entry) { entries = append(entries, batch...) })
	return entries, err
}

// UnroundedEntries returns the entries of the UnroundedKeys that were sampled, sorted. Scan lists them too.
func (t *Table) UnroundedEntries() []Entry {
	entries, models := make([]Entry, len(t.unrounded)), t.newModeler()
	for i, entry := range t.unrounded {
		m := models.build(float64(entry.Count), 0, false, 0)
		entries[i] = Entry{entry.Key, m.computeExactCounts(models.minSize, float64(entry.Bytes)*models.weight)}
	}
	return entries
}

// batchLength keeps a batch within the first-level cache.
const batchLength = 8 * blockLength

// decoder holds the buffers and the position of one Scan.
type decoder struct {
	// stream is a copy of the table's, with room for a window at any bit offset.
	stream                       []byte
	offset                       uint
	groupGaps, valueGaps, levels [blockLength]uint64
	modeler
	// models caches the models of the first modelCount levels.
	models     [256]model
	modelCount uint64
	batch      [batchLength]Entry
	// next is the smallest key that the next entry can have, and limit has the largest fields.
	next, limit traffic.Key
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// Scan calls visit with successive batches of the table's entries, sorted by key.
// A batch is valid only during the call. If Scan fails, the batches were incomplete.
func (t *Table) Scan(visit func([]Entry)) error {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	paddedLength := len(t.stream) + len(window{})
	d.stream, d.offset = append(slices.Grow(d.stream[:0], paddedLength), t.stream...)[:paddedLength], 0
	clear(d.groupGaps[:])
	d.modeler, d.modelCount, d.next, d.limit = t.newModeler(), 0, traffic.Key{}, t.getKeyLimit()

	unrounded := t.UnroundedEntries()
	for remainingCount := t.EntryCount; remainingCount > 0; remainingCount -= batchLength {
		batch := d.batch[:min(remainingCount, batchLength)]
		for block := range slices.Chunk(batch, blockLength) {
			if !d.decodeBlock(block) {
				return fmt.Errorf("%w: the entries of %s are truncated or out of range", ErrInvalid, t.Dimension)
			}
		}
		for len(unrounded) > 0 {
			index, isFound := slices.BinarySearchFunc(batch, unrounded[0].Key, func(entry Entry, key traffic.Key) int { return entry.Key.Compare(key) })
			if isFound {
				return fmt.Errorf("%w: key %d of %s has two entries", ErrInvalid, unrounded[0].Key.Value, t.Dimension)
			}
			if index == len(batch) {
				break
			}
			visit(batch[:index])
			visit(unrounded[:1])
			batch, unrounded = batch[index:], unrounded[1:]
		}
		visit(batch)
	}
	visit(unrounded)
	if (d.offset+7)/8 != uint(len(t.stream)) {
		return fmt.Errorf("%w: the stream of %s does not end with its %d entries", ErrInvalid, t.Dimension, t.EntryCount)
	}
	return nil
}

// decodeBlock sets block from the stream at d.offset, and reports whether it is valid.
func (d *decoder) decodeBlock(block []Entry) bool {
	w, offset := (*window)(d.stream[d.offset/8:]), d.offset%8
	if d.limit.Group > 0 {
		offset = w.readBlock(offset, &d.groupGaps, len(block))
	}
	offset = w.readBlock(offset, &d.valueGaps, len(block))
	offset = w.readBlock(offset, &d.levels, len(block))
	if d.hasExactBytes {
		offset = d.decodeExactCounts(w, offset, block)
	} else {
		offset = d.decodeCounts(w, offset, block)
	}
	d.offset += offset - d.offset%8
	return offset < malformedOffset && d.offset <= 8*uint(len(d.stream)-len(w)) && d.decodeKeys(block)
}

// decodeKeys sets the keys of block, and reports whether they are valid.
func (d *decoder) decodeKeys(block []Entry) bool {
	group, value, limit := uint64(d.next.Group), d.next.Value, d.limit.Value
	for i := range block {
		groupGap := d.groupGaps[uint(i)%blockLength]
		if group += groupGap; groupGap != 0 {
			value = 0
		}
		if value += d.valueGaps[uint(i)%blockLength]; value > limit || isUnassignedValue(value, limit) {
			return false
		}
		block[i].Key = traffic.Key{Group: uint32(group), Value: value}
		value++
	}
	d.next = traffic.Key{Group: uint32(group), Value: value}
	return group <= uint64(d.limit.Group)
}

// decodeCounts sets the counts of block, and returns the offset after its size fields.
func (d *decoder) decodeCounts(w *window, offset uint, block []Entry) uint {
	for i := range block {
		m := d.findModel(d.levels[uint(i)%blockLength])
		code := int64(w.load(offset) & (1<<(m.sizeBits%64) - 1))
		block[i].Counts = m.computeCounts(d.minSize, float64(code*code)*m.sizeStep)
		offset += m.sizeBits
	}
	return offset
}

// decodeExactCounts is decodeCounts for a table that has exact bytes.
func (d *decoder) decodeExactCounts(w *window, offset uint, block []Entry) uint {
	for i := range block {
		m := d.findModel(d.levels[i])
		excessBytes := float64(w.load(offset) & (1<<m.sizeBits - 1))
		block[i].Counts = m.computeExactCounts(d.minSize, m.packets.Value*d.minSize+excessBytes)
		offset += m.sizeBits
	}
	return offset
}

// findModel returns the model of level, which is valid until the next call.
func (d *decoder) findModel(level uint64) *model {
	if level < d.modelCount {
		return &d.models[uint8(level)]
	}
	return d.buildUncachedModel(level)
}

// buildUncachedModel extends the cache by one level, and returns the model of level.
func (d *decoder) buildUncachedModel(level uint64) *model {
	last := &d.models[len(d.models)-1]
	if d.modelCount < uint64(len(d.models)-1) {
		d.models[d.modelCount] = d.buildForLevel(d.modelCount)
		d.modelCount++
	}
	*last = d.buildForLevel(level)
	return last
}
