package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The followers' disks stall for 7 s from a boundary, which is longer than an edge waits before it asks about its feed.
func TestSlowCommitOfABundleCausesNoSummary(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const edgeCount = 3
		cluster := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		for index := range edgeCount {
			host := cluster.NewHost(fmt.Sprint("edge-", index))
			testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
			host.Start()
		}
		added, err := cluster.AddRelay("fra-1", "fra")
		testkit.RequireNoError(t, err)
		added.Start()
		boundary := (traffic.EpochAt(time.Now()) + 4).Start()
		time.Sleep(time.Until(boundary) - traffic.EpochDuration/2)
		countAnswered := func() (bundledCount, totalCount float64) {
			for _, n := range cluster.ListNodes() {
				bundledCount += n.ReadMetric("sketchmon_ingest_bundled_summaries_total")
				for _, outcome := range []string{"accepted", "duplicate", "retry"} {
					totalCount += n.ReadMetric(fmt.Sprintf("sketchmon_ingest_summaries_total{outcome=%q}", outcome))
				}
			}
			return bundledCount, totalCount
		}
		earlierBundledCount, earlierTotalCount := countAnswered()
		nodes := cluster.ListNodes()
		leader := nodes[slices.IndexFunc(nodes, func(n *testcluster.Node) bool { return n.ReadMetric("sketchmon_coordinator_leader") == 1 })]
		time.Sleep(time.Until(boundary) - time.Millisecond)
		for _, n := range nodes {
			if n != leader {
				n.StallSyncs(7 * time.Second)
			}
		}
		time.Sleep(8 * time.Second)
		bundledCount, totalCount := countAnswered()
		if bundledCount-earlierBundledCount != edgeCount || totalCount-earlierTotalCount != edgeCount {
			t.Errorf("the leader has answered %g summaries, %g of them in bundles, expected %d of both", totalCount-earlierTotalCount, bundledCount-earlierBundledCount, edgeCount)
		}
		if actual := leader.ReadMetric(`sketchmon_ingest_commit_seconds_sum{queue="live"}`); actual < 6 {
			t.Errorf("the commits took %g s, expected about 7", actual)
		}
	})
}
