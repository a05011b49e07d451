package web_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newFloodAlert returns an alert on a port that has fired since an epoch. No epoch has its rates.
func newFloodAlert(port string, since traffic.Epoch) alert.Alert {
	return alert.Alert{
		Rule: "Flood", Key: port, Labels: map[string]string{"dimension": "dst_port"}, Since: since.Start(), Epoch: apitest.LastEpoch,
		Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 400, ClearBelow: 300}, Estimate: 77e6, Lower: 76e6, Upper: 78e6,
	}
}

// storeAlerts replaces the state with the rule Flood and alerts, and returns the options of a server that reads it.
func (s *memoryStore) storeAlerts(t *testing.T, alerts ...alert.Alert) apiserver.Options {
	return s.storeState(t, alert.State{
		Config:        alert.Config{Rules: []alert.Rule{{Name: "Flood", Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 400}}}},
		Evaluations:   map[string]alert.Evaluation{"Flood": {Error: "too many keys"}},
		Alerts:        alerts,
		DeliveryError: "connection refused",
	})
}

func (s *memoryStore) storeState(t *testing.T, state alert.State) apiserver.Options {
	data, err := json.Marshal(state)
	testkit.RequireNoError(t, err)
	loaded, err := s.LoadAlerts(t.Context())
	testkit.RequireNoError(t, errors.Join(err, s.StoreAlerts(t.Context(), alert.Records{Version: loaded.Version + 1, Head: data})))
	manager := apitest.NewAlertManager(nil, s)
	return apiserver.Options{AnonymousReads: true, Alerts: manager}
}

func TestAlertsViewShowsResolutionsAndErrors(t *testing.T) {
	firing, resolved, late := newFloodAlert("443", 2), newFloodAlert("53", 3), newFloodAlert("80", 3)
	firing.Region, firing.Baseline = "ams", &alert.Baseline{Rate: 80}
	resolved.ResolvedAt, resolved.Resolution = traffic.Epoch(4).End(), alert.Cleared
	late.NoticedAt = traffic.Epoch(5).End()
	p := openPage(t, new(memoryStore).storeAlerts(t, firing, resolved, late), "/?view=alerts")
	p.ExpectText("tr", "Firing", "usually 80.0", "too many keys", "Resolved", "1970-01-01 00:00:50")
	p.Expect(webtest.FindElement("tr", "Late") + `?.innerText.includes("77.0 M packets/s")`)
	p.ExpectText(".banner.bad", "connection refused")
	p.ClickLink("443")
	p.ExpectText(".card", "1 of 1")
	p.ExpectText("#clock", "Epoch 2,")
	// The other alerts had not fired by that epoch.
	p.ClickLink("Alerts")
	p.ExpectText(".panel h2", "as of this epoch")
	p.Expect(`!` + webtest.FindElement("td a", "53"))
}

func TestAlertOfAWindowShowsItsOwnRateAndLinksWithItsFilters(t *testing.T) {
	// The window begins in the epoch before the burst.
	burst := newFloodAlert("443", 1)
	burst.Since, burst.FiredEpoch = burst.Since.Add(9700*time.Millisecond), 2
	burst.WindowEnd, burst.Filters = burst.Since.Add(time.Second), map[traffic.Dimension]string{traffic.Customer: "acme"}
	p := openPage(t, new(memoryStore).storeAlerts(t, burst), "/?view=alerts")
	p.ExpectText("tr", "Provisional", "77.0 M packets/s", "fleet, customer=acme")
	p.ClickLink("443")
	p.ExpectText("#clock", "Epoch 2,")
	p.Expect(`location.search.includes("customer=acme")`)
}

func TestAlertRatesAreUnknownWhileAllEdgesAreStopped(t *testing.T) {
	p := openPage(t, new(memoryStore).storeAlerts(t, newFloodAlert("443", 2)), "/?view=alerts")
	p.ExpectText("td", "k packets/s")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, AreEdgesStopped: true})
	p.ExpectText(".banner.warning", "0 of 3 edges are covered. The rates are unknown.")
	p.Expect(webtest.FindElement("tr", "Firing, partial data") + `?.innerText.match(/unknown\s+unknown/)`)
	p.ExpectText("#clock", "Live, partial")
}

