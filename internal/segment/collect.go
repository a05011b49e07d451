package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// This file tracks what refers to each file, and deletes the files to which nothing does.

// LoadEntry records a reference of the log at start. It fails with ErrCorrupt if the file lacks that range.
func (s *Set) LoadEntry(index uint64, location Reference) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.findRange(location)
	if err == nil {
		state.lastIndex = max(state.lastIndex, index)
	}
	return err
}

// LoadState is LoadEntry for every reference in state.
func (s *Set) LoadState(state *pebble.DB) error {
	iterator, err := newStateIterator(state)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if reference, isReference := readReference(iterator); isReference {
			err = s.loadKey(iterator.Key(), reference)
		}
	}
	return errors.Join(err, iterator.Close())
}

func (s *Set) loadKey(key []byte, reference Reference) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.findRange(reference)
	if err == nil {
		state.addKey(key, reference)
	}
	return err
}

// findRange needs s.mutex to be held.
func (s *Set) findRange(reference Reference) (*fileState, error) {
	state := s.files[reference.File]
	if state == nil {
		return nil, s.newCorruptionError(reference.File, "is missing")
	} else if state.size < reference.end() {
		return nil, s.newCorruptionError(reference.File, fmt.Sprintf("has %d bytes, expected at least %d", state.size, reference.end()))
	}
	return state, nil
}

func newStateIterator(state *pebble.DB) (*pebble.Iterator, error) {
	return state.NewIter(&pebble.IterOptions{LowerBound: []byte{KeyPrefix}, UpperBound: []byte{KeyPrefix + 1}})
}

// readReference loads no value of another length. The iterator retains an error.
func readReference(iterator *pebble.Iterator) (_ Reference, isReference bool) {
	if value := iterator.LazyValue(); value.Len() != ReferenceBytes {
		return Reference{}, false
	}
	return DecodeReference(iterator.Value())
}

func (f *fileState) addKey(key []byte, reference Reference) {
	if f.firstKey == nil || bytes.Compare(key, f.firstKey) < 0 {
		f.firstKey = append(f.firstKey[:0], key...)
	}
	if bytes.Compare(key, f.lastKey) > 0 {
		f.lastKey = append(f.lastKey[:0], key...)
	}
	f.referencedBytes += int64(reference.Length)
}

// RecordCompaction is called once the deletion of the log's entries up to index is durable.
func (s *Set) RecordCompaction(index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.compactedIndex = index
	s.cache.dropUpTo(index)
}

// Collect deletes each file to which nothing can refer again: it takes no further entry, the log has none of its entries,
// neither state nor what a crash leaves of state refers to it, and no open Reader can. It calls flushState once, which must
// make state durable. Calls must not overlap.
func (s *Set) Collect(state *pebble.DB, flushState func() error) error {
	if err := errors.Join(s.markUnreferenced(state), flushState()); err != nil {
		return err
	}
	for _, number := range s.listDeletable() {
		// A file that a crash restores is collected again.
		if err := s.config.FileSystem.Remove(s.formatPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.mutex.Lock()
		delete(s.files, number)
		s.mutex.Unlock()
	}
	return nil
}

// markUnreferenced sets fileState.isUnreferenced.
func (s *Set) markUnreferenced(state *pebble.DB) error {
	// The entries of these files have all been applied or dropped, so the files get no further key.
	candidates := map[uint64]*fileState{}
	s.mutex.Lock()
	for number, file := range s.files {
		if !file.isUnreferenced && !file.isAppending && file.lastIndex <= s.compactedIndex {
			candidates[number] = file
		}
	}
	s.mutex.Unlock()
	if len(candidates) == 0 {
		return nil
	}
	iterator, err := newStateIterator(state)
	if err != nil {
		return err
	}
	var firstKeys [][]byte
	for _, number := range slices.Sorted(maps.Keys(candidates)) {
		file := candidates[number]
		firstKey := findFirstKey(iterator, number, file)
		if iterator.Error() != nil {
			break
		}
		s.mutex.Lock()
		if file.firstKey = firstKey; firstKey == nil {
			file.isUnreferenced, file.referencedBytes, file.readerCount = true, 0, s.readerCount
		} else {
			firstKeys = append(firstKeys, firstKey)
			s.middleKey = firstKeys[len(firstKeys)/2]
		}
		s.mutex.Unlock()
	}
	return iterator.Close()
}

// FindSpanPolicy is a pebble.SpanPolicyFunc for the state, which ends each table before the middle of the references. A
// flush has the deletion of the oldest and the newest ones. If one table spanned both, its compaction would rewrite all.
func (s *Set) FindSpanPolicy(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bytes.Compare(startKey, s.middleKey) < 0 {
		endKey = s.middleKey
	}
	return policy, endKey, nil
}

// findFirstKey returns the first key that refers to the file with the given number, or nil. That is mostly file.firstKey.
func findFirstKey(iterator *pebble.Iterator, number uint64, file *fileState) []byte {
	if file.firstKey == nil {
		return nil
	}
	for iterator.SeekGE(file.firstKey); iterator.Valid() && bytes.Compare(iterator.Key(), file.lastKey) <= 0; iterator.Next() {
		if reference, _ := readReference(iterator); reference.File == number {
			return bytes.Clone(iterator.Key())
		}
	}
	return nil
}

func (s *Set) listDeletable() (numbers []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, file := range s.files {
		isDeletable := file.isUnreferenced
		for _, scope := range s.readers {
			isDeletable = isDeletable && (scope.earlierCount >= file.readerCount || scope.endNumber <= number)
		}
		if isDeletable {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
