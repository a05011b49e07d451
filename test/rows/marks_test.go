package rows

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The clone sends its summaries after the rows of the first host are stored, and stops before it sends its own rows.
func TestConflictOutlastsItsSummaries(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		w := startWorld(t, 3*time.Minute)
		clone := w.hosts[0].NewClone()
		clone.Config.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		w.waitUntilEpoch(w.first + 1)
		clone.Start()
		w.waitUntilEpoch(w.first + 4)
		clone.Stop()
		w.waitUntilEpoch(w.first + 8)
		clone.Config.Dial = w.hosts[0].Config.Dial
		clone.Start()
		time.Sleep(4 * time.Second)
		clone.Stop()
		time.Sleep(5 * time.Minute)

		answer, err := w.Admin().QueryParameters(t.Context(), w.formatMinute("dimension=src_port"))
		testkit.RequireNoError(t, err)
		isConflict := func(gap query.Gap) bool { return gap.Edge == "a" && gap.Reason == traffic.ReasonIdentityConflict }
		if answer.Source != query.SourceRows || !answer.Partial || !slices.ContainsFunc(answer.Coverage.Missing, isConflict) {
			t.Errorf("the answer from %s has partial=%t and lacks %+v, expected a conflict of edge a", answer.Source, answer.Partial, answer.Coverage.Missing)
		}
	})
}
