package layers

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAnswersNameAnEdgeInTheWrongLayer(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("misplaced", api.NewEdge{Region: "fra"}, flowDelay)
		start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		end, epoch := start.Add(time.Minute), traffic.EpochAt(start)
		time.Sleep(5 * time.Minute)
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceSummaries: {Dimension: traffic.DstPort, Epoch: &epoch},
			query.SourcePull:      {Dimension: traffic.SrcPort, Epoch: &epoch},
			query.SourceHistory:   {Dimension: traffic.DstPort, Start: start, End: end},
			query.SourceRows:      {Dimension: traffic.SrcPort, Start: start, End: end, ShouldReadRows: true},
		} {
			answer := f.query(request)
			expected, expectedReason := 100*answer.End.Sub(answer.Start).Seconds(), traffic.ReasonWrongLayer
			if source == query.SourceRows {
				expectedReason = pull.ReasonNotRetained // Rows do not store why an edge has none.
			}
			if gaps := answer.Coverage.Missing; answer.Source != source || len(gaps) != 1 || gaps[0].Reason != expectedReason || len(answer.Results) != 1 || answer.Results[0].Lower > expected {
				t.Errorf("the answer from %s is %+v, expected the server's %g packets and %s", source, answer, expected, expectedReason)
			}
		}
	})
}

// This test shows an open bug, and fails once the edge keeps the refused summaries for a corrected enrollment.
func TestKnownBugCountsOfAnEdgeInTheWrongLayerAreDropped(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("misplaced", api.NewEdge{Region: "fra"}, flowDelay)
		epoch := traffic.EpochAt(time.Now()) + 6
		time.Sleep(2 * time.Minute)
		host := f.hosts["misplaced"]
		host.Stop()
		stored, err := spool.Open(host.Config.DataDirectory, edge.DefaultSpoolBytes)
		testkit.RequireNoError(t, err)
		defer stored.Close()
		if stored.IsRetained(epoch) || slices.Contains(stored.PendingEpochs(), epoch) {
			t.Error("the edge has kept a refused summary, so the bug is gone: make this a regression test, and remove its known issue")
		}
	})
}
