package alert_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRegainedRuleEvaluatesTheEpochsSinceItWasConfigured(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	rules, err := alert.NewManager(c, c).DescribeRules(t.Context())
	testkit.RequireNoError(t, err)
	rules.ConfiguredAt = c.firstEpoch.Start()
	fleet := newDetectorFleet(t, 0, 0, 0)
	schema := catalog.Schema{Dimensions: []traffic.Dimension{portRule.Dimension}}
	testkit.RequireNoError(t, fleet.roster.Apply(catalog.Change{Version: 1, Schema: &schema, AlertRules: &rules}))

	// The first shard starts empty. The flood of epoch 0 precedes the rule, and that of epoch 3 is in the outage.
	calm, flood := newEdgeEpoch(0), newEdgeEpoch(500)
	c.data, c.epochs, c.leader = nil, []epochData{flood, calm, calm, flood, calm}, alert.NewManager(c, c)
	c.leader.Cluster, c.leader.ReadGeneration = fleet, func() uint64 { return 1 }
	c.stepEach(calm, calm, calm, calm, calm, calm)
	c.expectLateAlert(3, 3)
}
