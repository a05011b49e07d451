package spool

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// minGarbageBytes keeps a small file from being rewritten often.
	minGarbageBytes  = 256 << 10
	writeBufferBytes = 64 << 10
)

// Compact rewrites the file if most of it is resolved, or if a summary is only in memory. It evicts retained summaries.
// A slow rewrite continues in the background, and a later call returns its error.
func (s *Spool) Compact() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.writeStart.IsZero() || s.reloadCount > 0 || s.needsRewrite() || s.selectEvictedSegment() >= 0 {
		s.isCompactionDue = true
		_ = s.waitForWriter() // That error belongs to the calls that queued records.
	}
	if s.compactionErr != nil {
		err = fmt.Errorf("compact spool %s: %w", s.path, s.compactionErr)
	}
	s.compactionErr = nil
	return err
}

// sumNeededBytes returns the size of a rewritten file.
func (s *Spool) sumNeededBytes() int64 {
	return s.sumPendingBytes() + int64(len(s.entries))*headerSize
}

func (s *Spool) needsRewrite() bool {
	hasFailedWrite := slices.ContainsFunc(s.entries, func(e entry) bool { return e.unwritten != nil && !slices.Contains(s.changedEpochs, e.epoch) })
	// Retained summaries are garbage only once they fill a segment.
	countedBytes := s.fileSize - min(s.sumUnarchivedBytes(), s.computeSegmentBytes())
	return hasFailedWrite || s.openErr != nil || countedBytes >= 2*s.sumNeededBytes()+minGarbageBytes
}

// compactFile is the writer's part of Compact.
func (s *Spool) compactFile() error {
	defer s.evictSegments(false)
	s.mutex.Lock()
	// What cannot be read is older than all that has made the file so large, and a full spool drops its oldest.
	isOversized := s.fileSize-s.sumNeededBytes() > 2*s.limitBytes+minGarbageBytes
	s.mutex.Unlock()
	if s.reloadCount > 0 {
		if s.reloadCount--; (!s.isReadable() || !s.reloadFile()) && !isOversized {
			return errors.New("a part of it is unreadable")
		}
		s.reloadCount = 0
	}
	s.mutex.Lock()
	needsRewrite := s.needsRewrite()
	isObsolete := !slices.ContainsFunc(s.entries, func(e entry) bool { return e.size > 0 && e.unwritten == nil })
	s.mutex.Unlock()
	if !needsRewrite {
		return nil
	}
	err := s.rewriteFile(isOversized)
	if isDiskFull(err) && s.evictSegments(true) > 0 {
		err = s.rewriteFile(isOversized)
	}
	// The file itself may have filled the disk. Without a pending summary, it only keeps epochs from being sealed again.
	if isDiskFull(err) && isObsolete && s.file.Truncate(int64(fileHeaderSize)) == nil {
		s.fileSize = int64(fileHeaderSize)
		err = s.rewriteFile(isOversized)
	}
	return err
}

// isReadable tries the file in the background and at doubling intervals, since a disk can take many seconds to fail one read.
func (s *Spool) isReadable() bool {
	const probeTimeout = 200 * time.Millisecond
	if s.probeResults == nil {
		if bits.OnesCount(uint(MaxEpochCount-s.reloadCount)) > 1 && s.reloadCount > 0 {
			return false
		}
		results := make(chan error, 1)
		s.probeResults = results
		go func() { results <- probeFile(s.path) }()
	}
	select {
	case err := <-s.probeResults:
		s.probeResults = nil
		return err == nil
	case <-time.After(probeTimeout):
		return false
	}
}

// probeFile reads the file at path to its end. A file that does not exist has nothing unreadable.
func probeFile(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return err
}

// reloadFile adds the records that Open could not read, and reports whether the whole file is readable now.
func (s *Spool) reloadFile() bool {
	loaded := &Spool{path: s.path, limitBytes: s.limitBytes}
	if loaded.openErr = loaded.loadFile(); loaded.reloadCount > 0 {
		_ = loaded.file.Close() // It may be nil.
		return false
	}
	defer s.file.Close() // It may be nil.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adoptLoaded(loaded)
	return true
}

