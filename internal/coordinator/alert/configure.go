package alert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The catalog orders the changes of the rules, and every read of the state applies the newest. The state
// keeps a copy, to resolve the alerts of changed rules. Before feature version 4 that copy is the only one.

// RuleLog commits changes of the rules.
type RuleLog interface {
	// SendChange calls Manager.ApplyConfig on a member of the first shard.
	SendChange(ctx context.Context, change ConfigChange) error
	// CommitRules gives prepare the catalog's newest rules, and commits its result if that has a higher version.
	CommitRules(ctx context.Context, prepare func(catalog.AlertRules) (catalog.AlertRules, error)) error
}

// ConfigChange is a valid and normalized configuration.
type ConfigChange struct {
	Config Config
	// ReadVersion is the ConfigVersion when the call began, and BaseVersion the newest that its client permits.
	ReadVersion, BaseVersion uint64
}

// Configure replaces the configuration. An invalid one is query.ErrBadRequest.
func (m *Manager) Configure(ctx context.Context, config Config) error {
	config, err := m.normalizeConfig(config)
	if err != nil {
		return err
	}
	for _, rule := range config.Rules {
		if err := m.Cluster.ReadCatalog().CheckScope(rule.Layer, strings.Split(rule.Region, ","), rule.Edge); err != nil {
			return query.NewBadRequest("rule %q: %v", rule.Name, err)
		}
	}
	state, err := m.loadState(ctx)
	if err != nil {
		return err
	}
	return m.RuleLog.SendChange(ctx, ConfigChange{Config: config, ReadVersion: state.ConfigVersion, BaseVersion: api.FindBaseVersion(ctx)})
}

// normalizeConfig returns a copy of a valid c whose keys and filters have their canonical form.
func (m *Manager) normalizeConfig(c Config) (Config, error) {
	if err := c.Validate(); err != nil {
		return c, fmt.Errorf("%w: %w", query.ErrBadRequest, err)
	}
	c = c.cloneConfig()
	for index, rule := range c.Rules {
		c.Rules[index], _ = rule.normalizeEntries() // Validate has reported any error.
		c.Rules[index].Key = query.NormalizeKey(rule.Dimension, rule.Key)
		c.Rules[index].Filters = query.NormalizeFilters(rule.Filters)
	}
	return c, cmp.Or(m.checkBaselineSources(c), m.checkFlowRules(c))
}

// ApplyConfig commits change. One that another has overtaken counts as the earlier call, so a slow call never undoes a later one.
func (m *Manager) ApplyConfig(ctx context.Context, change ConfigChange) error {
	var conflict error
	apply := func(state *storedState) {
		switch {
		case state.ConfigVersion != change.ReadVersion || change.Config.isEqual(state.Config):
		case state.ConfigVersion > change.BaseVersion:
			conflict = fmt.Errorf("%w: another call changed the alerts during this one; check the result, and repeat the call if necessary", errortype.ErrConflict)
		default:
			state.replaceConfig(change.Config, m.ReadClock().UTC())
		}
	}
	if m.Cluster.ReadCatalog().FeatureVersion() < catalog.FourthFeatureVersion {
		err := m.commitChange(ctx, apply)
		return cmp.Or(err, conflict)
	}
	return m.commitRules(ctx, func(state *storedState) error {
		apply(state)
		return conflict
	})
}

// MigrateRules adds to the catalog the rules that were set before feature version 4.
func (m *Manager) MigrateRules(ctx context.Context) error {
	current, state := m.Cluster.ReadCatalog(), m.published.Load()
	if state == nil || state.ConfigVersion <= current.AlertRules().Version || current.FeatureVersion() < catalog.FourthFeatureVersion {
		return nil
	}
	return m.commitRules(ctx, func(*storedState) error { return nil })
}

// commitRules commits the rules that change leaves in a state with the newest ones.
func (m *Manager) commitRules(ctx context.Context, change func(*storedState) error) error {
	records, err := m.Store.LoadAlerts(ctx)
	if err != nil {
		return err
	}
	return m.RuleLog.CommitRules(ctx, func(newest catalog.AlertRules) (catalog.AlertRules, error) {
		state, err := decodeState(records, &m.configs)
		if err != nil {
			return newest, err
		}
		if err := cmp.Or(state.adoptRules(newest), change(state)); err != nil {
			return newest, err
		}
		encoded, err := json.Marshal(state.Config)
		return catalog.AlertRules{Version: state.ConfigVersion, ConfiguredAt: state.ConfiguredAt, Config: encoded}, err
	})
}

// adoptRules applies the catalog's rules unless s has them or newer ones. Other rules of the same
// version were set while the feature version rose, and count as the earlier change.
func (s *storedState) adoptRules(rules catalog.AlertRules) error {
	if rules.Version == 0 || rules.Version < s.ConfigVersion || rules.Version == s.ConfigVersion && rules.ConfiguredAt.Equal(s.ConfiguredAt) {
		return nil
	}
	config, err := DecodeRules(rules)
	if err != nil {
		return err
	}
	s.replaceConfig(config, rules.ConfiguredAt)
	s.finishChange()
	s.ConfigVersion = rules.Version
	// A new rule applies from ConfiguredAt, so after an outage it evaluates the epochs since then late.
	for _, rule := range s.Rules {
		if _, exists := s.Evaluations[rule.Name]; !exists && !rules.ConfiguredAt.IsZero() {
			s.Evaluations[rule.Name] = ruleProgress{Evaluation: Evaluation{FirstEpoch: traffic.EpochAt(rules.ConfiguredAt) + 1}}
		}
	}
	return nil
}

// catalogConfigs caches the result of DecodeRules.
var catalogConfigs configCache

// DecodeRules returns the configuration in the catalog. The caller must not modify the maps of its rules.
func DecodeRules(rules catalog.AlertRules) (Config, error) {
	if rules.Version == 0 {
		return Config{}, nil
	}
	config, err := catalogConfigs.decodeConfig(rules.Config)
	if err != nil {
		return config, fmt.Errorf("decode version %d of the alert rules in the catalog: %w", rules.Version, err)
	}
	return config.cloneConfig(), nil
}

// ListNamedEdges returns the names of the edges that are the scope of one of rules.
func ListNamedEdges(rules catalog.AlertRules) map[string]bool {
	config, _ := DecodeRules(rules) // The evaluation reports an error.
	names := map[string]bool{}
	for _, rule := range config.Rules {
		if rule.Edge != "" {
			names[rule.Edge] = true
		}
	}
	return names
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
