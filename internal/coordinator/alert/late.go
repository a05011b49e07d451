package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file evaluates the epochs that gained summaries, or were skipped, after a newer one had
// become the default. Their alerts are marked as late. See journal/late-alerts.md.

const (
	// lateEpochCount is how far back a late summary is evaluated. The resolved alerts of
	// that time are retained, so a flood that has been notified is not notified again.
	lateEpochCount = traffic.Epoch(resolvedRetention / traffic.EpochDuration)
	// lateAlertDuration exceeds Alertmanager's default group_interval, since it never notifies
	// of an alert that fires and resolves between two notifications.
	lateAlertDuration = 10 * time.Minute
	lateLabel         = "late"
)

// pullRetryDelays precede the further pulls of an epoch that an edge has not answered. Each exceeds
// unusedPullTimeout, and together they nearly span traffic.PullWindow.
var pullRetryDelays = []time.Duration{15 * time.Second, time.Minute, 3 * time.Minute, 8 * time.Minute}

var (
	errPullIncomplete = errors.New("an edge has not answered the pull")
	errEpochDeleted   = errors.New("a shard has deleted the epoch")
)

func hasTransientGap(answer *query.Answer) bool {
	return slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return pull.IsTransient(gap.Reason) })
}

// advanceTo returns the progress after epoch, without an error.
func (e ruleProgress) advanceTo(epoch traffic.Epoch, now time.Time) ruleProgress {
	// A state without LoweredEpoch may lack NotifiedEpochs too, so only its alerts of the last resolvedRetention are known.
	e.Minutes.LoweredEpoch = cmp.Or(e.Minutes.LoweredEpoch, min(e.Epoch+1, traffic.EpochAt(now)-lateEpochCount))
	e.FirstCountedEpoch = cmp.Or(e.FirstCountedEpoch, epoch)
	if now.Sub(e.SkippedAt) >= lateAlertDuration {
		e.SkippedEpoch, e.SkippedAt, e.SkippedCause = 0, time.Time{}, ""
	}
	if now.Sub(e.SplitAt) >= lateAlertDuration {
		e.SplitEpoch, e.SplitAt = 0, time.Time{}
	}
	e.Epoch, e.FirstEpoch, e.Error = epoch, min(cmp.Or(e.FirstEpoch, epoch), epoch), ""
	return e
}

// IsTooLate reports whether a summary of epoch that arrives now may not be evaluated with it. It allows an epoch for the evaluation.
func IsTooLate(epoch traffic.Epoch, now time.Time) bool {
	return epoch <= traffic.EpochAt(now)-lateEpochCount
}

// recordSkipped gives the rule the error of checkSkipped. cause is as in ruleProgress.
func (e evaluator) recordSkipped(epoch traffic.Epoch, cause string, now time.Time) {
	evaluation := e.state.Evaluations[e.rule.Name]
	evaluation.SkippedEpoch, evaluation.SkippedAt, evaluation.SkippedCause = max(evaluation.SkippedEpoch, epoch), now, cause
	e.state.Evaluations[e.rule.Name] = evaluation
}

func (e ruleProgress) checkSkipped() error {
	if e.SkippedEpoch == 0 {
		return nil
	}
	cause := cmp.Or(e.SkippedCause, "was reported too late for this rule, or without the samples that it needs, as after the restart of an edge")
	return fmt.Errorf("traffic up to %s %s, so a flood may have fired no alert", e.SkippedEpoch.End().UTC().Format(time.RFC3339), cause)
}

// findNewestEpoch returns the last epoch that any rule has evaluated.
func (s *storedState) findNewestEpoch() (newest traffic.Epoch) {
	for _, evaluation := range s.Evaluations {
		newest = max(newest, evaluation.Epoch)
	}
	return newest
}

