package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
)

func TestRepetitionOfADeletedSummaryIsADuplicate(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	original := Summary{20, 3, []byte("original")}
	s.expectOutcomes(t, []Summary{original}, Accepted)
	s.recordHistory()
	s.execute(EncodeCutoff(22))
	if cutoff := s.State().Cutoff; cutoff != 22 {
		t.Fatalf("the cutoff is %d, expected 22", cutoff)
	}
	if same, other := s.FindOutcome(original), s.FindOutcome(Summary{20, 3, []byte("other")}); same != Duplicate || other != 0 {
		t.Errorf("the original has outcome %d and another summary %d, expected a duplicate and a proposal", same, other)
	}
	if outcome := s.FindOutcome(Summary{21, 2, original.Data}); outcome != 0 {
		t.Errorf("a new late summary has outcome %d, expected a proposal", outcome)
	}
}
