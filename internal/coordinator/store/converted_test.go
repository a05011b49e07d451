package store

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// testresend-1
func TestOriginalOfAConvertedSummaryIsADuplicate(t *testing.T) {
	seal := func(cutOffCount uint64) []byte {
		totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{cutOffCount}, Missing: traffic.ReasonDeadInput}
		return summary.Seal(summary.Options{Edge: 1}, sketch.Measurement{Epoch: 2, Totals: totals}, rand.New(rand.NewPCG(1, 2)))
	}
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	s.expectOutcomes(t, []Summary{{2, 1, summary.ConvertAmbiguityToLoss(seal(5))}}, Accepted)
	if same, other := s.FindOutcome(Summary{2, 1, seal(5)}), s.FindOutcome(Summary{2, 1, seal(6)}); same != Duplicate || other != 0 {
		t.Errorf("the original has outcome %d and another summary %d, expected a duplicate and a proposal", same, other)
	}
}
