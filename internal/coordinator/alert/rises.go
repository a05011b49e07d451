package alert

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file fires alerts inside the epoch, from the counts of the edges on which a key has risen.

const (
	maxWindowEdgeCount = 32
	// maxWindowAge is the age from which a window fires a late alert.
	maxWindowAge = 3 * traffic.EpochDuration
	// riseBaselineTimeout limits how long a read of history delays the next rises.
	riseBaselineTimeout = 500 * time.Millisecond
	// risePanicRetention is how long a panic of FireRises stays the error of a rule.
	risePanicRetention = time.Minute
	// anyRuleName stands for every rule in risePanicTimes.
	anyRuleName = ""
)

// FireRises stores and publishes an alert for each window that the reports so far prove over its threshold.
// It runs beside Step, so that no query delays it. Only one call may run at a time.
// A panic discards the windows that it concerns, and becomes the error of their rules in the next steps.
func (m *Manager) FireRises(ctx context.Context, now time.Time) (err error) {
	m.guardRises(anyRuleName, now, func() {
		sums, exceedances, configVersion := m.takeExceedances(now)
		if len(exceedances) == 0 {
			return
		}
		err = m.storeRises(ctx, sums, exceedances, configVersion, now)
		m.standingMutex.Lock()
		defer m.standingMutex.Unlock()
		if err != nil && m.sums == sums {
			m.unstored = exceedances // The next Step causes a retry.
		}
	})
	return err
}

// guardRises calls task, and records a panic for checkRises.
func (m *Manager) guardRises(ruleName string, now time.Time, task func()) {
	if m.Panics.Run(func() error { task(); return nil }) != nil {
		m.risePanicTimes.Store(ruleName, now)
	}
}

// checkRises fails if a panic has discarded windows of rule within risePanicRetention before now.
func (m *Manager) checkRises(rule Rule, now time.Time) error {
	for _, name := range []string{rule.Name, anyRuleName} {
		if panicTime, exists := m.risePanicTimes.Load(name); exists && now.Sub(panicTime.(time.Time)).Abs() < risePanicRetention {
			return fmt.Errorf("fire alerts inside the epoch: %w", errortype.ErrPanicked)
		}
	}
	return nil
}

// takeExceedances returns the new and the unstored exceedances by rule index, with the sums and the version of the rules that they are from.
func (m *Manager) takeExceedances(now time.Time) (sums *standing.Sums, exceedances map[int][]standing.Exceedance, configVersion uint64) {
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	exceedances = m.sums.TakeExceedances(now)
	for ruleIndex, earlier := range m.unstored {
		exceedances[ruleIndex] = slices.Concat(earlier, exceedances[ruleIndex])
	}
	for ruleIndex := range exceedances {
		exceedances[ruleIndex] = slices.DeleteFunc(exceedances[ruleIndex], func(e standing.Exceedance) bool { return e.End.Before(m.firstRiseTime) })
	}
	m.unstored = nil
	return m.sums, exceedances, m.compiled.configVersion
}

// raiseLimit is standing.Sums.RaiseLimit, and signals RisesDue if that has work.
func (m *Manager) raiseLimit(sums *standing.Sums, ruleIndex int, exceedance standing.Exceedance, factor float64) {
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	if sums.RaiseLimit(ruleIndex, exceedance, factor) {
		wait.SendSignal(m.RisesDue)
	}
}

// storeRises begins with the rules that need no baselines, so that no read of history delays them.
func (m *Manager) storeRises(ctx context.Context, sums *standing.Sums, exceedances map[int][]standing.Exceedance, configVersion uint64, now time.Time) error {
	current := m.Cluster.ReadCatalog()
	customers, err := m.Cluster.LoadCustomers()
	for withBaselines, hasMore := false, true; err == nil && hasMore; withBaselines = true {
		err = m.commitChange(ctx, func(state *storedState) {
			if hasMore = false; state.ConfigVersion != configVersion {
				return
			}
			for _, ruleIndex := range slices.Sorted(maps.Keys(exceedances)) {
				rule := state.Rules[ruleIndex]
				// The windows of a longer For only show the breaks in its epochs.
				if time.Duration(rule.For) > standing.MaxHold || m.fallbackShard != "" && !rule.mayFallBack() {
					continue
				}
				if (rule.BaselineFactor > 0) != withBaselines {
					hasMore = !withBaselines
					continue
				}
				m.guardRises(rule.Name, now, func() {
					e := newEvaluator(state, rule, ruleQuerier{manager: m, baselines: &m.baselines, rule: rule, now: now})
					for _, exceedance := range e.loadRiseBaselines(ctx, exceedances[ruleIndex], customers) {
						switch alert := e.describeRise(exceedance, current, customers); {
						case !rule.appliesTo(alert.Key):
						case alert.Above <= rule.Above || alert.Lower > alert.Above:
							e.applyRise(alert, now)
						default: // The window has proved only the rule's Above, and the key has a higher threshold.
							m.raiseLimit(sums, ruleIndex, exceedance, alert.Above/rule.Above)
						}
					}
				})
			}
		})
	}
	return err
}

