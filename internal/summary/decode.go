package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Decode parses a summary from an untrusted source, and validates its size and every
// entry. It accepts whatever Seal returns with a byte limit. The result aliases encoded.
func Decode(encoded []byte) (*Summary, error) {
	if len(encoded) > MaxBytes {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrInvalid, len(encoded), MaxBytes)
	}
	s, err := Parse(encoded)
	if err != nil {
		return nil, err
	}
	entryCount := 0
	for i := range s.Tables {
		if entryCount += s.Tables[i].EntryCount; entryCount > MaxEntryCount {
			return nil, fmt.Errorf("%w: %d entries exceed the limit of %d", ErrInvalid, entryCount, MaxEntryCount)
		}
		if err := s.Tables[i].validate(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// Parse is Decode without the size limits and without reading the entries. It is for a
// summary that Decode has accepted before, or that this process sealed.
func Parse(encoded []byte) (*Summary, error) {
	r := reader{data: encoded}
	s := &Summary{Header: readHeader(&r), EncodedSize: len(encoded)}
	if s.Missing == "" {
		s.Tables = make([]Table, r.readUvarint("table count", 0, tableDimensionMask))
	}
	var isListed [tableDimensionMask + 1]bool
	for i := range s.Tables {
		s.Tables[i] = readTable(&r, &s.Header)
		if isListed[s.Tables[i].Dimension] {
			r.fail("two tables have dimension %s", s.Tables[i].Dimension)
		}
		isListed[s.Tables[i].Dimension] = true
	}
	if len(r.data) > 0 {
		r.fail("%d bytes follow the last field", len(r.data))
	}
	if r.err != nil {
		return nil, r.err
	}
	return s, nil
}

// validate decodes every entry, and compares their sum with the header's totals.
func (t *Table) validate() error {
	var sum Counts
	err := t.Scan(func(entries []Entry) {
		for i := range entries {
			sum.Packets.Value += entries[i].Packets.Value
			sum.Bytes.Value += entries[i].Bytes.Value
		}
	})
	if err != nil {
		return err
	}
	rowCount := 1.0
	if t.Header.Sketch == traffic.SketchCount {
		rowCount = sketch.RowCount
	}
	for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		// By Chernoff's bound, an honest sum exceeds this limit with a probability below 1e-20.
		scope := t.Header.ComputeScope(measure, max(t.Weight(), 1))
		limit := (2*scope.Total + 200*scope.Weight) * rowCount
		if actual := sum.Select(measure).Value; actual > limit {
			return fmt.Errorf("%w: the %s of %s sum to %g, and the total is %g", ErrInvalid, measure, t.Dimension, actual, scope.Total)
		}
	}
	return nil
}

// AppendEntries appends the table's entries, sorted by key.
func (t *Table) AppendEntries(entries []Entry) ([]Entry, error) {
	entries = slices.Grow(entries, t.EntryCount+len(t.unrounded))
	err := t.Scan(func(batch []Entry) { entries = append(entries, batch...) })
	return entries, err
}

// batchEntryCount keeps a batch within the first-level cache.
const batchEntryCount = 256

// decoder holds the buffers and the position of one Scan.
type decoder struct {
	huffman                          huff0.Scratch
	keySymbols, levelSymbols, fields []byte
	models                           [directLevelCount]model
	batch                            [batchEntryCount]Entry

	keySymbolIndex int
	bitOffset      uint
	// next is the smallest key that the next entry can have.
	next traffic.Key
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// Scan calls visit with successive batches of the table's entries, sorted by key.
// A batch is valid only during the call. If Scan fails, the batches were incomplete.
func (t *Table) Scan(visit func([]Entry)) error {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	r := reader{data: t.streams}
	d.keySymbols = r.readSymbols(d.keySymbols, t.keySymbolCount, &d.huffman)
	d.levelSymbols = r.readSymbols(d.levelSymbols, t.EntryCount, &d.huffman)
	if r.err != nil {
		return r.err
	}
	d.fields = append(append(d.fields[:0], r.data...), make([]byte, 8)...)
	d.keySymbolIndex, d.bitOffset, d.next = 0, 0, traffic.Key{}
	weight := t.Header.countWeight()
	for level := range d.models {
		d.models[level] = t.buildLevelModel(weight, uint64(level))
	}

	unrounded := t.UnroundedEntries()
	for levelSymbols := range slices.Chunk(d.levelSymbols, batchEntryCount) {
		batch := d.batch[:len(levelSymbols)]
		if !d.decodeKeys(batch, t.getKeyLimit()) || !d.decodeCounts(batch, levelSymbols, t, weight) {
			return fmt.Errorf("%w: a key or count of %s is out of range", ErrInvalid, t.Dimension)
		}
		for len(unrounded) > 0 {
			index, isFound := slices.BinarySearchFunc(batch, unrounded[0].Key, CompareEntryKey)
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
	if d.keySymbolIndex != len(d.keySymbols) || (d.bitOffset+7)/8 != uint(len(r.data)) {
		return fmt.Errorf("%w: the streams of %s do not end with its %d entries", ErrInvalid, t.Dimension, t.EntryCount)
	}
	return nil
}

// CompareEntryKey compares an entry's key with key, for a binary search.
func CompareEntryKey(entry Entry, key traffic.Key) int { return entry.Key.Compare(key) }

func (t *Table) buildLevelModel(weight float64, level uint64) model {
	count, variance := t.decodeLevel(level)
	if t.hasExactBytes() {
		return t.buildModel(weight, count, variance, 0)
	}
	return t.buildModel(weight, count, variance, t.countSizeBits(level))
}

// UnroundedEntries returns the entries of the UnroundedKeys that were sampled, sorted. Scan lists them too.
func (t *Table) UnroundedEntries() []Entry {
	entries, weight := make([]Entry, len(t.unrounded)), t.Header.countWeight()
	for i, entry := range t.unrounded {
		m := t.buildModel(weight, float64(entry.Count), 0, 0)
		entries[i] = Entry{entry.Key, m.computeExactCounts(float64(t.Header.MinSampledBytes), float64(entry.Bytes)*weight)}
	}
	return entries
}

// readNumber returns the number that has the given bit length, and the offset after its bits.
func readNumber(fields []byte, offset, length uint) (uint64, uint) {
	width := max(length, 1) - 1
	return 1<<(length&63)>>1 | readBits(fields, offset, width), offset + width
}

// decodeKeys sets the keys of batch, and reports whether they are valid.
func (d *decoder) decodeKeys(batch []Entry, limit traffic.Key) bool {
	symbols, fields, index, offset, key := d.keySymbols, d.fields, d.keySymbolIndex, d.bitOffset, d.next
	for i := 0; i < len(batch); index++ {
		if index >= len(symbols) || symbols[index] > maxKeySymbol {
			return false
		}
		var gap uint64
		if symbol := uint(symbols[index]); symbol >= groupSymbolBase {
			if gap, offset = readNumber(fields, offset, symbol-groupSymbolBase); gap >= uint64(limit.Group-key.Group) {
				return false
			}
			key = traffic.Key{Group: key.Group + uint32(gap) + 1}
		} else {
			gap, offset = readNumber(fields, offset, symbol)
			if key.Value += gap; key.Value > limit.Value || isUnassignedValue(key.Value, limit.Value) {
				return false
			}
			batch[i].Key = key
			key.Value++
			i++
		}
	}
	d.keySymbolIndex, d.bitOffset, d.next = index, offset, key
	return true
}

// decodeCounts sets the counts of batch, and reports whether they are valid.
func (d *decoder) decodeCounts(batch []Entry, symbols []byte, t *Table, weight float64) bool {
	fields, offset, hasExactBytes := d.fields, d.bitOffset, t.hasExactBytes()
	minSize, sizeRange := float64(t.Header.MinSampledBytes), float64(t.Header.MaxSampledBytes-t.Header.MinSampledBytes)
	for i, symbol := range symbols {
		m := &d.models[symbol%directLevelCount]
		if symbol >= directLevelCount {
			if symbol > maxLevelSymbol {
				return false
			}
			var level uint64
			level, offset = readNumber(fields, offset, uint(symbol)-directLevelCount+directLevelBits+1)
			large := t.buildLevelModel(weight, level)
			m = &large
		}
		if hasExactBytes {
			width := countExactByteBits(m.packets.Value, sizeRange)
			batch[i].Counts = m.computeExactCounts(minSize, m.packets.Value*minSize+float64(readBits(fields, offset, width)))
			offset += width
			continue
		}
		code := int64(readBits(fields, offset, m.sizeBits))
		batch[i].Counts = m.computeCounts(minSize, float64(code*code)*m.sizeStep)
		offset += m.sizeBits
	}
	d.bitOffset = offset
	return true
}
