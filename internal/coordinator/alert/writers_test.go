package alert_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// slowStore delays the writes of all but the rises.
type slowStore struct{ *cluster }

type isFastKey struct{}

func (s slowStore) StoreAlerts(ctx context.Context, change alert.Records) error {
	if ctx.Value(isFastKey{}) == nil {
		time.Sleep(20 * time.Millisecond)
	}
	err := s.cluster.StoreAlerts(ctx, change)
	if err != nil {
		s.Errorf("a write failed with %v, expected no conflict between the tasks of one leader", err)
	}
	return err
}

func TestContinuousRisesStarveNeitherAStepNorAChangeOfTheRules(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	follower := f.newManager(f)
	leader := f.dependencies.NewManager(f, slowStore{f.cluster})
	leader.Cluster = f
	testkit.RequireNoError(t, leader.Step(t.Context(), f.now))
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), isFastKey{}, true))
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	start := f.now
	group.Go(func() {
		for host := 0; ctx.Err() == nil; host++ {
			reportRise(leader, host, 1e6, start)
			_ = leader.FireRises(ctx, start) // A rise that loses a race is retried.
			time.Sleep(time.Millisecond)
		}
	})
	for range 3 {
		f.now = f.now.Add(10 * time.Second)
		leader.SetRelayStatus("remote", &alert.RelayStatus{Shard: f.now.Second(), Err: errortype.ErrPeerUnreachable})
		f.outageEpoch = 1 // Without a covered edge, the epoch needs no table.
		testkit.RequireNoError(t, leader.Step(t.Context(), f.now))
	}
	testkit.RequireNoError(t, follower.Configure(t.Context(), alert.Config{}))
}

func TestRuleThatIsNotEvaluatedHasAnError(t *testing.T) {
	c := newCluster(t, alert.Config{})
	now := c.firstEpoch.End()
	manager := c.newManager(c)
	manager.ReadClock = func() time.Time { return now }
	expectError := func(delay time.Duration, isExpected bool) {
		t.Helper()
		now = now.Add(delay)
		state, err := manager.State(t.Context())
		if actual := state.Evaluations[portRule.Name].Error; err != nil || strings.Contains(actual, "no epoch since") != isExpected {
			t.Errorf("the rule's error is %q and the read's %v, expected one about its age: %t", actual, err, isExpected)
		}
	}
	testkit.RequireNoError(t, manager.Configure(t.Context(), alert.Config{Rules: []alert.Rule{portRule}}))
	expectError(20*time.Second, false)
	expectError(30*time.Second, true)
	testkit.RequireNoError(t, c.step(make([]epochData, 6)...))
	expectError(20*time.Second, false)
	expectError(30*time.Second, true)
}

func TestStoredThresholdsAreLimited(t *testing.T) {
	for stored, expected := range map[string]float64{"1e200": 1e30, "1e-322": 1e-6} {
		f := newDetectorFleet(t, 0, time.Second, 0)
		f.Records.Head = bytes.Replace(f.Records.Head, []byte(`"above":20000`), []byte(`"above":`+stored), 1)
		f.replaceLeader()
		if actual := f.manager.StandingQueries().GetQueries()[0].GetThreshold(); actual < 0.99*expected || actual > 1.01*expected {
			t.Errorf("the edges get the threshold %g for %s, expected %g", actual, stored, expected)
		}
	}
}
