package spool

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (s *Spool) loadFile() error {
	file, err := os.OpenFile(s.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return s.rewriteFile(false)
	}
	s.reloadCount = MaxEpochCount
	writeErr := err
	if configfile.IsDiskFailure(err) {
		file, err = os.Open(s.path)
	}
	if err != nil {
		return err
	}
	s.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	source := &blockReader{file: file, size: info.Size()}
	if err := s.scanRecords(bufio.NewReader(source)); err != nil {
		return err
	}
	if !source.hasFailed {
		s.reloadCount = 0
	}
	if s.dropOverflow(); writeErr != nil {
		return writeErr
	}
	if source.hasFailed {
		s.fileSize = max(s.fileSize, info.Size()) // A later attempt may read the rest.
	}
	// The header may be damaged, and the last process may have died inside a write or before its fsync.
	_, err = file.WriteAt(encodeFileHeader(formatVersion), 0)
	if err == nil {
		err = file.Truncate(s.fileSize)
	}
	return cmp.Or(err, file.Sync())
}

// blockReader reads a file of size bytes in order, with zeros for each block that the disk cannot read.
type blockReader struct {
	file         io.ReaderAt
	size, offset int64
	hasFailed    bool
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	const blockBytes = 4096
	if r.offset == r.size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), blockBytes-r.offset%blockBytes, r.size-r.offset)]
	if _, err := r.file.ReadAt(buffer, r.offset); err != nil {
		r.hasFailed = true
		clear(buffer)
	}
	r.offset += int64(len(buffer))
	return len(buffer), nil
}

// scanRecords applies every complete record, and skips damaged bytes before and between them.
func (s *Spool) scanRecords(reader *bufio.Reader) error {
	s.fileSize = int64(fileHeaderSize)
	header := make([]byte, fileHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return ignoreEOF(err)
	}
	if version := header[len(fileMagic)]; version != formatVersion && bytes.Equal(header, encodeFileHeader(version)) {
		return fmt.Errorf("the format version is %d, and this release reads %d", version, formatVersion)
	}
	for offset := s.fileSize; ; {
		data, err := reader.Peek(headerSize)
		if err != nil {
			return ignoreEOF(err)
		}
		record, isIntact := decodeHeader(data)
		recordSize := int64(1)
		if isIntact {
			recordSize = headerSize + record.size
		}
		if isIntact && record.kind == kindReceipt {
			// After a damaged receipt the summary is resolved, and not retained.
			data, _ = reader.Peek(headerSize + receiptSize)
			if payload := data[headerSize:]; len(payload) == receiptSize && record.checksum == crc32.Checksum(payload, checksumTable) {
				s.applyReceipt(record.epoch, decodeReceipt(payload))
			}
			record.size = 0
		}
		if _, err := io.CopyN(io.Discard, reader, recordSize); err != nil {
			return ignoreEOF(err)
		}
		if isIntact {
			s.applyRecord(record, offset)
			s.fileSize = offset + recordSize
		}
		offset += recordSize
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// appendRecord leaves fileSize unchanged on failure, so the next record overwrites a partial one.
func (s *Spool) appendRecord(kind recordKind, epoch traffic.Epoch, payload []byte) error {
	if s.openErr != nil {
		return s.openErr
	}
	record := encodeRecord(kind, epoch, payload)
	size, err := s.file.WriteAt(record, s.fileSize)
	// The rewrite that repairs a failed append needs space for a second copy of the backlog, so it may never succeed.
	if isDiskFull(err) && s.evictSegments(true) > 0 {
		size, err = s.file.WriteAt(record, s.fileSize)
	}
	if err == nil {
		s.fileSize += int64(size)
	}
	return err
}

func (s *Spool) readSummary(file *os.File, e entry) ([]byte, error) {
	if e.size == 0 || e.unwritten != nil {
		return e.unwritten, nil
	}
	record := make([]byte, headerSize+e.size)
	if _, err := file.ReadAt(record, e.offset); ignoreEOF(err) != nil {
		return nil, fmt.Errorf("read epoch %d from spool %s: %w", e.epoch, s.path, err)
	}
	header, isIntact := decodeHeader(record)
	if !isIntact || header.epoch != e.epoch || header.checksum != crc32.Checksum(record[headerSize:], checksumTable) {
		return nil, fmt.Errorf("read epoch %d from spool %s: %w", e.epoch, s.path, ErrDamaged)
	}
	return record[headerSize:], nil
}
