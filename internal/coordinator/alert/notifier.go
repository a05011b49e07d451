package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// resendInterval restores the alerts of an Alertmanager that has restarted, while no epoch does so.
	resendInterval = 30 * time.Second
	// resolvedRetention is how long a resolution is repeated. The repeats undo a
	// deposed leader's late message that the alert fires.
	resolvedRetention = 30 * time.Minute
	maxResolvedCount  = 1000
	// maxNotifiedCount limits storedState.NotifiedEpochs.
	maxNotifiedCount = 4 * maxFiringCount
	// inheritTimeout is how long a new leader's first delivery waits for the evidence of the alerts that already fire.
	inheritTimeout = time.Second
)

// notifier is the part of a Manager that acts on stored states. It runs beside the evaluation
// of rules, so that neither a slow Alertmanager nor a pull of evidence delays an alert.
type notifier struct {
	// Each of these receives a value whenever RecordFirings, CollectEvidence or DeliverTo with its index may have work.
	RecordDue, EvidenceDue chan struct{}
	DeliveryDue            [maxAlertmanagerCount]chan struct{}

	published atomic.Pointer[storedState]
	// delivered has the last attempt of DeliverTo with each index.
	delivered    [maxAlertmanagerCount]atomic.Pointer[delivery]
	lostSearches [maxAlertmanagerCount]atomic.Pointer[lostSearch]
	// evidenceVersion grows whenever the evidence of a firing changes.
	evidenceVersion atomic.Uint64
	evidenceBudget  *rate.Limiter

	// mutex protects the fields below, and each firing.
	mutex          sync.Mutex
	firings        map[string]*firing
	trackedVersion uint64
	// collectedAt is when CollectEvidence last began a draw, and lastDrawCost what that took of evidenceBudget.
	collectedAt  time.Time
	lastDrawCost int
}

// delivery is an attempt to deliver state to one Alertmanager.
type delivery struct {
	state           *storedState
	evidenceVersion uint64
	time            time.Time
	err             error
	// sent has the firings that this or an earlier attempt has delivered, at least while they are in UnsentIDs or MissedIDs.
	sent map[firingVersion]bool
}

func newNotifier() notifier {
	var deliveryDue [maxAlertmanagerCount]chan struct{}
	for index := range deliveryDue {
		deliveryDue[index] = make(chan struct{}, 1)
	}
	return notifier{
		DeliveryDue: deliveryDue, RecordDue: make(chan struct{}, 1), EvidenceDue: make(chan struct{}, 1),
		evidenceBudget: rate.NewLimiter(evidenceCostPerSecond, evidenceCostBurst), firings: map[string]*firing{},
	}
}

// publish takes a state that the leader has just read or stored. Nothing may modify it afterwards.
// Only a call of it causes a retry or a resend, so a deposed leader sends neither. It never blocks.
func (n *notifier) publish(state *storedState) {
	n.published.Store(state)
	n.trackFirings(state, false)
	n.signalTasks()
}

func (n *notifier) signalTasks() {
	if n.published.Load() == nil {
		return
	}
	for index := range n.published.Load().Alertmanagers {
		wait.SendSignal(n.DeliveryDue[index])
	}
	wait.SendSignal(n.RecordDue)
	wait.SendSignal(n.EvidenceDue)
}

// DeliverTo sends the alerts of the last Step to the Alertmanager with the given index, unless it has
// them. Only one call with each index may run at a time.
func (m *Manager) DeliverTo(ctx context.Context, index int, now time.Time) error {
	state := m.published.Load()
	m.loadInherited(ctx)
	if state == nil || index >= len(state.Alertmanagers) {
		return nil
	}
	last, evidenceVersion := m.findDelivery(state, index), m.evidenceVersion.Load()
	if last != nil && last.err == nil && last.state.version == state.version &&
		last.evidenceVersion == evidenceVersion && now.Sub(last.time).Abs() < resendInterval {
		return nil
	}
	alerts := m.describeAlerts(state.Alerts)
	alerts = append(m.listDuplicates(state, index, alerts, now), alerts...)
	accepted, err := m.deliverAlerts(ctx, state.Alertmanagers[index], alerts, now)
	if err != nil {
		err = fmt.Errorf("alertmanagers[%d] %w", index, err)
	}
	m.delivered[index].Store(&delivery{state: state, evidenceVersion: evidenceVersion, time: now, err: err, sent: last.extendSent(state, accepted)})
	if err != nil {
		return err
	}
	return m.resolveLost(ctx, state, index, now)
}

// findDelivery returns the last attempt for state.Alertmanagers[index], or nil. After a change
// of the list, the last attempt with that index was for another address.
func (n *notifier) findDelivery(state *storedState, index int) *delivery {
	if last := n.delivered[index].Load(); last != nil && last.state.Alertmanagers[index] == state.Alertmanagers[index] {
		return last
	}
	return nil
}

