package web_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// page is a browser tab on a simulated cluster.
type page struct {
	*webtest.Tab
	backend *apitest.Backend
	server  *httptest.Server
}

func openPage(t *testing.T, options apiserver.Options, target string, extraRows ...string) page {
	t.Parallel()
	return openBackend(t, apitest.NewBackend(t, extraRows...), options, target)
}

func openBackend(t *testing.T, backend *apitest.Backend, options apiserver.Options, target string) page {
	p := page{Tab: webtest.OpenTab(t), backend: backend}
	options.Backend = p.backend
	p.server = apitest.Serve(t, options)
	p.Do(chromedp.Navigate(p.server.URL + target))
	return p
}

func TestDrillDownFromTopKeysHasShareableURLs(t *testing.T) {
	p := openPage(t, apiserver.Options{AnonymousReads: true}, "/?view=top")
	p.ExpectText(".card", "7.50 k packets/s", "60.0 Mbit/s", "3 of 3")
	p.ExpectText("tbody tr:first-child", "192.0.2.0/24", " – ")
	p.SelectOption("dimension", "customer")
	p.ExpectText("td a", apitest.MarkupCustomer)
	p.ClickLink("acme")
	expectCustomerView := func() {
		p.ExpectText("h1", "acme")
		p.Expect(webtest.FindElement(".panel", "By source prefix") + `?.innerText.includes("192.0.3.0/24")`)
		p.Expect(webtest.FindElement(".panel", "By destination port") + `?.innerText.includes("443")`)
		p.Expect(webtest.FindElement(".panel", "By region") + `?.querySelector("tbody tr").innerText.includes("fra")`)
		p.ExpectText(".u-legend", "Lower", "Upper", "k packets/s")
	}
	expectCustomerView()
	p.Do(chromedp.Reload())
	expectCustomerView()

	p.Expect("history.back() || true")
	p.ClickLink(apitest.MarkupCustomer)
	p.ExpectText("h1", apitest.MarkupCustomer)
	p.ExpectText("td a", "2001:db8::/48")
	p.Expect(`document.title === "sketchmon" && !document.querySelector("main img")`)
	p.Expect(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`)
}

func TestAddressIsShownAsItsPrefix(t *testing.T) {
	p := openPage(t, apiserver.Options{AnonymousReads: true}, "/?view=key&key=::ffff:192.0.2.9")
	p.ExpectText("h1", "192.0.2.0/24")
	p.ExpectText(".card", "k packets/s")
	p.Expect(`new URLSearchParams(location.search).get("key") === "192.0.2.0/24"`)
}

func TestPageStatesUncoveredTimeAndSmallKeys(t *testing.T) {
	p := openPage(t, apiserver.Options{AnonymousReads: true}, "/?view=key&key=10.0.0.0/24&region=fra")
	p.ExpectText(".panel", "Too small to break down", "steps the key is too small")
	p.ExpectText(".banner", "too small to tell from noise")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, Uncovered: query.Periods{}.Append(time.Unix(0, 0), time.Unix(40, 0), query.PeriodExpired)})
	p.ExpectText(".banner", "Not covered: 1970-01-01 00:00:00 to 1970-01-01 00:00:40 UTC (past retention")
}

func TestPageFollowsPartialAnswersAndOutages(t *testing.T) {
	p := openPage(t, apiserver.Options{AnonymousReads: true}, "/?dimension=dst_port")
	p.ExpectText("#clock", "Epoch 5")
	p.Expect(`!document.querySelector(".partial, .banner")`)

	p.backend.SetCondition(apitest.Condition{NewestEpoch: 3, PartialEpochs: []traffic.Epoch{3}})
	p.ExpectText(".banner.warning", "Partial answer: 2 of 3 edges", "1 missing (no summary): ams-1")
	p.Expect(`document.title.startsWith("Partial")`)
	p.ClickLink("Pause")
	p.ExpectText("#clock", "Paused", "ended 1970-01-01 00:00:40")
	p.Expect(`!` + webtest.FindElement("#clock a", "Later"))
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5, PartialEpochs: []traffic.Epoch{3}})
	p.Do(chromedp.Reload())
	p.ExpectText(".panel.partial h2", "00:00:30 to 00:00:40")
	p.ClickLink("Resume")
	p.ClickLink("443")
	p.Expect(webtest.FindElement(".panel", "Over time") + `?.innerText.includes("shaded periods are partial")`)

	p.backend.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	p.ExpectText("#error", "cannot answer", "retries by itself", "out of date")
	p.Expect(`document.querySelector("#error details").textContent.includes("no quorum")`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5})
	p.Expect(`!document.querySelector(".stale, .banner")`)

	testkit.RequireNoError(t, p.server.Listener.Close())
	p.server.CloseClientConnections()
	p.ExpectText("#error", "unreachable", "Open another coordinator", "out of date")
}

func TestFleetViewShowsRegionsEdgesAndTheirPlan(t *testing.T) {
	p := openPage(t, apiserver.Options{AnonymousReads: true}, "/?view=fleet")
	p.ExpectText("tbody tr:first-child", "fra", "5.50 k", "2 of 2")
	p.ExpectText(".u-legend", "Budget")
	p.ExpectText(".panel", "Watched keys")
	p.Expect(webtest.FindElement("tr", "Watch on acme") + `?.innerText.match(/Met\s+±[\d.]+%\s+±5%/)`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5, PartialEpochs: []traffic.Epoch{5}})
	p.ExpectText(".banner.warning", "2 of 3 edges")
	p.ExpectText("tbody tr:first-child", "unknown", "0 of 1")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5})
	p.ClickLink("fra")
	p.ClickLink("fra-2")
	p.ExpectText(".banner", "Edge fra-2 is planned to sample 1 in")
	p.ExpectText(".u-legend", "1.50 k packets/s")
	p.ClickLink("Show its top keys")
	p.ExpectText("tbody tr:first-child", "192.0.3.0/24")
}

func TestPageTakesItsTokenFromTheAddress(t *testing.T) {
	p := openPage(t, apiserver.Options{ReadToken: "read"}, "/?view=top#token=read")
	p.ExpectText("main", "192.0.2.0/24")
	p.Expect(`!location.href.includes("token")`)
}

func TestPageAsksForTheToken(t *testing.T) {
	p := openPage(t, apiserver.Options{ReadToken: "read"}, "/?dimension=customer")
	p.ExpectText("#error", "needs a token")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), "wrong\r"))
	p.ExpectText("#error", "token was refused")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), "read\r"))
	p.ExpectText("td a", "acme")
	p.ExpectText("#clock", "Live")
	p.Expect(`!location.href.includes("read")`)
}

func TestTokenInCurlyQuotesIsRefused(t *testing.T) {
	p := openPage(t, apiserver.Options{ReadToken: "read"}, "/#token=%E2%80%9Cread%E2%80%9D")
	p.ExpectText("#error", "token was refused")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), "read\r"))
	p.ExpectText("#clock", "Live")
}

func TestCauseOfAnOutageStaysOpen(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{Err: query.ErrNoQuorum})
	p.Expect(`document.querySelector("#error details")?.toggleAttribute("open", true)`)
	p.backend.SetCondition(apitest.Condition{Err: query.ErrUnavailable})
	p.Expect(`document.querySelector("#error details[open]")?.textContent.includes("no quorum") === false`)
}
