package alert_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// stepInOutage is stepEach while a delivery may fail.
func (c *cluster) stepInOutage(epochs ...epochData) {
	for _, epoch := range epochs {
		_, _ = c.step(epoch), c.step()
	}
}

func TestFloodThatEndsWhileAlertmanagerIsDownIsNotifiedLate(t *testing.T) {
	var isDown atomic.Bool
	address, readActiveCount := startReceiver(t, &isDown)
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{address}})
	c.leader = c.newManager(c)
	isDown.Store(true)
	c.stepInOutage(newEdgeEpoch(500))
	c.leader = c.newManager(c)
	c.stepInOutage(newEdgeEpoch(0))
	c.elapsed = 20 * time.Minute
	c.stepInOutage(newEdgeEpoch(0))

	isDown.Store(false)
	c.stepEach(newEdgeEpoch(0))
	c.elapsed += 9 * time.Minute
	c.stepEach(newEdgeEpoch(0))
	alerts := c.loadState().Alerts
	isRepeat := func(late alert.Alert) bool {
		return late.IsLate() && late.IsFiring() && late.Lower == 500 && late.Epoch == c.firstEpoch
	}
	if readActiveCount() != 1 || !slices.ContainsFunc(alerts, isRepeat) {
		t.Fatalf("%d alerts are active of %+v, expected a late one with the flood's rate", readActiveCount(), alerts)
	}
	c.elapsed += 2 * time.Minute
	if c.stepEach(newEdgeEpoch(0), newEdgeEpoch(0)); readActiveCount() != 0 || len(c.decodeInternals().UnsentIDs) != 0 {
		t.Errorf("%d alerts are active 11 minutes after the delivery, expected none: %+v", readActiveCount(), c.loadState())
	}
}

func TestAlertmanagerThatMissedAFloodGetsOneDuplicate(t *testing.T) {
	type post struct {
		Labels, Annotations map[string]string
		EndsAt              time.Time
	}
	var isFirstDown atomic.Bool
	var duplicates [2][]post
	var addresses []string
	for index := range duplicates {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var posts []post
			if index == 0 && isFirstDown.Load() || json.NewDecoder(r.Body).Decode(&posts) != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			duplicates[index] = append(duplicates[index], slices.DeleteFunc(posts, func(p post) bool { return p.Labels["duplicate_of"] == "" })...)
		}))
		defer server.Close()
		addresses = append(addresses, server.URL)
	}
	c, history := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: addresses}), new(apitest.History)
	replaceLeader := func() {
		c.leader = c.newManager(c)
		c.leader.History = history
	}
	replaceLeader()
	c.stepEach(newEdgeEpoch(300), newEdgeEpoch(5))
	isFirstDown.Store(true)
	c.stepInOutage(newEdgeEpoch(500))
	testkit.RequireNoError(t, c.leader.RecordFirings(t.Context()))
	c.stepInOutage(newEdgeEpoch(5))
	replaceLeader()
	isFirstDown.Store(false)
	c.stepEach(newEdgeEpoch(5), newEdgeEpoch(5))
	replaceLeader()
	c.stepEach(newEdgeEpoch(5))
	if len(duplicates[0]) != 1 || len(duplicates[1]) != 0 {
		t.Fatalf("the duplicates are %+v, expected one at the first Alertmanager", duplicates)
	}
	actual := duplicates[0][0]
	if lifetime := time.Until(actual.EndsAt); actual.Annotations["lower"] != "500" || actual.Labels["late"] != "true" ||
		actual.Labels["duplicate_of"] != actual.Annotations["id"] || lifetime < 5*time.Minute || lifetime > 10*time.Minute {
		t.Errorf("the duplicate is %+v, expected a late alert for 10 minutes, with the flood's rate and ID", actual)
	}
}

// The Alertmanager that is down takes the index of the one that has received the flood.
func TestChangeOfTheListKeepsWhatAnAlertmanagerHasMissed(t *testing.T) {
	for name, isOtherKept := range map[string]bool{"removal": false, "swap": true} {
		var isDown atomic.Bool
		other, readOtherCount := startReceiver(t, new(atomic.Bool))
		address, readActiveCount := startReceiver(t, &isDown)
		config := alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{other, address}}
		c := newCluster(t, config)
		c.leader = c.newManager(c)
		isDown.Store(true)
		c.stepInOutage(newEdgeEpoch(500), newEdgeEpoch(500))
		if config.Alertmanagers = []string{address}; isOtherKept {
			config.Alertmanagers = append(config.Alertmanagers, other)
		}
		c.configure(config)
		c.stepInOutage(newEdgeEpoch(5), newEdgeEpoch(5))
		isDown.Store(false)
		if c.stepEach(newEdgeEpoch(5)); readActiveCount() != 1 || isOtherKept && readOtherCount() != 0 {
			t.Errorf("%s: the Alertmanagers have %d and %d active alerts, expected a duplicate only at the first",
				name, readActiveCount(), readOtherCount())
		}
	}
}

