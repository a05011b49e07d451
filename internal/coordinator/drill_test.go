package coordinator_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRestoreDrillConnectsToNoCoordinator(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 3)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 1), accepted)
		}
		drills := map[string]*testNode{"fra": restoreDrill(t, c.nodes[0]), "ams": restoreDrill(t, c.nodes[3])}
		// Every address of a live coordinator is dialed at this listener, which no other process knows.
		address := testNetwork.reserveAddress(t)
		listener := must(testNetwork.listen(address))
		acceptErrors := make(chan error, 1)
		go func() {
			connection, err := listener.Accept()
			if acceptErrors <- err; err == nil {
				_ = connection.Close()
			}
		}()
		for region, drill := range drills {
			drill.config.AddressOverrides = map[string]string{}
			for _, node := range c.nodes {
				drill.config.AddressOverrides[node.config.Peer.Address()] = address
			}
			runDrill(t, drill, region)
		}
		testkit.RequireNoError(t, listener.Close())
		if <-acceptErrors == nil {
			t.Error("a drill connected to the address of a live coordinator")
		}
	})
}

func TestCopyRefusesABackup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		drill := restoreDrill(t, startCluster(t, 0, 3).nodes[0])
		drill.start()
		testkit.WaitUntil(t, func() error {
			if err := replica.Backup(t.Context(), drill.loadReplicaConfig(), io.Discard); err == nil || !strings.Contains(err.Error(), "is a copy") {
				return fmt.Errorf("the backup gives %w, expected a refusal", err)
			}
			return nil
		})
	})
}
