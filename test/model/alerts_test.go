package model

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const alertmanagerAddress = "127.2.0.1:9093"

var floodThresholds = alert.Thresholds{Above: floodThreshold / traffic.EpochDuration.Seconds()}

var alertRules = []alert.Rule{
	{Name: "Fleet", Dimension: traffic.SrcPrefix, Unit: alert.PacketsPerSecond, Thresholds: floodThresholds},
	{Name: "Region", Dimension: traffic.SrcPrefix, Region: "sin", Unit: alert.PacketsPerSecond, Thresholds: floodThresholds},
	{Name: "NotPushed", Dimension: traffic.DstAddr, Unit: alert.PacketsPerSecond, Thresholds: floodThresholds},
	{Name: "Idle", Dimension: traffic.DstPort, Key: "443", Region: "syd", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Below: 1}},
}

// TestAlertsMatchModel takes the steps of TestReadsMatchModel, with floods and alert rules instead of reads.
func TestAlertsMatchModel(t *testing.T) {
	runSeeds(t, layouts, func(w *world) {
		checker := &alertChecker{world: w}
		w.StartHTTPServer(alertmanagerAddress, checker)
		w.checkState, w.floodEndEpoch = checker.checkAlerts, never
		w.setUp()
		must(w.Admin().SetAlerts(w.t.Context(), alert.Config{Alertmanagers: []string{"http://" + alertmanagerAddress}, Rules: alertRules}))
		checker.firstEpoch = traffic.EpochAt(time.Now()) + 1
		time.Sleep(recoveryTime)
		w.runSteps()
		for _, h := range w.hosts {
			h.mutex.Lock()
			h.floodEndEpoch = traffic.EpochAt(time.Now()) + 1
			h.mutex.Unlock()
		}
		w.healAll()
		checker.checkFinalState()
	})
}

// alertChecker is the Alertmanager of a run, and compares what it receives with the model.
type alertChecker struct {
	*world
	audit.AlertReceiver
	// firstEpoch is the first that the rules must evaluate, or 0 before they are set.
	firstEpoch traffic.Epoch
}

// countPackets returns the true packets by key, of the edge-epochs in the rule's scope that isSelected accepts.
func (c *alertChecker) countPackets(rule alert.Rule, epoch traffic.Epoch, isStale bool, isSelected func(edgeEpoch) bool) map[string]float64 {
	s := selection{region: rule.Region, dimension: rule.Dimension, isPulled: rule.Dimension == traffic.DstAddr, lifetime: retention - traffic.EpochDuration}
	counts := map[string]float64{}
	for _, e := range filter(c.listEdgeEpochs(s, epoch, epoch, isStale), isSelected) {
		if rule.Key != "" {
			counts[rule.Key] += c.countKey(s, e, rule.Key)
			continue
		}
		for _, f := range e.host.listFloods(epoch) {
			counts[formatFloodKey(f, rule.Dimension)] += float64(f.Packets)
		}
	}
	return counts
}

func (c *alertChecker) checkAlerts() {
	c.updateModel()
	defer c.lockHosts()()
	for _, f := range c.ListFirings() {
		if err := c.checkFiring(f); err != nil {
			c.reportFailure("alert", err, "%+v", f)
		}
	}
	for _, rule := range alertRules {
		for epoch := c.firstEpoch; epoch > 0 && epoch < c.findLastEpoch() && !rule.IsBelow(); epoch++ {
			isDueForRule := func(e edgeEpoch) bool {
				return e.isDue && (rule.Region == "" || !c.mayHaveLostRegion(e)) && (rule.Dimension != traffic.DstAddr || c.hasTimeForPulls(e.host))
			}
			for key, count := range c.countPackets(rule, epoch, false, isDueForRule) {
				if c.answerCounts["flood keys"]++; count > floodThreshold && !c.HasNotified(rule.Name, key, epoch) {
					c.reportFailure("alert", fmt.Errorf("rule %s has missed %q in epoch %d", rule.Name, key, epoch), "its due edges have %.0f packets", count)
				}
			}
		}
	}
}

// hasTimeForPulls reports whether the retained epochs can have been pulled since the last fault. Each
// takes a step for the pushed rules, and three for its pull.
func (c *alertChecker) hasTimeForPulls(h *host) bool {
	const duration = recoveryTime + 4*alert.StepInterval*(retention/traffic.EpochDuration)
	return time.Since(c.findFaultEnd(c.listShards())) >= duration && time.Since(h.connectedAt) >= duration
}