// lateAttempt is how often the rules have been tried on one revision of an earlier epoch.
type lateAttempt struct {
	revision uint64
	count    int
	// incompleteCount attempts have ended with errPullIncomplete, and the next is due at retryAt.
	incompleteCount int
	retryAt         time.Time
}

// lateAttempts lets the epochs take turns, so that a rule that fails or waits for a pull does not block the others.
type lateAttempts map[traffic.Epoch]lateAttempt

func (a lateAttempts) findAttempt(epoch traffic.Epoch, revision uint64) lateAttempt {
	if a[epoch].revision != revision {
		return lateAttempt{revision: revision}
	}
	return a[epoch]
}

// endLateAlerts resolves the late alerts of which Alertmanager has had the time to notify.
func (s *storedState) endLateAlerts(now time.Time) {
	for index := range s.Alerts {
		if alert := &s.Alerts[index]; alert.IsLate() && alert.IsFiring() && now.Sub(alert.NoticedAt) >= lateAlertDuration && !s.isAwaitingDelivery(*alert, now) {
			s.resolveAlert(*alert, Notified, traffic.EpochAt(now)-1)
		}
	}
}

// evaluateLate tries the revised epochs before newest, within the budget. It stops at the first repeated attempt that fails or waits.
func (s *storedState) evaluateLate(ctx context.Context, evaluators []evaluator, newest traffic.Epoch, inputs stepInputs) {
	firstEpoch := s.findFirstEpoch(newest)
	for epoch, listed := range inputs.revisions {
		if epoch < firstEpoch {
			s.raiseRevision(epoch, listed, listed.sumRevisions())
		}
	}
	maps.DeleteFunc(inputs.attempts, func(epoch traffic.Epoch, _ lateAttempt) bool {
		return inputs.revisions[epoch].sumRevisions() <= s.Revisions[epoch]
	})
	for hasMore, hasTime := true, inputs.startBudget(); hasMore; {
		hasMore = s.evaluateNextLate(ctx, evaluators, newest, inputs) && hasTime()
	}
}

// findFirstEpoch returns the first epoch to which any rule applies, or limit if that is earlier.
func (s *storedState) findFirstEpoch(limit traffic.Epoch) traffic.Epoch {
	for _, progress := range s.Evaluations {
		limit = min(limit, cmp.Or(progress.FirstEpoch, limit))
	}
	return limit
}

// evaluateNextLate evaluates, of the epochs with the fewest attempts, the one that has gained the most
// summaries. It reports whether there was one, and this was its first or its last attempt.
func (s *storedState) evaluateNextLate(ctx context.Context, evaluators []evaluator, newest traffic.Epoch, inputs stepInputs) bool {
	revisions, attempts, now := inputs.revisions, inputs.attempts, inputs.now
	var revised traffic.Epoch
	var maxGain uint64
	minCount := math.MaxInt
	for _, epoch := range slices.Sorted(maps.Keys(revisions)) {
		sum := revisions[epoch].sumRevisions()
		attempt := attempts.findAttempt(epoch, sum)
		if epoch >= newest || sum <= s.Revisions[epoch] || now.Before(attempt.retryAt) {
			continue
		}
		count, gain := attempt.count, sum-s.Revisions[epoch]
		if count < minCount || count == minCount && gain > maxGain {
			revised, minCount, maxGain = epoch, count, gain
		}
	}
	if maxGain == 0 {
		return false
	}
	listed := revisions[revised]
	evaluated, revisedShards := listed.sumRevisions(), s.listRevisedShards(revised, listed)
	attempt := attempts.findAttempt(revised, listed.sumRevisions())
	isLastPull := attempt.incompleteCount == len(pullRetryDelays)
	var errs error
	for _, e := range evaluators {
		if first := s.Evaluations[e.rule.Name].FirstEpoch; first != 0 && first <= revised {
			isRevised := slices.ContainsFunc(revisedShards, func(shard int) bool { return e.source.mayContainEdges(shard, nil, revised) })
			revision, err := e.evaluateLateEpoch(ctx, revised, isRevised, isLastPull, now)
			// A rule whose edges are all on absent shards must not keep the listed revisions unevaluated, since their
			// minute would become due and give the other rules an error. The return of such a shard revises the epoch.
			if !errors.Is(err, query.ErrUnavailable) || !e.source.hasEdgesOnlyOutside(listed, revised) {
				evaluated, errs = min(evaluated, revision), errors.Join(errs, err)
			}
		}
	}
	isPending := errors.Is(errs, errPullPending)
	// After its first attempt, an epoch keeps its turn until its pulls have ended.
	if minCount == 0 || !isPending {
		attempt.count++
	}
	if !isPending && errors.Is(errs, errPullIncomplete) && !isLastPull {
		evaluated, attempt.retryAt = 0, now.Add(pullRetryDelays[attempt.incompleteCount])
		attempt.incompleteCount++
	}
	if errors.Is(errs, errEpochDeleted) {
		for _, shard := range revisedShards {
			s.Minutes.addOffset(shard, revised, -1) // Its minute becomes due.
		}
	}
	attempts[revised] = attempt
	s.raiseRevision(revised, listed, evaluated)
	return minCount == 0 || evaluated >= listed.sumRevisions()
}

