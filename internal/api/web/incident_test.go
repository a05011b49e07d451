package web_test

import (
	"math/rand/v2"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// floodRow adds 20,000 packets/s from a new prefix to port 123 in the last epoch.
const floodRow = "50000,10000,fra-2,fra,203.0.113.1,acme,123,200000,468"

var anonymous = apiserver.Options{AnonymousReads: true}

func TestOperatorGetsFromAChangeToItsCause(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", floodRow)
	p.ExpectText(".u-legend", "27.5 k packets/s", "203.0.113.0/24")
	p.Expect(webtest.FindElement("tr", "▲ new") + `?.cells[0].title === "203.0.113.0/24"`)
	p.ClickLink("Changes")
	p.Expect(webtest.FindElement(".panel", "Largest changes") + `?.querySelector("tbody tr").innerText.match(/203.0.113.0.24\s+▲ new\s+(19|20)\.\d k/)`)
	p.ClickLink("203.0.113.0/24")
	p.ClickLink("Packet length")
	p.ExpectText("#toolbar", "203.0.113.0/24 ×")
	p.ExpectText(".panel h2", "pulled from the edges")
	p.Expect(`[...document.querySelectorAll("td.name")].map((cell) => cell.innerText).join() === "468"`)
	// Edges retain 15 minutes, so no longer period is offered.
	p.Expect(`[...document.querySelector("select[name=window]").options].at(-1).value === "15m"`)
	p.ClickLink("468")
	p.ClickLink("Destination port")
	p.ExpectText("#toolbar", "203.0.113.0/24 ×", "468 ×")
	p.Expect(`[...document.querySelectorAll("td.name")].map((cell) => cell.innerText).join() === "123"`)
}

func TestSearchRecognizesPortsAddressesAndNames(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	search := func(text string) {
		p.Expect(`document.querySelector("#content > *") && !document.querySelector("[aria-busy]")`)
		p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), text))
	}
	search("443\r")
	p.ExpectText("h1", "443", "Destination port")
	search("192.0.3.77\r")
	p.ExpectText("h1", "192.0.3.0/24")
	search("ac")
	p.ClickLink("acme Customer")
	p.ExpectText("h1", "acme")
	search("no such thing\r")
	p.ExpectText(".suggestions", "No address")
	p.ExpectText("#clock", "Live")
}

func TestChartAndTypedTimeSelectTheMoment(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.DragOverChart(0.25, 0.25)
	p.ExpectText("#clock", "Paused", "Epoch 1,")
	p.ExpectText(".panel h2", "00:00:10 to 00:00:20")
	p.ClickLink("Later")
	p.ExpectText(".panel h2", "00:00:20 to 00:00:30")
	p.ClickLink("Resume")
	p.Expect(`document.querySelector("input[name=start]").value === ""`)
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "0:00:44\r"))
	p.ExpectText(".panel h2", "00:00:40 to 00:00:50")
	p.ClickLink("Fleet")
	p.ExpectText(".banner", "not kept for past epochs")
	p.Expect(`!` + webtest.FindElement(".panel", "Watched keys"))
}

func TestUpdatesKeepFocusSelectionAndScrollPosition(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", floodRow)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.ExpectText(".panel h2", "00:00:40 to 00:00:50")
	p.Do(chromedp.EmulateViewport(700, 600))
	p.Expect(`(window.link = ` + webtest.FindElement("td a", "192.0.3.0/24") + `) && (link.focus(), getSelection().selectAllChildren(link), link.closest(".panel").scrollLeft = 30)`)
	// The flood's row now precedes the selected one.
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5})
	p.Expect(`[...document.querySelectorAll("td.name")].map((cell) => cell.innerText).join() === "203.0.113.0/24,192.0.2.0/24,192.0.3.0/24,2001:db8::/48"`)
	p.Expect(`document.activeElement === link && String(getSelection()) === "192.0.3.0/24" && link.closest(".panel").scrollLeft === 30`)

	p.Expect(`(document.querySelector("select[name=region]").focus(), true)`)
	p.SelectOption("region", "ams")
	p.ExpectText(".panel h2", "region ams")
	p.Expect(`document.activeElement.name === "region" && document.activeElement.value === "ams"`)
}

