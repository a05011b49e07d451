package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newLateStore returns a store with the cutoff 20, of whose edges 1 to 3 the first had summaries of the epochs 7 and 20.
func newLateStore(t *testing.T, featureVersion int) *testStore {
	s := newTestStore(t, 0)
	s.execute(EncodeFeatureVersion(featureVersion))
	s.enroll(1, 0, 0, 0)
	s.execute(EncodeSummaries([]Summary{{7, 1, []byte{1}}, {20, 1, []byte{1}}}))
	s.recordHistory()
	s.execute(EncodeCutoff(20))
	return s
}

func (s *testStore) expectOutcomes(t *testing.T, summaries []Summary, expected ...Outcome) {
	t.Helper()
	if actual := s.execute(EncodeSummaries(summaries)).Outcomes; !slices.Equal(actual, expected) {
		t.Fatalf("the outcomes of %v are %v, expected %v", summaries, actual, expected)
	}
}

func (s *testStore) expectLateCutoff(t *testing.T, target, expected traffic.Epoch) {
	t.Helper()
	s.execute(EncodeCutoff(target))
	before := s.State().LateCutoff
	if s.restart(); before != expected || s.State().LateCutoff != expected {
		t.Fatalf("the late cutoff is %d, and %d after a restart, expected %d", before, s.State().LateCutoff, expected)
	}
}

// fillLateSpace gives the late summaries of epoch the size MaxLateBytes, in memory.
func (s *testStore) fillLateSpace(epoch traffic.Epoch) {
	entry := s.applied.Feed.Find(epoch)
	entry.LateBytes = MaxLateBytes
	s.applied.Feed = s.applied.Feed.Put(entry)
}

func TestLateSummaryIsWrittenOnce(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	summaries := []Summary{{7, 1, []byte{1}}, {7, 2, []byte{2}}, {7, 2, []byte{2}}, {8, 1, []byte{3, 3}}, {0, 1, []byte{1}}, {21, 1, []byte{1}}}
	s.expectOutcomes(t, summaries, Duplicate, Accepted, Duplicate, Accepted, NotEnrolled, Accepted)
	s.restart()
	s.expectOutcomes(t, summaries, Duplicate, Duplicate, Duplicate, Duplicate, NotEnrolled, Duplicate)
	s.expectOutcomes(t, []Summary{{7, 2, []byte{9}}}, Conflict)
	state := s.State()
	if revision, _ := state.Feed.From(6).Before(12).SumRevisions(); state.Feed.Before(20).Len() != 2 || revision != 4 || state.Feed.SumLateBytes() != 3 || s.FindOutcome(summaries[1]) != Duplicate {
		t.Errorf("the late revision is %d with %d bytes, expected 2 summaries, a conflict and its refused summary in 3 bytes", revision, state.Feed.SumLateBytes())
	}
}

func TestOtherBytesAfterTheRetentionAreNotAcknowledged(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	s.expectOutcomes(t, []Summary{{20, 3, []byte{3}}, {21, 3, []byte{4}}, {20, 2, []byte{2}}}, Accepted, Accepted, Accepted)
	s.recordHistory()
	s.execute(EncodeCutoff(22))
	s.restart()
	if cutoff := s.State().Cutoff; cutoff != 22 {
		t.Fatalf("the cutoff is %d, expected 22", cutoff)
	}
	s.expectOutcomes(t, []Summary{{7, 1, []byte{9}}, {20, 1, []byte{2}}, {20, 2, []byte{3}}, {21, 3, []byte{3}}}, slices.Repeat([]Outcome{RecordedConflict}, 4)...)
	s.expectOutcomes(t, []Summary{{7, 1, []byte{1}}, {20, 1, []byte{1}}, {20, 2, []byte{2}}, {21, 3, []byte{4}}}, slices.Repeat([]Outcome{Duplicate}, 4)...)
	s.restart()
	if index := s.State().Feed.Find(20); !slices.Equal(index.Conflicts.ToArray(), []uint32{1, 2}) || !index.Stored.IsEmpty() {
		t.Errorf("the late index has the summaries %v and the conflicts %v, expected only conflicts of edges 1 and 2", index.Stored, index.Conflicts)
	}
}

// An edge sends a refused summary again after a recovery. History would add its totals to the upper bounds twice.
func TestRefusedSummaryIsRecordedOnceAcrossTheRetention(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	refused := []Summary{{20, 1, []byte{2}}}
	s.expectOutcomes(t, refused, Conflict)
	s.recordHistory()
	s.execute(EncodeCutoff(22))
	s.restart()
	s.expectOutcomes(t, refused, RecordedConflict)
	if late := s.State().Feed.Before(22); late.Len() > 0 {
		t.Errorf("the feed has the late entry %+v, expected none", late.At(0))
	}
	s.expectOutcomes(t, []Summary{{20, 1, []byte{3}}, refused[0], {20, 1, []byte{1}}}, RecordedConflict, RecordedConflict, Duplicate)
	if actual := s.State().Feed.Find(20).Refused; len(actual) != 1 {
		t.Errorf("the late entry has the refused summaries %+v, expected only the new one", actual)
	}
}

func TestConflictAfterTheRetentionChangesNothingInTheSecondFeatureVersion(t *testing.T) {
	s := newLateStore(t, catalog.SecondFeatureVersion)
	s.expectOutcomes(t, []Summary{{7, 1, []byte{9}}}, RecordedConflict)
	if late := s.State().Feed.Before(20); late.Len() > 0 {
		t.Errorf("the feed has the late entry %+v, expected none", late.At(0))
	}
}

