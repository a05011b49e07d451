package coordinator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// createJoinToken returns a token that is named after its region, and expires in an hour.
func (n *testNode) createJoinToken(region string, maxJoinCount int) credential.JoinToken {
	t := n.cluster.t
	path := filepath.Join(t.TempDir(), "token.yaml")
	limits := api.JoinTokenLimits{Name: region, Region: region, MaxJoinCount: maxJoinCount, ExpiresAt: firstEpoch.Start().Add(time.Hour)}
	_, err := n.client.CreateJoinToken(t.Context(), limits, path)
	testkit.RequireNoError(t, err)
	return must(credential.LoadJoinToken(path))
}

// tryJoin sends one request, with the edge token "token-" + name.
func (n *testNode) tryJoin(token credential.JoinToken, name string, epoch traffic.Epoch) (*testEdge, error) {
	return n.sendJoin(token, &ingestpb.JoinRequest{Name: name, FirstEpoch: int64(epoch)})
}

// sendJoin is tryJoin for a request that lacks only its tokens.
func (n *testNode) sendJoin(token credential.JoinToken, request *ingestpb.JoinRequest) (*testEdge, error) {
	edge := &testEdge{cluster: n.cluster, Credential: credential.Credential{Edge: request.Name, Token: "token-" + request.Name, Authority: token.Authority}}
	ctx, ingest := edge.dial(n)
	request.JoinToken = token.Token
	request.TokenHash = pki.HashToken(edge.Token)
	reply, err := ingest.Join(ctx, request)
	edge.EdgeID = traffic.EdgeID(reply.GetEdgeId())
	edge.Coordinators = reply.GetCoordinatorAddresses()
	return edge, err
}

func (n *testNode) join(token credential.JoinToken, name string, epoch traffic.Epoch) (edge *testEdge) {
	n.cluster.t.Helper()
	testkit.WaitUntil(n.cluster.t, func() (err error) {
		edge, err = n.tryJoin(token, name, epoch)
		return err
	})
	return edge
}

func (e *testEdge) tryLeave(node *testNode, lastEpoch traffic.Epoch) error {
	ctx, ingest := e.dial(node)
	_, err := ingest.Leave(ctx, &ingestpb.LeaveRequest{LastEpoch: int64(lastEpoch)})
	return err
}

// waitForRoster waits until every running node lists edgeCount edges.
func (c *testCluster) waitForRoster(edgeCount int) {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			roster, rosterErr := node.client.Roster(c.t.Context())
			regions, err := node.client.ListRegions(c.t.Context())
			expectedCount := 0 // It includes the edges whose removal is pending.
			for _, region := range regions {
				expectedCount += region.EdgeCount
			}
			if err = errors.Join(rosterErr, err); err == nil && (len(roster) != edgeCount || expectedCount != edgeCount) {
				err = fmt.Errorf("%s lists %d edges and expects %d, expected %d", node.config.Name, len(roster), expectedCount, edgeCount)
			}
			return err
		})
	}
}

// waitForCompleteRange waits until every running node has a complete, exact count of port 443 from firstEpoch to last.
func (c *testCluster) waitForCompleteRange(last traffic.Epoch, expectedCount float64) {
	c.t.Helper()
	for _, node := range c.listRunningNodes() {
		testkit.WaitUntil(c.t, func() error {
			answer, err := node.client.Query(c.t.Context(), query.Request{Start: firstEpoch.Start(), End: last.End(), Dimension: traffic.DstPort, Keys: []string{"443"}})
			if err == nil && (answer.Partial || answer.Results[0].Estimate != expectedCount) {
				err = fmt.Errorf("%s counts %+v with coverage %+v, expected a complete %g", node.config.Name, answer.Results[0], answer.Coverage, expectedCount)
			}
			return err
		})
	}
}

