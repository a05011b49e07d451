package coordinator_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	// nothingLost confirms at once, and leaves no blind span to hide a wrong count.
	nothingLost = api.ConfirmationOptions{IgnoresUnknown: true, IsNothingLost: true}
	// somethingLost confirms at once.
	somethingLost = api.ConfirmationOptions{IgnoresUnknown: true}
)

// readRestoreTime returns a time near the cluster's clock, which rises although that may be stopped.
func (c *testCluster) readRestoreTime() time.Time {
	return time.Unix(0, c.unixNano.Load()).Add(time.Since(virtualStartTime) / 100)
}

// newAdminClient returns a client of nodes.
func (c *testCluster) newAdminClient(nodes ...*testNode) *client.Client {
	config := c.nodes[0].client.Config()
	config.URLs, config.ShardCount = nil, 0
	for _, node := range nodes {
		config.URLs = append(config.URLs, node.config.APIURL())
	}
	admin := newClient(config)
	c.t.Cleanup(admin.Close)
	return admin
}

// activate runs `recover activate` for all the cluster's shards, and waits until the running nodes reach each other.
func (c *testCluster) activate() {
	c.t.Helper()
	must(c.newAdminClient(c.listRunningNodes()...).Activate(c.t.Context(), c.nodes[len(c.nodes)-1].config.Shard+1))
	c.waitUntilReady()
}

// waitUntilCopy waits until n leads a copy of its shard.
func (n *testNode) waitUntilCopy() {
	testkit.WaitUntil(n.cluster.t, func() error {
		status, err := n.client.Status(n.cluster.t.Context())
		if err == nil && (!status.Ready || status.CopyReason == "") {
			err = fmt.Errorf("the status is %+v, expected a ready copy", status)
		}
		return err
	})
}

// takeBackup backs up a shard of one node. The result stops the node, restores it and starts it as a copy.
func (n *testNode) takeBackup() (restore func()) {
	t := n.cluster.t
	var backup bytes.Buffer
	testkit.RequireNoError(t, replica.Backup(t.Context(), n.loadReplicaConfig(), &backup))
	return func() {
		if n.stop != nil {
			n.stop()
		}
		testkit.RequireNoError(t, os.RemoveAll(n.config.DataDirectory))
		testkit.RequireNoError(t, replica.Restore(n.config.DataDirectory, n.config.Name, &backup, n.cluster.readRestoreTime()))
		n.start()
		n.waitUntilCopy()
	}
}

// expectUnconfirmed checks that every running node marks epoch, and that its status asks for a confirmation.
func (c *testCluster) expectUnconfirmed(epoch traffic.Epoch) {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			if status := must(node.client.Status(c.t.Context())); status.UnconfirmedEpoch == nil {
				return fmt.Errorf("the status of %s has no unconfirmed epoch", node.config.Name)
			}
			return nil
		})
		for _, answer := range []*query.Answer{must(node.queryPort(epoch)), node.countRange(traffic.DstPort, "443", epoch)} {
			if !answer.Partial || !answer.Coverage.IsRosterUnconfirmed {
				c.t.Errorf("%s has partial %t and the coverage %+v, expected an unconfirmed roster", node.config.Name, answer.Partial, answer.Coverage)
			}
		}
	}
}

