package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// serialLinkFS holds mutex in Link. That of vfs.MemFS takes its read lock twice, and so deadlocks with a concurrent CrashClone.
type serialLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f serialLinkFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

// interceptWrites calls intercept before each operation that changes fileSystem.
func interceptWrites(fileSystem vfs.FS, intercept func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return intercept(op)
	}))
}

func TestFailingDiskNeverAcknowledges(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"write": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite },
		"sync":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, defaultLimits)
			var failingMember atomic.Pointer[testMember]
			for _, m := range c.members {
				m.fs = interceptWrites(vfs.Default, func(op errorfs.Op) error {
					if failingMember.Load() == m && strings.HasSuffix(op.Path, ".log") && isFailing(op) {
						return syscall.ENOSPC
					}
					return nil
				})
			}
			c.start(c.members...)
			c.waitForVoters(c.members...)
			leader, followers := c.waitForLeader()
			c.propose(leader, 5)
			c.verify(c.members...)
			c.kill(followers[1])
			failingMember.Store(followers[0])
			if err := c.tryPropose(t.Context(), leader.node, 100<<10); !errors.Is(err, ErrNoQuorum) {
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

func TestFullDiskStopsTheMemberAndKeepsItsData(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallLimits)
	m := c.members[0]
	var isFull atomic.Bool
	m.fs = interceptWrites(vfs.Default, func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})
	c.start(m)
	c.propose(m, 5)
	isFull.Store(true)
	waitUntil(t, "a flush fails", func() bool { return errors.Is(c.tryPropose(t.Context(), m.node, 8<<10), errStopped) })
	if err := c.awaitExit(m); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Run returned %v, expected ENOSPC", err)
	}
	isFull.Store(false)
	c.start(m)
	c.verify(m)
}

func TestLeaderWithStalledDiskResigns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, defaultLimits)
	var stalledMember atomic.Pointer[testMember]
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	for _, m := range c.members {
		m.fs = interceptWrites(vfs.Default, func(errorfs.Op) error {
			if stalledMember.Load() == m {
				<-stall.Done()
			}
			return nil
		})
	}
	c.start(c.members...)
	c.waitForVoters(c.members...)
	leader, followers := c.waitForLeader()
	stalledMember.Store(leader)
	c.propose(followers[0], 1)
	waitUntil(t, "another member leads", func() bool {
		leadership, _ := followers[0].node.Leadership()
		return leadership.Leader != "" && leadership.Leader != leader.config.Self.Name
	})
	endStall()
	c.verify(c.members...)
}

func TestCorruptMemberRecovers(t *testing.T) {
	t.Parallel()
	damages := map[string]func(path string, content []byte) error{
		"overwritten": func(path string, content []byte) error {
			for i := len(content) / 3; i < len(content); i += 61 {
				content[i] ^= 0x55
			}
			return os.WriteFile(path, content, 0o600)
		},
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
	}
	for _, pattern := range []string{"FORMAT", "log/*.log", "log/MANIFEST*", "state/*.blob", "state/*.sst", "state/MANIFEST*", "*/*"} {
		for name, damage := range damages {
			t.Run(name+" "+pattern, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3)
				c.waitForVoters(c.members...)
				m := c.members[0]
				c.propose(m, 60)
				m.cancel()
				testkit.RequireNoError(t, c.awaitExit(m))
				paths, err := fs.Glob(os.DirFS(filepath.Join(m.config.Directory, currentName)), pattern)
				if err != nil || len(paths) == 0 {
					t.Fatalf("no file matches: %v", err)
				}
				for _, path := range paths {
					path = filepath.Join(m.config.Directory, currentName, path)
					content, err := os.ReadFile(path)
					testkit.RequireNoError(t, errors.Join(err, damage(path, content)))
				}
				c.start(m)
				c.waitForVoters(m)
				c.verify(c.members...)
			})
		}
	}
}

func TestCorruptionWhileRunningStopsTheMember(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*testMember) error{
		"backup": func(m *testMember) error { return Backup(t.Context(), m.config, io.Discard) },
		"query": func(m *testMember) error {
			err := (&listMachine{}).Restore(m.node.disk.state)
			m.node.ReportReadError(err)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, defaultLimits)
			c.start(c.members...)
			c.waitForVoters(c.members...)
			m := c.members[0]
			c.propose(m, 20)
			testkit.RequireNoError(t, m.node.disk.flushState(t.Context()))
			paths, err := filepath.Glob(filepath.Join(m.config.Directory, currentName, stateName, "*.blob"))
			testkit.RequireNoError(t, err)
			file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
			testkit.RequireNoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 50<<10)
			testkit.RequireNoError(t, errors.Join(err, file.Close()))
			if read(m) == nil {
				t.Error("a read of corrupt data succeeded")
			}
			if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
				t.Errorf("Run returned %v, expected ErrReopen", err)
			}
			c.start(m)
			requireSetAside(t, m)
			c.waitForVoters(m)
			c.verify(c.members...)
		})
	}
}