// loadRiseBaselines returns the exceedances whose keys then have their thresholds. The end of its epoch decides on any other.
func (e evaluator) loadRiseBaselines(ctx context.Context, exceedances []standing.Exceedance, customers *customer.Map) []standing.Exceedance {
	if e.rule.BaselineFactor == 0 || len(exceedances) == 0 {
		return exceedances
	}
	ctx, cancel := context.WithTimeout(ctx, riseBaselineTimeout)
	defer cancel()
	newest := slices.MaxFunc(exceedances, func(a, b standing.Exceedance) int { return a.End.Compare(b.End) })
	exceedances = slices.DeleteFunc(slices.Clone(exceedances), func(other standing.Exceedance) bool { return other.Epoch() != newest.Epoch() })
	var keys []string
	for _, exceedance := range exceedances {
		keys = append(keys, e.rule.formatKey(exceedance.Tuple, customers))
	}
	if e.source.isPulling() || e.loadBaselines(ctx, keys, newest.Epoch(), false) != nil {
		return nil
	}
	return exceedances
}

// describeRise returns the alert that exceedance calls for.
func (e evaluator) describeRise(exceedance standing.Exceedance, current *catalog.Catalog, customers *customer.Map) Alert {
	alert := Alert{Since: exceedance.Since, WindowStart: exceedance.Start, WindowEnd: exceedance.End, MissingRates: map[string]float64{}}
	scale := traffic.EpochDuration.Seconds() / e.rule.computeWindow().Seconds()
	answer := &query.Answer{Epoch: exceedance.Epoch(), Partial: true, Coverage: query.Coverage{CoveredCount: len(exceedance.Edges)}}
	e.setValues(&alert, answer, query.Result{
		Key: e.rule.formatKey(exceedance.Tuple, customers), Estimate: scale * exceedance.Count, Lower: scale * exceedance.Lower, Upper: scale * exceedance.Upper,
	})
	for _, share := range exceedance.Edges[:min(len(exceedance.Edges), maxWindowEdgeCount)] {
		if edge := current.Edge(share.Edge); edge != nil {
			alert.WindowEdges = append(alert.WindowEdges, edge.Name)
			// A flood can take its edge down before the epoch ends.
			alert.MissingRates[edge.Name] = e.rule.convertToRate(share.Rate * traffic.EpochDuration.Seconds())
		}
	}
	return alert
}

// applyRise fires alert, or keeps the one of its key from clearing. A new leader sees recent rises again.
func (e evaluator) applyRise(alert Alert, now time.Time) {
	switch index := e.state.findAlert(alert); {
	case alert.Epoch < traffic.EpochAt(now)-lateEpochCount:
		// The alert that has notified of it may be forgotten.
	case index >= 0 && e.state.Alerts[index].IsFiring():
		e.renewWindow(&e.state.Alerts[index], alert)
	case now.Sub(alert.WindowEnd) > maxWindowAge:
		e.fireLate(alert, now)
	case index < 0 && e.state.NotifiedEpochs[alert.Rule][alert.FormatSubject()] < alert.Epoch,
		index >= 0 && (e.state.Alerts[index].Epoch < alert.Epoch || e.state.Alerts[index].Resolution == RuleChanged):
		alert.RiseEpoch = max(traffic.EpochAt(now), alert.Epoch)
		alert.MissingRatesEpoch = alert.RiseEpoch
		e.fireAlert(alert)
	}
}

// renewWindow keeps stored from clearing. If the mean of its epoch has not replaced its window, as under pulses, the window of rise does.
func (e evaluator) renewWindow(stored *Alert, rise Alert) {
	stored.RiseEpoch = max(stored.RiseEpoch, rise.Epoch)
	if stored.WindowEnd.IsZero() || rise.Epoch <= stored.Epoch || e.state.Evaluations[e.rule.Name].Epoch < stored.Epoch {
		return
	}
	for edge, rate := range stored.MissingRates {
		if rise.MissingRates[edge] == 0 && len(rise.MissingRates) < maxNewGapCount {
			rise.MissingRates[edge] = rate
		}
	}
	rise.Since, rise.RiseEpoch, rise.MissingRatesEpoch = stored.Since, stored.RiseEpoch, stored.RiseEpoch
	rise.FiredEpoch, rise.Sequence = stored.FiredEpoch, stored.Sequence
	*stored = rise
}

// formatKey returns the key of a tuple of the rule's standing query.
func (r Rule) formatKey(tuple traffic.Tuple, customers *customer.Map) string {
	if r.Key != "" {
		return r.Key
	}
	return r.Dimension.FormatKey(traffic.NewTupleRange(tuple, tuple), customers)
}
