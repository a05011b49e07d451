package alert_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// risenKey has 100 packets/s until riseTime, and then 1,000. Its history begins at startTime.
type risenKey struct {
	startTime, riseTime, now time.Time
	manager                  *alert.Manager
	config                   alert.Config
}

func newRisenKey(t *testing.T, historyLength time.Duration) *risenKey {
	k := &risenKey{startTime: monday.Add(-historyLength), riseTime: monday, config: alert.Config{Rules: []alert.Rule{portRule}}}
	k.config.Rules[0].BaselineFactor = 5
	k.manager = (&apitest.AlertCluster{FeatureVersion: catalog.FourthFeatureVersion}).NewManager(k, new(apitest.AlertStore))
	testkit.RequireNoError(t, k.manager.Configure(t.Context(), k.config))
	k.manager.ReadClock = func() time.Time { return k.now }
	return k
}

func (k *risenKey) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	epoch := *cmp.Or(request.Epoch, new(traffic.EpochAt(k.now)-1))
	answer := &query.Answer{Epoch: epoch, Start: cmp.Or(request.Start, epoch.Start()), End: cmp.Or(request.End, epoch.End())}
	if answer.Start.Before(k.startTime) {
		return nil, query.ErrNotFound
	}
	count := 100 * answer.End.Sub(answer.Start).Seconds()
	if !answer.Start.Before(k.riseTime) {
		count *= 10
	}
	answer.Results = []query.Result{{Key: "53", Estimate: count, Lower: count, Upper: count}}
	return answer, nil
}

func TestLastingRiseBecomesUsualOnlyAfterItsHold(t *testing.T) {
	for historyLength, expected := range map[time.Duration]time.Duration{week: 24 * time.Hour, 0: time.Hour} {
		k := newRisenKey(t, historyLength)
		var state alert.State
		for k.now = monday.Add(traffic.EpochDuration); len(state.Alerts) == 0 || state.Alerts[0].IsFiring(); k.now = k.now.Add(10 * time.Minute) {
			err := k.manager.Step(t.Context(), k.now)
			state, _ = k.manager.State(t.Context())
			if err != nil || k.now.Sub(monday) > week {
				t.Fatalf("Step() = %v, and the alerts are %+v, expected one that ends", err, state.Alerts)
			}
		}
		if actual := state.Alerts[0].ResolvedAt.Sub(monday); actual != expected+traffic.EpochDuration {
			t.Errorf("with %s of history, the alert has ended after %s, expected %s and an epoch", historyLength, actual, expected)
		}
	}
}

func TestDryRunKeepsABaselineFromCallToCall(t *testing.T) {
	k := newRisenKey(t, week)
	k.now = monday.Add(4 * time.Hour)
	var run alert.DryRun
	for start := monday.Add(-time.Hour); start.Before(monday.Add(3 * time.Hour)); start = run.End {
		next, err := k.manager.RunDry(t.Context(), alert.DryRunRequest{Config: k.config, Earlier: run.ListHeld()}, start, start.Add(time.Hour))
		testkit.RequireNoError(t, err)
		run.Append(next)
	}
	if actual := run.Breaches; len(actual) != 1 || !actual[0].Start.Equal(monday) || !actual[0].End.Equal(run.End) || actual[0].Threshold != 500 {
		t.Errorf("the breaches are %+v, expected one of the threshold 500 from %s to %s", actual, monday, run.End)
	}
}
