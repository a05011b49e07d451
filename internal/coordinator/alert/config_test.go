package alert_test

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A pushed table refuses such a key, so its alert could not clear.
func TestKeyThatIsWiderThanItsFilterGetsATable(t *testing.T) {
	for key, isExpected := range map[string]bool{"10.0.0.0/8": true, "10.1.0.0/16": false, "10.1.2.0/24": false} {
		f := newDetectorFleet(t, 0, 0, 0)
		schema := f.roster.NewestSchema()
		schema.Sketch, schema.Dimensions = traffic.SketchKeyed, traffic.DefaultDimensions()
		testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
		rule := portRule
		rule.Dimension, rule.Key, rule.Filters = traffic.SrcPrefix, key, map[traffic.Dimension]string{traffic.SrcPrefix: "10.1.0.0/16"}
		f.configure(alert.Config{Rules: []alert.Rule{rule}})
		f.replaceLeader()
		if quantum := f.manager.StandingQueries().GetQueries()[0].GetTableQuantum(); quantum > 0 != isExpected {
			t.Errorf("key %s has a table with the quantum %g, expected a table: %t", key, quantum, isExpected)
		}
	}
}
