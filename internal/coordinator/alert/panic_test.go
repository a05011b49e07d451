package alert_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// panickingQuerier panics in each query of src_prefix.
type panickingQuerier struct{ alert.Querier }

func (q panickingQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if request.Dimension == traffic.SrcPrefix {
		panic("bug")
	}
	return q.Querier.Query(ctx, request)
}

func TestPanicBecomesTheErrorOfItsRule(t *testing.T) {
	broken := portRule
	broken.Name, broken.Dimension = "Broken", traffic.SrcPrefix
	c := newCluster(t, alert.Config{Rules: []alert.Rule{broken, portRule}})
	c.leader = c.newManager(panickingQuerier{c})
	c.leader.Panics = panicguard.New("alerts", slog.New(slog.DiscardHandler), nil)
	testkit.RequireNoError(t, c.step(newEpoch(200, 300, false)))
	state := c.loadState()
	if actual := state.Evaluations[broken.Name].Error; actual != errortype.ErrPanicked.Error() || !slices.ContainsFunc(state.Alerts, func(a alert.Alert) bool { return a.IsFiring() }) {
		t.Errorf("rule %s has the error %q, and the alerts are %+v; expected that of a panic, and the alert of the other rule", broken.Name, actual, state.Alerts)
	}
}
