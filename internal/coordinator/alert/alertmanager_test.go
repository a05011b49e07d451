package alert_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestFailedDeliveryIsRetriedAndHidesThePassword(t *testing.T) {
	var isDown atomic.Bool
	var lastEnd atomic.Pointer[time.Time]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []struct{ EndsAt time.Time }
		if _, password, _ := r.BasicAuth(); isDown.Load() || password != "secret" || json.NewDecoder(r.Body).Decode(&alerts) != nil {
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		lastEnd.Store(&alerts[0].EndsAt)
	}))
	defer server.Close()
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{strings.Replace(server.URL, "//", "//user:secret@", 1)}})
	testkit.RequireNoError(t, c.step(newEpoch(150, 160, false)))

	isDown.Store(true)
	c.epochs = append(c.epochs, epochData{})
	manager := c.newManager(c)
	later := time.Now().Add(time.Hour)
	err := stepAndDeliver(t.Context(), manager, later)
	// The next step stores the outcome of a delivery.
	testkit.RequireNoError(t, manager.Step(t.Context(), later))
	if state := c.loadState(); err == nil || !strings.Contains(state.DeliveryError, "503") || strings.Contains(fmt.Sprint(err, state), "secret") {
		t.Fatalf("Step() = %v with state %+v", err, state)
	}

	isDown.Store(false)
	testkit.RequireNoError(t, stepAndDeliver(t.Context(), manager, later))
	testkit.RequireNoError(t, manager.Step(t.Context(), later))
	if state := c.loadState(); !lastEnd.Load().Equal((c.firstEpoch + 1).End()) || state.DeliveryError != "" || len(state.Alerts) != 0 {
		t.Errorf("delivered an end of %s with state %+v, expected the resolution to be delivered and then dropped", lastEnd.Load(), state)
	}
}

func TestRealAlertmanagerHoldsOneAlertUntilItClears(t *testing.T) {
	url := apitest.StartAlertmanager(t, "{route: {receiver: none}, receivers: [{name: none}]}")
	rule := portRule
	rule.Labels = map[string]string{"severity": "page"}
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}, Alertmanagers: []string{url + "/"}})
	// Step i runs between stepTimes[i] and stepTimes[i+1]. Alertmanager reports milliseconds.
	stepTimes := []time.Time{time.Now().Truncate(time.Millisecond)}
	for index, step := range []struct {
		epoch epochData
		// sinceIndex is the step that fired the alert, or -1 if none should be active.
		sinceIndex int
	}{
		{newEpoch(150, 160, false), 0},
		{newEpoch(0, 1, true), 0},
		{newEpoch(0, 1, false), -1},
		{newEpoch(150, 160, false), 3},
	} {
		c.elapsed = time.Since(c.startTime)
		testkit.RequireNoError(t, c.step(step.epoch))
		stepTimes = append(stepTimes, time.Now().Truncate(time.Millisecond))
		var active []struct {
			Labels, Annotations map[string]string
			StartsAt, EndsAt    time.Time
		}
		testkit.RequireNoError(t, apitest.GetJSON(url+"/api/v2/alerts", &active))
		if step.sinceIndex < 0 && len(active) == 0 {
			continue
		}
		if step.sinceIndex < 0 || len(active) != 1 {
			t.Fatalf("step %d: Alertmanager has %+v", index, active)
		}
		const expectedLabels = "map[alertname:Flood dimension:dst_port key:53 scope:fleet severity:page unit:packets/s]"
		// No evidence is collected, so the alert starts with its first delivery.
		isStartRight := !active[0].StartsAt.Before(stepTimes[step.sinceIndex]) && !active[0].StartsAt.After(stepTimes[step.sinceIndex+1])
		if actual := active[0]; fmt.Sprint(actual.Labels) != expectedLabels || !isStartRight ||
			time.Until(actual.EndsAt) < time.Hour || actual.Annotations["partial"] != fmt.Sprint(step.epoch.isPartial) {
			t.Errorf("step %d: Alertmanager has %+v", index, actual)
		}
	}
}

