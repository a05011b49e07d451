package coordinator_test

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestShardWithFullDisksDefersSummariesAndLosesNone(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		const totalBytes = 100 << 30
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3, Retention: time.Minute})
		host := c.NewHost("edge-1")
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Start()
		time.Sleep(time.Minute)
		start := time.Now().Truncate(time.Minute)
		isNewestCounted := func() bool {
			time.Sleep(2 * time.Minute)
			answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort})
			testkit.RequireNoError(t, err)
			status, err := c.Admin().Status(t.Context())
			if err != nil || status.Shards[0].IsDeferring != answer.Partial {
				t.Errorf("the status is %+v, %v, expected deferring=%t", status.Shards, err, answer.Partial)
			}
			return !answer.Partial
		}
		for fullCount, node := range c.Shards[0][:2] {
			node.SetFreeSpace(1<<20, totalBytes)
			if actual, expected := isNewestCounted(), fullCount == 0; actual != expected {
				t.Fatalf("with %d full disks of 3, the newest epoch is counted: %t, expected %t", fullCount+1, actual, expected)
			}
		}
		end := time.Now().Truncate(time.Minute).Add(time.Minute)
		if c.Shards[0][0].SetFreeSpace(totalBytes/25, totalBytes); !isNewestCounted() {
			t.Fatal("the newest epoch is not counted with 4% of a second disk free")
		}
		var expected uint64
		for epoch := traffic.EpochAt(start); epoch < traffic.EpochAt(end); epoch++ {
			for _, flow := range host.ListFlows(epoch, traffic.Ingress) {
				expected += flow.Packets
			}
		}
		answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort, Start: start, End: end})
		if err != nil || answer.Partial || answer.Total != float64(expected) {
			t.Errorf("the range with the deferred epochs is %+v, %v, expected all %d packets", answer, err, expected)
		}
	})
}

// Other data has filled the disks. The backlog of an outage is small beside their free space, so none of it waits.
func TestSmallBacklogIsNotDeferredOnNearlyFullDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for 46 minutes of virtual time")
	}
	const totalBytes, outageDuration = 100 << 30, 20 * time.Minute
	for name, test := range map[string]struct {
		freeBytes uint64
		setOutage func(c *testcluster.Cluster, host *testcluster.Host, isDown bool)
	}{
		"stopped shard": {totalBytes / 25, func(c *testcluster.Cluster, _ *testcluster.Host, isDown bool) {
			if isDown {
				c.StopShard(0)
			} else {
				c.StartShard(0)
			}
		}},
		"late summaries": {totalBytes / 100, func(_ *testcluster.Cluster, host *testcluster.Host, isDown bool) { host.SetCutOff(isDown) }},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, func(t *testing.T) {
				c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Retention: time.Minute})
				c.Shards[0][0].SetFreeSpace(test.freeBytes, totalBytes)
				host := c.NewHost("edge-1")
				testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
				host.Start()
				time.Sleep(2 * time.Minute)
				start := time.Now().Truncate(time.Minute)
				test.setOutage(c, host, true)
				time.Sleep(outageDuration)
				test.setOutage(c, host, false)
				time.Sleep(time.Minute)
				for _, request := range []query.Request{{}, {Start: start, End: start.Add(outageDuration)}} {
					request.Dimension = traffic.DstPort
					if answer, err := c.Admin().Query(t.Context(), request); err != nil || answer.Partial {
						t.Errorf("a minute after the outage, %+v has the answer %+v, %v, expected a complete one", request, answer, err)
					}
				}
			})
		})
	}
}
