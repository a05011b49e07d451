package procedures

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// IsLoadUnknown fails every --min-coverage. Once the stored totals of the refused summaries count as known, expect false, and delete the known issue.
func TestKnownBugConflictWithStoredTotalsHasAnUnknownLoad(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		clone := w.hosts["a"].NewClone()
		coverage := w.query("dimension=customer" + w.runOutage(clone.Start, clone.Stop)).Coverage
		if len(coverage.Missing) > 0 || len(coverage.Degraded) != 1 || coverage.Degraded[0].Reason != traffic.ReasonIdentityConflict || coverage.Degraded[0].LostPackets == 0 {
			t.Fatalf("the coverage is %+v, expected only a conflict with lost packets", coverage)
		}
		if !coverage.IsLoadUnknown {
			t.Error("the load is known, so the bug is gone")
		}
	})
}