func TestDeliveryFailsUnlessAlertmanagerGotThePost(t *testing.T) {
	var postCount atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/v2/alerts", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") })
	mux.HandleFunc("POST /api/v2/alerts", func(_ http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 0 && r.URL.Query().Get("apikey") == "QUERYKEY" {
			postCount.Add(1)
		}
	})
	mux.HandleFunc("/{status}/api/v2/alerts", func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.PathValue("status"))
		user, _, _ := r.BasicAuth()
		w.Header().Set("Location", "/api/v2/alerts?"+r.URL.RawQuery)
		w.WriteHeader(status)
		fmt.Fprintf(w, "<html>%s asked for %s", user, r.URL)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	closed := httptest.NewServer(mux)
	closed.Close()
	for baseURL, expected := range map[string]string{
		server.URL: "", server.URL + "/307": "", server.URL + "/308/": "",
		server.URL + "/301": "301 Moved Permanently redirects", server.URL + "/302": "302 Found redirects",
		server.URL + "/200": "web page", server.URL + "/403": "403", closed.URL: "refused",
	} {
		secretURL := strings.Replace(baseURL, "//", "//USERTOKEN@", 1) + "?apikey=QUERYKEY"
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{secretURL}})
		postCount.Store(0)
		err := c.step(newEpoch(150, 160, false))
		state := c.loadState()
		if (postCount.Load() == 1) != (expected == "") || (err == nil) != (expected == "") || !strings.Contains(state.DeliveryError, expected) {
			t.Errorf("%s: %d deliveries and the error %v, expected %q", baseURL, postCount.Load(), err, expected)
		}
		if shown := fmt.Sprint(err, state); strings.Contains(shown, "USERTOKEN") || strings.Contains(shown, "QUERYKEY") {
			t.Errorf("%s: a secret shows in %s", baseURL, shown)
		}
		if state.Validate() == nil {
			t.Errorf("the redacted URL %s is accepted as a configuration", state.Alertmanagers[0])
		}
	}
}

func TestErrorPageShowsNoPartOfASecret(t *testing.T) {
	const secret = "k7Qw2ZpL9xVb4NmT6RcY8HsD3FgJ5AeU"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, strings.Repeat("-", 500-strings.Index(r.RequestURI, secret))+r.RequestURI, http.StatusBadGateway)
	}))
	defer server.Close()
	for _, suffix := range []string{"/?token=" + secret, "/tenant/" + secret} {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{server.URL + suffix}})
		err := c.step(newEpoch(150, 160, false))
		if shown := fmt.Sprint(err, c.loadState()); !strings.Contains(shown, "status 502") || strings.Contains(shown, secret[:8]) {
			t.Errorf("%s: the error and the state are %s, expected the status and no part of the secret", suffix, shown)
		}
	}
}

// startReceiver returns an Alertmanager that refuses posts while isDown is set.
func startReceiver(t *testing.T, isDown *atomic.Bool) (address string, readActiveCount func() int) {
	var activeCount atomic.Int64
	isActive := map[string]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Labels, Annotations map[string]string }
		if isDown.Load() || json.NewDecoder(r.Body).Decode(&alerts) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, posted := range alerts {
			labels := fmt.Sprint(posted.Labels)
			if isActive[labels] = true; posted.Annotations["resolution"] != "" {
				delete(isActive, labels)
			}
		}
		activeCount.Store(int64(len(isActive)))
	}))
	t.Cleanup(server.Close)
	return server.URL, func() int { return int(activeCount.Load()) }
}

func TestMassResolutionIsDeliveredAfterAnOutageAndNotNotifiedAgain(t *testing.T) {
	const keyCount = 700
	var isDown atomic.Bool
	address, readActiveCount := startReceiver(t, &isDown)
	second := portRule
	second.Name = "Second"
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule, second}, Alertmanagers: []string{address}})
	c.leader = c.newManager(c)
	flood := epochData{keys: map[string]bounds{}}
	for port := range keyCount {
		flood.keys[strconv.Itoa(port)] = bounds{200, 300}
	}
	c.stepEach(flood)
	isDown.Store(true)
	if err := c.step(epochData{}); err == nil || readActiveCount() != 2*keyCount {
		t.Fatalf("%d alerts are active and the delivery has the error %v, expected all and an error", readActiveCount(), err)
	}
	isDown.Store(false)
	if c.stepEach(epochData{}); readActiveCount() != 0 || len(c.loadState().Alerts) != 1000 {
		t.Errorf("%d alerts are active and %d are kept, expected 0 and 1000", readActiveCount(), len(c.loadState().Alerts))
	}
	c.leader = nil
	if c.backfill(0, flood); len(c.listFiring()) != 0 {
		t.Errorf("the flood's epoch has fired %d alerts again", len(c.listFiring()))
	}
}

func TestAlertmanagerThatDoesNotReplyDelaysNoOther(t *testing.T) {
	isReached, isReleased := make(chan struct{}), make(chan struct{})
	paused := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(isReached)
		<-isReleased
	}))
	defer paused.Close()
	address, readActiveCount := startReceiver(t, new(atomic.Bool))
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{paused.URL, address}})
	c.epochs = []epochData{newEpoch(150, 160, false)}
	manager := c.newManager(c)
	testkit.RequireNoError(t, manager.Step(t.Context(), time.Now()))
	var group sync.WaitGroup
	defer group.Wait()
	defer close(isReleased)
	group.Go(func() { _ = manager.DeliverTo(t.Context(), 0, time.Now()) }) // It may time out.
	<-isReached
	if err := manager.DeliverTo(t.Context(), 1, time.Now()); err != nil || readActiveCount() != 1 {
		t.Errorf("the other Alertmanager has %d alerts and the error %v, expected 1 and none", readActiveCount(), err)
	}
}
