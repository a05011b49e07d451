package alerts

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file runs every shape of rule through the faults. All rules watch one flood, so the scenario is their oracle.

// The flood is on carrier. bystander is in the same scopes, and has more than the threshold in small keys that no rule watches.
const carrier, bystander = "ams-1", "ams-2"

// The carrier has serviceRate packets/s to servicePort, except in a flood. The rules with Below watch that.
const servicePort, serviceRate = 8080, 500

// flowDelay is that of the fleet that counts flows.
const flowDelay = 20 * time.Second

// shapes has named changes of a rule.
type shapes = map[string]func(*alert.Rule)

var floodFilters = map[traffic.Dimension]string{traffic.SrcPort: "123"}

var keyShapes = shapes{
	"any":      func(*alert.Rule) {},
	"key":      func(r *alert.Rule) { r.Key = "443" },
	"held":     func(r *alert.Rule) { r.For = alert.Duration(traffic.EpochDuration) },
	"cidr":     func(r *alert.Rule) { r.Dimension, r.Key = traffic.SrcPrefix, "10.0.0.0/8" },
	"address":  func(r *alert.Rule) { r.Dimension = traffic.DstAddr },
	"filtered": func(r *alert.Rule) { r.Filters, r.Unit, r.Above = floodFilters, alert.BitsPerSecond, 800*threshold },
	"length":   func(r *alert.Rule) { r.Dimension, r.Filters, r.PrefixLength = traffic.DstAddr, floodFilters, 24 },
	"pair": func(r *alert.Rule) {
		r.Dimension, r.Above, r.KeyThresholds = traffic.DstPortSrcPrefix, 0, map[string]float64{"443+8.0.0.0/6": threshold}
		if r.By != "" {
			r.KeyThresholds = map[string]float64{map[string]string{"region": "ams", "label.continent": "europe"}[r.By] + "+443+8.0.0.0/6": threshold}
		}
	},
	"window":      func(r *alert.Rule) { r.Window = alert.Duration(time.Second) },
	"window_held": func(r *alert.Rule) { r.Window, r.For = alert.Duration(time.Second), alert.Duration(2*time.Second) },
	"window_filtered": func(r *alert.Rule) {
		r.Window, r.Dimension, r.Filters = alert.Duration(time.Second), traffic.DstAddr, floodFilters
	},
	// Every key is over these minimums, so only its baseline keeps it from firing.
	"baseline":     func(r *alert.Rule) { r.BaselineFactor, r.Above = 50, calmRate/2 },
	"baseline_key": func(r *alert.Rule) { r.BaselineFactor, r.Above, r.Key = 50, calmRate/2, "443" },
	"below":        watchService,
	"below_held":   func(r *alert.Rule) { watchService(r); r.For = alert.Duration(traffic.EpochDuration) },
	"below_pulled": func(r *alert.Rule) {
		watchService(r)
		r.Filters = map[traffic.Dimension]string{traffic.SrcPrefix: "10.0.0.0/24"}
	},
}

func watchService(r *alert.Rule) {
	r.Key, r.Thresholds = strconv.Itoa(servicePort), alert.Thresholds{Below: serviceRate / 5}
}

var scopeShapes = shapes{
	"fleet":        func(*alert.Rule) {},
	"region":       func(r *alert.Rule) { r.Region = "ams" },
	"edge":         func(r *alert.Rule) { r.Edge = carrier },
	"regions":      func(r *alert.Rule) { r.Region = "ams,fra" },
	"region_label": func(r *alert.Rule) { r.MatchLabels = traffic.LabelFilter{"continent": "europe"} },
	"edge_label":   func(r *alert.Rule) { r.MatchLabels = traffic.LabelFilter{"role": "cache"} },
	"by_region":    func(r *alert.Rule) { r.By = "region" },
	"by_label":     func(r *alert.Rule) { r.By = "label.continent" },
}

// combineShapes returns a rule for each combination of one of scopes and one of keys. Both are lists of names with spaces between them.
func combineShapes(scopes, keys string) (rules []alert.Rule) {
	for scope := range strings.FieldsSeq(scopes) {
		for key := range strings.FieldsSeq(keys) {
			rule := newRule(scope+"/"+key, "", "")
			scopeShapes[scope](&rule)
			keyShapes[key](&rule)
			rules = append(rules, rule)
		}
	}
	return rules
}

// family is the rules of one fleet, which can have 64.
type family struct {
	rules       []alert.Rule
	countsFlows bool
	// historyDuration is the calm time before the rules.
	historyDuration time.Duration
}

