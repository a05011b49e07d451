package replica

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// unlockedFS omits vfs.MemFS.Lock, which deadlocks with a concurrent CrashClone.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// TestInterruptedForceHappensWhollyOrNotAtAll cuts the power before each sync of a forced recovery, and of the start that completes it.
func TestInterruptedForceHappensWhollyOrNotAtAll(t *testing.T) {
	runScenario(t, 3, func(s *simulation) {
		a := s.hosts[0]
		s.commit(a)
		s.cutPower(a)
		// listCrashImages returns what a power loss before each sync of edit would leave of original.
		listCrashImages := func(original *vfs.MemFS, edit func(vfs.FS) error) (images []*vfs.MemFS) {
			var mutex sync.Mutex
			edited := original.CrashClone(vfs.CrashCloneCfg{})
			s.check(edit(interceptWrites(unlockedFS{edited}, func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData {
					return nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, edited.CrashClone(vfs.CrashCloneCfg{}))
				return nil
			})))
			return images
		}
		isSeen := map[bool]bool{}
		checkOverride := func(d *disk, stored storedState) error {
			var marked uint64
			value, closer, err := d.state.Get(recoveryKey)
			if err == nil {
				marked, err = binary.BigEndian.Uint64(value), closer.Close()
			}
			voterCount := 0
			for _, member := range stored.applied.Membership.Members {
				if member.IsVoter {
					voterCount++
				}
			}
			isForced := stored.identity.Generation != 0
			if isSeen[isForced] = true; marked != stored.identity.Generation || (voterCount == 1) != isForced {
				failf("generation %d has %d voters, and the state marks generation %d as inactive", stored.identity.Generation, voterCount, marked)
			}
			if errors.Is(err, pebble.ErrNotFound) {
				return nil
			}
			return err
		}
		open := func(fileSystem vfs.FS) error { return editData(fileSystem, simulatedPath, checkOverride) }
		images := listCrashImages(a.fs, func(fileSystem vfs.FS) error { return forceGroup(fileSystem, simulatedPath, time.Unix(1000, 0)) })
		for _, image := range images {
			wasForced := isSeen[true]
			restartImages := listCrashImages(image, open)
			for index := 0; !wasForced && isSeen[true] && index < len(restartImages); index++ {
				s.check(open(restartImages[index]))
			}
		}
		if len(isSeen) != 2 {
			failf("the %d images have only the outcomes %v", len(images), isSeen)
		}
	})
}
