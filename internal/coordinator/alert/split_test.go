package alert_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// splitQuerier has 500 packets a second from a prefix that is mostly system 1's, and partly system 2's.
type splitQuerier struct{ *cluster }

func (q splitQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := q.cluster.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(request.Keys) == 0 {
		answer.MayOmitKeys, answer.MaxOmittedEstimate = true, 5000
	}
	for index := range answer.Results {
		if result := &answer.Results[index]; result.Key == "1" {
			result.SplitExcess = 5000
		} else if result.Key == "2" {
			result.SplitLoss = 5000
		}
	}
	return answer, nil
}

func TestRuleStatesWhatASplitPrefixLeavesUncertain(t *testing.T) {
	for _, test := range []struct {
		key             string
		thresholds      alert.Thresholds
		fires, hasError bool
	}{
		{"1", alert.Thresholds{Above: 100}, true, false},
		{"2", alert.Thresholds{Above: 100}, false, true},
		{"2", alert.Thresholds{Above: 1000}, false, false},
		{"", alert.Thresholds{Above: 100}, true, true},
		{"", alert.Thresholds{Above: 1000}, false, false},
		{"1", alert.Thresholds{Below: 100}, false, true},
		{"2", alert.Thresholds{Below: 100}, false, true},
		{"3", alert.Thresholds{Below: 100}, true, false},
	} {
		rule := alert.Rule{Name: "System", Dimension: traffic.SrcASN, Key: test.key, Unit: alert.PacketsPerSecond, Thresholds: test.thresholds}
		c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
		c.epochs = []epochData{{keys: map[string]bounds{"1": {500, 500}}}}
		manager := c.newManager(splitQuerier{c})
		testkit.RequireNoError(t, manager.Step(t.Context(), time.Now()))
		state, err := manager.DescribeState(t.Context())
		testkit.RequireNoError(t, err)
		if text := state.Evaluations[rule.Name].Error; len(state.Alerts) > 0 != test.fires || strings.Contains(text, "/24 or /48") != test.hasError {
			t.Errorf("%+v: the alerts are %+v, and the error is %q", test, state.Alerts, text)
		} else if test.fires && state.Alerts[0].Lower != 0 {
			t.Errorf("%+v: the lower bound is %g, expected 0", test, state.Alerts[0].Lower)
		}
	}
}

func TestLateFloodFromASplitPrefixGivesItsRuleAnError(t *testing.T) {
	rule := alert.Rule{Name: "System", Dimension: traffic.SrcASN, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 100}}
	for name, deliver := range map[string]func(epochData) *cluster{
		"an epoch": func(data epochData) *cluster {
			c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
			c.stepEach(epochData{}, epochData{})
			c.backfill(0, data)
			return c
		},
		"a minute": func(data epochData) *cluster {
			c := startMinuteCluster(t, rule, newEdgeEpoch(missing))
			c.passMinutes(60, epochData{})
			copy(c.epochs[6:], slices.Repeat([]epochData{data}, 6))
			c.lateCount++
			c.passMinutes(2, epochData{})
			return c
		},
	} {
		for _, rate := range []float64{50, 250} {
			c := deliver(epochData{omittedRate: rate})
			for _, isExpected := range []bool{rate > rule.Above, false} {
				c.stepEach(epochData{})
				if actual := c.loadState().Evaluations[rule.Name].Error; strings.Contains(actual, "/24 or /48") != isExpected {
					t.Errorf("after %s with the rate %g, the rule's error is %q, expected one: %t", name, rate, actual, isExpected)
				}
				c.elapsed += 11 * time.Minute
			}
		}
	}
}
