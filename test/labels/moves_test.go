package labels

import (
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
)

// In fra, eth0 of fra-2 inherits the provider that eth1 has by itself. In lon it has none.
func TestInterfaceThatChangesItsGroupWithItsRegionIsDivided(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.setLabels("fra", "", "", "provider", "lumen")
		must(f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-2", Region: "lon"}}))
		time.Sleep(time.Minute)
		const selected = "dimension=edge&key=fra-2&label=provider=lumen&start=90s"
		totals := must(f.Admin().QueryParameters(t.Context(), must(url.ParseQuery(selected))))
		pulled := must(f.Admin().QueryParameters(t.Context(), must(url.ParseQuery(selected+"&src_port=1-65535"))))
		if totals.Partial || pulled.Partial || totals.Results[0].Estimate != pulled.Results[0].Estimate || pulled.Results[0].Estimate == 0 {
			t.Errorf("the totals give %+v, and a pull %+v; expected equal and complete counts", totals, pulled)
		}
		// The move changes no group of these.
		for _, text := range []string{"dimension=interface", "dimension=interface+dst_port", "dimension=dst_port&interface=eth1"} {
			f.checkAnswer(f.Admin(), text+"&edge=fra-2&start=90s", false)
			time.Sleep(time.Second)
		}
	})
}
