package replica

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestBufferedTableIsDurableOrFailsAtItsSync(t *testing.T) {
	for name, syncFile := range map[string]func(vfs.File) error{"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData} {
		memory := vfs.NewCrashableMem()
		isFull := false
		var fatalErr error
		file, err := databaseFS{abort: func(err error) { fatalErr = err }, FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))}.Create("/1.blob", vfs.WriteCategoryUnspecified)
		testkit.RequireNoError(t, err)
		_, err = file.Write([]byte("data"))
		testkit.RequireNoError(t, errors.Join(err, syncFile(file), segment.SyncDirectory(memory, "/")))
		if actual, err := readFile(memory.CrashClone(vfs.CrashCloneCfg{}), "/1.blob"); actual != "data" {
			t.Errorf("after %s and a crash the file has %q (error %v), expected the data", name, actual, err)
		}
		isFull = true
		_, err = file.Write([]byte("more"))
		testkit.RequireNoError(t, err)
		if err := syncFile(file); !errors.Is(err, syscall.ENOSPC) || !errors.Is(fatalErr, syscall.ENOSPC) {
			t.Errorf("%s on a full disk returned %v after the fatal error %v, expected ENOSPC for both", name, err, fatalErr)
		}
	}
}

// No caller reports these errors, as not all readers do.
func TestFailedReadStopsTheMember(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isOpen   bool
		damage   func(path string) error
		expected error
	}{
		"truncated": {true, func(path string) error { return os.Truncate(path, 100) }, ErrReopen},
		"deleted":   {false, os.Remove, ErrReopen},
		"corrupt footer": {false, func(path string) error {
			content, err := os.ReadFile(path)
			content[len(content)-20] ^= 0xff
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		}, ErrReopen},
		"unreadable": {true, nil, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, defaultLimits)
			m := c.members[0]
			var isUnreadable atomic.Bool
			m.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			}))
			c.start(m)
			c.propose(m, 20)
			testkit.RequireNoError(t, m.node.disk.flushState(t.Context()))
			if test.isOpen {
				testkit.RequireNoError(t, verifyFiles(m.node.disk.state))
			}
			paths, err := filepath.Glob(filepath.Join(m.config.Directory, currentName, stateName, "*.blob"))
			testkit.RequireNoError(t, err)
			if isUnreadable.Store(test.damage == nil); test.damage != nil {
				testkit.RequireNoError(t, test.damage(paths[0]))
			}
			if (&listMachine{}).Restore(m.node.disk.state) == nil {
				t.Error("the read succeeded")
			}
			if err := c.awaitExit(m); !errors.Is(err, test.expected) || errors.Is(err, ErrReopen) != errors.Is(test.expected, ErrReopen) {
				t.Errorf("Run returned %v, expected %v", err, test.expected)
			}
		})
	}
}
