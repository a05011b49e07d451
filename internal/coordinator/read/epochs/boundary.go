package epochs

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// preparationLeadTime is how long before a boundary the coordinator prepares for it.
	preparationLeadTime = 3 * time.Second
	// checkpointDuration lets the checkpoint release the log's entries before the collection.
	checkpointDuration = 300 * time.Millisecond
	// minHeadroomBytes exceeds what a follower of 4,000 edges allocates in an epoch.
	minHeadroomBytes = 64 << 20
	// The percentage's limits bound the collections of a heap that grows, and the heap of a small process whose edges all connect at once.
	minGCPercent, maxGCPercent = 20, 200
	// usualEpochCount is the number of epochs whose least allocation sets the headroom, which a start or an election thus does not raise.
	usualEpochCount = 3
	// minFailoverGCPercent applies while the usual allocation is a follower's. A settled leader has about as much. At
	// minGCPercent, a new leader of 16,667 edges spent a fifth of its time on collections. See journal/new-leader-work.md.
	minFailoverGCPercent = 60
)

// PrepareBoundaries does, late in each epoch, the work that the summaries of the next boundary
// would otherwise start and then compete with. See journal/coordinator-speed.md.
func PrepareBoundaries(ctx context.Context, tasks Tasks, clock Clock, node Replica) {
	var preparedEpoch traffic.Epoch
	wasLeader := false
	collector := gcController{previousBytes: readHeap().allocatedBytes}
	tasks.RepeatOnChange(ctx, "prepare for the boundary", preparationLeadTime/12, preparationLeadTime, func(ctx context.Context) error {
		collector.leadership, _ = node.Leadership()
		if epoch := traffic.EpochAt(clock.ReadClock().Add(preparationLeadTime)); epoch != preparedEpoch {
			preparedEpoch = epoch
			node.Checkpoint()
			wait.Sleep(ctx, checkpointDuration)
			isLeader := node.IsLeader()
			if wasLeader && !isLeader {
				// A follower allocates too little to collect soon. The first collection empties the pools.
				runtime.GC()
				debug.FreeOSMemory()
			}
			wasLeader = isLeader
			collector.prepareHeap()
		}
		collector.adjustPercent()
		return nil
	}, -preparationLeadTime)
}

// gcController keeps the collector's headroom at a number of bytes, which the runtime takes only as a percentage of the live heap.
type gcController struct {
	// previousBytes is heapState.allocatedBytes at the last call of prepareHeap. epochBytes has the allocations between the last calls, newest first.
	previousBytes uint64
	epochBytes    [usualEpochCount]uint64
	percent       int
	leadership    replica.Leadership
	// followerEpochCount is the calls of prepareHeap until epochBytes has no epoch in which another member led.
	followerEpochCount int
}

// prepareHeap keeps the collector out of the next epoch, if that allocates as much as the last one.
func (c *gcController) prepareHeap() {
	allocatedBytes := readHeap().allocatedBytes
	copy(c.epochBytes[1:], c.epochBytes[:])
	c.epochBytes[0], c.previousBytes = allocatedBytes-c.previousBytes, allocatedBytes
	if c.followerEpochCount = max(c.followerEpochCount-1, 0); c.leadership.Leader != "" && !c.leadership.IsLeader {
		c.followerEpochCount = usualEpochCount + 1
	}
	if c.adjustPercent(); readHeap().wouldCollectWithin(c.epochBytes[0]) {
		runtime.GC()
	}
}

// adjustPercent follows the live heap, which a leader's first epoch triples. See journal/leader-memory.md.
func (c *gcController) adjustPercent() {
	percent := readHeap().computeGCPercent(slices.Min(c.epochBytes[:]))
	if c.leadership.IsLeader && c.followerEpochCount > 0 {
		percent = max(percent, minFailoverGCPercent)
	}
	if percent != c.percent && os.Getenv("GOGC") == "" {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
}

// heapState has the bytes ever allocated, those in use now and after the last collection, and the collector's goal.
type heapState struct{ allocatedBytes, usedBytes, liveBytes, goalBytes uint64 }

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// computeGCPercent returns the percentage at which an epoch that allocates epochBytes passes between
// collections, with a margin. The headroom exceeds the live heap only to reach minHeadroomBytes.
func (h heapState) computeGCPercent(epochBytes uint64) int {
	headroomBytes := max(min(epochBytes*7/4, h.liveBytes), minHeadroomBytes)
	return int(min(max(100*headroomBytes/max(h.liveBytes, 1), minGCPercent), maxGCPercent))
}

// wouldCollectWithin reports whether allocating byteCount can start a collection. The runtime
// starts one no earlier than at 70% of the growth to its goal.
func (h heapState) wouldCollectWithin(byteCount uint64) bool {
	return float64(h.usedBytes+byteCount) > 0.3*float64(h.liveBytes)+0.7*float64(h.goalBytes)
}
