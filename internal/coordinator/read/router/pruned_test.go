package router

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// buildCatalog returns a catalog whose only edge starts in epoch 100, after changes.
func buildCatalog(t *testing.T, changes ...catalog.Change) *catalog.Catalog {
	current := catalog.New()
	testkit.RequireNoError(t, current.Apply(catalog.Change{Version: 1, FirstEpoch: 100, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "web", Region: "fra"}}}}))
	for _, change := range changes {
		change.Version = current.Version() + 1
		testkit.RequireNoError(t, current.Apply(change))
	}
	return current
}

var regionUpdate = catalog.Change{FirstEpoch: 200, UpdatedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "web", Region: "ams"}}}}

func TestTimeOfAPrunedRegionIsAfterTheOrigin(t *testing.T) {
	for prunedEpoch, expected := range map[traffic.Epoch]traffic.Epoch{0: 100, 50: 100, 200: 0, 300: 0} {
		current := buildCatalog(t, regionUpdate)
		current.Prune(prunedEpoch)
		if actual := findOrigin(current, prunedEpoch); actual != expected {
			t.Errorf("after pruning up to epoch %d, the origin is %d, expected %d", prunedEpoch, actual, expected)
		}
	}
}

func TestSnapshotThatDroppedNothingExcludesNoTime(t *testing.T) {
	const prunedEpoch, firstShardPrunedEpoch = 200, 50
	setMap := func(epoch traffic.Epoch, unmappedIDs ...uint32) catalog.Change {
		return catalog.Change{FirstEpoch: epoch, Schema: &catalog.Schema{Customers: catalog.CustomerMap{Digest: uint64(epoch), CustomerCount: 2, UnmappedIDs: unmappedIDs}}}
	}
	for name, test := range map[string]struct {
		changes          []catalog.Change
		cutoff, expected traffic.Epoch
	}{
		"static fleet":          {nil, 1000, firstShardPrunedEpoch},
		"later removal":         {[]catalog.Change{{FirstEpoch: 201, RemovedEdges: []traffic.EdgeID{1}}}, 1000, firstShardPrunedEpoch},
		"changed map":           {[]catalog.Change{setMap(120), setMap(150, 1)}, 1000, firstShardPrunedEpoch},
		"removal":               {[]catalog.Change{{FirstEpoch: 200, RemovedEdges: []traffic.EdgeID{1}}}, 1000, prunedEpoch},
		"update":                {[]catalog.Change{regionUpdate}, 1000, prunedEpoch},
		"returned customer":     {[]catalog.Change{setMap(120, 1), setMap(150)}, 1000, prunedEpoch},
		"member that is behind": {nil, 200, prunedEpoch},
	} {
		span := &peerpb.EpochSpan{First: firstShardPrunedEpoch, Last: int64(buildCatalog(t, test.changes...).BoundFirstEnd() - 1)}
		if actual := lowerPrunedEpoch(prunedEpoch, &peerpb.Report{UnendedSpan: span, CutoffEpoch: int64(test.cutoff)}); actual != test.expected {
			t.Errorf("%s: records may be absent before epoch %d, expected %d", name, actual, test.expected)
		}
	}
	if actual := lowerPrunedEpoch(prunedEpoch, &peerpb.Report{CutoffEpoch: 1000}); actual != prunedEpoch {
		t.Errorf("with the report of an earlier release, records may be absent before epoch %d, expected %d", actual, prunedEpoch)
	}
}

func TestLaterLayerHasItsOwnOriginUnlessItMayHavePrunedEdges(t *testing.T) {
	current := buildCatalog(t, catalog.Change{
		FirstEpoch: 500, Shards: []catalog.Shard{{Number: 1, Layer: catalog.Layer{Name: "routers"}}},
		AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 2, Name: "router", Region: "core"}, Shard: 1}},
	})
	for _, test := range []struct{ prunedEpoch, start, expected traffic.Epoch }{{0, 0, 500}, {300, 300, 500}, {300, 299, 0}, {500, 600, 0}} {
		if actual := findLayerOrigin(current, test.prunedEpoch, "routers", test.start.Start()); actual != test.expected {
			t.Errorf("the origin of %+v is %d", test, actual)
		}
	}
}