func listFamilies() map[string]family {
	const regionScopes = "fleet region regions region_label by_region by_label"
	flowRules := slices.Concat(
		combineShapes(regionScopes+" edge", "any key cidr"),
		combineShapes(regionScopes, "baseline"),
		combineShapes("fleet region edge regions region_label", "below"),
	)
	for index := range flowRules {
		flowRules[index].For = alert.Duration(flowDelay)
	}
	return map[string]family{
		"thresholds": {rules: combineShapes(regionScopes+" edge_label", "any key held cidr address filtered length pair")},
		"windows, baselines and falls": {historyDuration: 7 * time.Minute, rules: slices.Concat(
			combineShapes("fleet region edge", "window window_held window_filtered"),
			combineShapes(regionScopes, "baseline baseline_key"),
			combineShapes("fleet region edge regions region_label edge_label", "below below_held below_pulled"),
			combineShapes("edge", "any address"),
		)},
		"flows": {rules: flowRules, countsFlows: true, historyDuration: 7 * time.Minute},
	}
}

func (f *fleet) setLabel(target catalog.LabelTarget, name, value string) {
	_, err := f.Admin().SetLabels(f.t.Context(), []api.LabelSet{{LabelTarget: target, Labels: traffic.Labels{name: value}}})
	testkit.RequireNoError(f.t, err)
}

// startMatrix returns a calm fleet with the rules of tested.
func startMatrix(t *testing.T, tested family) *fleet {
	options := testcluster.Options{ShardCount: 2, Retention: 10 * time.Minute, EditProvision: func(options *provision.Options) {
		if options.Contract.Edge.MinPackets = 50_000; tested.countsFlows {
			options.Layer.MaxDelay = flowDelay
		}
	}}
	f := startFleetWithHosts(t, options, func(host *testcluster.Host) {
		if tested.countsFlows {
			host.EditTotals = func(_ traffic.Epoch, totals *meter.Totals) {
				totals.MaxDelaySeconds, totals.HasFlowRecords = uint8(flowDelay.Seconds()), true
			}
		}
	}, "fra-1", "sin-1", carrier, bystander)
	packetCount := uint64(serviceRate * traffic.EpochDuration.Seconds())
	f.mutex.Lock()
	f.calmFlows = map[string][]testcluster.Flow{carrier: {{
		Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.2"), DstPort: servicePort, Packets: packetCount, Bytes: 100 * packetCount,
	}}}
	f.mutex.Unlock()
	f.setSmallPrefixes(bystander, 20, 200)
	f.setLabel(catalog.LabelTarget{Region: "ams"}, "continent", "europe")
	f.setLabel(catalog.LabelTarget{Edge: carrier}, "role", "cache")
	f.setLabel(catalog.LabelTarget{Edge: bystander}, "role", "cache")
	time.Sleep(tested.historyDuration)
	f.setRules(tested.rules...)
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

// sendFloodStart returns after the first 5 seconds of a flood, which the carrier's windows see.
func (f *fleet) sendFloodStart() {
	f.scheduleFlood(carrier, 1000)
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()))
	f.sendSamples(carrier, 5*time.Second, traffic.Sample{
		DstAddr: traffic.AddressFrom(netip.MustParseAddr("192.0.2.1")), SrcPort: traffic.EncodePort(123), DstPort: traffic.EncodePort(443),
	})
}

func (f *fleet) startFlood() {
	f.t.Helper()
	f.sendFloodStart()
	time.Sleep(43 * time.Second)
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
		"the carrier stops in the first epoch of the flood": func(f *fleet) {
			f.sendFloodStart()
			f.hosts[carrier].Stop()
			time.Sleep(settleTime)
			f.expectNoResolution("without the carrier")
			if state := f.readState(); len(state.Alerts) == 0 && slices.ContainsFunc(state.Rules, func(r alert.Rule) bool { return r.Window > 0 }) {
				f.t.Error("no window has fired")
			}
			f.endFlood()
			f.hosts[carrier].Start()
			time.Sleep(time.Minute)
			f.expectRules("after its return", false, false, false)
		},
		"the carrier stops without a flood": func(f *fleet) {
			f.hosts[carrier].Stop()
			time.Sleep(settleTime)
			f.hosts[carrier].Start()
			time.Sleep(time.Minute)
			f.expectFirings()
		},
		"the flood begins without a bystander": func(f *fleet) {
			f.hosts[bystander].Stop()
			time.Sleep(time.Minute)
			f.sendFloodStart()
			time.Sleep(time.Minute)
			f.expectRules("in the flood", true, false, true)
			f.endFlood()
			time.Sleep(settleTime)
			f.expectRules("after the flood", false, false, false)
		},
		"the flood begins without the first shard": func(f *fleet) {
			f.StopShard(0)
			f.sendFloodStart()
			time.Sleep(time.Minute)
			f.StartShard(0)
			time.Sleep(time.Minute)
			f.expectRules("after its return", true, false, false)
			f.endFlood()
			time.Sleep(settleTime)
			f.expectRules("after the flood", false, false, false)
		},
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
		for familyName, tested := range listFamilies() {
			t.Run(familyName+"/"+name, func(t *testing.T) {
				if testing.Short() && (name != "the carrier stops" || tested.historyDuration > 0) {
					t.Skip("each scenario evaluates dozens of rules for several minutes")
				}
				runParallel(t, func(t *testing.T) { scenario(startMatrix(t, tested)) })
			})
		}
	}
}
