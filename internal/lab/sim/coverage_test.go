package sim

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
)

// A group of one run is too small to tell 95% from 96%, so this pools the runs, and allows no deviation.
func TestEachGroupOfPooledRunsHoldsTheConfidence(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	const seedCount, minIntervalCount = 4, 1000
	type groupID struct {
		audit.Group
		listIndex int
	}
	pooled := map[groupID]audit.Share{}
	for seed := range uint64(seedCount) {
		_, report := run(t, newConfig(t, workload.Spec{Scenario: workload.Steady, EdgeCount: 40, Seed: seed + 1}, 4))
		for listIndex, shares := range [][]audit.Share{report.CoverageByDecade, report.CoverageByDimension, report.CoverageOfTopRows} {
			for _, share := range shares {
				id := groupID{share.Group, listIndex}
				share.Count += pooled[id].Count
				share.PassedCount += pooled[id].PassedCount
				share.Share = float64(share.PassedCount) / float64(share.Count)
				pooled[id] = share
			}
		}
	}
	groupCount := 0
	for _, share := range pooled {
		if share.Count >= minIntervalCount {
			groupCount++
			if share.Share < contract.Confidence {
				t.Errorf("the intervals held in %s, expected at least 95%%", share)
			}
		}
	}
	if groupCount < 60 {
		t.Errorf("%d groups have %d intervals, expected at least 60", groupCount, minIntervalCount)
	}
}
