package coordinator_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// moveRegion returns once every running node has the move, which must start in expectedEpoch.
func (n *testNode) moveRegion(region string, shard int, expectedEpoch traffic.Epoch) {
	t := n.cluster.t
	t.Helper()
	moved := must(n.client.MoveRegions(t.Context(), []string{region}, shard))[0]
	if moved.Shard != shard || moved.FirstEpoch != expectedEpoch || moved.MovingTo != nil {
		t.Fatalf("the region is %+v, expected shard %d from epoch %d", moved, shard, expectedEpoch)
	}
	for _, node := range n.cluster.listRunningNodes() {
		if regions := must(node.client.ListRegions(t.Context())); !slices.Contains(regions, moved) {
			t.Fatalf("%s lists %+v, expected %+v", node.config.Name, regions, moved)
		}
	}
}

func TestEitherShardTakesSummariesAcrossAMoveAndBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 3, 1)
		node := c.nodes[4]
		edges := node.enroll("ams-1", "fra-1")
		edge := edges[1]
		token := node.createJoinToken("fra", 1)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"ams-1"}))
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(1).submit(edge.seal(firstEpoch, 1), accepted)
		node.moveRegion("fra", 2, firstEpoch+2)
		node.moveRegion("fra", 2, firstEpoch+2)
		node.moveRegion("fra", 1, firstEpoch+3)
		node.moveRegion("fra", 2, firstEpoch+4)

		c.endEpoch(firstEpoch+4, midEpoch)
		for index, shard := range []int{2, 1, 2, 1} { // none is the owner
			epoch := firstEpoch + 1 + traffic.Epoch(index)
			edge.connect(shard).backfill(edge.seal(epoch, 2<<index), accepted)
			edge.connect(3-shard).backfill(edge.seal(epoch, 2<<index), duplicate)
			c.expectCount(epoch, float64(int(2)<<index))
		}
		c.waitForCompleteRange(firstEpoch+4, 31)
		if answer := node.queryRange(firstEpoch, firstEpoch+4, query.Request{Region: "fra"}); answer.Total != 31 || answer.Partial || answer.Coverage.ExpectedCount != 1 {
			t.Errorf("the region's range has %g packets and the coverage %+v, expected 31 of one edge", answer.Total, answer.Coverage)
		}

		redirection := edge.connect(1).firstMessage
		if newAddress := node.config.Ingest.Address(); redirection.GetLeadership().GetTerm() != 0 || !slices.Contains(redirection.GetConfiguration().GetCoordinatorAddresses(), newAddress) {
			t.Errorf("the old shard sends %v, expected term 0 and the address %s", redirection, newAddress)
		}
		c.endEpoch(firstEpoch+100, midEpoch)
		for number, expected := range map[int][]string{
			0: {node.config.Ingest.Address(), c.nodes[0].config.Ingest.Address()},
			2: {node.config.Ingest.Address()},
		} {
			if addresses := edge.connect(number).firstMessage.GetConfiguration().GetCoordinatorAddresses(); !slices.Equal(addresses, expected) {
				t.Errorf("after the window of pulls shard %d sends the edge to %v, expected %v", number, addresses, expected)
			}
		}
		if joined := c.nodes[1].join(token, "joined", firstEpoch+101); !slices.Equal(joined.Coordinators, []string{node.config.Ingest.Address()}) {
			t.Errorf("a host with the old token is sent to %v, expected the new shard", joined.Coordinators)
		}
		if err := edge.tryLeave(c.nodes[1], firstEpoch+5); err == nil {
			t.Error("the old shard accepts a leave after an epoch without a summary")
		}
		testkit.RequireNoError(t, edge.tryLeave(c.nodes[1], firstEpoch+4))
	})
}

func TestMoveIsAbortedWithoutEitherShard(t *testing.T) {
	for _, stopped := range []int{1, 2} {
		runSubtestInVirtualTime(t, fmt.Sprint("shard ", stopped), func(t *testing.T) {
			c := startCluster(t, 0, 1, 1, 1)
			node := c.nodes[0]
			edge := node.enroll("ams-1", "fra-1")[1]
			testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"ams-1"}))
			c.nodes[stopped].stop()
			for _, test := range []struct {
				region   string
				shard    int
				expected error
			}{{"fra", 2, errortype.ErrConflict}, {"fra", 3, errortype.ErrConflict}, {"fra", -1, query.ErrBadRequest}, {"lhr", 2, query.ErrNotFound}} {
				if _, err := node.client.MoveRegions(t.Context(), []string{test.region}, test.shard); !errors.Is(err, test.expected) {
					t.Errorf("a move of %s to shard %d gives %v, expected %v", test.region, test.shard, err, test.expected)
				}
			}
			c.nodes[stopped].start()
			c.waitUntilReady()
			c.endEpoch(firstEpoch, midEpoch)
			edge.connect(1).submitUntil(edge.seal(firstEpoch, 1), accepted)
			c.expectCount(firstEpoch, 1)
		})
	}
}

