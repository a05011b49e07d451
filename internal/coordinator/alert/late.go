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
	// lateTimeBudget is how long a step goes on to further epochs, each of which may have to be merged again.
	lateTimeBudget = StepInterval / 10
)

// pullRetryDelays precede the further pulls of an epoch that an edge has not answered. Each exceeds
// unusedPullTimeout, and together they nearly span traffic.PullWindow.
var pullRetryDelays = []time.Duration{15 * time.Second, time.Minute, 3 * time.Minute, 8 * time.Minute}

var errPullIncomplete = errors.New("an edge has not answered the pull")

func hasTransientGap(answer *query.Answer) bool {
	return slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return pull.IsTransient(gap.Reason) })
}

// findNextEpoch returns the first epoch that the rule has yet to evaluate, or 0 if it has not begun.
func (e Evaluation) findNextEpoch() traffic.Epoch {
	if last := max(e.Epoch, e.EmptyEpoch); last != 0 {
		return max(last+1, e.FirstEpoch)
	}
	return e.FirstEpoch
}

// recordEmptyScope counts the epochs of a scope without edges as evaluated. It does not after an outage, in which the scope may have had some.
func (e evaluator) recordEmptyScope(now time.Time) {
	evaluation := e.state.Evaluations[e.rule.Name]
	if next := evaluation.findNextEpoch(); next != 0 && !IsTooLate(next, now) {
		// Whole minutes, so that a fleet without edges stores its state only that often.
		epoch := traffic.EpochAt(now.Add(-emptyFleetTimeout))
		evaluation.EmptyEpoch = epoch - epoch%minuteEpochCount
		e.state.Evaluations[e.rule.Name] = evaluation
	}
}

// advanceTo returns the evaluation of answer, without an error. The scan of skipped epochs includes a further minute, which may expire before its turn.
func (e Evaluation) advanceTo(answer *query.Answer, now time.Time) Evaluation {
	epoch := answer.Epoch
	// The previous release drops Scan and NotifiedEpochs, so only its alerts of the last resolvedRetention are known.
	e.Scan.LoweredEpoch = cmp.Or(e.Scan.LoweredEpoch, min(e.Epoch+1, traffic.EpochAt(now)-lateEpochCount))
	e.FirstCountedEpoch = cmp.Or(e.FirstCountedEpoch, epoch)
	if now.Sub(e.SkippedAt) >= lateAlertDuration {
		e.SkippedEpoch, e.SkippedAt = 0, time.Time{}
	}
	if now.Sub(e.SplitAt) >= lateAlertDuration {
		e.SplitEpoch, e.SplitAt = 0, time.Time{}
	}
	nextEpoch := e.findNextEpoch()
	if lastExpired := min(traffic.EpochAt(now)-lateEpochCount, epoch) - 1; nextEpoch != 0 && nextEpoch <= lastExpired {
		e.SkippedEpoch, e.SkippedAt = lastExpired, now
		// After a restore, e.Epoch is the backup's, and the lost state has notified of later floods. The shards report the real outage.
		if !e.IsRestored {
			e.Scan.addEpochs(nextEpoch, lastExpired+minuteEpochCount, now)
		}
	}
	// A shard that is cut off accepts its summaries on time, so it reports no LateArrival.
	if e.FirstShardlessEpoch != 0 && IsTooLate(e.FirstShardlessEpoch, now) && epoch > e.Epoch {
		e.SkippedEpoch, e.SkippedAt = max(e.SkippedEpoch, min(traffic.EpochAt(now)-lateEpochCount, e.Epoch)), now
		if !answer.Coverage.LacksShard() {
			e.Scan.addEpochs(e.FirstShardlessEpoch, e.SkippedEpoch+minuteEpochCount, now)
		}
	}
	if e.FirstShardlessEpoch = cmp.Or(e.FirstShardlessEpoch, epoch); !answer.Coverage.LacksShard() {
		e.FirstShardlessEpoch = 0
		e.Scan.retryShardless(now)
	}
	e.Epoch, e.FirstEpoch, e.EmptyEpoch, e.Error = epoch, min(cmp.Or(e.FirstEpoch, epoch), epoch), 0, ""
	e.IsRestored = false
	return e
}

// observeGeneration sets IsRestored in every evaluation if generation differs from the one that has stored s.
func (s *State) observeGeneration(generation uint64) {
	if generation == s.Generation {
		return
	}
	s.Generation = generation
	for name, evaluation := range s.Evaluations {
		evaluation.IsRestored = true
		s.Evaluations[name] = evaluation
	}
}

// IsTooLate reports whether a summary of epoch that arrives now may not be evaluated. It allows an epoch for the evaluation.
func IsTooLate(epoch traffic.Epoch, now time.Time) bool {
	return epoch <= traffic.EpochAt(now)-lateEpochCount
}

