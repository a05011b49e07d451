package alert

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// State orders the changes of Config, and the catalog carries the newest to every shard. The catalog's is therefore
// newer only after a recovery of the first shard has regained it.

// DescribeRules returns the stored configuration, with the secrets of its URLs.
func (m *Manager) DescribeRules(ctx context.Context) (catalog.AlertRules, error) {
	state, _, err := m.loadState(ctx)
	if err != nil {
		return catalog.AlertRules{}, err
	}
	encoded, err := json.Marshal(state.Config)
	return catalog.AlertRules{Version: state.ConfigVersion, ConfiguredAt: state.ConfiguredAt, Config: encoded}, err
}

// regainRules gives state the catalog's configuration if that is newer.
func (m *Manager) regainRules(state *State) error {
	if m.Cluster == nil {
		return nil
	}
	published := m.Cluster.ReadCatalog().AlertRules()
	if published.Version <= state.ConfigVersion {
		return nil
	}
	var config Config
	if err := json.Unmarshal(published.Config, &config); err != nil {
		return fmt.Errorf("decode version %d of the alert rules in the catalog: %w", published.Version, err)
	}
	state.replaceConfig(config, published.ConfiguredAt)
	state.finishChange()
	state.ConfigVersion = published.Version
	// A regained rule has applied since ConfiguredAt at the latest, so it evaluates the epochs of the outage late.
	for _, rule := range state.Rules {
		if _, exists := state.Evaluations[rule.Name]; !exists && !published.ConfiguredAt.IsZero() {
			state.Evaluations[rule.Name] = Evaluation{FirstEpoch: traffic.EpochAt(published.ConfiguredAt) + 1}
		}
	}
	return nil
}
