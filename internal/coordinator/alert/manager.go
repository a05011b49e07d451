package alert

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// StepInterval is how often the leader calls Manager.Step.
const StepInterval = time.Second

// maxWriteAttempts limits the repeats of a write that a former leader's has preceded.
const maxWriteAttempts = 5

// Store keeps the state, replicated and linearizable.
type Store interface {
	// LoadAlerts returns the zero value before the first write. The caller must not modify the result.
	LoadAlerts(ctx context.Context) (Records, error)
	// StoreAlerts replaces the head and the parts of change at once, and deletes each part that is empty.
	// It fails with errortype.ErrConflict unless the stored version is change.Version - 1.
	StoreAlerts(ctx context.Context, change Records) error
}

// Feed reads the reachable shards' feeds of changed epochs.
type Feed interface {
	// ListRevisions returns the revisions of the epochs from first to last that have a summary.
	ListRevisions(ctx context.Context, first, last traffic.Epoch) map[traffic.Epoch]ShardRevisions
	// ListMinutes returns a recent listing of each shard, by number, without waiting for any.
	ListMinutes() map[int]ShardMinutes
}

// Dependencies is what a Manager needs. None may be nil, except as NewFallback states.
type Dependencies struct {
	Querier   Querier
	Store     Store
	Feed      Feed
	Cluster   Cluster
	RuleLog   RuleLog
	History   History
	Collector *evidence.Collector
	Dial      DialFunc
	ReadClock func() time.Time
	// PageURL is the base of the links that Alertmanager gets.
	PageURL string
	// Panics, unless nil, turns a panic of a query or an evaluation into the error of its rule.
	Panics *panicguard.Guard
}

// Manager runs the evaluation of rules. Any coordinator can read the state and call Configure, concurrently. Only the leader writes.
type Manager struct {
	Dependencies

	// fallbackShard is the number of the shard of a Fallback, and otherwise empty.
	fallbackShard string
	configs       configCache
	baselines     baselineCache
	// writeMutex is held for each write, and protects writtenVersion.
	writeMutex     sync.Mutex
	writtenVersion uint64
	// These belong to Step.
	reused          reusedAnswers
	lateAttempts    lateAttempts
	catalogVersions catalogVersions
	notifier
	standingRules
	rulePulls
}

// NewManager returns a manager that has not read the state yet.
func NewManager(dependencies Dependencies) *Manager {
	return &Manager{
		Dependencies:    dependencies,
		reused:          reusedAnswers{},
		lateAttempts:    lateAttempts{},
		catalogVersions: catalogVersions{},
		notifier:        newNotifier(),
		standingRules: standingRules{
			QueriesChanged: make(chan struct{}, 1), RisesDue: make(chan struct{}, 1), sums: standing.NewSums(0, nil), relays: map[string]RelayStatus{},
		},
		rulePulls: rulePulls{PullsDue: make(chan struct{}, 1), revisions: map[epochRevision]*revisionPulls{}},
	}
}

// State returns the rules and alerts.
func (m *Manager) State(ctx context.Context) (State, error) {
	state, err := m.loadState(ctx)
	if err != nil {
		return State{}, err
	}
	return state.describe(m.ReadClock()), nil
}

// Step evaluates every rule, stores the alerts, and only then publishes them, so the next
// leader knows every alert that fires. It is not safe for concurrent use.
func (m *Manager) Step(ctx context.Context, now time.Time) error {
	listRevisions := sync.OnceValue(func() map[traffic.Epoch]ShardRevisions {
		return m.Feed.ListRevisions(ctx, traffic.EpochAt(now)-lateEpochCount, traffic.EpochAt(now))
	})
	return m.takeStep(ctx, m.Querier, now, func(state *storedState, sources []source) {
		inputs := stepInputs{now: now, rulesChangedAt: m.compiledAt, sources: sources, attempts: m.lateAttempts, startBudget: startLateBudget, panics: m.Panics}
		if len(state.Rules) > 0 {
			inputs.revisions, inputs.minutes = listRevisions(), m.Feed.ListMinutes()
			inputs.activations = m.Cluster.ReadCatalog().Recoveries().Activations
		}
		state.evaluate(ctx, inputs)
	})
}

