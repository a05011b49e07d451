package alert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/httpurl"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// StepInterval is how often the leader calls Manager.Step.
const StepInterval = time.Second

const (
	maxUpdateAttempts = 5
	// maxPullLag is how long after the end of its last epoch a rule that waits for a pull has an error.
	maxPullLag = 25 * time.Second
	// maxEvaluationAge is the same for any rule, and is tested when the state is read.
	maxEvaluationAge = 40 * time.Second
)

// Store keeps one value, replicated and linearizable.
type Store interface {
	// LoadAlerts returns the value and its version. They are empty and 0 before the first write.
	LoadAlerts(ctx context.Context) (data []byte, version uint64, err error)
	// StoreAlerts replaces the value, and fails unless its version is still loadedVersion.
	StoreAlerts(ctx context.Context, data []byte, loadedVersion uint64) error
}

// Manager keeps a cluster's alerts. Any coordinator can call State and Configure, concurrently.
type Manager struct {
	// PageURL is the base of the links that Alertmanager gets. It must be set before the first Step.
	PageURL string
	// ListRevisions returns the revisions of the epochs from first to last. Without it, no alert is late.
	ListRevisions func(ctx context.Context, first, last traffic.Epoch) map[traffic.Epoch]ShardRevisions
	// FindLateArrival, if set, describes the summaries in the scope of a rule that arrived too late for it.
	FindLateArrival func(Rule) LateArrival
	// ReadGeneration, if set, returns the generation of the first shard's last activation, or 0.
	ReadGeneration func() uint64
	// Cluster must be set before the first Step. Without it, no rule has a standing query.
	Cluster Cluster
	// ReadClock gives the time of a change of the rules, and of a read. Without it, no evaluation counts as old.
	ReadClock func() time.Time
	// SendToLeader calls ApplyConfig on the first shard's leader. Without it, a change competes with that leader's writes.
	SendToLeader func(context.Context, ConfigChange) error

	querier Querier
	store   Store
	// updateMutex keeps this coordinator's writers from starving each other. Only the first attempt of a Step does without it.
	updateMutex sync.Mutex
	// lateAttempts belongs to Step.
	lateAttempts lateAttempts
	notifier
	standingRules
	rulePulls
}

// NewManager returns a manager that evaluates rules with querier.
func NewManager(querier Querier, store Store) *Manager {
	return &Manager{
		querier:      querier,
		store:        store,
		lateAttempts: lateAttempts{},
		notifier:     newNotifier(),
		standingRules: standingRules{
			QueriesChanged: make(chan struct{}, 1), RisesDue: make(chan struct{}, 1), sums: standing.NewSums(0, nil), relays: map[string]RelayStatus{},
		},
		rulePulls: rulePulls{PullsDue: make(chan struct{}, 1), revisions: map[epochRevision]*revisionPulls{}},
	}
}

// State returns the rules and alerts, without the secrets of URLs and the fields that only Step reads.
func (m *Manager) State(ctx context.Context) (State, error) {
	state, _, err := m.loadState(ctx)
	for index, text := range state.Alertmanagers {
		state.Alertmanagers[index] = httpurl.Redact(text)
	}
	for name, evaluation := range state.Evaluations {
		evaluation.SeenSummaries, evaluation.EvaluatedSummaries, evaluation.FirstCountedEpoch, evaluation.Scan = nil, nil, 0, MinuteScan{}
		evaluation.EmptyEpoch = 0
		state.Evaluations[name] = evaluation
	}
	state.ShardRevisions, state.MissedIDs = nil, nil
	if m.ReadClock != nil {
		state.reportOldEvaluations(m.ReadClock())
	}
	return state, err
}

// reportOldEvaluations gives an error to each rule that is behind for any cause, since a Step that fails stores none.
func (s *State) reportOldEvaluations(now time.Time) {
	for _, rule := range s.Rules {
		evaluation := s.Evaluations[rule.Name]
		since := evaluation.Epoch.End()
		if evaluation.Epoch == 0 {
			since = s.ConfiguredAt
		}
		if evaluation.Error == "" && !since.IsZero() && now.Sub(since) > maxEvaluationAge {
			evaluation.Error = fmt.Sprintf("the rule has evaluated no epoch since %s; see the log of the first shard's leader", since.UTC().Format(time.RFC3339))
			s.Evaluations[rule.Name] = evaluation
		}
	}
}

