package alert_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newEvidenceManager returns a manager whose edges have flood in epoch.
func newEvidenceManager(c *cluster, querier alert.Querier, history alert.History, epoch traffic.Epoch, flood attack.Generator) *alert.Manager {
	manager := c.newManager(querier)
	manager.History, manager.Collector = history, apitest.NewCollector(c.T, epoch, flood)
	return manager
}

func collectEvidence(t *testing.T, manager *alert.Manager, now time.Time) {
	t.Helper()
	testkit.RequireNoError(t, errors.Join(manager.RecordFirings(t.Context()), manager.CollectEvidence(t.Context(), now), manager.RecordFirings(t.Context())))
}

func TestEveryFiringKeepsItsEvidenceAcrossLeaders(t *testing.T) {
	const portCount = 150
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	flooded := epochData{keys: map[string]bounds{}}
	for port := range portCount {
		flooded.keys[fmt.Sprint(600+port)] = bounds{350, 450}
	}
	flood := attack.Shapes[0].Generate.Modify(func(p *attack.Packet, random *rand.Rand) { p.DestinationPort = uint16(600 + random.IntN(portCount)) })
	history := new(apitest.History)
	// The alerts fire, clear and fire again, each time under a new leader whose edges have only that epoch.
	for index, epoch := range []epochData{flooded, {}, flooded} {
		c.epochs = append(c.epochs, epoch)
		manager := newEvidenceManager(c, c, history, c.firstEpoch+traffic.Epoch(index), flood)
		testkit.RequireNoError(t, manager.Step(t.Context(), time.Now()))
		for second := range 10 {
			collectEvidence(t, manager, time.Now().Add(time.Duration(second)*time.Second))
		}
	}
	firings, _ := history.ReadFirings(t.Context(), alert.FiringQuery{})
	var clearedCount, missCount int
	for _, firing := range firings {
		if firing.Evidence == nil || firing.Evidence.Epoch != traffic.EpochAt(firing.Since) || !strings.HasPrefix(firing.FormatSignature(), "memcached reflection") {
			t.Fatalf("firing %s has the signature %q, expected a reflection in its own epoch", firing.ID, firing.FormatSignature())
		}
		if row := firing.Evidence.Tables[1].Rows[0]; row.Key != "11211" || row.Lower > 400 || row.Upper < 400 || row.Upper > 2*row.Lower {
			missCount++
		}
		if firing.Resolution == alert.Cleared {
			clearedCount++
		}
	}
	if len(firings) != 2*portCount || clearedCount != portCount || missCount > len(firings)/10 {
		t.Errorf("%d firings are kept, %d are cleared, and %d miss the rate of the source port", len(firings), clearedCount, missCount)
	}
}

func TestGroupWaitPutsEvidenceInFirstNotification(t *testing.T) {
	type notifiedAlert struct {
		Annotations map[string]string
		StartsAt    time.Time
	}
	notifications := make(chan []notifiedAlert, 8)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []notifiedAlert }
		if json.NewDecoder(r.Body).Decode(&message) == nil {
			notifications <- message.Alerts
		}
	}))
	defer webhook.Close()
	alertmanagerURL := apitest.StartAlertmanager(t,
		fmt.Sprintf("{route: {receiver: page, routes: [{receiver: automation, group_wait: 0s, continue: true}, {receiver: page, group_wait: 5s}]}, "+
			"receivers: [{name: automation, webhook_configs: [{url: %[1]q}]}, {name: page, webhook_configs: [{url: %[1]q}]}]}", webhook.URL))
	rule := alert.Rule{Name: "Burst", Dimension: traffic.Customer, Key: "acme", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 100}}
	store := newCluster(t, alert.Config{Rules: []alert.Rule{rule}, Alertmanagers: []string{alertmanagerURL}})
	manager := newEvidenceManager(store, apitest.NewBackend(t), new(apitest.History), apitest.LastEpoch, attack.Shapes[0].Generate)
	receiveNotification := func() notifiedAlert {
		select {
		case alerts := <-notifications:
			return alerts[0]
		case <-time.After(time.Minute):
			t.Fatal("Alertmanager sent no notification")
			return notifiedAlert{}
		}
	}
	testkit.RequireNoError(t, stepAndDeliver(t.Context(), manager, time.Now()))
	immediate := receiveNotification()
	collectEvidence(t, manager, traffic.Epoch(apitest.LastEpoch).End())
	time.Sleep(alert.StepInterval)
	testkit.RequireNoError(t, manager.DeliverTo(t.Context(), 0, time.Now()))
	page := receiveNotification()
	if since := store.loadState().Alerts[0].Since; !page.StartsAt.Equal(since) || page.Annotations["id"] != immediate.Annotations["id"] ||
		!strings.HasPrefix(page.Annotations["signature"], "memcached reflection") || !strings.Contains(page.Annotations["evidence"], "src_port: 11211 at ") {
		t.Errorf("the first page has %+v, expected a signature, evidence and the start %s", page, since)
	}
}

