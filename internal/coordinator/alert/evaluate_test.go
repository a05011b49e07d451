package alert_test

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// missing stands for the rate of a missing edge.
const missing = -1

// newEdgeEpoch gives the edges "0", "1" and so on their rates of key 53.
func newEdgeEpoch(rates ...float64) epochData {
	data := epochData{edges: map[string]map[string]float64{}}
	for index, rate := range rates {
		if edge := strconv.Itoa(index); rate == missing {
			data.missing = append(data.missing, edge)
		} else {
			data.edges[edge] = map[string]float64{"53": rate}
		}
	}
	return data
}

type ruleStep struct {
	name     string
	epoch    epochData
	isFiring bool
}

// runSteps evaluates each epoch twice, as the leader does until the next one ends.
func runSteps(t *testing.T, rule alert.Rule, steps []ruleStep) *cluster {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	for _, step := range steps {
		for _, epochs := range [][]epochData{{step.epoch}, nil} {
			testkit.RequireNoError(t, c.step(epochs...))
			if actual := c.listFiring(); (len(actual) == 1) != step.isFiring {
				t.Fatalf("when %s, the state is %+v", step.name, c.loadState())
			}
		}
	}
	return c
}

func TestAlertClearsOnceTheEdgesThatCarriedItAreCovered(t *testing.T) {
	unreachable := newEdgeEpoch(0, missing, missing)
	unreachable.missingReason = traffic.ReasonShardUnreachable
	c := runSteps(t, portRule, []ruleStep{
		{"edges 0 and 1 carry a flood", newEdgeEpoch(200, 200, 0), true},
		{"edge 1 stops during it", newEdgeEpoch(200, missing, 0), true},
		{"the flood ends on edge 0", newEdgeEpoch(0, missing, 0), true},
		{"edge 1 stays missing", newEdgeEpoch(0, missing, 0), true},
		{"edge 1 is back, and edge 2 stops", newEdgeEpoch(0, 0, missing), false},

		{"edge 1 carries a flood", newEdgeEpoch(0, 200, missing), true},
		{"its shard is unreachable", unreachable, true},
		{"its shard is back without it", newEdgeEpoch(0, missing, missing), true},
		{"it carries a little of the flood", newEdgeEpoch(200, 30, missing), true},
		{"its last rate and the others' exceed the threshold", newEdgeEpoch(80, missing, missing), true},
		{"they do not", newEdgeEpoch(60, missing, missing), false},
	})
	if actual := c.loadState().Alerts[0]; !actual.Partial || actual.Resolution != alert.Cleared || actual.MissingRates["1"] != 30 ||
		actual.ClearBelow != 100 || !actual.ResolvedAt.Equal(actual.Epoch.End()) {
		t.Errorf("the resolved alert is %+v, expected it to name the partial answer", actual)
	}
}

func TestAlertOutlastsAPullThatLosesItsCarrier(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	flood, unreachable := newEdgeEpoch(0, 500), newEdgeEpoch(0, missing)
	unreachable.missingReason, unreachable.isPulled = pull.ReasonUnreachable, true
	c.stepEach(newEdgeEpoch(0, 0), flood)
	c.epochs[1] = unreachable
	testkit.RequireNoError(t, c.step())
	if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != 1 {
		t.Errorf("the state is %+v, expected the alert to keep firing", c.loadState())
	}
}

func TestAlertOutlastsACarrierWhosePullIsDelayed(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEdgeEpoch(0, 500))
	c.epochs[0] = epochData{err: query.ErrUnavailable}
	c.stepEach(newEdgeEpoch(0, missing))
	c.epochs[0] = newEdgeEpoch(0, missing)
	c.epochs[0].missingReason, c.epochs[0].isPulled = pull.ReasonUnreachable, true
	if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != 1 {
		t.Errorf("the state is %+v, expected the alert to keep firing", c.loadState())
	}
}

func TestAlertOutlastsAConflictOfItsCarrier(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	conflicted := newEdgeEpoch(0, missing)
	conflicted.missingReason = traffic.ReasonIdentityConflict
	c.stepEach(conflicted, newEdgeEpoch(0, 500))
	c.backfill(1, conflicted)
	if c.stepEach(conflicted); len(c.listFiring()) != 1 {
		t.Errorf("the state is %+v, expected the alert to keep firing", c.loadState())
	}
}

