// Package spool keeps an edge's sealed summaries on disk until a coordinator has
// answered for them. It is one append-only file, so that sealing costs one fsync.
// It retains the answered summaries for a day, with which the edge refills a restored shard.
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxEpochCount is how many epochs, pending or resolved, the spool remembers: one day, which
// is how long after its retention a coordinator accepts a summary.
const MaxEpochCount = traffic.EpochsPerDay

// maxPendingEpochCount replaces MaxEpochCount from the oldest pending summary on. A shard expires
// nothing while it is down or waits for the confirmation of a recovery, so it can take those too.
const maxPendingEpochCount = 3 * traffic.EpochsPerDay

var (
	// ErrSealed indicates that the epoch already has a summary.
	ErrSealed = errors.New("epoch is already sealed")
	// ErrNotDurable indicates that the summary is pending, but only in memory.
	ErrNotDurable = errors.New("summary is kept in memory only")
	// ErrDamaged indicates that the stored bytes of a summary are wrong. After any other error, a later read may succeed.
	ErrDamaged = errors.New("the record is damaged")
)

// entry is a sealed epoch.
type entry struct {
	epoch traffic.Epoch
	// size is the length of the pending summary, and 0 once the epoch is resolved.
	size int64
	// offset locates the summary's record, unless unwritten holds the summary.
	offset    int64
	unwritten []byte
	// isHeld is set from Hold until Release.
	isHeld bool
	// isSyncing keeps a new summary from being sent until it is durable, or its write has failed or timed out.
	isSyncing bool
	// serial identifies the payload while Spool.mutex is released.
	serial uint64
}

// lastSerial is the highest entry.serial.
var lastSerial atomic.Uint64

func (e entry) isSendable() bool { return e.size > 0 && !e.isHeld && !e.isSyncing }

// selectKind returns the kind of the record that stores e.
func (e entry) selectKind() recordKind {
	switch {
	case e.size == 0:
		return kindResolved
	case e.isHeld:
		return kindHeld
	default:
		return kindSummary
	}
}

// Spool is safe for concurrent use. One process at a time may open its directory.
// Only Open and Close wait for a disk that hangs. NewDetached spares its caller the former.
type Spool struct {
	path       string
	limitBytes int64
	// timeout limits each wait for the disk.
	timeout time.Duration

	// The writer owns the next five fields while it runs. It holds mutex to replace file.
	file *os.File
	// reloadCount is how often Compact may yet try to read the records that Open could not, before it gives them up.
	reloadCount int
	// probeResults receives the result of the running probeFile, and is nil if none runs.
	probeResults chan error
	// openErr is the disk failure for which file is nil or read-only, until it is rewritten.
	openErr  error
	fileSize int64

	// mutex is never held during a system call.
	mutex   sync.Mutex
	entries []entry // in the order of sealing
	// newestPayload has the serial newestSerial. It lets the live summary be sent while reads hang.
	newestPayload []byte
	newestSerial  uint64
	diskState
	retentionState
	// mayHaveHeld is false if no entry is held.
	mayHaveHeld atomic.Bool
}

// Open loads or creates the spool in directory. Pending and retained summaries may take
// limitBytes; the files take at most about three times that. If the disk fails, the spool has
// the summaries that could be read, and keeps new ones in memory.
func Open(directory string, limitBytes int64) (*Spool, error) {
	s := newSpool(directory, limitBytes)
	s.loadSegments()
	if s.openErr = s.loadFile(); s.openErr != nil && !configfile.IsDiskFailure(s.openErr) {
		_ = s.file.Close() // It may be nil.
		return nil, fmt.Errorf("open spool %s: %w", s.path, s.openErr)
	}
	return s, nil
}

func newSpool(directory string, limitBytes int64) *Spool {
	s := &Spool{path: filepath.Join(directory, "spool"), limitBytes: limitBytes, timeout: diskTimeout}
	s.unwrittenRetained, s.readDiskSpace = map[traffic.Epoch][]byte{}, readDiskSpace
	return s
}

// Close waits for the writes, and releases the file. No other call may be in progress.
func (s *Spool) Close() error {
	s.writer.Wait()
	return s.file.Close()
}

// Add syncs the summary of epoch to disk and makes it pending. To stay within the
// limits it drops the oldest pending summaries, and returns their number. If the
// disk fails or hangs, the summary is still pending and the error wraps ErrNotDurable.
func (s *Spool) Add(epoch traffic.Epoch, summary []byte) (droppedCount int, err error) {
	return s.add(kindSummary, epoch, summary)
}

