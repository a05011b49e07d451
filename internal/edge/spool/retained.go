package spool

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file retains the summaries that a shard has answered, for a shard that loses them. Such a summary
// stays in the spool's file until the next rewrite, which moves it to a segment. See journal/refill.md.

// maxUnwrittenRetainedCount limits the memory that acknowledged summaries take while the disk hangs.
const maxUnwrittenRetainedCount = 30

// Sender identifies the credential with which a summary was sent.
type Sender struct {
	Edge                             traffic.EdgeID
	TokenChecksum, AuthorityChecksum uint32
}

// NewSender takes the fields of a credential.
func NewSender(edge traffic.EdgeID, token, authority string) Sender {
	return Sender{edge, crc32.Checksum([]byte(token), checksumTable), crc32.Checksum([]byte(authority), checksumTable)}
}

// IsSameEdge reports whether both credentials belong to one edge of one cluster. Every cluster numbers its edges
// from 1, so Edge is not enough. A rotation keeps the authority, and a replacement of the authority keeps the token.
func (s Sender) IsSameEdge(other Sender) bool {
	return s.Edge == other.Edge && s.IsSameCluster(other)
}

// IsSameCluster is IsSameEdge for any two edges.
func (s Sender) IsSameCluster(other Sender) bool {
	return s.TokenChecksum == other.TokenChecksum || s.AuthorityChecksum == other.AuthorityChecksum
}

// Receipt states who has answered a summary, and when.
type Receipt struct {
	Sender Sender
	// Shard owns the summary's epoch, and Generation identifies its last activation, or is 0 without one.
	Shard      uint32
	Generation uint64
	// Epoch is that in which the answer arrived.
	Epoch traffic.Epoch
}

// retainedSummary has a resolved entry, or none.
type retainedSummary struct {
	epoch   traffic.Epoch
	receipt Receipt
	// offset locates the summary's record in the segment with the number segment, or for 0 in the spool's file.
	offset        int64
	size, segment uint32
	// isArchived is set if that segment has receipt. Otherwise the spool's file has it.
	isArchived bool
	// isRefill is the result of retentionState.isLost for receipt.
	isRefill bool
}

// retentionState is protected by Spool.mutex.
type retentionState struct {
	// retained ascends by epoch.
	retained []retainedSummary
	// unwrittenRetained has the summaries of retained that were answered before the writer had stored them.
	unwrittenRetained map[traffic.Epoch][]byte
	// segments ascends by number. Only the writer changes it.
	segments []segment
	// isLost is the last argument of SelectRefill, or nil.
	isLost func(Receipt) bool
	// spareBytes is what the segments may take whatever the limit, by the writer's last reading of the disk. It needs usesSpareDisk.
	spareBytes    int64
	usesSpareDisk bool
	readDiskSpace func(directory string) (availableBytes, totalBytes int64)
}

// Acknowledge is Resolve for a summary that a shard has answered. The spool retains the summary for a
// day, while the pending ones or the spare disk leave room for it. A further call replaces the receipt.
func (s *Spool) Acknowledge(epoch traffic.Epoch, receipt Receipt) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.findEntry(epoch); index >= 0 && s.entries[index].size > 0 {
		if pending := s.entries[index]; pending.unwritten == nil || len(s.unwrittenRetained) < maxUnwrittenRetainedCount {
			s.retainEntry(pending)
		}
		s.replacePayload(kindResolved, epoch, nil)
	} else if s.findRetained(epoch) == nil {
		return nil
	}
	s.setReceipt(epoch, receipt)
	s.queueRecord(epoch)
	return s.waitForWriter()
}

// SelectRefill makes the retained summaries for whose receipts isLost returns true sendable, until they are
// acknowledged with another. It replaces the previous selection, and returns the number of selected summaries.
// A selection is not stored. isLost must not call the Spool.
func (s *Spool) SelectRefill(isLost func(Receipt) bool) (refillCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLost = isLost
	for index := range s.retained {
		s.retained[index].isRefill = isLost(s.retained[index].receipt)
	}
	return len(s.listRefills())
}

// FindLastSender returns the sender in the receipt of the newest retained summary, if there is one.
func (s *Spool) FindLastSender() (_ Sender, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.retained) == 0 {
		return Sender{}, false
	}
	return s.retained[len(s.retained)-1].receipt.Sender, true
}

// IsRetained reports whether the spool has a summary of epoch that a shard has answered.
func (s *Spool) IsRetained(epoch traffic.Epoch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findRetained(epoch) != nil
}

// CountRetained returns the number of retained summaries, and how many of those SelectRefill has selected.
func (s *Spool) CountRetained() (retainedCount, refillCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.retained), len(s.listRefills())
}

func (s *Spool) listRefills() (epochs []traffic.Epoch) {
	for index := range s.retained {
		if s.retained[index].isRefill {
			epochs = append(epochs, s.retained[index].epoch)
		}
	}
	return epochs
}