// adoptLoaded takes the file of loaded, and the epochs of it that s does not know. s.mutex must be held.
func (s *Spool) adoptLoaded(loaded *Spool) {
	isKnown := map[traffic.Epoch]bool{}
	for _, epoch := range s.changedEpochs {
		isKnown[epoch] = true
	}
	for _, known := range s.entries {
		isKnown[known.epoch] = true
	}
	s.entries = append(slices.DeleteFunc(loaded.entries, func(e entry) bool { return isKnown[e.epoch] }), s.entries...)
	for _, stored := range loaded.retained {
		if !isKnown[stored.epoch] {
			stored.isRefill = s.isLost != nil && s.isLost(stored.receipt)
			s.putRetained(stored)
		}
	}
	s.file, s.fileSize, s.openErr, s.reloadCount = loaded.file, loaded.fileSize, loaded.openErr, loaded.reloadCount
	s.mayHaveHeld.Store(s.HasHeld() || loaded.HasHeld())
}

// rewriteFile atomically replaces the file with one record per entry. A summary that cannot be read
// is an error, unless dropsUnreadable is set. An entry that changes meanwhile has its record queued.
// The retained summaries move to segments, and are dropped if that fails.
func (s *Spool) rewriteFile(dropsUnreadable bool) error {
	temporaryPath := s.path + ".new"
	file, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	entries, unarchived := slices.Clone(s.entries), s.listUnarchived()
	s.mutex.Unlock()
	written := map[traffic.Epoch]entry{}
	writer := bufio.NewWriterSize(file, writeBufferBytes) // Flush reports its first error
	_, _ = writer.Write(encodeFileHeader(formatVersion))
	fileSize := int64(fileHeaderSize)
	for _, old := range entries {
		summary, err := s.readSummary(s.file, old)
		if err != nil && !errors.Is(err, ErrDamaged) && !dropsUnreadable {
			return errors.Join(err, file.Close(), os.Remove(temporaryPath))
		}
		// A damaged summary becomes a missing epoch.
		rewritten := entry{size: int64(len(summary)), offset: fileSize, isHeld: old.isHeld && summary != nil, serial: old.serial}
		if old.size > 0 {
			written[old.epoch] = rewritten
		}
		size, _ := writer.Write(encodeRecord(rewritten.selectKind(), old.epoch, summary))
		fileSize += int64(size)
	}
	var archiveErr error
	if err = errors.Join(writer.Flush(), file.Sync()); err == nil {
		archiveErr = s.archiveSummaries(unarchived)
		err = os.Rename(temporaryPath, s.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(temporaryPath))
	}
	defer s.file.Close() // It may be nil.
	s.mutex.Lock()
	s.file, s.fileSize, s.openErr = file, fileSize, nil
	for index, current := range s.entries {
		if rewritten, exists := written[current.epoch]; exists && rewritten.serial == current.serial && current.size > 0 {
			rewritten.epoch, rewritten.isSyncing = current.epoch, current.isSyncing
			s.entries[index] = rewritten
		}
	}
	s.relocateRetained(written)
	s.mutex.Unlock()
	return cmp.Or(configfile.SyncDirectory(filepath.Dir(s.path)), archiveErr)
}

// relocateRetained updates the retained summaries that are in no segment, for a new file with the payloads
// written. Those that were acknowledged during its rewrite are in that file, and the others are lost.
func (s *Spool) relocateRetained(written map[traffic.Epoch]entry) {
	relocated := s.retained[:0]
	for _, stored := range s.retained {
		if stored.segment == 0 && s.unwrittenRetained[stored.epoch] == nil {
			if written[stored.epoch].size == 0 {
				continue
			}
			stored.offset = written[stored.epoch].offset
		}
		relocated = append(relocated, stored)
	}
	s.retained = relocated
}
