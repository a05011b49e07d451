//go:build linux

package faults

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// alertRecord is the rules of a run, and what their Alertmanager has received.
type alertRecord struct {
	audit.AlertReceiver
	rules []alert.Rule
}

// countPort returns the true packets per second of a port, in the fleet or in the edges that may be in region.
func (c *checker) countPort(region, port string, epoch traffic.Epoch) float64 {
	key, err := query.ParseKey(traffic.DstPort, port, nil)
	c.requireNoError(err)
	var indexes []int
	for index := range c.workload.Edges {
		c.VisitScope(query.Request{Region: region}, index, epoch, epoch, func(traffic.Epoch, bool) { indexes = append(indexes, index) })
	}
	truth := c.workload.CountKeys(indexes, int(epoch-c.zeroEpoch), []workload.Selection{{Dimension: traffic.DstPort, Keys: []traffic.Key{key}}})
	return float64(truth[0].Named[key].Packets) / traffic.EpochDuration.Seconds()
}

// setAlertRules gives the fleet and each region a rule on any port, which probePort passes except while a flash
// crowd is elsewhere. Each region also has a rule with a window, which only its own flash crowd passes.
func (c *harness) setAlertRules() {
	c.alerts = new(alertRecord)
	server := httptest.NewServer(c.alerts)
	c.t.Cleanup(server.Close)
	truth := c.newChecker(traffic.Ingress)
	for _, region := range append([]string{""}, c.workload.ListRegions()...) {
		rate := truth.countPort(region, newProbeRequest(0).Keys[0], c.firstEpoch)
		rule := alert.Rule{Name: "Epoch_" + region, Dimension: traffic.DstPort, Region: region, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 0.7 * rate}}
		windowed := rule
		windowed.Name, windowed.Key, windowed.Window, windowed.Above = "Window_"+region, newProbeRequest(0).Keys[0], alert.Duration(2*time.Second), 4*rate
		if rate > 0 {
			c.alerts.rules = append(c.alerts.rules, rule, windowed)
		}
	}
	c.requireNoError(waitUntil(func() error {
		_, err := c.client.SetAlerts(c.t.Context(), alert.Config{Alertmanagers: []string{server.URL}, Rules: c.alerts.rules})
		return err
	}))
}

// checkAlerts checks each firing against the truth, and the final answers up to last against the firings.
func (c *checker) checkAlerts(last traffic.Epoch) {
	if err := waitUntil(func() error { return c.checkNotified(c.t.Context(), last) }); err != nil {
		c.addViolation(audit.Alerts, "%v", err)
	}
	if err := waitUntil(func() error { return c.checkKept(c.t.Context()) }); err != nil {
		c.addViolation(audit.Alerts, "%v", err)
	}
	// Any region of an edge may apply, since a firing does not say whether its roster was confirmed.
	defer func(start, end time.Time) { c.answerStart, c.answerEnd = start, end }(c.answerStart, c.answerEnd)
	c.answerStart, c.answerEnd = time.Time{}, time.Now()
	var count, heldCount int
	for _, f := range c.alerts.ListFirings() {
		c.counts[fmt.Sprintf("firings, late=%t, loss=%t", f.IsLate, f.IsLoss)]++
		if f.IsLoss {
			if len(c.record.faultStarts["drop packets"]) == 0 {
				c.addViolation(audit.Alerts, "an alert states loss, and no input had any: %+v", f)
			}
			continue
		}
		rule := c.alerts.rules[slices.IndexFunc(c.alerts.rules, func(rule alert.Rule) bool { return rule.Name == f.Rule })]
		epoch := traffic.EpochAt(f.Since)
		rate := c.countPort(rule.Region, f.Key, epoch)
		if rule.Window > 0 {
			// The mean of an epoch in which a flash crowd starts or ends is below that of its windows.
			rate = max(rate, c.countPort(rule.Region, f.Key, epoch-1), c.countPort(rule.Region, f.Key, epoch+1))
			c.counts["firings of rules with a window"]++
		}
		if count++; rate > rule.Above {
			heldCount++
		} else if rate < rule.Above/2 {
			c.addViolation(audit.Alerts, "an alert has fired at a true rate of %.0f, and its threshold is %.0f: %+v", rate, rule.Above, f)
		}
	}
	if count > 0 {
		c.checkIntervalGroup("alert", count, heldCount)
	}
}

// checkNotified returns an error unless every key that an epoch proves past a threshold has had an alert since.
func (c *checker) checkNotified(ctx context.Context, last traffic.Epoch) error {
	state, err := c.client.Alerts(ctx)
	if err != nil {
		return err
	}
	provedCount := 0
	for _, rule := range c.alerts.rules {
		// An outage can delay the first evaluation of a new rule.
		start := max(c.findRetainedEpoch(time.Now().Add(traffic.EpochDuration)), state.Evaluations[rule.Name].FirstEpoch)
		for epoch := start; epoch <= last; epoch++ {
			request := query.Request{Epoch: &epoch, Dimension: rule.Dimension, Region: rule.Region, Limit: 10, ExpandEdges: true}
			if rule.Key != "" {
				request.Keys, request.Limit = []string{rule.Key}, 0
			}
			answer, err := scopeQuerier{c}.Query(ctx, request)
			if err != nil {
				return err
			}
			for _, result := range answer.Results {
				// The margin allows for the other bounds of a refined answer.
				if result.Lower <= 1.05*rule.Above*traffic.EpochDuration.Seconds() {
					continue
				}
				if provedCount++; !c.alerts.HasNotified(rule.Name, result.Key, epoch) {
					return fmt.Errorf("rule %s has missed %+v in epoch %d, with a threshold of %.0f; its evaluation is %+v", rule.Name, result, epoch, rule.Above, state.Evaluations[rule.Name])
				}
			}
		}
	}
	c.counts["epochs and keys that needed an alert"] = provedCount
	return nil
}

// checkKept returns an error unless the history has every firing, and Alertmanager agrees with it on which are unresolved.
func (c *checker) checkKept(ctx context.Context) error {
	firings := c.alerts.ListFirings()
	kept := map[string]alert.Alert{}
	for selection := (alert.FiringQuery{Limit: alert.MaxFiringLimit}); ; {
		page, err := c.client.ListFirings(ctx, selection)
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		for _, record := range page {
			kept[record.ID], selection.Before = record, record.ID
		}
	}
	for _, f := range firings {
		if f.FallbackShard != "" {
			continue
		}
		mayBeErased := slices.ContainsFunc(c.record.rollbacks, func(r rollback) bool {
			return r.shard == 0 && f.NotifiedAt.After(r.lossStart.Add(-time.Second)) && f.NotifiedAt.Before(r.restartedAt)
		})
		if record, isKept := kept[f.ID]; !mayBeErased && (!isKept || f.IsActive && !record.IsFiring()) {
			return fmt.Errorf("the Alertmanager has %+v, and the history has %+v", f, record)
		}
	}
	return nil
}
