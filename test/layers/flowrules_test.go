package layers

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each of two regions has 1,000 packets/s, which every third epoch counts as 3,000, and later 4,000 packets/s.
func TestBaselinesAndGroupsOfFlowsCompareTheMean(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startRouter("second", api.NewEdge{Region: "ams-core", Layer: flows}, flowDelay)
		newRule := func(name, by string, above, factor float64) alert.Rule {
			return alert.Rule{
				Name: name, Layer: flows, Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, For: alert.Duration(time.Minute),
				By: by, BaselineFactor: factor, Thresholds: alert.Thresholds{Above: above},
			}
		}
		time.Sleep(5 * time.Minute)
		_, err := f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{
			newRule("baseline", "", 100, 2), newRule("by", "region", 1500, 0), newRule("both", "region", 100, 2), newRule("never", "region", 5000, 0),
		}})
		testkit.RequireNoError(t, err)
		for _, expected := range []string{"", "baseline both both by by"} {
			time.Sleep(2 * time.Minute)
			for range exportEpochCount {
				time.Sleep(traffic.EpochDuration)
				state, err := f.Admin().Alerts(t.Context())
				testkit.RequireNoError(t, err)
				var firing []string
				for _, fired := range state.Alerts {
					if fired.IsFiring() {
						firing = append(firing, fired.Rule)
					}
				}
				if slices.Sort(firing); strings.Join(firing, " ") != expected {
					t.Errorf("the state is %+v, expected the alerts %q", state, expected)
				}
			}
			f.setWirePackets(func(traffic.Epoch) uint64 { return 40_000 })
		}
	})
}

func (f *flowFleet) setFlowRule(region string, thresholds alert.Thresholds) {
	_, err := f.Admin().SetAlerts(f.t.Context(), alert.Config{Rules: []alert.Rule{{
		Name: "Flows", Layer: flows, Region: region, Dimension: traffic.DstPort, Key: "443", Unit: alert.PacketsPerSecond, For: alert.Duration(2 * time.Minute), Thresholds: thresholds,
	}}})
	testkit.RequireNoError(f.t, err)
}

// expectResolutions compares the resolution of each alert, which is empty while it fires.
func (f *flowFleet) expectResolutions(expected ...alert.Resolution) {
	f.t.Helper()
	state, err := f.Admin().Alerts(f.t.Context())
	testkit.RequireNoError(f.t, err)
	if !slices.EqualFunc(state.Alerts, expected, func(a alert.Alert, resolution alert.Resolution) bool { return a.Resolution == resolution }) {
		f.t.Errorf("the alerts are %+v, expected the resolutions %q", state.Alerts, expected)
	}
}

// editRouter restarts the router with a further change of its totals.
func (f *flowFleet) editRouter(edit func(traffic.Epoch, *meter.Totals)) {
	host := f.hosts["router"]
	host.Stop()
	previous := host.EditTotals
	host.EditTotals = func(epoch traffic.Epoch, totals *meter.Totals) {
		previous(epoch, totals)
		edit(epoch, totals)
	}
	host.Start()
}

func TestAlertOfFlowsOutlastsAnEdgeThatHadAGapBeforeItStopped(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		f.setFlowRule("", alert.Thresholds{Above: 2000})
		time.Sleep(3 * time.Minute)
		f.hosts["router"].Stop()
		f.hosts["router"].Start()
		f.setWirePackets(func(traffic.Epoch) uint64 { return 100_000 })
		time.Sleep(75 * time.Second)
		f.hosts["router"].Stop()
		time.Sleep(5 * time.Minute)
		f.expectResolutions("")
		f.setWirePackets(func(traffic.Epoch) uint64 { return 10_000 })
		f.hosts["router"].Start()
		time.Sleep(3 * time.Minute)
		f.expectResolutions(alert.Cleared)
	})
}

func TestAlertOfFlowsClearsAlthoughEachMeanHasAGap(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		f.setFlowRule("", alert.Thresholds{Above: 2000})
		f.setWirePackets(func(traffic.Epoch) uint64 { return 1_000_000 })
		time.Sleep(3 * time.Minute)
		f.editRouter(func(epoch traffic.Epoch, totals *meter.Totals) {
			if epoch%4 == 0 {
				totals.Missing = traffic.ReasonSequenceGap
			}
		})
		time.Sleep(3 * time.Minute)
		f.expectResolutions("")
		f.setWirePackets(func(traffic.Epoch) uint64 { return 10_000 })
		time.Sleep(3 * time.Minute)
		f.expectResolutions(alert.Cleared)
	})
}

func TestLossOfFlowsIsAMeanToo(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		f.editRouter(func(_ traffic.Epoch, totals *meter.Totals) { totals.LostPackets = 10_000 })
		f.setFlowRule("", alert.Thresholds{Above: 3000})
		time.Sleep(3 * time.Minute)
		f.expectResolutions()
		f.setFlowRule("", alert.Thresholds{Above: 900})
		f.setWirePackets(func(traffic.Epoch) uint64 { return 0 })
		time.Sleep(3 * time.Minute)
		state, err := f.Admin().Alerts(f.t.Context())
		testkit.RequireNoError(f.t, err)
		if !slices.ContainsFunc(state.Alerts, func(a alert.Alert) bool { return a.IsLoss() && a.Upper == 1000 }) {
			f.t.Errorf("the alerts are %+v, expected one about a loss of 1,000 packets/s", state.Alerts)
		}
	})
}

