package replica

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func newSegmentCluster(t *testing.T) *testCluster {
	segmentLimits := smallLimits
	segmentLimits.segmentBytes = 64 << 10
	return newCluster(t, 3, segmentLimits)
}

func startSegmentCluster(t *testing.T, commandCount int) (c *testCluster, leader *testMember, followers []*testMember) {
	c = newSegmentCluster(t)
	c.start(c.members...)
	c.waitForVoters(c.members...)
	leader, followers = c.waitForLeader()
	c.propose(leader, commandCount)
	c.verify(c.members...)
	return c, leader, followers
}

func listSegments(t *testing.T, m *testMember) []string {
	paths, err := filepath.Glob(filepath.Join(m.config.Directory, currentName, segmentsName, "*"+segment.Extension))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no segment: %v", m.config.Self.Name, err)
	}
	return paths
}

// stopMember flushes the state.
func (c *testCluster) stopMember(m *testMember) {
	m.cancel()
	testkit.RequireNoError(c.t, c.awaitExit(m))
}

func flipBits(path string, content []byte) error {
	for i := 0; i < len(content); i += 4 << 10 {
		content[i] ^= 1
	}
	return os.WriteFile(path, content, 0o600)
}

var segmentDamages = map[string]func(path string, content []byte) error{
	"overwritten": flipBits,
	"truncated":   func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
	"deleted":     func(path string, _ []byte) error { return os.Remove(path) },
}

func damageSegments(t *testing.T, m *testMember, damage func(string, []byte) error) {
	for _, path := range listSegments(t, m) {
		content, err := os.ReadFile(path)
		testkit.RequireNoError(t, errors.Join(err, damage(path, content)))
	}
}

func TestMemberWithCorruptSegmentsRecovers(t *testing.T) {
	t.Parallel()
	for name, damage := range segmentDamages {
		t.Run(name+" while stopped", func(t *testing.T) {
			t.Parallel()
			c, _, followers := startSegmentCluster(t, 60)
			m := followers[0]
			c.stopMember(m)
			damageSegments(t, m, damage)
			c.start(m)
			requireSetAside(t, m)
			c.waitForVoters(m)
			c.verify(c.members...)
		})
		t.Run(name+" while running", func(t *testing.T) {
			t.Parallel()
			c, _, followers := startSegmentCluster(t, 60)
			m := followers[0]
			// The restart empties the cache of entries.
			c.stopMember(m)
			c.start(m)
			c.verify(m)
			damageSegments(t, m, damage)
			if Backup(t.Context(), m.config, io.Discard) == nil {
				t.Error("a backup of corrupt segments succeeded")
			}
			if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
				t.Errorf("Run returned %v, expected ErrReopen", err)
			}
			c.start(m)
			c.waitForVoters(m)
			c.verify(c.members...)
		})
	}
}

func TestFailingSegmentNeverAcknowledges(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSegmentCluster(t)
			var failingMember atomic.Pointer[testMember]
			for _, m := range c.members {
				m.fs = interceptWrites(vfs.Default, func(op errorfs.Op) error {
					if failingMember.Load() == m && strings.HasSuffix(op.Path, segment.Extension) && op.Kind == kind {
						return syscall.ENOSPC
					}
					return nil
				})
			}
			c.start(c.members...)
			c.waitForVoters(c.members...)
			leader, followers := c.waitForLeader()
			c.propose(leader, 20)
			c.verify(c.members...)
			c.kill(followers[1])
			failingMember.Store(followers[0])
			if _, err := leader.node.Propose(t.Context(), bytes.Repeat([]byte{1}, 100)); !errors.Is(err, ErrNoQuorum) {
				t.Errorf("Propose returned %v, expected ErrNoQuorum", err)
			}
			if err := c.awaitExit(followers[0]); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrReopen) {
				t.Errorf("Run returned %v, expected ENOSPC", err)
			}
			failingMember.Store(nil)
			c.start(followers...)
			c.verify(c.members...)
		})
	}
}

func TestSegmentsSurviveSnapshotsAndOverrides(t *testing.T) {
	t.Parallel()
	c, leader, followers := startSegmentCluster(t, 60)
	// One follower needs a difference, and the other a whole state.
	c.stopMember(followers[0])
	c.propose(leader, 250)
	c.start(followers[0])
	c.waitForVoters(c.members...)
	c.verify(c.members...)
	c.kill(followers[1])
	c.erase(followers[1])
	c.start(followers[1])
	c.waitForVoters(c.members...)
	c.propose(leader, 20)
	c.verify(c.members...)

	c.kill(c.members...)
	testkit.RequireNoError(t, ForceGroup(leader.config.Directory, time.Now()))
	c.start(leader)
	c.verify(leader)
	var backup bytes.Buffer
	testkit.RequireNoError(t, Backup(t.Context(), leader.config, &backup))
	c.kill(leader)
	c.erase(leader)
	testkit.RequireNoError(t, Restore(leader.config.Directory, leader.config.Self.Name, &backup, time.Now()))
	c.start(leader)
	c.verify(leader)
}

