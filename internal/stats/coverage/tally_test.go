package coverage

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This test shows an open bug, and fails once a range states the epochs of each cause.
func TestKnownBugGapOfSeveralCausesHasOnlyTheFirst(t *testing.T) {
	tally, edge := NewTally(), &traffic.Edge{ID: 1, Name: "fra-1"}
	tally.AddMissing(edge, traffic.ReasonStartedMidEpoch, 1)
	tally.AddMissing(edge, traffic.ReasonNoSummary, 360)
	if gaps := tally.Missing.listGaps(true); len(gaps) != 1 || gaps[0] != (Gap{Edge: edge.Name, Reason: traffic.ReasonStartedMidEpoch, EpochCount: 361}) {
		t.Errorf("the gaps are %+v, so the bug is gone: make this a regression test, and remove its known issue", gaps)
	}
}
