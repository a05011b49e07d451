package alert_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func buildAddress(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, byte(host >> 16), byte(host >> 8), byte(host)})
}

// reportRise gives manager an exact count of the first rule, in the slot that begins at start.
func reportRise(manager *alert.Manager, host int, count uint64, start time.Time) {
	sample := traffic.Sample{DstAddr: traffic.AddressFrom(buildAddress(host))}
	manager.AddReports([]*querypb.StandingReport{{Version: manager.StandingQueries().GetVersion(), EdgeId: 1, RiseId: rand.Uint64() | 1, Counts: []*querypb.StandingCount{
		{Key: standing.EncodeKey(traffic.DstAddr, sample.Tuple(traffic.DstAddr)), Count: count, Dispersion: 1, Slot: int64(standing.SlotAt(start.UnixNano()))},
	}}}, start)
}

func (f *detectorFleet) listLateAlerts() []alert.Alert {
	return slices.DeleteFunc(f.readState().Alerts, func(a alert.Alert) bool { return !a.IsLate() })
}

func TestPulsesRenewTheirAlertAndFireNoLateOne(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	f.sendTraffic(23*time.Second, 0.01)
	for range 7 {
		f.sendTraffic(2*time.Second, 2.5)
		f.sendTraffic(8*time.Second, 0.01)
	}
	if actual := f.findVictim(); actual.Epoch != traffic.EpochAt(f.now)-1 || actual.Lower < fleetThreshold || f.now.Sub(actual.Since) < time.Minute {
		t.Errorf("the alert is %+v, expected the start of the first pulse and the rates of the last", actual)
	}
	f.replaceLeader()
	testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now))
	if late := f.listLateAlerts(); len(late) > 0 {
		t.Errorf("the new leader has fired %+v", late)
	}
}

func TestRiseDuringAnOutageIsNotLateWhileItsAlertFires(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	for _, age := range []time.Duration{0, 40 * time.Second} {
		reportRise(f.manager, 1, 1e6, f.now)
		testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now.Add(age)))
		f.now = f.now.Add(traffic.EpochDuration)
	}
	if alerts := f.readState().Alerts; len(alerts) != 1 {
		t.Errorf("the alerts are %+v, expected only the live one", alerts)
	}
}

func TestRiseFiresLateBeyondTheReachOfAPull(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{25 * time.Minute: 1, 35 * time.Minute: 0} {
		f := newDetectorFleet(t, 0, time.Second, 0)
		f.manager = apitest.NewAlertManager(f, new(apitest.AlertStore)) // It has no rules, so it ignores the reports.
		f.sendTraffic(3*time.Second, 2.5)
		log := standing.Log{MaxBytes: 1 << 20}
		for _, report := range f.reports {
			log.Append(report, f.now)
		}
		f.now = f.now.Add(age)
		f.reports, _ = log.Read(0, log.MaxBytes, f.now)
		f.replaceLeader()
		testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now))
		if late := f.listLateAlerts(); len(late) != expectedCount {
			t.Errorf("after an outage of %s the late alerts are %+v, expected %d", age, late, expectedCount)
		}
	}
}

func TestSmallerRisesDisplaceNoLargerAlert(t *testing.T) {
	f := newDetectorFleet(t, 0, time.Second, 0)
	reportRise(f.manager, 0, 1e7, f.now)
	testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now))
	f.now = f.now.Add(traffic.EpochDuration)
	for host := range 1200 {
		reportRise(f.manager, 1+host, 1e5, f.now)
	}
	testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now))
	reportRise(f.manager, 5000, 1e6, f.now)
	testkit.RequireNoError(t, f.manager.FireRises(t.Context(), f.now))
	if firing := f.listFiring(); len(firing) != 1000 || !slices.Contains(firing, buildAddress(0).String()) || !slices.Contains(firing, buildAddress(5000).String()) {
		t.Errorf("%d alerts fire, expected 1000 with the two largest", len(firing))
	}
}

func TestFilterOfADroppedCustomerIsAnErrorWithoutAKey(t *testing.T) {
	f := newDetectorFleet(t, 0, 0, 0)
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.0/24,acme\n"), nil)
	testkit.RequireNoError(t, err)
	schema := f.roster.NewestSchema()
	schema.Customers = catalog.CustomerMap{Digest: 1, CustomerCount: 1, UnmappedIDs: []uint32{1}}
	testkit.RequireNoError(t, f.roster.Apply(catalog.Change{Version: 1, FirstEpoch: 1, Schema: &schema}))
	rule := victimRule
	rule.Filters = map[traffic.Dimension]string{traffic.Customer: "acme"}
	f.configure(alert.Config{Rules: []alert.Rule{rule}})
	f.replaceLeader()
	for index := range fleetEdgeCount {
		f.relayReport(index, &querypb.StandingReport{Version: f.manager.StandingQueries().GetVersion(), Epoch: int64(traffic.EpochAt(f.now) - 1), RuleMask: 1})
	}
	testkit.RequireNoError(t, f.manager.Step(t.Context(), f.now))
	if actual := f.readState().Evaluations[rule.Name].Error; !strings.Contains(actual, `"acme" is not in the customer map`) {
		t.Errorf("the rule's error is %q, expected it to name the customer", actual)
	}
}

func TestLinkOpensTheEpochInWhichAWindowFired(t *testing.T) {
	var link string
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ GeneratorURL string }
		if json.NewDecoder(r.Body).Decode(&alerts) == nil {
			link = alerts[0].GeneratorURL
		}
	}))
	f := newDetectorFleet(t, 0, 5*time.Second, 0)
	f.configure(alert.Config{Rules: f.readState().Rules, Alertmanagers: []string{server.URL}})
	f.replaceLeader()
	f.manager.PageURL = "http://page"
	epoch := traffic.EpochAt(f.now)
	reportRise(f.manager, 1, 1e6, f.now.Add(time.Second))
	testkit.RequireNoError(t, errors.Join(f.manager.FireRises(t.Context(), f.now), f.manager.DeliverTo(t.Context(), 0, f.now)))
	if server.Close(); !strings.Contains(link, fmt.Sprint("epoch=", epoch)) {
		t.Errorf("the link is %s, expected epoch %d, and not that of the window's start", link, epoch)
	}
}
