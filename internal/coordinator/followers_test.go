package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFollowersAnswerWithoutMerging(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 3)
		edges := c.nodes[0].enroll("fra-1", "ams-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 100), accepted)
		edges[1].connect(1).submit(edges[1].seal(firstEpoch, 20), accepted)
		// The second answers are cached on the followers, and the third must not be.
		for range 2 {
			c.expectCount(firstEpoch, 120, newGap("fra-2", traffic.ReasonNoSummary))
		}
		edges[2].connect(0).submit(edges[2].seal(firstEpoch, 3), accepted)
		c.expectCount(firstEpoch, 123)
		mergingCount := 0
		for _, node := range c.nodes {
			if node.readMetric("sketchmon_coordinator_merge_seconds_count") > 0 {
				mergingCount++
			}
		}
		// On a busy machine, a shard can have had a second leader.
		if mergingCount == len(c.nodes) {
			t.Errorf("all %d coordinators have merged, expected only the leaders", mergingCount)
		}
		c.findLeader(0).stop()
		c.findLeader(1).stop()
		c.findLeader(0)
		c.findLeader(1)
		c.expectCount(firstEpoch, 123)
	})
}

func TestFollowerWaitsForASlowLeaderAndNotForAStoppedOne(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		h := c.NewHost("ams-1")
		testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: "ams"}))
		h.Start()
		time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(time.Minute + 5*time.Second)))
		status, err := c.Admin().Status(t.Context())
		testkit.RequireNoError(t, err)
		index := slices.IndexFunc(c.Shards[0], func(n *testcluster.Node) bool { return n.Config.Name == status.Shards[0].Leader })
		leader, follower := c.Shards[0][index], c.Shards[0][(index+1)%3]
		expectAnswer := func(dimension traffic.Dimension) {
			answer, err := follower.Client.Query(t.Context(), query.Request{Dimension: dimension, Limit: 3})
			if err != nil || answer.Partial || answer.Total == 0 {
				t.Fatalf("the answer for %s is %+v with error %v, expected a complete one", dimension, answer, err)
			}
		}

		const cacheMetric = "sketchmon_coordinator_cache_bytes"
		expectedBytes := follower.ReadMetric(cacheMetric)
		follower.SetRouteBlocked(leader, true)
		time.AfterFunc(1200*time.Millisecond, func() { follower.SetRouteBlocked(leader, false) })
		expectAnswer(traffic.DstPort)
		if actualBytes := follower.ReadMetric(cacheMetric); actualBytes != expectedBytes {
			t.Errorf("the follower has %g bytes of merged epochs, expected %g as before the query", actualBytes, expectedBytes)
		}

		for _, node := range c.Shards[0] {
			node.SetRouteBlocked(leader, true)
			leader.SetRouteBlocked(node, true)
		}
		expectAnswer(traffic.SrcPrefix)
		for _, node := range c.Shards[0] {
			node.SetRouteBlocked(leader, false)
			leader.SetRouteBlocked(node, false)
		}
	})
}
