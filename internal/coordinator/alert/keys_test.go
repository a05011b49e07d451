package alert_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestInvalidKeyTableIsRefusedWithItsCause(t *testing.T) {
	for expected, change := range map[string]func(*alert.Rule){
		`by is "edge"`:        func(r *alert.Rule) { r.By = "edge" },
		"one region or label": func(r *alert.Rule) { r.By = "label.a+region" },
		"has no edge":         func(r *alert.Rule) { r.By, r.Edge = "region", "fra-1" },
		"below has no by":     func(r *alert.Rule) { r.By, r.Key, r.Thresholds = "region", "53", alert.Thresholds{Below: 1} },
		"has no window":       func(r *alert.Rule) { r.By, r.Window = "region", alert.Duration(time.Second) },
		"without by has no":   func(r *alert.Rule) { r.Key, r.Except = "53", []string{"80"} },
		"is not a group":      func(r *alert.Rule) { r.By, r.Key, r.Except = "region", "53", []string{"fra+53"} },
		"neither a group":     func(r *alert.Rule) { r.By, r.Except = "region", []string{"*+*"} },
		`thresholds: `:        func(r *alert.Rule) { r.KeyThresholds = map[string]float64{"http": 1} },
		`"53" is NaN`:         func(r *alert.Rule) { r.KeyThresholds = map[string]float64{"53": math.NaN()} },
		`"53" is 0`:           func(r *alert.Rule) { r.KeyThresholds = map[string]float64{"53": 0} },
		`"53" is named twice`: func(r *alert.Rule) { r.KeyThresholds = map[string]float64{"53": 1, "053": 2} },
		`"80" is named twice`: func(r *alert.Rule) { r.KeyThresholds, r.Except = map[string]float64{"80": 1}, []string{"80"} },
		"clear_below needs": func(r *alert.Rule) {
			r.KeyThresholds, r.Thresholds = map[string]float64{"53": 9}, alert.Thresholds{ClearBelow: 1}
		},
		"baseline_factor is 1":        func(r *alert.Rule) { r.BaselineFactor = 1 },
		"no below, window or edge":    func(r *alert.Rule) { r.BaselineFactor, r.Edge = 5, "fra-1" },
		"baseline_factor needs above": func(r *alert.Rule) { r.BaselineFactor, r.Above = 5, 0 },
		"announce needs":              func(r *alert.Rule) { r.Announce, r.Direction = true, traffic.Egress },
		"needs dimension":             func(r *alert.Rule) { r.PrefixLength = 24 },
		"outside [1, 24]":             func(r *alert.Rule) { r.Dimension, r.PrefixLength = traffic.SrcPrefix, 25 },
		"so it needs its group": func(r *alert.Rule) {
			r.Dimension, r.By, r.KeyThresholds = traffic.DstAddr, "region", map[string]float64{"192.0.2.0/24": 1}
		},
		"over the limit of 20000": func(r *alert.Rule) {
			for port := range 20_001 {
				r.Except = append(r.Except, fmt.Sprint(port))
			}
		},
	} {
		rule := portRule
		change(&rule)
		if err := (alert.Config{Rules: []alert.Rule{rule}}).Validate(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("Validate() = %v, expected %q", err, expected)
		}
	}
}

func TestLateEpochAppliesEachKeysThresholdAndException(t *testing.T) {
	rule := portRule
	rule.KeyThresholds, rule.Except = map[string]float64{"22": 10, "443": 1000}, []string{"80"}
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	c.stepEach(epochData{}, epochData{})
	c.backfill(0, epochData{keys: map[string]bounds{"22": {20, 20}, "443": {500, 500}, "80": {500, 500}, "53": {500, 500}}})
	if actual := fmt.Sprint(c.listFiring()); actual != "[53 22]" {
		t.Errorf("the keys %s fire, expected 53 and 22", actual)
	}
}

func TestDryRunJoinsABreachAcrossCalls(t *testing.T) {
	var run alert.DryRun
	for minute, peak := range []float64{200, 300, 150} {
		start := time.Unix(60*int64(minute), 0)
		run.Append(alert.DryRun{Breaches: []alert.Breach{{Rule: "Flood", Key: "53", Start: start, End: start.Add(time.Minute), Threshold: 100, Peak: peak}}})
	}
	if len(run.Breaches) != 1 || run.Breaches[0].Peak != 300 || run.Breaches[0].End.Unix() != 180 {
		t.Errorf("the breaches are %+v, expected one of 3 minutes with the peak 300", run.Breaches)
	}
}

func TestMappedAddressInAnEntryNamesTheIPv4Address(t *testing.T) {
	rule := portRule
	rule.Dimension, rule.KeyThresholds, rule.Except = traffic.DstAddr, map[string]float64{"::ffff:192.0.2.1": 5}, []string{"::ffff:198.51.100.0/120"}
	actual := newCluster(t, alert.Config{Rules: []alert.Rule{rule}}).loadState().Rules[0]
	if actual.KeyThresholds["192.0.2.1"] != 5 || actual.Except[0] != "198.51.100.0/24" {
		t.Errorf("the entries are %v and %v, expected their IPv4 forms", actual.KeyThresholds, actual.Except)
	}
}

func TestRuleThatReleaseFourCannotDecodeNeedsItsFeatureVersion(t *testing.T) {
	filtered, pair, layered, old := portRule, portRule, portRule, portRule
	filtered.Filters, layered.Layer, old.Dimension = map[traffic.Dimension]string{traffic.TTL: "1"}, "flows", traffic.SrcCountry
	pair.Dimension = traffic.NewDimension(traffic.DstAddr.Fields()[0], traffic.TTL.Fields()[0])
	for index, rule := range []alert.Rule{old, filtered, pair, layered} {
		if actual := rule.NeedsFourthFeatureVersion(); actual != (index > 0) {
			t.Errorf("NeedsFourthFeatureVersion() = %t for %+v", actual, rule)
		}
	}
}
