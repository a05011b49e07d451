package store

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func sealCutOffSummary(cutOffCount uint64) []byte {
	totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{cutOffCount}, Missing: traffic.ReasonDeadInput}
	return summary.Seal(summary.Options{Edge: 1}, sketch.Measurement{Epoch: 2, Totals: totals}, rand.New(rand.NewPCG(1, 2)))
}

// testresend-1
func TestOriginalOfAConvertedSummaryIsADuplicate(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	s.expectOutcomes(t, []Summary{{2, 1, summary.ConvertAmbiguityToLoss(sealCutOffSummary(5))}}, Accepted)
	if same, other := s.FindOutcome(Summary{2, 1, sealCutOffSummary(5)}), s.FindOutcome(Summary{2, 1, sealCutOffSummary(6)}); same != Duplicate || other != 0 {
		t.Errorf("the original has outcome %d and another summary %d, expected a duplicate and a proposal", same, other)
	}
}

// testlinks-6
func TestOriginalOfADeletedSummaryIsADuplicate(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	original, other := sealCutOffSummary(5), sealCutOffSummary(6)
	s.expectOutcomes(t, []Summary{{20, 2, summary.ConvertAmbiguityToLoss(original)}, {20, 3, original}}, Accepted, Accepted)
	s.recordHistory()
	s.execute(EncodeCutoff(22))
	if cutoff := s.State().Cutoff; cutoff != 22 {
		t.Fatalf("the cutoff is %d, expected 22", cutoff)
	}
	for edge := traffic.EdgeID(2); edge <= 3; edge++ {
		if same, different := s.FindOutcome(Summary{20, edge, original}), s.FindOutcome(Summary{20, edge, other}); same != Duplicate || different != 0 {
			t.Errorf("for edge %d, the original has outcome %d and another summary %d, expected a duplicate and a proposal", edge, same, different)
		}
	}
	if outcome := s.FindOutcome(Summary{21, 2, original}); outcome != 0 {
		t.Errorf("a new late summary has outcome %d, expected a proposal", outcome)
	}
}
