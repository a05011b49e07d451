package coordinator_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// midEpoch is past the reporting deadline, and outside the pauses of planning and backfill.
const midEpoch = 5 * time.Second

func newGap(edge string, reason traffic.Reason) query.Gap {
	return query.Gap{Edge: edge, Reason: reason}
}

func TestSummaryIsCountedOnceAcrossFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edges := c.nodes[1].enroll("fra-1", "fra-2", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		first, second := edges[0].seal(firstEpoch, 100), edges[1].seal(firstEpoch, 20)
		edges[0].connect(0).submit(first, accepted)
		edges[1].connect(0).submit(second, accepted)
		c.expectCount(firstEpoch, 120, newGap("ams-1", traffic.ReasonNoSummary))

		previousLeader := c.findLeader(0)
		previousLeader.stop()
		edges[0].connect(0).submit(first, duplicate)
		edges[2].connect(0).submit(edges[2].seal(firstEpoch, 3), accepted)
		c.expectCount(firstEpoch, 123)

		// The old leader returns with an empty disk, and copies everything.
		if err := os.RemoveAll(previousLeader.config.DataDirectory); err != nil {
			t.Fatal(err)
		}
		previousLeader.start()
		c.waitUntilReady()
		c.expectCount(firstEpoch, 123)

		// The first summary stays counted, and the upper bound has each other one once.
		expectConflict := func(lostCount uint64) {
			t.Helper()
			expected := []query.Gap{{Edge: "fra-2", Reason: traffic.ReasonIdentityConflict, LostPackets: lostCount}}
			for _, node := range c.nodes {
				testkit.WaitUntil(t, func() error {
					answer, err := node.queryPort(firstEpoch)
					if err == nil && (answer.Results[0].Lower != 123 || answer.Results[0].Upper != float64(123+lostCount) || !slices.Equal(answer.Coverage.Degraded, expected)) {
						err = fmt.Errorf("%s answers %+v, expected 123 packets and the degraded edge %+v", node.config.Name, answer, expected)
					}
					return err
				})
			}
		}
		refused := edges[1].seal(firstEpoch, 21)
		edges[1].connect(0).submit(refused, conflict)
		expectConflict(21)
		edges[1].connect(0).submit(refused, conflict)
		edges[1].connect(0).submit(edges[1].seal(firstEpoch, 1000), conflict)
		expectConflict(1021)
		for _, node := range c.nodes {
			node.stop()
		}
		for _, node := range c.nodes {
			node.start()
		}
		c.waitUntilReady()
		edges[1].connect(0).submit(refused, conflict)
		edges[1].connect(0).submit(second, duplicate)
		expectConflict(1021)
	})
}

func TestQueryIsRefusedWithoutQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 7), accepted)
		survivor := c.findLeader(0)
		for _, node := range c.nodes {
			if node != survivor {
				node.stop()
			}
		}
		if answer, err := survivor.queryPort(firstEpoch); !errors.Is(err, query.ErrNoQuorum) {
			t.Errorf("query returned %+v, %v, expected ErrNoQuorum", answer, err)
		}
		testkit.WaitUntil(t, func() error {
			status, err := survivor.client.Status(t.Context())
			if err == nil && (status.Ready || status.Leader != "") {
				err = fmt.Errorf("status is %+v, expected no leader", status)
			}
			return err
		})
	})
}

// expectDefaultEpoch waits, because the end of a merge can change the answer while the clock stands still.
func (n *testNode) expectDefaultEpoch(expected traffic.Epoch) {
	t := n.cluster.t
	t.Helper()
	testkit.WaitUntil(t, func() error {
		if answer := must(n.client.Query(t.Context(), query.Request{Dimension: traffic.DstPort})); answer.Epoch != expected {
			return fmt.Errorf("the default epoch is %d, expected %d", answer.Epoch, expected)
		}
		return nil
	})
}

