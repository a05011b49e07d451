package alert_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// stepEach evaluates each epoch twice, as the leader does until the next one ends.
func (c *cluster) stepEach(epochs ...epochData) {
	for _, epoch := range epochs {
		testkit.RequireNoError(c, c.step(epoch))
		testkit.RequireNoError(c, c.step())
	}
}

// backfill replaces the epoch with the given index, and lets the leader evaluate it.
func (c *cluster) backfill(index int, data epochData) {
	data.lateSummaryCount = c.epochs[index].lateSummaryCount + 1
	c.epochs[index] = data
	testkit.RequireNoError(c, c.step())
}

func (c *cluster) expectLateAlert(firstIndex, lastIndex traffic.Epoch) {
	c.Helper()
	alerts := c.loadState().Alerts
	if len(alerts) != 1 || !alerts[0].IsFiring() || !alerts[0].IsLate() || alerts[0].Labels["late"] != "true" || alerts[0].Lower != 500 ||
		!alerts[0].Since.Equal((c.firstEpoch + firstIndex).Start()) || alerts[0].Epoch != c.firstEpoch+lastIndex {
		c.Fatalf("the alerts are %+v, expected a late one for the epochs %d to %d", alerts, firstIndex, lastIndex)
	}
}

func TestFloodDuringAPartitionIsNotifiedLate(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	calm, cutOff, flood := newEdgeEpoch(0, 0), newEdgeEpoch(0, missing), newEdgeEpoch(0, 500)
	c.stepEach(calm, cutOff, cutOff, cutOff, calm)
	if c.backfill(1, calm); len(c.loadState().Alerts) != 0 {
		t.Fatalf("a calm late summary fired %+v", c.loadState().Alerts)
	}
	c.backfill(2, flood)
	c.backfill(3, flood)
	c.stepEach(calm)
	c.expectLateAlert(2, 3)

	c.elapsed = 11 * time.Minute
	c.stepEach(calm)
	c.backfill(2, flood)
	if alerts := c.loadState().Alerts; len(alerts) != 1 || alerts[0].Resolution != alert.Notified {
		t.Errorf("the alerts are %+v, expected one that has ended and does not fire again", alerts)
	}
}

// The first late summary stands for that of another shard, which a restore then loses.
func TestFloodIsNotifiedLateAfterItsEpochHasLostSummaries(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	calm, cutOff := newEdgeEpoch(0, 0), newEdgeEpoch(0, missing)
	c.stepEach(calm, cutOff, calm)
	c.backfill(1, cutOff)
	c.epochs[1].lateSummaryCount = 0
	c.stepEach(calm)
	c.backfill(1, newEdgeEpoch(0, 500))
	c.stepEach(calm)
	c.expectLateAlert(1, 1)
}

func TestFloodInASkippedEpochIsNotifiedLate(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEdgeEpoch(0))
	c.epochs = append(c.epochs, epochData{err: query.ErrNoQuorum})
	for range 20 {
		c.epochs = append(c.epochs, newEdgeEpoch(0))
	}
	c.stepEach(newEdgeEpoch(0))
	c.epochs[1] = newEdgeEpoch(500) // The failed attempt has not counted as an evaluation.
	testkit.RequireNoError(t, c.step())
	c.expectLateAlert(1, 1)
}

func TestEpochThatKeepsFailingDoesNotBlockOtherLateAlerts(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.leader = c.newManager(c)
	calm, cutOff := newEdgeEpoch(0, 0), newEdgeEpoch(0, missing)
	c.stepEach(calm, cutOff, cutOff, calm)
	c.backfill(1, epochData{err: query.ErrNoQuorum})
	c.backfill(2, newEdgeEpoch(0, 500))
	c.expectLateAlert(2, 2)
}

