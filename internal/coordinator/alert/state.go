package alert

import (
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// storedState is the replicated state of alerting, decoded. Its JSON is that of a Records.Head without parts.
type storedState struct {
	Config
	stateHead
	feedCursor
	// Evaluations, Runs and NotifiedEpochs are indexed by a rule's name, and the last two then by key.
	Evaluations map[string]ruleProgress `json:"evaluations"`
	// Runs has the recent runs of each rule with For.
	Runs map[string]map[string][]Run `json:"runs,omitempty"`
	// NotifiedEpochs has the last epoch of each alert of the last day that was dropped from Alerts.
	NotifiedEpochs map[string]map[string]traffic.Epoch `json:"notified_epochs,omitempty"`
	// Alerts are firing or recently resolved. Outside a change, they are ordered by Sequence.
	Alerts []Alert `json:"-"`

	// loaded is what the state was decoded from. version is its version, until the state is stored.
	loaded          Records
	version         uint64
	isConfigChanged bool
	// fallbackShard is as in Manager.
	fallbackShard string
	lastSequence  uint64
	// indexes has the positions in Alerts, by rule. It is nil outside a change.
	indexes map[string]*ruleIndex
	// slotCounts caches the results of countSlots.
	slotCounts map[string]int
}

// stateHead is the part of the state that belongs to no rule.
type stateHead struct {
	// ConfigVersion, ConfiguredAt and DeliveryError are as in State.
	ConfigVersion uint64    `json:"config_version,omitempty"`
	ConfiguredAt  time.Time `json:"configured_at,omitzero"`
	DeliveryError string    `json:"delivery_error,omitempty"`
	// UnsentIDs has the firings that no Alertmanager is known to have received.
	UnsentIDs map[string]bool `json:"unsent_ids,omitempty"`
	// MissedIDs has the firings that one Alertmanager has missed and another has received, by the former's computeReceiverKey.
	MissedIDs map[string]map[string]bool `json:"missed_ids,omitempty"`
}

// ruleIndex has the positions of one rule's alerts.
type ruleIndex struct {
	positions []int
	byKey     map[string][]int
}

// ruleProgress is an Evaluation with the fields that the API omits.
type ruleProgress struct {
	Evaluation
	// SeenSummaries has, for a rule that pulls, the most summaries that its scope has had in an answer for each
	// epoch. EvaluatedSummaries omits the answers that another pull may improve. Both begin with FirstCountedEpoch.
	SeenSummaries      *EpochCounts  `json:"seen_summaries,omitempty"`
	EvaluatedSummaries *EpochCounts  `json:"evaluated_summaries,omitempty"`
	FirstCountedEpoch  traffic.Epoch `json:"first_counted_epoch,omitempty"`
	Minutes            minuteLimits  `json:"scan,omitzero"`
	// SkippedCause completes "traffic up to TIME" in the error of SkippedEpoch. It is empty for traffic that was reported too late.
	SkippedCause string `json:"skipped_cause,omitempty"`
}

// findIndex returns the positions of the named rule's alerts.
func (s *storedState) findIndex(ruleName string) *ruleIndex {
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

func (s *storedState) indexAlert(position int) {
	index, key := s.findIndex(s.Alerts[position].Rule), s.Alerts[position].FormatSubject()
	index.positions, index.byKey[key] = append(index.positions, position), append(index.byKey[key], position)
}

// listFiring returns copies of the alerts that the named rule fires. They share their maps with s.
func (s *storedState) listFiring(ruleName string) (firing []Alert) {
	for _, position := range s.findIndex(ruleName).positions {
		if s.Alerts[position].IsFiring() {
			firing = append(firing, s.Alerts[position])
		}
	}
	return firing
}

// findAlert returns the index of the alert with the labels of alert, or -1.
func (s *storedState) findAlert(alert Alert) int {
	for _, position := range s.findIndex(alert.Rule).byKey[alert.FormatSubject()] {
		if maps.Equal(s.Alerts[position].Labels, alert.Labels) {
			return position
		}
	}
	return -1
}

// replaceAlert stores alert in place of the one with the same labels. finishChange moves it to the end.
func (s *storedState) replaceAlert(alert Alert) {
	position := s.findAlert(alert)
	if position < 0 {
		position, s.Alerts = len(s.Alerts), append(s.Alerts, alert)
		s.indexAlert(position)
	}
	s.lastSequence++
	alert.Sequence = s.lastSequence
	s.Alerts[position] = alert
	if alert.IsFiring() {
		s.markUnsent(alert)
	}
}

// resolveAlert ends alert at the end of epoch, or of the alert's own epoch if that is later.
func (s *storedState) resolveAlert(alert Alert, resolution Resolution, epoch traffic.Epoch) {
	alert.Resolution = resolution
	alert.ResolvedAt = max(epoch, alert.Epoch).End()
	s.replaceAlert(alert)
}

// replaceConfig resolves the alerts of each rule that is removed, or that now watches something else.
func (s *storedState) replaceConfig(config Config, now time.Time) {
	for _, old := range s.Rules {
		index := slices.IndexFunc(config.Rules, old.isSameSubject)
		for _, alert := range s.listFiring(old.Name) {
			if index < 0 || !alert.IsLoss() && !config.Rules[index].selectGroup(alert.Group).appliesTo(alert.Key) {
				s.resolveAlert(alert, RuleChanged, s.Evaluations[old.Name].Epoch)
			}
		}
		if !slices.ContainsFunc(config.Rules, old.hasSameBaselines) {
			s.releaseBaselines(old.Name)
		}
		if index < 0 {
			delete(s.Runs, old.Name)
			delete(s.Evaluations, old.Name)
			continue
		}
		rule := config.Rules[index]
		hasOtherEntries := !maps.Equal(rule.KeyThresholds, old.KeyThresholds) || !slices.Equal(rule.Except, old.Except)
		maps.DeleteFunc(s.Runs[old.Name], func(subject string, _ []Run) bool {
			return old.findSubjectThresholds(subject) != rule.findSubjectThresholds(subject)
		})
		if progress, exists := s.Evaluations[old.Name]; exists && (rule.Above < old.Above || old.Above == 0 && rule.Above > 0 || rule.BaselineFactor < old.BaselineFactor || hasOtherEntries) {
			progress.Minutes.LoweredEpoch = progress.Epoch + 1
			s.Evaluations[old.Name] = progress
		}
	}
	s.Config, s.ConfiguredAt, s.isConfigChanged, s.Minutes.RuleIndex = config, now, true, 0
	s.ConfigVersion, s.slotCounts = s.ConfigVersion+1, nil
}
