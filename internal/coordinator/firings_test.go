package coordinator_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSignatureSpansShardsAndOldEdgesAndSurvivesRestarts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 1)
		edges := newPulledEdges(c.nodes[0].enroll("fra-1", "syd-1"))
		edges[0].lacksDraws, edges[1].shard = true, 1
		for epoch, packetCount := range []int{0, 5000} {
			c.endEpoch(firstEpoch+traffic.Epoch(epoch), time.Second)
			for _, edge := range edges {
				edge.report(firstEpoch+traffic.Epoch(epoch), packetCount)
			}
		}
		for _, edge := range edges {
			edge.servePulls()
		}
		// This coordinator is in the second shard.
		client := c.nodes[3].client
		rule := alert.Rule{Name: "Flood", Dimension: traffic.Customer, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 100}}
		must(client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
		waitForFiring := func(resolution alert.Resolution) (report alert.FiringReport) {
			testkit.WaitUntil(t, func() error {
				firings, err := client.ListFirings(t.Context(), alert.FiringQuery{Rule: rule.Name})
				if len(firings) != 1 || firings[0].Evidence == nil || firings[0].Resolution != resolution {
					return fmt.Errorf("the firings are %+v: %w", firings, err)
				}
				report, err = client.ReadFiring(t.Context(), firings[0].ID)
				return err
			})
			return report
		}
		before := waitForFiring("")
		if before.Evidence.CoveredCount != len(edges) || !strings.Contains(before.FormatSignature(), "src_port=123") {
			t.Errorf("%d edges gave the signature %q, expected %d edges and source port 123", before.Evidence.CoveredCount, before.FormatSignature(), len(edges))
		}
		for range 2 {
			leader := c.findLeader(0)
			leader.stop()
			c.findLeader(0)
			leader.start()
			c.waitUntilReady()
		}
		must(client.SetAlerts(t.Context(), alert.Config{}))
		if after := waitForFiring(alert.RuleChanged); after.ID != before.ID || !reflect.DeepEqual(after.Evidence, before.Evidence) {
			t.Errorf("after two failovers the firing is %+v, expected the evidence of %+v", after, before)
		}
	})
}
