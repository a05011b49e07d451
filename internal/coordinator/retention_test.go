package coordinator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func (c *testCluster) waitForCutoff(expected traffic.Epoch) {
	c.t.Helper()
	testkit.WaitUntil(c.t, func() error {
		if actual := traffic.Epoch(c.findLeader(0).readMetric("sketchmon_coordinator_cutoff_epoch")); actual != expected {
			return fmt.Errorf("the cutoff is %d, expected %d", actual, expected)
		}
		return nil
	})
}

func TestReplacedMachinesKeepARaisedRetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		restartNodes := func(edit func(*testNode)) {
			for _, node := range c.nodes {
				node.stop()
				edit(node)
				node.start()
				c.waitUntilReady()
			}
		}
		// Each start publishes its settings before the next begins.
		restartNodes(func(node *testNode) { node.config.Retention = 10 * traffic.EpochDuration })
		restartNodes(func(node *testNode) {
			testkit.RequireNoError(t, os.RemoveAll(filepath.Dir(node.config.DataDirectory)))
			files := must(provision.Reissue(c.directory, provision.Node{Name: node.config.Name}))
			node.config = must(coordinator.LoadConfig(files.Coordinators[0].ConfigFile))
		})
		const lastEpoch = firstEpoch + 14
		c.endEpoch(lastEpoch, midEpoch)
		stream := edge.connect(0)
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			stream.backfill(edge.seal(epoch, 1), accepted)
		}
		c.waitForCutoff(lastEpoch + 1 - 10)
		time.Sleep(time.Second) // A shorter retention would move the cutoff on.
		c.expectCount(lastEpoch+1-10, 1)

		restartNodes(func(node *testNode) { node.config.Retention = 4 * traffic.EpochDuration })
		c.waitForCutoff(lastEpoch + 1 - 4)
	})
}

// At two epochs in each interval, this backlog would take 150 s.
func TestCutoffCatchesUpWithABacklog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		node.stop()
		node.retentionInterval = 5 * time.Second
		node.start()
		c.waitUntilReady()
		const lastEpoch = firstEpoch + 62
		c.endEpoch(lastEpoch, midEpoch)
		stream := edge.connect(0)
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			stream.backfill(edge.seal(epoch, 1), accepted)
		}
		c.waitForCutoff(lastEpoch - 2)
		c.waitForCompleteRange(lastEpoch, 63)
	})
}

// A shard that is cut off from the first keeps its summaries past the retention, which is no lag of its history.
func TestBacklogIsDeliveredWhileRetentionIsDelayed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1, 1)
		edge := c.nodes[0].enroll("fra-1", "ams-1")[1]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(1).submit(edge.seal(firstEpoch, 1), accepted)
		c.nodes[0].stop()
		const backlogCount = 100
		c.endEpoch(firstEpoch+backlogCount, midEpoch)
		stream := edge.connect(1)
		testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{BacklogCount: new(uint32(backlogCount))}))
		// A shard that grants no credit sends nothing, so only the end of the stream ends Recv.
		timer := time.AfterFunc(testkit.WaitTimeout, func() { _ = stream.CloseSend() })
		defer timer.Stop()
		for sentCount, acceptedCount := 0, 0; acceptedCount < backlogCount; {
			message, err := stream.Recv()
			if err != nil {
				t.Fatalf("after %d of %d summaries, the delivery has failed or stalled for %s: %v", acceptedCount, backlogCount, testkit.WaitTimeout, err)
			}
			for range min(int(message.GetCreditCount()), backlogCount-sentCount) {
				sentCount++
				testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{Summary: edge.seal(firstEpoch+traffic.Epoch(sentCount), 1), IsBackfill: true}))
			}
			for _, acknowledgement := range message.GetAcknowledgements() {
				timer.Reset(testkit.WaitTimeout)
				if acceptedCount++; acknowledgement.GetOutcome() != accepted {
					t.Fatalf("the acknowledgement is %v, expected the outcome %v", acknowledgement, accepted)
				}
			}
		}
	})
}

// The cluster resembles one of an earlier release: cluster.yaml has a retention, and no member has published one.
func TestReissuedMachinesFallBackToTheRetentionOfInit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		layoutFile := filepath.Join(c.directory, "cluster.yaml")
		testkit.RequireNoError(t, os.WriteFile(layoutFile, append(must(os.ReadFile(layoutFile)), "retention: 40s\n"...), 0o600))
		for _, node := range c.nodes {
			node.stop()
			testkit.RequireNoError(t, os.RemoveAll(filepath.Dir(node.config.DataDirectory)))
			files := must(provision.Reissue(c.directory, provision.Node{Name: node.config.Name}))
			node.config = must(coordinator.LoadConfig(files.Coordinators[0].ConfigFile))
			node.start()
			c.waitUntilReady()
		}
		const lastEpoch = firstEpoch + 14
		c.endEpoch(lastEpoch, midEpoch)
		stream := edge.connect(0)
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			stream.backfill(edge.seal(epoch, 1), accepted)
		}
		c.waitForCutoff(lastEpoch + 1 - 4)
	})
}
