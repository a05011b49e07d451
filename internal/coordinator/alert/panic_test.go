package alert_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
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

// panickingCluster panics when the customers are loaded.
type panickingCluster struct{ alert.Cluster }

func (panickingCluster) LoadCustomers() (*customer.Map, error) { panic("bug") }

// catalogLessCluster makes the first use of its catalog panic, which for a rise is within its rule.
type catalogLessCluster struct {
	alert.Cluster
	callCount int
}

func (c *catalogLessCluster) ReadCatalog() *catalog.Catalog {
	if c.callCount++; c.callCount == 1 {
		return nil
	}
	return c.Cluster.ReadCatalog()
}

func TestPanicInsideAnEpochBecomesTheErrorOfItsRule(t *testing.T) {
	for name, breakCluster := range map[string]func(alert.Cluster) alert.Cluster{
		"within a rule":    func(c alert.Cluster) alert.Cluster { return &catalogLessCluster{Cluster: c} },
		"outside any rule": func(c alert.Cluster) alert.Cluster { return panickingCluster{c} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDetectorFleet(t, 0, time.Second, 0)
			f.manager.Panics = panicguard.New("alerts", slog.New(slog.DiscardHandler), nil)
			expectError := func(isExpected bool) {
				t.Helper()
				testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
				if actual := f.readState().Evaluations[victimRule.Name].Error; strings.Contains(actual, errortype.ErrPanicked.Error()) != isExpected {
					t.Errorf("the rule has the error %q, expected that of a panic: %t", actual, isExpected)
				}
			}
			f.sendTraffic(23*time.Second, 0.01)
			reportRise(f.manager, 1, 1e6, f.now)
			f.manager.Cluster = breakCluster(f)
			testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now.Add(time.Second)))
			f.manager.Cluster = f
			expectError(true)
			f.sendTraffic(80*time.Second, 0.01)
			expectError(false)
			reportRise(f.manager, 2, 1e6, f.now)
			testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now.Add(time.Second)))
			if alerts := f.readState().Alerts; !slices.ContainsFunc(alerts, func(a alert.Alert) bool { return a.IsFiring() && a.Key == buildAddress(2).String() }) {
				t.Errorf("the alerts are %+v, expected that of the rise after the panic", alerts)
			}
		})
	}
}
