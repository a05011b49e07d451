package catalog

import (
	"encoding/json"
	"time"
)

// AlertRules is the configuration of alerting. Every shard copies it, so that a recovery of the first shard regains it.
// It needs feature version 4.
type AlertRules struct {
	// Version counts the changes of Config, and is 0 before the first.
	Version      uint64    `json:"version"`
	ConfiguredAt time.Time `json:"configured_at,omitzero"`
	// Config is an alert.Config.
	Config json.RawMessage `json:"config,omitempty"`
}

// AlertRules returns the newest configuration of alerting that the first shard has published.
func (c *Catalog) AlertRules() AlertRules {
	if c.alertRules == nil {
		return AlertRules{}
	}
	return *c.alertRules
}

// PrepareAlertRules returns the change that publishes rules, unless the catalog has them or newer ones, or cannot hold any yet.
func (c *Catalog) PrepareAlertRules(rules AlertRules) Change {
	published := c.AlertRules()
	// A restored copy can have given its own rules the version of those that it has regained since.
	isNewer := rules.Version > published.Version || rules.Version == published.Version && !rules.ConfiguredAt.Equal(published.ConfiguredAt)
	if !isNewer || c.FeatureVersion() < FourthFeatureVersion {
		return Change{}
	}
	return Change{AlertRules: &rules}
}