// ConfigChange is a valid and normalized configuration.
type ConfigChange struct {
	Config Config
	// ReadVersion is the ConfigVersion when the call began, and BaseVersion the newest that its client permits.
	ReadVersion, BaseVersion uint64
}

// Configure replaces the configuration. An invalid one is query.ErrBadRequest.
func (m *Manager) Configure(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return fmt.Errorf("%w: %w", query.ErrBadRequest, err)
	}
	config = config.cloneConfig()
	for index, rule := range config.Rules {
		config.Rules[index].Key = query.NormalizeKey(rule.Dimension, rule.Key)
		config.Rules[index].Filters = query.NormalizeFilters(rule.Filters)
	}
	state, _, err := m.loadState(ctx)
	if err != nil {
		return err
	}
	change := ConfigChange{config, state.ConfigVersion, api.FindBaseVersion(ctx)}
	// Under many alerts the leader writes without a pause, so only a writer that shares its mutex is sure of a turn.
	if m.SendToLeader != nil {
		// The leader may be unreachable from this member. ReadVersion makes a repeat harmless.
		if err := m.SendToLeader(ctx, change); !errors.Is(err, query.ErrUnavailable) {
			return err
		}
	}
	return m.ApplyConfig(ctx, change)
}

// ApplyConfig repeats an attempt that lost the race with a Step. One that lost it with another
// Configure counts as the earlier call, so a slow call never undoes a later one.
func (m *Manager) ApplyConfig(ctx context.Context, change ConfigChange) (err error) {
	var now time.Time
	if m.ReadClock != nil {
		now = m.ReadClock().UTC()
	}
	var conflict error
	replaceBase := func(state *State) {
		switch {
		case state.ConfigVersion != change.ReadVersion || change.Config.isEqual(state.Config):
		case state.ConfigVersion > change.BaseVersion:
			conflict = fmt.Errorf("%w: another call changed the alerts during this one; check the result, and repeat the call if necessary", errortype.ErrConflict)
		default:
			state.replaceConfig(change.Config, now)
		}
	}
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	for range maxUpdateAttempts {
		if _, err = m.updateState(ctx, replaceBase); err == nil || errors.Is(err, query.ErrUnavailable) {
			break
		}
	}
	return cmp.Or(err, conflict)
}

// cloneConfig returns a copy whose lists are not nil.
func (c Config) cloneConfig() Config {
	return Config{Alertmanagers: append([]string{}, c.Alertmanagers...), Rules: append([]Rule{}, c.Rules...)}
}

// isEqual compares the stored forms, which omit empty labels.
func (c Config) isEqual(other Config) bool {
	own, ownErr := json.Marshal(c)
	others, otherErr := json.Marshal(other)
	return ownErr == nil && otherErr == nil && bytes.Equal(own, others)
}

// Step evaluates every rule, stores the alerts, and only then publishes them, so the next
// leader knows every alert that fires. It is not safe for concurrent use.
func (m *Manager) Step(ctx context.Context, now time.Time) error {
	m.dropUnusedPulls(now)
	pushed := stepQuerier{m.querier, map[string]queryResult{}}
	listRevisions := sync.OnceValue(func() map[traffic.Epoch]ShardRevisions {
		return m.ListRevisions(ctx, traffic.EpochAt(now)-lateEpochCount, traffic.EpochAt(now))
	})
	var queriesErr error
	evaluate := func(state *State) {
		m.updateMissed(state, m.updateUnsent(state, now))
		m.applyDelivery(state, now)
		if queriesErr = m.updateQueries(state, now); queriesErr != nil {
			return
		}
		var revisions map[traffic.Epoch]ShardRevisions
		if m.ListRevisions != nil && len(state.Rules) > 0 {
			revisions = listRevisions()
		}
		m.evaluateRules(ctx, state, pushed, revisions, now)
	}
	// The first attempt waits for the queries, which must not delay FireRises. A further one has their answers.
	err := m.tryUpdate(ctx, evaluate)
	if errors.Is(err, errortype.ErrConflict) {
		err = m.updateAndPublish(ctx, evaluate)
	}
	return cmp.Or(err, queriesErr)
}

// updateAndPublish calls tryUpdate with updateMutex. It repeats an attempt that lost the race with a writer that lacks it.
func (m *Manager) updateAndPublish(ctx context.Context, change func(*State)) (err error) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	for range maxUpdateAttempts {
		if err = m.tryUpdate(ctx, change); !errors.Is(err, errortype.ErrConflict) {
			break
		}
	}
	return err
}

