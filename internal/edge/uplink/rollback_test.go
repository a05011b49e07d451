package uplink

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// testcuts-5
func TestInvalidSummaryIsSentOnceMoreWithoutAmbiguity(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{5}, Missing: traffic.ReasonDeadInput}
		original := summary.Seal(summary.Options{Edge: 7}, sketch.Measurement{Epoch: f.startEpoch - 1, Totals: totals}, rand.New(rand.NewPCG(1, 2)))
		_, err := f.config.Spool.Add(f.startEpoch-1, original)
		testkit.RequireNoError(t, err)
		f.seal()
		f.expectSummaries(f.a, original...)
		f.acknowledge(f.a, 1, ingestpb.Acknowledgement_OUTCOME_INVALID)
		f.expectEvents()
		f.expectSummaries(f.a, summary.ConvertAmbiguityToLoss(original)...)
		// testresend-2: a former leader's refusal is of the original.
		f.acknowledge(f.b, 1, ingestpb.Acknowledgement_OUTCOME_INVALID)
		f.expectEvents()
		f.acknowledge(f.a, 1, ingestpb.Acknowledgement_OUTCOME_INVALID)
		f.expectEvents("invalid: detail")
		f.expectSummaries(f.a)
	})
}