func TestPausedAlertsViewHasTheStateAndTheRateOfItsEpoch(t *testing.T) {
	resolved := newFloodAlert("123", 2)
	resolved.ResolvedAt, resolved.Resolution = traffic.Epoch(5).End(), alert.Cleared
	p := openPage(t, new(memoryStore).storeAlerts(t, resolved), "/?view=alerts&epoch=3", "30000,10000,fra-2,fra,203.0.113.1,acme,123,200000,468")
	p.Expect(webtest.FindElement("tr", "Firing") + `?.innerText.match(/\s(19|20)\.\d k packets/)`)
	p.Expect(`!` + webtest.FindElement("tr", "00:01:00"))
}

func TestEvidenceAppearsOnAnOpenPageAndItsLinkIsInView(t *testing.T) {
	store, flood := new(memoryStore), newFloodAlert("443", 2)
	p := openPage(t, store.storeAlerts(t, flood), "/?view=alerts&rule=Flood&key=443&epoch=2")
	p.ExpectText(".banner", "None has been collected yet")
	flood.Evidence = &evidence.Evidence{Epoch: 2, Tables: []evidence.Table{{Field: "src_port", Rows: []evidence.Row{{Key: "11211"}}}}}
	store.storeAlerts(t, flood)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.ExpectText("td a", "11211")
	for _, width := range []int64{360, 800, 1280, 1920} {
		p.Do(chromedp.EmulateViewport(width, 900))
		p.Expect(webtest.FindElement("td a", "Evidence") + `.getBoundingClientRect().right < innerWidth`)
	}
}

func TestPausedAlertsViewHasAnEarlierFiringOfAKey(t *testing.T) {
	first, second := newFloodAlert("443", 1), newFloodAlert("443", 5)
	first.ID, first.ResolvedAt, first.Resolution = "0000000010-000000000001", traffic.Epoch(3).End(), alert.Cleared
	options := new(memoryStore).storeAlerts(t, second)
	testkit.RequireNoError(t, options.Alerts.History.StoreFirings(t.Context(), []alert.Alert{first}, 0))
	p := openPage(t, options, "/?view=alerts&epoch=2")
	p.Expect(webtest.FindElement(".panel", "as of this epoch") + `?.querySelector("tbody").innerText.match(/^Firing.*443.*00:00:10\s*$/s)`)
}

func TestHistoryMarksALossAlert(t *testing.T) {
	loss := newFloodAlert("443", 1)
	loss.ID, loss.ResolvedAt, loss.Resolution, loss.LossEdges = "0000000010-000000000001", traffic.Epoch(3).End(), alert.Cleared, []string{"fra-1"}
	options := new(memoryStore).storeAlerts(t)
	testkit.RequireNoError(t, options.Alerts.History.StoreFirings(t.Context(), []alert.Alert{loss}, 0))
	p := openPage(t, options, "/?view=alerts")
	p.Expect(webtest.FindElement(".panel", "lists 30 days") + `?.innerText.includes("Lost on fra-1")`)
}

func TestOpenAlertsViewShowsAnAlertBeforeTheNextEpoch(t *testing.T) {
	store := new(memoryStore)
	p := openPage(t, store.storeAlerts(t), "/?view=alerts")
	for _, port := range []string{"443", "53", "80"} {
		store.storeAlerts(t, newFloodAlert(port, 5))
		p.ExpectText("td a", port)
	}
}

// failingHistory cannot be read.
type failingHistory struct{ alert.History }

func (failingHistory) ReadFirings(context.Context, alert.FiringQuery) ([]alert.Alert, error) {
	return nil, query.ErrNoQuorum
}

func TestEvidenceStatesWhyItIsAbsent(t *testing.T) {
	dip := newFloodAlert("443", 2)
	dip.Thresholds = alert.Thresholds{Below: 1e9}
	options := new(memoryStore).storeAlerts(t, dip)
	options.Alerts.History = failingHistory{}
	p := openPage(t, options, "/?view=alerts&rule=Flood&key=443")
	p.ExpectText(".banner", "falling traffic has none")
	p.Open("?view=alerts&rule=Flood&key=53&firing=0000000010-000000000001")
	p.ExpectText(".banner", "cannot be read now", "no quorum")
}
