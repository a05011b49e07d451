package alert_test

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRegainedRuleEvaluatesTheEpochsSinceItWasConfigured(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.dependencies.Rules.ConfiguredAt = c.firstEpoch.Start()

	// The first shard starts empty. The flood of epoch 0 precedes the rule, and that of epoch 3 is in the outage.
	calm, flood := newEdgeEpoch(0), newEdgeEpoch(500)
	c.epochs = []epochData{flood, calm, calm, flood, calm}
	c.stepEach(calm, calm, calm, calm, calm, calm)
	c.expectLateAlert(3, 3)
}

func TestChangeOfTheRulesWritesOnlyTheCatalog(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	if c.Records.Version != 0 || c.dependencies.Rules.Version != 1 || len(c.loadState().Rules) != 1 {
		t.Errorf("the store has version %d, the catalog %+v and the state %+v; expected the rule in the catalog", c.Records.Version, c.dependencies.Rules, c.loadState())
	}
}

func TestUpgradeSplitsTheStateAndChangesNoAlert(t *testing.T) {
	other := portRule
	other.Name, other.Key = "Other", "53"
	c := newClusterOfVersion(t, alert.Config{Rules: []alert.Rule{portRule, other}}, catalog.ThirdFeatureVersion)
	c.stepEach(newEdgeEpoch(0, 500), newEdgeEpoch(0, missing))
	expected := c.loadState()
	if len(c.Records.Parts) != 0 || len(c.listFiring()) != 2 || !bytes.Contains(c.Records.Head, []byte(`"missing_rates_epoch"`)) {
		t.Fatalf("the records are %s and %s, expected two alerts in the form of earlier releases", c.Records.Head, c.Records.Parts)
	}
	c.dependencies.FeatureVersion = catalog.FourthFeatureVersion
	leader := c.newManager(c)
	leader.Feed = c
	testkit.RequireNoError(t, leader.Step(t.Context(), time.Now()))
	testkit.RequireNoError(t, leader.MigrateRules(t.Context()))
	if actual := c.loadState(); !reflect.DeepEqual(actual, expected) || c.dependencies.Rules.Version != expected.ConfigVersion {
		t.Errorf("the state is %+v and the catalog has %+v, expected %+v", actual, c.dependencies.Rules, expected)
	}
	if actual := slices.Sorted(maps.Keys(c.Records.Parts)); !slices.Equal(actual, []string{"config", "feed", "rule/Flood", "rule/Other"}) {
		t.Errorf("the parts are %q, expected one for each rule", actual)
	}
	if c.stepEach(newEdgeEpoch(0, missing)); len(c.listFiring()) != 2 {
		t.Errorf("the alerts are %+v, expected that the missing edge keeps both firing", c.loadState().Alerts)
	}
}
