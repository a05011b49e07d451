package coordinator_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestForcedMemberBesideAQuorumConfirmsNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		forced := c.nodes[0]
		edge := forced.enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		forced.stop()
		testkit.RequireNoError(t, replica.ForceGroup(forced.config.DataDirectory, c.readRestoreTime()))
		forced.start()
		testkit.WaitUntil(t, func() error {
			actual, err := forced.client.Status(t.Context())
			if err == nil && (actual.Leader != forced.config.Name || actual.Shards[0].Coordinators[0].State != "copy") {
				return fmt.Errorf("the status is %+v, expected a copy that leads", actual)
			}
			return err
		})
		stream := must(edge.tryStream(forced))
		if stream.firstMessage.GetLeadership().GetIsLeader() {
			t.Error("the copy announces leadership")
		}
		stream.submit(edge.seal(firstEpoch, 1), retry)
		ctx, ingest := edge.dial(forced)
		if _, err := ingest.Leave(ctx, &ingestpb.LeaveRequest{}); status.Code(err) != codes.Unavailable {
			t.Errorf("a leave at the copy returned %v, expected Unavailable", err)
		}
		if err := forced.client.RemoveEdges(t.Context(), []string{edge.Edge}); !errors.Is(err, query.ErrUnavailable) {
			t.Errorf("a removal at the copy returned %v, expected ErrUnavailable", err)
		}
		if _, err := forced.client.Activate(t.Context(), 1); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("an activation beside the quorum returned %v, expected ErrConflict", err)
		}
	})
}

// The second shard's configuration still lists the address, which the third shard's member now has.
func TestCoordinatorAtAReusedAddressAnswersForNoOtherShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 1), accepted)
		}
		second := c.nodes[1]
		second.stop()
		second.config.FirstShardPeers = append(second.config.FirstShardPeers, c.nodes[2].config.Peer.Address())
		second.start()
		testkit.WaitUntil(t, func() error {
			answer, err := second.queryPort(firstEpoch)
			if err == nil && (answer.Partial || answer.Total != 2) {
				return fmt.Errorf("the answer is %+v, expected both edges", answer)
			}
			return err
		})
		c.nodes[0].stop()
		if answer := must(second.queryPort(firstEpoch)); len(answer.Coverage.Missing) != 1 || answer.Coverage.Missing[0].Reason != traffic.ReasonShardUnreachable {
			t.Errorf("the coverage is %+v, expected the first shard's edge as unreachable", answer.Coverage)
		}
	})
}

func TestShardWithAnotherClustersDataChangesNoOtherShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		other := &testCluster{t: t, directory: t.TempDir()}
		other.unixNano.Store(c.unixNano.Load())
		other.startNodes(must(provision.Create(provision.Options{Directory: other.directory, Shards: [][]provision.Node{describeShard(t, 0, 1), describeShard(t, 1, 1)}})))
		for _, name := range []string{"lhr-1", "lhr-2", "lhr-3"} {
			other.nodes[0].enroll(name)
		}
		must(other.nodes[1].client.Roster(t.Context())) // copies the catalog
		for _, node := range other.nodes {
			node.stop()
		}
		first, second := c.nodes[0], c.nodes[1]
		second.stop()
		testkit.RequireNoError(t, os.RemoveAll(second.config.DataDirectory))
		testkit.RequireNoError(t, os.Rename(other.nodes[1].config.DataDirectory, second.config.DataDirectory))
		second.start()
		testkit.WaitUntil(t, func() error {
			_, err := second.client.Status(t.Context())
			return err
		})
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if roster, actual := must(first.client.Roster(t.Context())), must(first.client.Status(t.Context())); len(roster) > 0 || actual.Shards[1].Coordinators[0].IsHealthy() && time.Until(end) < time.Second {
				t.Fatalf("the first shard has the roster %v and the status %+v, expected no edge and an unreachable shard", roster, actual.Shards)
			}
		}
	})
}

// The streams to the leader stay open and silent, as behind a firewall that drops their packets.
func TestLeaderThatEdgesCannotReachGivesWay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		leader := c.findLeader(0)
		var streams []*testStream
		for _, node := range c.nodes {
			var stream *testStream
			testkit.WaitUntil(t, func() (err error) {
				stream, err = edge.tryStream(node)
				return err
			})
			if node != leader {
				streams = append(streams, stream)
			}
		}
		// Transfers happen 4 s into an epoch, and polls once in each epoch, so the clock runs.
		startTime, startNano := time.Now(), c.unixNano.Load()
		var sentEpoch traffic.Epoch
		testkit.WaitUntil(t, func() error {
			c.unixNano.Store(startNano + int64(time.Since(startTime)))
			// An edge may send only once in each epoch.
			if epoch := traffic.EpochAt(time.Unix(0, c.unixNano.Load())); epoch != sentEpoch {
				sentEpoch = epoch
				for _, stream := range streams {
					testkit.RequireNoError(t, stream.Send(&ingestpb.EdgeMessage{}))
				}
			}
			if c.findLeader(0) == leader {
				return errors.New("the leader has not changed")
			}
			return nil
		})
	})
}
