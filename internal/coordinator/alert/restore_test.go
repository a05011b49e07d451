package alert_test

import (
	"context"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A restore lost the last summary of the flood's edge, which then counted as an edge that had carried nothing.
func TestAlertOutlastsARestoreThatErasesItsCarrier(t *testing.T) {
	t.Run("pushed", func(t *testing.T) { checkAlertOutlastsRestore(t, false) })
	t.Run("pulled", func(t *testing.T) { checkAlertOutlastsRestore(t, true) })
}

func checkAlertOutlastsRestore(t *testing.T, isPulled bool) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	unreachable := newEdgeEpoch(0, missing)
	unreachable.missingReason = traffic.ReasonShardUnreachable
	c.stepEach(newEdgeEpoch(0, 500), unreachable)
	erased := newEdgeEpoch(0, missing)
	erased.missingReason, erased.isPulled = traffic.ReasonNoSummary, isPulled
	c.epochs[0], c.epochs[1] = erased, erased
	if c.stepEach(erased, erased); len(c.listFiring()) != 1 {
		t.Fatalf("the alerts are %+v while the carrier is missing, expected one firing", c.loadState().Alerts)
	}
	if c.stepEach(newEdgeEpoch(0, 0)); len(c.listFiring()) != 0 {
		t.Errorf("the alerts are %+v after the carrier's return, expected none firing", c.loadState().Alerts)
	}
}

// failedPullQuerier reports a timeout of the pull for edge 2 wherever that edge is missing.
type failedPullQuerier struct{ *cluster }

func (q failedPullQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := q.cluster.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	for index, gap := range answer.Coverage.Missing {
		if gap.Edge == "2" {
			answer.Coverage.Missing[index].Reason = pull.ReasonTimeout
		}
	}
	return answer, nil
}

// Edge 2 fails the pull of the flood's epoch. The absent edge 1 holds the alert only if that epoch has had its summary.
func TestPulledAlertOutlastsARestoreIfAnEdgeFailsThePull(t *testing.T) {
	newPulledEpoch := func(reason traffic.Reason, rates ...float64) epochData {
		data := newEdgeEpoch(rates...)
		data.missingReason, data.isPulled = reason, true
		return data
	}
	for name, test := range map[string]struct {
		rates               []float64
		expectedFiringCount int
	}{
		"a restore has erased the carrier": {[]float64{0, 500, 0}, 1},
		"edge 1 has been down all along":   {[]float64{0, missing, 500}, 0},
	} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.leader = c.newManager(failedPullQuerier{c})
		c.stepEach(newPulledEpoch(traffic.ReasonNoSummary, test.rates...), newPulledEpoch(traffic.ReasonShardUnreachable, 0, missing, 0))
		if len(c.listFiring()) != 1 {
			t.Fatalf("%s: the alerts are %+v during the flood, expected one firing", name, c.loadState().Alerts)
		}
		failed, later := newPulledEpoch(traffic.ReasonNoSummary, 0, missing, missing), newPulledEpoch(traffic.ReasonNoSummary, 0, missing, 0)
		c.epochs[0], c.epochs[1] = failed, failed
		if c.stepEach(later, later); len(c.listFiring()) != test.expectedFiringCount {
			t.Errorf("%s: %d alerts fire, expected %d", name, len(c.listFiring()), test.expectedFiringCount)
		}
	}
}