func TestAlertClearsAfterAnOutageLongerThanTheRetention(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEdgeEpoch(500, 0, 0))
	c.epochs[0] = epochData{err: query.ErrNotFound}
	if c.stepEach(newEdgeEpoch(missing, 0, 0)); len(c.listFiring()) != 1 {
		t.Fatalf("the state is %+v, expected the alert to fire while an edge with an unknown rate is missing", c.loadState())
	}
	if c.stepEach(newEdgeEpoch(0, 0, missing)); len(c.listFiring()) != 0 {
		t.Errorf("the state is %+v, expected the alert to clear once that edge is back", c.loadState())
	}
}

func TestAlertClearsAfterOneShardHasDeletedItsEpoch(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEdgeEpoch(500, 0, 0))
	c.epochs[0] = newEdgeEpoch(missing, 0, 0)
	c.epochs[0].missingReason = traffic.ReasonNotRetained
	if c.stepEach(newEdgeEpoch(missing, 0, missing)); len(c.listFiring()) != 1 {
		t.Fatalf("the state is %+v, expected the alert to fire while an edge of that shard is missing", c.loadState())
	}
	if c.stepEach(newEdgeEpoch(0, 0, missing)); len(c.listFiring()) != 0 {
		t.Errorf("the state is %+v, expected the alert to clear once that edge is back", c.loadState())
	}
}

func TestBelowRuleNeedsEveryEdgeOfItsScope(t *testing.T) {
	rule := portRule
	rule.Key = "53"
	rule.Thresholds = alert.Thresholds{Below: 100, ClearAbove: 150}
	c := runSteps(t, rule, []ruleStep{
		{"the estimate is below, and the upper bound is not", newEpoch(0, 100, false), false},
		{"the upper bound is below", newEdgeEpoch(40, 40), true},
		{"the lower bound is not above clear_above", newEdgeEpoch(70, 70), true},
		{"a partial lower bound is above it", newEdgeEpoch(160, missing), false},
		{"the answer is partial for another reason", newEpoch(0, 0, true), false},
		{"an edge is missing", newEdgeEpoch(40, missing), false},
	})
	if actual := c.loadState().Evaluations[rule.Name].Error; !strings.Contains(actual, "partial") {
		t.Errorf("the rule's error is %q, expected it to name the partial answer", actual)
	}
	rule.Edge = "0"
	c = runSteps(t, rule, []ruleStep{
		{"the rule's edge is missing", newEdgeEpoch(missing, 0), false},
		{"only other edges are missing or busy", newEdgeEpoch(40, missing, 500), true},
	})
	if actual := c.loadState().Alerts[0]; actual.Edge != "0" || actual.Labels["edge"] != "0" || actual.Labels["scope"] != "edge" {
		t.Errorf("the alert is %+v, expected the scope of edge 0", actual)
	}
}

func TestStaleAlertsDoNotBlockALaterFlood(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	// Each edge carries 500 floods, and then stops.
	var stoppedEdges []string
	for round := range 4 {
		edge := strconv.Itoa(round)
		rates := map[string]float64{}
		for index := range 500 {
			rates[strconv.Itoa(500*round+index)] = 200
		}
		testkit.RequireNoError(t, c.step(epochData{edges: map[string]map[string]float64{edge: rates}, missing: stoppedEdges}))
		stoppedEdges = append(stoppedEdges, edge)
		firing := c.listFiring()
		for key := range rates {
			if !slices.Contains(firing, key) || len(firing) != min(500*(round+1), 1000) {
				t.Fatalf("in round %d, key %s does not fire, or %d alerts do", round, key, len(firing))
			}
		}
	}
	if first := c.loadState().Alerts[0]; first.Resolution != alert.Displaced {
		t.Errorf("the oldest alert is %+v, expected it to be displaced", first)
	}
}

func TestRuleOnAnyKeyFindsAVictimBehindLargerKeys(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	keys := map[string]bounds{}
	for port := range 300 {
		keys[strconv.Itoa(port)] = bounds{10, 20}
		if port < 88 {
			keys[strconv.Itoa(port)] = bounds{1000, 1100}
		}
	}
	testkit.RequireNoError(t, c.step(epochData{keys: keys}))
	keys = maps.Clone(keys)
	keys["299"] = bounds{101, 110}
	testkit.RequireNoError(t, c.step(epochData{keys: keys}))
	if firing := c.listFiring(); len(firing) != 89 || !slices.Contains(firing, "299") || c.loadState().Evaluations["Flood"].Error != "" {
		t.Errorf("%d alerts fire, expected 89 with the victim's; the evaluations are %+v", len(firing), c.loadState().Evaluations)
	}
}

