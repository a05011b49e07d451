package summary

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// This file passes the entries that validation has decoded to the merge that follows the commit. See journal/decode-once.md.

// retainedPools holds columns by the bit length of their number of keys, so that a large table never enlarges the columns of small ones.
var retainedPools [bits.UintSize]sync.Pool

func selectPool(keyCount int) *sync.Pool { return &retainedPools[bits.Len(uint(keyCount))] }

// DecodeAndRetain is Decode, except that each table of a single field retains its decoded entries until its
// first AppendColumns. They take about 20 bytes each, and CountRetainedEntries returns their number.
func DecodeAndRetain(encoded []byte) (*Summary, error) { return decode(encoded, true) }

// CountRetainedEntries returns the number of entries that s and its further directions retain.
func (s *Summary) CountRetainedEntries() (entryCount int) {
	for ; s != nil; s = s.next {
		for i := range s.Tables {
			if t := &s.Tables[i]; t.retained != nil && t.retained.Load() != nil {
				entryCount += t.EntryCount
			}
		}
	}
	return entryCount
}

// retainColumns is visitColumns that retains the columns.
func (t *Table) retainColumns(visit func(*Columns)) error {
	keyCount := t.EntryCount + len(t.unrounded)
	columns, isPooled := selectPool(keyCount).Get().(*Columns)
	if !isPooled {
		columns = new(Columns)
	}
	columns.Reset()
	if err := t.AppendColumns(columns); err != nil {
		return err
	}
	visit(columns)
	t.retained = new(atomic.Pointer[Columns])
	t.retained.Store(columns)
	return nil
}

// moveRetained appends the retained entries to columns, and returns false if there are none.
func (t *Table) moveRetained(columns *Columns) bool {
	if t.retained == nil || t.convertKey != nil {
		return false
	}
	retained := t.retained.Swap(nil)
	if retained == nil {
		return false
	}
	start, firstIndex := len(columns.Keys), uint32(len(columns.Counts))
	columns.Keys = slices.Grow(columns.Keys, len(retained.Keys))[:start+len(retained.Keys)]
	keys := columns.Keys[start:][:len(retained.Keys)]
	for i, key := range retained.Keys {
		key.Index += firstIndex
		keys[i] = key
	}
	columns.Counts = append(columns.Counts, retained.Counts...)
	selectPool(len(retained.Keys)).Put(retained)
	return true
}
