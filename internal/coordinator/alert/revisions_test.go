package alert_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func setRevisions(data epochData, revisions alert.ShardRevisions) epochData {
	data.revisions = revisions
	return data
}

// The sum of the revisions is the same before and after the flood's arrival.
func TestFloodIsNotifiedLateIfAnotherShardStopsInTheSameStep(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	calm := newEdgeEpoch(0, 0)
	c.stepEach(calm, setRevisions(newEdgeEpoch(missing, 0), alert.ShardRevisions{1: 1}), calm)
	c.backfill(1, setRevisions(newEdgeEpoch(500, missing), alert.ShardRevisions{0: 1}))
	c.expectLateAlert(1, 1)
}

// Shard 0 deletes the epoch while the shards 1 and 2 are down. They return one after the other.
func TestExpiredEpochOfAReturningShardIsAnErrorOnlyIfItHasGainedASummary(t *testing.T) {
	for revision, isExpected := range map[uint64]bool{1: false, 2: true} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.stepEach(epochData{revisions: alert.ShardRevisions{0: 5, 1: 1, 2: 1}}, epochData{})
		for _, revisions := range []alert.ShardRevisions{{0: 5}, {}, {1: 1}, {1: 1, 2: revision}} {
			c.backfill(0, epochData{revisions: revisions, err: query.ErrNotFound})
		}
		c.stepEach(epochData{})
		if actual := c.loadState().Evaluations[portRule.Name].Error; strings.Contains(actual, "too late") != isExpected {
			t.Errorf("with the revision %d on shard 2, the rule's error is %q, expected one: %t", revision, actual, isExpected)
		}
	}
}

// The previous release stores neither the revisions by shard nor the counts of summaries.
func TestEpochBeforeAnUpgradeIsAnErrorOnlyIfAReturningShardHasGainedASummary(t *testing.T) {
	for revision, isExpected := range map[uint64]bool{1: false, 2: true} {
		f := newPullingFleet(t)
		f.runNewLeader(alert.ShardRevisions{0: 1, 1: 1})
		data, err := json.Marshal(struct {
			alert.State
			Revisions map[traffic.Epoch]uint64 `json:"revisions"`
		}{f.readState(), f.decodeInternals().Revisions})
		testkit.RequireNoError(t, errors.Join(err, f.StoreAlerts(t.Context(), alert.Records{Version: f.Records.Version + 1, Head: data})))
		f.now = f.now.Add(20 * time.Minute)
		for _, revisions := range []alert.ShardRevisions{{0: 1, 1: 1}, {0: 1}, {0: 1, 1: revision}} {
			f.runNewLeader(revisions)
		}
		if actual := f.readState().Evaluations["Victim"].Error; strings.Contains(actual, "too late") != isExpected {
			t.Errorf("with the revision %d on shard 1, the rule's error is %q, expected one: %t", revision, actual, isExpected)
		}
	}
}

// A restored shard can regain its revision with other summaries, which only the count in the rule's scope shows.
func TestEpochBeyondAPullIsAnErrorIfItsScopeHasGainedASummaryAtTheSameRevision(t *testing.T) {
	f := newPullingFleet(t)
	f.runNewLeader(alert.ShardRevisions{0: 1, 1: 1})
	f.now = f.now.Add(20 * time.Minute)
	f.runNewLeader(alert.ShardRevisions{0: 1})
	f.hasLateSummary = true
	f.runNewLeader(alert.ShardRevisions{0: 1, 1: 1})
	if actual := f.readState().Evaluations["Victim"].Error; !strings.Contains(actual, "too late") {
		t.Errorf("the rule's error is %q, expected one about late traffic", actual)
	}
}

// samplelessFleet gives the late edge a gap with reason in each pull, and the pushed total of rate.
type samplelessFleet struct {
	*pullingFleet
	reason traffic.Reason
	rate   float64
}

func (f samplelessFleet) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := f.pullingFleet.Query(ctx, request)
	switch {
	case err != nil || !f.hasLateSummary || answer.Epoch != f.lateEpoch:
	case len(request.Filters) > 0:
		answer.Results, answer.Partial = nil, true
		answer.Coverage = query.Coverage{CoveredCount: 3, CoveredIDs: "1-3", Missing: []query.Gap{{Edge: "4", Reason: f.reason}}}
	case request.Edge == "4":
		answer.Total = f.rate * traffic.EpochDuration.Seconds()
	}
	return answer, err
}

// The edge has restarted or left after it delivered its spool.
func TestLateEdgeWithoutSamplesIsAnErrorOnlyIfItsTotalCouldFireTheRule(t *testing.T) {
	for reason, stepCount := range map[traffic.Reason]int{pull.ReasonNotRetained: 10, pull.ReasonUnreachable: 13 * 60} {
		for _, factor := range []float64{0.5, 2} {
			f := newPullingFleet(t)
			f.runNewLeader(alert.ShardRevisions{0: 1})
			f.hasLateSummary = true
			manager := f.newManager(samplelessFleet{f, reason, factor * fleetThreshold})
			f.runLeader(manager, alert.ShardRevisions{0: 2}, stepCount)
			if actual := f.readState().Evaluations["Victim"].Error; strings.Contains(actual, "too late") != (factor > 1) {
				t.Errorf("with the reason %s and %g times the threshold, the rule's error is %q", reason, factor, actual)
			}
		}
	}
}

