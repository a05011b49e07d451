package alert

import (
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/evidence"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// State is the replicated state of alerting.
type State struct {
	Config
	// ConfigVersion is the number of changes of Config.
	ConfigVersion uint64 `json:"config_version,omitempty"`
	// ConfiguredAt is when Config last changed, unless an earlier release has written the state since.
	ConfiguredAt time.Time `json:"configured_at,omitzero"`
	// Evaluations has an entry for each rule that was evaluated, by name.
	Evaluations map[string]Evaluation `json:"evaluations"`
	// Alerts are firing or recently resolved, and ordered by the time of their last transition.
	Alerts []Alert `json:"alerts"`
	// Revisions holds the revision of each recent epoch when the rules last evaluated it.
	Revisions map[traffic.Epoch]uint64 `json:"revisions,omitempty"`
	// ShardRevisions holds the parts of the last such revision that every rule has evaluated. It keeps that of a shard that is absent since.
	ShardRevisions map[traffic.Epoch]ShardRevisions `json:"shard_revisions,omitempty"`
	// Runs has the recent runs of each rule with For, by its name and then by key.
	Runs map[string]map[string][]Run `json:"runs,omitempty"`
	// NotifiedEpochs has the last epoch of each alert of the last day that was dropped from Alerts, by its rule's name and then by key.
	NotifiedEpochs map[string]map[string]traffic.Epoch `json:"notified_epochs,omitempty"`
	// UnsentIDs has the firings that no Alertmanager is known to have received.
	UnsentIDs map[string]bool `json:"unsent_ids,omitempty"`
	// MissedIDs has the firings that one Alertmanager has missed and another has received, by the former's computeReceiverKey.
	MissedIDs map[string]map[string]bool `json:"missed_ids,omitempty"`
	// DeliveryError is why the last delivery to some Alertmanager failed.
	DeliveryError string `json:"delivery_error,omitempty"`
	// Generation is the result of Manager.ReadGeneration in the last step.
	Generation uint64 `json:"generation,omitempty"`

	// version is that of the stored value.
	version uint64
	// indexes has the positions in Alerts, by rule, and transitions those that replaceAlert has written. Both are nil outside a change.
	indexes     map[string]*ruleIndex
	transitions []int
}

// ruleIndex has the positions of one rule's alerts.
type ruleIndex struct {
	positions []int
	byKey     map[string][]int
}

// Evaluation is the last attempt to evaluate a rule.
type Evaluation struct {
	// Epoch is the last epoch that was evaluated, and FirstEpoch the first, or that in which the rule first found its scope unavailable.
	Epoch      traffic.Epoch `json:"epoch"`
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	Error      string        `json:"error,omitempty"`
	// EmptyEpoch, if after Epoch, ends a span from Epoch in which the scope had no edge, so that no epoch was skipped.
	EmptyEpoch traffic.Epoch `json:"empty_epoch,omitempty"`
	// SkippedEpoch is the last that was found too old to be evaluated. It is set for lateAlertDuration from SkippedAt.
	SkippedEpoch traffic.Epoch `json:"skipped_epoch,omitempty"`
	SkippedAt    time.Time     `json:"skipped_at,omitzero"`
	// SplitEpoch is the last late one in which a split prefix may have hidden an alert. It is set for lateAlertDuration from SplitAt.
	SplitEpoch traffic.Epoch `json:"split_epoch,omitempty"`
	SplitAt    time.Time     `json:"split_at,omitzero"`
	// FirstShardlessEpoch is the first of the consecutive epochs up to Epoch whose answers lacked a shard, or 0.
	FirstShardlessEpoch traffic.Epoch `json:"first_shardless_epoch,omitempty"`
	// IsRestored is set from an activation of the first shard until the next epoch is evaluated. Epoch may then be a backup's.
	IsRestored bool `json:"is_restored,omitempty"`
	// SeenSummaries has, for a rule that pulls, the most summaries that its scope has had in an answer for each
	// epoch. EvaluatedSummaries omits the answers that another pull may improve.
	SeenSummaries      *EpochCounts `json:"seen_summaries,omitempty"`
	EvaluatedSummaries *EpochCounts `json:"evaluated_summaries,omitempty"`
	// FirstCountedEpoch is the first that this release has evaluated. The previous one stores neither of those counts.
	FirstCountedEpoch traffic.Epoch `json:"first_counted_epoch,omitempty"`
	Scan              MinuteScan    `json:"scan,omitzero"`
}

// Resolution is why an alert stopped firing.
type Resolution string

// The resolutions. Only Cleared says anything about the traffic.
const (
	Cleared     Resolution = "cleared"
	RuleChanged Resolution = "rule_changed"
	// ScopeRemoved means that the rule's edge, or the last edge of its region or fleet, was removed.
	ScopeRemoved Resolution = "scope_removed"
	// KeyRemoved means that the customer map has lacked the key for removedKeyTimeout.
	KeyRemoved Resolution = "key_removed"
	// Displaced means that a key with a higher rate took the last of the rule's slots.
	Displaced Resolution = "displaced"
	// Notified ends a late alert, after lateAlertDuration.
	Notified Resolution = "notified"
)

// Alert is one key that passed one rule's threshold.
type Alert struct {
	Rule string `json:"rule"`
	Key  string `json:"key"`
	// KeyName is query.Result.Name.
	KeyName   string            `json:"key_name,omitempty"`
	Direction traffic.Direction `json:"direction"`
	Region    string            `json:"region,omitempty"`
	Edge      string            `json:"edge,omitempty"`
	// Filters are those of the rule.
	Filters map[traffic.Dimension]string `json:"filters,omitempty"`
	// Labels identify the alert to Alertmanager.
	Labels map[string]string `json:"labels"`
	// Since is the start of the first epoch or window in which the key was past the threshold.
	Since time.Time `json:"since"`
	// FiredEpoch is the epoch whose count or window fired the alert. It is 0 if an earlier release has written the alert.
	FiredEpoch traffic.Epoch `json:"fired_epoch,omitempty"`
	// NoticedAt is set in a late alert, which describes an epoch before the newest. It is when that was evaluated, and then when it was first delivered.
	NoticedAt time.Time `json:"noticed_at,omitzero"`
	// IsMinuteMean is set in a late alert whose rates are the means of the minute that begins with Epoch.
	IsMinuteMean bool `json:"minute_mean,omitempty"`
	// ResolvedAt and Resolution are zero while the alert fires.
	ResolvedAt time.Time  `json:"resolved_at,omitzero"`
	Resolution Resolution `json:"resolution,omitempty"`
	// ID identifies the firing. It and Evidence are kept in History, and added to the alerts that are read or delivered.
	ID       string             `json:"id,omitempty"`
	Evidence *evidence.Evidence `json:"evidence,omitempty"`

	// The fields below are from the last epoch that was evaluated. Rates are in Unit.

	Epoch traffic.Epoch `json:"epoch"`
	Unit  Unit          `json:"unit"`
	Thresholds
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
	// Uncounted is the part of Upper that stands for lost or ambiguous packets.
	Uncounted float64 `json:"uncounted,omitempty"`
	// SplitLoss and SplitExcess are as in query.Result. The stored bounds leave them out; see widenBounds.
	SplitLoss   float64 `json:"split_loss,omitempty"`
	SplitExcess float64 `json:"split_excess,omitempty"`
	Partial     bool    `json:"partial"`
	// IsRateUnknown is set if no edge was covered. The three rates are then 0, and say nothing.
	IsRateUnknown bool `json:"rate_unknown,omitempty"`

	// WindowStart and WindowEnd are set while the rates are provisional: they count only that
	// time, and only the edges on which the key has risen. WindowEdges has the largest of those first.
	WindowStart time.Time `json:"window_start,omitzero"`
	WindowEnd   time.Time `json:"window_end,omitzero"`
	WindowEdges []string  `json:"window_edges,omitempty"`
	// RiseEpoch is the last epoch in which a window was found over the threshold. Only a later one can clear the alert.
	RiseEpoch traffic.Epoch `json:"rise_epoch,omitempty"`

	// LossEdges is set in an alert about lost packets. It has the edges that have lost the most.
	LossEdges []string `json:"loss_edges,omitempty"`

	// MissingRates holds, for each edge that was missing in MissingRatesEpoch, its estimated rate
	// of Key when it last reported while the alert fired. It omits rates of 0. Until the epoch
	// after RiseEpoch, it also holds the rates of the window's edges.
	MissingRates      map[string]float64 `json:"missing_rates,omitempty"`
	MissingRatesEpoch traffic.Epoch      `json:"missing_rates_epoch,omitempty"`
	// Base has the alert's rates in MissingRatesEpoch, while Epoch is ahead of that.
	Base *BaseRates `json:"base,omitempty"`
	// Quiet is set while the key's estimate has been far under ClearBelow in consecutive epochs.
	Quiet *QuietRun `json:"quiet,omitempty"`

	// windowRate caches the result of computeRankedRate.
	windowRate float64
	// isDuplicate is set in a result of listDuplicates, whose ID is that of the firing that it repeats.
	isDuplicate bool
}

// IsFiring reports whether the alert is unresolved.
func (a Alert) IsFiring() bool { return a.ResolvedAt.IsZero() }

// IsLate reports whether the alert describes an epoch whose summaries arrived late.
func (a Alert) IsLate() bool { return !a.NoticedAt.IsZero() }

// findIndex returns the positions of the named rule's alerts.
func (s *State) findIndex(ruleName string) *ruleIndex {
	if s.indexes == nil {
		s.indexes = map[string]*ruleIndex{}
		for position := range s.Alerts {
			s.indexAlert(position)
		}
	}
	if s.indexes[ruleName] == nil {
		s.indexes[ruleName] = &ruleIndex{byKey: map[string][]int{}}
	}
	return s.indexes[ruleName]
}

func (s *State) indexAlert(position int) {
	index, key := s.findIndex(s.Alerts[position].Rule), s.Alerts[position].Key
	index.positions, index.byKey[key] = append(index.positions, position), append(index.byKey[key], position)
}

// listFiring returns copies of the alerts that the named rule fires. They share their maps with s.
func (s *State) listFiring(ruleName string) (firing []Alert) {
	for _, position := range s.findIndex(ruleName).positions {
		if s.Alerts[position].IsFiring() {
			firing = append(firing, s.Alerts[position])
		}
	}
	return firing
}

// findAlert returns the index of the alert with the labels of alert, or -1.
func (s *State) findAlert(alert Alert) int {
	for _, position := range s.findIndex(alert.Rule).byKey[alert.Key] {
		if maps.Equal(s.Alerts[position].Labels, alert.Labels) {
			return position
		}
	}
	return -1
}

// replaceAlert stores alert in place of the one with the same labels. finishChange moves it to the end.
func (s *State) replaceAlert(alert Alert) {
	position := s.findAlert(alert)
	if position < 0 {
		position, s.Alerts = len(s.Alerts), append(s.Alerts, alert)
		s.indexAlert(position)
	}
	s.Alerts[position], s.transitions = alert, append(s.transitions, position)
	if alert.IsFiring() {
		s.markUnsent(alert)
	}
}

// finishChange restores the order of Alerts, and discards their positions.
func (s *State) finishChange() {
	lastTransitions := map[int]int{}
	for sequence, position := range s.transitions {
		lastTransitions[position] = sequence
	}
	ordered := make([]Alert, 0, len(s.Alerts))
	for position, alert := range s.Alerts {
		if _, isMoved := lastTransitions[position]; !isMoved {
			ordered = append(ordered, alert)
		}
	}
	for sequence, position := range s.transitions {
		if lastTransitions[position] == sequence {
			ordered = append(ordered, s.Alerts[position])
		}
	}
	s.Alerts, s.indexes, s.transitions = ordered, nil, nil
}

// resolveAlert ends alert at the end of epoch, or of the alert's own epoch if that is later.
func (s *State) resolveAlert(alert Alert, resolution Resolution, epoch traffic.Epoch) {
	alert.Resolution = resolution
	alert.ResolvedAt = max(epoch, alert.Epoch).End()
	s.replaceAlert(alert)
}

// replaceConfig resolves the alerts of each rule that is removed, or that now watches something else.
func (s *State) replaceConfig(config Config, now time.Time) {
	for _, old := range s.Rules {
		if !slices.ContainsFunc(config.Rules, func(rule Rule) bool { return old.isSameSubject(rule) && rule.Thresholds == old.Thresholds }) {
			delete(s.Runs, old.Name)
		}
		if index := slices.IndexFunc(config.Rules, old.isSameSubject); index >= 0 {
			if evaluation, exists := s.Evaluations[old.Name]; exists && config.Rules[index].Above < old.Above {
				evaluation.Scan.LoweredEpoch = evaluation.Epoch + 1
				s.Evaluations[old.Name] = evaluation
			}
			continue
		}
		for _, alert := range s.listFiring(old.Name) {
			s.resolveAlert(alert, RuleChanged, s.Evaluations[old.Name].Epoch)
		}
		delete(s.Evaluations, old.Name)
	}
	s.Config, s.ConfiguredAt = config, now
	s.ConfigVersion++
}
