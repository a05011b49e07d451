package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/summary"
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

func TestMarkedSummaryIsADuplicateOfTheUnmarkedOne(t *testing.T) {
	// The first two bytes are the format version and the directions.
	unmarked := []byte("\x03\x01counts")
	marked := summary.MarkClockUnverified(unmarked)
	s := newLateStore(t, catalog.FeatureVersion)
	s.expectOutcomes(t, []Summary{{20, 3, unmarked}, {20, 2, marked}}, Accepted, Accepted)
	copies := []Summary{{20, 3, marked}, {20, 2, unmarked}}
	s.expectOutcomes(t, copies, Duplicate, Duplicate)
	s.recordHistory()
	s.execute(EncodeCutoff(22))
	s.expectOutcomes(t, copies, Duplicate, Duplicate)
}
