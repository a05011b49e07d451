package coordinator_test

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// runAlone stops other and starts n, so that two shards make progress as if they were partitioned.
func (n *testNode) runAlone(other *testNode) {
	other.stop()
	if n.stop == nil {
		n.start()
	}
	n.cluster.waitUntilReady()
}

func TestMapThatIsSetDuringPartitionInvalidatesMergedEpochs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edges := first.enroll("fra-1", "ams-1", "ams-2")
		oldMap := must(first.client.SetCustomers(t.Context(), []byte("10.0.0.0/8,A\n")))
		c.waitForRoster(len(edges))
		c.endEpoch(oldMap.FirstEpoch, midEpoch)
		first.runAlone(second)
		newMap := must(first.client.ChangeCustomers(t.Context(), []byte("10.0.0.0/9,A\n10.128.0.0/9,B\n"), api.CustomerMapOptions{IsConfirmed: true}))
		epoch := newMap.FirstEpoch
		c.endEpoch(epoch, time.Second)
		edges[0].customerMapDigest = must(strconv.ParseUint(newMap.Digest, 16, 64))
		edges[0].connect(0).submit(edges[0].seal(epoch, 1), accepted)

		// The second shard merges the epoch under the old map. It still awaits ams-2, and so does not record it.
		second.runAlone(first)
		for _, edge := range edges[1:] {
			edge.customerMapDigest = must(strconv.ParseUint(oldMap.Digest, 16, 64))
		}
		edges[2].connect(1).backfill(edges[2].seal(epoch-1, 100), accepted)
		edges[1].connect(1).submit(edges[1].seal(epoch, 10), accepted)
		request := query.Request{Epoch: &epoch, Dimension: traffic.Customer, Keys: []string{"A"}, Region: "ams"}
		answer := must(second.client.Query(t.Context(), request))
		expectedMaps := []coverage.CustomerMap{{Digest: oldMap.Digest, FirstEpoch: oldMap.FirstEpoch}}
		if answer.Results[0].Lower != 10 || !answer.Coverage.IsRosterUnconfirmed || !slices.Equal(answer.Coverage.CustomerMaps, expectedMaps) {
			t.Errorf("the cut-off shard answers %+v, expected 10 packets under the unconfirmed map %v", answer, expectedMaps)
		}

		first.start()
		c.waitUntilReady()
		ranged := request
		ranged.Epoch, ranged.Start, ranged.End = nil, epoch.Start(), epoch.End()
		for _, request := range []query.Request{ranged, request} {
			testkit.WaitUntil(t, func() (err error) {
				answer, err = first.client.Query(t.Context(), request)
				return err
			})
			// A has lost addresses to B, so any of its packets may be either's.
			reasons := fmt.Sprint(answer.Coverage.Degraded[0].Reason, " ", answer.Coverage.Missing[0].Reason)
			if result := answer.Results[0]; result.Lower != 0 || result.Upper != 10 || reasons != "configuration_mismatch no_summary" ||
				answer.Coverage.CustomerMaps[0].Digest != newMap.Digest {
				t.Errorf("the answer is %+v, expected 0 to 10 packets under the new map, with ams-1 mismatched and ams-2 silent", answer)
			}
		}
	})
}

func TestPulledSeriesCountsEachKeyInOnePull(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edge := newPulledEdges(c.nodes[0].enroll("fra-1"))[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		// 10.0.0.1, 10.1.0.1 and 10.0.9.1 have 1, 2 and 4 packets, and 192.0.2.1 has 16, times the scale.
		edge.reportSources(firstEpoch, 1)
		edge.reportSources(firstEpoch+1, 100)
		edge.servePulls()
		for expected, keys := range map[string][]string{
			"2 7 1 200 700 100 ": {"10.1.0.0/24", "10.0.0.0/8", "10.0.0.0/24"},
			"16 5 1600 500 ":     {"192.0.2.0/24", "10.0.0.0/16"},
		} {
			earlierCount := edge.requestCount.Load()
			series := must(c.nodes[0].client.Series(t.Context(), url.Values{"dimension": {"src_prefix"}, "edge": {"fra-1"}, "key": keys}))
			var actual string
			for _, point := range series.Points {
				for _, result := range point.Results {
					if actual += fmt.Sprint(result.Estimate, " "); result.Lower != result.Upper {
						t.Errorf("the result %+v is not exact", result)
					}
				}
			}
			if pullCount := edge.requestCount.Load() - earlierCount; actual != expected || series.Partial || pullCount != 1 {
				t.Errorf("the series of %v is %q from %d pulls with partial %t, expected a complete %q from one", keys, actual, pullCount, series.Partial, expected)
			}
		}
	})
}

