package rowsender

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// maxMinuteCount is a day, after which a shard takes no rows.
const maxMinuteCount = 24 * 60

// spool keeps a file of records for each minute. It syncs nothing: rows that a power loss destroys are missing, and never wrong.
// It is safe for concurrent use.
type spool struct {
	directory string
	maxBytes  int64

	// mutex is held during I/O.
	mutex   wait.Mutex
	minutes map[traffic.Epoch]*spooledMinute
	// file, unless nil, is that of fileMinute, to which the last record was written.
	file       *os.File
	fileMinute traffic.Epoch
}

type spooledMinute struct {
	// The records are the first writtenBytes of the file, and then unwritten, which a failed disk leaves in memory.
	writtenBytes int64
	unwritten    []byte
	// receipts are those of the answer to the last record. They are nil while the minute is pending.
	receipts []*rowpb.Receipt
	// retryAt and deferralCount pace a minute that a shard has deferred.
	retryAt       time.Time
	deferralCount int
}

func (m *spooledMinute) countBytes() int64 { return m.writtenBytes + int64(len(m.unwritten)) }

func (s *spool) formatPath(minute traffic.Epoch) string {
	return filepath.Join(s.directory, strconv.FormatInt(int64(minute), 10))
}

// appendRecord appends the length of record, its encoding, and the CRC-32 of that.
func appendRecord(data []byte, record proto.Message) []byte {
	encoded, _ := proto.Marshal(record) // These messages have no string, so this cannot fail.
	return binary.LittleEndian.AppendUint32(protowire.AppendBytes(data, encoded), crc32.ChecksumIEEE(encoded))
}

// cutRecord decodes the first record of data into record. It fails on one that is incomplete or damaged.
func cutRecord(data []byte, record proto.Message) (rest []byte, isValid bool) {
	encoded, size := protowire.ConsumeBytes(data)
	// A power loss can leave zeros, which would be empty records.
	if len(encoded) == 0 || len(data) < size+crc32.Size || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(encoded) {
		return data, false
	}
	return data[size+crc32.Size:], proto.Unmarshal(encoded, record) == nil
}

// decodeRecords returns the records before the first invalid one, and their size.
func decodeRecords(data []byte) (records []*rowpb.SpoolRecord, validBytes int64) {
	for rest := data; ; {
		record, isValid := &rowpb.SpoolRecord{}, false
		if rest, isValid = cutRecord(rest, record); !isValid {
			return records, validBytes
		}
		records, validBytes = append(records, record), int64(len(data)-len(rest))
	}
}

// load finds the minutes of an earlier run. It skips a file that it cannot read.
func (s *spool) load() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := os.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		number, parseErr := strconv.ParseInt(entry.Name(), 10, 64)
		if parseErr != nil {
			continue
		}
		data, readErr := os.ReadFile(s.formatPath(traffic.Epoch(number)))
		records, validBytes := decodeRecords(data)
		loaded := &spooledMinute{writtenBytes: validBytes}
		if len(records) > 0 {
			loaded.receipts = records[len(records)-1].GetReceipts()
		}
		s.minutes[traffic.Epoch(number)], err = loaded, errors.Join(err, readErr)
	}
	return err
}

// addRecord appends record to minute. After an error it is in memory.
func (s *spool) addRecord(minute traffic.Epoch, record *rowpb.SpoolRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.addRecordLocked(minute, record), s.evictMinutes())
}

func (s *spool) addRecordLocked(minute traffic.Epoch, record *rowpb.SpoolRecord) error {
	if s.minutes[minute] == nil {
		s.minutes[minute] = &spooledMinute{}
	}
	m := s.minutes[minute]
	m.unwritten, m.receipts = appendRecord(m.unwritten, record), record.GetReceipts()
	if err := s.openFile(minute); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(m.unwritten, m.writtenBytes); err != nil {
		return errors.Join(err, s.closeFileLocked())
	}
	m.writtenBytes, m.unwritten = m.countBytes(), nil
	return nil
}

// openFile makes s.file that of minute.
func (s *spool) openFile(minute traffic.Epoch) (err error) {
	if s.file != nil && s.fileMinute == minute {
		return nil
	}
	if err := s.closeFileLocked(); err != nil {
		return err
	}
	s.fileMinute = minute
	if s.minutes[minute].writtenBytes == 0 {
		if err := os.MkdirAll(s.directory, 0o700); err != nil {
			return err
		}
	}
	s.file, err = os.OpenFile(s.formatPath(minute), os.O_WRONLY|os.O_CREATE, 0o600)
	return err
}

// closeFile releases the descriptor until the next record.
func (s *spool) closeFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeFileLocked()
}

func (s *spool) closeFileLocked() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