func TestAlertOfARemovedScopeResolves(t *testing.T) {
	for _, test := range []struct {
		err      error
		expected alert.Resolution
	}{
		{errors.Join(query.ErrBadRequest, query.ErrEmptyScope), alert.ScopeRemoved}, {errors.Join(query.ErrNotFound, query.ErrEmptyScope), alert.ScopeRemoved},
		{query.ErrBadRequest, ""}, {query.ErrNotFound, ""}, {query.ErrNoQuorum, ""},
	} {
		rule := portRule
		rule.Region = "fra"
		c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
		testkit.RequireNoError(t, c.step(newEpoch(150, 160, false)))
		testkit.RequireNoError(t, c.step(epochData{err: test.err}))
		if state := c.loadState(); state.Alerts[0].Resolution != test.expected || state.Alerts[0].Region != "fra" || state.Evaluations[rule.Name].Error == "" {
			t.Errorf("after %v the state is %+v, expected the resolution %q", test.err, state, test.expected)
		}
	}
}

func TestAlertOfADroppedCustomerLastsAnHour(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	const epochsPerHour = int(time.Hour / traffic.EpochDuration)
	c.firstEpoch -= traffic.Epoch(epochsPerHour)
	testkit.RequireNoError(t, c.step(newEpoch(150, 160, false)))
	dropped := epochData{unknownKey: "53"}
	if testkit.RequireNoError(t, c.step(slices.Repeat([]epochData{dropped}, epochsPerHour-1)...)); len(c.listFiring()) != 1 {
		t.Fatal("the alert resolved early")
	}
	if testkit.RequireNoError(t, c.step(dropped)); c.loadState().Alerts[0].Resolution != alert.KeyRemoved {
		t.Errorf("the state is %+v, expected the resolution key_removed", c.loadState())
	}
}

func TestRevisionThatLosesTheCarrierDoesNotClear(t *testing.T) {
	for _, reason := range []traffic.Reason{traffic.ReasonShardUnreachable, traffic.ReasonIdentityConflict} {
		flood := ruleStep{"edge 1 carries a flood", newEdgeEpoch(0, 200), true}
		c := runSteps(t, portRule, []ruleStep{flood, flood})
		c.epochs[1] = newEdgeEpoch(0, missing)
		c.epochs[1].missingReason = reason
		if testkit.RequireNoError(t, c.step()); len(c.listFiring()) != 1 {
			t.Errorf("the alert cleared when edge 1 became %s", reason)
		}
	}
}

func TestEgressRuleQueriesAndNamesItsDirection(t *testing.T) {
	rule := portRule
	rule.Direction = traffic.Egress
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	c.direction = traffic.Egress
	testkit.RequireNoError(t, c.step(newEdgeEpoch(200, 200)))
	if alerts := c.loadState().Alerts; len(alerts) != 1 || alerts[0].Direction != traffic.Egress || alerts[0].Labels["direction"] != "egress" {
		t.Errorf("the alerts are %+v, expected one about egress", alerts)
	}
}

func TestAlertStaysFiringWhileTheRosterIsUnconfirmed(t *testing.T) {
	newUnconfirmedEpoch := func(rates ...float64) epochData {
		data := newEdgeEpoch(rates...)
		data.isRosterUnconfirmed = true
		return data
	}
	runSteps(t, portRule, []ruleStep{
		{"edge 0 carries a flood", newEdgeEpoch(200, 0), true},
		{"the known edges do not", newUnconfirmedEpoch(0, 0), true},
		{"an idle edge is missing too", newUnconfirmedEpoch(0, missing), true},
		{"the roster is confirmed", newEdgeEpoch(0, 0), false},
	})
	rule := portRule
	rule.Key = "53"
	rule.Thresholds = alert.Thresholds{Below: 100, ClearAbove: 150}
	runSteps(t, rule, []ruleStep{
		{"the rate is below", newEdgeEpoch(40), true},
		{"an edge that may be revoked raises it", newUnconfirmedEpoch(40, 200), true},
		{"the roster is confirmed", newEdgeEpoch(40, 200), false},
	})
}

func TestRateIsUnknownWhileNoEdgeIsCovered(t *testing.T) {
	c := runSteps(t, portRule, []ruleStep{
		{"both edges carry a flood", newEdgeEpoch(200, 200), true},
		{"both edges stop", newEdgeEpoch(missing, missing), true},
	})
	if actual := c.loadState().Alerts[0]; !actual.IsRateUnknown {
		t.Errorf("the alert is %+v without edges, expected an unknown rate", actual)
	}
	testkit.RequireNoError(t, c.step(newEdgeEpoch(200, missing)))
	if actual := c.loadState().Alerts[0]; actual.IsRateUnknown || actual.Estimate != 200 {
		t.Errorf("the alert is %+v with one edge, expected a rate of 200", actual)
	}
}