// evaluateLateEpoch returns the highest revision for which another attempt would give the same result, and the error of its query.
// isRevised is false if the shards of the rule's scope have the revisions that were evaluated.
func (e evaluator) evaluateLateEpoch(ctx context.Context, epoch traffic.Epoch, isRevised, isLastPull bool, now time.Time) (uint64, error) {
	candidates, err := e.findCandidates(ctx, &epoch)
	if errors.Is(err, query.ErrUnavailable) || ctx.Err() != nil {
		return 0, err
	} else if err != nil {
		// The epoch is stored, so it is beyond the reach of a pull, or of the retention of the scope's shard.
		// Its revision counts all scopes, and the rule may have evaluated every summary of its own.
		evaluation := e.state.Evaluations[e.rule.Name]
		isEvaluated := !isRevised
		expired, isExpired := errors.AsType[expiredPullError](err)
		if isExpired {
			isEvaluated = expired.summaryCount <= evaluation.EvaluatedSummaries.findCount(epoch) || !isRevised && epoch < evaluation.FirstCountedEpoch
		}
		if errors.Is(err, query.ErrNotFound) && !errors.Is(err, query.ErrEmptyScope) && !isEvaluated {
			e.recordSkipped(epoch, "", now)
			if !e.source.isPulling() {
				err = errors.Join(err, errEpochDeleted)
			} else if isExpired && (isRevised || !epoch.End().Before(e.state.ConfiguredAt)) {
				err = cmp.Or(e.evaluateRows(ctx, epoch, expired.summaryCount, now), err)
			}
		}
		return math.MaxUint64, err
	}
	if isRevised {
		e.recordUnread(ctx, candidates, isLastPull, now)
	}
	e.recordSummaries(candidates)
	// The rules of its time have evaluated these summaries, and a later threshold does not apply to them.
	if !isRevised && (epoch.End().Before(e.state.ConfiguredAt) || epoch < e.labelEpoch) {
		return math.MaxUint64, nil
	}
	fire := e.fireLate
	if epoch < e.labelEpoch {
		fire = e.newRelabeledFirer()
	}
	if loss := e.describeLoss(candidates); !e.rule.IsBelow() && loss.Upper > loss.Above {
		fire(loss, now)
	}
	e.state.Evaluations[e.rule.Name] = e.state.Evaluations[e.rule.Name].recordLateSplit(e.rule, candidates, now)
	alerts, _ := e.listPastThreshold(candidates) // The newest epoch shows the rule's other errors.
	if epoch >= e.labelEpoch {
		alerts = e.selectHeld(alerts)
	}
	for _, alert := range alerts {
		fire(alert, now)
	}
	switch {
	case isRevised && !candidates.IsPulled && !e.source.isPulling() && slices.ContainsFunc(candidates.Coverage.Missing, isDeleted):
		return math.MaxUint64, errEpochDeleted
	case candidates.Coverage.LacksShard():
		return candidates.Revision, nil
	case hasTransientGap(candidates):
		return math.MaxUint64, errPullIncomplete
	}
	return math.MaxUint64, nil
}