// loadInherited keeps a new leader from replacing the annotations of an alert with empty ones.
func (m *Manager) loadInherited(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inheritTimeout)
	defer cancel()
	for hasMore := true; hasMore; {
		hasMore, _ = m.loadFirings(ctx, func(f *firing) bool { return f.isInherited }) // The alerts matter more, and RecordFirings retries.
	}
}

// applyDelivery copies the outcomes of the last deliveries to state, and drops the resolved alerts that need no further one.
func (n *notifier) applyDelivery(state *storedState, now time.Time) {
	var errs []error
	oldest := state
	for index := range state.Alertmanagers {
		last := n.findDelivery(state, index)
		if last == nil {
			return
		}
		if errs = append(errs, last.err); last.state.version < oldest.version {
			oldest = last.state
		}
	}
	state.DeliveryError = ""
	if err := errors.Join(errs...); err != nil {
		state.DeliveryError = err.Error()
	}
	state.dropResolved(oldest.Alerts, now)
}

// resolutionKey identifies the end of one firing.
type resolutionKey struct {
	rule, key         string
	since, resolvedAt int64
	isLate, isLoss    bool
}

func (a Alert) buildResolutionKey() resolutionKey {
	return resolutionKey{
		rule: a.Rule, key: a.FormatSubject(), since: a.Since.UnixNano(), resolvedAt: a.ResolvedAt.UnixNano(), isLate: a.IsLate(),
		isLoss: a.IsLoss(),
	}
}

// dropResolved drops the resolutions in sent that are past their retention, or beyond the newest maxResolvedCount.
// While a delivery fails, it also keeps those that began first, since an Alertmanager can have only such alerts as firing.
func (s *storedState) dropResolved(sent []Alert, now time.Time) {
	s.finishChange()
	retention, owedCount := resolvedRetention, 0
	if s.DeliveryError != "" {
		retention, owedCount = alertLifetime, maxFiringCount+maxResolvedCount
	}
	isSent := map[resolutionKey]bool{}
	for _, alert := range sent {
		isSent[alert.buildResolutionKey()] = !alert.IsFiring()
	}
	var expired, kept []Alert
	for _, alert := range s.Alerts {
		switch {
		case !isSent[alert.buildResolutionKey()]:
		case now.Sub(alert.ResolvedAt) > retention:
			expired = append(expired, alert)
		default:
			kept = append(kept, alert)
		}
	}
	slices.Reverse(kept)
	excess := kept[countWithinWeight(kept, maxResolvedCount):]
	slices.Reverse(excess)
	slices.SortStableFunc(excess, func(a, b Alert) int { return a.Since.Compare(b.Since) })
	excess = excess[countWithinWeight(excess, owedCount):]
	isDropped := map[resolutionKey]bool{}
	for _, alert := range slices.Concat(expired, excess) {
		isDropped[alert.buildResolutionKey()] = true
	}
	s.Alerts = slices.DeleteFunc(s.Alerts, func(alert Alert) bool { return isDropped[alert.buildResolutionKey()] })
	s.rememberNotified(slices.Concat(expired, excess), now)
}

// rememberNotified adds dropped to NotifiedEpochs, and removes the epochs that no late alert can have, or else the oldest.
func (s *storedState) rememberNotified(dropped []Alert, now time.Time) {
	for _, alert := range slices.DeleteFunc(dropped, Alert.IsLoss) {
		if s.NotifiedEpochs[alert.Rule] == nil {
			s.NotifiedEpochs[alert.Rule] = map[string]traffic.Epoch{}
		}
		s.NotifiedEpochs[alert.Rule][alert.FormatSubject()] = max(s.NotifiedEpochs[alert.Rule][alert.FormatSubject()], alert.Epoch, alert.RiseEpoch)
	}
	var epochs []traffic.Epoch
	for _, byKey := range s.NotifiedEpochs {
		epochs = slices.AppendSeq(epochs, maps.Values(byKey))
	}
	cutoff := traffic.EpochAt(now) - ScanEpochCount
	if len(epochs) > maxNotifiedCount {
		slices.SortFunc(epochs, func(a, b traffic.Epoch) int { return cmp.Compare(b, a) })
		cutoff = max(cutoff, epochs[maxNotifiedCount]+1)
	}
	maps.DeleteFunc(s.NotifiedEpochs, func(_ string, byKey map[string]traffic.Epoch) bool {
		maps.DeleteFunc(byKey, func(_ string, epoch traffic.Epoch) bool { return epoch < cutoff })
		return len(byKey) == 0
	})
}