func TestDefaultEpochDoesNotWaitForDisconnectedEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2", "fra-3")
		streams := []*testStream{edges[0].connect(0), edges[1].connect(0), edges[2].connect(0)}
		submit := func(epoch traffic.Epoch, edgeIndexes ...int) {
			c.endEpoch(epoch, time.Second)
			for _, index := range edgeIndexes {
				streams[index].submit(edges[index].seal(epoch, 1), accepted)
			}
		}
		gap := newGap("fra-3", traffic.ReasonNoSummary)
		submit(firstEpoch, 0, 1, 2)
		// The first epoch that fra-3 misses waits for it, and the second does not.
		submit(firstEpoch+1, 0, 1)
		c.expectCount(firstEpoch+1, 2, gap)
		node.expectDefaultEpoch(firstEpoch)
		submit(firstEpoch+2, 0, 1)
		node.expectDefaultEpoch(firstEpoch + 2)
		c.expectCount(firstEpoch+2, 2, gap)

		// Its late summaries revise the epochs, and never move the default back.
		streams[2].submit(edges[2].seal(firstEpoch+1, 1), accepted)
		c.expectCount(firstEpoch+1, 3)
		node.expectDefaultEpoch(firstEpoch + 2)
		submit(firstEpoch+2, 2)
		c.expectCount(firstEpoch+2, 3)

		// It is awaited again.
		submit(firstEpoch+3, 0, 1)
		c.expectCount(firstEpoch+3, 2, gap)
		node.expectDefaultEpoch(firstEpoch + 2)

		// After an epoch without any summary, the first edge to return does not end the wait.
		submit(firstEpoch+5, 0)
		c.expectCount(firstEpoch+5, 1, newGap("fra-2", traffic.ReasonNoSummary), gap)
		node.expectDefaultEpoch(firstEpoch + 4)
	})
}

func TestDefaultEpochIsCompleteOrPastDeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch+1, time.Second)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch+1, 1), accepted)
		node.expectDefaultEpoch(firstEpoch)
		edges[1].connect(0).submit(edges[1].seal(firstEpoch+1, 1), accepted)
		node.expectDefaultEpoch(firstEpoch + 1)
		c.endEpoch(firstEpoch+2, time.Second)
		node.expectDefaultEpoch(firstEpoch + 1)
		c.endEpoch(firstEpoch+2, midEpoch)
		node.expectDefaultEpoch(firstEpoch + 2)

		for _, epoch := range []traffic.Epoch{0, firstEpoch - 1, firstEpoch + 3} {
			if _, err := node.queryPort(epoch); !errors.Is(err, query.ErrNotFound) {
				t.Errorf("the query of epoch %d returned %v, expected ErrNotFound", epoch, err)
			}
		}
	})
}

func TestLateSummaryCompletesOldEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		streams := []*testStream{edges[0].connect(0), edges[1].connect(0)}
		for epoch := firstEpoch; epoch < firstEpoch+5; epoch++ {
			c.endEpoch(epoch, midEpoch)
			streams[0].submit(edges[0].seal(epoch, 10), accepted)
		}
		c.expectCount(firstEpoch, 10, newGap("fra-2", traffic.ReasonNoSummary))
		before := must(c.nodes[0].queryPort(firstEpoch))
		streams[1].backfill(edges[1].seal(firstEpoch, 5), accepted)
		c.expectCount(firstEpoch, 15)
		if after := must(c.nodes[0].queryPort(firstEpoch)); after.Revision <= before.Revision {
			t.Errorf("revision went from %d to %d, expected it to rise", before.Revision, after.Revision)
		}
		c.nodes[0].waitUntilPlanned(edges[0])
		if edges[0].connect(0).firstMessage.GetPlan() == nil {
			t.Error("a new stream received no plan")
		}
		if explanation, err := c.nodes[0].client.Explain(t.Context(), traffic.Ingress, "fra-2"); err == nil && explanation.HasData {
			t.Errorf("the planner has data from backfill: %+v", explanation)
		}
	})
}

func TestMissingEdgeIsWeightedByItsLastSummary(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		edges[1].connect(0).submit(edges[1].seal(firstEpoch, 90), accepted)
		c.expectCount(firstEpoch, 90, newGap("fra-1", traffic.ReasonNoSummary))
		c.endEpoch(firstEpoch+1, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch+1, 10), accepted)
		answer := must(c.nodes[0].client.Query(t.Context(), query.Request{Dimension: traffic.DstPort, OmitMissing: true}))
		if coverage := answer.Coverage; !answer.Partial || coverage.Missing != nil || coverage.ExpectedCount != 2 || coverage.EstimatedTrafficShare != 0.1 {
			t.Errorf("partial is %t and the coverage %+v, expected a tenth of the traffic and no names", answer.Partial, coverage)
		}
	})
}

