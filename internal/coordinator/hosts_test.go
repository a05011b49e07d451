package coordinator_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// newRefusedGap returns the gap of the host that tryJoin has sent.
func newRefusedGap(name string) query.Gap {
	return newGap(fmt.Sprintf("%s (refused %.4x)", name, pki.HashToken("token-"+name)), traffic.ReasonNoSummary)
}

// waitForHosts waits until the status of every running node lists the hosts, each as "state name".
func (c *testCluster) waitForHosts(expected ...string) {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			status, err := node.client.Status(c.t.Context())
			var actual []string
			for _, host := range status.UnenrolledHosts {
				name, _, _ := strings.Cut(host.Name, " (refused ")
				actual = append(actual, host.State+" "+name)
			}
			if err == nil && !slices.Equal(actual, expected) {
				err = fmt.Errorf("%s lists the hosts %q, expected %q", node.config.Name, actual, expected)
			}
			return err
		})
	}
}

func (n *testNode) expectRefusal(token credential.JoinToken, name string) {
	n.cluster.t.Helper()
	if _, err := n.tryJoin(token, name, firstEpoch); status.Code(err) != codes.PermissionDenied {
		n.cluster.t.Fatalf("the join of %s gives %v, expected a refusal", name, err)
	}
}

func TestRefusedHostIsMissingUntilItJoinsOrAnOperatorActs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-0")
		edge := first.enroll("fra-1")[0]
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-0"}))
		usedUp := first.createJoinToken("fra", 1)
		replacement := first.createJoinToken("ams", 10)
		c.waitForRoster(1)
		c.endEpoch(firstEpoch-1, midEpoch)
		joined := second.join(usedUp, "joined", firstEpoch)
		for _, name := range []string{"rejoining", "removed", "revoked", "revoked"} {
			second.expectRefusal(usedUp, name)
		}
		second.expectRefusal(credential.JoinToken{Token: "false", Authority: usedUp.Authority}, "stranger")
		c.waitForHosts("refused rejoining", "refused removed", "refused revoked", "ignored stranger")
		if actual := first.readMetric("sketchmon_coordinator_refused_hosts"); actual != 3 {
			t.Errorf("the metric has %g refused hosts, expected 3", actual)
		}
		c.waitForRoster(2)

		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(1).submit(edge.seal(firstEpoch, 10), accepted)
		joined.connect(1).submit(joined.seal(firstEpoch, 200), accepted)
		c.expectCount(firstEpoch, 210, newRefusedGap("rejoining"), newRefusedGap("removed"), newRefusedGap("revoked"))

		// The record of a refusal is no credential.
		impostor := &testEdge{cluster: c, Credential: joined.Credential}
		impostor.EdgeID, impostor.Token = joined.EdgeID+1, "token-rejoining"
		if _, err := impostor.tryStream(second); status.Code(err) != codes.Unauthenticated {
			t.Errorf("a stream of a refused host gives %v, expected a refused credential", err)
		}

		// The host has lost its first date, which the cluster has not.
		first.join(replacement, "rejoining", firstEpoch+1)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"removed"}))
		must(second.client.Roster(t.Context()))
		second.expectRefusal(usedUp, "removed")
		c.waitForHosts("refused revoked", "ignored stranger")
		must(first.client.RevokeJoinToken(t.Context(), "fra", false))
		second.expectRefusal(usedUp, "late")
		c.waitForHosts("refused revoked", "refused late", "ignored stranger")
		must(first.client.RevokeJoinToken(t.Context(), "fra", true))
		c.waitForHosts("ignored stranger")
		second.expectRefusal(usedUp, "revoked")
		c.waitForHosts("ignored revoked", "ignored stranger")
		for _, node := range c.nodes {
			missing := must(node.queryPort(firstEpoch)).Coverage.Missing
			if len(missing) != 2 || !slices.Contains(missing, newRefusedGap("removed")) || !slices.Contains(missing, newGap("rejoining", traffic.ReasonNoSummary)) {
				t.Errorf("%s misses %v, expected the removed and the rejoining host", node.config.Name, missing)
			}
		}
	})
}

func TestHostThatStopsWhileItsJoinIsPendingStaysKnown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-0")
		edge := first.enroll("fra-1")[0]
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-0"}))
		token := first.createJoinToken("fra", 10)
		c.waitForRoster(1)
		first.stop()
		c.endEpoch(firstEpoch-1, midEpoch)
		for _, name := range []string{"crashed", "left"} {
			if _, err := second.tryJoin(token, name, firstEpoch); status.Code(err) != codes.Unavailable {
				t.Fatalf("a join without the first shard gives %v, expected Unavailable", err)
			}
		}
		must(second.sendJoin(token, &ingestpb.JoinRequest{Name: "left", FirstEpoch: int64(firstEpoch), HasEnded: true}))
		second.stop()
		second.start()
		testkit.WaitUntil(t, func() error {
			status, err := second.client.Status(t.Context())
			if hosts := status.UnenrolledHosts; err == nil && (len(hosts) != 2 || hosts[0].State != api.HostPending) {
				err = fmt.Errorf("after a restart the hosts are %v, expected two that are pending", hosts)
			}
			return err
		})

		first.start()
		c.waitUntilReady()
		c.waitForHosts()
		stream := edge.connect(1)
		for epoch := firstEpoch; epoch <= firstEpoch+1; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edge.seal(epoch, 10), accepted)
		}
		if missing := must(first.queryPort(firstEpoch)).Coverage.Missing; len(missing) != 2 {
			t.Errorf("the epoch of the joins misses %v, expected both hosts", missing)
		}
		c.expectCount(firstEpoch+1, 10, newGap("crashed", traffic.ReasonNoSummary))
	})
}

