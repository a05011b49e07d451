package alert_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each rule has the longest labels, which JSON escapes, and each epoch replaces all its alerts.
func TestStateOfTheLargestRulesFitsOneCommand(t *testing.T) {
	var rules []alert.Rule
	for index := range 7 {
		rule := portRule
		rule.Name, rule.Labels = fmt.Sprint("Large", index), map[string]string{}
		for label := range 16 {
			rule.Labels[fmt.Sprint("link", label)] = strings.Repeat("&", 512)
		}
		rules = append(rules, rule)
	}
	c := newCluster(t, alert.Config{Rules: rules})
	for epoch := range 5 {
		flood := epochData{keys: map[string]bounds{}}
		for port := range 200 {
			flood.keys[fmt.Sprint(200*epoch+port)] = bounds{200, 300}
		}
		testkit.RequireNoError(t, c.step(flood))
		byteCount := len(c.Records.Head)
		for _, part := range c.Records.Parts {
			byteCount += len(part)
		}
		if byteCount > replica.MaxCommandBytes/4 {
			t.Fatalf("after %d epochs the state has %d bytes, expected at most a quarter of %d", epoch+1, byteCount, replica.MaxCommandBytes)
		}
	}
	if actual := c.loadState().Evaluations["Large0"].Error; len(c.listFiring()) < 100 || !strings.Contains(actual, "the smaller ones do not fire") {
		t.Errorf("%d alerts fire with the error %q, expected over 100 and an error about the others", len(c.listFiring()), actual)
	}
}

func TestLongLabelFilterIsRefused(t *testing.T) {
	rule := portRule
	rule.MatchLabels = traffic.LabelFilter{"site": strings.Repeat("site,", 1000) + "site"}
	if err := (alert.Config{Rules: []alert.Rule{rule}}).Validate(); !strings.Contains(fmt.Sprint(err), "match_labels has 5009 bytes") {
		t.Errorf("Validate() = %v, expected an error about the length of match_labels", err)
	}
}

func TestRatesOfManyMissingEdgesAndAlertsAreNotStored(t *testing.T) {
	other := portRule
	other.Name = "Other"
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule, other}})
	rates, flood, outage := map[string]float64{}, epochData{edges: map[string]map[string]float64{}}, newEdgeEpoch(0)
	for port := range 900 {
		rates[fmt.Sprint(port)] = 1
	}
	for index := range 250 {
		name := fmt.Sprint("edge-", index)
		flood.edges[name], outage.missing = rates, append(outage.missing, name)
	}
	testkit.RequireNoError(t, errors.Join(c.step(flood), c.step(outage)))
	if byteCount := len(c.Records.Parts["rule/Flood"]); len(c.listFiring()) != 1800 || byteCount > 1<<20 {
		t.Errorf("%d alerts fire, and one rule has %d bytes, expected 1800 and at most 1 MiB", len(c.listFiring()), byteCount)
	}
}
