package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// maxDryRunRange is how long history keeps minutes.
	maxDryRunRange = 48 * time.Hour
	// One call ends after the minute in which it passes dryRunBudget or maxBreachCount.
	dryRunBudget, maxBreachCount = 5 * time.Second, 10_000
)

// DryRunRequest is the rules to try.
type DryRunRequest struct {
	Config
	// Earlier is the result of DryRun.ListHeld, in a call that continues another.
	Earlier []Breach `json:"earlier_breaches,omitempty"`
}

// DryRun is what some rules find in a past range.
type DryRun struct {
	// Start and End are whole minutes. End precedes RequestedEnd if the range needs a further call.
	Start        time.Time `json:"start"`
	End          time.Time `json:"end"`
	RequestedEnd time.Time `json:"requested_end"`
	Breaches     []Breach  `json:"breaches"`
	// Errors has, by rule, the first reason for which it could have missed a key in some minute.
	Errors map[string]string `json:"errors,omitempty"`
}

// Breach is consecutive epochs or minutes in which a key was past its threshold.
type Breach struct {
	Rule  string    `json:"rule"`
	Group string    `json:"group,omitempty"`
	Key   string    `json:"key"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Unit  Unit      `json:"unit"`
	// Peak is the estimate that is furthest past Threshold.
	Threshold float64 `json:"threshold"`
	Peak      float64 `json:"peak"`
	// IsMinuteMean is set if any of the rates is the mean of a minute.
	IsMinuteMean bool `json:"minute_mean,omitempty"`
	// Baseline is as in the first Alert.
	Baseline *Baseline `json:"baseline,omitempty"`
}

// ListHeld returns the breaches whose keys keep their baselines after d.End.
func (d *DryRun) ListHeld() []Breach {
	return slices.DeleteFunc(slices.Clone(d.Breaches), func(b Breach) bool { return b.Baseline == nil || d.End.Sub(b.End) > resolvedRetention })
}

// holdBaseline stores b as a resolved alert, so that its key keeps its baseline.
func (s *storedState) holdBaseline(b Breach) {
	if b.Baseline != nil {
		s.replaceAlert(Alert{Rule: b.Rule, Group: b.Group, Key: b.Key, Epoch: traffic.EpochAt(b.End) - 1, ResolvedAt: b.End, Baseline: b.Baseline})
	}
}

// Append adds the result of the call that has continued d.
func (d *DryRun) Append(next DryRun) {
	d.Start, d.End, d.RequestedEnd = cmp.Or(d.Start, next.Start), next.End, next.RequestedEnd
	d.Breaches = joinBreaches(append(d.Breaches, next.Breaches...))
	for rule, text := range next.Errors {
		d.addError(rule, text)
	}
}

func (d *DryRun) addError(rule, text string) {
	if d.Errors == nil {
		d.Errors = map[string]string{}
	}
	d.Errors[rule] = cmp.Or(d.Errors[rule], text)
}

// ApplyFor drops the breaches that are too short for their rules. As in the evaluation, For counts from the end of the first epoch.
func (d *DryRun) ApplyFor(config Config) {
	holds := map[string]time.Duration{}
	for _, rule := range config.Rules {
		holds[rule.Name] = time.Duration(rule.For)
	}
	d.Breaches = slices.DeleteFunc(d.Breaches, func(b Breach) bool { return b.End.Sub(b.Start)-traffic.EpochDuration < holds[b.Rule] })
}

// joinBreaches merges the adjacent ones of each key, which must ascend in time.
func joinBreaches(breaches []Breach) []Breach {
	joined, lastIndexes := []Breach{}, map[[3]string]int{}
	for _, next := range breaches {
		subject := [3]string{next.Rule, next.Group, next.Key}
		index, exists := lastIndexes[subject]
		if !exists || !joined[index].End.Equal(next.Start) {
			lastIndexes[subject], joined = len(joined), append(joined, next)
			continue
		}
		last := &joined[index]
		if last.End, last.IsMinuteMean = next.End, last.IsMinuteMean || next.IsMinuteMean; (next.Peak > last.Peak) == (next.Peak > next.Threshold) {
			last.Peak = next.Peak
		}
	}
	return joined
}

// RunDry applies the thresholds of request to the finished minutes from start to end, and changes nothing.
func (m *Manager) RunDry(ctx context.Context, request DryRunRequest, start, end time.Time) (DryRun, error) {
	config, err := m.normalizeConfig(request.Config)
	if err != nil {
		return DryRun{}, err
	}
	if finished := m.ReadClock().Add(-firstShardDelay); end.After(finished) {
		end = finished
	}
	run := DryRun{Start: start.UTC().Truncate(time.Minute), RequestedEnd: end.UTC().Truncate(time.Minute)}
	if length := run.RequestedEnd.Sub(run.Start); length <= 0 || length > maxDryRunRange {
		return DryRun{}, query.NewBadRequest("the range has %s of finished minutes, outside [1m, %s]", max(length, 0), maxDryRunRange)
	}
	state, current, deadline := &storedState{Config: config}, m.Cluster.ReadCatalog(), time.Now().Add(dryRunBudget)
	for _, breach := range request.Earlier {
		state.holdBaseline(breach)
	}
	var baselines baselineCache
	for run.End = run.Start; run.End.Before(run.RequestedEnd) && len(run.Breaches) < maxBreachCount && time.Now().Before(deadline); run.End = run.End.Add(time.Minute) {
		minute := traffic.EpochAt(run.End)
		for _, rule := range config.Rules {
			answers := ruleQuerier{manager: m, baselines: &baselines, rule: rule, now: run.End}
			if answers.findMaxDelay() > 0 {
				run.addError(rule.Name, "a dry run does not support a layer of flows; read the rates with `sketchmon series`")
				continue
			}
			e := newEvaluator(state, rule, answers)
			e.querier = m.Querier
			err := query.ErrNotFound
			if selectSource(current, rule.newRequest(nil), current.Schema(minute).SketchSchema()) != query.SourcePull {
				err = e.replayEpochs(ctx, &run, minute)
			}
			if errors.Is(err, query.ErrNotFound) && !errors.Is(err, query.ErrEmptyScope) {
				e.querier = minuteQuerier{querier: m.Querier, readsAnySource: true}
				var breaches []Breach
				breaches, err = e.listBreaches(ctx, &run, minute, time.Minute)
				run.Breaches = append(run.Breaches, breaches...)
			}
			if err != nil && !errors.Is(err, query.ErrEmptyScope) {
				run.addError(rule.Name, run.End.Format(time.RFC3339)+": "+err.Error())
			}
		}
		if ctx.Err() != nil {
			return DryRun{}, ctx.Err()
		}
		run.Breaches = joinBreaches(run.Breaches)
	}
	return run, nil
}

// replayEpochs adds the breaches in the epochs of minute, or none if one of those fails.
func (e evaluator) replayEpochs(ctx context.Context, run *DryRun, minute traffic.Epoch) error {
	var breaches []Breach
	for epoch := minute; epoch < minute+minuteEpochCount; epoch++ {
		found, err := e.listBreaches(ctx, run, epoch, traffic.EpochDuration)
		if err != nil && !errors.Is(err, query.ErrEmptyScope) {
			return err
		}
		breaches = append(breaches, found...)
	}
	run.Breaches = append(run.Breaches, breaches...)
	return nil
}

// listBreaches returns those of the epoch or the minute that begins with epoch, or the error of its query. It adds other errors to run.
func (e evaluator) listBreaches(ctx context.Context, run *DryRun, epoch traffic.Epoch, length time.Duration) (breaches []Breach, _ error) {
	candidates, err := e.findCandidates(ctx, &epoch)
	if err != nil {
		return nil, err
	}
	alerts, err := e.listPastThreshold(candidates)
	if candidates.Coverage.LacksShard() {
		err = cmp.Or(err, errors.New("the answer lacks a shard"))
	} else if gaps := listUnreadGaps(candidates, true); len(gaps) > 0 {
		err = cmp.Or(err, fmt.Errorf("the samples of %d edges cannot be read, such as those of %s (%s)", len(gaps), gaps[0].Edge, gaps[0].Reason))
	}
	if err != nil {
		run.addError(e.rule.Name, epoch.Start().UTC().Format(time.RFC3339)+": "+err.Error())
	}
	for _, alert := range alerts {
		breaches = append(breaches, Breach{
			Rule: alert.Rule, Group: alert.Group, Key: alert.Key, Start: epoch.Start().UTC(), End: epoch.Start().UTC().Add(length),
			Unit: alert.Unit, Threshold: cmp.Or(alert.Above, alert.Below), Peak: alert.Estimate, IsMinuteMean: length == time.Minute, Baseline: alert.Baseline,
		})
		e.state.holdBaseline(breaches[len(breaches)-1])
	}
	return breaches, nil
}
