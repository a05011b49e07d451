package epochs

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWorkOfALargeShardWaitsLongerForTheMerge(t *testing.T) {
	const epoch traffic.Epoch = 1000
	for _, test := range []struct {
		edgeCount  int
		readyEpoch traffic.Epoch
		age        time.Duration
		isDeferred bool
	}{
		{300, epoch - 1, ReportingDeadline, false},
		{4000, epoch - 1, ReportingDeadline, true},
		{4000, epoch, ReportingDeadline, false},
		{100_000, epoch - 1, maxMergeDeadline - 1, true},
		{100_000, epoch - 1, maxMergeDeadline, false},
	} {
		var progress Progress
		progress.readyEpoch.Store(int64(test.readyEpoch))
		progress.ledEdgeCount.Store(int64(test.edgeCount))
		if actual := progress.shouldDeferWorkAt(epoch.End().Add(test.age)); actual != test.isDeferred {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}
