package alerts

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// setRates replaces the further traffic of the named host from the next epoch on. rates is in packets/s, by "ADDRESS:PORT".
func (f *fleet) setRates(name string, rates map[string]uint64) {
	var flows []testcluster.Flow
	for text, rate := range rates {
		destination, packetCount := netip.MustParseAddrPort(text), rate*uint64(traffic.EpochDuration.Seconds())
		flows = append(flows, testcluster.Flow{
			Source: destination.Addr(), Destination: destination.Addr(), SrcPort: 123, DstPort: destination.Port(), Packets: packetCount, Bytes: 100 * packetCount,
		})
	}
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()) + 5*time.Second)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.furtherFlows[name] = flows
}

func (f *fleet) setCustomers(csv string) {
	_, err := f.Admin().SetCustomers(f.t.Context(), []byte(csv))
	testkit.RequireNoError(f.t, err)
	time.Sleep(3 * traffic.EpochDuration)
}

func TestEachOfTenThousandKeysHasItsOwnThreshold(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		listed, mixed := newRule("Listed", "", ""), newRule("Mixed", "", "")
		listed.Above, listed.KeyThresholds = 0, map[string]float64{}
		for port := 1000; port < 11_000; port++ {
			listed.KeyThresholds[fmt.Sprint(port)] = float64(port)
		}
		mixed.ClearBelow, mixed.KeyThresholds, mixed.Except = threshold/2, map[string]float64{"01000": 5000, "22": 100}, []string{"80"}
		f.setRules(listed, mixed)
		f.setRates("fra-1", map[string]uint64{"192.0.2.1:1000": 600, "192.0.2.1:10999": 10_000, "192.0.2.1:80": 50_000, "192.0.2.1:22": 200})
		f.setRates("ams-1", map[string]uint64{"192.0.2.1:1000": 600})
		time.Sleep(20 * time.Second)
		f.expectFirings("Listed 1000", "Mixed 10999", "Mixed 22")

		// Port 22 clears under half of its own threshold.
		f.setRates("fra-1", map[string]uint64{"192.0.2.1:10999": 10_000, "192.0.2.1:22": 60})
		mixed.Except = []string{"80", "10999"}
		f.setRules(listed, mixed)
		f.expectFirings("Listed 1000 cleared", "Mixed 10999 rule_changed", "Mixed 22")
		f.setRates("fra-1", map[string]uint64{"192.0.2.1:22": 40})
		time.Sleep(20 * time.Second)
		f.expectFirings("Listed 1000 cleared", "Mixed 10999 rule_changed", "Mixed 22 cleared")
		f.expectLateErrors()
	})
}

