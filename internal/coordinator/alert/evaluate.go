package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// A rule has an error if its bounds do not prove that an estimate of unresolvedFactor times the threshold is over it.
	unresolvedFactor = 2
	// removedKeyTimeout leaves time to undo a customer map that dropped a key under attack.
	removedKeyTimeout = time.Hour
	// emptyFleetTimeout is how long the newest epoch must be absent before the fleet counts as removed.
	emptyFleetTimeout = time.Minute
)

// Querier answers count and top requests.
type Querier interface {
	Query(ctx context.Context, request query.Request) (*query.Answer, error)
}

// evaluator applies answers to the alerts of one rule.
type evaluator struct {
	state *storedState
	rule  Rule
	// source is nil while a repeat is applied. querier is it, or one of its selections.
	source  source
	querier Querier
	// labelEpoch is the result of findLabelEpoch. No earlier epoch counts toward For.
	labelEpoch traffic.Epoch
}

func newEvaluator(state *storedState, rule Rule, answers source) evaluator {
	rule.baselines = map[string]Baseline{}
	return evaluator{state: state, rule: rule.completeAbove(), source: answers, querier: answers, labelEpoch: answers.findLabelEpoch()}
}

// evaluateRule applies the newest epoch, also if it was applied before, since a late summary can have revised it.
// It returns that epoch, or 0 if the answer lacks summaries that are stored.
func (e evaluator) evaluateRule(ctx context.Context, now time.Time) (traffic.Epoch, error) {
	last := e.state.Evaluations[e.rule.Name]
	candidates, err := e.source.reuseAnswer(ctx, "", nil, func(epoch *traffic.Epoch) (*query.Answer, error) { return e.findOverMinimum(ctx, epoch) })
	if err == nil {
		candidates, err = e.applyBaselines(ctx, candidates)
	}
	if err != nil {
		// A rule that is set while its scope is unavailable evaluates the epochs of that outage late.
		if last.Epoch == 0 && last.FirstEpoch == 0 && errors.Is(err, query.ErrUnavailable) && !errors.Is(err, errPullPending) {
			last.FirstEpoch = traffic.EpochAt(now)
			e.state.Evaluations[e.rule.Name] = last
		}
		if errors.Is(err, query.ErrEmptyScope) && (errors.Is(err, query.ErrBadRequest) || now.Sub(last.Epoch.End()) > emptyFleetTimeout) {
			for _, alert := range e.state.listFiring(e.rule.Name) {
				// A new scope can fire inside its first epoch, before any answer has it. A late alert must last until it is notified.
				if traffic.EpochAt(now) > alert.RiseEpoch+1 && !alert.IsLate() {
					e.state.resolveAlert(alert, ScopeRemoved, traffic.EpochAt(now)-1)
				}
			}
		}
		return 0, err
	}
	if last.Epoch > candidates.Epoch {
		return 0, nil
	}
	e.updateLossAlert(candidates)
	// One group must not keep the others from firing.
	updateErr := e.updateGroups(ctx, candidates.Epoch, candidates.Coverage.LacksShard())
	if updateErr != nil && e.rule.By == "" {
		return 0, updateErr
	}
	e.state.Evaluations[e.rule.Name] = last.advanceTo(candidates.Epoch, now)
	e.recordUnread(ctx, candidates, false, now)
	e.recordSummaries(candidates)
	alerts, err := e.listPastThreshold(candidates)
	for _, alert := range e.selectHeld(alerts) {
		if index := e.state.findAlert(alert); index < 0 || !e.state.Alerts[index].IsFiring() {
			e.fireAlert(alert)
		}
	}
	if err = cmp.Or(err, updateErr, candidates.NameError, e.checkDirection(candidates), e.checkFiring(), e.rule.checkCutOff(candidates)); candidates.Coverage.LacksShard() || hasTransientGap(candidates) {
		return 0, err
	}
	return candidates.Epoch, err
}

