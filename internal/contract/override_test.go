package contract

import (
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFirstMatchingOverrideReplacesOnlyItsFields(t *testing.T) {
	c := Default()
	c.Overrides = []Override{
		{Labels: traffic.Labels{"tier": "embedded", "owner": "acme"}, Edge: TargetOverride{RelativeError: new(0.0)}},
		{Labels: traffic.Labels{"tier": "embedded"}, Region: TargetOverride{MinShare: new(0.01), ByteError: new(0.3)}},
	}
	if err := c.Validate(); err != nil || !c.HasByteTarget() {
		t.Fatalf("Validate() = %v and HasByteTarget() = %t, expected nil and true", err, c.HasByteTarget())
	}
	for _, test := range []struct {
		labels   traffic.Labels
		expected RegionTargets
	}{
		{nil, RegionTargets{c.Region, c.Edge, 0}},
		{traffic.Labels{"owner": "acme"}, RegionTargets{c.Region, c.Edge, 0}},
		{traffic.Labels{"tier": "embedded", "owner": "acme"}, RegionTargets{c.Region, Target{0, c.Edge.MinShare, c.Edge.MinPackets, 0}, 1}},
		{traffic.Labels{"tier": "embedded", "owner": "other"}, RegionTargets{Target{c.Region.RelativeError, 0.01, c.Region.MinPackets, 0.3}, c.Edge, 2}},
	} {
		if actual := c.SelectTargets(test.labels); actual != test.expected {
			t.Errorf("SelectTargets(%v) = %+v, expected %+v", test.labels, actual, test.expected)
		}
	}
}

func TestFourthVersionKeysAreValidatedAndNamed(t *testing.T) {
	embedded := traffic.Labels{"tier": "embedded"}
	for expected, edit := range map[string]func(*Contract){
		"fleet.byte_error is 2":      func(c *Contract) { c.Fleet.ByteError = 2 },
		"edge.min_packets is 0":      func(c *Contract) { c.Edge = Target{ByteError: 0.1} },
		"watches[0].byte_error is 3": func(c *Contract) { c.Watches = []Watch{{Dimension: traffic.Customer, Key: "a", ByteError: 3}} },
		"budgets.byte_price is -2":   func(c *Contract) { c.Budgets.BytePrice = new(-2.0) },
		"labels: there is none":      func(c *Contract) { c.Overrides = []Override{{}} },
		"tier has an empty value":    func(c *Contract) { c.Overrides = []Override{{Labels: traffic.Labels{"tier": ""}}} },
		`label name "Tier"`:          func(c *Contract) { c.Overrides = []Override{{Labels: traffic.Labels{"Tier": "a"}}} },
		"overrides[0] matches every": func(c *Contract) { c.Overrides = []Override{{Labels: embedded}, {Labels: embedded}} },
		"overrides[0].edge.min_share": func(c *Contract) {
			c.Overrides = []Override{{Labels: embedded, Edge: TargetOverride{MinShare: new(2.0)}}}
		},
	} {
		c := Default()
		edit(&c)
		if err := c.Validate(); err == nil || !strings.Contains(err.Error(), expected) || c.FindFourthVersionKey() == "" {
			t.Errorf("Validate() = %v and FindFourthVersionKey() = %q, expected %q and a key", err, c.FindFourthVersionKey(), expected)
		}
	}
	if key := Default().FindFourthVersionKey(); key != "" {
		t.Errorf("the default contract needs feature version 4 for %s", key)
	}
}