// LateArrival has the first and last epoch, and the last arrival, of some summaries whose epochs cannot be evaluated. It is zero without any.
type LateArrival struct {
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	Epoch      traffic.Epoch `json:"epoch"`
	Time       time.Time     `json:"time"`
}

// DescribeOutage returns the LateArrival of the summaries that no rule has read from start until now, or zero if their
// epochs can still be evaluated. It includes a further minute, which may expire before its turn.
func DescribeOutage(start, now time.Time) LateArrival {
	if !IsTooLate(traffic.EpochAt(start), now) {
		return LateArrival{}
	}
	return LateArrival{FirstEpoch: traffic.EpochAt(start), Epoch: traffic.EpochAt(now) - lateEpochCount + minuteEpochCount, Time: now}
}

// Merge returns the LateArrival of the summaries of both.
func (a LateArrival) Merge(other LateArrival) LateArrival {
	a.FirstEpoch = min(cmp.Or(a.FirstEpoch, other.FirstEpoch), cmp.Or(other.FirstEpoch, a.FirstEpoch))
	if a.Epoch = max(a.Epoch, other.Epoch); other.Time.After(a.Time) {
		a.Time = other.Time
	}
	return a
}

// IsExpired reports whether a no longer gives a rule an error.
func (a LateArrival) IsExpired(now time.Time) bool { return now.Sub(a.Time) >= lateAlertDuration }

// recordLateArrival ignores the epochs before the rule's first.
func (s *State) recordLateArrival(rule Rule, arrival LateArrival, now time.Time) {
	evaluation := s.Evaluations[rule.Name]
	if arrival.IsExpired(now) || evaluation.FirstEpoch == 0 || arrival.Epoch < evaluation.FirstEpoch {
		return
	}
	evaluation.Scan.addArrival(arrival)
	arrival = arrival.Merge(LateArrival{Epoch: evaluation.SkippedEpoch, Time: evaluation.SkippedAt})
	evaluation.SkippedEpoch, evaluation.SkippedAt = arrival.Epoch, arrival.Time
	s.Evaluations[rule.Name] = evaluation
}

// recordSkipped gives the rule the error of checkSkipped.
func (e evaluator) recordSkipped(epoch traffic.Epoch, now time.Time) {
	evaluation := e.state.Evaluations[e.rule.Name]
	evaluation.SkippedEpoch, evaluation.SkippedAt = max(evaluation.SkippedEpoch, epoch), now
	e.state.Evaluations[e.rule.Name] = evaluation
}

func (e Evaluation) checkSkipped() error {
	if e.SkippedEpoch == 0 {
		return nil
	}
	return fmt.Errorf("traffic up to %s was reported too late for this rule, or without the samples that it needs, as after the restart of an edge, so a flood may have fired no alert", e.SkippedEpoch.End().UTC().Format(time.RFC3339))
}

