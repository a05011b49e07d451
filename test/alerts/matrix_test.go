package alerts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file runs every shape of rule through the faults. All rules watch one flood, so the scenario is their oracle.

// The flood is on carrier. bystander is in the same scopes, and has more than the threshold in small keys that no rule watches.
const carrier, bystander = "ams-1", "ams-2"

// listShapes returns a rule for each combination of a selection of keys and a scope.
func listShapes() (rules []alert.Rule) {
	filters := map[traffic.Dimension]string{traffic.SrcPort: "123"}
	keys := map[string]func(*alert.Rule){
		"any":      func(*alert.Rule) {},
		"key":      func(r *alert.Rule) { r.Key = "443" },
		"held":     func(r *alert.Rule) { r.For = alert.Duration(traffic.EpochDuration) },
		"cidr":     func(r *alert.Rule) { r.Dimension, r.Key = traffic.SrcPrefix, "10.0.0.0/8" },
		"address":  func(r *alert.Rule) { r.Dimension = traffic.DstAddr },
		"filtered": func(r *alert.Rule) { r.Filters, r.Unit, r.Above = filters, alert.BitsPerSecond, 800*threshold },
		"length":   func(r *alert.Rule) { r.Dimension, r.Filters, r.PrefixLength = traffic.DstAddr, filters, 24 },
		"pair": func(r *alert.Rule) {
			r.Dimension, r.Above, r.KeyThresholds = traffic.DstPortSrcPrefix, 0, map[string]float64{"443+8.0.0.0/6": threshold}
			if r.By != "" {
				r.KeyThresholds = map[string]float64{map[string]string{"region": "ams", "label.continent": "europe"}[r.By] + "+443+8.0.0.0/6": threshold}
			}
		},
	}
	scopes := map[string]func(*alert.Rule){
		"fleet":        func(*alert.Rule) {},
		"region":       func(r *alert.Rule) { r.Region = "ams" },
		"regions":      func(r *alert.Rule) { r.Region = "ams,fra" },
		"region_label": func(r *alert.Rule) { r.MatchLabels = traffic.LabelFilter{"continent": "europe"} },
		"edge_label":   func(r *alert.Rule) { r.MatchLabels = traffic.LabelFilter{"role": "cache"} },
		"by_region":    func(r *alert.Rule) { r.By = "region" },
		"by_label":     func(r *alert.Rule) { r.By = "label.continent" },
	}
	for scopeName, setScope := range scopes {
		for keyName, setKeys := range keys {
			rule := newRule(scopeName+"/"+keyName, "", "")
			setScope(&rule)
			setKeys(&rule)
			rules = append(rules, rule)
		}
	}
	slices.SortFunc(rules, func(a, b alert.Rule) int { return strings.Compare(a.Name, b.Name) })
	return rules
}

func (f *fleet) setLabel(target catalog.LabelTarget, name, value string) {
	_, err := f.Admin().SetLabels(f.t.Context(), []api.LabelSet{{LabelTarget: target, Labels: traffic.Labels{name: value}}})
	testkit.RequireNoError(f.t, err)
}

// startMatrix returns a calm fleet with every shape of rule.
func startMatrix(t *testing.T) *fleet {
	f := startFleet(t, testcluster.Options{
		ShardCount: 2, Retention: 10 * time.Minute, EditProvision: func(options *provision.Options) { options.Contract.Edge.MinPackets = 50_000 },
	}, "fra-1", "sin-1", carrier, bystander)
	f.setSmallPrefixes(bystander, 20, 200)
	f.setLabel(catalog.LabelTarget{Region: "ams"}, "continent", "europe")
	f.setLabel(catalog.LabelTarget{Edge: carrier}, "role", "cache")
	f.setLabel(catalog.LabelTarget{Edge: bystander}, "role", "cache")
	f.setRules(listShapes()...)
	return f
}

// expectRules fails for each rule whose alerts that fire differ from the oracle, unless mayHaveError is set and the rule has an error.
func (f *fleet) expectRules(phase string, isFiring, isLate, mayHaveError bool) {
	f.t.Helper()
	state := f.readState()
	for _, rule := range state.Rules {
		ruleError := state.Evaluations[rule.Name].Error
		actual := slices.ContainsFunc(state.Alerts, func(a alert.Alert) bool { return a.Rule == rule.Name && a.IsFiring() && a.IsLate() == isLate })
		if ruleError != "" && !mayHaveError || ruleError == "" && actual != isFiring {
			f.t.Errorf("%s: %s fires: %t, with the error %q, expected %t", phase, rule.Name, actual, ruleError, isFiring)
		}
	}
}

