package scenarios

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster/script"
)

// Once the answer is partial or exact, delete may-be-wrong, and move the scenario to testdata/fences.
func TestKnownBugFutureSummaryOfAStoppedEdgeCountsUnmarked(t *testing.T) {
	script.RunFiles(t, "knownbugs/future-summary-of-a-stopped-edge.txt", nil)
}

// Once the regions' answers are exact, move the scenario to testdata/recovery.
func TestKnownBugRepeatedUpdateMisplacesTheEpochsBeforeTheLostOne(t *testing.T) {
	script.RunFiles(t, "knownbugs/repeated-update-precedes-the-lost-one.txt", nil)
}
