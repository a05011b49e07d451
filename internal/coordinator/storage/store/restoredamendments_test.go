package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Release 069217c1 activated in feature version 4, and recorded no repetition afterwards.
func TestOnlyARestoreThatRecordsRepetitionsMarksAnEdge(t *testing.T) {
	const lostEpoch traffic.Epoch = 1000
	for featureVersion, isMarked := range map[int]bool{catalog.FourthFeatureVersion: false, catalog.FifthFeatureVersion: true} {
		current := catalog.New()
		edge := catalog.Edge{Edge: traffic.Edge{ID: 1, Name: "router", Region: "fra"}}
		testkit.RequireNoError(t, current.Apply(catalog.Change{Version: 1, FirstEpoch: 1, AddedEdges: []catalog.Edge{edge}}))
		activated := catalog.ShardActivation{Generation: uint64((lostEpoch + 10).Start().UnixNano()), LostEpoch: lostEpoch}
		activation := catalog.Change{Version: 2, FirstEpoch: lostEpoch + 10, FeatureVersion: featureVersion}
		activation.Activation = &catalog.Activation{Shards: []catalog.ShardActivation{activated}}
		testkit.RequireNoError(t, current.Apply(activation))
		state := &State{Catalog: current, amending: amendingEdges{generations: map[traffic.EdgeID]uint64{1: 0}}}
		if spans, _ := state.ListUnrepeatedSpans(1); len(spans) > 0 != isMarked {
			t.Errorf("after an activation in feature version %d the edge has the spans %v, expected any: %t", featureVersion, spans, isMarked)
		}
	}
}
