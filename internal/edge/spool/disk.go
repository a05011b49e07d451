package spool

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file keeps callers from waiting for a disk that hangs. They change the entries in memory,
// and one goroutine at a time, the writer, brings the file up to date.

// diskTimeout lets the first summary after a hang still arrive in time for the default answer.
const diskTimeout = time.Second

var errDiskTimeout = errors.New("the disk does not respond")

// diskState is protected by Spool.mutex.
type diskState struct {
	writer sync.WaitGroup
	// changedEpochs and isCompactionDue are the work of nextWrite, which is nil until a caller waits for it.
	changedEpochs   []traffic.Epoch
	isCompactionDue bool
	nextWrite       *diskOperation
	// writeStart is when the writer took its current work, and zero if it does not run.
	writeStart time.Time
	// compactionErr has yet to be returned by Compact.
	compactionErr error
	// hungRead is the last read that timed out, or nil.
	hungRead *diskOperation
	// isDetached is set from NewDetached until Attach.
	isDetached bool
}

// NewDetached returns an empty spool that uses no file until Attach. It is for a directory in which Open has yet to return.
func NewDetached(directory string, limitBytes int64) *Spool {
	s := newSpool(directory, limitBytes)
	s.isDetached = true
	return s
}

// IsDetached reports whether the spool may lack the summaries of earlier runs, because Attach has yet to be called.
func (s *Spool) IsDetached() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDetached
}

// Attach gives a result of NewDetached the files and the summaries of opened, which is
// then no longer usable, and writes its own summaries. Those stand where both have an epoch.
func (s *Spool) Attach(opened *Spool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adoptLoaded(opened)
	s.segments, s.isDetached = opened.segments, false
	return s.waitForWriter()
}

// diskOperation has its result once done is closed.
type diskOperation struct {
	done chan struct{}
	err  error
}

func (o *diskOperation) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// waitForOperation releases s.mutex until operation is done, or for s.timeout.
func (s *Spool) waitForOperation(operation *diskOperation) error {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-operation.done:
	case <-time.After(s.timeout):
	}
	if !operation.isDone() {
		return errDiskTimeout
	}
	return operation.err
}

// waitForWriter has the queued work done, and releases s.mutex meanwhile. After a timeout, that work stays queued.
func (s *Spool) waitForWriter() error {
	if s.isDetached {
		return errDiskTimeout
	}
	if s.nextWrite == nil {
		s.nextWrite = &diskOperation{done: make(chan struct{})}
	}
	if s.writeStart.IsZero() {
		s.writeStart = time.Now()
		s.writer.Go(s.runWriter)
	} else if time.Since(s.writeStart) >= s.timeout {
		return errDiskTimeout
	}
	return s.waitForOperation(s.nextWrite)
}

func (s *Spool) runWriter() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.nextWrite != nil {
		operation, epochs, isCompactionDue := s.nextWrite, s.changedEpochs, s.isCompactionDue
		s.nextWrite, s.changedEpochs, s.isCompactionDue, s.writeStart = nil, nil, false, time.Now()
		s.mutex.Unlock()
		operation.err = s.writeChanges(epochs)
		var err error
		if isCompactionDue {
			err = s.compactFile()
		}
		s.mutex.Lock()
		s.compactionErr = cmp.Or(err, s.compactionErr)
		close(operation.done)
	}
	s.writeStart = time.Time{}
}

// writeChanges appends a record with the current state of each of epochs. If one has a payload, it syncs the file.
func (s *Spool) writeChanges(epochs []traffic.Epoch) (lastErr error) {
	var written []entry
	for _, epoch := range epochs {
		kind, current := kindUnsealed, entry{}
		s.mutex.Lock()
		if index := s.findEntry(epoch); index >= 0 {
			current = s.entries[index]
			kind = current.selectKind()
		} else if s.findRetained(epoch) != nil {
			kind = kindResolved
		}
		s.mutex.Unlock()
		if current.size > 0 && current.unwritten == nil {
			continue // The last pass has written it.
		}
		if kind == kindResolved {
			lastErr = cmp.Or(s.writeReceipt(epoch), lastErr)
		}
		current.offset = s.fileSize
		if err := s.appendRecord(kind, epoch, current.unwritten); err != nil {
			lastErr = err
		} else if current.size > 0 {
			written = append(written, current)
		}
	}
	if len(written) == 0 {
		return lastErr
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range written {
		if current := s.findPayload(stored.epoch, stored.serial); current != nil {
			current.offset, current.unwritten = stored.offset, nil
		}
	}
	return lastErr
}

// readPayload returns the payload of epoch, or nil if it no longer has serial. It releases s.mutex during a read of the file.
func (s *Spool) readPayload(epoch traffic.Epoch, serial uint64) ([]byte, error) {
	for {
		current := s.findPayload(epoch, serial)
		switch {
		case current == nil:
			return nil, nil
		case current.unwritten != nil:
			return current.unwritten, nil
		case serial == s.newestSerial:
			return s.newestPayload, nil
		}
		file, stored := s.file, *current
		payload, err := s.waitForRead(func() ([]byte, error) { return s.readSummary(file, stored) })
		// A rewrite may have closed file.
		if errors.Is(err, errDiskTimeout) || file == s.file && s.findPayload(epoch, serial) != nil {
			return payload, err
		}
	}
}

// waitForRead releases s.mutex while readFile runs, for at most s.timeout. It starts no read beside one that hangs.
func (s *Spool) waitForRead(readFile func() ([]byte, error)) ([]byte, error) {
	if s.hungRead != nil && !s.hungRead.isDone() {
		return nil, errDiskTimeout
	}
	var payload []byte
	read := &diskOperation{done: make(chan struct{})}
	go func() {
		defer close(read.done)
		payload, read.err = readFile()
	}()
	err := s.waitForOperation(read)
	if errors.Is(err, errDiskTimeout) {
		s.hungRead = read
		return nil, err
	}
	return payload, err
}
