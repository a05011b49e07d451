package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxOpenFileCount limits the files of one Reader.
	maxOpenFileCount = 8
	// A file is in the order of arrival, and is read in the order of keys. After prefetchReadCount
	// reads, a Reader therefore has the kernel read all of it, in steps of the default readahead window.
	prefetchReadCount, prefetchStepBytes = 32, 128 << 10
)

// Reader is an iterator that resolves references. No file to which its view refers is deleted before Close.
type Reader struct {
	*pebble.Iterator
	set    *Set
	files  []openFile
	buffer []byte
}

type openFile struct {
	vfs.File
	number    uint64
	readCount int
}

// readerScope bounds what a Reader can read: its view is later than the first
// earlierCount calls of NewReader, and refers only to files below endNumber.
type readerScope struct{ earlierCount, endNumber uint64 }

// NewReader is db.NewIter, for the database of the log or of the state. s may be nil if db has no reference.
func (s *Set) NewReader(db *pebble.DB, options *pebble.IterOptions) (r *Reader, err error) {
	r = &Reader{set: s}
	if s == nil {
		r.Iterator, err = db.NewIter(options)
		return r, err
	}
	s.mutex.Lock()
	scope := readerScope{s.readerCount, math.MaxUint64}
	s.readers[r] = scope
	s.readerCount++
	s.mutex.Unlock()
	r.Iterator, err = db.NewIter(options)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		delete(s.readers, r)
		return nil, err
	}
	s.readers[r] = readerScope{scope.earlierCount, s.nextNumber}
	return r, nil
}

// ValueAndErr returns the value at the current position of the state. It is valid until the next call of any method.
func (r *Reader) ValueAndErr() ([]byte, error) {
	value, err := r.Iterator.ValueAndErr()
	if reference, isReference := DecodeReference(value); err == nil && isReference && r.Key()[0] == KeyPrefix {
		return r.Resolve(reference)
	}
	return value, err
}

// Resolve returns the bytes of a reference in the view of r. They must not be modified, and are valid until its next call.
func (r *Reader) Resolve(reference Reference) ([]byte, error) {
	s := r.set
	if s == nil {
		return nil, fmt.Errorf("key %x refers to file %s, and the reader has no segments", r.Key(), formatName(reference.File))
	}
	s.mutex.Lock()
	data := s.cache.find(reference)
	s.mutex.Unlock()
	if data != nil {
		return data, nil
	}
	file, err := r.openFile(reference.File)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = s.newCorruptionError(reference.File, "is missing")
	case err != nil:
		// A lack of descriptors is no failure of the disk.
		return nil, err
	default:
		err = r.readRange(file, reference)
	}
	if err != nil {
		s.config.ReportError(err)
		return nil, err
	}
	return r.buffer, nil
}

func (r *Reader) readRange(file *openFile, reference Reference) error {
	if file.readCount++; file.readCount == prefetchReadCount {
		for offset := int64(0); offset < r.set.config.FileBytes; offset += prefetchStepBytes {
			_ = file.Prefetch(offset, prefetchStepBytes) // It is only advice.
		}
	}
	r.buffer = slices.Grow(r.buffer[:0], int(reference.Length))[:reference.Length]
	switch size, err := file.ReadAt(r.buffer, int64(reference.Offset)); {
	case err != nil && !errors.Is(err, io.EOF):
		return fmt.Errorf("storage failed: %w", err)
	case size < len(r.buffer):
		return r.set.newCorruptionError(reference.File, "is truncated")
	case crc32.Checksum(r.buffer, checksumTable) != reference.Checksum:
		return r.set.newCorruptionError(reference.File, fmt.Sprintf("has another checksum in the %d bytes at offset %d", reference.Length, reference.Offset))
	}
	return nil
}

func (s *Set) newCorruptionError(number uint64, cause string) error {
	return fmt.Errorf("%w: file %s %s", ErrCorrupt, s.formatPath(number), cause)
}

// openFile returns a result that is valid until its next call.
func (r *Reader) openFile(number uint64) (*openFile, error) {
	if position := slices.IndexFunc(r.files, func(file openFile) bool { return file.number == number }); position >= 0 {
		return &r.files[position], nil
	}
	if len(r.files) == maxOpenFileCount {
		_ = r.files[0].Close() // It was only read.
		r.files = slices.Delete(r.files, 0, 1)
	}
	file, err := r.set.config.FileSystem.Open(r.set.formatPath(number))
	if err != nil {
		return nil, err
	}
	r.files = append(r.files, openFile{File: file, number: number})
	return &r.files[len(r.files)-1], nil
}

// Close returns the iterator's error.
func (r *Reader) Close() error {
	for _, file := range r.files {
		_ = file.Close() // It was only read.
	}
	if r.files = nil; r.set != nil {
		r.set.mutex.Lock()
		delete(r.set.readers, r)
		r.set.mutex.Unlock()
	}
	return r.Iterator.Close()
}