func TestMissingEdgeWeighsAsMuchAsItsOwnEarlierLoad(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := newPulledEdges(node.enroll("fra-1", "fra-2"))
		c.endEpoch(firstEpoch+2, midEpoch)
		// Each summary has one more packet than these. fra-1 is cut off in the second epoch, and idle afterwards.
		edges[0].report(firstEpoch, 969)
		edges[0].report(firstEpoch+2, 0)
		for epoch := firstEpoch; epoch <= firstEpoch+2; epoch++ {
			edges[1].report(epoch, 29)
		}
		// No load is in memory after a restart.
		node.stop()
		node.start()
		c.waitUntilReady()
		for _, edge := range edges {
			edge.servePulls()
		}
		for _, shouldPull := range []bool{true, false} {
			parameters := url.Values{"dimension": {"dst_port"}, "key": {"none"}, "epoch": {fmt.Sprint(int64(firstEpoch + 1))}}
			if shouldPull {
				parameters.Set("pull", "true")
			}
			changes := must(node.client.FindChanges(t.Context(), parameters))
			if share := changes.Period.Coverage.EstimatedTrafficShare; share != 0.03 || changes.Results[0].Trend != report.TrendUnclear {
				t.Errorf("with pull %t the share is %g and the change %+v, expected 0.03 and an unclear trend", shouldPull, share, changes.Results[0])
			}
		}
	})
}

func TestTrendIsUnclearWithoutTheLoadOfAShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edge := c.nodes[0].enroll("fra-1", "ams-1")[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		edge.connect(0).backfill(edge.seal(firstEpoch, 1000), accepted)
		edge.connect(0).backfill(edge.seal(firstEpoch+1, 1), accepted)
		c.nodes[1].stop()
		changes := must(c.nodes[0].client.FindChanges(t.Context(), url.Values{"dimension": {"dst_port"}, "key": {"443"}}))
		if !changes.Period.Coverage.IsShardLoadUnknown || changes.Results[0].Trend != report.TrendUnclear {
			t.Errorf("the changes are %+v, expected an unknown load and an unclear trend", changes)
		}
	})
}

func TestEdgeScopeSpansLeaveAndRejoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		c.endEpoch(firstEpoch-1, midEpoch)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-1"}))
		rejoined := newPulledEdges(node.enroll("fra-1"))[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		rejoined.report(firstEpoch+1, 7)
		rejoined.servePulls()
		request := buildPullRequest(firstEpoch, firstEpoch+1)
		request.Edge = "fra-1"
		answer := must(node.client.Query(t.Context(), request))
		if covered := answer.Coverage; answer.Total != 8 || !answer.Partial || covered.CoveredEdgeEpochCount != 1 || covered.ExpectedEdgeEpochCount != 2 {
			t.Errorf("the answer is %+v, expected 8 packets from 1 of 2 summaries", answer)
		}
	})
}

func TestShardWithoutEdgesMustConfirmItsRoster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edge := first.enroll("fra-1", "ams-1")[0]
		first.createJoinToken("ams", 10)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-1"}))
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 5), accepted)
		c.expectCount(firstEpoch, 5)

		second.stop()
		for region, isUnconfirmed := range map[string]bool{"": true, "fra": false} {
			answer := must(first.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch), Dimension: traffic.DstPort, Region: region}))
			if answer.Partial != isUnconfirmed || answer.Coverage.IsRosterUnconfirmed != isUnconfirmed {
				t.Errorf("region %q has %+v, expected unconfirmed %t", region, answer, isUnconfirmed)
			}
		}
		for _, request := range []query.Request{{Region: "ams"}, {Edge: "ams-1"}} {
			request.Epoch, request.Dimension = new(firstEpoch), traffic.DstPort
			if _, err := first.client.Query(t.Context(), request); !errors.Is(err, errortype.ErrPeerUnreachable) {
				t.Errorf("%q gives the error %v, expected ErrPeerUnreachable", request.Region+request.Edge, err)
			}
		}
		if view := must(first.client.Fleet(t.Context(), url.Values{"epochs": {"1"}})); !slices.ContainsFunc(view.Timeline, func(load api.RegionLoad) bool { return load.IsPartial() }) {
			t.Errorf("the fleet view is %+v, expected a partial one", view.Timeline)
		}
		must(first.client.RevokeJoinToken(t.Context(), "ams", true))
		c.expectCount(firstEpoch, 5)
	})
}

func TestStatusDoesNotPullWithoutTheCustomerDimension(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCustomCluster(t, provision.Options{Dimensions: []traffic.Dimension{traffic.SrcPrefix}}, 1)
		edge := newPulledEdges(c.nodes[0].enroll("fra-1"))[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.report(firstEpoch, 1)
		edge.servePulls()
		status := must(c.nodes[0].client.Status(t.Context()))
		if pullCount := edge.requestCount.Load(); status.Latest == nil || status.Latest.Partial || pullCount != 0 {
			t.Errorf("the latest epoch is %+v after %d pulls, expected a complete one after none", status.Latest, pullCount)
		}
	})
}
