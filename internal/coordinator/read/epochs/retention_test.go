package epochs

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCutoffOfShardWithoutSummariesFollowsTheMonotonicClock(t *testing.T) {
	const firstEpoch, retainedCount, epochCount = 1_000_000, 180, 2000
	const expectedCutoff = firstEpoch + epochCount - retainedCount
	for name, test := range map[string]struct {
		firstEpoch, clockError, expected traffic.Epoch
		storedEpochs                     []traffic.Epoch
	}{
		"no summary":                 {firstEpoch, 0, expectedCutoff, nil},
		"a few summaries":            {firstEpoch, 0, expectedCutoff, []traffic.Epoch{firstEpoch, firstEpoch + 1}},
		"a clock that is ahead":      {firstEpoch, 100_000, expectedCutoff, nil},
		"a clock that is behind":     {firstEpoch, -500, expectedCutoff - 500, nil},
		"no edge, and a clock ahead": {1<<31 - 1, 100_000, 0, nil},
	} {
		policy := retentionPolicy{retainedCount: retainedCount}
		facts := retentionFacts{firstEpoch: test.firstEpoch, storedEpochs: test.storedEpochs, now: time.Unix(1, 0)}
		for epoch := traffic.Epoch(firstEpoch); epoch <= firstEpoch+epochCount; epoch++ {
			facts.currentEpoch = epoch + test.clockError
			facts.cutoff = max(facts.cutoff, policy.chooseCutoff(facts))
			facts.now = facts.now.Add(traffic.EpochDuration + time.Microsecond)
		}
		if facts.cutoff != test.expected {
			t.Errorf("with %s, the cutoff is %d, expected %d", name, facts.cutoff, test.expected)
		}
	}
}

// An empty member has no first epoch until a snapshot brings the catalog and the cutoff together.
func TestCutoffIsPacedOnAMemberThatStartedEmpty(t *testing.T) {
	const cutoff, retainedCount = 1_000_000, 180
	policy := retentionPolicy{retainedCount: retainedCount}
	facts := retentionFacts{firstEpoch: 1<<31 - 1, currentEpoch: cutoff + retainedCount, now: time.Unix(1, 0)}
	policy.chooseCutoff(facts)
	facts.cutoff, facts.firstEpoch = cutoff, cutoff-100
	policy.chooseCutoff(facts)
	facts.currentEpoch += 100_000
	facts.now = facts.now.Add(2 * traffic.EpochDuration)
	if actual := policy.chooseCutoff(facts); actual != cutoff+2 {
		t.Errorf("two epochs later, with a clock that is ahead, the cutoff is %d, expected %d", actual, cutoff+2)
	}
}