// takeStep stores what the Alertmanagers have received, compiles the rules, and commits evaluate, whose sources follow the rules.
func (m *Manager) takeStep(ctx context.Context, querier Querier, now time.Time, evaluate func(*storedState, []source)) error {
	m.dropUnusedPulls(now)
	m.reused.dropUnused(now)
	m.catalogVersions.recordVersion(m.Cluster.ReadCatalog().Version(), now)
	pushed, means := newStepQuerier(querier), newStepQuerier(minuteQuerier{querier: querier})
	var queriesErr error
	err := m.commitChange(ctx, func(state *storedState) {
		m.applyDeliveries(state, now)
		var sources []source
		for index, rule := range state.Rules {
			sources = append(sources, ruleQuerier{manager: m, pushed: pushed, means: means, baselines: &m.baselines, rule: rule, ruleIndex: index, now: now})
		}
		if queriesErr = m.updateQueries(state, now); queriesErr == nil {
			evaluate(state, sources)
		}
	})
	return cmp.Or(err, queriesErr)
}

// applyDeliveries stores what the Alertmanagers have received, and ends what needs no further delivery.
func (m *Manager) applyDeliveries(state *storedState, now time.Time) {
	m.updateMissed(state, m.updateUnsent(state, now))
	m.applyDelivery(state, now)
	state.endLateAlerts(now)
}

// startLateBudget implements stepInputs.startBudget.
func startLateBudget() func() bool {
	deadline := time.Now().Add(StepInterval / 10)
	return func() bool { return time.Now().Before(deadline) }
}

// loadState returns the stored state under the newest rules.
func (m *Manager) loadState(ctx context.Context) (*storedState, error) {
	records, err := m.Store.LoadAlerts(ctx)
	if err != nil {
		return nil, err
	}
	state, err := decodeState(records, &m.configs)
	if err != nil {
		return nil, err
	}
	state.fallbackShard = m.fallbackShard
	return state, state.adoptRules(m.Cluster.ReadCatalog().AlertRules())
}

// commitChange is the only writer. It applies change to the state, and stores and publishes the result.
func (m *Manager) commitChange(ctx context.Context, change func(*storedState)) error {
	// New rules get a write of their own, since change could replace an alert that they resolve before History has its end.
	for hasNewRules := true; hasNewRules; {
		if err := m.commitOnce(ctx, func(state *storedState) {
			if hasNewRules = state.isConfigChanged; !hasNewRules {
				change(state)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// commitOnce calls change without writeMutex, so that the queries of a Step never delay FireRises. If
// another write has come between, it calls change again with the mutex, and a Step then has its answers.
func (m *Manager) commitOnce(ctx context.Context, change func(*storedState)) error {
	prepare := func() (*storedState, error) {
		state, err := m.loadState(ctx)
		if err == nil {
			m.trackFirings(state, true)
			change(state)
			state.finishChange()
		}
		return state, err
	}
	state, err := prepare()
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if err == nil && state.version < m.writtenVersion {
		state, err = prepare()
	}
	for attempt := 1; err == nil; attempt++ {
		if err = m.storeState(ctx, state); !errors.Is(err, errortype.ErrConflict) || attempt == maxWriteAttempts {
			break
		}
		state, err = prepare()
	}
	if err == nil {
		m.writtenVersion = state.version
		m.publish(state)
	}
	return err
}

// storeState writes what differs from the loaded state, if anything does.
func (m *Manager) storeState(ctx context.Context, state *storedState) error {
	if state.version == 0 && state.ConfigVersion == 0 {
		return nil
	}
	change, isChanged, err := state.encodeChange(m.Cluster.ReadCatalog().FeatureVersion() >= catalog.FourthFeatureVersion)
	if err != nil || !isChanged {
		return err
	}
	state.version = change.Version
	return m.Store.StoreAlerts(ctx, change)
}