func TestRuleByRegionOrLabelFiresAndClearsEachGroupByItself(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "sin-1", "lon-1", "ams-1")
		f.setCustomers("198.51.100.0/24,acme\n203.0.113.0/24,bolt\n")
		_, err := f.Admin().SetLabels(t.Context(), []api.LabelSet{
			{LabelTarget: catalog.LabelTarget{Region: "fra"}, Labels: traffic.Labels{"continent": "eu"}},
			{LabelTarget: catalog.LabelTarget{Region: "lon"}, Labels: traffic.Labels{"continent": "eu"}},
		})
		testkit.RequireNoError(t, err)
		regions, one, continents, addresses := newRule("Regions", "", ""), newRule("One", "", ""), newRule("Continents", "", ""), newRule("Addresses", "fra,lon", "")
		regions.Dimension, regions.By, regions.KeyThresholds, regions.Except = traffic.Customer, "region", map[string]float64{"bolt": 100, "sin+acme": 5000}, []string{"ams+*"}
		one.Dimension, one.By, one.Key, one.KeyThresholds = traffic.Customer, "region", "acme", map[string]float64{"lon": 500}
		continents.Dimension, continents.By, continents.Above = traffic.Customer, "label.continent", 2500
		addresses.Dimension, addresses.By = traffic.DstAddr, "region"
		f.setRules(regions, one, continents, addresses)
		f.setRates("fra-1", map[string]uint64{"198.51.100.1:80": 2000})
		f.setRates("sin-1", map[string]uint64{"198.51.100.1:80": 2000, "203.0.113.1:80": 200})
		f.setRates("lon-1", map[string]uint64{"198.51.100.1:80": 900})
		f.setRates("ams-1", map[string]uint64{"203.0.113.1:80": 2000})
		time.Sleep(20 * time.Second)
		f.expectFirings("Regions fra+acme", "Regions sin+bolt", "One fra+acme", "One sin+acme", "One lon+acme", "Continents eu+acme", "Addresses fra+198.51.100.1")
		f.expectLateErrors()

		// Neither a shard that is down nor the missing edge of another region keeps an alert of fra firing.
		f.hosts["sin-1"].SetCutOff(true)
		f.StopShard(1)
		f.setRates("fra-1", nil)
		time.Sleep(30 * time.Second)
		f.expectFirings("Regions fra+acme cleared", "Regions sin+bolt", "One fra+acme cleared", "One sin+acme", "One lon+acme", "Continents eu+acme cleared",
			"Addresses fra+198.51.100.1 cleared")
	})
}

func TestFloodThatIsSpreadOverAPrefixFires(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1", "ams-1")
		rules := []alert.Rule{newRule("Key", "", ""), newRule("Listed", "", ""), newRule("Any", "", ""), newRule("Pulled", "fra,ams", ""), newRule("Sources", "", "")}
		for index := range rules {
			rules[index].Dimension = traffic.DstAddr
		}
		rules[0].Key = "198.51.100.0/22"
		rules[1].KeyThresholds = map[string]float64{"198.51.100.0/22": 5000, "198.51.101.0/24": 1000, "198.51.102.0/24": 3000, "198.51.100.1": 50}
		rules[2].PrefixLength, rules[2].Except = 24, []string{"198.51.102.0/23"}
		rules[3].KeyThresholds = rules[1].KeyThresholds
		rules[4].Dimension, rules[4].PrefixLength, rules[4].Above = traffic.SrcPrefix, 16, 5000
		f.setRules(rules...)
		rates := map[string]uint64{}
		for index := range 80 {
			rates[fmt.Sprintf("198.51.%d.%d:80", 100+index%4, 1+index/4)] = 100
		}
		f.setRates("fra-1", rates)
		time.Sleep(20 * time.Second)
		expected := []string{
			"Key 198.51.100.0/22", "Listed 198.51.100.0/22", "Listed 198.51.101.0/24", "Listed 198.51.100.1", "Any 198.51.100.0/24", "Any 198.51.101.0/24",
			"Pulled 198.51.100.0/22", "Pulled 198.51.101.0/24", "Pulled 198.51.100.1", "Sources 198.51.0.0/16",
		}
		time.Sleep(20 * time.Second)
		f.expectFirings(expected...)
		f.expectLateErrors()
		f.setRates("fra-1", nil)
		time.Sleep(30 * time.Second)
		for index := range expected {
			expected[index] += " cleared"
		}
		f.expectFirings(expected...)
	})
}

func TestUnknownCustomerInThresholdsIsAnErrorAndStopsNoOtherKey(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setCustomers("198.51.100.0/24,acme\n")
		rule := newRule("Customers", "", "")
		rule.Dimension, rule.Above, rule.KeyThresholds = traffic.Customer, 0, map[string]float64{"acme": 100, "amce": 100}
		f.setRates("fra-1", map[string]uint64{"198.51.100.1:80": 200})
		f.setRules(rule)
		f.expectFirings("Customers acme")
		if actual := f.readState().Evaluations[rule.Name].Error; !strings.Contains(actual, `"amce"`) {
			t.Errorf("the rule's error is %q, expected one that names amce", actual)
		}
	})
}