// findNewestEpoch returns the last epoch that any rule has evaluated.
func (s *State) findNewestEpoch() (newest traffic.Epoch) {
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

// evaluateLate tries the revised epochs before newest, within lateTimeBudget. It stops at the first repeated attempt that fails or waits.
func (s *State) evaluateLate(ctx context.Context, evaluators []evaluator, newest traffic.Epoch, revisions map[traffic.Epoch]ShardRevisions, attempts lateAttempts, now time.Time) {
	for _, alert := range slices.Clone(s.Alerts) {
		if alert.IsLate() && alert.IsFiring() && now.Sub(alert.NoticedAt) >= lateAlertDuration && !s.isAwaitingDelivery(alert, now) {
			s.resolveAlert(alert, Notified, traffic.EpochAt(now)-1)
		}
	}
	maps.DeleteFunc(attempts, func(epoch traffic.Epoch, _ lateAttempt) bool {
		return revisions[epoch].sumRevisions() <= s.Revisions[epoch]
	})
	deadline := time.Now().Add(lateTimeBudget)
	for hasMore := true; hasMore; {
		hasMore = s.evaluateNextLate(ctx, evaluators, newest, revisions, attempts, now) && time.Now().Before(deadline)
	}
}

// evaluateNextLate evaluates, of the epochs with the fewest attempts, the one that has gained the most
// summaries. It reports whether there was one, and this was its first or its last attempt.
func (s *State) evaluateNextLate(ctx context.Context, evaluators []evaluator, newest traffic.Epoch, revisions map[traffic.Epoch]ShardRevisions, attempts lateAttempts, now time.Time) bool {
	var revised traffic.Epoch
	var maxGain uint64
	firstEpoch, minCount := newest, math.MaxInt
	for _, evaluation := range s.Evaluations {
		firstEpoch = min(firstEpoch, cmp.Or(evaluation.FirstEpoch, newest))
	}
	for _, epoch := range slices.Sorted(maps.Keys(revisions)) {
		sum := revisions[epoch].sumRevisions()
		attempt := attempts.findAttempt(epoch, sum)
		if epoch < firstEpoch || epoch >= newest || sum <= s.Revisions[epoch] || now.Before(attempt.retryAt) {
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
	evaluated, isRevised := listed.sumRevisions(), s.isRevised(revised, listed)
	attempt := attempts.findAttempt(revised, listed.sumRevisions())
	isLastPull := attempt.incompleteCount == len(pullRetryDelays)
	var errs error
	for _, e := range evaluators {
		if first := s.Evaluations[e.rule.Name].FirstEpoch; first != 0 && first <= revised {
			revision, err := e.evaluateLateEpoch(ctx, revised, isRevised, isLastPull, now)
			evaluated, errs = min(evaluated, revision), errors.Join(errs, err)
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
	attempts[revised] = attempt
	s.raiseRevision(revised, listed, evaluated)
	return minCount == 0 || evaluated >= listed.sumRevisions()
}

// evaluateLateEpoch returns the highest revision for which another attempt would give the same result, and the error of its query.
// isRevised is false if a shard has only returned, with the revision that was evaluated.
func (e evaluator) evaluateLateEpoch(ctx context.Context, epoch traffic.Epoch, isRevised, isLastPull bool, now time.Time) (uint64, error) {
	candidates, err := e.findCandidates(ctx, &epoch)
	if errors.Is(err, query.ErrUnavailable) || ctx.Err() != nil {
		return 0, err
	} else if err != nil {
		// The epoch is stored, so it is beyond the reach of a pull, or of the retention of the scope's shard.
		// Its revision counts all scopes, and the rule may have evaluated every summary of its own.
		evaluation := e.state.Evaluations[e.rule.Name]
		isEvaluated := !isRevised
		if expired, isExpired := errors.AsType[expiredPullError](err); isExpired {
			isEvaluated = expired.summaryCount <= evaluation.EvaluatedSummaries.findCount(epoch) || !isRevised && epoch < evaluation.FirstCountedEpoch
		}
		if errors.Is(err, query.ErrNotFound) && !errors.Is(err, query.ErrEmptyScope) && !isEvaluated {
			evaluation.SkippedEpoch, evaluation.SkippedAt = max(evaluation.SkippedEpoch, epoch), now
			evaluation.Scan.addEpochs(epoch, epoch, epoch.End())
			e.state.Evaluations[e.rule.Name] = evaluation
		}
		return math.MaxUint64, err
	}
	if isRevised && e.mayLackFlood(ctx, candidates, isLastPull) {
		e.recordSkipped(epoch, now)
	}
	e.recordSummaries(candidates)
	// The rules of its time have evaluated these summaries, and a later threshold does not apply to them.
	if !isRevised && epoch.End().Before(e.state.ConfiguredAt) || epoch < e.labelEpoch {
		return math.MaxUint64, nil
	}
	if loss := e.describeLoss(candidates); !e.rule.IsBelow() && loss.Upper > loss.Above {
		e.fireLate(loss, now)
	}
	e.state.Evaluations[e.rule.Name] = e.state.Evaluations[e.rule.Name].recordLateSplit(e.rule, candidates, now)
	alerts, _ := e.listPastThreshold(candidates) // The newest epoch shows the rule's other errors.
	for _, alert := range e.selectHeld(alerts) {
		e.fireLate(alert, now)
	}
	if candidates.Coverage.LacksShard() {
		return candidates.Revision, nil
	} else if hasTransientGap(candidates) {
		return math.MaxUint64, errPullIncomplete
	}
	return math.MaxUint64, nil
}

// hasNotified reports whether the key of alert has had an alert of the same kind since the epoch of alert.
func (s *State) hasNotified(alert Alert) bool {
	return !alert.IsLoss() && s.NotifiedEpochs[alert.Rule][alert.Key] >= alert.Epoch ||
		slices.ContainsFunc(s.findIndex(alert.Rule).byKey[alert.Key], func(position int) bool {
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

// storeLate fires alert as a late one, or renews the one that fires for its key.
func (e evaluator) storeLate(alert Alert, now time.Time) {
	alert.Labels[lateLabel] = "true"
	alert.NoticedAt = now
	if index := e.state.findAlert(alert); index >= 0 && e.state.Alerts[index].IsFiring() {
		alert.Since, alert.FiredEpoch = e.state.Alerts[index].Since, e.state.Alerts[index].FiredEpoch
		e.state.Alerts[index] = alert
		e.state.markUnsent(alert)
	} else {
		e.fireAlert(alert)
	}
}
