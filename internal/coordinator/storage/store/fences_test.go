package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFenceDefersSummariesAndIsCopiedVerbatim(t *testing.T) {
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
	s.change(catalog.Change{FeatureVersion: catalog.FeatureVersion})
	s.enroll(1, 1)
	s.submit(10, 1)
	version := s.State().Catalog.Version()
	s.change(s.State().Catalog.FenceRemovals(catalog.Change{FirstEpoch: 8, RemovedEdges: []traffic.EdgeID{1}}))
	s.restart()
	if before, after := s.submit(7, 1), s.submit(11, 1); before != Accepted || after != NotOwned {
		t.Errorf("the outcomes are %d before the fence and %d behind it, expected %d and %d", before, after, Accepted, NotOwned)
	}
	changes, err := s.ReadChanges(version, 1<<20)
	if err != nil || len(changes) != 1 || changes[0].FirstEpoch != 8 || changes[0].Delay != nil || changes[0].WidenedEdges != nil {
		t.Errorf("the stored changes are %+v with the error %v, expected the one that was copied", changes, err)
	}
}
