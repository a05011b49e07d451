package alert_test

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// senderCluster is a cluster in one generation.
type senderCluster struct {
	alert.Cluster
	sender alert.Sender
}

func (c senderCluster) IdentifySender() alert.Sender { return c.sender }

func TestRealAlertmanagerLosesOnlyTheAlertsOfAnEarlierGeneration(t *testing.T) {
	url := apitest.StartAlertmanager(t, "{route: {receiver: none}, receivers: [{name: none}]}")
	startSender := func(sender alert.Sender, key string) *cluster {
		c := newCluster(t, alert.Config{Rules: []alert.Rule{portRule}, Alertmanagers: []string{url}})
		c.leader, c.elapsed = c.newManager(c), -2*time.Minute
		c.leader.Cluster = senderCluster{c.leader.Cluster, sender}
		testkit.RequireNoError(t, c.step(epochData{keys: map[string]bounds{key: {150, 160}}}))
		return c
	}
	startSender(alert.Sender{ClusterID: "a"}, "1")
	startSender(alert.Sender{ClusterID: "b"}, "2")
	startSender(alert.Sender{ClusterID: "a", Shard: 1}, "3")
	startSender(alert.Sender{ClusterID: "a", Generation: 10}, "4")
	restored := startSender(alert.Sender{ClusterID: "a", Generation: 9}, "5")
	restored.elapsed = -time.Second
	testkit.RequireNoError(t, restored.step())
	var active []struct{ Labels struct{ Key string } }
	testkit.RequireNoError(t, apitest.GetJSON(url+"/api/v2/alerts", &active))
	isActive := map[string]bool{}
	for _, firing := range active {
		isActive[firing.Labels.Key] = true
	}
	if len(isActive) != 4 || isActive["1"] {
		t.Errorf("Alertmanager fires the keys %v, expected 2 to 5", isActive)
	}
}