func TestDryRunListsPastBreachesAndChangesNothing(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{Retention: 3 * time.Minute}, "fra-1", "ams-1")
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(115 * time.Second)))
		start := time.Now().Add(5 * time.Second).UTC()
		f.scheduleFlood("ams-1", 12)
		time.Sleep(7 * time.Minute)
		f.scheduleFlood("fra-1", 2)
		time.Sleep(90 * time.Second)
		regions, held, address := newRule("Regions", "", ""), newRule("Held", "", ""), newRule("Address", "", "")
		regions.By, held.For, address.Dimension = "region", alert.Duration(30*time.Second), traffic.DstAddr
		run, err := f.Admin().DryRunAlerts(t.Context(), alert.Config{Rules: []alert.Rule{regions, held, address}}, "10m", "")
		testkit.RequireNoError(t, err)
		var actual []string
		for _, breach := range run.Breaches {
			actual = append(actual, fmt.Sprintf("%s %s %s %s+%s %.0f %t", breach.Rule, breach.Group, breach.Key, breach.Start.Sub(start), breach.End.Sub(breach.Start), breach.Peak, breach.IsMinuteMean))
		}
		expected := []string{
			"Address  192.0.2.1 0s+2m0s 60010 true", "Address  192.0.2.1 7m0s+1m0s 20017 true", "Held  443 0s+2m0s 60010 true",
			"Regions ams 443 0s+2m0s 60000 true", "Regions fra 443 7m0s+20s 60000 false",
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) || len(run.Errors) > 0 || f.readState().ConfigVersion != 0 {
			t.Errorf("the breaches are %q with the errors %q, expected %q and no change of the rules", actual, run.Errors, expected)
		}
	})
}

func TestThresholdOfOneKeyPrecedesAWiderException(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1", "lab-1")
		inGroup, exceptedKey := newRule("InGroup", "", ""), newRule("ExceptedKey", "", "")
		inGroup.By, inGroup.KeyThresholds, inGroup.Except = "region", map[string]float64{"lab+22": 100}, []string{"lab+*", "22"}
		exceptedKey.By, exceptedKey.KeyThresholds, exceptedKey.Except = "region", map[string]float64{"lab+*": 100}, []string{"22"}
		f.setRules(inGroup, exceptedKey)
		f.setRates("lab-1", map[string]uint64{"192.0.2.1:22": 200, "192.0.2.1:80": 2000})
		f.setRates("fra-1", map[string]uint64{"192.0.2.1:22": 2000})
		time.Sleep(20 * time.Second)
		f.expectFirings("InGroup lab+22", "ExceptedKey lab+80")
	})
}

func TestUnknownNameInThresholdsByRegionIsAnError(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setCustomers("198.51.100.0/24,acme\n")
		expectedErrors := map[string]string{"amce": "customer map", "frx+acme": "no region", "frx+*": "no region", "acme": "", "fra+acme": "", "fra+*": ""}
		var rules []alert.Rule
		for entry := range expectedErrors {
			rule := newRule(entry, "", "")
			rule.Dimension, rule.By, rule.KeyThresholds = traffic.Customer, "region", map[string]float64{entry: 100}
			rules = append(rules, rule)
		}
		f.setRules(rules...)
		for entry, evaluation := range f.readState().Evaluations {
			if expected := expectedErrors[entry]; !strings.Contains(evaluation.Error, expected) || expected == "" && evaluation.Error != "" {
				t.Errorf("the entry %q gives the error %q, expected %q", entry, evaluation.Error, expected)
			}
		}
	})
}

