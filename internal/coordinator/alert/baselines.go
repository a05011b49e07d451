package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/baseline"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file gives the keys of a rule with BaselineFactor their baselines. Only the keys over the rule's minimum need one.
//
// A key keeps the baseline at which it has fired, since its attack fills the last hour. For example, at a factor of 5, a key
// that has risen from 100 to 1,000 keeps the threshold 500 three hours later. See journal/alert-baselines.md.

const (
	maxBaselineFactor = 1e6
	// After baselineHold, a rate that has not fallen is the usual one. Without any history, that is so after unknownBaselineHold.
	baselineHold, unknownBaselineHold = 24 * time.Hour, time.Hour
	unusedBaselineTimeout             = time.Minute
)

var (
	errBaselineNotPushed  = errors.New("baseline_factor needs the history of pushed fields, in a scope of whole regions; add the rule's fields to the contract's dimensions")
	errBaselineLacksShard = errortype.Errorf(query.ErrUnavailable, "a shard has not answered for the baselines")
)

// Baseline is the usual rate of an alert's key.
type Baseline struct {
	// Rate is in the alert's unit. It is 0 for a key without history.
	Rate float64 `json:"rate"`
	// HeldUntil is when a key that has fired gets a new baseline.
	HeldUntil time.Time `json:"held_until"`
	// partialEpoch, unless 0, is the epoch for which Rate was read while a shard was unreachable.
	partialEpoch traffic.Epoch
}

func (r Rule) validateBaseline() error {
	switch {
	case r.BaselineFactor == 0:
		return nil
	case !(r.BaselineFactor > 1 && r.BaselineFactor <= maxBaselineFactor):
		return fmt.Errorf("baseline_factor is %g, outside (1, %g]", r.BaselineFactor, float64(maxBaselineFactor))
	case r.IsBelow() || r.Window > 0 || r.Edge != "":
		return errors.New("a rule with baseline_factor has no below, window or edge")
	case r.Above == 0 && len(r.KeyThresholds) == 0:
		return errors.New("baseline_factor needs above, the rate under which no key fires")
	}
	return nil
}

// checkBaselineSources fails if history cannot give one of the rules its baselines.
func (m *Manager) checkBaselineSources(config Config) error {
	for index, rule := range config.Rules {
		if rule.BaselineFactor > 0 && (ruleQuerier{manager: m, rule: rule}).isPulling() {
			return query.NewBadRequest("rules[%d] (%q): %s", index, rule.Name, errBaselineNotPushed)
		}
	}
	return nil
}

// applyBaselines loads the baselines of the candidates over their minimum. It returns a copy without the keys that are under their thresholds.
func (e evaluator) applyBaselines(ctx context.Context, candidates *query.Answer) (*query.Answer, error) {
	if e.rule.BaselineFactor == 0 {
		return candidates, nil
	}
	if e.source.isPulling() {
		return nil, errBaselineNotPushed
	}
	var subjects []string
	for _, result := range candidates.Results {
		if !result.IsUnknown && (e.rule.hasKeyTable() || e.rule.convertToRate(result.Estimate) > e.rule.Above) {
			subjects = append(subjects, result.Key)
		}
	}
	if err := e.loadBaselines(ctx, subjects, candidates.Epoch, candidates.Coverage.LacksShard()); err != nil || !e.rule.hasKeyTable() {
		return candidates, err
	}
	selected := *candidates
	selected.Results = slices.DeleteFunc(slices.Clone(candidates.Results), func(result query.Result) bool { return !e.rule.mayBePastThreshold(result) })
	return &selected, nil
}

// loadBaselines sets the rule's baselines of subjects in epoch. After an error, only those that have fired have one.
// mayLackShard states that the rates to compare lack a shard. A baseline that lacks one would make any other rate unusual.
func (e evaluator) loadBaselines(ctx context.Context, subjects []string, epoch traffic.Epoch, mayLackShard bool) error {
	if e.rule.BaselineFactor == 0 || len(subjects) == 0 {
		return nil
	}
	usual, err := e.source.readBaselines(ctx, subjects, epoch, mayLackShard)
	convertToUnit := func(perSecond float64) float64 {
		return e.rule.convertToRate(perSecond * traffic.EpochDuration.Seconds())
	}
	var partialEpoch traffic.Epoch
	if mayLackShard {
		partialEpoch = epoch
	}
	partialSubjects := map[traffic.Epoch][]string{}
	for index, subject := range subjects {
		switch held := e.state.findHeldBaseline(e.rule.Name, subject, epoch); {
		case held != nil: // It follows the earlier days upwards, so that an alert from the night clears by day.
			e.rule.baselines[subject] = Baseline{max(held.Rate, convertToUnit(usual[index].DailyRate)), held.HeldUntil, held.partialEpoch}
			if held.partialEpoch != 0 && !mayLackShard {
				partialSubjects[held.partialEpoch] = append(partialSubjects[held.partialEpoch], subject)
			}
		case err == nil && usual[index].IsKnown:
			e.rule.baselines[subject] = Baseline{convertToUnit(usual[index].Rate), epoch.End().Add(baselineHold).UTC(), partialEpoch}
		case err == nil:
			e.rule.baselines[subject] = Baseline{0, epoch.End().Add(unknownBaselineHold).UTC(), partialEpoch}
		}
	}
	// The rates have the shard again, so its edges are added to the baselines, as of the time before their attacks.
	for heldEpoch, heldSubjects := range partialSubjects {
		complete, readErr := e.source.readBaselines(ctx, heldSubjects, heldEpoch, false)
		if err = cmp.Or(err, readErr); readErr != nil {
			continue
		}
		for index, subject := range heldSubjects {
			held := e.rule.baselines[subject]
			e.rule.baselines[subject] = Baseline{Rate: max(held.Rate, convertToUnit(complete[index].Rate)), HeldUntil: held.HeldUntil}
		}
	}
	return err
}

