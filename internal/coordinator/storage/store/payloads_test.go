package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestOnlyTheNewestSummariesStayInSegments(t *testing.T) {
	s := newTestStore(t, catalog.FirstShard)
	segments, err := segment.Open(segment.Config{
		FileSystem: vfs.NewMem(), Directory: "/segments", FileBytes: 1 << 20,
		PrepareDirectory: func() error { return nil }, ReportError: s.check,
	})
	s.check(err)
	defer segments.Close()
	s.UseSegments(segments)
	s.enroll(1, 0, 0)
	newSummary := func(epoch traffic.Epoch, edge traffic.EdgeID, content byte) Summary {
		return Summary{Epoch: epoch, Edge: edge, Data: bytes.Repeat([]byte{content}, minSegmentCommandBytes)}
	}
	if actual := s.ClassifyCommand(EncodeSummaries([]Summary{newSummary(10, 1, 1)})); actual != segment.Inline {
		t.Errorf("the class is %d before the fourth feature version, expected Inline", actual)
	}
	s.check(s.execute(EncodeFeatureVersion(catalog.FourthFeatureVersion)).Err)
	if actual := s.ClassifyCommand(EncodeHistory(make([]byte, minSegmentCommandBytes))); actual != segment.Transient {
		t.Errorf("the class of history is %d, expected Transient", actual)
	}
	for index, test := range []struct {
		summaries []Summary
		class     segment.Class
		outcomes  []Outcome
	}{
		{[]Summary{newSummary(10, 1, 1), newSummary(10, 2, 2)}, segment.Retained, []Outcome{Accepted, Accepted}},
		{[]Summary{newSummary(9, 1, 3), newSummary(10, 1, 1), newSummary(10, 2, 4)}, segment.Retained, []Outcome{Accepted, Duplicate, Conflict}},
		{[]Summary{newSummary(8, 1, 5)}, segment.Transient, []Outcome{Accepted}},
	} {
		command, entryIndex := EncodeSummaries(test.summaries), uint64(index+1)
		class := s.ClassifyCommand(command)
		location, err := segments.Append(class, entryIndex, command)
		s.check(errors.Join(err, segments.Sync()))
		batch := s.db.Load().NewBatch()
		result, err := s.ApplyCommand(segments.NewCommand(entryIndex, location, command), batch)
		s.check(errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()))
		s.Publish(result)
		segments.RecordCompaction(entryIndex) // Later reads need the file.
		first := test.summaries[0]
		stored, err := readValue(s.db.Load(), encodeSummaryKey(first.Epoch, first.Edge))
		s.check(err)
		_, isReference := segment.DecodeReference(stored)
		if actual := result.(Result).Outcomes; class != test.class || isReference != (class == segment.Retained) || !slices.Equal(actual, test.outcomes) {
			t.Errorf("command %d has the class %d, the outcomes %v, and isReference %t", index, class, actual, isReference)
		}
		if actual := s.FindOutcome(first); actual != Duplicate {
			t.Errorf("the first summary of command %d has the outcome %d, expected Duplicate", index, actual)
		}
	}
}