func TestSummaryAfterRetentionIsCountedOnlyInHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		stream := edges[0].connect(0)
		for epoch := firstEpoch; epoch < firstEpoch+5; epoch++ {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edges[0].seal(epoch, 10), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if _, err := c.nodes[0].queryPort(firstEpoch + 1); !errors.Is(err, query.ErrNotFound) {
				return fmt.Errorf("the query returned %w, expected ErrNotFound", err)
			}
			return nil
		})
		edges[1].connect(0).backfill(edges[1].seal(firstEpoch+1, 1), accepted)
		testkit.WaitUntil(t, func() error {
			if answer := c.nodes[0].queryRange(firstEpoch, firstEpoch+4, query.Request{}); answer.Total != 51 || answer.Coverage.CoveredEdgeEpochCount != 6 {
				return fmt.Errorf("the range is %+v, expected 51 packets in 6 summaries", answer)
			}
			return nil
		})
		if _, err := c.nodes[0].queryPort(firstEpoch + 1); !errors.Is(err, query.ErrNotFound) {
			t.Errorf("the query of the epoch returned %v, expected ErrNotFound", err)
		}
		c.expectCount(firstEpoch+2, 10, newGap("fra-2", traffic.ReasonNoSummary))
	})
}

func TestLeaderWithWrongClockIsOutvoted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		leader := c.findLeader(0)
		for index, skew := range []time.Duration{365 * 24 * time.Hour, -time.Hour} {
			epoch := firstEpoch + traffic.Epoch(index)
			leader.skew.Store(int64(skew))
			c.endEpoch(epoch, midEpoch)
			stream := edge.connect(0)
			stream.submit(edge.seal(epoch+1, 9), notEnded)
			stream.submit(edge.seal(epoch, 4), accepted)
			if answer := must(leader.client.Query(t.Context(), query.Request{Dimension: traffic.DstPort})); answer.Epoch != epoch || answer.Partial {
				t.Errorf("with a skew of %s, the default answer is %+v, expected the whole of epoch %d", skew, answer, epoch)
			}
		}
		leader.enroll("fra-2")
		c.endEpoch(firstEpoch+3, midEpoch)
		c.expectCount(firstEpoch+2, 0, newGap("fra-1", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+3, 0, newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary))
	})
}

// With a single member, its wrong clock is the shard's.
func TestWrongShardClockDeletesNothingWithinRetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const retainedCount, futureEpoch = 4, firstEpoch + 360
		c := startCluster(t, retainedCount*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		stream := edge.connect(0)
		for _, epoch := range []traffic.Epoch{firstEpoch, firstEpoch + 1, firstEpoch + 2, firstEpoch + 3, futureEpoch} {
			c.endEpoch(epoch, midEpoch)
			stream.submit(edge.seal(epoch, 10), accepted)
		}
		// The first epoch is the fifth newest. Without the guard, the same command would delete the second too.
		testkit.WaitUntil(t, func() error {
			if _, err := node.queryPort(firstEpoch); !errors.Is(err, query.ErrNotFound) {
				return fmt.Errorf("the query returned %w, expected ErrNotFound", err)
			}
			return nil
		})
		c.expectCount(firstEpoch+1, 10)

		// Once the clock is right again, a complete epoch is merged and becomes the default before its deadline.
		c.endEpoch(firstEpoch+4, time.Second)
		mergeCount := node.readMetric("sketchmon_coordinator_merge_seconds_count")
		stream.submit(edge.seal(firstEpoch+4, 20), accepted)
		c.expectCount(firstEpoch+4, 20)
		testkit.WaitUntil(t, func() error {
			if actual := node.readMetric("sketchmon_coordinator_merge_seconds_count"); actual == mergeCount {
				return errors.New("the epoch was not merged in a round")
			}
			if answer := must(node.client.Query(t.Context(), query.Request{Dimension: traffic.DstPort})); answer.Epoch != firstEpoch+4 {
				return fmt.Errorf("the default epoch is %d, expected %d", answer.Epoch, firstEpoch+4)
			}
			return nil
		})
	})
}
