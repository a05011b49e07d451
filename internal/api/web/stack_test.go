package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// submitText types text into the named input, and submits its form.
func (p page) submitText(name, text string) {
	p.Expect(fmt.Sprintf(`!document.querySelector("[aria-busy]") && ((input) => input && ((input.value = %q), input.form.requestSubmit(), true))(document.querySelector("input[name=%s]"))`, text, name))
}

func TestStackedChartHasTheLargestKeysAndTheRest(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", listManyPrefixes(20)...)
	for _, filter := range []string{"", "&customer=acme"} {
		w := p.readView(t, "epoch=4"+filter, "dimension=src_prefix&epoch=4"+filter)
		top := fetchReply[query.Answer](w, "/top", w.selection, "limit", "8")
		rest := top.Total
		if filter != "" {
			rest = fetchReply[api.Series](w, "/series", url.Values{"dimension": {"customer"}, "key": {"acme"}, "start": {"20s"}}).Points[0].Estimate
		}
		var expected []float64
		for _, result := range top.Results {
			expected, rest = append(expected, result.Estimate/10), rest-result.Estimate
		}
		w.expectFigures("the legend", strings.Join(w.screen.Legends["Largest keys"], " | "), append(expected, max(rest, 0)/10)...)
	}
}

func TestHiddenBandStaysHiddenAfterAnUpdate(t *testing.T) {
	p := openPage(t, anonymous, "/?dimension=dst_port")
	band := webtest.FindElement("[data-key='Largest keys'] .u-series", "443")
	p.Expect(band + `?.firstChild.dispatchEvent(new MouseEvent("click", {bubbles: true}))`)
	p.Expect(band + `.classList.contains("u-off")`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.ExpectText("#clock", "Epoch 4")
	p.Expect(band + `.classList.contains("u-off") && document.querySelectorAll(".u-series.u-off").length === 1`)
}

func TestRegionsAndEdgesAreFiltersAndGroupings(t *testing.T) {
	p := openPage(t, anonymous, "/?dimension=dst_port")
	p.SelectOption("dimension", "region")
	p.ExpectText("[data-key='Largest keys'] .u-series", "fra", "ams", "All others")
	p.SelectOption("second_dimension", "region+dst_port")
	p.ExpectText("td a", "ams+443", "fra+80")
	p.SelectOption("filter_field", "region")
	p.submitText("filter_value", "ams")
	p.ExpectText(".panel h2", "region ams")
	p.Expect(`!` + webtest.FindElement("td a", "fra"))
	p.SelectOption("filter_field", "edge")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.ExpectText("#clock", "Epoch 4")
	p.submitText("filter_value", "fra-2")
	p.ExpectText(".panel h2", "edge fra-2")
}

func TestAnyPeriodIsCountedOrRefused(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.submitText("start", "0m30s")
	p.ExpectText(".panel h2", "00:00:30 to 00:01:00")
	p.ExpectText("#clock", "Live")
	p.Open("?window=2h30m")
	p.ExpectText(".panel h2", "00:00:00 to 00:01:00")
	p.Open("?window=soon")
	p.ExpectText("#error", `window "soon" is not a duration`)
}

func TestBaselineThatOverlapsALongerPeriodBecomesThePreviousPeriod(t *testing.T) {
	p := openPage(t, anonymous, "/?view=changes&baseline=10s&window=30s")
	p.ExpectText(".panel h2", "against 1970-01-01 00:00:00 to 00:00:30")
	p.Expect(`document.querySelector("select[name=baseline]").value === ""`)
}

func TestOnlyARiseOfMuchTrafficIsRed(t *testing.T) {
	p := openPage(t, anonymous, "/?view=changes&dimension=dst_port", "50000,10000,fra-2,fra,203.0.113.1,acme,123,200000,468", "50000,10000,fra-2,fra,203.0.114.1,acme,22,4000,468")
	p.Expect(webtest.FindElement("tr", "123") + `?.querySelector(".badge.bad")`)
	p.Expect(`[...document.querySelectorAll("tr")].find((row) => row.cells[0]?.innerText === "22")?.querySelector(".badge.neutral")`)
}

func TestKeyOfAnAlertInsideAnEpochShowsItsTrafficSoFar(t *testing.T) {
	burst := newFloodAlert("443", 5)
	burst.WindowStart, burst.WindowEnd = traffic.Epoch(5).Start(), traffic.Epoch(5).Start().Add(2e9)
	p := openPage(t, new(memoryStore).storeAlerts(t, burst), "/?view=top")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.Open("?view=key&dimension=dst_port&key=443&epoch=5")
	p.ExpectText(".banner", "Epoch 5 has not ended", "So far, Flood has counted 77.0 M packets/s")
	p.ExpectText(".panel h2", "00:00:40 to 00:00:50")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5})
	p.ExpectText(".panel h2", "00:00:50 to 00:01:00")
	p.Expect(`!document.querySelector(".banner")`)
}

