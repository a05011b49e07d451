package alert

import (
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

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
	// HandedOver ends an alert of a Fallback, once the first shard has evaluated its epochs.
	HandedOver Resolution = "handed_over"
	// Notified ends a late alert, after lateAlertDuration.
	Notified Resolution = "notified"
)

// isOwed reports whether an Alertmanager that has missed a firing with this end still needs it.
func (r Resolution) isOwed() bool { return r != RuleChanged && r != Displaced && r != HandedOver }

// Alert is one key that passed one rule's threshold.
type Alert struct {
	Rule string `json:"rule"`
	Key  string `json:"key"`
	// Group is the region or the label's value, if the rule has By.
	Group string `json:"group,omitempty"`
	// KeyName is query.Result.Name.
	KeyName   string            `json:"key_name,omitempty"`
	Direction traffic.Direction `json:"direction"`
	Layer     traffic.Layer     `json:"layer,omitempty"`
	Region    string            `json:"region,omitempty"`
	Edge      string            `json:"edge,omitempty"`
	// Timing is set if the rates are means of flows over the rule's For.
	query.Timing
	// Filters are those of the rule, without the interfaces that have had no traffic.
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
	// Baseline is set if the rule has BaselineFactor.
	Baseline *Baseline `json:"baseline,omitempty"`
	Estimate float64   `json:"estimate"`
	Lower    float64   `json:"lower"`
	Upper    float64   `json:"upper"`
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
	MissingRates map[string]float64 `json:"missing_rates,omitempty"`

	tracking `json:"-"`
}

// tracking is the part of an Alert that only the evaluation and the delivery read.
type tracking struct {
	// Sequence orders the last transitions of all alerts.
	Sequence          uint64        `json:"sequence,omitempty"`
	MissingRatesEpoch traffic.Epoch `json:"missing_rates_epoch,omitempty"`
	// Base has the alert's rates in MissingRatesEpoch, while Epoch is ahead of that.
	Base *BaseRates `json:"base,omitempty"`
	// UnprovedEdges have, in MissingRates, the most that they can have carried, although another edge may have carried it.
	UnprovedEdges []string `json:"unproved_edges,omitempty"`
	// FlowRates has, in a layer of flows, the rate of each edge of MissingRates in an epoch that it lacks.
	FlowRates map[string]float64 `json:"flow_rates,omitempty"`
	// PartialBaselineEpoch is Baseline.partialEpoch.
	PartialBaselineEpoch traffic.Epoch `json:"partial_baseline_epoch,omitempty"`
	// Quiet is set while the key's estimate has been far under ClearBelow in consecutive epochs.
	Quiet *QuietRun `json:"quiet,omitempty"`

	// windowRate caches the result of computeRankedRate.
	windowRate float64
	// isDuplicate is set in a result of listDuplicates, whose ID is that of the firing that it repeats.
	isDuplicate bool
}

// FormatSubject returns Key, after Group if there is one. It is unique among the keys of one rule.
func (a Alert) FormatSubject() string {
	if a.Group == "" {
		return a.Key
	}
	return a.Group + traffic.FieldSeparator + a.Key
}

// FormatGroup returns " in GROUP", or "" without a group.
func (a Alert) FormatGroup() string {
	if a.Group == "" {
		return ""
	}
	return " in " + a.Group
}

// IsFiring reports whether the alert is unresolved.
func (a Alert) IsFiring() bool { return a.ResolvedAt.IsZero() }

// IsLate reports whether the alert describes an epoch whose summaries arrived late.
func (a Alert) IsLate() bool { return !a.NoticedAt.IsZero() }
