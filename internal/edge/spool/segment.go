package spool

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A segment is a file of retained summaries. It is written once and deleted whole, so
// a day of summaries is never rewritten, and Open reads only its index.

const (
	segmentPrefix = "retained-"
	// A segment has about maxSegmentBytes, or the limit of the spool divided by minSegmentCount if that is less.
	maxSegmentBytes = 2 << 20
	minSegmentCount = 16
	// freeBytes is the space that segments leave to the edge's other files, such as a customer map.
	freeBytes = 64 << 20
	// After UseSpareDisk, segments may take the space that would be free without them divided by spareDivisor,
	// as long as the file system's size divided by minFreeDivisor stays free.
	spareDivisor, minFreeDivisor = 4, 5
	// indexEntrySize holds an epoch, the size of its summary, and its receipt.
	indexEntrySize = 8 + 4 + receiptSize
)

// segment is the file with the name segmentPrefix and number, which is never 0.
type segment struct {
	number    uint32
	byteCount int64
}

func (s *Spool) formatSegmentPath(number uint32) string {
	return filepath.Join(filepath.Dir(s.path), fmt.Sprint(segmentPrefix, number))
}

func (s *Spool) computeSegmentBytes() int64 {
	return min(maxSegmentBytes, s.limitBytes/minSegmentCount)
}

// loadSegments must precede loadFile, whose receipts are newer. A segment whose index cannot be read has no summaries.
func (s *Spool) loadSegments() {
	files, _ := os.ReadDir(filepath.Dir(s.path)) // loadFile reports a failed disk.
	for _, file := range files {
		suffix, hasPrefix := strings.CutPrefix(file.Name(), segmentPrefix)
		number, parseErr := strconv.ParseUint(suffix, 10, 31)
		if info, err := file.Info(); hasPrefix && parseErr == nil && number > 0 && err == nil {
			s.segments = append(s.segments, segment{uint32(number), info.Size()})
		}
	}
	slices.SortFunc(s.segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	for _, loaded := range s.segments {
		index := s.readIndex(loaded)
		offset := int64(fileHeaderSize + headerSize + len(index))
		for ; len(index) >= indexEntrySize; index = index[indexEntrySize:] {
			stored := retainedSummary{
				epoch: traffic.Epoch(binary.LittleEndian.Uint64(index)), size: binary.LittleEndian.Uint32(index[8:]),
				receipt: decodeReceipt(index[12:]), segment: loaded.number, offset: offset, isArchived: true,
			}
			if offset += headerSize + int64(stored.size); offset <= loaded.byteCount {
				s.putRetained(stored)
			}
		}
	}
}

// readIndex returns the payload of the first record of a segment, or nil if that is not an intact index.
func (s *Spool) readIndex(loaded segment) []byte {
	file, err := os.Open(s.formatSegmentPath(loaded.number))
	if err != nil {
		return nil
	}
	defer file.Close()
	start := make([]byte, fileHeaderSize+headerSize)
	if _, err := io.ReadFull(file, start); err != nil {
		return nil
	}
	header, isIntact := decodeHeader(start[fileHeaderSize:])
	if !isIntact || header.kind != kindIndex || header.size > loaded.byteCount {
		return nil
	}
	index, _ := s.readSummary(file, entry{size: header.size, offset: int64(fileHeaderSize)})
	return index
}

// listUnarchived returns the summaries that a rewrite must move to a segment. The writer has yet to store the unwritten ones.
func (s *Spool) listUnarchived() (unarchived []retainedSummary) {
	for _, stored := range s.retained {
		if !stored.isArchived && s.unwrittenRetained[stored.epoch] == nil {
			unarchived = append(unarchived, stored)
		}
	}
	return unarchived
}

// archiveSummaries writes unarchived to new segments. It omits the summaries that cannot be read.
func (s *Spool) archiveSummaries(unarchived []retainedSummary) error {
	var batch []retainedSummary
	var payloads [][]byte
	var batchBytes int64
	for index, stored := range unarchived {
		if payload, err := s.readRetained(s.file, stored); err == nil {
			batch, payloads, batchBytes = append(batch, stored), append(payloads, payload), batchBytes+int64(stored.size)
		}
		// The factor keeps the usual rewrite, which finds a little over computeSegmentBytes, to one segment.
		if batchBytes >= 2*s.computeSegmentBytes() || index == len(unarchived)-1 && len(batch) > 0 {
			if err := s.addSegment(batch, payloads); err != nil {
				return err
			}
			batch, payloads, batchBytes = nil, nil, 0
		}
	}
	return nil
}

// addSegment syncs a segment with the summaries of batch, which are payloads. The rewrite syncs its directory.
func (s *Spool) addSegment(batch []retainedSummary, payloads [][]byte) error {
	added := segment{number: 1}
	if len(s.segments) > 0 {
		added.number = s.segments[len(s.segments)-1].number + 1
	}
	var index []byte
	for _, stored := range batch {
		index = binary.LittleEndian.AppendUint64(index, uint64(stored.epoch))
		index = appendReceipt(binary.LittleEndian.AppendUint32(index, stored.size), stored.receipt)
	}
	path := s.formatSegmentPath(added.number)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, writeBufferBytes) // Flush reports its first error.
	size, _ := writer.Write(append(encodeFileHeader(formatVersion), encodeRecord(kindIndex, 0, index)...))
	added.byteCount = int64(size)
	for position, payload := range payloads {
		batch[position].offset = added.byteCount
		size, _ = writer.Write(encodeRecord(kindSummary, batch[position].epoch, payload))
		added.byteCount += int64(size)
	}
	if err := errors.Join(writer.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, added)
	for _, stored := range batch {
		if current := s.findRetained(stored.epoch); current != nil {
			current.segment, current.offset, current.isArchived = added.number, stored.offset, current.receipt == stored.receipt
		}
	}
	return nil
}

