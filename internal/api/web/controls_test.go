package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/web/webtest"
)

// listManyPrefixes returns count rows of a trace with long addresses, whose rates fall to a few packets.
func listManyPrefixes(count int) (rows []string) {
	for index := range count {
		rows = append(rows, fmt.Sprintf("0,60000,fra-1,fra,198.151.%d.1,customer-2%04d,443,%d,1000", 100+index, index, 60000/(1+index*index)))
	}
	return rows
}

func TestLiveUpdateKeepsTypedTimes(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.ExpectText("#clock", "Epoch 5,")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "0:00:10"), chromedp.SendKeys(chromedp.CSS("input[name=end]"), "0:00:"))
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	p.ExpectText("#clock", "Epoch 4,")
	p.Do(chromedp.KeyEvent("40\r"))
	p.ExpectText(".panel h2", "00:00:10 to 00:00:40")
}

func TestLiveUpdateWaitsForADrag(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	// The stream's first event causes a second load. It must end before the drag, or it would wait instead of that of epoch 4.
	p.Expect(`performance.getEntriesByType("resource").filter(({name}) => name.includes("/v1/status")).length >= 2`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 3})
	p.ExpectText("#clock", "Epoch 3,")
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 5})
	p.ExpectText("#clock", "Epoch 5,")
	p.Expect(`(performance.clearResourceTimings(), true)`)
	p.PressChart(0.2, 0.6)
	p.Expect(`window.pressed = document.querySelector(".u-over")`)
	p.backend.SetCondition(apitest.Condition{NewestEpoch: 4})
	// These are the last requests of an update.
	p.Expect(`["/count", "/changes"].every((path) => performance.getEntriesByType("resource").some(({name}) => name.includes(path) && name.includes("epoch=4")))`)
	p.Expect(`performance.getEntriesByType("resource").some(({name}) => name.match(/series.*00%3A50.*key=/))`)
	p.Expect(`pressed.isConnected`)
	p.ReleaseChart()
	p.ExpectText(".panel h2", "00:00:10 to 00:00:40")
}

func TestFutureTimeIsRefusedWithAMessage(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "0:30\r"))
	p.Expect(`document.activeElement.validationMessage.includes("newest epoch ended at 1970-01-01 00:01:00") && location.search === "?view=top"`)
	p.Do(chromedp.KeyEvent(kb.Backspace + kb.Backspace + "00\r"))
	p.ExpectText("#clock", "Paused", "Epoch 0,")
}

func TestSearchOpensOnlyWhatTheTextNames(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", listManyPrefixes(3)...)
	p.ExpectText("#clock", "Live")
	p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), "customer-2\r"))
	p.ExpectText(".suggestions", "Nothing is named customer-2", "customer-20000")
	p.Do(chromedp.KeyEvent(kb.ArrowDown + kb.Escape))
	p.Expect(`location.search === "?view=top" && !document.querySelector(".suggestion") && document.activeElement.value === "customer-2"`)

	p.Do(chromedp.KeyEvent("\r"))
	p.ExpectText(".suggestions", "customer-20002")
	p.Do(chromedp.KeyEvent(kb.ArrowDown + kb.ArrowDown + kb.ArrowDown + kb.ArrowUp + "\r"))
	p.ExpectText("h1", "customer-20001")

	for text, expected := range map[string]string{"192.0.2.0/24": "192.0.2.0/24 Source prefix", "1000-2000": "No address, prefix, port, customer, region or edge matches."} {
		p.Expect(`(document.querySelector("#search input").select(), true)`)
		p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), kb.Delete+text))
		p.Expect(fmt.Sprintf(`document.querySelector(".suggestions").innerText.trim() === %q`, expected))
	}
}

func TestBackRestoresTheScrollPosition(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", listManyPrefixes(40)...)
	// The browser shifts the position while the charts get their size.
	p.Expect(`document.querySelector(".u-over")?.clientWidth > 100 && (scrollTo(0, 700), scrollY === 700)`)
	p.ClickLink("198.151.110.0/24")
	p.ExpectText(".panel h2", "By region")
	p.Expect(`scrollY === 0 && (history.back(), true)`)
	p.ExpectText(".panel h2", "Top keys")
	p.Expect(`scrollY === 700`)
}

