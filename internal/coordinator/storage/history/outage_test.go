package history

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const outageEpochCount = 2 * maxEmptyEpochCount

func (f *fixture) isRecorded(epoch traffic.Epoch) (isRecorded bool) {
	for unit := range ScanUnits(f.progress.Feed.From(epoch).Before(epoch+1), f.progress.Cutoff) {
		var err error
		isRecorded, err = unit.IsRecorded(f.db)
		testkit.RequireNoError(f, err)
	}
	return isRecorded
}

// recordOutage makes only the epoch after an outage have summaries. It returns the commands with
// records of single epochs that the writer needs until that is recorded.
func (f *fixture) recordOutage() (commandCount int) {
	f.progress.Last = firstEpoch + outageEpochCount
	for epoch := firstEpoch; epoch < f.progress.Last; epoch++ {
		f.emptyEpochs = append(f.emptyEpochs, epoch)
	}
	// All epochs of the test share this prefix of their keys.
	epochPrefix := period{level: epochLevel, first: firstEpoch}.buildMarkerKey()[:markerKeyBytes-2]
	f.writer.Propose = func(ctx context.Context, command []byte) error {
		if bytes.Contains(command, epochPrefix) {
			commandCount++
		}
		return f.applyCommand(ctx, command)
	}
	f.progress.Feed = f.buildFeed()
	for !f.isRecorded(f.progress.Last) {
		f.runUpdates(1)
	}
	return commandCount
}

// Each epoch of an outage took a command.
func TestEpochsWithoutSummariesShareACommand(t *testing.T) {
	f := newFixture(t)
	if commandCount := f.recordOutage(); commandCount != 5 {
		t.Errorf("the writer has proposed %d commands, expected 1 for the first epoch, 2 for the outage and 2 for the next epoch", commandCount)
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
	f.progress.Last = newEpochs.Last
	return f, newEpochs
}

// runUpdates runs up to updateCount jobs, and returns the index's next epoch.
func (f *fixture) runUpdates(updateCount int) traffic.Epoch {
	for range updateCount {
		f.progress.Feed = f.buildFeed()
		_, err := f.runJob(f.db)
		testkit.RequireNoError(f, err)
	}
	index, err := readIndex(f.db)
	testkit.RequireNoError(f, err)
	return traffic.Epoch(index.GetNextEpoch())
}

// requireCoverage checks that a count over epochs has coveredCount edge-epochs, and names all others as not recorded.
func (f *fixture) requireCoverage(epochs Range, coveredCount int) {
	f.Helper()
	f.queriedFeed = f.buildFeed()
	answer := f.requireAnswer(epochs, query.Request{Keys: []string{"1"}})
	hasOtherReason := slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason != traffic.ReasonNotRecorded })
	if answer.Coverage.CoveredEdgeEpochCount != coveredCount || answer.Results[0].Estimate != float64(2*coveredCount) ||
		answer.Partial != (coveredCount < 2*epochs.EpochCount()) || hasOtherReason {
		f.Fatalf("the answer for %v is %+v, expected %d edge-epochs of 2 packets", epochs, answer, coveredCount)
	}
}

// A range counted no new summary until every epoch of an outage had its tables.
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
	if f.isRecorded(newEpochs.First) {
		t.Fatal("the first new epoch counts as recorded, so its summaries could expire before the index reaches them")
	}
	for f.runUpdates(1) <= newEpochs.Last {
		f.requireCoverage(newEpochs, 2*newCount)
	}
	if !f.isRecorded(newEpochs.Last) {
		t.Fatal("the last epoch is not recorded")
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

func TestNewEpochsAreRecordedBeforeABacklogOfSummaries(t *testing.T) {
	const newCount = 2 * maxLiveEpochCount
	f, backlog := newOutageFixture(t, 0, outageEpochCount)
	f.requireCoverage(NewRange(backlog.Last, maxLiveEpochCount), 2*maxLiveEpochCount)
	f.runUpdates(newCount)
	f.requireCoverage(NewRange(backlog.Last, newCount), 2*newCount)
	f.requireCoverage(NewRange(backlog.Last-newCount, 1), 0)
}