func TestJoinCountHoldsUnderConcurrencyAndFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const maxJoinCount, hostCount = 12, 30
		c := startCluster(t, time.Hour, 3)
		token := c.nodes[0].createJoinToken("fra", maxJoinCount)
		leader := c.findLeader(0)
		var mutex sync.Mutex
		joinedIDs := map[string]traffic.EdgeID{}
		hasJoined := make(chan struct{}, hostCount*len(c.nodes))
		var hosts sync.WaitGroup
		for index := range hostCount * len(c.nodes) {
			hosts.Go(func() {
				name := fmt.Sprint("host-", index/len(c.nodes))
				for attempt := index; t.Context().Err() == nil; attempt++ {
					edge, err := c.nodes[attempt%len(c.nodes)].tryJoin(token, name, firstEpoch)
					if err != nil && !strings.Contains(err.Error(), "its limit of 12 edges") {
						time.Sleep(20 * time.Millisecond)
						continue
					}
					mutex.Lock()
					defer mutex.Unlock()
					if earlierID, exists := joinedIDs[name]; err == nil && exists && earlierID != edge.EdgeID {
						t.Errorf("%s joined as %d and as %d", name, earlierID, edge.EdgeID)
					} else if err == nil {
						joinedIDs[name] = edge.EdgeID
						hasJoined <- struct{}{}
					}
					return
				}
			})
		}
		<-hasJoined
		leader.stop()
		hosts.Wait()
		c.waitForRoster(maxJoinCount)
		survivor := c.findLeader(0)
		for name, id := range joinedIDs {
			if repeated := survivor.join(token, name, firstEpoch); repeated.EdgeID != id {
				t.Errorf("a repeated join of %s gives ID %d, expected %d", name, repeated.EdgeID, id)
			}
		}
		if tokens := must(survivor.client.ListJoinTokens(t.Context())); len(joinedIDs) != maxJoinCount || tokens[0].JoinCount != maxJoinCount {
			t.Errorf("%d hosts joined and the tokens are %+v, expected %d joins", len(joinedIDs), tokens, maxJoinCount)
		}
	})
}

func TestJoinTokenOnlyEnrolls(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		existing := node.enroll("ams-1")[0]
		token := node.createJoinToken("fra", 10)
		expiring := node.createJoinToken("lhr", 10)
		expectRefusal := func(token credential.JoinToken, name, cause string) {
			t.Helper()
			if _, err := node.tryJoin(token, name, firstEpoch); status.Code(err) != codes.PermissionDenied || !strings.Contains(err.Error(), cause) {
				t.Errorf("the join of %s gives %v, expected a refusal with %q", name, err, cause)
			}
		}
		expectRefusal(token, "ams-1", "another edge is enrolled")
		expectRefusal(token, "ams-1 ", "can be mistaken for another")
		expectRefusal(token, "../a", "must start with a letter")
		expectRefusal(credential.JoinToken{Token: existing.Token, Authority: token.Authority}, "a", "not one of this cluster's")

		holder := newClient(client.Config{URLs: []string{node.config.APIURL()}, Token: token.Token})
		defer holder.Close()
		joinTokenEdge := &testEdge{cluster: c, Credential: existing.Credential}
		joinTokenEdge.Token = token.Token
		_, streamErr := joinTokenEdge.tryStream(node)
		_, listErr := holder.ListJoinTokens(t.Context())
		for call, err := range map[string]error{
			"report": streamErr, "leave": joinTokenEdge.tryLeave(node, firstEpoch), "list": listErr, "remove": holder.RemoveEdges(t.Context(), []string{"ams-1"}),
		} {
			if err == nil || status.Code(err) != codes.Unauthenticated && !strings.Contains(err.Error(), "not this cluster's") {
				t.Errorf("%s with a join token gives %v, expected a refused credential", call, err)
			}
		}

		// A host cannot make the epochs before its token partial.
		joined := node.join(token, "a", 1)
		if _, err := node.queryPort(firstEpoch - 2); err == nil || !strings.Contains(err.Error(), "no edge was enrolled") {
			t.Errorf("the epoch before the token gives %v, expected no edge", err)
		}
		if roster := must(node.client.Roster(t.Context())); roster[1].Region != "fra" {
			t.Errorf("the roster is %v, expected the new edge in the token's region", roster)
		}
		must(node.client.RevokeJoinToken(t.Context(), "fra", true))
		expectRefusal(token, "b", "revoked")
		joined.connect(0)

		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"a"}))
		expectRefusal(expiring, "a", "its credential is revoked")
		c.endEpoch(firstEpoch+360, 0)
		expectRefusal(expiring, "b", "expired")
	})
}

func TestJoinAndLeaveWhileFirstShardIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("ams-0")
		edges := first.enroll("fra-1", "fra-2")
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-0"}))
		token := first.createJoinToken("fra", 10)
		c.waitForRoster(2)
		staying := edges[0].connect(1)
		leaving := edges[1].connect(1)
		first.stop()

		c.endEpoch(firstEpoch, time.Second)
		staying.submit(edges[0].seal(firstEpoch, 10), accepted)
		if err := edges[1].tryLeave(second, firstEpoch); status.Code(err) != codes.FailedPrecondition {
			t.Fatalf("a leave before its summary gives %v, expected a refusal", err)
		}
		leaving.submit(edges[1].seal(firstEpoch, 200), accepted)
		testkit.RequireNoError(t, edges[1].tryLeave(second, firstEpoch))
		for epoch := firstEpoch + 1; epoch <= firstEpoch+2; epoch++ {
			c.endEpoch(epoch, 6*time.Second)
			staying.submit(edges[0].seal(epoch, 10), accepted)
		}
		if answer := must(second.queryPort(firstEpoch + 1)); len(answer.Coverage.Missing) != 1 {
			t.Errorf("before the first shard has the leave, the coverage is %+v, expected fra-2 missing", answer.Coverage)
		}
		if _, err := second.tryJoin(token, "fra-3", firstEpoch+2); status.Code(err) != codes.Unavailable {
			t.Fatalf("a join without the first shard gives %v, expected Unavailable", err)
		}
		if answer := must(second.queryPort(firstEpoch + 2)); !answer.Coverage.IsRosterUnconfirmed {
			t.Errorf("while a host waits to join, the coverage is %+v, expected an unconfirmed roster", answer.Coverage)
		}

		// The leave is on disk, and the host is gone.
		second.stop()
		first.start()
		second.start()
		c.waitUntilReady()
		joined := second.join(token, "fra-3", firstEpoch+2)
		c.waitForRoster(2)
		c.expectCount(firstEpoch, 210)
		c.expectCount(firstEpoch+1, 10)
		if answer := must(second.queryPort(firstEpoch + 2)); !strings.Contains(fmt.Sprint(answer.Coverage.Missing), "fra-3") {
			t.Errorf("the late join leaves the coverage %+v, expected fra-3 missing", answer.Coverage)
		}
		joined.connect(1).backfill(joined.seal(firstEpoch+2, 3000), accepted)
		c.expectCount(firstEpoch+2, 3010)
		c.waitForCompleteRange(firstEpoch+2, 3230)
		if err := edges[1].tryLeave(second, firstEpoch); status.Code(err) != codes.Unauthenticated {
			t.Errorf("after the leave, the credential gives %v, expected a refusal", err)
		}
	})
}

// The fleet replaces 5% of its 400 edges a minute, on two shards.
func TestChurnLeavesAnswersComplete(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const edgeCount, epochCount, replacedPerMinute = 400, 6, 20
		c := startCluster(t, time.Hour, 1, 1)
		type host struct {
			*testEdge
			stream *testStream
			shard  int
		}
		var hosts []host
		var tokens []credential.JoinToken
		for number, region := range []string{"ams", "fra"} {
			var names []string
			for index := range edgeCount / 2 {
				names = append(names, fmt.Sprint(region, "-", index))
			}
			for _, edge := range c.nodes[0].enroll(names...) {
				hosts = append(hosts, host{edge, edge.connect(number), number})
			}
			tokens = append(tokens, c.nodes[0].createJoinToken(region, replacedPerMinute))
		}
		c.endEpoch(firstEpoch-1, time.Second)
		totalCount := 0
		replacedCount := 0
		for epoch := firstEpoch; epoch < firstEpoch+epochCount; epoch++ {
			var leaving []host
			for ; replacedCount < int(epoch-firstEpoch+1)*replacedPerMinute/epochCount; replacedCount++ {
				replaced := &hosts[replacedCount*37%edgeCount]
				leaving = append(leaving, *replaced)
				replaced.testEdge = c.nodes[replaced.shard].join(tokens[replaced.shard], fmt.Sprint("new-", replacedCount), epoch)
				replaced.stream = replaced.connect(replaced.shard)
			}
			c.endEpoch(epoch, time.Second)
			var senders sync.WaitGroup
			packetCount := 0
			for _, sender := range append(leaving, hosts...) {
				packetCount += int(sender.EdgeID)
				senders.Go(func() { sender.stream.submit(sender.seal(epoch, int(sender.EdgeID)), accepted) })
			}
			senders.Wait()
			for _, sender := range leaving {
				testkit.RequireNoError(t, sender.tryLeave(c.nodes[sender.shard], epoch))
			}
			c.waitForRoster(edgeCount)
			c.expectCount(epoch, float64(packetCount))
			totalCount += packetCount
		}
		c.waitForCompleteRange(firstEpoch+epochCount-1, float64(totalCount))
	})
}

func TestHistoryOutlastsTheLastEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		c.endEpoch(firstEpoch, time.Second)
		edge.connect(0).submit(edge.seal(firstEpoch, 10), accepted)
		testkit.RequireNoError(t, edge.tryLeave(node, firstEpoch))
		c.waitForRoster(0)
		c.endEpoch(firstEpoch+3, 6*time.Second)
		c.waitForCompleteRange(firstEpoch, 10)
	})
}
