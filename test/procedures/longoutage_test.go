package procedures

import (
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Nobody can tell the edge the new address, and the operator takes over a day to do that.
func TestEdgeOfARelocatedShardDeliversMoreThanADay(t *testing.T) {
	if testing.Short() {
		t.Skip("the edge counts and delivers 9,000 epochs")
	}
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		node, h := w.Shards[0][0], w.hosts["a"]
		testkit.RequireNoError(t, w.RestoreShard(w.takeBackup(0)))
		period := formatPeriod(time.Now().Truncate(time.Minute).Add(time.Minute), time.Minute)
		time.Sleep(25 * time.Hour)
		address := netip.MustParseAddrPort(node.Config.Ingest.Listen)
		node.Config.Ingest.Listen = netip.AddrPortFrom(address.Addr(), address.Port()+100).String()
		w.startShards()
		testkit.RequireNoError(t, w.Activate(1))
		h.Stop()
		h.Config.Credential.Coordinators = []string{node.Config.Ingest.Listen}
		h.Start()
		must(w.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{IsNothingLost: true}))
		for deadline := time.Now().Add(time.Hour); w.query("dimension=dst_port" + period).Partial; time.Sleep(time.Minute) {
			if time.Now().After(deadline) {
				t.Fatalf("the first minute of the outage has the coverage %+v, expected the edge", w.query("dimension=dst_port"+period).Coverage)
			}
		}
	})
}
