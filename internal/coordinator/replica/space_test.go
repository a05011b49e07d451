package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// smallDisk has space for capacity bytes of states. Only the writes of a snapshot fail.
type smallDisk struct {
	vfs.FS
	directory string
	capacity  uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := uint64(0)
	for _, pattern := range []string{"*/state/*.sst", "*/state/*.blob", "*/snapshot/*"} {
		paths, _ := filepath.Glob(filepath.Join(d.directory, pattern))
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				usedBytes += uint64(info.Size())
			}
		}
	}
	return vfs.DiskUsage{AvailBytes: d.capacity - min(usedBytes, d.capacity)}, nil
}

func limitDisk(m *testMember, capacity uint64) {
	disk := &smallDisk{directory: m.config.Directory, capacity: capacity}
	disk.FS = interceptWrites(vfs.Default, func(operation errorfs.Op) error {
		if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes == 0 && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, snapshotName) {
			return syscall.ENOSPC
		}
		return nil
	})
	m.fs = disk
}

// startFilledCluster returns a group with a state of 2.4 MB, and a follower that has flushed it and stopped.
func startFilledCluster(t *testing.T) (c *testCluster, leader, stopped *testMember) {
	t.Parallel()
	c = startCluster(t, 3)
	c.waitForVoters(c.members...)
	leader, followers := c.waitForLeader()
	c.propose(leader, 300)
	c.verify(c.members...)
	for _, m := range c.members {
		testkit.RequireNoError(t, m.node.disk.flushState(t.Context()))
	}
	c.kill(followers[0])
	return c, leader, followers[0]
}

func TestCorruptMemberRecoversOnADiskForOneState(t *testing.T) {
	c, _, m := startFilledCluster(t)
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(m.config.Directory, currentName, formatName), []byte("corrupt"), 0o600))
	limitDisk(m, 3300<<10)
	c.start(m)
	c.waitForVoters(m)
	c.verify(m)
}

// outrunMember has 0.8 MB of commands acknowledged and compacted, so that the stopped member m needs a snapshot.
func (c *testCluster) outrunMember(leader, m *testMember) {
	t := c.t
	var lastIndex uint64
	leader.node.step(func(c *core) { lastIndex = c.log.lastIndex() })
	c.propose(leader, 100)
	for _, other := range c.members {
		waitUntil(t, "the log is compacted", func() bool {
			isCompacted := other == m
			if other != m {
				other.node.Checkpoint()
				other.node.step(func(c *core) { isCompacted = c.log.base.index > lastIndex })
			}
			return isCompacted
		})
	}
	waitUntil(t, "the leader has dropped the entries that would spare m a snapshot", func() (isEmpty bool) {
		leader.node.step(func(*core) { isEmpty = len(leader.node.links[linkKey{m.config.Self.Address, true}]) == 0 })
		return isEmpty
	})
}

// editState calls edit with the state of the stopped member m.
func (c *testCluster) editState(m *testMember, edit func(*pebble.DB)) {
	opened, _, err := (&directory{fs: m.fs, path: m.config.Directory, logger: m.config.Logger}).open()
	testkit.RequireNoError(c.t, err)
	edit(opened.state)
	testkit.RequireNoError(c.t, errors.Join(opened.state.Flush(), opened.close()))
}

func TestOutdatedMemberRecoversOnADiskForOneState(t *testing.T) {
	c, leader, m := startFilledCluster(t)
	c.outrunMember(leader, m)
	// Every range differs, as after an outage that is longer than the history.
	c.editState(m, func(db *pebble.DB) {
		for number := uint64(1); number <= 300; number++ {
			testkit.RequireNoError(t, db.Set(encodeListKey(number), nil, pebble.NoSync))
		}
		testkit.RequireNoError(t, db.Set([]byte("expired"), newCommand(300*8<<10), pebble.NoSync))
		testkit.RequireNoError(t, db.Compact(t.Context(), firstKey, keyLimit, false))
	})
	limitDisk(m, 4400<<10)
	c.start(m)
	if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
		t.Fatalf("Run returned %v, expected ErrReopen", err)
	}
	c.start(m)
	c.waitForVoters(m)
	c.verify(m)
}

func TestSnapshotThatDoesNotFitStopsTheMemberAndKeepsSupersededData(t *testing.T) {
	c, forced, m := startFilledCluster(t)
	c.kill(c.members...)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Unix(1000, 0)))
	limitDisk(m, 3300<<10)
	c.start(forced, m)
	if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
		t.Fatalf("the superseded member exited with %v, expected ErrReopen", err)
	}
	c.start(m)
	if err := c.awaitExit(m); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrReopen) || !strings.Contains(err.Error(), setAsidePrefix) {
		t.Errorf("Run returned %v, expected ENOSPC and the set-aside directory", err)
	}
	if _, err := os.Stat(filepath.Join(m.config.Directory, setAsidePrefix+"1", stateName)); errors.Is(err, fs.ErrNotExist) {
		t.Error("the superseded data was deleted")
	}
}

// Corrupt data is set aside before the member can learn that its generation is superseded.
func TestCorruptDataFromBeforeAForcedRecoveryIsKept(t *testing.T) {
	c, forced, m := startFilledCluster(t)
	c.kill(c.members...)
	current := filepath.Join(m.config.Directory, currentName)
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(current, discardName), []byte("a file is corrupt"), 0o600))
	// The forced member's clock is behind, so its generation is dated before the creation of the other's data.
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now().Add(-time.Hour)))
	limitDisk(m, 3300<<10)
	c.start(forced, m)
	if err := c.awaitExit(m); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), setAsidePrefix) {
		t.Errorf("Run returned %v, expected ENOSPC and the set-aside directory", err)
	}
	if _, err := os.Stat(filepath.Join(m.config.Directory, setAsidePrefix+"1", stateName)); err != nil {
		t.Errorf("the data from before the forced recovery is gone: %v", err)
	}
}

func TestEachMemberRecordsTheGenerationOfItsData(t *testing.T) {
	c := startCluster(t, 3)
	forced, others := c.waitForLeader()
	c.propose(forced, 10)
	c.kill(c.members...)
	for _, m := range others {
		c.erase(m)
	}
	now := time.Now()
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, now))
	c.start(c.members...)
	c.waitForVoters(c.members...)
	c.kill(c.members...)
	for _, m := range c.members {
		d := &directory{fs: m.fs, path: m.config.Directory, logger: m.config.Logger}
		testkit.RequireNoError(t, d.setAside(errors.New("a file is corrupt")))
		for _, generation := range []uint64{0, uint64(now.UnixNano()) + 1, uint64(now.UnixNano())} {
			hasDeleted, _, err := d.deleteReplaceable(generation)
			if expected := generation == uint64(now.UnixNano()); err != nil || hasDeleted != expected {
				t.Errorf("in generation %d, %s has deleted its data: %t, with the error %v; expected %t", generation, m.config.Self.Name, hasDeleted, err, expected)
			}
		}
	}
}
