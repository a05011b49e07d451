package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSearchFromTheViewOfAnEdgeOpensTheOtherEdge(t *testing.T) {
	p := openPage(t, anonymous, "/?view=key&dimension=edge&key=fra-1")
	p.ExpectText(".card", "4.00 k packets/s", "1 of 1")
	p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), "ams-1\r"))
	p.ExpectText("h1", "ams-1")
	p.ExpectText(".card", "2.00 k packets/s")
	for _, route := range []string{"edge&key=fra-1&edge=ams-1", "region&key=fra&region=ams", "label.provider&key=lumen&label=provider%3Darelion"} {
		p.Open("?view=key&dimension=" + route)
		p.ExpectText(".banner", "outside the selected scope")
		p.Expect(`!document.querySelector(".card")`)
	}
}

func TestKeyWithoutACoveredEdgeIsUnknown(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditAnswer: func(answer *query.Answer) {
		for index, result := range answer.Results {
			if result.Key == "ams" && answer.Epoch == apitest.LastEpoch {
				answer.Partial, answer.Results[index] = true, query.Result{Key: "ams", HasNoCoveredEdge: true}
				if answer.Rows != nil {
					answer.Rows[index].Estimate.Value = 0
				}
			}
		}
	}})
	p.Open("?view=key&dimension=region&key=ams")
	p.Expect(webtest.FindElement(".card", "Packet rate") + `?.innerText.includes("Unknown")`)
	p.Expect(`!/\d/.test(document.querySelector(".u-legend .u-series:nth-child(3) .u-value").innerText)`)
	p.Open("?view=changes&dimension=region")
	p.Expect(webtest.FindElement("tr", "ams") + `?.innerText.match(/unclear\s+unknown\s+unknown\s+2.00 k\s+unknown/)`)
}

func TestPausedOverviewHasTheAlertsAndTheRatesOfItsEpoch(t *testing.T) {
	first, second := newFloodAlert("443", 1), newFloodAlert("443", 5)
	first.ID, first.ResolvedAt, first.Resolution = "0000000010-000000000001", traffic.Epoch(3).End(), alert.Cleared
	options := new(memoryStore).storeAlerts(t, second)
	testkit.RequireNoError(t, options.Alerts.History.StoreFirings(t.Context(), []alert.Alert{first}, 0))
	p := openPage(t, options, "/?view=overview&epoch=2")
	p.ExpectText(".banner.bad", "1 alert firing")
	p.Expect(webtest.FindElement("tr", "Flood") + `?.innerText.match(/\s[56]\.\d\d k packets/)`)
	p.Do(chromedp.EmulateViewport(360, 700))
	p.ExpectText("td", "fleet")
}

func TestPausedOverviewStatesThatEarlierFiringsCannotBeRead(t *testing.T) {
	options := new(memoryStore).storeAlerts(t)
	options.Alerts.History = failingHistory{}
	openPage(t, options, "/?view=overview&epoch=2").ExpectText(".banner.neutral", "Earlier firings cannot be read")
}

func TestLinkToAnExpiredEpochReadsBothMeasuresFromRows(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{
		NewestEpoch: apitest.LastEpoch,
		EditAnswer:  func(answer *query.Answer) { answer.Source = query.SourceRows },
	})
	p.Open("?dimension=customer&edge=fra-1&epoch=2")
	p.ExpectText(".banner", "from stored sample rows")
	p.Expect(`performance.getEntriesByType("resource").some(({name}) => name.match(/count.*measure=bytes.*edge=fra-1.*at=1970/))`)
}

func TestOverviewOfAnUncountedDirectionListsNoOutage(t *testing.T) {
	p := openPage(t, anonymous, "/?view=overview")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, AreEdgesStopped: true, EditAnswer: func(answer *query.Answer) {
		answer.Coverage.Missing = []query.Gap{{Edge: "fra-1", Reason: traffic.ReasonDirectionNotCounted}}
	}})
	p.ExpectText(".banner.neutral", "No edge counts ingress")
	p.Expect(`!document.querySelector(".banner.bad")`)
}

func TestPageWithoutAnEnrolledEdgeShowsAPastRange(t *testing.T) {
	t.Parallel()
	backend := apitest.NewBackend(t)
	// The newest epoch has no edge.
	backend.SetCondition(apitest.Condition{NewestEpoch: 1000})
	p := openBackend(t, backend, anonymous, "/?view=top")
	p.ExpectText("#error", "This selection has no answer")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "1970-01-01 00:00"), chromedp.SendKeys(chromedp.CSS("input[name=end]"), "00:01\r"))
	p.ExpectText("td a", "192.0.2.0/24")
}