func TestFiringThatOneAlertmanagerHasReceivedIsNoLateAlertForAll(t *testing.T) {
	var isFirstDown, isSecondDown atomic.Bool
	first, _ := startReceiver(t, &isFirstDown)
	second, _ := startReceiver(t, &isSecondDown)
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{first, second}})
	c.leader = c.newManager(c)
	isFirstDown.Store(true)
	c.stepInOutage(newEdgeEpoch(500))
	isSecondDown.Store(true)
	c.leader = c.newManager(c)
	c.stepInOutage(newEdgeEpoch(0))
	isFirstDown.Store(false)
	isSecondDown.Store(false)
	if testkit.RequireNoError(t, c.step()); len(c.loadState().Alerts) != 1 || len(c.listFiring()) != 0 {
		t.Errorf("the alerts are %+v, expected only the cleared one", c.loadState().Alerts)
	}
}

// startNotifiedCluster returns a cluster whose key has a delivered late alert, and whose Alertmanager has just failed.
func startNotifiedCluster(t *testing.T) (c *cluster, isDown *atomic.Bool, readActiveCount func() int) {
	isDown = new(atomic.Bool)
	address, readActiveCount := startReceiver(t, isDown)
	c = newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{address}})
	c.leader = c.newManager(c)
	c.stepEach(newEdgeEpoch(missing), newEdgeEpoch(missing), newEdgeEpoch(0))
	c.backfill(0, newEdgeEpoch(500))
	c.stepEach(newEdgeEpoch(0))
	c.expectLateAlert(0, 0)
	isDown.Store(true)
	return c, isDown, readActiveCount
}

// Alertmanager notifies only of labels that it has not notified as firing.
func TestFloodsInAnOutageGetOneAlertBesideADeliveredLateOne(t *testing.T) {
	c, isDown, readActiveCount := startNotifiedCluster(t)
	deliveredLabels := c.loadState().Alerts[0].Labels
	c.stepInOutage(newEdgeEpoch(700), newEdgeEpoch(0), newEdgeEpoch(900), newEdgeEpoch(0))
	c.elapsed = 20 * time.Minute
	c.stepInOutage(newEdgeEpoch(0))
	isDown.Store(false)
	c.stepEach(newEdgeEpoch(0))
	alerts := c.loadState().Alerts
	isRepeat := func(late alert.Alert) bool {
		return late.IsLate() && late.IsFiring() && late.Lower == 900 && !maps.Equal(late.Labels, deliveredLabels)
	}
	if readActiveCount() != 1 || !slices.ContainsFunc(alerts, isRepeat) {
		t.Errorf("%d alerts are active of %+v, expected one with new labels and the last flood's rate", readActiveCount(), alerts)
	}
}

func TestLateAlertThatIsRenewedInAnOutageAwaitsItsDelivery(t *testing.T) {
	c, isDown, readActiveCount := startNotifiedCluster(t)
	c.epochs[1] = newEdgeEpoch(500)
	c.epochs[1].lateSummaryCount = 1
	// The second step reads the delivery that preceded the renewal, as it does while a post hangs.
	for range 2 {
		testkit.RequireNoError(t, c.leader.Step(t.Context(), time.Now()))
	}
	c.elapsed = 20 * time.Minute
	c.stepInOutage(newEdgeEpoch(0))
	isDown.Store(false)
	c.stepEach(newEdgeEpoch(0))
	if c.expectLateAlert(0, 1); readActiveCount() != 1 {
		t.Errorf("%d alerts are active, expected 1", readActiveCount())
	}
}

// The leader changes between the step that clears the alert and the one that repeats it.
func TestNewLeaderRepeatsAnUnsentAlertWithTheRateAtWhichItFired(t *testing.T) {
	var isDown atomic.Bool
	address, _ := startReceiver(t, &isDown)
	c, history := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{address}}), new(apitest.History)
	c.leader = c.newManager(c)
	c.leader.History = history
	isDown.Store(true)
	c.stepInOutage(newEdgeEpoch(500))
	testkit.RequireNoError(t, c.leader.RecordFirings(t.Context()))
	c.epochs = append(c.epochs, newEdgeEpoch(5))
	testkit.RequireNoError(t, c.leader.Step(t.Context(), time.Now()))
	c.leader = c.newManager(c)
	c.leader.History = history
	c.stepInOutage(newEdgeEpoch(5))
	if alerts := c.loadState().Alerts; !slices.ContainsFunc(alerts, func(late alert.Alert) bool { return late.IsLate() && late.IsFiring() && late.Lower == 500 }) {
		t.Errorf("the alerts are %+v, expected a late one with the flood's rate", alerts)
	}
}

// No step reads the outcome of the first post before the second fails.
func TestDeliveredFiringIsNotRepeatedIfTheNextPostFails(t *testing.T) {
	var isDown atomic.Bool
	address, _ := startReceiver(t, &isDown)
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{address}})
	c.leader, c.epochs = c.newManager(c), []epochData{newEdgeEpoch(500)}
	testkit.RequireNoError(t, stepAndDeliver(t.Context(), c.leader, time.Now()))
	isDown.Store(true)
	if c.leader.DeliverTo(t.Context(), 0, time.Now().Add(time.Minute)) == nil {
		t.Fatal("the second post has succeeded")
	}
	if c.stepInOutage(newEdgeEpoch(0), newEdgeEpoch(0)); len(c.loadState().Alerts) != 1 || len(c.listFiring()) != 0 {
		t.Errorf("the alerts are %+v, expected only the cleared one", c.loadState().Alerts)
	}
}