func TestCoordinatorDatesJoinAndLeave(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 10)
		stream := edge.connect(0)
		for epoch := firstEpoch; epoch < firstEpoch+3; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edge.seal(epoch, 10), accepted)
		}
		host := must(node.sendJoin(token, &ingestpb.JoinRequest{Name: "from-1970", FirstEpoch: 3, AgeMilliseconds: 10_000, IsAgeExact: true}))
		c.expectCount(firstEpoch+1, 10)
		testkit.RequireNoError(t, host.tryLeave(node, 0))
		if roster := must(node.client.Roster(t.Context())); len(roster) != 1 {
			t.Errorf("after the first shard has acknowledged a leave, the roster is %+v, expected one edge", roster)
		}
		for epoch := firstEpoch + 3; epoch <= firstEpoch+4; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edge.seal(epoch, 10), accepted)
		}
		c.expectCount(firstEpoch+2, 10, newGap("from-1970", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+3, 10, newGap("from-1970", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+4, 10)
	})
}

// An unreachable shard may have refused a host, but a used-up token enrolls none under any name.
func TestUsedUpTokenLeavesOnlyWiderScopesUnconfirmed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-1", "ams-2")
		first.enroll("fra-1")
		first.join(first.createJoinToken("fra", 1), "fra-2", firstEpoch)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-2", "fra-1", "fra-2"}))
		second.stop()
		c.endEpoch(firstEpoch, midEpoch)
		if answer := must(first.queryPort(firstEpoch)); !answer.Coverage.IsRosterUnconfirmed {
			t.Errorf("the fleet has the coverage %+v, expected an unconfirmed roster", answer.Coverage)
		}
		request := query.Request{Epoch: new(firstEpoch), Edge: "ams-2", Dimension: traffic.DstPort, Keys: []string{"443"}}
		if answer, err := first.client.Query(t.Context(), request); err == nil {
			t.Errorf("a removed edge has the coverage %+v, expected a refusal", answer.Coverage)
		}
	})
}

// Only the holder of a removed edge's token learns of the removal.
func TestRemovedEdgeIsToldSoAndListed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		token := node.createJoinToken("fra", 10)
		edge := node.join(token, "host", firstEpoch)
		c.endEpoch(firstEpoch-1, midEpoch)
		stream := edge.connect(0)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"host"}))
		var endErr error
		for endErr == nil {
			_, endErr = stream.Recv()
		}
		c.endEpoch(firstEpoch+1, midEpoch)
		_, streamErr := edge.tryStream(node)
		_, joinErr := node.tryJoin(token, "host", firstEpoch)
		for expected, errs := range map[time.Duration][]error{0: {endErr}, traffic.EpochDuration + midEpoch: {streamErr, joinErr}} {
			for _, err := range errs {
				if removal, isRemoval := credential.ParseRemoval(status.Convert(err).Message()); !isRemoval || removal != (credential.Removal{Age: expected}) {
					t.Errorf("the removed edge gets %v, expected a removal %s ago", err, expected)
				}
			}
		}
		c.waitForHosts("ignored host")
		edge.Token = "rotated"
		_, err := edge.tryStream(node)
		if _, isRemoval := credential.ParseRemoval(status.Convert(err).Message()); isRemoval || status.Code(err) != codes.Unauthenticated {
			t.Errorf("another token gets %v, expected only a refusal", err)
		}
		node.join(token, "other", firstEpoch+2)
		node.enroll("host")
		c.waitForHosts()
	})
}

func TestEndedJoinCoversOnlyItsEpochCount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 10)
		stream := edge.connect(0)
		for epoch := firstEpoch; epoch <= firstEpoch+2; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edge.seal(epoch, 10), accepted)
		}
		must(node.sendJoin(token, &ingestpb.JoinRequest{Name: "clone", FirstEpoch: int64(firstEpoch + 1), HasEnded: true, EpochCount: 1}))
		c.waitForHosts()
		c.expectCount(firstEpoch, 10)
		c.expectCount(firstEpoch+1, 10, newGap("clone", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+2, 10)
	})
}