// The backup predates the move. The shards that know of it are down when the restored one starts.
func TestRestoredShardAcknowledgesNothingUntilItKnowsTheMoves(t *testing.T) {
	for restored := range 2 {
		runSubtestInVirtualTime(t, fmt.Sprint("shard ", restored), func(t *testing.T) {
			c := startCluster(t, time.Hour, 1, 1)
			old, other := c.nodes[restored], c.nodes[1-restored]
			edges := old.enroll("ams-1", "fra-1")
			edge := edges[restored]
			testkit.RequireNoError(t, old.client.RemoveEdges(t.Context(), []string{edges[1-restored].Edge}))
			c.waitForRoster(1)
			restore := old.takeBackup()
			old.moveRegion(edge.Region, 1-restored, firstEpoch)
			c.endEpoch(firstEpoch, midEpoch)
			edge.connect(1-restored).submit(edge.seal(firstEpoch, 1), accepted)
			other.stop()
			restore()

			stream := must(edge.tryStream(old))
			for range 8 {
				stream.submit(edge.seal(firstEpoch, 1), retry)
				time.Sleep(500 * time.Millisecond)
			}
			other.start()
			c.activate()
			must(old.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
			stream.submitUntil(edge.seal(firstEpoch, 1), duplicate)
			c.waitForCompleteRange(firstEpoch, 1)
		})
	}
}

// The backup predates the second shard, which can call the restored one, and not be called by it.
func TestRestoredShardWaitsForAShardThatItCannotCopyFrom(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		first := c.nodes[0]
		edge := first.enroll("fra-1")[0]
		var backup bytes.Buffer
		testkit.RequireNoError(t, replica.Backup(t.Context(), first.loadReplicaConfig(), &backup))
		c.startNodes(must(provision.AddShard(c.directory, describeShard(t, 1, 1))))
		testkit.WaitUntil(t, func() error {
			_, err := first.client.MoveRegions(t.Context(), []string{"fra"}, 1)
			return err
		})
		c.endEpoch(firstEpoch, midEpoch)
		first.stop()
		testkit.RequireNoError(t, os.RemoveAll(first.config.DataDirectory))
		testkit.RequireNoError(t, replica.Restore(first.config.DataDirectory, first.config.Name, &backup, time.Now()))
		first.config.AddressOverrides = map[string]string{c.nodes[1].config.Peer.Address(): describeShard(t, 2, 1)[0].Peer.Address()}
		first.start()
		first.waitUntilCopy()
		stream := must(edge.tryStream(first))
		for range 10 {
			stream.submit(edge.seal(firstEpoch, 1), retry)
			time.Sleep(500 * time.Millisecond)
		}
	})
}

// readPlanVersion returns the version of the first plan that shard sends on a new stream.
func (e *testEdge) readPlanVersion(shard int) allocator.Version {
	stream := e.connect(shard)
	message := stream.firstMessage
	if len(message.GetPlan()) == 0 {
		message = stream.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool { return len(message.GetPlan()) > 0 })
	}
	_, version, err := allocator.DecodePlan(message.GetPlan())
	testkit.RequireNoError(e.cluster.t, err)
	return version
}

// Every shard is restored to a backup that predates a move, and the second shard's other members start late with their old data.
func TestMoveThatEveryShardHasLostStaysLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 3)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		c.waitForRoster(1)
		restoreFirst, restoreSecond := node.takeBackup(), c.nodes[1].takeBackup()
		node.moveRegion("fra", 1, firstEpoch)
		lostVersion := edge.readPlanVersion(1)
		for _, running := range c.nodes {
			running.stop()
		}
		restoreFirst()
		restoreSecond()
		c.activate()
		c.endEpoch(firstEpoch, midEpoch)
		// No shard knows the revocations since the backups.
		for stream, start := edge.connect(0), time.Now(); time.Since(start) < 3*time.Second; time.Sleep(500 * time.Millisecond) {
			stream.submit(edge.seal(firstEpoch, 1), retry)
		}
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		edge.connect(0).submitUntil(edge.seal(firstEpoch, 1), accepted)

		c.nodes[2].start()
		c.nodes[3].start()
		c.waitUntilReady()
		if region := must(node.client.ListRegions(t.Context()))[0]; region.Shard != 0 {
			t.Errorf("the region is %+v, expected shard 0, which has acknowledged its summary", region)
		}
		c.expectCount(firstEpoch, 1)
		testkit.WaitUntil(t, func() error {
			if version := edge.readPlanVersion(0); version.Compare(lostVersion) <= 0 {
				return fmt.Errorf("the plan has version %+v, expected one above %+v", version, lostVersion)
			}
			return nil
		})
	})
}