func TestEpochIsPulledAgainIfAnEdgeDidNotAnswer(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.leader = c.newManager(c)
	unreachable := newEdgeEpoch(0, missing)
	unreachable.missingReason = pull.ReasonUnreachable
	c.stepEach(newEdgeEpoch(0, 0), unreachable, newEdgeEpoch(0, 0))
	c.epochs[1] = newEdgeEpoch(0, 500) // Its revision is the same.
	c.elapsed = 20 * time.Second
	testkit.RequireNoError(t, c.step())
	c.expectLateAlert(1, 1)
}

func TestLateSummaryDoesNotRepeatAnAlertOrPrecedeItsRule(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	other := epochData{keys: map[string]bounds{"123": {500, 600}}}
	c.epochs = []epochData{other}
	c.stepEach(newEdgeEpoch(500, missing), newEdgeEpoch(0, 0), newEdgeEpoch(0, 0))
	c.backfill(0, other)
	c.backfill(1, newEdgeEpoch(500, 500))
	if alerts := c.loadState().Alerts; len(alerts) != 1 || alerts[0].Resolution != alert.Cleared {
		t.Errorf("the alerts are %+v, expected only the cleared one", alerts)
	}
}

func TestEdgeThatAnswersOnlyTheFourthPullIsCounted(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.leader = c.newManager(c)
	unreachable := newEdgeEpoch(0, missing)
	unreachable.missingReason = pull.ReasonUnreachable
	c.stepEach(newEdgeEpoch(0, 0), unreachable, newEdgeEpoch(0, 0))
	for _, c.elapsed = range []time.Duration{20 * time.Second, 90 * time.Second} {
		testkit.RequireNoError(t, c.step())
	}
	c.epochs[1], c.elapsed = newEdgeEpoch(0, 500), 5*time.Minute
	testkit.RequireNoError(t, c.step())
	c.expectLateAlert(1, 1)
}

func TestEpochThatIsTooOldGivesItsRuleAnError(t *testing.T) {
	for name, skip := range map[string]func(*cluster){
		"a pull": func(c *cluster) { c.backfill(0, epochData{err: query.ErrNotFound}) },
		"a late alert": func(c *cluster) {
			c.elapsed = 40 * time.Minute
			testkit.RequireNoError(t, c.step(make([]epochData, 250)...))
			c.stepEach(epochData{})
			c.elapsed += time.Minute // The last skipped epoch's minute is now out of reach too.
		},
	} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.stepEach(epochData{}, epochData{})
		skip(c)
		for _, isExpected := range []bool{true, false} {
			c.stepEach(epochData{})
			if actual := c.loadState().Evaluations[portRule.Name].Error; strings.Contains(actual, "too late") != isExpected {
				t.Errorf("after an epoch that is too old for %s, the rule's error is %q, expected one: %t", name, actual, isExpected)
			}
			c.elapsed += 11 * time.Minute
		}
	}
}

func TestLateEpochsInAnyOrderSatisfyFor(t *testing.T) {
	rule := portRule
	rule.For = alert.Duration(80 * time.Second)
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	c.stepEach(slices.Repeat([]epochData{newEdgeEpoch(missing)}, 10)...)
	for _, index := range []int{0, 2, 4, 6, 8, 7, 5, 3, 1} {
		c.backfill(index, newEdgeEpoch(500))
	}
	c.expectLateAlert(0, 1)
}

func TestPulsesDoNotSatisfyFor(t *testing.T) {
	for _, factor := range []float64{10, 100} {
		f := newDetectorFleet(t, 0, time.Second, 5*time.Second)
		f.sendTraffic(23*time.Second, 0.01)
		for range 6 {
			f.sendTraffic(2*time.Second, factor)
			f.sendTraffic(8*time.Second, 0.01)
		}
		if actual := f.findVictim(); actual.Rule != "" {
			t.Errorf("pulses of 2 s at %g times the threshold have fired %+v", factor, actual)
		}
		if f.sendTraffic(8*time.Second, 2.5) == 0 {
			t.Errorf("a flood of 8 s after pulses at %g times the threshold has not fired", factor)
		}
	}
}

