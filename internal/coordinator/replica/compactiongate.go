package replica

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// gatedScheduler starts no compaction before isOpen is set.
type gatedScheduler struct {
	pebble.CompactionScheduler
	isOpen atomic.Bool
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

// openDatabase is pebble.Open without a compaction before its success. After a later error, such as that of a full disk, pebble.Open
// closes its file cache without waiting for compactions, which then panic. options must have a CompactionScheduler.
func openDatabase(path string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := &gatedScheduler{CompactionScheduler: options.Experimental.CompactionScheduler}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, err
	}
	// The end of a grant starts the compactions that were refused.
	scheduler.isOpen.Store(true)
	if isGranted, grant := scheduler.TrySchedule(); isGranted {
		grant.Done()
	}
	return db, nil
}
