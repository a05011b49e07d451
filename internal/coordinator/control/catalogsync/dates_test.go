package catalogsync

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGapsOfAnotherEdgeOfTheNameAreNotCounted(t *testing.T) {
	current := catalog.New()
	testkit.RequireNoError(t, current.Apply(catalog.Change{Version: 1, FirstEpoch: 100, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "web"}}}}))
	testkit.RequireNoError(t, current.Apply(catalog.Change{Version: 2, FirstEpoch: 103, RemovedEdges: []traffic.EdgeID{1}}))
	testkit.RequireNoError(t, current.Apply(catalog.Change{Version: 3, FirstEpoch: 103, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 2, Name: "web"}}}}))
	newGap := func(epochCount int) query.Gap {
		return query.Gap{Edge: "web", Reason: traffic.ReasonNoSummary, EpochCount: epochCount}
	}
	for _, test := range []struct {
		coverage query.Coverage
		expected [2]int
	}{
		{query.Coverage{CoveredIDs: "1", Missing: []query.Gap{newGap(4)}}, [2]int{0, 4}},
		{query.Coverage{CoveredIDs: "2", Missing: []query.Gap{newGap(3)}}, [2]int{3, 0}},
		{query.Coverage{Missing: []query.Gap{newGap(3), newGap(1)}}, [2]int{3, 1}},
	} {
		answer := &query.Answer{Start: traffic.Epoch(100).Start(), Epoch: 110, Coverage: test.coverage}
		for index, expected := range test.expected {
			if actual, err := countMissingEpochs(current, current.Edge(traffic.EdgeID(index+1)), answer); actual != expected || err != nil {
				t.Errorf("edge %d has %d missing epochs in %+v and the error %v, expected %d", index+1, actual, test.coverage, err, expected)
			}
		}
	}
	refused := query.Coverage{Missing: []query.Gap{{Edge: "web", Reason: traffic.ReasonShardRefused}}}
	if _, err := countMissingEpochs(current, current.Edge(1), &query.Answer{Coverage: refused}); err == nil {
		t.Error("an epoch that the shard has refused counts as missing, expected an error")
	}
}