func TestEveryBlindRuleAndItsRegionAreNamed(t *testing.T) {
	store := new(memoryStore)
	var rules []alert.Rule
	for _, region := range []string{"fra", "ams"} {
		rules = append(rules, alert.Rule{Name: "In-" + region, Region: region, Dimension: traffic.DstPort, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 400}})
	}
	p := openPage(t, store.storeState(t, alert.State{Config: alert.Config{Rules: rules}}), "/?view=alerts")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5, AreEdgesStopped: true, EditAnswer: func(answer *query.Answer) {
		for index := range 100 {
			answer.Coverage.Missing = append(answer.Coverage.Missing, query.Gap{Edge: fmt.Sprint(answer.Region, index), Reason: traffic.ReasonNoSummary})
		}
	}})
	p.ExpectText(".banner.warning", "Partial answers in 2 scopes", "region fra: 0 of 2", "region ams: 0 of 1")
	p.Expect(webtest.FindElement("tr", "In-fra") + `.innerText.includes("Blind") && ` + webtest.FindElement("tr", "In-ams") + `.innerText.includes("Blind")`)
	p.ClickLink("90 more")
	p.ExpectText("h1", "Region fra")
}

func TestAlertTableFitsALaptopAndAPhoneAndHasNoRateOnceResolved(t *testing.T) {
	firing, resolved := newFloodAlert("443", 2), newFloodAlert("53", 3)
	resolved.ResolvedAt, resolved.Resolution = traffic.Epoch(4).End(), alert.Cleared
	p := openPage(t, new(memoryStore).storeAlerts(t, firing, resolved), "/?view=alerts")
	p.Expect(webtest.FindElement("tr", "Resolved") + `?.cells[2].innerText === "–"`)
	for _, width := range []int64{1280, 375} {
		p.Do(chromedp.EmulateViewport(width, 800))
		p.Expect(`[document.documentElement, ...document.querySelectorAll(".panel")].every((element) => element.scrollWidth <= element.clientWidth)`)
	}
}

func TestPercentileCardStatesWhyItHasNoFigure(t *testing.T) {
	p := openPage(t, anonymous, "/?view=key&dimension=customer&key=acme&region=fra")
	p.ExpectText(".card", "Needs a period of 1 h or more")
	p.ClickLink("Show 30 days")
	p.ExpectText(".card", "No whole five-minute step of this period is stored")
}

func TestPausedFleetLinkWarnsAndThenShowsTheLoadsOfHistory(t *testing.T) {
	p := openPage(t, anonymous, "/?view=fleet&epoch=2")
	p.ExpectText(".banner", "expire with the epoch's summaries")
	// Epoch 2 has expired for a query of that epoch, but not for one of its time.
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5, EditRequest: func(request *query.Request) error {
		if request.Epoch != nil && *request.Epoch == 2 {
			return query.ErrNotFound
		}
		return nil
	}})
	p.Do(chromedp.Reload())
	p.ExpectText(".banner", "only its loads are known")
	p.Expect(webtest.FindElement("[data-key='Largest regions'] tr", "fra") + `?.innerText.includes("5.50 k")`)
}

func TestChartOfManyRegionsHasTheRestOfTheFleet(t *testing.T) {
	var rows []string
	for index := range 10 {
		rows = append(rows, fmt.Sprintf("0,60000,edge-%d,site-%[1]d,192.0.2.1,acme,443,%d,1000", index, 600*(index+1)))
	}
	// The eight largest are fra, ams, and site-9 to site-4. The others have 10, 20, 30 and 40 packets/s.
	p := openPage(t, anonymous, "/?dimension=region", rows...)
	p.Expect(webtest.FindElement("[data-key='Largest keys'] .u-series", "All others") + `?.lastChild.innerText === "100"`)
}