func TestPhoneKeepsTheScopeInViewAndAddressesWhole(t *testing.T) {
	p := openPage(t, anonymous, "/?region=fra", listManyPrefixes(40)...)
	p.Do(chromedp.EmulateViewport(320, 700))
	p.Expect(`(scrollTo(0, 1500), scrollY === 1500)`)
	p.Expect(`((bar) => bar.innerText === "Region fra" && bar.offsetHeight > 0 && bar.getBoundingClientRect().top === 0)(document.querySelector("#selection"))`)
	p.Expect(webtest.FindElement("td a", "198.151.110.0/24") + `.offsetHeight < 25`)
}

func TestNoiseRowsAreLegible(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top", listManyPrefixes(45)...)
	// The ratio is that of WCAG 2, which asks for 4.5.
	p.Expect(`document.querySelector(".noise td") && [...document.querySelectorAll(".noise :is(td.number, a, .muted)")].every((element) => {
		const readColor = (text) => text.match(/[\d.]+/g).slice(0, 3).map((value) => value / 255);
		const background = readColor(getComputedStyle(element.closest(".panel")).backgroundColor);
		let opacity = 1;
		for (let node = element; node; node = node.parentElement) opacity *= getComputedStyle(node).opacity;
		const color = readColor(getComputedStyle(element).color).map((value, index) => opacity * value + (1 - opacity) * background[index]);
		const [a, b] = [color, background].map((values) => 0.05 + values.reduce((sum, value, index) => sum + [0.2126, 0.7152, 0.0722][index] * ((value + 0.055) / 1.055) ** 2.4, 0));
		return Math.max(a / b, b / a) >= 4.5;
	})`)
}

func TestRangeThatEndsLaterEndsNow(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.ExpectText("#clock", "Epoch 5,")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=start]"), "0:00:20"), chromedp.SendKeys(chromedp.CSS("input[name=end]"), "2:00\r"))
	p.Expect(`location.search.includes("epoch=5&window=40s")`)
	p.Expect(`(import("./time.js").then((module) => window.time = module), window.time)`)
	const now = `Date.parse("2027-01-10T16:55Z") / 1000`
	for _, test := range [][3]string{
		{"16:45", "18:00", "10T18:00"}, {"23:50", "00:10", "10T00:10"}, {"18:00", "16:45", "10T16:45"}, {"16:50", "16:45", "10T16:45"},
		{"90m", "18:00", "10T18:00"}, {"7d", "16:00", "10T16:00"}, {"2027-01-08 14:00", "15:00", "08T15:00"},
	} {
		if actual := webtest.Evaluate[string](p.Tab, fmt.Sprintf(`time.toTimestamp(time.parseEndTime(%q, %q, %s)).slice(8, 16)`, test[1], test[0], now)); actual != test[2] {
			t.Errorf("%s until %s ends at %s, expected %s", test[0], test[1], actual, test[2])
		}
	}
	p.Expect(`time.buildSpanUrl({start: 0, end: 81900}).includes("window=22h45m")`)
}

func TestFilterListsMayHaveSpacesAndARefusedFilterCanBeRemoved(t *testing.T) {
	p := openPage(t, anonymous, "/?view=top")
	p.Do(chromedp.SendKeys(chromedp.CSS("input[name=filter_value]"), "fra , ams\r"))
	p.Expect(`new URLSearchParams(location.search).get("region") === "fra,ams"`)
	p.Open("?dimension=dst_port&label=continent%3Da+b")
	p.ClickLink("Remove the filters")
	p.ExpectText("td a", "443")
}

func TestChangesRollUpPrefixesAndSearchNamesTheLongest(t *testing.T) {
	p := openPage(t, anonymous, "/?view=changes", floodRow)
	p.SelectOption("prefix_length", "16")
	p.ExpectText("td a", "203.0.0.0/16")
	p.Do(chromedp.SendKeys(chromedp.CSS("#search input"), "192.0.2.16/28"))
	p.ExpectText(".suggestions", "longest prefixes are /24")
}

func TestPhoneShowsTheCoverageOfRegions(t *testing.T) {
	p := openPage(t, anonymous, "/?view=fleet")
	p.Do(chromedp.EmulateViewport(360, 700))
	p.Expect(webtest.FindElement("[data-key=Regions] td", "2 of 2") + `?.getBoundingClientRect().right < innerWidth`)
}
