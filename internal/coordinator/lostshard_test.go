package coordinator_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// The lost epoch is past the retention.
func TestShardWithoutABackupMarksItsLostHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Minute, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		testkit.WaitUntil(t, func() error {
			if count := len(must(first.client.Status(t.Context())).Shards); count != 2 {
				return fmt.Errorf("the status has %d shards, expected 2", count)
			}
			return nil
		})
		edges := first.enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submitUntil(edge.seal(firstEpoch, 1), accepted)
		}
		c.waitForCompleteRange(firstEpoch, 2)
		second.stop()
		epoch := firstEpoch + 20
		c.endEpoch(epoch, midEpoch)
		testkit.RequireNoError(t, os.RemoveAll(second.config.DataDirectory))
		testkit.RequireNoError(t, coordinator.CreateEmptyShard(t.Context(), second.config, coordinator.MemberSource{}, coordinator.Options{Now: c.readRestoreTime, Dial: testNetwork.dial}))
		second.start()
		c.activate()
		c.waitForRoster(2)
		for number, edge := range edges {
			edge.connect(number).submitUntil(edge.seal(epoch, 1), accepted)
		}
		c.expectCompleteCount(newRegionRequest(""), epoch, 2)
		for region, expectedTotal := range map[string]float64{"": 1, "ams": 0} {
			request := newRegionRequest(region)
			request.Start, request.End = firstEpoch.Start(), firstEpoch.End()
			for _, node := range c.nodes {
				testkit.WaitUntil(t, func() error {
					answer, err := node.client.Query(t.Context(), request)
					if err == nil && !answer.Partial {
						t.Fatalf("%s has a complete total of %g for region %q", node.config.Name, answer.Total, region)
					} else if err == nil && answer.Total != expectedTotal {
						err = fmt.Errorf("%s has the total %g for region %q, expected %g", node.config.Name, answer.Total, region, expectedTotal)
					}
					return err
				})
			}
		}
	})
}
