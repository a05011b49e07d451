package coverage

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGapOfMovedEdgeNamesTheUnreachableShard(t *testing.T) {
	roster := Expected{Edges: []traffic.Edge{{ID: 1, Name: "fra-1"}}, IDs: roaring.BitmapOf(1)}
	absent := Gap{Edge: "fra-1", Reason: traffic.ReasonNoSummary, EpochCount: 4}
	unreachable := Gap{Edge: "fra-1", Reason: traffic.ReasonShardUnreachable, EpochCount: 2}
	expected := []Gap{{Edge: "fra-1", Reason: traffic.ReasonShardUnreachable, EpochCount: 6, Reasons: "no_summary:4,shard_unreachable:2"}}
	for _, gaps := range [][]Gap{{absent, unreachable}, {unreachable, absent}} {
		if actual := appendGaps(slices.Clone(gaps[:1]), gaps[1:], roster, roster.IDs); !slices.Equal(actual, expected) {
			t.Errorf("the sum of %+v is %+v, expected %+v", gaps, actual, expected)
		}
	}
}
