package alert

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A lower bound on one shard is a lower bound on the fleet, so a further shard fires the rules with Above from its own
// data while the first shard does not evaluate it. See journal/alert-fallback.md.

const (
	// fallbackLabel has the number of that shard. Alertmanager lets any sender resolve an alert with the same labels.
	fallbackLabel = "fallback_shard"
	// firstShardDelay is how long the first shard may take to notify of an epoch or a window that has ended.
	firstShardDelay = 4 * time.Second
)

// Fallback is the Manager of a further shard's own alerts. It fires no late alert, and collects no evidence.
type Fallback struct{ *Manager }

// NewFallback returns the Fallback of shard. Its Querier reads only that shard, and it needs no Feed, RuleLog, History or Collector.
func NewFallback(shard int, dependencies Dependencies) Fallback {
	dependencies.History = noHistory{}
	manager := NewManager(dependencies)
	manager.fallbackShard = strconv.Itoa(shard)
	return Fallback{manager}
}

// noHistory is a History that keeps nothing. The first shard records the same flood under an ID of its own.
type noHistory struct{}

func (noHistory) StoreFirings(context.Context, []Alert, uint64) error       { return nil }
func (noHistory) ReadFirings(context.Context, FiringQuery) ([]Alert, error) { return nil, nil }

// Step evaluates epoch, which has ended, in an outage since lastContact. It leaves out what the first shard had time to notify of.
func (f Fallback) Step(ctx context.Context, epoch traffic.Epoch, lastContact, now time.Time) error {
	f.standingMutex.Lock()
	f.firstRiseTime = lastContact.Add(-firstShardDelay)
	f.standingMutex.Unlock()
	return f.takeStep(ctx, epochQuerier{f.Querier, epoch}, now, func(state *storedState, sources []source) {
		for index, rule := range state.Rules {
			if rule.mayFallBack() && !epoch.End().Before(lastContact.Add(-firstShardDelay)) {
				_, _ = newEvaluator(state, rule, sources[index]).evaluateRule(ctx, now) // The first shard reports the errors of a rule.
			}
		}
		state.dropRuns(now)
	})
}

// mayFallBack reports whether one shard's rates can prove a key of r past its threshold. A baseline needs the history of its whole scope.
func (r Rule) mayFallBack() bool {
	return !r.IsBelow() && (r.BaselineFactor == 0 || r.By == traffic.RegionAttribute || r.SoleRegion() != "")
}

// HandOver resolves each alert whose epochs the first shard has evaluated since contactTime, and fires none. It
// reports whether any alert is left or may be lost, which needs further calls. A rule that makes no progress gets lateAlertDuration.
func (f Fallback) HandOver(ctx context.Context, readFirstShard func(context.Context) (State, error), contactTime, now time.Time) (hasAlerts bool, _ error) {
	f.ResetQueries()
	err := f.commitChange(ctx, func(state *storedState) {
		f.applyDeliveries(state, now)
		var first *State
		for _, alert := range state.Alerts {
			if !alert.IsFiring() || alert.IsLate() {
				continue
			}
			if first == nil {
				read, _ := readFirstShard(ctx) // After an error, no rule has made progress.
				first = &read
			}
			if first.Evaluations[alert.Rule].Epoch >= first.findHandOverEpoch(alert, contactTime) || now.Sub(contactTime) >= lateAlertDuration {
				state.resolveAlert(alert, HandedOver, alert.Epoch)
			}
		}
		hasAlerts = len(state.Alerts) > 0
	})
	return hasAlerts || err != nil || f.hasLostSearch(), err
}

// findHandOverEpoch returns the epoch that the first shard, whose state is s, must have evaluated before alert ends.
// Until it fires the same key, it may lack the earlier epochs that the rule's For needs, and so gets that time again.
func (s *State) findHandOverEpoch(alert Alert, contactTime time.Time) traffic.Epoch {
	epoch := max(alert.Epoch, alert.RiseEpoch, traffic.EpochAt(contactTime)-1)
	index := slices.IndexFunc(s.Rules, func(rule Rule) bool { return rule.Name == alert.Rule && rule.For > 0 })
	if index < 0 || slices.ContainsFunc(s.Alerts, func(other Alert) bool {
		return other.Rule == alert.Rule && other.Key == alert.Key && other.Group == alert.Group && other.IsFiring()
	}) {
		return epoch
	}
	return epoch + traffic.Epoch(time.Duration(s.Rules[index].For)/traffic.EpochDuration) + 1
}

// epochQuerier answers a request for the newest epoch with epoch.
type epochQuerier struct {
	querier Querier
	epoch   traffic.Epoch
}

func (q epochQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	if request.Epoch == nil {
		request.Epoch = &q.epoch
	}
	return q.querier.Query(ctx, request)
}