// listPastThreshold returns a new alert for each of candidates that calls for one, and why any other cannot fire.
func (e evaluator) listPastThreshold(candidates *query.Answer) (alerts []Alert, _ error) {
	var resolutionErr error
	for rank, result := range candidates.Results {
		alert := Alert{Since: candidates.Start, tracking: tracking{MissingRatesEpoch: candidates.Epoch}}
		group := e
		group.rule, result.Key = e.rule.selectResult(result.Key)
		group.setValues(&alert, candidates, result)
		switch {
		case result.IsUnknown && e.rule.Filters[traffic.Customer] != "":
			return nil, fmt.Errorf("the filter's customer %q is not in the customer map", e.rule.Filters[traffic.Customer])
		case result.IsUnknown && e.rule.Key != "":
			return nil, fmt.Errorf("key %q is not in the customer map", result.Key)
		case rank == e.state.countSlots(e.rule.Name) && alert.Estimate > alert.Above:
			return alerts, fmt.Errorf("more than %d keys exceed the threshold, and the smaller ones do not fire", rank)
		case result.IsUnknown:
		case alert.IsBelow() && alert.Upper < alert.Below && !hasUpperBound(candidates):
			return nil, errors.New("the rate is below the threshold, but the answer is partial, so the rule does not fire")
		case alert.IsBelow() && alert.Estimate < alert.Below && alert.Uncounted >= alert.Below:
			return nil, errors.New("the counted rate is below the threshold, but lost or ambiguous packets alone could exceed it, so the rule does not fire")
		case alert.IsBelow() && alert.Upper < alert.Below && alert.Upper+alert.SplitLoss >= alert.Below:
			return nil, errors.New("the counted rate is below the threshold, but the key may own the traffic of a /24 or /48 that it shares, so the rule does not fire")
		case alert.IsBelow() && alert.Upper < alert.Below, !alert.IsBelow() && alert.Lower > alert.Above:
			alerts = append(alerts, alert)
		case !alert.IsBelow() && alert.Estimate > unresolvedFactor*alert.Above && resolutionErr == nil:
			resolutionErr = fmt.Errorf("key %q has %s, but does not fire, since its lower bound is %s: the edges sample or report too little for the threshold",
				alert.FormatSubject(), alert.formatRate(alert.Estimate), alert.formatRate(alert.Lower))
		}
	}
	return alerts, cmp.Or(e.rule.checkSplitPrefixes(candidates), e.rule.checkKeyTable(candidates), resolutionErr)
}

// checkDirection fails if answer has no edge because of the rule's direction.
func (e evaluator) checkDirection(answer *query.Answer) error {
	gaps := answer.Coverage.Missing
	isNotCounted := func(gap query.Gap) bool { return gap.Reason == traffic.ReasonDirectionNotCounted }
	if answer.Coverage.CoveredCount > 0 || !slices.ContainsFunc(gaps, isNotCounted) {
		return nil
	}
	// Only a summary shows whether its edge counts a direction.
	if index := slices.IndexFunc(gaps, func(gap query.Gap) bool { return !isNotCounted(gap) }); index >= 0 {
		return fmt.Errorf("the rule cannot fire, since each edge of the scope either does not count %s or is missing, as %s is (%s)", e.rule.Direction, gaps[index].Edge, gaps[index].Reason)
	}
	return fmt.Errorf("no edge of the scope counts %s, so the rule cannot fire", e.rule.Direction)
}

// checkCutOff fails if a flood may be among the packets of answer whose copies lack a field that the rule reads.
func (r Rule) checkCutOff(answer *query.Answer) error {
	count := answer.CutOff
	if r.Key != "" && r.By == "" && len(answer.Results) == 1 {
		if r.convertToRate(answer.Results[0].Lower) > r.Above {
			return nil
		}
		count = min(count, answer.Results[0].Uncounted)
	}
	if r.IsBelow() || r.convertToRate(count) <= r.Above {
		return nil
	}
	return errors.New("packets whose protocol, ports or TCP flags were cut off could alone exceed the threshold, and do not fire the rule")
}

// checkFiring returns why the rule's alerts may hide a flood.
func (e evaluator) checkFiring() error {
	firing := slices.DeleteFunc(e.state.listFiring(e.rule.Name), Alert.IsLoss)
	if len(firing) >= e.state.countSlots(e.rule.Name) {
		return fmt.Errorf("the rule holds %d alerts, so only a key with a higher rate can fire", len(firing))
	}
	for _, alert := range firing {
		if alert.Quiet != nil && alert.Quiet.EpochCount >= maxQuietEpochCount && alert.Quiet.computeUpperBound() >= alert.ClearBelow {
			return fmt.Errorf("key %q clears slowly, since the edges sample too little for the threshold: its upper bound in one epoch is %s", alert.Key, alert.formatRate(alert.Upper))
		}
		if err := alert.checkMissingRates(); err != nil {
			return err
		}
		// Loss has an alert of its own.
		if !alert.IsBelow() && !alert.Partial && alert.Estimate < alert.ClearBelow/2 && alert.Estimate+alert.Uncounted >= alert.ClearBelow {
			return fmt.Errorf("key %q does not clear, since %s of ambiguous packets may belong to it", alert.Key, alert.formatRate(alert.Uncounted))
		}
	}
	return nil
}