func TestEpochOverThresholdReplacesTheRuleOfAWindow(t *testing.T) {
	for _, test := range []struct{ floodDuration, expectedDuration time.Duration }{{3 * time.Second, 800 * time.Millisecond}, {10 * time.Second, 10 * time.Second}} {
		f := newDetectorFleet(t, 0, time.Second, 0)
		f.firstEpoch = traffic.EpochAt(f.now)
		f.sendTraffic(20*time.Second, 0.1)
		epoch := traffic.EpochAt(f.now)
		collector := apitest.NewCollector(t, epoch, attack.Shapes[0].Generate.Modify(func(p *attack.Packet, random *rand.Rand) {
			p.Source, p.Destination = netip.MustParseAddr(fmt.Sprintf("2001:db8:%x::1", random.IntN(1<<16))), netip.MustParseAddr("2001:db8::1")
		}))
		drawEpochs := collector.Draw
		collector.Draw = func(ctx context.Context, scope aggregate.Scope, query draw.Query) (draw.Reply, int) {
			query = slices.Clone(query)
			query[0].Period = draw.NewEpochPeriod(traffic.Ingress, epoch)
			return drawEpochs(ctx, scope, query)
		}
		f.manager.History, f.manager.Collector = new(apitest.History), collector
		f.sendTraffic(2*time.Second, 2.5)
		collectEvidence(t, f.manager, f.now)
		f.sendTraffic(test.floodDuration-2*time.Second, 2.5)
		f.sendTraffic(12*time.Second-test.floodDuration, 0.1)
		collectEvidence(t, f.manager, f.now)
		state, err := f.manager.DescribeState(t.Context())
		testkit.RequireNoError(t, err)
		if actual := state.Alerts[0].Evidence; !actual.HasVerdict(signature.Attack) || actual.End.Sub(actual.Start) != test.expectedDuration {
			t.Errorf("a flood of %s has the evidence %+v, expected a rule from %s of traffic", test.floodDuration, actual, test.expectedDuration)
		}
	}
}

func TestEvidenceIsDrawnAgainAfterAnOutageOfTheFloodedEdges(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.epochs = []epochData{newEpoch(55_000, 65_000, false)}
	flood := attack.Shapes[0].Generate.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 53 })
	manager := newEvidenceManager(c, c, new(apitest.History), c.firstEpoch, flood)
	testkit.RequireNoError(t, manager.Step(t.Context(), time.Now()))
	const outageSeconds = 20
	second, drawCount, drawAll := 0, 0, manager.Collector.Draw
	manager.Collector.Draw = func(ctx context.Context, scope aggregate.Scope, query draw.Query) (draw.Reply, int) {
		if drawCount++; second < outageSeconds {
			return draw.Reply{Results: make([]draw.Result, len(query))}, 4
		}
		return drawAll(ctx, scope, query)
	}
	for ; second < 3*outageSeconds; second++ {
		collectEvidence(t, manager, time.Now().Add(time.Duration(second)*time.Second))
	}
	state, err := manager.DescribeState(t.Context())
	testkit.RequireNoError(t, err)
	if actual := state.Alerts[0]; !actual.Evidence.HasVerdict(signature.Attack) || drawCount > 8 {
		t.Errorf("after %d draws the signature is %q, expected a rule after at most 8", drawCount, actual.FormatSignature())
	}
}

