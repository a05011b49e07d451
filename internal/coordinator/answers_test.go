package coordinator_test

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestFleetViewMissesAShardThatHasDeletedTheEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		c.nodes[1].stop()
		c.nodes[1].config.Retention = 3 * traffic.EpochDuration
		c.nodes[1].start()
		c.waitUntilReady()
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		for epoch := firstEpoch; epoch < firstEpoch+5; epoch++ {
			c.endEpoch(epoch, midEpoch)
			for number, edge := range edges {
				edge.connect(number).submitUntil(edge.seal(epoch, 10), accepted)
			}
		}
		c.nodes[1].waitUntilExpired(firstEpoch)
		view := must(c.nodes[0].client.Fleet(t.Context(), url.Values{"epoch": {fmt.Sprint(int64(firstEpoch))}, "epochs": {"1"}}))
		if total := view.Timeline[0]; !total.Partial || total.ExpectedCount != 2 || total.CoveredCount != 1 {
			t.Errorf("the fleet's load is %+v, expected 1 of 2 edges", total)
		}
	})
}

func TestRankingWithADroppedCustomerIsPartial(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		must(node.client.SetCustomers(t.Context(), []byte("10.0.0.0/8,Acme\n")))
		edge := node.enroll("fra-1")[0]
		submitEpoch := func(epoch traffic.Epoch, packetCount int) {
			c.endEpoch(epoch, midEpoch)
			stream := edge.connect(0)
			for _, schema := range stream.firstMessage.GetConfiguration().GetSchemas() {
				if traffic.Epoch(schema.GetFirstEpoch()) <= epoch {
					edge.customerMapDigest = schema.GetCustomerMapDigest()
				}
			}
			stream.submit(edge.seal(epoch, packetCount), accepted)
		}
		submitEpoch(firstEpoch, 5)
		lastEpoch := must(node.client.ChangeCustomers(t.Context(), []byte("11.0.0.0/8,Bolt\n"), api.CustomerMapOptions{IsConfirmed: true})).FirstEpoch
		for epoch := firstEpoch + 1; epoch <= lastEpoch; epoch++ {
			submitEpoch(epoch, 0)
		}
		testkit.WaitUntil(t, func() error {
			answer := must(node.client.Query(t.Context(), query.Request{Dimension: traffic.Customer, Start: firstEpoch.Start(), End: lastEpoch.End()}))
			if !answer.Partial || !slices.Equal(answer.Coverage.UnmappedCustomers, []string{"Acme"}) || len(answer.Coverage.Missing) > 0 {
				return fmt.Errorf("the answer is %+v, expected it to be partial only because Acme is unmapped", answer)
			}
			return nil
		})
	})
}

// expectOnePercent checks the share of the traffic that the count of port 443 covers, in both measures.
func (n *testNode) expectOnePercent(request query.Request) {
	const expected = 0.01
	n.cluster.t.Helper()
	request.Dimension, request.Keys = traffic.DstPort, []string{"443"}
	for _, request.Measure = range []traffic.Measure{traffic.Packets, traffic.Bytes} {
		testkit.WaitUntil(n.cluster.t, func() error {
			answer, err := n.client.Query(n.cluster.t.Context(), request)
			if err == nil && (answer.Coverage.EstimatedTrafficShare != expected || answer.Coverage.IsLoadUnknown) {
				err = fmt.Errorf("the coverage in %s is %+v, expected a known share of %g", request.Measure, answer.Coverage, expected)
			}
			return err
		})
	}
}

func TestLoadOfAMissingEdgeOutlastsItsSummariesAndARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		const lastEpoch = firstEpoch + 7
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			if epoch == lastEpoch {
				node.waitUntilExpired(firstEpoch + 1) // History has then recorded the first gap.
				node.stop()
				node.start()
				c.waitUntilReady()
			}
			if c.endEpoch(epoch, midEpoch); epoch == firstEpoch {
				edges[1].connect(0).submit(edges[1].seal(epoch, 990), accepted)
			}
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
		}
		node.expectOnePercent(query.Request{Epoch: new(lastEpoch)})
	})
}

func TestNewEdgeWeighsAsMuchAsItsLaterLoad(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 10), accepted)
		testkit.WaitUntil(t, func() error {
			if actual := node.queryRange(firstEpoch, firstEpoch, query.Request{}).Coverage; !actual.IsLoadUnknown || actual.CoveredCount != 1 {
				return fmt.Errorf("the coverage is %+v, expected one edge and an unknown load", actual)
			}
			return nil
		})
		c.endEpoch(firstEpoch+3, midEpoch)
		edges[1].connect(0).submit(edges[1].seal(firstEpoch+3, 990), accepted)
		node.expectOnePercent(query.Request{Start: firstEpoch.Start(), End: firstEpoch.End()})
		node.expectOnePercent(query.Request{Epoch: new(firstEpoch)})
	})
}

// The edge is missing in its only epoch on the first shard, and then reports to the second.
func TestMovedEdgeWeighsAsMuchAsItsLoadOnAnotherShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch-1, midEpoch)
		node.moveRegion("fra", 1, firstEpoch+1)
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 10), accepted)
		c.endEpoch(firstEpoch+3, midEpoch)
		edges[1].connect(1).submit(edges[1].seal(firstEpoch+3, 990), accepted)
		node.expectOnePercent(query.Request{Start: firstEpoch.Start(), End: firstEpoch.End()})
	})
}

func (n *testNode) waitUntilExpired(epoch traffic.Epoch) {
	testkit.WaitUntil(n.cluster.t, func() error {
		if _, err := n.queryPort(epoch); !errors.Is(err, query.ErrNotFound) {
			return fmt.Errorf("the query of epoch %d returned %w, expected ErrNotFound", epoch, err)
		}
		return nil
	})
}

