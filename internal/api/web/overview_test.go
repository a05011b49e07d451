package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const traceHeader = "start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes\n"

func TestOpeningViewNamesFiringAlertsAndMissingRegions(t *testing.T) {
	store := new(memoryStore)
	p := openPage(t, store.storeAlerts(t), "/")
	p.ExpectText(".banner.neutral", "Nothing unusual in what could be checked", "no history yet", "1 alert rule cannot be evaluated", "Alertmanager fails")
	p.Expect(`!document.querySelector("nav .badge")`)

	store.storeAlerts(t, newFloodAlert("443", 2))
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, PartialEpochs: []traffic.Epoch{4}})
	p.ExpectText(".banner.bad", "1 alert firing, 1 region missing")
	p.ExpectText("nav .badge.bad", "1")
	p.ExpectText("tr", "77.0 M packets/s", "0 of 1")
	p.ClickLink("443")
	p.ExpectText("h1", "443")
	p.ExpectText("nav .badge.bad", "1")
}

func TestOpeningViewNamesTheRegionAndTheCustomerOfAFlashCrowd(t *testing.T) {
	t.Parallel()
	// Each region has 1,000 packets/s for 200 s. In the last epoch, ams has 50,000 more.
	const trace = traceHeader + `0,200000,fra-1,fra,192.0.2.1,acme,443,200000,1000
0,200000,ams-1,ams,192.0.3.1,globex,443,200000,1000
190000,10000,ams-1,ams,192.0.4.1,globex,443,500000,1000
`
	backend := apitest.NewCustomBackend(t, trace, func(config *sim.Config) { config.EpochCount = 20 })
	// A simulation has no history of the regions' totals, and all of its traffic is to one port.
	addPortFilter := func(request *query.Request) error {
		if request.Grouping != "" && request.IsRange() {
			request.Filters = map[traffic.Dimension]string{traffic.DstPort: "443"}
		}
		return nil
	}
	backend.SetCondition(apitest.Condition{NewestEpoch: 18, EditRequest: addPortFilter})
	p := openBackend(t, backend, anonymous, "/")
	p.ExpectText(".banner.good", "Nothing unusual")
	backend.SetCondition(apitest.Condition{NewestEpoch: 19, EditRequest: addPortFilter})
	p.ExpectText(".banner.bad", "1 unusual region (ams), 1 unusual customer (globex)")
	p.Expect(webtest.FindElement("tr", "ams") + `?.innerText.match(/▲ (49|5\d)(\.\d)?×\s+51.0 k\s/)`)
	p.ExpectText("td a", "globex")
	p.ClickLink("ams")
	p.ExpectText(".panel h2", "region ams")
	p.ExpectText("tr .badge.bad", "▲")
}

func TestFleetViewPagesThroughManyRegionsWithTheirPlannedErrors(t *testing.T) {
	t.Parallel()
	// The plan in the status has only the 256 largest regions, and region-000 is the smallest.
	var trace strings.Builder
	trace.WriteString(traceHeader)
	for index := range 300 {
		fmt.Fprintf(&trace, "0,30000,edge-%03d,region-%03[1]d,192.0.2.1,acme,443,%d,1000\n", index, 300+30*index)
	}
	p := openBackend(t, apitest.NewCustomBackend(t, trace.String(), func(config *sim.Config) { config.EpochCount = 3 }), anonymous, "/?view=fleet")
	const rows = `document.querySelectorAll("[data-key=Regions] tbody tr")`
	p.ExpectText(".pager", "1 to 50 of 300")
	p.Expect(rows + `.length === 50 && ` + rows + `[0].innerText.includes("region-299") && !document.querySelector("select[name=region]")`)
	p.ClickLink("Next")
	p.Expect(rows + `[0].innerText.includes("region-249")`)
	p.submitText("match", "N-000")
	p.Expect(rows + `.length === 1 && ` + rows + `[0].innerText.match(/region-000.*±[\d.]+%/s)`)
	p.ClickLink("region-000")
	p.ExpectText("[data-key=Edges] td a", "edge-000")
}