func TestUnreadEdgeKeepsOnlyTheRateThatTheOthersLack(t *testing.T) {
	for stoppedRate, expectedCount := range map[float64]int{0: 0, 300: 1} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.stepEach(newEdgeEpoch(500, stoppedRate))
		// The pull of that epoch is pending at first, and then lacks the edge that has stopped.
		c.epochs[0] = epochData{err: query.ErrUnavailable}
		c.stepEach(newEdgeEpoch(0, missing))
		c.epochs[0] = newEdgeEpoch(500, missing)
		c.epochs[0].missingReason, c.epochs[0].isPulled = pull.ReasonUnreachable, true
		if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != expectedCount {
			t.Errorf("after an edge with the rate %g has stopped, the alerts are %+v, expected %d firing", stoppedRate, c.loadState().Alerts, expectedCount)
		}
	}
}

func TestAlertClearsOnTheBoundOfSeveralCoarseEpochs(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEpoch(500, 600, false))
	coarse := epochData{keys: map[string]bounds{"53": {-290, 290}}} // The estimate is 0.
	if c.stepEach(slices.Repeat([]epochData{coarse}, 8)...); len(c.listFiring()) != 1 || !strings.Contains(c.loadState().Evaluations["Flood"].Error, "clears slowly") {
		t.Fatalf("the state is %+v, expected an alert and an error while the bound of the mean is over the threshold", c.loadState())
	}
	if c.stepEach(coarse); len(c.listFiring()) != 0 {
		t.Errorf("the alerts are %+v after nine epochs without a sample, expected none firing", c.loadState().Alerts)
	}
}

// This test shows an open bug, and fails once that is fixed.
func TestExpectedFailureAlertClearsWhileItsFloodIsOnAMissingEdge(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	// The flood moves from edge 0 to edge 1, which is cut off.
	if c.stepEach(newEdgeEpoch(500, 0), newEdgeEpoch(0, missing)); len(c.listFiring()) != 0 {
		t.Fatal("the alert keeps firing, so the bug is gone: make this a regression test")
	}
	c.stepEach(newEdgeEpoch(0, missing))
	if c.backfill(2, newEdgeEpoch(0, 500)); len(c.listFiring()) != 1 {
		t.Errorf("the alerts are %+v after the edge's return, expected one firing", c.loadState().Alerts)
	}
}

func TestIdleEdgeIsNotSuspectedOnceTheCarrierAnswers(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	setPull := func(rates ...float64) {
		c.epochs[0] = newEdgeEpoch(rates...)
		c.epochs[0].missingReason, c.epochs[0].isPulled = pull.ReasonUnreachable, true
	}
	c.stepEach(newEdgeEpoch(500, 0))
	setPull(missing, missing)
	if c.stepEach(newEdgeEpoch(missing, missing)); len(c.listFiring()) != 1 {
		t.Fatalf("the alerts are %+v while both edges are missing, expected one firing", c.loadState().Alerts)
	}
	setPull(500, missing)
	if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != 0 {
		t.Errorf("the alerts are %+v after the carrier's return, expected none firing", c.loadState().Alerts)
	}
}

func TestRuleHasAnErrorIfItsBoundsCannotResolveItsThreshold(t *testing.T) {
	for upper, isExpected := range map[float64]bool{300: false, 2000: true} {
		c := runSteps(t, portRule, []ruleStep{{"the lower bound is 0", newEpoch(0, upper, false), false}})
		if actual := c.loadState().Evaluations[portRule.Name].Error; strings.Contains(actual, "too little for the threshold") != isExpected {
			t.Errorf("with the upper bound %g the rule's error is %q, expected one: %t", upper, actual, isExpected)
		}
	}
}

func TestRuleHasAnErrorIfAPullCannotReadAReportingEdge(t *testing.T) {
	for reason, expected := range map[traffic.Reason]string{
		pull.ReasonNotObserved: "does not observe all of dst_port", pull.ReasonUnsupported: "release cannot count", pull.ReasonMismatch: "without the samples",
	} {
		c, data := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}}), newEdgeEpoch(0, missing, missing, missing, missing, missing)
		data.missingReason, data.isPulled = reason, true
		c.stepEach(data)
		if actual := c.loadState().Evaluations[portRule.Name].Error; !strings.Contains(actual, expected) {
			t.Errorf("with %s the rule's error is %q, expected %q", reason, actual, expected)
		}
	}
}