// expectNoResolution fails if any alert has ended, whatever the error of its rule.
func (f *fleet) expectNoResolution(phase string) {
	f.t.Helper()
	for _, ended := range slices.DeleteFunc(f.readState().Alerts, alert.Alert.IsFiring) {
		f.t.Errorf("%s: the alert of %s has resolved as %s", phase, ended.Rule, ended.Resolution)
	}
}

func (f *fleet) startFlood() {
	f.t.Helper()
	f.scheduleFlood(carrier, 1000)
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()) + 48*time.Second)
	f.expectRules("in the flood", true, false, false)
}

// endFlood makes the present epoch calm.
func (f *fleet) endFlood() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.floods[carrier] = [2]traffic.Epoch{f.floods[carrier][0], traffic.EpochAt(time.Now()) - 1}
}

func (f *fleet) startRelay() {
	relay, err := f.AddRelay("ams-a", "ams")
	testkit.RequireNoError(f.t, err)
	relay.Start()
	time.Sleep(time.Minute)
}

func TestEveryRuleHasTheOraclesStateOrAnError(t *testing.T) {
	const settleTime = 150 * time.Second
	stopCarrier := func(f *fleet) {
		f.startFlood()
		f.hosts[carrier].Stop()
		time.Sleep(settleTime)
		f.expectNoResolution("without the carrier")
		f.endFlood()
		f.hosts[carrier].Start()
		time.Sleep(time.Minute)
		f.expectRules("after its return", false, false, false)
	}
	stopBystander := func(f *fleet) {
		f.startFlood()
		f.hosts[bystander].Stop()
		f.endFlood()
		time.Sleep(settleTime)
		f.expectRules("after the flood", false, false, false)
	}
	stopBoth := func(f *fleet) {
		f.startFlood()
		f.hosts[bystander].Stop()
		f.hosts[carrier].Stop()
		time.Sleep(30 * time.Second)
		f.expectNoResolution("without both edges")
		f.endFlood()
		f.hosts[carrier].Start()
		time.Sleep(settleTime)
		f.expectRules("after the carrier's return", false, false, true)
	}
	for name, scenario := range map[string]func(*fleet){
		"the carrier stops":                stopCarrier,
		"a bystander stops":                stopBystander,
		"both stop":                        stopBoth,
		"the carrier stops behind a relay": func(f *fleet) { f.startRelay(); stopCarrier(f) },
		"a bystander stops behind a relay": func(f *fleet) { f.startRelay(); stopBystander(f) },
		"both stop behind a relay":         func(f *fleet) { f.startRelay(); stopBoth(f) },
		"the carrier's shard stops": func(f *fleet) {
			f.startFlood()
			f.StopShard(1)
			time.Sleep(time.Minute)
			f.expectNoResolution("without the shard")
			f.endFlood()
			f.StartShard(1)
			time.Sleep(time.Minute)
			f.expectRules("after its return", false, false, false)
		},
		"a bystander stops in an outage beyond the retention": func(f *fleet) {
			f.startFlood()
			f.StopShard(0)
			f.hosts[bystander].Stop()
			f.endFlood()
			time.Sleep(12 * time.Minute)
			f.StartShard(0)
			time.Sleep(time.Minute)
			f.expectRules("after the outage", false, false, true)
		},
		"a label changes before a late flood arrives": func(f *fleet) {
			f.hosts[carrier].SetCutOff(true)
			f.scheduleFlood(carrier, 4)
			time.Sleep(70 * time.Second)
			f.setLabel(catalog.LabelTarget{Region: "sin"}, "continent", "asia")
			f.setLabel(catalog.LabelTarget{Edge: "sin-1"}, "role", "origin")
			time.Sleep(20 * time.Second)
			f.hosts[carrier].SetCutOff(false)
			time.Sleep(settleTime)
			f.expectRules("after its return", true, true, true)
		},
		"the carrier observes only the pushed fields": func(f *fleet) {
			f.hosts[carrier].Stop()
			f.hosts[carrier].Unobserved = traffic.FieldSet(0).With(traffic.SrcPort).With(traffic.DstAddr)
			f.hosts[carrier].Start()
			time.Sleep(time.Minute)
			f.expectRules("before the flood", false, false, false)
			f.scheduleFlood(carrier, 1000)
			time.Sleep(time.Minute)
			f.expectRules("in the flood", true, false, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "the carrier stops" {
				t.Skip("each scenario evaluates 56 rules for several minutes")
			}
			runParallel(t, func(t *testing.T) { scenario(startMatrix(t)) })
		})
	}
}