// evaluateRows fires the floods that the sample rows of epoch prove. Their bounds can hide one, so the rule keeps its error.
// It returns errPullIncomplete while they lack one of summaryCount edges, since an edge sends its rows after its summaries.
func (e evaluator) evaluateRows(ctx context.Context, epoch traffic.Epoch, summaryCount int, now time.Time) error {
	if e.rule.IsBelow() || epoch < e.labelEpoch {
		return nil
	}
	e.querier = e.source.selectRows()
	candidates, err := e.findCandidates(ctx, &epoch)
	if errors.Is(err, query.ErrUnavailable) {
		return errPullIncomplete
	} else if err != nil {
		return err
	}
	alerts, _ := e.listPastThreshold(candidates) // The newest epoch shows the rule's other errors.
	for _, alert := range e.selectHeld(alerts) {
		e.fireLate(alert, now)
	}
	if candidates.Coverage.CoveredCount < summaryCount {
		return errPullIncomplete
	}
	return nil
}

// hasNotified reports whether the key of alert has had an alert of the same kind since the epoch of alert.
func (s *storedState) hasNotified(alert Alert) bool {
	return !alert.IsLoss() && s.NotifiedEpochs[alert.Rule][alert.FormatSubject()] >= alert.Epoch ||
		slices.ContainsFunc(s.findIndex(alert.Rule).byKey[alert.FormatSubject()], func(position int) bool {
			other := &s.Alerts[position]
			return other.IsLoss() == alert.IsLoss() && (max(other.Epoch, other.RiseEpoch) >= alert.Epoch || other.IsFiring() && !other.IsLate())
		})
}

// fireLate fires alert as a late one, unless it has been notified.
func (e evaluator) fireLate(alert Alert, now time.Time) {
	if !e.state.hasNotified(alert) {
		e.storeLate(alert, now)
	}
}

// newRelabeledFirer returns fireLate for one epoch before labelEpoch. The catalog has only the present labels, so an alert fires only if
// those of its own edges are unchanged, and the rule otherwise has an error. A rule with Below depends on the other edges too, and For begins again.
func (e evaluator) newRelabeledFirer() func(Alert, time.Time) {
	isRelabeled := map[string]bool{}
	return func(alert Alert, now time.Time) {
		if e.state.hasNotified(alert) {
			return
		}
		if _, isKnown := isRelabeled[alert.Group]; !isKnown {
			isRelabeled[alert.Group] = e.rule.IsBelow() || e.rule.For > 0 || e.source.hasRelabeledEdges(alert.Group, alert.Epoch)
		}
		if isRelabeled[alert.Group] {
			e.recordSkipped(alert.Epoch, fmt.Sprintf("has %q past the threshold, but was reported after a change of the rule's labels", alert.FormatSubject()), now)
		} else {
			e.storeLate(alert, now)
		}
	}
}

// storeLate fires alert as a late one, or renews the one that fires for its key.
func (e evaluator) storeLate(alert Alert, now time.Time) {
	alert.Labels[lateLabel] = "true"
	alert.NoticedAt = now
	if index := e.state.findAlert(alert); index >= 0 && e.state.Alerts[index].IsFiring() {
		stored := &e.state.Alerts[index]
		alert.Since, alert.FiredEpoch, alert.Sequence = stored.Since, stored.FiredEpoch, stored.Sequence
		*stored = alert
		e.state.markUnsent(alert)
	} else {
		e.fireAlert(alert)
	}
}
