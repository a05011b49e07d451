package web_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// screen is the text of a view.
type screen struct {
	Error   string
	Banners []string
	// Cards has the value and the note of each card by its label, and Legends the values of each chart by its panel's title.
	Cards, Legends map[string][]string
	// Tables has the rows of each panel by its title. A row has its cells by their headers.
	Tables map[string][]map[string]string
}

const readScreen = `((list) => ({
	Error: document.querySelector("#error").innerText,
	Banners: list(document, "#content .banner strong").map((title) => title.innerText),
	Cards: Object.fromEntries(list(document, ".card").map((card) => [card.firstChild.innerText, list(card, ":scope > *").slice(1).map((part) => part.innerText)])),
	Legends: Object.fromEntries(list(document, ".panel").map((panel) => [panel.dataset.key, list(panel, ".u-value").slice(1).map((value) => value.innerText)])),
	Tables: Object.fromEntries(list(document, ".panel").map((panel) => [panel.dataset.key, list(panel, "table:not(.u-legend) tbody tr").map((row) =>
		Object.fromEntries([...row.cells].reverse().map((cell) => [row.closest("table").rows[0].cells[cell.cellIndex].innerText, cell.innerText])))])),
}))((parent, selector) => [...parent.querySelectorAll(selector)])`

var figurePattern = regexp.MustCompile(`(-?[\d.]+)(%| [kMG])?`)

// walker compares one view with the API.
type walker struct {
	page
	t     *testing.T
	route url.Values
	// selection has the API's parameters for the traffic and the time of route.
	selection url.Values
	screen    screen
}

// readView opens route, whose traffic and time the API selects with selection, and reads the page.
func (p page) readView(t *testing.T, route, selection string) *walker {
	w := &walker{page: p, t: t}
	w.route, _ = url.ParseQuery(route)
	w.selection, _ = url.ParseQuery(selection)
	p.Open("?" + route)
	p.Expect(`[...document.querySelectorAll(".u-legend")].every((legend) => /\d/.test(legend.querySelector(".u-value").innerText))`)
	w.screen = webtest.Evaluate[screen](p.Tab, readScreen)
	return w
}

func fetchReply[Reply any](w *walker, path string, parameters url.Values, changes ...string) (reply Reply) {
	w.t.Helper()
	parameters = maps.Clone(parameters)
	for pair := range slices.Chunk(changes, 2) {
		parameters.Set(pair[0], pair[1])
	}
	maps.DeleteFunc(parameters, func(_ string, values []string) bool { return values[0] == "" })
	status, body := (&apitest.Caller{URL: w.server.URL}).Call(w.t, http.MethodGet, api.BasePath+path+"?"+parameters.Encode(), "")
	if status != http.StatusOK {
		w.t.Fatalf("%s?%s has status %d: %s", path, parameters.Encode(), status, body)
	}
	testkit.RequireNoError(w.t, json.Unmarshal(body, &reply))
	return reply
}

// expectFigures checks the first figures of text, to the digits that the page shows.
func (w *walker) expectFigures(name, text string, expected ...float64) {
	w.t.Helper()
	matches := figurePattern.FindAllStringSubmatch(text, -1)
	for index, value := range expected {
		actual, tolerance := math.NaN(), 0.0101
		if index < len(matches) {
			actual, _ = strconv.ParseFloat(matches[index][1], 64)
			actual *= map[string]float64{"": 1, "%": 0.01, " k": 1e3, " M": 1e6, " G": 1e9}[matches[index][2]]
			if matches[index][2] == "%" {
				tolerance = 0.05
			}
		}
		if !(math.Abs(actual-value) <= tolerance*math.Abs(value)) {
			w.t.Errorf("?%s: %s is %q, expected %g", w.route.Encode(), name, text, expected)
			return
		}
	}
}

// expectBanners checks that the page has exactly the banners that hold a text whose value is true.
func (w *walker) expectBanners(isExpected map[string]bool) {
	w.t.Helper()
	maps.DeleteFunc(isExpected, func(_ string, value bool) bool { return !value })
	for text := range isExpected {
		if !strings.Contains(strings.Join(w.screen.Banners, "\n"), text) {
			w.t.Errorf("?%s: the banners are %q, expected %q", w.route.Encode(), w.screen.Banners, text)
		}
	}
	if len(w.screen.Banners) != len(isExpected) {
		w.t.Errorf("?%s: the banners are %q, expected only %v", w.route.Encode(), w.screen.Banners, isExpected)
	}
}