func TestEndedJoinOmitsEpochsInWhichItsRemovedEdgeIsMissing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "web")
		token := node.createJoinToken("fra", 10)
		stream := edges[0].connect(0)
		for epoch := firstEpoch; epoch <= firstEpoch+2; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edges[0].seal(epoch, 10), accepted)
			if epoch == firstEpoch+1 {
				edges[1].connect(0).submit(edges[1].seal(epoch, 5), accepted)
			}
		}
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"web"}))
		for name, epochCount := range map[string]uint32{"crashed": 1, "clone": 3} {
			must(node.sendJoin(token, &ingestpb.JoinRequest{
				Name: name, FirstEpoch: int64(firstEpoch), HasEnded: true, EpochCount: epochCount, RemovedEdgeId: uint32(edges[1].EdgeID),
			}))
		}
		c.waitForHosts()
		c.expectCount(firstEpoch, 10, newGap("web", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+1, 15, newGap("clone", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+2, 10, newGap("web", traffic.ReasonNoSummary))
	})
}

func TestEndedJoinWeighsAsTheLoadThatItStates(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 10)
		const lastEpoch = firstEpoch + 11
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edge.connect(0).submit(edge.seal(epoch, 10), accepted)
		}
		node.waitUntilExpired(firstEpoch + 5)
		sealed := must(summary.Parse(edge.seal(firstEpoch, 990)))
		must(node.sendJoin(token, &ingestpb.JoinRequest{
			Name: "lost", FirstEpoch: int64(firstEpoch), HasEnded: true, EpochCount: 12,
			Loads: []*ingestpb.EpochLoad{{PacketCount: sealed.PacketCount, ByteCount: sealed.ByteCount}},
		}))
		c.waitForHosts()
		for range 2 {
			node.expectOnePercent(query.Request{Start: firstEpoch.Start(), End: (firstEpoch + 5).End()})
			node.expectOnePercent(query.Request{Epoch: new(lastEpoch)})
			node.stop()
			node.start()
			c.waitUntilReady()
		}
	})
}

func TestPointLacksAPendingJoinOnlyWhileItIsUnconfirmed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-0")
		edges := first.enroll("fra-1", "fra-2")
		token := first.createJoinToken("fra", 10)
		c.waitForRoster(3)
		const lastEpoch = firstEpoch + 5
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			c.endEpoch(epoch, 6*time.Second)
			for _, edge := range edges {
				edge.connect(1).submit(edge.seal(epoch, 10), accepted)
			}
		}
		expectPoint := func(expectedCount int, isUnconfirmed bool) {
			t.Helper()
			testkit.WaitUntil(t, func() error {
				series, err := second.client.Series(t.Context(), url.Values{
					"dimension": {"customer"}, "region": {"fra"}, "step": {"1m"},
					"start": {firstEpoch.Start().Format(time.RFC3339)}, "end": {lastEpoch.End().Format(time.RFC3339)},
				})
				if points := series.Points; err == nil && (len(points) != 1 || points[0].ExpectedCount != expectedCount || points[0].CoveredCount != 12 ||
					points[0].IsRosterUnconfirmed != isUnconfirmed || points[0].Partial != (isUnconfirmed || expectedCount > 12)) {
					err = fmt.Errorf("the points are %+v, expected 12 of %d edge-epochs and roster_unconfirmed %t", points, expectedCount, isUnconfirmed)
				}
				return err
			})
		}
		expectPoint(12, false)
		first.stop()
		testkit.RequireNoError(t, edges[1].tryLeave(second, lastEpoch))
		if _, err := second.tryJoin(token, "new", lastEpoch); status.Code(err) != codes.Unavailable {
			t.Fatalf("a join without the first shard gives %v, expected Unavailable", err)
		}
		expectPoint(12, true)
		first.start()
		expectPoint(13, false)
	})
}

func TestSummaryInTheEpochOfAnEarlierEdgeOfItsNameIsNotHeld(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		token := node.createJoinToken("fra", 10)
		node.enroll("web")
		c.endEpoch(firstEpoch-1, midEpoch)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"web"}))
		c.endEpoch(firstEpoch, midEpoch)
		rejoined := node.join(token, "web", firstEpoch+1)
		rejoined.connect(0).backfill(rejoined.seal(firstEpoch, 7), expired)
	})
}

func TestJoinDoesNotOvertakeItsFailedStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-0")
		first.enroll("fra-1")
		token := first.createJoinToken("fra", 100)
		c.waitForRoster(2)
		first.stop()
		c.endEpoch(firstEpoch-1, midEpoch)
		var requests []*ingestpb.JoinRequest
		for index := range 20 {
			name := fmt.Sprint("host-", index)
			ctx, ingest := (&testEdge{cluster: c, Credential: credential.Credential{Authority: token.Authority}}).dial(second)
			request := &ingestpb.JoinRequest{JoinToken: token.Token, Name: name, HostId: pki.HashToken(name), FirstEpoch: int64(firstEpoch)}
			if _, err := ingest.Join(ctx, request); status.Code(err) != codes.Unavailable {
				t.Fatalf("a failed start without the first shard gives %v, expected Unavailable", err)
			}
			requests = append(requests, request)
		}
		first.start()
		var hosts sync.WaitGroup
		for _, request := range requests {
			hosts.Go(func() {
				for _, err := second.sendJoin(token, request); status.Code(err) == codes.Unavailable; _, err = second.sendJoin(token, request) {
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		hosts.Wait()
		c.waitForRoster(2 + len(requests))
		c.waitForHosts()
	})
}
