package epochs

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEpochWaitsForStragglersUntilTheirDeadline(t *testing.T) {
	buildIDs := func(count uint64) *roaring.Bitmap {
		ids := roaring.New()
		ids.AddRange(0, count)
		return ids
	}
	for _, test := range []struct {
		expectedCount, storedCount, previousCount uint64
		firstNewID                                traffic.EdgeID
		age                                       time.Duration
		isReported                                bool
	}{
		{0, 0, 0, 0, 0, true},
		{1000, 1000, 1000, 1000, 0, true},
		{1000, 999, 1000, 1000, StragglerDeadline - 1, false},
		{1000, 990, 1000, 1000, StragglerDeadline, true},
		{1000, 989, 1000, 1000, StragglerDeadline, false},
		{99, 98, 99, 99, StragglerDeadline, false},
		{1000, 600, 600, 1000, 0, true},
		{1000, 600, 600, 999, 0, false},
		{1000, 600, 605, 995, StragglerDeadline, true},
		{1000, 600, 605, 994, StragglerDeadline, false},
		{1000, 500, 500, 1000, StragglerDeadline, false},
	} {
		isNew := func(id traffic.EdgeID) bool { return id >= test.firstNewID }
		if actual := hasAwaitedSummaries(buildIDs(test.expectedCount), buildIDs(test.storedCount), buildIDs(test.previousCount), test.age, isNew); actual != test.isReported {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}

func TestBulkWorkWaitsForEveryShardUntilTheDeadline(t *testing.T) {
	const epoch traffic.Epoch = 1000
	for _, test := range []struct {
		readyEpoch, fleetReadyEpoch traffic.Epoch
		age                         time.Duration
		isDeferred                  bool
	}{
		{epoch, epoch, minMergingTime - 1, true},
		{epoch, epoch, minMergingTime, false},
		{epoch, epoch - 1, ReportingDeadline - 1, true},
		{epoch - 1, epoch - 1, ReportingDeadline - 1, true},
		{epoch - 1, epoch - 1, ReportingDeadline, false},
		{epoch, epoch, traffic.EpochDuration - 1, true},
	} {
		var progress Progress
		progress.readyEpoch.Store(int64(test.readyEpoch))
		progress.fleetReadyEpoch.Store(int64(test.fleetReadyEpoch))
		if actual := progress.shouldDeferWorkAt(epoch.End().Add(test.age)); actual != test.isDeferred {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}
