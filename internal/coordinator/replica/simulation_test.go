package replica

import (
	"flag"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

var (
	scheduleCount = flag.Int("schedules", 2000, "number of simulated schedules; a fiftieth with -short")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first simulated schedule")
)

// defect disables one safety mechanism from outside the production code.
type defect string

const (
	noDefect defect = ""
	// skipSync makes a sync of the log do nothing.
	skipSync defect = "sync before acknowledgement"
	// skipSegmentSync does so for the segments.
	skipSegmentSync defect = "sync of a segment"
	// The others remove the information that a part of the restart rule acts on.
	skipFloor          defect = "probed position"
	skipTerm           defect = "probed term"
	skipHeartbeatCheck defect = "heartbeat check"
	// skipFence takes any reply as fenced.
	skipFence defect = "fence"
	// skipBaseCheck installs a difference on any state.
	skipBaseCheck defect = "check of a difference's base"
)

// unsyncedFS never syncs the files with extension.
type unsyncedFS struct {
	vfs.FS
	extension string
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }

func (f unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if strings.HasSuffix(name, f.extension) {
		file = unsyncedFile{file}
	}
	return file, err
}

func (d defect) wrapDisk(fileSystem vfs.FS) vfs.FS {
	if extension := map[defect]string{skipSync: ".log", skipSegmentSync: segment.Extension}[d]; extension != "" {
		return unsyncedFS{fileSystem, extension}
	}
	return fileSystem
}

func (d defect) editEnvelope(envelope *replicapb.Envelope) {
	if probe := envelope.Probe; probe != nil && d == skipFence {
		probe.FenceTerm = 0
	} else if reply := envelope.ProbeReply; reply != nil && d == skipFence {
		reply.SyncedTerm = math.MaxUint64
	}
	if reply := envelope.ProbeReply; reply != nil && d == skipFloor {
		reply.Last = nil
	} else if reply != nil && d == skipTerm {
		reply.Term = 0
	}
}

func (d defect) editMessage(message *raftpb.Message) {
	if d == skipHeartbeatCheck && message.GetType() == raftpb.MsgHeartbeat {
		message.Index = nil
	}
}

func runSchedule(seed uint64, defect defect) (*simulation, string) {
	memberCount := 3
	if seed%10 == 9 {
		memberCount = 5
	}
	s := newSimulation(seed, memberCount, defect)
	s.checkpointTicks = [...]uint64{0, 0, 0, 0, 3, 17, 60}[seed%7]
	s.faults.losesSegments = seed%3 == 0
	return s, s.execute(s.runRandomSchedule)
}

// runSchedules passes each result to visit, one at a time, until that returns false.
func runSchedules(count int, defect defect, visit func(seed uint64, s *simulation, failure string) bool) {
	// The live heap is so small that the default would spend a third of the time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	var nextIndex atomic.Int64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 8) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
				seed := *firstSeed + uint64(index)
				s, failure := runSchedule(seed, defect)
				mutex.Lock()
				if !visit(seed, s, failure) {
					nextIndex.Store(int64(count))
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestSimulation(t *testing.T) {
	count := *scheduleCount
	if testing.Short() {
		count /= 50
	}
	totals := map[string]int{}
	var maxEvents uint64
	runSchedules(count, noDefect, func(seed uint64, s *simulation, failure string) bool {
		if failure != "" && !t.Failed() {
			t.Errorf("%s\n%s\nreproduce with -first-seed=%d -schedules=1", strings.Join(s.traceLines, "\n"), failure, seed)
		}
		maxEvents = max(maxEvents, s.sequence)
		for name, value := range s.statistics {
			totals[name] += value
		}
		return failure == ""
	})
	t.Logf("%d schedules of up to %d events: %v", count, maxEvents, totals)
	for _, name := range []string{
		"acknowledgements", "reads", "rollbacks", "empty disks", "cold starts", "duplicate processes", "retirements", "snapshots", "compactions",
		"reads that skipped commands", "differences", "equal ranges", "changed bases", "abandoned transfers", "segment deletions", "disks without segments",
	} {
		if count >= 100 && totals[name] == 0 {
			t.Errorf("the schedules had no %s", name)
		}
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	runSchedules(10, noDefect, func(seed uint64, first *simulation, _ string) bool {
		if second, _ := runSchedule(seed, noDefect); !slices.Equal(first.traceLines, second.traceLines) || first.sequence != second.sequence {
			t.Errorf("two runs of seed %d differ", seed)
		}
		return true
	})
}

func TestSimulationDetectsDefects(t *testing.T) {
	if testing.Short() {
		t.Skip("needs hundreds of schedules")
	}
	for defect, expected := range map[defect]string{
		skipSync: "lost data", skipFloor: "lost data", skipTerm: "double vote", skipHeartbeatCheck: "panic: tocommit",
		skipBaseCheck: "mixed state", skipSegmentSync: "lost data",
	} {
		var isDetected bool
		runSchedules(*scheduleCount, defect, func(seed uint64, _ *simulation, failure string) bool {
			if strings.HasPrefix(failure, expected) {
				isDetected = true
				t.Logf("without the %s, seed %d fails: %.100s", defect, seed, failure)
			}
			return !isDetected
		})
		if !isDetected {
			t.Errorf("without the %s, no schedule failed with %q", defect, expected)
		}
	}
}