func TestPulsesDoNotSatisfyForAboveAMinute(t *testing.T) {
	const hold = 90 * time.Second
	f := newDetectorFleet(t, 0, time.Second, hold)
	f.sendTraffic(23*time.Second, 0.01)
	for range 14 {
		f.sendTraffic(2*time.Second, 10)
		f.sendTraffic(8*time.Second, 0.01)
	}
	if actual := f.findVictim(); actual.Rule != "" {
		t.Fatalf("pulses of 2 s have fired %+v", actual)
	}
	if delay := f.sendTraffic(hold+3*traffic.EpochDuration, 2.5); delay < hold-traffic.EpochDuration {
		t.Errorf("a lasting flood has fired after %s, expected about %s", delay, hold)
	}
}

// sendPulses sends 5 times the threshold for 4 s of each of 12 epochs, and factor times between them.
func (f *detectorFleet) sendPulses(factor float64) {
	f.sendTraffic(33*time.Second, factor)
	for range 12 {
		f.sendTraffic(4*time.Second, 5)
		f.sendTraffic(6*time.Second, factor)
	}
}

func TestPulsesOverOrdinaryTrafficDoNotSatisfyFor(t *testing.T) {
	for _, idleEdgeCount := range []int{0, fleetEdgeCount - 1} {
		f := newDetectorFleet(t, 0, time.Second, 30*time.Second)
		f.idleEdgeCount = idleEdgeCount
		if f.sendPulses(0.5); f.findVictim().Rule != "" {
			t.Errorf("with %d idle edges, pulses over half of the threshold have fired %+v", idleEdgeCount, f.findVictim())
		}
		if f.sendTraffic(53*time.Second, 2.5) == 0 {
			t.Errorf("with %d idle edges, a lasting flood after the pulses has not fired", idleEdgeCount)
		}
	}
}

// No window proves such a flood, so only its epochs can fire it.
func TestFloodJustOverTheThresholdSatisfiesFor(t *testing.T) {
	for seed := range uint64(10) {
		f := newDetectorFleet(t, seed, time.Second, 15*time.Second)
		f.sendTraffic(20*time.Second, 0.01)
		if f.sendTraffic(43*time.Second, 1.2) == 0 {
			t.Errorf("seed %d: four epochs at 1.2 times the threshold have not fired", seed)
		}
	}
}

func TestShardThatIsAbsentForHalfAnHourGivesTheRuleAnError(t *testing.T) {
	cutOff := newEdgeEpoch(0, missing)
	cutOff.missingReason = traffic.ReasonShardUnreachable
	for epochCount, expected := range map[int]bool{100: false, 200: true} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		for range epochCount {
			c.elapsed += traffic.EpochDuration
			c.stepEach(cutOff)
		}
		c.stepEach(newEdgeEpoch(0, 0))
		if actual := c.loadState().Evaluations[portRule.Name]; strings.Contains(actual.Error, "too late") != expected {
			t.Errorf("after %d epochs without a shard, the evaluation is %+v; expected an error: %t", epochCount, actual, expected)
		}
	}
}

// pullingFleet refuses the pulls that are out of reach. Edge 4 has a flood in lateEpoch, and is missing there until hasLateSummary is set.
type pullingFleet struct {
	*detectorFleet
	lateEpoch      traffic.Epoch
	hasLateSummary bool
}

func newPullingFleet(t *testing.T) *pullingFleet {
	f := newDetectorFleet(t, 0, 0, 0)
	return &pullingFleet{detectorFleet: f, lateEpoch: traffic.EpochAt(f.now) - 1}
}

func (f *pullingFleet) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := f.detectorFleet.Query(ctx, request)
	switch {
	case err != nil:
		return nil, err
	case len(request.Filters) > 0 && f.now.Sub(answer.Start) > traffic.PullWindow:
		return nil, query.ErrNotFound
	case answer.Epoch != f.lateEpoch:
		answer.Results = nil
	case !f.hasLateSummary:
		answer.Results, answer.Partial = nil, true
		answer.Coverage = query.Coverage{CoveredCount: 3, CoveredIDs: "1-3", Missing: []query.Gap{{Edge: "4", Reason: traffic.ReasonNoSummary}}}
	}
	return answer, nil
}