// describeFlood fires an alert whose evidence has the flood on edge-0 and edge-1, and no traffic of its key on the other two.
func describeFlood(t *testing.T, config alert.Config) (*cluster, alert.History) {
	c, history := newCluster(t, config), new(apitest.History)
	c.epochs = []epochData{{keys: map[string]bounds{"7": {55_000, 65_000}}}}
	c.leader = newEvidenceManager(c, c, history, c.firstEpoch, attack.Shapes[0].Generate.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 7 }))
	testkit.RequireNoError(t, c.step())
	collectEvidence(t, c.leader, time.Now())
	return c, history
}

func TestOnlyAnEdgeOfTheEvidenceHoldsAnAlertAfterALongOutage(t *testing.T) {
	for deadEdge, expectedCount := range map[string]int{"edge-1": 1, "edge-3": 0} {
		c, _ := describeFlood(t, alert.Config{Rules: []alert.Rule{portRule}})
		c.epochs[0] = epochData{err: query.ErrNotFound}
		if c.stepEach(epochData{missing: []string{deadEdge}}); len(c.listFiring()) != expectedCount {
			t.Errorf("without %s the alerts are %+v, expected %d firing", deadEdge, c.loadState().Alerts, expectedCount)
		}
	}
}

// The outage begins before the evidence is collected. Once this fails because the alert clears, invert it and remove the known issue.
func TestKnownBugBusyEdgeHoldsAnAlertWithoutEvidenceAfterALongOutage(t *testing.T) {
	c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(epochData{keys: map[string]bounds{"7": {55_000, 65_000}}})
	c.epochs[0] = epochData{err: query.ErrNotFound}
	c.stepEach(epochData{missing: []string{"edge-3"}})
	if actual := c.loadState().Evaluations[portRule.Name].Error; len(c.listFiring()) != 1 || !strings.Contains(actual, "unknown whether the missing edge edge-3 has carried it") {
		t.Errorf("%d alerts fire, and the rule has the error %q, expected one about an alert that edge-3 holds", len(c.listFiring()), actual)
	}
}

func TestNewLeadersFirstPostHasTheSignature(t *testing.T) {
	var signatures []string
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{ Annotations map[string]string }
		if json.NewDecoder(r.Body).Decode(&alerts) == nil {
			signatures = append(signatures, alerts[0].Annotations["signature"])
		}
	}))
	c, history := describeFlood(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{server.URL}})
	c.leader = c.newManager(c)
	c.leader.History = history
	testkit.RequireNoError(t, c.step())
	if server.Close(); len(signatures) != 2 || signatures[1] == "" {
		t.Errorf("the posts have the signatures %q, expected one in the second", signatures)
	}
}

func TestHistoryHasTheEndOfAFiringThatAChangedRuleRepeats(t *testing.T) {
	c, history := describeFlood(t, alert.Config{Rules: []alert.Rule{portRule}})
	c.stepEach(c.epochs[0], c.epochs[0])
	changed := portRule
	changed.Window = alert.Duration(time.Second)
	c.configure(alert.Config{Rules: []alert.Rule{changed}})
	c.stepEach(c.epochs[0])
	testkit.RequireNoError(t, c.leader.RecordFirings(t.Context()))
	firings, _ := history.ReadFirings(t.Context(), alert.FiringQuery{})
	if !slices.ContainsFunc(firings, func(a alert.Alert) bool {
		return a.Resolution == alert.RuleChanged && a.ResolvedAt.Sub(a.Since) == 30*time.Second
	}) {
		t.Errorf("none of %d firings has ended as rule_changed after 30 s", len(firings))
	}
}

func TestNewLeaderDescribesTheEpochOfAFloodThatHasEnded(t *testing.T) {
	c, history := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}}), new(apitest.History)
	flood := attack.Shapes[0].Generate.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 53 })
	for _, epoch := range []epochData{newEpoch(55_000, 65_000, false), {}, {}} {
		c.leader = newEvidenceManager(c, c, history, c.firstEpoch, flood)
		testkit.RequireNoError(t, errors.Join(c.step(epoch), c.leader.RecordFirings(t.Context())))
	}
	collectEvidence(t, c.leader, time.Now())
	if firings, _ := history.ReadFirings(t.Context(), alert.FiringQuery{}); !firings[0].Evidence.HasVerdict(signature.Attack) {
		t.Errorf("the signature is %q, expected a rule", firings[0].FormatSignature())
	}
}