// Hold is Add for a payload that is pending but cannot be read until Release has made a summary of it.
func (s *Spool) Hold(epoch traffic.Epoch, payload []byte) (droppedCount int, err error) {
	return s.add(kindHeld, epoch, payload)
}

func (s *Spool) add(kind recordKind, epoch traffic.Epoch, payload []byte) (droppedCount int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findEntry(epoch) >= 0 || s.findRetained(epoch) != nil {
		return 0, fmt.Errorf("spool epoch %d: %w", epoch, ErrSealed)
	}
	s.replacePayload(kind, epoch, payload)
	droppedCount = s.dropOverflow()
	if err = s.syncPayloads([]traffic.Epoch{epoch}); err != nil {
		err = fmt.Errorf("spool epoch %d: %w: %w", epoch, ErrNotDurable, err)
	}
	return droppedCount, err
}

// replacePayload changes the entry of epoch, and queues its record. A payload cannot be sent before syncPayloads.
func (s *Spool) replacePayload(kind recordKind, epoch traffic.Epoch, payload []byte) {
	s.applyRecord(recordHeader{kind: kind, epoch: epoch, size: int64(len(payload))}, 0)
	if len(payload) > 0 {
		replaced := &s.entries[s.findEntry(epoch)]
		replaced.unwritten, replaced.isSyncing = payload, true
		s.newestPayload, s.newestSerial = payload, replaced.serial
	}
	s.queueRecord(epoch)
}

// queueRecord has the writer store the state that epoch then has.
func (s *Spool) queueRecord(epoch traffic.Epoch) {
	if !slices.Contains(s.changedEpochs, epoch) {
		s.changedEpochs = append(s.changedEpochs, epoch)
	}
}

// syncPayloads waits for the queued records, and then lets the summaries of epochs be sent, also after an error.
func (s *Spool) syncPayloads(epochs []traffic.Epoch) error {
	err := s.waitForWriter()
	for _, epoch := range epochs {
		if index := s.findEntry(epoch); index >= 0 {
			s.entries[index].isSyncing = false
		}
	}
	return err
}

// HasHeld reports whether Release may have anything to do.
func (s *Spool) HasHeld() bool { return s.mayHaveHeld.Load() }

// FindEpochBeforeHeld returns the highest epoch that was sealed before the first held payload, if there is one.
func (s *Spool) FindEpochBeforeHeld() (epoch traffic.Epoch, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := 0; index < len(s.entries) && !s.entries[index].isHeld; index++ {
		epoch, exists = max(epoch, s.entries[index].epoch), true
	}
	return epoch, exists
}

// Release replaces each held payload with the summary that choose returns for it. For nil, the
// epoch is unsealed. A payload that is undecided or cannot be read now stays held. choose must not call the Spool.
func (s *Spool) Release(choose func(epoch traffic.Epoch, payload []byte) (summary []byte, isDecided bool)) (lastErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const maxBatchBytes = 8 << 20
	var batch []traffic.Epoch
	batchBytes := 0
	for _, held := range slices.Clone(s.entries) {
		if !held.isHeld || held.isSyncing {
			continue
		}
		payload, err := s.readPayload(held.epoch, held.serial)
		lastErr = cmp.Or(err, lastErr)
		kind, summary, isDecided := kindUnsealed, []byte(nil), errors.Is(err, ErrDamaged)
		if payload != nil {
			summary, isDecided = choose(held.epoch, payload)
		}
		if !isDecided {
			continue
		}
		if summary != nil {
			kind = kindSummary
		}
		s.replacePayload(kind, held.epoch, summary)
		batch = append(batch, held.epoch)
		if batchBytes += len(summary); batchBytes > maxBatchBytes {
			lastErr = cmp.Or(s.syncPayloads(batch), lastErr)
			batch, batchBytes = nil, 0
		}
	}
	s.mayHaveHeld.Store(slices.ContainsFunc(s.entries, func(e entry) bool { return e.isHeld }))
	if len(batch) == 0 {
		return lastErr
	}
	return cmp.Or(s.syncPayloads(batch), lastErr)
}

