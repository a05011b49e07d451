package coordinator_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	grpcpeer "google.golang.org/grpc/peer"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A follower that lagged answered at once, and so hid its shard's late summaries.
func TestOnlyTheLeaderListsRevisions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		pool := c.nodes[0].dialPeers()
		for _, node := range c.nodes[1:] {
			node.stop()
		}
		testkit.WaitUntil(t, func() error {
			_, err := peer.NewClient(pool.NewTransport(c.nodes[0].config.Peer.Listen)).ReadRevisions(t.Context(), &peerpb.EpochRange{})
			if err == nil || !strings.Contains(err.Error(), errortype.ErrNotLeader.Error()) {
				return fmt.Errorf("a member without a leader returned the error %w, expected %w", err, errortype.ErrNotLeader)
			}
			return nil
		})
	})
}

func TestFollowerForwardsRevisionsToItsLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		follower := c.nodes[(slices.Index(c.nodes, c.findLeader(0))+1)%len(c.nodes)]
		request := &peerpb.EpochRange{}
		var isForwarded atomic.Bool
		follower.interceptCallsTo(func(target *testNode) bool { return target != follower }, peerpb.Coordinator_ReadRevisions_FullMethodName, func(context.Context) { isForwarded.Store(true) })
		client := peer.NewClient(c.nodes[0].dialPeers().NewTransport(follower.config.Peer.Listen))
		testkit.WaitUntil(t, func() error {
			// An election during the restart can have made it the leader.
			if c.findLeader(0) == follower {
				follower.stop()
				follower.start()
			}
			_, err := client.ReadRevisions(t.Context(), request)
			if err == nil && !isForwarded.Load() {
				err = errors.New("the follower listed its own revisions, expected a call to its leader")
			}
			return err
		})
	})
}

// waitForRevision ends epoch, in which only edge of the second shard reports, and waits until the rules have listed its summary.
func (c *testCluster) waitForRevision(edge *testEdge, epoch traffic.Epoch) {
	c.t.Helper()
	c.endEpoch(epoch, midEpoch)
	edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
	client := peer.NewClient(c.nodes[0].dialPeers().NewTransport(c.nodes[0].config.Peer.Listen))
	testkit.WaitUntil(c.t, func() error {
		blob, err := client.ReadBlob(c.t.Context(), &peerpb.BlobName{Name: "alerts"})
		var cursor struct{ Revisions map[traffic.Epoch]uint64 }
		if err = errors.Join(err, json.Unmarshal(blob.GetParts()["feed"], &cursor)); err == nil && cursor.Revisions[epoch] == 0 {
			err = fmt.Errorf("the evaluated revisions are %v, expected one of epoch %d", cursor.Revisions, epoch)
		}
		return err
	})
}

// The former leader has replied last, and the hedge to the new one would outlast the call's timeout.
func TestRevisionsOfADistantShardAreListedAfterItsLeaderChanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 3)
		first := c.nodes[0]
		edge := first.enroll("fra-1", "ams-1")[1]
		must(first.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule}}))
		// Only leaderProxy replies until the leader stops. Then it hangs, and so does each hedge of a call to it.
		var leaderProxy atomic.Value
		var isStopped atomic.Bool
		var pendingCount atomic.Int32
		first.interceptCalls(peerpb.Coordinator_ReadRevisions_FullMethodName, func(ctx context.Context) {
			caller, _ := grpcpeer.FromContext(ctx)
			isLeaderProxy := leaderProxy.Load() == caller.LocalAddr.String()
			if isLeaderProxy && isStopped.Load() {
				pendingCount.Add(1)
				defer pendingCount.Add(-1)
				<-ctx.Done()
			} else if !isLeaderProxy && (!isStopped.Load() || pendingCount.Load() > 0) {
				<-ctx.Done()
			}
		})
		leader := c.findLeader(1)
		leaderProxy.Store(first.config.AddressOverrides[leader.config.Peer.Address()])
		c.waitForRevision(edge, firstEpoch)
		leader.stop()
		isStopped.Store(true)
		c.waitForRevision(edge, firstEpoch+1)
	})
}
