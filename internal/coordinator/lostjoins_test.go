package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// The host was away during the confirmation, and was then in no answer.
func TestLostJoinIsRepeatedAfterTheConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 3)
		restore := node.takeBackup()
		lost := node.join(token, "fra-2", firstEpoch)
		restore()
		c.activate()
		expectLoss := func(expected bool) {
			t.Helper()
			_, err := lost.tryStream(node)
			if removal, _ := credential.ParseRemoval(status.Convert(err).Message()); err == nil || removal.MayBeLost != expected {
				t.Fatalf("the lost edge gets %v, expected a refusal with MayBeLost %t", err, expected)
			}
		}
		expectLoss(false)
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		c.endEpoch(firstEpoch+1, midEpoch)
		expectLoss(true)
		repeatJoin := func(name string, lostID traffic.EdgeID) traffic.EdgeID {
			return must(node.sendJoin(token, &ingestpb.JoinRequest{Name: name, FirstEpoch: int64(firstEpoch), LostEdgeId: uint32(lostID)})).EdgeID
		}
		if id := repeatJoin("fra-2", lost.EdgeID); id != lost.EdgeID {
			t.Fatalf("the repeated join has ID %d, expected %d", id, lost.EdgeID)
		}
		for _, edge := range []*testEdge{edge, lost} {
			edge.connect(0).submitUntil(edge.seal(firstEpoch+1, 1), accepted)
		}
		c.expectCompleteCount(newRegionRequest(""), firstEpoch+1, 2)
		if id := repeatJoin("fra-3", edge.EdgeID); id == edge.EdgeID {
			t.Error("a join has taken the ID of an enrolled edge")
		}
	})
}

// expectLostHosts checks roster_unconfirmed in epoch on every running node, by region.
func (c *testCluster) expectLostHosts(epoch traffic.Epoch, expected map[string]bool) {
	c.t.Helper()
	for region, isMarked := range expected {
		request := newRegionRequest(region)
		request.Epoch = &epoch
		for _, node := range c.listRunningNodes() {
			testkit.WaitUntil(c.t, func() error {
				answer, err := node.client.Query(c.t.Context(), request)
				if err == nil && answer.Coverage.IsRosterUnconfirmed != isMarked {
					err = fmt.Errorf("region %q has roster_unconfirmed %t in epoch %d on %s", region, !isMarked, epoch, node.config.Name)
				}
				return err
			})
		}
	}
}

// A host can have joined and left since the backup, even with a token that is lost too.
func TestBlindSpanMarksEveryScopeFromTheBackupThroughTheConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		node.enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		restore := node.takeBackup()
		c.endEpoch(firstEpoch+1, midEpoch)
		restore()
		c.activate()
		must(node.client.ConfirmRosterWithOptions(t.Context(), somethingLost))
		c.endEpoch(firstEpoch+3, midEpoch)
		node.stop()
		node.start()
		c.waitUntilReady()
		for offset, isMarked := range []bool{false, true, true, false} {
			c.expectLostHosts(firstEpoch+traffic.Epoch(offset), map[string]bool{"": isMarked, "fra": isMarked, "ams": isMarked})
		}
		expected := []api.UncertainSpan{{FirstEpoch: firstEpoch + 1, LastEpoch: firstEpoch + 2, Reason: "lost_changes"}}
		if actual := must(node.client.Status(t.Context())).UncertainSpans; fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("the status has the spans %v, expected %v", actual, expected)
		}
	})
}

func TestEdgeScopeIsMarkedWhereALostHostMayHaveHadItsName(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		token := node.createJoinToken("fra", 2)
		restore := node.takeBackup()
		c.endEpoch(firstEpoch+1, midEpoch)
		restore()
		c.activate()
		must(node.client.ConfirmRosterWithOptions(t.Context(), somethingLost))
		node.join(token, "fra-2", firstEpoch+2)
		c.endEpoch(firstEpoch+3, midEpoch)
		for first, isMarked := range map[traffic.Epoch]bool{firstEpoch + 1: true, firstEpoch + 3: false} {
			request := query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}, Edge: "fra-2", Start: first.Start(), End: (firstEpoch + 3).End()}
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), request)
				if err == nil && answer.Coverage.IsRosterUnconfirmed != isMarked {
					err = fmt.Errorf("the range from epoch %d has roster_unconfirmed %t", first, !isMarked)
				}
				return err
			})
		}
	})
}

// repeatJoin sends the request by which lost repeats its join from firstEpoch.
func (n *testNode) repeatJoin(token credential.JoinToken, lost *testEdge) (*testEdge, error) {
	return n.sendJoin(token, &ingestpb.JoinRequest{Name: lost.Edge, FirstEpoch: int64(firstEpoch), LostEdgeId: uint32(lost.EdgeID)})
}

// Without that epoch, a host takes the loss of its join for a pruned removal, and discards its spool.
func TestRotatedCredentialHasTheFirstEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		node.join(node.createJoinToken("fra", 1), "fra-1", firstEpoch)
		directory := t.TempDir()
		must(node.client.RotateCredentials(t.Context(), []string{"fra-1"}, directory))
		if actual := must(credential.Load(client.CredentialPath(directory, "fra-1"))).FirstEpoch; actual != firstEpoch {
			t.Errorf("the file has the first epoch %d, expected %d", actual, firstEpoch)
		}
	})
}

// An operator who enrolls the rotated credential before the confirmation avoids it.
func TestKnownBugRepeatedJoinEnrollsARotatedToken(t *testing.T) {
	for _, isEnrolled := range []bool{false, true} {
		runSubtestInVirtualTime(t, fmt.Sprint("enrolled ", isEnrolled), func(t *testing.T) {
			c := startCluster(t, time.Hour, 1)
			node, directory := c.nodes[0], t.TempDir()
			token := node.createJoinToken("fra", 1)
			restore := node.takeBackup()
			lost := node.join(token, "fra-1", firstEpoch)
			must(node.client.RotateCredentials(t.Context(), []string{"fra-1"}, directory))
			restore()
			c.activate()
			if isEnrolled {
				must(node.client.Enroll(t.Context(), []api.NewEdge{{Name: "fra-1", Region: "fra"}}, directory))
			}
			must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
			switch _, err := node.repeatJoin(token, lost); {
			case isEnrolled && err == nil:
				t.Error("the revoked token has joined, although the rotated one is enrolled")
			case !isEnrolled && err != nil:
				t.Errorf("the join gives %v; if it refuses the revoked token, the bug is gone", err)
			}
		})
	}
}
