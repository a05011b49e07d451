package alert_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// Each test shows a bug of docs/known-issues.md, and fails once that is gone.

// listAlertKeysAfterRise returns the keys that fire if the catalog has the map of catalogRows, and an edge reports a flood of bolt under that of edgeRows.
func listAlertKeysAfterRise(t *testing.T, catalogRows, edgeRows string) (keys []string) {
	f := newDetectorFleet(t, 0, 0, 0)
	edgeMap, err := customer.ReadCSV(strings.NewReader(edgeRows), nil)
	testkit.RequireNoError(t, err)
	f.customers, err = customer.ReadCSV(strings.NewReader(catalogRows), nil)
	testkit.RequireNoError(t, err)
	schema := f.roster.NewestSchema()
	schema.Customers = catalog.CustomerMap{Digest: f.customers.Digest(), CustomerCount: strings.Count(catalogRows, "\n")}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
	f.configure(alert.Config{Rules: []alert.Rule{{
		Name: "Customer", Dimension: traffic.Customer, Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: fleetThreshold},
	}}})
	f.replaceLeader()
	id, _ := edgeMap.ID("bolt")
	f.manager.AddReports([]*querypb.StandingReport{{
		Version: f.manager.StandingQueries().GetVersion(), EdgeId: 1, RiseId: 1, CustomerMapDigests: []uint64{edgeMap.Digest()},
		Counts: []*querypb.StandingCount{{
			Key: standing.EncodeKey(traffic.Customer, traffic.Tuple{{Low: uint64(id)}}), Count: 10 * fleetThreshold, Dispersion: 1, Slot: int64(standing.SlotAt(f.now.UnixNano())),
		}},
	}}, f.now)
	testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now.Add(time.Second)))
	for _, fired := range f.readState().Alerts {
		keys = append(keys, fired.Key)
	}
	return keys
}

func TestKnownBugFloodUnderALostMapFiresForNoCustomerOrTheWrongOne(t *testing.T) {
	const acmeRow, boltRow = "192.0.2.0/24,acme\n", "198.51.100.0/24,bolt\n"
	if keys := listAlertKeysAfterRise(t, acmeRow+boltRow, acmeRow+boltRow); !slices.Equal(keys, []string{"bolt"}) {
		t.Fatalf("under the catalog's map the alerts have the keys %q, expected bolt", keys)
	}
	if keys := listAlertKeysAfterRise(t, acmeRow, acmeRow+boltRow); len(keys) != 0 {
		t.Errorf("a customer of only the lost map fires for %q; if that is bolt, the bug is gone", keys)
	}
	// A lost merge has given bolt the ID that acme has in the restored map.
	if keys := listAlertKeysAfterRise(t, acmeRow, boltRow+"192.0.2.0/24,cask\n"); !slices.Equal(keys, []string{"acme"}) {
		t.Errorf("a renumbered customer fires for %q instead of acme, so the bug is gone", keys)
	}
}

// The windows of each burst have 1.8 times the threshold, and the mean of its epoch is under it.
func TestKnownBugBurstThatNeedsTheTrafficOfOtherEdgesFiresNothing(t *testing.T) {
	for idleFactor, isExpected := range map[float64]bool{0: true, 0.79: false} {
		f := newDetectorFleet(t, 0, time.Second, 0)
		f.idleEdgeCount, f.idleFactor = fleetEdgeCount-1, idleFactor
		ordinaryFactor := 0.8 - idleFactor
		f.sendTraffic(33*time.Second, ordinaryFactor)
		f.sendTraffic(1500*time.Millisecond, ordinaryFactor+1)
		if f.sendTraffic(17*time.Second, ordinaryFactor); (f.findVictim().Rule != "") != isExpected {
			t.Errorf("with %g times the threshold on other edges the alert is %+v; if the burst has fired, the bug is gone", idleFactor, f.findVictim())
		}
	}
}

// Each edge takes most of the burst to tell its quarter from the noise of the key's ordinary traffic.
func TestKnownBugSpreadBurstFiresNothing(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.sendTraffic(33*time.Second, 0.8)
	f.sendTraffic(1500*time.Millisecond, 1.6)
	if f.sendTraffic(17*time.Second, 0.8); f.findVictim().Rule != "" {
		t.Error("a burst over four edges has fired, so the bug is gone")
	}
}

// The reports cannot show that the key was under the threshold between the pulses.
func TestKnownBugPulsesSatisfyForIfNoWindowProvesTheirGaps(t *testing.T) {
	for name, test := range map[string]struct{ factor, idleFactor float64 }{
		"0.9 times the threshold on their edge":  {0.9, 0},
		"0.5 times the threshold on other edges": {0.01, 0.5},
	} {
		f := newDetectorFleet(t, 0, time.Second, 30*time.Second)
		f.idleEdgeCount, f.idleFactor = fleetEdgeCount-1, test.idleFactor
		if f.sendPulses(test.factor); f.findVictim().Rule == "" {
			t.Errorf("pulses beside %s fire nothing, so the bug is gone", name)
		}
	}
}
