package coordinator_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestShardsContinueWithoutFirstShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 3, 1)
		// Each new region goes to the shard with the fewest edges.
		edges := c.nodes[2].enroll("fra-1", "ams-1", "sin-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 1<<number), accepted)
		}
		c.expectCount(firstEpoch, 7)
		top := must(c.nodes[4].client.Query(t.Context(), query.Request{Dimension: traffic.DstPort}))
		if len(top.Results) != 1 || top.Results[0].Estimate != 7 {
			t.Errorf("top is %+v, expected one key with 7 packets", top.Results)
		}
		view := must(c.nodes[4].client.Fleet(t.Context(), url.Values{"epoch": {strconv.Itoa(int(firstEpoch))}, "region": {"ams"}}))
		if len(view.Edges) != 1 || view.Edges[0].Packets != 2 {
			t.Errorf("the fleet view is %+v, expected 2 packets on ams-1", view)
		}
		edges[1].connect(0).submit(edges[1].seal(firstEpoch, 2), duplicate) // Shard 0 forwards it.

		c.nodes[0].stop()
		c.findLeader(1).stop()
		c.endEpoch(firstEpoch+1, midEpoch)
		edges[1].connect(1).submit(edges[1].seal(firstEpoch+1, 50_000), accepted)
		edges[2].connect(2).submit(edges[2].seal(firstEpoch+1, 1), accepted)
		c.expectCount(firstEpoch+1, 50_001, newGap("fra-1", traffic.ReasonShardUnreachable))
		c.nodes[4].waitUntilPlanned(edges[1])
		if _, err := c.nodes[4].client.Query(t.Context(), query.Request{Dimension: traffic.DstPort, Region: "fra"}); !errors.Is(err, errortype.ErrPeerUnreachable) {
			t.Errorf("the query of a lost region returned %v, expected ErrPeerUnreachable", err)
		}
		if err := c.nodes[4].client.RemoveEdges(t.Context(), []string{"sin-1"}); !errors.Is(err, errortype.ErrPeerUnreachable) {
			t.Errorf("an admin call without the first shard returned %v, expected ErrPeerUnreachable", err)
		}
	})
}

func TestShardJoinsRunningCluster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edges := c.nodes[0].enroll("fra-1")
		must(c.nodes[0].client.SetCustomers(t.Context(), []byte("10.0.0.0/8,A\n")))
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 10), accepted)
		must(c.nodes[0].client.SetCustomers(t.Context(), []byte("10.0.0.0/8,B\n")))

		c.startNodes(must(provision.AddShard(c.directory, describeShard(t, 1, 3))))
		testkit.WaitUntil(t, func() error {
			if status := must(c.nodes[0].client.Status(t.Context())); len(status.Shards) != 2 || status.Shards[1].Leader == "" {
				return fmt.Errorf("shards are %+v, expected a second with a leader", status.Shards)
			}
			return nil
		})
		edges = append(edges, c.nodes[3].enroll("ams-1")...)
		c.endEpoch(firstEpoch+2, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch+2, 100), accepted)
		}
		c.expectCount(firstEpoch, 10)
		c.expectCount(firstEpoch+2, 200)
	})
}

func TestCatalogSpreadsWithoutFirstShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1, 1)
		c.nodes[2].stop()
		c.nodes[0].enroll("fra-1")
		countEdges := func(node *testNode) error {
			status, err := node.client.Status(t.Context())
			if err == nil && status.Shards[0].EdgeCount != 1 {
				err = fmt.Errorf("the shards of %s are %+v, expected one edge on the first", node.config.Name, status.Shards)
			}
			return err
		}
		testkit.WaitUntil(t, func() error { return countEdges(c.nodes[1]) })
		c.nodes[0].stop()
		c.nodes[2].start()
		testkit.WaitUntil(t, func() error { return countEdges(c.nodes[2]) })
	})
}

func TestRestoredFirstShardRecoversLaterEnrollments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const reservedIDCount = 100_000
		c := startCluster(t, 0, 3, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 10<<number), accepted)
		}
		var backup bytes.Buffer
		if err := replica.Backup(t.Context(), c.nodes[1].loadReplicaConfig(), &backup); err != nil {
			t.Fatal(err)
		}
		edges = append(edges, c.nodes[0].enroll("ams-2")...)
		must(c.nodes[3].client.Roster(t.Context())) // copies the catalog

		for _, node := range c.nodes[:3] {
			node.stop()
			if err := os.RemoveAll(node.config.DataDirectory); err != nil {
				t.Fatal(err)
			}
		}
		if err := replica.Restore(c.nodes[0].config.DataDirectory, c.nodes[0].config.Name, &backup, c.readRestoreTime()); err != nil {
			t.Fatal(err)
		}
		for _, node := range c.nodes[:3] {
			node.start()
		}
		c.activate()
		if added := c.nodes[0].enroll("fra-2")[0]; added.EdgeID != edges[2].EdgeID+1+reservedIDCount {
			t.Errorf("the edge enrolled after the restore has ID %d, expected %d", added.EdgeID, edges[2].EdgeID+1+reservedIDCount)
		}
		edges[2].connect(1) // The enrollment after the backup is still valid.
		must(c.nodes[0].client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		c.expectCount(firstEpoch, 30)
		edges[0].connect(0).submitUntil(edges[0].seal(firstEpoch, 10), duplicate)
	})
}

func TestAlertRulesAreSharedByAllShards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edge := c.nodes[0].enroll("fra-1")[0]
		rule := alert.Rule{Name: "https", Dimension: traffic.DstPort, Key: "443", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10}}
		must(c.nodes[1].client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 1000), accepted)
		c.endEpoch(firstEpoch+1, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch+1, 1000), accepted)
		testkit.WaitUntil(t, func() error {
			if state := must(c.nodes[1].client.Alerts(t.Context())); len(state.Alerts) != 1 {
				return fmt.Errorf("the state is %+v, expected one alert", state)
			}
			return nil
		})
	})
}
