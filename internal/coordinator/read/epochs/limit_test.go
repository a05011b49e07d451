package epochs

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestQueriesAreLimitedUntilReadyAndAfterALateEpoch(t *testing.T) {
	const firstEpoch, lateEpoch traffic.Epoch = 1000, 1003
	var progress Progress
	for epoch := firstEpoch; epoch < lateEpoch+2*recoveryEpochCount; epoch++ {
		if !progress.shouldLimitQueriesAt(epoch.End()) {
			t.Errorf("queries are not limited before epoch %d is ready", epoch)
		}
		if epoch != lateEpoch {
			progress.recordFleetReady(epoch)
		}
		if actual := progress.shouldLimitQueriesAt(epoch.End().Add(ReportingDeadline)); actual != (lateEpoch <= epoch && epoch <= lateEpoch+recoveryEpochCount) {
			t.Errorf("after epoch %d, queries are limited: %t", epoch, actual)
		}
	}
}

func TestScansWaitForAnEpochThatIsOnTime(t *testing.T) {
	const readyEpoch traffic.Epoch = 1000
	var progress Progress
	progress.recordFleetReady(readyEpoch)
	for epoch := readyEpoch; epoch < readyEpoch+2*maxScanDelayCount; epoch++ {
		expected := readyEpoch < epoch && epoch <= readyEpoch+maxScanDelayCount
		if actual := progress.shouldDeferScanAt(epoch.End().Add(maxMergeDeadline)); actual != expected {
			t.Errorf("after %d late epochs, scans are deferred: %t", epoch-readyEpoch, actual)
		}
	}
}