func TestLateSummaryNeedsTheFeatureVersion(t *testing.T) {
	s := newLateStore(t, catalog.FirstFeatureVersion)
	s.expectOutcomes(t, []Summary{{7, 2, []byte{1}}}, Expired)
	s.expectLateCutoff(t, 30, 20)
	// The index of epoch 7 is deleted, so nothing shows that it counts edge 1.
	s.execute(EncodeFeatureVersion(catalog.SecondFeatureVersion))
	s.expectLateCutoff(t, 30, 20)
	s.expectOutcomes(t, []Summary{{7, 1, []byte{1}}, {20, 1, []byte{1}}, {20, 2, []byte{1}}}, Expired, Duplicate, Accepted)
	// The summary of epoch 20 has no checksum, so no other can be shown to equal it.
	s.execute(EncodeFeatureVersion(catalog.ThirdFeatureVersion))
	s.expectOutcomes(t, []Summary{{20, 1, []byte{1}}}, RecordedConflict)
}

func TestLateSummariesAreDeletedAfterHistoryHasThem(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	s.expectOutcomes(t, []Summary{{8, 2, []byte{1}}}, Accepted)
	s.expectLateCutoff(t, 60+traffic.EpochsPerDay, 6)
	s.recordHistory()
	// This one also raises the highest epoch.
	s.expectOutcomes(t, []Summary{{9, 2, []byte{1}}, {30, 2, []byte{1}}}, Accepted, Accepted)
	s.expectLateCutoff(t, 60+traffic.EpochsPerDay, 6)
	s.recordHistory()
	s.expectLateCutoff(t, 60+traffic.EpochsPerDay, 60)
	s.expectOutcomes(t, []Summary{{8, 2, []byte{1}}}, Expired)
	keyCount := 0
	for _, prefix := range []byte{prefixChecksums, prefixEpochIndex, prefixLateIndex, prefixSummary} {
		s.check(scanPrefix(s.db.Load(), prefix, func(_, _ []byte) error { keyCount++; return nil }))
	}
	if keyCount != 1 || s.State().HighestEpoch != 30 {
		t.Errorf("%d keys remain and the highest epoch is %d, expected only the index of epoch 30", keyCount, s.State().HighestEpoch)
	}
}

func TestLateSummariesHaveSizeLimit(t *testing.T) {
	s := newLateStore(t, catalog.SecondFeatureVersion)
	s.expectOutcomes(t, []Summary{{1, 2, []byte{1}}, {8, 2, []byte{1}}}, Accepted, Accepted)
	s.fillLateSpace(1)
	summaries := []Summary{{8, 2, []byte{1}}, {8, 3, []byte{1}}, {20, 3, []byte{1}}}
	s.expectOutcomes(t, summaries, Duplicate, Deferred, Accepted)
	s.recordHistory()
	s.expectLateCutoff(t, 20, 6)
	s.expectOutcomes(t, summaries, Duplicate, Accepted, Duplicate)
}

// History lets every late summary close a gap of its edge, which needs the edge to be expected in that epoch.
func TestCorrectedDatesExcludeNoLateSummary(t *testing.T) {
	for _, shard := range []int{catalog.FirstShard, 1} {
		s := newTestStore(t, shard)
		s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
		s.enroll(1, shard)
		s.execute(EncodeCutoff(20))
		s.expectOutcomes(t, []Summary{{7, 1, []byte{1}}}, Accepted)
		s.change(catalog.Change{Arrivals: []catalog.Arrival{{Edge: 1, FirstEpoch: 9}}})
		s.change(catalog.Change{Departures: []catalog.Departure{{Edge: 1, EndEpoch: 7}}})
		if first, end := s.State().Catalog.FindEnrollment(1); first != 7 || end != 8 || s.State().Cutoff != 20 {
			t.Errorf("shard %d has the cutoff %d and expects the edge in [%d, %d), expected 20 and [7, 8)", shard, s.State().Cutoff, first, end)
		}
	}
}

func TestFullLateStoreAcceptsAnEdgeWithinTheDay(t *testing.T) {
	s := newLateStore(t, catalog.FeatureVersion)
	s.expectOutcomes(t, []Summary{{1, 2, []byte{1}}, {2, 2, []byte{1}}, {2, 2, []byte{2}}, {8, 2, []byte{1}}}, Accepted, Accepted, Conflict, Accepted)
	s.fillLateSpace(1)
	s.execute(EncodeCutoff(20))
	s.expectOutcomes(t, []Summary{{1, 3, []byte{1}}}, Deferred)
	s.recordHistory()
	s.expectLateCutoff(t, 20, 0)
	if _, err := readValue(s.db.Load(), encodeSummaryKey(1, 2)); !errors.Is(err, ErrNotFound) || s.State().Feed.SumLateBytes() != 1 {
		t.Errorf("reading the oldest summary gives %v, and %d late bytes remain, expected only those of epoch 8", err, s.State().Feed.SumLateBytes())
	}
	s.expectOutcomes(t, []Summary{{1, 3, []byte{1}}, {1, 2, []byte{1}}, {2, 2, []byte{1}}, {1, 2, []byte{9}}}, Accepted, Duplicate, Duplicate, RecordedConflict)
	s.recordHistory()
	s.restart()
	if current, compacted := s.State().Feed.Before(6).SumRevisions(); current != 7 || compacted != 4 {
		t.Errorf("the first minute has the revision %d, and was compacted at %d, expected 7 and 4", current, compacted)
	}
}