func TestRuleWithBelowOmitsTheTimeBeforeARegionOfFlows(t *testing.T) {
	runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
		time.Sleep(3 * time.Minute)
		f.startRouter("second", api.NewEdge{Region: "ams-core", Layer: flows}, flowDelay)
		f.setFlowRule("ams-core", alert.Thresholds{Below: 500})
		time.Sleep(3 * time.Minute)
		f.expectResolutions()
		f.setWirePackets(func(traffic.Epoch) uint64 { return 1000 })
		time.Sleep(3 * time.Minute)
		f.expectResolutions("")
	})
}

// startIdleRouter starts an edge of flows that has none.
func (f *flowFleet) startIdleRouter(name string) {
	f.startRouter(name, api.NewEdge{Region: "fra-core", Layer: flows}, flowDelay)
	host := f.hosts[name]
	host.Stop()
	host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow { return nil }
	host.Start()
}

func TestAlertOfFlowsIsHeldOnlyByTheEdgeOfItsFlood(t *testing.T) {
	for stopped, expected := range map[string]alert.Resolution{"router": "", "idle": alert.Cleared} {
		t.Run(stopped, func(t *testing.T) {
			runFlowFleet(t, func(_ *testing.T, f *flowFleet) {
				f.startIdleRouter("idle")
				f.setFlowRule("", alert.Thresholds{Above: 400})
				time.Sleep(4 * time.Minute)
				f.hosts[stopped].Stop()
				time.Sleep(3 * time.Minute)
				f.setWirePackets(func(traffic.Epoch) uint64 { return 0 })
				time.Sleep(3 * time.Minute)
				f.expectResolutions(expected)
			})
		})
	}
}

func TestRuleOfFlowsCountsOnlyItsEdge(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		f.startIdleRouter("idle")
		var config alert.Config
		for _, edge := range []string{"idle", "router"} {
			rule := alert.Rule{Layer: flows, Edge: edge, Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, For: alert.Duration(2 * time.Minute)}
			above, below := rule, rule
			above.Name, above.Above = "above_"+edge, 600
			below.Name, below.Key, below.Below = "below_"+edge, "443", 600
			config.Rules = append(config.Rules, above, below)
		}
		_, err := f.Admin().SetAlerts(t.Context(), config)
		testkit.RequireNoError(t, err)
		time.Sleep(4 * time.Minute)
		state, err := f.Admin().Alerts(t.Context())
		testkit.RequireNoError(t, err)
		rates := map[string]float64{}
		for _, fired := range state.Alerts {
			rates[fired.Rule] = math.Round(fired.Estimate)
		}
		if expected := map[string]float64{"above_router": 1000, "below_idle": 0}; !maps.Equal(rates, expected) {
			t.Errorf("the rates of the alerts are %v, expected %v", rates, expected)
		}
	})
}

// evaluateEdgeRule runs a rule on any port of the router for 4 minutes. It returns the keys of its alerts, and its first error.
func (f *flowFleet) evaluateEdgeRule(above float64) (firingKeys []string, ruleError string) {
	_, err := f.Admin().SetAlerts(f.t.Context(), alert.Config{Rules: []alert.Rule{{
		Name: "Edge", Layer: flows, Edge: "router", Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, For: alert.Duration(3 * time.Minute), Thresholds: alert.Thresholds{Above: above},
	}}})
	testkit.RequireNoError(f.t, err)
	for range 12 {
		time.Sleep(20 * time.Second)
		state, err := f.Admin().Alerts(f.t.Context())
		testkit.RequireNoError(f.t, err)
		firingKeys, ruleError = nil, cmp.Or(ruleError, state.Evaluations["Edge"].Error)
		for _, fired := range state.Alerts {
			firingKeys = append(firingKeys, fired.Key)
		}
	}
	return firingKeys, ruleError
}

// Port 53 has 1,200 packets/s. In each epoch, 60 of 180 ports with 600 packets/s outrank it.
func TestRuleOfOneEdgeFindsASteadyKeyBelowExportedFlows(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		host := f.hosts["router"]
		host.Stop()
		host.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow {
			flow := testcluster.Flow{Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), DstPort: 53, Packets: 12_000, Bytes: 1_200_000}
			exported := []testcluster.Flow{flow}
			for index := range uint16(60) {
				flow.DstPort, flow.Packets = 1000+60*uint16(epoch%exportEpochCount)+index, 18_000
				exported = append(exported, flow)
			}
			return exported
		}
		host.Start()
		if keys, ruleError := f.evaluateEdgeRule(1000); !slices.Equal(keys, []string{"53"}) || ruleError != "" {
			t.Errorf("the alerts have the keys %q and the rule has the error %q, expected 53 and none", keys, ruleError)
		}
	})
}

func TestRuleOfOneEdgeHasItsWholeMeanBeyondTheRetention(t *testing.T) {
	runFlowFleetWithOptions(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, f *flowFleet) {
		// The summaries before the rule are deleted.
		f.evaluateEdgeRule(800)
		if keys, ruleError := f.evaluateEdgeRule(800); !slices.Equal(keys, []string{"443"}) || ruleError != "" {
			t.Errorf("the alerts have the keys %q and the rule has the error %q, expected only 443 and no error", keys, ruleError)
		}
	})
}