// The entries of a corrupt block were replayed as empty ones.
func TestCorruptLogEntryIsNotSkipped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, defaultLimits)
	c.start(c.members...)
	c.waitForVoters(c.members...)
	m := c.members[0]
	c.propose(m, 20)
	testkit.RequireNoError(t, m.node.disk.log.db.Flush())
	c.kill(m)
	paths, err := filepath.Glob(filepath.Join(m.config.Directory, currentName, logName, "*.blob"))
	testkit.RequireNoError(t, err)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	testkit.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 100<<10)
	testkit.RequireNoError(t, errors.Join(err, file.Close()))
	c.start(m)
	waitUntil(t, "the member has exited or caught up", func() bool { return len(m.exited) > 0 || m.node.ReadBarrier(t.Context()) == nil })
	if m.node.disk.ctx.Err() != nil {
		if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
			t.Fatalf("Run returned %v, expected ErrReopen", err)
		}
		c.start(m)
	}
	c.verify(c.members...)
}

func TestNewerFormatIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	m := newCluster(t, 1, smallLimits).members[0]
	path := filepath.Join(m.config.Directory, currentName, formatName)
	testkit.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, formatTemplate, formatVersion+1), 0o600))
	if _, err := Open(m.config, &listMachine{}); !errors.Is(err, errUnsupportedFormat) {
		t.Errorf("Open returned %v, expected errUnsupportedFormat", err)
	}
	_, err := os.Stat(path)
	testkit.RequireNoError(t, err)
}

// openApplier opens the data on fileSystem. It fails instead of setting any aside.
func openApplier(t *testing.T, fileSystem vfs.FS) (*applier, storedState, *listMachine) {
	t.Helper()
	opened, stored, err := (&directory{fs: fileSystem, path: simulatedPath, logger: slog.New(slog.DiscardHandler)}).open()
	testkit.RequireNoError(t, err)
	machine := &listMachine{}
	testkit.RequireNoError(t, machine.Restore(opened.state))
	return &applier{opened, machine, stored.applied}, stored, machine
}

func TestSnapshotInstallationIsAtomicAtEveryCrashPoint(t *testing.T) {
	t.Parallel()
	t.Run("whole", func(t *testing.T) {
		checkEveryCrashPoint(t, func(sender, receiver *disk) (*stagedSnapshot, error) {
			var chunks []*replicapb.Chunk
			testkit.RequireNoError(t, sender.exportState(nil, func(chunk *replicapb.Chunk) error {
				chunks = append(chunks, proto.CloneOf(chunk))
				return nil
			}))
			return receiver.stageSnapshot(chunks[0], func() (*replicapb.Chunk, error) { chunks = chunks[1:]; return chunks[0], nil })
		})
	})
	t.Run("difference", func(t *testing.T) {
		checkEveryCrashPoint(t, func(sender, receiver *disk) (*stagedSnapshot, error) {
			snapshot, sentBytes, err := stageDifference(sender, receiver, 1)
			if sentBytes > 19*100<<10 {
				t.Errorf("%d bytes were sent, expected the receiver to keep two commands", sentBytes)
			}
			return snapshot, err
		})
	})
}

func checkEveryCrashPoint(t *testing.T, stage func(sender, receiver *disk) (*stagedSnapshot, error)) {
	var commands [][]byte
	for range 20 {
		commands = append(commands, newCommand(100<<10))
	}
	applyCommands := func(a *applier, count uint64, isLogged bool) {
		for index := uint64(2); index < 2+count; index++ {
			entry := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: appendEntryData(nil, commands[index-2])}
			if isLogged {
				testkit.RequireNoError(t, a.disk.log.write(&logWrite{hardState: hardState{term: 1, commit: index}, entries: []*raftpb.Entry{entry}}))
			}
			_, err := a.apply(entry)
			testkit.RequireNoError(t, err)
		}
	}
	images := bootstrappedImages(3)
	sender, _, expected := openApplier(t, images[0].CrashClone(vfs.CrashCloneCfg{}))
	applyCommands(sender, 20, false)
	defer sender.disk.close()

	memory := images[1].CrashClone(vfs.CrashCloneCfg{})
	random := rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	var isInstalling atomic.Bool
	receiver, _, _ := openApplier(t, interceptWrites(serialLinkFS{memory, &mutex}, func(op errorfs.Op) error {
		if isInstalling.Load() && op.Kind != errorfs.OpFileWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	// These stay in the memtable, which is where Pebble would defer an ingestion.
	applyCommands(receiver, 3, true)
	isInstalling.Store(true)
	snapshot, err := stage(sender.disk, receiver.disk)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, receiver.install(t.Context(), snapshot))
	final := memory.CrashClone(vfs.CrashCloneCfg{})
	testkit.RequireNoError(t, receiver.disk.close())

	for _, crashed := range append(crashes, final) {
		recovered, stored, actual := openApplier(t, crashed)
		isOld := actual.latest.count <= 3 && stored.log.lastIndex() == 4 && crashed != final
		isNew := actual.latest == expected.latest && stored.log.lastIndex() == 21
		if !isOld && !isNew || stored.applied.Position.Index != actual.latest.count+1 {
			t.Errorf("recovered %d commands at applied index %d and last index %d", actual.latest.count, stored.applied.Position.Index, stored.log.lastIndex())
		}
		testkit.RequireNoError(t, recovered.disk.close())
	}
	if len(crashes) < 10 {
		t.Errorf("only %d crash points", len(crashes))
	}
}

func TestDataDirectoryWithNewParentsSurvivesPowerLoss(t *testing.T) {
	const path = "/disk/sketchmon/shard-1"
	fileSystem := vfs.NewCrashableMem()
	locked, err := lockDirectory(fileSystem, path, slog.New(slog.DiscardHandler))
	testkit.RequireNoError(t, err)
	defer locked.lock.Close()
	_, err = fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
	testkit.RequireNoError(t, err)
}
