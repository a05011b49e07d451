package epochs

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestHistoryOfALargeShardWaitsLongerForTheMerge(t *testing.T) {
	const epoch traffic.Epoch = 1000
	for _, test := range []struct {
		edgeCount  int
		readyEpoch traffic.Epoch
		age        time.Duration
		isLate     bool
	}{
		{300, epoch - 1, ReportingDeadline, false},
		{4000, epoch - 1, ReportingDeadline, true},
		{4000, epoch, ReportingDeadline, false},
		{100_000, epoch - 1, maxRecordingDeadline - 1, true},
		{100_000, epoch - 1, maxRecordingDeadline, false},
	} {
		var progress Progress
		progress.readyEpoch.Store(int64(test.readyEpoch))
		if actual := progress.isMergeLateAt(epoch.End().Add(test.age), computeRecordingDeadline(test.edgeCount)); actual != test.isLate {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}
