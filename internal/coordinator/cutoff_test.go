package coordinator_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/query"
)

// startCutOffShard returns the sole members of two shards, which have no connection to each other, and an edge of the second.
func startCutOffShard(t *testing.T) (first, second *testNode, edge *testEdge) {
	c := startCluster(t, 0, 1, 1)
	first, second = c.nodes[0], c.nodes[1]
	edge = first.enroll("fra-1", "ams-1")[1]
	edge.connect(1)
	for node, other := range map[*testNode]*testNode{first: second, second: first} {
		node.stop()
		node.config.AddressOverrides = map[string]string{other.config.Peer.Address(): testNetwork.reserveAddress(t)}
		node.start()
	}
	return c.findLeader(0), c.findLeader(1), edge
}

func TestCutOffShardRefusesToListItsCopyOfTheCatalog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, second, _ := startCutOffShard(t)
		errs := map[string]error{}
		_, errs["roster"] = second.client.Roster(t.Context())
		_, errs["regions"] = second.client.ListRegions(t.Context())
		_, errs["join tokens"] = second.client.ListJoinTokens(t.Context())
		_, errs["contract"] = second.client.Contract(t.Context())
		_, errs["customers"] = second.client.ExportCustomers(t.Context())
		for name, err := range errs {
			if !errors.Is(err, query.ErrUnavailable) {
				t.Errorf("the read of the %s returned %v, expected ErrUnavailable", name, err)
			}
		}
	})
}

func TestLimitCutOffShardAcceptsARevokedCredential(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		first, second, edge := startCutOffShard(t)
		must(first.client.RotateCredentials(t.Context(), []string{edge.Edge}, t.TempDir()))
		if actual := must(first.client.ListOutdatedShards(t.Context())); !slices.Equal(actual, []int{1}) {
			t.Errorf("the outdated shards are %v, expected shard 1", actual)
		}
		if _, err := edge.tryStream(second); err != nil {
			t.Errorf("the revoked credential got %v, so the documented limit no longer holds", err)
		}
	})
}
