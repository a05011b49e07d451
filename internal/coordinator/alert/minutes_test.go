package alert_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sumRange answers for key 53 as history does.
func (c *cluster) sumRange(ctx context.Context, request query.Request) (*query.Answer, error) {
	if request.Edge != "" {
		return nil, query.ErrBadRequest
	}
	coverage := query.Coverage{CoveredCount: 1}
	sum := query.Result{Key: "53", SplitLoss: 60, SplitExcess: 120}
	maxOmitted := 0.0
	for epoch := traffic.EpochAt(request.Start); epoch < traffic.EpochAt(request.End); epoch++ {
		answer, err := c.Query(ctx, query.Request{Epoch: &epoch, Keys: []string{sum.Key}})
		if err != nil {
			return nil, err
		}
		result := answer.Results[0]
		coverage.CoveredCount, coverage.Missing = min(coverage.CoveredCount, answer.Coverage.CoveredCount), append(coverage.Missing, answer.Coverage.Missing...)
		maxOmitted += answer.MaxOmittedEstimate
		sum.Estimate, sum.Lower, sum.Upper = sum.Estimate+result.Estimate, sum.Lower+result.Lower, sum.Upper+result.Upper
	}
	return &query.Answer{Start: request.Start, End: request.End, Coverage: coverage, Partial: len(coverage.Missing) > 0, Results: []query.Result{sum}, MaxOmittedEstimate: maxOmitted}, nil
}

// startMinuteCluster evaluates a calm minute, and then one whose epochs have data.
func startMinuteCluster(t *testing.T, rule alert.Rule, data epochData) *cluster {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	c.firstEpoch = traffic.EpochAt(time.Now().Truncate(time.Minute)) - 12
	c.stepEach(slices.Concat(slices.Repeat([]epochData{newEdgeEpoch(0)}, 6), slices.Repeat([]epochData{data}, 6))...)
	return c
}

// passMinutes evaluates data once in each further minute.
func (c *cluster) passMinutes(count int, data epochData) {
	for range count {
		c.epochs = append(c.epochs, slices.Repeat([]epochData{data}, 5)...)
		c.elapsed = time.Until((c.firstEpoch + traffic.Epoch(len(c.epochs))).End())
		c.stepEach(data)
	}
}

// deliverSecondMinute gives the first epochs of that minute rates, and the others 0, and lets the rule evaluate them.
func (c *cluster) deliverSecondMinute(rates ...float64) {
	for index := range 6 {
		c.epochs[6+index] = newEdgeEpoch(append(rates, make([]float64, 6)...)[index])
	}
	c.lateCount++
	c.passMinutes(2, newEdgeEpoch(0))
}

func TestFloodThatArrivesAfterHalfAnHourFiresOnce(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(missing))
	c.passMinutes(60, newEdgeEpoch(0))
	c.deliverSecondMinute(600, 600, 600)
	if alerts := c.loadState().Alerts; len(alerts) != 1 || !alerts[0].IsLate() || !alerts[0].IsMinuteMean || alerts[0].Lower != 300 ||
		alerts[0].SplitLoss != 1 || alerts[0].SplitExcess != 2 || !alerts[0].Since.Equal((c.firstEpoch + 6).Start()) {
		t.Fatalf("the alerts are %+v, expected a late one with the mean of the second minute", alerts)
	}
	c.passMinutes(60, newEdgeEpoch(0))
	if c.deliverSecondMinute(600, 600, 600); len(c.loadState().Alerts) != 0 {
		t.Errorf("the alerts are %+v after another summary of that minute, expected none", c.loadState().Alerts)
	}
}

func TestLateMinuteDoesNotRepeatALiveAlert(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(500, missing))
	c.passMinutes(60, newEdgeEpoch(0, 0))
	if c.deliverSecondMinute(500, 500, 500); len(c.loadState().Alerts) != 0 {
		t.Errorf("the alerts are %+v, expected none", c.loadState().Alerts)
	}
}

