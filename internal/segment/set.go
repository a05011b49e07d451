package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Extension ends the name of each file.
const Extension = ".segment"

// Config configures a Set.
type Config struct {
	FileSystem vfs.FS
	// Directory is created with the first file.
	Directory string
	// FileBytes is the size from which a file takes no further entry.
	FileBytes int64
	// PrepareDirectory is called before Directory is created.
	PrepareDirectory func() error
	// ReportError receives each failed read of a file.
	ReportError func(error)
}

// Set is the files of one member. One goroutine at a time may call Append, Sync and
// Close. The other methods are safe for concurrent use.
type Set struct {
	config       Config
	hasDirectory bool
	writers      [classCount]writer

	// mutex protects the fields below, and those of each fileState. No I/O is done under it.
	mutex sync.Mutex
	files map[uint64]*fileState
	// nextNumber exceeds the number of every file that exists or is referred to.
	nextNumber uint64
	// compactedIndex is the last entry whose deletion from the log is durable.
	compactedIndex uint64
	// readers holds the open ones, and readerCount counts all that were ever opened.
	readers     map[*Reader]readerScope
	readerCount uint64
	cache       entryCache
	// middleKey, which is never modified, is the first key of the file of median age, or nil.
	middleKey []byte
}

// fileState is what may refer to one file.
type fileState struct {
	size        int64
	class       Class
	isAppending bool
	// lastIndex is the highest index of a log entry in the file.
	lastIndex uint64
	// Every key of the state that refers to the file is in [firstKey, lastKey]. Both are nil if there is none.
	firstKey, lastKey []byte
	// referencedBytes sums the references of the state, also those that it has deleted since.
	referencedBytes int64
	// isUnreferenced is set once only the first readerCount Readers, and the state after a crash, can refer to the file.
	isUnreferenced bool
	readerCount    uint64
}

// Open lists the files. Before any other call, the caller passes each reference of the log to LoadEntry, and calls LoadState.
func Open(config Config) (*Set, error) {
	s := &Set{config: config, files: map[uint64]*fileState{}, nextNumber: 1, readers: map[*Reader]readerScope{}}
	names, err := config.FileSystem.List(config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, Extension), 10, 64)
		if err != nil || name != formatName(number) {
			continue
		}
		info, err := config.FileSystem.Stat(s.formatPath(number))
		if err != nil {
			return nil, err
		}
		// The class is not stored. A wrong one costs only space.
		s.files[number] = &fileState{size: info.Size(), class: Retained}
		s.nextNumber = max(s.nextNumber, number+1)
	}
	// A file exists only once the entry of its directory is synced.
	s.hasDirectory = len(s.files) > 0
	return s, nil
}

func formatName(number uint64) string { return fmt.Sprintf("%08d%s", number, Extension) }

func (s *Set) formatPath(number uint64) string {
	return s.config.FileSystem.PathJoin(s.config.Directory, formatName(number))
}

// Append writes data, the log entry at index, to a file of class. Nothing may refer to the result before Sync.
// After an error of either method, the only valid call is Close.
func (s *Set) Append(class Class, index uint64, data []byte) (Reference, error) {
	w := &s.writers[class]
	if w.file == nil || w.size >= s.config.FileBytes {
		if err := s.startFile(class); err != nil {
			return Reference{}, fmt.Errorf("start a segment in %s: %w", s.config.Directory, err)
		}
	}
	reference := Reference{File: w.number, Offset: uint32(w.size), Length: uint32(len(data)), Checksum: crc32.Checksum(data, checksumTable)}
	if err := w.append(data); err != nil {
		return Reference{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.files[w.number]
	state.size, state.lastIndex = w.size, max(state.lastIndex, index)
	return reference, nil
}

// startFile never reopens a file, whose end a crash may have torn.
func (s *Set) startFile(class Class) (err error) {
	w, fileSystem := &s.writers[class], s.config.FileSystem
	if err := s.finishFile(w); err != nil {
		return err
	}
	if !s.hasDirectory {
		if err := s.createDirectory(); err != nil {
			return err
		}
	}
	if w.buffer == nil {
		w.buffer = allocateBuffer(s.config.FileBytes)
	}
	s.mutex.Lock()
	*w = writer{number: s.nextNumber, buffer: w.buffer}
	s.files[w.number] = &fileState{class: class, isAppending: true}
	s.nextNumber++
	s.mutex.Unlock()
	file, err := fileSystem.Create(s.formatPath(w.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file = file
	bypassPageCache(file)
	return SyncDirectory(fileSystem, s.config.Directory)
}

func (s *Set) createDirectory() error {
	fileSystem := s.config.FileSystem
	if err := s.config.PrepareDirectory(); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(s.config.Directory, 0o700); err != nil {
		return err
	}
	s.hasDirectory = true
	return SyncDirectory(fileSystem, fileSystem.PathDir(s.config.Directory))
}

func (s *Set) finishFile(w *writer) error {
	if w.file == nil {
		return nil
	}
	err := errors.Join(w.sync(), w.file.Close())
	w.file = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[w.number].isAppending = false
	return err
}

// Sync makes the results of all calls of Append durable.
func (s *Set) Sync() error {
	for class := range s.writers {
		if err := s.writers[class].sync(); err != nil {
			return err
		}
	}
	return nil
}

// Close does not sync. Every Reader must be closed before.
func (s *Set) Close() (err error) {
	for class := range s.writers {
		if file := s.writers[class].file; file != nil {
			err = errors.Join(err, file.Close())
		}
		s.writers[class] = writer{}
	}
	return err
}

// Measure returns the size of the files, and an upper bound on the size of the values to which the state refers.
func (s *Set) Measure() (fileBytes, referencedBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.files {
		fileBytes += uint64(state.size)
		referencedBytes += uint64(min(state.referencedBytes, state.size))
	}
	return fileBytes, referencedBytes
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
