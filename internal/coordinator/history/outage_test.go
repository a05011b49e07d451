package history

import (
	"context"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const outageEpochCount = 2 * maxEmptyEpochCount

// recordOutage makes only the epoch after an outage have summaries. It returns the commands and the epochs that the writer needs until that is recorded.
func (f *fixture) recordOutage() (commandCount, loadedEpochCount int) {
	f.progress.Last = firstEpoch + outageEpochCount
	f.progress.Revisions = map[traffic.Epoch]uint64{f.progress.Last: 2}
	for epoch := firstEpoch; epoch < f.progress.Last; epoch++ {
		f.emptyEpochs = append(f.emptyEpochs, epoch)
	}
	f.writer.Propose = func(ctx context.Context, command []byte) error {
		commandCount++
		return f.applyCommand(ctx, command)
	}
	f.writer.LoadEpoch = func(ctx context.Context, epoch traffic.Epoch) (Source, error) {
		loadedEpochCount++
		return f.loadEpoch(ctx, epoch)
	}
	for isRecorded := false; !isRecorded; {
		_, err := f.writer.Update(f.Context(), f.db, f.progress)
		testkit.RequireNoError(f, err)
		isRecorded, err = IsRecorded(f.db, f.progress.Last, 2)
		testkit.RequireNoError(f, err)
	}
	return commandCount, loadedEpochCount
}

// testadmin-6: each epoch of an outage took a command.
func TestEpochsWithoutSummariesShareACommand(t *testing.T) {
	f := newFixture(t)
	if commandCount, _ := f.recordOutage(); commandCount != 3 {
		t.Errorf("the writer has proposed %d commands, expected 2 for the outage and 1 for the next epoch", commandCount)
	}
	coverage := f.requireAnswer(f.progress.Range, query.Request{Keys: []string{"1"}}).Coverage
	if coverage.CoveredEdgeEpochCount != 2 || len(coverage.Missing) != 2 || coverage.Missing[0].Reason != traffic.ReasonNoSummary {
		t.Errorf("the coverage is %+v, expected one epoch of both edges, and no_summary in the others", coverage)
	}
}

// This test shows an open bug, testadmin-6: a range counts no new summary until every epoch of an outage has its tables.
func TestKnownBugNewEpochWaitsForTheTablesOfAnOutage(t *testing.T) {
	if _, loadedEpochCount := newFixture(t).recordOutage(); loadedEpochCount <= outageEpochCount {
		t.Errorf("the writer has loaded only %d epochs; the bug is gone, so make this a regression test", loadedEpochCount)
	}
}
