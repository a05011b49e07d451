package coverage

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAmendedEdgeOfTheScopeIsDegradedOnce(t *testing.T) {
	spans, edges := traffic.EpochSpans{{First: 8, End: 12}}, []traffic.Edge{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}}
	// Both edges have moved within the range, so two shards have them.
	shard := Shard{Expected: Expected{Edges: edges, IDs: roaring.BitmapOf(1, 2)}, Counted: &Counted{Covered: roaring.BitmapOf(1, 2)}}
	expected := []Gap{{Edge: "b", Reason: traffic.ReasonLateEvidence, EpochCount: 2}}
	for _, amendments := range []map[traffic.EdgeID]traffic.EpochSpans{{2: spans}, {1: {{First: 1, End: 10}}, 2: spans, 3: spans}} {
		actual, err := Decide(Facts{First: 10, Last: 19, Catalog: Catalog{Amendments: amendments}, Shards: []Shard{shard, shard}}, Options{IsRange: true})
		if err != nil || !slices.Equal(actual.Degraded, expected) {
			t.Errorf("with the amendments %v, the gaps are %+v, %v; expected %+v", amendments, actual.Degraded, err, expected)
		}
	}
}

func TestAmendmentsOfAShardAndOfTheCatalogCountEachEpochOnce(t *testing.T) {
	shard := Shard{
		Expected:     Expected{Edges: []traffic.Edge{{ID: 1, Name: "a"}}, IDs: roaring.BitmapOf(1)},
		Counted:      &Counted{Covered: roaring.BitmapOf(1)},
		Confirmation: &Confirmation{Amendments: traffic.EdgeSpans{1: {{First: 11, End: 15}}}},
	}
	facts := Facts{First: 10, Last: 19, Catalog: Catalog{Amendments: traffic.EdgeSpans{1: {{First: 8, End: 12}}}}, Shards: []Shard{shard}}
	actual, err := Decide(facts, Options{IsRange: true})
	if expected := []Gap{{Edge: "a", Reason: traffic.ReasonLateEvidence, EpochCount: 5}}; err != nil || !slices.Equal(actual.Degraded, expected) {
		t.Errorf("the gaps are %+v, %v; expected %+v", actual.Degraded, err, expected)
	}
}