// waitForLoad returns once the planner of the edge's shard has a load of it.
func (n *testNode) waitForLoad(edge *testEdge) {
	t := n.cluster.t
	testkit.WaitUntil(t, func() error {
		explanation, err := n.client.Explain(t.Context(), traffic.Ingress, edge.Edge)
		if err == nil && !explanation.HasData {
			err = errors.New("the new shard has no load of the edge")
		}
		return err
	})
}

// The old shard's Raft term is the higher one, and the edge would ignore a plan with a lower version.
func TestNewShardPlansFromTheLoadsOfTheOld(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		for range 2 {
			node.stop()
			node.start()
			c.waitUntilReady()
		}
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 50_000), accepted)
		node.waitUntilPlanned(edge)
		oldVersion := edge.readPlanVersion(0)
		node.moveRegion("fra", 1, firstEpoch+2)
		c.endEpoch(firstEpoch+1, midEpoch)
		node.waitForLoad(edge)
		node.waitUntilPlanned(edge)
		if newVersion := edge.readPlanVersion(1); newVersion.Compare(oldVersion) <= 0 {
			t.Errorf("the new shard's plan has version %+v, expected one above %+v", newVersion, oldVersion)
		}
	})
}

func TestAlertsAndTheFleetViewFollowAMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		regionRule, edgeRule := httpsRule, httpsRule
		regionRule.Name, regionRule.Region = "region", "fra"
		edgeRule.Name, edgeRule.Edge = "edge", "fra-1"
		must(node.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule, regionRule, edgeRule}}))
		for index, shard := range []int{0, 0, 1, 1} {
			epoch := firstEpoch + traffic.Epoch(index)
			c.endEpoch(epoch, midEpoch)
			edge.connect(shard).submit(edge.seal(epoch, 1000+index), accepted)
			testkit.WaitUntil(t, func() error {
				state := must(node.client.Alerts(t.Context()))
				isInterrupted := func(current alert.Alert) bool { return current.Resolution != "" || current.Partial }
				if len(state.Alerts) != 3 || slices.ContainsFunc(state.Alerts, isInterrupted) || state.Evaluations[regionRule.Name].Epoch != epoch {
					return fmt.Errorf("in epoch %d the state is %+v, expected three alerts that keep firing", epoch, state)
				}
				return nil
			})
			if index == 0 {
				node.moveRegion("fra", 1, firstEpoch+2)
			}
		}
		for index := range 4 {
			view := must(c.nodes[index%2].client.Fleet(t.Context(), url.Values{"epoch": {fmt.Sprint(int64(firstEpoch) + int64(index))}, "region": {"fra"}}))
			if len(view.Edges) != 1 || view.Edges[0].Packets != uint64(1000+index) || len(view.Regions) != 1 || view.Regions[0].Partial {
				t.Errorf("the fleet view of epoch %d is %+v, expected one complete region with %d packets", index, view, 1000+index)
			}
		}
	})
}

func TestMissingEdgeKeepsItsLoadAcrossAMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 900), accepted)
		node.moveRegion("fra", 1, firstEpoch+2)
		c.endEpoch(firstEpoch+1, midEpoch)
		node.waitForLoad(edges[0])
		c.endEpoch(firstEpoch+2, midEpoch)
		edges[1].connect(1).submitUntil(edges[1].seal(firstEpoch+2, 100), accepted)
		testkit.WaitUntil(t, func() error {
			answer, err := node.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch + 2), Dimension: traffic.DstPort})
			if err == nil && answer.Coverage.EstimatedTrafficShare != 0.1 {
				err = fmt.Errorf("the estimated traffic share is %g, expected 0.1", answer.Coverage.EstimatedTrafficShare)
			}
			return err
		})
	})
}
