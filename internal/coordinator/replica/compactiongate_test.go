package replica

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rivermark/sketchmon/internal/testkit"
)

type countingScheduler struct {
	pebble.CompactionScheduler
	requestCount atomic.Int64
}

func (s *countingScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.requestCount.Add(1)
	return s.CompactionScheduler.TrySchedule()
}

// The flush of the replayed log starts a compaction, and the write of the options file follows it.
func TestNoCompactionStartsBeforeTheOpenHasSucceeded(t *testing.T) {
	fileSystem := vfs.NewMem()
	db, err := pebble.Open("", &pebble.Options{FS: fileSystem, DisableAutomaticCompactions: true})
	testkit.RequireNoError(t, err)
	for range 8 {
		testkit.RequireNoError(t, errors.Join(db.Flush(), db.Set([]byte("key"), nil, pebble.Sync)))
	}
	testkit.RequireNoError(t, db.Close())
	scheduler := &countingScheduler{}
	open := func(fileSystem vfs.FS) (*pebble.DB, error) {
		options := &pebble.Options{FS: fileSystem}
		scheduler.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
		options.Experimental.CompactionScheduler = scheduler
		return openDatabase("", options)
	}
	_, err = open(interceptWrites(fileSystem, func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".dbtmp") {
			return syscall.ENOSPC
		}
		return nil
	}))
	if !errors.Is(err, syscall.ENOSPC) || scheduler.requestCount.Load() > 0 {
		t.Fatalf("the open has returned %v after %d compactions, expected ENOSPC and none", err, scheduler.requestCount.Load())
	}
	db, err = open(fileSystem)
	testkit.RequireNoError(t, err)
	defer db.Close()
	testkit.WaitUntil(t, func() error {
		if db.Metrics().Compact.Count == 0 {
			return errors.New("no compaction has followed the open")
		}
		return nil
	})
}
