package alert_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
)

func TestStormOfAlertsPassesAProxyThatLimitsBodies(t *testing.T) {
	const keyCount = 1000
	flood := epochData{keys: map[string]bounds{}}
	for port := range keyCount {
		flood.keys[strconv.Itoa(port)] = bounds{200, 300}
	}
	small := portRule
	small.Name, small.Key = "Small", "7"
	large := portRule
	large.Labels = map[string]string{"runbook": strings.Repeat("x", 500)}
	for _, test := range []struct{ maxBytes, expectedCount int64 }{{1 << 20, keyCount + 1}, {8 << 10, keyCount + 1}, {900, 1}} {
		var alertCount atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var alerts []json.RawMessage
			if json.NewDecoder(r.Body).Decode(&alerts) != nil || r.ContentLength > test.maxBytes {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
				return
			}
			alertCount.Add(int64(len(alerts)))
		}))
		defer proxy.Close()
		err := newCluster(t, alert.Config{Rules: []alert.Rule{small, large}, Alertmanagers: []string{proxy.URL}}).step(flood)
		if alertCount.Load() != test.expectedCount || strings.Contains(fmt.Sprint(err), "413") != (test.expectedCount == 1) {
			t.Errorf("a limit of %d bytes passes %d alerts with the error %v, expected %d", test.maxBytes, alertCount.Load(), err, test.expectedCount)
		}
	}
}

func TestDeliveryReusesNoEarlierConnection(t *testing.T) {
	var connectionCount, postCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { postCount.Add(1) }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{server.URL}})
	if c.stepEach(slices.Repeat([]epochData{newEpoch(150, 160, false)}, 3)...); postCount.Load() < 3 || connectionCount.Load() != postCount.Load() {
		t.Errorf("%d deliveries have used %d connections, expected at least 3 with one each", postCount.Load(), connectionCount.Load())
	}
}

func TestProxysOwnSuccessIsNoDelivery(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }))
	defer proxy.Close()
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{proxy.URL}})
	if err := c.step(newEpoch(150, 160, false)); !strings.Contains(fmt.Sprint(err), "not from Alertmanager") {
		t.Errorf("the error is %v, expected one about the reply", err)
	}
}