// checkFiring compares the epochs in which f fired and cleared with the truth.
func (c *alertChecker) checkFiring(f audit.Firing) error {
	rule := alertRules[slices.IndexFunc(alertRules, func(rule alert.Rule) bool { return rule.Name == f.Rule })]
	firedEpoch := traffic.EpochAt(f.Since)
	if rule.IsBelow() {
		// A host that joins may have been unknown at that time.
		if count := c.countPackets(rule, firedEpoch, false, func(e edgeEpoch) bool { return e.host.Config.Join == nil })[f.Key]; count > 0 {
			return fmt.Errorf("rule %s has fired at %.0f packets", f.Rule, count)
		}
		return nil
	}
	// A restored shard may have an older region of a host.
	countKey := func(epoch traffic.Epoch) float64 {
		return c.countPackets(rule, epoch, len(c.lostAlertEpochs) > 0, isCountable)[f.Key]
	}
	count := countKey(firedEpoch)
	if f.IsMinuteMean {
		if !f.IsLate || firedEpoch%minuteEpochCount != 0 || rule.Dimension == traffic.DstAddr {
			return fmt.Errorf("rule %s has fired for %q by a mean that history cannot have", f.Rule, f.Key)
		}
		for offset := traffic.Epoch(1); offset < minuteEpochCount; offset++ {
			count += countKey(firedEpoch + offset)
		}
		count /= float64(minuteEpochCount)
	}
	if count <= floodThreshold {
		return fmt.Errorf("rule %s has fired for %q at %.0f packets", f.Rule, f.Key, count)
	}
	isRequired := func(e edgeEpoch) bool { return e.isRequired }
	if count := c.countPackets(rule, f.ResolvedEpoch, false, isRequired)[f.Key]; count > floodThreshold && f.Resolution != "" && f.Resolution != string(alert.HandedOver) && !f.IsLate {
		return fmt.Errorf("rule %s has resolved %q as %s at %.0f packets", f.Rule, f.Key, f.Resolution, count)
	}
	return nil
}

// checkFinalState requires that history has every firing, and that the floods' alerts have resolved.
func (c *alertChecker) checkFinalState() {
	kept := must(c.Admin().ListFirings(c.t.Context(), alert.FiringQuery{Limit: alert.MaxFiringLimit}))
	latest, err := c.Admin().Query(c.t.Context(), query.Request{Dimension: traffic.DstPort})
	// An alert fires while the roster is unconfirmed, or it names a missing edge that may have carried its key.
	mayStayActive := map[string]bool{}
	for _, a := range must(c.Admin().Alerts(c.t.Context())).Alerts {
		mayStayActive[a.ID] = err == nil && a.IsFiring() && (latest.Coverage.IsRosterUnconfirmed ||
			slices.ContainsFunc(latest.Coverage.Missing, func(gap query.Gap) bool { return a.MissingRates[gap.Edge] > 0 }))
	}
	for _, f := range c.ListFirings() {
		c.answerCounts[fmt.Sprintf("firings of %s, late %t, by the minute %t, fallback %t", f.Rule, f.IsLate, f.IsMinuteMean, f.FallbackShard != "")]++
		// A firing that a restore has erased must resolve all the same.
		mayBeErased := containsEpoch(c.lostAlertEpochs, traffic.EpochAt(f.NotifiedAt))
		if f.FallbackShard == "" && !mayBeErased && !slices.ContainsFunc(kept, func(a alert.Alert) bool { return a.ID == f.ID }) {
			c.reportFailure("alert", fmt.Errorf("history lacks a firing of rule %s", f.Rule), "%+v", f)
		}
		if f.IsActive && !f.IsLate && f.Rule != "Idle" && !mayStayActive[f.ID] {
			stored, err := c.Admin().ReadFiring(c.t.Context(), f.ID) // History lacks a fallback's firing.
			c.reportFailure("alert", fmt.Errorf("rule %s fires for %q after the last flood", f.Rule, f.Key), "%+v\n\tstored: %s, %v", f, encodeJSON(stored), err)
		}
	}
}

// mayHaveLostRegion reports whether the cluster may have another region for e, which must be in a blind span. The last
// update before the confirmation applies to the whole span, unless it follows a move.
func (c *alertChecker) mayHaveLostRegion(e edgeEpoch) bool {
	region := e.host.findAssignment(e.epoch).region
	hasMoved := slices.ContainsFunc(e.host.assignments, func(a assignment) bool { return len(c.moveTargets[a.region]) > 0 })
	return len(e.host.assignments) > 1 && slices.ContainsFunc(c.blindSpans, func(span blindSpan) bool {
		return span.shard == 0 && span.first <= e.epoch && e.epoch <= span.last && (hasMoved || slices.ContainsFunc(e.host.assignments, func(a assignment) bool {
			return a.firstEpoch > e.epoch && a.region != region
		}))
	})
}
