package procedures

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// Only an operator gets these bounds. Once a late map no longer widens those of an unchanged
// customer, expect an upper bound equal to the estimate, and delete the known issue.
func TestKnownBugLateMapAddsOtherTrafficToTheBoundOfASharedAddress(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const rows = "prefix,customer,port\n192.0.2.0/32,acme,\n198.51.100.1/32,cask,443\n198.51.100.1/32,dune,80\n"
		w := &world{t: t, hosts: map[string]*testcluster.Host{}, Cluster: testcluster.Start(t, testcluster.Options{})}
		must(w.Admin().SetCustomers(t.Context(), []byte(rows+"192.0.2.1/32,bolt,\n192.0.2.9/32,bolt,\n")))
		w.startHost("a", "ams", 0, nil)
		time.Sleep(30 * time.Second)
		boltPackets := w.query("dimension=customer&key=bolt").Results[0].Estimate
		period := w.runOutage(func() {
			w.hosts["a"].SetCutOff(true)
			must(w.Admin().SetCustomers(t.Context(), []byte(rows+"192.0.2.1/32,bolt,\n192.0.2.9/32,acme,\n")))
		}, func() { w.hosts["a"].SetCutOff(false) })
		answer := w.query("dimension=customer&key=cask" + period)
		if result := answer.Results[0]; answer.Partial || result.Estimate != 0 || boltPackets == 0 || result.Upper < 6*boltPackets {
			t.Errorf("cask has %+v with partial=%t, and bolt %g packets in each of 6 epochs; if the upper bound lacks those, the bug is gone", result, answer.Partial, boltPackets)
		}
	})
}