// windowMachine retains the last windowLength commands, as references.
type windowMachine struct{ segmentMachine }

const windowLength = 4

func (m windowMachine) ApplyCommand(command segment.Command, batch *pebble.Batch) (any, error) {
	number := m.latest.count + 1
	if number > windowLength {
		_ = batch.DeleteRange(encodeListKey(0), encodeListKey(number-windowLength+1), nil)
	}
	return receipt{count: number}, command.SetValue(batch, encodeListKey(number), command.Data)
}

// A power loss follows each operation of the file system, and keeps none or a random half of the unsynced blocks.
func TestSegmentsAreSafeAtEveryCrashPoint(t *testing.T) {
	t.Parallel()
	const commandCount, commandBytes, segmentBytes = 24, 10 << 10, 25 << 10
	type crash struct {
		fs          *vfs.MemFS
		syncedIndex uint64
	}
	var mutex sync.Mutex
	var crashes []crash
	var syncedIndex atomic.Uint64
	memory, random := bootstrappedImages(3)[0].CrashClone(vfs.CrashCloneCfg{}), rand.New(rand.NewPCG(1, 2))
	openDirectory := func(fileSystem vfs.FS) (*disk, storedState) {
		opened, stored, err := (&directory{fs: fileSystem, path: simulatedPath, logger: slog.New(slog.DiscardHandler), segmentBytes: segmentBytes}).open()
		testkit.RequireNoError(t, err)
		return opened, stored
	}
	d, stored := openDirectory(interceptWrites(memory, func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if index := syncedIndex.Load(); index > 0 {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: random}), index})
		}
		return nil
	}))
	a := newApplier(d, windowMachine{segmentMachine{&listMachine{}}}, stored.applied)
	// The command of index has the number index-1.
	commands := map[uint64][]byte{}
	syncedIndex.Store(1)
	for index := uint64(2); index < 2+commandCount; index++ {
		commands[index] = newCommand(commandBytes)
		commands[index][7] = byte(index)
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: appendEntryData(nil, commands[index])}
		testkit.RequireNoError(t, d.log.write(&logWrite{hardState: hardState{term: 1, commit: index}, entries: []*raftpb.Entry{entry}}))
		syncedIndex.Store(index)
		_, err := a.apply(entry)
		testkit.RequireNoError(t, err)
		if index%3 == 0 {
			testkit.RequireNoError(t, d.checkpoint(t.Context()))
			testkit.RequireNoError(t, d.log.write(&logWrite{hardState: hardState{term: 1, commit: index}, base: &position{1, index - 1}}))
		}
	}
	if fileBytes, _ := d.segments.Measure(); fileBytes > 12*commandBytes {
		t.Errorf("the segments have %d bytes, expected at most %d", fileBytes, 12*commandBytes)
	}
	testkit.RequireNoError(t, d.close())

	for _, crashed := range crashes {
		recovered, stored := openDirectory(crashed.fs)
		if stored.log.lastIndex() < crashed.syncedIndex {
			t.Errorf("the log ends at index %d, expected at least %d", stored.log.lastIndex(), crashed.syncedIndex)
		}
		for _, record := range stored.log.records {
			data, err := recovered.log.loadData(record.entry)
			if command, _ := splitEntryData(data); err != nil || !bytes.Equal(command, commands[record.entry.GetIndex()]) {
				t.Errorf("entry %d has other data, or the error %v", record.entry.GetIndex(), err)
			}
		}
		appliedIndex := stored.applied.Position.Index
		for index := appliedIndex; index > 1 && index+windowLength > appliedIndex; index-- {
			if value, err := readResolved(recovered.segments, recovered.state, encodeListKey(index-1)); !bytes.Equal(value, commands[index]) {
				t.Errorf("the state at index %d has another value for index %d, or the error %v", appliedIndex, index, err)
			}
		}
		testkit.RequireNoError(t, recovered.close())
	}
	if len(crashes) < 100 {
		t.Errorf("only %d crash points", len(crashes))
	}
}