// compareRanks orders alerts from the first that a full rule gives up: the late ones by their age, and then the others by their rate.
func compareRanks(a, b *Alert) int {
	switch isLate, isOtherLate := !a.NoticedAt.IsZero(), !b.NoticedAt.IsZero(); {
	case isLate && !isOtherLate:
		return -1
	case isOtherLate && !isLate:
		return 1
	case isLate && a.Epoch != b.Epoch:
		return cmp.Compare(a.Epoch, b.Epoch)
	}
	return cmp.Compare(a.computeRankedRate(), b.computeRankedRate())
}

// computeRankedRate takes the rates of a window's edges, since a window that has only just passed the threshold understates its flood.
func (a *Alert) computeRankedRate() float64 {
	if a.WindowEnd.IsZero() {
		return a.Estimate
	}
	if a.windowRate == 0 {
		a.windowRate = max(a.Estimate, a.sumMissingRates())
	}
	return a.windowRate
}

// fireAlert displaces the lowest of a full rule's alerts, or does nothing if alert is not above that.
func (e evaluator) fireAlert(alert Alert) {
	var lowest *Alert
	firingCount := 0
	for _, position := range e.state.findIndex(e.rule.Name).positions {
		if other := &e.state.Alerts[position]; other.ResolvedAt.IsZero() && len(other.LossEdges) == 0 {
			if firingCount++; lowest == nil || compareRanks(other, lowest) < 0 {
				lowest = other
			}
		}
	}
	if firingCount >= e.state.countSlots(e.rule.Name) && !alert.IsLoss() {
		if compareRanks(&alert, lowest) <= 0 {
			return
		}
		e.state.resolveAlert(*lowest, Displaced, alert.Epoch)
	}
	e.state.replaceAlert(alert)
}