func (s *Spool) searchRetained(epoch traffic.Epoch) (index int, exists bool) {
	return slices.BinarySearchFunc(s.retained, epoch, func(r retainedSummary, target traffic.Epoch) int {
		return cmp.Compare(r.epoch, target)
	})
}

// findRetained returns the element of s.retained for epoch, or nil.
func (s *Spool) findRetained(epoch traffic.Epoch) *retainedSummary {
	if index, exists := s.searchRetained(epoch); exists {
		return &s.retained[index]
	}
	return nil
}

func (s *Spool) putRetained(added retainedSummary) {
	if index, exists := s.searchRetained(added.epoch); exists {
		s.retained[index] = added
	} else {
		s.retained = slices.Insert(s.retained, index, added)
	}
}

// retainEntry adds the summary of pending to s.retained, without a receipt. It ignores a held payload.
func (s *Spool) retainEntry(pending entry) {
	if pending.isHeld {
		return
	}
	s.putRetained(retainedSummary{epoch: pending.epoch, offset: pending.offset, size: uint32(pending.size)})
	if pending.unwritten != nil {
		s.unwrittenRetained[pending.epoch] = pending.unwritten
	}
}

// setReceipt does nothing unless epoch is retained.
func (s *Spool) setReceipt(epoch traffic.Epoch, receipt Receipt) {
	if found := s.findRetained(epoch); found != nil {
		found.receipt, found.isArchived, found.isRefill = receipt, false, s.isLost != nil && s.isLost(receipt)
	}
}

func (s *Spool) dropRetained(epoch traffic.Epoch) {
	if index, exists := s.searchRetained(epoch); exists {
		s.retained = slices.Delete(s.retained, index, index+1)
		delete(s.unwrittenRetained, epoch)
	}
}

// writeReceipt appends the receipt of epoch, if that is retained, and first its summary, if that is unwritten.
// The writer calls it before it appends the record of kindResolved.
func (s *Spool) writeReceipt(epoch traffic.Epoch) (err error) {
	s.mutex.Lock()
	found, unwritten := s.findRetained(epoch), s.unwrittenRetained[epoch]
	if found == nil {
		s.mutex.Unlock()
		return nil
	}
	receipt, offset := found.receipt, s.fileSize
	s.mutex.Unlock()
	if unwritten != nil {
		err = s.appendRecord(kindSummary, epoch, unwritten)
		s.mutex.Lock()
		delete(s.unwrittenRetained, epoch)
		if found = s.findRetained(epoch); found != nil && err == nil {
			found.offset = offset
		} else {
			s.dropRetained(epoch)
		}
		s.mutex.Unlock()
	}
	if err != nil {
		return err
	}
	return s.appendRecord(kindReceipt, epoch, appendReceipt(nil, receipt))
}

// applyReceipt updates s.retained for a record of kindReceipt.
func (s *Spool) applyReceipt(epoch traffic.Epoch, receipt Receipt) {
	if index := s.findEntry(epoch); index >= 0 && s.entries[index].size > 0 {
		s.retainEntry(s.entries[index])
	}
	s.setReceipt(epoch, receipt)
}

// readRefill returns the retained summary of epoch if it is selected, or nil. It releases s.mutex during a read of a file.
func (s *Spool) readRefill(epoch traffic.Epoch) ([]byte, error) {
	for {
		found := s.findRetained(epoch)
		if found == nil || !found.isRefill {
			return nil, nil
		} else if unwritten := s.unwrittenRetained[epoch]; unwritten != nil {
			return unwritten, nil
		}
		file, stored := s.file, *found
		payload, err := s.waitForRead(func() ([]byte, error) { return s.readRetained(file, stored) })
		// A rewrite may have moved the summary, or deleted its segment.
		if found = s.findRetained(epoch); err == nil || found != nil && *found == stored && file == s.file {
			return payload, err
		}
	}
}

// readRetained reads stored from its segment, or from file, which is the spool's.
func (s *Spool) readRetained(file *os.File, stored retainedSummary) (_ []byte, err error) {
	if stored.segment != 0 {
		if file, err = os.Open(s.formatSegmentPath(stored.segment)); os.IsNotExist(err) {
			return nil, fmt.Errorf("read epoch %d: %w: %w", stored.epoch, ErrDamaged, err)
		} else if err != nil {
			return nil, err
		}
		defer file.Close()
	}
	return s.readSummary(file, entry{epoch: stored.epoch, size: int64(stored.size), offset: stored.offset})
}

// sumUnarchivedBytes returns the size of the records of the retained summaries that are in the spool's file.
func (s *Spool) sumUnarchivedBytes() (total int64) {
	for index := range s.retained {
		if stored := &s.retained[index]; stored.segment == 0 {
			total += 3*headerSize + receiptSize + int64(stored.size)
		}
	}
	return total
}