// runNewLeader takes the steps of one epoch, while lateEpoch has revisions.
func (f *pullingFleet) runNewLeader(revisions alert.ShardRevisions) {
	f.runLeader(f.newManager(f), revisions, int(traffic.EpochDuration/alert.StepInterval))
}

func (f *pullingFleet) runLeader(manager *alert.Manager, revisions alert.ShardRevisions, stepCount int) {
	manager.Cluster = f
	manager.Feed = fixedFeed{f.lateEpoch: revisions}
	for range stepCount {
		testkit.RequireNoError(f, errors.Join(manager.Step(f.Context(), f.now), manager.RunPull(f.Context())))
		f.now = f.now.Add(alert.StepInterval)
	}
}

// The revision of an epoch also rises with the summaries of other scopes.
func TestEpochBeyondAPullIsAnErrorOnlyIfItsScopeHasGainedASummary(t *testing.T) {
	for _, hasLateSummary := range []bool{false, true} {
		f := newPullingFleet(t)
		f.runNewLeader(alert.ShardRevisions{0: 1})
		f.hasLateSummary, f.now = hasLateSummary, f.now.Add(20*time.Minute)
		f.runNewLeader(alert.ShardRevisions{0: 2})
		if state := f.readState(); f.decodeInternals().Revisions[f.lateEpoch] != 2 || strings.Contains(state.Evaluations["Victim"].Error, "too late") != hasLateSummary {
			t.Errorf("with hasLateSummary %t, the revisions are %v and the evaluations %+v", hasLateSummary, f.decodeInternals().Revisions, state.Evaluations)
		}
	}
}

func TestRuleThatIsSetInAnOutageOfItsScopeEvaluatesTheOutageLate(t *testing.T) {
	for _, minuteCount := range []int{3, 60} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		outage := epochData{err: query.ErrNoQuorum}
		c.firstEpoch = traffic.EpochAt(time.Now().Truncate(time.Minute))
		c.passMinutes(minuteCount, outage)
		for index := range c.epochs {
			c.epochs[index] = newEdgeEpoch(0)
		}
		// The first flood precedes the rule's first step.
		c.epochs[2], c.epochs[6] = epochData{keys: map[string]bounds{"123": {1200, 1200}}}, newEdgeEpoch(1200)
		if c.passMinutes(3, newEdgeEpoch(0)); !slices.Equal(c.listFiring(), []string{"53"}) {
			t.Errorf("after an outage of %d minutes the alerts are %+v, expected one for 53", minuteCount, c.loadState().Alerts)
		}
	}
}

func TestSkippedEpochIsEvaluatedAfterTheLastEdgeHasLeft(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(newEdgeEpoch(0))
	c.epochs = append(c.epochs, newEdgeEpoch(500))
	c.stepEach(epochData{err: errors.Join(query.ErrNotFound, query.ErrEmptyScope)})
	c.expectLateAlert(1, 1)
}

func TestScopeThatGainsAnEdgeHasNoError(t *testing.T) {
	for _, stepInterval := range []time.Duration{10 * time.Minute, 40 * time.Minute} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.stepEach(newEdgeEpoch(0))
		empty := epochData{err: errors.Join(query.ErrBadRequest, query.ErrEmptyScope)}
		for c.elapsed < 40*time.Minute {
			c.elapsed += stepInterval
			testkit.RequireNoError(t, c.step(slices.Repeat([]epochData{empty}, int(stepInterval/traffic.EpochDuration))...))
		}
		c.stepEach(newEdgeEpoch(0))
		if actual := c.loadState().Evaluations[portRule.Name].Error; actual != "" {
			t.Errorf("with a step every %s, the rule's error is %q, expected none", stepInterval, actual)
		}
	}
}
