package store

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCompactionDeletesLabelsOfPrunedEdges(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	const retainedCount, changeCount = 100, 4 * compactionInterval
	// Each change replaces one edge. One name returns among the retained changes, and keeps its label.
	for id := traffic.EdgeID(2); id <= changeCount; id++ {
		s.applied.Cutoff = traffic.Epoch(id) * changeRetention / retainedCount
		name := fmt.Sprint(id)
		change := catalog.Change{FirstEpoch: s.applied.Cutoff, RemovedEdges: []traffic.EdgeID{id - 1}}
		if id == changeCount-1 {
			name = fmt.Sprint(changeCount - 2*retainedCount)
		} else {
			change.Labels = []catalog.LabelSet{{LabelTarget: catalog.LabelTarget{Edge: name}, Labels: traffic.Labels{"role": "cache"}}}
		}
		change.AddedEdges = []catalog.Edge{{Edge: traffic.Edge{ID: id, Name: name}}}
		s.change(change)
	}
	changes, err := s.ReadChanges(0, math.MaxInt)
	s.check(err)
	replayed := catalog.New()
	for _, change := range changes {
		s.check(replayed.Apply(change))
	}
	actual, expected := slices.Collect(replayed.ScanLabels()), slices.Collect(s.State().Catalog.ScanLabels())
	if fmt.Sprint(actual) != fmt.Sprint(expected) || len(expected) > retainedCount+3 {
		t.Errorf("the stored changes have %d label sets and the catalog %d, expected the same, about %d", len(actual), len(expected), retainedCount)
	}
}
