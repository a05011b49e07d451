package alert_test

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A flood to 2001:db8::1 ends, and packets whose copies lack the protocol continue.
func TestCutOffPacketsKeepOnlyTheAlertOfTheirKeyFiring(t *testing.T) {
	const sampleCount = 3 * fleetThreshold * 10 * fleetProbability / fleetEdgeCount
	for address, isExpectedToFire := range map[string]bool{"2001:db8::1": true, "2001:db8::2": false} {
		f := newDetectorFleet(t, 0, 0, 0)
		f.sendTraffic(20*time.Second, 2.5)
		if fired := f.findVictim(); fired.Rule == "" || !fired.IsFiring() {
			t.Fatalf("the alert is %+v, expected it to fire", fired)
		}
		for range 4 {
			epoch := traffic.EpochAt(f.now)
			f.now = epoch.End()
			for index, d := range f.detectors {
				tap := &f.taps[index]
				tap.Reset(d, epoch, fleetProbability, nil, f.random.Uint64())
				for range int(sampleCount) {
					if tap.Select(1, 100) {
						tap.Add(traffic.Sample{Count: 1, Bytes: 100, DstAddr: traffic.AddressFrom(netip.MustParseAddr(address))}, detector.Origin{ArrivalTime: epoch.Start().UnixNano()})
					}
				}
				tap.Flush(0)
				totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{3: sampleCount}}
				f.relayReport(index, d.TakeTables(&sketch.Measurement{Epoch: epoch, Probability: fleetProbability, Totals: totals}))
			}
			testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
		}
		if actual := f.findVictim(); actual.IsFiring() != isExpectedToFire {
			t.Errorf("with cut-off packets to %s the alert is %+v, expected firing to be %t", address, actual, isExpectedToFire)
		}
	}
}

// undecidedQuerier answers as if a flood had no customer because its ports were cut off.
type undecidedQuerier struct{ *detectorFleet }

func (q undecidedQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := q.detectorFleet.Query(ctx, request)
	if err == nil && len(request.Keys) == 1 && request.Keys[0] == "none+none" {
		answer.CutOff, answer.Results = 1e6, []query.Result{{Key: request.Keys[0], Estimate: 1e6, Uncounted: 1e6}}
	}
	return answer, err
}

// evaluateUndecidedFlood returns the state of a rule for guest, which shares an address, and one for own. dimensions are pushed.
func evaluateUndecidedFlood(t *testing.T, dimensions []traffic.Dimension) alert.State {
	f := newDetectorFleet(t, 0, 0, 0)
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.1/32,guest,8080\n192.0.2.2/32,own,\n"), nil)
	testkit.RequireNoError(t, err)
	schema := f.roster.NewestSchema()
	schema.Dimensions = dimensions
	schema.Customers = catalog.CustomerMap{Digest: f.customers.Digest(), CustomerCount: f.customers.NameCount()}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
	var config alert.Config
	for _, name := range f.customers.ListNames() {
		config.Rules = append(config.Rules, alert.Rule{Name: name, Dimension: traffic.Customer, Key: name, Unit: alert.PacketsPerSecond, Thresholds: victimRule.Thresholds})
	}
	f.configure(config)
	f.manager = f.newManager(undecidedQuerier{f})
	f.manager.Cluster = f
	testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
	return f.readState()
}

func TestCutOffFloodToSharedAddressGivesOnlyItsCustomersAnError(t *testing.T) {
	if state := evaluateUndecidedFlood(t, traffic.DefaultDimensions()); len(state.Alerts) != 0 || state.Evaluations["own"].Error != "" || !strings.Contains(state.Evaluations["guest"].Error, "cut off") {
		t.Errorf("the state is %+v, expected no alert, and an error only for guest", state)
	}
}

func TestRuleOnASharedAddressHasAnErrorWhileThePairIsNotPushed(t *testing.T) {
	evaluations := evaluateUndecidedFlood(t, []traffic.Dimension{traffic.Customer}).Evaluations
	if evaluations["own"].Error != "" || !strings.Contains(evaluations["guest"].Error, "add customer+dst_port") {
		t.Errorf("the evaluations are %+v, expected only guest to have an error, which names the dimension", evaluations)
	}
}