func TestConflictAfterTheRetentionMakesRangesPartial(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		for epoch := firstEpoch; epoch < firstEpoch+6; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
			if epoch != firstEpoch+1 {
				edges[1].connect(0).submit(edges[1].seal(epoch, 10), accepted)
			}
		}
		node.waitUntilExpired(firstEpoch)
		for _, edge := range edges {
			edge.connect(0).backfill(edge.seal(firstEpoch, 99), ingestpb.Acknowledgement_OUTCOME_CONFLICT)
		}
		// The conflict of fra-2 must not cancel its gap in another epoch.
		testkit.WaitUntil(t, func() error {
			answer := node.queryRange(firstEpoch, firstEpoch+5, query.Request{})
			actual := answer.Coverage
			if len(actual.Degraded) != 2 || actual.Degraded[0] != (query.Gap{Edge: "fra-1", Reason: traffic.ReasonIdentityConflict, LostPackets: 99, EpochCount: 1}) ||
				answer.Results[0].Upper != answer.Results[0].Lower+2*99 ||
				actual.CoveredEdgeEpochCount != 11 || actual.IsLoadUnknown || math.Abs(actual.EstimatedTrafficShare-110.0/(120+2*99)) > 1e-9 {
				return fmt.Errorf("the coverage is %+v, expected 11 summaries, and 2 conflicts that lower the share", actual)
			}
			return nil
		})
	})
}

// A follower has merged only an epoch in which fra-2 was idle. Its last summary is retained, or has expired.
func TestFollowerWeighsAMissingEdgeByItsLastLoad(t *testing.T) {
	for _, lastEpoch := range []traffic.Epoch{firstEpoch + 7, firstEpoch + 13} {
		runSubtestInVirtualTime(t, fmt.Sprint(int64(lastEpoch-firstEpoch)), func(t *testing.T) {
			c := startCluster(t, 8*traffic.EpochDuration, 3)
			edges := c.nodes[0].enroll("fra-1", "fra-2")
			for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
				c.endEpoch(epoch, midEpoch)
				edges[0].connect(0).submitUntil(edges[0].seal(epoch, 10), accepted)
				switch epoch {
				case firstEpoch:
					edges[1].connect(0).submitUntil(edges[1].seal(epoch, 10), accepted)
				case firstEpoch + 1:
					edges[1].connect(0).submitUntil(edges[1].seal(epoch, 990), accepted)
				case firstEpoch + 5:
					for _, node := range c.nodes {
						must(node.queryPort(firstEpoch))
					}
				}
			}
			for _, node := range c.nodes {
				if lastEpoch > firstEpoch+7 {
					node.waitUntilExpired(firstEpoch + 1)
				}
				node.expectOnePercent(query.Request{Epoch: new(lastEpoch - 4)}) // The leader would answer for a live epoch.
			}
		})
	}
}

// ams-1 is idle on shard 0, and has its last summary on shard 1.
func TestFollowerWeighsAMissingEdgeByItsLoadOnAnotherShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 360*traffic.EpochDuration, 3, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		c.nodes[0].moveRegion("ams", 0, firstEpoch+2)
		c.endEpoch(firstEpoch+2, midEpoch)
		edges[1].connect(0).submitUntil(edges[1].seal(firstEpoch+2, 10), accepted)
		c.nodes[0].moveRegion("ams", 1, firstEpoch+4)
		c.endEpoch(firstEpoch+4, midEpoch)
		edges[1].connect(1).submitUntil(edges[1].seal(firstEpoch+4, 990), accepted)
		c.nodes[0].moveRegion("ams", 0, firstEpoch+6)
		for epoch := firstEpoch + 5; epoch <= firstEpoch+12; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submitUntil(edges[0].seal(epoch, 10), accepted)
		}
		for _, node := range c.nodes {
			node.expectOnePercent(query.Request{Epoch: new(firstEpoch + 8)})
		}
	})
}

// fra-2 is missing in the last epoch of a minute, reports in the next minute, and is removed.
func TestLaterLoadOfARemovedEdgeOutlastsItsSummariesAndARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		minute := history.FindMinute(firstEpoch)
		for epoch := firstEpoch; epoch <= minute.Last+9; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
			if epoch == minute.Last+5 {
				node.waitUntilExpired(minute.Last + 1) // History has then rolled the minute up.
				edges[1].connect(0).submit(edges[1].seal(epoch, 990), accepted)
				testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
			}
		}
		node.waitUntilExpired(minute.Last + 5)
		node.stop()
		node.start()
		c.waitUntilReady()
		node.expectOnePercent(query.Request{Start: firstEpoch.Start(), End: minute.Last.End()})
	})
}

func TestLoadOfARemovedEdgeWithOnlyLateSummariesOutlastsARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		minute := history.FindMinute(firstEpoch)
		for epoch := firstEpoch; epoch <= minute.Last+9; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
		}
		lateEpoch := minute.Last + 2
		node.waitUntilExpired(lateEpoch)
		edges[1].connect(0).backfill(edges[1].seal(lateEpoch, 990), accepted)
		testkit.WaitUntil(t, func() error {
			if answer := node.queryRange(firstEpoch, minute.Last+6, query.Request{}); answer.Total < 990 {
				return fmt.Errorf("the total is %g, expected the late summary in it", answer.Total)
			}
			return nil
		})
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
		node.stop()
		node.start()
		c.waitUntilReady()
		node.expectOnePercent(query.Request{Start: firstEpoch.Start(), End: minute.Last.End()})
	})
}