func (w *walker) listRows(title string, expectedCount int) []map[string]string {
	w.t.Helper()
	if rows := w.screen.Tables[title]; len(rows) != expectedCount || expectedCount == 0 {
		w.t.Fatalf("?%s: %s has the rows %v, expected %d and at least one", w.route.Encode(), title, rows, expectedCount)
	}
	return w.screen.Tables[title]
}

var (
	rateUnits  = map[traffic.Measure]string{traffic.Packets: "packets/s", traffic.Bytes: "bit/s"}
	rateLabels = map[traffic.Measure]string{traffic.Packets: "Packet rate", traffic.Bytes: "Bit rate"}
)

func convertToRates(measure traffic.Measure, start, end time.Time, counts ...float64) (rates []float64) {
	for _, count := range counts {
		rates = append(rates, count*map[traffic.Measure]float64{traffic.Packets: 1, traffic.Bytes: 8}[measure]/end.Sub(start).Seconds())
	}
	return rates
}

func listRates(answer query.Answer, result query.Result) []float64 {
	return convertToRates(answer.Measure, answer.Start, answer.End, result.Estimate, result.Lower, result.Upper)
}

func (w *walker) expectRow(row map[string]string, answer query.Answer, result query.Result) {
	w.t.Helper()
	w.expectFigures("the row of "+result.Key, row[rateUnits[answer.Measure]]+" | "+row["95% interval"], listRates(answer, result)...)
}

// expectCoverage checks the banners and the card that qualify answer. isPulled is set if any figure on the page is pulled.
func (w *walker) expectCoverage(answer query.Answer, isPulled bool) {
	w.t.Helper()
	w.expectBanners(map[string]bool{
		"Partial answer": answer.Partial, "only a part of the selected time": len(answer.Uncovered) > 0, "not stored": isPulled && w.route.Has("epoch"),
	})
	for label, card := range w.screen.Cards {
		if strings.HasPrefix(label, "Edges covered") {
			w.expectFigures(label, card[0], float64(answer.Coverage.CoveredCount), float64(answer.Coverage.ExpectedCount))
			if isComplete := !answer.Partial && len(answer.Uncovered) == 0; (card[1] == "Complete") != isComplete {
				w.t.Errorf("?%s: the coverage is %q, expected complete: %t", w.route.Encode(), card, isComplete)
			}
		}
	}
}

// expectCount checks the cards of a key in both measures and, for one epoch, the named chart. It returns the count in the selected measure.
func (w *walker) expectCount(chartTitle string, changes ...string) (selected query.Answer) {
	w.t.Helper()
	for measure, label := range rateLabels {
		answer := fetchReply[query.Answer](w, "/count", w.selection, append(changes, "measure", string(measure))...)
		w.expectFigures(label, strings.Join(w.screen.Cards[label], " | "), listRates(answer, answer.Results[0])...)
		if string(measure) == w.route.Get("measure") {
			selected = answer
		}
	}
	// A pulled series has no derived field, and a partial point has a line of its own.
	if legend := w.screen.Legends[chartTitle]; !w.route.Has("window") && !selected.Partial && (len(selected.Databases) == 0 || !selected.IsPulled) {
		w.expectFigures(chartTitle, strings.Join(legend, " | "), listRates(selected, selected.Results[0])...)
	}
	return selected
}

func (w *walker) checkTraffic() {
	top := fetchReply[query.Answer](w, "/top", w.selection, "limit", "50")
	total := top.Total
	for measure, label := range rateLabels {
		// A pulled ranking is shown in one measure.
		if len(top.Filters) == 0 && (measure == top.Measure || !top.IsPulled) {
			answer := fetchReply[query.Answer](w, "/top", w.selection, "measure", string(measure))
			w.expectFigures(label, strings.Join(w.screen.Cards[label], " | "), convertToRates(measure, answer.Start, answer.End, answer.Total)...)
		}
	}
	for field, key := range top.Filters {
		total = w.expectCount("Filtered traffic", "dimension", field.String(), "key", key, field.String(), "", "pull", map[bool]string{true: "true"}[top.IsPulled]).Results[0].Estimate
	}
	w.expectCoverage(top, top.IsPulled)
	for index, row := range w.listRows("Top keys", len(top.Results)) {
		if result := top.Results[index]; row["Destination port"] != result.Key {
			w.t.Errorf("?%s: row %d is %v, expected %+v", w.route.Encode(), index, row, result)
		}
		w.expectRow(row, top, top.Results[index])
		w.expectFigures("the share", row["Share"], min(top.Results[index].Estimate/total, 1))
	}
}

