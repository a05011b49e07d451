package catalogsync

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The shard never sees the roster unconfirmed by the merge, which gives its edge to another shard without a move.
func TestMergeThatIsCopiedWithItsConfirmationRestartsTheForwarding(t *testing.T) {
	const lostShard, ownShard = 1, 2
	applyChange := func(c *catalog.Catalog, change catalog.Change) {
		change.Version = max(change.Version, c.Version()+1)
		testkit.RequireNoError(t, c.Apply(change))
	}
	addEdge := func(c *catalog.Catalog, region string, shard int) {
		applyChange(c, catalog.Change{FirstEpoch: 20, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "a", Region: region}, Shard: shard}}})
	}
	restored := catalog.New()
	applyChange(restored, catalog.Change{FeatureVersion: catalog.ThirdFeatureVersion, Shards: []catalog.Shard{{Number: 0}, {Number: lostShard}, {Number: ownShard}}})
	lost, baseVersion := restored.Clone(), restored.Version()
	addEdge(lost, "ams", lostShard)
	applyChange(restored, restored.PrepareRecovery(15, 30, 1e15))
	addEdge(restored, "fra", ownShard)
	applyChange(restored, catalog.Change{ConfirmsRoster: true})

	syncer, state := NewSyncer(&member.Member{Shard: ownShard}, nil), &store.State{Catalog: restored}
	syncer.forwarded.Store(new(syncer.describeOwnership(state)))
	applyChange(restored, restored.PrepareMerge(lost.DescribeLostChanges(baseVersion, 15, 25)))
	applyChange(restored, catalog.Change{ConfirmsRoster: true})
	if !restored.IsExpected(lostShard, 1, 35) {
		t.Fatalf("the merge has left the edge on shard %d", restored.Edge(1).Shard)
	}
	if syncer.isForwarded(state) {
		t.Error("isForwarded is true after the merge, expected another scan of the stored epochs")
	}
}