func TestLateMinuteDoesNotFireUnderALaterThreshold(t *testing.T) {
	rule := portRule
	rule.Above = 1000
	c := startMinuteCluster(t, rule, newEdgeEpoch(missing))
	c.passMinutes(60, newEdgeEpoch(0))
	c.configure(alert.Config{Rules: []alert.Rule{portRule}})
	if c.deliverSecondMinute(600, 600, 600); len(c.loadState().Alerts) != 0 {
		t.Errorf("the alerts are %+v, expected none", c.loadState().Alerts)
	}
}

func TestFloodEarlyInALongOutageFiresLate(t *testing.T) {
	cutOff := newEdgeEpoch(missing)
	cutOff.missingReason = traffic.ReasonShardUnreachable
	for name, outage := range map[string]epochData{"of another shard": cutOff, "of the rule's scope": {err: query.ErrNoQuorum}} {
		c := startMinuteCluster(t, portRule, outage)
		c.passMinutes(60, outage)
		for index := range c.epochs {
			c.epochs[index] = newEdgeEpoch(0)
		}
		c.epochs[8] = newEdgeEpoch(1200)
		if c.passMinutes(3, newEdgeEpoch(0)); !slices.Equal(c.listFiring(), []string{"53"}) {
			t.Errorf("after an outage %s the alerts are %+v, expected one firing", name, c.loadState().Alerts)
		}
	}
}

func TestLateMinuteIsEvaluatedAgainWhenItsShardIsBack(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(missing))
	c.passMinutes(60, newEdgeEpoch(0))
	cutOff := newEdgeEpoch(0, missing)
	cutOff.missingReason = traffic.ReasonShardUnreachable
	copy(c.epochs[6:], slices.Repeat([]epochData{cutOff}, 6))
	c.lateCount++
	c.passMinutes(3, cutOff)
	copy(c.epochs[6:], slices.Repeat([]epochData{newEdgeEpoch(0, 500)}, 6))
	if c.passMinutes(2, newEdgeEpoch(0, 0)); !slices.Equal(c.listFiring(), []string{"53"}) {
		t.Errorf("the alerts are %+v, expected one firing", c.loadState().Alerts)
	}
}

// History takes minutes to catch up after the restore of an old backup.
func TestLateMinuteIsEvaluatedWheneverHistoryRecordsIt(t *testing.T) {
	for _, minuteCount := range []int{15, 65} {
		c := startMinuteCluster(t, portRule, newEdgeEpoch(missing))
		c.passMinutes(60, newEdgeEpoch(0))
		unrecorded := newEdgeEpoch(missing)
		unrecorded.missingReason = traffic.ReasonNotRecorded
		copy(c.epochs[6:], slices.Repeat([]epochData{unrecorded}, 6))
		c.lateCount++
		c.passMinutes(minuteCount, newEdgeEpoch(0))
		copy(c.epochs[6:], slices.Repeat([]epochData{newEdgeEpoch(500)}, 6))
		if c.passMinutes(3, newEdgeEpoch(0)); len(c.listFiring()) != 1 {
			t.Errorf("with a record after %d minutes the alerts are %+v, expected one firing", minuteCount, c.loadState().Alerts)
		}
	}
}

func TestMinuteIsEvaluatedAgainWhenHistoryRecordsMoreOfIt(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(missing))
	c.passMinutes(60, newEdgeEpoch(0))
	c.deliverSecondMinute(missing, missing, missing, missing, missing, missing)
	if c.deliverSecondMinute(500, 500, 500, 500, 500, 500); len(c.listFiring()) != 1 {
		t.Errorf("the alerts are %+v, expected one firing", c.loadState().Alerts)
	}
}

func TestEvaluatedEpochsMakeNoMinuteDue(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(0))
	for minute := range 70 {
		if c.passMinutes(1, newEdgeEpoch(0)); c.loadState().Evaluations[portRule.Name].Error != "" {
			t.Fatalf("after minute %d the evaluations are %+v, expected no error", minute, c.loadState().Evaluations)
		}
	}
}

func TestLateMinuteHasARateIfNoEdgeCoversAllOfIt(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(missing))
	c.passMinutes(60, newEdgeEpoch(0))
	c.deliverSecondMinute(missing, 600, 600, 600)
	if alerts := c.loadState().Alerts; len(alerts) != 1 || !alerts[0].Partial || alerts[0].IsRateUnknown || alerts[0].Lower != 300 {
		t.Errorf("the alerts are %+v, expected a partial one with the minute's mean", alerts)
	}
}

