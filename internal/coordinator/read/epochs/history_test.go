package epochs

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func buildCatalog(t *testing.T, changes ...catalog.Change) *catalog.Catalog {
	current := catalog.New()
	for _, change := range changes {
		change.Version = current.Version() + 1
		testkit.RequireNoError(t, current.Apply(change))
	}
	return current
}

func listEdge(id traffic.EdgeID, name, region string) []catalog.Edge {
	return []catalog.Edge{{Edge: traffic.Edge{ID: id, Name: name, Region: region}}}
}

func TestFirstEnrollmentIsTheEarliest(t *testing.T) {
	current := buildCatalog(t,
		catalog.Change{FirstEpoch: 20, AddedEdges: listEdge(1, "a", "east")},
		catalog.Change{FirstEpoch: 10, AddedEdges: listEdge(2, "b", "east")})
	if actual := current.FindFirstEpoch(catalog.AnyShard); actual != 10 {
		t.Errorf("the first enrollment is in epoch %d, expected 10", actual)
	}
}

func TestRangeRosterIsTheSumOfItsEpochs(t *testing.T) {
	current := buildCatalog(t,
		catalog.Change{FirstEpoch: 2, AddedEdges: listEdge(1, "a", "east")},
		catalog.Change{FirstEpoch: 4, AddedEdges: listEdge(2, "b", "west")},
		catalog.Change{FirstEpoch: 6, UpdatedEdges: listEdge(1, "a", "west")},
		catalog.Change{FirstEpoch: 7, RemovedEdges: []traffic.EdgeID{2}},
		catalog.Change{FirstEpoch: 9, UpdatedEdges: listEdge(1, "a", "east")},
		catalog.Change{FirstEpoch: 10, AddedEdges: listEdge(3, "b", "west")})
	var cache Rosters
	const endEpoch = 13
	for first := range traffic.Epoch(endEpoch) {
		for _, scope := range []aggregate.Scope{{}, {Region: "east"}, {Region: "west"}} {
			expectedCount := 0
			expectedIDs := map[traffic.EdgeID]bool{}
			for last := first; last < endEpoch; last++ {
				for _, edge := range cache.LoadRoster(current, 0, last).ListEdges(scope) {
					expectedCount++
					expectedIDs[edge.ID] = true
				}
				roster := cache.LoadRangeRoster(current, 0, history.Range{First: first, Last: last})
				if first < 2 && last >= 2 && cache.LoadRangeRoster(current, 0, history.Range{First: first, Last: last}) != roster {
					t.Errorf("the roster of epochs %d to %d was built again while it was in use", first, last)
				}
				if edges, count := roster.ListEdges(scope), roster.CountEdgeEpochs(scope); count != expectedCount || len(edges) != len(expectedIDs) {
					t.Errorf("%+v in epochs %d to %d has %v and %d edge-epochs, expected %v and %d", scope, first, last, edges, count, expectedIDs, expectedCount)
				}
			}
		}
	}
}

func TestCustomerMapMustHoldInEveryEpoch(t *testing.T) {
	newSchema := func(digest uint64) *catalog.Schema {
		return &catalog.Schema{Customers: catalog.CustomerMap{Digest: digest}}
	}
	current := buildCatalog(t,
		catalog.Change{FirstEpoch: 2, Schema: newSchema(1)},
		catalog.Change{FirstEpoch: 5, Schema: newSchema(2)},
		catalog.Change{FirstEpoch: 6, Schema: newSchema(1)})
	for epochs, expected := range map[history.Range]bool{{First: 2, Last: 4}: true, {First: 6, Last: 90}: true, {First: 2, Last: 9}: false, {First: 1, Last: 2}: false} {
		if actual := hasCustomerMap(current, epochs, 1); actual != expected {
			t.Errorf("hasCustomerMap(%+v) = %t, expected %t", epochs, actual, expected)
		}
	}
}

func TestDelayedMapsAreReadFromTheChangesOfTheFirstRelease(t *testing.T) {
	changes := []catalog.Change{
		{Version: 1, FirstEpoch: 5, Delay: &catalog.Delay{FirstEpoch: 8}},
		{Version: 2, FirstEpoch: 10, Schema: &catalog.Schema{}, Delay: &catalog.Delay{FirstEpoch: 12}},
		{Version: 3, FirstEpoch: 20, Schema: &catalog.Schema{}, Delay: &catalog.Delay{FirstEpoch: 22}, OpenEpoch: 22},
	}
	readChanges := func(version uint64, _ int) ([]catalog.Change, error) { return changes[version : version+1], nil }
	var delayed delayedMaps
	for epochs, expected := range map[history.Range]bool{{First: 0, Last: 9}: false, {First: 6, Last: 10}: true, {First: 11, Last: 11}: true, {First: 12, Last: 30}: false} {
		if actual := delayed.overlaps(epochs, readChanges); actual != expected {
			t.Errorf("overlaps(%v) is %t, expected %t", epochs, actual, expected)
		}
	}
}
