package alert

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/httpurl"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxEvaluationAge is how long after the end of its last epoch any rule has an error.
const maxEvaluationAge = 40 * time.Second

// State is what the API shows of alerting.
type State struct {
	Config
	// ConfigVersion is the number of changes of Config, and ConfiguredAt the time of the last, if that is known.
	ConfigVersion uint64    `json:"config_version,omitempty"`
	ConfiguredAt  time.Time `json:"configured_at,omitzero"`
	// Evaluations has an entry for each rule that was evaluated, by name.
	Evaluations map[string]Evaluation `json:"evaluations"`
	// Alerts are firing or recently resolved, and ordered by the time of their last transition.
	Alerts []Alert `json:"alerts"`
	// DeliveryError is why the last delivery to some Alertmanager failed.
	DeliveryError string `json:"delivery_error,omitempty"`
}

// Evaluation is the last attempt to evaluate a rule.
type Evaluation struct {
	// Epoch is the last epoch that was evaluated, and FirstEpoch the first to which the rule applies.
	Epoch      traffic.Epoch `json:"epoch"`
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	Error      string        `json:"error,omitempty"`
	// SkippedEpoch is the last that was found too old to be evaluated. It is set for lateAlertDuration from SkippedAt.
	SkippedEpoch traffic.Epoch `json:"skipped_epoch,omitempty"`
	SkippedAt    time.Time     `json:"skipped_at,omitzero"`
	// SplitEpoch is the last late one in which a split prefix may have hidden an alert. It is set for lateAlertDuration from SplitAt.
	SplitEpoch traffic.Epoch `json:"split_epoch,omitempty"`
	SplitAt    time.Time     `json:"split_at,omitzero"`
}

// describe omits the secrets of URLs. It gives an error to each rule that is behind for any cause, since a Step that fails stores none.
func (s *storedState) describe(now time.Time) State {
	described := State{
		Config: s.cloneConfig(), ConfigVersion: s.ConfigVersion, ConfiguredAt: s.ConfiguredAt,
		Evaluations: map[string]Evaluation{}, Alerts: append([]Alert{}, s.Alerts...), DeliveryError: s.DeliveryError,
	}
	for index, text := range s.Alertmanagers {
		described.Alertmanagers[index] = httpurl.Redact(text)
	}
	for _, rule := range s.Rules {
		evaluation := s.Evaluations[rule.Name].Evaluation
		since := evaluation.Epoch.End()
		if evaluation.Epoch == 0 {
			since = s.ConfiguredAt
		}
		if evaluation.Error == "" && !since.IsZero() && now.Sub(since) > maxEvaluationAge {
			evaluation.Error = fmt.Sprintf("the rule has evaluated no epoch since %s; see the log of the first shard's leader", since.UTC().Format(time.RFC3339))
		}
		if evaluation != (Evaluation{}) {
			described.Evaluations[rule.Name] = evaluation
		}
	}
	return described
}