func TestPhoneShowsNameRateAndBoundsTogether(t *testing.T) {
	p := openPage(t, anonymous, "/?dimension=customer")
	p.Do(chromedp.EmulateViewport(390, 800))
	p.ExpectText("td a", apitest.MarkupCustomer)
	p.Expect(`[...` + webtest.FindElement(".panel > table tr", "onerror") + `.cells].filter((cell) => cell.offsetWidth > 0 && cell.getBoundingClientRect().right <= 390).length === 3`)
	p.Expect(`document.documentElement.scrollWidth <= 390`)
}

func TestTabThatWasHiddenIsNotLiveUntilItHasLoaded(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.ExpectText("#clock", "Live")
	setHidden := func(value string) {
		p.Expect(`Object.defineProperty(document, "hidden", {value: ` + value + `, configurable: true}).dispatchEvent(new Event("visibilitychange"))`)
	}
	setHidden("true")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 3})
	p.ExpectText("#clock", "Updating")
	setHidden("false")
	p.ExpectText("#clock", "Live", "Epoch 3,")
	p.ExpectText(".panel h2", "00:00:30 to 00:00:40")
}

func TestLoadThatEndsInAHiddenTabDoesNotMakeItLive(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.ExpectText("#clock", "Live")
	// The first event starts or queues a load, and the second hides the tab before it ends.
	p.Expect(`[false, true].every((value) => Object.defineProperty(document, "hidden", {value, configurable: true}).dispatchEvent(new Event("visibilitychange")))`)
	time.Sleep(2 * time.Second)
	p.ExpectText("#clock", "Updating")
}

type memoryStore struct{ apitest.AlertStore }

func TestAlertmanagerLinkOpensTheEvidenceOverTLS(t *testing.T) {
	t.Parallel()
	backend := apitest.NewBackend(t, floodRow)
	manager := apitest.NewAlertManager(backend, new(memoryStore))
	server := httptest.NewUnstartedServer(apiserver.NewHandler(apiserver.Options{Backend: backend, Alerts: manager, ReadToken: "read"}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	manager.PageURL = server.URL
	alertmanagerURL := apitest.StartAlertmanager(t, "{route: {receiver: none}, receivers: [{name: none}]}")
	testkit.RequireNoError(t, manager.Configure(t.Context(), alert.Config{Alertmanagers: []string{alertmanagerURL}, Rules: []alert.Rule{{
		Name:       "Flood",
		Dimension:  traffic.DstPort,
		Region:     "fra",
		Unit:       alert.PacketsPerSecond,
		Thresholds: alert.Thresholds{Above: 15e3, ClearBelow: 9e3},
	}}}))
	testkit.RequireNoError(t, manager.Step(t.Context(), time.Now()))
	manager.Collector = apitest.NewCollector(t, apitest.LastEpoch, attack.Shapes[0].Generate.Modify(func(p *attack.Packet, _ *rand.Rand) {
		p.Source, p.DestinationPort = netip.MustParseAddr("203.0.113.1"), 123
	}))
	testkit.RequireNoError(t, manager.RecordFirings(t.Context()))
	testkit.RequireNoError(t, manager.CollectEvidence(t.Context(), traffic.Epoch(apitest.LastEpoch).End()))
	testkit.RequireNoError(t, manager.RecordFirings(t.Context()))
	testkit.RequireNoError(t, manager.DeliverTo(t.Context(), 0, time.Now()))
	var active []struct{ GeneratorURL string }
	testkit.RequireNoError(t, apitest.GetJSON(alertmanagerURL+"/api/v2/alerts", &active))
	if len(active) != 1 || !strings.HasPrefix(active[0].GeneratorURL, "https://") {
		t.Fatalf("Alertmanager has %+v, expected one alert with a link", active)
	}

	p := webtest.OpenTab(t)
	p.Do(webtest.NewCommand(security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}))
	p.Do(chromedp.Navigate(active[0].GeneratorURL))
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), "read\r"))
	p.ExpectText(".banner", "Evidence for Flood on 123")
	p.ExpectText("tr", "Firing", "fra", "above 15.0 k packets/s, clears below 9.00 k", "11211", "edge-1", "memcached reflection")
	p.ExpectText("pre", "udp sport 11211", "source-port [ =11211 ]")
	p.ClickLink("203.0.113.0/24")
	p.ExpectText("#toolbar", "203.0.113.0/24", "123 ×")
	p.ExpectText("#clock", "Paused", "Epoch 5,")
	p.ExpectText(".card", "k packets/s")
}