// updateGroups calls updateAlerts for each group with a firing alert, so that only the edges of its own scope keep one from clearing.
func (e evaluator) updateGroups(ctx context.Context, epoch traffic.Epoch, lacksShard bool) (firstErr error) {
	groups := map[string][]Alert{}
	var subjects []string
	for _, alert := range e.state.listFiring(e.rule.Name) {
		if !alert.IsLate() && !alert.IsLoss() && alert.Epoch <= epoch {
			groups[alert.Group], subjects = append(groups[alert.Group], alert), append(subjects, alert.FormatSubject())
		}
	}
	_ = e.loadBaselines(ctx, subjects, epoch, lacksShard) // After an error, the alerts keep theirs.
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		group := e
		group.rule = e.rule.selectGroup(name)
		err := group.updateAlerts(ctx, groups[name], epoch)
		if name != "" && errors.Is(err, query.ErrEmptyScope) {
			for _, alert := range groups[name] {
				e.state.resolveAlert(alert, ScopeRemoved, epoch)
			}
		} else if name == "" || !errors.Is(err, errPullPending) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// updateAlerts gives each of firing its values in epoch, and resolves it if they allow.
func (e evaluator) updateAlerts(ctx context.Context, firing []Alert, epoch traffic.Epoch) error {
	// A key that fires need not be among the candidates any more, so it is counted by name.
	answer, err := e.source.reuseAnswer(ctx, fmt.Sprintf("%q %q", e.rule.group, listKeys(firing)), &epoch, func(*traffic.Epoch) (*query.Answer, error) {
		return e.countAlerts(ctx, e.rule, firing, epoch)
	})
	if err != nil {
		return err
	}
	if !e.rule.IsBelow() {
		e.updateMissingRates(ctx, firing, answer)
	}
	// An unconfirmed catalog may lack edges and customers, or have revoked edges.
	mayResolve := !answer.Coverage.IsRosterUnconfirmed
	for index, alert := range firing {
		if answer.Results[index].IsUnknown {
			if mayResolve && epoch.End().Sub(alert.Epoch.End()) >= removedKeyTimeout {
				e.state.resolveAlert(alert, KeyRemoved, epoch)
			}
			continue
		}
		// Another answer for the same epoch can lack the edge that carried the key, after a conflict or in a pull.
		if len(answer.Coverage.Missing) > 0 && alert.Epoch == epoch && alert.WindowEnd.IsZero() && e.rule.convertToRate(answer.Results[index].Upper) < alert.Lower {
			alert.assumeConflictsCarryKey(answer)
			e.state.Alerts[e.state.findAlert(alert)] = alert
			continue
		}
		// The mean of its own epoch does not describe a burst.
		if alert.WindowEnd.IsZero() || epoch > alert.RiseEpoch || e.rule.Window == 0 || e.rule.convertToRate(answer.Results[index].Lower) > e.rule.Above {
			alert.WindowStart, alert.WindowEnd, alert.WindowEdges = time.Time{}, time.Time{}, nil
			e.setValues(&alert, answer, answer.Results[index])
		}
		alert.updateQuietRun(answer.Epoch, e.rule.convertToRate(answer.Results[index].Estimate), e.rule.convertToRate(answer.Results[index].Upper),
			e.rule.computeUncountedRate(answer, index)+alert.sumMissingRates())
		isClear := alert.IsBelow() && alert.Lower > alert.ClearAbove || !alert.IsBelow() && alert.computeClearingRate(answer) < alert.ClearBelow
		if mayResolve && isClear && epoch > alert.RiseEpoch {
			e.state.resolveAlert(alert, Cleared, epoch)
		} else if stored := e.state.findAlert(alert); stored >= 0 {
			e.state.Alerts[stored] = alert
		}
	}
	return nil
}

// countAlerts returns an answer whose results follow alerts.
func (e evaluator) countAlerts(ctx context.Context, rule Rule, alerts []Alert, epoch traffic.Epoch) (*query.Answer, error) {
	return e.countKeys(ctx, rule.newRequest(listKeys(alerts)), &epoch)
}

func listKeys(alerts []Alert) (keys []string) {
	for _, alert := range alerts {
		keys = append(keys, alert.Key)
	}
	return keys
}

// setValues sets the fields of alert that follow from the rule and one result of answer. An alert
// keeps its key and labels, by which Alertmanager knows it.
func (e evaluator) setValues(alert *Alert, answer *query.Answer, result query.Result) {
	if alert.Labels == nil {
		alert.Key, alert.Group, alert.FiredEpoch = result.Key, e.rule.group, answer.Epoch
		alert.Labels = e.rule.buildLabels(result.Key)
	}
	alert.Rule, alert.Timing = e.rule.Name, answer.Timing
	alert.Direction = e.rule.Direction
	alert.Layer, alert.Region, alert.KeyName = e.rule.Layer, e.rule.Region, cmp.Or(result.Name, alert.KeyName)
	alert.Edge = e.rule.Edge
	// The alert's links repeat its filters, and a query refuses an interface without any traffic.
	if alert.Filters = e.rule.Filters; answer.NameError != nil && answer.Filters[traffic.Interface] != "" {
		alert.Filters = maps.Clone(e.rule.Filters)
		alert.Filters[traffic.Interface] = answer.Filters[traffic.Interface]
	}
	alert.Unit = e.rule.Unit
	alert.Thresholds, _ = e.rule.findThresholds(alert.Key)
	if alert.Baseline = nil; e.rule.BaselineFactor > 0 && !alert.IsLoss() {
		alert.Baseline = new(e.rule.baselines[alert.FormatSubject()])
		alert.PartialBaselineEpoch = alert.Baseline.partialEpoch
	}
	alert.Epoch = answer.Epoch
	if alert.Partial = answer.Partial; e.state.fallbackShard != "" {
		alert.Partial, alert.Labels[fallbackLabel] = true, e.state.fallbackShard
	}
	// An edge that covers only a part of a mean is not in CoveredCount.
	alert.IsRateUnknown = answer.Partial && answer.Coverage.CoveredCount+answer.Coverage.CoveredEdgeEpochCount == 0
	alert.Estimate = e.rule.convertToRate(result.Estimate)
	alert.Lower = e.rule.convertToRate(result.Lower)
	alert.Upper = e.rule.convertToRate(result.Upper)
	alert.Uncounted = e.rule.convertToRate(result.Uncounted)
	alert.SplitLoss = e.rule.convertToRate(result.SplitLoss)
	alert.SplitExcess = e.rule.convertToRate(result.SplitExcess)
}
