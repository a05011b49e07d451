package epochs

import (
	"fmt"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestLateChangesAreNetted(t *testing.T) {
	const openEpoch = 20
	update := func(epoch traffic.Epoch, directions traffic.DirectionSet) catalog.Change {
		edges := listEdge(1, "a", "east")
		edges[0].Directions = directions
		return catalog.Change{FirstEpoch: epoch, OpenEpoch: openEpoch, UpdatedEdges: edges}
	}
	enrollment := update(2, traffic.IngressOnly)
	enrollment.AddedEdges, enrollment.UpdatedEdges = enrollment.UpdatedEdges, nil
	departure := catalog.Change{FirstEpoch: openEpoch, OpenEpoch: openEpoch, Departures: []catalog.Departure{{Edge: 1, EndEpoch: 15}}}
	current := buildCatalog(t, enrollment, update(5, traffic.BothDirections), update(8, traffic.IngressOnly), departure)
	// Each entry has the epochs, and whether the edge has egress in them.
	for baseVersion, expected := range []string{
		"3 false, 3 true, 7 false, ",
		"3 false, 3 true, -5 false, ",
		"7 true, 7 false, -5 true, ",
		"-5 false, ",
		"",
	} {
		var actual string
		for _, late := range listLateEdges(current, 0, history.Range{First: 0, Last: openEpoch - 1}, uint64(baseVersion)) {
			actual += fmt.Sprintf("%d %t, ", late.EpochCount, late.HasTraffic(traffic.Egress))
		}
		if actual != expected {
			t.Errorf("the changes after version %d are %q, expected %q", baseVersion, actual, expected)
		}
	}
}
