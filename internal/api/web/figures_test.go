package web_test

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/lab/sim"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// duplexTrace has every field in both directions. Of 10,000 packets/s of ingress, 8,000 are acme's, and 2,000 of those are NTP.
const duplexTrace = `start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes,protocol,src_port,dst_addr,tcp_flags,direction
0,60000,fra-1,fra,192.0.2.1,acme,443,240000,1000,tcp,40000,10.0.0.1,ack,ingress
0,60000,ams-1,ams,192.0.2.9,acme,443,120000,600,tcp,40001,10.0.0.1,syn,ingress
0,60000,fra-2,fra,192.0.3.1,acme,80,120000,468,udp,123,10.0.0.2,,ingress
0,60000,fra-2,fra,198.51.100.1,globex,53,120000,80,udp,53,10.0.1.1,,ingress
0,60000,fra-1,fra,192.0.2.1,acme,443,90000,1000,tcp,40000,10.0.0.1,ack,egress
0,60000,ams-1,ams,192.0.3.1,acme,80,60000,468,udp,123,10.0.0.2,,egress
0,60000,fra-1,fra,192.0.3.1,acme,80,45000,468,udp,123,10.0.0.2,,egress
0,60000,fra-2,fra,198.51.100.1,globex,53,30000,1400,udp,53,10.0.1.1,,egress
`

// newDuplexBackend simulates duplexTrace with an egress watch on globex, and databases of AS and country.
func newDuplexBackend(t *testing.T, configure func(*sim.Config)) *apitest.Backend {
	data := geotest.Build(t, geotest.Record{Network: "192.0.2.0/23", ASN: 64500, Country: "DE"}, geotest.Record{Network: "198.51.100.0/24", ASN: 64501, Country: "NL"})
	return apitest.NewCustomBackend(t, duplexTrace, func(config *sim.Config) {
		config.Databases = geo.Databases{}
		for _, field := range []traffic.Dimension{traffic.SrcASN, traffic.SrcCountry} {
			database, err := geo.Parse(field, data)
			testkit.RequireNoError(t, err)
			config.Databases[field] = database
		}
		config.Contract.Watches = append(config.Contract.Watches, contract.Watch{Direction: traffic.Egress, Dimension: traffic.Customer, Key: "globex", RelativeError: 0.2})
		if configure != nil {
			configure(config)
		}
	})
}

func openDuplexPage(t *testing.T, target string, configure func(*sim.Config)) page {
	t.Parallel()
	return openBackend(t, newDuplexBackend(t, configure), anonymous, target)
}

func TestCardAndChartHaveOneFigureForAPulledEpoch(t *testing.T) {
	// With so little memory, a pull of all epochs is thinner than one of the newest.
	p := openDuplexPage(t, "/?view=key&dimension=src_port&key=123&customer=acme&protocol=udp&measure=bytes", func(config *sim.Config) {
		config.Samples.Bytes = samples.MinBytes
	})
	p.Expect(`((card, legend) => legend?.length === 4 && card?.innerText.includes(legend[1].innerText) &&
		card.innerText.includes(legend[2].innerText.replace("bit/s", " – ") + legend[3].innerText.replace("bit/s", "")))
		(` + webtest.FindElement(".card", "Bit rate") + `, document.querySelectorAll(".u-value"))`)
}

func TestLinkToAPulledViewStatesThatItsFiguresAreNotStored(t *testing.T) {
	p := openDuplexPage(t, "/?view=key&dimension=src_port&key=123&customer=acme", nil)
	p.ClickLink("Pause")
	p.ExpectText(".banner", "may later show other estimates", "expire from 1970-01-01 00:15:50 UTC")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4, EditRequest: func(request *query.Request) error {
		if request.Dimension == traffic.SrcPort {
			return query.ErrNotFound
		}
		return nil
	}})
	p.ExpectText("#error", "needs the edges' samples")
	p.ClickLink("Show what is stored")
	p.ExpectText(".panel h2", "00:00:50 to 00:01:00")
	p.Expect(`!document.querySelector(".banner")`)
}

func TestWidenedRangeIsStated(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
		if !request.Start.IsZero() && request.End.Unix() > 40 {
			request.Start = time.Unix(30, 0)
		}
		return nil
	}})
	for _, view := range []string{"view=top", "view=key&key=192.0.2.0/24&measure=bytes", "view=changes"} {
		p.Open("?window=20s&epoch=5&" + view)
		p.ExpectText(".banner", "widened from 20 s to 30 s", "00:00:30 to 00:01:00")
	}
}

func TestEgressFleetViewHasTheEgressPlanAndOneShareOfTheBudget(t *testing.T) {
	p := openDuplexPage(t, "/?view=fleet&direction=egress", nil)
	p.Expect(webtest.FindElement(".panel", "Watched keys") + `?.querySelector("tbody").innerText.match(/^globex[^\n]*$/)`)
	p.ExpectText("tr", "Watch on globex")
	p.ExpectText(".card", "Both directions use")
}

