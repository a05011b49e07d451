package procedures

import (
	"math"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// The late map moves an address from bolt to acme. cask is unchanged, and has one port of an address.
func TestLateMapLeavesTheBoundsAndTheShareOfAnUnchangedCustomer(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		const rows = "prefix,customer,port\n192.0.2.0/32,acme,\n198.51.100.1/32,cask,443\n198.51.100.1/32,dune,80\n"
		w := &world{t: t, hosts: map[string]*testcluster.Host{}, Cluster: testcluster.Start(t, testcluster.Options{})}
		must(w.Admin().SetCustomers(t.Context(), []byte(rows+"192.0.2.1/32,bolt,\n192.0.2.9/32,bolt,\n")))
		w.startHost("a", "ams", 0, nil)
		w.hosts["a"].Stop()
		w.hosts["a"].NamesCustomers = true
		w.hosts["a"].Start()
		w.startHost("b", "fra", 0, nil)
		time.Sleep(30 * time.Second)
		period := w.runOutage(func() {
			w.hosts["a"].SetCutOff(true)
			w.hosts["b"].Stop()
			must(w.Admin().SetCustomers(t.Context(), []byte(rows+"192.0.2.1/32,bolt,\n192.0.2.9/32,acme,\n")))
		}, func() { w.hosts["a"].SetCutOff(false) })
		answer := w.query("dimension=customer&key=cask&region=ams" + period)
		if result := answer.Results[0]; answer.Partial || result.Upper != 0 {
			t.Errorf("cask has %+v with partial=%t, expected a complete and exact 0", result, answer.Partial)
		}
		if ranking := w.query("dimension=customer&region=ams" + period); !ranking.MayOmitKeys || ranking.MaxOmittedEstimate == 0 {
			t.Errorf("the ranking is %+v, expected that it may omit the keys of bolt", ranking)
		}
		readShare := func(parameters string) float64 { return w.query(parameters + period).Coverage.EstimatedTrafficShare }
		// Only the stopped edge is missing from the answers about cask and about ports.
		expected := readShare("dimension=dst_port")
		if actual := readShare("dimension=customer&key=cask"); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("the share of cask is %g, expected %g", actual, expected)
		}
		if actual := readShare("dimension=customer&key=acme"); actual >= expected {
			t.Errorf("the share of acme is %g, expected less than %g", actual, expected)
		}
		// No map changes the total.
		total := must(w.Admin().Series(t.Context(), must(url.ParseQuery("dimension=customer&region=ams&step=1m"+period)))).Points[0]
		if total.Partial || total.EstimatedTrafficShare != 1 || total.Upper != total.Estimate || total.Estimate != w.query("dimension=dst_port&region=ams"+period).Total {
			t.Errorf("the total by customer is %+v, expected it complete and exact", total)
		}
	})
}