func (w *walker) checkKey() {
	count := w.expectCount("Over time", "key", "80")
	w.expectCoverage(count, count.IsPulled)
	if !w.route.Has("window") && !w.route.Has("region") && !w.route.Has("edge") {
		split := fetchReply[query.Answer](w, "/count", w.selection, "key", "80", "expand", "regions")
		for _, row := range w.listRows("By region", len(split.Regions)) {
			index := slices.IndexFunc(split.Regions, func(region query.RegionAnswer) bool { return region.Region == row["Region"] })
			w.expectRow(row, split, split.Regions[index].Results[0])
		}
	}
	for title, field := range map[string]string{"By customer": "customer", "By source prefix": "src_prefix"} {
		if len(w.screen.Tables[title]) == 0 {
			continue
		}
		top := fetchReply[query.Answer](w, "/top", w.selection, "dimension", field, "dst_port", "80", "limit", "10")
		if top.IsPulled {
			w.t.Errorf("?%s: %s needs a pull, expected it to wait for a click", w.route.Encode(), title)
		}
		for index, row := range w.listRows(title, len(top.Results)) {
			w.expectRow(row, top, top.Results[index])
		}
	}
}

func (w *walker) checkChanges() {
	changes := fetchReply[report.Changes](w, "/changes", w.selection, "limit", "50")
	isPulled := fetchReply[query.Answer](w, "/top", w.selection).IsPulled
	w.expectBanners(map[string]bool{"Partial answer": changes.Partial, "only a part of the baseline": len(changes.Baseline.Uncovered) > 0, "not stored": isPulled && w.route.Has("epoch")})
	for index, row := range w.listRows("Largest changes", len(changes.Results)) {
		change := changes.Results[index]
		text := strings.Join([]string{row["Change in "+rateUnits[changes.Measure]], row["95% interval"], row["Before"], row["After"]}, " | ")
		w.expectFigures("the change of "+change.Key, text, convertToRates(changes.Measure, changes.Period.Start, changes.Period.End,
			change.Estimate, change.Lower, change.Upper, change.Baseline.Estimate, change.Period.Estimate)...)
	}
}

func (w *walker) expectLoad(row map[string]string, load api.Load) {
	w.t.Helper()
	w.expectFigures("the load", strings.Join([]string{row["packets/s"], row["bit/s"], row["samples/s"], row["Uplink bit/s"]}, " | "),
		float64(load.Packets)/10, 0.8*float64(load.Bytes), float64(load.SampledPackets)/10, 0.8*float64(load.SummaryBytes))
}

func (w *walker) checkFleet() {
	epoch := url.Values{"direction": w.route["direction"], "epoch": {w.route.Get("epoch")}}
	fleet := fetchReply[api.FleetView](w, "/fleet", epoch, "region", w.route.Get("region"))
	total := fleet.Timeline[len(fleet.Timeline)-1]
	w.expectBanners(map[string]bool{"Partial epoch": total.IsPartial(), "not kept for past epochs": w.route.Has("epoch")})
	cards := w.screen.Cards
	w.expectLoad(map[string]string{"packets/s": cards["Load"][0], "bit/s": cards["Load"][1], "samples/s": cards["Edge work"][0], "Uplink bit/s": cards["Uplink"][0]}, total.Load)
	w.expectFigures("the coverage", cards["Edges covered"][0], float64(total.CoveredCount), float64(total.ExpectedCount))
	if w.route.Has("region") {
		for _, row := range w.listRows("Edges", len(fleet.Edges)) {
			w.expectLoad(row, fleet.Edges[slices.IndexFunc(fleet.Edges, func(edge api.EdgeLoad) bool { return edge.Edge == row["Edge"] })].Load)
		}
		return
	}
	for _, row := range w.listRows("Regions", len(fleet.Regions)) {
		if region := fleet.Regions[slices.IndexFunc(fleet.Regions, func(region api.RegionView) bool { return region.Region == row["Region"] })]; !region.IsUnknown {
			w.expectLoad(row, region.Load)
		}
	}
	checks := fetchReply[report.Verdict](w, "/verdict", epoch).Checks
	w.expectFigures("the share of the budget", cards["Edge work"][1], checks[0].Achieved/checks[0].Limit)
	for index, row := range w.listRows("Contract", len(checks)) {
		if w.expectFigures(row["Check"], row["Achieved"]+" | "+row["Limit"], checks[index].Achieved, checks[index].Limit); !strings.EqualFold(row["Verdict"], string(checks[index].Outcome)) {
			w.t.Errorf("?%s: the verdict is %v, expected %+v", w.route.Encode(), row, checks[index])
		}
	}
	if plan := fetchReply[api.Status](w, "/status", url.Values{}).Allocation; !w.route.Has("epoch") {
		if fleet.Direction == traffic.Egress {
			plan = plan.Egress
		}
		for index, row := range w.listRows("Watched keys", len(plan.Watches)) {
			w.expectFigures("the watch", row["packets/s"]+" | "+row["Planned error"], plan.Watches[index].PacketRate, plan.Watches[index].Accuracy.PlannedError)
		}
	}
}

