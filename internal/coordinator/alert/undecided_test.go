package alert_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func TestEdgeThatStopsKeepsItsAmbiguousPacketsInItsLastRate(t *testing.T) {
	for _, canBeRead := range []bool{true, false} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		fragmented := newEdgeEpoch(0, 45)
		fragmented.ambiguousRate = 110
		c.stepEach(newEdgeEpoch(0, 500), fragmented)
		if !canBeRead {
			c.epochs[1] = newEdgeEpoch(0, missing)
			c.epochs[1].missingReason, c.epochs[1].isPulled = pull.ReasonUnreachable, true
		}
		if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != 1 {
			t.Errorf("with a base epoch that can be read: %t, the alerts are %+v, expected one to keep firing", canBeRead, c.loadState().Alerts)
		}
	}
}

func TestAboveRuleNamesTheAmbiguityThatKeepsItFiring(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(epochData{keys: map[string]bounds{"53": {130, 130}}}, epochData{ambiguousRate: 110})
	if actual := c.loadState().Evaluations[portRule.Name].Error; !strings.Contains(actual, "ambiguous packets") {
		t.Errorf("the error is %q, expected one about ambiguous packets", actual)
	}
}

func TestUndecidedPacketsOfATableHoldBackOnlyTheirPossibleCustomers(t *testing.T) {
	f := newDetectorFleet(t, 0, 0, 0)
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.1/32,guest,8080\n192.0.2.2/32,own,\n"), nil)
	testkit.RequireNoError(t, err)
	schema := f.roster.NewestSchema()
	schema.Customers = catalog.CustomerMap{Digest: f.customers.Digest(), CustomerCount: f.customers.NameCount()}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
	var config alert.Config
	report := &querypb.StandingReport{Epoch: int64(traffic.EpochAt(f.now) - 1), RuleMask: 0b11}
	for index, name := range f.customers.ListNames() {
		config.Rules = append(config.Rules, alert.Rule{
			Name: name, Dimension: traffic.Customer, Key: name, Filters: victimRule.Filters, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Below: fleetThreshold},
		})
		report.Counts = append(report.Counts, &querypb.StandingCount{RuleIndex: uint32(index), Bounds: &querypb.StandingBounds{Loss: 1e6, Undecided: 1e6}})
	}
	f.configure(config)
	f.replaceLeader()
	report.Version = f.manager.StandingQueries().GetVersion()
	for index := range fleetEdgeCount {
		f.relayReport(index, proto.CloneOf(report))
	}
	testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
	if state := f.readState(); len(state.Alerts) != 1 || state.Alerts[0].Key != "own" || !strings.Contains(state.Evaluations["guest"].Error, "ambiguous packets") {
		t.Errorf("the state is %+v, expected an alert for own and an error for guest", state)
	}
}

// A flood whose copies lack a field gives the rules on that field an error, and no loss alert.
func TestAboveRuleNamesTheCutOffPacketsThatMayHideAFlood(t *testing.T) {
	for _, cutOffCount := range []uint64{1, 1e6} {
		f := newDetectorFleet(t, 0, 0, 0)
		f.configure(alert.Config{Rules: []alert.Rule{victimRule}})
		f.replaceLeader()
		for index := range fleetEdgeCount {
			f.relayReport(index, &querypb.StandingReport{
				Version: f.manager.StandingQueries().GetVersion(), Epoch: int64(traffic.EpochAt(f.now) - 1), RuleMask: 1,
				Counts: []*querypb.StandingCount{{Bounds: &querypb.StandingBounds{Loss: cutOffCount, CutOff: cutOffCount}}},
			})
		}
		testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
		if state := f.readState(); len(state.Alerts) != 0 || strings.Contains(state.Evaluations[victimRule.Name].Error, "cut off") != (cutOffCount > 1) {
			t.Errorf("with %d cut-off packets on each edge the state is %+v, expected no alert, and an error only over the threshold", cutOffCount, state)
		}
	}
}
