package alerts

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The addresses of three customers.
const acme, bolt, idle = "198.51.100.1:80", "203.0.113.1:80", "198.18.0.1:80"

func newBaselineRule(name string) alert.Rule {
	rule := newRule(name, "", "")
	rule.Dimension, rule.BaselineFactor = traffic.Customer, 5
	return rule
}

// startUsualFleet returns after duration, in which acme has had 20,000 packets/s in fra, and bolt 400 in ams.
func startUsualFleet(t *testing.T, duration time.Duration) *fleet {
	f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
	f.setCustomers("198.51.100.0/24,acme\n203.0.113.0/24,bolt\n198.18.0.0/24,idle\n")
	f.setRates("fra-1", map[string]uint64{acme: 20_000})
	f.setRates("ams-1", map[string]uint64{bolt: 400})
	time.Sleep(duration)
	return f
}

func TestKeyFiresAtAMultipleOfItsUsualRateForAsLongAsThatLasts(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startUsualFleet(t, 31*time.Minute)
		regions, one := newBaselineRule("Regions"), newBaselineRule("One")
		regions.By, regions.Except, one.Key, one.Unit, one.Above = "region", []string{"idle"}, "bolt", alert.BitsPerSecond, 800*threshold
		rules := []alert.Rule{newBaselineRule("Any"), regions, one}
		f.setRules(rules...)
		start := time.Now()
		f.setRates("fra-1", map[string]uint64{acme: 80_000, idle: 1500})
		f.setRates("ams-1", map[string]uint64{bolt: 4000})
		time.Sleep(20 * time.Second)
		f.expectFirings("Any bolt", "Any idle", "Regions ams+bolt", "One bolt")
		first, _ := f.listFirings()
		for _, received := range first {
			expected := map[string]string{"Anybolt": "usual rate is 400 packets/s", "Anyidle": "no history", "Regionsbolt": "threshold is 2 kpackets/s", "Onebolt": "usual rate is 320 kbit/s"}
			if text := expected[received.Labels["alertname"]+received.Labels["key"]]; !strings.Contains(received.Annotations["summary"], text) {
				t.Errorf("the summary is %q, expected %q", received.Annotations["summary"], text)
			}
		}

		// The flood now fills most of the last hour, and returns after a pause. A new leader has only the state.
		time.Sleep(40 * time.Minute)
		restartTime := time.Now()
		f.StopShard(0)
		f.StartShard(0)
		time.Sleep(time.Minute)
		// It clears only under 2,000 divided by the square root of 5.
		f.setRates("ams-1", map[string]uint64{bolt: 1500})
		time.Sleep(time.Minute)
		if firings := f.readState().Alerts; len(firings) != 4 || slices.ContainsFunc(firings, func(a alert.Alert) bool { return !a.IsFiring() || a.Since.After(restartTime) }) {
			t.Errorf("at 1,500 packets/s the alerts are %+v, expected the first 4 to go on", firings)
		}
		f.setRates("ams-1", map[string]uint64{bolt: 800})
		time.Sleep(time.Minute)
		f.setRates("ams-1", map[string]uint64{bolt: 4000})
		time.Sleep(2 * time.Minute)
		f.expectLateErrors()
		var actual []string
		for _, firing := range f.readState().Alerts {
			actual = append(actual, fmt.Sprint(firing.Rule, " ", firing.FormatSubject(), " ", firing.IsFiring(), " ", firing.Since.After(restartTime)))
		}
		expectSameElements(t, actual, "Any idle true false", "Any bolt true true", "Regions ams+bolt true true", "One bolt true true")

		run, err := f.Admin().DryRunAlerts(t.Context(), alert.Config{Rules: rules[:1]}, start.Add(-5*time.Minute).Format(time.RFC3339), "")
		testkit.RequireNoError(t, err)
		actual = nil
		for _, breach := range run.Breaches {
			actual = append(actual, fmt.Sprintf("%s %g %g %t", breach.Key, breach.Baseline.Rate, breach.Threshold, breach.End.Sub(breach.Start) > 40*time.Minute))
		}
		expectSameElements(t, actual, "idle 0 1000 true", "bolt 400 2000 true", "bolt 400 2000 false")
	})
}

func TestBaselineNeedsOnlyTheShardsOfItsRates(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startUsualFleet(t, 11*time.Minute)
		regions := newBaselineRule("Regions")
		regions.By = "region"
		f.setRules(newBaselineRule("Any"), regions)
		// The slot changes in the outage, and no baseline from it may make bolt unusual afterwards.
		f.setRates("ams-1", map[string]uint64{bolt: 1500})
		f.setRates("fra-1", map[string]uint64{acme: 20_000, bolt: 1})
		f.StopShard(1)
		time.Sleep(9 * time.Minute)
		f.setRates("fra-1", map[string]uint64{acme: 200_000})
		time.Sleep(30 * time.Second)
		f.expectFirings("Any acme", "Regions fra+acme")
		f.StartShard(1)
		f.setRates("fra-1", map[string]uint64{acme: 20_000})
		time.Sleep(3 * time.Minute)
		f.expectFirings("Any acme cleared", "Regions fra+acme cleared")

		f.StopShard(0)
		f.setRates("ams-1", map[string]uint64{bolt: 40_000})
		time.Sleep(30 * time.Second)
		f.expectFirings("Any acme cleared", "Regions fra+acme cleared", "Regions ams+bolt fallback_shard=1")
	})
}

