package coordinator_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// testreplica-3, and K3 where another shard reaches the live one: nothing in its own data makes the restored member a copy.
func TestRestoredShardYieldsToALeaderThatAnotherShardReaches(t *testing.T) {
	for shard, name := range []string{"fra-1", "ams-1"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, time.Hour, 1, 1)
			edge := c.nodes[0].enroll("fra-1", "ams-1")[shard]
			c.waitForRoster(2)
			live := c.nodes[shard]
			drill := restoreDrill(t, live)
			testkit.RequireNoError(t, replica.AcceptNewAddresses(drill.config.DataDirectory))
			drill.config.AddressOverrides = map[string]string{live.config.Peer.Address(): drill.config.API.Address()}
			drill.start()
			testkit.WaitUntil(t, func() error {
				status, err := drill.client.Status(t.Context())
				if err == nil && !strings.Contains(fmt.Sprint(status.Shards), "has a leader with the earlier data at "+live.config.Peer.Address()) {
					err = fmt.Errorf("the drill has the shards %+v, expected an error that names the live leader", status.Shards)
				}
				return err
			})
			// testfilters-4
			if err := replica.Backup(t.Context(), must(drill.config.LoadReplicaConfig()), io.Discard); !strings.Contains(fmt.Sprint(err), "earlier data") {
				t.Errorf("the drill's backup gives %v, expected a refusal", err)
			}
			c.endEpoch(firstEpoch, midEpoch)
			testkit.WaitUntil(t, func() error {
				stream, err := edge.tryStream(drill)
				if err == nil {
					stream.submit(edge.seal(firstEpoch, 1), retry)
				}
				return err
			})
			if shards := fmt.Sprint(must(c.nodes[1-shard].client.Status(t.Context())).Shards); strings.Contains(shards, drill.config.Peer.Address()) {
				t.Errorf("the live cluster lists the drill's address: %s", shards)
			}
		})
	}
}

// K3. This test shows an open bug, and fails once that is fixed.
func TestKnownBugRestoredShardThatReachesNobodyTakesSummaries(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	live := c.nodes[0]
	edge := live.enroll("fra-1")[0]
	restored := restoreDrill(t, live)
	testkit.RequireNoError(t, replica.AcceptNewAddresses(restored.config.DataDirectory))
	restored.config.AddressOverrides = map[string]string{live.config.Peer.Address(): restored.config.API.Address()}
	restored.start()
	c.endEpoch(firstEpoch, midEpoch)
	var stream *testStream
	testkit.WaitUntil(t, func() (err error) {
		if _, err = restored.client.ConfirmRoster(t.Context(), true); err == nil {
			stream, err = edge.tryStream(restored)
		}
		return err
	})
	stream.submitUntil(edge.seal(firstEpoch, 1), accepted)
	if answer := must(live.queryPort(firstEpoch)); !answer.Partial {
		t.Fatalf("the live shard answers %+v; the bug is gone: make this a regression test", answer)
	}
}