// The edge has restarted between its summary and its table.
func TestEdgeWithoutSamplesInTheNewestEpochIsAnErrorOnlyIfItsTotalCouldFireTheRule(t *testing.T) {
	for _, factor := range []float64{0.5, 2} {
		f := newPullingFleet(t)
		f.hasLateSummary = true
		f.runLeader(f.newManager(samplelessFleet{f, pull.ReasonNotRetained, factor * fleetThreshold}), alert.ShardRevisions{0: 1}, 3)
		if actual := f.readState().Evaluations["Victim"]; actual.Epoch != f.lateEpoch || strings.Contains(actual.Error, "too late") != (factor > 1) {
			t.Errorf("with %g times the threshold, the evaluation is %+v", factor, actual)
		}
	}
}

// Shard 1 misses one step, as in an election.
func TestReturningShardAppliesALoweredThresholdOnlyIfItHasGainedASummary(t *testing.T) {
	for revision, expectedFiringCount := range map[uint64]int{1: 0, 2: 1} {
		rule := portRule
		rule.Above = 1000
		c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
		busy := newEdgeEpoch(0, 500)
		c.stepEach(setRevisions(busy, alert.ShardRevisions{0: 1, 1: 1}), newEdgeEpoch(0, 0))
		manager := c.newManager(c)
		manager.ReadClock = time.Now
		testkit.RequireNoError(t, manager.Configure(t.Context(), alert.Config{Rules: []alert.Rule{portRule}}))
		c.backfill(0, setRevisions(busy, alert.ShardRevisions{0: 1}))
		if c.backfill(0, setRevisions(busy, alert.ShardRevisions{0: 1, 1: revision})); len(c.listFiring()) != expectedFiringCount {
			t.Errorf("with the revision %d on shard 1, the alerts are %+v, expected %d firing", revision, c.loadState().Alerts, expectedFiringCount)
		}
	}
}

// The edge has restarted after it sent its table, which has no key of the rule.
func TestEdgeWithoutSamplesIsNoErrorIfItsTableIsCalm(t *testing.T) {
	f := newPullingFleet(t)
	f.runNewLeader(alert.ShardRevisions{0: 1})
	manager := f.newManager(samplelessFleet{f, pull.ReasonNotRetained, 2 * fleetThreshold})
	f.runLeader(manager, alert.ShardRevisions{0: 1}, 1)
	manager.AddReports([]*querypb.StandingReport{{Version: manager.StandingQueries().GetVersion(), EdgeId: 4, Epoch: int64(f.lateEpoch), RuleMask: 1}}, f.now)
	f.hasLateSummary = true
	f.runLeader(manager, alert.ShardRevisions{0: 2}, 10)
	if state := f.readState(); f.decodeInternals().Revisions[f.lateEpoch] != 2 || state.Evaluations["Victim"].SkippedEpoch != 0 {
		t.Errorf("the revisions are %v and the evaluations %+v, expected revision 2 and no skipped epoch", f.decodeInternals().Revisions, state.Evaluations)
	}
}

func TestRetriesOfAPullEndOnceItsEdgeHasLeft(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		f := newPullingFleet(t)
		if hasLeft {
			edge := catalog.Edge{Edge: traffic.Edge{ID: 4, Name: "4", Region: "fra"}}
			testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, AddedEdges: []catalog.Edge{edge}}))
			testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 2, FirstEpoch: f.lateEpoch + 1, RemovedEdges: []traffic.EdgeID{4}}))
		}
		f.runNewLeader(alert.ShardRevisions{0: 1})
		f.hasLateSummary = true
		f.runLeader(f.newManager(samplelessFleet{f, pull.ReasonUnreachable, 2 * fleetThreshold}), alert.ShardRevisions{0: 2}, 10)
		if actual := f.readState().Evaluations["Victim"].Error; strings.Contains(actual, "too late") != hasLeft {
			t.Errorf("with hasLeft %t, the rule's error after 10 s is %q", hasLeft, actual)
		}
	}
}

// A restored shard returns with another summary at the revision that was evaluated, after a change of the rules.
func TestFloodOfARestoredShardFiresAtAnEvaluatedRevision(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	calm, revisions := newEdgeEpoch(0, 0), alert.ShardRevisions{0: 1, 1: 1}
	c.stepEach(calm, setRevisions(newEdgeEpoch(0, missing), revisions), calm)
	rule, manager := portRule, c.newManager(c)
	rule.Above, manager.ReadClock = 200, time.Now
	testkit.RequireNoError(t, manager.Configure(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
	c.stepEach(calm)
	c.dependencies.Recoveries = &catalog.Recoveries{Activations: []catalog.ShardActivation{{Shard: 1, Generation: 1, LostEpoch: c.firstEpoch}}}
	c.backfill(1, setRevisions(newEdgeEpoch(missing, 500), revisions))
	c.stepEach(calm)
	c.expectLateAlert(1, 1)
}
