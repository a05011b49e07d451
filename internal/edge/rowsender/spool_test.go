package rowsender

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

func openSpool(t *testing.T, directory string, maxBytes int64) *spool {
	s := &spool{directory: directory, maxBytes: maxBytes, minutes: map[traffic.Epoch]*spooledMinute{}}
	testkit.RequireNoError(t, s.load())
	return s
}

func newRecord(size int) *rowpb.SpoolRecord {
	return &rowpb.SpoolRecord{Block: &rowpb.Block{Rows: make([]byte, size)}}
}

func expectDueMinutes(t *testing.T, s *spool, lostGeneration uint64, expected ...traffic.Epoch) {
	t.Helper()
	if actual := s.listDueMinutes(time.Now(), func(r *rowpb.Receipt) bool { return r.GetGeneration() == lostGeneration }); !slices.Equal(actual, expected) {
		t.Errorf("the due minutes are %v, expected %v", actual, expected)
	}
}

func (s *spool) answerMinute(t *testing.T, minute traffic.Epoch) {
	_, size, err := s.readRecords(minute)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, s.acknowledge(minute, size, []*rowpb.Receipt{{Generation: 7}}))
}

func TestSpoolSurvivesRestartsAndTornWrites(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "rows")
	s := openSpool(t, directory, 1<<20)
	for _, minute := range []traffic.Epoch{6, 6, 12, 12} {
		testkit.RequireNoError(t, s.addRecord(minute, newRecord(100)))
	}
	s.answerMinute(t, 6)
	testkit.RequireNoError(t, os.Truncate(s.formatPath(12), 150))

	s = openSpool(t, directory, 1<<20)
	expectDueMinutes(t, s, 0, 12)
	expectDueMinutes(t, s, 7, 12, 6)
	testkit.RequireNoError(t, s.addRecord(12, newRecord(10)))
	records, size, err := openSpool(t, directory, 1<<20).readRecords(12)
	if err != nil || len(records) != 2 || len(records[1].GetBlock().GetRows()) != 10 {
		t.Errorf("read %v with error %v, expected the first record and the new one", records, err)
	}
	// An answer to an earlier part of a minute leaves it due.
	testkit.RequireNoError(t, s.addRecord(12, newRecord(10)))
	testkit.RequireNoError(t, s.acknowledge(12, size, []*rowpb.Receipt{{Generation: 7}}))
	expectDueMinutes(t, s, 0, 12)
}

func TestSpoolEvictsAnsweredMinutesFirst(t *testing.T) {
	s := openSpool(t, t.TempDir(), 3500)
	for minute := traffic.Epoch(6); minute <= 24; minute += 6 {
		if testkit.RequireNoError(t, s.addRecord(minute, newRecord(1000))); minute == 12 {
			s.answerMinute(t, minute)
		}
	}
	expectDueMinutes(t, s, 7, 24, 18, 6)
	if err := s.addRecord(30, newRecord(1000)); err == nil || !strings.Contains(err.Error(), "minute from epoch 6 are deleted") {
		t.Errorf("the eviction of a pending minute gives %v, expected an error that names it", err)
	}
	expectDueMinutes(t, openSpool(t, s.directory, 3500), 7, 30, 24, 18)
}

func TestSpoolKeepsRowsInMemoryWithoutADisk(t *testing.T) {
	s := openSpool(t, filepath.Join(t.TempDir(), "rows"), 1<<20)
	testkit.RequireNoError(t, os.WriteFile(s.directory, nil, 0o600))
	addErr := s.addRecord(6, newRecord(100))
	if records, _, err := s.readRecords(6); addErr == nil || err != nil || len(records) != 1 {
		t.Errorf("the write has the error %v, and the read %d records and the error %v, expected a failed write and 1 record", addErr, len(records), err)
	}
}
