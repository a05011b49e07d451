package history

import (
	"context"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const outageEpochCount = 2 * maxEmptyEpochCount

// recordOutage makes only the epoch after an outage have summaries. It returns the commands that the writer needs until that is recorded.
func (f *fixture) recordOutage() (commandCount int) {
	f.progress.Last = firstEpoch + outageEpochCount
	f.progress.Revisions = map[traffic.Epoch]uint64{f.progress.Last: 2}
	for epoch := firstEpoch; epoch < f.progress.Last; epoch++ {
		f.emptyEpochs = append(f.emptyEpochs, epoch)
	}
	f.writer.Propose = func(ctx context.Context, command []byte) error {
		commandCount++
		return f.applyCommand(ctx, command)
	}
	for isRecorded := false; !isRecorded; {
		_, err := f.writer.Update(f.Context(), f.db, f.progress)
		testkit.RequireNoError(f, err)
		isRecorded, err = IsRecorded(f.db, f.progress.Last, 2)
		testkit.RequireNoError(f, err)
	}
	return commandCount
}

// testadmin-6: each epoch of an outage took a command.
func TestEpochsWithoutSummariesShareACommand(t *testing.T) {
	f := newFixture(t)
	if commandCount := f.recordOutage(); commandCount != 3 {
		t.Errorf("the writer has proposed %d commands, expected 2 for the outage and 1 for the next epoch", commandCount)
	}
	coverage := f.requireAnswer(f.progress.Range, query.Request{Keys: []string{"1"}}).Coverage
	if coverage.CoveredEdgeEpochCount != 2 || len(coverage.Missing) != 2 || coverage.Missing[0].Reason != traffic.ReasonNoSummary {
		t.Errorf("the coverage is %+v, expected one epoch of both edges, and no_summary in the others", coverage)
	}
}

// newOutageFixture returns a shard that has recorded firstEpoch, and then had emptyCount epochs without summaries, and newCount with them.
func newOutageFixture(t *testing.T, emptyCount, newCount traffic.Epoch) (f *fixture, newEpochs Range) {
	f = newFixture(t)
	f.advance(1)
	newEpochs = Range{firstEpoch + emptyCount + 1, firstEpoch + emptyCount + newCount}
	for epoch := firstEpoch + 1; epoch < newEpochs.First; epoch++ {
		f.emptyEpochs = append(f.emptyEpochs, epoch)
	}
	f.stored.FindEpoch = func(epoch traffic.Epoch) StoredEpoch {
		count := f.countSummaries(epoch)
		return StoredEpoch{roaring.BitmapOf([]uint32{1, 2}[:count]...), roaring.New(), count}
	}
	f.progress.Last = newEpochs.Last
	return f, newEpochs
}

// runUpdates calls Update updateCount times, and returns the index's next epoch.
func (f *fixture) runUpdates(updateCount int) traffic.Epoch {
	for range updateCount {
		f.progress.Revisions = map[traffic.Epoch]uint64{}
		for epoch := f.progress.First; epoch <= f.progress.Last; epoch++ {
			f.progress.Revisions[epoch] = f.countSummaries(epoch)
		}
		_, err := f.writer.Update(f.Context(), f.db, f.progress)
		testkit.RequireNoError(f, err)
	}
	index, err := readIndex(f.db)
	testkit.RequireNoError(f, err)
	return traffic.Epoch(index.GetNextEpoch())
}

// requireCoverage checks that a count over epochs has coveredCount edge-epochs, and names all others as not recorded.
func (f *fixture) requireCoverage(epochs Range, coveredCount int) {
	f.Helper()
	answer := f.requireAnswer(epochs, query.Request{Keys: []string{"1"}})
	hasOtherReason := slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason != traffic.ReasonNotRecorded })
	if answer.Coverage.CoveredEdgeEpochCount != coveredCount || answer.Results[0].Estimate != float64(2*coveredCount) ||
		answer.Partial != (coveredCount < 2*epochs.EpochCount()) || hasOtherReason {
		f.Fatalf("the answer for %v is %+v, expected %d edge-epochs of 2 packets", epochs, answer, coveredCount)
	}
}

// testadmin-6: a range counted no new summary until every epoch of an outage had its tables.
func TestNewEpochsAreCountedBeforeAnOutageIsRecorded(t *testing.T) {
	const newCount = 8
	f, newEpochs := newOutageFixture(t, 5*maxEmptyEpochCount, newCount)
	if next := f.runUpdates(newCount); next != firstEpoch+1 {
		t.Fatalf("the index has advanced to %d before the new epochs", next)
	}
	f.requireCoverage(newEpochs, 2*newCount)
	f.requireCoverage(Range{newEpochs.First + 1, newEpochs.First + 2}, 4)
	f.requireCoverage(Range{firstEpoch, newEpochs.Last}, 2+2*newCount)
	// The epochs that follow are read from their summaries, within the usual limit.
	f.requireCoverage(NewRange(newEpochs.Last+maxLiveEpochCount, 1), 2)
	f.requireCoverage(Range{newEpochs.Last, newEpochs.Last + maxLiveEpochCount}, 2+2*maxLiveEpochCount)
	f.requireCoverage(Range{newEpochs.Last, newEpochs.Last + maxLiveEpochCount + 1}, 2)
	if isRecorded, err := IsRecorded(f.db, newEpochs.First, 2); isRecorded || err != nil {
		t.Fatalf("IsRecorded is %t with error %v, so the summaries could expire before the index reaches them", isRecorded, err)
	}
	for range 5 + newCount {
		f.runUpdates(1)
		f.requireCoverage(newEpochs, 2*newCount)
	}
	if isRecorded, err := IsRecorded(f.db, newEpochs.Last, 2); !isRecorded {
		t.Fatalf("the last epoch is not recorded; the error is %v", err)
	}
}

func TestProvisionalRecordFollowsItsSummaries(t *testing.T) {
	f, newEpochs := newOutageFixture(t, 5*maxEmptyEpochCount, 1)
	f.withheld = []traffic.Epoch{newEpochs.First}
	f.runUpdates(1)
	f.withheld = nil
	f.requireCoverage(newEpochs, 1)
	if next := f.runUpdates(2); next != firstEpoch+1+maxEmptyEpochCount {
		t.Fatalf("the index is at %d, expected one command while the revision settles", next)
	}
	f.requireCoverage(newEpochs, 2)
}

// This test shows the open part of testadmin-6: a range counts no new summary while history records a backlog of summaries.
func TestKnownBugNewEpochWaitsForABacklogOfSummaries(t *testing.T) {
	f, backlog := newOutageFixture(t, 0, outageEpochCount)
	f.runUpdates(2)
	if answer := f.requireAnswer(NewRange(backlog.Last, 1), query.Request{Keys: []string{"1"}}); !answer.Partial {
		t.Error("the newest epoch is counted; the bug is gone, so make this a regression test")
	}
}
