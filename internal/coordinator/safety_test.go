package coordinator_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var httpsRule = alert.Rule{Name: "https", Dimension: traffic.DstPort, Key: "443", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10}}

// restoreDrill restores a backup of original onto a stopped copy with other ports and only itself in peers.
func restoreDrill(t *testing.T, original *testNode) *testNode {
	var backup bytes.Buffer
	testkit.RequireNoError(t, replica.Backup(t.Context(), original.loadReplicaConfig(), &backup))
	config := original.config
	ports := describeShard(t, 0, 1)[0]
	config.API = ports.API
	config.Ingest = ports.Ingest
	config.Peer = ports.Peer
	config.Peers = []string{config.Peer.Address()}
	config.DataDirectory = filepath.Join(t.TempDir(), "data")
	testkit.RequireNoError(t, replica.Restore(config.DataDirectory, config.Name, &backup, time.Now()))
	token := string(bytes.TrimSpace(must(os.ReadFile(config.AdminTokenFile))))
	drill := &testNode{cluster: original.cluster, config: config, client: newClient(client.Config{URLs: []string{config.APIURL()}, Token: token})}
	t.Cleanup(func() {
		if drill.client.Close(); drill.stop != nil {
			drill.stop()
		}
	})
	return drill
}

// runDrill starts drill, and waits until it answers for region. While its background tasks
// then run twice, the live cluster must never list its address.
func runDrill(t *testing.T, drill *testNode, region string) {
	drill.start()
	testkit.WaitUntil(t, func() error {
		_, err := drill.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch), Dimension: traffic.DstPort, Region: region})
		return err
	})
	for end := time.Now().Add(2 * alert.StepInterval); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if shards := fmt.Sprint(must(drill.cluster.nodes[0].client.Status(t.Context())).Shards); strings.Contains(shards, drill.config.Peer.Address()) {
			t.Fatalf("the live cluster lists the drill's address: %s", shards)
		}
	}
}

func TestRestoreDrillReachesNeitherShardsNorAlertmanager(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 3)
		var drillDeliveryCount atomic.Int32
		alertmanagerURL := startHTTPServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/backup/") {
				drillDeliveryCount.Add(1)
			}
		}))
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 1), accepted)
		}
		// The rule fires nowhere until the backups are taken, and the live cluster then drops it.
		rule := httpsRule
		rule.Region = "fra"
		must(c.nodes[0].client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}, Alertmanagers: []string{alertmanagerURL + "/backup"}}))
		drills := []*testNode{restoreDrill(t, c.nodes[0]), restoreDrill(t, c.nodes[3])}
		must(c.nodes[0].client.SetAlerts(t.Context(), alert.Config{}))

		c.endEpoch(firstEpoch+1, midEpoch)
		runDrill(t, drills[0], "fra")
		if _, err := drills[0].client.ConfirmRosterWithOptions(t.Context(), nothingLost); !errors.Is(err, errortype.ErrNotReady) {
			t.Errorf("a confirmation on the drill returned %v, expected ErrNotReady", err)
		}
		must(edges[0].tryStream(drills[0])).submit(edges[0].seal(firstEpoch+1, 1000), retry)
		runDrill(t, drills[1], "ams")

		if count := drillDeliveryCount.Load(); count > 0 {
			t.Errorf("the drill delivered alerts %d times", count)
		}
		c.expectCount(firstEpoch, 2)
	})
}

func TestAlertsFollowMissingAndRemovedEdges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		regionRule := httpsRule
		edgeRule := httpsRule
		regionRule.Name = "region"
		regionRule.Region = "ams"
		edgeRule.Name = "low"
		edgeRule.Edge = "ams-1"
		edgeRule.Thresholds = alert.Thresholds{Below: 5}
		must(c.nodes[0].client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule, regionRule, edgeRule}}))

		epoch := firstEpoch
		// runEpoch submits a packet count for each edge that is not negative, and waits for the alerts.
		runEpoch := func(packetCounts [2]int, expected string) {
			t.Helper()
			c.endEpoch(epoch, midEpoch)
			for number, edge := range edges {
				if packetCounts[number] >= 0 {
					edge.connect(number).submit(edge.seal(epoch, packetCounts[number]), accepted)
				}
			}
			testkit.WaitUntil(t, func() error {
				state := must(c.nodes[0].client.Alerts(t.Context()))
				descriptions := []string{}
				for _, current := range state.Alerts {
					descriptions = append(descriptions, fmt.Sprintf("%s:%s:%t", current.Rule, cmp.Or(current.Resolution, "firing"), current.Partial))
				}
				slices.Sort(descriptions)
				if actual := strings.Join(descriptions, " "); actual != expected || state.Evaluations[httpsRule.Name].Epoch != epoch {
					return fmt.Errorf("the alerts are %q with %+v, expected %q", actual, state.Evaluations, expected)
				}
				return nil
			})
			epoch++
		}
		runEpoch([2]int{1, 1000}, "https:firing:false region:firing:false")
		runEpoch([2]int{1, -1}, "https:firing:true region:firing:true")
		runEpoch([2]int{-1, 1}, "https:cleared:true low:firing:false region:cleared:false")
		runEpoch([2]int{1, 1000}, "https:firing:false low:cleared:false region:firing:false")
		testkit.RequireNoError(t, c.nodes[0].client.RemoveEdges(t.Context(), []string{"ams-1"}))
		runEpoch([2]int{1, -1}, "https:firing:true low:cleared:false region:firing:true")
		epoch++ // The other shard's copy of the removal can apply an epoch later.
		runEpoch([2]int{-1, -1}, "https:cleared:true low:cleared:false region:scope_removed:true")
	})
}

func TestShardOfFiveRestartsWhileOneIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 5)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 10), accepted)
		for _, node := range c.nodes {
			node.stop()
		}
		for _, node := range c.nodes[:4] {
			node.start()
		}
		c.expectCount(firstEpoch, 10)
		c.nodes[0].enroll("fra-2")
	})
}
