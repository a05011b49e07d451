package coordinator_test

import (
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestNewLeaderNamesTheSummariesThatItHas(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		encoded := edges[0].seal(firstEpoch, 1)
		edges[0].connect(0).submit(encoded, accepted)
		oldLeader := c.findLeader(0)
		streams := map[*testNode][]*testStream{}
		for _, node := range slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == oldLeader }) {
			streams[node] = make([]*testStream, len(edges))
			for index, edge := range edges {
				testkit.WaitUntil(t, func() (err error) {
					streams[node][index], err = edge.tryStream(node)
					return err
				})
			}
		}
		oldLeader.stop()
		for index, expected := range []*ingestpb.StoredSummary{{Epoch: int64(firstEpoch), Digest: xxhash.Sum64(encoded), Activation: &ingestpb.Activation{}}, nil} {
			message := streams[c.findLeader(0)][index].receiveUntil(func(message *ingestpb.CoordinatorMessage) bool { return message.GetLeadership().GetIsLeader() })
			if actual := message.GetStoredSummary(); !proto.Equal(actual, expected) {
				t.Errorf("edge %d was told of the summary %v, expected %v", index, actual, expected)
			}
		}
	})
}
