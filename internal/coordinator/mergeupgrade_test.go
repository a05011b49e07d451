package coordinator_test

import (
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Release 2b44958 sends only the newest record of each edge. Both branches have changed all four.
// The sender has the token of fra-4 that the first shard had replaced before its backup, as after two restores.
func TestMergeFromAnEarlierReleaseRepeatsRotationsAndPeakRates(t *testing.T) {
	node := startCluster(t, 0, 1).nodes[0]
	ctx, coordinator := t.Context(), peer.NewClient(node.dialPeers().NewTransport(node.config.Peer.Listen))
	edges := node.enroll("fra-1", "fra-2", "fra-3", "fra-4")
	must(node.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-4", TokenHash: pki.HashToken("earlier")}}))
	lost := catalog.LostChanges{BaseVersion: must(coordinator.ReadCatalogVersion(ctx, &emptypb.Empty{})).Version, FirstEpoch: firstEpoch}
	for index, edge := range must(node.client.Roster(ctx)) {
		edge.PeakPacketRate = 1000
		token := []string{edges[0].Token, "lost", "lost", edges[3].Token}[index]
		lost.Effect.AddedEdges = append(lost.Effect.AddedEdges, catalog.Edge{Edge: edge, TokenHash: pki.HashToken(token), FirstEpoch: firstEpoch})
	}
	must(node.client.UpdateEdges(ctx, []api.EdgeUpdate{
		{Name: "fra-1", TokenHash: pki.HashToken("later")}, {Name: "fra-2", PeakPacketRate: 2000}, {Name: "fra-3", TokenHash: pki.HashToken("later")},
		{Name: "fra-4", PeakPacketRate: 2000},
	}))
	must(coordinator.MergeLostChanges(ctx, &peerpb.LostChanges{Changes: must(peer.EncodeJSON(lost, nil))}))
	must(node.client.ConfirmRoster(ctx, true))
	roster := must(node.client.Roster(ctx))
	for index, expected := range []struct {
		token string
		rate  float64
	}{{"later", 1000}, {"lost", 2000}, {"later", 1000}, {"earlier", 2000}} {
		edges[index].Token = expected.token
		if _, err := edges[index].tryStream(node); err != nil || roster[index].PeakPacketRate != expected.rate {
			t.Errorf("%s has the peak packet rate %g and the error %v, expected %+v", roster[index].Name, roster[index].PeakPacketRate, err, expected)
		}
	}
}
