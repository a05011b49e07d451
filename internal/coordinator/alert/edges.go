package alert

import (
	"encoding/json"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// ListNamedEdges returns the names of the edges that are the scope of one of the published rules.
func ListNamedEdges(published catalog.AlertRules) map[string]bool {
	var config Config
	_ = json.Unmarshal(published.Config, &config) // The Config of version 0 is empty, and has no rules.
	names := map[string]bool{}
	for _, rule := range config.Rules {
		if rule.Edge != "" {
			names[rule.Edge] = true
		}
	}
	return names
}