// evictMinutes deletes the oldest minutes beyond the limits. For bytes, it deletes the answered ones first.
// Its error also reports the deletion of a pending one.
func (s *spool) evictMinutes() (err error) {
	var totalBytes int64
	for _, m := range s.minutes {
		totalBytes += m.countBytes()
	}
	if totalBytes <= s.maxBytes && len(s.minutes) <= maxMinuteCount {
		return nil
	}
	minutes := slices.Sorted(maps.Keys(s.minutes))
	for _, evictsPending := range []bool{false, true} {
		for _, minute := range minutes {
			if m := s.minutes[minute]; m != nil && (len(s.minutes) > maxMinuteCount || totalBytes > s.maxBytes && (evictsPending || m.receipts != nil)) {
				if totalBytes -= m.countBytes(); m.receipts == nil {
					err = errors.Join(err, fmt.Errorf("the undelivered rows of the minute from epoch %d are deleted: the limits are %d bytes and a day", minute, s.maxBytes))
				}
				if delete(s.minutes, minute); minute == s.fileMinute {
					err = errors.Join(err, s.closeFileLocked())
				}
				if removeErr := os.Remove(s.formatPath(minute)); !errors.Is(removeErr, fs.ErrNotExist) {
					err = errors.Join(err, removeErr)
				}
			}
		}
	}
	return err
}

// computeEpochBytes returns the size that further epochs must keep to, so that a day of pending minutes fits.
// There is no limit until those take half of maxBytes, or while they are as few as on a connected edge.
func (s *spool) computeEpochBytes() (epochBytes int64, isLimited bool) {
	const maxConnectedMinuteCount = 2
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pendingBytes, pendingCount int64
	for _, m := range s.minutes {
		if m.receipts == nil {
			pendingBytes, pendingCount = pendingBytes+m.countBytes(), pendingCount+1
		}
	}
	// Once the day is full, each minute displaces the oldest, and gets an equal share.
	minuteBytes := min((s.maxBytes-pendingBytes)/max(maxMinuteCount-pendingCount+1, 1), s.maxBytes/maxMinuteCount)
	return minuteBytes / int64(samplerow.MinuteEpochCount), pendingBytes >= s.maxBytes/2 && pendingCount > maxConnectedMinuteCount
}

// listDueMinutes returns the minutes that no shard has answered, or whose answer mayBeLost rejects, from the newest. It omits those that wait until after now.
func (s *spool) listDueMinutes(now time.Time, mayBeLost func(*rowpb.Receipt) bool) (minutes []traffic.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for minute, m := range s.minutes {
		if (m.receipts == nil || slices.ContainsFunc(m.receipts, mayBeLost)) && !m.retryAt.After(now) {
			minutes = append(minutes, minute)
		}
	}
	slices.Sort(minutes)
	slices.Reverse(minutes)
	return minutes
}

// readRecords returns the records of minute, and the size that acknowledge needs.
func (s *spool) readRecords(minute traffic.Epoch) (records []*rowpb.SpoolRecord, size int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := s.minutes[minute]
	if m == nil {
		return nil, 0, nil
	}
	if m.writtenBytes > 0 {
		data, err := os.ReadFile(s.formatPath(minute))
		if err != nil {
			return nil, 0, fmt.Errorf("read the sample rows of epoch %d: %w", minute, err)
		}
		records, _ = decodeRecords(data[:min(int64(len(data)), m.writtenBytes)])
	}
	unwritten, _ := decodeRecords(m.unwritten)
	return append(records, unwritten...), m.countBytes(), nil
}

// acknowledge records the answer to the first size bytes of minute. The minute stays pending if it has grown since.
func (s *spool) acknowledge(minute traffic.Epoch, size int64, receipts []*rowpb.Receipt) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := s.minutes[minute]
	if m == nil || m.countBytes() != size {
		return nil
	}
	m.deferralCount = 0
	return s.addRecordLocked(minute, &rowpb.SpoolRecord{Receipts: receipts})
}

// A minute waits promptDelay after each of its first maxPromptRetryCount deferrals, and slowDelay after a later one.
const maxPromptRetryCount, promptDelay, slowDelay = 60, time.Second, 10 * time.Minute

// postpone makes minute wait for the next epoch. After many deferrals, its summary is probably lost, and it waits for longer.
func (s *spool) postpone(minute traffic.Epoch, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m := s.minutes[minute]; m != nil {
		if m.deferralCount++; m.deferralCount <= maxPromptRetryCount {
			m.retryAt = now.Add(promptDelay)
		} else {
			m.retryAt = now.Add(slowDelay)
		}
	}
}

// postponeBriefly makes minute wait for the next epoch, and counts no deferral: its shard has not replied.
func (s *spool) postponeBriefly(minute traffic.Epoch, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m := s.minutes[minute]; m != nil {
		m.retryAt = now.Add(promptDelay)
	}
}
