package coordinator_test

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/connlimit"
)

func TestSilentClientsOfThePeerPortAreLimited(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		var connections []net.Conn
		for range connlimit.ReadFileBudget().CountPeerHandshakes() + 1 {
			connection := must(testNetwork.dial(t.Context(), c.nodes[0].config.Peer.Address()))
			defer connection.Close()
			connections = append(connections, connection)
		}
		// gRPC's own timeout of a handshake is two minutes.
		_ = connections[0].SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAll(connections[0]); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the first of %d silent connections is still open", len(connections))
		}
	})
}