// dropOverflow enforces the limits. It never drops the newest summary.
func (s *Spool) dropOverflow() (droppedCount int) {
	excessCount := max(0, len(s.entries)-maxPendingEpochCount)
	excessBytes := s.sumPendingBytes() - s.limitBytes
	for index := 0; index < len(s.entries)-1 && (index < excessCount || excessBytes > 0); index++ {
		if oldest := &s.entries[index]; oldest.size > 0 {
			excessBytes -= oldest.size
			droppedCount++
			*oldest = entry{epoch: oldest.epoch}
		}
	}
	for excessCount < len(s.entries)-MaxEpochCount && s.entries[excessCount].size == 0 {
		excessCount++
	}
	s.entries = slices.Delete(s.entries, 0, excessCount)
	return droppedCount
}

// PendingEpochs lists, in the order of sealing, the epochs whose summaries await their first answer.
func (s *Spool) PendingEpochs() []traffic.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendPending(nil, true)
}

// ListSendableEpochs lists the epochs that SelectRefill has selected, and then PendingEpochs without the held ones.
func (s *Spool) ListSendableEpochs() []traffic.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendPending(s.listRefills(), false)
}

func (s *Spool) appendPending(epochs []traffic.Epoch, includesHeld bool) []traffic.Epoch {
	for index := range s.entries {
		if entry := &s.entries[index]; entry.size > 0 && (includesHeld || entry.isSendable()) {
			epochs = append(epochs, entry.epoch)
		}
	}
	return epochs
}

// Read returns the summary of epoch, the same bytes every time, or nil if none can be sent.
func (s *Spool) Read(epoch traffic.Epoch) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findEntry(epoch)
	if index < 0 || !s.entries[index].isSendable() {
		return s.readRefill(epoch)
	}
	return s.readPayload(epoch, s.entries[index].serial)
}

// ReadPending returns the summary or the held payload of epoch, or nil if it has neither.
func (s *Spool) ReadPending(epoch traffic.Epoch) (payload []byte, isHeld bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findEntry(epoch)
	if index < 0 || s.entries[index].size == 0 {
		return nil, false, nil
	}
	pending := s.entries[index]
	payload, err = s.readPayload(epoch, pending.serial)
	return payload, pending.isHeld, err
}

// Resolve drops the summary of epoch, which stays sealed. It does not sync: after a
// power loss the summary may be sent again, and is then acknowledged as a duplicate.
// A retained summary that is in a segment returns with the next Open.
func (s *Spool) Resolve(epoch traffic.Epoch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropRetained(epoch)
	return s.remove(kindResolved, epoch)
}

// Unseal drops the summary of epoch and lets the epoch be sealed again. It is for
// a summary that was sealed under a wrong clock and that no coordinator has stored.
// A shard may have stored a retained summary, so that one only leaves the refill.
func (s *Spool) Unseal(epoch traffic.Epoch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.findRetained(epoch); stored != nil {
		stored.isRefill = false
		return nil
	}
	return s.remove(kindUnsealed, epoch)
}

func (s *Spool) remove(kind recordKind, epoch traffic.Epoch) error {
	if s.findEntry(epoch) < 0 {
		return nil
	}
	s.replacePayload(kind, epoch, nil)
	return s.waitForWriter()
}

// findEntry returns the index of the entry of epoch, or -1. Most calls are for the newest.
func (s *Spool) findEntry(epoch traffic.Epoch) int {
	index := len(s.entries) - 1
	for index >= 0 && s.entries[index].epoch != epoch {
		index--
	}
	return index
}

// findPayload returns the entry of epoch if it still has serial, and otherwise nil.
func (s *Spool) findPayload(epoch traffic.Epoch, serial uint64) *entry {
	if index := s.findEntry(epoch); index >= 0 && s.entries[index].serial == serial {
		return &s.entries[index]
	}
	return nil
}

func (s *Spool) sumPendingBytes() (total int64) {
	for index := range s.entries {
		total += s.entries[index].size
	}
	return total
}

// applyRecord updates the entries for the record at offset.
func (s *Spool) applyRecord(header recordHeader, offset int64) {
	if header.size > 0 {
		s.dropRetained(header.epoch) // A power loss has left the segment, but not the receipt in the spool's file.
	}
	index := s.findEntry(header.epoch)
	if index < 0 {
		index = len(s.entries)
		s.entries = append(s.entries, entry{})
	}
	s.entries[index] = entry{epoch: header.epoch, size: header.size, offset: offset, isHeld: header.kind == kindHeld, serial: lastSerial.Add(1)}
	switch header.kind {
	case kindHeld:
		s.mayHaveHeld.Store(true)
	case kindUnsealed:
		s.entries = slices.Delete(s.entries, index, index+1)
	}
}