// tryUpdate is updateState for Step and FireRises, which publish the result.
func (m *Manager) tryUpdate(ctx context.Context, change func(*State)) error {
	state, err := m.updateState(ctx, func(state *State) {
		m.trackFirings(state, true)
		change(state)
	})
	if err == nil {
		m.publish(state)
	}
	return err
}

// evaluateRules evaluates the newest epoch, and then an earlier one unless the newest has just changed.
func (m *Manager) evaluateRules(ctx context.Context, state *State, pushed stepQuerier, revisions map[traffic.Epoch]ShardRevisions, now time.Time) {
	evaluatedCounts := map[traffic.Epoch]int{}
	previousEpoch, hasEdges := state.findNewestEpoch(), false
	if m.ReadGeneration != nil {
		state.observeGeneration(m.ReadGeneration())
	}
	evaluators := make([]evaluator, len(state.Rules))
	for index, rule := range state.Rules {
		querier := ruleQuerier{m, pushed, rule, index, now, 0}
		renewing := querier
		renewing.generation = int64(traffic.EpochAt(now) / pullRenewalEpochCount)
		evaluators[index] = evaluator{state, querier, renewing, m.History, querier.isInterrupted, querier.readEdgeLimit, rule, querier.isPulling(), querier.findLabelEpoch()}
		epoch, err := evaluators[index].evaluateRule(ctx, now)
		evaluatedCounts[epoch]++
		hasEdges = hasEdges || !errors.Is(err, query.ErrEmptyScope)
		if m.FindLateArrival != nil {
			state.recordLateArrival(rule, m.FindLateArrival(rule), now)
		}
		evaluation := state.Evaluations[rule.Name]
		if errors.Is(err, errPullPending) && min(now.Sub(evaluation.Epoch.End()), now.Sub(m.compiledAt)) < maxPullLag {
			continue
		}
		if err = cmp.Or(err, m.checkRelays(rule, now), m.checkCustomerMaps(rule, now), querier.checkSharedAddress(),
			evaluation.checkSkipped(), evaluation.checkLateSplit()); err != nil {
			evaluation.Error = err.Error()
			state.Evaluations[rule.Name] = evaluation
		}
	}
	state.dropRuns(now)
	newest := state.findNewestEpoch()
	state.lowerRevisions(revisions, traffic.EpochAt(now)-lateEpochCount)
	if sum := revisions[newest].sumRevisions(); evaluatedCounts[newest] == len(state.Rules) && sum > state.Revisions[newest] {
		state.raiseRevision(newest, revisions[newest], sum)
	}
	if newest == previousEpoch {
		// While no rule has an edge, none evaluates a newer epoch, but the last edges may have left some unevaluated.
		if !hasEdges {
			newest = max(newest, traffic.EpochAt(now.Add(-emptyFleetTimeout)))
		}
		state.evaluateLate(ctx, evaluators, newest, revisions, m.lateAttempts, now)
		scanMinutes(ctx, evaluators, m.querier, now)
	}
}

func (m *Manager) loadState(ctx context.Context) (State, uint64, error) {
	state := State{
		Evaluations: map[string]Evaluation{}, Revisions: map[traffic.Epoch]uint64{}, ShardRevisions: map[traffic.Epoch]ShardRevisions{},
		Runs: map[string]map[string][]Run{}, Alerts: []Alert{},
	}
	data, version, err := m.store.LoadAlerts(ctx)
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &state)
	}
	if err == nil {
		err = m.regainRules(&state)
	}
	state.Config, state.version = state.cloneConfig(), version
	for index := range state.Rules {
		state.Rules[index].Thresholds = state.Rules[index].clampValues()
	}
	return state, version, err
}

// updateState applies change to the stored state, and stores the result if it differs.
func (m *Manager) updateState(ctx context.Context, change func(*State)) (state State, err error) {
	state, version, err := m.loadState(ctx)
	if err != nil {
		return state, err
	}
	before, beforeErr := json.Marshal(state)
	change(&state)
	state.finishChange()
	after, afterErr := json.Marshal(state)
	if err := errors.Join(beforeErr, afterErr); err != nil || bytes.Equal(before, after) {
		return state, err
	}
	state.version++
	return state, m.store.StoreAlerts(ctx, after, version)
}
