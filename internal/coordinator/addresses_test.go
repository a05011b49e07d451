package coordinator_test

import (
	"os"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// The first shard is down, so no catalog has the new address.
func TestEveryMemberAnnouncesTheAddressOfAReplacement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 3)
		edge := c.nodes[0].enroll("fra-1", "ams-1")[1]
		replaced := c.nodes[3]
		streams := make([]*testStream, 2)
		for index, node := range c.nodes[1:3] {
			testkit.WaitUntil(t, func() (err error) {
				streams[index], err = edge.tryStream(node)
				return err
			})
		}
		c.nodes[0].stop()
		replaced.stop()
		testkit.RequireNoError(t, os.RemoveAll(replaced.config.DataDirectory))
		replaced.config.Ingest.Listen = testNetwork.reserveAddress(t)
		replaced.start()
		hasAddress := func(message *ingestpb.CoordinatorMessage) bool {
			return slices.Contains(slices.Concat(message.GetCoordinatorAddresses(), message.GetConfiguration().GetCoordinatorAddresses()), replaced.config.Ingest.Address())
		}
		for index, node := range c.nodes[1:3] {
			streams[index].receiveUntil(hasAddress)
			if message := must(edge.tryStream(node)).firstMessage; !hasAddress(message) {
				t.Errorf("the first message of %s is %v, expected the address %s", node.config.Name, message, replaced.config.Ingest.Address())
			}
		}
	})
}

// An edge closes its stream to a coordinator that its leader does not list.
func TestRedirectingShardListsItselfAndItsTerm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		guest := c.nodes[0].enroll("fra-1", "ams-1")[1]
		message := guest.connect(0).firstMessage
		expected := []string{c.nodes[1].config.Ingest.Address(), c.nodes[0].config.Ingest.Address()}
		if leadership := message.GetLeadership(); leadership.Term != 0 || leadership.ShardTerm == 0 || !slices.Equal(message.GetConfiguration().GetCoordinatorAddresses(), expected) {
			t.Errorf("a guest got %v, expected term 0, the shard's term and the addresses %v", message, expected)
		}
	})
}

// Both the backup's catalog and its membership have the former address.
func TestRestoredLeaderAnnouncesItsCurrentAddress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edge := c.nodes[0].enroll("fra-1", "ams-1")[1]
		restored := c.nodes[1]
		edge.connect(1)
		restore := restored.takeBackup()
		restored.stop()
		restored.config.Ingest.Listen = testNetwork.reserveAddress(t)
		restore()
		c.activate()
		if actual := edge.connect(1).firstMessage.GetConfiguration().GetCoordinatorAddresses(); !slices.Equal(actual, []string{restored.config.Ingest.Address()}) {
			t.Errorf("the edge is sent to %v, expected %s", actual, restored.config.Ingest.Address())
		}
	})
}