func TestRuleWithAnotherUnitOrScopeInheritsNoBaseline(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startUsualFleet(t, 11*time.Minute)
		unit, scope, labeled := newBaselineRule("Unit"), newBaselineRule("Scope"), newBaselineRule("Labeled")
		scope.Region = "ams"
		f.setRates("ams-1", map[string]uint64{acme: 400})
		f.setRules(unit, scope, labeled)
		f.setRates("fra-1", map[string]uint64{acme: 200_000})
		f.setRates("ams-1", map[string]uint64{acme: 4000})
		time.Sleep(30 * time.Second)
		f.setRates("fra-1", map[string]uint64{acme: 20_000})
		f.setRates("ams-1", map[string]uint64{acme: 400})
		time.Sleep(30 * time.Second)
		unit.Unit, unit.Above, scope.Region, labeled.Labels = alert.BitsPerSecond, 800*threshold, "", map[string]string{"severity": "page"}
		f.setRules(unit, scope, labeled)
		f.expectFirings("Unit acme cleared", "Scope acme cleared", "Labeled acme cleared")
		for _, ended := range f.readState().Alerts {
			if isHeld := ended.Baseline.HeldUntil.After(time.Now()); isHeld != (ended.Rule == "Labeled") {
				t.Errorf("the alert of %s has the baseline %+v", ended.Rule, ended.Baseline)
			}
		}
	})
}

func TestBaselineOfANewRegionOmitsTheTimeBeforeIt(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{MemberCount: 1}, "fra-1")
		// The region has traffic for a tenth of its first slot.
		time.Sleep(time.Until(time.Now().Truncate(10 * time.Minute).Add(18*time.Minute + 45*time.Second)))
		host := f.NewHost("sin-1")
		host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow { return f.listFlows("sin-1", epoch) }
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "sin"}))
		host.Start()
		time.Sleep(2 * time.Minute)
		rule := newRule("New", "sin", "")
		rule.Above, rule.BaselineFactor = calmRate/10, 3
		f.setRules(rule)
		time.Sleep(12 * time.Minute)
		f.expectFirings()
	})
}

func TestBaselineRuleWithoutHistoryOfItsFieldsIsRefused(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		rule := newBaselineRule("Addresses")
		rule.Dimension = traffic.DstAddr
		if _, err := f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}); !strings.Contains(fmt.Sprint(err), "needs the history of pushed fields") {
			t.Errorf("SetAlerts() = %v, expected a refusal that names the pushed fields", err)
		}
	})
}

func expectSameElements(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Errorf("the result is %q, expected %q", actual, expected)
	}
}

func TestRiseFiresInsideItsEpochOnceItPassesItsOwnThreshold(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{}, "fra-1")
		f.setRates("fra-1", map[string]uint64{"192.0.2.1:80": 250, "192.0.2.1:81": 600})
		rule := newRule("Ports", "", "")
		rule.Above, rule.BaselineFactor = 100, 5
		time.Sleep(11 * time.Minute)
		f.setRules(rule)
		time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()))
		start := time.Now()
		// Both get 2,500 packets/s, which proves the minimum after 0.4 s, and five times the usual rate of port 80 after 5 s.
		f.sendSamples("fra-1", 9*time.Second, traffic.Sample{DstPort: traffic.EncodePort(80)}, traffic.Sample{DstPort: traffic.EncodePort(81)})
		f.expectFirings("Ports 80")
		if first, _ := f.listFirings(); len(first) > 0 && first[0].receivedAt.Sub(start).Round(time.Second) > 6*time.Second {
			t.Errorf("the alert has arrived after %s, expected about 5s", first[0].receivedAt.Sub(start))
		}
	})
}

func TestBaselineThatLacksAShardIsReadAgainOnItsReturn(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setCustomers("198.51.100.0/24,acme\n")
		f.setRates("fra-1", map[string]uint64{acme: 100})
		f.setRates("ams-1", map[string]uint64{acme: 5000})
		time.Sleep(3 * time.Minute)
		f.setRules(newBaselineRule("Any"))
		f.StopShard(1)
		time.Sleep(time.Minute)
		f.setRates("fra-1", map[string]uint64{acme: 50_000})
		time.Sleep(30 * time.Second)
		f.StartShard(1)
		time.Sleep(time.Minute)
		f.expectFirings("Any acme")
		f.setRates("fra-1", map[string]uint64{acme: 100})
		time.Sleep(30 * time.Second)
		f.expectFirings("Any acme cleared")
	})
}

func TestBaselineOfANewClusterOmitsAnOutage(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().Truncate(10 * time.Minute).Add(11 * time.Minute)))
		f := startUsualFleet(t, 2*time.Minute)
		f.setRates("ams-1", map[string]uint64{bolt: 40_000})
		rule := newBaselineRule("One")
		rule.Key, rule.BaselineFactor = "acme", 1.5
		f.hosts["fra-1"].Stop()
		f.setRules(rule)
		time.Sleep(3 * time.Minute)
		f.hosts["fra-1"].Start()
		time.Sleep(time.Minute)
		f.expectFirings()
	})
}
