package epochs

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
)

func TestCollectionsFollowAnEpochsAllocation(t *testing.T) {
	const liveBytes = 800 << 20
	for _, test := range []struct {
		epochBytes                          uint64
		expectedPercent, expectedEpochCount int
	}{{30 << 20, 20, 3}, {200 << 20, 43, 1}, {500 << 20, 100, 1}} {
		heap := heapState{usedBytes: liveBytes, liveBytes: liveBytes}
		percent := heap.computeGCPercent(test.epochBytes)
		heap.goalBytes = liveBytes * uint64(100+percent) / 100
		epochCount := 0
		for ; !heap.wouldCollectWithin(test.epochBytes); heap.usedBytes += test.epochBytes {
			epochCount++
		}
		if percent != test.expectedPercent || epochCount != test.expectedEpochCount {
			t.Errorf("%+v: the percentage is %d, and a collection lasts for %d epochs", test, percent, epochCount)
		}
	}
}

func TestHeadroomDoesNotFollowAGrowingHeap(t *testing.T) {
	const addedBytes = 512 << 20
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	var collector gcController
	runtime.GC()
	collector.prepareHeap()
	// Its pages are never touched.
	added := make([]byte, addedBytes)
	for _, adjust := range []func(){collector.adjustPercent, collector.prepareHeap} {
		runtime.GC()
		adjust()
		if heap := readHeap(); heap.goalBytes-heap.liveBytes > addedBytes/4 {
			t.Errorf("the headroom is %d bytes above %d live ones, expected at most %d", heap.goalBytes-heap.liveBytes, heap.liveBytes, addedBytes/4)
		}
	}
	runtime.KeepAlive(added)
}

func TestNewLeaderDoesNotKeepTheHeadroomOfAFollower(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, 512<<20) // Its pages are never touched.
	runtime.GC()
	collector := gcController{previousBytes: readHeap().allocatedBytes, leadership: replica.Leadership{Leader: "a"}}
	collector.prepareHeap()
	percents := []int{collector.percent}
	collector.leadership = replica.Leadership{Leader: "b", IsLeader: true}
	for range usualEpochCount + 2 {
		collector.adjustPercent()
		percents = append(percents, collector.percent)
		collector.prepareHeap()
	}
	if expected := []int{20, 60, 60, 60, 60, 20}; !slices.Equal(percents, expected) {
		t.Errorf("the percentages are %v, expected %v", percents, expected)
	}
	runtime.KeepAlive(live)
}
