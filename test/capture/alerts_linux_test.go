package capture_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var burstCount = flag.Int("bursts", 2, "number of bursts in TestBurstOnSleepingEdgeFires, which logs the delay of each")

// Each burst is under the threshold in the mean of its epochs, and the first spans a boundary.
func TestBurstOnSleepingEdgeFires(t *testing.T) {
	testkit.SkipUnlessSlowTier(t, "takes four epochs")
	const threshold, packetRate, burstDuration, burstInterval = 2000, 5000, 3 * time.Second, 5370 * time.Millisecond
	var postTimes sync.Map
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Labels struct{ Key string } }
		if err := json.NewDecoder(r.Body).Decode(&alerts); err == nil {
			for _, posted := range alerts {
				postTimes.LoadOrStore(posted.Labels.Key, time.Now())
			}
		}
	}))
	defer alertmanager.Close()
	c := startCluster(t, traffic.SketchKeyed)
	testkit.WaitUntil(t, func() error { // The feature version rises shortly after the start.
		_, err := c.Client.SetAlerts(t.Context(), alert.Config{Alertmanagers: []string{alertmanager.URL}, Rules: []alert.Rule{{
			Name: "Burst", Dimension: traffic.DstAddr, Filters: map[traffic.Dimension]string{traffic.Protocol: "udp"},
			Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: threshold},
		}}})
		return err
	})
	inputtest.CreateVethPair(t, "out-burst", "in-burst")
	socket := inputtest.OpenPacketSocket(t, "out-burst")
	_, epoch := c.startEdge(t, "burst", "--interface", "in-burst")
	c.waitForAnswer(t, "burst", epoch, query.Request{Dimension: traffic.DstPort})

	firstStart := traffic.EpochAt(time.Now()).End().Add(-300 * time.Millisecond)
	for index := range *burstCount {
		victim := fmt.Sprint("198.51.100.", index+1)
		frame := inputtest.BuildUDPFrame("192.0.2.1", victim, 53, nil)
		time.Sleep(time.Until(firstStart.Add(time.Duration(index) * burstInterval)))
		start := time.Now()
		for sentCount := 0; sentCount < int(packetRate*burstDuration.Seconds()); time.Sleep(time.Millisecond) {
			dueCount := int(packetRate * min(time.Since(start), burstDuration).Seconds())
			inputtest.SendFrames(t, socket, frame, dueCount-sentCount)
			sentCount = dueCount
		}
		testkit.WaitUntil(t, func() error {
			postTime, isPosted := postTimes.Load(victim)
			if !isPosted {
				return fmt.Errorf("no alert was posted for the burst to %s", victim)
			}
			t.Logf("the burst at %s was posted after %s", start.Format("05.000"), postTime.(time.Time).Sub(start).Round(time.Millisecond))
			return nil
		})
	}
}