// UseSpareDisk lets the retained summaries exceed the spool's limit, up to a day of them, while the file system has ample space.
// A backlog then does not displace them either, which matters while the shard that has lost them is down.
func (s *Spool) UseSpareDisk() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usesSpareDisk = true
}

// selectEvictedSegment returns the index of a segment that is obsolete or exceeds a limit, or -1.
func (s *Spool) selectEvictedSegment() int {
	if len(s.segments) == 0 {
		return -1
	}
	// Successive summaries share their segment, which spares most of them the search.
	usages := make([]struct{ summaryCount, refillCount int }, len(s.segments))
	position := 0
	for index := range s.retained {
		stored := &s.retained[index]
		if stored.segment == 0 {
			continue
		} else if s.segments[position].number != stored.segment {
			position, _ = slices.BinarySearchFunc(s.segments, stored.segment, func(other segment, number uint32) int { return cmp.Compare(other.number, number) })
		}
		if usages[position].summaryCount++; stored.isRefill {
			usages[position].refillCount++
		}
	}
	byteCount, oldest := s.sumPendingBytes()+s.sumUnarchivedBytes(), -1
	for index, usage := range usages {
		if usage.summaryCount == 0 {
			return index
		} else if usage.refillCount == 0 && oldest < 0 {
			oldest = index
		}
		byteCount += s.segments[index].byteCount
	}
	switch {
	case len(s.retained)-usages[0].summaryCount >= MaxEpochCount:
		return 0
	case byteCount > s.limitBytes && s.sumSegmentBytes() > s.spareBytes:
		return max(oldest, 0)
	default:
		return -1
	}
}

// evictSegments deletes the segments that selectEvictedSegment returns, or all if evictsAll is set. It returns their
// number. Outside a refill, it also deletes the oldest while the disk has less left than freeBytes and than the segments take.
func (s *Spool) evictSegments(evictsAll bool) (evictedCount int) {
	for ; ; evictedCount++ {
		availableBytes, totalBytes := s.readDiskSpace(filepath.Dir(s.path))
		s.mutex.Lock()
		if usableBytes := availableBytes + s.sumSegmentBytes(); s.usesSpareDisk && totalBytes > 0 {
			s.spareBytes = min(usableBytes/spareDivisor, usableBytes-totalBytes/minFreeDivisor)
		}
		index := len(s.segments) - 1
		if !evictsAll {
			if index = s.selectEvictedSegment(); index < 0 && availableBytes < min(freeBytes, s.sumSegmentBytes()) && s.listRefills() == nil {
				index = 0
			}
		}
		if index < 0 {
			s.mutex.Unlock()
			return evictedCount
		}
		number := s.segments[index].number
		s.segments = slices.Delete(s.segments, index, index+1)
		s.retained = slices.DeleteFunc(s.retained, func(stored retainedSummary) bool { return stored.segment == number })
		s.mutex.Unlock()
		_ = os.Remove(s.formatSegmentPath(number)) // After an error, the next Open finds the segment again.
	}
}

func (s *Spool) sumSegmentBytes() (total int64) {
	for _, stored := range s.segments {
		total += stored.byteCount
	}
	return total
}

// readDiskSpace returns the free space and the size of the file system of directory, or freeBytes and 0 if those are unknown.
func readDiskSpace(directory string) (availableBytes, totalBytes int64) {
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil || status.Blocks == 0 {
		return freeBytes, 0
	}
	// Some network file systems state nearly 2^64 blocks.
	convertBlocks := func(blockCount uint64) int64 { return int64(min(float64(blockCount)*float64(status.Bsize), 1<<60)) }
	return convertBlocks(status.Bavail), convertBlocks(status.Blocks)
}
