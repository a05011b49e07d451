// Package alert evaluates threshold rules against answers, and delivers the alerts to
// Alertmanager. An alert fires or clears only if a bound is past its threshold, with an
// allowance for the edges that the answer lacks.
package alert

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/httpurl"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	maxRuleCount         = 64
	maxAlertmanagerCount = 8
	maxLabelCount        = 16
	maxTextBytes         = 512
	minWindow            = time.Second
	maxFor               = 24 * time.Hour
	// Within these limits, the quanta that follow from a threshold, and their squares, are normal numbers.
	minThreshold, maxThreshold = 1e-6, 1e30
)

var labelNamePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9_]{0,63}$`)

// Config is the alert configuration of a cluster.
type Config struct {
	// Alertmanagers are base URLs, which may hold a user, a password and a query. Each receives every alert.
	Alertmanagers []string `json:"alertmanagers" yaml:"alertmanagers"`
	Rules         []Rule   `json:"rules"         yaml:"rules"`
}

// Unit is the unit of a rule's thresholds.
type Unit string

// The units.
const (
	PacketsPerSecond Unit = "packets/s"
	BitsPerSecond    Unit = "bit/s"
)

// Duration is a time.Duration that is encoded as text, such as "30s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a duration such as 30s", text)
	}
	*d = Duration(parsed)
	return nil
}

// Rule is a threshold on the rate of a key.
type Rule struct {
	// Name is unique, and becomes the label alertname.
	Name      string            `json:"name"      yaml:"name"`
	Dimension traffic.Dimension `json:"dimension" yaml:"dimension"`
	Direction traffic.Direction `json:"direction,omitzero" yaml:"direction,omitempty"`
	// Key is empty for a rule on any key of Dimension.
	Key string `json:"key,omitempty" yaml:"key"`
	// Filters is as in query.Request.
	Filters map[traffic.Dimension]string `json:"filters,omitempty" yaml:"filters,omitempty"`
	// Window is the sliding time over which the rate is taken. Zero selects the epoch.
	Window Duration `json:"window,omitzero" yaml:"window,omitempty"`
	// For is how long a key must be past the threshold before it fires.
	For Duration `json:"for,omitzero" yaml:"for,omitempty"`
	// MatchLabels narrows the scope to the regions, edges and interfaces with those labels.
	MatchLabels traffic.LabelFilter `json:"match_labels,omitempty" yaml:"match_labels,omitempty"`
	// Layer is the fleet of which the scope is a part.
	Layer traffic.Layer `json:"layer,omitempty" yaml:"layer,omitempty"`
	// Region, which may list several with commas, or Edge narrows the scope from the fleet.
	Region     string `json:"region,omitempty" yaml:"region"`
	Edge       string `json:"edge,omitempty"   yaml:"edge"`
	Unit       Unit   `json:"unit"             yaml:"unit"`
	Thresholds `yaml:",inline"`
	Labels     map[string]string `json:"labels,omitempty" yaml:"labels"`
	// By is "region" or "label.NAME". The rule then applies to each of its values, a group, by itself.
	By string `json:"by,omitempty" yaml:"by,omitempty"`
	// KeyThresholds replaces Above for some keys, and Except lists those that never fire. See keys.go.
	KeyThresholds map[string]float64 `json:"thresholds,omitempty" yaml:"thresholds,omitempty"`
	Except        []string           `json:"except,omitempty"     yaml:"except,omitempty"`
	// PrefixLength and IPv6PrefixLength are as in query.Request.
	PrefixLength     int `json:"prefix_length,omitempty"      yaml:"prefix_length,omitempty"`
	IPv6PrefixLength int `json:"ipv6_prefix_length,omitempty" yaml:"ipv6_prefix_length,omitempty"`
	// BaselineFactor raises each key's threshold to that multiple of its usual rate. See baselines.go.
	BaselineFactor float64 `json:"baseline_factor,omitempty" yaml:"baseline_factor,omitempty"`
	// Announce lets package mitigation announce the proved filter rules of this rule's alerts.
	Announce bool `json:"announce,omitempty" yaml:"announce,omitempty"`

	// group is set by selectGroup, isListedOnly by completeAbove, and baselines, by subject, in an evaluator.
	baselines    map[string]Baseline
	group        string
	isListedOnly bool
}

// Thresholds has exactly one of Above and Below set. The values are rates.
type Thresholds struct {
	Above float64 `json:"above,omitempty" yaml:"above"`
	// ClearBelow is at most Above. In a Rule, zero selects Above.
	ClearBelow float64 `json:"clear_below,omitempty" yaml:"clear_below"`
	Below      float64 `json:"below,omitempty"       yaml:"below"`
	// ClearAbove is at least Below. In a Rule, zero selects Below.
	ClearAbove float64 `json:"clear_above,omitempty" yaml:"clear_above"`
}

// IsBelow reports whether a low rate, not a high one, fires an alert.
func (t Thresholds) IsBelow() bool { return t.Below != 0 }

func (t Thresholds) applyDefaults() Thresholds {
	t.ClearBelow = cmp.Or(t.ClearBelow, t.Above)
	t.ClearAbove = cmp.Or(t.ClearAbove, t.Below)
	return t
}

func (t Thresholds) validateThresholds() error {
	isPositive := func(value float64) bool { return value > 0 && !math.IsInf(value, 0) }
	t = t.applyDefaults()
	switch {
	case (t.Above != 0 || t.ClearBelow != 0) && (t.Below != 0 || t.ClearAbove != 0):
		return errors.New("a rule has either above and clear_below, or below and clear_above")
	case !t.IsBelow() && !isPositive(t.Above):
		return fmt.Errorf("above is %g, not a positive number; a rule needs above or below", t.Above)
	case t.IsBelow() && !isPositive(t.Below):
		return fmt.Errorf("below is %g, not a positive number", t.Below)
	case !(t.ClearBelow >= 0 && t.ClearBelow <= t.Above):
		return fmt.Errorf("clear_below is %g, outside [0, %g]", t.ClearBelow, t.Above)
	case !(t.ClearAbove >= t.Below) || math.IsInf(t.ClearAbove, 0):
		return fmt.Errorf("clear_above is %g, not a number of at least %g", t.ClearAbove, t.Below)
	case t != t.clampValues():
		return fmt.Errorf("a threshold is outside [%g, %g]", minThreshold, maxThreshold)
	}
	return nil
}

// clampValues limits each threshold that is set. An earlier release has stored any positive number.
func (t Thresholds) clampValues() Thresholds {
	for _, value := range []*float64{&t.Above, &t.ClearBelow, &t.Below, &t.ClearAbove} {
		if *value != 0 {
			*value = min(max(*value, minThreshold), maxThreshold)
		}
	}
	return t
}

// Validate names every value that is invalid.
func (c Config) Validate() error {
	if len(c.Rules) > maxRuleCount || len(c.Alertmanagers) > maxAlertmanagerCount {
		return fmt.Errorf("%d rules and %d alertmanagers exceed the limits of %d and %d", len(c.Rules), len(c.Alertmanagers), maxRuleCount, maxAlertmanagerCount)
	}
	entryCount := 0
	for _, rule := range c.Rules {
		entryCount += len(rule.KeyThresholds) + len(rule.Except)
	}
	if entryCount > maxEntryCount {
		return fmt.Errorf("the rules have %d thresholds and exceptions, over the limit of %d", entryCount, maxEntryCount)
	}
	var errs []error
	for index, text := range c.Alertmanagers {
		if _, err := httpurl.Parse(text); err != nil {
			errs = append(errs, fmt.Errorf("alertmanagers[%d] %w", index, err))
		}
	}
	isNameUsed := map[string]bool{}
	for index, rule := range c.Rules {
		err := rule.validate()
		if isNameUsed[rule.Name] {
			err = errors.New("an earlier rule has the same name")
		}
		if isNameUsed[rule.Name] = true; err != nil {
			errs = append(errs, fmt.Errorf("rules[%d] (%q): %w", index, rule.Name, err))
		}
	}
	return errors.Join(errs...)
}

func (r Rule) validate() error {
	switch {
	case r.Name == "" || !r.Dimension.IsValid():
		return errors.New("name and dimension are required")
	case max(len(r.Name), len(r.Key), len(r.Region), len(r.Edge)) > maxTextBytes || len(r.Labels) > maxLabelCount:
		return fmt.Errorf("a rule has at most %d labels, and %d bytes in each value", maxLabelCount, maxTextBytes)
	case r.Unit != PacketsPerSecond && r.Unit != BitsPerSecond:
		return fmt.Errorf("unit %q is not one of %s, %s", r.Unit, PacketsPerSecond, BitsPerSecond)
	case r.Region != "" && r.Edge != "":
		return errors.New("a rule has a region or an edge, not both")
	case r.Announce && (r.IsBelow() || r.Direction != traffic.Ingress || r.selectGroup(wildcard).HasSubset()):
		return errors.New("announce needs the signatures of ingress floods, so the rule has no below, egress, labels, interface or several regions")
	case r.IsBelow() && r.Key == "":
		return errors.New("a rule with below needs a key, since every key without traffic is below it")
	}
	if err := cmp.Or(r.validateBaseline(), r.validateKeyTable()); err != nil {
		return err
	}
	if err := cmp.Or(r.completeAbove().validateThresholds(), r.validateTimes(), r.validateFilters(), r.validateSubset()); err != nil {
		return err
	}
	unlabeled := r
	unlabeled.Labels = nil
	reserved := unlabeled.buildLabels("")
	for name, value := range r.Labels {
		if _, isReserved := reserved[name]; isReserved || name == fallbackLabel || value == "true" && (name == lateLabel || name == lossLabel) {
			return fmt.Errorf("label %q is set by sketchmon", name)
		}
		if !labelNamePattern.MatchString(name) || value == "" || len(value) > maxTextBytes {
			return fmt.Errorf("label %q needs a name that matches %s, and a value of 1 to %d bytes", name, labelNamePattern, maxTextBytes)
		}
	}
	if r.Key == "" {
		return nil
	}
	return validateKey(r.Dimension, r.Key)
}

func (r Rule) validateTimes() error {
	switch window, hold := time.Duration(r.Window), time.Duration(r.For); {
	case hold < 0 || hold > maxFor || hold%standing.SlotDuration != 0:
		return fmt.Errorf("for is %s, not a multiple of %s from 0s to %s", hold, standing.SlotDuration, maxFor)
	case window == 0:
		return nil
	case window < minWindow || window > traffic.EpochDuration || window%standing.SlotDuration != 0:
		return fmt.Errorf("window is %s, not a multiple of %s from %s to %s", window, standing.SlotDuration, minWindow, traffic.EpochDuration)
	case r.IsBelow():
		return errors.New("a rule with below has no window, since only a whole epoch has an upper bound")
	case r.isDerived():
		return fmt.Errorf("a rule on %s or %s has no window, since edges do not know those fields", traffic.SrcASN, traffic.SrcCountry)
	}
	return nil
}

func (r Rule) validateFilters() error {
	for _, field := range slices.Sorted(maps.Keys(r.Filters)) {
		text := r.Filters[field]
		if len(text) > maxTextBytes {
			return fmt.Errorf("filter %s has more than %d bytes", field, maxTextBytes)
		}
		if _, err := traffic.ParseFilter(map[traffic.Dimension]string{field: text}, (*customer.Map)(nil)); err != nil && !errors.Is(err, traffic.ErrUnknownCustomer) && field != traffic.Interface {
			return fmt.Errorf("filters: %w", err)
		}
	}
	_, _, _, err := new(r.newRequest(nil)).SplitDerived()
	return err
}

// FormatFilters returns " field=value" for each of filters.
func FormatFilters(filters map[traffic.Dimension]string) (text string) {
	for _, field := range slices.Sorted(maps.Keys(filters)) {
		text += " " + field.String() + "=" + filters[field]
	}
	return text
}