// findHeldBaseline returns that of the subject's alert, also of one that has ended within lateEpochCount before epoch, or nil.
func (s *storedState) findHeldBaseline(ruleName, subject string, epoch traffic.Epoch) (held *Baseline) {
	for _, position := range s.findIndex(ruleName).byKey[subject] {
		alert := &s.Alerts[position]
		isRecent := alert.IsFiring() && !alert.IsLate() || epoch-alert.Epoch <= lateEpochCount
		if found := alert.Baseline; found != nil && isRecent && epoch.End().Before(found.HeldUntil) && (held == nil || found.HeldUntil.After(held.HeldUntil)) {
			held = &Baseline{found.Rate, found.HeldUntil, alert.PartialBaselineEpoch}
		}
	}
	return held
}

// hasSameBaselines reports whether other has the name of r, and gives a key the same rate in the same unit.
func (r Rule) hasSameBaselines(other Rule) bool {
	return r.Name == other.Name && r.Unit == other.Unit && r.By == other.By &&
		formatRequest(r.newRequest([]string{""})) == formatRequest(other.newRequest([]string{""}))
}

// releaseBaselines ends the holds of the named rule's alerts. For example, a usual rate of 400 packets/s is not one of 400 bits/s.
func (s *storedState) releaseBaselines(ruleName string) {
	for position := range s.Alerts {
		if alert := &s.Alerts[position]; alert.Rule == ruleName && alert.Baseline != nil {
			alert.Baseline = &Baseline{Rate: alert.Baseline.Rate, HeldUntil: alert.Since}
		}
	}
}

// FormatBaseline describes the alert's baseline, or returns "" if its rule has none.
func (a Alert) FormatBaseline() string {
	switch {
	case a.Baseline == nil:
		return ""
	case a.Baseline.Rate == 0:
		return "the key has no history, and is held to the rule's minimum"
	}
	return "the usual rate is " + a.formatRate(a.Baseline.Rate)
}

// baselineCache holds the baselines of recent candidates. The zero value is empty, and it is safe for concurrent use.
type baselineCache struct {
	mutex sync.Mutex
	slots map[string]*baselineSlot
}

// baselineSlot has the baselines of one request in one slot, by key.
type baselineSlot struct {
	usedAt    time.Time
	baselines map[string]cachedBaseline
}

type cachedBaseline struct {
	baseline.Baseline
	// onlyEpoch, unless 0, is the only one for which the baseline holds.
	onlyEpoch  traffic.Epoch
	lacksShard bool
}

// useSlot calls use with the baselines of the named slot, under the mutex.
func (c *baselineCache) useSlot(name string, now time.Time, use func(map[string]cachedBaseline)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		c.slots = map[string]*baselineSlot{}
	}
	if c.slots[name] == nil {
		c.slots[name] = &baselineSlot{baselines: map[string]cachedBaseline{}}
	}
	c.slots[name].usedAt = now
	maps.DeleteFunc(c.slots, func(_ string, slot *baselineSlot) bool { return now.Sub(slot.usedAt).Abs() > unusedBaselineTimeout })
	use(c.slots[name].baselines)
}

func (q ruleQuerier) readBaselines(ctx context.Context, subjects []string, epoch traffic.Epoch, mayLackShard bool) ([]baseline.Baseline, error) {
	name := fmt.Sprintln(formatRequest(q.rule.newRequest(nil)), q.rule.For, q.findLabelEpoch(), baseline.FindSlot(epoch).Unix())
	usual := make([]baseline.Baseline, len(subjects))
	var unreadIndexes []int
	var unreadKeys []string
	q.baselines.useSlot(name, q.now, func(cached map[string]cachedBaseline) {
		for index, subject := range subjects {
			if found, exists := cached[subject]; exists && (found.onlyEpoch == 0 || found.onlyEpoch == epoch) && (mayLackShard || !found.lacksShard) {
				usual[index] = found.Baseline
			} else {
				unreadIndexes, unreadKeys = append(unreadIndexes, index), append(unreadKeys, subject)
			}
		}
	})
	if len(unreadKeys) == 0 {
		return usual, nil
	}
	reading, err := baseline.Read(ctx, q.manager.Querier, q.rule.newRequest(unreadKeys), epoch, time.Duration(q.rule.For))
	if err != nil {
		return usual, errortype.Errorf(query.ErrUnavailable, "read the baselines: %s", err.Error())
	}
	if reading.IsComplete {
		epoch = 0
	}
	q.baselines.useSlot(name, q.now, func(cached map[string]cachedBaseline) {
		for position, found := range reading.Baselines {
			usual[unreadIndexes[position]], cached[unreadKeys[position]] = found, cachedBaseline{found, epoch, reading.LacksShard}
		}
	})
	if reading.LacksShard && !mayLackShard {
		return usual, errBaselineLacksShard
	}
	return usual, nil
}
