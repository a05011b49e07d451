package coordinator_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/rivermark/sketchmon/internal/api/web/webtest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The tests of this file run in real time, since Chromium needs real sockets.

func TestPageShowsLongRangesAndTheLossOfCoordinators(t *testing.T) {
	if testing.Short() {
		t.Skip("records two hours of history")
	}
	t.Parallel()
	c := startCluster(t, 3*time.Hour, 3)
	tab := webtest.OpenTab(t)
	edge := c.nodes[0].enroll("fra-1")[0]
	// The edge has 10 packets/s in the first hour, and 30 in the second.
	const hourEpochCount, endEpoch = 360, firstEpoch + 720
	c.endEpoch(endEpoch-1, midEpoch)
	stream := edge.connect(0)
	for epoch := firstEpoch; epoch < endEpoch; epoch++ {
		stream.backfill(edge.seal(epoch, 100+200*int((epoch-firstEpoch)/hourEpochCount)), accepted)
	}
	for epochCount := 60; epochCount <= 2*hourEpochCount; epochCount += 60 {
		c.waitForCompleteRange(firstEpoch+traffic.Epoch(epochCount-1), float64(100*epochCount+200*max(epochCount-hourEpochCount, 0)))
	}
	expectPage := func(target, selector, text string) {
		t.Helper()
		tab.Do(chromedp.Navigate(c.nodes[0].config.APIURL() + target))
		tab.ExpectText(selector, text)
	}
	expectPage("/?dimension=dst_port&window=6h", ".card", "20.0 packets/s")
	tab.ExpectText(".banner", "only a part of the selected time")
	tab.DragOverChart(0.1, 0.4)
	tab.ExpectText("#clock", "Paused")
	tab.ExpectText(".card", "10.0 packets/s")
	expectPage("/?view=changes&dimension=dst_port&window=1h", "tr", "▲ 3×")
	for measure, expectedRate := range map[string]string{"packets": "30.0 packets/s", "bytes": "bit/s"} {
		expectPage("/?view=key&dimension=customer&key=none&window=30d&measure="+measure, ".card", "95th percentile")
		tab.ExpectText(".banner", "only a part of the selected time: 2 h", "no edge was enrolled")
		tab.ExpectText(".card", "Only 2 h of the selected time", "from only 2 h (24 samples)")
		tab.Expect(webtest.FindElement(".card", "95th percentile") + `.innerText.includes("` + expectedRate + `")`)
	}

	c.nodes[1].stop()
	c.nodes[2].stop()
	tab.ExpectText("#error", "Coordinator shard0-0 cannot answer", "It cannot reach shard0-1, shard0-2")
	tab.ExpectText("#error table", "unreachable")
	c.nodes[1].start()
	tab.ExpectText("#error .banner", "shard0-1 has restarted, and is waiting for shard0-2", "It cannot reach shard0-2.", "Open shard0-1")
	tab.ExpectText("#error tr", "waiting for shard0-2")
	tab.Expect(`!` + webtest.FindElement("#error a", "shard0-2"))
	c.nodes[0].stop()
	tab.ExpectText("#error", "Coordinator shard0-0 is unreachable", "Open shard0-1")
	tab.Expect(`!document.querySelector("#error table")`)
}

func TestOneTokenSignsInOnEveryShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, 1, 1)
	edges := c.nodes[0].enroll("fra-1", "ams-1")
	c.endEpoch(firstEpoch, midEpoch)
	for number, edge := range edges {
		edge.connect(number).submit(edge.seal(firstEpoch, 100<<number), accepted)
	}
	for _, node := range c.nodes {
		node.stop()
		node.config.AnonymousReads = false
		node.start()
	}
	c.waitUntilReady()
	token := strings.TrimSpace(string(must(os.ReadFile(c.nodes[0].config.ReadTokenFile))))
	tab := webtest.OpenTab(t)
	tab.Do(chromedp.Navigate(c.nodes[0].config.APIURL() + "/?view=fleet"))
	for index, node := range c.nodes {
		// A browser keeps the token for one origin.
		tab.ExpectText("#error", "needs a token")
		tab.Do(chromedp.SendKeys(chromedp.CSS("input[name=token]"), token+"\r"))
		tab.ExpectText(".card", "30.0 packets/s", "2 of 2")
		tab.Expect(fmt.Sprintf(`location.href === "%s/?view=fleet"`, node.config.APIURL()))
		if index == 0 {
			tab.Expect(webtest.FindElement("td a", "shard1-0") + `?.dispatchEvent(new MouseEvent("click"))`)
		}
	}
}