func TestPrefixEntryMeansTheSameRangeInAPair(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setCustomers("192.0.2.0/24,acme\n")
		customers, ports, other := newRule("Customers", "", ""), newRule("Ports", "", ""), newRule("Other", "", "")
		customers.Dimension, customers.Except = traffic.CustomerSrcPrefix, []string{"acme+8.0.0.0/6"}
		ports.Dimension, ports.Except = traffic.DstPortSrcPrefix, []string{"443+8.0.0.0/6"}
		other.Dimension, other.Except = traffic.DstPortSrcPrefix, []string{"80+8.0.0.0/6", "443+12.0.0.0/6"}
		f.setRules(customers, ports, other)
		f.scheduleFlood("fra-1", 10)
		time.Sleep(30 * time.Second)
		f.expectFirings("Other 443+10.0.0.0/24")
	})
}

func TestAlertOfAPrefixEndsWithItsEntry(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		rule := newRule("Addresses", "", "")
		rule.Dimension, rule.KeyThresholds = traffic.DstAddr, map[string]float64{"192.0.2.0/24": threshold}
		f.scheduleFlood("fra-1", 100)
		f.setRules(rule)
		rule.KeyThresholds = nil
		f.setRules(rule)
		f.expectFirings("Addresses 192.0.2.1", "Addresses 192.0.2.0/24 rule_changed")
	})
}

func TestThresholdOfAnUnknownLabelValueIsAnError(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setLabel(catalog.LabelTarget{Region: "fra"}, "continent", "europe")
		var rules []alert.Rule
		for _, entry := range []string{"europe+*", "europe+443", "eruope+*", "eruope+443"} {
			rule := newRule(entry, "", "")
			rule.By, rule.KeyThresholds = "label.continent", map[string]float64{entry: threshold}
			rules = append(rules, rule)
		}
		f.setRules(rules...)
		for name, evaluation := range f.readState().Evaluations {
			if strings.Contains(evaluation.Error, "eruope") != strings.HasPrefix(name, "eruope") {
				t.Errorf("the rule with the entry %s has the error %q", name, evaluation.Error)
			}
		}
	})
}

func TestDryRunReadsTheRowsOfARestartedEdge(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1", "fra-2")
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(115 * time.Second)))
		start, rule := time.Now().Add(5*time.Second), newRule("Address", "", "")
		rule.Dimension = traffic.DstAddr
		f.scheduleFlood("fra-1", 6)
		time.Sleep(150 * time.Second)
		f.hosts["fra-1"].Stop()
		f.hosts["fra-1"].Start()
		time.Sleep(time.Minute)
		run, err := f.Admin().DryRunAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}, start.Format(time.RFC3339), start.Add(time.Minute).Format(time.RFC3339))
		testkit.RequireNoError(t, err)
		if len(run.Breaches) != 1 || len(run.Errors) > 0 {
			t.Errorf("the dry run is %+v, expected one breach and no error", run)
		}
	})
}

func TestEdgesThatLackAFieldAreAnErrorOnlyIfTheirTotalCouldFireTheRule(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		names := []string{"fra-1", "fra-2", "fra-3", "fra-4", "fra-5", "fra-6"}
		f := startFleet(t, testcluster.Options{}, names...)
		for _, name := range names[1:] {
			f.hosts[name].Stop()
			f.hosts[name].Unobserved = traffic.FieldSet(0).With(traffic.DstAddr)
			f.hosts[name].Start()
		}
		time.Sleep(30 * time.Second)
		fleetRule := newRule("Fleet", "", "")
		fleetRule.Dimension = traffic.DstAddr
		groupRule := fleetRule
		groupRule.Name, groupRule.By = "Regions", "region"
		f.scheduleFlood("fra-1", 100)
		f.setRules(fleetRule, groupRule)
		f.expectLateErrors()
		f.scheduleFlood("fra-2", 100)
		time.Sleep(30 * time.Second)
		for name, evaluation := range f.readState().Evaluations {
			if !strings.Contains(evaluation.Error, "does not observe all of dst_addr") {
				t.Errorf("rule %s has the error %q, expected one about dst_addr", name, evaluation.Error)
			}
		}
	})
}
