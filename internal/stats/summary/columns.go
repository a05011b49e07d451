package summary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Columns holds decoded entries in a third of the memory of Entry values. Most entries of a
// table have one of a few dozen Counts, so each key has only the Index of its own in Counts.
type Columns struct {
	Keys   []IndexedKey
	Counts []Counts
}

// Reset empties the columns, and retains their memory.
func (c *Columns) Reset() {
	c.Keys = c.Keys[:0]
	c.Counts = c.Counts[:0]
}

// Append adds a key with Counts of its own.
func (c *Columns) Append(key traffic.Key, counts *Counts) {
	c.Keys = append(c.Keys, IndexedKey{Value: key.Value, Group: key.Group, Index: uint32(len(c.Counts))})
	c.Counts = append(c.Counts, *counts)
}

var columnsPool = sync.Pool{New: func() any { return new(Columns) }}

// visitColumns decodes the table into temporary columns.
func (t *Table) visitColumns(visit func(*Columns)) error {
	columns := columnsPool.Get().(*Columns)
	defer columnsPool.Put(columns)
	columns.Reset()
	err := t.AppendColumns(columns)
	if err == nil {
		visit(columns)
	}
	return err
}

// AppendEntries appends the table's entries, sorted by key.
func (t *Table) AppendEntries(entries []Entry) ([]Entry, error) {
	err := t.visitColumns(func(columns *Columns) {
		entries = slices.Grow(entries, len(columns.Keys))
		for _, key := range columns.Keys {
			entries = append(entries, Entry{key.Key(), columns.Counts[key.Index]})
		}
	})
	return entries, err
}

// UnroundedEntries returns the entries of the UnroundedKeys that were sampled, sorted.
func (t *Table) UnroundedEntries() []Entry {
	if len(t.unrounded) == 0 {
		return nil
	}
	entries := make([]Entry, len(t.unrounded))
	m := t.newModel()
	for i, entry := range t.unrounded {
		entries[i] = Entry{entry.Key, m.computeUnroundedCounts(float64(entry.Count), float64(entry.Bytes))}
	}
	return entries
}

// AppendColumns appends the table's entries, also the unrounded ones, sorted by key.
// If it fails, what it appended is meaningless.
func (t *Table) AppendColumns(columns *Columns) error {
	// Most tables of a bundle's members are empty.
	if t.EntryCount == 0 && len(t.stream) == 0 && len(t.unrounded) == 0 {
		return nil
	}
	d, err := t.openDecoder(columns.Counts)
	if err != nil {
		return err
	}
	defer decoderPool.Put(d)
	start := len(columns.Keys)
	keys := slices.Grow(columns.Keys, t.EntryCount+len(t.unrounded))[:start+t.EntryCount]
	isValid := d.decodeEntries(keys[start:])
	columns.Keys = keys
	columns.Counts = d.counts
	d.counts = nil
	if err := t.checkStream(d, isValid); err != nil {
		return err
	}
	if t.convertKey != nil {
		t.convertKeys(keys[start:])
	}
	if t.reassignment != nil {
		columns.Keys = keys[:start+len(slices.DeleteFunc(keys[start:], func(key IndexedKey) bool { return t.reassignment.isLosing(key.Key()) }))]
	}
	if len(t.unrounded) == 0 {
		return nil
	}
	return t.insertUnrounded(columns, start)
}

// SumNoneCounts returns the sum of the key none, which is the zero Key, in tables that Decode has accepted.
func SumNoneCounts(tables []*Table) (sum Counts, err error) {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	var keys [blockLength]IndexedKey
	var counts []Counts
	for _, t := range tables {
		addFirst := func(columns *Columns) {
			if len(columns.Keys) > 0 && columns.Keys[0].Key() == (traffic.Key{}) {
				sum.Accumulate(&columns.Counts[columns.Keys[0].Index])
			}
		}
		if t.convertKey != nil || t.reassignment != nil || len(t.unrounded) > 0 && t.unrounded[0].Key == (traffic.Key{}) {
			if err := t.visitColumns(addFirst); err != nil {
				return sum, err
			}
			continue
		}
		firstKeys := keys[:min(t.EntryCount, blockLength)]
		d.reset(t, t.stream[:min(len(t.stream), windowBytes)], counts[:0])
		isValid := d.decodeEntries(firstKeys)
		if counts, d.counts = d.counts, nil; !isValid {
			return sum, fmt.Errorf("%w: the first entries of %s are truncated or out of range", ErrInvalid, t.Dimension)
		}
		addFirst(&Columns{firstKeys, counts})
	}
	return sum, nil
}

// insertUnrounded merges the unrounded entries into the sorted columns.Keys[start:], from the end.
func (t *Table) insertUnrounded(columns *Columns, start int) error {
	end := len(columns.Keys)
	for _, entry := range t.UnroundedEntries() {
		columns.Append(entry.Key, &entry.Counts)
	}
	keys := columns.Keys[start:]
	inserted := slices.Clone(columns.Keys[end:])
	end -= start
	for i, key := range slices.Backward(inserted) {
		index, isFound := slices.BinarySearchFunc(keys[:end], key.Key(), compareIndexedKey)
		if isFound {
			return t.newRepeatedKeyError(key.Key())
		}
		copy(keys[index+i+1:], keys[index:end])
		keys[index+i] = key
		end = index
	}
	return nil
}