// checkAlerts expects the one alert that has the measure and the direction of the route.
func (w *walker) checkAlerts() {
	count := fetchReply[query.Answer](w, "/count", w.selection, "key", "80")
	w.expectBanners(map[string]bool{"Partial answer": count.Partial, "Delivery": true})
	row := w.listRows("Firing and recently resolved", 1)[0]
	w.expectFigures("the alert", row["Rate"]+" | "+row["95% interval"], listRates(count, count.Results[0])...)
}

// TestEveryViewShowsWhatTheAPIAnswers takes each combination of view, measure, direction and
// filter. The scopes and times rotate through those combinations.
func TestEveryViewShowsWhatTheAPIAnswers(t *testing.T) {
	t.Parallel()
	backend := newDuplexBackend(t, nil)
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, PartialEpochs: []traffic.Epoch{2}})
	// Each filter selects some of the traffic to port 80.
	filters := []string{
		"", "src_prefix=192.0.3.0/24", "customer=acme", "dst_port=80", "protocol=udp", "src_port=123",
		"dst_addr=10.0.0.2", "tcp_flags=none", "packet_length=468", "src_asn=64500", "src_country=DE",
	}
	// The route of each time precedes its parameters in the API.
	const live, paused, partial, short, long = "&", "epoch=4&", "epoch=2&", "window=20s&", "window=5m&epoch=5&"
	times := map[string]string{live: "epoch=5", paused: "epoch=4", partial: "epoch=2", short: "start=20s", long: "start=5m"}
	for view, test := range map[string]struct {
		check                  func(*walker)
		filters, scopes, times []string
	}{
		"top":     {(*walker).checkTraffic, filters, []string{"", "region=fra", ""}, []string{live, paused, partial, short, long}},
		"key":     {(*walker).checkKey, filters, []string{"", "region=fra", ""}, []string{live, paused, partial, short, long}},
		"changes": {(*walker).checkChanges, filters, []string{"", "region=fra", ""}, []string{live, paused, partial, short}},
		"fleet":   {(*walker).checkFleet, []string{"", "customer=acme", "src_port=123"}, []string{"", "region=fra"}, []string{live, paused, partial}},
		"alerts":  {(*walker).checkAlerts, []string{""}, []string{""}, []string{live, paused, partial}},
	} {
		t.Run(view, func(t *testing.T) {
			t.Parallel()
			store := new(memoryStore)
			p := openBackend(t, backend, store.storeAlerts(t), "/?view=top")
			for index := range 4 * len(test.filters) {
				unit := []alert.Unit{alert.PacketsPerSecond, alert.BitsPerSecond}[index/len(test.filters)%2]
				direction := traffic.Direction(index / len(test.filters) / 2)
				flood := newFloodAlert("80", 0)
				flood.Unit, flood.Direction = unit, direction
				store.storeAlerts(t, flood)
				selection := fmt.Sprintf("dimension=dst_port&measure=%s&direction=%s&%s&%s&", unit.Measure(), direction, test.filters[index%len(test.filters)], test.scopes[index%len(test.scopes)])
				routeTime := test.times[index%len(test.times)]
				w := p.readView(t, selection+routeTime+"key=80&view="+view, selection+times[routeTime])
				if w.screen.Error != "" {
					t.Fatalf("?%s: %s", w.route.Encode(), w.screen.Error)
				}
				test.check(w)
			}
		})
	}
}
