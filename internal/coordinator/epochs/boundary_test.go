package epochs

import "testing"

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