func TestEdgeTargetIsUnmetIfSomeEdgesMissIt(t *testing.T) {
	t.Parallel()
	// Only fra-2 has more keys than a summary holds.
	rows := []string{duplexTrace}
	for index := range 20_000 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-2,fra,10.%d.%d.1,acme,%d,60,100,udp,1,,,ingress\n", index/250, index%250, 1000+index))
	}
	backend := apitest.NewCustomBackend(t, strings.Join(rows, ""), func(config *sim.Config) {
		config.Contract.Budgets.SummaryBytes = 4096
		config.Contract.Edge.RelativeError = 0.1
	})
	p := openBackend(t, backend, anonymous, "/?view=fleet")
	p.Expect(webtest.FindElement("tr", "Edge target") + `?.innerText.match(/Unmet.*1 of 3 edges missed/s)`)
}

func TestEdgeTargetIsNotMetIfOnlySomeEdgesAreChecked(t *testing.T) {
	t.Parallel()
	rows := []string{duplexTrace}
	for index := range 20 {
		rows = append(rows, fmt.Sprintf("0,60000,fra-%d,fra,192.0.2.1,acme,443,60000,100,udp,1,,,ingress\n", 10+index))
	}
	backend := apitest.NewCustomBackend(t, strings.Join(rows, ""), func(config *sim.Config) { config.Contract.Edge.RelativeError = 0.1 })
	p := openBackend(t, backend, anonymous, "/?view=fleet")
	p.Expect(webtest.FindElement("tr", "Edge target") + `?.innerText.match(/Partly checked.*0 of 16 checked edges missed/s)`)
}

func TestWatchNamesATightFleetBudgetAsItsLimit(t *testing.T) {
	p := openDuplexPage(t, "/?view=fleet", func(config *sim.Config) {
		config.Contract.Budgets.FleetSampleRatePerEdge = 100
		config.Contract.Budgets.MinFleetSampleRate = 1
		config.Contract.Watches[0].RelativeError = 0.001
	})
	p.Expect(webtest.FindElement(".panel", "Watched keys") + `?.innerText.includes("fleet budget")`)
}

func TestFilteredTrafficHasItsOwnTotalAndShares(t *testing.T) {
	p := openDuplexPage(t, "/?dimension=dst_port&customer=globex", nil)
	p.Expect(webtest.FindElement(".card", ", filtered") + `?.innerText.match(/\s(1\.9|2\.0)\d k packets/)`)
	p.Expect(webtest.FindElement(".panel", "Filtered traffic") + `?.innerText.match(/Estimate(1\.9|2\.0)\d k packets/)`)
	p.Expect(webtest.FindElement("tbody tr", "±") + `?.innerText.match(/\s(100|9\d)%/)`)
	// No key has the total of a range of ports.
	p.Open("?dimension=customer&dst_port=1-100")
	p.ExpectText("td a", "globex")
	p.Expect(`!document.querySelector("#content").innerText.match(/All traffic|Share/)`)
}

func TestASAndCountryAreOfferedAndDrillDown(t *testing.T) {
	p := openDuplexPage(t, "/?view=top", nil)
	p.SelectOption("dimension", "src_asn")
	p.ClickLink("64501")
	p.ExpectText("h1", "64501", "Source AS")
	p.Expect(webtest.FindElement(".panel", "By source country") + `?.querySelector("td.name").title === "NL"`)
	p.ClickLink("NL")
	p.ExpectText("#toolbar", "Source country", "64501 ×")
	p.Expect(webtest.FindElement(".panel", "By customer") + `?.innerText.includes("globex")`)
}

func TestExportSavesEveryCustomerOfTheShownEpoch(t *testing.T) {
	p := openPage(t, anonymous, "/?dimension=customer")
	// The test reads the file's content in place of the browser's download.
	p.Expect(`URL.createObjectURL = (blob) => (blob.text().then((text) => window.saved = text), "#"), HTMLAnchorElement.prototype.click = () => {}`)
	for measure, expectedVerdict := range map[string]string{"packets": "true", "bytes": ""} {
		p.Open("?dimension=customer&epoch=4&measure=" + measure)
		p.Expect(`(window.saved = "", ` + webtest.FindElement("button", "Export") + `.click(), true)`)
		p.Expect(`saved`)
		records, err := csv.NewReader(strings.NewReader(webtest.Evaluate[string](p.Tab, "saved"))).ReadAll()
		testkit.RequireNoError(t, err)
		readCell := func(row int, name string) string { return records[row][slices.Index(records[0], name)] }
		if len(records) != 4 || readCell(1, "key") != "acme" || readCell(2, "key") != "'"+apitest.MarkupCustomer ||
			readCell(1, "measure") != measure || readCell(1, "epoch") != "4" || readCell(1, "meets_target") != expectedVerdict {
			t.Errorf("the export of %s is %q, expected two customers and none in epoch 4, with meets_target %q", measure, records, expectedVerdict)
		}
	}
}