// forgetAlerts replaces the state with one that has only the rules and the epochs of the given evaluation.
func (c *cluster) forgetAlerts(evaluation alert.Evaluation) {
	state := alert.State{Config: c.loadState().Config, Evaluations: map[string]alert.Evaluation{portRule.Name: evaluation}}
	state.ConfigVersion = c.loadState().ConfigVersion
	data, err := json.Marshal(state)
	testkit.RequireNoError(c, err)
	c.Records = alert.Records{Version: c.Records.Version + 1, Head: data}
}

func TestLateMinuteDoesNotRepeatAnAlertOfThePreviousRelease(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(500, missing))
	c.passMinutes(60, newEdgeEpoch(0, 0))
	c.forgetAlerts(alert.Evaluation{FirstEpoch: c.firstEpoch, Epoch: c.loadState().Evaluations[portRule.Name].Epoch})
	if c.deliverSecondMinute(500, 500, 500); len(c.loadState().Alerts) != 0 {
		t.Errorf("the alerts are %+v, expected none", c.loadState().Alerts)
	}
}

// The restored state does not show which minutes the lost one had evaluated, and so whether its outage hid a flood.
func TestRestoreEvaluatesEveryMinuteSinceTheBackup(t *testing.T) {
	c := startMinuteCluster(t, portRule, newEdgeEpoch(500))
	c.passMinutes(2, newEdgeEpoch(0))
	backup := c.Records
	c.passMinutes(60, newEdgeEpoch(0))
	c.Records = backup
	c.passMinutes(3, newEdgeEpoch(0))
	if state := c.loadState(); len(c.listFiring()) != 0 || !strings.Contains(state.Evaluations[portRule.Name].Error, "too late") {
		t.Fatalf("the state is %+v, expected no repeat of the flood before the backup, and an error about late traffic", state)
	}
	c.Records = backup
	copy(c.epochs[30:], slices.Repeat([]epochData{newEdgeEpoch(500)}, 6))
	if c.passMinutes(3, newEdgeEpoch(0)); len(c.listFiring()) != 1 {
		t.Errorf("the alerts are %+v after a flood since the backup, expected one firing", c.loadState().Alerts)
	}
}

// The restored state does not show whether the lost one had notified, and delivery is at least once.
func TestLimitRestoreRepeatsAnAlertSinceTheBackup(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	calm := newEdgeEpoch(0)
	c.stepEach(calm)
	backup := c.Records
	c.stepEach(newEdgeEpoch(500), calm)
	if alerts := c.loadState().Alerts; len(alerts) != 1 || alerts[0].Resolution != alert.Cleared {
		t.Fatalf("the alerts are %+v before the restore, expected a cleared one", alerts)
	}
	c.Records, c.leader = backup, c.newManager(c)
	if c.stepEach(calm); len(c.listFiring()) == 0 {
		t.Error("the alert has not fired again, so the bug is gone: make this a regression test, and remove its known issue")
	}
}

// This test shows an open bug, and fails once that is fixed.
func TestKnownBugFloodThatNoMinuteProvesFiresNothingAfterHalfAnHour(t *testing.T) {
	heldRule, edgeRule := portRule, portRule
	heldRule.For, edgeRule.Edge = alert.Duration(10*time.Second), "0"
	for name, test := range map[string]struct {
		rule  alert.Rule
		rates []float64
	}{
		"a short flood":     {portRule, []float64{500}},
		"a rule with for":   {heldRule, []float64{600, 600, 600}},
		"a rule of an edge": {edgeRule, []float64{600, 600, 600}},
	} {
		c := startMinuteCluster(t, test.rule, newEdgeEpoch(missing))
		c.dependencies.Edges = []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "0", Region: "fra"}}}
		c.passMinutes(35, newEdgeEpoch(0))
		c.deliverSecondMinute(test.rates...)
		if state := c.loadState(); len(state.Alerts) > 0 {
			t.Errorf("%s has fired, so the bug is gone: make this a regression test", name)
		} else if actual := state.Evaluations[portRule.Name].Error; !strings.Contains(actual, "too late") {
			t.Errorf("%s has the error %q, expected one about late traffic", name, actual)
		}
	}
}
