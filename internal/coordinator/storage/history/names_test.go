package history

import (
	"maps"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGapBelongsToTheUncoveredEdgeOfItsName(t *testing.T) {
	expected := aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "web"}, {ID: 2, Name: "web"}}).Expect(aggregate.Scope{})
	stored := coverage.NewTally()
	stored.Covered.Add(1)
	counted := stored.ProveEpoch(expected, func(*traffic.Edge) coverage.Status { return coverage.Status{Missing: traffic.ReasonNoSummary} })
	if actual := slices.Collect(maps.Keys(convertCoverage(counted, expected.Edges, nil).Missing)); !slices.Equal(actual, []traffic.EdgeID{2}) {
		t.Errorf("the missing edges are %v, expected edge 2", actual)
	}
}
