package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestSpooledFloodFiresForTheRegionOfARepeatedUpdate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		ctx, node := t.Context(), c.nodes[0]
		edge := node.enroll("fra-1", "fra-2")[0]
		node.enroll("ams-1")
		rules := []alert.Rule{httpsRule, httpsRule}
		for index, region := range []string{"fra", "ams"} {
			rules[index].Name, rules[index].Region = region, region
		}
		must(node.client.SetAlerts(ctx, alert.Config{Rules: rules}))
		restore := node.takeBackup()
		update := []api.EdgeUpdate{{Name: "fra-1", Region: "ams"}}
		must(node.client.UpdateEdges(ctx, update))
		c.endEpoch(firstEpoch, midEpoch)
		restore()
		c.activate()
		must(node.client.UpdateEdges(ctx, update))
		must(node.client.ConfirmRosterWithOptions(ctx, somethingLost))
		edge.connect(0).submitUntil(edge.seal(firstEpoch, 1000), accepted)
		testkit.WaitUntil(t, func() error {
			state, err := node.client.Alerts(ctx)
			if err == nil && (len(state.Alerts) != 1 || state.Alerts[0].Rule != "ams") {
				err = fmt.Errorf("the alerts are %+v, expected only one of the rule of ams", state.Alerts)
			}
			return err
		})
	})
}