func TestRestoreKeepsAnswersPartialUntilTheRosterIsConfirmed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		ctx := t.Context()
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		for _, edge := range edges {
			edge.connect(0).submit(edge.seal(firstEpoch, 1), accepted)
		}
		restore := node.takeBackup()
		lost := node.enroll("fra-3")[0]
		testkit.RequireNoError(t, node.client.RemoveEdges(ctx, []string{"fra-2"}))
		restore()
		c.activate()

		c.endEpoch(firstEpoch+2, midEpoch)
		c.expectUnconfirmed(firstEpoch) // A lost join can apply to an epoch before the backup.
		c.expectUnconfirmed(firstEpoch + 2)
		if added := node.enroll("fra-4")[0]; added.EdgeID == lost.EdgeID {
			t.Errorf("a new edge has the lost edge's ID %d", lost.EdgeID)
		}
		if _, err := lost.tryStream(node); err == nil {
			t.Fatal("the lost edge opened a stream")
		}
		if ids := must(node.client.Status(ctx)).UnknownEdgeIDs; len(ids) != 1 || ids[0] != lost.EdgeID {
			t.Errorf("the status names the unknown edges %v, expected %d", ids, lost.EdgeID)
		}
		if _, err := node.client.ConfirmRosterWithOptions(ctx, api.ConfirmationOptions{}); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("a confirmation without the lost edge returned %v, expected ErrConflict", err)
		}

		directory := t.TempDir()
		testkit.RequireNoError(t, lost.Save(client.CredentialPath(directory, lost.Edge)))
		must(node.client.Enroll(ctx, []api.NewEdge{{Name: lost.Edge, Region: lost.Region}}, directory))
		c.endEpoch(firstEpoch+3, midEpoch)
		must(node.client.ConfirmRosterWithOptions(ctx, api.ConfirmationOptions{IsNothingLost: true}))
		for _, edge := range edges {
			edge.connect(0).backfill(edge.seal(firstEpoch+2, 1), accepted)
		}
		c.expectCount(firstEpoch, 2)
		c.expectCount(firstEpoch+2, 2, newGap("fra-3", traffic.ReasonNoSummary))
		lost.connect(0).backfill(lost.seal(firstEpoch+2, 10), accepted)
		c.expectCount(firstEpoch+2, 12)
	})
}

func TestForcedRecoveryLeavesTheRosterUnconfirmed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		for _, node := range c.nodes {
			node.stop()
		}
		testkit.RequireNoError(t, replica.ForceGroup(c.nodes[0].config.DataDirectory, c.readRestoreTime()))
		for _, node := range c.nodes {
			if node != c.nodes[0] {
				testkit.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
			}
			node.start()
		}
		c.activate()
		c.endEpoch(firstEpoch, midEpoch)
		c.expectUnconfirmed(firstEpoch)
		must(c.nodes[1].client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		edge.connect(0).submitUntil(edge.seal(firstEpoch, 1), accepted)
		c.expectCount(firstEpoch, 1)
	})
}

func TestRestoredShardsCopyLostChangesFromEachOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		ctx := t.Context()
		edges := c.nodes[0].enroll("fra-1")
		restoreFirst := c.nodes[0].takeBackup()
		c.startNodes(must(provision.AddShard(c.directory, describeShard(t, 1, 1))))
		first, second := c.nodes[0], c.nodes[1]
		c.findLeader(1)
		restoreSecond := second.takeBackup()
		edges = append(edges, first.enroll("ams-1")...)

		restoreSecond()
		c.activate()
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submitUntil(edge.seal(firstEpoch, 1), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if status := must(second.client.Status(ctx)); status.UnconfirmedEpoch != nil {
				return errors.New("the second shard has not confirmed its roster from the first")
			}
			return nil
		})
		c.expectCount(firstEpoch, 2)

		// The backup of the first shard predates the second shard.
		restoreFirst()
		c.activate()
		c.expectUnconfirmed(firstEpoch)
		must(second.client.ConfirmRosterWithOptions(ctx, nothingLost))
		c.expectCount(firstEpoch, 1, newGap("fra-1", traffic.ReasonNoSummary))
	})
}

// The restored shard waits for the third, which alone has an enrollment of the second's.
func TestOtherShardIsUnconfirmedWhileTheFirstRecovers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1, 1)
		ctx := t.Context()
		first := c.nodes[0]
		second := c.nodes[1]
		third := c.nodes[2]
		edge := first.enroll("fra-1", "ams-1")[1]
		must(second.client.Roster(ctx)) // copies the catalog
		restore := first.takeBackup()
		second.stop()
		first.enroll("ams-2")
		must(third.client.Roster(ctx))
		third.stop()
		restore()
		second.start()
		c.findLeader(1)
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(1).submit(edge.seal(firstEpoch, 1), accepted)
		if answer := must(second.client.Query(ctx, query.Request{Dimension: traffic.DstPort, Region: "ams"})); !answer.Coverage.IsRosterUnconfirmed {
			t.Errorf("the coverage is %+v, expected an unconfirmed roster", answer.Coverage)
		}
	})
}
