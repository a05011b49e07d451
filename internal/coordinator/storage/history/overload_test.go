package history

import (
	"bytes"
	"context"
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestStragglerRewritesOnlyItsRegionAndTheFleet(t *testing.T) {
	for _, isAmended := range []bool{false, true} {
		f := newFixture(t)
		f.withheld = []traffic.Epoch{firstEpoch + 2}
		f.advance(3)
		var commands []byte
		f.writer.Propose = func(ctx context.Context, command []byte) error {
			commands = append(commands, command...)
			return f.applyCommand(ctx, command)
		}
		f.withheld, f.progress.AmendmentVersion = nil, uint64(convertToBit(isAmended))
		f.updateHistory()
		for region, expected := range map[string]bool{"": true, "west": true, "east": isAmended} {
			key := period{level: epochLevel, first: firstEpoch + 2}.buildTableKey(traffic.TableID{Region: region, Dimension: traffic.DstPort}, headerPart)
			if actual := bytes.Contains(commands, key); actual != expected {
				t.Errorf("with isAmended %t, the table of region %q is written: %t", isAmended, region, actual)
			}
			expectedPackets := float64(3 * 2 * (1 + convertToBit(region == "")))
			if answer := f.requireAnswer(f.progress.Range, query.Request{Region: region, Keys: []string{"1"}}); answer.Partial || answer.Results[0].Lower != expectedPackets {
				t.Errorf("region %q has %+v, partial %t, expected %g packets", region, answer.Results[0], answer.Partial, expectedPackets)
			}
		}
	}
}

func TestSettlingTimeGrowsWithTheSummaries(t *testing.T) {
	for revision, expected := range map[uint64]time.Duration{2: settlingTime, 999: settlingTime, 16_000: 4250 * time.Millisecond, 1e6: maxSettlingTime} {
		if actual := computeSettlingTime(revision); actual != expected {
			t.Errorf("computeSettlingTime(%d) = %v, expected %v", revision, actual, expected)
		}
	}
}

func TestLargeShardHasFewerWorkers(t *testing.T) {
	for edgeCount, expected := range map[int]int{4000: 6, 16_667: 2, 100_000: 1} {
		backlog := &plan{planner: &planner{}, Progress: Progress{Range: Range{Last: 1000}, EdgeCount: edgeCount}}
		for epoch := range traffic.Epoch(10) {
			backlog.jobs = append(backlog.jobs, backlog.newRecordJob(Range{epoch, epoch}))
		}
		if actual := len(backlog.selectJobs(6)); actual != expected {
			t.Errorf("%d edges start %d jobs, expected %d", edgeCount, actual, expected)
		}
	}
}

func TestOnlyAGrowingBacklogCoarsensEpochs(t *testing.T) {
	for name, test := range map[string]struct {
		countJobs   func(minute float64) float64
		hasBackfill bool
		expected    uint32
	}{
		"a growing backlog":   {func(minute float64) float64 { return 4 * minute }, false, maxOverloadCoarsening},
		"a short backlog":     {func(minute float64) float64 { return 2 * minute }, false, 0},
		"a shrinking backlog": {func(minute float64) float64 { return 300 - minute }, false, 0},
		"a burst":             {func(minute float64) float64 { return float64(convertToBit(minute > 20.5)) * (720 - minute) }, false, 0},
		"an outage's backlog": {func(minute float64) float64 { return 10 * minute }, true, 0},
	} {
		var controller overloadController
		now, highest := time.Unix(1, 0), uint32(0)
		for minute := 0.0; minute < 25; minute, now = minute+0.125, now.Add(time.Minute/8) {
			controller.observePlan(int(test.countJobs(minute)), test.hasBackfill, now)
			highest = max(highest, controller.coarsening)
		}
		if highest != test.expected {
			t.Errorf("%s gives the coarsening %d, expected %d", name, highest, test.expected)
		}
	}
}

// The writer finishes one job in every second epoch for half an hour, and then ten in each.
func TestOverloadedWriterCoarsensAndRecovers(t *testing.T) {
	f := newFixture(t)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.advance(2)
	runEpochs := func(epochCount int, countJobs func(index int) int) {
		for index := range epochCount {
			f.progress.Last, f.progress.Now = f.progress.Last+1, f.progress.Now.Add(traffic.EpochDuration)
			f.progress.Feed = f.buildFeed()
			for range countJobs(index) {
				_, err := f.runJob(f.db)
				testkit.RequireNoError(t, err)
			}
		}
	}
	runEpochs(180, func(index int) int { return index % 2 })
	if actual := f.readUsage().GetOverloadCoarsening(); actual != maxOverloadCoarsening {
		t.Errorf("the coarsening of an overloaded writer is %d, expected %d", actual, maxOverloadCoarsening)
	}
	runEpochs(48, func(int) int { return 10 })
	if actual := f.readUsage().GetOverloadCoarsening(); actual != 0 {
		t.Errorf("the coarsening after the overload is %d, expected 0", actual)
	}
	expected := float64(4 * f.progress.EpochCount())
	if answer := f.requireAnswer(f.progress.Range, query.Request{Keys: []string{"1"}}); answer.Partial || answer.Results[0].Lower != expected {
		t.Errorf("the range has %+v, partial %t, expected %g packets", answer.Results[0], answer.Partial, expected)
	}
}

// A new leader inherits more waiting epochs than a plan lists. It then finishes jobCount jobs in every two epochs.
func TestBacklogBeyondThePlanCoarsensOnlyWhileItGrows(t *testing.T) {
	for jobCount, expected := range map[int]uint32{1: maxOverloadCoarsening, 4: 0} {
		f := newFixture(t)
		f.setBudget(math.MaxInt64, math.MaxInt64)
		f.advance(2)
		f.progress.Last += 2 * maxDueUnitCount
		highest := uint32(0)
		for index := range 90 {
			f.progress.Last, f.progress.Now = f.progress.Last+1, f.progress.Now.Add(traffic.EpochDuration)
			f.progress.Feed = f.buildFeed()
			for range index % 2 * jobCount {
				_, err := f.runJob(f.db)
				testkit.RequireNoError(t, err)
			}
			highest = max(highest, f.readUsage().GetOverloadCoarsening())
		}
		if highest != expected {
			t.Errorf("%d jobs in two epochs give the coarsening %d, expected %d", jobCount, highest, expected)
		}
	}
}

// An overloaded leader's jobs time out, and each failure ends Writer.Run.
func TestCoarseningOutlastsAFailedJobButNotAnElection(t *testing.T) {
	f := newFixture(t)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.advance(2)
	f.progress.Last += 2 * maxWaitingJobCount
	runEpochs := func(epochCount int) uint32 {
		for index := range epochCount {
			f.progress.Last, f.progress.Now = f.progress.Last+1, f.progress.Now.Add(traffic.EpochDuration)
			if f.progress.Feed = f.buildFeed(); index%10 == 0 {
				f.writer.committer = nil
			}
			if index%2 == 0 {
				_, err := f.runJob(f.db)
				testkit.RequireNoError(t, err)
			}
		}
		return f.readUsage().GetOverloadCoarsening()
	}
	if actual := runEpochs(60); actual != maxOverloadCoarsening {
		t.Errorf("the coarsening with failing jobs is %d, expected %d", actual, maxOverloadCoarsening)
	}
	f.progress.IsReconnecting = true
	if actual := runEpochs(2); actual != 0 {
		t.Errorf("the coarsening after an election is %d, expected 0", actual)
	}
}
