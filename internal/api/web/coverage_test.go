package web_test

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAlertsViewIsPartialWithoutAnAlert(t *testing.T) {
	p := openPage(t, new(memoryStore).storeAlerts(t), "/?view=alerts")
	p.ExpectText("#content", "None.")
	p.Expect(`document.title === "sketchmon"`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, PartialEpochs: []traffic.Epoch{4}})
	p.ExpectText(".banner.warning", "2 of 3 edges", "ams-1")
	p.Expect(`document.title.startsWith("Partial")`)
}

func TestEdgeViewHasNoRateWhileTheEdgeIsMissing(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	w := p.readView(t, "view=fleet&edge=ams-1", "dimension=dst_port&edge=ams-1")
	w.expectFigures("the rate", strings.Join(w.screen.Cards["Packet rate"], " "), fetchReply[query.Answer](w, "/top", w.selection).Total/10)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, AreEdgesStopped: true})
	p.ExpectText(".banner", "The rates are unknown", "its load is unknown")
	p.ExpectText(".card", "Unknown")
	p.ExpectText("#clock", "Live, partial")
}

func TestFilteredTotalHasTheSourceAndTheTimeOfItsRows(t *testing.T) {
	p := openDuplexPage(t, "/?view=top", nil)
	// A stored table has lost the key, and a pull reaches only the last 20 s.
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		switch {
		case request.Dimension != traffic.SrcPort && !request.ShouldPull:
			request.Keys = slices.Repeat([]string{"none"}, len(request.Keys))
		case request.Dimension == traffic.SrcPort && !request.Start.IsZero():
			request.Start = time.Unix(40, 0)
		}
		return nil
	}})
	const selection = "dimension=src_port&customer=acme&"
	for route, times := range map[string]string{"epoch=5": "epoch=5", "epoch=5&window=1m": "start=1m"} {
		w := p.readView(t, selection+route, selection+times)
		top := fetchReply[query.Answer](w, "/top", w.selection)
		total := 0.0
		for _, result := range top.Results {
			total += result.Estimate
		}
		w.expectFigures("the total", strings.Join(w.screen.Cards["Packet rate"], " "), convertToRates(traffic.Packets, top.Start, top.End, total)...)
		w.expectFigures("the share", w.listRows("Top keys", len(top.Results))[0]["Share"], top.Results[0].Estimate/total)
	}
}

func TestChangesViewStatesThatSmallerKeysWereNotCompared(t *testing.T) {
	var rows []string
	for index := range 300 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-1,fra,10.%d.%d.1,acme,443,6000,1000", index/250, index%250))
	}
	p := openPage(t, anonymous, "/?view=top", rows...)
	w := p.readView(t, "view=changes&epoch=5", "dimension=src_prefix&epoch=5&limit=50")
	text := webtest.Evaluate[string](p.Tab, webtest.FindElement("p", "may have changed by up to")+`?.innerText.split("up to")[1] ?? ""`)
	w.expectFigures("the largest omitted change", text, fetchReply[report.Changes](w, "/changes", w.selection).MaxOmittedDifference/10)
}

// The row of /changes is no reference: it is from another pull, and its bounds have a stricter level.
func TestChangesChartHasTheCountOfItsFilteredTotal(t *testing.T) {
	p := openDuplexPage(t, "/?view=top", func(config *sim.Config) { config.Samples.Bytes = samples.MinBytes })
	const filters = "src_port=123&measure=bytes&epoch=5"
	w := p.readView(t, filters+"&dimension=protocol&customer=acme&view=changes", filters+"&dimension=customer&key=acme")
	count := fetchReply[query.Answer](w, "/count", w.selection)
	total := count.Results[0]
	w.expectFigures("the chart", strings.Join(w.screen.Legends["Filtered traffic"], " | "),
		convertToRates(traffic.Bytes, count.Start, count.End, total.Estimate, total.Lower, total.Upper)...)
}

func TestLinkStatesThatItsBaselineWasWidened(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		if answer.Epoch == 4 {
			answer.Start = time.Unix(10, 0)
		}
	}})
	for _, view := range []string{"top", "changes"} {
		p.Open("?epoch=5&view=" + view)
		p.ExpectText(".banner", "baseline was widened from 10 s to 40 s")
	}
}

func TestExportAsksForTheSelectedTime(t *testing.T) {
	p := openPage(t, anonymous, "/?dimension=customer&window=1m&epoch=5")
	// The cluster is 20 s old.
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		if request.Dimension == traffic.Customer && request.Limit == 50 {
			request.Start = time.Unix(40, 0)
		}
		return nil
	}})
	p.Open("?dimension=customer&window=1m&epoch=5")
	p.ExpectText(".panel h2", "00:00:40 to 00:01:00")
	p.Expect(`URL.createObjectURL = (blob) => (blob.text().then((text) => window.saved = text), "#"), HTMLAnchorElement.prototype.click = () => {}`)
	p.Expect(`(` + webtest.FindElement("button", "Export") + `.click(), true)`)
	p.Expect(`window.saved`)
	records, err := csv.NewReader(strings.NewReader(webtest.Evaluate[string](p.Tab, "saved"))).ReadAll()
	testkit.RequireNoError(t, err)
	if actual := records[1][slices.Index(records[0], "start")]; actual != "1970-01-01T00:00:00Z" {
		t.Errorf("the export starts at %s, expected the start of the selected minute", actual)
	}
}

func TestExpiredTimeIsNotDescribedAsFullCoverage(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		answer.Partial, answer.Uncovered = true, query.Periods{}.Append(time.Unix(0, 0), time.Unix(10, 0), query.PeriodExpired)
	}})
	p.Open("?dimension=dst_port&window=50s&epoch=5")
	p.ExpectText(".card", "Partial: only 50 s of the selected time")
}

func TestTimesOutsideTheCalendarAreRefused(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "1970-02-31 10:00\r"))
	p.Expect(`document.activeElement.validationMessage.includes("no such day") && location.search === "?view=top"`)
	p.Open("?epoch=99999999999999")
	p.ExpectText("#error", "This selection has no answer")
}

func TestSearchPrefersTheTypedLetterCase(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", "0,60000,fra-1,fra,192.0.2.1,ACME,443,600,1000", "0,60000,fra-1,fra,192.0.2.1,Acme,443,600,1000")
	p.ExpectText("#clock", "Live")
	for _, name := range []string{"Acme", "acme", "ACME"} {
		p.Expect(`(document.querySelector("#search input").value = "", true)`)
		p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), name+"\r"))
		p.Expect(fmt.Sprintf(`new URLSearchParams(location.search).get("key") === %q`, name))
	}
}
